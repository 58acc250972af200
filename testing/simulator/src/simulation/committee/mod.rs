//! Committee changes, with the real resharing, share recovery and key handling.
//!
//! Votes use the model cryptography, but a validator enters an epoch only with its real share.

mod coordinator;
mod members;
mod step_faults;
mod transport;

use std::{collections::VecDeque, sync::Arc};

use pelham_types::{CommitteeProof, MemberSet, ValidatorIndex};

pub(crate) use self::{members::Member, transport::CommitteeEvent};
use super::Simulation;
use crate::{CommitteeChange, StepFault, machine::Machine};

/// Identifies a machine. Those of the genesis have their validator's index.
pub(crate) type HostId = usize;

/// The progress of a scenario's committee changes.
#[derive(Default)]
pub(super) struct CommitteeChanges {
    /// The first is in progress.
    pub remaining: VecDeque<CommitteeChange>,
    pub newest_proof: Option<Arc<CommitteeProof>>,
    /// The time of each activation, and the validators that have confirmed it.
    pub activations: Vec<(u64, MemberSet)>,
    stage: coordinator::Stage,
    plan_proof: Option<Arc<CommitteeProof>>,
    /// The machine that joins in the current change.
    joining_host: Option<HostId>,
    /// The machines without a mesh: a successor until it has its keys, and then its predecessor.
    standby_machines: Vec<Machine>,
    armed_faults: Vec<(HostId, StepFault)>,
    outbox: transport::Outbox,
}

/// Returns the service address of the machine `host`.
pub(super) fn format_address(host: HostId) -> String {
    format!("host:{}", host + 1)
}

impl Simulation {
    fn iter_all_machines(&self) -> impl Iterator<Item = &Machine> {
        self.machines.iter().chain(&self.committee.standby_machines)
    }

    fn get_host(&mut self, host: HostId) -> &mut Machine {
        let mut machines = self.machines.iter_mut().chain(&mut self.committee.standby_machines);
        machines.find(|machine| machine.host == host).expect("no machine is ever deleted")
    }

    /// Returns the index at which the mesh reaches `host`, unless that is a standby machine.
    fn find_index(&self, host: HostId) -> Option<ValidatorIndex> {
        ValidatorIndex::enumerate(&self.machines)
            .find_map(|(index, it)| (it.host == host).then_some(index))
    }

    fn get_newest_epoch_number(&self) -> u32 {
        self.committee.newest_proof.as_ref().map_or(0, |proof| proof.get_epoch_number())
    }

    /// Returns whether validator `index` has a link to the key with which `peer` last started.
    pub(super) fn knows_peer(&self, index: ValidatorIndex, peer: ValidatorIndex) -> bool {
        self.committee.newest_proof.is_none()
            || self.get_process(index).is_none_or(|process| {
                let validator_info = process.network.epoch.validator_set.get_validator(peer);
                validator_info
                    .is_some_and(|it| it.validator_key == self.machines[usize::from(peer)].mesh_key)
            })
    }

    /// Returns the Byzantine validators of the epoch that validator `index` is in.
    pub(super) fn list_byzantine_peers(&self, index: ValidatorIndex) -> MemberSet {
        let replaced = self.scenario.get_byzantine().subtract(&self.byzantine).iter();
        replaced
            .filter(|peer| !self.knows_peer(index, *peer))
            .chain(self.byzantine.iter())
            .collect()
    }

    /// Returns the machines that store a share of an earlier epoch, or run although they were removed.
    pub(super) fn list_outdated_hosts(&self) -> Vec<HostId> {
        let Some(proof) = &self.committee.newest_proof else { return Vec::new() };
        let (epoch, exempt) = (&proof.committee.epoch, [self.scenario.absent, self.byzantine]);
        let is_outdated = |machine: &&Machine| {
            let keys = machine.keys.lock();
            let is_current = match keys.find_identity(&epoch.validator_set) {
                Some(_) => keys.find_keys(epoch).is_some(),
                None => keys.share.is_none() && machine.member.is_none(),
            };
            (!is_current || keys.has_pending_share())
                && !exempt.iter().any(|it| it.contains(keys.index))
        };
        self.iter_all_machines().filter(is_outdated).map(|machine| machine.host).collect()
    }
}
