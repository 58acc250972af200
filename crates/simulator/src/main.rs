//! Runs a range of seeds in parallel, and prints each one that fails.

use std::process::ExitCode;

use anyhow::Context;
use clap::Parser;
use pelham_simulator::{Scenario, Simulation};
use rayon::prelude::*;

/// Runs Pelham's validator logic under seeded faults.
#[derive(Parser)]
struct Arguments {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    /// The number of seeds.
    #[arg(long, default_value_t = 100)]
    seed_count: u64,
    /// The numbers of validators. Each seed uses one of them, in turn.
    #[arg(long, value_delimiter = ',', default_value = "4,6,7,10,13")]
    validators: Vec<usize>,
    /// The simulated seconds of load and faults in each run.
    #[arg(long, default_value_t = 8)]
    duration: u64,
}

fn run_seed(arguments: &Arguments, seed: u64) -> anyhow::Result<()> {
    let validator_count = arguments.validators[seed as usize % arguments.validators.len()];
    let scenario = Scenario::new(seed, validator_count, arguments.duration * 1_000_000)?;
    let scenario = scenario.with_random_faults();
    let context = format!("n = {validator_count}, strategy {:?}", scenario.strategy);
    Simulation::new(scenario).run().context(context)?;
    Ok(())
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let seeds = arguments.first_seed..arguments.first_seed + arguments.seed_count;
    let has_failed = |&seed: &u64| {
        run_seed(&arguments, seed).inspect_err(|error| println!("seed {seed}: {error:#}")).is_err()
    };
    let failed_count = seeds.into_par_iter().filter(has_failed).count() as u64;
    println!("{} seeds passed, {failed_count} failed", arguments.seed_count - failed_count);
    if failed_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
