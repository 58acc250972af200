//! Votes in every round, but only once it has ended. Peers then count the member as a recent voter,
//! and send it the summaries that a victim needs.

use pelham_types::frame::{ConsensusMessage, Message};

use super::{AddressedMessage, Behavior, Context};

#[derive(Default)]
pub(crate) struct LateVotes {
    held_vote: Option<AddressedMessage>,
}

impl Behavior for LateVotes {
    fn rewrite_message(
        &mut self,
        context: &mut Context,
        addressed: AddressedMessage,
    ) -> Vec<AddressedMessage> {
        if let Message::Consensus(ConsensusMessage::Vote(..)) = addressed.message
            && let Some(previous) = self.held_vote.replace(addressed.clone())
            && get_round(&previous) < get_round(&addressed)
        {
            context.send_after(0, previous);
        }
        vec![addressed]
    }
}

fn get_round(addressed: &AddressedMessage) -> Option<u64> {
    addressed.message.get_cast_vote().map(|vote| vote.block.round)
}
