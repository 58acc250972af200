//! Submits the workload's bundles to gateways.

use std::sync::Arc;

use pelham_types::EncodedBundle;
use pelham_validator::Phase;
use rand::{Rng, seq::IndexedRandom};

use super::{Event, Simulation};
use crate::Scenario;

/// Returns how long a client waits for a receipt before it tries another gateway.
pub(super) fn get_resubmit_interval_us(scenario: &Scenario) -> u64 {
    if scenario.is_within_threat_model { 10 * scenario.get_step_us() } else { 1_000_000 }
}

impl Simulation {
    /// Submits a new bundle, and sometimes replays one whose entries have left every cache.
    pub(super) fn create_bundle(&mut self) {
        if self.now_us >= self.scenario.duration_us {
            return;
        }
        self.schedule_event(self.now_us + self.scenario.bundle_interval_us, Event::CreateBundle);
        self.workload.create_bundle(&mut self.rng, self.now_us);
        let is_replay_due = self.rng.random_ratio(1, 8);
        let replayed = self.workload.choose_certified_bundle(&mut self.rng);
        self.submit_bundles(replayed.filter(|_| is_replay_due));
    }

    /// Offers each due bundle, and `replayed`, to a random gateway.
    pub(super) fn submit_bundles(&mut self, replayed: Option<Arc<EncodedBundle>>) {
        let gateways: Vec<_> = match self.scenario.is_within_threat_model {
            true => self.honest.iter().filter(|index| !self.silenced.contains(index)).collect(),
            false => self.scenario.bounds.iter_members().collect(),
        };
        let mut used_gateways = Vec::new();
        let mut submit = |encoded| {
            let index = *gateways.choose(&mut self.rng).expect("some validator is not silenced");
            used_gateways.push(index);
            self.machines[usize::from(index)].get_active_process().is_some_and(|process| {
                process.node.get_status().phase == Phase::Ready
                    && process.bundle_queue.lock().push(encoded)
            })
        };
        replayed.map(&mut submit);
        self.workload.submit_bundles(self.now_us, submit);
        used_gateways.into_iter().for_each(|index| self.schedule_poll(index, self.now_us));
    }
}
