//! The executor thread, the background thread that runs its jobs, and the ID look-up threads.

use std::{
    iter,
    sync::{Arc, mpsc},
    thread::JoinHandle,
};

use parking_lot::Mutex;
use pelham_execution::{ExecutionTask, Executor, IdLookupJob, Store, StoreJob};
use pelham_validator::Input;

use crate::{
    RuntimeError,
    inbox::Inbox,
    process::{lower_thread_niceness, spawn_thread},
};

/// The executor waits when this many jobs are queued, and the core then stops sending it blocks.
const MAX_QUEUED_JOBS: usize = 16;
/// Each look-up thread has up to 64 disk reads in flight.
const LOOKUP_THREAD_COUNT: usize = 3;
/// Further look-up jobs are dropped, and the executor does their work.
const MAX_QUEUED_LOOKUPS: usize = 1024;

enum Command {
    Execute(Box<ExecutionTask>),
    /// Writes a checkpoint and ends the thread.
    Finish,
}

/// The handle of the executor and background threads. Dropping it ends them without a checkpoint.
pub(crate) struct Execution {
    /// The core bounds the tasks in flight, so that the frame thread never waits here.
    commands: mpsc::Sender<Command>,
    thread: JoinHandle<()>,
}

impl Execution {
    pub fn start(
        executor: Executor,
        store: &Store,
        inbox: &Arc<Inbox>,
    ) -> Result<Self, RuntimeError> {
        start_lookup_threads(store, inbox)?;
        let (commands, receiver) = mpsc::channel();
        let results = inbox.clone();
        let run = move || run_executor(executor, &receiver, &results);
        Ok(Self { commands, thread: spawn_thread("executor", inbox, run)? })
    }

    pub fn submit_task(&self, task: ExecutionTask) {
        // A closed channel means that the executor has failed, which stops the validator.
        self.commands.send(Command::Execute(task.into())).ok();
    }

    /// Finishes the queued tasks and writes a checkpoint. An error is left in the inbox.
    pub fn finish_tasks(self) {
        self.commands.send(Command::Finish).ok();
        self.thread.join().ok();
    }
}

/// Starts threads that end when `store` is dropped.
fn start_lookup_threads(store: &Store, inbox: &Arc<Inbox>) -> Result<(), RuntimeError> {
    let (jobs, receiver) = mpsc::sync_channel(MAX_QUEUED_LOOKUPS);
    store.pending.set_id_lookup_listener(Box::new(move |job| _ = jobs.try_send(job)));
    for receiver in iter::repeat_n(Arc::new(Mutex::new(receiver)), LOOKUP_THREAD_COUNT) {
        spawn_thread("id-lookup", inbox, move || {
            iter::from_fn(|| receiver.lock().recv().ok()).for_each(IdLookupJob::run);
            Ok(())
        })?;
    }
    Ok(())
}

fn run_executor(
    mut executor: Executor,
    commands: &mpsc::Receiver<Command>,
    inbox: &Arc<Inbox>,
) -> Result<(), RuntimeError> {
    let (jobs, job_receiver) = mpsc::sync_channel(MAX_QUEUED_JOBS);
    let run_jobs = move || Ok(job_receiver.into_iter().try_for_each(StoreJob::run)?);
    let background_thread = spawn_thread("background", inbox, run_jobs)?;
    lower_thread_niceness();
    loop {
        let task = match commands.recv() {
            Ok(Command::Execute(task)) => *task,
            Ok(Command::Finish) => break,
            Err(mpsc::RecvError) => return Ok(()),
        };
        if let Some(result) = executor.handle_task(task)? {
            inbox.push_input(Input::Executed(result));
        }
        // A closed channel means that a job has failed, which stops the validator.
        if iter::from_fn(|| executor.take_job()).any(|job| jobs.send(job).is_err()) {
            return Ok(());
        }
    }
    drop(jobs);
    background_thread.join().ok();
    // After a failed job, the files are in an unknown state that no checkpoint may cover.
    inbox.take_stop_result().unwrap_or(Ok(()))?;
    executor.start_checkpoint()?;
    Ok(iter::from_fn(|| executor.take_job()).try_for_each(StoreJob::run)?)
}
