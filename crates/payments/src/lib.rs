//! Payments and statements in the forms that banks use, on top of the verifying client.
//!
//! | module | job |
//! | --- | --- |
//! | `identity` | gives each payment one transfer id in all interfaces |
//! | [`message`] | carries out an ISO 20022 message and builds its pacs.002 |
//! | [`payment_file`] | checks and settles a CSV file |
//! | [`settlement`] | results, as all interfaces report them |
//! | `submission` | sends transfers under a deadline, and recognizes repeats |
//! | [`statement`] | statements between two certified balances |
//!
//! Nothing here keeps state between runs. Every transfer's id and payload are functions of the
//! input alone, so the ledger recognizes a retry and answers it with the original outcome.

#![forbid(unsafe_code)]

mod booking;
mod configuration_check;
mod content_queue;
mod duplicates;
mod heights;
mod identity;
mod ledger;
pub mod message;
pub mod payment_file;
mod resolution;
mod return_check;
pub mod settlement;
mod spool;
mod spreadsheet;
mod stall;
pub mod statement;
mod submission;
mod totals;

pub use booking::extract_references;
pub use configuration_check::MAX_CONFIGURATION_AGE;
pub use duplicates::find_duplicates;
pub use heights::HeightTracker;
pub use resolution::ResolveError;
pub use return_check::remove_false_returns;
pub use settlement::OutcomeCounts;
pub use submission::{Settler, Submission};
pub use totals::PaymentTotals;
