//! Appending executed blocks to the history.

use pelham_crypto::threshold::Certificate;
use pelham_ledger::{Balances, Execution, IdChain};
use pelham_storage::{File, IoContext, Result, StorageError};
use pelham_types::{Block, Digest, Height, Outcome, StateProof, wire};
use twox_hash::XxHash3_64;

use super::{
    BatchReference, BlockRecord, BlockSummary, CERTIFICATES_NAME, History, HistoryPart,
    ID_CHAIN_NAME, MAX_CERTIFICATE_LAG_HEIGHTS, SNAPSHOT_INTERVAL_HEIGHTS, STATE_INTERVAL_HEIGHTS,
    Totals, create_damage_error,
    entry_table::{AccountGroups, append_table},
    format::StateDelta,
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
    /// That of the last record, or zero if there is none.
    balances_root: Digest,
    /// The last height for which this writer has stored the whole state.
    state_height: Option<Height>,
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
        let header = state.ledger.get_last_header().filter(|_| height > part.base_height);
        let balances_root = header.map_or(Digest::ZERO, |header| header.balances_root);
        let writer = Self { id, ..Self::truncate_part(part, height, totals, balances_root)? };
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
        let (totals, mut balances_root) = (history.read_original_totals(height)?, Digest::ZERO);
        if height > part.base_height {
            let summary = history.read_summary(height)?;
            history.read_record(&summary)?;
            balances_root = summary.header.balances_root;
        }
        Self::truncate_part(part, height, totals, balances_root)
    }

    fn truncate_part(
        part: &HistoryPart,
        height: Height,
        totals: Totals,
        balances_root: Digest,
    ) -> Result<Self> {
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
        Ok(Self { totals, balances_root, state_height: None, id: 0, buffer: Vec::new() })
    }

    /// Returns the totals of the last height.
    pub fn get_totals(&self) -> Totals {
        self.totals
    }

    /// Returns what the record of `execution` holds of the state: all, a delta or nothing.
    fn encode_state(&mut self, execution: &Execution) -> (Option<StateProof>, Option<StateDelta>) {
        let Execution { header, state_proof, .. } = execution;
        let has_same_root = std::mem::replace(&mut self.balances_root, header.balances_root)
            == header.balances_root;
        let Some(proof @ StateProof { state, .. }) = state_proof else { return (None, None) };
        if !header.height.is_multiple_of(STATE_INTERVAL_HEIGHTS) && header.entry_count == 0 {
            if has_same_root {
                return (None, None);
            }
            if let Some((base_height, rules)) = self.state_height.zip(state.rules.clone()) {
                return (
                    None,
                    Some(StateDelta { base_height, batch_count: state.batch_count, rules }),
                );
            }
        }
        self.state_height = Some(header.height);
        (Some(proof.clone()), None)
    }

    /// Writes the next height without syncing it. `balances` are those after the block.
    pub fn append_block(
        &mut self,
        history: &History,
        block: &Block,
        batches: Vec<BatchReference>,
        execution: &Execution,
        balances: &Balances,
    ) -> Result<()> {
        let (state_proof, state_delta) = self.encode_state(execution);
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
        let is_snapshot = is_snapshot_due(totals, header.height, balances)
            || execution.outcomes.contains(&Some(Outcome::Applied))
            || (base_height > 0 && header.height == base_height + 1);
        if is_snapshot {
            totals.snapshot_height = header.height;
            totals.snapshot_entry_count = totals.entry_count;
        }
        let record = BlockRecord {
            block: block.clone(),
            batches,
            outcome_codes: (execution.outcomes.iter().copied())
                .map(BlockRecord::encode_outcome)
                .collect(),
            balances: is_snapshot.then(|| balances.clone()),
            state_proof,
            account_groups: AccountGroups::new(&execution.entries, balances.iter_members().count()),
            reserved: 0,
            writer_id: self.id,
            has_certificate_slot: true,
            state_delta,
        };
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

fn is_snapshot_due(totals: &Totals, height: Height, balances: &Balances) -> bool {
    let new_entry_count = totals.entry_count - totals.snapshot_entry_count;
    // A snapshot takes 8 bytes for each account, so it adds at most one byte for each entry.
    let entry_limit = SNAPSHOT_INTERVAL_ENTRIES.max(8 * balances.get_account_count() as u64);
    new_entry_count >= entry_limit
        || (new_entry_count > 0 && height.is_multiple_of(SNAPSHOT_INTERVAL_HEIGHTS))
}
