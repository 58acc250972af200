//! The numbers as which spreadsheets store dates, and the ids that they convert to such a number.

use jiff::{
    SignedDuration,
    civil::{Date, DateTime, date},
};

use super::{canonical_id::list_number_values, dates::MONTH_NAMES};

/// The day from which spreadsheets count their date serials.
const SERIAL_EPOCH: Date = date(1899, 12, 30);
const SECONDS_PER_DAY: f64 = 86_400.0;

pub(super) fn compute_serial(day: Date) -> i32 {
    (day - SERIAL_EPOCH).get_days()
}

/// Returns the time, rounded to seconds, of an `id` that is a number with five integer digits. The
/// id of a [spelling guard](super::spelling_guard) follows from it, so it is part of a stored format.
pub(super) fn parse_serial(id: &str) -> Option<DateTime> {
    let mut values = list_number_values(id).into_iter().filter_map(|value| value.parse().ok());
    let serial: f64 = values.find(|value| (10_000.0..100_000.0).contains(value))?;
    let duration = SignedDuration::from_secs((serial * SECONDS_PER_DAY).round() as i64);
    DateTime::from(SERIAL_EPOCH).checked_add(duration).ok()
}

/// Returns the notations of `date` that do not start with its year, and so have no canonical form.
pub(super) fn list_local_notations(date: Date) -> Vec<String> {
    let mut formats = Vec::new();
    for day in ["%-d", "%d"] {
        for year in ["", "_%y", "_%Y"] {
            for month in ["%-m", "%m"] {
                for format in [format!("{day}_{month}{year}"), format!("{month}_{day}{year}")] {
                    formats.extend(["-", "/", "."].map(|mark| format.replace('_', mark)));
                }
            }
            let format = format!("{day}_%b{year}");
            formats.extend(["-", " ", ""].map(|mark| format.replace('_', mark)));
        }
        let others =
            ["_.%-m.", "_.%m.", "_ %B", "_ %B %Y", "%b-_", "%b _", "%b_", "%B _", "%B _, %Y"];
        formats.extend(others.map(|format| format.replace('_', day)));
    }
    if date.day() == 1 {
        let names = MONTH_NAMES[date.month() as usize - 1].split(' ');
        for month in names.chain(["%-m", "%m", "%b"]) {
            let marks = ["-", "/", ".", " ", ""].into_iter();
            // Digits without a separator stay a number.
            for mark in marks.filter(|mark| !mark.is_empty() || !month.ends_with('m')) {
                formats.extend(["%y", "%Y"].map(|year| format!("{month}{mark}{year}")));
            }
        }
    }
    formats.iter().map(|format| date.strftime(format).to_string().to_lowercase()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_stored_times_of_serials_are_fixed() {
        for (id, expected) in [
            ("46389", Some("2027-01-02T00:00:00")),
            ("46.389", Some("2027-01-02T00:00:00")),
            ("46389,4305555556", Some("2027-01-02T10:20:00")),
            ("9999", None),
            ("100000", None),
            ("-46389", None),
        ] {
            assert_eq!(parse_serial(id).map(|time| time.to_string()).as_deref(), expected, "{id}");
        }
    }
}
