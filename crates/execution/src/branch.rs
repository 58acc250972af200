//! The first phase of execution: blocks whose results exist only in memory.
//!
//! Preparing a block reads the committed state and changes none of it, so a branch that is never
//! finalized is simply dropped.

use std::{collections::VecDeque, sync::Arc};

use pelham_ledger::{Execution, IdClaim, Ledger, TransferIndex};
use pelham_storage::{IdIndex, IdLookup, StagedEntries, StorageError};
use pelham_types::{BatchId, BlockId, FullBlock, HashedBatch, Header, Height};

use crate::{
    error::Result,
    executed_block::{BundleIndex, iter_batches},
    recent_batches::RecentBatches,
    replay::get_index_id,
};

/// Staging loads the memtable slot of the ID that is this many instructions ahead.
const PREFETCH_DISTANCE: usize = 16;

/// An executed block that is not committed.
pub struct PreparedBlock {
    /// The state after the block.
    pub ledger: Ledger,
    pub execution: Execution,
    pub bundle_index: BundleIndex,
    pub new_ids: StagedEntries,
    /// The batches that were not skipped, in ascending order.
    pub batch_ids: Vec<BatchId>,
    /// The content of each of `batch_ids`.
    pub contents: Vec<Arc<HashedBatch>>,
    pub executed_batches: RecentBatches,
}

/// A chain of prepared blocks, whose first is a child of the last committed block.
#[derive(Default)]
pub struct Branch(VecDeque<PreparedBlock>);

/// The committed IDs, those of a block's prepared ancestors, and the block's own.
struct BranchIndex<'a> {
    committed: &'a mut IdIndex,
    ancestors: Vec<&'a StagedEntries>,
    new_ids: StagedEntries,
    /// The look-up of each instruction of the executed batches.
    lookups: &'a [IdLookup],
}

impl Branch {
    /// Returns whether [`RecentBatches::may_skip`] holds for any prepared block.
    pub fn may_skip(&self, id: &BatchId, configuration_height: Height) -> bool {
        self.0.iter().any(|block| block.executed_batches.may_skip(id, configuration_height))
    }

    /// Drops the blocks at `height` and above.
    pub fn drop_blocks_from(&mut self, height: Height) {
        self.0.retain(|block| block.execution.header.height < height);
    }

    /// Executes `block`, a child of the last block, on the batches `contents`. `lookups` has
    /// the look-up of each of their instructions.
    pub fn push_block(
        &mut self,
        committed: &Ledger,
        index: &mut IdIndex,
        block: &FullBlock,
        batch_ids: Vec<BatchId>,
        contents: Vec<Arc<HashedBatch>>,
        lookups: &[IdLookup],
    ) -> Result<Header> {
        let mut ledger = self.get_ledger(committed).clone();
        let mut index = BranchIndex {
            committed: index,
            ancestors: self.0.iter().map(|ancestor| &ancestor.new_ids).collect(),
            new_ids: StagedEntries::with_capacity(lookups.len()),
            lookups,
        };
        let execution = ledger.execute_block(block, iter_batches(&contents), &mut index)?;
        let (header, mut new_ids) = (execution.header, index.new_ids);
        let derived_ids = Vec::from_iter(execution.get_derived_entries().iter().map(get_index_id));
        let first_sequence = ledger.get_entry_count() - derived_ids.len() as u64;
        index.committed.stage_new_ids(&mut new_ids, &derived_ids, first_sequence);
        let executed_batches = RecentBatches::from_execution(&contents, &execution);
        self.0.push_back(PreparedBlock {
            bundle_index: BundleIndex::new(&execution, &contents),
            ledger,
            execution,
            new_ids,
            batch_ids,
            contents,
            executed_batches,
        });
        Ok(header)
    }

    /// Removes and returns the first block, if it is `id`.
    pub fn pop_block(&mut self, id: BlockId) -> Option<PreparedBlock> {
        self.0.pop_front_if(|block| block.ledger.get_last_block() == id)
    }

    /// Returns the state after the last block, or `committed` if there is none.
    pub fn get_ledger<'a>(&'a self, committed: &'a Ledger) -> &'a Ledger {
        self.0.back().map_or(committed, |block| &block.ledger)
    }
}

impl TransferIndex for BranchIndex<'_> {
    type Error = StorageError;

    fn insert_if_absent(&mut self, claim: IdClaim) -> pelham_storage::Result<bool> {
        let lookups = self.find_lookups(claim);
        lookups.get(PREFETCH_DISTANCE).inspect(|later| self.committed.prefetch_lookup(later));
        if !self.are_absent(&lookups[1..=claim.keys.len()])? {
            return Ok(false);
        }
        let (new_ids, ancestors) = (&mut self.new_ids, &self.ancestors);
        self.committed.stage_if_absent(new_ids, ancestors, &lookups[0], claim.sequence)
    }

    fn is_absent(&mut self, claim: IdClaim) -> pelham_storage::Result<bool> {
        let lookups = self.find_lookups(claim);
        self.are_absent(&lookups[..=claim.keys.len()])
    }
}

impl<'a> BranchIndex<'a> {
    /// Returns the look-ups from that of `claim` on.
    fn find_lookups(&self, claim: IdClaim) -> &'a [IdLookup] {
        let lookups = &self.lookups[claim.instruction_index..];
        assert_eq!(lookups[0].get_id(), (claim.debtor.0, claim.id.as_u128()), "wrong look-up");
        lookups
    }

    fn are_absent(&mut self, lookups: &[IdLookup]) -> pelham_storage::Result<bool> {
        for lookup in lookups {
            if !self.committed.is_absent(&self.new_ids, &self.ancestors, lookup)? {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
