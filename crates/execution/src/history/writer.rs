//! Appending executed blocks to the history.

use std::collections::BTreeSet;

use pelham_crypto::threshold::Certificate;
use pelham_ledger::{Balances, Execution, IdChain, Ledger};
use pelham_storage::{File, IoContext, Result, StorageError};
use pelham_types::{Block, Digest, Height, wire};
use twox_hash::XxHash3_64;

use super::{
    ActivityChanges, BatchReference, BlockRecord, BlockSummary, COPY_LOG_NAME, History,
    ID_CHAIN_NAME, MAX_CERTIFICATE_LAG_HEIGHTS, REPEATED_STATE_INTERVAL_HEIGHTS,
    STATE_INTERVAL_HEIGHTS, Source, Totals,
    entry_table::{AccountGroups, append_table},
    format::StoredLedger,
};
use crate::{LOG_NAME, checkpoint::SavedState, slot_file::SlotFile};

/// The records between two stored ledgers are at least this many times longer than the first.
const STORED_LEDGER_AMORTIZATION: u64 = 64;
/// Bounds the entries that a read of past balances replays, unless the balances are very large.
const SNAPSHOT_INTERVAL_ENTRIES: u64 = 16_384;

/// The single writer of the executed heights, or of one run of consecutive copies.
#[derive(Debug, Default)]
pub struct HistoryWriter {
    source: Source,
    totals: Totals,
    /// The number of balances in the last snapshot, if this writer has stored that.
    snapshot_balance_count: Option<usize>,
    /// That of the last record, if this writer has stored it.
    balances_root: Option<Digest>,
    /// The length of the records from which the next ledger may be stored.
    next_ledger_offset: u64,
    id: u64,
    buffer: Vec<u8>,
}

impl HistoryWriter {
    /// Removes torn certificates and everything after `state`. Only if that has no totals is its
    /// height read. What the files have lost before that becomes zeros, which a read finds.
    pub fn open(history: &History, state: &SavedState, id: u64) -> Result<Self> {
        let (part, height) = (&history.executed, state.get_executed_height());
        let totals = state.totals.map_or_else(|| history.read_executed_totals(height), Ok)?;
        let last_slot = height - history.get_base_height();
        // In this order, an audit finds a complete history after each step.
        for slot in last_slot + 1..part.certificates.read_slot_count()? {
            if matches!(part.certificates.read_slot(slot), Ok(Some(_))) {
                part.certificates.write_empty_slot(slot)?;
            }
        }
        for (file, length) in part.list_files(last_slot + 1, totals.record_bytes) {
            file.prepare_append(length)?;
        }
        let certified_slot = state.certified_height - history.get_base_height();
        let first_unsynced = certified_slot.saturating_sub(MAX_CERTIFICATE_LAG_HEIGHTS);
        let offset = first_unsynced * SlotFile::<Certificate>::SLOT_BYTES;
        part.certificates.file.create_missing_segments(offset)?;
        part.certificates.file.mark_unsynced(offset);
        for slot in first_unsynced.max(1)..=last_slot {
            match part.certificates.read_intact_slot(slot) {
                // The certificate of the certified height was synced, so it is not torn. Clearing a
                // slot beyond a truncation would hide that synced certificates are gone.
                Err(StorageError::Damaged { .. })
                    if slot != certified_slot && !part.certificates.is_truncated_at(slot) =>
                {
                    part.certificates.write_empty_slot(slot)?;
                }
                Err(error) if !error.is_data_loss() => return Err(error),
                // This read reports the damage, unless the height has a copy.
                Err(_) => _ = history.read_intact_certificate(history.get_base_height() + slot),
                Ok(_) => {}
            }
        }
        Ok(Self { totals, id, ..Self::default() })
    }

    /// Returns the writer of a run of copies, whose first one follows `totals`.
    pub fn for_copies(totals: Totals) -> Self {
        Self { source: Source::Copy, totals, ..Self::default() }
    }

    /// Returns the totals of the last height.
    pub fn get_totals(&self) -> Totals {
        self.totals
    }

    /// Writes the next height to `slot` without syncing it. `ledger` is the state after the block.
    pub fn append_block(
        &mut self,
        history: &History,
        slot: u64,
        block: &Block,
        batches: Vec<BatchReference>,
        execution: &Execution,
        ledger: &Ledger,
    ) -> Result<()> {
        let (balances, part) = (ledger.get_balances(), history.get_part(self.source));
        let (header, totals) = (execution.header, &mut self.totals);
        let (height, start_offset) = (header.height, totals.record_bytes);
        let base_height = Some(history.get_base_height()).filter(|x| *x < height).unwrap_or(0);
        let is_copy = self.source == Source::Copy;
        if !is_copy {
            let id_chain_offset = IdChain::count_bytes(totals.entry_count);
            (history.id_chain.write_all_at(&execution.id_chain_bytes, id_chain_offset))
                .for_file(ID_CHAIN_NAME)?;
        }
        totals.entry_count += u64::from(header.entry_count);
        totals.batch_count += batches.len() as u64;
        totals.chunkless_batch_count = match is_copy {
            true => totals.batch_count,
            false => {
                totals.chunkless_batch_count
                    + batches.iter().filter(|x| x.needs_repair()).count() as u64
            }
        };
        // No read of the state or the balances may need a height below the snapshot or the run.
        let is_first = (base_height > 0 && height == base_height + 1)
            || (is_copy && self.balances_root.is_none());
        // A replay of settled entries would miss a new member or currency.
        let may_have_grown = ledger.get_configuration().height == height
            && self.snapshot_balance_count != Some(balances.get_balance_count());
        let is_snapshot = is_first || may_have_grown || is_snapshot_due(totals, height, balances);
        if is_snapshot {
            totals.snapshot_height = height;
            totals.snapshot_entry_count = totals.entry_count;
            self.snapshot_balance_count = Some(balances.get_balance_count());
        }
        let (account_groups, grouped_accounts) =
            AccountGroups::new(&execution.entries, balances.get_member_count());
        let activity_base_height = ActivityChanges::select_base_height(ledger, base_height);
        let mut record = BlockRecord {
            balances: is_snapshot.then(|| balances.clone()),
            account_groups,
            grouped_accounts,
            writer_id: self.id,
            has_certificate_slot: true,
            ..BlockRecord::new(block, batches, execution, ledger, activity_base_height)
        };
        if self.balances_root.replace(header.balances_root) == Some(header.balances_root)
            && !is_first
            && !height.is_multiple_of(REPEATED_STATE_INTERVAL_HEIGHTS)
        {
            record.state_proof = None;
        }
        part.certificates.write_empty_slot(slot)?;
        self.buffer.clear();
        if height.is_multiple_of(history.stored_ledger_interval)
            && start_offset >= self.next_ledger_offset
        {
            wire::append_value(&mut self.buffer, ledger);
            let (length, checksum) = (self.buffer.len() as u64, XxHash3_64::oneshot(&self.buffer));
            record.stored_ledger =
                Some(StoredLedger { offsets: start_offset..start_offset + length, checksum });
            self.next_ledger_offset = start_offset + length * (1 + STORED_LEDGER_AMORTIZATION);
        }
        append_table(&mut self.buffer, execution);
        let record_start = self.buffer.len();
        wire::append_value(&mut self.buffer, &record);
        part.records.write_all_at(&self.buffer, start_offset).for_file(part.names.records)?;
        totals.record_bytes += self.buffer.len() as u64;
        part.summaries
            .write_slot(slot, &BlockSummary::new(header, *totals, &self.buffer[record_start..]))?;
        if record.stored_ledger.is_some() {
            self.buffer = Vec::new();
        }
        self.track_segments(history, slot, start_offset, &record);
        Ok(())
    }

    /// Records the segments on which `record` depends. Its bytes start at `start_offset`.
    fn track_segments(
        &self,
        history: &History,
        slot: u64,
        start_offset: u64,
        record: &BlockRecord,
    ) {
        let part = history.get_part(self.source);
        let log_name = if self.source == Source::Copy { COPY_LOG_NAME } else { LOG_NAME };
        let log_indexes =
            record.batches.iter().map(|x| x.location.get_position().get_segment_index());
        // A batch's record may refer to the previous segment.
        let log_indexes = BTreeSet::from_iter(log_indexes.flat_map(|x| [x.saturating_sub(1), x]));
        let segments = [
            (
                part.names.records,
                part.records.find_segments(start_offset..self.totals.record_bytes),
            ),
            (part.names.summaries, part.summaries.find_segments(slot)),
            (part.names.certificates, part.certificates.find_segments(slot)),
        ];
        for (name, indexes) in
            segments.into_iter().chain(log_indexes.into_iter().map(|x| (log_name, x..=x)))
        {
            indexes.for_each(|index| {
                history.segment_heights.add_height(name, index, record.block.round)
            });
        }
    }
}

/// Returns the height at whose multiples the last snapshot holds the current `balances`. It grows
/// with their number, so that snapshots take about 512 bytes for each height, up to 65,536 balances.
pub fn get_snapshot_interval(balances: &Balances) -> Height {
    (balances.get_balance_count() as u64 / 64).next_power_of_two().clamp(64, STATE_INTERVAL_HEIGHTS)
}

fn is_snapshot_due(totals: &Totals, height: Height, balances: &Balances) -> bool {
    let new_entry_count = totals.entry_count - totals.snapshot_entry_count;
    // A snapshot takes 8 bytes for each account, so it adds at most one byte for each entry.
    let entry_limit = SNAPSHOT_INTERVAL_ENTRIES.max(8 * balances.get_balance_count() as u64);
    new_entry_count >= entry_limit
        || (new_entry_count > 0 && height.is_multiple_of(get_snapshot_interval(balances)))
}
