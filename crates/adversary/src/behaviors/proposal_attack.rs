//! Attacks the rounds in which the coalition has the lowest tag.

use std::sync::Arc;

use pelham_types::{
    Block, FullBlock, MemberIndex, MemberSet, Proposal, Round,
    frame::{ConsensusMessage, Message},
};
use rand::{Rng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use super::{Behavior, Context, Parcel};
use crate::Coalition;

/// What the coalition does with its proposals in one round.
#[derive(Clone, Copy)]
pub(crate) enum ProposalTactic {
    /// Shows the proposal to some honest validators only, possibly just before they vote.
    ReleaseLate,
    /// Shows different blocks under one tag, and votes and finalizes for all of them selectively.
    Equivocate,
    /// Proposes no batches, with a timestamp in the past or in the future.
    Empty,
}

pub(crate) struct ProposalAttack {
    tactics: &'static [ProposalTactic],
    attacked_round: Round,
    /// The coalition's proposals with the lowest tag seen so far, in their round.
    lowest: Vec<Arc<Proposal>>,
}

impl ProposalAttack {
    pub fn new(tactics: &'static [ProposalTactic]) -> Self {
        Self { tactics, attacked_round: 0, lowest: Vec::new() }
    }

    fn attack_round(
        &mut self,
        context: &mut Context,
        original: &Arc<Proposal>,
        recipients: MemberSet,
    ) -> Vec<Parcel> {
        let coalition = context.coalition;
        let rng = &mut coalition.create_shared_rng("proposal-attack", original.block.round);
        let (tactic, honest) = (self.tactics.choose(rng).copied(), coalition.shuffle_honest(rng));
        let address = |proposal: &Arc<Proposal>, targets: &[MemberIndex]| Parcel {
            recipients: recipients.intersect(&targets.iter().copied().collect()),
            message: Message::Consensus(ConsensusMessage::Proposal(proposal.clone())),
        };
        match tactic {
            Some(ProposalTactic::ReleaseLate) => {
                let tick_us = coalition.network.genesis.timing.tick_ms * 1000;
                let delay_us = if rng.random() { 0 } else { rng.random_range(0..=tick_us) };
                context.send_after(
                    delay_us,
                    address(original, &honest[..rng.random_range(1..honest.len())]),
                );
                Vec::new()
            }
            Some(ProposalTactic::Equivocate) => {
                let shift_time = |offset_ms| Block {
                    timestamp_ms: original.block.timestamp_ms - offset_ms,
                    ..original.block.clone()
                };
                let variants =
                    coalition.sign_variants(original, (0..rng.random_range(2..=4)).map(shift_time));
                let groups = honest.chunks(honest.len().div_ceil(variants.len()));
                let mut parcels: Vec<_> = variants
                    .iter()
                    .zip(groups)
                    .map(|(variant, group)| address(variant, group))
                    .collect();
                for variant in &variants {
                    self.remember_proposal(variant);
                    parcels.push(address(variant, &Vec::from_iter(coalition.members.iter())));
                }
                parcels
            }
            Some(ProposalTactic::Empty) | None => {
                let empty = build_empty_block(coalition, &original.block, rng);
                coalition
                    .sign_variants(original, [empty])
                    .iter()
                    .map(|variant| address(variant, &honest))
                    .collect()
            }
        }
    }

    fn remember_proposal(&mut self, proposal: &Arc<Proposal>) {
        let get_order = |proposal: &Proposal| {
            (std::cmp::Reverse(proposal.block.round), proposal.block.tag.get_rank())
        };
        match self.lowest.first().map(|lowest| get_order(proposal).cmp(&get_order(lowest))) {
            Some(std::cmp::Ordering::Greater) => {}
            Some(std::cmp::Ordering::Equal) => self.lowest.push(proposal.clone()),
            _ => self.lowest = vec![proposal.clone()],
        }
    }

    /// Tells each group of honest validators that the coalition voted for, and finalized, another block.
    fn cast_conflicting_votes(&mut self, context: &mut Context, vote: &Proposal) {
        let coalition = context.coalition;
        let mut variants = std::mem::take(&mut self.lowest);
        variants.retain(|variant| variant.block.tag == vote.block.tag);
        let rng = &mut coalition.create_shared_rng("conflicting-votes", vote.block.round);
        let (mut honest, tick_us) =
            (coalition.shuffle_honest(rng), coalition.network.genesis.timing.tick_ms * 1000);
        for variant in variants {
            let recipients = honest.drain(..rng.random_range(0..=honest.len())).collect();
            let finalize =
                Message::Consensus(ConsensusMessage::Finalize(variant.block.compute_id()));
            context.send_after(
                0,
                Parcel { recipients, message: Message::Consensus(coalition.build_vote(variant)) },
            );
            context.send_after(3 * tick_us, Parcel { recipients, message: finalize });
        }
    }
}

fn build_empty_block(coalition: &Coalition, original: &Block, rng: &mut ChaCha8Rng) -> Block {
    // 5 s ahead is the limit of validity, so that voters disagree about it.
    let offset_ms = [-3_600_000, 0, 4000, 5500, 3_600_000].choose(rng).copied().unwrap_or(0);
    let timestamp_ms = original.timestamp_ms.saturating_add_signed(offset_ms);
    let member_count = coalition.network.bounds.validator_count;
    FullBlock::new(member_count, original.get_parent_id(), original.tag, timestamp_ms, Vec::new())
        .block
}

impl Behavior for ProposalAttack {
    fn observe_message(&mut self, coalition: &Coalition, peer: MemberIndex, message: &Message) {
        if let Message::Consensus(ConsensusMessage::Proposal(proposal)) = message
            && coalition.members.contains(peer)
        {
            self.remember_proposal(proposal);
        }
    }

    fn rewrite_parcel(&mut self, context: &mut Context, parcel: Parcel) -> Vec<Parcel> {
        match &parcel.message {
            Message::Consensus(ConsensusMessage::Proposal(proposal))
                if proposal.block.round > self.attacked_round =>
            {
                self.attacked_round = proposal.block.round;
                let mut parcels = self.attack_round(context, proposal, parcel.recipients);
                // Honest validators must learn the round before they read this frame's batch.
                let notarization =
                    ConsensusMessage::Notarization(proposal.get_parent_notarization());
                parcels.insert(
                    0,
                    Parcel {
                        recipients: parcel.recipients,
                        message: Message::Consensus(notarization),
                    },
                );
                parcels.push(parcel.restrict_to(context.coalition.members));
                parcels
            }
            Message::Consensus(ConsensusMessage::Proposal(_)) => {
                vec![parcel.restrict_to(context.coalition.members)]
            }
            Message::Consensus(ConsensusMessage::Vote(proposal, _)) => {
                self.cast_conflicting_votes(context, proposal);
                vec![parcel]
            }
            _ => vec![parcel],
        }
    }
}
