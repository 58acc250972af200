//! Votes only toward a group of honest validators, which therefore enters each round first.
//!
//! The group's proposals and the coalition's votes are q - k, so it may end its collection before
//! the other validators' proposals arrive.

use std::sync::Arc;

use pelham_types::{
    MemberSet, Proposal, ValidatorIndex,
    frame::{ConsensusMessage, Message},
};

use super::{AddressedMessage, Behavior, Context};
use crate::Coalition;

#[derive(Default)]
pub(crate) struct SelectiveVotes {
    /// The group's lowest proposal of the highest round, and whether it still needs a vote.
    lowest: Option<(Arc<Proposal>, bool)>,
}

/// Returns q - f honest validators, and as many more as the attacker silences among them on average.
fn choose_group(coalition: &Coalition) -> MemberSet {
    let bounds = coalition.network.bounds;
    let honest = coalition.shuffle_honest(&mut coalition.create_shared_rng("early-group", 0));
    let count = bounds.quorum - bounds.byzantine_count + bounds.silenced_count * 4 / 5;
    honest.into_iter().take(count).collect()
}

impl Behavior for SelectiveVotes {
    fn observe_message(&mut self, coalition: &Coalition, peer: ValidatorIndex, message: &Message) {
        let get_key = |x: &Proposal| (std::cmp::Reverse(x.block.round), x.block.tag.get_rank());
        if let Message::Consensus(ConsensusMessage::Proposal(proposal)) = message
            && self.lowest.as_ref().is_none_or(|(lowest, _)| get_key(proposal) < get_key(lowest))
            && choose_group(coalition).contains(peer)
        {
            self.lowest = Some((proposal.clone(), true));
        }
    }

    fn prepare_poll(&mut self, context: &mut Context) {
        if let Some((proposal, is_due)) = &mut self.lowest
            && std::mem::take(is_due)
        {
            let message = Message::Consensus(context.coalition.build_vote(proposal.clone()));
            let recipients = choose_group(context.coalition);
            context.send_after(0, AddressedMessage { recipients, message });
        }
    }
}
