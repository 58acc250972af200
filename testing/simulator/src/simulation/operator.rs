//! The operators' runbook, for the states from which the honest validators cannot resume alone.
//!
//! An intervention is allowed only in a state that the documentation lists, so that it cannot hide
//! a validator that is stuck for another reason. The Byzantine validators take no part.

use pelham_types::MemberSet;
use pelham_validator::{
    NetworkRestartError, NetworkRestartOptions, Phase, RestartFiles, RestartPlan, RestartStep,
    StartMode, advance_network_restart, save_committee_proof,
};

use super::Simulation;
use crate::{Intervention, Violation, machine::Machine};

/// Every operator runs the command to report, to approve and to apply.
const EXCHANGE_COUNT: usize = 3;

impl Simulation {
    fn list_honest(&self, is_included: impl Fn(&Machine) -> bool) -> MemberSet {
        let machines = &self.machines;
        self.honest.iter().filter(|index| is_included(&machines[usize::from(*index)])).collect()
    }

    /// Returns the intervention without which too few honest validators can sign.
    pub(super) fn find_required_intervention(&self) -> Option<Intervention> {
        let newest = self.committee.newest_proof.as_ref();
        let quorum = newest.map_or(self.scenario.bounds.quorum, |it| {
            it.committee.epoch.validator_set.quorum.into()
        });
        let answering = self.list_honest(|machine| machine.get_phase() != Some(Phase::Recovering));
        let mirrored = self.list_honest(|machine| machine.is_mirror_expected);
        if answering.len() > quorum || answering.intersect(&mirrored).len() == quorum {
            None
        } else if self.list_honest(|machine| machine.is_log_current).len() >= quorum {
            Some(Intervention::Attestation)
        } else {
            Some(Intervention::NetworkRestart)
        }
    }

    pub(super) fn intervene(&mut self, intervention: Intervention) -> Result<(), Violation> {
        match intervention {
            Intervention::Attestation => {
                let is_blocked = |machine: &Machine| {
                    machine.is_log_current
                        && matches!(machine.get_phase(), Some(Phase::Asking | Phase::Recovering))
                };
                for index in self.list_honest(is_blocked).iter() {
                    self.stop_process(index);
                    self.get_machine(index).start_mode = StartMode::AttestCurrent;
                }
            }
            Intervention::NetworkRestart => {
                let may_be_intact = self.list_honest(|machine| {
                    !machine.is_recovery_expected
                        && (machine.is_log_current
                            || machine.get_phase() != Some(Phase::Recovering))
                });
                self.honest.iter().for_each(|index| self.stop_process(index));
                let mut plan = self.restart_network()?;
                if let Some(bug) = self.scenario.planted_bug {
                    bug.modify_plan(&mut plan, self.honest);
                }
                if let Some(index) = plan.intact_logs.subtract(&may_be_intact).iter().next() {
                    return Err(Violation::LostLogCounted(index));
                }
                self.checker.check_network_restart(&plan, self.honest)?;
                self.record_recoveries(&plan);
            }
        }
        self.honest.iter().try_for_each(|index| self.start_process(index))
    }

    /// Counts `plan` as the recovery of a lost log, if it closes every round in which that validator
    /// voted. One that was downloading a snapshot had no process in which to observe
    /// [`Phase::Recovering`].
    fn record_recoveries(&mut self, plan: &RestartPlan) {
        for index in self.list_honest(|machine| machine.is_recovery_expected).iter() {
            let has_uncovered_vote = self.checker.has_voted_above(index, plan.get_tip().round);
            self.get_machine(index).is_recovery_expected = has_uncovered_vote;
        }
    }

    fn restart_network(&mut self) -> Result<RestartPlan, Violation> {
        let mut options = NetworkRestartOptions {
            incident: self.now_us.to_string(),
            absent: self.byzantine,
            ..NetworkRestartOptions::default()
        };
        let receipts = Vec::from_iter(self.checker.highest_certificate);
        let mut files = RestartFiles { receipts, ..RestartFiles::default() };
        let (mut plan, mut applied) = (None, MemberSet::default());
        for index in [self.honest; EXCHANGE_COUNT].iter().flat_map(MemberSet::iter) {
            if let Some(proof) = self.committee.newest_proof.clone() {
                let result = save_committee_proof(&*self.get_machine(index).file_system, &proof);
                result.map_err(|error| Violation::RestartRefused(error.to_string()))?;
            }
            let setup = self.create_setup(index);
            options.is_key_file_current = !self.load_keys(index).is_share_recovered;
            options.is_attested = self.get_machine(index).is_log_current;
            // Each run is first interrupted before it saves a file.
            let interrupt = |_: &RestartFiles| Err("interrupted".into());
            _ = advance_network_restart(&setup, &options, &mut files.clone(), interrupt, |store| {
                store.find_lost_heights(|| false)
            });
            let mut step = advance_network_restart(
                &setup,
                &options,
                &mut files,
                |_| Ok(()),
                |store| store.find_lost_heights(|| false),
            );
            if let Err(NetworkRestartError::UnprovenBase { .. }) = step {
                options.are_receipts_complete = true;
                step = advance_network_restart(
                    &setup,
                    &options,
                    &mut files,
                    |_| Ok(()),
                    |store| store.find_lost_heights(|| false),
                );
            }
            let step = step.map_err(|error| Violation::RestartRefused(error.to_string()))?;
            if let RestartStep::Applied(applied_plan) = step {
                plan = Some(applied_plan);
                applied.insert(index);
                let machine = self.get_machine(index);
                (machine.is_log_current, machine.is_mirror_expected) = (true, true);
            }
        }
        let error = || Violation::RestartRefused(format!("only {applied:?} applied the plan"));
        plan.filter(|_| applied == self.honest).ok_or_else(error)
    }
}
