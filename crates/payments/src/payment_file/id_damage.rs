//! Refuses ids that a spreadsheet has probably rewritten, because each would be a new payment.
//!
//! Programs use such ids legitimately, so only CSV files get this check.

use std::{collections::BTreeMap, io};

use jiff::civil::{Date, date};

use super::{
    Problems,
    canonical_id::is_grouped,
    date_serial::compute_serial,
    dates::{DateNotation, find_dates, has_english_month},
    row::CheckedRow,
    structure::COMMENT_MARKS,
};
use crate::spool::Spool;

/// The significant digits that spreadsheets keep of a number.
const KEPT_DIGIT_COUNT: usize = 15;
/// What data frames write for a missing value. Spreadsheets' error values start with `#` or `Err:`.
const MISSING_VALUES: [&str; 5] = ["<NA>", "NA", "NaT", "(null)", "nil"];

/// Reports each row whose id looks rewritten. An id that continues the sequence of an adjacent row
/// is intact, because that row's id would have been rounded too.
pub(super) fn find_damaged_ids(
    rows: &Spool<CheckedRow>,
    today: Date,
    problems: &mut Problems,
) -> io::Result<()> {
    find_date_serials(rows, today, problems)?;
    let (mut rows, mut previous) = (rows.iter_records().peekable(), String::new());
    while let Some(CheckedRow { line, reference, .. }) = rows.next().transpose()? {
        let next = rows.peek().and_then(|row| row.as_ref().ok()).map_or("", |row| &row.reference);
        let is_in_sequence = || [&previous, next].iter().any(|id| are_consecutive(id, &reference));
        if let Some(damage) = detect_damage(&reference, today).filter(|_| !is_in_sequence()) {
            problems.add_problem(line, describe_damage(&reference, damage));
        }
        previous = reference;
    }
    Ok(())
}

/// Reports each id that is the serial of a date in the last, this or the next year, which is what a
/// spreadsheet makes of `1-2`. Another id of five digits suggests that the file has ordinary numbers,
/// and then only the ledger decides, by the guard and the look-ups of each serial's date.
fn find_date_serials(
    rows: &Spool<CheckedRow>,
    today: Date,
    problems: &mut Problems,
) -> io::Result<()> {
    let serials = compute_serial(date(today.year() - 1, 1, 1))
        ..=compute_serial(date(today.year() + 1, 12, 31));
    let mut suspects = BTreeMap::new();
    for row in rows.iter_records() {
        let CheckedRow { line, reference, .. } = row?;
        match reference.parse() {
            Ok(number) if reference.len() == 5 && serials.contains(&number) => {
                suspects.insert(reference, line);
            }
            Ok(10_000..=99_999) => return Ok(()),
            _ => {}
        }
    }
    for (reference, line) in suspects {
        problems.add_problem(line, describe_damage(&reference, "converted to a date serial"));
    }
    Ok(())
}

fn describe_damage(id: &str, damage: &str) -> String {
    format!(
        "id {id:?} looks {damage} by a spreadsheet, and would pay again; restore the id and format \
         the column as text, or pass --intact-ids if it is right"
    )
}

fn detect_damage(id: &str, today: Date) -> Option<&'static str> {
    if is_rounded(id) {
        Some("rounded to 15 digits")
    } else if is_formatted_number(id) {
        Some("formatted as a number")
    } else if is_error_value(id) {
        Some("commented out, or replaced with an error value")
    } else {
        is_date(id, today).then_some("converted to a date")
    }
}

fn is_error_value(id: &str) -> bool {
    COMMENT_MARKS.iter().any(|mark| id.starts_with(mark))
        || MISSING_VALUES.contains(&id)
        || id
            .split_once(':')
            .is_some_and(|(label, code)| ["Err", "Fehler"].contains(&label) && is_digits(code))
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

/// Recognizes the forms in which spreadsheets display dates, such as `02. Jan` and `1/2/2027`. A
/// date that starts with its year is unambiguous, and has a canonical form.
fn is_date(id: &str, today: Date) -> bool {
    // No spreadsheet writes `OUT-1` or `GEN-01`, which are months in Portuguese and Italian.
    if id.contains(char::is_uppercase)
        && !id.contains(char::is_lowercase)
        && id.starts_with(char::is_alphabetic)
        && !has_english_month(id)
    {
        return false;
    }
    find_dates(id, today.year()).iter().any(|found| {
        found.is_whole_text
            && matches!(found.notation, DateNotation::Local | DateNotation::MonthAndNumber)
    })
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
