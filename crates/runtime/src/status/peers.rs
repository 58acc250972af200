//! Which validators take part in agreement, as far as this one can tell.

use std::{
    sync::atomic::{AtomicBool, Ordering},
    time::{Duration, Instant},
};

use pelham_mesh::LinkStatus;
use pelham_types::{
    FaultBounds, Round, ValidatorIndex,
    frame::{ConsensusMessage, Message},
};
use pelham_validator::{Phase, Status};
use serde::Serialize;

/// A peer is behind if it has not reached a round that this validator entered this long ago.
const MAX_LAG: Duration = Duration::from_secs(1);
/// Below the 2 s after which the link to a stopped peer is dormant.
const MAX_PACKET_AGE: Duration = Duration::from_millis(1500);

/// A validator's part in agreement. Only [`PeerState::Voting`] counts toward the quorum.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum PeerState {
    Voting,
    /// It is reachable, and its latest proposal or vote is for an old round.
    Behind,
    /// It votes, but its batch log or its executor makes no progress, so it settles nothing.
    Stalled,
    /// It is reachable, and has not proposed or voted since its start. This validator is also not
    /// voting while its packets do not arrive.
    NotVoting,
    Unreachable,
}

/// The peers that have sent a restart query, and no proposal or vote since.
pub(super) struct RestartedPeers(Vec<AtomicBool>);

impl RestartedPeers {
    pub fn new(validator_count: usize) -> Self {
        Self((0..validator_count).map(|_| AtomicBool::new(false)).collect())
    }

    pub fn record_messages(&self, peer: ValidatorIndex, messages: &[Message]) {
        for message in messages {
            let is_restarted = match message {
                Message::RestartQuery(..) => true,
                Message::Consensus(
                    ConsensusMessage::Proposal(..)
                    | ConsensusMessage::Vote(..)
                    | ConsensusMessage::ShortVote(..),
                ) => false,
                _ => continue,
            };
            self.0[usize::from(peer)].store(is_restarted, Ordering::Relaxed);
        }
    }

    fn contains(&self, peer: ValidatorIndex) -> bool {
        self.0[usize::from(peer)].load(Ordering::Relaxed)
    }
}

/// Each validator's state, this one's included.
#[derive(Clone)]
pub(super) struct PeerStates {
    /// By index: the state, and when it began.
    pub states: Vec<(PeerState, Instant)>,
    /// This validator's round between one and two [`MAX_LAG`] ago.
    required_round: Round,
    round_sample: (Round, Instant),
    /// By index: the received bytes, and when they last changed.
    arrivals: Vec<(u64, Option<Instant>)>,
    /// Whether this validator's packets are lost, although those of its peers arrive.
    pub is_unheard: bool,
}

impl PeerStates {
    pub fn new(validator_count: usize, now: Instant) -> Self {
        let states = vec![(PeerState::Unreachable, now); validator_count];
        Self {
            states,
            required_round: 0,
            round_sample: (0, now),
            arrivals: Vec::new(),
            is_unheard: false,
        }
    }

    /// Sets `is_unheard` if more peers send packets and acknowledge none than may be Byzantine or
    /// impaired themselves. The link to a restarted one is not up before its first acknowledgement.
    pub fn update_links(&mut self, now: Instant, links: &[LinkStatus], bounds: FaultBounds) {
        self.arrivals.resize(links.len(), (0, None));
        let mut one_way_count = 0;
        for (link, arrival) in links.iter().zip(&mut self.arrivals) {
            if link.received_bytes != arrival.0 {
                *arrival = (link.received_bytes, (link.received_bytes > arrival.0).then_some(now));
            }
            let is_sending =
                link.is_up || arrival.1.is_some_and(|time| now - time < MAX_PACKET_AGE);
            one_way_count += usize::from(is_sending && link.is_dormant);
        }
        self.is_unheard = one_way_count >= bounds.get_unimpaired_quorum();
    }

    pub fn update_states(
        &mut self,
        now: Instant,
        own_index: ValidatorIndex,
        status: &Status,
        restarted: &RestartedPeers,
    ) {
        if now - self.round_sample.1 >= MAX_LAG {
            (self.required_round, self.round_sample) = (self.round_sample.0, (status.round, now));
        }
        for (peer, entry) in ValidatorIndex::enumerate(&mut self.states) {
            let round = status.peer_rounds.get(usize::from(peer)).copied().unwrap_or(0);
            let state = match status.phase {
                Phase::Asking | Phase::Recovering if peer == own_index => PeerState::NotVoting,
                _ if peer == own_index && self.is_unheard => PeerState::NotVoting,
                _ if peer == own_index && status.stall.is_some() => PeerState::Stalled,
                _ if peer == own_index => PeerState::Voting,
                _ if !status.links.contains(peer) => PeerState::Unreachable,
                _ if status.stalled_peers.contains(peer) => PeerState::Stalled,
                _ if round == 0 || restarted.contains(peer) => PeerState::NotVoting,
                // In a halted network, an intact peer may be one round below this validator.
                _ if round < self.required_round.saturating_sub(1) => PeerState::Behind,
                _ => PeerState::Voting,
            };
            if state != entry.0 {
                *entry = (state, now);
            }
        }
    }

    pub fn count_validators(&self, state: PeerState) -> usize {
        self.states.iter().filter(|entry| entry.0 == state).count()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stalled_peers_do_not_count_as_voting() {
        let status = Status {
            phase: Phase::Ready,
            peer_rounds: vec![9; 6],
            links: (1..6).map(ValidatorIndex).collect(),
            stalled_peers: (4..6).map(ValidatorIndex).collect(),
            ..Status::default()
        };
        let mut peers = PeerStates::new(6, Instant::now());
        peers.update_states(Instant::now(), ValidatorIndex(0), &status, &RestartedPeers::new(6));
        let states = [PeerState::Voting, PeerState::Stalled];
        assert_eq!(states.map(|state| peers.count_validators(state)), [4, 2]);
    }

    #[test]
    fn a_validator_whose_packets_are_lost_does_not_count_itself_as_voting() {
        let (bounds, now) = (FaultBounds::from_validator_count(6).unwrap(), Instant::now());
        let status = Status { phase: Phase::Ready, ..Status::default() };
        // A restarted peer's link is not up until it acknowledges a packet.
        let one_way = LinkStatus { is_up: true, is_dormant: true, ..LinkStatus::default() };
        let down = LinkStatus { is_up: false, ..one_way };
        let restarted = LinkStatus { received_bytes: 100, ..down };
        for (links, expected) in [
            ([one_way, one_way, down, down], [PeerState::Voting; 2]),
            ([one_way, one_way, one_way, down], [PeerState::NotVoting; 2]),
            ([restarted, restarted, restarted, down], [PeerState::NotVoting, PeerState::Voting]),
        ] {
            let mut peers = PeerStates::new(6, now);
            let states = [now, now + MAX_PACKET_AGE].map(|now| {
                peers.update_links(now, &links, bounds);
                peers.update_states(now, ValidatorIndex(0), &status, &RestartedPeers::new(6));
                peers.states[0].0
            });
            assert_eq!(states, expected);
        }
    }
}
