//! Keeps bundles out of the first proposals after a halt, until ledger time is current again.
//!
//! The batches from before a halt have old clock readings, so their payments would settle after their
//! deadlines. This rule reads only the monotonic clock, and no vote depends on it.
//!
//! A validator that was absent may be the one whose return ends a halt, so its absence counts as one.

use pelham_types::Round;

/// A longer time between two rounds is a halt. An idle round lasts 1 s.
const MIN_HALT_US: u64 = 3_000_000;
/// The halted round may be the first. New readings are proposable in the third after it.
const DEFERRED_ROUNDS: u64 = 4;
/// The least number of rounds between two deferrals, so that bundles settle even if all rounds are slow.
const DEFERRAL_INTERVAL_ROUNDS: u64 = 3 * DEFERRED_ROUNDS;

/// Counts the rounds that this validator has opened since its start or a halt. Skipped ones do not count.
#[derive(Default)]
pub(crate) struct Resumption {
    /// The last opened round, or 0.
    round: Round,
    opened_at_us: u64,
    /// The number of opened rounds, `round` included.
    opened_count: u64,
}

impl Resumption {
    /// Returns whether a proposal of `round` that is built at `now_us` omits all bundles.
    pub fn is_deferring(&self, now_us: u64, round: Round) -> bool {
        self.count_earlier_rounds(now_us, round) < DEFERRED_ROUNDS
    }

    /// Records that the validator has opened `round` by `now_us`.
    pub fn record_round(&mut self, now_us: u64, round: Round) {
        if round != self.round {
            let opened_count = self.count_earlier_rounds(now_us, round) + 1;
            *self = Self { round, opened_at_us: now_us, opened_count };
        }
    }

    /// Returns the number of rounds that were opened since the halt and before `round`.
    fn count_earlier_rounds(&self, now_us: u64, round: Round) -> u64 {
        let is_halt = now_us >= self.opened_at_us + MIN_HALT_US
            && self.opened_count >= DEFERRAL_INTERVAL_ROUNDS;
        if is_halt { 0 } else { self.opened_count - u64::from(round == self.round) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Opens each round after its delay, and returns the deferred rounds.
    fn list_deferred_rounds(rounds: impl Iterator<Item = (Round, u64)>) -> Vec<Round> {
        let (mut resumption, mut now_us) = (Resumption::default(), 0);
        let open_round = |(round, delay_us)| {
            now_us += delay_us;
            let is_deferring = resumption.is_deferring(now_us, round);
            resumption.record_round(now_us, round);
            assert_eq!(resumption.is_deferring(now_us, round), is_deferring, "a held proposal");
            is_deferring.then_some(round)
        };
        rounds.filter_map(open_round).collect()
    }

    #[test]
    fn bundles_are_deferred_after_a_start_and_after_a_halt() {
        let rounds =
            (1..40).map(|round| (round, if round == 20 { MIN_HALT_US } else { 1_000_000 }));
        assert_eq!(list_deferred_rounds(rounds), [1, 2, 3, 4, 20, 21, 22, 23]);
    }

    #[test]
    fn skipped_rounds_do_not_end_a_deferral() {
        let rounds = (50..70).map(|round| (round, 0)).chain([(71, MIN_HALT_US)]);
        let rounds = rounds.chain((100..110).map(|round| (round, 0)));
        assert_eq!(list_deferred_rounds(rounds), [50, 51, 52, 53, 71, 100, 101, 102]);
    }

    #[test]
    fn most_slow_rounds_include_bundles() {
        let rounds = (1..25).map(|round| (round, MIN_HALT_US));
        assert_eq!(list_deferred_rounds(rounds), [1, 2, 3, 4, 13, 14, 15, 16]);
    }
}
