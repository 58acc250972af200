//! What the history files hold for each height.

use std::{
    io::{self, Read},
    ops::Range,
};

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_crypto::threshold::Certificate;
use pelham_ledger::{Balances, Execution, Ledger};
use pelham_storage::LogLocation;
use pelham_types::{
    AccountActivity, AccountId, BatchId, Block, Entry, FullBlock, Header, Height, Outcome,
    StateProof, wire,
};
use twox_hash::XxHash3_64;

use super::{ActivityChanges, entry_table::AccountGroups};
use crate::{StoredBatch, slot_file::SlotValue};

/// The outcome code of an instruction whose transfer ID is a repeat.
const REPEAT_CODE: u8 = u8::MAX;

/// Counters over all blocks up to some height. All are zero at height 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Totals {
    pub entry_count: u64,
    pub batch_count: u64,
    /// The batches that were executed without this validator's chunks.
    pub chunkless_batch_count: u64,
    /// The length of the records.
    pub record_bytes: u64,
    /// The last height whose record has the balances, or 0.
    pub snapshot_height: Height,
    /// The value of `entry_count` at `snapshot_height`.
    pub snapshot_entry_count: u64,
}

/// The files that hold a height.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Source {
    #[default]
    Executed,
    Copy,
    LegacyCopy,
}

/// The location of the [`Ledger`] after a height among the records.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct StoredLedger {
    pub offsets: Range<u64>,
    pub checksum: u64,
}

/// The fixed-length part of a height.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct BlockSummary {
    pub header: Header,
    /// Includes this height, so its record ends at `totals.record_bytes`.
    pub totals: Totals,
    pub record_length: u32,
    pub record_checksum: u64,
    /// The files from which it was read, which have its record and whose log has its batches.
    #[borsh(skip)]
    pub source: Source,
}

/// The variable-length part of a height.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub struct BlockRecord {
    pub block: Block,
    pub batches: Vec<BatchReference>,
    /// One byte for each instruction of the batches that were not skipped.
    pub outcome_codes: Vec<u8>,
    /// The balances after the block, if it is a snapshot height.
    pub balances: Option<Balances>,
    /// The state after the block, if its header has version 2, and it has changed or is due again.
    #[borsh(deserialize_with = "deserialize_added_field")]
    pub state_proof: Option<StateProof>,
    /// Locates each account's entries in the entry table.
    #[borsh(deserialize_with = "deserialize_added_field")]
    pub account_groups: AccountGroups,
    /// Only development builds have written another value than 0. Nothing reads it.
    #[borsh(deserialize_with = "deserialize_added_field")]
    pub reserved: u64,
    /// Random for each start, by which an audit notices that the height was written again.
    #[borsh(deserialize_with = "deserialize_added_field")]
    pub writer_id: u64,
    /// Whether the height's certificate slot was written before the record, so that it is never blank.
    #[borsh(deserialize_with = "deserialize_added_field")]
    pub has_certificate_slot: bool,
    /// The accounts to which `account_groups` is limited. If there are none, it has all.
    #[borsh(deserialize_with = "deserialize_added_field")]
    pub grouped_accounts: Vec<u16>,
    /// Present from the first block of version 4, whose state has only the root of all activity.
    #[borsh(deserialize_with = "deserialize_added_field")]
    pub activity: Option<ActivityChanges>,
    /// The encodings of the derived entries. Most reads of a record do not decode them.
    #[borsh(deserialize_with = "deserialize_added_field")]
    pub derived_entries: Vec<u8>,
    /// From it the later heights can be executed again.
    #[borsh(deserialize_with = "deserialize_added_field")]
    pub stored_ledger: Option<StoredLedger>,
}

/// Returns the default value at the end of the input, as in a record of an earlier release.
fn deserialize_added_field<R: Read, T: BorshDeserialize + Default>(
    reader: &mut R,
) -> io::Result<T> {
    let mut first_byte = [0];
    match reader.read(&mut first_byte)? {
        0 => Ok(T::default()),
        _ => T::deserialize_reader(&mut first_byte.chain(reader)),
    }
}

/// The log record of one of a block's batches.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct BatchReference {
    pub id: BatchId,
    pub location: LogLocation,
    pub has_chunks: bool,
    /// Whether execution skipped the batch, because an earlier block included it.
    pub is_skipped: bool,
}

impl SlotValue for BlockSummary {
    const ENCODED_BYTES: usize = 148 + 48 + 4 + 8;
}

impl SlotValue for Certificate {
    const ENCODED_BYTES: usize = 48;
}

impl BlockSummary {
    /// Returns the summary of the encoded `record`.
    pub fn new(header: Header, totals: Totals, record: &[u8]) -> Self {
        let (record_length, record_checksum) = (record.len() as u32, XxHash3_64::oneshot(record));
        Self { header, totals, record_length, record_checksum, source: Source::Executed }
    }

    /// Returns the sequence number of the block's first entry.
    pub fn get_first_sequence(&self) -> u64 {
        self.totals.entry_count - u64::from(self.header.entry_count)
    }
}

impl BlockRecord {
    /// Returns the record of `execution`, after which the state is `ledger`, without balances or an
    /// entry table. It has the activity that has changed since `activity_base_height`.
    pub fn new(
        block: &Block,
        batches: Vec<BatchReference>,
        execution: &Execution,
        ledger: &Ledger,
        activity_base_height: Height,
    ) -> Self {
        let encode_outcome = |outcome: &Option<Outcome>| outcome.map_or(REPEAT_CODE, |x| x as u8);
        let list_changes = |_| ActivityChanges::new(ledger.get_activity(), activity_base_height);
        let mut derived_entries = Vec::new();
        for entry in execution.get_derived_entries() {
            wire::append_value(&mut derived_entries, entry);
        }
        Self {
            block: block.clone(),
            batches,
            outcome_codes: execution.outcomes.iter().map(encode_outcome).collect(),
            balances: None,
            state_proof: execution.state_proof.clone(),
            account_groups: AccountGroups::default(),
            reserved: 0,
            writer_id: 0,
            has_certificate_slot: false,
            grouped_accounts: Vec::new(),
            activity: ledger.get_rule_state().map(list_changes),
            derived_entries,
            stored_ledger: None,
        }
    }

    /// Returns the approximate length of the record of `summary`, with all that precedes it.
    pub fn estimate_bytes(&self, summary: &BlockSummary) -> u64 {
        const TABLE_ENTRY_BYTES: u64 = 93;
        u64::from(summary.record_length)
            + TABLE_ENTRY_BYTES * u64::from(summary.header.entry_count)
            + self.stored_ledger.as_ref().map_or(0, |x| x.offsets.end - x.offsets.start)
    }

    /// Iterates over the derived entries. The caller compares them with the header.
    pub fn iter_derived_entries(&self) -> impl Iterator<Item = Entry> {
        let mut bytes = &self.derived_entries[..];
        std::iter::from_fn(move || {
            (!bytes.is_empty()).then(|| Entry::deserialize(&mut bytes).ok())?
        })
    }

    /// Returns the first position of each group of the entry table that has an entry of `account`.
    pub fn list_first_positions(&self, header: &Header, account: AccountId) -> Vec<u32> {
        let index = AccountActivity::get_index(account);
        let row = match self.grouped_accounts.is_empty() {
            true => Some(index),
            false => self.grouped_accounts.binary_search(&(index as u16)).ok(),
        };
        row.map_or_else(Vec::new, |row| self.account_groups.list_first_positions(header, row))
    }

    /// Iterates over each instruction's outcome, which is `None` for a repeated ID.
    pub fn iter_outcomes(&self) -> impl Iterator<Item = Option<Outcome>> {
        self.outcome_codes.iter().map(|code| match *code {
            REPEAT_CODE => None,
            code => borsh::from_slice(&[code]).ok(),
        })
    }

    pub fn list_batches(&self) -> Vec<StoredBatch> {
        self.batches.iter().map(StoredBatch::from).collect()
    }

    pub fn list_executed_batches(&self) -> Vec<StoredBatch> {
        self.batches.iter().filter(|batch| !batch.is_skipped).map(StoredBatch::from).collect()
    }

    pub fn to_full_block(&self) -> FullBlock {
        FullBlock {
            block: self.block.clone(),
            batches: self.batches.iter().map(|batch| batch.id).collect(),
        }
    }
}

impl BatchReference {
    pub fn new(
        &StoredBatch { id, location, has_chunks, .. }: &StoredBatch,
        is_skipped: bool,
    ) -> Self {
        Self { id, location, has_chunks, is_skipped }
    }

    /// Returns whether the batch was executed without this validator's chunks.
    pub fn needs_repair(&self) -> bool {
        !self.has_chunks && !self.is_skipped
    }
}

impl From<&BatchReference> for StoredBatch {
    fn from(&BatchReference { id, location, has_chunks, .. }: &BatchReference) -> Self {
        Self { id, location, has_chunks, cached: None }
    }
}
