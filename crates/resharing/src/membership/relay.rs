//! Carries the steps of a resharing over the mesh, on which every packet counts.
//!
//! The operator and the recipient sign their envelopes, so a relay can only withhold or repeat them.

use std::collections::BTreeMap;

use pelham_crypto::signature::PublicKey;
use pelham_types::{
    Digest, MemberSet, ValidatorIndex,
    frame::{Message, Relayed},
};
use pelham_validator::Transmission;

use super::{Membership, Responder};
use crate::{
    Response,
    envelope::{CompactStep, EnvelopeContext},
};

#[derive(Default)]
pub(super) struct RelayState {
    /// The latest forwarded request for each recipient.
    forwarded: BTreeMap<ValidatorIndex, (Digest, Responder)>,
    /// The latest unpublished request and response for each peer.
    outbox: BTreeMap<(ValidatorIndex, bool), Relayed>,
    /// The latest response, because several relays deliver the same request.
    last_response: Option<Relayed>,
}

impl Membership {
    /// Returns the messages to publish on the mesh.
    pub fn take_transmissions(&self) -> impl Iterator<Item = Transmission> + use<> {
        std::mem::take(&mut self.relay.lock().outbox).into_values().map(|relayed| Transmission {
            recipients: MemberSet::from_iter([relayed.recipient]),
            shared: vec![Message::Relayed(relayed.into())],
            direct: Vec::new(),
        })
    }

    pub(super) fn forward_request(&self, request: Relayed, responder: Responder) {
        let (mut state, recipient) = (self.relay.lock(), request.recipient);
        let is_peer = self.get_network().epoch.validator_set.get_validator(recipient).is_some();
        if is_peer && recipient != self.own_index && self.running_key.get().is_some() {
            state.forwarded.insert(recipient, (request.request_id, responder));
            state.outbox.insert((recipient, false), request);
        }
    }

    /// Handles a [`Message::Relayed`] from `peer`, at the cost of [`Self::handle_request`].
    pub fn handle_relayed(
        &self,
        peer: ValidatorIndex,
        relayed: Relayed,
        is_operator: impl Fn(PublicKey) -> bool,
    ) {
        if relayed.is_response {
            let mut state = self.relay.lock();
            if state.forwarded.get(&peer).is_some_and(|(id, _)| *id == relayed.request_id)
                && let Some((_, responder)) = state.forwarded.remove(&peer)
            {
                responder(Response::Relayed(relayed.envelope));
            }
            return;
        }
        let epoch_number = self.get_epoch_number();
        let cached = self.relay.lock().last_response.clone();
        let cached = cached.filter(|response| response.request_id == relayed.request_id);
        let Some(response) = cached.or_else(|| self.answer_relayed(&relayed, is_operator)) else {
            return;
        };
        let mut state = self.relay.lock();
        // A later epoch may have no validator at the index `peer`.
        if self.get_epoch_number() == epoch_number
            && self.get_network().epoch.validator_set.get_validator(peer).is_some()
        {
            state.outbox.insert((peer, true), Relayed { recipient: peer, ..response.clone() });
            state.last_response = Some(response);
        }
    }

    fn answer_relayed(
        &self,
        request: &Relayed,
        is_operator: impl Fn(PublicKey) -> bool,
    ) -> Option<Relayed> {
        let (network_id, request_id) = (self.setup.genesis_network.id, request.request_id);
        let context = EnvelopeContext { network_id, request_id, recipient: Some(self.own_index) };
        let (signer, compact) =
            context.open_envelope::<CompactStep>(&request.envelope, is_operator)?;
        let (proof, step) = compact.expand_step(self.get_network().epoch.clone());
        let response = self.take_resharing_step(signer, proof, step).ok()??;
        let envelope = EnvelopeContext { recipient: None, ..context }
            .seal_envelope(&self.get_identity(), &response);
        Some(Relayed { is_response: true, envelope, ..*request })
    }
}
