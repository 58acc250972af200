//! Each member's share of the gateway's memory and CPU time, over all its connections.
//!
//! A member that exceeds a time share is slowed down, by no longer reading its requests. One that
//! does not read its responses is disconnected. Neither affects another member's submissions.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use pelham_crypto::signature::PublicKey;
use pelham_storage::measure_archive_wait;
use pelham_sync::measure_cpu_time;
use pelham_types::{AccountId, Configuration, OPERATOR};
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep_until},
};

/// The most bytes that wait to be written to a member.
const MAX_OUTGOING_BYTES: usize = 8 << 20;
/// The most reads of a member that have been received and not answered.
const MAX_QUEUED_READS: usize = 256;
/// The most reads of a member that are executing or being written.
const MAX_ACTIVE_READS: usize = 6;
/// The most jobs for repeated ids of a member that are executing or being written.
const MAX_ACTIVE_REPEATS: usize = 4;
/// The cost of receiving and answering any request, beyond its measured time.
const REQUEST_COST: Duration = Duration::from_micros(20);
/// A job's waits for the disk or for a core count this many times less than its CPU time. They
/// still bound a member's reads in flight on a slow disk, but other load barely shrinks its share.
const WAIT_DISCOUNT: u32 = 8;
/// The time by which a [`Pacer`]'s user may run ahead of its share.
const BURST_TIME: Duration = Duration::from_millis(500);

pub(crate) struct MemberQuota {
    pub outgoing_bytes: Arc<Semaphore>,
    pub queued_reads: Arc<Semaphore>,
    pub active_reads: Arc<Semaphore>,
    /// Held by a job for the receipts of repeated ids until they are written.
    pub active_repeats: Arc<Semaphore>,
    /// Charged for every `Submit` and `Await` that does not add a bundle to the sink.
    pub submission_pacer: Pacer,
}

/// Limits work to a fraction of one thread's time.
pub(crate) struct Pacer {
    share_percent: u32,
    /// The time at which the work charged so far is paid for.
    paid_at: Mutex<Instant>,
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
            submission_pacer: Pacer::new(10),
        }
    }

    /// Returns whether an optional message leaves enough room for the member's responses.
    pub fn has_spare_outgoing_bytes(&self) -> bool {
        self.outgoing_bytes.available_permits() >= MAX_OUTGOING_BYTES * 3 / 4
    }
}

impl Pacer {
    fn new(share_percent: u32) -> Self {
        Self { share_percent, paid_at: Mutex::new(Instant::now()) }
    }

    /// Waits until at most `BURST_TIME` of earlier work is unpaid.
    pub async fn wait_for_turn(&self) {
        let paid_at = *self.paid_at.lock();
        if paid_at > Instant::now() + BURST_TIME {
            sleep_until(paid_at - BURST_TIME).await;
        }
    }

    /// Charges one request that ran for `cost`.
    pub fn charge_request(&self, cost: Duration) {
        self.charge_requests(cost, 1);
    }

    /// Returns whether over a quarter of the burst is used.
    pub fn is_exhausted(&self) -> bool {
        *self.paid_at.lock() > Instant::now() + BURST_TIME / 4
    }

    pub fn charge_requests(&self, cost: Duration, request_count: u32) {
        let mut paid_at = self.paid_at.lock();
        *paid_at = Instant::now().max(*paid_at)
            + (cost + REQUEST_COST) * request_count * 100 / self.share_percent;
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

    #[tokio::test(start_paused = true)]
    async fn pacer_allows_a_burst_and_then_its_share() {
        let (pacer, started_at) = (Pacer::new(20), Instant::now());
        let mut elapsed_ms = Vec::new();
        for _ in 0..=100 {
            pacer.wait_for_turn().await;
            elapsed_ms.push(started_at.elapsed().as_millis());
            pacer.charge_request(Duration::from_millis(10) - REQUEST_COST);
        }
        assert_eq!(elapsed_ms[10], 0);
        assert_eq!(elapsed_ms[100], 100 * 50 - BURST_TIME.as_millis());
    }
}
