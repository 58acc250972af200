//! A certified entry together with the banks' own references.

use std::time::Duration;

use pelham_client::{CertifiedEntry, TransferContent};
use pelham_iso20022::{BankReferences, camt053::Booking};
use pelham_types::{Configuration, Entry, Height};

use crate::MAX_CONFIGURATION_AGE;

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

/// Returns whether `configuration`, against which an input was checked `age` ago, gives the business date of `time_ms`.
/// A proof would cost each payment a round trip, so only a late result or one near a cut-over waits for it.
pub(crate) fn has_evident_date(configuration: &Configuration, age: Duration, time_ms: u64) -> bool {
    let earlier_ms = time_ms.saturating_sub((2 * MAX_CONFIGURATION_AGE).as_millis() as u64);
    configuration.cutovers.is_empty()
        || (age < MAX_CONFIGURATION_AGE
            && configuration.get_business_date(earlier_ms)
                == configuration.get_business_date(time_ms))
}

#[cfg(test)]
mod tests {
    use pelham_types::{Cutover, FaultBounds, development::DevelopmentNetwork};

    use super::*;

    /// The day ends at noon, by a change that the connector has not yet seen. See
    /// `journal/bug-stream-has-wrong-business-date.md`.
    #[test]
    fn known_issue_a_result_after_a_cutover_on_short_notice_has_the_old_date_or_none() {
        const DATE: u32 = 20_000;
        const HALF_DAY_MS: i32 = 43_200_000;
        let bounds = FaultBounds::from_validator_count(6).unwrap();
        let genesis = DevelopmentNetwork::generate(bounds, &mut rand::rng()).genesis;
        let build_configuration = |offset_ms: Option<i32>| Configuration {
            cutovers: Vec::from_iter(
                offset_ms.map(|offset_ms| Cutover { first_date: DATE, offset_ms }),
            ),
            ..Configuration::from_genesis(&genesis)
        };
        let current = build_configuration(Some(-HALF_DAY_MS));
        let time_ms = current.get_day_end_ms(DATE) + 1000;
        assert_eq!(find_business_date(&current, 1, time_ms), Some(DATE + 1));
        for (offset_ms, expected) in [(Some(0), Some(DATE)), (None, None)] {
            let stale = build_configuration(offset_ms);
            assert!(has_evident_date(&stale, Duration::from_secs(1), time_ms));
            assert_eq!(find_business_date(&stale, 1, time_ms), expected);
        }
    }
}
