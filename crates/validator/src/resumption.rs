//! Keeps bundles out of the first proposals after a halt, until ledger time is current again.
//!
//! The batches from before a halt have old clock readings, so their payments would settle after their
//! deadlines. This rule reads only the monotonic clock, and no vote depends on it.

use pelham_types::Round;

/// A longer time between two rounds is a halt. An idle round lasts 1 s.
const MIN_HALT_US: u64 = 3_000_000;
/// A validator that skips more rounds was absent while the network ran.
const MAX_ROUND_ADVANCE: u64 = 2;
/// New readings are proposable in the third round. One more covers late validators.
const DEFERRED_ROUNDS: u64 = 4;
/// The least number of rounds between two deferrals, so that bundles settle even if all rounds are slow.
const DEFERRAL_INTERVAL_ROUNDS: u64 = 3 * DEFERRED_ROUNDS;

/// Detects the end of a halt.
pub(crate) struct Resumption {
    round: Round,
    /// When `round` began. `None` if that was before this process started.
    entered_at_us: Option<u64>,
    /// The first round after the latest halt.
    resumed_round: Option<Round>,
}

impl Resumption {
    /// Starts in the logged `round`. The network may have been halted in it.
    pub fn new(round: Round) -> Self {
        Self { round, entered_at_us: None, resumed_round: Some(round) }
    }

    /// Returns whether a proposal of `round` that is built at `now_us` omits all bundles.
    pub fn is_deferring(&self, now_us: u64, round: Round) -> bool {
        self.find_resumed_round(now_us, round).is_some_and(|first| round < first + DEFERRED_ROUNDS)
    }

    /// Records that the validator is in `round` at `now_us`.
    pub fn record_round(&mut self, now_us: u64, round: Round) {
        if round != self.round {
            let resumed_round = self.find_resumed_round(now_us, round);
            *self = Self { round, entered_at_us: Some(now_us), resumed_round };
        }
    }

    fn find_resumed_round(&self, now_us: u64, round: Round) -> Option<Round> {
        let is_halt = self.entered_at_us.is_some_and(|at_us| now_us >= at_us + MIN_HALT_US)
            && (self.round + 1..=self.round + MAX_ROUND_ADVANCE).contains(&round)
            && self.resumed_round.is_none_or(|first| round >= first + DEFERRAL_INTERVAL_ROUNDS);
        if is_halt { Some(round) } else { self.resumed_round }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Starts in round 1, enters each round after its delay, and returns the deferred rounds.
    fn list_deferred_rounds(rounds: impl Iterator<Item = (Round, u64)>) -> Vec<Round> {
        let (mut resumption, mut now_us) = (Resumption::new(1), 0);
        let enter_round = |(round, delay_us)| {
            now_us += delay_us;
            let is_deferring = resumption.is_deferring(now_us, round);
            resumption.record_round(now_us, round);
            is_deferring.then_some(round)
        };
        rounds.filter_map(enter_round).collect()
    }

    #[test]
    fn bundles_are_deferred_after_a_start_and_after_a_halt() {
        let rounds =
            (1..40).map(|round| (round, if round == 20 { MIN_HALT_US } else { 1_000_000 }));
        assert_eq!(list_deferred_rounds(rounds), [1, 2, 3, 4, 20, 21, 22, 23]);
    }

    #[test]
    fn absence_from_a_running_network_defers_nothing() {
        let rounds = [(50, 0), (51, 0), (100, 10 * MIN_HALT_US), (101, 0)];
        assert_eq!(list_deferred_rounds(rounds.into_iter()), [0; 0]);
    }

    #[test]
    fn most_slow_rounds_include_bundles() {
        let rounds = (1..25).map(|round| (round, MIN_HALT_US));
        assert_eq!(list_deferred_rounds(rounds), [1, 2, 3, 4, 13, 14, 15, 16]);
    }
}
