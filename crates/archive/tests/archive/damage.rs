//! Local damage, rebuilds and outages of a store that has an archive.

use std::sync::Arc;

use pelham_archive::testing::{ArchiveFault, MemoryBackend};
use pelham_execution::{ScrubContext, Scrubber, testing::TestChain};
use pelham_faultfs::MemoryFileSystem;
use pelham_storage::{Access, FileSystem};

use crate::{CHAIN, Process, assert_unavailable, create_archived_ledger, importing::replace_disk};

fn restore_all_data(process: &Process, backend: &MemoryBackend) {
    process.scan_archive(backend).unwrap();
    process.validator.restore_history(&CHAIN).unwrap();
    process.repair_chunks();
    assert!(!process.validator.store.has_unrestored_data());
}

#[test]
fn damaged_segment_is_reported_and_does_not_stop_the_moves() {
    const NAME: &str = "log.00000001.segment";
    let damages: [fn(&MemoryFileSystem); 3] = [
        |disk| disk.remove_file(NAME).unwrap(),
        |disk| disk.open_file(NAME, Access::Buffered).unwrap().set_length(8192).unwrap(),
        |disk| assert!(disk.corrupt_byte(NAME, 100)),
    ];
    for apply_damage in damages {
        let (disk, backend) = (MemoryFileSystem::new(1), Arc::new(MemoryBackend::default()));
        let mut process = Process::open(&disk, backend.clone()).unwrap();
        process.execute_to(200).unwrap();
        apply_damage(&disk);
        process.move_segments().unwrap();
        assert!(!process.has_local_file("log.00000005.segment"));
        assert_eq!(process.validator.store.damage.list_unrestored_files(), [NAME]);
        restore_all_data(&process, &backend);
        process.check_all_data(200);
    }
}

#[test]
fn missing_segment_is_found_at_the_start_and_an_archived_one_is_not_missing() {
    let (disk, backend, mut process) = create_archived_ledger(200);
    process.execute_to(400).unwrap();
    assert!(!Process::open(&disk, backend.clone()).unwrap().validator.store.has_unrestored_data());
    let names = disk.list_files().unwrap();
    let oldest = names.iter().find(|name| name.starts_with("log.0")).unwrap();
    disk.remove_file(oldest).unwrap();
    let process = Process::open(&disk, backend.clone()).unwrap();
    assert_eq!(process.validator.store.damage.list_unrestored_files(), [oldest.as_str()]);
    restore_all_data(&process, &backend);
    let process = Process::open(&disk, backend).unwrap();
    assert!(!process.validator.store.has_unrestored_data());
    process.check_all_data(400);
}

#[test]
fn segment_whose_first_damage_is_restored_is_reported_again_for_further_damage() {
    const NAME: &str = "log.00000001.segment";
    for is_removed in [true, false] {
        let (disk, backend) = (MemoryFileSystem::new(1), Arc::new(MemoryBackend::default()));
        let mut process = Process::open(&disk, backend.clone()).unwrap();
        process.execute_to(200).unwrap();
        assert!(disk.corrupt_byte(NAME, 100));
        let process = Process::open(&disk, backend.clone()).unwrap();
        assert!(process.check_heights(1..=200).is_err());
        restore_all_data(&process, &backend);
        match is_removed {
            true => disk.remove_file(NAME).unwrap(),
            false => assert!(disk.corrupt_byte(NAME, 4 * 4096 + 100)),
        }
        let mut process = Process::open(&disk, backend.clone()).unwrap();
        if !is_removed {
            process.move_segments().unwrap();
        }
        assert_eq!(process.validator.store.damage.list_unrestored_files(), [NAME]);
        restore_all_data(&process, &backend);
        process.check_all_data(200);
    }
}

/// Returns a ledger of 200 heights that has replaced a lost segment of its log.
fn create_restored_ledger() -> (Arc<MemoryFileSystem>, Arc<MemoryBackend>) {
    let (disk, backend, process) = create_archived_ledger(200);
    backend.objects.lock().retain(|key, _| !key.contains("/log.00000003.segment"));
    restore_all_data(&process, &backend);
    (disk, backend)
}

#[test]
fn damaged_index_is_rebuilt_after_a_restored_object_and_during_an_outage() {
    let (disk, backend) = create_restored_ledger();
    assert!(disk.corrupt_byte("store.ids.manifest", 100));
    *backend.fault.lock() = Some(ArchiveFault::Outage);
    let process = Process::open(&disk, backend.clone()).unwrap();
    *backend.fault.lock() = None;
    assert_eq!(process.validator.store.get_executed_height(), 200);
    process.check_all_data(200);
}

#[test]
fn lost_copy_is_restored_again() {
    let (disk, backend) = create_restored_ledger();
    let restored = disk.take_snapshot();
    let damages: [fn(&MemoryFileSystem); 3] = [
        |disk| disk.remove_file("store.history.backfill.summaries").unwrap(),
        |disk| _ = disk.create_file("store.history.backfill.records", Access::Buffered).unwrap(),
        |disk| {
            disk.remove_file("store.history.backfill.progress").unwrap();
            disk.remove_file("store.history.backfill.progress.copy").unwrap();
        },
    ];
    for apply_damage in damages {
        disk.restore_snapshot(&restored);
        apply_damage(&disk);
        let process = Process::open(&disk, backend.clone()).unwrap();
        assert!(process.check_heights(1..=200).is_err());
        assert!(process.validator.store.has_unrestored_data());
        restore_all_data(&process, &backend);
        process.check_all_data(200);
    }
}

#[test]
fn new_repair_log_inherits_no_lost_segments() {
    let (disk, backend) = (MemoryFileSystem::new(1), Arc::new(MemoryBackend::default()));
    let mut process = Process::open(&disk, backend.clone()).unwrap();
    crate::execute_to(&mut process.validator, 60, false).unwrap();
    for _ in 0..2 {
        restore_all_data(&process, &backend);
        process.move_segments().unwrap();
        backend.objects.lock().retain(|key, _| !key.contains("repair.log.00000000.segment"));
        assert_eq!(process.scan_archive(&backend).unwrap(), 1);
        restore_all_data(&process, &backend);
        for name in ["store.repair.log.format", "store.repair.log.format.copy"] {
            assert!(disk.corrupt_byte(name, 10));
        }
        process = Process::open(&disk, backend.clone()).unwrap();
    }
    assert!(process.has_local_file("damaged-store.repair.log.format.catalog"));
}

#[test]
fn unmounted_archive_is_an_outage_and_no_loss() {
    let (disk, backend, _) = create_archived_ledger(200);
    // A start before the first move has probed the empty mount point.
    backend.objects.lock().retain(|key, _| key.ends_with("/probe"));
    let mut process = Process::open(&disk, backend.clone()).unwrap();
    process.execute_to(300).unwrap();
    assert_unavailable(process.move_segments());
    assert_unavailable(process.check_heights(1..=20));
    assert_unavailable(process.scan_archive(&backend));
    assert!(process.validator.store.archive.is_unreachable());
    assert!(!process.validator.store.has_unrestored_data());
}

#[test]
fn archive_that_lists_its_objects_and_refuses_every_read_is_an_outage_and_no_loss() {
    let (_, backend, process) = create_archived_ledger(200);
    *backend.unreadable_keys.lock() = backend.objects.lock().keys().cloned().collect();
    assert_unavailable(process.scan_archive(&backend));
    assert!(process.validator.store.archive.is_unreachable());
    assert!(!process.validator.store.has_unrestored_data());
}

#[test]
fn objects_that_become_visible_late_move_once() {
    let (disk, backend) = (MemoryFileSystem::new(1), Arc::new(MemoryBackend::default()));
    let mut process = Process::open(&disk, backend.clone()).unwrap();
    process.execute_to(200).unwrap();
    *backend.fault.lock() = Some(ArchiveFault::DelayedVisibility);
    let has_moved_all = (0..100).any(|_| {
        backend.hidden_keys.lock().clear();
        process.move_segments().is_ok()
    });
    assert!(has_moved_all);
    let count_objects = |x| backend.objects.lock().keys().filter(|key| key.contains(x)).count();
    assert_eq!(["/log.00000000.segment", "/generations/"].map(count_objects), [1, 1]);
    process.check_heights(1..=200).unwrap();
}

#[test]
fn configuration_of_an_idle_ledger_needs_no_archive() {
    let mut chain = CHAIN.copy_prefix(20, 1);
    (0..1700).for_each(|_| chain.add_block(Vec::new()));
    let (disk, backend) = (MemoryFileSystem::new(1), Arc::new(MemoryBackend::default()));
    let execute_chain = |chain: &TestChain| {
        let mut process = Process::open(&disk, backend.clone()).unwrap();
        process.validator.catch_up(chain, true).unwrap();
        process.validator.write_checkpoint().unwrap();
        process.move_segments().unwrap();
        assert!(!process.has_local_file("store.history.records"));
    };
    execute_chain(&chain);
    *backend.fault.lock() = Some(ArchiveFault::Outage);
    let store = Process::open(&disk, backend.clone()).unwrap().validator.store;
    store.get_certified_configuration().unwrap().unwrap().verify(&chain.network).unwrap();
}

#[test]
fn damaged_summaries_stop_no_move_of_the_log() {
    let (disk, backend, mut process) = create_archived_ledger(100);
    process.execute_to(1400).unwrap();
    // The archiver reads the first for the history's sealed length, and the second for the log's.
    for height in [1400 - 1025, 1390] {
        let (offset, segment_bytes) = (216 * height + 10, u64::from(crate::SEGMENT_BYTES / 4));
        let name = format!("store.history.summaries.{:08}.segment", offset / segment_bytes);
        assert!(disk.corrupt_byte(&name, offset % segment_bytes));
    }
    process.move_segments().unwrap();
    assert!(!process.has_local_file("log.00000030.segment"));
    assert!(process.validator.store.has_unrestored_data());
    restore_all_data(&process, &backend);
    process.check_all_data(1400);
}

#[test]
fn truncated_certificates_are_restored_after_their_move_or_a_restart() {
    // A restart clears the torn slots of the last 1,024 heights.
    for (height, is_restarted) in [(1400, false), (400, true)] {
        let (disk, backend) = (MemoryFileSystem::new(1), Arc::new(MemoryBackend::default()));
        let mut process = Process::open(&disk, backend.clone()).unwrap();
        process.execute_to(height).unwrap();
        let file = disk.open_file("store.history.certificates", Access::Buffered).unwrap();
        file.set_length(100).unwrap();
        if is_restarted {
            process = Process::open(&disk, backend.clone()).unwrap();
        }
        process.move_segments().unwrap();
        restore_all_data(&process, &backend);
        process.check_all_data(height);
    }
}

#[test]
fn history_segment_with_an_unreadable_sector_is_reported_and_moves() {
    for name in ["records", "summaries", "certificates"].map(|x| format!("store.history.{x}")) {
        let (disk, backend) = (MemoryFileSystem::new(1), Arc::new(MemoryBackend::default()));
        let mut process = Process::open(&disk, backend.clone()).unwrap();
        process.execute_to(1400).unwrap();
        assert!(disk.fail_reads_at(&name, 1000));
        process.move_segments().unwrap();
        assert!(!process.has_local_file(&name));
        assert_eq!(process.validator.store.damage.list_unrestored_files(), [name]);
        restore_all_data(&process, &backend);
        process.check_all_data(1400);
    }
}

#[test]
fn unreadable_sector_in_either_catalog_does_not_stop_a_start() {
    let (disk, backend, _) = create_archived_ledger(150);
    for name in ["archive.catalog", "archive.catalog.copy", "archive.catalog"] {
        assert!(disk.fail_reads_at(name, 20));
        let mut process = Process::open(&disk, backend.clone()).unwrap();
        process.move_segments().unwrap();
        process.check_heights(1..=150).unwrap();
    }
}

#[test]
fn damaged_copy_of_the_catalog_is_replaced_without_a_move() {
    let (disk, backend, _) = create_archived_ledger(150);
    for name in ["archive.catalog.copy", "archive.catalog"] {
        assert!(disk.corrupt_byte(name, 20));
        Process::open(&disk, backend.clone()).unwrap().move_segments().unwrap();
    }
}

#[test]
fn history_segment_with_damage_after_its_last_scan_is_reported_and_moves() {
    for name in ["records", "summaries", "certificates"].map(|x| format!("store.history.{x}")) {
        for is_erased in [false, true] {
            let (disk, backend) = (MemoryFileSystem::new(1), Arc::new(MemoryBackend::default()));
            let mut process = Process::open(&disk, backend.clone()).unwrap();
            process.execute_to(1400).unwrap();
            let file = disk.open_file(&name, Access::Buffered).unwrap();
            match is_erased {
                true => {
                    file.write_all_at(&vec![0; file.get_length().unwrap() as usize], 0).unwrap()
                }
                false => assert!(disk.corrupt_byte(&name, 1000)),
            }
            process.move_segments().unwrap();
            assert!(!process.has_local_file(&name));
            let process = Process::open(&disk, backend.clone()).unwrap();
            assert_eq!(process.validator.store.damage.list_unrestored_files(), [name.as_str()]);
            restore_all_data(&process, &backend);
            process.check_all_data(1400);
        }
    }
}

#[test]
fn restored_damage_of_a_history_segment_is_not_reported_again_by_its_move() {
    for name in ["records", "summaries"].map(|x| format!("store.history.{x}")) {
        let (disk, backend) = (MemoryFileSystem::new(1), Arc::new(MemoryBackend::default()));
        Process::open(&disk, backend.clone()).unwrap().execute_to(1400).unwrap();
        assert!((0..4096).all(|offset| disk.corrupt_byte(&name, offset)));
        let mut process = Process::open(&disk, backend.clone()).unwrap();
        assert!(process.check_heights(1..=20).is_err());
        restore_all_data(&process, &backend);
        process.move_segments().unwrap();
        assert!(!process.has_local_file(&name) && !process.validator.store.has_unrestored_data());
    }
}

/// It covers backfilled and executed heights, with local and with archived summaries.
#[test]
fn damage_at_either_end_of_any_history_segment_is_found_before_its_move() {
    for file_suffixes in
        [["records", "certificates", "summaries"], ["summaries", "records", "certificates"]]
    {
        let (disk, backend) = replace_disk();
        let mut process = Process::open(&disk, backend).unwrap();
        process.execute_to(1700).unwrap();
        let sealed_counts = process.validator.store.count_sealed_segments().unwrap();
        let mut segment_count = 0;
        for suffix in file_suffixes {
            for (series, count) in sealed_counts.iter().filter(|(x, _)| x.name.ends_with(suffix)) {
                for index in 0..*count {
                    let name = series.get_file_name(index);
                    let file = disk.open_file(&name, Access::Buffered).unwrap();
                    let mut bytes = vec![0; file.get_length().unwrap() as usize];
                    file.read_exact_at(&mut bytes, 0).unwrap();
                    let store = &process.validator.store;
                    let find_damage = || {
                        store.verify_history_segment(&name).unwrap();
                        store.has_unrestored_data().then_some(())
                    };
                    // No read uses the slot of the snapshot's height, or the zeros at the ends.
                    if name == "store.history.backfill.certificates" {
                        bytes.truncate(56 * process.validator.store.get_snapshot_height() as usize);
                    }
                    let mut offsets = (0..bytes.len()).filter(|offset| bytes[*offset] != 0);
                    for offset in offsets.next().into_iter().chain(offsets.next_back()) {
                        file.write_all_at(&[!bytes[offset]], offset as u64).unwrap();
                        assert!(find_damage().is_some(), "offset {offset} of {name}");
                        file.write_all_at(&[bytes[offset]], offset as u64).unwrap();
                        assert_eq!(process.validator.restore_history(&CHAIN).unwrap(), 0);
                    }
                    assert!(find_damage().is_none(), "{name}");
                    process
                        .archiver
                        .move_sealed_segments(series, index..index + 1, Some(store))
                        .unwrap();
                    segment_count += 1;
                }
            }
        }
        assert!(segment_count > 10, "segment_count = {segment_count}");
    }
}

#[test]
fn damage_that_an_offline_move_has_found_survives_a_failed_start() {
    const NAME: &str = "store.history.records";
    let (disk, backend) = (MemoryFileSystem::new(1), Arc::new(MemoryBackend::default()));
    let mut process = Process::open(&disk, backend.clone()).unwrap();
    process.execute_to(1400).unwrap();
    let Process { mut archiver, validator, .. } = process;
    let sealed_counts = validator.store.count_sealed_segments().unwrap();
    drop(validator);
    assert!(disk.corrupt_byte(NAME, 1000));
    while archiver.free_space(&sealed_counts).unwrap() {}
    disk.lose_power(1);
    let mut process = Process::open(&disk, backend.clone()).unwrap();
    process.move_segments().unwrap();
    assert!(process.validator.store.has_unrestored_data(), "the damage is not reported");
}

#[test]
fn local_scan_reads_the_local_files_of_old_heights() {
    let (disk, backend, _) = create_archived_ledger(900);
    let intact = disk.take_snapshot();
    for name in ["store.history.ids", "store.history.summaries", "store.history.records"] {
        disk.restore_snapshot(&intact);
        assert!(disk.corrupt_byte(name, 300), "{name}");
        let store = Process::open(&disk, backend.clone()).unwrap().validator.store;
        let mut scrubber = Scrubber::new(store.clone());
        // This disables the reads of whole heights by the local scan. The full one is much slower.
        let context = ScrubContext { now_seconds: 1, local_bytes: 0, archived_bytes: 1 };
        while !scrubber.is_local_scan_finished() {
            assert!(scrubber.run_step(context).is_empty());
        }
        assert_eq!(store.damage.list_unrestored_files(), [name]);
    }
}

#[test]
fn any_local_file_of_the_store_may_be_missing_or_truncated() {
    let (disk, backend, mut process) = create_archived_ledger(100);
    process.execute_to(200).unwrap();
    drop(process);
    let (intact, objects) = (disk.take_snapshot(), backend.objects.lock().clone());
    let mut names = disk.list_files().unwrap();
    names.retain(|name| name.starts_with("store.h") && !name.contains(".format"));
    for (name, is_removed) in names.iter().flat_map(|name| [(name, true), (name, false)]) {
        disk.restore_snapshot(&intact);
        backend.objects.lock().clone_from(&objects);
        let file = disk.open_file(name, Access::Buffered).unwrap();
        match is_removed {
            true => disk.remove_file(name).unwrap(),
            false => file.set_length(file.get_length().unwrap() / 2 + 1).unwrap(),
        }
        let mut process = Process::open(&disk, backend.clone()).unwrap();
        assert_eq!(process.validator.store.get_executed_height(), 200, "{name}");
        // A move of the summaries uses their file of heights.
        process.execute_to(if name == "store.heights.summaries" { 1300 } else { 220 }).unwrap();
        process.move_segments().unwrap();
        restore_all_data(&process, &backend);
        process.check_heights(1..=220).expect(name);
    }
}
