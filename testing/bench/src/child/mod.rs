//! A validator process of the benchmark. Unless its [`Behavior`] selects a hook, it is the validator
//! that `pelham validator run` starts, with timed fsyncs and stages.

mod misbehavior;
mod non_holder;
mod timed_disk;

use std::{
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread,
};

use anyhow::{Context, Result};
use pelham_cluster::Cluster;
use pelham_config::ValidatorConfig;
use pelham_faultfs::VolatileFileSystem;
use pelham_runtime::{HookContext, Hooks, RunOptions, run_validator};
use pelham_storage::{DiskFileSystem, FileSystem};
use pelham_types::{ValidatorIndex, frame::Topic};
use pelham_validator::{Input, Node, Now, Output, Priority, Status, Validator, ValidatorError};
use serde::{Deserialize, Serialize};
use signal_hook::{
    consts::{SIGUSR1, SIGUSR2},
    iterator::Signals,
};

pub use self::misbehavior::Misbehavior;
use self::{non_holder::NonHolder, timed_disk::Timed};
use crate::{
    health::FsyncTable,
    initial_ids::refuse_backfills,
    probe::{Probe, ProbeRole, open_fifo},
    stages::{StageRecorder, start_event_writer},
};

/// Twice the skew that voters tolerate.
const CLOCK_SKEW_MS: i64 = 10_000;

/// How a validator differs from the product.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Behavior {
    /// The cluster directory, from which a misbehaving validator reads the keys that it needs.
    pub cluster_directory: PathBuf,
    pub index: ValidatorIndex,
    /// The file of the machine's [`FsyncTable`].
    pub fsync_table_file: PathBuf,
    pub misbehavior: Option<Misbehavior>,
    /// The FIFO to report to, and what to report.
    pub probe: Option<(PathBuf, ProbeRole)>,
    /// The file for the events of stages, and the number of transfers for each sampled one.
    pub stages: Option<(PathBuf, u32)>,
    /// Unsynced writes are lost with the process, and SIGUSR1 fills the disk.
    pub has_faulty_disk: bool,
    /// SIGUSR2 skews the clock: ahead for an even index, and behind for an odd one.
    pub has_faulty_clock: bool,
    pub has_initial_ids: bool,
    /// It stores no chunk of a peer's batch, and repairs none.
    pub is_non_holder: bool,
}

struct SkewedNode {
    node: Box<dyn Node>,
    is_skewed: Arc<AtomicBool>,
    skew_ms: i64,
}

/// Runs the validator until it fails or receives SIGTERM.
pub fn run_child(config_file: &Path, behavior: &Behavior) -> Result<()> {
    let (mut config, mut hooks) = (ValidatorConfig::load(config_file)?, Hooks::default());
    if let Some(misbehavior) = behavior.misbehavior.clone() {
        misbehavior.install_hooks(
            &mut hooks,
            &Cluster::open(&behavior.cluster_directory)?,
            &config,
        )?;
    }
    install_disk(&mut hooks, behavior)?;
    if behavior.has_initial_ids {
        refuse_backfills(&mut hooks);
    }
    if behavior.is_non_holder {
        config.min_repair_interval_ms = Some(u32::MAX);
        add_wrapper(&mut hooks, |node, _| Box::new(NonHolder(node)));
    }
    if behavior.has_faulty_clock {
        let is_skewed = Arc::new(AtomicBool::new(false));
        signal_hook::flag::register(SIGUSR2, is_skewed.clone())?;
        add_wrapper(&mut hooks, move |node, context| {
            let skew_ms =
                if context.keys.index.0 % 2 == 0 { CLOCK_SKEW_MS } else { -CLOCK_SKEW_MS };
            Box::new(SkewedNode { node, is_skewed, skew_ms })
        });
    }
    if let Some((path, role)) = behavior.probe.clone() {
        let fifo = open_fifo(&path).with_context(|| format!("cannot open {}", path.display()))?;
        add_wrapper(&mut hooks, move |node, context| {
            Box::new(Probe::new(node, fifo, context.keys.index, role, context.network.bounds))
        });
    }
    if let Some((path, sample_interval)) = behavior.stages.clone() {
        let events =
            start_event_writer(&path).with_context(|| format!("cannot open {}", path.display()))?;
        add_wrapper(&mut hooks, move |node, context| {
            let (index, bounds) = (context.keys.index, context.network.bounds);
            Box::new(StageRecorder::new(node, events, index, bounds, sample_interval))
        });
    }
    Ok(run_validator(config, RunOptions::default(), hooks)?)
}

/// Wraps the node that `hooks` builds so far.
fn add_wrapper(
    hooks: &mut Hooks,
    wrap: impl FnOnce(Box<dyn Node>, &HookContext) -> Box<dyn Node> + 'static,
) {
    let wrap_inner = hooks.wrap_node.take();
    hooks.wrap_node = Some(Box::new(|validator: Validator, context: HookContext| {
        let node = match wrap_inner {
            Some(wrap_inner) => wrap_inner(validator, context.clone()),
            None => Box::new(validator),
        };
        wrap(node, &context)
    }));
}

fn install_disk(hooks: &mut Hooks, behavior: &Behavior) -> Result<()> {
    let (table, index) = (Arc::new(FsyncTable::open(&behavior.fsync_table_file)?), behavior.index);
    let fill_signals = behavior.has_faulty_disk.then(|| Signals::new([SIGUSR1])).transpose()?;
    hooks.open_file_system = Some(Box::new(move |directory| {
        let inner: Arc<dyn FileSystem> = match fill_signals {
            None => Arc::new(DiskFileSystem::open(directory)?),
            Some(mut signals) => {
                let file_system = Arc::new(VolatileFileSystem::open(directory, None)?);
                let disk = file_system.clone();
                thread::spawn(move || signals.forever().for_each(|_| disk.set_capacity(Some(0))));
                file_system
            }
        };
        Ok(Arc::new(Timed { inner, table, index }) as Arc<dyn FileSystem>)
    }));
    Ok(())
}

impl SkewedNode {
    fn skew_clock(&self, now: Now) -> Now {
        let skew_ms = if self.is_skewed.load(Ordering::Relaxed) { self.skew_ms } else { 0 };
        Now { unix_ms: now.unix_ms.saturating_add_signed(skew_ms), ..now }
    }
}

impl Node for SkewedNode {
    fn handle_input(&mut self, now: Now, input: Input) {
        self.node.handle_input(self.skew_clock(now), input);
    }

    fn poll_output(&mut self, now: Now) -> Result<Output, ValidatorError> {
        self.node.poll_output(self.skew_clock(now))
    }

    fn get_deadline_us(&self) -> u64 {
        self.node.get_deadline_us()
    }

    fn get_priority(&self, topic: Topic) -> Option<Priority> {
        self.node.get_priority(topic)
    }

    fn get_status(&self) -> Status {
        self.node.get_status()
    }
}
