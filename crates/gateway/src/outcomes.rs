//! The tasks that send waiters their outcomes, and keep the header for subscribers current.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use pelham_flow::config::RETRY_BUDGET;
use pelham_types::{
    Height,
    client_protocol::{BlockEntries, HEADER_INTERVAL_MS, Refusal, ServerMessage},
};
use tokio::{
    sync::{Notify, OwnedSemaphorePermit, watch},
    time::{Instant, sleep, timeout_at},
};

use crate::{FoundEntries, Gateway, Recipient, Waiter, report_store_error, session::Requester};

/// The least time between two configurations for subscribers, however often members rotate keys.
const CONFIGURATION_INTERVAL: Duration = Duration::from_secs(1);
/// The time between two searches for expired waiters.
const EXPIRY_INTERVAL: Duration = Duration::from_secs(1);
/// The receipts that a job has proved are sent after this time, even if more remain.
const MAX_PROOF_JOB_TIME: Duration = Duration::from_millis(20);
/// No job for the receipts of a bundle's repeated ids starts later, because its new ids wait meanwhile.
const MAX_PROOF_DELAY: Duration = Duration::from_millis(50);

/// Answers the waiters of each newly certified block and checks the standbys, until the gateway is
/// dropped. The timer ends only while the network makes no progress.
pub(crate) async fn push_outcomes(
    gateway: Weak<Gateway>,
    mut heights: watch::Receiver<Height>,
    check_signal: Arc<Notify>,
) {
    let mut answered_height = *heights.borrow();
    let (mut timeout, mut next_expiry_at) = (Duration::ZERO, Instant::now());
    loop {
        tokio::select! {
            Ok(()) = heights.changed() => {}
            () = check_signal.notified() => {}
            () = sleep(timeout) => {}
        }
        let Some(gateway) = gateway.upgrade() else { return };
        let is_expiry_due = Instant::now() >= next_expiry_at;
        if is_expiry_due {
            next_expiry_at = Instant::now() + EXPIRY_INTERVAL;
            gateway.state.remove_expired(gateway.get_time_ms());
        }
        let certified_height = *heights.borrow_and_update();
        if is_expiry_due || certified_height > answered_height {
            gateway.refresh_configuration().await;
            for height in answered_height + 1..=certified_height {
                gateway.answer_block(height).await;
            }
            gateway.refresh_header(certified_height).await;
        }
        answered_height = certified_height;
        gateway.check_standbys();
        timeout =
            gateway.state.get_check_interval_ms().map_or(EXPIRY_INTERVAL, Duration::from_millis);
    }
}

impl Gateway {
    async fn answer_block(self: &Arc<Self>, height: Height) {
        // A waiter that is registered after this check finds the height in the index.
        let is_awaited = match self.store.get_cached_block(height) {
            Some(block) => self.state.record_block(&block),
            None => self.state.get_awaited_bundle_count() > 0,
        };
        let answer =
            move |gateway: &Self| gateway.state.answer_block(gateway.get_time_ms(), height);
        if is_awaited && let Ok(report) = self.run_blocking(answer).await.0 {
            for latency_ms in report.latencies_ms {
                self.metrics.lock().latency.record_sample(Duration::from_millis(latency_ms));
            }
            for waiter in report.repeats {
                tokio::spawn(Arc::clone(self).answer_from_index(waiter, None, true));
            }
        }
    }

    /// Passes a change of the configuration to the listener, and then to the subscribers.
    async fn refresh_configuration(self: &Arc<Self>) {
        let configuration = self.store.get_configuration();
        let height = configuration.height;
        if height != self.configuration.borrow().height {
            tracing::info!(height, "the configuration has changed");
            self.state.set_rate_limits(&configuration);
            self.configuration.send_replace(configuration);
        }
        let is_due = match &*self.subscribed_configuration.lock() {
            Some((sent, read_at)) => {
                height > sent.configuration.height && read_at.elapsed() >= CONFIGURATION_INTERVAL
            }
            None => height > 0,
        };
        let read = |gateway: &Self| {
            gateway.store.get_certified_configuration().map_err(report_store_error)
        };
        if is_due && let Ok(Some(certified)) = self.run_blocking(read).await.0 {
            *self.subscribed_configuration.lock() = Some((certified, Instant::now()));
        }
    }

    /// Replaces the subscribers' header if the one at `height` is in a later interval of time.
    async fn refresh_header(self: &Arc<Self>, height: Height) {
        let previous_ms = self.subscribed_header.lock().as_ref().map(|proof| proof.header.time_ms);
        let is_current =
            self.store.get_cached_block(height).zip(previous_ms).is_some_and(|(block, time_ms)| {
                block.header.time_ms / HEADER_INTERVAL_MS == time_ms / HEADER_INTERVAL_MS
            });
        let read = move |gateway: &Self| {
            gateway.state.require_certified(gateway.store.get_header_proof(height))
        };
        if height > 0
            && !is_current
            && let Ok(proof) = self.run_blocking(read).await.0
        {
            *self.subscribed_header.lock() = Some(proof);
        }
    }

    /// Sends the certified entries of `waiter`'s ids, in one message for each block, and then
    /// `PartlyExecuted` if some ids have none. Looks them up unless they are already `found`.
    ///
    /// If the waiter `may_have_new_ids`, a subscriber gets `UsedIds` in place of the receipts that
    /// would wait for the member's budget.
    pub(crate) async fn answer_from_index(
        self: Arc<Self>,
        waiter: Waiter<Requester>,
        found: Option<FoundEntries>,
        may_have_new_ids: bool,
    ) {
        let deadline = (may_have_new_ids && waiter.recipient.is_subscribed())
            .then(|| Instant::now() + MAX_PROOF_DELAY);
        if let Err(refusal) = self.send_indexed_entries(&waiter, found, deadline).await {
            waiter.recipient.send_message(&ServerMessage::Refused(refusal));
        }
    }

    async fn send_indexed_entries(
        self: &Arc<Self>,
        waiter: &Waiter<Requester>,
        found: Option<FoundEntries>,
        deadline: Option<Instant>,
    ) -> Result<(), Refusal> {
        let (requester, ids) = (&waiter.recipient, Arc::clone(&waiter.ids));
        let member = requester.get_member();
        let mut found = match found {
            Some(found) => found,
            None => {
                // These are the ids of skipped groups, so most are used. No look-up may bypass the budget.
                let Some(_slot) = self.wait_for_retry_budget(requester, deadline).await else {
                    requester.send_message(&ServerMessage::UsedIds(ids.to_vec()));
                    return Ok(());
                };
                self.run_retry_job(requester, move |gateway| {
                    Ok((gateway.state.find_entries(member, &ids)?, 0))
                })
                .await?
            }
        };
        while !found.is_empty() && requester.is_connected() {
            let mut slot = self.wait_for_retry_budget(requester, deadline).await;
            if slot.is_none() {
                requester.send_message(&ServerMessage::UsedIds(found.list_ids()));
                return Ok(());
            }
            let blocks;
            let prove_blocks = |gateway: &Self| {
                let (blocks, found) = gateway.prove_blocks(found)?;
                let size_bytes = borsh::object_length(&blocks).unwrap_or(0);
                Ok(((blocks, found), size_bytes))
            };
            (blocks, found) = self.run_retry_job(requester, prove_blocks).await?;
            for (later_count, entries) in (0..blocks.len()).rev().zip(blocks) {
                let message = ServerMessage::Outcomes(entries.into());
                requester.send_with_permit(&message, slot.take_if(|_| later_count == 0));
            }
        }
        if !found.archived_ids.is_empty() {
            requester.send_message(&ServerMessage::ArchivedIds(found.archived_ids));
            return Err(Refusal::ArchiveUnavailable);
        }
        if found.is_partial {
            requester.send_message(&ServerMessage::PartlyExecuted);
        }
        Ok(())
    }

    /// Returns one of the member's slots once its budget for retries allows a job, or `None` at `deadline`.
    /// The budget's permit is not kept, because the job may wait for the archive.
    async fn wait_for_retry_budget(
        &self,
        requester: &Requester,
        deadline: Option<Instant>,
    ) -> Option<OwnedSemaphorePermit> {
        let wait = async {
            let slot = Arc::clone(&requester.session.quota.active_repeats).acquire_owned().await;
            drop(self.retry_throttle.admit_request(requester.get_quota_id().0).await);
            slot.ok()
        };
        match deadline {
            Some(deadline) if Instant::now() >= deadline => None,
            Some(deadline) => timeout_at(deadline, wait).await.ok()?,
            None => wait.await,
        }
    }

    /// Runs `job`, which also returns the bytes of its reply, and charges the member's budget for retries.
    async fn run_retry_job<T: Send + 'static>(
        self: &Arc<Self>,
        requester: &Requester,
        job: impl FnOnce(&Self) -> Result<(T, usize), Refusal> + Send + 'static,
    ) -> Result<T, Refusal> {
        let member = requester.get_quota_id().0;
        let (result, cost) = self.run_blocking(job).await;
        let size_bytes = result.as_ref().map_or(0, |(_, size_bytes)| *size_bytes);
        let cost_ns = cost.as_nanos() as u64 + RETRY_BUDGET.byte_cost_ns * size_bytes as u64;
        self.retry_throttle.charge_member(member, cost_ns);
        result.map(|(value, _)| value)
    }

    /// Proves blocks of `found` for a limited time, and returns them with the rest. Blocks.
    fn prove_blocks(
        &self,
        mut found: FoundEntries,
    ) -> Result<(Vec<BlockEntries>, FoundEntries), Refusal> {
        let (started_at, mut blocks) = (Instant::now(), Vec::new());
        while started_at.elapsed() < MAX_PROOF_JOB_TIME
            && let Some(entries) = self.state.prove_next_block(&mut found)?
        {
            blocks.push(entries);
        }
        Ok((blocks, found))
    }
}
