//! Asks peers until enough of them have answered.
//!
//! A fetch asks the best peers of a [`PeerRanking`]. It replaces one that fails at once, and a
//! silent one when its request is overdue, but a late response still counts. Each such hedge
//! lengthens the next delay, which limits the load that a slow fetch adds.

use pelham_types::{MemberSet, ValidatorIndex};

use crate::{
    PeerRanking, Verdict,
    config::{
        HEDGE_DELAY_GROWTH, MAX_HEDGE_FACTOR, MIN_SUCCESS_RATE, OVERDUE_REQUESTS_PER_HEDGE,
        SPARE_DEVIATIONS, TIMEOUT_EXTENSION_US,
    },
};

/// How many peers a fetch asks for each missing answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Redundancy {
    /// One, for responses that are large or not urgent.
    Exact,
    /// So many that, at their success rates, the fetch rarely waits for a hedge delay.
    Spare,
}

impl Redundancy {
    fn estimate_success(self, now_us: u64, ranking: &PeerRanking, peer: ValidatorIndex) -> f64 {
        match self {
            Self::Exact => 1.0,
            Self::Spare => ranking.estimate_success(now_us, peer).max(MIN_SUCCESS_RATE),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum PeerState {
    Idle { next_allowed_at_us: u64 },
    Awaited { due_at_us: u64 },
    Overdue,
}

/// The answers that a fetch lacks from one set of peers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Demand {
    /// The only peers that can answer, or `None` if any can.
    pub sources: Option<MemberSet>,
    /// The number of further answers.
    pub missing_count: usize,
}

impl Demand {
    fn has_source(&self, peer: ValidatorIndex) -> bool {
        self.sources.is_none_or(|sources| sources.contains(peer))
    }
}

/// The state of one fetch. Its driver records the requests and responses in the ranking.
#[derive(Debug)]
pub struct HedgedFetch {
    /// In the order in which they are asked.
    peers: Vec<(ValidatorIndex, PeerState)>,
    redundancy: Redundancy,
    /// Applies to the ranking's hedge delay.
    delay_factor: f64,
}

impl HedgedFetch {
    /// Creates a fetch that asks `peers` in their order.
    pub fn new(peers: Vec<ValidatorIndex>, redundancy: Redundancy) -> Self {
        let peers = peers.into_iter().map(|x| (x, PeerState::Idle { next_allowed_at_us: 0 }));
        Self { peers: peers.collect(), redundancy, delay_factor: 1.0 }
    }

    /// Returns the peers to ask now for `missing_count` more answers. `is_useful` tells whether a
    /// peer could add one.
    pub fn poll_requests(
        &mut self,
        now_us: u64,
        ranking: &PeerRanking,
        missing_count: usize,
        is_useful: impl Fn(ValidatorIndex) -> bool,
    ) -> Vec<ValidatorIndex> {
        let demands = [Demand { sources: None, missing_count }];
        self.poll_demands(now_us, ranking, &demands, |_, peer| is_useful(peer))
    }

    /// Like [`Self::poll_requests`] for several `demands`, toward each of which a request to one of its
    /// sources counts. `is_useful` also gets the demand's index.
    pub fn poll_demands(
        &mut self,
        now_us: u64,
        ranking: &PeerRanking,
        demands: &[Demand],
        is_useful: impl Fn(usize, ValidatorIndex) -> bool,
    ) -> Vec<ValidatorIndex> {
        let min_count = self.mark_overdue_requests(now_us) / OVERDUE_REQUESTS_PER_HEDGE;
        let get_target = |demand: &Demand| demand.missing_count.max(min_count) as f64;
        let unmet = Vec::from_iter(demands.iter().enumerate().filter(|(_, demand)| {
            self.estimate_answers(now_us, ranking, demand).0.round() < get_target(demand)
        }));
        let due_at_us = now_us + (self.delay_factor * ranking.get_hedge_delay_us() as f64) as u64;
        let mut requests = Vec::new();
        for (demand_index, demand) in unmet {
            let (mut mean, mut variance) = self.estimate_answers(now_us, ranking, demand);
            let target = get_target(demand);
            for (peer, state) in self.peers.iter_mut().filter(|x| demand.has_source(x.0)) {
                let margin = (SPARE_DEVIATIONS * variance.sqrt()).min(target / 2.0);
                if (mean - margin).round() >= target {
                    break;
                }
                if matches!(*state, PeerState::Idle { next_allowed_at_us } if next_allowed_at_us <= now_us)
                    && is_useful(demand_index, *peer)
                {
                    let rate = self.redundancy.estimate_success(now_us, ranking, *peer);
                    (mean, variance) = (mean + rate, variance + rate * (1.0 - rate));
                    *state = PeerState::Awaited { due_at_us };
                    requests.push(*peer);
                }
            }
        }
        requests
    }

    /// Returns whether the pending requests probably meet `demand` in time.
    pub fn expects_answers(&self, now_us: u64, ranking: &PeerRanking, demand: &Demand) -> bool {
        self.estimate_answers(now_us, ranking, demand).0.round() >= demand.missing_count as f64
    }

    /// Returns the mean and the variance of the number of timely answers to `demand`.
    fn estimate_answers(&self, now_us: u64, ranking: &PeerRanking, demand: &Demand) -> (f64, f64) {
        (self.peers.iter())
            .filter(|x| matches!(x.1, PeerState::Awaited { .. }) && demand.has_source(x.0))
            .map(|&(peer, _)| self.redundancy.estimate_success(now_us, ranking, peer))
            .fold((0.0, 0.0), |(mean, variance), x| (mean + x, variance + x * (1.0 - x)))
    }

    /// Postpones the requests that would be overdue at `now_us`, if their peer `is_extended`.
    pub fn extend_timeouts(&mut self, now_us: u64, is_extended: impl Fn(ValidatorIndex) -> bool) {
        for (peer, state) in &mut self.peers {
            let is_overdue = *state == PeerState::Overdue
                || matches!(*state, PeerState::Awaited { due_at_us } if due_at_us <= now_us);
            if is_overdue && is_extended(*peer) {
                *state = PeerState::Awaited { due_at_us: now_us + TIMEOUT_EXTENSION_US };
            }
        }
    }

    /// Ends the request to `peer`, which is asked again only after all others: never after an
    /// invalid response, and no sooner than the hedge delay after a failure.
    pub fn handle_response(
        &mut self,
        now_us: u64,
        ranking: &PeerRanking,
        peer: ValidatorIndex,
        verdict: Verdict,
    ) {
        self.peers.retain(|(other, _)| *other != peer);
        let next_allowed_at_us = match verdict {
            Verdict::Complete | Verdict::Partial => now_us,
            Verdict::Failed => now_us + ranking.get_hedge_delay_us(),
            Verdict::Invalid => return,
        };
        self.peers.push((peer, PeerState::Idle { next_allowed_at_us }));
    }

    /// Iterates over the peers whose request has not ended.
    pub fn iter_pending_peers(&self) -> impl Iterator<Item = ValidatorIndex> {
        self.peers.iter().filter(|x| !matches!(x.1, PeerState::Idle { .. })).map(|x| x.0)
    }

    /// Returns when to poll again without a response, after a poll at `now_us`.
    pub fn get_deadline_us(&self, now_us: u64) -> Option<u64> {
        let times_us = self.peers.iter().filter_map(|(_, state)| match *state {
            PeerState::Idle { next_allowed_at_us: time_us }
            | PeerState::Awaited { due_at_us: time_us } => Some(time_us),
            PeerState::Overdue => None,
        });
        times_us.filter(|&time_us| time_us > now_us).min()
    }

    /// Returns the number of overdue requests.
    fn mark_overdue_requests(&mut self, now_us: u64) -> usize {
        let next_factor = (self.delay_factor * HEDGE_DELAY_GROWTH).min(MAX_HEDGE_FACTOR);
        for (_, state) in &mut self.peers {
            if matches!(*state, PeerState::Awaited { due_at_us } if due_at_us <= now_us) {
                (*state, self.delay_factor) = (PeerState::Overdue, next_factor);
            }
        }
        self.peers.iter().filter(|(_, state)| *state == PeerState::Overdue).count()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HEDGE_DELAY_US: u64 = 100_000;
    const LATENCY_US: u64 = 30_000;

    /// Returns the duration and the number of requests of a fetch of `answer_count` answers.
    fn simulate_fetch(
        ranking: &mut PeerRanking,
        start_us: u64,
        (answer_count, redundancy): (usize, Redundancy),
        is_silent: impl Fn(ValidatorIndex) -> bool,
    ) -> (u64, usize) {
        let mut fetch = HedgedFetch::new(ranking.rank_peers(start_us), redundancy);
        let (mut now_us, mut request_count, mut answered) = (start_us, 0, Vec::new());
        while answered.len() < answer_count {
            let missing_count = answer_count - answered.len();
            let mut peers =
                fetch.poll_requests(now_us, ranking, missing_count, |x| !answered.contains(&x));
            peers.iter().for_each(|&peer| ranking.record_request(now_us, peer));
            request_count += peers.len();
            peers.retain(|&peer| !is_silent(peer));
            now_us = match peers.is_empty() {
                true => fetch.get_deadline_us(now_us).unwrap(),
                false => now_us + LATENCY_US,
            };
            for peer in peers {
                ranking.record_response(now_us, peer, now_us - LATENCY_US, Verdict::Complete);
                fetch.handle_response(now_us, ranking, peer, Verdict::Complete);
                answered.push(peer);
            }
        }
        (now_us - start_us, request_count)
    }

    #[test]
    fn spares_hide_silent_peers_and_disappear_once_the_ranking_knows_them() {
        let mut ranking =
            PeerRanking::new(ValidatorIndex::iter_first(120).collect(), HEDGE_DELAY_US);
        let results = Vec::from_iter((0..30).map(|step| {
            simulate_fetch(&mut ranking, step * 100_000, (24, Redundancy::Spare), |x| x.0 % 3 == 0)
        }));
        assert!(results.iter().all(|result| result.0 == LATENCY_US), "{results:?}");
        assert!(results[0].1 > 36 && results[29].1 <= 26, "{results:?}");
    }

    #[test]
    fn hedges_pass_any_number_of_silent_peers_at_a_growing_rate() {
        for (silent_count, expected) in [(0, (30, 1)), (1, (130, 2)), (43, (3242, 63))] {
            let mut ranking =
                PeerRanking::new(ValidatorIndex::iter_first(120).collect(), HEDGE_DELAY_US);
            let (duration_us, request_count) =
                simulate_fetch(&mut ranking, 0, (1, Redundancy::Exact), |x| x.0 < silent_count);
            assert_eq!((duration_us / 1000, request_count), expected);
        }
    }

    #[test]
    fn demands_share_the_requests_to_their_common_sources() {
        let ranking = PeerRanking::new(ValidatorIndex::iter_first(10).collect(), HEDGE_DELAY_US);
        let mut fetch = HedgedFetch::new(ranking.rank_peers(0), Redundancy::Exact);
        let demands = [2..6, 3..8, 9..10].map(|range| Demand {
            sources: Some(ValidatorIndex::iter_range(range).collect()),
            missing_count: 3,
        });
        let requests = fetch.poll_demands(0, &ranking, &demands, |_, _| true);
        assert_eq!(requests, [2, 3, 4, 5, 9].map(ValidatorIndex));
        assert_eq!(demands.map(|x| fetch.expects_answers(0, &ranking, &x)), [true, true, false]);
    }

    #[test]
    fn a_failed_peer_is_asked_again_after_the_hedge_delay_and_a_dishonest_one_never() {
        let ranking = PeerRanking::new(vec![ValidatorIndex(0), ValidatorIndex(1)], HEDGE_DELAY_US);
        let mut fetch =
            HedgedFetch::new(vec![ValidatorIndex(0), ValidatorIndex(1)], Redundancy::Exact);
        for (peer, verdict) in
            [(ValidatorIndex(0), Verdict::Invalid), (ValidatorIndex(1), Verdict::Failed)]
        {
            assert_eq!(fetch.poll_requests(0, &ranking, 1, |_| true), [peer]);
            fetch.handle_response(0, &ranking, peer, verdict);
        }
        assert!(fetch.poll_requests(0, &ranking, 2, |_| true).is_empty());
        assert_eq!(fetch.get_deadline_us(0), Some(HEDGE_DELAY_US));
        assert_eq!(fetch.poll_requests(HEDGE_DELAY_US, &ranking, 2, |_| true), [ValidatorIndex(1)]);
    }
}
