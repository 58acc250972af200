//! The executed batches that a later block may include again.
//!
//! A Byzantine proposer can repeat every batch of the inclusion window. Executing a batch again
//! changes nothing, so skipping it is only an optimization, and the set may be empty after a restart.

use std::collections::BTreeSet;

use pelham_types::{BATCH_WINDOW_ROUNDS, BatchId, Height};

#[derive(Debug, Default)]
pub struct RecentBatches(BTreeSet<BatchId>);

impl RecentBatches {
    /// Records that the block at `height` includes `id`, and returns whether an earlier one did.
    pub fn record_inclusion(&mut self, height: Height, id: BatchId) -> bool {
        while self.0.first().is_some_and(|old| old.name.round + BATCH_WINDOW_ROUNDS < height) {
            self.0.pop_first();
        }
        !self.0.insert(id)
    }
}
