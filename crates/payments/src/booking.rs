//! A certified entry together with the banks' own references.

use pelham_client::{CertifiedEntry, PayloadResult, TransferContent};
use pelham_iso20022::{BankReferences, camt053::Booking};

/// Returns the references of `entry`. An unreadable payload adds none.
pub fn extract_references(entry: &CertifiedEntry, content: &TransferContent) -> BankReferences {
    let payload = match &content.payload {
        PayloadResult::Available(payload) => &payload[..],
        PayloadResult::BadEncoding | PayloadResult::MissingKey => &[],
    };
    BankReferences::parse(entry.get_entry(), content.reference.as_deref(), payload)
}

pub(crate) fn build_booking(entry: &CertifiedEntry, content: Option<&TransferContent>) -> Booking {
    Booking {
        location: entry.get_cursor(),
        time_ms: entry.get_header().time_ms,
        entry: *entry.get_entry(),
        references: content.map(|content| extract_references(entry, content)).unwrap_or_default(),
    }
}
