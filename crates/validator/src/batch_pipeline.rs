//! Has batches verified and synced by other threads, so that a vote waits for neither.

use std::sync::Arc;

use pelham_availability::{Availability, VerifiedBatches};
use pelham_types::{Batch, Cryptography, Round, TimingPolicy};
use rand_chacha::ChaCha12Rng;

use crate::{
    Output, WorkerJob, WorkerJobKind, execution::ExecutionQueue, fetcher::Fetcher, log::BatchLog,
    worker_job::JobHandle,
};

/// Bundles are verified before their sync is due once this many wait, which keeps each
/// verification short while each signature check still covers many bundles.
const EAGER_VERIFICATION_BUNDLES: usize = 256;
/// Divides the sync delay where the links, and not the CPU, limit the rounds, and a vote waits for it.
const URGENT_SYNC_DIVISOR: u64 = 8;
/// A batch waits for up to two syncs, which must fit well within its inclusion window.
const MAX_SYNC_ROUNDS: u64 = 4;

/// The progress of received batches toward their sync.
pub(crate) struct BatchPipeline {
    pub log: BatchLog,
    timing: TimingPolicy,
    /// When the first of the waiting batches was seen.
    waiting_since_us: Option<u64>,
    /// When the waiting batches are verified and synced.
    due_us: Option<u64>,
    verification: Option<JobHandle<VerifiedBatches>>,
    /// Whether a sync starts as soon as `verification` and the running sync have finished.
    is_sync_due: bool,
    /// Whether the last poll left its work to the next one, which is then due at once.
    is_deferred: bool,
    /// The round in which the last sync started.
    sync_round: Round,
    /// When the running verification or sync was due.
    started_at_us: Option<u64>,
    /// The recent maximum of the time from then to the end of the sync.
    peak_latency_us: u64,
}

/// What one poll of the [`BatchPipeline`] reads and changes.
pub(crate) struct PipelineContext<'a> {
    pub now_us: u64,
    pub round: Round,
    /// No step is expected before this time, which may have passed.
    pub next_step_us: u64,
    /// Whether the first vote may wait for the sync, which it does only in rounds with spare voters.
    pub has_spare_voters: bool,
    pub availability: &'a mut Availability,
    pub fetcher: &'a mut Fetcher,
    pub execution: &'a ExecutionQueue,
    pub cryptography: &'a Arc<dyn Cryptography>,
    /// Chooses the transfer IDs that are looked up.
    pub sampling_rng: &'a mut ChaCha12Rng,
}

impl BatchPipeline {
    pub fn new(log: BatchLog, timing: TimingPolicy) -> Self {
        let (due_us, verification, is_sync_due, is_deferred) = Default::default();
        let (sync_round, started_at_us, peak_latency_us) = Default::default();
        Self {
            log,
            timing,
            waiting_since_us: None,
            due_us,
            verification,
            is_sync_due,
            is_deferred,
            sync_round,
            started_at_us,
            peak_latency_us,
        }
    }

    /// Returns whether the next poll is due at once.
    pub fn is_deferred(&self) -> bool {
        self.is_deferred
    }

    /// Returns whether a batch is being verified or synced.
    pub fn is_busy(&self) -> bool {
        self.verification.is_some() || self.log.is_syncing() || self.log.is_sync_needed()
    }

    pub fn get_timer_us(&self) -> Option<u64> {
        self.due_us
    }

    /// Drops the result of the running verification.
    pub fn cancel_verification(&mut self) {
        self.verification = None;
    }

    /// Permits the ACKs and the execution of the batches whose sync has finished.
    pub fn release_synced_batches(&mut self, availability: &mut Availability) {
        for ack in self.log.release_synced_batches() {
            availability.release_ack(ack);
        }
    }

    /// Appends verified batches to the batch log, and starts the sync and verification that are due.
    /// A poll with frames to send defers that, but never twice in a row: with slow fsyncs all have some.
    pub fn poll_batches(&mut self, mut context: PipelineContext, output: &mut Output) {
        let PipelineContext { now_us, round, .. } = context;
        self.measure_latency(now_us);
        self.is_deferred = !self.is_deferred && !output.transmissions.is_empty();
        if self.is_deferred {
            return;
        }
        if let Some(verification) = &self.verification {
            let Some(verified) = verification.take_result() else { return };
            self.verification = None;
            for accepted in context.availability.add_verified_batches(verified) {
                context.fetcher.remove_batch(&accepted.batch.id);
                self.log.append_accepted_batch(accepted);
            }
        }
        self.start_due_sync(round, output);
        let has_work = context.availability.has_unverified_batches() || self.log.is_sync_needed();
        self.waiting_since_us = has_work.then(|| self.waiting_since_us.unwrap_or(now_us));
        self.due_us = self.waiting_since_us.map(|since_us| self.compute_due_us(since_us, &context));
        let is_due = self.due_us.take_if(|due_us| now_us >= *due_us).is_some();
        if is_due {
            (self.waiting_since_us, self.started_at_us) = (None, Some(now_us));
        }
        self.is_sync_due |= is_due;
        // A batch that has arrived is not fetched, so it must not wait either.
        let is_eager = context.availability.get_new_bundle_count() >= EAGER_VERIFICATION_BUNDLES
            || (has_work && context.fetcher.is_batch_due(now_us));
        if (is_due || is_eager) && !self.log.is_buffer_full() {
            output.worker_jobs.extend(self.start_verification(&mut context));
        }
        self.start_due_sync(round, output);
    }

    fn start_due_sync(&mut self, round: Round, output: &mut Output) {
        if self.verification.is_none()
            && !self.log.is_syncing()
            && std::mem::take(&mut self.is_sync_due)
            && self.log.is_sync_needed()
        {
            self.sync_round = round;
            output.log_jobs.extend(self.log.start_sync());
        }
    }

    fn measure_latency(&mut self, now_us: u64) {
        let is_finished = !self.is_sync_due && !self.log.is_syncing();
        if let Some(started_at_us) = self.started_at_us.take_if(|_| is_finished) {
            // One stall of the disk must not be remembered for long.
            let latency_us = (now_us - started_at_us).min(self.timing.tick_us);
            self.peak_latency_us = latency_us.max(self.peak_latency_us - self.peak_latency_us / 8);
        }
    }

    /// A sync waits for other batches, unless the executor is waiting. ACKs leave with steps, so it
    /// starts just in time for the next one. See `journal/cheap-batches.md`.
    fn compute_due_us(&self, waiting_since_us: u64, context: &PipelineContext) -> u64 {
        if context.execution.is_waiting_for_sync(&self.log) {
            return context.now_us;
        }
        if !context.availability.has_unsettled_bundles() {
            return waiting_since_us + self.timing.idle_sync_delay_us;
        }
        let is_urgent =
            context.has_spare_voters && self.timing.tick_us <= self.timing.round_trip_us;
        let delay_us =
            self.timing.batch_sync_delay_us / if is_urgent { URGENT_SYNC_DIVISOR } else { 1 };
        let latest_start_us = context.next_step_us.saturating_sub(self.peak_latency_us + delay_us);
        latest_start_us.max(waiting_since_us + delay_us)
    }

    /// Returns whether the running sync is so slow that batches would expire if rounds went on.
    pub fn is_sync_overdue(&self, round: Round) -> bool {
        self.log.is_syncing() && round >= self.sync_round + MAX_SYNC_ROUNDS
    }

    /// Returns the job that verifies the admitted batches, if there are any.
    fn start_verification(&mut self, context: &mut PipelineContext) -> Option<WorkerJob> {
        // An index that cannot be read stops the executor. It is no reason to suspend an author.
        let has_violation = |batch: &Batch| {
            let store = &context.execution.store;
            store.take_key_violation(batch.name.author)
                || store.take_old_id_violation(batch.name.author).unwrap_or(false)
                || store.sample_old_ids(batch, context.sampling_rng).unwrap_or(false)
        };
        let admitted = context.availability.admit_batches(context.now_us, has_violation)?;
        let kind = WorkerJobKind::Batches { bundle_count: admitted.count_bundles() };
        let cryptography = context.cryptography.clone();
        let verify = move || admitted.verify_batches(|items| cryptography.verify_signatures(items));
        let (job, handle) = WorkerJob::new(kind, verify);
        self.verification = Some(handle);
        Some(job)
    }
}
