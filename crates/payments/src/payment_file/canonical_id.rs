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
        forms.push(format_timestamp(&text).or_else(|| format_time(&text)).unwrap_or(text));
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

/// Formats a month or a date that starts with its year, and its time unless that is midnight. Any
/// other date is ambiguous, and is refused.
fn format_timestamp(text: &str) -> Option<String> {
    let (date, time) = text.split_once([' ', 't']).unwrap_or((text, "0:0"));
    let (year, month, day) = split_date(date)?;
    let date = format!("{year}-{month:0>2}-{day:0>2}");
    Some(match format_time(time)? {
        time if time == "0:0:0" => date,
        time => format!("{date} {time}"),
    })
}

/// Returns the year, the month and the day of `text`. A month without a day has its first.
pub(super) fn split_date(text: &str) -> Option<(&str, u8, u8)> {
    let parse_part = |part: &str, limit| {
        part.parse().ok().filter(|number| part.len() <= 2 && (1..=limit).contains(number))
    };
    let (year, month, day) = match Vec::from_iter(text.split(['-', '/', '.']))[..] {
        [year, month] => (year, month, "1"),
        [year, month, day] => (year, month, day),
        _ => return None,
    };
    (year.len() == 4 && is_digits(year)).then_some((
        year,
        parse_part(month, 12)?,
        parse_part(day, 31)?,
    ))
}

/// Formats a time such as `1:30`, which a spreadsheet may save as `01:30:00` or `1:30:00 AM`.
fn format_time(text: &str) -> Option<String> {
    let (clock, suffix) = text.split_once(' ').unwrap_or((text, ""));
    let parse_part = |part: &str| part.parse::<u32>().ok().filter(|_| is_digits(part));
    let (hour, minute, second) =
        match clock.split(':').map(parse_part).collect::<Option<Vec<_>>>()?[..] {
            [hour, minute] => (hour, minute, 0),
            [hour, minute, second] => (hour, minute, second),
            _ => return None,
        };
    let hour = match suffix {
        "" => hour,
        "am" => hour % 12,
        "pm" => hour % 12 + 12,
        _ => return None,
    };
    Some(format!("{hour}:{minute}:{second}"))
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
            (&["2027-01", "2027-01-01", "2027-01-01 00:00:00"], &["2027-01-01"]),
            (&["2027-01-05T21:30:00", "2027/1/5 9:30 PM"], &["2027-01-05 21:30:0"]),
            (&["1:30", "01:30:00", "1:30:00 AM"], &["1:30:0"]),
            (&["INV-007"], &["inv-007"]),
            (&["1e99"], &["1e99"]),
            (&["f75270bc-95b9-5d43-9db8-398fb8267a24"], &[]),
        ] {
            ids.iter().for_each(|id| assert_eq!(list_canonical_forms(id), expected, "{id}"));
        }
    }
}
