//! Long stalls, slow steps and clock steps, on any number of validators.

use pelham_types::{MemberSet, Timing};
use rand::{Rng, seq::IteratorRandom};

use crate::{Fault, Impairment, Scenario};

/// Faults begin once the first start-up has completed.
const START_US: u64 = 500_000;
const YEAR_MS: f64 = 365.0 * 86_400_000.0;

/// Returns a value that is uniform on a logarithmic scale.
fn draw_logarithmic(rng: &mut impl Rng, min: f64, max: f64) -> f64 {
    min * (max / min).powf(rng.random())
}

/// Returns all validators in half of the runs, and otherwise any non-empty subset.
fn draw_targets(scenario: &Scenario, rng: &mut impl Rng) -> MemberSet {
    let member_count = scenario.bounds.validator_count;
    let count = if rng.random() { member_count } else { rng.random_range(1..=member_count) };
    scenario.bounds.iter_members().choose_multiple(rng, count).into_iter().collect()
}

fn add_restart(scenario: &mut Scenario, rng: &mut impl Rng, at_us: u64) {
    let targets = draw_targets(scenario, rng);
    scenario.faults.extend([(at_us, Fault::Kill(targets)), (at_us, Fault::Start(targets))]);
}

impl Scenario {
    /// Lets rounds advance without a finalization for about `round_count` rounds, and ends the
    /// workload with them. Extended rounds are kept short, so that the run takes seconds.
    pub fn add_stall(&mut self, round_count: u64) {
        self.timing = Timing::from_round_trip(1);
        self.max_extension_us = Some(10_000);
        self.duration_us = START_US + round_count * 65_000;
        self.bundle_interval_us = self.duration_us / 20;
        let build_fault =
            |is_active| Fault::Impair(self.get_members(), Impairment::DropFinalizations(is_active));
        let faults = [(START_US, build_fault(true)), (self.duration_us, build_fault(false))];
        self.faults.extend(faults);
    }
}

/// One run in eight stalls for 10,000 rounds. Validators restart during the stall and at its end.
pub(super) fn add_stall(scenario: &mut Scenario, rng: &mut impl Rng) {
    scenario.add_stall(if rng.random_ratio(1, 8) { 10_000 } else { rng.random_range(20..1500) });
    scenario.loss_probability = if rng.random() { 0.0 } else { rng.random_range(0.0..0.05) };
    let end_us = scenario.duration_us;
    for at_us in [rng.random_range(START_US..end_us), end_us + rng.random_range(0..1_000_000)] {
        if rng.random() {
            add_restart(scenario, rng, at_us);
            scenario.duration_us = scenario.duration_us.max(at_us);
        }
    }
}

/// Fsyncs, links or both take 50 ms to 2 s, for 20 such steps or the scenario's duration.
pub(super) fn add_slow_steps(scenario: &mut Scenario, rng: &mut impl Rng) {
    let delay_us = draw_logarithmic(rng, 50e3, 2e6) as u64;
    scenario.duration_us = scenario.duration_us.max(20 * delay_us);
    scenario.bundle_interval_us = scenario.bundle_interval_us.max(delay_us / 2);
    let kinds = [Impairment::SyncDelay, Impairment::LinkDelay];
    let kind_count = rng.random_range(1..=kinds.len());
    for build_impairment in kinds.into_iter().choose_multiple(rng, kind_count) {
        let targets = draw_targets(scenario, rng);
        scenario.faults.extend([
            (START_US, Fault::Impair(targets, build_impairment(delay_us))),
            (scenario.duration_us, Fault::Impair(targets, build_impairment(0))),
        ]);
    }
}

/// Clocks step by 20 s to a year, in either direction, under load or while the network is idle.
///
/// In one run of three, validators restart with the wrong time, which can then enter the ledger,
/// and the operator resets it. In the others ledger time must stay right.
pub(super) fn add_clock_steps(scenario: &mut Scenario, rng: &mut impl Rng) {
    let (end_us, has_restarts) = (scenario.duration_us, rng.random_ratio(1, 3));
    scenario.bundle_interval_us = if rng.random() { 40_000 } else { end_us / 2 };
    scenario.is_ledger_time_checked = !has_restarts;
    for _ in 0..rng.random_range(1..=3) {
        let size_ms = if rng.random() { YEAR_MS } else { draw_logarithmic(rng, 20e3, YEAR_MS) };
        let offset_ms = if rng.random() { size_ms } else { -size_ms } as i64;
        let at_us = rng.random_range(START_US..end_us);
        let targets = draw_targets(scenario, rng);
        scenario
            .faults
            .extend(targets.iter().map(|index| (at_us, Fault::SkewClock(index, offset_ms))));
        if has_restarts {
            let restart_at_us = rng.random_range(at_us..end_us);
            add_restart(scenario, rng, restart_at_us);
        }
    }
    let corrections = scenario.bounds.iter_members().map(|index| Fault::SkewClock(index, 0));
    scenario.faults.extend(corrections.map(|fault| (end_us, fault)));
    if has_restarts && rng.random() {
        add_restart(scenario, rng, end_us);
    }
    if has_restarts {
        scenario.faults.push((rng.random_range(START_US..end_us), Fault::ResetLedgerTime));
    }
}
