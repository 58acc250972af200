//! Ledger time.

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_types::{Batch, Block};

/// The state from which ledger time follows.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LedgerClock {}

impl LedgerClock {
    /// Returns the time of `block`, whose parent has `parent_time_ms`.
    pub(crate) fn advance_time<'a>(
        &mut self,
        parent_time_ms: u64,
        block: &Block,
        _batches: impl Iterator<Item = &'a Batch>,
    ) -> u64 {
        parent_time_ms.max(block.timestamp_ms)
    }
}
