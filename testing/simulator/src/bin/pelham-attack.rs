//! Searches for the attacks that maximize latency, measures them, and exports their schedules.

use std::{fs, path::PathBuf};

use anyhow::{Context, Result, ensure};
use clap::{Parser, Subcommand, ValueEnum};
use pelham_adversary::Strategy;
use pelham_simulator::Traffic;
use pelham_simulator::search::{
    Attack, Measurement, Method, Search, SearchSpace, Testbed, format_schedule,
};
use pelham_types::FaultBounds;
use rayon::prelude::*;

#[global_allocator]
static ALLOCATOR: pelham_allocator::CachingAllocator = pelham_allocator::CachingAllocator;

/// Finds and measures attacks within the threat model, in the simulator.
#[derive(Parser)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// The number of validators. 13, 24, 30, 48, 60 and 120 leave no spare one under attack.
    #[arg(long, global = true, default_value_t = 24)]
    validators: usize,
    /// k. f is then the highest that n allows [default: n / 12].
    #[arg(long, global = true)]
    silenced: Option<u8>,
    /// The simulated seconds of each run.
    #[arg(long, global = true, default_value_t = 10)]
    duration: u64,
    /// The seed of the search, of the first run, or of the exported victims.
    #[arg(long, global = true, default_value_t = 0)]
    seed: u64,
    /// Gives each link a round trip of 15 to 30 ms, in place of three sites that are 30 ms apart.
    #[arg(long, global = true)]
    no_sites: bool,
    /// Uses packets of 1,400 bytes, in place of 60,000.
    #[arg(long, global = true)]
    small_packets: bool,
    /// Adds this many transfers a second, through the real routers and gateways.
    #[arg(long, global = true)]
    rate: Option<u64>,
    /// Charges for packets, cryptography and fsyncs. 100 is a cluster of 120 machines with 4 cores,
    /// whatever --validators is.
    #[arg(long, global = true)]
    cpu_percent: Option<u64>,
}

#[derive(Subcommand)]
enum Command {
    /// Prints the worst attacks of each generation, as JSON.
    Search {
        /// The number of generations.
        #[arg(long, default_value_t = 10)]
        generations: u32,
        /// The number of runs in each generation.
        #[arg(long, default_value_t = 36)]
        population: usize,
        /// The Byzantine strategies [default: all].
        #[arg(long, value_delimiter = ',')]
        strategies: Vec<Strategy>,
        /// The ways to silence a victim [default: all].
        #[arg(long, value_delimiter = ',')]
        methods: Vec<Method>,
        /// Times the schedules from the start of each round, at least this long after it.
        #[arg(long)]
        reaction_ms: Option<u32>,
    },
    /// Prints the latencies under each attack.
    Measure {
        /// JSON files with one attack each [default: no faults].
        files: Vec<PathBuf>,
        /// The number of runs of each attack.
        #[arg(long, default_value_t = 6)]
        seed_count: u64,
    },
    /// Prints the start of an attack as a --schedule file for pelham-bench.
    Export {
        /// A JSON file with one attack.
        file: PathBuf,
        /// The length of the schedule, to be passed as --schedule-period-ms.
        #[arg(long)]
        period_ms: u32,
    },
}

fn read_attack(path: &PathBuf) -> Result<Attack> {
    let parse_file = || anyhow::Ok(serde_json::from_slice(&fs::read(path)?)?);
    parse_file().with_context(|| format!("cannot read the attack in {}", path.display()))
}

fn list_or_all<T: ValueEnum>(values: Vec<T>) -> Vec<T> {
    if values.is_empty() { T::value_variants().into() } else { values }
}

fn print_generations(mut search: Search, generation_count: u32) -> Result<()> {
    for generation in 1..=generation_count {
        println!("generation {generation}");
        for (attack, measurement) in search.run_generation()? {
            println!("  {measurement}\n    {}", serde_json::to_string(attack)?);
        }
    }
    Ok(())
}

fn print_measurement(testbed: Testbed, path: Option<&PathBuf>, seeds: &[u64]) -> Result<()> {
    let attack = path.map(read_attack).transpose()?;
    let name = path.map_or("no faults".into(), |path| path.to_string_lossy());
    let run_seed = |seed: &u64| {
        let result = match &attack {
            Some(attack) => testbed.measure_attack(attack, *seed),
            None => testbed.measure_baseline(*seed),
        };
        result.with_context(|| format!("{name}, seed {seed}"))
    };
    let runs = seeds.par_iter().with_max_len(1).map(run_seed).collect::<Result<Vec<_>>>()?;
    let mut total = Measurement::default();
    runs.into_iter().for_each(|measurement| total.merge_runs(measurement));
    println!("{name}: {total}");
    Ok(())
}

fn main() -> Result<()> {
    let Arguments {
        command,
        validators,
        silenced,
        duration,
        seed,
        no_sites,
        small_packets,
        rate,
        cpu_percent,
    } = Arguments::parse();
    let bounds = match silenced.map(usize::from) {
        None => FaultBounds::from_validator_count(validators)?,
        Some(count) => {
            FaultBounds::new(validators, validators.saturating_sub(1 + 2 * count) / 3, count)?
        }
    };
    let duration_us = duration.checked_mul(1_000_000).context("--duration is too long")?;
    let (packet_bytes, traffic) =
        (if small_packets { 1400 } else { 60_000 }, rate.map(Traffic::new));
    let testbed =
        Testbed { bounds, duration_us, has_sites: !no_sites, packet_bytes, traffic, cpu_percent };
    match command {
        Command::Search { generations, population, strategies, methods, reaction_ms } => {
            let space = SearchSpace {
                strategies: list_or_all(strategies),
                methods: list_or_all(methods),
                reaction_us: reaction_ms.map(|ms| u64::from(ms) * 1000),
            };
            print_generations(Search::new(testbed, space, population, seed), generations)
        }
        Command::Measure { files, seed_count } => {
            let seeds: Vec<_> = (0..seed_count).map(|index| seed.wrapping_add(index)).collect();
            if files.is_empty() {
                return print_measurement(testbed, None, &seeds);
            }
            let files = files.par_iter().with_max_len(1);
            files.try_for_each(|path| print_measurement(testbed, Some(path), &seeds))
        }
        Command::Export { file, period_ms } => {
            let attack = read_attack(&file)?;
            ensure!(attack.round_delay_us.is_none(), "pelham-bench cannot replay round_delay_us");
            let moves = attack.list_moves(bounds, u64::from(period_ms) * 1000, seed);
            let schedule = format_schedule(&moves)
                .context("pelham-bench cannot replay one-way cuts, or pauses mixed with cuts")?;
            print!("{schedule}");
            Ok(())
        }
    }
}
