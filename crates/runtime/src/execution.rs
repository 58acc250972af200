//! The executor thread and the background thread that runs its jobs.

use std::{
    sync::{Arc, mpsc},
    thread::JoinHandle,
};

use pelham_store::{ExecutionTask, Executor, StoreJob};
use pelham_validator::Input;

use crate::{RuntimeError, inbox::Inbox, process::spawn_thread};

/// The executor waits when this many jobs are queued, and the core then stops sending it blocks.
const MAX_QUEUED_JOBS: usize = 16;

/// The handle of both threads.
pub(crate) struct Execution {
    /// The core bounds the tasks in flight, so that the frame thread never waits here.
    tasks: mpsc::Sender<ExecutionTask>,
    thread: JoinHandle<()>,
}

impl Execution {
    pub fn start(mut executor: Executor, inbox: &Arc<Inbox>) -> Result<Self, RuntimeError> {
        let (tasks, task_receiver) = mpsc::channel();
        let (jobs, job_receiver) = mpsc::sync_channel::<StoreJob>(MAX_QUEUED_JOBS);
        let run_jobs = move || Ok(job_receiver.into_iter().try_for_each(StoreJob::run)?);
        let background_thread = spawn_thread("background", inbox, run_jobs)?;
        let results = inbox.clone();
        let thread = spawn_thread("executor", inbox, move || {
            for task in task_receiver {
                if let Some(header) = executor.handle_task(task)? {
                    results.push_input(Input::Executed(header));
                }
                // A closed channel means that a job has failed, which stops the validator.
                if std::iter::from_fn(|| executor.take_job()).any(|job| jobs.send(job).is_err()) {
                    return Ok(());
                }
            }
            drop(jobs);
            background_thread.join().ok();
            match results.take_stop_result() {
                Some(Err(error)) => Err(error),
                _ => write_checkpoint(executor),
            }
        })?;
        Ok(Self { tasks, thread })
    }

    pub fn submit_task(&self, task: ExecutionTask) {
        // A closed channel means that the executor has failed, which stops the validator.
        self.tasks.send(task).ok();
    }

    /// Finishes the queued tasks and writes a checkpoint. An error is left in the inbox.
    pub fn finish_tasks(self) {
        drop(self.tasks);
        self.thread.join().ok();
    }
}

fn write_checkpoint(mut executor: Executor) -> Result<(), RuntimeError> {
    executor.start_checkpoint()?;
    Ok(std::iter::from_fn(|| executor.take_job()).try_for_each(StoreJob::run)?)
}
