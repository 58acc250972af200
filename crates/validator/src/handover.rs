//! The proofs and messages of other epochs than the validator's own.

use std::{collections::BTreeMap, sync::Arc};

use pelham_types::{CommitteeProof, MemberSet, Network, ValidatorIndex, frame::Message};

use crate::{certifier::Certifier, early_messages::EarlyMessages, outbox::Outbox, peers::Peers};

/// The least time between two publications of the proof.
const PROOF_INTERVAL_US: u64 = 1_000_000;

/// What a validator knows about epochs other than its own.
pub(crate) struct Handover {
    /// The proof of the current epoch, unless that is epoch 0.
    proof: Option<Arc<CommitteeProof>>,
    /// The peers that may be in an earlier epoch, and those for which `proof` is published. The
    /// mesh repeats it until they acknowledge it, and again after their restart.
    lagging_peers: MemberSet,
    notified_peers: MemberSet,
    next_publication_us: u64,
    /// A verified proof of a later epoch that the driver has not been given yet.
    next_proof: Option<Arc<CommitteeProof>>,
    has_ended: bool,
    /// The peers that have sent an invalid proof.
    faulty_peers: MemberSet,
    /// The peers that are in a later epoch, with its number, and their newest messages.
    later_epochs: BTreeMap<ValidatorIndex, u32>,
    later_messages: EarlyMessages,
}

impl Handover {
    pub fn new(proof: Option<Arc<CommitteeProof>>, network: &Network) -> Self {
        Self {
            proof,
            lagging_peers: MemberSet::default(),
            notified_peers: MemberSet::default(),
            next_publication_us: 0,
            next_proof: None,
            has_ended: false,
            faulty_peers: MemberSet::default(),
            later_epochs: BTreeMap::new(),
            later_messages: EarlyMessages::new(network),
        }
    }

    pub fn get_proof(&self) -> Option<&Arc<CommitteeProof>> {
        self.proof.as_ref()
    }

    /// Returns whether a proof of a later epoch is known.
    pub fn has_ended(&self) -> bool {
        self.has_ended
    }

    /// Sets the verified proof of a later epoch.
    pub fn set_next_proof(&mut self, proof: Arc<CommitteeProof>) {
        (self.next_proof, self.has_ended) = (Some(proof), true);
    }

    /// Handles a `message` of the epoch `number`, which is not that of `network`.
    pub fn handle_other_epoch(
        &mut self,
        network: &Network,
        certifier: &Certifier,
        peer: ValidatorIndex,
        number: u32,
        message: Message,
    ) {
        if number < network.epoch.get_number() {
            self.lagging_peers.insert(peer);
        } else if let Message::Committee(proof) = message {
            self.handle_proof(network, certifier, peer, proof);
        } else if self.later_epochs.get(&peer).is_none_or(|latest| number >= *latest) {
            if self.later_epochs.insert(peer, number) != Some(number) {
                self.later_messages.take_messages(peer);
            }
            self.later_messages.push_message(peer, message);
        }
    }

    pub fn handle_proof(
        &mut self,
        network: &Network,
        certifier: &Certifier,
        peer: ValidatorIndex,
        proof: Arc<CommitteeProof>,
    ) {
        let next_number = self.next_proof.as_ref().map(|next| next.get_epoch_number());
        if proof.get_epoch_number() <= next_number.unwrap_or(network.epoch.get_number())
            || self.faulty_peers.contains(peer)
        {
            return;
        }
        match proof.verify_commitment(&network.id) {
            Ok(certified) if certifier.verify_certificate(&certified) => self.set_next_proof(proof),
            _ => _ = self.faulty_peers.insert(peer),
        }
    }

    /// Sends the current proof to lagging peers.
    pub fn publish_proof(&mut self, now_us: u64, outbox: &mut Outbox) {
        let recipients = self.lagging_peers.subtract(&self.notified_peers);
        if let Some(proof) = &self.proof
            && !recipients.is_empty()
            && now_us >= self.next_publication_us
        {
            outbox.push_shared(recipients, vec![Message::Committee(proof.clone())]);
            self.notified_peers = self.lagging_peers;
            self.next_publication_us = now_us + PROOF_INTERVAL_US;
        }
    }

    /// Returns the proof of a later epoch, once.
    pub fn take_next_proof(&mut self) -> Option<Arc<CommitteeProof>> {
        self.next_proof.take()
    }

    /// Starts the epoch of `proof`, which any of `peers` may lack. Returns the messages of that epoch
    /// that have already arrived, except from the validator indexes whose owner has `changed`.
    pub fn enter_epoch(
        &mut self,
        proof: Arc<CommitteeProof>,
        network: &Network,
        peers: &Peers,
        changed: MemberSet,
    ) -> Vec<(ValidatorIndex, Message)> {
        let number = proof.get_epoch_number();
        let next = Self { lagging_peers: peers.all, ..Self::new(Some(proof), network) };
        let Self { mut later_epochs, mut later_messages, .. } = std::mem::replace(self, next);
        later_epochs.retain(|peer, later| *later == number && !changed.contains(*peer));
        let take_messages = |peer| {
            later_messages.take_messages(peer).into_iter().map(move |message| (peer, message))
        };
        later_epochs.into_keys().flat_map(take_messages).collect()
    }
}
