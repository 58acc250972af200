//! Votes at once for a block that no honest validator can accept.
//!
//! The votes make honest validators see q voters, and start their stall timeout, while the votes of
//! slow honest validators are still in flight.

use pelham_types::{
    Block, Digest,
    frame::{ConsensusMessage, Message},
};

use super::{AddressedMessage, Behavior, Context};

pub(crate) struct DecoyVote;

impl Behavior for DecoyVote {
    fn rewrite_message(
        &mut self,
        context: &mut Context,
        addressed: AddressedMessage,
    ) -> Vec<AddressedMessage> {
        let Message::Consensus(ConsensusMessage::Proposal(original)) = &addressed.message else {
            return vec![addressed];
        };
        let block = Block { batches_digest: Digest::ZERO, ..original.block.clone() };
        let decoy = context.coalition.sign_variants(original, [block]).remove(0);
        let messages =
            [ConsensusMessage::Proposal(decoy.clone()), context.coalition.build_vote(decoy)];
        let build_message = |message| AddressedMessage {
            recipients: addressed.recipients,
            message: Message::Consensus(message),
        };
        messages.map(build_message).into()
    }
}
