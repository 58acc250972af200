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
/// The most deferrals in a row that start within that interval. Each needs a round that lasts twice as
/// long as the one before it, which rounds that are all slow do not have.
const MAX_EARLY_DEFERRALS: u8 = 2;

/// Counts the rounds that this validator has opened since its start or a halt. Skipped ones do not count.
#[derive(Default)]
pub(crate) struct Resumption {
    /// The last opened round, or 0.
    round: Round,
    opened_at_us: u64,
    /// The number of opened rounds, `round` included.
    opened_count: u64,
    /// The time between the openings of `round` and of the round before it.
    previous_duration_us: u64,
    /// The number of deferrals since `opened_count` has last reached [`DEFERRAL_INTERVAL_ROUNDS`], less the first.
    early_deferral_count: u8,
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
            let early_deferral_count = match self.opened_count {
                DEFERRAL_INTERVAL_ROUNDS.. => 0,
                _ => self.early_deferral_count + u8::from(self.is_halt(now_us)),
            };
            let previous_duration_us = if self.round == 0 { 0 } else { now_us - self.opened_at_us };
            *self = Self {
                round,
                opened_at_us: now_us,
                opened_count,
                previous_duration_us,
                early_deferral_count,
            };
        }
    }

    /// Returns the number of rounds that were opened since the halt and before `round`.
    fn count_earlier_rounds(&self, now_us: u64, round: Round) -> u64 {
        if self.is_halt(now_us) { 0 } else { self.opened_count - u64::from(round == self.round) }
    }

    /// Returns whether the time from the last opened round until `now_us` starts a deferral.
    fn is_halt(&self, now_us: u64) -> bool {
        let duration_us = now_us.saturating_sub(self.opened_at_us);
        let may_be_early = self.previous_duration_us > 0
            && duration_us >= 2 * self.previous_duration_us
            && self.early_deferral_count < MAX_EARLY_DEFERRALS;
        duration_us >= MIN_HALT_US
            && (self.opened_count >= DEFERRAL_INTERVAL_ROUNDS || may_be_early)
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
    fn second_and_third_halt_defer_bundles_again_but_frequent_halts_leave_rounds_with_bundles() {
        let get_delay_us =
            |round| if round >= 20 && round % 3 == 2 { MIN_HALT_US } else { 1_000_000 };
        let deferred_rounds =
            list_deferred_rounds((1..38).map(|round| (round, get_delay_us(round))));
        assert_eq!(deferred_rounds, Vec::from_iter((1..=4).chain(20..=29)));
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
