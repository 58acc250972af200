//! Downloads that break or time out, although the archive answers other requests.

use std::{
    fmt,
    ops::Range,
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use parking_lot::Mutex;
use pelham_archive::{
    ArchiveBackend, ChunkImporter, Scanner,
    s3_server::{S3Server, SECRET_KEY, ServerFault},
    testing::{ArchiveFault, MemoryBackend},
};
use pelham_execution::{ScrubContext, Scrubber};
use pelham_faultfs::MemoryFileSystem;
use pelham_storage::ArchiveFailure;

use crate::{
    CHAIN, OWN_INDEX, Process, assert_unavailable, create_archived_ledger,
    importing::{
        create_importer, find_segment_key, import_into_copy, list_chunkless_heights, replace_disk,
    },
};

type ObjectRange = (String, Range<u64>);
type DownloadFault = Box<dyn FnMut(&str, Range<u64>) -> Option<ArchiveFailure> + Send>;

/// Fails each download for which `fault` returns a failure, given its key and its existing bytes.
struct FaultyBackend {
    inner: Arc<MemoryBackend>,
    fault: Mutex<DownloadFault>,
}

impl fmt::Debug for FaultyBackend {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.inner.fmt(formatter)
    }
}

impl FaultyBackend {
    fn new(
        inner: &Arc<MemoryBackend>,
        create_failure: fn(String) -> ArchiveFailure,
        mut is_failing: impl FnMut(&str, Range<u64>) -> bool + Send + 'static,
    ) -> Arc<Self> {
        let fault =
            move |key: &str, range| is_failing(key, range).then(|| create_failure(key.into()));
        Arc::new(Self { inner: inner.clone(), fault: Mutex::new(Box::new(fault)) })
    }

    fn clear_fault(&self) {
        *self.fault.lock() = Box::new(|_, _| None);
    }

    fn apply_fault(&self, key: &str, start: u64, bytes: Bytes) -> Result<Bytes, ArchiveFailure> {
        self.fault.lock()(key, start..start + bytes.len() as u64).map_or(Ok(bytes), Err)
    }
}

impl ArchiveBackend for FaultyBackend {
    fn create_object(&self, key: &str, content: Bytes) -> Result<(), ArchiveFailure> {
        self.inner.create_object(key, content)
    }

    fn has_object(&self, key: &str) -> Result<bool, ArchiveFailure> {
        self.inner.has_object(key)
    }

    fn list_names(&self, directory: &str) -> Result<Vec<String>, ArchiveFailure> {
        self.inner.list_names(directory)
    }

    fn read_object(&self, key: &str) -> Result<Bytes, ArchiveFailure> {
        self.apply_fault(key, 0, self.inner.read_object(key)?)
    }

    fn probe_range(&self, range: &ObjectRange) -> Result<Bytes, ArchiveFailure> {
        self.apply_fault(&range.0, range.1.start, self.inner.probe_range(range)?)
    }

    fn read_ranges(
        &self,
        needed: &ObjectRange,
        optional: &[ObjectRange],
    ) -> Result<Vec<Bytes>, ArchiveFailure> {
        let others = optional.iter().map(|range| self.probe_range(range).unwrap_or_default());
        Ok([self.probe_range(needed)?].into_iter().chain(others).collect())
    }
}

fn stall_object(
    inner: &Arc<MemoryBackend>,
    stalled_key: String,
    offset: u64,
) -> Arc<FaultyBackend> {
    FaultyBackend::new(inner, ArchiveFailure::TimedOut, move |key, range| {
        key == stalled_key && range.contains(&offset)
    })
}

fn create_scanner(process: &Process) -> Scanner {
    Scanner::new(process.file_system.clone(), process.validator.store.clone())
}

/// Returns the number of failed steps.
fn run_steps(scanner: &mut Scanner, step_count: usize) -> usize {
    (0..step_count).filter(|_| scanner.run_step().is_err()).count()
}

#[track_caller]
fn finish_pass(importer: &mut ChunkImporter) {
    let is_finished = (0..1000).any(|_| matches!(importer.import_next_segments(), Ok(false)));
    assert!(is_finished, "the pass has not ended");
}

#[test]
fn downloads_that_all_break_are_an_outage_and_no_loss() {
    let (disk, inner, _) = create_archived_ledger(200);
    for max_bytes in [0, 1, 4000, 32_783] {
        let backend = FaultyBackend::new(&inner, ArchiveFailure::Unavailable, move |_, range| {
            range.end - range.start > max_bytes
        });
        let process = Process::open(&disk, backend.clone()).unwrap();
        let mut scanner = create_scanner(&process);
        let mut scrubber = Scrubber::new(process.validator.store.clone());
        let context = ScrubContext { archived_bytes: 1, ..Default::default() };
        let mut run_step = || {
            scrubber.run_step(context);
            scanner.run_step().is_err()
        };
        // The first steps read local heights.
        (0..20).for_each(|_| _ = run_step());
        let failure_count = (0..400).filter(|_| run_step()).count();
        assert_eq!((scanner.get_loss_count(), failure_count), (0, 400), "max_bytes = {max_bytes}");
        assert!(!process.validator.store.has_unrestored_data());
        backend.clear_fault();
        run_steps(&mut scanner, 151);
        assert!(!process.validator.store.archive.is_unreachable());
    }
}

#[test]
fn object_with_one_unreadable_byte_is_lost() {
    // No height depends on an object's header of 512 bytes.
    for offset in [512, 513, 20_001, 32_767, 32_768, 33_295] {
        let (disk, inner, _) = create_archived_ledger(200);
        let broken_key = find_segment_key(&inner, 2);
        let backend = FaultyBackend::new(&inner, ArchiveFailure::Unavailable, move |key, range| {
            key == broken_key && range.contains(&offset)
        });
        let process = Process::open(&disk, backend).unwrap();
        assert_eq!(process.scan_archive(&inner).unwrap(), 1, "offset = {offset}");
    }
}

#[test]
fn object_whose_download_always_times_out_is_lost_and_stops_no_scan() {
    let (disk, inner, _) = create_archived_ledger(200);
    let [stalled_key, deleted_key] = [1, 3].map(|index| find_segment_key(&inner, index));
    inner.objects.lock().remove(&deleted_key);
    let process = Process::open(&disk, stall_object(&inner, stalled_key, 1000)).unwrap();
    assert_eq!(process.scan_archive(&inner).unwrap(), 2);
    process.validator.restore_history(&CHAIN).unwrap();
    process.repair_chunks();
    process.check_all_data(200);
}

#[test]
fn probe_of_a_network_restart_passes_a_stalled_object() {
    let (disk, inner, _) = create_archived_ledger(200);
    let [stalled_key, deleted_key] = [1, 5].map(|index| find_segment_key(&inner, index));
    inner.objects.lock().remove(&deleted_key);
    let process = Process::open(&disk, stall_object(&inner, stalled_key, 1000)).unwrap();
    assert_unavailable(create_scanner(&process).probe_segments(|| false));
    assert_eq!(process.validator.store.archive.count_lost_segments(), 1);
}

#[test]
fn stalled_object_that_is_not_yet_lost_blocks_no_restoration_of_another() {
    let (disk, inner, _) = create_archived_ledger(200);
    let [stalled_key, deleted_key] = [1, 5].map(|index| find_segment_key(&inner, index));
    inner.objects.lock().remove(&deleted_key);
    let process = Process::open(&disk, stall_object(&inner, stalled_key, 1000)).unwrap();
    assert_unavailable(create_scanner(&process).probe_segments(|| false));
    let count_unreadable = || (1..=200).filter(|x| process.check_heights(*x..=*x).is_err()).count();
    let initial_count = count_unreadable();
    // Some heights next to the stalled object stay suspect.
    _ = process.validator.restore_history(&CHAIN);
    assert!(count_unreadable() < initial_count);
    (1..=200)
        .filter_map(|x| process.check_heights(x..=x).err())
        .for_each(|x| assert_unavailable::<()>(Err(x)));
}

#[test]
fn import_omits_no_more_for_a_stalled_or_unreadable_object_than_for_an_absent_one() {
    let (disk, inner) = replace_disk();
    let (chunkless_disk, expected) = (disk.take_snapshot(), import_into_copy(&disk, &inner));
    for index in 0..5 {
        disk.restore_snapshot(&chunkless_disk);
        let failing_key = find_segment_key(&inner, index);
        let object = inner.objects.lock().remove(&failing_key).unwrap();
        let expected_without_object = import_into_copy(&disk, &inner);
        inner.objects.lock().insert(failing_key.clone(), object);
        for create_failure in [ArchiveFailure::Unavailable, ArchiveFailure::TimedOut] {
            disk.restore_snapshot(&chunkless_disk);
            let failing_key = failing_key.clone();
            let backend =
                FaultyBackend::new(&inner, create_failure, move |key, _| key == failing_key);
            let process = Process::open(&disk, backend.clone()).unwrap();
            let mut importer = create_importer(&process);
            finish_pass(&mut importer);
            assert_eq!(list_chunkless_heights(&process), expected_without_object);
            assert!(importer.has_pending_retries());
            backend.clear_fault();
            finish_pass(&mut importer);
            assert_eq!(list_chunkless_heights(&process), expected);
            assert!(!importer.has_pending_retries());
        }
    }
}

#[test]
fn import_skips_no_object_while_its_attempts_progress() {
    let (disk, inner) = replace_disk();
    let (expected, mut download_count) = (import_into_copy(&disk, &inner), 0);
    let backend = FaultyBackend::new(&inner, ArchiveFailure::TimedOut, move |key, _| {
        download_count += 1;
        key.contains(".part") && download_count % 2 == 0
    });
    let process = Process::open(&disk, backend).unwrap();
    finish_pass(&mut create_importer(&process));
    assert_eq!(list_chunkless_heights(&process), expected);
}

#[test]
fn import_passes_a_stalled_generation_object() {
    let (disk, inner) = replace_disk();
    let expected = import_into_copy(&disk, &inner);
    let get_key = |number| format!("{}/{OWN_INDEX}/generations/{number}", CHAIN.network.id);
    let object = inner.objects.lock()[&get_key(0)].clone();
    inner.objects.lock().insert(get_key(1), object);
    let process = Process::open(&disk, stall_object(&inner, get_key(0), 0)).unwrap();
    let mut importer = create_importer(&process);
    finish_pass(&mut importer);
    assert_eq!(list_chunkless_heights(&process), expected);
    assert!(importer.has_pending_retries());
}

/// Unlike the archive in memory, `RemoteBackend` refuses other reads after a timeout.
#[test]
fn import_from_a_bucket_passes_a_stalled_object() {
    let ((disk, inner), server) = (replace_disk(), S3Server::start());
    let backend = server.connect_client(SECRET_KEY);
    for (key, object) in inner.objects.lock().iter() {
        let path = server.get_object_directory().join(key);
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::fs::write(path, object).unwrap();
    }
    let stalled_key = find_segment_key(&inner, 0);
    inner.objects.lock().remove(&stalled_key);
    let expected = import_into_copy(&disk, &inner);
    *server.fault.lock() = Some(ServerFault::StalledObject("/log.00000000.segment.part0000"));
    let process = Process::open(&disk, backend).unwrap();
    let mut importer = create_importer(&process);
    let deadline = Instant::now() + Duration::from_secs(240);
    loop {
        match importer.import_next_segments() {
            Ok(false) if list_chunkless_heights(&process) == expected => break,
            Ok(_) => {}
            Err(_) => std::thread::sleep(Duration::from_secs(1)),
        }
        assert!(Instant::now() < deadline, "the import has not passed the stalled object");
    }
}

#[test]
fn scan_reports_the_end_of_a_long_outage_despite_occasional_timeouts() {
    let ((disk, inner, _), mut download_count) = (create_archived_ledger(1700), 0);
    let backend = FaultyBackend::new(&inner, ArchiveFailure::TimedOut, move |_, _| {
        download_count += 1;
        download_count % 20 == 0
    });
    let mut scanner = create_scanner(&Process::open(&disk, backend).unwrap());
    *inner.fault.lock() = Some(ArchiveFault::Outage);
    assert_eq!(run_steps(&mut scanner, 1000), 1000);
    *inner.fault.lock() = None;
    let failure_count = run_steps(&mut scanner, 100);
    assert!(failure_count < 25, "failure_count = {failure_count}");
}

/// The summaries move first, so the verification of the records reads them from the archive.
#[test]
fn move_reports_damaged_records_whichever_read_of_a_summary_fails_once() {
    let (disk, inner) = (MemoryFileSystem::new(1), Arc::new(MemoryBackend::default()));
    let mut process = Process::open(&disk, inner.clone()).unwrap();
    process.execute_to(1700).unwrap();
    let sealed_counts = process.validator.store.count_sealed_segments().unwrap();
    let [(summaries, summary_count), (records, _)] = ["summaries", "records"]
        .map(|suffix| sealed_counts.iter().find(|(x, _)| x.name.ends_with(suffix)).unwrap());
    process
        .archiver
        .move_sealed_segments(summaries, 0..*summary_count, Some(&process.validator.store))
        .unwrap();
    process.archiver.move_sealed_segments(records, 0..1, Some(&process.validator.store)).unwrap();
    drop(process);
    assert!(disk.corrupt_byte(&records.get_file_name(1), 1000));
    let snapshot = disk.take_snapshot();
    for failing_read_number in 1..=8 {
        for create_failure in [ArchiveFailure::Unavailable, ArchiveFailure::TimedOut] {
            disk.restore_snapshot(&snapshot);
            let mut read_count = 0;
            let backend = FaultyBackend::new(&inner, create_failure, move |key, _| {
                let is_summary = key.contains("summaries");
                read_count += u32::from(is_summary);
                is_summary && read_count == failing_read_number
            });
            let Process { mut archiver, validator, file_system } =
                Process::open(&disk, backend).unwrap();
            archiver.move_sealed_segments(records, 1..2, Some(&validator.store)).unwrap();
            file_system.report_damage(&validator.store).unwrap();
            assert!(validator.store.has_unrestored_data(), "read {failing_read_number} has failed");
        }
    }
}
