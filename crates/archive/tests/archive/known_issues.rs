//! The README's known issues. Each test panics until its issue is fixed.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use pelham_archive::{
    ArchiveBackend, Scanner,
    testing::{ArchiveFault, MemoryBackend},
};
use pelham_execution::HistoryVerifier;
use pelham_faultfs::MemoryFileSystem;
use pelham_storage::ArchiveFailure;

use crate::{Process, create_archived_ledger};

type ObjectRange = (String, Range<u64>);

#[test]
#[should_panic(expected = "the start needs the archive")]
fn known_issue_damage_to_both_the_id_index_and_the_id_chain_waits_for_an_archive_outage() {
    let (disk, backend, _) = create_archived_ledger(200);
    assert!(disk.corrupt_byte("store.ids.manifest", 100));
    assert!(disk.corrupt_byte("store.history.ids", 100));
    *backend.fault.lock() = Some(ArchiveFault::Outage);
    assert!(Process::open(&disk, backend).is_ok(), "the start needs the archive");
}

fn scan_history(process: &Process) {
    let mut verifier = HistoryVerifier::new(process.validator.store.clone());
    while !verifier.is_finished() && !process.validator.store.has_unrestored_data() {
        verifier.run_step().unwrap();
    }
}

/// See `journal/unscanned-history.md`.
#[test]
#[should_panic(expected = "only the read found the damage")]
fn known_issue_damage_to_a_history_segment_after_its_last_scan_moves_to_the_archive() {
    const NAME: &str = "store.history.records";
    let (disk, backend) = (MemoryFileSystem::new(1), Arc::new(MemoryBackend::default()));
    let mut process = Process::open(&disk, backend.clone()).unwrap();
    process.execute_to(1400).unwrap();
    scan_history(&process);
    assert!((0..4096).all(|offset| disk.corrupt_byte(NAME, offset)));
    process.move_segments().unwrap();
    assert!(!process.has_local_file(NAME));

    let process = Process::open(&disk, backend.clone()).unwrap();
    scan_history(&process);
    process.scan_archive(&backend).unwrap();
    let is_found_before_read = process.validator.store.has_unrestored_data();
    assert!(process.check_heights(1..=20).is_err());
    assert!(process.validator.store.has_unrestored_data());
    assert!(is_found_before_read, "only the read found the damage");
}

/// Fails each download of the keys that end with `key_suffix`, as `RemoteBackend` does after its timeout.
#[derive(Debug)]
struct TimeoutBackend {
    inner: Arc<MemoryBackend>,
    key_suffix: &'static str,
}

impl TimeoutBackend {
    fn check_key(&self, key: &str) -> Result<(), ArchiveFailure> {
        match key.ends_with(self.key_suffix) {
            true => Err(ArchiveFailure::TimedOut(format!("no answer for {key}"))),
            false => Ok(()),
        }
    }
}

impl ArchiveBackend for TimeoutBackend {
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
        self.check_key(key).and_then(|()| self.inner.read_object(key))
    }

    fn probe_range(&self, range: &ObjectRange) -> Result<Bytes, ArchiveFailure> {
        self.check_key(&range.0).and_then(|()| self.inner.probe_range(range))
    }

    fn read_ranges(
        &self,
        needed: &ObjectRange,
        optional: &[ObjectRange],
    ) -> Result<Vec<Bytes>, ArchiveFailure> {
        self.check_key(&needed.0).and_then(|()| self.inner.read_ranges(needed, optional))
    }
}

/// See `journal/unreadable-object-stopped-the-scan.md`.
#[test]
#[should_panic(expected = "the scan reports an outage and misses the deleted object")]
fn known_issue_object_whose_download_always_times_out_stops_the_scan() {
    let (disk, inner, _) = create_archived_ledger(200);
    let step_count = 4 * inner.objects.lock().len();
    inner.objects.lock().retain(|key, _| !key.ends_with("/log.00000003.segment.part0000"));
    let run_scan = |backend: Arc<dyn ArchiveBackend>| {
        let Process { validator, file_system, .. } = Process::open(&disk, backend).unwrap();
        let mut scanner = Scanner::new(file_system, validator.store.clone());
        (0..step_count).for_each(|_| drop(scanner.run_step()));
        (validator.store.archive.is_unreachable(), validator.store.archive.count_lost_segments())
    };
    let key_suffix = "/log.00000001.segment.part0000";
    let result = run_scan(Arc::new(TimeoutBackend { inner: inner.clone(), key_suffix }));
    assert_eq!(run_scan(inner), (false, 1));
    assert_ne!(result, (true, 0), "the scan reports an outage and misses the deleted object");
}
