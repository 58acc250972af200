//! Every time by which the client decides a payment. An expired transfer uses up its ID, so no wrong
//! clock may cause that.
//!
//! A default lifetime counts from the *latest* plausible time, and the client signs nothing until it knows
//! that. A gateway cannot forge a certified header, but it can send an old one. The time is therefore
//! *established* once it agrees with the local clock, or f + 1 gateways have reported. A halted ledger's
//! time jumps to the validators' clocks when it resumes, so those count too.
//!
//! The ledger checks deadlines of all kinds against a bundle's submission time, which is the *earliest*
//! possible time. A certified header gives a lower bound, which trails the clocks. So a transfer that a
//! deadline may decide waits for a reading of a quorum's clocks, from which its timeout counts too.

use std::{ops::RangeInclusive, sync::Arc, time::Duration};

use pelham_types::{Height, Kind, MemberSet, ProposedAction, ValidatorIndex};
use tokio::{
    runtime::Handle,
    sync::{Mutex, watch},
    time::{Instant, sleep, timeout_at},
};

use crate::{ReadError, Transfer, endpoint::get_unix_time_ms, read::Reader, stopwatch::Stopwatch};

/// The most by which a header's time differs from a local clock that agrees with it.
const MAX_SKEW_MS: u64 = 30_000;
/// A local clock that is this close to a reading of a quorum's clocks confirms it.
const MAX_CONFIRMING_SKEW_MS: u64 = 1000;
/// The lifetime of a confirmed reading.
const MAX_QUORUM_TIME_AGE: Duration = Duration::from_secs(30);
/// The lifetime of any other reading. The validators' clocks may be the wrong ones, and get corrected.
const MAX_UNCONFIRMED_TIME_AGE: Duration = Duration::from_secs(1);
/// A reading that trails the local clock by more may have had slow answers.
const MAX_PRECISE_LAG_MS: u64 = 100;
const RETRY_DELAY: Duration = Duration::from_millis(100);

#[derive(Clone, Copy)]
pub(super) struct LedgerClock {
    /// The time in the highest verified header, and when it arrived.
    header_time: (u64, Instant),
    /// The time that the validators have reported, and when it arrived.
    validator_time: (u64, Instant),
    /// A time that an honest validator's clock had passed, and when it arrived.
    quorum_time: Option<(u64, Stopwatch)>,
    /// Whether the result of the last read of a quorum's clocks was discarded.
    is_reading_discarded: bool,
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
            is_reading_discarded: false,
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

    /// Returns the time of the highest header, if the local clock shows that no reset has voided it.
    pub fn find_header_time_ms(&self) -> Option<u64> {
        self.has_current_header().then_some(self.header_time.0)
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
    /// presumed to advance also while no block is certified. Only a default lifetime counts from it.
    pub fn get_time_ms(&self) -> u64 {
        let reported_ms =
            extrapolate_time(self.header_time).max(extrapolate_time(self.validator_time));
        get_unix_time_ms().max(reported_ms)
    }

    /// Records the result of a read that ended at `local_ms` after `duration`, unless its answers have probably
    /// been delayed, as by a pause, and are too low by that time. A link may stay slow, so the next read counts.
    fn handle_reading(&mut self, range_ms: RangeInclusive<u64>, duration: Duration, local_ms: u64) {
        let skew_ms = local_ms.abs_diff(*range_ms.start());
        let is_precise = skew_ms <= MAX_PRECISE_LAG_MS || range_ms.contains(&local_ms);
        // A read that is much shorter than the skew shows a wrong local clock instead.
        let max_duration_ms = (skew_ms / 2).clamp(MAX_PRECISE_LAG_MS, MAX_CONFIRMING_SKEW_MS);
        // A local clock that is slow by the delay agrees with a delayed reading, so `duration` counts then too.
        let max_duration_ms = if is_precise { MAX_CONFIRMING_SKEW_MS } else { max_duration_ms };
        let is_delayed = duration > Duration::from_millis(max_duration_ms);
        self.is_reading_discarded = is_delayed && !self.is_reading_discarded;
        if !self.is_reading_discarded {
            self.record_quorum_time(range_ms);
        }
    }

    /// Records the result of [`Reader::read_quorum_time`]. A local clock within `range_ms` is more
    /// precise than its start, which lacks the answers' transit time.
    fn record_quorum_time(&mut self, range_ms: RangeInclusive<u64>) {
        let local_ms = Some(get_unix_time_ms()).filter(|time_ms| range_ms.contains(time_ms));
        let time_ms = local_ms.unwrap_or(*range_ms.start());
        self.quorum_time = Some((time_ms, Stopwatch::start_now()));
        self.record_validator_time(time_ms);
    }

    /// Returns the time by the last reading of a quorum's clocks, and the part of its lifetime that has passed.
    fn extrapolate_quorum_time(&self) -> Option<(u64, f64)> {
        let (read_ms, read_at) = self.quorum_time?;
        let time_ms = extrapolate_time((read_ms, read_at.get_instant()));
        let is_confirmed = time_ms.abs_diff(get_unix_time_ms()) <= MAX_CONFIRMING_SKEW_MS;
        let max_age = if is_confirmed { MAX_QUORUM_TIME_AGE } else { MAX_UNCONFIRMED_TIME_AGE };
        Some((time_ms, read_at.get_age().div_duration_f64(max_age)))
    }

    /// Returns the time by a quorum's clocks, or `None` if they must be read first.
    pub fn find_quorum_time_ms(&self) -> Option<u64> {
        self.extrapolate_quorum_time().filter(|(_, age)| *age < 1.0).map(|(time_ms, _)| time_ms)
    }

    /// A reading lacks its answers' transit time, so one that trails the local clock is renewed early.
    fn is_reading_due(&self) -> bool {
        let is_old =
            |(_, read_at): (u64, Stopwatch)| read_at.get_age() >= MAX_UNCONFIRMED_TIME_AGE / 2;
        self.extrapolate_quorum_time().is_none_or(|(time_ms, age)| {
            let is_trailing = time_ms.saturating_add(MAX_PRECISE_LAG_MS) < get_unix_time_ms();
            age >= 0.5 || (is_trailing && self.quorum_time.is_some_and(is_old))
        })
    }

    /// Returns a time that some honest validator's clock has passed.
    pub fn get_earliest_time_ms(&self) -> u64 {
        let certified_ms = extrapolate_time(self.header_time).min(get_unix_time_ms());
        // The time 0 has passed, also in a ledger whose own time is still 0.
        certified_ms.max(self.find_quorum_time_ms().unwrap_or(0)).max(1)
    }

    /// Returns the times by which the transfers that are submitted now are decided.
    pub fn get_submission_times(&self) -> SubmissionTimes {
        SubmissionTimes {
            earliest_ms: self.get_earliest_time_ms(),
            latest_ms: self.get_time_ms(),
            // Ledger time passes the validators' clocks only between their correction and a reset.
            network_ms: self.find_quorum_time_ms().map(|time_ms| time_ms.max(self.header_time.0)),
        }
    }
}

/// What the client knows of the current time.
#[derive(Clone, Copy)]
pub(super) struct SubmissionTimes {
    /// The submission time.
    pub earliest_ms: u64,
    /// The start of a default lifetime.
    pub latest_ms: u64,
    /// The start of a timeout. `None` without a current reading of a quorum's clocks.
    pub network_ms: Option<u64>,
}

impl SubmissionTimes {
    /// Returns whether the outcome of `transfer` can depend on a quorum's clocks.
    pub fn needs_quorum_time(&self, transfer: &Transfer) -> bool {
        let is_near = |deadline_ms| self.is_deadline_near(deadline_ms);
        let has_timeout = transfer.timeout_ms.is_some();
        transfer.expires_at_ms.is_some_and(is_near)
            || match transfer.kind {
                _ if transfer.close_reason.is_some() || transfer.expires_at_ms == Some(0) => false,
                Kind::Reservation { deadline_ms } | Kind::QueuedTransfer { deadline_ms, .. } => {
                    has_timeout || is_near(deadline_ms)
                }
                kind => can_settle_open_payment(kind),
            }
    }

    /// Returns whether only a quorum's clocks can tell if `deadline_ms` has passed. The local clock and
    /// the first validator's may both be slow by [`MAX_SKEW_MS`].
    fn is_deadline_near(&self, deadline_ms: u64) -> bool {
        (self.earliest_ms..self.latest_ms.saturating_add(MAX_SKEW_MS)).contains(&deadline_ms)
    }
}

/// Reads the clocks of a quorum on demand. One reading serves all callers.
pub(super) struct SubmissionClock {
    reader: Arc<Reader>,
    clock: watch::Sender<LedgerClock>,
    /// Held during a read.
    read_lock: Arc<Mutex<()>>,
    runtime: Handle,
}

impl SubmissionClock {
    pub fn new(reader: Arc<Reader>, clock: watch::Sender<LedgerClock>) -> Self {
        Self { reader, clock, read_lock: Arc::default(), runtime: Handle::current() }
    }

    /// Starts a read in the background once one is due, at the latest after half of the last reading's
    /// lifetime, so that frequent callers never wait.
    pub fn renew_reading(&self) {
        if self.clock.borrow().is_reading_due()
            && let Ok(guard) = Arc::clone(&self.read_lock).try_lock_owned()
        {
            let (reader, clock) = (Arc::clone(&self.reader), self.clock.clone());
            // After a failure, callers wait for a read of their own.
            self.runtime.spawn(async move { (read_clocks(&reader, &clock).await.ok(), guard) });
        }
    }

    /// Returns the time by a quorum's clocks.
    pub async fn read_quorum_time_ms(&self) -> Result<u64, ReadError> {
        let find_time_ms = || self.clock.borrow().find_quorum_time_ms();
        if let Some(time_ms) = find_time_ms() {
            self.renew_reading();
            return Ok(time_ms);
        }
        let deadline = self.reader.get_deadline();
        let read = async {
            let _guard = self.read_lock.lock().await;
            loop {
                match find_time_ms() {
                    Some(time_ms) => return Ok(time_ms),
                    None => read_clocks(&self.reader, &self.clock).await?,
                }
            }
        };
        timeout_at(deadline, read).await.unwrap_or_else(|_| {
            Err(self.reader.build_timeout_error("too few validators reported their clocks"))
        })
    }

    /// Waits for a current reading, for as long as too few validators answer.
    pub async fn wait_for_reading(&self) {
        while self.read_quorum_time_ms().await.is_err() {
            sleep(RETRY_DELAY).await;
        }
    }

    /// Returns the submission time of `action`.
    pub async fn read_time_ms(&self, action: &ProposedAction) -> u64 {
        let kind = action.to_instruction().kind;
        loop {
            let times = self.clock.borrow().get_submission_times();
            let needs_quorum_time =
                can_settle_open_payment(kind) || times.is_deadline_near(action.expires_at_ms);
            if times.network_ms.is_some() || !needs_quorum_time {
                return times.earliest_ms;
            }
            self.wait_for_reading().await;
        }
    }
}

/// Returns whether an instruction of `kind` can settle another payment, whose deadline only the ledger knows.
fn can_settle_open_payment(kind: Kind) -> bool {
    matches!(kind, Kind::Accept { .. } | Kind::LinkedReservation { .. })
}

async fn read_clocks(reader: &Reader, clock: &watch::Sender<LedgerClock>) -> Result<(), ReadError> {
    let started_at = Stopwatch::start_now();
    let range_ms = Box::pin(reader.read_quorum_time()).await?;
    let (duration, local_ms) = (started_at.get_age(), get_unix_time_ms());
    clock.send_modify(|clock| clock.handle_reading(range_ms, duration, local_ms));
    Ok(())
}

fn extrapolate_time((time_ms, received_at): (u64, Instant)) -> u64 {
    time_ms.saturating_add(received_at.elapsed().as_millis() as u64)
}

pub(super) fn agrees_with_local_clock(time_ms: u64) -> bool {
    time_ms.abs_diff(get_unix_time_ms()) <= MAX_SKEW_MS
}

#[cfg(test)]
mod tests {
    use pelham_types::{AccountId, CurrencyCode};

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

    fn build_transfer(kind: Kind, expires_at_ms: Option<u64>) -> Transfer {
        let transfer = Transfer::new(AccountId(1), CurrencyCode(*b"EUR"), 1).with_kind(kind);
        Transfer { expires_at_ms, ..transfer }
    }

    #[test]
    fn deadline_of_any_kind_needs_a_quorum_unless_it_is_certainly_past_or_far_ahead() {
        let (now_ms, mut clock) = (get_unix_time_ms(), LedgerClock::new(3));
        clock.record_header(ValidatorIndex(0), 1, now_ms - 2 * HOUR_MS);
        clock.record_validator_time(now_ms + HOUR_MS);
        let times = clock.get_submission_times();
        for (deadline_ms, expected) in [
            (now_ms - 3 * HOUR_MS, false),
            (now_ms - HOUR_MS, true),
            (now_ms + HOUR_MS + MAX_SKEW_MS - 1, true),
            (now_ms + 2 * HOUR_MS, false),
        ] {
            for transfer in [
                build_transfer(Kind::Transfer, Some(deadline_ms)),
                build_transfer(Kind::Reservation { deadline_ms }, None),
                build_transfer(Kind::QueuedTransfer { deadline_ms, is_urgent: false }, None),
            ] {
                assert_eq!(times.needs_quorum_time(&transfer), expected, "{transfer:?}");
            }
        }
        assert!(!times.needs_quorum_time(&build_transfer(Kind::Transfer, None)));
    }

    #[test]
    fn local_clock_counts_only_within_the_range_of_a_reading() {
        let (now_ms, mut clock) = (get_unix_time_ms(), LedgerClock::new(3));
        for (range_ms, min_expected_ms) in [
            (now_ms - HOUR_MS..=now_ms + HOUR_MS, now_ms),
            (now_ms - 2 * HOUR_MS..=now_ms - HOUR_MS, now_ms - 2 * HOUR_MS),
            (now_ms + HOUR_MS..=now_ms + 2 * HOUR_MS, now_ms + HOUR_MS),
        ] {
            clock.record_quorum_time(range_ms);
            let time_ms = clock.extrapolate_quorum_time().unwrap().0;
            assert!((min_expected_ms..min_expected_ms + HOUR_MS / 2).contains(&time_ms));
        }
    }

    #[test]
    fn reading_that_trails_the_local_clock_is_renewed_soon_and_serves_meanwhile() {
        for (lag_ms, is_due) in [(-500, false), (500, true)] {
            let mut clock = LedgerClock::new(3);
            let read_at = Stopwatch::start_now().add_suspension(MAX_UNCONFIRMED_TIME_AGE);
            clock.quorum_time = Some((get_unix_time_ms().saturating_add_signed(-lag_ms), read_at));
            assert_eq!(clock.is_reading_due(), is_due, "{lag_ms} ms");
            assert!(clock.find_quorum_time_ms().is_some());
        }
    }

    #[test]
    fn reading_with_delayed_answers_is_discarded_once() {
        for (skew_ms, range_width_ms, duration_ms, is_discarded) in [
            (-3000, 250, 3000, true),
            (-500, 0, 500, true),
            (20_000, 250, 3000, true),
            (-3000, 250, 900, false),
            (-200, 250, 400, false),
            (5, 0, 1000, false),
            (5, 0, 1001, true),
        ] {
            let mut clock = LedgerClock::new(3);
            let start_ms = HOUR_MS.saturating_add_signed(skew_ms);
            let duration = Duration::from_millis(duration_ms);
            for is_recorded in [!is_discarded, true, !is_discarded] {
                clock.handle_reading(start_ms..=start_ms + range_width_ms, duration, HOUR_MS);
                assert_eq!(
                    clock.quorum_time.take().is_some(),
                    is_recorded,
                    "{skew_ms} {duration:?}"
                );
            }
        }
    }

    /// See `journal/bug-pause-shortens-timeouts.md`.
    #[test]
    #[should_panic(expected = "a delayed reading was recorded")]
    fn known_issue_second_delayed_reading_in_a_row_is_too_low() {
        let (mut clock, start_ms) = (LedgerClock::new(3), HOUR_MS - 3000);
        for _ in 0..2 {
            clock.handle_reading(start_ms..=start_ms, Duration::from_secs(3), HOUR_MS);
        }
        assert!(clock.quorum_time.is_none(), "a delayed reading was recorded");
    }

    #[test]
    fn slow_local_clock_confirms_no_long_read() {
        let (mut clock, slow_ms) = (LedgerClock::new(3), HOUR_MS - 3000);
        clock.handle_reading(slow_ms..=slow_ms + 250, Duration::from_secs(3), slow_ms);
        assert!(clock.quorum_time.is_none(), "a delayed reading was recorded");
    }

    /// See `journal/bug-slow-clock-confirms-delayed-reading.md`.
    #[test]
    #[should_panic(expected = "a delayed reading was recorded")]
    fn known_issue_slow_local_clock_confirms_a_delay_of_up_to_a_second() {
        let (mut clock, slow_ms) = (LedgerClock::new(3), HOUR_MS - 900);
        clock.handle_reading(slow_ms..=slow_ms + 250, Duration::from_millis(900), slow_ms);
        assert!(clock.quorum_time.is_none(), "a delayed reading was recorded");
    }

    #[test]
    fn time_from_before_a_missed_reset_or_a_suspension_decides_nothing() {
        let (now_ms, mut clock) = (get_unix_time_ms(), LedgerClock::new(3));
        clock.record_header(ValidatorIndex(0), 5, now_ms + 2 * HOUR_MS);
        let read_at = Stopwatch::start_now().add_suspension(MAX_UNCONFIRMED_TIME_AGE);
        for wrong_ms in [now_ms + 2 * HOUR_MS, now_ms - 2 * HOUR_MS] {
            clock.quorum_time = Some((wrong_ms, read_at));
            let times = clock.get_submission_times();
            assert!(times.network_ms.is_none() && times.earliest_ms < now_ms + HOUR_MS);
        }
        clock.quorum_time =
            Some((get_unix_time_ms(), Stopwatch::start_now().add_suspension(MAX_QUORUM_TIME_AGE)));
        assert_eq!(clock.find_quorum_time_ms(), None);
    }

    #[test]
    fn a_higher_header_with_an_earlier_time_voids_earlier_readings() {
        let (now_ms, mut clock) = (get_unix_time_ms(), LedgerClock::new(3));
        clock.record_header(ValidatorIndex(0), 5, now_ms + HOUR_MS);
        clock.record_quorum_time(now_ms + HOUR_MS..=now_ms + HOUR_MS);
        clock.record_header(ValidatorIndex(1), 4, now_ms);
        assert!(clock.get_time_ms() >= now_ms + HOUR_MS, "a lower header counted");
        clock.record_header(ValidatorIndex(1), 6, now_ms);
        assert!(clock.get_time_ms() < now_ms + HOUR_MS / 2);
    }
}
