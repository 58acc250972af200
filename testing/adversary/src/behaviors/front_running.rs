//! Seals copies of honest batches under an earlier round's name, so that a block executes them first.
//!
//! f chunks reconstruct any bundle. Members do not exchange theirs, so only bundles without payloads
//! are copied.

use std::sync::Arc;

use pelham_types::{
    Batch, BatchName, Bundle, Round, ValidatorIndex,
    frame::{AvailabilityMessage, Message},
};

use super::{AddressedMessage, Behavior, Context};
use crate::Coalition;

/// The time for which a member waits for further batches of a round.
const COLLECTION_US: u64 = 8000;

#[derive(Default)]
pub(crate) struct FrontRunning {
    bundles: Vec<Bundle>,
    /// The highest round of a copied batch.
    copied_round: Round,
    authored_round: Round,
    due_us: Option<u64>,
}

impl Behavior for FrontRunning {
    fn observe_message(&mut self, coalition: &Coalition, peer: ValidatorIndex, message: &Message) {
        let Coalition { members, own_index, .. } = coalition;
        if let Message::Availability(AvailabilityMessage::Batch(batch, _)) = message
            && !members.contains(peer)
            && members.iter().nth(usize::from(peer) % members.len()) == Some(*own_index)
        {
            let bundles = batch.bundles.iter().filter(|bundle| bundle.get_payload_length() == 0);
            self.bundles.extend(bundles.cloned());
            self.copied_round = self.copied_round.max(batch.name.round);
        }
    }

    fn prepare_poll(&mut self, context: &mut Context) {
        let (now_us, Coalition { network, own_index, .. }) =
            (context.now.monotonic_us, context.coalition);
        if self.bundles.is_empty()
            || self.copied_round <= self.authored_round + 1
            || now_us < *self.due_us.get_or_insert(now_us + COLLECTION_US)
        {
            return;
        }
        (self.authored_round, self.due_us) = (self.copied_round - 1, None);
        let mut total_weight = 0;
        let is_within_limit = |bundle: &Bundle| {
            total_weight += bundle.get_weight();
            total_weight <= network.genesis.max_batch_weight
        };
        let bundles = self.bundles.drain(..).take_while(is_within_limit).collect();
        let name = BatchName { round: self.authored_round, author: *own_index };
        let (batch, chunks) =
            (Arc::new(Batch { name, clock: None, bundles }), network.erasure_code.encode(&[]));
        for peer in network.bounds.iter_members().filter(|peer| peer != own_index) {
            let chunks = vec![chunks.get_validator_chunk(peer); batch.bundles.len()];
            let message = Message::Availability(AvailabilityMessage::Batch(batch.clone(), chunks));
            context.send_after(0, AddressedMessage::for_peer(peer, message));
        }
    }

    fn rewrite_message(
        &mut self,
        _: &mut Context,
        addressed: AddressedMessage,
    ) -> Vec<AddressedMessage> {
        match addressed.message {
            Message::Availability(AvailabilityMessage::Batch(..)) => Vec::new(),
            _ => vec![addressed],
        }
    }
}
