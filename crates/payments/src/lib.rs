//! Payments in the forms that banks use, on top of the verifying client.
//!
//! | module | job |
//! | --- | --- |
//! | [`message`] | carries out an ISO 20022 message and builds its pacs.002 |
//! | [`payment_file`] | checks and settles a CSV file |
//! | `terms`, [`open_payments`], `reservations`, `link_document` | two phases, the queue and links |
//! | `answers`, `funding`, `controls`, `operation` | the whole result of an answer, a funding, an approval or a control |
//! | `content` | compares a payload with its entry, before a bank gets it |
//! | `resolution`, `retries` | the outcome of an id or of a refused transfer, without paying |
//! | [`settlement`], `links` | results, as all interfaces report them |
//! | `ledger`, `submission` | what those ask of the ledger, and the answers under a deadline |
//! | `registration`, `legacy` | members' registered elements, and entries of releases before 0.7.0 |
//!
//! Nothing here keeps state between runs. Every transfer's id and payload are functions of the
//! input alone, so the ledger recognizes a retry and answers it with the original outcome.

#![forbid(unsafe_code)]

mod answers;
mod booking;
mod configuration_check;
mod content;
mod content_queue;
mod controls;
mod duplicates;
mod funding;
mod heights;
mod ledger;
mod legacy;
mod link_document;
mod links;
pub mod message;
pub mod open_payments;
mod operation;
pub mod payment_file;
mod registration;
mod reservations;
mod resolution;
mod retries;
pub mod settlement;
pub mod spool;
mod spreadsheet;
mod stall;
mod submission;
mod terms;
mod totals;

pub use answers::{Answer, submit_answers};
pub use booking::{build_booking, find_business_date};
pub use configuration_check::MAX_CONFIGURATION_AGE;
pub use content::{CheckedContent, PayloadError, check_content, is_answerable};
pub use controls::{
    MAX_CONCURRENT_CONTROL_AGE, is_reversible_control, set_control, set_control_with_id,
};
pub use duplicates::find_duplicates;
pub use funding::{finish_approved_action, get_reported_id, submit_funding};
pub use heights::HeightTracker;
pub use ledger::{Ledger, Unavailable};
pub use link_document::{LinkDocument, OwnLegs, TransferList};
pub use links::{UNSEARCHABLE_REFERENCES, get_linked_id, lookup_reference};
pub use operation::{OperationResult, PROPOSAL_LIFETIME_MS};
pub use resolution::{ResolveError, resolve_id};
pub use retries::{compare_other_forms, find_earlier_result, find_earlier_results};
pub use settlement::OutcomeCounts;
pub use spreadsheet::escape_formula;
pub use submission::{Settler, Submission};
pub use terms::{Priority, SettlementMode, Terms, check_timeout};
pub use totals::PaymentTotals;
