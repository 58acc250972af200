//! Deadlines as users and their systems write them.

use jiff::{civil::date, fmt::temporal::Pieces};

/// A text that is not one instant.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("deadline {0:?} needs a date, a time and a UTC offset, such as 2027-01-04T17:00:00+01:00")]
pub struct DeadlineError(String);

/// Returns the Unix milliseconds of an RFC 3339 time, or 0 for a time before 1970.
///
/// A date alone, or a time without an offset, is refused, because it names several instants.
pub fn parse_deadline(text: &str) -> Result<u64, DeadlineError> {
    // A `jiff::Timestamp` ends before 9999-12-31, which systems write for "never".
    let compute_time_ms = |pieces: Pieces| {
        let local_time = pieces.date().to_datetime(pieces.time()?);
        let local_ms = local_time.duration_since(date(1970, 1, 1).into()).as_millis();
        Some(local_ms - i128::from(pieces.to_numeric_offset()?.seconds()) * 1000)
    };
    let time_ms = Pieces::parse(text).ok().and_then(compute_time_ms);
    time_ms.map(|ms| u64::try_from(ms).unwrap_or(0)).ok_or_else(|| DeadlineError(text.into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_year_is_valid() {
        assert_eq!(parse_deadline("9999-12-31T23:59:59.9999999Z"), Ok(253_402_300_799_999));
        assert_eq!(parse_deadline("9999-12-31T23:00:00-01:00"), Ok(253_402_300_800_000));
        assert_eq!(parse_deadline("0001-01-01T00:00:00Z"), Ok(0));
    }

    #[test]
    fn only_an_unambiguous_instant_is_a_deadline() {
        for text in ["2027-01-04T20:00:00Z", "2027-01-04 21:00+01:00", "2027-01-04T15:00:00.0-05"] {
            assert_eq!(parse_deadline(text), Ok(1_799_092_800_000), "{text}");
        }
        for text in ["2027-01-04", "2027-01-04T20:00:00", "01/04/2027 20:00", "1799092800", ""] {
            assert!(parse_deadline(text).is_err(), "{text}");
        }
    }
}
