//! The ledger as a pure state machine: blocks in, outcomes and headers out.
//!
//! A block's bundles execute in order, and so do each bundle's instructions:
//!
//! 1. A bundle without [authority](pelham_types::Configuration::check_authority) is skipped. It
//!    gets no entry and uses no ID. So is an instruction with
//!    [stale keys](pelham_types::Configuration::has_stale_keys).
//! 2. An instruction whose transfer ID, the pair (debtor, id), is already in the
//!    [`TransferIndex`] is skipped and gets no entry. The first outcome of an ID is therefore
//!    final, a rejection too, and executing a bundle again changes nothing. If that instruction is a
//!    [guard](pelham_types::Instruction::is_guard), the one that it guards is skipped too.
//! 3. Any other instruction gets one entry. It is `Expired` if the block's time, the later of the
//!    parent's time and the proposal's timestamp, is after the bundle's expiry time. Otherwise
//!    [`Balances::apply_instruction`] or the bundle's operation determines the outcome.
//!
//! The header commits to the entries and to the resulting balances, and in version 2 also to the
//! [`pelham_types::LedgerState`]. The caller has verified the bundles' signatures.

#![forbid(unsafe_code)]

mod accumulator;
mod balances;
mod id_chain;
mod index;
mod ledger;
mod outcome_tree;

pub use accumulator::StateAccumulator;
pub use balances::Balances;
pub use id_chain::IdChain;
pub use index::{MemoryIndex, TransferIndex};
pub use ledger::{Execution, Ledger};
pub use outcome_tree::build_outcome_tree;
