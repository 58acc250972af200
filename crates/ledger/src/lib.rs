//! The ledger as a pure state machine: blocks in, outcomes and headers out.
//!
//! A block's bundles execute in order, and so do each bundle's [groups](pelham_types::Bundle::iter_groups):
//!
//! 1. A bundle without [authority](pelham_types::Configuration::check_authority), or of a release
//!    before 0.7.0, is skipped. It gets no entry and uses no ID. So is a group with
//!    [stale keys](pelham_types::Configuration::has_stale_keys), or of a kind that the rules lack.
//! 2. A group is skipped if any of its transfer IDs, the pairs (debtor, id), is in the
//!    [`TransferIndex`]. The first outcome of an ID is therefore final, a rejection too, and
//!    executing a bundle again changes nothing.
//! 3. Otherwise the group's first instruction gets one entry, whose outcome follows from its kind.
//!    Its keys get entries if that outcome [takes them](pelham_types::Outcome::takes_keys).
//! 4. An entry's [postings](pelham_types::Entry::get_postings) change the balances.
//!
//! The ledger then adds its own, [derived](pelham_types::Entry::is_derived) entries: the final
//! outcomes of reserved and queued payments, and reports.
//!
//! Blocks before the first of version 4 keep the rules of their release. The header commits to the
//! entries, the resulting balances and the [`pelham_types::LedgerState`]. The caller has verified the
//! bundles' signatures and structure.

#![forbid(unsafe_code)]

mod id_chain;
mod index;
mod ledger;
mod parts;
mod rules;
mod state;

pub use id_chain::IdChain;
pub use index::{IdClaim, MemoryIndex, TransferIndex};
pub use ledger::{Execution, ExecutionError, Ledger, UpgradeRequired};
pub use parts::{LedgerBuilder, Part, PartialLedger};
pub use rules::{
    MAX_BLOCK_EXPIRIES, MAX_BLOCK_TERMINATIONS, MAX_OFFSETTING_STEPS, OFFSETTING_STEPS_PER_MS,
    RuleState,
};
pub use state::{Accounts, ActivityTable, Balances, StateAccumulator};
