//! ISO 20022 messages, without I/O: pacs.008 and pacs.009 in, pacs.002 and camt.053 out.
//!
//! [`Message::parse`] accepts every version of the two credit transfers, in any envelope. It reads
//! only the elements that settlement needs, and does not validate the others against a schema.

#![forbid(unsafe_code)]

pub mod camt053;
mod document;
mod message;
pub mod pacs002;
mod payment;
mod reason;
mod transaction;
mod writer;

pub use document::MAX_MESSAGE_BYTES;
pub use message::{Message, MessageError};
pub use payment::Payment;
pub use reason::{Reason, Rejection};
pub use transaction::{Institution, References, Transaction};
pub use writer::{format_ledger_reference, format_time};
