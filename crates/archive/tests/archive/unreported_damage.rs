//! A segment moves only if the moved bytes are verified, or its damage is durably recorded.

use std::sync::Arc;

use pelham_archive::testing::MemoryBackend;
use pelham_faultfs::MemoryFileSystem;
use pelham_storage::{Access, FileSystem};

use crate::Process;

const RECORDS_NAME: &str = "store.history.records";

/// Moves the sealed segments of each series whose name satisfies `predicate`. As in a move that a
/// crash interrupts, the archiver reports no damage to the store.
fn move_series(process: &mut Process, predicate: impl Fn(&str) -> bool) {
    for (series, count) in process.validator.store.count_sealed_segments().unwrap().iter() {
        if *count > 0 && predicate(&series.name) {
            process
                .archiver
                .move_sealed_segments(series, 0..*count, Some(&process.validator.store))
                .unwrap();
        }
    }
}

/// Damages records, and calls `move_records` once all other series are archived. Asserts that the
/// damage is known after a power loss, before any read.
fn check_damage_report(move_records: impl FnOnce(&mut Process, &MemoryBackend)) {
    let (disk, backend) = (MemoryFileSystem::new(1), Arc::new(MemoryBackend::default()));
    let mut process = Process::open(&disk, backend.clone()).unwrap();
    process.execute_to(1400).unwrap();
    move_series(&mut process, |name| name != RECORDS_NAME);
    assert!((0..4096).all(|offset| disk.corrupt_byte(RECORDS_NAME, offset)));
    move_records(&mut process, &backend);
    assert!(!process.has_local_file(RECORDS_NAME));
    drop(process);

    disk.lose_power(1);
    let mut process = Process::open(&disk, backend.clone()).unwrap();
    process.move_segments().unwrap();
    let store = &process.validator.store;
    let is_found_before_read = store.has_unrestored_data();
    assert!(process.check_heights(1..=20).is_err());
    assert!(store.has_unrestored_data());
    assert!(is_found_before_read, "only the read found the damage");
}

#[test]
fn history_damage_is_reported_if_its_verification_cannot_read_the_archive() {
    check_damage_report(|process, backend| {
        let mut keys = Vec::from_iter(backend.objects.lock().keys().cloned());
        keys.retain(|key| key.contains("summaries"));
        *backend.unreadable_keys.lock() = keys;
        process.move_segments().unwrap();
        backend.unreadable_keys.lock().clear();
    });
}

#[test]
fn history_damage_is_reported_after_a_crash_that_follows_its_move() {
    check_damage_report(|process, _| move_series(process, |name| name == RECORDS_NAME));
}

#[test]
fn history_damage_is_reported_by_a_move_without_a_failed_read_or_a_crash() {
    check_damage_report(|process, _| process.move_segments().unwrap());
}

#[test]
fn byte_that_changes_at_any_read_of_a_move_is_reported_or_does_not_move() {
    let disk = MemoryFileSystem::new(1);
    Process::open(&disk, Arc::new(MemoryBackend::default())).unwrap().execute_to(1400).unwrap();
    let snapshot = disk.take_snapshot();
    for (series_name, name, offset) in
        [("log", "log.00000000.segment", 4200), (RECORDS_NAME, RECORDS_NAME, 1000)]
    {
        for read_count in 0.. {
            disk.restore_snapshot(&snapshot);
            let mut process = Process::open(&disk, Arc::new(MemoryBackend::default())).unwrap();
            let read_byte = |file_system: &dyn FileSystem| {
                let (file, mut byte) =
                    (file_system.open_file(name, Access::Buffered).unwrap(), [0]);
                file.read_exact_at(&mut byte, offset).map(|()| byte).unwrap()
            };
            let original_byte = read_byte(&*disk);
            assert!(disk.corrupt_byte_after_reads(name, offset, read_count));
            move_series(&mut process, |name| name == series_name);
            process.file_system.report_damage(&process.validator.store).unwrap();
            let is_damaged = read_byte(&*process.file_system) != original_byte;
            let is_reported = process.validator.store.has_unrestored_data();
            assert_eq!(is_reported, is_damaged, "{name} has changed after {read_count} reads");
            if !is_damaged {
                assert!(read_count >= 2, "the verification and the upload each read {name}");
                break;
            }
        }
    }
}

#[test]
fn damage_survives_a_power_loss_at_any_operation_of_its_move_and_report() {
    const NAME: &str = "log.00000000.segment";
    let disk = MemoryFileSystem::new(1);
    Process::open(&disk, Arc::new(MemoryBackend::default())).unwrap().execute_to(200).unwrap();
    assert!(disk.corrupt_byte(NAME, 4200));
    let snapshot = disk.take_snapshot();
    for operation_count in 0.. {
        disk.restore_snapshot(&snapshot);
        let backend = Arc::new(MemoryBackend::default());
        let mut process = Process::open(&disk, backend.clone()).unwrap();
        disk.fail_after_operations(Some(operation_count));
        let series = pelham_storage::Series::from_log_name("log");
        let result = (process.archiver.move_sealed_segments(&series, 0..1, None))
            .and_then(|()| process.file_system.report_damage(&process.validator.store));
        disk.fail_after_operations(None);
        disk.lose_power(operation_count);
        let mut process = Process::open(&disk, backend).unwrap();
        process.move_segments().unwrap();
        let files = process.validator.store.damage.list_unrestored_files();
        assert_eq!(files, [NAME], "operation_count = {operation_count}");
        if result.is_ok() {
            break;
        }
    }
}
