//! The threads that find lost archive objects and damaged log records, and replace their data and
//! that of other damaged files. Only a failure of the local disk stops the validator.

use std::{sync::Arc, thread, time::Duration};

use parking_lot::Mutex;
use pelham_archive::{ArchivedFileSystem, SCAN_STEPS_PER_SECOND, Scanner};
use pelham_execution::{
    BlockSink, HistoryRestorer, HistoryVerifier, IdVerifier, LogVerifier, Store,
};
use pelham_snapshot::{Backfill, DownloadSetup};

use crate::{
    RuntimeError,
    archiving::{StorageReport, can_retry, wait_for_archiver},
    download::DownloadDriver,
    inbox::Inbox,
    process,
};

const SCAN_STEP_INTERVAL: Duration = Duration::from_millis(1000 / SCAN_STEPS_PER_SECOND);
/// The least time between the starts of two scans of the local logs, history or IDs. The first starts with the validator.
const LOG_SCAN_INTERVAL_STEPS: u64 = 7 * 86_400 * SCAN_STEPS_PER_SECOND;
const RESTORATION_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The local scans count as failing after this many steps with an I/O error.
const MIN_FAILED_STEP_COUNT: u64 = 5 * SCAN_STEPS_PER_SECOND;
/// This many steps in a row without an I/O error reset that count.
const RECOVERY_STEP_COUNT: u64 = 30 * SCAN_STEPS_PER_SECOND;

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

pub(crate) fn start_archive_scan(
    file_system: Arc<ArchivedFileSystem>,
    store: Arc<Store>,
    report: Arc<Mutex<StorageReport>>,
    inbox: &Arc<Inbox>,
) -> Result<(), RuntimeError> {
    store.archive.set_unreachable(file_system.get_archived_bytes() > 0);
    let mut scanner = Scanner::new(file_system, store.clone());
    let (mut log_verifier, mut step_count) = (LogVerifier::new(store.clone()), 0u64);
    let mut id_verifier = IdVerifier::new(store.clone());
    let mut history_verifier = HistoryVerifier::new(store.clone());
    let mut failures = ScanFailures::default();
    let run_scan = move || {
        loop {
            step_count += 1;
            let is_scan_due = step_count.is_multiple_of(LOG_SCAN_INTERVAL_STEPS);
            if is_scan_due && log_verifier.is_finished() {
                log_verifier = LogVerifier::new(store.clone());
            }
            if is_scan_due && id_verifier.is_finished() {
                id_verifier = IdVerifier::new(store.clone());
            }
            if is_scan_due && history_verifier.is_finished() {
                history_verifier = HistoryVerifier::new(store.clone());
            }
            let results =
                [log_verifier.run_step(), id_verifier.run_step(), history_verifier.run_step()];
            let errors = Vec::from_iter(results.into_iter().filter_map(Result::err));
            errors.iter().for_each(|error| tracing::debug!("cannot verify a local file: {error}"));
            let io_error = errors.iter().find(|error| error.is_non_media_io_error());
            let is_failing = failures.record_step(io_error.is_some());
            if let Some(error) = io_error.filter(|_| is_failing && !store.damage.is_scan_failing())
            {
                tracing::error!(
                    "cannot scan the data directory, which counts as a lost disk: {error}"
                );
            }
            store.damage.set_scan_failing(is_failing);
            let error = scanner.run_step().err();
            report.lock().scan_error = error.map(|error| error.to_string());
            report.lock().detected_loss_count = scanner.get_loss_count();
            report.lock().damaged_file_count = store.damage.list_unrestored_files().len()
                + usize::from(store.damage.is_index_damaged());
            thread::sleep(SCAN_STEP_INTERVAL);
        }
    };
    process::spawn_thread("archive-scan", inbox, run_scan).map(drop)
}

/// `create_download` returns the driver and the setup for the current epoch's validators.
pub(crate) fn start_restoration(
    store: Arc<Store>,
    inbox: &Arc<Inbox>,
    create_download: impl Fn() -> (DownloadDriver, DownloadSetup) + Send + 'static,
) -> Result<(), RuntimeError> {
    let run_passes = move || {
        loop {
            thread::sleep(RESTORATION_POLL_INTERVAL);
            match run_pass(&store, &create_download) {
                Err(RuntimeError::Store(error)) if can_retry(&error) => {
                    tracing::warn!("cannot restore the lost or damaged data: {error}");
                }
                result => result?,
            }
        }
    };
    process::spawn_thread("restoration", inbox, run_passes).map(drop)
}

fn run_pass(
    store: &Arc<Store>,
    create_download: impl Fn() -> (DownloadDriver, DownloadSetup),
) -> Result<(), RuntimeError> {
    let Some(mut restorer) = HistoryRestorer::start(store)? else { return Ok(()) };
    while !restorer.is_finished() {
        wait_for_archiver(store);
        if !restorer.process_local_height()? {
            let heights = restorer.get_remaining_heights();
            tracing::info!(?heights, "fetching heights that are lost or damaged");
            let (driver, setup) = create_download();
            if driver.inbox.is_stop_requested() {
                return Ok(());
            }
            let mut download = Backfill::new(setup, restorer);
            driver.run_download(&mut download, |_| wait_for_archiver(store))?;
            restorer = download.into_writer();
        }
    }
    tracing::info!(
        "restored the history of the lost archive objects and damaged files; their chunks are next"
    );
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
