//! The observer's lag, readiness and metrics.
//!
//! No single validator can say how far behind the observer is. So the *staleness* is the age of the
//! last poll of f + 2k + 1 validators whose height the observer has reached.

use std::{
    collections::VecDeque,
    fmt,
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use pelham_client::{LedgerSource, ReadError};
use pelham_execution::Store;
use pelham_gateway::Gateway;
use pelham_snapshot::DownloadStatus;
use pelham_types::{Digest, Height, MemberSet, ValidatorIndex};
use serde::Serialize;

use crate::{
    archiving::{StorageReport, describe_damage},
    status::{Encoder, StatusSource},
};

/// Beyond this staleness, the observer is not ready.
const MAX_STALENESS: Duration = Duration::from_secs(10);
/// While it lacks more heights, the observer refuses reads, so that streams go to the validators.
const MAX_SERVED_LAG_HEIGHTS: Height = 256;
/// Beyond this many polls whose heights are not reached, each replaces the one before it.
const MAX_PENDING_POLLS: usize = 3600;

pub(super) struct ObserverStatus {
    pub storage: Arc<Mutex<StorageReport>>,
    network_id: Digest,
    source: Arc<LedgerSource>,
    services: OnceLock<(Arc<Store>, Arc<Gateway>)>,
    progress: Mutex<Progress>,
    started_at: Instant,
}

#[derive(Default)]
struct Progress {
    polls: Polls,
    poll_error: Option<ReadError>,
    snapshot: DownloadStatus,
    faulty_validators: MemberSet,
}

/// The successful polls, each with its start and the known height at its end.
#[derive(Default)]
struct Polls {
    pending: VecDeque<(Instant, Height)>,
    /// The start of the last one whose height the observer has reached.
    reached_at: Option<Instant>,
}

/// The document of `/status`.
#[derive(Default, Serialize)]
struct Report {
    version: &'static str,
    network_id: Digest,
    is_ready: bool,
    unready_reason: Option<String>,
    uptime_ms: u64,
    certified_height: Height,
    network_height: Height,
    lag_heights: Height,
    staleness_ms: Option<u64>,
    ledger_time_ms: u64,
    entry_count: u64,
    missing_height_count: u64,
    epoch: u32,
    faulty_validators: Vec<ValidatorIndex>,
    connection_count: u64,
    read_count: u64,
    storage: StorageReport,
}

impl Polls {
    fn add_poll(&mut self, started_at: Instant, height: Height) {
        self.pending.truncate(MAX_PENDING_POLLS - 1);
        self.pending.push_back((started_at, height));
    }

    fn get_staleness(&mut self, now: Instant, certified_height: Height) -> Option<Duration> {
        while let Some(poll) = self.pending.pop_front_if(|poll| poll.1 <= certified_height) {
            self.reached_at = Some(poll.0);
        }
        Some(now.duration_since(self.reached_at?))
    }
}

impl ObserverStatus {
    pub fn new(network_id: Digest, source: Arc<LedgerSource>) -> Self {
        let (storage, services, progress) = Default::default();
        Self { storage, network_id, source, services, progress, started_at: Instant::now() }
    }

    pub fn attach_gateway(&self, store: &Arc<Store>, gateway: Arc<Gateway>) {
        self.services.get_or_init(|| (store.clone(), gateway));
    }

    pub fn record_poll(&self, started_at: Instant, result: Result<(), ReadError>) {
        let mut progress = self.progress.lock();
        match (&result, &progress.poll_error) {
            (Err(error), None) => tracing::warn!(%error, "cannot poll the validators"),
            (Ok(()), Some(_)) => tracing::info!("the validators answer again"),
            _ => {}
        }
        if result.is_ok() {
            progress.polls.add_poll(started_at, self.source.get_known_height());
            progress.polls.get_staleness(started_at, self.get_certified_height());
        }
        progress.poll_error = result.err();
    }

    pub fn has_polled(&self) -> bool {
        let Polls { pending, reached_at } = &self.progress.lock().polls;
        !pending.is_empty() || reached_at.is_some()
    }

    pub fn record_snapshot_download(&self, status: DownloadStatus) {
        self.progress.lock().snapshot = status;
        self.record_progress(status);
    }

    pub fn record_progress(&self, status: DownloadStatus) {
        let faulty_validators = &mut self.progress.lock().faulty_validators;
        *faulty_validators = faulty_validators.unite(&status.faulty_peers);
    }

    /// Returns whether reads are answered. They are while no validator is reachable.
    pub fn is_serving(&self) -> bool {
        self.source.get_known_height() <= self.get_certified_height() + MAX_SERVED_LAG_HEIGHTS
    }

    fn get_certified_height(&self) -> Height {
        self.services.get().map_or(0, |(store, _)| store.get_certified_height())
    }

    fn get_staleness(&self) -> Option<Duration> {
        self.progress.lock().polls.get_staleness(Instant::now(), self.get_certified_height())
    }

    fn find_unready_reason(&self) -> Option<String> {
        let is_current = self.get_staleness().is_some_and(|age| age <= MAX_STALENESS);
        let Progress { poll_error, snapshot, .. } = &*self.progress.lock();
        if let Some(error) = poll_error.as_ref().filter(|_| !is_current) {
            return Some(format!("cannot poll the validators: {error}"));
        }
        let Some((store, _)) = self.services.get() else {
            let describe =
                |total| format!("loading a snapshot: {} of {total} IDs", snapshot.stored_count);
            return Some(snapshot.total_count.map_or("starting".into(), describe));
        };
        if !is_current || !self.is_serving() {
            let (own, known) = (store.get_certified_height(), self.source.get_known_height());
            return Some(format!("catching up: height {own} of at least {known}"));
        }
        let missing = store.get_missing_heights();
        let describe_backfill =
            || format!("backfilling heights {} to {}", missing.start, missing.end - 1);
        (!missing.is_empty()).then(describe_backfill).or_else(|| describe_damage(store))
    }

    fn build_report(&self) -> Report {
        let (certified_height, unready_reason) =
            (self.get_certified_height(), self.find_unready_reason());
        let network_height = self.source.get_known_height().max(certified_height);
        let faulty_validators = self.progress.lock().faulty_validators.iter().collect();
        let mut report = Report {
            version: env!("CARGO_PKG_VERSION"),
            network_id: self.network_id,
            is_ready: unready_reason.is_none(),
            unready_reason,
            uptime_ms: self.started_at.elapsed().as_millis() as u64,
            certified_height,
            network_height,
            lag_heights: network_height - certified_height,
            staleness_ms: self.get_staleness().map(|age| age.as_millis() as u64),
            epoch: self.source.get_epoch().get_number(),
            faulty_validators,
            storage: self.storage.lock().clone(),
            ..Report::default()
        };
        if let Some((store, gateway)) = self.services.get() {
            let metrics = gateway.get_metrics();
            (report.connection_count, report.read_count) =
                (metrics.connection_count, metrics.read_count);
            report.ledger_time_ms = store.get_ledger_time().time_ms;
            report.entry_count = store.get_executed_entry_count();
            report.missing_height_count = store.get_missing_heights().count() as u64;
            report.storage = report.storage.merge_findings(store.archive.count_lost_segments());
        }
        report
    }
}

impl StatusSource for ObserverStatus {
    fn check_health(&self) -> Result<(), String> {
        Ok(())
    }

    fn check_readiness(&self) -> Result<&'static str, String> {
        self.find_unready_reason().map_or(Ok(""), Err)
    }

    fn encode_status(&self) -> serde_json::Result<Vec<u8>> {
        serde_json::to_vec(&self.build_report())
    }

    fn write_metrics(&self, encoder: &mut Encoder) -> fmt::Result {
        let report = self.build_report();
        let labels = [("version", report.version), ("network_id", &report.network_id.to_string())];
        encoder.write_header("observer_info", "The release and the network", "gauge")?;
        encoder.write_sample("observer_info", &labels, 1)?;
        // Until a poll's height is reached, the observer has been stale for at least its uptime.
        let staleness_ms = report.staleness_ms.unwrap_or(report.uptime_ms);
        let Report { storage, .. } = &report;
        let gauges = [
            ("ready", "Whether /readyz succeeds", report.is_ready.into()),
            ("uptime_seconds", "The time since start-up", report.uptime_ms / 1000),
            ("certified_height", "The highest verified height", report.certified_height),
            ("lag_heights", "The known heights above it", report.lag_heights),
            ("missing_heights", "The heights to backfill", report.missing_height_count),
            ("entries", "The entries of the ledger", report.entry_count),
            ("epoch", "The number of the newest committee", report.epoch.into()),
            (
                "faulty_validators",
                "The validators that have sent false data",
                report.faulty_validators.len() as u64,
            ),
            ("connections", "The open client connections", report.connection_count),
            (
                "archive_failing",
                "Whether the archive fails",
                storage.archive_error.is_some().into(),
            ),
            ("disk_free_bytes", "The free space of the data directory", storage.disk_free_bytes),
        ];
        let times_ms = [
            ("staleness_seconds", "The age of the newest poll that is reached", staleness_ms),
            ("ledger_time_seconds", "The Unix time of the last block", report.ledger_time_ms),
        ];
        let gauges = gauges.map(|(name, help, value)| (name, help, value as f64));
        let times = times_ms.map(|(name, help, value_ms)| (name, help, value_ms as f64 / 1000.0));
        for (name, help, value) in gauges.into_iter().chain(times) {
            encoder.write_metric(&format!("observer_{name}"), help, "gauge", value)?;
        }
        encoder.write_metric("observer_reads_total", "Clients' reads", "counter", report.read_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn staleness_is_the_age_of_the_last_poll_whose_height_is_reached() {
        let (origin, mut polls) = (Instant::now(), Polls::default());
        let get_time = |seconds| origin + Duration::from_secs(seconds);
        for (seconds, height) in [(0, 10), (1, 20), (2, 30)] {
            polls.add_poll(get_time(seconds), height);
        }
        for (height, expected_seconds) in [(9, None), (10, Some(5)), (29, Some(4)), (99, Some(3))] {
            let staleness = polls.get_staleness(get_time(5), height);
            assert_eq!(staleness, expected_seconds.map(Duration::from_secs), "height {height}");
        }
    }
}
