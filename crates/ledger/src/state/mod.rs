//! The ledger's data structures. A clone of one shares its memory, and a change copies only the
//! chunk that it touches. So prepared blocks, snapshots and readers each keep their own state.

mod accounts;
mod accumulator;
mod balances;
mod failed_legs;
mod open_payments;
mod shared;
mod sorted_map;
mod table;

pub(crate) use self::{
    accounts::AccountTable,
    failed_legs::FailedLegs,
    open_payments::{Condition, OpenPayment, OpenPayments, Page, QueueId, RingPosition},
    shared::Shared,
    table::{MerkleTable, TableBuilder, TableOutline},
};
pub use self::{
    accounts::Accounts,
    accumulator::{ActivityTable, StateAccumulator},
    balances::Balances,
};
