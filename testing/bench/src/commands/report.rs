//! `pelham-bench report`.

use std::{
    fs, io,
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::{Context, Result, ensure};
use pelham_types::{MemberSet, ValidatorIndex};

use super::{node::RESULT_EXTENSION, print_report};
use crate::{options::OutputOptions, record::Record};

#[derive(clap::Args)]
pub struct Arguments {
    /// The directory that has the result files of one run, at any depth
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    #[command(flatten)]
    output: OutputOptions,
}

pub fn merge_results(Arguments { directory, output }: &Arguments) -> Result<ExitCode> {
    print_report(&merge_records(&list_results(directory)?)?, output)
}

/// Returns the result files under `directory`, of which there is at least one.
pub fn list_results(directory: &Path) -> Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    find_results(directory, &mut paths)
        .with_context(|| format!("cannot read {}", directory.display()))?;
    paths.sort_unstable();
    ensure!(!paths.is_empty(), "{} has no *.{RESULT_EXTENSION} file", directory.display());
    Ok(paths)
}

/// Merges the result files of one run. A missing machine is a violation.
pub fn merge_records(paths: &[PathBuf]) -> Result<Record> {
    let (first, others) = paths.split_first().context("there is no result file")?;
    let mut record = Record::load(first)?;
    for path in others {
        (record.merge_from(Record::load(path)?))
            .with_context(|| format!("cannot merge {}", path.display()))?;
    }
    let all: MemberSet = ValidatorIndex::iter_first(record.setup.validator_count).collect();
    let missing = all.subtract(&record.validators);
    if !missing.is_empty() {
        let message =
            format!("machines {missing:?} have no result file, so the run is not verified");
        record.findings.violations.add_message(message);
        record.findings.receipt_tallies = None;
    }
    Ok(record)
}

fn find_results(directory: &Path, paths: &mut Vec<PathBuf>) -> io::Result<()> {
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            find_results(&entry.path(), paths)?;
        } else if entry.path().extension().is_some_and(|extension| extension == RESULT_EXTENSION) {
            paths.push(entry.path());
        }
    }
    Ok(())
}
