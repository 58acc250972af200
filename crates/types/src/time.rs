//! The inputs and the result of the rule for ledger time.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Height;

/// The clock of a batch's author when it sealed the batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ClockReading {
    /// Unix time.
    pub unix_ms: u64,
    /// The author's [`LedgerTime::reset_height`]. The ledger ignores a reading with another value.
    pub reset_height: Height,
}

/// Ledger time after some block.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LedgerTime {
    /// The header's Unix time, or 0 until q validators' readings have been executed.
    pub time_ms: u64,
    /// The height of the last [`ResetLedgerTime`](crate::Operation::ResetLedgerTime), or 0.
    pub reset_height: Height,
    /// Whether that reset may still lower `time_ms`.
    pub is_reset_pending: bool,
    /// A lower bound on the deadlines of the open payments, if there are any, and on the time at
    /// which the ledger has other work for them. It is a hint, which may differ after a restore.
    pub next_deadline_ms: Option<u64>,
}
