//! `pelham-bench report`.

use std::{
    fs, io,
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::{Context, Result};
use pelham_types::{MemberIndex, MemberSet};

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
    let mut paths = Vec::new();
    find_results(directory, &mut paths)
        .with_context(|| format!("cannot read {}", directory.display()))?;
    paths.sort_unstable();
    let (first, others) = (paths.split_first())
        .with_context(|| format!("{} has no *.{RESULT_EXTENSION} file", directory.display()))?;
    let mut record = Record::load(first)?;
    for path in others {
        (record.merge_from(Record::load(path)?))
            .with_context(|| format!("cannot merge {}", path.display()))?;
    }
    let all: MemberSet = (0..record.setup.validator_count as MemberIndex).collect();
    let missing = all.subtract(&record.validators);
    if !missing.is_empty() {
        let message =
            format!("machines {missing:?} have no result file, so the run is not verified");
        record.findings.violations.add_message(message);
        record.findings.receipt_tallies = None;
    }
    print_report(&record, output)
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
