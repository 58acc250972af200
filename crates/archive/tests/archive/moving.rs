//! Moving segments under faults of the disk and of an archive in memory.

use std::{collections::BTreeSet, sync::Arc};

use pelham_archive::{
    ArchiveOwner, ArchivedFileSystem, Archiver, measure_hot_bytes, measure_id_bytes,
    testing::{ArchiveFault, MemoryBackend},
};
use pelham_execution::{
    LOG_NAME, StoreConfig, read_sealed_counts,
    testing::{TestValidator, audit_directory},
};
use pelham_faultfs::MemoryFileSystem;
use pelham_storage::{Access, FileSystem, Log};
use rand::Rng;

use crate::{
    CHAIN, OWN_INDEX, Process, assert_damaged, assert_unavailable, create_archived_ledger,
    execute_to,
};

const FIRST_SEGMENTS: [&str; 4] = [
    "log.00000000.segment",
    "store.history.records",
    "store.history.summaries",
    "store.history.certificates",
];

#[test]
fn directory_stays_under_its_limit_and_every_height_stays_readable() {
    const MAX_HOT_BYTES: u64 = 2 << 20;
    let (disk, backend, mut process) = create_archived_ledger(10);
    process.archiver = Archiver::new(process.file_system.clone(), MAX_HOT_BYTES);
    for height in (20..=1700).step_by(20) {
        process.execute_to(height).unwrap();
        assert!(
            measure_hot_bytes(&process.file_system).unwrap() < MAX_HOT_BYTES,
            "height {height}"
        );
        process.move_segments().unwrap();
    }
    assert!(process.file_system.get_archived_bytes() > MAX_HOT_BYTES);
    let measure_file =
        |name: &String| disk.open_file(name, Access::Buffered).unwrap().get_allocated_bytes();
    let total_bytes: u64 = disk.list_files().unwrap().iter().flat_map(measure_file).sum();
    let id_bytes = measure_id_bytes(&process.file_system).unwrap();
    assert!(id_bytes > 0);
    assert_eq!(id_bytes + measure_hot_bytes(&process.file_system).unwrap(), total_bytes);
    drop(process);
    let mut process = Process::open(&disk, backend).unwrap();
    process.move_segments().unwrap();
    assert!(!FIRST_SEGMENTS.iter().any(|name| process.has_local_file(name)));
    process.check_heights(1..=1700).unwrap();
    assert!((1..=1700).all(|height| process.has_chunks(height)));
    let Process { file_system, validator, .. } = process;
    drop(validator);
    let report = audit_directory(file_system, CHAIN.network.clone(), OWN_INDEX);
    assert_eq!(report.unwrap().certified_height, 1700);
}

#[test]
fn sequential_reads_take_few_round_trips_and_a_single_read_stays_small() {
    let (disk, backend, _) = create_archived_ledger(1700);
    backend.read_lengths.lock().clear();
    let process = Process::open(&disk, backend.clone()).unwrap();
    let take_read_lengths = || std::mem::take(&mut *backend.read_lengths.lock());
    process.check_heights(300..=300).unwrap();
    assert!(take_read_lengths().iter().sum::<usize>() < 1 << 20);
    process.check_heights(1..=1700).unwrap();
    let (round_trip_count, object_count) =
        (take_read_lengths().len(), backend.objects.lock().len());
    assert!(round_trip_count < object_count / 8, "{round_trip_count} for {object_count} objects");
}

#[test]
fn full_disk_is_freed_without_opening_the_store() {
    let (disk, backend, mut process) = create_archived_ledger(10);
    pelham_archive::reserve_space(&process.file_system).unwrap();
    process.execute_to(300).unwrap();
    disk.set_capacity(Some(disk.get_used_bytes() + 10_000));
    assert!(process.execute_to(400).is_err());
    let capacity_bytes = disk.get_used_bytes();
    disk.set_capacity(Some(capacity_bytes));
    let Process { file_system, validator, .. } = process;
    drop(validator);

    let [counts, _] = read_sealed_counts(file_system.clone(), &CHAIN.network, OWN_INDEX).unwrap();
    let mut archiver = Archiver::new(file_system, u64::MAX);
    while archiver.free_space(&counts).unwrap() {}
    assert!(disk.get_used_bytes() < capacity_bytes / 4 * 3);
    let mut process = Process::open(&disk, backend).unwrap();
    process.execute_to(330).unwrap();
    process.check_heights(1..=330).unwrap();
}

#[test]
fn outage_stops_only_moves_and_reads_of_old_heights() {
    let (disk, backend, _) = create_archived_ledger(1400);
    *backend.fault.lock() = Some(ArchiveFault::Outage);
    disk.lose_power(1);
    let mut process = Process::open(&disk, backend.clone()).unwrap();
    process.check_heights(1390..=1400).unwrap();
    process.execute_to(1500).unwrap();
    process.validator.run_task(CHAIN.certify_height(1)).unwrap();
    let names = disk.list_files().unwrap();
    assert_unavailable(process.move_segments());
    assert_eq!(disk.list_files().unwrap(), names);

    let height = (1..).find(|height| !CHAIN.get_block(*height).entries.is_empty()).unwrap();
    let (store, entry) = (process.validator.store.clone(), CHAIN.get_block(height).entries[0]);
    assert_unavailable(store.get_receipt(entry.debtor, entry.instruction.id));
    assert_unavailable(store.get_header_proof(height));
    assert!(!process.has_chunks(height));
    assert!(!process.validator.store.has_unrestored_data());

    *backend.fault.lock() = None;
    process.move_segments().unwrap();
    process.check_heights(1..=100).unwrap();
}

#[test]
fn damage_to_any_object_is_an_error_that_ends_with_its_return() {
    let (disk, backend, _) = create_archived_ledger(1400);
    let objects = backend.objects.lock().clone();
    for name in FIRST_SEGMENTS {
        let (key, object) =
            objects.iter().find(|(key, _)| key.contains(&format!("{name}.part"))).unwrap();
        let (mut inverted, mut zeroed) = (object.to_vec(), object.to_vec());
        inverted[600] ^= 1;
        zeroed[512..].fill(0);
        let other = objects.values().rfind(|other| *other != object).unwrap().to_vec();
        for content in
            [Some(inverted), Some(zeroed), Some(other), Some(object[..600].to_vec()), None]
        {
            backend.objects.lock().remove(key);
            backend.objects.lock().extend(content.map(|content| (key.clone(), content.into())));
            let process = Process::open(&disk, backend.clone()).unwrap();
            assert_damaged(process.check_heights(1..=20));
            assert!(process.validator.store.has_unrestored_data());
        }
        backend.objects.lock().insert(key.clone(), object.clone());
    }
    let process = Process::open(&disk, backend).unwrap();
    process.check_heights(1..=20).unwrap();
    assert_eq!(process.validator.restore_history(&CHAIN).unwrap(), 0);
    assert!(!process.validator.store.has_unrestored_data());
}

#[test]
fn segment_stays_local_until_it_is_read_back_intact() {
    let (disk, backend, mut process) = create_archived_ledger(150);
    for (height, fault) in [(200, ArchiveFault::PartialWrite), (250, ArchiveFault::LostResponse)] {
        process.execute_to(height).unwrap();
        let names = disk.list_files().unwrap();
        *backend.fault.lock() = Some(fault);
        assert!(process.move_segments().is_err());
        assert_eq!(disk.list_files().unwrap(), names);
        *backend.fault.lock() = None;
        process.move_segments().unwrap();
        assert!(disk.list_files().unwrap().len() < names.len());
    }
    process.check_heights(1..=250).unwrap();
}

/// The restored and the wiped validator write other bytes under the same segment names.
#[test]
fn restored_or_wiped_validator_reuses_its_archive() {
    let (disk, backend, mut process) = create_archived_ledger(150);
    let backup = disk.take_snapshot();
    process.execute_to(400).unwrap();
    process.move_segments().unwrap();
    let original = disk.take_snapshot();
    for snapshot in [backup, Default::default()] {
        disk.restore_snapshot(&snapshot);
        let mut process = Process::open(&disk, backend.clone()).unwrap();
        execute_to(&mut process.validator, 400, false).unwrap();
        process.move_segments().or_else(|_| process.move_segments()).unwrap();
        process.check_heights(1..=400).unwrap();
    }
    let keys: Vec<_> = backend.objects.lock().keys().cloned().collect();
    let generations = keys.iter().filter_map(|key| key.split_once("/log/")?.1.split('/').next());
    assert_eq!(BTreeSet::from_iter(generations).len(), 3);
    disk.restore_snapshot(&original);
    let process = Process::open(&disk, backend).unwrap();
    assert!((1..=400).all(|height| process.has_chunks(height)));
}

/// The newer directory's catalog stays, and lists the segment that was incomplete in the backup.
#[test]
fn backup_that_is_copied_over_the_directory_blocks_no_move() {
    let (disk, backend) = (MemoryFileSystem::new(1), Arc::new(MemoryBackend::default()));
    let mut process = Process::open(&disk, backend.clone()).unwrap();
    process.execute_to(50).unwrap();
    let name = FIRST_SEGMENTS[0];
    let file = disk.open_file(name, Access::Buffered).unwrap();
    let mut content = vec![0; pelham_storage::PAGE_BYTES];
    file.read_exact_at(&mut content, 0).unwrap();
    process.execute_to(300).unwrap();
    process.move_segments().unwrap();
    assert!(!process.has_local_file(name));
    drop(process);

    disk.create_file(name, Access::Buffered).unwrap().write_all_at(&content, 0).unwrap();
    let mut process = Process::open(&disk, backend).unwrap();
    let archived_bytes = process.file_system.get_archived_bytes();
    process.execute_to(500).unwrap();
    assert_damaged(process.move_segments());
    process.move_segments().unwrap();
    assert!(process.file_system.get_archived_bytes() > archived_bytes);
    assert!(process.has_local_file(name));

    // The kept segment makes no move due below `max_hot_bytes`.
    process.archiver = Archiver::new(process.file_system.clone(), u64::MAX);
    let archived_bytes = process.file_system.get_archived_bytes();
    process.execute_to(700).unwrap();
    assert_damaged(process.move_segments());
    process.move_segments().unwrap();
    assert_eq!(process.file_system.get_archived_bytes(), archived_bytes);
}

#[test]
fn nothing_moves_to_another_archive_and_none_is_needed_to_start() {
    let (disk, ..) = create_archived_ledger(150);
    let mut process = Process::open(&disk, Arc::new(MemoryBackend::default())).unwrap();
    process.execute_to(250).unwrap();
    assert_unavailable(process.move_segments());
    drop(process);
    let owner = ArchiveOwner { network_id: CHAIN.network.id, index: OWN_INDEX };
    let file_system = ArchivedFileSystem::open(disk, None, owner).unwrap();
    let config = StoreConfig::with_small_limits();
    let mut validator =
        TestValidator::open(file_system, CHAIN.network.clone(), OWN_INDEX, config).unwrap();
    execute_to(&mut validator, 300, true).unwrap();
    assert_unavailable((1..20).try_for_each(|height| validator.store.get_block(height).map(drop)));
}

#[test]
fn either_copy_of_the_catalog_suffices() {
    let (disk, backend, _) = create_archived_ledger(150);
    for name in ["archive.catalog", "archive.catalog.copy"] {
        assert!(disk.corrupt_byte(name, 20));
        let mut process = Process::open(&disk, backend.clone()).unwrap();
        process.check_heights(1..=150).unwrap();
        process.execute_to(process.validator.store.get_executed_height() + 50).unwrap();
        process.move_segments().unwrap();
    }
}

#[test]
fn rebuilt_store_replays_the_archived_log_and_forgets_its_old_history() {
    let (disk, backend, process) = create_archived_ledger(1400);
    let archived_bytes = process.file_system.get_archived_bytes();
    pelham_execution::discard_store(process.file_system.clone()).unwrap();
    assert!(process.file_system.get_archived_bytes() < archived_bytes);
    drop(process);
    let mut process = Process::open(&disk, backend).unwrap();
    process.execute_to(1400).unwrap();
    assert!(process.has_local_file("store.history.records"));
    process.move_segments().unwrap();
    assert!(!process.has_local_file("store.history.records"));
    process.check_heights(1..=1400).unwrap();
}

#[test]
fn replaced_log_has_its_own_objects() {
    let (disk, backend, process) = create_archived_ledger(200);
    pelham_execution::discard_store(process.file_system.clone()).unwrap();
    Log::create(process.file_system, LOG_NAME).unwrap();
    disk.lose_power(1);
    let mut process = Process::open(&disk, backend).unwrap();
    execute_to(&mut process.validator, 200, false).unwrap();
    process.move_segments().unwrap();
    assert!(!process.has_local_file(FIRST_SEGMENTS[0]));
    process.check_heights(1..=200).unwrap();
}

#[test]
fn listed_file_with_other_content_is_kept() {
    let (disk, _, mut process) = create_archived_ledger(150);
    disk.create_file(FIRST_SEGMENTS[0], Access::Buffered)
        .unwrap()
        .write_all_at(b"other", 0)
        .unwrap();
    assert_damaged(process.move_segments());
    assert!(process.has_local_file(FIRST_SEGMENTS[0]));
}

#[test]
fn repaired_chunks_move_and_survive_an_outage() {
    let (disk, backend) = (MemoryFileSystem::new(1), Arc::new(MemoryBackend::default()));
    let mut process = Process::open(&disk, backend.clone()).unwrap();
    execute_to(&mut process.validator, 60, false).unwrap();
    process.repair_chunks();
    process.move_segments().unwrap();
    assert!(!process.has_local_file("store.repair.log.00000000.segment"));
    *backend.fault.lock() = Some(ArchiveFault::Outage);
    let process = Process::open(&disk, backend.clone()).unwrap();
    assert!(!(50..=60).all(|height| process.has_chunks(height)));
    *backend.fault.lock() = None;
    assert!((1..=60).all(|height| process.has_chunks(height)));
}

#[test]
fn concurrent_moves_of_repaired_chunks_survive_archive_faults_and_power_loss() {
    let (disk, backend) = (MemoryFileSystem::new(1), Arc::new(MemoryBackend::default()));
    let open_process = || {
        let mut process = Process::open(&disk, backend.clone()).unwrap();
        process.archiver = process.archiver.with_concurrent_uploads(4);
        process
    };
    let count_local_segments = || {
        let is_segment = |name: &&String| name.starts_with("store.repair.log.0");
        disk.list_files().unwrap().iter().filter(is_segment).count()
    };
    let mut process = open_process();
    execute_to(&mut process.validator, 600, false).unwrap();
    process.move_segments().unwrap();
    process.repair_chunks();
    let segment_count = count_local_segments();
    for fault in [ArchiveFault::PartialWrite, ArchiveFault::LostResponse] {
        *backend.fault.lock() = Some(fault);
        assert!(process.move_segments().is_err());
        assert_eq!(count_local_segments(), segment_count);
    }
    *backend.fault.lock() = None;
    assert!(process.archiver.move_segment(&process.validator.store).unwrap());
    assert_eq!(count_local_segments(), segment_count - 4);
    drop(process);
    for operation_count in 0.. {
        let mut process = open_process();
        disk.fail_after_operations(Some(operation_count));
        let result = process.move_segments();
        disk.fail_after_operations(None);
        disk.lose_power(operation_count);
        if result.is_ok() {
            break;
        }
    }
    let process = open_process();
    assert!(count_local_segments() <= 1);
    assert!((1..=600).all(|height| process.has_chunks(height)));
}

/// The directory starts in the unsegmented format, and every restart happens during an outage.
#[test]
fn migration_and_moves_survive_power_loss_at_every_operation() {
    let (disk, config) = (MemoryFileSystem::new(1), StoreConfig::with_small_limits());
    let mut validator =
        TestValidator::open(disk.clone(), CHAIN.network.clone(), OWN_INDEX, config).unwrap();
    execute_to(&mut validator, 100, true).unwrap();
    let (unsegmented, mut rng) = (disk.take_snapshot(), pelham_seed::create_rng());
    for operation_count in 0..40 {
        disk.restore_snapshot(&unsegmented);
        disk.fail_after_operations(Some(operation_count));
        let backend = Arc::new(MemoryBackend::default());
        assert!(Process::open(&disk, backend.clone()).and_then(|mut x| x.execute_to(120)).is_err());
        disk.lose_power(rng.random());
        let process = Process::open(&disk, backend).unwrap();
        assert!(process.validator.store.get_certified_height() >= 100);
        process.check_heights(90..=100).unwrap();
    }
    let backend = Arc::new(MemoryBackend::default());
    for step in 0..300 {
        *backend.fault.lock() = Some(ArchiveFault::Outage);
        let mut process = Process::open(&disk, backend.clone()).unwrap();
        let height = 125 + 5 * step;
        assert!(process.validator.store.get_executed_height() + 60 > height, "step {step}");
        if step % 2 == 0 {
            process.execute_to(height).unwrap();
        }
        *backend.fault.lock() = None;
        disk.fail_after_operations(Some(rng.random_range(0..80)));
        let _may_fail = process.move_segments().and_then(|()| process.execute_to(height));
        disk.lose_power(rng.random());
    }
    let mut process = Process::open(&disk, backend).unwrap();
    process.move_segments().unwrap();
    assert!(!FIRST_SEGMENTS.iter().any(|name| process.has_local_file(name)));
    process.check_heights(1..=1600).unwrap();
    assert!((1..=1600).all(|height| process.has_chunks(height)));
}

#[test]
fn audit_follows_the_segments_that_move_while_it_runs() {
    let (disk, backend) = (MemoryFileSystem::new(1), Arc::new(MemoryBackend::default()));
    let mut process = Process::open(&disk, backend.clone()).unwrap();
    process.execute_to(200).unwrap();
    let owner = pelham_archive::ArchiveOwner { network_id: CHAIN.network.id, index: OWN_INDEX };
    let view = pelham_archive::ArchivedFileSystem::open(disk, Some(backend), owner).unwrap();
    view.follow_catalog();
    let audit = pelham_execution::Audit::open(view, CHAIN.network.clone(), OWN_INDEX).unwrap();
    process.move_segments().unwrap();
    assert!(!process.has_local_file("log.00000000.segment"));
    assert_eq!(audit.run(|_, _| ()).unwrap().executed_height, 200);
}
