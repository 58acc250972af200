//! What connects a bank's own systems to the ledger, on top of the verifying client.
//!
//! | module | job |
//! | --- | --- |
//! | [`http`] | the HTTP API |
//! | [`message`] | settles a pacs.008 or pacs.009 and builds its pacs.002 |
//! | [`payment_file`] | checks and settles a CSV file |
//! | [`statement`] | statements between two certified balances |
//!
//! Nothing here keeps state between runs. Every transfer's id and payload are functions of the
//! input alone, so the ledger recognizes a retry and answers it with the original outcome.

#![forbid(unsafe_code)]

pub mod http;
pub mod message;
pub mod payment_file;
mod settlement;
mod spool;
mod spreadsheet;
pub mod statement;
mod totals;

pub use settlement::OutcomeCounts;
pub use totals::PaymentTotals;
