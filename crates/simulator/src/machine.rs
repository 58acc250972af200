//! One validator's disk, clock and process.

use std::{collections::VecDeque, sync::Arc};

use parking_lot::Mutex;
use pelham_faultfs::{MemoryFileSystem, Snapshot};
use pelham_store::{ExecutionTask, Executor, Store, StoreError};
use pelham_types::{Header, Height};
use pelham_validator::{BundleQueue, Input, Node};

/// The state that a crash destroys.
pub(crate) struct Process {
    pub node: Box<dyn Node>,
    pub store: Arc<Store>,
    pub executor: Executor,
    pub bundle_queue: Arc<Mutex<BundleQueue>>,
    pub inputs: Vec<Input>,
    pub tasks: VecDeque<ExecutionTask>,
    /// The time of the next scheduled poll.
    pub poll_at_us: u64,
    /// The highest certified height, anywhere, when the process started.
    pub certified_height_at_start: Height,
    pub is_paused: bool,
}

impl Process {
    /// Runs the queued tasks and their background jobs, and returns the new headers.
    pub fn run_tasks(&mut self) -> Result<Vec<Header>, StoreError> {
        let mut headers = Vec::new();
        while let Some(task) = self.tasks.pop_front() {
            headers.extend(self.executor.handle_task(task)?);
            while let Some(job) = self.executor.take_job() {
                job.run()?;
            }
        }
        Ok(headers)
    }
}

/// The state that outlives a process.
pub(crate) struct Machine {
    pub file_system: Arc<MemoryFileSystem>,
    pub backup: Option<Snapshot>,
    pub process: Option<Process>,
    /// Counts starts, so that an event for an earlier process is dropped.
    pub incarnation: u64,
    pub clock_offset_ms: i64,
    pub is_disk_failing: bool,
    /// Whether the disk has ever been wiped or restored.
    pub has_lost_disk: bool,
    pub is_recovery_requested: bool,
}

impl Machine {
    pub fn new(file_system: Arc<MemoryFileSystem>) -> Self {
        Self {
            file_system,
            backup: None,
            process: None,
            incarnation: 0,
            clock_offset_ms: 0,
            is_disk_failing: false,
            has_lost_disk: false,
            is_recovery_requested: false,
        }
    }

    /// Returns the process if it is running and not paused.
    pub fn get_active_process(&mut self) -> Option<&mut Process> {
        self.process.as_mut().filter(|process| !process.is_paused)
    }

    pub fn is_active(&self) -> bool {
        self.process.as_ref().is_some_and(|process| !process.is_paused)
    }
}
