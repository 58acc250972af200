//! The ISO 20022 messages that tell either party of one streamed entry.

use pelham_client::{CertifiedEntry, TransferResult};
use pelham_iso20022::{
    BankReferences,
    camt053::{Booking, write_notification},
    format_ledger_reference,
    pacs002::{Inquiry, Status, StatusReport, TransactionStatus},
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
    /// Returns the messages for `member` about `entry`, whose payment has `references`. As in a statement, the
    /// banks have the names of `genesis_configuration`, which no later change affects.
    pub fn new(
        (configuration, member): (&Configuration, AccountId),
        genesis_configuration: &Configuration,
        entry: &CertifiedEntry,
        references: &BankReferences,
    ) -> Self {
        if entry.get_entry().get_role() != Role::Payment {
            return Self::default();
        }
        let booking = build_booking(configuration, entry, references.clone());
        let mut notification = Vec::new();
        let currency = configuration.find_display_currency(booking.entry.instruction.currency);
        let is_notified = entry.get_outcome() == Outcome::Settled
            && write_notification(
                &mut notification,
                (genesis_configuration, member),
                currency,
                &booking,
            )
            .is_ok();
        let status = get_status(&TransferResult::Certified(entry.clone()));
        Self {
            status_report: String::from_utf8(render_status(status, booking)).ok(),
            notification: String::from_utf8(notification).ok().filter(|_| is_notified),
        }
    }
}

fn render_status(status: Status, booking: Booking) -> Vec<u8> {
    let Booking { location, time_ms, business_date, entry, references } = booking;
    let mut original = references.to_references();
    if let Some(id) = references.return_id {
        (original.instruction_id, original.transaction_id) = (Some(id.clone()), Some(id));
    }
    // One entry says nothing about the other transactions of its message, so the report has no group status.
    let (message_id, message_name) = (references.message_id, references.message_type);
    let status = TransactionStatus {
        business_date: business_date.filter(|_| entry.outcome == Outcome::Settled),
        inquiry: Some(Inquiry { request_id: None, message_id, message_name, detail: None }.into()),
        ..TransactionStatus::new(original, Some(entry.instruction.id), status)
    };
    let report =
        StatusReport { original_id: None, original_name: None, statuses: Ok(vec![status]) };
    report.to_xml(&format_ledger_reference(location), time_ms)
}
