//! The executed batches that a later block may include again.
//!
//! A Byzantine proposer can repeat every batch of the inclusion window. Executing a batch again
//! changes nothing, so skipping it is only an optimization, and the set may be empty after a restart.

use std::{collections::BTreeSet, sync::Arc};

use pelham_ledger::Execution;
use pelham_types::{BATCH_WINDOW_ROUNDS, BatchId, HashedBatch, Height};

#[derive(Debug, Default, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct RecentBatches(BTreeSet<BatchId>);

impl RecentBatches {
    /// Returns whether a committed block included `id`.
    pub fn contains(&self, id: &BatchId) -> bool {
        self.0.contains(id)
    }

    /// Records that the block at `height` includes `ids`.
    pub fn record_block(&mut self, height: Height, ids: impl Iterator<Item = BatchId>) {
        self.0.extend(ids);
        while self.0.first().is_some_and(|old| old.name.round + BATCH_WINDOW_ROUNDS <= height) {
            self.0.pop_first();
        }
    }
}

/// Returns those of the executed `batches` that must not be skipped if they are included again,
/// because a change of the configuration may let a skipped instruction execute.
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
