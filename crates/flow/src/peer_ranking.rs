//! Which peers to ask first, and how long to wait for them.

use pelham_types::{MemberSet, ValidatorIndex};

use crate::config::{
    BAN_US, HEDGE_LATENCY_FACTOR, LATENCY_STEP, MAX_HEDGE_FACTOR, OVERALL_RESPONSE_WEIGHT,
    RANK_STEP_COUNT, RANKING_MEMORY_US, RESPONSE_WEIGHT, UNKNOWN_SUCCESS_RATE,
};

/// What a response contained.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// All that was requested.
    Complete,
    /// Some of it, or a denial.
    Partial,
    /// Nothing, because of a refusal or a failed connection. The peer may answer later.
    Failed,
    /// Something that no honest peer sends.
    Invalid,
}

#[derive(Clone, Copy, Debug, Default)]
struct Peer {
    /// The success rate without recent responses.
    prior_rate: f64,
    /// The difference between the success rate and `prior_rate`, as of `updated_at_us`.
    rate_offset: f64,
    updated_at_us: u64,
    in_flight_count: u32,
    /// The time of the oldest request in flight, or of the last response if that is later.
    waiting_since_us: u64,
    banned_until_us: u64,
}

/// Ranks peers by their *success rate*: the recent part of their responses that was complete and
/// came within the hedge delay.
#[derive(Clone, Debug)]
pub struct PeerRanking {
    /// Breaks ties.
    preference_order: Vec<ValidatorIndex>,
    peers: Vec<Peer>,
    min_hedge_delay_us: f64,
    median_latency_us: f64,
    /// The success rate of the recent responses of all peers.
    overall_rate: f64,
}

impl PeerRanking {
    /// Ranks the peers in `preference_order`.
    pub fn new(preference_order: Vec<ValidatorIndex>, min_hedge_delay_us: u64) -> Self {
        let peer = Peer { prior_rate: UNKNOWN_SUCCESS_RATE, ..Peer::default() };
        let min_hedge_delay_us = min_hedge_delay_us as f64;
        let median_latency_us = min_hedge_delay_us / HEDGE_LATENCY_FACTOR;
        let peers = vec![peer; MemberSet::CAPACITY];
        Self { preference_order, peers, min_hedge_delay_us, median_latency_us, overall_rate: 1.0 }
    }

    /// Assumes that `peer` answers, unless it has failed recently.
    pub fn assume_reliable(&mut self, peer: ValidatorIndex) {
        self.peers[usize::from(peer)].prior_rate = 1.0;
    }

    /// Returns all peers, best first.
    pub fn rank_peers(&self, now_us: u64) -> Vec<ValidatorIndex> {
        let mut peers = self.preference_order.clone();
        peers.sort_by_cached_key(|&peer| self.get_rank(now_us, peer));
        peers
    }

    /// Like [`Self::rank_peers`], but each request in flight lowers a peer by one step, so an
    /// unknown peer is tried only when the reliable ones are busy.
    pub fn rank_by_load(&self, now_us: u64) -> Vec<ValidatorIndex> {
        let mut peers = self.preference_order.clone();
        peers.sort_by_cached_key(|&peer| self.get_load_rank(now_us, peer));
        peers
    }

    /// Returns the first of `candidates` in [`Self::rank_by_load`].
    pub fn select_peer(&self, now_us: u64, candidates: MemberSet) -> Option<ValidatorIndex> {
        let peers = self.preference_order.iter().copied().filter(|&x| candidates.contains(x));
        peers.min_by_key(|&peer| self.get_load_rank(now_us, peer))
    }

    fn get_load_rank(&self, now_us: u64, peer: ValidatorIndex) -> (bool, bool, u32) {
        let (is_banned, is_stalled, step) = self.get_rank(now_us, peer);
        (is_banned, is_stalled, step + self.count_requests(peer))
    }

    /// Returns the number of requests to `peer` that are in flight.
    pub fn count_requests(&self, peer: ValidatorIndex) -> u32 {
        self.peers[usize::from(peer)].in_flight_count
    }

    /// Returns the probability that `peer` answers the next request completely in time. A cut-off
    /// also hits peers that have never failed, so it is at most the rate of all recent responses.
    pub fn estimate_success(&self, now_us: u64, peer: ValidatorIndex) -> f64 {
        self.get_success_rate(now_us, peer).min(self.overall_rate)
    }

    fn get_success_rate(&self, now_us: u64, peer: ValidatorIndex) -> f64 {
        let Peer { prior_rate, rate_offset, updated_at_us, .. } = self.peers[usize::from(peer)];
        let remaining_us = RANKING_MEMORY_US.saturating_sub(now_us.saturating_sub(updated_at_us));
        prior_rate + rate_offset * remaining_us as f64 / RANKING_MEMORY_US as f64
    }

    /// Returns the time after which a request is *overdue*, so that another peer is asked.
    pub fn get_hedge_delay_us(&self) -> u64 {
        (HEDGE_LATENCY_FACTOR * self.median_latency_us) as u64
    }

    /// Returns whether `peer` has recently sent an invalid response.
    pub fn is_banned(&self, now_us: u64, peer: ValidatorIndex) -> bool {
        now_us < self.peers[usize::from(peer)].banned_until_us
    }

    /// Ranks `peer` last, because it has sent an invalid response.
    pub fn ban_peer(&mut self, now_us: u64, peer: ValidatorIndex) {
        self.peers[usize::from(peer)].banned_until_us = now_us + BAN_US;
    }

    /// Records a request. It ends with [`Self::record_response`] or [`Self::cancel_request`].
    pub fn record_request(&mut self, now_us: u64, peer: ValidatorIndex) {
        let state = &mut self.peers[usize::from(peer)];
        if state.in_flight_count == 0 {
            state.waiting_since_us = now_us;
        }
        state.in_flight_count += 1;
    }

    /// Ends a request without judging `peer`.
    pub fn cancel_request(&mut self, peer: ValidatorIndex) {
        self.peers[usize::from(peer)].in_flight_count -= 1;
    }

    /// Ends the request to `peer` that was sent at `sent_at_us`.
    pub fn record_response(
        &mut self,
        now_us: u64,
        peer: ValidatorIndex,
        sent_at_us: u64,
        verdict: Verdict,
    ) {
        let latency_us = now_us.saturating_sub(sent_at_us);
        let mut success = match verdict {
            Verdict::Complete => 1.0,
            Verdict::Partial => 0.25,
            Verdict::Failed | Verdict::Invalid => 0.0,
        };
        if success > 0.0 {
            self.record_latency(latency_us as f64);
        }
        if latency_us > self.get_hedge_delay_us() {
            success /= 4.0;
        }
        if verdict == Verdict::Invalid {
            self.ban_peer(now_us, peer);
        }
        self.cancel_request(peer);
        self.overall_rate += OVERALL_RESPONSE_WEIGHT * (success - self.overall_rate);
        let rate = self.get_success_rate(now_us, peer);
        let state = &mut self.peers[usize::from(peer)];
        state.rate_offset = rate + RESPONSE_WEIGHT * (success - rate) - state.prior_rate;
        (state.updated_at_us, state.waiting_since_us) = (now_us, now_us);
    }

    /// A peer that has left a request unanswered for the hedge delay ranks below all that have not.
    fn get_rank(&self, now_us: u64, peer: ValidatorIndex) -> (bool, bool, u32) {
        let Peer { in_flight_count, waiting_since_us, .. } = self.peers[usize::from(peer)];
        let is_stalled =
            in_flight_count > 0 && waiting_since_us + self.get_hedge_delay_us() <= now_us;
        let step = ((1.0 - self.get_success_rate(now_us, peer)) * RANK_STEP_COUNT).round() as u32;
        (self.is_banned(now_us, peer), is_stalled, step)
    }

    fn record_latency(&mut self, latency_us: f64) {
        let median_us = self.median_latency_us;
        let factor = if latency_us > median_us { LATENCY_STEP } else { 1.0 / LATENCY_STEP };
        let min_us = self.min_hedge_delay_us / HEDGE_LATENCY_FACTOR;
        self.median_latency_us = (median_us * factor).clamp(min_us, MAX_HEDGE_FACTOR * min_us);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn exchange_request(
        ranking: &mut PeerRanking,
        peer: ValidatorIndex,
        latency_us: u64,
        verdict: Verdict,
    ) {
        ranking.record_request(0, peer);
        ranking.record_response(latency_us, peer, 0, verdict);
    }

    #[test]
    fn late_failing_stalled_and_dishonest_peers_rank_last_until_they_are_forgotten() {
        let mut ranking = PeerRanking::new(ValidatorIndex::iter_first(7).collect(), 1000);
        exchange_request(&mut ranking, ValidatorIndex(0), 10, Verdict::Invalid);
        ranking.record_request(0, ValidatorIndex(1));
        exchange_request(&mut ranking, ValidatorIndex(2), 10, Verdict::Failed);
        (0..2).for_each(|_| {
            exchange_request(&mut ranking, ValidatorIndex(3), 2000, Verdict::Complete)
        });
        exchange_request(&mut ranking, ValidatorIndex(6), 10, Verdict::Complete);
        assert_eq!(ranking.rank_peers(3000), [6, 4, 5, 2, 3, 1, 0].map(ValidatorIndex));
        ranking.cancel_request(ValidatorIndex(1));
        assert_eq!(
            ranking.rank_peers(2 * RANKING_MEMORY_US),
            [1, 2, 3, 4, 5, 6, 0].map(ValidatorIndex)
        );
    }

    #[test]
    fn concurrent_requests_fill_the_reliable_peers_and_then_spread() {
        let mut ranking = PeerRanking::new(ValidatorIndex::iter_first(4).collect(), 1000);
        ranking.assume_reliable(ValidatorIndex(2));
        let peers = [(); 8].map(|()| {
            let peer = ranking.rank_by_load(0)[0];
            ranking.record_request(0, peer);
            peer
        });
        assert_eq!(peers, [2, 2, 2, 0, 1, 2, 3, 0].map(ValidatorIndex));
    }

    #[test]
    fn slow_peers_raise_the_hedge_delay_only_to_its_limit() {
        let mut ranking = PeerRanking::new(vec![ValidatorIndex(0)], 1000);
        for (latency_us, expected_us) in [(1_000_000, 4000), (10, 1000)] {
            (0..200).for_each(|_| {
                exchange_request(&mut ranking, ValidatorIndex(0), latency_us, Verdict::Complete)
            });
            assert_eq!(ranking.get_hedge_delay_us(), expected_us);
        }
    }
}
