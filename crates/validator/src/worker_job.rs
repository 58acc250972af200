//! Computations that no vote waits for, and that the driver therefore runs on other threads.

use std::sync::Arc;

use parking_lot::Mutex;

/// What a [`WorkerJob`] computes. In each epoch, at most one job of each kind is in flight.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WorkerJobKind {
    /// Verifies a peer's settlement certificate, or combines one from shares.
    Certificate,
    /// Verifies peers' batches.
    Batches {
        /// The number of bundles in them.
        bundle_count: usize,
    },
}

/// A computation without I/O. The driver runs it on any thread, and then polls the validator.
#[must_use = "the validator starts no other job of this kind until this one has run"]
pub struct WorkerJob {
    /// What the job computes.
    pub kind: WorkerJobKind,
    function: Box<dyn FnOnce() + Send>,
}

/// Receives a job's result. Dropping it discards the result.
pub(crate) struct JobHandle<T>(Arc<Mutex<Option<T>>>);

impl WorkerJob {
    pub(crate) fn new<T: Send + 'static>(
        kind: WorkerJobKind,
        compute_result: impl FnOnce() -> T + Send + 'static,
    ) -> (Self, JobHandle<T>) {
        let slot = Arc::new(Mutex::new(None));
        let handle = JobHandle(slot.clone());
        let function = Box::new(move || {
            let result = compute_result();
            *slot.lock() = Some(result);
        });
        (Self { kind, function }, handle)
    }

    /// Does the work.
    pub fn run(self) {
        (self.function)();
    }
}

impl<T> JobHandle<T> {
    /// Returns the result once, if the job has finished. It never waits for the worker thread.
    pub fn take_result(&self) -> Option<T> {
        self.0.try_lock()?.take()
    }
}
