//! The executed batches that a later block may include again, and the rule for skipping them.
//!
//! A Byzantine proposer can repeat every batch of the inclusion window. Skipping a batch that would
//! add no entry is only an optimization, so the executor's set may be empty after a restart.
//!
//! The executor, the replay of old blocks and the audit share this rule, as they share the ledger's.
//! The audit applies it to its own replay, and trusts none of the validator's skips.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_ledger::Execution;
use pelham_types::{BATCH_WINDOW_ROUNDS, BatchId, HashedBatch, Height};

#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct RecentBatches {
    complete: BTreeSet<BatchId>,
    /// The last height that executed each batch with a skipped instruction that another
    /// configuration may execute. An audit's state file stores it separately.
    #[borsh(skip)]
    pub incomplete: BTreeMap<BatchId, Height>,
}

impl RecentBatches {
    /// Returns the set of `batches`, which one block has executed with the result `execution`.
    pub fn from_execution(batches: &[Arc<HashedBatch>], execution: &Execution) -> Self {
        let ids = batches.iter().flat_map(|batch| batch.bundle_digests.iter().map(|_| batch.id));
        let incomplete: BTreeMap<_, _> = (ids.enumerate())
            .filter(|(bundle_index, _)| execution.incomplete_bundles.contains(bundle_index))
            .map(|(_, id)| (id, execution.header.height))
            .collect();
        let ids = batches.iter().map(|batch| batch.id);
        Self { complete: ids.filter(|id| !incomplete.contains_key(id)).collect(), incomplete }
    }

    /// Returns whether the batch `id` was executed, completely or not.
    pub fn contains(&self, id: &BatchId) -> bool {
        self.complete.contains(id) || self.incomplete.contains_key(id)
    }

    /// Returns whether a block may skip the batch `id`. `configuration_height` is the height of the
    /// last change to the configuration, a change by that block included.
    pub fn may_skip(&self, id: &BatchId, configuration_height: Height) -> bool {
        self.complete.contains(id)
            || self.incomplete.get(id).is_some_and(|height| *height > configuration_height)
    }

    /// Adds the batches that the block at `height` has `executed`, and drops those that no later
    /// block may include.
    pub fn record_block(&mut self, height: Height, executed: Self) {
        self.complete.extend(executed.complete);
        while self.complete.first().is_some_and(|id| !is_includable_after(id, height)) {
            self.complete.pop_first();
        }
        self.incomplete.extend(executed.incomplete);
        self.incomplete.retain(|id, _| is_includable_after(id, height));
    }
}

/// Returns whether a block above `height` may include the batch `id`.
pub fn is_includable_after(id: &BatchId, height: Height) -> bool {
    id.name.round + BATCH_WINDOW_ROUNDS > height
}
