//! Ledger time: the (f + k + 1)th highest of the validators' latest clock readings, unless an
//! earlier block's time is higher.
//!
//! At least one of the f + k + 1 highest readings is from a correct clock, so ledger time never
//! passes the correct clocks. They are at least f + k + 1 themselves, so the others cannot hold it back.
//!
//! From rule version 5 a silent validator's reading becomes stale. Otherwise the readings of clocks that
//! were wrong at different times could add up to f + k + 1.
//!
//! Executing a batch again changes nothing here, so an executor may skip a repeated one.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_types::{Batch, FaultBounds, Height, Round, ValidatorIndex};

/// A reset lowers ledger time only to a value with f + k + 1 readings this close, and only by more than this.
const RESET_TOLERANCE_MS: u64 = 2000;

/// A period of [`ReadingPeriods`] lasts at least this long by ledger time, and at least this many rounds.
/// A running validator adds a reading every 500 ms, or in each round if those take longer.
const MIN_PERIOD_MS: u64 = 5000;
const MIN_PERIOD_ROUNDS: Round = 8;

/// Divides the rounds into periods. Only the readings of the current and the previous one count.
///
/// A period ends only when ledger time has changed, so the running validators' readings always count again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ReadingPeriods {
    previous_start_round: Round,
    start_round: Round,
    start_time_ms: u64,
}

impl ReadingPeriods {
    /// Returns the first round whose readings count in the block at `height`.
    pub fn advance_period(&mut self, height: Height, parent_time_ms: u64) -> Round {
        if height >= self.start_round + MIN_PERIOD_ROUNDS
            && parent_time_ms.abs_diff(self.start_time_ms) >= MIN_PERIOD_MS
        {
            let previous_start_round = self.start_round;
            *self =
                Self { previous_start_round, start_round: height, start_time_ms: parent_time_ms };
        }
        self.previous_start_round
    }
}

/// The state from which ledger time follows.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LedgerClock {
    /// The round and the Unix time of each validator's latest reading.
    readings: BTreeMap<ValidatorIndex, (Round, u64)>,
    /// Readings of earlier rounds are ignored.
    first_round: Round,
    /// The height of the last reset, or 0. Readings that name another one are ignored.
    reset_height: Height,
    /// Whether that reset may still lower ledger time.
    is_reset_pending: bool,
    /// The heights whose time is lower than their parent's, in ascending order.
    decrease_heights: Vec<Height>,
}

impl LedgerClock {
    /// Returns the height of the last reset, or 0.
    pub fn get_reset_height(&self) -> Height {
        self.reset_height
    }

    pub(crate) fn is_reset_pending(&self) -> bool {
        self.is_reset_pending
    }

    pub(crate) fn get_decrease_heights(&self) -> &[Height] {
        &self.decrease_heights
    }

    /// Returns the time of the block at `height`, which includes `batches`. Readings of rounds below
    /// `min_round` are stale.
    pub(crate) fn advance_time<'a>(
        &mut self,
        (height, min_round): (Height, Round),
        parent_time_ms: u64,
        bounds: FaultBounds,
        batches: impl Iterator<Item = &'a Batch>,
    ) -> u64 {
        batches.for_each(|batch| self.add_reading(batch));
        // With fewer readings, Byzantine validators could choose the first time.
        if self.readings.len() < bounds.quorum {
            return parent_time_ms;
        }
        let readings = self.readings.values().filter(|(round, _)| *round >= min_round);
        let mut times_ms = Vec::from_iter(readings.map(|(_, time_ms)| *time_ms));
        let Some(index) = times_ms.len().checked_sub(bounds.get_unimpaired_quorum()) else {
            return parent_time_ms;
        };
        let time_ms = *times_ms.select_nth_unstable(index).1;
        self.is_reset_pending &= parent_time_ms.saturating_sub(time_ms) > RESET_TOLERANCE_MS;
        // Among only q readings, `time_ms` may be a slow clock's. These include a correct one.
        let near_times_ms = times_ms.iter().filter(|x| x.abs_diff(time_ms) <= RESET_TOLERANCE_MS);
        if self.is_reset_pending && near_times_ms.count() >= bounds.get_unimpaired_quorum() {
            self.is_reset_pending = false;
            self.decrease_heights.push(height);
            return time_ms;
        }
        time_ms.max(parent_time_ms)
    }

    /// Lets ledger time start again from the readings that validators take after executing `height`.
    pub(crate) fn reset_time(&mut self, height: Height) {
        self.discard_readings(height);
        (self.reset_height, self.is_reset_pending) = (height, true);
    }

    /// Discards the readings of all rounds up to `height`, also those that no block has included yet.
    pub(crate) fn discard_readings(&mut self, height: Height) {
        self.readings.clear();
        self.first_round = height + 1;
    }

    fn add_reading(&mut self, &Batch { name, clock, .. }: &Batch) {
        if let Some(clock) = clock
            && clock.reset_height == self.reset_height
            && name.round >= self.first_round
            && self.readings.get(&name.author).is_none_or(|(round, _)| *round < name.round)
        {
            self.readings.insert(name.author, (name.round, clock.unix_ms));
        }
    }
}

#[cfg(test)]
mod tests {
    use pelham_types::{BatchName, ClockReading};
    use proptest::prelude::*;

    use super::*;

    /// Six validators: f = 1, k = 1 and q = 4.
    #[derive(Clone, Debug, Default, PartialEq)]
    struct Chain {
        clock: LedgerClock,
        periods: ReadingPeriods,
        height: Height,
        time_ms: u64,
    }

    /// Returns the batches of `round` in which validator i reads `times_ms[i]`.
    fn build_batches(round: Round, reset_height: Height, times_ms: &[u64]) -> Vec<Batch> {
        let build_batch = |(author, &unix_ms)| Batch {
            name: BatchName { round, author },
            clock: Some(ClockReading { unix_ms, reset_height }),
            bundles: Vec::new(),
        };
        ValidatorIndex::enumerate(times_ms).map(build_batch).collect()
    }

    impl Chain {
        fn add_block(&mut self, batches: &[Batch]) -> u64 {
            let bounds = FaultBounds::from_validator_count(6).unwrap();
            self.height += 1;
            let min_round = self.periods.advance_period(self.height, self.time_ms);
            self.time_ms = self.clock.advance_time(
                (self.height, min_round),
                self.time_ms,
                bounds,
                batches.iter(),
            );
            self.time_ms
        }

        fn add_readings(&mut self, times_ms: &[u64]) -> u64 {
            self.add_block(&build_batches(self.height, self.clock.reset_height, times_ms))
        }
    }

    #[test]
    fn time_is_the_third_highest_latest_reading_and_never_decreases() {
        let mut chain = Chain::default();
        for (times_ms, expected_ms) in [
            (&[900, 900, 5][..], 0),
            (&[900, 900, 101, 100], 101),
            (&[102, 102], 101),
            // The earlier readings of validators 0 and 1 no longer count.
            (&[103, 103, 900, 900], 103),
            (&[1; 6], 103),
        ] {
            assert_eq!(chain.add_readings(times_ms), expected_ms, "{times_ms:?}");
        }
        assert_eq!(chain.clock.decrease_heights, [0; 0]);
    }

    #[test]
    fn reset_ignores_readings_in_flight_and_lowers_the_time_once() {
        let mut chain = Chain::default();
        assert_eq!(chain.add_readings(&[90_000; 6]), 90_000);
        chain.clock.reset_time(1);
        // These authors have not executed the reset, or have named it before it happened.
        for (round, reset_height) in [(1, 0), (0, 1), (2, 0)] {
            assert_eq!(chain.add_block(&build_batches(round, reset_height, &[95_000; 6])), 90_000);
        }
        assert_eq!(chain.add_readings(&[10_000; 3]), 90_000, "three readings are no quorum");
        assert_eq!(chain.add_readings(&[0, 0, 10_000, 10_000]), 90_000, "two may be wrong");
        assert_eq!(chain.add_readings(&[0, 0, 10_001, 10_002, 10_003]), 10_001);
        assert_eq!(chain.add_readings(&[50; 6]), 10_001);
        assert_eq!(chain.clock.decrease_heights, [7]);
    }

    #[test]
    fn reset_of_a_correct_time_ends_without_a_decrease() {
        let mut chain = Chain::default();
        chain.add_readings(&[10_000; 6]);
        chain.clock.reset_time(1);
        chain.add_block(&[]);
        assert!(chain.clock.is_reset_pending());
        assert_eq!(chain.add_readings(&[8001, 8001, 10_001, 10_001]), 10_000);
        assert!(!chain.clock.is_reset_pending());
    }

    #[test]
    fn discarded_readings_count_no_more() {
        let mut chain = Chain::default();
        let old_batches = build_batches(0, 0, &[100, 100, 100, 100, 900, 900]);
        assert_eq!(chain.add_block(&old_batches), 100);
        chain.clock.discard_readings(1);
        chain.add_block(&old_batches);
        assert_eq!(chain.add_readings(&[900, 900, 101, 101]), 101);
    }

    #[test]
    fn reading_of_a_silent_validator_becomes_stale() {
        const WRONG_MS: u64 = 1 << 40;
        for round_ms in [10, 1000, 20_000] {
            let (mut chain, mut now_ms) = (Chain::default(), 100_000);
            chain.add_readings(&[now_ms, now_ms, now_ms, now_ms, WRONG_MS, WRONG_MS]);
            for _ in 0..(2 * MIN_PERIOD_ROUNDS).max(2 * MIN_PERIOD_MS / round_ms) + 2 {
                now_ms += round_ms;
                assert_eq!(chain.add_readings(&[now_ms; 4]), now_ms);
            }
            let time_ms = chain.add_readings(&[WRONG_MS, now_ms, now_ms, now_ms]);
            assert_eq!(time_ms, now_ms, "rounds of {round_ms} ms");
        }
    }

    proptest! {
        #[test]
        fn repeated_batches_change_nothing(
            steps in prop::collection::vec(
                (0..4u64, 0..12u64, prop::collection::vec(0..9000u64, 0..=6), 0..6u8),
                1..40,
            ),
        ) {
            let (mut skipping, mut repeating) = (Chain::default(), Chain::default());
            let mut executed = Vec::new();
            for (age, reset_height, times_ms, event) in steps {
                let reset_height = if age % 2 == 0 { skipping.clock.reset_height } else { reset_height };
                let batches = build_batches(skipping.height.saturating_sub(age), reset_height, &times_ms);
                executed.extend(batches.iter().cloned());
                skipping.add_block(&batches);
                repeating.add_block(&executed);
                for chain in [&mut skipping, &mut repeating] {
                    match event {
                        0 => chain.clock.reset_time(chain.height),
                        1 => chain.clock.discard_readings(chain.height),
                        _ => {}
                    }
                }
                prop_assert_eq!(&skipping, &repeating);
            }
        }
    }
}
