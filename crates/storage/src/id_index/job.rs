//! The queue between the writer and the compactor, and the job that drains it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use arc_swap::ArcSwap;
use parking_lot::Mutex;

use super::compactor::Compactor;
use super::run_set::RunSet;
use super::view::FrozenMemtable;
use crate::{Result, StorageError};

/// Beyond this many tasks the writer does the work itself, which bounds memory.
const MAX_QUEUED_TASKS: usize = 8;

pub(super) enum Task {
    Flush(Arc<FrozenMemtable>),
    Checkpoint {
        prepare_state: Box<dyn FnOnce() -> Result<Vec<u8>> + Send>,
        on_durable: Box<dyn FnOnce() + Send>,
    },
}

/// The state that the writer shares with jobs.
pub(super) struct Scheduler {
    name: String,
    are_filters_stale: Arc<AtomicBool>,
    /// Locked for a whole step, so tasks complete in order whichever thread runs them.
    compactor: Mutex<Compactor>,
    tasks: Mutex<VecDeque<Task>>,
    /// The runs after the last completed step.
    pub runs: ArcSwap<RunSet>,
    has_job: AtomicBool,
    is_poisoned: AtomicBool,
}

/// Pending flushes, merges and checkpoints of an [`IdIndex`](super::IdIndex).
///
/// It may run on any thread. If it is dropped instead, the next `take_job` returns the work again.
#[must_use = "checkpoints become durable only when the job runs"]
pub struct Job {
    scheduler: Arc<Scheduler>,
}

impl Job {
    /// Works until no task is pending, and merges have kept pace with the flushes.
    /// After an error the index refuses further changes.
    pub fn run(self) -> Result<()> {
        while self.scheduler.run_step()? {}
        Ok(())
    }
}

impl Drop for Job {
    fn drop(&mut self) {
        self.scheduler.has_job.store(false, SeqCst);
    }
}

impl std::fmt::Debug for Job {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_tuple("Job").field(&self.scheduler.name).finish()
    }
}

impl Scheduler {
    pub fn new(name: &str, compactor: Compactor) -> Self {
        Self {
            name: name.to_owned(),
            are_filters_stale: compactor.are_filters_stale.clone(),
            runs: ArcSwap::from_pointee(compactor.runs.clone()),
            compactor: Mutex::new(compactor),
            tasks: Mutex::default(),
            has_job: AtomicBool::new(false),
            is_poisoned: AtomicBool::new(false),
        }
    }

    pub fn check_health(&self) -> Result<()> {
        if self.is_poisoned.load(SeqCst) {
            return Err(StorageError::Poisoned { file: self.name.clone() });
        }
        Ok(())
    }

    pub fn submit_task(&self, task: Task) -> Result<()> {
        self.tasks.lock().push_back(task);
        while self.count_tasks() > MAX_QUEUED_TASKS {
            self.run_step()?;
        }
        Ok(())
    }

    pub fn count_tasks(&self) -> usize {
        self.tasks.lock().len()
    }

    pub fn take_job(self: &Arc<Self>) -> Option<Job> {
        let has_work = self.count_tasks() > 0 || self.are_filters_stale.load(SeqCst);
        (has_work && !self.has_job.swap(true, SeqCst)).then(|| Job { scheduler: self.clone() })
    }

    /// Runs one task, or one step of a merge or of loading filters. Returns false if there is none.
    fn run_step(&self) -> Result<bool> {
        let mut compactor = self.compactor.lock();
        self.check_health()?;
        compactor.release_retired_runs();
        let has_worked = self
            .run_next_work(&mut compactor)
            .inspect_err(|_| self.is_poisoned.store(true, SeqCst))?;
        if has_worked {
            self.runs.store(Arc::new(compactor.runs.clone()));
        }
        Ok(has_worked)
    }

    fn run_next_work(&self, compactor: &mut Compactor) -> Result<bool> {
        let task = if compactor.has_excess_runs() { None } else { self.tasks.lock().pop_front() };
        match task {
            Some(Task::Flush(frozen)) => compactor.flush_memtable(&frozen)?,
            Some(Task::Checkpoint { prepare_state, on_durable }) => {
                compactor.write_checkpoint(prepare_state()?)?;
                on_durable();
            }
            None if self.are_filters_stale.load(SeqCst) => compactor.resize_filters()?,
            None => return compactor.advance_merge(),
        }
        Ok(true)
    }
}
