//! Sends two batches under one name, and ACKs and READYs for digests that nobody has.

use std::sync::Arc;

use pelham_types::{
    MemberSet,
    frame::{AvailabilityMessage, Message},
};
use rand::Rng;

use super::{AddressedMessage, Behavior, Context};

pub(crate) struct ConflictingData;

impl Behavior for ConflictingData {
    fn rewrite_message(
        &mut self,
        context: &mut Context,
        addressed: AddressedMessage,
    ) -> Vec<AddressedMessage> {
        let coalition = context.coalition;
        let mut conflicting = addressed.message.clone();
        let round = match &mut conflicting {
            Message::Availability(AvailabilityMessage::Batch(batch, chunks)) => {
                let batch = Arc::make_mut(batch);
                batch.bundles.extend(batch.bundles.first().cloned());
                chunks.extend(chunks.first().cloned());
                batch.clock.iter_mut().for_each(|clock| clock.unix_ms += 1);
                batch.name.round
            }
            Message::Availability(
                AvailabilityMessage::Acks { round, digests }
                | AvailabilityMessage::Readies { round, digests, .. },
            ) => {
                let digest = pelham_crypto::hash_value("conflicting-digest", round);
                *digests = coalition
                    .network
                    .bounds
                    .iter_members()
                    .map(|author| (author, digest))
                    .collect();
                *round
            }
            _ => return vec![addressed],
        };
        let rng = &mut coalition.create_shared_rng("conflicting-data", round);
        let honest = coalition.shuffle_honest(rng);
        let misled: MemberSet =
            honest[..rng.random_range(0..=honest.len() / 2)].iter().copied().collect();
        let conflicting = AddressedMessage {
            recipients: addressed.recipients.intersect(&misled),
            message: conflicting,
        };
        vec![conflicting, addressed]
    }
}
