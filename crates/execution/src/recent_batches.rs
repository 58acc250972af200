//! The executed batches that a later block may include again.
//!
//! A Byzantine proposer can repeat every batch of the inclusion window. Executing a batch again
//! changes nothing, so skipping it is only an optimization, and the set may be empty after a restart.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use pelham_ledger::Execution;
use pelham_types::{BATCH_WINDOW_ROUNDS, BatchId, HashedBatch, Height};

#[derive(Debug, Default, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct RecentBatches(BTreeSet<BatchId>);

impl RecentBatches {
    /// Returns whether a committed block executed all of `id`.
    pub fn contains(&self, id: &BatchId) -> bool {
        self.0.contains(id)
    }

    /// Records that the block at `height` executed all of `ids`.
    pub fn record_block(&mut self, height: Height, ids: impl Iterator<Item = BatchId>) {
        self.0.extend(ids);
        while self.0.first().is_some_and(|old| old.name.round + BATCH_WINDOW_ROUNDS <= height) {
            self.0.pop_first();
        }
    }
}

/// The last height that executed each recent batch of [`list_incomplete_batches`]. Executing one
/// again changes nothing, unless the configuration has changed at that height or later.
#[derive(Debug, Default, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct IncompleteBatches(BTreeMap<BatchId, Height>);

impl IncompleteBatches {
    pub fn get_height(&self, id: &BatchId) -> Option<Height> {
        self.0.get(id).copied()
    }

    /// Records that the block at `height` left `ids` incomplete.
    pub fn record_block(&mut self, height: Height, ids: &BTreeSet<BatchId>) {
        self.0.extend(ids.iter().map(|id| (*id, height)));
        self.0.retain(|id, _| id.name.round + BATCH_WINDOW_ROUNDS > height);
    }
}

/// Returns those of the executed `batches` with a skipped instruction that another configuration
/// may execute.
pub fn list_incomplete_batches(
    batches: &[Arc<HashedBatch>],
    execution: &Execution,
) -> BTreeSet<BatchId> {
    let ids = batches.iter().flat_map(|batch| batch.bundle_digests.iter().map(|_| batch.id));
    ids.enumerate()
        .filter(|(index, _)| execution.incomplete_bundles.contains(index))
        .map(|(_, id)| id)
        .collect()
}
