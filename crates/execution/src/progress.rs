//! Running totals of execution, for metrics.

use pelham_types::{Outcome, Role};

use crate::ExecutedBlock;

/// What has been executed since the store was opened.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ExecutionProgress {
    /// The number of transfers that moved money.
    pub settled_count: u64,
    /// The number of transfers with any other final outcome.
    pub rejected_count: u64,
    /// The number of bundles whose key or approvals had no authority.
    pub unauthorized_bundle_count: u64,
}

impl ExecutionProgress {
    pub(crate) fn record_block(&mut self, block: &ExecutedBlock) {
        for entry in block.entries.iter().filter(|entry| entry.get_role() == Role::Payment) {
            match entry.outcome {
                Outcome::Settled => self.settled_count += 1,
                outcome => self.rejected_count += u64::from(outcome.is_final()),
            }
        }
    }
}
