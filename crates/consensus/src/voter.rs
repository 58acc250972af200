//! The voting rule: which proposals a validator votes for in one round, and when.

use std::{cmp::Reverse, sync::Arc};

use pelham_types::{BlockId, Digest, FullBlock, Proposal};

use crate::{
    Chain, StepContext,
    election::{CandidateKey, Election, Verifier},
};

/// A voter's clock may be at most this far behind a block's timestamp.
const MAX_CLOCK_LAG_MS: u64 = 5000;
/// The number of tags that a voter adds at each step of a split round.
const SPLIT_TAG_COUNT: usize = 3;
/// The most supported proposals that a voter adopts in one step. An equivocating proposer can make
/// n of them supported at once, and each vote costs a verification, a log record and a broadcast.
const MAX_ADOPTED_PER_STEP: usize = 3;
/// Bounds the verification that an equivocating proposer can cause.
const MAX_VERIFIED_PER_TAG: usize = 2;

/// The fixed timeouts of a round. None doubles, and none is derived from peers' behavior.
#[derive(Clone, Copy, Debug)]
pub struct Timeouts {
    /// How long to collect proposals after q have arrived. Covers the slowest honest link.
    pub grace_us: u64,
    /// The grace period ends this long after the own proposal, at the latest. That proposal brings
    /// every honest peer into the round, so a round trip and a tick cover all of their proposals.
    pub collection_us: u64,
    /// How long after the first vote an undecided round counts as split.
    pub stall_us: u64,
    /// The time between a vote and the next votes of a split round.
    pub split_interval_us: u64,
    /// The least length of a round while there is nothing to settle.
    pub idle_round_us: u64,
}

/// A validator's own votes in one round: at most n under rule 4, and one for each of n tags.
pub(crate) struct Voter {
    timeouts: Timeouts,
    entered_at_us: u64,
    pub proposed_at_us: u64,
    votes: Vec<CandidateKey>,
    first_vote_at_us: u64,
    /// When a split round last added tags, or the first vote or first adoption restarted the wait.
    split_wait_start_us: u64,
    adopted_count: usize,
    /// The rank of each candidate that was verified because of its rank.
    verified_ranks: Vec<Digest>,
}

/// A proposal to vote for, with the batch digests that the vote's log record needs.
pub(crate) struct Choice {
    pub key: CandidateKey,
    pub proposal: Arc<Proposal>,
    pub block: Arc<FullBlock>,
}

/// What the voting rule reads.
pub(crate) struct Inputs<'a> {
    pub context: &'a StepContext<'a>,
    pub election: &'a mut Election,
    pub verifier: &'a mut Verifier,
    pub chain: &'a Chain,
}

impl Voter {
    pub fn new(timeouts: Timeouts, now_us: u64) -> Self {
        Self {
            timeouts,
            entered_at_us: now_us,
            proposed_at_us: now_us,
            votes: Vec::new(),
            first_vote_at_us: now_us,
            split_wait_start_us: now_us,
            adopted_count: 0,
            verified_ranks: Vec::new(),
        }
    }

    pub fn has_voted(&self) -> bool {
        !self.votes.is_empty()
    }

    pub fn has_voted_for(&self, key: &CandidateKey) -> bool {
        self.votes.contains(key)
    }

    /// Returns whether this validator has voted for nothing but `block`.
    pub fn may_finalize(&self, block: BlockId) -> bool {
        self.votes.iter().all(|key| key.id == block)
    }

    /// Returns the block that this validator has voted for, if there is exactly one.
    pub fn get_only_vote(&self) -> Option<BlockId> {
        self.votes.first().map(|key| key.id).filter(|block| self.may_finalize(*block))
    }

    pub fn record_vote(&mut self, now_us: u64, key: CandidateKey) {
        if self.votes.is_empty() {
            (self.first_vote_at_us, self.split_wait_start_us) = (now_us, now_us);
        }
        self.votes.push(key);
    }

    /// Returns the times at which [`Voter::choose_votes`] may change its result without new input.
    pub fn list_timers_us(&self, election: &Election) -> [Option<u64>; 2] {
        let timeouts = &self.timeouts;
        if self.has_voted() {
            let stall_at_us = self.first_vote_at_us + timeouts.stall_us;
            [Some(stall_at_us), Some(self.split_wait_start_us + timeouts.split_interval_us)]
        } else {
            [self.get_grace_end_us(election), Some(self.entered_at_us + timeouts.idle_round_us)]
        }
    }

    /// Returns the end of the grace period, once q validators have proposed.
    fn get_grace_end_us(&self, election: &Election) -> Option<u64> {
        let after_quorum_us = election.quorum_proposed_at_us? + self.timeouts.grace_us;
        Some(after_quorum_us.min(self.proposed_at_us + self.timeouts.collection_us))
    }

    /// Returns the proposals to vote for now. The caller records each vote.
    pub fn choose_votes(&mut self, inputs: &mut Inputs) -> Vec<Choice> {
        let had_adopted = self.adopted_count > 0;
        let mut choices = self.choose_supported(inputs);
        if !choices.is_empty() && !had_adopted {
            // One adoption usually ends the round. Later ones must not delay the votes of a split
            // round, because Byzantine voters can reveal another supported proposal at every step.
            self.split_wait_start_us = inputs.context.now_us;
        } else if !self.has_voted() && self.is_collection_complete(inputs) {
            self.add_lowest(inputs, 1, &mut choices);
        } else if self.is_split_vote_due(inputs) {
            let adopted_count = choices.len();
            self.add_lowest(inputs, SPLIT_TAG_COUNT, &mut choices);
            if choices.len() > adopted_count {
                self.split_wait_start_us = inputs.context.now_us;
            }
        }
        choices
    }

    fn is_collection_complete(&self, Inputs { context, election, verifier, .. }: &Inputs) -> bool {
        let Some(grace_end_us) = self.get_grace_end_us(election) else { return false };
        let awaited = context.reachable.subtract(&election.proposers).subtract(&verifier.faulty);
        (awaited.is_empty() || context.now_us >= grace_end_us)
            && (!context.is_idle
                || context.now_us >= self.entered_at_us + self.timeouts.idle_round_us)
    }

    fn is_split_vote_due(&self, Inputs { context, election, verifier, .. }: &Inputs) -> bool {
        let Some(first_choice) = self.votes.first() else { return false };
        let dissenters = election.voters.subtract(&election.get_voters(first_choice));
        let is_split = dissenters.len() >= verifier.network.bounds.get_weak_quorum()
            || context.now_us >= self.first_vote_at_us + self.timeouts.stall_us;
        is_split && context.now_us >= self.split_wait_start_us + self.timeouts.split_interval_us
    }

    /// Chooses the proposals with f + 1 votes, most votes first. An honest voter has checked their
    /// batches, so a digest list fetched from a peer may replace this validator's own READYs.
    fn choose_supported(&mut self, inputs: &mut Inputs) -> Vec<Choice> {
        let mut choices = Vec::new();
        let mut supported = inputs.election.list_supported().to_vec();
        supported.sort_by_key(|key| (Reverse(inputs.election.get_voters(key).len()), *key));
        for key in supported {
            if self.has_voted_for(&key)
                || choices.len() == MAX_ADOPTED_PER_STEP
                || self.adopted_count == inputs.verifier.network.bounds.validator_count
            {
                continue;
            }
            let proposal = inputs.election.verify_candidate(&key, inputs.verifier);
            if let Some(choice) = proposal.and_then(|proposal| check_content(inputs, key, proposal))
            {
                self.adopted_count += 1;
                choices.push(choice);
            }
        }
        choices
    }

    /// Adds one valid proposal under each of the `count` lowest tags not yet voted under.
    fn add_lowest(&mut self, inputs: &mut Inputs, count: usize, choices: &mut Vec<Choice>) {
        let (total_count, mut previous) = (choices.len() + count, None);
        while choices.len() < total_count {
            let Some(key) = inputs.election.get_next_key(previous) else { break };
            previous = Some(key);
            let mut voted = self.votes.iter().chain(choices.iter().map(|choice| &choice.key));
            if !voted.any(|voted| voted.rank == key.rank) {
                let proposal = self.verify_within_limit(inputs, key);
                choices.extend(proposal.and_then(|proposal| check_content(inputs, key, proposal)));
            }
        }
    }

    fn verify_within_limit(
        &mut self,
        inputs: &mut Inputs,
        key: CandidateKey,
    ) -> Option<Arc<Proposal>> {
        inputs.election.get_verified(&key).or_else(|| {
            let verified_count =
                self.verified_ranks.iter().filter(|rank| **rank == key.rank).count();
            if verified_count == MAX_VERIFIED_PER_TAG {
                return None;
            }
            let proposal = inputs.election.verify_candidate(&key, inputs.verifier)?;
            self.verified_ranks.push(key.rank);
            Some(proposal)
        })
    }
}

/// Checks the timestamp, and that every included batch is available.
fn check_content(inputs: &Inputs, key: CandidateKey, proposal: Arc<Proposal>) -> Option<Choice> {
    if proposal.block.timestamp_ms > inputs.context.unix_ms.saturating_add(MAX_CLOCK_LAG_MS) {
        return None;
    }
    let block = inputs.chain.complete_block(key.id, &proposal.block, inputs.context.batches)?;
    Some(Choice { key, proposal, block })
}
