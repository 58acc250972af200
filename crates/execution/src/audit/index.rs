//! Tells new transfer IDs from repeats without a disk read for each.
//!
//! The replay follows the stored outcomes, which claim that some IDs are new. Each other ID is
//! looked up, and must have an earlier entry, unless a key of its group has one. The new ones enter a
//! digest. At the end one sequential read shows that the index holds exactly those, each once.

use std::collections::HashMap;

use pelham_ledger::{IdClaim, TransferIndex};
use pelham_storage::{IdIndexReader, StorageError};
use pelham_types::TransferId;

use crate::{
    checkpoint::INDEX_NAME,
    replay::{IndexId, has_used_key, is_claim_absent},
};

/// One new ID in this many is looked up too, which exercises the index's filters and ranges.
const SAMPLE_INTERVAL: usize = 512;

/// The sequence numbers of the IDs above the checkpoint, which the stored index lacks.
pub type LaterIds = HashMap<IndexId, u64>;

/// The ID set during the replay of one block.
pub struct ClaimedIndex<'a> {
    stored: &'a IdIndexReader,
    later: &'a LaterIds,
    new_ids: &'a [IndexId],
    first_sequence: u64,
    /// Each repeat, with the number of entries before it.
    repeats: Vec<(IndexId, u64)>,
}

impl<'a> ClaimedIndex<'a> {
    /// `new_ids` are those of the block's entries, the first of which has `first_sequence`. `stored`
    /// or `later` must have them.
    pub fn new(
        stored: &'a IdIndexReader,
        later: &'a LaterIds,
        new_ids: &'a [IndexId],
        first_sequence: u64,
    ) -> Self {
        Self { stored, later, new_ids, first_sequence, repeats: Vec::new() }
    }

    fn find_sequence(&self, id: IndexId) -> Result<Option<u64>, StorageError> {
        Ok(self.stored.get(id.0, id.1)?.or(self.later.get(&id).copied()))
    }

    /// Looks up all repeats, and a sample of the new IDs.
    pub fn check_claims(self) -> Result<(), StorageError> {
        let samples = self.new_ids.iter().zip(self.first_sequence..).step_by(SAMPLE_INTERVAL);
        let samples = samples.map(|(id, sequence)| (*id, sequence..sequence + 1));
        let repeats = self.repeats.into_iter().map(|(id, sequence)| (id, 0..sequence));
        let (ids, expected_ranges): (Vec<_>, Vec<_>) = samples.chain(repeats).unzip();
        for (lookup, expected) in self.stored.look_up_ids(&ids)?.into_iter().zip(expected_ranges) {
            let found = lookup.get_value().or_else(|| self.later.get(&lookup.get_id()).copied());
            if !found.is_some_and(|sequence| expected.contains(&sequence)) {
                let (debtor, id) = (lookup.get_id().0, TransferId::from_u128(lookup.get_id().1));
                let reason = format!("transfer {id} of debtor {debtor} is absent or misplaced");
                return Err(StorageError::damaged(INDEX_NAME, reason));
            }
        }
        Ok(())
    }
}

impl TransferIndex for ClaimedIndex<'_> {
    type Error = StorageError;

    fn insert_if_absent(&mut self, claim: IdClaim) -> Result<bool, StorageError> {
        let (id, sequence) = ((claim.debtor.0, claim.id.as_u128()), claim.sequence);
        let next_ids = self.new_ids.get((sequence - self.first_sequence) as usize..).unwrap_or(&[]);
        if has_used_key(claim, next_ids, |id| self.find_sequence(id))? {
            return Ok(false);
        }
        let is_new = next_ids.first() == Some(&id);
        if !is_new {
            self.repeats.push((id, sequence));
        }
        Ok(is_new)
    }

    fn is_absent(&mut self, claim: IdClaim) -> Result<bool, StorageError> {
        is_claim_absent(claim, |id| self.find_sequence(id))
    }
}
