//! `pelham-bench main-job`.

use std::{ffi::OsString, process::ExitCode};

use anyhow::Result;
use clap::Parser;

use super::run;
use crate::{
    promises::{Promise, Verdict, judge_promises},
    report::Report,
};

/// Peak load under the full attack, with every creditor reading.
const RUN_OPTIONS: &str = "--validators 120 --byzantine 33 --strategy mixed --attacker traffic \
    --rate 30000 --duration 20 --random-ids --watchers 120 --prefault-mib 550";

#[derive(clap::Args)]
#[command(after_help = format!("The options of `run` are: {RUN_OPTIONS}"))]
pub struct Arguments {
    /// Options of `run` that override those below
    #[arg(allow_hyphen_values = true, trailing_var_arg = true)]
    run_options: Vec<OsString>,
}

#[derive(Parser)]
#[command(args_override_self = true)]
struct RunCommand {
    #[command(flatten)]
    arguments: run::Arguments,
}

pub fn run_main_job(arguments: Arguments) -> Result<ExitCode> {
    let record =
        run::record_run(&parse_run_options("main-job", RUN_OPTIONS, arguments.run_options))?;
    let report = Report::new(&record);
    let offered_per_second = report.submitted_count as f64 * 1e6 / record.load.duration_us as f64;
    Ok(print_verdicts(&report, &judge_promises(&report, offered_per_second)))
}

/// Returns the arguments of `run` that `overrides` make of `defaults`. Exits on a usage error.
pub fn parse_run_options(name: &str, defaults: &str, overrides: Vec<OsString>) -> run::Arguments {
    let defaults = [name].into_iter().chain(defaults.split_whitespace());
    RunCommand::parse_from(defaults.map(OsString::from).chain(overrides)).arguments
}

/// Returns the exit code 0 only if every promise held.
pub fn print_verdicts(report: &Report, promises: &[Promise]) -> ExitCode {
    println!("{report}\n");
    promises.iter().for_each(|promise| println!("{promise}"));
    let is_success = promises.iter().all(|promise| promise.verdict == Verdict::Held);
    if is_success { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
