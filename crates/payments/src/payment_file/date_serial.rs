//! The numbers as which spreadsheets store dates, and the ids that they convert to such a number.

use std::ops::Range;

use jiff::{
    SignedDuration,
    civil::{Date, DateTime, date},
};

use super::{canonical_id::list_canonical_forms, dates::MONTH_NAMES};

/// The day from which spreadsheets count their date serials.
const SERIAL_EPOCH: Date = date(1899, 12, 30);
const SECONDS_PER_DAY: f64 = 86_400.0;
/// The serials of the years 2018 to 2037. Any other number is not treated as a date.
const SERIAL_RANGE: Range<f64> = 43_101.0..50_406.0;

pub(super) fn compute_serial(day: Date) -> i32 {
    (day - SERIAL_EPOCH).get_days()
}

/// Returns the time of which `id` is one of the [`list_serials`]. The id of a
/// [spelling guard](super::spelling_guard) follows from it, so it is part of a stored format.
pub(super) fn parse_serial(id: &str) -> Option<DateTime> {
    list_canonical_forms(id).into_iter().find_map(|value| {
        let serial: f64 = value.parse().ok().filter(|serial| SERIAL_RANGE.contains(serial))?;
        let duration = SignedDuration::from_secs((serial * SECONDS_PER_DAY).round() as i64);
        let time = DateTime::from(SERIAL_EPOCH).checked_add(duration).ok()?;
        list_serials(time).contains(&value).then_some(time)
    })
}

/// Returns the serial of `time`, if it is in [`SERIAL_RANGE`], as canonical numbers: in full, with the
/// 10 decimals that spreadsheets keep, and for a whole minute with the 5 of their general format.
pub(super) fn list_serials(time: DateTime) -> Vec<String> {
    let serial = time.duration_since(SERIAL_EPOCH.into()).as_secs_f64() / SECONDS_PER_DAY;
    if !SERIAL_RANGE.contains(&serial) {
        return Vec::new();
    }
    let round_serial = |precision: usize| {
        format!("{serial:.precision$}").trim_end_matches('0').trim_end_matches('.').to_owned()
    };
    let mut serials = vec![serial.to_string(), round_serial(10)];
    serials.extend((time.second() == 0).then(|| round_serial(5)));
    serials.dedup();
    serials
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
            ("46389.43056", Some("2027-01-02T10:20:00")),
            ("46389.43055", None),
            ("46389.0000347222", Some("2027-01-02T00:00:03")),
            ("46389.00003", None),
            ("43100", None),
            ("43101", Some("2018-01-01T00:00:00")),
            ("50405", Some("2037-12-31T00:00:00")),
            ("50406", None),
            ("-46389", None),
        ] {
            assert_eq!(parse_serial(id).map(|time| time.to_string()).as_deref(), expected, "{id}");
        }
    }
}
