//! The thread that finds damaged heights, and the one that fetches them and those below a snapshot.
//! Only a failed write stops the validator.

use std::{
    sync::Arc,
    thread,
    time::{Duration, Instant, SystemTime},
};

use parking_lot::Mutex;
use pelham_archive::{ArchivedFileSystem, Scanner};
use pelham_execution::{SCRUB_STEPS_PER_SECOND, ScrubContext, Scrubber, Store};
use pelham_snapshot::{Backfill, Download, DownloadSetup};

use crate::{
    RuntimeError,
    archiving::{StorageReport, can_retry, wait_for_archiver},
    download::DownloadDriver,
    inbox::Inbox,
    process,
};

const STEP_INTERVAL: Duration = Duration::from_millis(1000 / SCRUB_STEPS_PER_SECOND);
/// The wait after a fetch has failed to read.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// The local scans count as failing after this many steps with an I/O error.
const MIN_FAILED_STEP_COUNT: u64 = 5 * SCRUB_STEPS_PER_SECOND;
/// This many steps in a row without an I/O error reset that count.
const RECOVERY_STEP_COUNT: u64 = 30 * SCRUB_STEPS_PER_SECOND;

/// Distinguishes persistent I/O errors of the local scans from transient ones.
#[derive(Default)]
struct ScanFailures {
    failed_step_count: u64,
    steps_since_failure: u64,
}

impl ScanFailures {
    /// Returns whether the scans count as failing.
    fn record_step(&mut self, has_failed: bool) -> bool {
        self.steps_since_failure = if has_failed { 0 } else { self.steps_since_failure + 1 };
        self.failed_step_count += u64::from(has_failed);
        if self.steps_since_failure >= RECOVERY_STEP_COUNT {
            self.failed_step_count = 0;
        }
        self.failed_step_count >= MIN_FAILED_STEP_COUNT
    }
}

pub(crate) fn start_scrubber(
    file_system: Arc<ArchivedFileSystem>,
    store: Arc<Store>,
    report: Arc<Mutex<StorageReport>>,
    inbox: &Arc<Inbox>,
) -> Result<(), RuntimeError> {
    store.archive.set_unreachable(file_system.get_archived_bytes() > 0);
    let mut scanner = Scanner::new(file_system.clone(), store.clone());
    let (mut scrubber, mut failures) = (Scrubber::new(store.clone()), ScanFailures::default());
    let run_steps = move || {
        loop {
            let scan_error = scanner.run_step().err().map(|error| error.to_string());
            let context = ScrubContext {
                now_seconds: SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs(),
                local_bytes: report.lock().hot_bytes,
                archived_bytes: file_system.get_archived_bytes(),
            };
            let mut errors = scrubber.run_step(context);
            let (end, mut result) = (Instant::now() + STEP_INTERVAL, Ok(true));
            while matches!(result, Ok(true)) && Instant::now() < end {
                result = scrubber.check_suspects();
            }
            errors.extend(result.err());
            errors.iter().for_each(|error| tracing::debug!("cannot verify a height: {error}"));
            let io_error = errors.iter().find(|error| error.is_non_media_io_error());
            let is_failing = failures.record_step(io_error.is_some());
            if let Some(error) = io_error.filter(|_| is_failing && !store.is_scan_failing()) {
                tracing::error!(
                    "cannot scan the data directory, which counts as a lost disk: {error}"
                );
            }
            store.set_scan_failing(is_failing);
            let mut report = report.lock();
            (report.scan_error, report.detected_loss_count) =
                (scan_error, scanner.get_loss_count());
            report.scan_period_seconds = scrubber.get_period_seconds(context);
            report.damaged_height_count = store.count_damaged_heights();
            report.damaged_file_count = store.damage.list_unrestored_files().len()
                + usize::from(store.damage.is_index_damaged());
            drop(report);
            thread::sleep(end.saturating_duration_since(Instant::now()));
        }
    };
    process::spawn_thread("scrubber", inbox, run_steps).map(drop)
}

/// `create_download` returns the driver and the setup for the current epoch's validators.
pub(crate) fn start_fetcher(
    store: Arc<Store>,
    inbox: &Arc<Inbox>,
    create_download: impl Fn() -> (DownloadDriver, DownloadSetup) + Send + 'static,
) -> Result<(), RuntimeError> {
    let shared_inbox = inbox.clone();
    let run_fetches = move || {
        while !shared_inbox.is_stop_requested() {
            match fetch_heights(&store, &create_download) {
                Err(RuntimeError::Store(error)) if can_retry(&error) => {
                    tracing::warn!("cannot restore the missing heights: {error}");
                    thread::sleep(RETRY_INTERVAL);
                }
                result => result?,
            }
            thread::sleep(STEP_INTERVAL);
        }
        Ok(())
    };
    process::spawn_thread("fetcher", inbox, run_fetches).map(drop)
}

fn fetch_heights(
    store: &Arc<Store>,
    create_download: impl Fn() -> (DownloadDriver, DownloadSetup),
) -> Result<(), RuntimeError> {
    let (driver, setup) = create_download();
    if let Some(mut download) = Backfill::start(setup, store)? {
        driver.run_download(&mut download, |_| wait_for_archiver(store))?;
        let status = download.get_status();
        if status.is_finished {
            tracing::info!(
                executed_count = status.stored_count,
                "restored the history; its chunks are next"
            );
        }
    }
    while store.get_chunk_repair().import_own_segment()? {
        wait_for_archiver(store);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn scans_count_as_failing_only_while_errors_recur() {
        let mut failures = ScanFailures::default();
        for (has_failed, step_count, expected) in [
            (true, MIN_FAILED_STEP_COUNT - 1, false),
            (false, RECOVERY_STEP_COUNT, false),
            (true, MIN_FAILED_STEP_COUNT - 1, false),
            (false, 1, false),
            (true, 1, true),
            (false, RECOVERY_STEP_COUNT - 1, true),
            (false, 1, false),
        ] {
            (0..step_count).for_each(|_| assert_eq!(failures.record_step(has_failed), expected));
        }
    }
}
