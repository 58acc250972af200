//! Gives a second block f + 1 votes in every round, with the vote of one impaired honest validator.
//!
//! An impaired validator counts toward k: some of its links are cut.
//! It follows the protocol, and votes for a block other than the one with the lowest tag. The
//! coalition adds f votes, so the recipients adopt that block and send no finalize vote.

use std::{collections::BTreeMap, sync::Arc};

use pelham_types::{
    Block, Digest, MemberSet, Proposal, Round, ValidatorIndex,
    frame::{ConsensusMessage, Message},
};

use super::{AddressedMessage, Behavior, Context};
use crate::Coalition;

/// The coalition votes for the honest blocks with about this many lowest tags, except the lowest.
const CANDIDATE_TAG_COUNT: usize = 8;

#[derive(Default)]
pub(crate) struct SecondBlock {
    supports_impaired: bool,
    round: Round,
    /// The honest proposals of `round` by rank, with whether this member has voted.
    proposals: BTreeMap<Digest, (Arc<Proposal>, bool)>,
}

impl SecondBlock {
    /// Also votes toward the impaired validators, which makes the coalition a spare voter for them.
    pub fn with_impaired_support() -> Self {
        Self { supports_impaired: true, ..Self::default() }
    }
}

/// Returns q - f - k - 1 honest validators: too few to notarize the second block in one step.
fn choose_recipients(coalition: &Coalition) -> MemberSet {
    let bounds = coalition.network.bounds;
    let honest = bounds.iter_members().rev().filter(|index| !coalition.members.contains(*index));
    honest.take(bounds.quorum - bounds.get_fault_count() - 1).collect()
}

impl Behavior for SecondBlock {
    fn observe_message(&mut self, coalition: &Coalition, peer: ValidatorIndex, message: &Message) {
        let Message::Consensus(ConsensusMessage::Proposal(proposal)) = message else { return };
        if coalition.members.contains(peer) || proposal.block.round < self.round {
            return;
        }
        if proposal.block.round > std::mem::replace(&mut self.round, proposal.block.round) {
            self.proposals.clear();
        }
        let rank = proposal.block.tag.get_rank();
        self.proposals.entry(rank).or_insert((proposal.clone(), false));
    }

    fn prepare_poll(&mut self, context: &mut Context) {
        let coalition = context.coalition;
        for (index, (proposal, has_voted)) in self.proposals.values_mut().enumerate() {
            let block = &proposal.block;
            let is_candidate = !coalition.partially_cut.is_empty()
                && coalition.has_low_rank(block, CANDIDATE_TAG_COUNT);
            if index > 0 && is_candidate && !std::mem::replace(has_voted, true) {
                let message = Message::Consensus(coalition.build_vote(proposal.clone()));
                context.send_after(
                    0,
                    AddressedMessage { recipients: choose_recipients(coalition), message },
                );
            }
        }
    }

    /// Gives the impaired validators q proposals and q votes, so that they are never late.
    fn rewrite_message(
        &mut self,
        context: &mut Context,
        addressed: AddressedMessage,
    ) -> Vec<AddressedMessage> {
        let coalition = context.coalition;
        let recipients = addressed.recipients.intersect(&coalition.partially_cut);
        let message = match &addressed.message {
            _ if recipients.is_empty() || !self.supports_impaired => None,
            Message::Consensus(ConsensusMessage::Proposal(proposal)) => {
                let mut proposal = proposal.clone();
                if coalition.has_low_rank(&proposal.block, 2 * CANDIDATE_TAG_COUNT) {
                    // No validator may vote for this block.
                    let block = Block { batches_digest: Digest::ZERO, ..proposal.block.clone() };
                    proposal = coalition.sign_variants(&proposal, [block]).remove(0);
                }
                Some(Message::Consensus(ConsensusMessage::Proposal(proposal)))
            }
            Message::Consensus(ConsensusMessage::Vote(..)) => Some(addressed.message.clone()),
            _ => None,
        };
        if let Some(message) = message {
            context.send_after(0, AddressedMessage { recipients, message });
        }
        vec![addressed]
    }
}
