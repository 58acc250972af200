//! The ids that a CSV file may have.
//!
//! A spreadsheet rewrites what it reads as a number, a date or a Boolean, and the result would be a
//! new payment. No such result is a UUID or a text id. See `journal/csv-rules.md`.

use pelham_iso20022::{Payment, derive_custom_id};
use pelham_types::{TransferId, normalize_reference};

/// Returns whether `id` cannot be a spreadsheet's output for another id.
pub(super) fn is_unambiguous(id: &str) -> bool {
    is_uuid(id) || is_text_id(id)
}

/// Returns the keys that a `payment` shares with its copies whose `id` has another letter case, or is another
/// notation of its number. Releases 0.4.0 to 0.6.0 wrote guards under the same keys. This is a stored format.
pub(super) fn derive_keys(id: &str, payment: &Payment) -> Vec<TransferId> {
    let Some(text) = normalize_reference(id) else { return Vec::new() };
    let text = text.to_uppercase().to_lowercase();
    // The value of `1.250` depends on the locale.
    let mut forms = Vec::from_iter(['.', ','].into_iter().filter_map(|x| format_number(&text, x)));
    forms.dedup();
    if forms.is_empty() {
        forms.push(text);
    }
    let values = (payment.creditor, payment.currency.code, payment.amount);
    forms.iter().map(|form| derive_custom_id("pelham/spelling/first", &(form, values))).collect()
}

/// Returns `text` without a plus sign, grouping and insignificant zeros, and with a decimal point, if it is a
/// number whose decimal mark is `mark`.
fn format_number(text: &str, mark: char) -> Option<String> {
    let is_digits = |text: &str| !text.is_empty() && text.bytes().all(|x| x.is_ascii_digit());
    let (sign, number) = match text.strip_prefix('-') {
        Some(number) => ("-", number),
        None => ("", text.strip_prefix('+').unwrap_or(text)),
    };
    let (whole, fraction) = number.split_once(mark).unwrap_or((number, ""));
    let groups = Vec::from_iter(whole.split(['.', ',', ' ', '\'', '’', '\u{a0}', '\u{202f}']));
    let is_grouped = groups[0].len() <= 3 && groups[1..].iter().all(|group| group.len() == 3);
    let whole = if is_grouped { groups.concat() } else { whole.into() };
    is_digits(&format!("{whole}{fraction}")).then(|| {
        let whole = Some(whole.trim_start_matches('0')).filter(|x| !x.is_empty()).unwrap_or("0");
        match fraction.trim_end_matches('0') {
            "" => format!("{sign}{whole}"),
            fraction => format!("{sign}{whole}.{fraction}"),
        }
    })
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
