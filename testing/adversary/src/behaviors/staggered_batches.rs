//! Spreads the coalition's batches over the round, so that some batch is always unsynced when a first
//! vote is due.

use pelham_types::frame::{AvailabilityMessage, Message};

use super::{AddressedMessage, Behavior, Context};

pub(crate) struct StaggeredBatches;

impl Behavior for StaggeredBatches {
    fn rewrite_message(
        &mut self,
        context: &mut Context,
        addressed: AddressedMessage,
    ) -> Vec<AddressedMessage> {
        let Message::Availability(AvailabilityMessage::Batch(..)) = addressed.message else {
            return vec![addressed];
        };
        let coalition = context.coalition;
        let position = coalition.members.iter().take_while(|it| *it != coalition.own_index).count();
        let round_us = 1000 * coalition.network.genesis.timing.get_round_ms();
        context.send_after(round_us * position as u64 / coalition.members.len() as u64, addressed);
        Vec::new()
    }
}
