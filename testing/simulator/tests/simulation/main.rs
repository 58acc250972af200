//! The promises, checked on the simulator.
#![allow(clippy::unwrap_used)]

mod archive;
mod attacks;
mod fuzzing;
mod handover;
mod hiding;
mod latency;
mod ledger_time;
mod planted_bugs;
mod quorum;
mod restarts;
mod seeds;
mod snapshots;
mod spare_voter;
mod timing;
mod traffic;

use pelham_simulator::{Report, Scenario, Simulation};

const SECOND_US: u64 = 1_000_000;

fn run_scenario(scenario: Scenario) -> Report {
    let (seed, strategy) = (scenario.seed, scenario.strategy);
    let result = Simulation::new(scenario).run();
    result.unwrap_or_else(|violation| panic!("seed {seed}, {strategy:?}: {violation}"))
}
