//! The ISO 20022 messages that tell either party of one streamed entry.

use pelham_client::{CertifiedEntry, TransferResult};
use pelham_iso20022::{
    BankReferences,
    camt053::{Booking, write_notification},
    format_ledger_reference,
    pacs002::{Status, StatusReport, TransactionStatus},
};
use pelham_payments::{build_booking, settlement::get_status};
use pelham_types::{AccountId, Configuration, Outcome, Role};
use serde::Serialize;
use utoipa::ToSchema;

/// Each follows from the entry alone, so a stream that is read again repeats it byte for byte.
#[derive(Default, Serialize, ToSchema)]
pub struct Documents {
    /// The payment's pacs.002.
    #[serde(skip_serializing_if = "Option::is_none")]
    status_report: Option<String>,
    /// The camt.054 of a settled payment or funding, unless its amount has more than 18 digits.
    #[serde(skip_serializing_if = "Option::is_none")]
    notification: Option<String>,
}

impl Documents {
    /// Returns the messages for `member` about `entry`, whose payment has `references`.
    pub fn new(
        (configuration, member): (&Configuration, AccountId),
        entry: &CertifiedEntry,
        references: &BankReferences,
    ) -> Self {
        if entry.get_entry().get_role() != Role::Payment {
            return Self::default();
        }
        let booking = build_booking(configuration, entry, references.clone());
        let mut notification = Vec::new();
        let is_notified = entry.get_outcome() == Outcome::Settled
            && write_notification(&mut notification, (configuration, member), &booking).is_ok();
        let status = get_status(&TransferResult::Certified(entry.clone()));
        Self {
            status_report: String::from_utf8(render_status(status, booking)).ok(),
            notification: String::from_utf8(notification).ok().filter(|_| is_notified),
        }
    }
}

fn render_status(status: Status, booking: Booking) -> Vec<u8> {
    let Booking { location, time_ms, business_date, entry, references } = booking;
    let status = TransactionStatus {
        business_date: business_date.filter(|_| entry.outcome == Outcome::Settled),
        ..TransactionStatus::new(references.to_references(), Some(entry.instruction.id), status)
    };
    let (original_id, original_name) = (references.message_id, references.message_type);
    let report = StatusReport { original_id, original_name, statuses: Ok(vec![status]) };
    report.to_xml(&format_ledger_reference(location), time_ms)
}
