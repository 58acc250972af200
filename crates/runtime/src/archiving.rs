//! The thread that moves segments to the archive, and measures the data directory.

use std::{
    fs::File,
    ops::Range,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use pelham_archive::{
    ArchiveBackend, ArchiveOwner, ArchivedFileSystem, Archiver, ChunkImporter, MountCheck,
    RemoteBackend, measure_hot_bytes, measure_id_bytes, reserve_space,
};
use pelham_config::ValidatorConfig;
use pelham_execution::{Store, StoreError, read_sealed_counts};
use pelham_storage::{FileSystem, StorageError};
use pelham_sync::SyncService;
use pelham_types::{Height, Network, ValidatorIndex};
use serde::Serialize;

use crate::{
    RuntimeError,
    backlog::{Backlog, BacklogWait},
    inbox::Inbox,
    process::spawn_thread,
};

/// A directory may grow by a quarter of its limit, and of the free space, between two steps.
const FAST_DISK_BYTES_PER_SECOND: u64 = 200 << 20;
/// An upload mostly waits for fsyncs or round trips, and holds 24 MiB. Several run only during a
/// backlog, for which the import after a lost disk waits. See `journal/start-time.md`.
const MAX_UPLOAD_COUNT: u32 = 4;
const IMPORT_RETRY_INTERVAL: Duration = Duration::from_secs(5);
/// After this long without a backfilled height, clients learn that the missing heights are lost.
const BACKFILL_STALL_TIMEOUT: Duration = Duration::from_secs(30);
const BACKLOG_POLL_INTERVAL: Duration = Duration::from_millis(5);
const MIN_STEP_INTERVAL: Duration = Duration::from_millis(100);
const MIN_LOW_SPACE_STEP_INTERVAL: Duration = Duration::from_millis(10);
const MAX_STEP_INTERVAL: Duration = Duration::from_secs(10);
/// The time between two checks of an archive to which nothing is moving.
const CHECK_INTERVAL: Duration = Duration::from_secs(30);

/// With less free space than this and than a quarter of the disk, every sealed segment moves.
const LOW_SPACE_BYTES: u64 = 2 << 30;

/// The state of the disk and of the archive.
#[derive(Clone, Debug, Default, Serialize)]
pub(crate) struct StorageReport {
    pub hot_bytes: u64,
    /// 0 if there is no limit.
    pub max_hot_bytes: u64,
    pub archived_bytes: u64,
    /// Why the latest move or check of the archive failed.
    pub archive_error: Option<String>,
    /// Why the latest step of the archive's scan failed.
    #[serde(skip)]
    pub scan_error: Option<String>,
    /// Why the latest check of the `generations/N` objects failed.
    #[serde(skip)]
    pub generation_error: Option<String>,
    /// The lost segments that the scan has found since start-up.
    #[serde(skip)]
    pub detected_loss_count: u64,
    /// The segments that the archive has lost, and that are not yet replaced.
    pub lost_segment_count: u64,
    /// The local files that are damaged or missing, and whose data is not yet restored.
    pub damaged_file_count: usize,
    /// The heights that are being checked or restored after damage or a loss.
    pub damaged_height_count: u64,
    /// The longest time between two reads of a height or an ID by the scrubber.
    pub scan_period_seconds: u64,
    pub disk_free_bytes: u64,
    pub disk_size_bytes: u64,
}

impl StorageReport {
    /// Returns the report for `/status`, whose `archive_error` covers the scan's findings too.
    pub fn merge_findings(mut self, lost_segment_count: u64) -> Self {
        let loss = (lost_segment_count > 0).then(|| describe_loss(lost_segment_count));
        let archive_error =
            self.archive_error.or(self.scan_error.take()).or(loss).or(self.generation_error.take());
        Self { archive_error, lost_segment_count, ..self }
    }
}

fn describe_loss(lost_segment_count: u64) -> String {
    format!(
        "{lost_segment_count} archived segments are missing or unreadable, and the validator is \
         restoring their data from its peers; remove any expiry rule, and replace no other disk"
    )
}

/// Returns the damage in the data directory or the archive that is not yet repaired, and its remedy.
pub(crate) fn describe_damage(store: &Store) -> Option<String> {
    if store.damage.is_index_damaged() {
        return Some("the ID index is damaged; check the disk, and restart the validator".into());
    }
    let local_name = store.damage.list_unrestored_files().into_iter().next();
    let name = match (local_name, store.archive.count_lost_segments()) {
        (Some(name), _) => name,
        (None, 0) => store.damage.has_heights().then(|| "a file or an object".into())?,
        (None, lost_segment_count) => return Some(describe_loss(lost_segment_count)),
    };
    Some(format!(
        "{name} is damaged or missing, and the validator is checking its history and restoring it \
         from its peers; check the disk, and replace no other disk"
    ))
}

/// Wraps the data directory `local`, so that segments in the archive at `archive_url` can be read.
/// Its credentials may be in the file `archive.env` beside `key_file`.
pub fn attach_archive(
    local: Arc<dyn FileSystem>,
    archive_url: Option<&str>,
    key_file: Option<&Path>,
    owner: ArchiveOwner,
) -> Result<Arc<ArchivedFileSystem>, RuntimeError> {
    let environment_file = key_file.map(|path| path.with_file_name("archive.env"));
    let open_backend = |url| RemoteBackend::open_from_environment(url, environment_file.as_deref());
    let backend = archive_url.map(open_backend).transpose()?;
    let backend = backend.map(|backend| Arc::new(backend) as Arc<dyn ArchiveBackend>);
    Ok(ArchivedFileSystem::open(local, backend, owner)?)
}

/// Returns `None` unless `archive_url` is a directory.
pub(crate) fn build_mount_check(config: &ValidatorConfig, network: &Network) -> Option<MountCheck> {
    let check = MountCheck::new(config.archive_url.as_ref()?, &config.data_directory)?;
    // A development network keeps all of its files on one machine.
    let check = check.with_local_archive(network.genesis.is_development);
    Some(check.with_record_beside(&config.key_file))
}

/// No error of this thread stops the validator.
pub(crate) struct ArchiveLoop {
    pub file_system: Arc<ArchivedFileSystem>,
    /// The open data directory, whose path may come to name another one.
    directory: Option<Arc<File>>,
    /// `None` without `archive_url`.
    archiver: Option<Archiver>,
    step_interval: Duration,
    report: Arc<Mutex<StorageReport>>,
    /// Whether a step is running or follows at once, and the last one has not failed.
    is_moving: Arc<AtomicBool>,
}

impl ArchiveLoop {
    pub fn new(
        config: &ValidatorConfig,
        network: &Network,
        file_system: Arc<ArchivedFileSystem>,
        report: Arc<Mutex<StorageReport>>,
    ) -> Self {
        let max_hot_bytes = config.get_max_hot_bytes().unwrap_or(0);
        report.lock().max_hot_bytes = max_hot_bytes;
        let archiver = config.archive_url.as_ref().map(|_| {
            Archiver::new(file_system.clone(), max_hot_bytes)
                .with_concurrent_uploads(MAX_UPLOAD_COUNT)
                .with_mount_check(build_mount_check(config, network))
        });
        if archiver.is_none() && file_system.get_archived_bytes() > 0 {
            let reason = "segments have moved to an archive, but archive_url is not set";
            tracing::error!("{reason}; old heights are unavailable");
            report.lock().archive_error = Some(reason.into());
        } else if archiver.is_none() && max_hot_bytes > 0 {
            tracing::warn!("max_hot_bytes has no effect without archive_url");
        }
        let step_interval = match archiver {
            Some(_) => compute_fill_time(max_hot_bytes).clamp(MIN_STEP_INTERVAL, MAX_STEP_INTERVAL),
            None => MAX_STEP_INTERVAL,
        };
        Self {
            file_system,
            directory: File::open(&config.data_directory).ok().map(Arc::new),
            archiver,
            step_interval,
            report,
            is_moving: Arc::default(),
        }
    }

    /// Moves segments while the disk is nearly full, because the validator's first write would fail.
    /// The store must not be open.
    pub fn free_space_for_start(&mut self, network: &Network, own_index: ValidatorIndex) {
        self.measure_disk();
        if self.archiver.is_some()
            && self.is_space_low()
            && let Err(error) = self.move_segments_offline(network, own_index)
        {
            tracing::warn!("the disk is nearly full, and no segment can move: {error}");
        }
        if self.is_space_low()
            && let Ok(id_bytes) = measure_id_bytes(&self.file_system)
            && let Some(message) = describe_id_space(id_bytes, self.report.lock().disk_size_bytes)
        {
            tracing::error!("{message}");
        }
    }

    fn move_segments_offline(
        &mut self,
        network: &Network,
        own_index: ValidatorIndex,
    ) -> Result<(), StoreError> {
        tracing::info!("the disk is nearly full; moving segments to the archive first");
        let [sealed_counts, catch_up_counts] =
            read_sealed_counts(self.file_system.clone(), network, own_index)?;
        while self.is_space_low()
            && let Some(archiver) = &mut self.archiver
            && (archiver.free_space(&sealed_counts)? || archiver.free_space(&catch_up_counts)?)
        {
            // The next segment's space may be needed too.
            _ = reserve_space(&self.file_system);
            self.measure_disk();
        }
        Ok(())
    }

    fn is_space_low(&self) -> bool {
        let report = self.report.lock();
        is_space_low(report.disk_free_bytes, report.disk_size_bytes)
    }

    /// Returns the loop that applies [`must_pause_catch_up`], or `None` without an archive. It needs
    /// its own thread, because a disk can fill during one move.
    fn build_space_monitor(&self, store: Arc<Store>) -> Option<impl FnOnce() + use<>> {
        let (directory, is_moving) = (self.directory.clone(), self.is_moving.clone());
        let report = self.report.clone();
        let run_monitor = move || {
            loop {
                let (free_bytes, size_bytes) =
                    measure_space(directory.as_deref()).unwrap_or((u64::MAX, 0));
                let is_low = is_space_low(free_bytes, size_bytes);
                let (is_moving, has_failed) =
                    (is_moving.load(Ordering::Relaxed), report.lock().archive_error.is_some());
                let must_pause = must_pause_catch_up(free_bytes, size_bytes, is_moving, has_failed);
                store.archive.set_freeing_space(must_pause);
                let interval = if is_low { Duration::ZERO } else { compute_fill_time(free_bytes) };
                thread::sleep(interval.clamp(MIN_LOW_SPACE_STEP_INTERVAL, MAX_STEP_INTERVAL));
            }
        };
        self.archiver.is_some().then_some(run_monitor)
    }

    /// Starts the thread that moves segments, and the monitors of the free space and the generations.
    pub fn start_threads(self, store: &Arc<Store>, inbox: &Arc<Inbox>) -> Result<(), RuntimeError> {
        if let Some(run_monitor) = self.build_space_monitor(store.clone()) {
            spawn_thread("space-monitor", inbox, move || {
                run_monitor();
                Ok(())
            })?;
        }
        if let Some(run_monitor) = self.build_generation_monitor() {
            spawn_thread("generations", inbox, move || {
                run_monitor();
                Ok(())
            })?;
        }
        let store = store.clone();
        spawn_thread("archive", inbox, move || self.run(&store)).map(drop)
    }

    fn run(mut self, store: &Store) -> ! {
        let (mut delay, mut unchecked_time) = (self.step_interval, CHECK_INTERVAL);
        let (mut wait, mut has_failed) = (BacklogWait::default(), false);
        loop {
            self.measure_disk();
            let is_check_due = unchecked_time >= CHECK_INTERVAL;
            self.is_moving.store(!has_failed, Ordering::Relaxed);
            let result = self.run_step(store, is_check_due);
            has_failed = result.is_err();
            self.is_moving.store(matches!(result, Ok(true)), Ordering::Relaxed);
            // Without a sealed segment that can move, waiting would free nothing.
            let is_full = self.is_near_limit() || self.is_space_low();
            let StorageReport { hot_bytes, disk_free_bytes, disk_size_bytes, .. } =
                *self.report.lock();
            let may_grow = result.is_ok() && disk_free_bytes > disk_size_bytes / 2;
            let can_free_space = !matches!(
                result,
                Ok(false)
                    | Err(StoreError::Storage(
                        StorageError::Damaged { .. } | StorageError::Missing { .. }
                    ))
            );
            let backlog = (is_full && can_free_space).then_some(Backlog { hot_bytes, may_grow });
            store.archive.set_backlog(wait.update_state(Instant::now(), backlog));
            match result {
                Ok(has_moved) => {
                    let fill_time = match self.archiver {
                        Some(_) => compute_fill_time(disk_free_bytes),
                        None => MAX_STEP_INTERVAL,
                    };
                    (delay, unchecked_time) = (
                        self.step_interval.min(fill_time.max(MIN_LOW_SPACE_STEP_INTERVAL)),
                        if is_check_due { Duration::ZERO } else { unchecked_time },
                    );
                    if has_moved {
                        continue;
                    }
                }
                Err(error) => {
                    tracing::warn!("cannot move segments to the archive: {error}");
                    self.report.lock().archive_error = Some(error.to_string());
                    (delay, unchecked_time) = (MAX_STEP_INTERVAL.min(2 * delay), CHECK_INTERVAL);
                }
            }
            thread::sleep(delay);
            unchecked_time += delay;
        }
    }

    /// Returns whether a segment has moved.
    fn run_step(&mut self, store: &Store, is_check_due: bool) -> Result<bool, StoreError> {
        let is_space_low = self.is_space_low();
        // An archive may be added once the disk is full. There this fails, and segments must still move.
        _ = reserve_space(&self.file_system);
        let Some(archiver) = &mut self.archiver else { return Ok(false) };
        let StorageReport { hot_bytes, disk_free_bytes, .. } = *self.report.lock();
        archiver.set_disk_capacity(hot_bytes + disk_free_bytes);
        // On a full disk a move must come first.
        _ = self.file_system.report_damage(store);
        if is_check_due {
            archiver.check_archive()?;
        }
        let has_moved = match is_space_low {
            true if archiver.free_store_space(store)? => true,
            true => {
                let has_moved = archiver.free_space(&store.count_catch_up_segments()?)?;
                if has_moved {
                    store.close_segments();
                }
                has_moved
            }
            false => archiver.move_segment(store)?,
        };
        if self.report.lock().archive_error.take().is_some() {
            tracing::info!("the archive works again");
        }
        Ok(has_moved)
    }

    /// Returns the loop that restores the `generations/N` objects, or `None` without an archive. It
    /// needs its own thread, because segments must move even if a listing fails or never ends.
    fn build_generation_monitor(&self) -> Option<impl FnOnce() + use<>> {
        let (archiver, report) = (Archiver::new(self.file_system.clone(), 0), self.report.clone());
        let run_monitor = move || {
            loop {
                let is_archive_failing = report.lock().archive_error.is_some();
                let result = (!is_archive_failing).then(|| archiver.restore_generations());
                let is_checked = matches!(result, Some(Ok(())));
                report.lock().generation_error = (result.and_then(Result::err))
                    .map(|error| format!("cannot check the archive's generations: {error}"))
                    .inspect(|message| tracing::warn!("{message}"));
                thread::sleep(if is_checked { CHECK_INTERVAL } else { IMPORT_RETRY_INTERVAL });
            }
        };
        self.archiver.is_some().then_some(run_monitor)
    }

    /// Segments move above three quarters of the limit, so more than seven eighths is a backlog.
    fn is_near_limit(&self) -> bool {
        let report = self.report.lock();
        report.hot_bytes > report.max_hot_bytes / 8 * 7
    }

    fn measure_disk(&self) {
        let (hot_bytes, disk) =
            (measure_hot_bytes(&self.file_system), measure_space(self.directory.as_deref()));
        let mut report = self.report.lock();
        report.archived_bytes = self.file_system.get_archived_bytes();
        report.hot_bytes = hot_bytes.unwrap_or(report.hot_bytes);
        if let Some(disk) = disk {
            (report.disk_free_bytes, report.disk_size_bytes) = disk;
        }
    }
}

/// Returns the free and the total bytes of the file system of `directory`.
fn measure_space(directory: Option<&File>) -> Option<(u64, u64)> {
    let disk = rustix::fs::fstatvfs(directory?).ok()?;
    Some((disk.f_bavail * disk.f_frsize, disk.f_blocks * disk.f_frsize))
}

fn is_space_low(free_bytes: u64, size_bytes: u64) -> bool {
    free_bytes < LOW_SPACE_BYTES.min(size_bytes / 4)
}

/// Explains a nearly full disk of `size_bytes`, if `id_bytes` take a large part of it.
fn describe_id_space(id_bytes: u64, size_bytes: u64) -> Option<String> {
    (id_bytes > size_bytes / 4).then(|| {
        format!(
            "the disk is nearly full, and the transfer IDs take {id_bytes} of its {size_bytes} \
             bytes; they never move to an archive, and max_hot_bytes does not limit them, so \
             enlarge the disk"
        )
    })
}

/// A catch-up waits while segments move off a nearly full disk. After a failed move it may use three
/// quarters of that space, because the quorum may need this validator before the archive returns.
fn must_pause_catch_up(
    free_bytes: u64,
    size_bytes: u64,
    is_moving: bool,
    has_failed: bool,
) -> bool {
    (is_moving && is_space_low(free_bytes, size_bytes))
        || (has_failed && is_space_low(free_bytes.saturating_mul(4), size_bytes))
}

/// Returns the time in which a fast disk writes a quarter of `size_bytes`.
fn compute_fill_time(size_bytes: u64) -> Duration {
    Duration::from_millis(size_bytes / 4 / (FAST_DISK_BYTES_PER_SECOND / 1000))
}

/// Returns once `store` has no backlog of segments for the archive.
pub(crate) fn wait_for_archiver(store: &Store) {
    while store.archive.has_backlog() {
        thread::sleep(BACKLOG_POLL_INTERVAL);
    }
}

/// Tells a backfill that will end, and thus start an import, from one that lacks a block.
struct BackfillProgress {
    missing_heights: Range<Height>,
    changed_at: Instant,
}

impl BackfillProgress {
    fn new(now: Instant) -> Self {
        Self { missing_heights: 0..0, changed_at: now }
    }

    /// Returns whether `missing_heights` have stayed the same for [`BACKFILL_STALL_TIMEOUT`]. An outage of
    /// the archive restarts that timeout, because the peers may share the archive.
    fn detect_stall(
        &mut self,
        now: Instant,
        missing_heights: &Range<Height>,
        has_outage: bool,
    ) -> bool {
        if has_outage || *missing_heights != self.missing_heights {
            (self.missing_heights, self.changed_at) = (missing_heights.clone(), now);
        }
        now >= self.changed_at + BACKFILL_STALL_TIMEOUT
    }
}

/// Imports the chunks of the backfilled heights, and then of those whose payloads the peers cannot
/// provide, as after a network restart. Returns only once a write has failed. Chunk repair does not
/// wait for it.
pub(crate) fn import_archived_chunks(
    file_system: &Arc<ArchivedFileSystem>,
    store: &Arc<Store>,
    sync: &SyncService,
    report: &Mutex<StorageReport>,
    mount_check: Option<MountCheck>,
) {
    let mut backfill = BackfillProgress::new(Instant::now());
    loop {
        let (heights, has_outage) =
            (store.get_missing_heights(), report.lock().archive_error.is_some());
        let is_stalled = backfill.detect_stall(Instant::now(), &heights, has_outage);
        store.archive.set_first_unsearched_height((!is_stalled).then_some(1));
        if heights.is_empty() {
            break;
        }
        thread::sleep(MIN_STEP_INTERVAL);
    }
    let mut last_height = store.get_snapshot_height();
    let create_importer = |height| {
        ChunkImporter::new(file_system.clone(), store.clone(), height)
            .with_mount_check(mount_check.clone())
    };
    let mut importer = create_importer(last_height);
    while run_import(&mut importer, store) {
        thread::sleep(IMPORT_RETRY_INTERVAL);
        while sync.get_last_failed_height() == 0 && !importer.has_pending_retries() {
            thread::sleep(IMPORT_RETRY_INTERVAL);
        }
        // For an equal height the next pass reads only the segments that are not yet imported.
        let failed_height = sync.get_last_failed_height();
        if failed_height > last_height {
            (last_height, importer) = (failed_height, create_importer(failed_height));
        }
    }
}

/// Returns true once `importer` has finished a pass, and false once a write has failed.
fn run_import(importer: &mut ChunkImporter, store: &Store) -> bool {
    loop {
        wait_for_archiver(store);
        match importer.import_next_segments() {
            Ok(true) => {}
            Ok(false) => return true,
            Err(error) => {
                tracing::warn!("cannot restore chunks from the archive: {error}");
                if !can_retry(&error) {
                    return false;
                }
                thread::sleep(IMPORT_RETRY_INTERVAL);
            }
        }
    }
}

/// Returns whether a task that writes to the store may continue after `error`. After a failed write
/// or sync it may not, because a second sync succeeds without the data.
pub(crate) fn can_retry(error: &StoreError) -> bool {
    !matches!(
        error,
        StoreError::Storage(
            StorageError::Io { .. } | StorageError::DiskFull { .. } | StorageError::Poisoned { .. }
        )
    )
}

#[cfg(test)]
mod tests {
    use pelham_execution::{open_store, testing::TestChain};
    use pelham_storage::DiskFileSystem;

    use super::*;

    /// The readiness of validators and of observers both depend on this description.
    #[test]
    fn lost_archived_segment_is_described_as_damage() {
        let (directory, network) = (tempfile::tempdir().unwrap(), TestChain::new(4, 1).network);
        let file_system = Arc::new(DiskFileSystem::open(directory.path()).unwrap());
        let (store, _) = open_store(file_system, network, ValidatorIndex(0)).unwrap();
        assert_eq!(describe_damage(&store), None);
        store.archive.set_lost_segment_count(2);
        assert_eq!(describe_damage(&store), Some(describe_loss(2)));
    }

    #[test]
    fn backfill_is_stalled_only_after_its_timeout_without_progress_or_outage() {
        let start = Instant::now();
        let mut backfill = BackfillProgress::new(start);
        for (time_s, missing_heights, has_outage, expected) in [
            (0, 1..9, false, false),
            (29, 1..9, false, false),
            (30, 1..9, false, true),
            (31, 5..9, false, false),
            (70, 5..9, true, false),
            (99, 5..9, false, false),
            (100, 5..9, false, true),
            (101, 9..9, false, false),
        ] {
            let now = start + Duration::from_secs(time_s);
            assert_eq!(
                backfill.detect_stall(now, &missing_heights, has_outage),
                expected,
                "time_s {time_s}"
            );
        }
    }

    /// The backfill cannot tell a peer whose own archive fails from one that has lost the block. See
    /// `journal/bug-lost-before-import.md`.
    #[test]
    #[should_panic(expected = "a peer's outage makes the missing heights count as lost")]
    fn known_issue_long_outage_of_the_only_source_of_a_backfill_counts_as_a_loss() {
        let start = Instant::now();
        let mut backfill = BackfillProgress::new(start);
        let is_stalled = [start, start + 2 * BACKFILL_STALL_TIMEOUT]
            .map(|now| backfill.detect_stall(now, &(1..9), false));
        assert!(!is_stalled[1], "a peer's outage makes the missing heights count as lost");
    }

    #[test]
    fn full_disk_is_attributed_to_the_ids_only_if_they_take_over_a_quarter() {
        assert_eq!(describe_id_space(400, 1600), None);
        assert!(describe_id_space(401, 1600).unwrap().contains("take 401 of its 1600 bytes"));
    }

    #[test]
    fn catch_up_pauses_before_it_fills_the_disk_unless_only_it_can_seal_segments() {
        for (free_bytes, is_moving, has_failed, expected) in [
            (400, true, false, false),
            (399, true, false, true),
            (100, false, true, false),
            (99, false, true, true),
            (1, false, false, false),
        ] {
            let must_pause = must_pause_catch_up(free_bytes, 1600, is_moving, has_failed);
            assert_eq!(must_pause, expected, "free_bytes {free_bytes}");
        }
    }
}
