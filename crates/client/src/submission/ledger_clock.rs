//! The two times of a bundle. An expired transfer uses up its ID, so no wrong clock may cause that.
//!
//! A lifetime counts from the *latest* plausible time, and the client signs nothing until it knows that. A
//! gateway cannot forge a certified header, but it can send an old one. The time is therefore
//! *established* once it agrees with the local clock, or f + 1 gateways have reported.
//!
//! A halted ledger's time jumps to the validators' clocks when it resumes, so those count too.
//!
//! The submission time is the *earliest* possible time. Only a certified header or a quorum's clocks
//! can raise it. The operators may have reset ledger time since either arrived, so only a new reading of
//! those clocks raises it past the local clock.

use std::{sync::Arc, time::Duration};

use pelham_types::{Height, MemberSet, ValidatorIndex};
use tokio::{
    sync::{Mutex, watch},
    time::{Instant, sleep},
};

use crate::{endpoint::get_unix_time_ms, read::Reader};

/// The most by which a header's time differs from a local clock that agrees with it.
const MAX_SKEW_MS: u64 = 30_000;
/// The time for which a reading of a quorum's clocks overrules the local clock.
const MAX_QUORUM_TIME_AGE: Duration = Duration::from_secs(30);
/// The time for which such a reading can expire a bundle whose deadline the local clock has not passed.
const MAX_UNCONFIRMED_TIME_AGE: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(100);

#[derive(Clone, Copy)]
pub(super) struct LedgerClock {
    /// The time in the highest verified header, and when it arrived.
    header_time: (u64, Instant),
    /// The time that the validators have reported, and when it arrived.
    validator_time: (u64, Instant),
    /// A time that an honest validator's clock had passed, and when it arrived.
    quorum_time: Option<(u64, Instant)>,
    /// The highest height of a verified header.
    header_height: Height,
    reporters: MemberSet,
    weak_quorum: usize,
    is_established: bool,
}

impl LedgerClock {
    pub fn new(weak_quorum: usize) -> Self {
        let (header_time, reporters) = ((0, Instant::now()), MemberSet::default());
        Self {
            header_time,
            validator_time: header_time,
            quorum_time: None,
            header_height: 0,
            reporters,
            weak_quorum,
            is_established: false,
        }
    }

    /// Records `gateway`'s newest header. Both values are 0 if it has none.
    pub fn record_header(&mut self, gateway: ValidatorIndex, height: Height, time_ms: u64) {
        if height > self.header_height {
            // The operators have undone a step of the clocks, which voids their earlier readings.
            if time_ms < self.header_time.0 {
                (self.validator_time, self.quorum_time) = ((0, Instant::now()), None);
            }
            (self.header_height, self.header_time) = (height, (time_ms, Instant::now()));
        }
        // Only a gateway's first header counts, or it could search for the local clock's time.
        self.is_established |= self.reporters.insert(gateway)
            && (self.reporters.len() >= self.weak_quorum || self.has_current_header());
    }

    pub fn record_validator_time(&mut self, time_ms: u64) {
        self.validator_time = (time_ms, Instant::now());
    }

    pub fn has_current_header(&self) -> bool {
        agrees_with_local_clock(self.header_time.0)
    }

    pub fn get_header_height(&self) -> Height {
        self.header_height
    }

    pub fn is_established(&self) -> bool {
        self.is_established
    }

    /// Returns the number of gateways to connect to, which rises if the first report is not enough.
    pub fn get_required_gateway_count(&self) -> usize {
        if self.is_established || self.reporters.is_empty() { 0 } else { 2 * self.weak_quorum }
    }

    /// Returns the latest of the local clock, the validators' clocks and the ledger's time, which is
    /// presumed to advance also while no block is certified.
    pub fn get_time_ms(&self) -> u64 {
        get_unix_time_ms().max(self.get_proved_time_ms()).max(extrapolate_time(self.validator_time))
    }

    /// Returns a time that some honest validator's clock has passed, unless a reset has followed.
    fn get_proved_time_ms(&self) -> u64 {
        extrapolate_time(self.header_time).max(self.quorum_time.map_or(0, extrapolate_time))
    }

    fn find_quorum_time_ms(&self, max_age: Duration) -> Option<u64> {
        self.quorum_time.filter(|(_, read_at)| read_at.elapsed() < max_age).map(extrapolate_time)
    }

    /// Returns a time that some honest validator's clock has passed.
    pub fn get_earliest_time_ms(&self) -> u64 {
        let confirmed_ms = self.get_proved_time_ms().min(get_unix_time_ms());
        confirmed_ms.max(self.find_quorum_time_ms(MAX_UNCONFIRMED_TIME_AGE).unwrap_or(0))
    }

    /// Returns the submission time of a bundle with `expires_at_ms`, or `None` if only a quorum's
    /// clocks can tell whether that has passed.
    pub fn find_submission_time_ms(&self, expires_at_ms: u64) -> Option<u64> {
        let earliest_ms = self.get_earliest_time_ms();
        let is_known = !(earliest_ms..self.get_time_ms()).contains(&expires_at_ms)
            || self.find_quorum_time_ms(MAX_QUORUM_TIME_AGE).is_some_and(|ms| ms <= expires_at_ms);
        // The time 0 has passed, also in a ledger whose own time is still 0.
        (is_known || expires_at_ms == 0).then_some(earliest_ms.max(1))
    }
}

/// Reads the validators' clocks for a bundle that may have expired.
pub(super) struct SubmissionClock {
    reader: Arc<Reader>,
    clock: watch::Sender<LedgerClock>,
    /// Held during a read, which serves all bundles that wait.
    read_lock: Mutex<()>,
}

impl SubmissionClock {
    pub fn new(reader: Arc<Reader>, clock: watch::Sender<LedgerClock>) -> Self {
        Self { reader, clock, read_lock: Mutex::default() }
    }

    /// Returns the submission time of a bundle with `expires_at_ms`. It waits for as long as too few
    /// validators answer, during which nothing could be certified either.
    pub async fn read_time_ms(&self, expires_at_ms: u64) -> u64 {
        let find_time_ms = || self.clock.borrow().find_submission_time_ms(expires_at_ms);
        loop {
            if let Some(time_ms) = find_time_ms() {
                return time_ms;
            }
            let _guard = self.read_lock.lock().await;
            if find_time_ms().is_some() {
                continue;
            }
            match Box::pin(self.reader.read_validator_time(|_| false)).await {
                Ok(time_ms) => {
                    self.clock.send_modify(|x| x.quorum_time = Some((time_ms, Instant::now())))
                }
                Err(_) => sleep(RETRY_DELAY).await,
            }
        }
    }
}

fn extrapolate_time((time_ms, received_at): (u64, Instant)) -> u64 {
    time_ms.saturating_add(received_at.elapsed().as_millis() as u64)
}

pub fn agrees_with_local_clock(time_ms: u64) -> bool {
    time_ms.abs_diff(get_unix_time_ms()) <= MAX_SKEW_MS
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR_MS: u64 = 3_600_000;

    #[test]
    fn time_is_established_by_the_local_clock_or_by_a_weak_quorum() {
        let (now_ms, mut clock) = (get_unix_time_ms(), LedgerClock::new(3));
        clock.record_header(ValidatorIndex(0), 1, now_ms - HOUR_MS);
        clock.record_header(ValidatorIndex(0), 2, now_ms);
        assert!(!clock.is_established(), "a gateway's second header counted");
        clock.record_header(ValidatorIndex(1), 3, now_ms + HOUR_MS);
        assert_eq!((clock.is_established(), clock.get_required_gateway_count()), (false, 6));
        clock.record_header(ValidatorIndex(2), 0, 0);
        assert!(clock.is_established() && clock.get_time_ms() >= now_ms + HOUR_MS);

        let mut clock = LedgerClock::new(3);
        clock.record_header(ValidatorIndex(0), 1, get_unix_time_ms());
        assert_eq!((clock.is_established(), clock.get_required_gateway_count()), (true, 0));
    }

    #[test]
    fn only_a_header_or_a_quorum_puts_the_submission_time_past_a_deadline() {
        let (now_ms, mut clock) = (get_unix_time_ms(), LedgerClock::new(3));
        clock.record_header(ValidatorIndex(0), 1, now_ms - 2 * HOUR_MS);
        clock.record_validator_time(now_ms + HOUR_MS);
        let is_expired = |clock: &LedgerClock, expires_at_ms| {
            clock.find_submission_time_ms(expires_at_ms).map(|time_ms| time_ms > expires_at_ms)
        };
        let deadlines_ms = [-6, -3, -1, 1, 3].map(|x| now_ms.saturating_add_signed(x * 1_800_000));
        let expected = [Some(true), None, None, None, Some(false)];
        assert_eq!(deadlines_ms.map(|x| is_expired(&clock, x)), expected);
        clock.quorum_time = Some((now_ms - HOUR_MS, Instant::now()));
        let expected = [true, true, false, false, false].map(Some);
        assert_eq!(deadlines_ms.map(|x| is_expired(&clock, x)), expected);
    }

    #[test]
    fn time_from_before_a_missed_reset_expires_nothing() {
        let (now_ms, mut clock) = (get_unix_time_ms(), LedgerClock::new(3));
        let (deadline_ms, wrong_ms) = (now_ms + HOUR_MS, now_ms + 2 * HOUR_MS);
        clock.record_header(ValidatorIndex(0), 5, wrong_ms);
        assert_eq!(clock.find_submission_time_ms(deadline_ms), None);
        clock.quorum_time = Some((wrong_ms, Instant::now() - MAX_UNCONFIRMED_TIME_AGE));
        assert_eq!(clock.find_submission_time_ms(deadline_ms), None);
        clock.quorum_time = Some((now_ms, Instant::now()));
        assert!(clock.find_submission_time_ms(deadline_ms).unwrap() < deadline_ms);
    }

    #[test]
    fn a_higher_header_with_an_earlier_time_voids_earlier_readings() {
        let (now_ms, mut clock) = (get_unix_time_ms(), LedgerClock::new(3));
        clock.record_header(ValidatorIndex(0), 5, now_ms + HOUR_MS);
        clock.record_validator_time(now_ms + HOUR_MS);
        clock.quorum_time = Some(clock.validator_time);
        clock.record_header(ValidatorIndex(1), 4, now_ms);
        assert!(clock.get_time_ms() >= now_ms + HOUR_MS, "a lower header counted");
        clock.record_header(ValidatorIndex(1), 6, now_ms);
        assert!(clock.get_time_ms() < now_ms + HOUR_MS / 2);
    }
}
