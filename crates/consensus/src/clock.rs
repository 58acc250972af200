//! The Unix time with which a validator dates and checks blocks.
//!
//! Ledger time never decreases, so a timestamp in the future cannot be undone. The time therefore
//! advances with the monotonic clock, and follows a step of the wall clock only if the step is
//! small, if the proposals of f + k + 1 validators confirm it, or if it has lasted for a long time.
//! A step forward also needs that fewer than f + k + 1 proposals contradict it, because any number
//! of validators may have booted during the step, and those cannot check it. That rule applies only
//! to a *corroborated* time, with which q proposals have agreed since the machine's boot. Proposals
//! confirm a step back from such a time only as far as it has drifted ahead in small steps, because
//! delayed proposals look like stepped ones.

use pelham_types::{FaultBounds, MAX_CLOCK_SKEW_MS, MemberSet, Round, ValidatorIndex};

/// A step up to this size is followed at once.
const MAX_UNCONFIRMED_STEP_MS: i128 = 2000;
/// A larger step that no peer confirms is followed after this long. That covers a network whose
/// clocks were all wrong at start-up, or whose machines were all suspended.
pub const STEP_CONFIRMATION_TIMEOUT_US: u64 = 15 * 60 * 1_000_000;

/// A wall clock, checked against the monotonic clock. An *offset* is Unix time minus monotonic time.
pub(crate) struct GuardedClock {
    bounds: FaultBounds,
    /// The indexes that are not vacant.
    validators: MemberSet,
    is_corroborated: bool,
    /// `None` before the first reading.
    offset_ms: Option<i128>,
    /// How far small steps have moved a corroborated time ahead, unless peers have confirmed them.
    drift_ms: i128,
    /// The timestamp of each validator's latest proposal, and the offset when it first arrived.
    proposals: Vec<Option<(u64, i128)>>,
    /// The round of each validator's first received proposal, which may be as old as a stall.
    first_rounds: Vec<Option<Round>>,
    /// The validators that have proposed in a later round since. Only they corroborate a time.
    advanced_validators: MemberSet,
    /// The wall clock's offset while it is not followed, and the time at which that offset began.
    pending_step: Option<(i128, u64)>,
    /// The latest reading at which a corroborated time was the wall clock's: monotonic and Unix time.
    accepted_reading: Option<(u64, u64)>,
}

fn compute_offset_ms(now_us: u64, unix_ms: u64) -> i128 {
    i128::from(unix_ms) - i128::from(now_us / 1000)
}

impl GuardedClock {
    pub fn new(bounds: FaultBounds, validators: MemberSet) -> Self {
        Self {
            bounds,
            validators,
            is_corroborated: false,
            offset_ms: None,
            drift_ms: 0,
            proposals: vec![None; bounds.validator_count],
            first_rounds: vec![None; bounds.validator_count],
            advanced_validators: MemberSet::default(),
            pending_step: None,
            accepted_reading: None,
        }
    }

    /// Takes the corroborated `unix_ms` in place of the first reading of the wall clock.
    pub fn inherit_time(&mut self, now_us: u64, unix_ms: u64) {
        self.offset_ms.get_or_insert(compute_offset_ms(now_us, unix_ms));
        self.is_corroborated = true;
    }

    /// Returns the guarded Unix time at `now_us`, without a new reading. `None` before the first.
    pub fn get_unix_ms(&self, now_us: u64) -> Option<u64> {
        Some((self.offset_ms? + i128::from(now_us / 1000)).clamp(0, u64::MAX.into()) as u64)
    }

    /// Returns whether the time is corroborated, and ignores a step forward of the wall clock.
    pub fn is_ignoring_forward_step(&self) -> bool {
        self.is_corroborated && self.pending_step.map(|(ms, _)| ms) > self.offset_ms
    }

    pub fn get_accepted_reading(&self) -> Option<(u64, u64)> {
        self.accepted_reading
    }

    /// Continues from `previous`, the clock of the last epoch.
    pub fn continue_clock(&mut self, previous: Self) {
        (self.offset_ms, self.pending_step) = (previous.offset_ms, previous.pending_step);
        (self.is_corroborated, self.drift_ms) = (previous.is_corroborated, previous.drift_ms);
    }

    /// Records that `sender` has proposed in `round`.
    pub fn record_round(&mut self, sender: ValidatorIndex, round: Round) {
        if *self.first_rounds[usize::from(sender)].get_or_insert(round) < round {
            self.advanced_validators.insert(sender);
        }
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
        self.is_corroborated = self.is_corroborated || self.has_agreeing_quorum(offset_ms);
        if self.drift_ms > MAX_UNCONFIRMED_STEP_MS {
            self.limit_drift(offset_ms);
        }
        if (wall_offset_ms - offset_ms).abs() > MAX_UNCONFIRMED_STEP_MS {
            let step_ms = self.apply_confirmations(offset_ms, wall_offset_ms) - offset_ms;
            self.drift_ms = if step_ms > 0 { 0 } else { 0.max(self.drift_ms + step_ms) };
            offset_ms += step_ms;
        }
        let is_near = (wall_offset_ms - offset_ms).abs() <= MAX_UNCONFIRMED_STEP_MS;
        if is_near || now_us >= self.track_step(now_us, wall_offset_ms - offset_ms, wall_offset_ms)
        {
            // No proposal has agreed with a time that only the timeout has set.
            self.is_corroborated &= is_near;
            let drift_ms = self.drift_ms + wall_offset_ms - offset_ms;
            self.drift_ms = if self.is_corroborated { drift_ms.max(0) } else { 0 };
            (offset_ms, self.pending_step) = (wall_offset_ms, None);
            self.accepted_reading = self.is_corroborated.then_some((now_us, wall_clock_ms));
        }
        self.offset_ms = Some(offset_ms);
        self.get_unix_ms(now_us).expect("the offset has just been set")
    }

    fn has_agreeing_quorum(&self, offset_ms: i128) -> bool {
        let is_near = |(_, ms): &(u64, i128)| ms.abs_diff(offset_ms) <= MAX_CLOCK_SKEW_MS.into();
        let senders = self.advanced_validators.iter();
        senders.filter_map(|x| self.proposals[usize::from(x)]).filter(is_near).count()
            >= self.bounds.quorum
    }

    /// Limits `drift_ms` to the lead of `offset_ms` over the (f + k + 1)th highest proposal, which is
    /// a lower bound of the right time however late it has arrived.
    fn limit_drift(&mut self, offset_ms: i128) {
        let mut leads_ms: Vec<_> =
            self.proposals.iter().flatten().map(|(_, ms)| offset_ms - ms).collect();
        leads_ms.sort_unstable();
        if let Some(&lead_ms) = leads_ms.get(self.bounds.get_fault_count()) {
            self.drift_ms = lead_ms.clamp(0, self.drift_ms);
        }
    }

    /// Moves `offset_ms` toward `wall_offset_ms` as far as an honest validator's clock confirms.
    /// Timestamps are rounded down and arrive late, so each is a lower bound of its sender's time,
    /// usually by under half of [`MAX_UNCONFIRMED_STEP_MS`]. After a pause they are far older, so
    /// they confirm a step back only if they are near the wall clock, and from a corroborated time
    /// only by `drift_ms`.
    fn apply_confirmations(&self, offset_ms: i128, wall_offset_ms: i128) -> i128 {
        let mut offsets_ms: Vec<_> = self.proposals.iter().flatten().map(|(_, ms)| *ms).collect();
        if self.is_corroborated && wall_offset_ms > offset_ms {
            // A validator without a proposal contradicts the step, so arrival order cannot decide.
            offsets_ms.resize(self.validators.len().max(offsets_ms.len()), offset_ms);
        }
        offsets_ms.sort_unstable();
        let confirmation_count = self.bounds.get_unimpaired_quorum();
        let Some(high_index) = offsets_ms.len().checked_sub(confirmation_count) else {
            return offset_ms;
        };
        let (low_ms, high_ms) = (offsets_ms[confirmation_count - 1], offsets_ms[high_index]);
        if wall_offset_ms > offset_ms {
            let confirmed_ms = if self.is_corroborated { high_ms.min(low_ms) } else { high_ms };
            offset_ms.max(confirmed_ms.min(wall_offset_ms))
        } else if low_ms + MAX_UNCONFIRMED_STEP_MS < offset_ms
            && low_ms <= wall_offset_ms + i128::from(MAX_CLOCK_SKEW_MS)
        {
            let confirmed_ms = wall_offset_ms.max(low_ms + MAX_UNCONFIRMED_STEP_MS / 2);
            if self.is_corroborated {
                confirmed_ms.max(offset_ms - self.drift_ms)
            } else {
                confirmed_ms
            }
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

    fn create_clock(validator_count: usize) -> GuardedClock {
        let bounds = FaultBounds::from_validator_count(validator_count).unwrap();
        let mut clock = GuardedClock::new(bounds, bounds.iter_members().collect());
        for sender in bounds.iter_members() {
            (1..=2).for_each(|round| clock.record_round(sender, round));
        }
        clock
    }

    /// Returns a clock for f = 1 and k = 1 that read `START_MS` at monotonic time 0.
    fn start_clock() -> GuardedClock {
        let mut clock = create_clock(6);
        assert_eq!(clock.read_unix_ms(0, START_MS), START_MS);
        ValidatorIndex::iter_first(6).for_each(|sender| clock.record_proposal(0, sender, START_MS));
        assert_eq!(clock.read_unix_ms(0, START_MS), START_MS);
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
            clock.is_corroborated = stepped_ms > START_MS;
            clock.proposals[5] = None;
            clock.validators.remove(ValidatorIndex(5));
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
    fn missing_proposals_contradict_a_step_after_a_restart_or_a_committee_change() {
        let (mut restarted, mut continued) = (create_clock(6), create_clock(6));
        restarted.inherit_time(0, START_MS);
        continued.continue_clock(start_clock());
        let stepped_ms = START_MS + YEAR_MS;
        for mut clock in [restarted, continued] {
            (1..4).for_each(|index| clock.record_proposal(0, ValidatorIndex(index), stepped_ms));
            assert_eq!(clock.read_unix_ms(0, stepped_ms), START_MS);
            assert!(clock.is_ignoring_forward_step());
            clock.record_proposal(0, ValidatorIndex(4), stepped_ms);
            assert_eq!(clock.read_unix_ms(0, stepped_ms), stepped_ms);
            assert!(!clock.is_ignoring_forward_step());
        }
    }

    #[test]
    fn minority_that_booted_with_slow_clocks_records_no_time_and_follows_the_correction() {
        let (mut clock, slow_ms) = (create_clock(7), START_MS - 60_000);
        (0..3).for_each(|index| clock.record_proposal(0, ValidatorIndex(index), slow_ms));
        (3..7).for_each(|index| clock.record_proposal(0, ValidatorIndex(index), START_MS));
        assert_eq!(clock.read_unix_ms(0, slow_ms), slow_ms);
        assert_eq!(clock.get_accepted_reading(), None);
        assert_eq!(clock.read_unix_ms(0, START_MS), START_MS);
    }

    /// Three of six have booted with the time at which the network stalled, a minute ago.
    #[test]
    fn proposals_of_a_stalled_round_do_not_corroborate_a_slow_boot() {
        let (bounds, slow_ms) = (FaultBounds::from_validator_count(6).unwrap(), START_MS - 60_000);
        let mut clock = GuardedClock::new(bounds, bounds.iter_members().collect());
        for (round, survivor_ms) in [(7, slow_ms), (7, slow_ms), (8, START_MS)] {
            for (sender, time_ms) in
                ValidatorIndex::enumerate([[slow_ms; 3], [survivor_ms; 3]].concat())
            {
                clock.record_round(sender, round);
                clock.record_proposal(0, sender, time_ms);
                assert_eq!(clock.read_unix_ms(0, slow_ms), slow_ms);
            }
        }
        assert_eq!(clock.get_accepted_reading(), None);
        assert_eq!(clock.read_unix_ms(0, START_MS), START_MS);
    }

    #[test]
    fn wall_clock_that_is_ahead_of_the_inherited_time_is_an_unconfirmed_step() {
        let mut clock = create_clock(6);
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
        clock.is_corroborated = false;
        ValidatorIndex::iter_first(6)
            .for_each(|sender| clock.record_proposal(1000 * pause_ms, sender, START_MS + 1000));
        let wall_clock_ms = START_MS + pause_ms - 3_600_000;
        assert_eq!(clock.read_unix_ms(1000 * pause_ms, wall_clock_ms), START_MS + pause_ms);
    }

    #[test]
    fn delayed_proposals_confirm_no_step_back_from_a_corroborated_time() {
        for (delay_ms, step_ms) in [(4000, 8000), (60_000, 60_000)] {
            let mut clock = start_clock();
            ValidatorIndex::iter_first(6)
                .for_each(|sender| clock.record_proposal(1000 * delay_ms, sender, START_MS + 1));
            let right_ms = START_MS + delay_ms;
            assert_eq!(clock.read_unix_ms(1000 * delay_ms, right_ms - step_ms), right_ms);
        }
    }

    /// The wall clock drifts 15 s ahead, and then steps back by that or by a minute more.
    #[test]
    fn confirmed_step_back_undoes_a_drift_and_no_more() {
        for excess_ms in [0, 60_000] {
            let mut drifted = start_clock();
            for drifted_ms in (1..=10).map(|count| START_MS + 1500 * count) {
                assert_eq!(drifted.read_unix_ms(0, drifted_ms), drifted_ms);
            }
            let (mut clock, stepped_ms) = (create_clock(6), START_MS - excess_ms);
            clock.continue_clock(drifted);
            assert_eq!(clock.read_unix_ms(0, stepped_ms), START_MS + 15_000);
            (1..4).for_each(|index| clock.record_proposal(0, ValidatorIndex(index), stepped_ms));
            for _ in 0..2 {
                assert_eq!(clock.read_unix_ms(0, stepped_ms), START_MS);
            }
        }
    }

    #[test]
    fn small_steps_that_peers_have_also_taken_are_no_drift() {
        let (mut clock, right_ms) = (start_clock(), START_MS + 15_000);
        for wall_clock_ms in (1..=10).map(|count| START_MS + 1500 * count) {
            clock.read_unix_ms(0, wall_clock_ms);
        }
        for time_ms in [right_ms, right_ms - 8000] {
            (0..6).for_each(|index| clock.record_proposal(0, ValidatorIndex(index), time_ms));
            assert_eq!(clock.read_unix_ms(0, time_ms), right_ms);
        }
    }

    /// Moves the wall clock 8 s ahead in steps of 1 s, and returns the time after it steps back to
    /// `START_MS`. The offsets of `ahead_count` validators' proposals move with the wall clock. The
    /// others stay, because their clocks do, or because their delay grows as their clocks move.
    fn read_after_step_back(ahead_count: u16) -> u64 {
        let (mut clock, step_count) = (start_clock(), 8);
        for count in 1..=step_count {
            for index in 0..6 {
                let lead_ms = if index < ahead_count { 1000 * count } else { 0 };
                clock.record_proposal(0, ValidatorIndex(index), START_MS + lead_ms);
            }
            clock.read_unix_ms(0, START_MS + 1000 * count);
        }
        clock.read_unix_ms(0, START_MS)
    }

    /// All clocks recover from 8 s behind, while the delay between two sites of three grows to 8 s.
    #[test]
    fn delayed_proposals_of_half_the_validators_confirm_no_step_back_after_a_recovery() {
        let error_ms = i128::from(read_after_step_back(3).abs_diff(START_MS + 8000));
        assert!(error_ms <= MAX_UNCONFIRMED_STEP_MS, "the time moved by {error_ms} ms");
    }

    /// Three clocks drift ahead and are corrected. The guard's input is that of the previous test.
    #[test]
    #[should_panic(expected = "the correction was ignored")]
    fn known_issue_correction_of_a_drift_of_more_than_f_plus_k_clocks_waits_for_the_timeout() {
        assert_eq!(read_after_step_back(3), START_MS, "the correction was ignored");
    }

    #[test]
    fn correction_of_a_drift_of_f_plus_k_clocks_is_followed() {
        assert_eq!(read_after_step_back(2), START_MS);
    }

    /// All clocks recover from 8 s behind, while the delay from four validators grows to 8 s. The
    /// guard's input is that of the previous test.
    #[test]
    #[should_panic(expected = "the wrong step was followed")]
    fn known_issue_recovery_on_a_slow_mesh_counts_as_a_drift() {
        assert_eq!(read_after_step_back(2), START_MS + 8000, "the wrong step was followed");
    }

    /// The time was 15 s ahead at a restart. A drift of the monotonic clock is just as invisible.
    #[test]
    #[should_panic(expected = "the correction was ignored")]
    fn known_issue_correction_of_an_unobserved_drift_waits_for_the_timeout() {
        let mut clock = create_clock(6);
        clock.inherit_time(0, START_MS + 15_000);
        (1..6).for_each(|index| clock.record_proposal(0, ValidatorIndex(index), START_MS));
        clock.read_unix_ms(0, START_MS + 15_000);
        assert_eq!(clock.read_unix_ms(0, START_MS), START_MS, "the correction was ignored");
    }

    #[test]
    fn time_that_was_followed_after_the_timeout_is_corrected_by_confirmations() {
        let (now_us, right_ms) =
            (STEP_CONFIRMATION_TIMEOUT_US, START_MS + STEP_CONFIRMATION_TIMEOUT_US / 1000);
        for (stepped_ms, expected_ms) in STEPPED_MS.map(|ms| (ms, ms + now_us / 1000)) {
            let mut clock = start_clock();
            clock.read_unix_ms(0, stepped_ms);
            assert_eq!(clock.read_unix_ms(now_us, expected_ms), expected_ms);
            assert_eq!(clock.read_unix_ms(now_us, right_ms), right_ms);
        }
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
