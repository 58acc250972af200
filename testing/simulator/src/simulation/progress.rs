//! Checks that the network recovers once the faults have ended.

use pelham_types::ValidatorIndex;
use pelham_validator::{Phase, Status};

use super::Simulation;
use crate::{
    Violation,
    machine::{Machine, Process},
};

/// After the last fault, every transfer must be certified and every validator ready within this time.
const PROGRESS_TIMEOUT_US: u64 = 20_000_000;
/// The operators act after this time, if they must. The progress timeout then starts again.
const OPERATOR_DELAY_US: u64 = 5_000_000;
/// A fault of a late committee change can follow an intervention, and require another.
const MAX_INTERVENTION_COUNT: usize = 4;

impl Simulation {
    /// Returns whether the run is complete, and fails if it should be by now.
    pub(super) fn check_progress(&mut self) -> Result<bool, Violation> {
        self.machines.iter_mut().for_each(Machine::disarm_power_losses);
        if self.workload.get_pending_count() == 0
            && self.committee.remaining.is_empty()
            && self.honest.iter().all(|index| self.has_rejoined(index))
            && self.list_outdated_hosts().is_empty()
        {
            return Ok(true);
        }
        let start_us = self.interventions.last().map_or(self.scenario.duration_us, |last| last.0);
        if self.now_us > start_us + OPERATOR_DELAY_US
            && self.interventions.len() < MAX_INTERVENTION_COUNT
            && self.honest.iter().all(|index| self.get_machine(index).get_phase().is_some())
            && let Some(intervention) = self.find_required_intervention()
        {
            self.interventions.push((self.now_us, intervention));
            self.intervene(intervention)?;
        } else if self.now_us > start_us + PROGRESS_TIMEOUT_US {
            return Err(Violation::NoProgress(self.describe_state()));
        }
        Ok(false)
    }

    pub(super) fn get_process(&self, index: ValidatorIndex) -> Option<&Process> {
        self.machines[usize::from(index)].process.as_ref()
    }

    fn get_status(&self, index: ValidatorIndex) -> Option<Status> {
        self.get_process(index).map(|process| process.node.get_status())
    }

    /// Returns whether the validator serves every receipt, and has voted since the last fault.
    fn has_rejoined(&self, index: ValidatorIndex) -> bool {
        self.get_process(index).is_some_and(|process| {
            process.voted_at_us > self.scenario.duration_us
                && process.store.get_certified_height() >= self.workload.last_entry_height
                && process.store.get_missing_heights().is_empty()
                && process.node.get_status().phase == Phase::Ready
        })
    }

    fn describe_state(&self) -> String {
        let summarize =
            |Status {
                 phase, round, finalized_height, executed_height, certified_height, ..
             }| { (phase, round, finalized_height, executed_height, certified_height) };
        let states: Vec<_> =
            self.honest.iter().map(|index| self.get_status(index).map(summarize)).collect();
        let pending_count = self.workload.get_pending_count();
        let (change_count, outdated) = (self.committee.remaining.len(), self.list_outdated_hosts());
        format!(
            "{pending_count} bundles and {change_count} committee changes are pending; machines {outdated:?} have outdated keys; (phase, round, finalized, executed, certified) = {states:?}"
        )
    }
}
