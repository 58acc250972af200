//! A certified entry together with the banks' own references.

use pelham_client::{CertifiedEntry, TransferContent};
use pelham_iso20022::{BankReferences, camt053::Booking};
use pelham_types::{Configuration, Entry, Height};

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
        business_date: find_business_date(configuration, entry.get_header().height, time_ms),
        entry: Entry { outcome: entry.get_outcome(), ..*entry.get_first_entry().get_entry() },
        references,
    }
}

/// Returns the business date of the block with `height` and `time_ms`, unless that precedes the first business day.
/// `configuration` must have every change up to `height`.
pub fn find_business_date(
    configuration: &Configuration,
    height: Height,
    time_ms: u64,
) -> Option<u32> {
    let has_day =
        !configuration.cutovers.is_empty() && Some(height) >= configuration.first_day_height;
    has_day.then(|| configuration.get_business_date(time_ms))
}
