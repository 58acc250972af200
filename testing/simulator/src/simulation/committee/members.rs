//! Drives each machine's [`Membership`], as the runtime does.

use std::{convert::Infallible, sync::Arc};

use futures_util::{FutureExt, future::LocalBoxFuture};
use parking_lot::Mutex;
use pelham_resharing::{EpochKeys, Membership, MembershipError, MembershipSetup};
use pelham_types::{CommitteeProof, MemberSet, TimingPolicy, ValidatorIndex, frame::Message};
use pelham_validator::{EpochSetup, Input, Links, Transmission, transport};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::HostId;
use crate::{
    ChangeStep, Fault, Violation,
    cryptography::build_certificate,
    machine::Machine,
    simulation::{Event, Simulation},
};

/// The time in which a process starts with new keys.
const START_DELAY_US: u64 = 50_000;

/// The part of a process that runs even without a share.
pub(crate) struct Member {
    membership: Arc<Membership>,
    proof_exchange: LocalBoxFuture<'static, Infallible>,
    /// While it is pending, the frame thread is blocked.
    key_wait: Option<LocalBoxFuture<'static, Result<EpochKeys, MembershipError>>>,
}

impl Member {
    pub fn is_waiting(&self) -> bool {
        self.key_wait.is_some()
    }

    fn start_key_wait(&mut self) {
        let membership = self.membership.clone();
        self.key_wait = Some(async move { membership.wait_for_keys().await }.boxed_local());
    }
}

impl Machine {
    fn get_active_member(&mut self) -> Option<&mut Member> {
        self.member.as_mut().filter(|_| self.process.as_ref().is_none_or(|it| !it.is_paused()))
    }

    /// A process has no listener while it downloads a snapshot.
    pub(super) fn get_listening_membership(&mut self) -> Option<Arc<Membership>> {
        let is_listening = self.process.is_some() || self.download.is_none();
        self.get_active_member().filter(|_| is_listening).map(|member| member.membership.clone())
    }
}

impl Simulation {
    fn open_membership(&self, machine: &Machine) -> Result<Membership, MembershipError> {
        let seed = pelham_crypto::hash_value(
            "member",
            &(self.scenario.seed, self.event_count, machine.host),
        );
        Membership::open(MembershipSetup {
            genesis_network: self.network.clone(),
            key_store: machine.keys.clone(),
            file_system: machine.file_system.clone(),
            mirror: machine.mirror.clone(),
            transport: self.create_transport(Some(machine.host)),
            verify_certificate: |certified, network| {
                certified.certificate
                    == build_certificate(&certified.header.compute_digest(&network.id))
            },
            rng: Mutex::new(Box::new(ChaCha8Rng::from_seed(seed.0))),
        })
    }

    /// Returns the keys of validator `index`, which must have the share of its stored epoch.
    pub(crate) fn load_keys(&self, index: ValidatorIndex) -> EpochKeys {
        let machine = &self.machines[usize::from(index)];
        let keys = match &machine.member {
            Some(member) => member.membership.find_keys(),
            None => self.open_membership(machine).and_then(|membership| membership.find_keys()),
        };
        keys.ok().flatten().expect("the validator has its share")
    }

    /// Starts the membership of `host`, unless it is running. Returns whether it has its keys.
    pub(crate) fn start_member(&mut self, host: HostId) -> Result<bool, Violation> {
        let stopped = self.iter_all_machines().find(|it| it.host == host && it.member.is_none());
        match stopped.map(|machine| self.open_membership(machine)) {
            Some(Ok(membership)) => {
                let membership = Arc::new(membership);
                let shared = membership.clone();
                let proof_exchange = async move { shared.exchange_proofs().await }.boxed_local();
                self.get_host(host)
                    .member
                    .insert(Member { membership, proof_exchange, key_wait: None })
                    .start_key_wait();
                self.poll_key_wait(host)?;
            }
            Some(Err(error)) => self.handle_membership_error(host, error)?,
            None => {}
        }
        Ok(self.get_host(host).member.as_ref().is_some_and(|member| !member.is_waiting()))
    }

    pub(crate) fn poll_members(&mut self) -> Result<(), Violation> {
        for index in self.cut_off.targets.iter() {
            self.get_machine(index).cut_off_at_us = Some(self.now_us);
        }
        (0..self.iter_all_machines().count()).try_for_each(|host| self.poll_member(host))?;
        self.poll_coordinator();
        self.schedule_outbox();
        Ok(())
    }

    fn poll_member(&mut self, host: HostId) -> Result<(), Violation> {
        let machine = self.get_host(host);
        let round = machine.process.as_ref().map(|process| process.node.get_status().round);
        let is_downloading = round.is_none() && machine.download.is_some();
        let Some(member) = machine.get_active_member() else { return Ok(()) };
        let (membership, is_waiting) = (member.membership.clone(), member.is_waiting());
        round.filter(|_| !is_waiting).into_iter().for_each(|round| membership.record_round(round));
        (&mut member.proof_exchange).now_or_never();
        if is_downloading {
            return membership
                .check_download_epoch()
                .or_else(|error| self.handle_membership_error(host, error));
        }
        // A waiting validator adopts a proof by itself, unless a fault must interrupt that.
        if let Some(proof) = membership.get_presented_proof()
            && (!is_waiting
                || self.is_fault_armed(host, &[ChangeStep::ProofReceived, ChangeStep::ProofStored]))
        {
            self.adopt_proof(host, proof)?;
        }
        let has_new_keys = self.poll_key_wait(host)?;
        if let Some(index) = self.find_index(host).filter(|_| has_new_keys && round.is_none()) {
            self.schedule_start(index);
        }
        Ok(())
    }

    /// Moves validator `index` to the epoch of `proof`, as soon as it has that epoch's keys.
    pub(crate) fn start_handover(
        &mut self,
        index: ValidatorIndex,
        proof: Arc<CommitteeProof>,
    ) -> Result<(), Violation> {
        if proof.get_epoch_number() > self.get_newest_epoch_number() {
            self.committee.newest_proof = Some(proof.clone());
        }
        let host = self.get_machine(index).host;
        self.adopt_proof(host, proof)?;
        self.poll_key_wait(host).map(drop)
    }

    fn adopt_proof(&mut self, host: HostId, proof: Arc<CommitteeProof>) -> Result<(), Violation> {
        self.trigger_faults(host, ChangeStep::ProofReceived);
        let Some(member) = &mut self.get_host(host).member else { return Ok(()) };
        member.start_key_wait();
        if let Err(error) = member.membership.adopt_proof(proof) {
            return self.handle_membership_error(host, error);
        }
        self.trigger_faults(host, ChangeStep::ProofStored);
        Ok(())
    }

    /// Returns whether the wait has just ended with keys.
    fn poll_key_wait(&mut self, host: HostId) -> Result<bool, Violation> {
        let machine = self.get_host(host);
        let previous_number = machine.keys.lock().epoch_number;
        let result = machine.member.as_mut().and_then(|it| it.key_wait.as_mut()?.now_or_never());
        if machine.keys.lock().epoch_number > previous_number {
            self.trigger_faults(host, ChangeStep::KeysErased);
        }
        let Some((result, member)) = result.zip(self.get_host(host).member.as_mut()) else {
            return Ok(false);
        };
        member.key_wait = None;
        match result {
            Ok(keys) if self.find_index(host).is_some() => self.enter_epoch(keys),
            Ok(keys) if self.committee.joining_host == Some(host) => {
                self.replace_machine(keys.keys.index, host)
            }
            Ok(_) => {}
            Err(error) => return self.handle_membership_error(host, error).map(|()| false),
        }
        Ok(true)
    }

    fn handle_membership_error(
        &mut self,
        host: HostId,
        error: MembershipError,
    ) -> Result<(), Violation> {
        let index = self.get_host(host).keys.lock().index;
        if !error.is_restart_required() && !matches!(error, MembershipError::Removed(_)) {
            return self.handle_error(index, error);
        }
        self.get_host(host).stop_process();
        if error.is_restart_required() {
            self.schedule_start(index);
        }
        Ok(())
    }

    fn schedule_start(&mut self, index: ValidatorIndex) {
        let start = Fault::Start(MemberSet::from_iter([index]));
        self.schedule_event(self.now_us + START_DELAY_US, Event::Fault(start));
    }

    /// Gives the mesh of `index` to `host`. Its predecessor keeps only its membership running.
    fn replace_machine(&mut self, index: ValidatorIndex, host: HostId) {
        let standby = self.committee.standby_machines.iter_mut().find(|it| it.host == host);
        let standby = standby.expect("the successor is a standby machine");
        std::mem::swap(standby, &mut self.machines[usize::from(index)]);
        (standby.process, standby.download) = (None, None);
        self.machines[usize::from(index)].incarnation = standby.incarnation;
        self.byzantine.remove(index);
        self.schedule_start(index);
    }

    fn enter_epoch(&mut self, EpochKeys { network, proof, keys, .. }: EpochKeys) {
        let (index, timing) = (keys.index, TimingPolicy::new(self.scenario.timing));
        let config = transport::build_endpoint_config(network.bounds, &timing, index);
        let cryptography = self.create_cryptography(&network, index);
        let Some((process, proof)) = self.get_machine(index).process.as_mut().zip(proof) else {
            return;
        };
        let changed =
            network.epoch.validator_set.list_changed_indexes(&process.network.epoch.validator_set);
        let is_changed = |peer| changed.contains(ValidatorIndex::from_position(peer));
        process.socket.endpoint.replace_peers(config, is_changed);
        (process.network, process.socket.links) = (network.clone(), Links::default());
        process.socket.unread.retain(|(_, packet)| !changed.contains(packet.from));
        process.poll_at_us = u64::MAX;
        self.deliver_input(index, Input::EnterEpoch(EpochSetup { network, cryptography, proof }));
        self.update_machines(MemberSet::from_iter([index]), |_| {});
    }

    /// Passes the relayed messages among the inputs of validator `index` to its membership, and
    /// returns that membership's own.
    pub(crate) fn exchange_relayed(&mut self, index: ValidatorIndex) -> Vec<Transmission> {
        let is_withholding = self.is_withholding(self.machines[usize::from(index)].host);
        let Machine { process: Some(process), member: Some(member), .. } =
            &self.machines[usize::from(index)]
        else {
            return Vec::new();
        };
        for input in process.inputs.iter().filter(|_| !is_withholding) {
            if let Input::Message(peer, Message::Relayed(relayed)) = input {
                let is_operator = |key| key == self.workload.operator_key.get_public_key();
                member.membership.handle_relayed(*peer, (**relayed).clone(), is_operator);
            }
        }
        member.membership.take_transmissions().collect()
    }
}
