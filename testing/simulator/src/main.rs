//! Runs a range of seeds in parallel, prints each one that fails, and summarizes each family.

use std::{
    cell::Cell,
    collections::BTreeMap,
    fs::File,
    io::Write,
    path::{Path, PathBuf},
    process::ExitCode,
    time::{Duration, Instant},
};

use anyhow::Context;
use clap::{Parser, ValueEnum};
use pelham_adversary::Strategy;
use pelham_simulator::{Family, Intervention, PlantedBug, Scenario, Simulation};
use pelham_types::Timing;
use rayon::prelude::*;

#[global_allocator]
static ALLOCATOR: pelham_allocator::CachingAllocator = pelham_allocator::CachingAllocator;

/// Runs Pelham's validator logic under seeded faults.
///
/// To replay a seed, repeat the command with `--first-seed SEED --seed-count 1`.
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
    /// The families of faults, used in turn [default: all].
    #[arg(long, value_delimiter = ',')]
    families: Vec<Family>,
    /// The simulated seconds of load and faults in each run.
    #[arg(long, default_value_t = 8)]
    duration: u64,
    /// The Byzantine strategy [default: drawn from the seed].
    #[arg(long)]
    strategy: Option<Strategy>,
    /// The round trip of the slowest link [default: drawn from the seed].
    #[arg(long)]
    round_trip_ms: Option<u64>,
    /// A bug to plant in every honest validator. Some seeds must then fail.
    #[arg(long)]
    planted_bug: Option<PlantedBug>,
    /// Starts no seed after this time. Seeds start in order, and those that have started finish.
    #[arg(long, value_name = "SECONDS")]
    time_limit: Option<u64>,
    /// Writes a CSV row for each seed as soon as it ends, with its time and the digest of its trace.
    #[arg(long, value_name = "FILE")]
    results: Option<PathBuf>,
}

const RESULTS_HEADER: &[u8] = b"seed,validator_count,family,elapsed_ms,result,trace_digest\n";

thread_local! {
    /// The seed that this thread is running, for the panic message.
    static CURRENT_SEED: Cell<u64> = const { Cell::new(0) };
}

/// The totals of some runs.
#[derive(Default)]
struct Summary {
    seed_count: u64,
    failed_count: u64,
    attestation_count: u64,
    network_restart_count: u64,
    round_count: u64,
    finalized_round_count: u64,
    abandoned_header_count: u64,
    latencies_steps: Vec<f32>,
}

impl Summary {
    fn merge(&mut self, other: Self) {
        self.seed_count += other.seed_count;
        self.failed_count += other.failed_count;
        self.attestation_count += other.attestation_count;
        self.network_restart_count += other.network_restart_count;
        self.round_count += other.round_count;
        self.finalized_round_count += other.finalized_round_count;
        self.abandoned_header_count += other.abandoned_header_count;
        self.latencies_steps.extend(other.latencies_steps);
    }

    fn print_row(&mut self, family: Family) {
        self.latencies_steps.sort_unstable_by(f32::total_cmp);
        let Self {
            seed_count,
            failed_count,
            attestation_count,
            network_restart_count,
            round_count,
            latencies_steps,
            ..
        } = self;
        let percentiles = [0.5, 0.99, 0.9999, 1.0].map(|share| {
            let index = (latencies_steps.len().saturating_sub(1) as f64 * share).ceil() as usize;
            format!("{:.1}", latencies_steps.get(index).unwrap_or(&f32::NAN))
        });
        let finalized_percent = 100 * self.finalized_round_count / (*round_count).max(1);
        println!(
            "{:<14} {seed_count:>6} {failed_count:>6} {attestation_count:>8} \
             {network_restart_count:>9} {round_count:>8} {:>8}% {:>9}  {}",
            format!("{family:?}"),
            finalized_percent.min(100),
            self.abandoned_header_count,
            percentiles.join(" / ")
        );
    }
}

fn run_seed(
    arguments: &Arguments,
    results: Option<&File>,
    seed: u64,
) -> anyhow::Result<(Family, Summary)> {
    let started_at = Instant::now();
    let Arguments { validators, families, .. } = arguments;
    let validator_count = validators[seed as usize % validators.len()];
    let family = families[seed as usize / validators.len() % families.len()];
    let mut scenario =
        Scenario::new(seed, validator_count, arguments.duration * 1_000_000)?.with_faults(family);
    scenario.strategy = arguments.strategy.or(scenario.strategy);
    scenario.timing = arguments.round_trip_ms.map_or(scenario.timing, Timing::from_round_trip);
    scenario.planted_bug = arguments.planted_bug;
    let (strategy, step_us) = (scenario.strategy, scenario.get_step_us() as f32);
    CURRENT_SEED.set(seed);
    let result = Simulation::new(scenario).run();
    if let Some(mut results) = results {
        let outcome = match &result {
            Ok(report) => format!("passed,{}", report.trace_digest),
            Err(_) => "failed,".into(),
        };
        let elapsed_ms = started_at.elapsed().as_millis();
        // One write, so that the rows of concurrent seeds do not interleave.
        let row = format!("{seed},{validator_count},{family:?},{elapsed_ms},{outcome}\n");
        results.write_all(row.as_bytes()).context("cannot write to the --results file")?;
    }
    let summary = match result {
        Ok(report) => Summary {
            attestation_count: report.interventions.contains(&Intervention::Attestation).into(),
            network_restart_count: report
                .interventions
                .contains(&Intervention::NetworkRestart)
                .into(),
            round_count: report.certified_height,
            finalized_round_count: report.finalized_round_count,
            abandoned_header_count: report.abandoned_header_count,
            latencies_steps: report
                .bundles
                .iter()
                .map(|bundle| bundle.get_latency_us() as f32 / step_us)
                .collect(),
            ..Summary::default()
        },
        Err(violation) => {
            println!("seed {seed} (n = {validator_count}, {family:?}, {strategy:?}): {violation}");
            Summary { failed_count: 1, ..Summary::default() }
        }
    };
    Ok((family, Summary { seed_count: 1, ..summary }))
}

fn create_results_file(path: &Path) -> anyhow::Result<File> {
    let file =
        File::create(path).and_then(|mut file| file.write_all(RESULTS_HEADER).map(|()| file));
    file.with_context(|| format!("cannot create {}", path.display()))
}

fn main() -> anyhow::Result<ExitCode> {
    let mut arguments = Arguments::parse();
    if arguments.families.is_empty() {
        arguments.families = Family::value_variants().into();
    }
    std::panic::set_hook(Box::new(|panic| eprintln!("seed {}: {panic}", CURRENT_SEED.get())));
    let seeds = arguments.first_seed..arguments.first_seed + arguments.seed_count;
    let results = arguments.results.as_deref().map(create_results_file).transpose()?;
    let (started_at, time_limit) =
        (Instant::now(), arguments.time_limit.map_or(Duration::MAX, Duration::from_secs));
    let seeds = seeds.take_while(|_| started_at.elapsed() < time_limit);
    let runs = seeds.par_bridge().map(|seed| run_seed(&arguments, results.as_ref(), seed));
    let mut summaries: BTreeMap<Family, Summary> = BTreeMap::new();
    for (family, summary) in runs.collect::<Result<Vec<_>, _>>()? {
        summaries.entry(family).or_default().merge(summary);
    }
    println!(
        "family          seeds failed attested restarted   rounds finalized abandoned  \
         steps: p50 / p99 / p99.99 / max"
    );
    summaries.iter_mut().for_each(|(family, summary)| summary.print_row(*family));
    let completed_count: u64 = summaries.values().map(|summary| summary.seed_count).sum();
    let failed_count: u64 = summaries.values().map(|summary| summary.failed_count).sum();
    let Arguments { first_seed, seed_count, .. } = arguments;
    println!(
        "completed {completed_count} of {seed_count} seeds, and {failed_count} failed; \
         the first seed is {first_seed}, and the next is {}",
        first_seed + completed_count
    );
    Ok(if failed_count > 0 { ExitCode::FAILURE } else { ExitCode::SUCCESS })
}
