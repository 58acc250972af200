//! `pelham-bench`: loads, attacks and checks clusters of real validator processes.
//!
//! | module | job |
//! | --- | --- |
//! | `workload`, `load` | what the clients submit, and what they get |
//! | `deployment`, `fleet`, `child` | the cluster's files, its processes, and a process's hooks |
//! | `faults`, `attack` | scripted faults, and the attackers that silence validators |
//! | `probe`, `leak` | round marks from the validators, and the search for the proposer |
//! | `stages` | the split of a transfer's latency, and each validator's trace of its rounds |
//! | `check` | the replay through an independent model, and the comparison of validators |
//! | `session`, `record`, `report` | one machine's run, its mergeable result, and the figures |
//! | `promises` | the verdict on each promise, from the figures |
//! | `clock_sync`, `health` | the alignment of separate machines, and what each machine withheld |
//! | `system` | namespace, firewall, link delay, capture and counters, on Linux |

mod attack;
mod check;
mod child;
mod clock_sync;
mod commands;
mod deployment;
mod faults;
mod fleet;
mod health;
mod initial_ids;
mod leak;
mod load;
mod options;
mod probe;
mod promises;
mod record;
mod report;
mod scratch;
mod session;
mod stages;
mod statistics;
mod system;
mod trends;
mod workload;

use std::process::ExitCode;

use clap::Parser;

/// Load, faults and checking for Pelham clusters.
#[derive(Parser)]
#[command(
    name = "pelham-bench",
    version,
    after_help = "Exit codes: 0 no violations, 1 violations, 2 error."
)]
struct Arguments {
    #[command(subcommand)]
    command: commands::Command,
}

fn main() -> ExitCode {
    Arguments::parse().command.run().unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::from(2)
    })
}
