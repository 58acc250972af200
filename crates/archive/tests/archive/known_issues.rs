//! The README's known issues. Each test panics until its issue is fixed.

use std::sync::Arc;

use pelham_archive::testing::{ArchiveFault, MemoryBackend};
use pelham_execution::HistoryVerifier;
use pelham_faultfs::MemoryFileSystem;

use crate::{Process, create_archived_ledger};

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
