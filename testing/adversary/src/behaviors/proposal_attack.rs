//! Attacks the election.
//!
//! A member whose tag could be the lowest applies the round's tactic. The others send no proposal,
//! so that honest validators wait for the whole grace period.

use std::{collections::BTreeSet, sync::Arc};

use pelham_types::{
    BATCH_WINDOW_ROUNDS, BatchId, Block, FullBlock, Proposal, Round, ValidatorIndex,
    frame::{ConsensusMessage, Message},
};
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use super::{
    AddressedMessage, Behavior, Context,
    equivocation::{Variants, divide_voters},
};
use crate::Coalition;

/// A tag is contending if this many of the n tags are expected below it. The lowest tag of a round
/// is not contending with probability e^-4.
pub(super) const CONTENDING_TAG_COUNT: usize = 4;
/// The number of blocks of [`ProposalTactic::Scatter`]. Each costs every member one share.
const SCATTERED_BLOCK_COUNT: usize = 22;
/// The offset of [`ProposalTactic::Postdate`].
const POSTDATE_MS: u64 = 3_600_000;

/// What the coalition does with its contending proposals in one round.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ProposalTactic {
    /// Shows the proposal to some honest validators only, possibly just before they vote.
    ReleaseLate,
    /// Shows a few blocks under one tag, and votes and finalizes for all of them selectively.
    Equivocate,
    /// Shows many blocks under one tag, and reveals its votes for them one step at a time.
    Scatter,
    /// Proposes no batches, and therefore no clock readings.
    Empty,
    /// Proposes every settled batch that is still in the inclusion window, and no new one.
    Repeat,
    /// Proposes with a timestamp an hour ahead, which the ledger must ignore.
    Postdate,
}

pub(crate) struct ProposalAttack {
    tactics: &'static [ProposalTactic],
    attacked_round: Round,
    voted_round: Round,
    variants: Variants,
    settled_batches: BTreeSet<BatchId>,
}

/// The coalition's shared choices for one round.
struct Plan {
    tactic: ProposalTactic,
    honest: Vec<ValidatorIndex>,
    rng: ChaCha8Rng,
}

impl ProposalAttack {
    pub fn new(tactics: &'static [ProposalTactic]) -> Self {
        let (variants, settled_batches) = Default::default();
        Self { tactics, attacked_round: 0, voted_round: 0, variants, settled_batches }
    }

    fn draw_plan(&self, coalition: &Coalition, round: Round) -> Plan {
        let mut rng = coalition.create_shared_rng("proposal-attack", round);
        let tactic = self.tactics[rng.random_range(0..self.tactics.len())];
        Plan { tactic, honest: coalition.shuffle_honest(&mut rng), rng }
    }

    /// Returns the proposals to send now in place of the contending `original`.
    fn apply_tactic(
        &mut self,
        context: &mut Context,
        original: &Arc<Proposal>,
    ) -> Vec<AddressedMessage> {
        let (coalition, block) = (context.coalition, &original.block);
        let Plan { tactic, honest, mut rng } = self.draw_plan(coalition, block.round);
        let build_variant = |timestamp_ms| Block { timestamp_ms, ..block.clone() };
        let blocks = match tactic {
            ProposalTactic::ReleaseLate => {
                let tick_us = coalition.network.genesis.timing.tick_ms * 1000;
                // A proposal that misses the first votes does no harm, so most leave at once.
                let delay_us =
                    if rng.random_ratio(1, 4) { rng.random_range(0..=tick_us / 2) } else { 0 };
                let targets = &honest[..rng.random_range(1..honest.len())];
                context.send_after(delay_us, address_proposal(original, targets.iter().copied()));
                return Vec::new();
            }
            ProposalTactic::Equivocate => (0..rng.random_range(2..=4)).map(build_variant).collect(),
            ProposalTactic::Scatter => {
                (0..SCATTERED_BLOCK_COUNT.min(honest.len()) as u64).map(build_variant).collect()
            }
            ProposalTactic::Empty => vec![replace_batches(coalition, block, Vec::new())],
            ProposalTactic::Postdate => {
                vec![build_variant(context.now.unix_ms + POSTDATE_MS)]
            }
            ProposalTactic::Repeat => {
                let window = block.round.saturating_sub(BATCH_WINDOW_ROUNDS)..block.round;
                let batches =
                    self.settled_batches.iter().filter(|id| window.contains(&id.name.round));
                vec![replace_batches(coalition, block, batches.copied().collect())]
            }
        };
        let variants = coalition.sign_variants(original, blocks);
        variants.iter().for_each(|variant| self.variants.insert(variant));
        let groups = variants.iter().zip(divide_voters(&honest, variants.len()));
        let address = |(variant, group): (_, &[_])| {
            address_proposal(variant, group.iter().copied().chain(coalition.members.iter()))
        };
        groups.map(address).collect()
    }

    fn rewrite_proposal(
        &mut self,
        context: &mut Context,
        proposal: &Arc<Proposal>,
    ) -> Vec<AddressedMessage> {
        let coalition = context.coalition;
        // Honest validators must learn the round before they read this frame's batch.
        let notarization = ConsensusMessage::Notarization(proposal.get_parent_notarization());
        let recipients = coalition.network.bounds.iter_members().collect();
        let mut addressed_messages =
            vec![AddressedMessage { recipients, message: Message::Consensus(notarization) }];
        if !coalition.has_low_rank(&proposal.block, CONTENDING_TAG_COUNT) {
            return addressed_messages;
        }
        let variants = self.apply_tactic(context, proposal);
        if variants.is_empty() {
            self.variants.insert(proposal);
            addressed_messages.push(address_proposal(proposal, coalition.members.iter()));
        }
        addressed_messages.extend(variants);
        addressed_messages
    }

    /// Votes for the coalition's blocks of `round`, once its tag is known to be the lowest.
    fn send_votes(&mut self, context: &mut Context, round: Round) {
        match self.draw_plan(context.coalition, round) {
            Plan { tactic: ProposalTactic::Equivocate, .. } => {
                self.variants.send_conflicting_votes(context)
            }
            Plan { tactic: ProposalTactic::Scatter, honest, .. } => {
                self.variants.send_rotating_votes(context, &honest)
            }
            _ => {}
        }
    }
}

fn address_proposal(
    proposal: &Arc<Proposal>,
    targets: impl Iterator<Item = ValidatorIndex>,
) -> AddressedMessage {
    let message = Message::Consensus(ConsensusMessage::Proposal(proposal.clone()));
    AddressedMessage { recipients: targets.collect(), message }
}

fn replace_batches(coalition: &Coalition, block: &Block, batches: Vec<BatchId>) -> Block {
    let member_count = coalition.network.bounds.validator_count;
    FullBlock::new(member_count, block.get_parent_id(), block.tag, batches).block
}

impl Behavior for ProposalAttack {
    fn observe_message(&mut self, coalition: &Coalition, peer: ValidatorIndex, message: &Message) {
        if let Message::Consensus(ConsensusMessage::Proposal(proposal)) = message
            && coalition.members.contains(peer)
        {
            self.variants.insert(proposal);
        }
    }

    fn observe_block(&mut self, FullBlock { block, batches }: &FullBlock) {
        self.settled_batches.extend(batches);
        while self
            .settled_batches
            .first()
            .is_some_and(|id| id.name.round + BATCH_WINDOW_ROUNDS < block.round)
        {
            self.settled_batches.pop_first();
        }
    }

    fn rewrite_message(
        &mut self,
        context: &mut Context,
        addressed: AddressedMessage,
    ) -> Vec<AddressedMessage> {
        match &addressed.message {
            Message::Consensus(ConsensusMessage::Proposal(proposal))
                if proposal.block.round > self.attacked_round =>
            {
                self.attacked_round = proposal.block.round;
                let addressed_messages = self.rewrite_proposal(context, proposal).into_iter();
                addressed_messages
                    .map(|rewritten| rewritten.restrict_to(addressed.recipients))
                    .collect()
            }
            Message::Consensus(ConsensusMessage::Proposal(_)) => {
                vec![addressed.restrict_to(context.coalition.members)]
            }
            Message::Consensus(ConsensusMessage::Vote(proposal, _))
                if proposal.block.round > self.voted_round =>
            {
                self.voted_round = proposal.block.round;
                if self.variants.has_tag_of(proposal) {
                    self.send_votes(context, self.voted_round);
                }
                vec![addressed]
            }
            _ => vec![addressed],
        }
    }
}
