//! Each member's share of the gateway's memory, over all its connections.
//!
//! A connection whose responses are not read is closed, which affects no other connection.

use std::{
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use pelham_crypto::signature::PublicKey;
use pelham_storage::measure_archive_wait;
use pelham_sync::measure_cpu_time;
use pelham_types::{AccountId, Configuration, OPERATOR};
use tokio::sync::{Notify, Semaphore};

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
    /// The sum of `backlogs`.
    outgoing_bytes: AtomicUsize,
    backlogs: Mutex<Vec<Weak<Backlog>>>,
    pub queued_reads: Arc<Semaphore>,
    pub active_reads: Arc<Semaphore>,
    /// Held by a job for the receipts of repeated ids until they are written.
    pub active_repeats: Arc<Semaphore>,
    /// Held by the look-up of an overdue bundle.
    pub active_overdue_checks: Semaphore,
}

/// The messages that wait to be written to one connection.
#[derive(Default)]
pub(crate) struct Backlog {
    size_bytes: AtomicUsize,
    has_overflowed: AtomicBool,
    /// Tells the connection to close.
    pub overflow_signal: Notify,
}

/// A message's part of its connection's backlog and of its member's quota, until it is dropped.
pub(crate) struct QueuedBytes {
    quota: Arc<MemberQuota>,
    backlog: Arc<Backlog>,
    size_bytes: usize,
}

impl Drop for QueuedBytes {
    fn drop(&mut self) {
        self.quota.outgoing_bytes.fetch_sub(self.size_bytes, Relaxed);
        self.backlog.size_bytes.fetch_sub(self.size_bytes, Relaxed);
    }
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
            outgoing_bytes: AtomicUsize::new(0),
            backlogs: Mutex::default(),
            queued_reads: Arc::new(Semaphore::new(MAX_QUEUED_READS)),
            active_reads: Arc::new(Semaphore::new(MAX_ACTIVE_READS)),
            active_repeats: Arc::new(Semaphore::new(MAX_ACTIVE_REPEATS)),
            active_overdue_checks: Semaphore::new(1),
        }
    }

    /// Returns whether an optional message leaves enough room for the member's responses.
    pub fn has_spare_outgoing_bytes(&self) -> bool {
        self.outgoing_bytes.load(Relaxed) <= MAX_OUTGOING_BYTES / 4
    }

    pub fn add_connection(&self) -> Arc<Backlog> {
        let (backlog, mut backlogs) = (Arc::default(), self.backlogs.lock());
        backlogs.retain(|backlog| backlog.strong_count() > 0);
        backlogs.push(Arc::downgrade(&backlog));
        backlog
    }

    /// Adds a message of `size_bytes` to `backlog`. Beyond the member's limit, this closes the
    /// connection with the largest backlog. Returns `None` if that of `backlog` is closing.
    pub fn reserve_outgoing_bytes(
        self: &Arc<Self>,
        backlog: &Arc<Backlog>,
        size_bytes: usize,
    ) -> Option<QueuedBytes> {
        backlog.size_bytes.fetch_add(size_bytes, Relaxed);
        if self.outgoing_bytes.fetch_add(size_bytes, Relaxed) + size_bytes > MAX_OUTGOING_BYTES {
            self.close_largest_backlog();
        }
        let queued = QueuedBytes { quota: self.clone(), backlog: backlog.clone(), size_bytes };
        (!backlog.has_overflowed.load(Relaxed)).then_some(queued)
    }

    /// Does nothing if the connections that are already closing free enough.
    fn close_largest_backlog(&self) {
        let backlogs = self.backlogs.lock();
        let open = backlogs.iter().filter_map(Weak::upgrade);
        let open = open.filter(|backlog| !backlog.has_overflowed.load(Relaxed));
        let get_size = |backlog: &Arc<Backlog>| backlog.size_bytes.load(Relaxed);
        if open.clone().map(|backlog| get_size(&backlog)).sum::<usize>() > MAX_OUTGOING_BYTES
            && let Some(largest) = open.max_by_key(get_size)
        {
            largest.has_overflowed.store(true, Relaxed);
            largest.overflow_signal.notify_one();
        }
    }
}

/// Runs `job`, and returns its result and the time to charge for it.
pub(crate) fn measure_job_cost<T>(job: impl FnOnce() -> T) -> (T, Duration) {
    let started_at = Instant::now();
    let ((result, archive_wait), cpu_time) = measure_cpu_time(|| measure_archive_wait(job));
    let local_wait = started_at.elapsed().saturating_sub(archive_wait + cpu_time);
    (result, cpu_time + local_wait / WAIT_DISCOUNT)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overflow_closes_only_the_connection_with_the_largest_backlog() {
        let quota = Arc::new(MemberQuota::new());
        let [stalled, healthy] = [(); 2].map(|()| quota.add_connection());
        let unread = quota.reserve_outgoing_bytes(&stalled, MAX_OUTGOING_BYTES).unwrap();
        let responses = [(); 2].map(|()| quota.reserve_outgoing_bytes(&healthy, 100).unwrap());
        assert!(stalled.has_overflowed.load(Relaxed));
        assert!(quota.reserve_outgoing_bytes(&stalled, 100).is_none());
        drop((unread, responses));
        assert_eq!(quota.outgoing_bytes.load(Relaxed), 0);
        assert!(quota.reserve_outgoing_bytes(&healthy, MAX_OUTGOING_BYTES + 1).is_none());
    }
}
