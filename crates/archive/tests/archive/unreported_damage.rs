//! Known issues in which damage moves to the archive. See `journal/history-damage-before-move.md`.

use std::sync::Arc;

use pelham_archive::testing::MemoryBackend;
use pelham_execution::HistoryVerifier;
use pelham_faultfs::MemoryFileSystem;

use crate::Process;

const RECORDS_NAME: &str = "store.history.records";

/// Moves the sealed segments of each series whose name satisfies `predicate`. As in a move that a
/// crash interrupts, the archiver reports no damage to the store.
fn move_series(process: &mut Process, predicate: impl Fn(&str) -> bool) {
    for (series, count) in process.validator.store.count_sealed_segments().unwrap().iter() {
        if *count > 0 && predicate(&series.name) {
            process.archiver.move_sealed_segments(series, 0..*count).unwrap();
        }
    }
}

/// Damages records, and calls `move_records` once all other series are archived. Asserts that the
/// damage is known after a restart and both scans.
fn check_damage_report(move_records: impl FnOnce(&mut Process, &MemoryBackend)) {
    let (disk, backend) = (MemoryFileSystem::new(1), Arc::new(MemoryBackend::default()));
    let mut process = Process::open(&disk, backend.clone()).unwrap();
    process.execute_to(1400).unwrap();
    move_series(&mut process, |name| name != RECORDS_NAME);
    assert!((0..4096).all(|offset| disk.corrupt_byte(RECORDS_NAME, offset)));
    move_records(&mut process, &backend);
    assert!(!process.has_local_file(RECORDS_NAME));
    drop(process);

    let process = Process::open(&disk, backend.clone()).unwrap();
    let store = &process.validator.store;
    let mut verifier = HistoryVerifier::new(store.clone());
    while !verifier.is_finished() && !store.has_unrestored_data() {
        verifier.run_step().unwrap();
    }
    process.scan_archive(&backend).unwrap();
    let is_found_before_read = store.has_unrestored_data();
    assert!(process.check_heights(1..=20).is_err());
    assert!(store.has_unrestored_data());
    assert!(is_found_before_read, "only the read found the damage");
}

#[test]
#[should_panic(expected = "only the read found the damage")]
fn known_issue_history_damage_moves_unreported_if_its_verification_cannot_read_the_archive() {
    check_damage_report(|process, backend| {
        let mut keys = Vec::from_iter(backend.objects.lock().keys().cloned());
        keys.retain(|key| key.contains("summaries"));
        *backend.unreadable_keys.lock() = keys;
        process.move_segments().unwrap();
        backend.unreadable_keys.lock().clear();
    });
}

#[test]
#[should_panic(expected = "only the read found the damage")]
fn known_issue_history_damage_is_unreported_after_a_crash_that_follows_its_move() {
    check_damage_report(|process, _| move_series(process, |name| name == RECORDS_NAME));
}

#[test]
fn history_damage_is_reported_by_a_move_without_a_failed_read_or_a_crash() {
    check_damage_report(|process, _| process.move_segments().unwrap());
}
