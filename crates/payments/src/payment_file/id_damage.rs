//! Refuses ids that a spreadsheet has probably rewritten, because each would be a new payment.
//!
//! Programs use such ids legitimately, so only CSV files get this check.

use std::io;

use super::{Problems, row::CheckedRow};
use crate::spool::Spool;

/// The significant digits that spreadsheets keep of a number.
const KEPT_DIGIT_COUNT: usize = 15;
const MONTHS: [&str; 12] =
    ["Jan", "Feb", "Mar", "Apr", "May", "Jun", "Jul", "Aug", "Sep", "Oct", "Nov", "Dec"];

/// Reports each row whose id looks rewritten. An id that continues the sequence of an adjacent row
/// is intact, because that row's id would have been rounded too.
pub(super) fn find_damaged_ids(
    rows: &Spool<CheckedRow>,
    problems: &mut Problems,
) -> io::Result<()> {
    let (mut rows, mut previous) = (rows.iter_records().peekable(), String::new());
    while let Some(CheckedRow { line, reference, .. }) = rows.next().transpose()? {
        let next = rows.peek().and_then(|row| row.as_ref().ok()).map_or("", |row| &row.reference);
        let is_in_sequence = || [&previous, next].iter().any(|id| are_consecutive(id, &reference));
        if let Some(damage) = detect_damage(&reference).filter(|_| !is_in_sequence()) {
            let message = format!(
                "id {reference:?} looks {damage} by a spreadsheet, and would pay again; restore \
                 the id and format the column as text, or pass --intact-ids if it is right"
            );
            problems.add_problem(line, message);
        }
        previous = reference;
    }
    Ok(())
}

fn detect_damage(id: &str) -> Option<&'static str> {
    if is_rounded(id) {
        Some("rounded to 15 digits")
    } else if is_formatted_number(id) {
        Some("formatted as a number")
    } else {
        is_date(id).then_some("converted to a date")
    }
}

/// Accepts a sign and the digit grouping of any locale.
fn is_rounded(id: &str) -> bool {
    let number = id.strip_prefix(['-', '+']).unwrap_or(id);
    if !number.starts_with(|character| ('1'..='9').contains(&character)) {
        return false;
    }
    let separator = ['.', ',', ' ', '\'', '’'].into_iter().find(|item| is_grouped(number, *item));
    let digits = number.replace(separator.as_slice(), "");
    is_digits(&digits) && digits.get(KEPT_DIGIT_COUNT..).is_some_and(is_zeros)
}

fn is_formatted_number(id: &str) -> bool {
    let has_zero_fraction =
        |(whole, rest): (&str, &str)| is_digits(whole) && rest.len() <= 2 && is_zeros(rest);
    is_grouped(id, ',') || id.split_once(['.', ',']).is_some_and(has_zero_fraction)
}

fn is_grouped(id: &str, separator: char) -> bool {
    id.split_once(separator).is_some_and(|(first, rest)| {
        is_digits(first)
            && first.len() <= 3
            && rest.split(separator).all(|group| group.len() == 3 && is_digits(group))
    })
}

/// Recognizes the forms in which spreadsheets display dates, such as `02. Jan` and `1/2/2027`.
pub(super) fn is_date(id: &str) -> bool {
    let is_short = |text: &str| text.len() <= 2 && is_digits(text);
    let is_month = |text: &str| MONTHS.iter().any(|month| month.eq_ignore_ascii_case(text));
    let is_day = |text: &str| text.len() <= 2 && matches!(text.parse(), Ok(1..=31_u8));
    let is_year = |text: &str| matches!(text.parse(), Ok(1900..=2099_u16));
    let parts: Vec<_> = id.split(['-', '.', '/', ' ']).filter(|part| !part.is_empty()).collect();
    match parts[..] {
        [left, right] => (is_short(left) && is_month(right)) || (is_month(left) && is_short(right)),
        [day, month, year] if is_month(month) => is_day(day) && (is_short(year) || is_year(year)),
        [left, right, year] => !id.contains('-') && is_day(left) && is_day(right) && is_year(year),
        _ => false,
    }
}

fn is_zeros(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte == b'0')
}

fn are_consecutive(left: &str, right: &str) -> bool {
    matches!((left.parse::<u128>(), right.parse()), (Ok(left), Ok(right)) if left.abs_diff(right) == 1)
}

pub(super) fn is_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}
