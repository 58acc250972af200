//! Background repair of the chunks that this validator missed.
//!
//! The store chooses the batches, newest first. Each step reconstructs their bundles and stores
//! this validator's chunks. Steps are paced by the bandwidth that the ledger's load leaves, and by
//! the time for which they wait for a core or for the link.

use std::{sync::Arc, time::Duration};

use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use pelham_crypto::erasure::Chunk;
use pelham_execution::{MissingBatch, PayloadCommitment, RepairedBatch, Store, StoreError};
use pelham_flow::config::ReadTiming;
use pelham_types::{Height, Timing, ValidatorIndex};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use crate::{
    SyncService,
    blocking::{measure_cpu_time, run_blocking},
    chunks::{Reconstruction, estimate_cost_bytes, reconstruct_bundle, split_into_requests},
};

/// The speed of the link that a validator is required to have: 1 Gbit/s.
const LINK_BYTES_PER_SECOND: f64 = 125e6;
/// The part of the link's spare bandwidth that repair uses after a lost disk.
const URGENT_LINK_SHARE: f64 = 0.75;
/// The rate of other repairs on an idle ledger.
const ROUTINE_BYTES_PER_SECOND: f64 = 20e6;
/// The bandwidth that the ledger needs for each entry: 27 MB/s at 30,000 transfers a second.
const ENTRY_COST_BYTES: f64 = 900.0;
/// The least rate after a lost disk.
const MIN_URGENT_BYTES_PER_SECOND: f64 = 12e6;
/// A validator that only missed a batch never ACKed it, so no guarantee depends on that chunk, and
/// an attacker makes every validator miss some. Above this rate of entries, the rate of such
/// repairs is inversely proportional to it.
const LIGHT_LOAD_PER_SECOND: f64 = 400.0;
/// Above this rate, it is inversely proportional to the square.
const HEAVY_LOAD_PER_SECOND: f64 = 5000.0;
/// A falling rate may be a symptom of overload, which more repair would deepen. So the estimate
/// keeps this part of its value at each sample.
const LOAD_RETENTION: f64 = 0.85;
/// The estimate at the start, when the load is unknown.
const INITIAL_LOAD_PER_SECOND: f64 = 20_000.0;
/// The total bundle weight of one routine step on an idle ledger: about 3 MB of 2 KB payloads.
const ROUTINE_STEP_WEIGHT: f64 = 2900.0;
const URGENT_STEP_WEIGHT: f64 = 32_768.0;
/// The number of groups of bundles that are fetched or decoded at a time after a lost disk.
const URGENT_CONCURRENT_GROUPS: usize = 6;
/// A routine step lasts at least this multiple of its CPU time, and of the time it waited for a core.
const CPU_TIME_FACTOR: u32 = 2;
const CPU_WAIT_FACTOR: u32 = 4;
/// A routine step pauses for this multiple of the time by which its download was slower than on an idle
/// link of the required speed. So it takes little of a link that is slower, or that has a backlog.
const LINK_WAIT_FACTOR: u32 = 16;
/// Bounds that pause, which faulty holders can cause too.
const MAX_LINK_PAUSE: Duration = Duration::from_secs(5);
/// Further unrecoverable heights keep counting as lost.
const MAX_UNRECOVERABLE_HEIGHTS: usize = 1 << 16;
const POLL_INTERVAL: Duration = Duration::from_millis(250);
const SCAN_INTERVAL: Duration = Duration::from_millis(2);
const LOAD_SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
const SAVE_INTERVAL: Duration = Duration::from_secs(10);

/// This validator's chunk of a bundle; the inner `None` stands for a bad encoding.
type RepairResult = Option<Option<Chunk>>;

/// Estimates the ledger's load. The estimate rises at once and falls slowly.
struct LoadMeter {
    sampled_at: Instant,
    height: Height,
    entry_count: u64,
    entries_per_second: f64,
}

impl LoadMeter {
    fn new(store: &Store) -> Self {
        Self {
            sampled_at: Instant::now(),
            height: store.get_executed_height(),
            entry_count: store.get_executed_entry_count(),
            entries_per_second: INITIAL_LOAD_PER_SECOND,
        }
    }

    /// Returns the entries per second. A stalled ledger does not count as idle.
    fn sample_load(&mut self, store: &Store) -> f64 {
        let (height, elapsed) = (store.get_executed_height(), self.sampled_at.elapsed());
        if elapsed >= LOAD_SAMPLE_INTERVAL && height > self.height {
            let entry_count = store.get_executed_entry_count();
            let rate = (entry_count - self.entry_count) as f64 / elapsed.as_secs_f64();
            self.entries_per_second = rate.max(self.entries_per_second * LOAD_RETENTION);
            (self.sampled_at, self.height, self.entry_count) =
                (Instant::now(), height, entry_count);
        }
        self.entries_per_second
    }
}

/// Returns the bytes per second that repair may receive. `is_urgent` after a lost disk.
fn get_repair_rate(entries_per_second: f64, is_urgent: bool) -> f64 {
    match is_urgent {
        true => (URGENT_LINK_SHARE
            * (LINK_BYTES_PER_SECOND - ENTRY_COST_BYTES * entries_per_second))
            .max(MIN_URGENT_BYTES_PER_SECOND),
        false => {
            let share = LIGHT_LOAD_PER_SECOND / entries_per_second
                * (HEAVY_LOAD_PER_SECOND / entries_per_second).min(1.0);
            ROUTINE_BYTES_PER_SECOND * share.clamp(0.002, 1.0)
        }
    }
}

/// Returns the pause after a routine download of `cost_bytes` that took `fetch_time`.
fn get_link_pause(timing: Timing, cost_bytes: usize, fetch_time: Duration) -> Duration {
    let expected_time = Duration::from_micros(ReadTiming::new(timing).slice_hedge_us)
        + Duration::from_secs_f64(cost_bytes as f64 / LINK_BYTES_PER_SECOND);
    (LINK_WAIT_FACTOR * fetch_time.saturating_sub(expected_time)).min(MAX_LINK_PAUSE)
}

/// Limits how often routine steps start.
struct RoutineSchedule {
    next_step_at: Instant,
    min_interval: Duration,
}

impl RoutineSchedule {
    /// The validators' steps are spread evenly over `min_interval`.
    fn new(
        min_interval: Duration,
        own_index: ValidatorIndex,
        validator_count: usize,
        now: Instant,
    ) -> Self {
        Self {
            next_step_at: now + min_interval * u32::from(own_index.0) / validator_count as u32,
            min_interval,
        }
    }

    fn try_start_step(&mut self, now: Instant) -> bool {
        let is_due = now >= self.next_step_at;
        if is_due {
            self.next_step_at = now + self.min_interval;
        }
        is_due
    }
}

impl SyncService {
    /// Repairs chunks, fetches missing certificates and maintains [`Self::get_repair_status`] for as
    /// long as the validator runs. Returns only if a write fails.
    pub async fn run_repair(&self) -> StoreError {
        tokio::select! {
            error = self.repair_chunks() => error,
            error = self.fill_certificate_gaps() => error,
            never = self.count_lost_batches() => match never {},
        }
    }

    async fn repair_chunks(&self) -> StoreError {
        let (mut load_meter, mut saved_at) = (LoadMeter::new(&self.store), Instant::now());
        let mut payload_bytes = 0;
        let mut schedule = RoutineSchedule::new(
            self.min_repair_interval,
            self.own_index,
            self.network.bounds.validator_count,
            Instant::now(),
        );
        loop {
            let is_urgent = self.get_repair_status().lost_batch_count.is_some_and(|x| x > 0);
            if is_urgent && self.store.archive.has_backlog() {
                sleep(POLL_INTERVAL).await;
                continue;
            }
            if !is_urgent && !schedule.try_start_step(Instant::now()) {
                _ = timeout_at(schedule.next_step_at, self.loss_found.notified()).await;
                continue;
            }
            let bytes_per_second = get_repair_rate(load_meter.sample_load(&self.store), is_urgent);
            match self.run_repair_step(bytes_per_second, is_urgent).await {
                Ok(step_bytes) => payload_bytes += step_bytes,
                Err(error) => return error,
            }
            if saved_at.elapsed() >= SAVE_INTERVAL {
                if let Some(lost_batch_count @ 1..) = self.get_repair_status().lost_batch_count {
                    let payload_mb_per_s = payload_bytes as u128 / saved_at.elapsed().as_micros();
                    tracing::info!(lost_batch_count, payload_mb_per_s, "repairing chunks");
                }
                (saved_at, payload_bytes) = (Instant::now(), 0);
                self.forget_imported_heights().await;
                let store = self.store.clone();
                if let Err(error) =
                    run_blocking(move || store.get_chunk_repair().save_repair_progress()).await
                {
                    return error;
                }
            }
        }
    }

    /// Repairs some batches, and takes as long as `bytes_per_second` requires. Returns the length of
    /// the reconstructed payloads.
    async fn run_repair_step(
        &self,
        bytes_per_second: f64,
        is_urgent: bool,
    ) -> Result<usize, StoreError> {
        let (weight_limit, concurrent_count) = match is_urgent {
            true => (URGENT_STEP_WEIGHT, URGENT_CONCURRENT_GROUPS),
            false => {
                (ROUTINE_STEP_WEIGHT * (bytes_per_second / ROUTINE_BYTES_PER_SECOND).sqrt(), 1)
            }
        };
        let (store, next_group_at) = (self.store.clone(), &Mutex::new(Instant::now()));
        let plan =
            run_blocking(move || store.get_chunk_repair().plan_repair(weight_limit as u32)).await;
        // An empty plan has then passed heights whose chunks came from the archive.
        let is_scanning = is_urgent && plan.is_ok() && self.store.get_missing_heights().is_empty();
        let batches = plan.unwrap_or_else(|error| {
            if !error.is_expected() {
                tracing::warn!("cannot plan a chunk repair: {error}");
            }
            Vec::new()
        });
        if batches.is_empty() {
            sleep(if is_scanning { SCAN_INTERVAL } else { POLL_INTERVAL }).await;
            return Ok(0);
        }
        let bundles: Vec<_> = batches.iter().flat_map(|batch| &batch.bundles).copied().collect();
        let repair_group = |group| async move {
            let cost_bytes = estimate_cost_bytes(&self.network, group) as f64;
            let transfer_time = Duration::from_secs_f64(cost_bytes / bytes_per_second);
            let start_at = *next_group_at.lock();
            *next_group_at.lock() += transfer_time;
            sleep_until(start_at).await;
            let (chunks, pause) = self.recompute_chunks(group, is_urgent).await;
            *next_group_at.lock() += pause.saturating_sub(transfer_time);
            chunks
        };
        let repairs = Vec::from_iter(split_into_requests(&bundles).into_iter().map(repair_group));
        let results = stream::iter(repairs).buffered(concurrent_count).concat().await;
        let repaired = bundles.iter().zip(&results).filter(|(_, result)| result.is_some());
        let payload_bytes = repaired.map(|(bundle, _)| bundle.payload_length).sum();
        let repaired_heights = Vec::from_iter(list_complete_heights(&batches, &results));
        let store = self.store.clone();
        let failed_bundles = run_blocking(move || store_chunks(&store, &batches, &results)).await?;
        self.reconsider_unrecoverable_heights(&repaired_heights);
        if is_urgent {
            if let Some(highest) = failed_bundles.first() {
                let height = &mut self.repair_reports.lock().last_failed_height;
                *height = highest.address.height.max(*height);
            }
            self.record_unrecoverable_heights(&failed_bundles).await;
        }
        let end_at = *next_group_at.lock();
        sleep_until(end_at).await;
        Ok(payload_bytes)
    }

    /// Makes all unrecoverable heights count as lost again, if one is among `repaired_heights`. Its
    /// chunks have returned, as with a backup, and so may theirs, which few disks then hold.
    fn reconsider_unrecoverable_heights(&self, repaired_heights: &[Height]) {
        let heights = &mut self.repair_reports.lock().unrecoverable_heights;
        if repaired_heights.iter().any(|height| heights.contains(height)) {
            tracing::info!("payloads that were lost are available again");
            heights.clear();
        }
    }

    /// Forgets the unrecoverable heights whose chunks have since come from the archive.
    async fn forget_imported_heights(&self) {
        let store = self.store.clone();
        let mut heights = self.repair_reports.lock().unrecoverable_heights.clone();
        let retain_heights = move || {
            store.get_chunk_repair().retain_unrepaired_heights(&mut heights);
            heights
        };
        let heights = run_blocking(retain_heights).await;
        self.repair_reports.lock().unrecoverable_heights = heights;
    }

    /// Records the heights at which all of `failed_bundles` are unrecoverable, which takes more than
    /// f + k lost disks or Byzantine holders. Waiting for those would fail `/readyz` for ever.
    async fn record_unrecoverable_heights(&self, failed_bundles: &[PayloadCommitment]) {
        for bundles in
            failed_bundles.chunk_by(|left, right| left.address.height == right.address.height)
        {
            let height = bundles[0].address.height;
            if self.repair_reports.lock().unrecoverable_heights.contains(&height) {
                continue;
            }
            for bundle in bundles {
                if !self.background_holders.is_unrecoverable(bundle, self.own_index).await {
                    return;
                }
            }
            let heights = &mut self.repair_reports.lock().unrecoverable_heights;
            if heights.len() < MAX_UNRECOVERABLE_HEIGHTS && heights.insert(height) {
                tracing::error!(height, "payloads are lost: too few validators hold their chunks");
            }
        }
    }

    /// Returns this validator's chunks of `bundles`, and the least duration of that work. It uses at
    /// most one core if `is_urgent`, and otherwise half of one.
    async fn recompute_chunks(
        &self,
        bundles: &[PayloadCommitment],
        is_urgent: bool,
    ) -> (Vec<RepairResult>, Duration) {
        // One withheld batch makes many validators repair at once, which should open no connection.
        let holders =
            if is_urgent { &self.background_holders } else { self.select_holders(bundles) };
        let started_at = Instant::now();
        let chunk_sets = holders.fetch_chunks_except(bundles, Some(self.own_index)).await;
        let cost_bytes = estimate_cost_bytes(&self.network, bundles);
        let link_pause = match is_urgent {
            true => Duration::ZERO,
            false => get_link_pause(self.network.genesis.timing, cost_bytes, started_at.elapsed()),
        };
        let (network, own_index) = (Arc::clone(&self.network), self.own_index);
        let compute_chunk =
            move |(bundle, chunks)| match reconstruct_bundle(&network, &bundle, &chunks) {
                Reconstruction::Valid(_, encoded) => {
                    Some(Some(encoded.get_validator_chunk(own_index)))
                }
                Reconstruction::BadEncoding => Some(None),
                Reconstruction::Unavailable => None,
            };
        let inputs: Vec<_> = bundles.iter().copied().zip(chunk_sets).collect();
        let started_at = Instant::now();
        let (chunks, cpu_time) =
            run_blocking(|| measure_cpu_time(|| inputs.into_iter().map(compute_chunk).collect()))
                .await;
        let wait_time = started_at.elapsed().saturating_sub(cpu_time);
        // Concurrent groups wait at the same time, and each adds its own pause.
        let (cpu_factor, wait_factor) =
            if is_urgent { (1, 1) } else { (CPU_TIME_FACTOR, CPU_WAIT_FACTOR) };
        (chunks, cpu_factor * cpu_time + wait_factor * wait_time + link_pause)
    }
}

/// Iterates over the heights of the `batches` whose bundles all have one of `results`.
fn list_complete_heights<'a>(
    batches: &'a [MissingBatch],
    mut results: &'a [RepairResult],
) -> impl Iterator<Item = Height> + 'a {
    batches.iter().filter_map(move |MissingBatch { height, bundles, .. }| {
        results.split_off(..bundles.len())?.iter().all(Option::is_some).then_some(*height)
    })
}

/// Stores the chunks of the batches whose bundles all have a result, and postpones the others.
/// Returns the first bundle without a result of each postponed batch.
fn store_chunks(
    store: &Store,
    batches: &[MissingBatch],
    mut results: &[RepairResult],
) -> Result<Vec<PayloadCommitment>, StoreError> {
    let (mut repaired, mut failed_bundles) = (Vec::new(), Vec::new());
    for MissingBatch { height, sequence, bundles } in batches {
        let results = results.split_off(..bundles.len()).unwrap_or_default();
        match results.iter().position(Option::is_none) {
            Some(index) => failed_bundles.push(bundles[index]),
            None => {
                let chunks = results.iter().flatten().cloned().collect();
                repaired.push(RepairedBatch { height: *height, sequence: *sequence, chunks });
            }
        }
    }
    if let Some(lowest) = failed_bundles.last() {
        store.get_chunk_repair().postpone_repair(lowest.address.height);
    }
    store.get_chunk_repair().write_repaired_chunks(&repaired)?;
    Ok(failed_bundles)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn routine_steps_are_staggered_over_the_minimum_interval() {
        let start = Instant::now();
        let list_step_times_s = |interval_s, own_index| {
            let mut schedule =
                RoutineSchedule::new(Duration::from_secs(interval_s), own_index, 120, start);
            let try_start_step =
                |time_s: &u64| schedule.try_start_step(start + Duration::from_secs(*time_s));
            (0..60).filter(try_start_step).collect::<Vec<_>>()
        };
        assert_eq!(list_step_times_s(0, ValidatorIndex(119)).len(), 60);
        assert_eq!(list_step_times_s(30, ValidatorIndex(0)), [0, 30]);
        assert_eq!(list_step_times_s(30, ValidatorIndex(100)), [25, 55]);
    }

    #[test]
    fn routine_repair_takes_little_of_a_slow_link_and_is_not_slowed_on_a_fast_one() {
        let timing = Timing::from_round_trip(30);
        let get_link_share = |link_bytes_per_second: f64| {
            let transfer_time = Duration::from_secs_f64(1e6 / link_bytes_per_second);
            let pause =
                get_link_pause(timing, 1_000_000, transfer_time + Duration::from_millis(60));
            transfer_time.div_duration_f64(transfer_time + pause)
        };
        assert_eq!(get_link_share(LINK_BYTES_PER_SECOND), 1.0);
        assert!([10e6, 5e6, 2e6].map(get_link_share).iter().all(|share| *share < 0.11));
    }

    #[test]
    fn a_replaced_disk_is_repaired_with_the_spare_bandwidth_at_any_load() {
        for (entries_per_second, urgent_rate) in [(0.0, 93.75e6), (30_000.0, 73.5e6), (1e6, 12e6)] {
            assert_eq!(get_repair_rate(entries_per_second, true), urgent_rate);
        }
        assert_eq!(get_repair_rate(0.0, false), 20e6);
        assert!(get_repair_rate(30_000.0, false) < 0.3e6);
    }
}
