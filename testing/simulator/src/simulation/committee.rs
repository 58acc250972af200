//! The operators' committee changes, and the processes' part in a handover.
//!
//! The model cryptography has no shares, so the resharing itself is not simulated.

use std::{collections::VecDeque, sync::Arc};

use pelham_crypto::{ring::RingSecretKey, signature::SigningKey};
use pelham_execution::Store;
use pelham_faultfs::MemoryFileSystem;
use pelham_types::{
    Activation, CommitteeProof, Epoch, MemberSet, Network, Operation, Plan, RosterChange, Seat,
    SeatAddresses, TimingPolicy, ValidatorIndex, ValidatorKeys, frame::Message,
};
use pelham_validator::{
    EpochSetup, Input, Links, StartMode, create_first_log, read_committee_proof,
    save_committee_proof, transport,
};
use rand::Rng;

use super::{Event, Simulation};
use crate::{CommitteeChange, Fault, Violation, machine::Machine};

/// The progress of a scenario's committee changes.
#[derive(Default)]
pub(super) struct CommitteeChanges {
    /// The first is in progress.
    pub remaining: VecDeque<CommitteeChange>,
    /// The number of its operations that have been submitted.
    operation_count: usize,
    new_keys: Option<ValidatorKeys>,
    pub newest_proof: Option<Arc<CommitteeProof>>,
}

impl Simulation {
    /// Submits the next operation, once an honest validator's `store` has executed the previous one.
    pub(super) fn advance_committee_change(&mut self, store: &Store) {
        let (changes, committee) = (&self.committee, &store.get_configuration().committee);
        let number = changes.newest_proof.as_ref().map_or(0, |proof| proof.get_epoch_number());
        let is_due = |change: &&CommitteeChange| {
            change.at_us <= self.now_us && committee.epoch.get_number() == number
        };
        let Some(change) = changes.remaining.front().filter(is_due).cloned() else { return };
        let operation = match (changes.operation_count, &committee.plan) {
            (0, _) => Operation::PlanCommittee(self.plan_change(&change, &committee.epoch)),
            (1, Some(plan)) => {
                for (delay_us, fault) in change.faults {
                    self.schedule_event(self.now_us + delay_us, Event::Fault(fault));
                }
                Operation::ActivateCommittee(self.build_activation(plan, number + 1))
            }
            _ => return,
        };
        self.committee.operation_count += 1;
        self.workload.add_operation(&mut self.rng, operation);
    }

    fn plan_change(&mut self, change: &CommitteeChange, epoch: &Epoch) -> RosterChange {
        let rng = &mut self.rng;
        let (identity, ring) = (SigningKey::generate(rng), RingSecretKey::generate(rng));
        let addresses =
            SeatAddresses { mesh_address: "new:1".into(), service_address: "new:2".into() };
        let seat = Seat::new("New".into(), Some(addresses), (&identity, &ring), rng);
        let keys = ValidatorKeys {
            index: change.index,
            identity,
            ring,
            share: self.keys[usize::from(change.index) % self.keys.len()].share.clone(),
        };
        self.committee.new_keys = (!change.is_removal).then_some(keys);
        RosterChange {
            epoch_number: epoch.get_number() + 1,
            seats: vec![(change.index, (!change.is_removal).then_some(seat.into()))],
            byzantine_count: epoch.roster.byzantine_count,
            silenced_count: epoch.roster.silenced_count,
        }
    }

    fn build_activation(&self, plan: &Plan, epoch_number: u32) -> Activation {
        let Network { id, committee, epoch, .. } = &*self.network;
        let seed_message = Epoch::get_seed_message(id, epoch_number, &plan.roster);
        let shares =
            Vec::from_iter(self.keys.iter().map(|it| (it.index, it.share.sign(&seed_message))));
        let election_seed =
            committee.combine_shares(&seed_message, &shares).expect("the genesis shares are valid");
        let share_keys = vec![epoch.share_keys[0]; plan.roster.seats.len()];
        let message = plan.get_confirmation_message(id, &share_keys);
        let confirm_share = |(index, _)| {
            let mut keys = self.committee.new_keys.iter().chain(&self.keys);
            Some((index, keys.find(|keys| keys.index == index)?.identity.sign(&message)))
        };
        let confirmations = plan.roster.iter_seats().filter_map(confirm_share).collect();
        Activation { epoch_number, share_keys, election_seed, confirmations }
    }

    fn build_network(&self, proof: &CommitteeProof) -> Arc<Network> {
        self.network.with_epoch(proof.committee.epoch.clone()).expect("the epoch is valid").into()
    }

    pub(super) fn has_seat(&self, network: &Network, index: ValidatorIndex) -> bool {
        let (seat, keys) =
            (network.epoch.roster.get_seat(index), self.keys.get(usize::from(index)));
        seat.zip(keys)
            .is_some_and(|(seat, keys)| seat.validator_key == keys.identity.get_public_key())
    }

    /// Returns whether validator `index` has a link to the machine that now has the index `peer`.
    pub(super) fn knows_peer(&self, index: ValidatorIndex, peer: ValidatorIndex) -> bool {
        self.committee.newest_proof.is_none()
            || self.get_process(index).is_none_or(|process| self.has_seat(&process.network, peer))
    }

    /// Returns the Byzantine validators of the epoch that validator `index` is in.
    pub(super) fn list_byzantine_peers(&self, index: ValidatorIndex) -> MemberSet {
        let replaced = self.scenario.get_byzantine().subtract(&self.byzantine).iter();
        replaced
            .filter(|peer| !self.knows_peer(index, *peer))
            .chain(self.byzantine.iter())
            .collect()
    }

    /// Returns the network in the epoch of validator `index`'s disk. A validator that has no seat in
    /// that epoch first gets the newest proof, as a real one does from its peers.
    pub(super) fn load_network(&self, index: ValidatorIndex) -> Arc<Network> {
        let Some(newest) = &self.committee.newest_proof else { return self.network.clone() };
        let file_system = &*self.machines[usize::from(index)].file_system;
        let proof = read_committee_proof(file_system).expect("no disk fails in a handover");
        match proof {
            Some(proof) => self.build_network(&proof),
            None if self.has_seat(&self.network, index) => self.network.clone(),
            None => {
                save_committee_proof(file_system, newest).expect("no disk fails in a handover");
                self.build_network(newest)
            }
        }
    }

    /// Moves validator `index` to the epoch of `proof`, or stops it if it has no seat there.
    pub(super) fn enter_epoch(
        &mut self,
        index: ValidatorIndex,
        proof: Arc<CommitteeProof>,
    ) -> Result<(), Violation> {
        let network = self.build_network(&proof);
        let has_seat = self.has_seat(&network, index);
        if self
            .committee
            .newest_proof
            .as_ref()
            .is_none_or(|it| it.get_epoch_number() < proof.get_epoch_number())
        {
            self.committee.newest_proof = Some(proof.clone());
            self.finish_change();
        }
        if !has_seat {
            self.get_machine(index).stop_process();
            self.announce_removal(proof);
            return Ok(());
        }
        if let Err(error) = save_committee_proof(&*self.get_machine(index).file_system, &proof) {
            return self.handle_error(index, error);
        }
        let timing = TimingPolicy::new(self.scenario.timing);
        let config = transport::build_endpoint_config(network.bounds, &timing, index);
        let cryptography = self.create_cryptography(&network, index);
        let Some(process) = &mut self.get_machine(index).process else { return Ok(()) };
        let changed = network.epoch.roster.list_changed_seats(&process.network.epoch.roster);
        process
            .socket
            .endpoint
            .replace_peers(config, |peer| changed.contains(peer as ValidatorIndex));
        (process.network, process.socket.links) = (network.clone(), Links::default());
        self.deliver_input(index, Input::EnterEpoch(EpochSetup { network, cryptography, proof }));
        Ok(())
    }

    /// Presents `proof` to the running validators, until f + 1 get it.
    pub(super) fn announce_removal(&mut self, proof: Arc<CommitteeProof>) {
        let roster = &proof.committee.epoch.roster;
        let peers = roster.iter_seats().map(|(peer, _)| peer);
        let peers = MemberSet::from_iter(peers.filter(|peer| self.get_process(*peer).is_some()));
        for peer in peers.iter() {
            let message = Message::Committee(proof.clone());
            self.deliver_input(peer, Input::OtherEpoch(peer, u32::MAX, message));
        }
        if peers.len() <= roster.byzantine_count.into() {
            self.schedule_event(self.now_us + 500_000, Event::AnnounceRemoval(proof));
        }
    }

    /// Installs the machine of a new validator, which starts once its predecessor's packets are gone.
    fn finish_change(&mut self) {
        let Some(CommitteeChange { index, .. }) = self.committee.remaining.pop_front() else {
            return;
        };
        self.committee.operation_count = 0;
        let Some(keys) = self.committee.new_keys.take() else { return self.honest.remove(index) };
        let mut machine = Machine::new(MemoryFileSystem::new(self.rng.random()));
        create_first_log(machine.file_system.clone(), self.network.id, index)
            .expect("a new disk has no fault");
        machine.start_mode = StartMode::AttestCurrent;
        match self.machines.get_mut(usize::from(index)) {
            Some(previous) => {
                *previous = Machine { incarnation: previous.incarnation, ..machine };
                self.keys[usize::from(index)] = keys;
            }
            None => {
                self.machines.push(machine);
                self.keys.push(keys);
            }
        }
        self.byzantine.remove(index);
        self.honest.insert(index);
        let at_us = self.now_us + self.rng.random_range(100_000..600_000);
        self.schedule_event(at_us, Event::Fault(Fault::Start(MemberSet::from_iter([index]))));
    }
}
