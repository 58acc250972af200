//! Makes batches available while as few honest validators as possible hold them.

use pelham_availability::Thresholds;
use pelham_types::{
    MemberSet, Round,
    frame::{AvailabilityMessage, Message},
};
use rand::Rng;

use super::{AddressedMessage, Behavior, Context};
use crate::Coalition;

#[derive(Default)]
pub(crate) struct Withhold {
    /// The recipients of the latest round's batch.
    holders: (Round, MemberSet),
}

/// Returns the coalition and just enough honest validators for q - k ACKs, if k of them are silenced.
fn choose_holders(coalition: &Coalition, round: Round) -> MemberSet {
    let bounds = coalition.network.bounds;
    let honest = coalition.shuffle_honest(&mut coalition.create_shared_rng("holders", round));
    let honest_count = Thresholds::new(&coalition.network).ack_count - coalition.members.len()
        + bounds.silenced_count * 4 / 5;
    honest.into_iter().take(honest_count).chain(coalition.members.iter()).collect()
}

impl Behavior for Withhold {
    fn rewrite_message(
        &mut self,
        context: &mut Context,
        addressed: AddressedMessage,
    ) -> Vec<AddressedMessage> {
        let coalition = context.coalition;
        match &addressed.message {
            Message::Availability(AvailabilityMessage::Batch(batch, _)) => {
                if self.holders.0 != batch.name.round {
                    self.holders = (batch.name.round, choose_holders(coalition, batch.name.round));
                }
                vec![addressed.restrict_to(self.holders.1)]
            }
            Message::Availability(AvailabilityMessage::Readies { round, .. }) => {
                let rng = &mut coalition.create_shared_rng("selective-ready", *round);
                let honest = coalition.shuffle_honest(rng);
                vec![addressed.restrict_to(
                    honest[..rng.random_range(0..honest.len())].iter().copied().collect(),
                )]
            }
            _ => vec![addressed],
        }
    }
}
