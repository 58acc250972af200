//! ISO 20022 messages, without I/O: payments, answers, inquiries, notices and liquidity transfers in,
//! status reports and statements out.
//!
//! [`Request::parse`] accepts every version, in any envelope. Each element that bears on settlement
//! is honored or refused, and the others go to the receiving bank.

#![forbid(unsafe_code)]

mod agents;
mod ambiguity;
mod amounts;
mod answer;
mod attachment;
mod bank_references;
pub mod camt053;
mod cash_entry;
mod document;
mod envelope;
mod keys;
mod liquidity;
mod message;
mod message_type;
mod method;
mod notice;
mod original;
pub mod pacs002;
mod parties;
mod payload_check;
mod payment;
mod reason;
mod references;
mod request;
mod schedule;
mod split;
mod status_request;
mod structure;
mod transaction;
mod tree;
mod writer;

pub use agents::{Debtors, Routing, list_settling_members};
pub use answer::Answer;
pub use bank_references::{BankReferences, format_return_reference, parse_return_reference};
pub use document::MAX_MESSAGE_BYTES;
pub use envelope::scan_identity;
pub use liquidity::{Funding, LiquidityTransfer};
pub use message::{Message, MessageError};
pub use message_type::CREDIT_TRANSFER_TYPES;
pub use notice::Notice;
pub use original::OriginalPayment;
pub use parties::Parties;
pub use payload_check::{CheckedPayload, Contradiction, PayloadContext, StatedOrigin};
pub use payment::{Payment, parse_positive_amount};
pub use reason::{Reason, Rejection};
pub use references::{
    IdElement, References, derive_custom_id, derive_fallback_id, derive_return_id,
};
pub use request::Request;
pub use status_request::{StatusQuery, StatusRequest};
pub use transaction::{DEFAULT_ANSWER_TIMEOUT_MS, SchemeRequest, Transaction};
#[cfg(feature = "fuzzing")]
pub use tree::fuzzing::fuzz_xml_scanner;
pub use writer::{format_date, format_ledger_reference, format_time, parse_date};
