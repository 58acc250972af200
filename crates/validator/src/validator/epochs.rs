//! Ends an epoch at its boundary, and starts the next.
//!
//! Execution lags agreement, so the old committee goes on past the boundary. Those blocks are
//! *void*: the executor skips them, so they get no header and no certificate. A validator leaves
//! the old epoch only with a [`CommitteeProof`], which it passes on to the peers that lack one.

use std::sync::Arc;

use pelham_availability::Availability;
use pelham_execution::ExecutionTask;
use pelham_types::{CommitteeProof, Evidence, Height, frame::Message, wire};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha12Rng;

use super::Validator;
use crate::{
    EpochSetup, certifier::Certifier, early_messages::EarlyMessages, outbox::Outbox, peers::Peers,
};

/// The time after which the store is asked again for a proof whose certificate it is recording.
const STORE_POLL_INTERVAL_US: u64 = 1000;

impl Validator {
    /// Returns the height of this epoch's last block, once that has been executed.
    pub(super) fn get_boundary_height(&self) -> Option<Height> {
        self.execution.has_executed_boundary.then_some(self.execution.executed_height)
    }

    fn is_boundary_certified(&self) -> bool {
        self.get_boundary_height().is_some_and(|height| {
            self.certifier.get_certified_height() >= height
                || self.execution.store.get_certified_height() >= height
        })
    }

    /// Returns when to look for the proof, if the executor is about to record its certificate.
    pub(super) fn get_handover_timer_us(&self, now_us: u64) -> Option<u64> {
        (!self.handover.has_ended() && self.is_boundary_certified())
            .then_some(now_us + STORE_POLL_INTERVAL_US)
    }

    /// Sends the current proof to lagging peers. Returns that of a later epoch, once.
    pub(super) fn poll_handover(
        &mut self,
        now_us: u64,
        outbox: &mut Outbox,
    ) -> Option<Arc<CommitteeProof>> {
        // A store that starts with a snapshot cannot prove that height. Peers then send the proof.
        if self.get_handover_timer_us(now_us).is_some()
            && let Ok(Some(certified)) = self.execution.store.get_certified_configuration()
        {
            self.handover.set_next_proof(CommitteeProof::from_configuration(certified));
        }
        self.handover.publish_proof(now_us, outbox);
        let proof = self.handover.take_next_proof()?;
        // These links are about to close.
        let (next_set, peers) = (&proof.committee.epoch.validator_set, self.peers.all);
        let leaving = next_set.list_changed_indexes(&self.network.epoch.validator_set);
        let recipients =
            if leaving.contains(self.own_index) { peers } else { leaving.intersect(&peers) };
        outbox.push_shared(recipients, vec![Message::Committee(proof.clone())]);
        Some(proof)
    }

    /// Replaces all that belongs to the old committee. The chain up to its boundary stays.
    pub(super) fn enter_epoch(&mut self, now_us: u64, setup: EpochSetup) {
        let EpochSetup { network, cryptography, proof } = setup;
        let (bounds, number) = (network.bounds, network.epoch.get_number());
        let boundary = network.epoch.boundaries[self.network.epoch.get_number() as usize];
        let changed =
            network.epoch.validator_set.list_changed_indexes(&self.network.epoch.validator_set);
        self.execution.enter_epoch(number, boundary.round);
        self.bundle_queue.requeue_void_bundles(boundary.round);
        self.tasks.push(ExecutionTask::EnterEpoch(number));
        self.consensus.enter_epoch(now_us, network.clone(), cryptography.clone());
        self.consensus.get_chain_mut().drop_void_blocks(boundary);
        self.availability = Availability::new(network.clone(), self.own_index);
        self.batches.cancel_verification();
        self.certifier = Certifier::new(network.clone(), self.own_index, cryptography);
        self.statements.enter_epoch(network.clone());
        self.restart.enter_epoch(bounds.quorum, self.sampling_rng.random(), boundary.round);
        if number > self.network.epoch.get_number() + 1 {
            self.restart.record_skipped_epoch(network.get_first_notarization().block.round + 1);
        }
        let rng = ChaCha12Rng::from_rng(&mut self.sampling_rng);
        self.fetcher.replace_peers(bounds, rng);
        self.early_messages = EarlyMessages::new(&network);
        self.peers = Peers::new(&network, self.own_index, self.peers.links);
        self.queries = Default::default();
        self.pace.enter_epoch();
        self.step_interval.enter_epoch(bounds.validator_count);
        self.ready_height = self.ready_height.filter(|height| *height <= boundary.round);
        self.network = network;
        let messages = self.handover.enter_epoch(proof, &self.network, &self.peers, changed);
        self.log_epoch_start();
        self.adopt_proof();
        if self.restart.is_signing() {
            self.start_signing(self.restart.get_state().get_first_open_round());
        }
        for (peer, message) in messages {
            self.handle_message(now_us, peer, message);
        }
    }

    /// Returns the new evidence, with the proof that lets it verify against the genesis.
    pub(super) fn take_evidence(&mut self) -> Vec<Evidence> {
        let mut evidence = self.statements.take_evidence();
        if let Some(proof) = self.handover.get_proof() {
            evidence.iter_mut().for_each(|evidence| evidence.epoch_proof = wire::to_bytes(proof));
        }
        evidence
    }

    /// Marks where the current epoch's records start in both logs.
    pub(super) fn log_epoch_start(&mut self) {
        self.batches.log.start_epoch(self.network.epoch.get_number());
        self.append_summary();
    }

    /// Takes the certificate of the current epoch's proof, which finalizes the boundary.
    pub(super) fn adopt_proof(&mut self) {
        let proof = self.handover.get_proof();
        if let Some(Ok(certified)) = proof.map(|proof| proof.proof.follow_chain(&self.network.id)) {
            self.certifier.add_claim(self.own_index, certified);
        }
        self.follow_round();
    }
}
