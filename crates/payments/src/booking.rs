//! A certified entry together with the banks' own references.

use pelham_client::{CertifiedEntry, TransferContent};
use pelham_iso20022::{BankReferences, camt053::Booking};
use pelham_types::{Configuration, Entry};

/// Returns the references of `entry`, without comparing them with it. An unreadable payload adds none.
pub(crate) fn extract_references(
    entry: &CertifiedEntry,
    content: &TransferContent,
) -> BankReferences {
    let payload = content.payload.clone().into_result().unwrap_or_default();
    BankReferences::parse(
        entry.get_first_entry().get_entry(),
        content.reference.as_deref(),
        &payload,
    )
}

/// Returns `entry` as a statement has it. A completion takes the instruction of its first entry, if that
/// is attached.
pub fn build_booking(
    configuration: &Configuration,
    entry: &CertifiedEntry,
    references: BankReferences,
) -> Booking {
    let time_ms = entry.get_header().time_ms;
    Booking {
        location: entry.get_cursor(),
        time_ms,
        business_date: find_business_date(configuration, time_ms),
        entry: Entry { outcome: entry.get_outcome(), ..*entry.get_first_entry().get_entry() },
        references,
    }
}

/// Returns the business date at ledger time `time_ms`, if the network has a cut-over.
pub fn find_business_date(configuration: &Configuration, time_ms: u64) -> Option<u32> {
    (!configuration.cutovers.is_empty()).then(|| configuration.get_business_date(time_ms))
}
