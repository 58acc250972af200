//! `pelham-bench main-job`.

use std::{ffi::OsString, process::ExitCode};

use anyhow::Result;
use clap::Parser;

use super::run;
use crate::{
    promises::{Verdict, judge_promises},
    report::Report,
};

/// Peak load under the full attack, with every creditor reading.
const RUN_OPTIONS: &str = "--validators 120 --byzantine 33 --strategy mixed --attacker traffic \
    --rate 30000 --duration 20 --random-ids --watchers 120";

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

/// Returns the exit code 0 only if every promise held.
pub fn run_main_job(arguments: Arguments) -> Result<ExitCode> {
    let defaults = ["main-job"].into_iter().chain(RUN_OPTIONS.split_whitespace());
    let command = RunCommand::parse_from(defaults.map(OsString::from).chain(arguments.run_options));
    let record = run::record_run(&command.arguments)?;
    let report = Report::new(&record);
    let offered_per_second = report.submitted_count as f64 * 1e6 / record.load.duration_us as f64;
    let promises = judge_promises(&report, offered_per_second);
    println!("{report}\n");
    promises.iter().for_each(|promise| println!("{promise}"));
    let is_success = promises.iter().all(|promise| promise.verdict == Verdict::Held);
    Ok(if is_success { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
