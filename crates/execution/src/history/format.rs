//! What the history files hold for each height.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_crypto::threshold::Certificate;
use pelham_ledger::Balances;
use pelham_storage::LogLocation;
use pelham_types::{
    BatchId, Block, FullBlock, Header, Height, Outcome, RuleCommitment, StateProof,
};

use super::entry_table::AccountGroups;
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

/// The fixed-length part of a height.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct BlockSummary {
    pub header: Header,
    /// Includes this height, so its record ends at `totals.record_bytes`.
    pub totals: Totals,
    pub record_length: u32,
    pub record_checksum: u64,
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
    /// Replaces `state_proof` in a block without entries, such as one with only clock readings.
    #[borsh(deserialize_with = "deserialize_added_field")]
    pub state_delta: Option<StateDelta>,
}

/// The parts of the state that can change without an entry. The others have one item for each account.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub struct StateDelta {
    /// The height whose record has the other parts.
    pub base_height: Height,
    pub batch_count: u64,
    pub rules: RuleCommitment,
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
    /// Returns the sequence number of the block's first entry.
    pub fn get_first_sequence(&self) -> u64 {
        self.totals.entry_count - u64::from(self.header.entry_count)
    }
}

impl BlockRecord {
    pub fn encode_outcome(outcome: Option<Outcome>) -> u8 {
        outcome.map_or(REPEAT_CODE, |outcome| outcome as u8)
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
