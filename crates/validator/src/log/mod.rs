//! A validator's two logs.
//!
//! The [vote log](VoteLog) is small. It is synced before each frame, and truncated behind the last
//! checkpoint. The [batch log](BatchLog) is synced by another thread, so only ACKs and execution
//! wait for it. Each frame records the batch log's durable end in the vote log, so evidence that
//! the vote log is current covers both.

mod batches;
mod manifest;
pub(crate) mod migration;
mod positions;
mod record;
mod votes;

use std::sync::Arc;

use pelham_storage::{FileSystem, StorageError, SyncJob};

pub use self::manifest::VOTE_LOG_NAME;
pub(crate) use self::{
    batches::{BatchLog, BatchPositions},
    manifest::{MANIFEST_NAME, Manifest},
    positions::ReplayPositions,
    record::{FrameState, Record, ReportEvidence, Summary},
    votes::{VoteLog, VotesSynced},
};

/// Disk work that no frame waits for. The driver runs these jobs in order, on any thread, and
/// polls the validator after each.
#[must_use = "batches become durable only when the job runs"]
pub struct LogJob(Work);

enum Work {
    SyncBatches(SyncJob),
    TruncateVotes(Arc<dyn FileSystem>, Manifest),
}

impl LogJob {
    /// Returns whether the work is one write and one fsync of the batch log.
    pub fn is_sync(&self) -> bool {
        matches!(self.0, Work::SyncBatches(_))
    }

    /// Does the work. An error must stop the validator.
    pub fn run(self) -> Result<(), StorageError> {
        match self.0 {
            Work::SyncBatches(job) => job.run(),
            Work::TruncateVotes(file_system, manifest) => manifest.truncate_log(&*file_system),
        }
    }
}
