//! The other validators of the current epoch: their links and their rounds.

use pelham_consensus::count_min_participants;
use pelham_types::{FaultBounds, MemberSet, Network, Round, ValidatorIndex};

use crate::Links;

/// A peer without a vote in this many rounds is most likely Byzantine or down.
const RECENT_VOTE_ROUNDS: u64 = 64;
/// A peer that has missed a step may be behind on execution for this many further rounds.
const LAG_ROUNDS: u64 = 2;

pub(crate) struct Peers {
    bounds: FaultBounds,
    pub all: MemberSet,
    pub links: Links,
    /// The highest round in which each peer has sent a proposal or a vote.
    pub rounds: Vec<Round>,
    /// The highest round of each peer's votes, but at most the one after this validator's.
    vote_rounds: Vec<Round>,
    /// The same for the votes that arrived in time for the next proposal to wait for them.
    prompt_vote_rounds: Vec<Round>,
    /// The highest round in which each peer missed this validator's collection, or had not yet voted
    /// in the round before.
    missed_rounds: Vec<Round>,
    /// The round of this validator's latest first vote, and the proposers that it had collected.
    collection: Option<(Round, MemberSet)>,
    /// Whether n - f of those had voted promptly in the round before, so that no step needs every voter.
    pub has_spare_voters: bool,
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
            prompt_vote_rounds: rounds.clone(),
            missed_rounds: rounds.clone(),
            collection: None,
            has_spare_voters: false,
            vote_rounds: rounds.clone(),
            rounds,
        }
    }

    pub fn record_round(&mut self, peer: ValidatorIndex, round: Round) {
        let highest_round = &mut self.rounds[usize::from(peer)];
        *highest_round = round.max(*highest_round);
    }

    pub fn record_vote(&mut self, peer: ValidatorIndex, round: Round, is_prompt: bool) {
        let index = usize::from(peer);
        self.vote_rounds[index] = self.vote_rounds[index].max(round);
        if is_prompt {
            self.prompt_vote_rounds[index] = self.prompt_vote_rounds[index].max(round);
        }
    }

    /// Records the `proposers` that preceded the own first vote of `round`. Too few of them show
    /// only that this validator was impaired itself.
    pub fn record_collection(&mut self, round: Round, proposers: MemberSet) {
        let is_complete = proposers.len() >= count_min_participants(self.bounds);
        self.collection = is_complete.then_some((round, proposers));
        let is_prompt = |peer: &ValidatorIndex| {
            !self.all.contains(*peer) || self.prompt_vote_rounds[usize::from(*peer)] + 1 >= round
        };
        self.has_spare_voters = proposers.iter().filter(is_prompt).count()
            >= self.bounds.validator_count - self.bounds.byzantine_count;
        let active = proposers.intersect(&self.list_voters(round - 1));
        for peer in self.all.subtract(&active).iter().filter(|_| is_complete) {
            self.missed_rounds[usize::from(peer)] = round;
        }
    }

    /// Returns the peers that have voted in `round` or shortly before.
    pub fn list_recent_voters(&self, round: Round) -> MemberSet {
        self.list_voters(round.saturating_sub(RECENT_VOTE_ROUNDS))
    }

    /// Returns whether over k / 2 of them are reachable only for moments. Each frame brings those a
    /// repeat, which takes from the time in which they can vote.
    pub fn has_intermittent_voters(&self, round: Round) -> bool {
        let voters = self.list_recent_voters(round).intersect(&self.links.intermittent);
        2 * voters.len() > self.bounds.silenced_count
    }

    /// Returns the recent voters that are unresponsive, or have missed a step of the last few rounds. One
    /// that is reachable only for moments could not read f + 1 messages, and gets summaries instead.
    pub fn list_laggards(&self, round: Round) -> MemberSet {
        let is_lagging = |peer: &ValidatorIndex| {
            !self.links.responsive.contains(*peer)
                || self.missed_rounds[usize::from(*peer)] + LAG_ROUNDS >= round
        };
        self.list_recent_voters(round)
            .subtract(&self.links.intermittent)
            .iter()
            .filter(is_lagging)
            .collect()
    }

    /// Returns the peers that are unresponsive, or whose proposal missed the own first vote of `round`.
    pub fn list_untimely(&self, round: Round) -> MemberSet {
        let collection = self.collection.filter(|(collected_round, _)| *collected_round == round);
        let proposers = collection.map_or(self.all, |(_, proposers)| proposers);
        self.all.subtract(&proposers.intersect(&self.links.responsive))
    }

    /// Returns the peers that have voted in `first_round` or later.
    pub fn list_voters(&self, first_round: Round) -> MemberSet {
        self.all.iter().filter(|peer| self.vote_rounds[usize::from(*peer)] >= first_round).collect()
    }

    /// Returns the peers that voted promptly in the round before `round`, and not yet in that.
    pub fn list_awaited_voters(&self, round: Round) -> MemberSet {
        let is_awaited = |peer: &ValidatorIndex| {
            let index = usize::from(*peer);
            self.prompt_vote_rounds[index] + 1 == round && self.vote_rounds[index] < round
        };
        self.all.iter().filter(is_awaited).collect()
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
