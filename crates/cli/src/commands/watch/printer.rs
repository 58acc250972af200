//! The thread that writes the output of `pelham watch`.
//!
//! A write blocks for as long as its consumer stalls. On a thread of its own it delays neither the
//! handling of a signal nor the exit.

use std::{
    io,
    sync::{
        Arc, Mutex, PoisonError,
        atomic::{AtomicBool, Ordering},
    },
    thread,
    time::Duration,
};

use pelham_client::Cursor;
use tokio::{
    sync::{mpsc, oneshot},
    time::timeout,
};

use crate::output::print_note;

/// The wait for a write in progress at the exit.
const WRITE_TIMEOUT: Duration = Duration::from_secs(1);
const QUEUE_LENGTH: usize = 64;

/// Writes something, and returns the cursor that resumes after it, if that has moved.
type Job = Box<dyn FnOnce() -> anyhow::Result<Option<Cursor>> + Send>;

/// Queues jobs for the thread, which ends after the last one once this value is dropped.
pub(super) struct JobQueue(mpsc::Sender<Job>);

pub(super) struct Printer {
    /// The cursor after the last completed job.
    cursor: Arc<Mutex<Cursor>>,
    is_stopped: Arc<AtomicBool>,
    result: oneshot::Receiver<anyhow::Result<()>>,
}

impl JobQueue {
    /// Waits while the queue is full. [`Printer::wait_for_result`] reports a failure.
    pub async fn queue_job(
        &self,
        job: impl FnOnce() -> anyhow::Result<Option<Cursor>> + Send + 'static,
    ) {
        if self.0.send(Box::new(job)).await.is_err() {
            std::future::pending().await
        }
    }

    pub async fn queue_note(&self, note: String) {
        let print = move || {
            print_note(note);
            Ok(None)
        };
        self.queue_job(print).await;
    }
}

impl Printer {
    pub fn start(from: Cursor) -> io::Result<(Self, JobQueue)> {
        let (queue, mut jobs) = mpsc::channel::<Job>(QUEUE_LENGTH);
        let (result_sender, result) = oneshot::channel();
        let printer = Self { cursor: Arc::new(from.into()), is_stopped: Arc::default(), result };
        let (cursor, is_stopped) = (printer.cursor.clone(), printer.is_stopped.clone());
        let mut run_jobs = move || {
            while let Some(job) = jobs.blocking_recv()
                && !is_stopped.load(Ordering::Relaxed)
            {
                if let Some(next) = job()? {
                    *cursor.lock().unwrap_or_else(PoisonError::into_inner) = next;
                }
            }
            Ok(())
        };
        thread::Builder::new().spawn(move || drop(result_sender.send(run_jobs())))?;
        Ok((printer, JobQueue(queue)))
    }

    /// Waits until a job has failed, or the queue is dropped and empty. Call it until it returns once.
    pub async fn wait_for_result(&mut self) -> anyhow::Result<()> {
        (&mut self.result).await?
    }

    /// Discards the queued jobs, and gives the running one a short time. The queue must be dropped.
    pub async fn stop_jobs(&mut self) -> anyhow::Result<()> {
        self.is_stopped.store(true, Ordering::Relaxed);
        timeout(WRITE_TIMEOUT, self.wait_for_result()).await.unwrap_or(Ok(()))
    }

    pub fn get_cursor(&self) -> Cursor {
        *self.cursor.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Prints `note`, unless standard error is stalled too.
pub(super) async fn print_last_note(note: String) {
    let (sender, printed) = oneshot::channel();
    let print = move || {
        print_note(note);
        sender.send(()).ok();
    };
    if thread::Builder::new().spawn(print).is_ok() {
        timeout(WRITE_TIMEOUT, printed).await.ok();
    }
}
