//! The forms of an id that survive a spreadsheet. They are part of a stored format: the ids of
//! [spelling guards](super::spelling_guard) follow from them.

use pelham_types::normalize_reference;

use super::id_damage::is_digits;

/// A spreadsheet shows a number with a larger exponent in scientific notation, which is refused.
const MAX_EXPONENT: usize = 20;

/// Returns the forms that `id` shares with its respellings: none for a UUID, whose spellings all
/// have one transfer id, and two for a number such as `1.250`, whose value depends on the locale.
pub(super) fn list_canonical_forms(id: &str) -> Vec<String> {
    let Some(text) = normalize_reference(id) else { return Vec::new() };
    let text = text.to_uppercase().to_lowercase().replace(['‐', '‑', '–', '—', '−'], "-");
    let text =
        Vec::from_iter(text.replace('’', "'").split_whitespace().map(String::from)).join(" ");
    let mut forms = list_number_values(&text);
    if forms.is_empty() {
        forms.push(format_date(&text).or_else(|| format_time(&text)).unwrap_or(text));
    }
    forms
}

/// Returns the value of `text` under each decimal mark for which it is a number.
pub(super) fn list_number_values(text: &str) -> Vec<String> {
    let (sign, number) = match text.strip_prefix('(').and_then(|rest| rest.strip_suffix(')')) {
        Some(number) => ("-", number),
        None => match text.strip_prefix('-') {
            Some(number) => ("-", number),
            None => ("", text.strip_prefix('+').unwrap_or(text)),
        },
    };
    let values = ['.', ','].into_iter().filter_map(|mark| format_number(number, mark));
    let mut values = Vec::from_iter(values.map(|value| format!("{sign}{value}")));
    values.dedup();
    values
}

/// Returns `number` without grouping, exponent and insignificant zeros, and with a decimal point.
fn format_number(number: &str, mark: char) -> Option<String> {
    let (mantissa, exponent) = number.split_once(['e', 'E']).unwrap_or((number, "0"));
    let exponent = exponent.parse().ok().filter(|exponent| *exponent <= MAX_EXPONENT)?;
    let (whole, fraction) = mantissa.split_once(mark).unwrap_or((mantissa, ""));
    let separator = ['.', ',', ' ', '\''].into_iter().find(|item| is_grouped(whole, *item));
    let whole = whole.replace(separator.as_slice(), "");
    if !is_digits(&format!("{whole}{fraction}")) {
        return None;
    }
    let digits = format!("{whole}{fraction:0<exponent$}");
    let (whole, fraction) = digits.split_at(whole.len() + exponent);
    let whole = strip_leading_zeros(whole);
    Some(match fraction.trim_end_matches('0') {
        "" => whole.into(),
        fraction => format!("{whole}.{fraction}"),
    })
}

/// Formats a date that starts with its year. Any other date is ambiguous, and is refused.
fn format_date(text: &str) -> Option<String> {
    let parts = Vec::from_iter(text.split(['-', '/', '.']));
    let [year, month, day] = parts[..] else { return None };
    let is_short = |part: &str| part.len() <= 2 && is_digits(part);
    (year.len() == 4 && is_digits(year) && is_short(month) && is_short(day))
        .then(|| format!("{year}-{month:0>2}-{day:0>2}"))
}

/// Formats a time such as `1:30`, which a spreadsheet may save as `01:30:00`.
fn format_time(text: &str) -> Option<String> {
    let mut parts = Vec::from_iter(text.split(':'));
    if !(2..=3).contains(&parts.len()) || !parts.iter().copied().all(is_digits) {
        return None;
    }
    parts.resize(3, "0");
    Some(Vec::from_iter(parts.into_iter().map(strip_leading_zeros)).join(":"))
}

fn strip_leading_zeros(digits: &str) -> &str {
    Some(digits.trim_start_matches('0')).filter(|rest| !rest.is_empty()).unwrap_or("0")
}

pub(super) fn is_grouped(number: &str, separator: char) -> bool {
    number.split_once(separator).is_some_and(|(first, rest)| {
        is_digits(first)
            && first.len() <= 3
            && rest.split(separator).all(|group| group.len() == 3 && is_digits(group))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_stored_forms_are_fixed() {
        for (ids, expected) in [
            (&["42", "0042", "+0042", "42.00", "42,0", "42.", "4.2E1"][..], &["42"][..]),
            (&["01.10", "1,1"], &["1.1"]),
            (&["-5", "(5)", "−05"], &["-5"]),
            (&["1 234 567", "1.234.567", "1,234,567.00", "1’234’567"], &["1234567"]),
            (&["1E5", "100000"], &["100000"]),
            (&["1.250"], &["1.25", "1250"]),
            (&["iNv-1", "INV–1"], &["inv-1"]),
            (&["Straße  7", "STRASSE 7"], &["strasse 7"]),
            (&["2027-01-05", "2027/1/5"], &["2027-01-05"]),
            (&["1:30", "01:30:00"], &["1:30:0"]),
            (&["INV-007"], &["inv-007"]),
            (&["1e99"], &["1e99"]),
            (&["f75270bc-95b9-5d43-9db8-398fb8267a24"], &[]),
        ] {
            ids.iter().for_each(|id| assert_eq!(list_canonical_forms(id), expected, "{id}"));
        }
    }
}
