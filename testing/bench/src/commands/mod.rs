//! The subcommands.

mod classify;
mod long_run;
mod main_job;
mod node;
mod prepare;
mod report;
mod run;
mod series;
mod table;

use std::{path::PathBuf, process::ExitCode};

use anyhow::{Context, Result};

use crate::{
    child,
    leak::write_features,
    options::OutputOptions,
    record::Record,
    report::{PhaseTables, Report},
    scratch,
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Start a cluster on this machine, load and attack it, check it, and report
    Run(Box<run::Arguments>),
    /// Run 120 validators at peak load under the full attack, and print whether each promise held
    MainJob(main_job::Arguments),
    /// Run an hour at peak load with kills, lost disks and an archive outage, and judge the trends
    LongRun(long_run::Arguments),
    /// Create the keys and the genesis for one validator on each of several machines
    Prepare(prepare::Arguments),
    /// Run one machine's validator, its share of the load and its part of the attack
    Node(Box<node::Arguments>),
    /// Merge the result files of all machines, cross-check them, and report
    Report(report::Arguments),
    /// Run a list of cases with `node`, back to back
    Series(series::Arguments),
    /// Merge the result files of a series, and print one row for each case
    Table(table::Arguments),
    /// Train the proposer classifier on some captures, and test it on others
    Classify(classify::Arguments),
    #[command(hide = true)]
    Validator {
        #[arg(long)]
        config: PathBuf,
        #[arg(long)]
        behavior: String,
    },
    #[command(hide = true)]
    RemoveScratch { path: PathBuf },
}

impl Command {
    pub fn run(self) -> Result<ExitCode> {
        match self {
            Self::Run(arguments) => return run::run_cluster(&arguments),
            Self::MainJob(arguments) => return main_job::run_main_job(arguments),
            Self::LongRun(arguments) => return long_run::run_long_run(arguments),
            Self::Report(arguments) => return report::merge_results(&arguments),
            Self::Series(arguments) => return series::run_series(&arguments),
            Self::Table(arguments) => return table::print_table(&arguments),
            Self::Prepare(arguments) => prepare::prepare_cluster(arguments)?,
            Self::Node(arguments) => node::run_node(&arguments)?,
            Self::Classify(arguments) => classify::classify_captures(&arguments)?,
            Self::Validator { config, behavior } => {
                child::run_child(&config, &serde_json::from_str(&behavior)?)?
            }
            Self::RemoveScratch { path } => scratch::remove_after_parent(&path)?,
        }
        Ok(ExitCode::SUCCESS)
    }
}

/// Prints the report, and returns the exit code: 1 if there are violations.
fn print_report(record: &Record, output: &OutputOptions) -> Result<ExitCode> {
    let report = Report::new(record);
    println!("{}", if output.json { serde_json::to_string(&report)? } else { report.to_string() });
    if output.phases {
        print!("{}", PhaseTables(&report));
    }
    if let Some(path) = &output.features {
        let log = record.rounds.as_ref().filter(|log| log.has_capture);
        write_features(path, log.context("--features needs a run with --capture")?)?;
    }
    Ok(if report.violations.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
