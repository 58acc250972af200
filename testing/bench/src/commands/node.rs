//! `pelham-bench node`.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use pelham_config::LogFormat;
use pelham_runtime::start_logging;
use pelham_types::{MemberSet, ValidatorIndex};

use crate::{
    deployment::{Deployment, Placement, Variation},
    faults::Script,
    options::Scenario,
    scratch::{ScratchDirectory, copy_directory},
    session::{Timeline, run_session},
    system::{get_unix_us, prefault_memory},
};

pub const RESULT_EXTENSION: &str = "result";

#[derive(clap::Parser)]
#[command(args_override_self = true)]
pub struct Arguments {
    /// The directory from `prepare`, which is only read
    #[arg(long, value_name = "DIR")]
    cluster: PathBuf,
    /// This machine's validator
    #[arg(long)]
    index: ValidatorIndex,
    /// When the load starts on all machines; leave time to start and fund the cluster
    #[arg(long, value_name = "UNIX_MS")]
    start_at: u64,
    /// Write INDEX.result into DIR
    #[arg(long, value_name = "DIR")]
    results: PathBuf,
    /// The longest wait for receipts after the load and the faults, in seconds
    #[arg(long, value_name = "SECONDS", default_value_t = 10)]
    drain_timeout: u32,
    /// How long the validator serves the other machines' checks after the drain timeout
    #[arg(long, value_name = "SECONDS", default_value_t = 10)]
    linger: u32,
    #[command(flatten)]
    scenario: Scenario,
}

impl Arguments {
    /// Returns the time from the start of the load until the validator stops.
    pub fn compute_run_time_ms(&self) -> Result<u64> {
        let Scenario { load, attack, .. } = &self.scenario;
        ensure!(load.trace.is_none(), "a series cannot replay --trace; use `node`");
        let read_script = |path: &Path| Script::read(path, MemberSet::CAPACITY);
        let script = attack.faults.as_deref().map(read_script).transpose()?.unwrap_or_default();
        let load_ms = script.get_end_ms().max(u64::from(load.shape.duration) * 1000);
        Ok(load_ms + (u64::from(self.drain_timeout) + u64::from(self.linger)) * 1000)
    }
}

pub fn run_node(arguments: &Arguments) -> Result<()> {
    let Arguments { cluster, index, results, scenario, .. } = arguments;
    let start_us = arguments.start_at.saturating_mul(1000);
    ensure!(
        start_us > get_unix_us(),
        "--start-at {} has passed; it is in Unix milliseconds",
        arguments.start_at
    );
    fs::create_dir_all(results).with_context(|| format!("cannot create {}", results.display()))?;
    if let Some(size_mib) = scenario.tuning.prefault_mib {
        prefault_memory(usize::from(size_mib) << 20)?;
    }
    let _log_writer = start_logging(LogFormat::Text);
    let scratch = ScratchDirectory::create(scenario.directory.as_deref())?;
    let directory = scratch.get_cluster_path();
    copy_directory(cluster, &directory)
        .with_context(|| format!("cannot copy {}", cluster.display()))?;
    let variation = Variation { link_delay_ms: None, start_at_ms: Some(arguments.start_at) };
    let deployment = Deployment::open(&directory, Placement::Node(*index), scenario, variation)?;
    let timeline = Timeline {
        start_us: Some(start_us),
        drain_timeout_us: u64::from(arguments.drain_timeout) * 1_000_000,
        linger_us: u64::from(arguments.linger) * 1_000_000,
    };
    let record = run_session(scenario, deployment, timeline, scratch.get_path())?;
    record.save(&results.join(format!("{index}.{RESULT_EXTENSION}")))
}
