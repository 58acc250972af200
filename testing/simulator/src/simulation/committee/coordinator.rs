//! The operator's part in a committee change: the plan, the resharing and the activation.

use futures_util::{FutureExt, future::LocalBoxFuture};
use pelham_execution::Store;
use pelham_faultfs::MemoryFileSystem;
use pelham_resharing::{CommitteeClient, IdentityKeys, StoredKeys};
use pelham_types::{
    Activation, CommitteeProof, Epoch, Operation, ValidatorAddresses, ValidatorInfo,
    ValidatorSetChange,
};
use pelham_validator::create_first_log;
use rand::Rng;

use super::{HostId, format_address};
use crate::{
    ChangeKind, ChangeStep, CommitteeChange, Violation,
    machine::Machine,
    simulation::{Event, Simulation},
};

#[derive(Default)]
pub(super) enum Stage {
    #[default]
    Idle,
    Planned,
    /// The planned quorum, and the coordinator.
    Resharing(usize, LocalBoxFuture<'static, Option<Activation>>),
    Activated,
}

impl Simulation {
    /// Plans the next change, or starts its resharing once an honest validator's `store` proves the plan.
    pub(crate) fn advance_committee_change(&mut self, store: &Store) -> Result<(), Violation> {
        let committee = &store.get_configuration().committee;
        let is_due = |change: &&CommitteeChange| {
            change.at_us <= self.now_us
                && committee.epoch.get_number() == self.get_newest_epoch_number()
        };
        match (
            self.committee.remaining.front().filter(is_due),
            &self.committee.stage,
            &committee.plan,
        ) {
            (Some(change), Stage::Idle, _) => {
                self.plan_change(&change.clone(), &committee.epoch)?
            }
            (Some(_), Stage::Planned, Some(_)) => {
                let certified = store.get_certified_configuration().ok().flatten();
                let proof = certified
                    .filter(|it| it.configuration.committee.plan.is_some())
                    .map(CommitteeProof::from_configuration);
                self.committee.plan_proof = self.committee.plan_proof.take().or(proof);
            }
            _ => {}
        }
        Ok(())
    }

    fn plan_change(&mut self, change: &CommitteeChange, epoch: &Epoch) -> Result<(), Violation> {
        let (index, keys) = (change.index, IdentityKeys::generate(&mut self.rng));
        let mut validator_info =
            ValidatorInfo::new("New".into(), None, (&keys.identity, &keys.ring), &mut self.rng);
        let validators = match change.kind {
            ChangeKind::Refresh => Vec::new(),
            ChangeKind::Remove => vec![(index, None)],
            ChangeKind::RotateKeys => {
                self.get_machine(index).keys.lock().next_keys = Some(keys);
                validator_info.addresses =
                    epoch.validator_set.get_validator(index).and_then(|it| it.addresses.clone());
                vec![(index, Some(validator_info.into()))]
            }
            ChangeKind::Join => {
                let address = format_address(self.start_new_machine(StoredKeys::new(index, keys))?);
                validator_info.addresses = Some(ValidatorAddresses {
                    mesh_address: address.clone(),
                    service_address: address,
                });
                vec![(index, Some(validator_info.into()))]
            }
        };
        for fault in &change.step_faults {
            let host = fault.target.map(|index| self.get_machine(index).host);
            let host = host.or(self.committee.joining_host).expect("a validator joins");
            self.committee.armed_faults.push((host, *fault));
        }
        let set_change = ValidatorSetChange {
            epoch_number: epoch.get_number() + 1,
            validators,
            byzantine_count: epoch.validator_set.byzantine_count,
            silenced_count: epoch.validator_set.silenced_count,
        };
        self.workload.add_operation(&mut self.rng, Operation::PlanCommittee(set_change));
        self.committee.stage = Stage::Planned;
        Ok(())
    }

    fn start_new_machine(&mut self, keys: StoredKeys) -> Result<HostId, Violation> {
        let (host, index) = (self.iter_all_machines().count(), keys.index);
        let machine = Machine::new(host, keys, MemoryFileSystem::new(self.rng.random()));
        create_first_log(machine.file_system.clone(), self.network.id, index)
            .expect("a new disk has no fault");
        match usize::from(index) < self.machines.len() {
            true => self.committee.standby_machines.push(machine),
            false => self.machines.push(machine),
        }
        self.committee.joining_host = Some(host);
        self.start_member(host).map(|_| host)
    }

    /// Repeats the resharing until q validators that are not Byzantine confirm, and then activates it.
    pub(super) fn poll_coordinator(&mut self) {
        match &mut self.committee.stage {
            Stage::Idle => {}
            Stage::Planned => self.start_resharing(),
            Stage::Resharing(quorum, coordinator) => {
                let (Some(result), quorum) = (coordinator.now_or_never(), *quorum) else { return };
                self.committee.stage = Stage::Planned;
                let mut byzantine = self.byzantine;
                if self.committee.joining_host.is_some() {
                    byzantine.remove(self.committee.remaining[0].index);
                }
                if let Some(activation) = result
                    && activation.get_confirmers().subtract(&byzantine).len() >= quorum
                {
                    self.submit_activation(activation);
                }
            }
            Stage::Activated => self.finish_change(),
        }
    }

    fn start_resharing(&mut self) {
        let Some(proof) = self.committee.plan_proof.clone() else { return };
        let Some(quorum) = proof.committee.plan.as_ref().map(|plan| plan.validator_set.quorum)
        else {
            return;
        };
        let client = CommitteeClient {
            network: self.network.clone(),
            key: self.workload.operator_key.clone().into(),
            transport: self.create_transport(None),
            nonce: self.rng.random(),
        };
        let result = client.reshare_key(proof, self.scenario.resharing_step_timeout);
        let coordinator = async { Some(result.await?.ok()?.0) };
        self.committee.stage = Stage::Resharing(quorum.into(), coordinator.boxed_local());
    }

    fn submit_activation(&mut self, activation: Activation) {
        self.committee.activations.push((self.now_us, activation.get_confirmers()));
        (self.committee.stage, self.committee.plan_proof) = (Stage::Activated, None);
        self.workload.add_operation(&mut self.rng, Operation::ActivateCommittee(activation));
        for (delay_us, fault) in self.committee.remaining[0].faults.clone() {
            self.schedule_event(self.now_us + delay_us, Event::Fault(fault));
        }
        for host in 0..self.iter_all_machines().count() {
            self.trigger_faults(host, ChangeStep::Activated);
        }
    }

    /// Ends the change once its epoch is proved, and any new validator is on the mesh.
    fn finish_change(&mut self) {
        let is_finished = self.get_newest_epoch_number() as usize
            == self.committee.activations.len()
            && self.committee.joining_host.is_none_or(|host| self.find_index(host).is_some());
        let Some(change) = self.committee.remaining.pop_front_if(|_| is_finished) else { return };
        (self.committee.stage, self.committee.joining_host) = (Stage::Idle, None);
        match change.kind {
            ChangeKind::Join => _ = self.honest.insert(change.index),
            ChangeKind::Remove => self.honest.remove(change.index),
            ChangeKind::RotateKeys | ChangeKind::Refresh => {}
        }
    }
}
