//! The Unix time with which a validator dates and checks blocks.
//!
//! Ledger time never decreases, so a timestamp in the future cannot be undone. The time therefore
//! advances with the monotonic clock, and follows a step of the wall clock only if the step is
//! small, if the proposals of f + k + 1 validators confirm it, or if it has lasted for a long time.
//! A step forward also needs that fewer than f + k + 1 proposals contradict it, because any number
//! of validators may have booted during the step, and those cannot check it.

use pelham_types::{FaultBounds, MAX_CLOCK_SKEW_MS, ValidatorIndex};

/// A step up to this size is followed at once.
const MAX_UNCONFIRMED_STEP_MS: i128 = 2000;
/// A larger step that no peer confirms is followed after this long. That covers a network whose
/// clocks were all wrong at start-up, or whose machines were all suspended.
pub const STEP_CONFIRMATION_TIMEOUT_US: u64 = 15 * 60 * 1_000_000;

/// A wall clock, checked against the monotonic clock. An *offset* is Unix time minus monotonic time.
pub(crate) struct GuardedClock {
    confirmation_count: usize,
    /// `None` before the first reading.
    offset_ms: Option<i128>,
    /// The timestamp of each validator's latest proposal, and the offset when it first arrived.
    proposals: Vec<Option<(u64, i128)>>,
    /// The wall clock's offset while it is not followed, and the time at which that offset began.
    pending_step: Option<(i128, u64)>,
    /// The latest reading at which the time was the wall clock's: monotonic and Unix time.
    accepted_reading: Option<(u64, u64)>,
}

fn compute_offset_ms(now_us: u64, unix_ms: u64) -> i128 {
    i128::from(unix_ms) - i128::from(now_us / 1000)
}

impl GuardedClock {
    pub fn new(bounds: FaultBounds) -> Self {
        Self {
            confirmation_count: bounds.get_unimpaired_quorum(),
            offset_ms: None,
            proposals: vec![None; bounds.validator_count],
            pending_step: None,
            accepted_reading: None,
        }
    }

    /// Takes `unix_ms` in place of the first reading of the wall clock.
    pub fn inherit_time(&mut self, now_us: u64, unix_ms: u64) {
        self.offset_ms.get_or_insert(compute_offset_ms(now_us, unix_ms));
    }

    /// Returns the guarded Unix time at `now_us`, without a new reading. `None` before the first.
    pub fn get_unix_ms(&self, now_us: u64) -> Option<u64> {
        Some((self.offset_ms? + i128::from(now_us / 1000)).clamp(0, u64::MAX.into()) as u64)
    }

    pub fn get_accepted_reading(&self) -> Option<(u64, u64)> {
        self.accepted_reading
    }

    /// Returns the same clock for another committee.
    pub fn with_bounds(self, bounds: FaultBounds) -> Self {
        Self { offset_ms: self.offset_ms, pending_step: self.pending_step, ..Self::new(bounds) }
    }

    /// Records the timestamp of `sender`'s proposal. A repeat changes nothing.
    pub fn record_proposal(&mut self, now_us: u64, sender: ValidatorIndex, timestamp_ms: u64) {
        let latest = &mut self.proposals[usize::from(sender)];
        if latest.is_none_or(|(known_ms, _)| known_ms != timestamp_ms) {
            *latest = Some((timestamp_ms, compute_offset_ms(now_us, timestamp_ms)));
        }
    }

    /// Returns the guarded Unix time, given a reading of the wall clock.
    pub fn read_unix_ms(&mut self, now_us: u64, wall_clock_ms: u64) -> u64 {
        let wall_offset_ms = compute_offset_ms(now_us, wall_clock_ms);
        let mut offset_ms = self.offset_ms.unwrap_or(wall_offset_ms);
        if (wall_offset_ms - offset_ms).abs() > MAX_UNCONFIRMED_STEP_MS {
            offset_ms = self.apply_confirmations(offset_ms, wall_offset_ms);
        }
        if (wall_offset_ms - offset_ms).abs() <= MAX_UNCONFIRMED_STEP_MS
            || now_us >= self.track_step(now_us, wall_offset_ms - offset_ms, wall_offset_ms)
        {
            (offset_ms, self.pending_step) = (wall_offset_ms, None);
            self.accepted_reading = Some((now_us, wall_clock_ms));
        }
        self.offset_ms = Some(offset_ms);
        self.get_unix_ms(now_us).expect("the offset has just been set")
    }

    /// Moves `offset_ms` toward `wall_offset_ms` as far as an honest validator's clock confirms.
    /// Timestamps are rounded down and arrive late, so each is a lower bound of its sender's time,
    /// usually by under half of [`MAX_UNCONFIRMED_STEP_MS`]. After a pause they are far older, so
    /// they confirm a step back only if they are near the wall clock.
    fn apply_confirmations(&self, offset_ms: i128, wall_offset_ms: i128) -> i128 {
        let mut offsets_ms: Vec<_> = self.proposals.iter().flatten().map(|(_, ms)| *ms).collect();
        offsets_ms.sort_unstable();
        let Some(high_index) = offsets_ms.len().checked_sub(self.confirmation_count) else {
            return offset_ms;
        };
        let (low_ms, high_ms) = (offsets_ms[self.confirmation_count - 1], offsets_ms[high_index]);
        if wall_offset_ms > offset_ms {
            offset_ms.max(high_ms.min(low_ms).min(wall_offset_ms))
        } else if low_ms + MAX_UNCONFIRMED_STEP_MS < offset_ms
            && low_ms <= wall_offset_ms + i128::from(MAX_CLOCK_SKEW_MS)
        {
            wall_offset_ms.max(low_ms + MAX_UNCONFIRMED_STEP_MS / 2)
        } else {
            offset_ms
        }
    }

    /// Returns the time at which an unconfirmed step of `step_ms` to `wall_offset_ms` is followed.
    fn track_step(&mut self, now_us: u64, step_ms: i128, wall_offset_ms: i128) -> u64 {
        self.pending_step.take_if(|(ms, _)| (*ms - wall_offset_ms).abs() > MAX_UNCONFIRMED_STEP_MS);
        let (_, started_at_us) = self.pending_step.get_or_insert_with(|| {
            tracing::warn!(
                step_ms,
                "the wall clock has stepped; block timestamps ignore the step until peers \
                 confirm it or it has lasted 15 minutes"
            );
            (wall_offset_ms, now_us)
        });
        *started_at_us + STEP_CONFIRMATION_TIMEOUT_US
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START_MS: u64 = 1_800_000_000_000;
    const YEAR_MS: u64 = 365 * 86_400_000;
    const STEPPED_MS: [u64; 2] = [START_MS + YEAR_MS, START_MS - YEAR_MS];

    /// Returns a clock for f = 1 and k = 1 that read `START_MS` at monotonic time 0.
    fn start_clock() -> GuardedClock {
        let mut clock = GuardedClock::new(FaultBounds::from_validator_count(6).unwrap());
        assert_eq!(clock.read_unix_ms(0, START_MS), START_MS);
        ValidatorIndex::iter_first(6).for_each(|sender| clock.record_proposal(0, sender, START_MS));
        clock
    }

    #[test]
    fn small_step_is_followed_at_once() {
        assert_eq!(start_clock().read_unix_ms(0, START_MS - 1500), START_MS - 1500);
    }

    #[test]
    fn large_step_needs_more_proposals_than_the_byzantine_and_the_restarted_validators() {
        for stepped_ms in STEPPED_MS {
            let mut clock = start_clock();
            clock.proposals[5] = None;
            clock.record_proposal(0, ValidatorIndex(1), stepped_ms);
            clock.record_proposal(0, ValidatorIndex(2), stepped_ms);
            assert_eq!(clock.read_unix_ms(1_000_000, stepped_ms + 1000), START_MS + 1000);
            clock.record_proposal(0, ValidatorIndex(3), stepped_ms);
            assert_eq!(clock.read_unix_ms(1_000_000, stepped_ms + 1000), stepped_ms + 1000);
        }
    }

    #[test]
    fn step_forward_waits_while_more_than_f_plus_k_proposals_contradict_it() {
        let (mut clock, stepped_ms) = (start_clock(), START_MS + YEAR_MS);
        (1..4).for_each(|index| clock.record_proposal(0, ValidatorIndex(index), stepped_ms));
        assert_eq!(clock.read_unix_ms(0, stepped_ms), START_MS);
        clock.record_proposal(0, ValidatorIndex(4), stepped_ms);
        assert_eq!(clock.read_unix_ms(0, stepped_ms), stepped_ms);
    }

    #[test]
    fn wall_clock_that_is_ahead_of_the_inherited_time_is_an_unconfirmed_step() {
        let mut clock = GuardedClock::new(FaultBounds::from_validator_count(6).unwrap());
        clock.inherit_time(0, START_MS);
        assert_eq!(clock.read_unix_ms(1_000_000, START_MS + YEAR_MS), START_MS + 1000);
        assert_eq!(clock.get_accepted_reading(), None);
        assert_eq!(clock.read_unix_ms(2_000_000, START_MS + 2500), START_MS + 2500);
        assert_eq!(clock.get_accepted_reading(), Some((2_000_000, START_MS + 2500)));
    }

    #[test]
    fn proposals_that_have_not_stepped_confirm_no_step() {
        for stepped_ms in [START_MS + 4000, START_MS - 4000] {
            assert_eq!(start_clock().read_unix_ms(0, stepped_ms), START_MS);
        }
    }

    #[test]
    fn proposals_that_have_waited_during_a_pause_confirm_no_part_of_a_step_back() {
        let (mut clock, pause_ms) = (start_clock(), 30_000);
        ValidatorIndex::iter_first(6)
            .for_each(|sender| clock.record_proposal(1000 * pause_ms, sender, START_MS + 1000));
        let wall_clock_ms = START_MS + pause_ms - 3_600_000;
        assert_eq!(clock.read_unix_ms(1000 * pause_ms, wall_clock_ms), START_MS + pause_ms);
    }

    #[test]
    fn proposals_alone_never_move_the_clock() {
        for stepped_ms in STEPPED_MS {
            let mut clock = start_clock();
            ValidatorIndex::iter_first(6)
                .for_each(|sender| clock.record_proposal(0, sender, stepped_ms));
            assert_eq!(clock.read_unix_ms(0, START_MS), START_MS);
        }
    }

    #[test]
    fn unconfirmed_step_is_followed_only_after_the_timeout() {
        let timeout_ms = STEP_CONFIRMATION_TIMEOUT_US / 1000;
        for stepped_ms in STEPPED_MS {
            let mut clock = start_clock();
            let mut read_at = |at_ms, base_ms| clock.read_unix_ms(at_ms * 1000, base_ms + at_ms);
            assert_eq!(read_at(0, stepped_ms), START_MS);
            assert_eq!(read_at(1, START_MS), START_MS + 1, "a correction restarts the timeout");
            assert_eq!(read_at(2, stepped_ms), START_MS + 2);
            assert_eq!(read_at(timeout_ms + 1, stepped_ms), START_MS + timeout_ms + 1);
            assert_eq!(read_at(timeout_ms + 2, stepped_ms), stepped_ms + timeout_ms + 2);
        }
    }
}
