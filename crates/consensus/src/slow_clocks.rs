//! Finds the validators whose clocks are too slow to accept their peers' proposals.
//!
//! The result is only for the status. No vote depends on it.

use std::cmp::Reverse;

use pelham_types::{FaultBounds, MAX_CLOCK_SKEW_MS, MemberSet, ValidatorIndex};

/// Compares each proposal with those of an earlier round. Those were dated before it, so neither
/// a delay nor a stalled round makes a correct clock appear slow.
pub(crate) struct SlowClocks {
    confirmation_count: usize,
    /// By index: the timestamp of the validator's proposal in the current round, or 0.
    timestamps_ms: Vec<u64>,
    /// The time that f + k + 1 validators had reached in an earlier round.
    reference_ms: u64,
    /// The validators whose latest proposal was dated over [`MAX_CLOCK_SKEW_MS`] before that.
    pub validators: MemberSet,
}

impl SlowClocks {
    pub fn new(bounds: FaultBounds) -> Self {
        Self {
            confirmation_count: bounds.get_unimpaired_quorum(),
            timestamps_ms: vec![0; bounds.validator_count],
            reference_ms: 0,
            validators: MemberSet::default(),
        }
    }

    /// Records the timestamp of `sender`'s proposal in the current round.
    pub fn record_proposal(&mut self, sender: ValidatorIndex, timestamp_ms: u64) {
        self.timestamps_ms[usize::from(sender)] = timestamp_ms;
        if timestamp_ms.saturating_add(MAX_CLOCK_SKEW_MS) < self.reference_ms {
            self.validators.insert(sender);
        } else {
            self.validators.remove(sender);
        }
    }

    /// Makes the current round the reference, if it had f + k + 1 proposals.
    pub fn end_round(&mut self) {
        let index = self.confirmation_count - 1;
        let (_, time_ms, _) = self.timestamps_ms.select_nth_unstable_by_key(index, |x| Reverse(*x));
        if *time_ms > 0 {
            self.reference_ms = *time_ms;
        }
        self.timestamps_ms.fill(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Records one round with f = 1 and k = 1, and returns the indexes of the slow validators.
    fn run_round(clocks: &mut SlowClocks, times_s: [u64; 6]) -> Vec<u16> {
        for (sender, time_s) in ValidatorIndex::enumerate(times_s) {
            clocks.record_proposal(sender, 1000 * time_s);
        }
        clocks.end_round();
        clocks.validators.iter().map(|index| index.0).collect()
    }

    #[test]
    fn clock_is_slow_only_while_it_is_behind_f_plus_k_plus_one_earlier_proposals() {
        let mut clocks = SlowClocks::new(FaultBounds::from_validator_count(6).unwrap());
        for (times_s, expected) in [
            ([100, 100, 100, 100, 900, 900], &[][..]),
            ([94, 95, 100, 100, 900, 900], &[0]),
            // Three validators join a stalled round ten minutes after the others.
            ([100, 100, 100, 700, 700, 700], &[]),
            ([700; 6], &[]),
        ] {
            assert_eq!(run_round(&mut clocks, times_s), expected, "{times_s:?}");
        }
    }
}
