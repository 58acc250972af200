//! Each member's share of the gateway's memory, over all its connections.
//!
//! A member that does not read its responses is disconnected, which affects no other member.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use pelham_crypto::signature::PublicKey;
use pelham_storage::measure_archive_wait;
use pelham_sync::measure_cpu_time;
use pelham_types::{AccountId, Configuration, OPERATOR};
use tokio::sync::Semaphore;

/// The most bytes that wait to be written to a member.
const MAX_OUTGOING_BYTES: usize = 16 << 20;
/// The most reads of a member that have been received and not answered.
const MAX_QUEUED_READS: usize = 256;
/// The most reads of a member that are executing or being written. A read of payloads mostly waits
/// for holders, for up to 300 ms under attack.
const MAX_ACTIVE_READS: usize = 12;
/// The most jobs for repeated ids of a member that are executing or being written.
const MAX_ACTIVE_REPEATS: usize = 4;
/// A job's waits for the disk or for a core count this many times less than its CPU time. They
/// still bound a member's reads in flight on a slow disk, but other load barely shrinks its share.
const WAIT_DISCOUNT: u32 = 8;

pub(crate) struct MemberQuota {
    pub outgoing_bytes: Arc<Semaphore>,
    pub queued_reads: Arc<Semaphore>,
    pub active_reads: Arc<Semaphore>,
    /// Held by a job for the receipts of repeated ids until they are written.
    pub active_repeats: Arc<Semaphore>,
    /// Held by the look-up of an overdue bundle.
    pub active_overdue_checks: Semaphore,
}

/// Returns the id under which the use of `owner`'s `key` is limited. Each operator key has an id of
/// its own, which no account has, so a stolen one cannot crowd out its own revocation.
pub(crate) fn get_quota_id(
    configuration: &Configuration,
    owner: AccountId,
    key: &PublicKey,
) -> AccountId {
    let records = configuration.operator_keys.get_records();
    let find_index = || records.iter().position(|record| record.key == *key).unwrap_or(0);
    if owner == OPERATOR { AccountId(OPERATOR.0 - find_index() as u16) } else { owner }
}

impl MemberQuota {
    pub fn new() -> Self {
        Self {
            outgoing_bytes: Arc::new(Semaphore::new(MAX_OUTGOING_BYTES)),
            queued_reads: Arc::new(Semaphore::new(MAX_QUEUED_READS)),
            active_reads: Arc::new(Semaphore::new(MAX_ACTIVE_READS)),
            active_repeats: Arc::new(Semaphore::new(MAX_ACTIVE_REPEATS)),
            active_overdue_checks: Semaphore::new(1),
        }
    }

    /// Returns whether an optional message leaves enough room for the member's responses.
    pub fn has_spare_outgoing_bytes(&self) -> bool {
        self.outgoing_bytes.available_permits() >= MAX_OUTGOING_BYTES * 3 / 4
    }
}

/// Runs `job`, and returns its result and the time to charge for it.
pub(crate) fn measure_job_cost<T>(job: impl FnOnce() -> T) -> (T, Duration) {
    let started_at = Instant::now();
    let ((result, archive_wait), cpu_time) = measure_cpu_time(|| measure_archive_wait(job));
    let local_wait = started_at.elapsed().saturating_sub(archive_wait + cpu_time);
    (result, cpu_time + local_wait / WAIT_DISCOUNT)
}
