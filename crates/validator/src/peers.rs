//! The other validators of the current epoch: their links and their rounds.

use pelham_types::{FaultBounds, MemberSet, Network, Round, ValidatorIndex};

use crate::Links;

pub(crate) struct Peers {
    bounds: FaultBounds,
    pub all: MemberSet,
    pub links: Links,
    /// The highest round in which each peer has sent a proposal or a vote.
    pub rounds: Vec<Round>,
    /// This validator's round when each peer's latest vote arrived.
    vote_rounds: Vec<Round>,
}

impl Peers {
    /// Keeps those of `links` that lead to a validator of `network`.
    pub fn new(network: &Network, own_index: ValidatorIndex, links: Links) -> Self {
        let validators = network.epoch.validator_set.iter_validators();
        let all = validators.map(|(index, _)| index).filter(|peer| *peer != own_index).collect();
        let rounds = vec![0; network.bounds.validator_count];
        Self {
            bounds: network.bounds,
            all,
            links: links.restrict_to(all),
            vote_rounds: rounds.clone(),
            rounds,
        }
    }

    pub fn record_round(&mut self, peer: ValidatorIndex, round: Round) {
        let highest_round = &mut self.rounds[usize::from(peer)];
        *highest_round = round.max(*highest_round);
    }

    pub fn record_vote(&mut self, peer: ValidatorIndex, round: Round) {
        self.vote_rounds[usize::from(peer)] = round;
    }

    /// Returns the peers from which a vote has arrived in `first_round` or later.
    pub fn list_voters(&self, first_round: Round) -> MemberSet {
        self.all.iter().filter(|peer| self.vote_rounds[usize::from(*peer)] >= first_round).collect()
    }

    /// Returns whether no honest peer is known to receive this validator's packets in time.
    pub fn is_cut_off(&self) -> bool {
        self.links.responsive.len() <= self.bounds.byzantine_count
    }

    /// Returns whether this validator is reachable only for moments.
    pub fn is_intermittent(&self) -> bool {
        self.is_cut_off() && self.links.intermittent.len() >= self.bounds.get_unimpaired_quorum()
    }

    /// A validator that is cut off leaves execution to the others while they produce certificates.
    /// Without certificates they may all be cut off, so it also fetches over interrupted links.
    pub fn select_fetch_peers(&self, is_certification_stalled: bool) -> MemberSet {
        match self.is_cut_off() {
            true if is_certification_stalled => self.links.heard,
            true if self.is_intermittent() => MemberSet::default(),
            _ => self.links.responsive,
        }
    }
}
