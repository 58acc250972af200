//! The clock reading that a validator puts into its batches.
//!
//! The ledger's rule tolerates f + k wrong clocks. This module covers a step of all clocks: the time
//! advances with the monotonic clock, and a large step of the wall clock is held back.
//!
//! A start has no earlier monotonic time, so ledger time takes its place. It replaces a clock that is far
//! behind it, and one that is far ahead of it if the ledger was running at the start. Slow rounds make
//! ledger time trail by any amount, so the readings that peers are sending can confirm that clock too.

use std::collections::BTreeMap;

use pelham_types::{ClockReading, Height, LedgerTime, MAX_STEP_US, ValidatorIndex};

use crate::Now;

/// A step up to this size is followed at once.
const MAX_IMMEDIATE_STEP_MS: u64 = 2000;
/// The most by which a correct wall clock is ahead of the time of an idle ledger.
const MAX_LEDGER_LAG_MS: u64 = 5000;
/// The longest time between two readings of a running peer: a round of two steps.
const MAX_READING_INTERVAL_US: u64 = 2 * MAX_STEP_US;
/// A larger step is followed once it has lasted this long, because the earlier time may be the wrong one.
pub const STEP_HOLD_TIMEOUT_US: u64 = 15 * 60 * 1_000_000;

/// A wall clock, checked against the monotonic clock.
#[derive(Default)]
pub(crate) struct GuardedClock {
    /// The latest time that was followed. `None` before the first.
    accepted: Option<Now>,
    /// The size of the step that is held back, and the monotonic time at which it began.
    held_step: Option<(i64, u64)>,
    /// The latest [`LedgerTime::reset_height`]. `None` before the first call of `read_time`.
    reset_height: Option<Height>,
    /// The ledger time from which the reading advances while the clock is not trusted, and when it was seen.
    ledger_anchor: Option<Now>,
    /// The monotonic time since which the clock awaits its confirmation by ledger time or by peers.
    unconfirmed_since_us: Option<u64>,
    /// The number of peers whose readings confirm it.
    confirming_peer_count: usize,
    /// For each peer, the highest correct time at the arrival of its latest reading, and the milliseconds
    /// between its last two readings.
    peer_limits: BTreeMap<ValidatorIndex, (Now, u64)>,
    /// The wall clock's lead over the reading, while that follows `ledger_anchor`.
    anchor_offset_ms: Option<i64>,
    offset_ms: i64,
    is_expiry_due: bool,
}

impl GuardedClock {
    /// Continues from `time`, which an earlier process has accepted. It has no effect after the
    /// first call of [`Self::read_time`].
    pub fn inherit_time(&mut self, time: Now) {
        self.accepted.get_or_insert(time);
    }

    /// States that the network has completed rounds since the start without this validator. Its time
    /// is then current, so a clock that is far ahead of it is held back like a step, unless the readings
    /// of `peer_count` peers confirm that clock.
    pub fn require_confirmation(&mut self, now_us: u64, peer_count: usize) {
        (self.unconfirmed_since_us, self.confirming_peer_count) = (Some(now_us), peer_count);
    }

    /// Records the reading of a batch that has arrived from its author `peer`. It has travelled for
    /// less than a round, which is about the shorter of the last two intervals. A single long one is a halt.
    pub fn record_peer_reading(&mut self, now_us: u64, peer: ValidatorIndex, unix_ms: u64) {
        let (previous_us, previous_interval_ms) = (self.peer_limits.get(&peer))
            .map_or((now_us, 0), |&(limit, interval_ms)| (limit.monotonic_us, interval_ms));
        let interval_ms = now_us.saturating_sub(previous_us).min(MAX_READING_INTERVAL_US) / 1000;
        let round_ms = interval_ms.min(previous_interval_ms);
        let unix_ms = unix_ms.saturating_add(round_ms.max(MAX_LEDGER_LAG_MS));
        self.peer_limits.insert(peer, (Now { monotonic_us: now_us, unix_ms }, interval_ms));
    }

    /// Returns the highest time that `ledger_ms` or the recent readings of enough peers confirm.
    fn compute_max_confirmed_ms(&self, now: Now, ledger_ms: u64) -> u64 {
        let is_recent =
            |limit: &&Now| now.monotonic_us <= limit.monotonic_us + MAX_READING_INTERVAL_US;
        let limits = self.peer_limits.values().map(|(limit, _)| limit).filter(is_recent);
        let mut limits_ms = Vec::from_iter(limits.map(|limit| extrapolate_time_ms(*limit, now)));
        limits_ms.sort_unstable();
        let peer_limit_ms = limits_ms.into_iter().nth_back(self.confirming_peer_count - 1);
        ledger_ms.saturating_add(MAX_LEDGER_LAG_MS).max(peer_limit_ms.unwrap_or(0))
    }

    /// Returns the time from which a later process may continue.
    pub fn get_accepted_time(&self) -> Option<Now> {
        self.anchor_offset_ms.and(self.ledger_anchor).or(self.accepted)
    }

    /// Returns the wall clock's lead over the guarded time, or 0 if no step is held back.
    pub fn get_held_step_ms(&self) -> i64 {
        self.anchor_offset_ms.or(self.held_step.map(|(step_ms, _)| step_ms)).unwrap_or(0)
    }

    /// Returns the wall clock's lead over ledger time at the last reading, or 0 without a ledger time.
    pub fn get_offset_ms(&self) -> i64 {
        self.offset_ms
    }

    /// Returns whether an open payment's deadline had passed by the wall clock at the last reading.
    pub fn is_expiry_due(&self) -> bool {
        self.is_expiry_due
    }

    /// Returns the guarded time at `now`. `ledger` is the time of the last executed block.
    pub fn read_time(&mut self, now: Now, ledger: LedgerTime) -> ClockReading {
        let LedgerTime { time_ms: ledger_ms, reset_height, is_reset_pending, next_deadline_ms } =
            ledger;
        self.offset_ms =
            if ledger_ms > 0 { now.unix_ms.wrapping_sub(ledger_ms).cast_signed() } else { 0 };
        let last_reset_height = self.reset_height.replace(reset_height);
        let is_reset = last_reset_height.is_some_and(|height| height != reset_height);
        // A restart corrects a clock that was ahead, unless ledger time contradicts the wall clock.
        let is_corrected = last_reset_height.is_none()
            && self
                .accepted
                .is_some_and(|inherited| now.unix_ms < extrapolate_time_ms(inherited, now))
            && (is_reset_pending || ledger_ms <= now.unix_ms.saturating_add(MAX_LEDGER_LAG_MS));
        if is_reset || is_corrected {
            self.accepted = None;
        }
        if is_reset || is_reset_pending {
            (self.ledger_anchor, self.unconfirmed_since_us) = (None, None);
        }
        let guarded_ms = self.guard_step(now, ledger_ms);
        let anchored_ms = match is_reset_pending || ledger_ms == 0 {
            true => None,
            false => self.find_anchored_time_ms(now, guarded_ms, ledger_ms),
        };
        self.anchor_offset_ms =
            anchored_ms.map(|time_ms| now.unix_ms.wrapping_sub(time_ms).cast_signed());
        let unix_ms =
            anchored_ms.unwrap_or_else(|| extrapolate_time_ms(self.accepted.unwrap_or(now), now));
        self.is_expiry_due = next_deadline_ms
            .is_some_and(|deadline_ms| deadline_ms < now.unix_ms.max(anchored_ms.unwrap_or(0)));
        ClockReading { unix_ms, reset_height }
    }

    /// Returns the wall clock's time without a step that is held back.
    fn guard_step(&mut self, now: Now, ledger_ms: u64) -> u64 {
        let guarded_ms = extrapolate_time_ms(self.accepted.unwrap_or(now), now);
        let is_small = now.unix_ms.abs_diff(guarded_ms) <= MAX_IMMEDIATE_STEP_MS;
        // Ledger time is a lower bound of a correct clock, so it proves that the guarded time is slow.
        let is_confirmed = guarded_ms < ledger_ms
            && (guarded_ms..=ledger_ms.saturating_add(MAX_LEDGER_LAG_MS)).contains(&now.unix_ms);
        if is_small || is_confirmed || self.has_step_timed_out(now, guarded_ms) {
            (self.accepted, self.held_step) = (Some(now), None);
            return now.unix_ms;
        }
        guarded_ms
    }

    /// Returns ledger time plus the monotonic time since, if `guarded_ms` is far behind that, or far
    /// ahead and unconfirmed.
    fn find_anchored_time_ms(&mut self, now: Now, guarded_ms: u64, ledger_ms: u64) -> Option<u64> {
        if let Some(since_us) = self.unconfirmed_since_us {
            let max_confirmed_ms = self.compute_max_confirmed_ms(now, ledger_ms);
            if guarded_ms > max_confirmed_ms && now.unix_ms <= max_confirmed_ms {
                (self.accepted, self.held_step, self.unconfirmed_since_us) =
                    (Some(now), None, None);
                return self.find_anchored_time_ms(now, now.unix_ms, ledger_ms);
            }
            if guarded_ms <= max_confirmed_ms || now.monotonic_us >= since_us + STEP_HOLD_TIMEOUT_US
            {
                self.unconfirmed_since_us = None;
            }
        }
        // Each ledger time trails the clocks, so one that is behind the anchor would slow the reading.
        let anchor =
            self.ledger_anchor.take().filter(|x| extrapolate_time_ms(*x, now) >= ledger_ms);
        let anchor = anchor.unwrap_or(Now { unix_ms: ledger_ms, ..now });
        let anchored_ms = extrapolate_time_ms(anchor, now);
        let is_slow = guarded_ms.saturating_add(MAX_LEDGER_LAG_MS) < anchored_ms;
        if is_slow && self.anchor_offset_ms.is_none() {
            tracing::warn!(
                offset_ms = self.offset_ms,
                "the wall clock is behind ledger time; this validator's batches advance from ledger time"
            );
        }
        self.ledger_anchor = (is_slow || self.unconfirmed_since_us.is_some()).then_some(anchor);
        self.ledger_anchor.map(|_| anchored_ms)
    }

    /// Records the step from `guarded_ms` to `now`. A step of another size restarts the timeout.
    fn has_step_timed_out(&mut self, now: Now, guarded_ms: u64) -> bool {
        let step_ms = now.unix_ms.wrapping_sub(guarded_ms).cast_signed();
        self.held_step.take_if(|(held_ms, _)| held_ms.abs_diff(step_ms) > MAX_IMMEDIATE_STEP_MS);
        let (_, started_at_us) = *self.held_step.get_or_insert_with(|| {
            tracing::warn!(
                step_ms,
                "the wall clock has stepped; this validator's batches ignore the step for 15 minutes"
            );
            (step_ms, now.monotonic_us)
        });
        now.monotonic_us >= started_at_us + STEP_HOLD_TIMEOUT_US
    }
}

/// Returns the Unix time of `start` plus the monotonic time until `now`.
fn extrapolate_time_ms(start: Now, now: Now) -> u64 {
    start.unix_ms.saturating_add(now.monotonic_us.saturating_sub(start.monotonic_us) / 1000)
}

#[cfg(test)]
mod tests {
    use super::*;

    const START_MS: u64 = 1_800_000_000_000;
    const YEAR_MS: i64 = 365 * 86_400_000;
    const TIMEOUT_MS: u64 = STEP_HOLD_TIMEOUT_US / 1000;
    const LEDGER: LedgerTime = LedgerTime {
        time_ms: START_MS - 2000,
        reset_height: 7,
        is_reset_pending: false,
        next_deadline_ms: None,
    };

    /// Reads `clock` at `elapsed_ms` with a wall clock that is wrong by `offset_ms`. Returns the
    /// error of the result.
    fn read_error_ms(
        clock: &mut GuardedClock,
        elapsed_ms: u64,
        offset_ms: i64,
        ledger: LedgerTime,
    ) -> i64 {
        let true_ms = START_MS + elapsed_ms;
        let unix_ms = true_ms.saturating_add_signed(offset_ms);
        let reading = clock.read_time(Now { monotonic_us: 1000 * elapsed_ms, unix_ms }, ledger);
        assert_eq!(reading.reset_height, ledger.reset_height);
        reading.unix_ms.wrapping_sub(true_ms).cast_signed()
    }

    fn start_clock(offset_ms: i64) -> GuardedClock {
        let mut clock = GuardedClock::default();
        assert_eq!(read_error_ms(&mut clock, 0, offset_ms, LEDGER), offset_ms);
        clock
    }

    #[test]
    fn an_expiry_is_due_from_its_deadline_until_the_ledger_has_executed_it() {
        let mut clock = start_clock(0);
        let open = LedgerTime { next_deadline_ms: Some(START_MS + 10), ..LEDGER };
        for (elapsed_ms, ledger, expected) in
            [(10, open, false), (11, open, true), (12, LEDGER, false)]
        {
            read_error_ms(&mut clock, elapsed_ms, 0, ledger);
            assert_eq!(clock.is_expiry_due(), expected, "after {elapsed_ms} ms");
        }
    }

    #[test]
    fn only_a_small_step_is_followed_at_once() {
        for (step_ms, expected_ms) in [(2000, 2000), (-2000, -2000), (2001, 0), (-2001, 0)] {
            let mut clock = start_clock(0);
            assert_eq!(read_error_ms(&mut clock, 10, step_ms, LEDGER), expected_ms);
            assert_eq!(clock.get_held_step_ms(), step_ms - expected_ms);
        }
    }

    #[test]
    fn large_step_is_followed_after_it_has_lasted_for_the_timeout() {
        // The second step ends ahead of the halted ledger's time.
        for step_ms in [YEAR_MS, -60_000] {
            let mut clock = start_clock(0);
            // The correction at 2 ms restarts the timeout.
            for (elapsed_ms, offset_ms) in [(1, step_ms), (2, 0), (3, step_ms)] {
                assert_eq!(read_error_ms(&mut clock, elapsed_ms, offset_ms, LEDGER), 0);
            }
            assert_eq!(read_error_ms(&mut clock, TIMEOUT_MS + 2, step_ms, LEDGER), 0);
            assert_eq!(read_error_ms(&mut clock, TIMEOUT_MS + 3, step_ms, LEDGER), step_ms);
        }
    }

    #[test]
    fn lasting_step_back_is_followed_only_to_ledger_time() {
        let mut clock = start_clock(0);
        assert_eq!(read_error_ms(&mut clock, 1, -YEAR_MS, LEDGER), 0);
        let error_ms = read_error_ms(&mut clock, TIMEOUT_MS + 1, -YEAR_MS, LEDGER);
        assert_eq!(error_ms, -(TIMEOUT_MS as i64 + 1) - 2000);
    }

    #[test]
    fn slow_clock_follows_a_step_only_to_ledger_time() {
        for (offset_ms, expected_ms) in [(0, 0), (YEAR_MS, -2000), (-YEAR_MS, -2000)] {
            let mut clock = GuardedClock::default();
            assert_eq!(read_error_ms(&mut clock, 0, -60_000, LEDGER), -2000);
            assert_eq!(read_error_ms(&mut clock, 1, offset_ms, LEDGER), expected_ms);
        }
    }

    #[test]
    fn time_of_a_halted_ledger_confirms_no_step_back() {
        assert_eq!(read_error_ms(&mut start_clock(0), 60_000, -60_000, LEDGER), 0);
    }

    #[test]
    fn reset_releases_the_held_step() {
        let mut clock = start_clock(YEAR_MS);
        let ahead = LedgerTime { time_ms: START_MS + YEAR_MS as u64, ..LEDGER };
        assert_eq!(read_error_ms(&mut clock, 1, 0, ahead), YEAR_MS);
        assert_eq!(
            read_error_ms(
                &mut clock,
                2,
                0,
                LedgerTime { reset_height: 9, is_reset_pending: true, ..ahead }
            ),
            0
        );
    }

    #[test]
    fn step_since_the_inherited_time_is_held_back() {
        let (mut clock, inherited) =
            (GuardedClock::default(), Now { monotonic_us: 0, unix_ms: START_MS });
        clock.inherit_time(inherited);
        assert_eq!(read_error_ms(&mut clock, 1000, YEAR_MS, LEDGER), 0);
        assert_eq!(clock.get_accepted_time(), Some(inherited));
    }

    /// Returns a running ledger's time at `elapsed_ms`.
    fn build_running_ledger(elapsed_ms: u64) -> LedgerTime {
        LedgerTime { time_ms: LEDGER.time_ms + elapsed_ms, ..LEDGER }
    }

    #[test]
    fn clock_behind_ledger_time_advances_from_it_until_a_reset() {
        let mut clock = GuardedClock::default();
        for elapsed_ms in [0, 1000, 2 * TIMEOUT_MS] {
            let ledger = build_running_ledger(elapsed_ms / 2);
            assert_eq!(read_error_ms(&mut clock, elapsed_ms, -YEAR_MS, ledger), -2000);
            assert_eq!(clock.get_held_step_ms(), 2000 - YEAR_MS);
        }
        let reset = LedgerTime { reset_height: 9, is_reset_pending: true, ..LEDGER };
        assert_eq!(read_error_ms(&mut clock, 3 * TIMEOUT_MS, -YEAR_MS, reset), -YEAR_MS);
    }

    #[test]
    fn start_follows_a_step_back_unless_ledger_time_contradicts_it() {
        for (inherited_offset_ms, offset_ms) in [(YEAR_MS, 0), (0, -YEAR_MS)] {
            let mut clock = GuardedClock::default();
            let unix_ms = START_MS.saturating_add_signed(inherited_offset_ms);
            clock.inherit_time(Now { monotonic_us: 0, unix_ms });
            assert_eq!(read_error_ms(&mut clock, 0, offset_ms, LEDGER), 0);
        }
    }

    #[test]
    fn start_ahead_of_a_running_ledger_is_held_back_until_a_correction_or_the_timeout() {
        for (elapsed_ms, offset_ms) in [(2000, 0), (TIMEOUT_MS, YEAR_MS)] {
            let mut clock = start_clock(YEAR_MS);
            clock.require_confirmation(0, 3);
            assert_eq!(read_error_ms(&mut clock, 1000, YEAR_MS, build_running_ledger(1000)), -2000);
            assert_eq!(clock.get_accepted_time().unwrap().unix_ms, START_MS - 1000);
            let ledger = build_running_ledger(elapsed_ms);
            assert_eq!(read_error_ms(&mut clock, elapsed_ms, offset_ms, ledger), offset_ms);
        }
    }

    #[test]
    fn enough_recent_readings_confirm_a_correct_clock_while_ledger_time_is_old() {
        for (peer_count, delay_ms, age_ms, offset_ms, is_confirmed) in [
            (3, 0, 0, 0, true),
            (3, 9000, 0, 0, true),
            (2, 0, 0, 0, false),
            (3, 0, 21_000, 0, false),
            (3, 0, 0, 5001, false),
            (3, 9000, 0, 10_000, false),
        ] {
            let mut clock = start_clock(offset_ms);
            clock.require_confirmation(0, 3);
            for peer in ValidatorIndex::iter_first(peer_count) {
                for sealed_ms in [0, 2 * delay_ms, 4 * delay_ms] {
                    let arrival_us = 1000 * (sealed_ms + delay_ms);
                    clock.record_peer_reading(arrival_us, peer, START_MS + sealed_ms);
                }
            }
            let old = LedgerTime { time_ms: START_MS - 60_000, ..LEDGER };
            let error_ms = read_error_ms(&mut clock, 5 * delay_ms + age_ms, offset_ms, old);
            assert_eq!(error_ms == offset_ms, is_confirmed, "{peer_count} {delay_ms} {age_ms}");
        }
    }

    #[test]
    fn readings_after_a_halt_confirm_no_fast_clock() {
        let mut clock = start_clock(12_000);
        clock.require_confirmation(0, 3);
        for elapsed_ms in [0, 1000, 16_000, 17_000, 32_000] {
            for peer in ValidatorIndex::iter_first(3) {
                clock.record_peer_reading(1000 * elapsed_ms, peer, START_MS + elapsed_ms);
            }
            assert_eq!(
                read_error_ms(&mut clock, elapsed_ms, 12_000, LEDGER),
                -2000,
                "{elapsed_ms}"
            );
        }
    }

    /// See `journal/bug-halt-confirms-fast-clocks.md`.
    #[test]
    #[should_panic(expected = "two slow rounds confirmed a fast clock")]
    fn known_issue_two_slow_rounds_in_a_row_confirm_a_fast_clock() {
        let mut clock = start_clock(12_000);
        clock.require_confirmation(0, 3);
        let errors_ms = [0, 15_000, 30_000].map(|elapsed_ms| {
            for peer in ValidatorIndex::iter_first(3) {
                clock.record_peer_reading(1000 * elapsed_ms, peer, START_MS + elapsed_ms);
            }
            read_error_ms(&mut clock, elapsed_ms, 12_000, build_running_ledger(elapsed_ms))
        });
        assert_eq!(errors_ms[..2], [-2000; 2]);
        assert_eq!(errors_ms[2], -2000, "two slow rounds confirmed a fast clock");
    }

    #[test]
    fn correct_clock_is_confirmed_once_execution_has_caught_up() {
        let mut clock = start_clock(0);
        clock.require_confirmation(0, 3);
        let old = LedgerTime { time_ms: START_MS - 60_000, ..LEDGER };
        assert_eq!(read_error_ms(&mut clock, 0, 0, old), -60_000);
        assert_eq!(read_error_ms(&mut clock, 1, 0, LEDGER), 0);
        assert_eq!(clock.get_held_step_ms(), 0);
    }
}
