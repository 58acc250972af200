//! The ids that a CSV file may have.
//!
//! A spreadsheet rewrites what it reads as a number, a date or a Boolean, and the result would be a
//! new payment. No such result is a UUID or a text id. See `journal/csv-rules.md`.

use pelham_iso20022::{Payment, derive_custom_id};
use pelham_types::TransferId;

/// Returns whether `id` cannot be a spreadsheet's output for another id.
pub(super) fn is_unambiguous(id: &str) -> bool {
    is_uuid(id) || is_text_id(id)
}

/// Returns the key that a `payment` shares with its copies whose `id` has another letter case, if
/// that is a text id in upper case. Releases 0.4.0 to 0.6.0 wrote a guard under the same key.
pub(super) fn derive_key(id: &str, payment: &Payment) -> Option<TransferId> {
    let values = (payment.creditor, payment.currency.code, payment.amount);
    (is_text_id(&id.to_ascii_uppercase()) && !is_uuid(id))
        .then(|| derive_custom_id("pelham/spelling/first", &(id.to_ascii_lowercase(), values)))
}

/// Accepts only the hyphenated form, because 32 digits are also a number.
pub(super) fn is_uuid(id: &str) -> bool {
    id.len() == uuid::fmt::Hyphenated::LENGTH && TransferId::try_parse(id).is_ok()
}

/// Returns whether `id` matches `[A-Z][A-Z0-9]*([-_/][A-Z0-9]+)+`.
pub(super) fn is_text_id(id: &str) -> bool {
    const SEPARATORS: [char; 3] = ['-', '_', '/'];
    let is_segment = |segment: &str| {
        !segment.is_empty() && segment.bytes().all(|byte| matches!(byte, b'A'..=b'Z' | b'0'..=b'9'))
    };
    id.starts_with(|first: char| first.is_ascii_uppercase())
        && id.contains(SEPARATORS)
        && id.split(SEPARATORS).all(is_segment)
}
