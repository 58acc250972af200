//! Submits the workload's bundles to gateways.

use std::sync::Arc;

use pelham_types::EncodedBundle;
use pelham_validator::Phase;
use rand::{Rng, seq::IndexedRandom};

use super::{Event, Simulation};
use crate::{Scenario, machine::Machine};

/// Returns how long a client waits for a receipt before it tries another gateway.
pub(super) fn get_resubmit_interval_us(scenario: &Scenario) -> u64 {
    if scenario.is_within_threat_model { 10 * scenario.get_step_us() } else { 1_000_000 }
}

impl Simulation {
    /// Submits a new bundle. Sometimes it also replays an old one through any gateway, which tests
    /// duplicates that have left every cache, and gives Byzantine gateways batches to misuse.
    pub(super) fn create_bundle(&mut self) {
        if self.now_us >= self.scenario.duration_us {
            return;
        }
        self.schedule_event(self.now_us + self.scenario.bundle_interval_us, Event::CreateBundle);
        self.workload.create_bundle(&mut self.rng, self.now_us);
        self.submit_bundles();
        if self.rng.random()
            && let Some(encoded) = self.workload.choose_certified_bundle(&mut self.rng)
        {
            let index = crate::families::draw_validator(
                &mut self.rng,
                self.scenario.bounds.validator_count,
            );
            // An honest gateway answers a certified bundle from its index.
            if self.byzantine.contains(index) {
                offer_bundle(self.get_machine(index), encoded);
            }
            self.schedule_poll(index, self.now_us);
        }
    }

    /// Offers each due bundle to a random gateway, other than the one that has just failed to deliver it.
    pub(super) fn submit_bundles(&mut self) {
        let gateways: Vec<_> = match self.scenario.is_within_threat_model {
            true => self.honest.iter().filter(|index| !self.silenced.contains(index)).collect(),
            false => self.scenario.bounds.iter_members().collect(),
        };
        let mut used_gateways = Vec::new();
        self.workload.submit_bundles(self.now_us, |encoded, last_gateway| {
            let mut index =
                *gateways.choose(&mut self.rng).expect("some validator is not silenced");
            while Some(index) == last_gateway && gateways.len() > 1 {
                index = *gateways.choose(&mut self.rng).expect("there are several gateways");
            }
            used_gateways.push(index);
            offer_bundle(&mut self.machines[usize::from(index)], encoded).then_some(index)
        });
        used_gateways.into_iter().for_each(|index| self.schedule_poll(index, self.now_us));
    }
}

/// Returns whether the machine's gateway accepted the bundle.
fn offer_bundle(machine: &mut Machine, encoded: Arc<EncodedBundle>) -> bool {
    machine.get_active_process().is_some_and(|process| {
        process.node.get_status().phase == Phase::Ready
            && process.bundles.lock().submit_bundle(
                encoded,
                process.store.get_certified_height(),
                0,
            )
    })
}
