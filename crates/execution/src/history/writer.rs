//! Appending executed blocks to the history.

use pelham_crypto::threshold::Certificate;
use pelham_ledger::{Balances, Execution, IdChain, Ledger};
use pelham_storage::{File, IoContext, Result, StorageError};
use pelham_types::{Block, Digest, Height, wire};
use twox_hash::XxHash3_64;

use super::{
    ActivityChanges, BatchReference, BlockRecord, BlockSummary, CERTIFICATES_NAME, History,
    HistoryPart, ID_CHAIN_NAME, MAX_CERTIFICATE_LAG_HEIGHTS, REPEATED_STATE_INTERVAL_HEIGHTS,
    STATE_INTERVAL_HEIGHTS, Totals, create_damage_error,
    entry_table::{AccountGroups, append_table},
};
use crate::DamageReport;
use crate::checkpoint::SavedState;
use crate::slot_file::SlotFile;

/// Bounds the entries that a read of past balances replays, unless the balances are very large.
const SNAPSHOT_INTERVAL_ENTRIES: u64 = 16_384;

/// The single writer of one part of a [`History`].
#[derive(Debug)]
pub struct HistoryWriter {
    totals: Totals,
    /// The number of balances in the last snapshot, if this writer has stored that.
    snapshot_balance_count: Option<usize>,
    /// That of the last record, if this writer has stored it.
    balances_root: Option<Digest>,
    id: u64,
    buffer: Vec<u8>,
}

impl HistoryWriter {
    /// Removes torn certificates and everything after `state`. Only if that has no totals is its
    /// height read.
    pub fn open(
        history: &History,
        state: &SavedState,
        id: u64,
        damage: &DamageReport,
    ) -> Result<Self> {
        let (part, height) = (&history.executed, state.get_executed_height());
        let totals = state.totals.map_or_else(|| history.read_original_totals(height), Ok)?;
        let writer = Self { id, ..Self::truncate_part(part, height, totals)? };
        let id_count = if state.has_accumulator { totals.entry_count } else { 0 };
        history.id_chain.set_length(IdChain::count_bytes(id_count)).for_file(ID_CHAIN_NAME)?;
        let certified_index = part.get_slot_index(state.certified_height);
        let first_unsynced = certified_index.saturating_sub(MAX_CERTIFICATE_LAG_HEIGHTS);
        let slot_bytes = SlotFile::<Certificate>::SLOT_BYTES;
        part.certificates.file.mark_unsynced(first_unsynced * slot_bytes);
        for index in first_unsynced..=part.get_slot_index(height) {
            let height = part.base_height + index;
            let error = match part.certificates.read_intact_slot(index) {
                // Clearing a slot beyond a truncation would hide that synced certificates are gone.
                _ if index <= certified_index && part.certificates.is_truncated_at(index) => {
                    create_damage_error(CERTIFICATES_NAME, height)
                }
                // The certificate of the certified height was synced, so it is not torn.
                Err(StorageError::Damaged { .. }) if index != certified_index => {
                    part.certificates.write_empty_slot(index)?;
                    continue;
                }
                Err(error) if error.get_unreadable_file().is_none() => return Err(error),
                Err(error) => error,
                Ok(_) => continue,
            };
            if index > 0 && history.restored.locate_height(height)?.is_none() {
                damage.report_error(&error);
            }
        }
        Ok(writer)
    }

    /// Checks `height` in `part`, and removes everything after it.
    pub fn open_part(history: &History, part: &HistoryPart, height: Height) -> Result<Self> {
        let totals = history.read_original_totals(height)?;
        if height > part.base_height {
            history.read_record(&history.read_summary(height)?)?;
        }
        Self::truncate_part(part, height, totals)
    }

    fn truncate_part(part: &HistoryPart, height: Height, totals: Totals) -> Result<Self> {
        // In this order, an audit finds a complete history after each step.
        let slot_count = part.get_slot_index(height) + 1;
        for index in slot_count..part.certificates.read_slot_count()? {
            if matches!(part.certificates.read_slot(index), Ok(Some(_))) {
                part.certificates.write_empty_slot(index)?;
            }
        }
        part.summaries.set_slot_count(slot_count)?;
        part.certificates.set_slot_count(slot_count)?;
        part.records.set_length(totals.record_bytes).for_file(part.names.records)?;
        Ok(Self {
            totals,
            snapshot_balance_count: None,
            balances_root: None,
            id: 0,
            buffer: Vec::new(),
        })
    }

    /// Returns the totals of the last height.
    pub fn get_totals(&self) -> Totals {
        self.totals
    }

    /// Writes the next height without syncing it. `ledger` is the state after the block.
    pub fn append_block(
        &mut self,
        history: &History,
        block: &Block,
        batches: Vec<BatchReference>,
        execution: &Execution,
        ledger: &Ledger,
    ) -> Result<()> {
        let balances = ledger.get_balances();
        let (header, totals) = (execution.header, &mut self.totals);
        let (part, base_height) = (history.get_part(header.height), history.get_base_height());
        if header.height > base_height {
            let id_chain_offset = IdChain::count_bytes(totals.entry_count);
            (history.id_chain.write_all_at(&execution.id_chain_bytes, id_chain_offset))
                .for_file(ID_CHAIN_NAME)?;
        }
        totals.entry_count += u64::from(header.entry_count);
        totals.batch_count += batches.len() as u64;
        totals.chunkless_batch_count +=
            batches.iter().filter(|batch| batch.needs_repair()).count() as u64;
        if header.height == base_height {
            totals.chunkless_batch_count = history.read_totals(base_height)?.chunkless_batch_count;
        }
        // A replay of settled entries would miss a new member or currency, and must not start
        // below the base height.
        let may_have_grown = ledger.get_configuration().height == header.height
            && self.snapshot_balance_count != Some(balances.get_balance_count());
        let is_snapshot = is_snapshot_due(totals, header.height, balances)
            || may_have_grown
            || (base_height > 0 && header.height == base_height + 1);
        if is_snapshot {
            totals.snapshot_height = header.height;
            totals.snapshot_entry_count = totals.entry_count;
            self.snapshot_balance_count = Some(balances.get_balance_count());
        }
        let (account_groups, grouped_accounts) =
            AccountGroups::new(&execution.entries, balances.get_member_count());
        let activity_base_height = ActivityChanges::select_base_height(ledger, part.base_height);
        let mut record = BlockRecord {
            balances: is_snapshot.then(|| balances.clone()),
            account_groups,
            grouped_accounts,
            writer_id: self.id,
            has_certificate_slot: true,
            ..BlockRecord::new(block, batches, execution, ledger, activity_base_height)
        };
        if self.balances_root.replace(header.balances_root) == Some(header.balances_root)
            && !header.height.is_multiple_of(REPEATED_STATE_INTERVAL_HEIGHTS)
        {
            record.state_proof = None;
        }
        part.certificates.write_empty_slot(part.get_slot_index(header.height))?;
        self.buffer.clear();
        append_table(&mut self.buffer, execution);
        let table_length = self.buffer.len();
        wire::append_value(&mut self.buffer, &record);
        part.records
            .write_all_at(&self.buffer, totals.record_bytes)
            .for_file(part.names.records)?;
        totals.record_bytes += self.buffer.len() as u64;
        let summary = BlockSummary {
            header,
            totals: *totals,
            record_length: (self.buffer.len() - table_length) as u32,
            record_checksum: XxHash3_64::oneshot(&self.buffer[table_length..]),
        };
        part.summaries.write_slot(part.get_slot_index(header.height), &summary)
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
