//! The threads that verify batches and compute settlement certificates.

use std::sync::{Arc, mpsc};

use pelham_validator::{Input, WorkerJob, WorkerJobKind};

use crate::{
    RuntimeError,
    inbox::Inbox,
    process::{lower_thread_niceness, spawn_thread},
};

/// One thread for each kind of job, so that a flood of batches delays no certificate. The core
/// bounds the jobs in flight. Dropping this ends the threads.
pub(crate) struct Workers {
    certificate_jobs: mpsc::Sender<WorkerJob>,
    batch_jobs: mpsc::Sender<WorkerJob>,
}

impl Workers {
    pub fn start(inbox: &Arc<Inbox>) -> Result<Self, RuntimeError> {
        Ok(Self {
            certificate_jobs: start_worker_thread("certifier", inbox)?,
            batch_jobs: start_worker_thread("verifier", inbox)?,
        })
    }

    pub fn submit_job(&self, job: WorkerJob) {
        let queue = match job.kind {
            WorkerJobKind::Certificate => &self.certificate_jobs,
            WorkerJobKind::Batches { .. } => &self.batch_jobs,
        };
        queue.send(job).expect("a worker thread ends only when its queue is dropped");
    }
}

fn start_worker_thread(
    name: &str,
    inbox: &Arc<Inbox>,
) -> Result<mpsc::Sender<WorkerJob>, RuntimeError> {
    let ((sender, jobs), frame_inbox) = (mpsc::channel::<WorkerJob>(), inbox.clone());
    spawn_thread(name, inbox, move || {
        lower_thread_niceness();
        for job in jobs {
            job.run();
            // The input wakes the frame thread, which takes the job's result.
            frame_inbox.push_input(Input::WorkerJobFinished);
        }
        Ok(())
    })?;
    Ok(sender)
}
