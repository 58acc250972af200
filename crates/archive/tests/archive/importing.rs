//! A replaced disk takes its chunks from the segments that its predecessors have archived.

use std::sync::Arc;

use pelham_archive::{
    ChunkImporter, MountCheck, RemoteBackend,
    testing::{ArchiveFault, MemoryBackend},
};
use pelham_execution::{
    BatchWriter, CHUNK_LOG_NAMES, LOG_NAME, StoreConfig, StoreError,
    testing::{TestValidator, copy_store_by_snapshot},
};
use pelham_faultfs::MemoryFileSystem;
use pelham_storage::{Log, LogPosition, LogReader, state_file};
use pelham_types::{
    HashedBatch, Height,
    peer_protocol::{BundleAddress, PeerRequest, PeerResponse},
};

use crate::{CHAIN, OWN_INDEX, Process, SEGMENT_BYTES, assert_unavailable, create_archived_ledger};

const LAST_HEIGHT: Height = 600;

/// Returns a disk with all history and no chunks, and the archive of its predecessor.
pub fn replace_disk() -> (Arc<MemoryFileSystem>, Arc<MemoryBackend>) {
    let (disk, backend) = (MemoryFileSystem::new(2), Arc::new(MemoryBackend::default()));
    let mut old = Process::open(&MemoryFileSystem::new(1), backend.clone()).unwrap();
    old.execute_to(LAST_HEIGHT).unwrap();
    old.move_segments().unwrap();
    let config = StoreConfig::with_small_limits();
    copy_store_by_snapshot(&CHAIN, &old.validator.store, disk.clone(), OWN_INDEX, config).unwrap();
    (disk, backend)
}

fn import_chunks(process: &Process) -> Result<(), StoreError> {
    let mut importer = create_importer(process);
    while importer.import_next_segments()? {}
    Ok(())
}

/// Returns the heights with an absent chunk, and asserts that no chunk is wrong.
pub fn list_chunkless_heights(process: &Process) -> Vec<Height> {
    let is_chunkless = |&height: &Height| {
        CHAIN.get_block(height).batches.iter().any(|(batch, bundles)| {
            let address = BundleAddress { height, batch: batch.id, bundle_index: 1 };
            let response =
                process.validator.store.handle_peer_request(&PeerRequest::Chunks(vec![address]));
            let is_absent = response == PeerResponse::Chunks(vec![None]);
            let expected =
                PeerResponse::Chunks(vec![Some(bundles[1].chunks.get_validator_chunk(OWN_INDEX))]);
            assert!(is_absent || response == expected, "{response:?}");
            is_absent
        })
    };
    (1..=LAST_HEIGHT).filter(is_chunkless).collect()
}

#[test]
fn archived_chunks_are_restored_across_power_losses_and_an_outage() {
    let (disk, backend) = replace_disk();
    let process = Process::open(&disk, backend.clone()).unwrap();
    assert!(list_chunkless_heights(&process)[0] < 10);
    *backend.fault.lock() = Some(ArchiveFault::Outage);
    assert_unavailable(import_chunks(&process));
    *backend.fault.lock() = None;
    drop(process);
    for operation_count in 0.. {
        let process = Process::open(&disk, backend.clone()).unwrap();
        disk.fail_after_operations(Some(operation_count));
        let result = import_chunks(&process);
        disk.fail_after_operations(None);
        disk.lose_power(operation_count);
        if result.is_ok() {
            break;
        }
    }
    let chunkless = list_chunkless_heights(&Process::open(&disk, backend).unwrap());
    assert!(chunkless[0] > LAST_HEIGHT - 100, "{chunkless:?}");
}

#[test]
fn height_is_reported_as_lost_only_after_an_import_has_covered_it() {
    let (disk, backend) = replace_disk();
    let process = Process::open(&disk, backend.clone()).unwrap();
    let (store, unrecoverable) = (&process.validator.store, [LAST_HEIGHT, LAST_HEIGHT + 5].into());
    let list_lost_heights = || store.list_unrestored_heights(&unrecoverable);
    assert_eq!(list_lost_heights(), [1..LAST_HEIGHT + 1, LAST_HEIGHT + 5..LAST_HEIGHT + 6]);

    store.archive.set_first_unsearched_height(Some(1));
    *backend.fault.lock() = Some(ArchiveFault::Outage);
    assert_unavailable(import_chunks(&process));
    assert_eq!(list_lost_heights(), []);

    *backend.fault.lock() = None;
    import_chunks(&process).unwrap();
    let (lost_heights, chunkless) = (list_lost_heights(), list_chunkless_heights(&process));
    assert!(chunkless.iter().all(|height| lost_heights.iter().any(|x| x.contains(height))));
    assert_eq!(lost_heights.last().unwrap().end, LAST_HEIGHT + 1);
}

#[test]
fn import_from_an_empty_mount_point_reports_no_loss_until_it_is_confirmed() {
    let ((disk, _), mount_point) = (replace_disk(), tempfile::tempdir().unwrap());
    let url = format!("file://{}", mount_point.path().display());
    let process = Process::open(&disk, Arc::new(RemoteBackend::open(&url, []).unwrap())).unwrap();
    let mut importer =
        create_importer(&process).with_mount_check(MountCheck::new(&url, mount_point.path()));
    let store = &process.validator.store;
    store.archive.set_first_unsearched_height(Some(1));
    assert_unavailable(importer.import_next_segments().map(drop));
    assert_eq!(store.list_unrestored_heights(&[].into()), []);

    std::fs::write(mount_point.path().join("local-archive"), "").unwrap();
    run_passes(&mut importer, 1);
    assert_eq!(store.list_unrestored_heights(&[].into()).pop(), Some(1..LAST_HEIGHT + 1));
}

#[test]
fn a_damaged_object_is_skipped_and_restored_chunks_serve_the_next_disk() {
    let (disk, backend) = replace_disk();
    let chunkless_disk = disk.take_snapshot();
    let truncate_objects = |pattern: &str| {
        let mut objects = backend.objects.lock();
        let matching = objects.iter_mut().filter(|(key, _)| key.contains(pattern));
        matching.for_each(|(_, object)| object.truncate(1000));
    };
    truncate_objects("/log.00000000.segment");
    let mut process = Process::open(&disk, backend.clone()).unwrap();
    import_chunks(&process).unwrap();
    process.move_segments().unwrap();
    let check_heights = |process: &Process| {
        let chunkless = list_chunkless_heights(process);
        assert!(
            chunkless[0] < 10 && !chunkless.iter().any(|x| (20..450).contains(x)),
            "{chunkless:?}"
        );
    };
    check_heights(&process);
    drop(process);

    truncate_objects("/log/");
    disk.restore_snapshot(&chunkless_disk);
    let process = Process::open(&disk, backend.clone()).unwrap();
    import_chunks(&process).unwrap();
    check_heights(&process);
}

#[test]
fn a_record_that_resolves_to_other_bundles_is_not_imported() {
    let (disk, backend) = replace_disk();
    let store = Process::open(&disk, backend).unwrap().validator.store;
    let mut batches = (1..).flat_map(|height| &CHAIN.get_block(height).batches);
    let (own, other) = (batches.next().unwrap(), batches.next().unwrap());
    for ((content, bundles), expected_count) in [(other, 0), (own, 1)] {
        let (batch, bundle_digests) = (content.batch.clone(), content.bundle_digests.clone());
        let batch = Arc::new(HashedBatch { batch, id: own.0.id, bundle_digests });
        let chunks =
            Vec::from_iter(bundles.iter().map(|x| x.chunks.get_validator_chunk(OWN_INDEX)));
        let mut log = Log::create(MemoryFileSystem::new(3), LOG_NAME).unwrap();
        BatchWriter::default().append_batch(&mut log, batch, &chunks);
        log.sync().unwrap();
        let result = store.get_chunk_repair().import_chunks(
            LOG_NAME,
            &log.get_reader(),
            LogPosition::START..log.get_synced_position(),
            LAST_HEIGHT,
        );
        assert_eq!(result.unwrap(), expected_count);
    }
}

#[test]
fn repaired_chunks_of_abandoned_blocks_are_not_imported() {
    let (disk, backend) = replace_disk();
    let process = Process::open(&disk, backend).unwrap();
    let mut abandoned = CHAIN.copy_prefix(30, 7);
    abandoned.add_random_blocks(30);
    let (old_disk, config) = (MemoryFileSystem::new(3), StoreConfig::with_small_limits());
    let mut old =
        TestValidator::open(old_disk.clone(), CHAIN.network.clone(), OWN_INDEX, config).unwrap();
    old.catch_up(&abandoned, false).unwrap();
    old.repair_chunks(&abandoned).unwrap();

    let (name, start) = (CHUNK_LOG_NAMES[1], LogPosition::START);
    let log = LogReader::open(old_disk, name, start, |_, _| ()).unwrap();
    let count = process.validator.store.get_chunk_repair().import_chunks(
        name,
        &log,
        start..log.get_synced_position(),
        LAST_HEIGHT,
    );
    let common_count: usize = (1..=30).map(|height| CHAIN.get_block(height).batches.len()).sum();
    assert_eq!(count.unwrap(), common_count);
    assert!(list_chunkless_heights(&process)[0] > 30);
}

#[test]
fn archived_chunks_are_restored_for_heights_that_were_executed_without_a_snapshot() {
    let mut process = Process::open(&MemoryFileSystem::new(3), replace_disk().1).unwrap();
    process.validator.execute_heights(&CHAIN, 1..=LAST_HEIGHT, false).unwrap();
    assert!(list_chunkless_heights(&process)[0] < 10);
    import_chunks(&process).unwrap();
    assert!(list_chunkless_heights(&process)[0] > LAST_HEIGHT / 2);
}

/// Returns a replaced disk's process, and the archive whose mount has hidden its moved segments.
fn mount_archive_late() -> (Process, Arc<MemoryBackend>) {
    let (disk, backend) = replace_disk();
    let volume = std::mem::take(&mut *backend.objects.lock());
    let mut process = Process::open(&disk, backend.clone()).unwrap();
    process.execute_to(LAST_HEIGHT + 200).unwrap();
    process.move_segments().unwrap();
    *backend.objects.lock() = volume;
    (process, backend)
}

/// See `journal/first-move-to-empty-mount-point.md`.
#[test]
#[should_panic(expected = "the mounted archive is refused")]
fn known_issue_archive_is_refused_after_a_late_mount() {
    let (mut process, backend) = mount_archive_late();
    process.scan_archive(&backend).expect("the mounted archive is refused");
    assert!(process.validator.store.has_unrestored_data());
    process.execute_to(LAST_HEIGHT + 400).unwrap();
    process.move_segments().unwrap();
}

/// See `journal/unlisted-generation-after-late-mount.md`.
#[test]
fn generation_is_listed_after_a_manual_probe() {
    let (mut process, backend) = mount_archive_late();
    let count_generations =
        || backend.objects.lock().keys().filter(|key| key.contains("/generations/")).count();
    let earlier_count = count_generations();
    let error = process.archiver.check_archive().unwrap_err().to_string();
    let probe_key = error.split([' ', ',', ';']).find(|word| word.ends_with(".probe")).unwrap();
    backend.objects.lock().insert(probe_key.into(), Default::default());
    process.scan_archive(&backend).unwrap();
    assert!(process.validator.store.has_unrestored_data());
    process.execute_to(LAST_HEIGHT + 400).unwrap();
    process.move_segments().unwrap();
    process.archiver.restore_generations().unwrap();
    assert!(
        count_generations() > earlier_count,
        "the archive lists no generation of the new segments"
    );
}

#[test]
fn stale_copy_of_an_earlier_disks_archive_is_an_outage_and_no_loss() {
    let (disk, backend) = replace_disk();
    let stale_copy = backend.objects.lock().clone();
    let mut process = Process::open(&disk, backend.clone()).unwrap();
    process.execute_to(LAST_HEIGHT + 200).unwrap();
    process.move_segments().unwrap();
    let volume = std::mem::replace(&mut *backend.objects.lock(), stale_copy.clone());
    assert_unavailable(process.scan_archive(&backend));
    assert_unavailable(process.archiver.check_archive().map_err(StoreError::from));
    assert!(backend.objects.lock().keys().eq(stale_copy.keys()));
    assert!(!process.validator.store.has_unrestored_data());
    *backend.objects.lock() = volume;
    process.scan_archive(&backend).unwrap();
}

#[test]
fn partial_copy_that_lists_an_own_generation_is_an_outage_and_no_loss() {
    let (disk, backend) = replace_disk();
    let mut process = Process::open(&disk, backend.clone()).unwrap();
    process.execute_to(LAST_HEIGHT + 200).unwrap();
    process.move_segments().unwrap();
    backend.objects.lock().retain(|key, _| key.contains("/generations/"));
    assert_unavailable(process.archiver.check_archive().map_err(StoreError::from));
    assert_unavailable(process.scan_archive(&backend));
    assert!(!process.validator.store.has_unrestored_data());
}

/// The mount point is on a third file system, for which `/dev/shm` stands in. See
/// `journal/first-move-to-empty-mount-point.md`.
#[test]
#[should_panic(expected = "segments have moved to the mount point")]
fn known_issue_first_move_of_a_new_validator_accepts_an_empty_mount_point() {
    let key_directory = tempfile::tempdir().unwrap();
    let mount_point = tempfile::tempdir_in("/dev/shm").unwrap();
    let url = format!("file://{}", mount_point.path().display());
    let backend = Arc::new(RemoteBackend::open(&url, []).unwrap());
    let mut process = Process::open(&MemoryFileSystem::new(1), backend).unwrap();
    let check = MountCheck::new(&url, "/".as_ref()).unwrap();
    let check = check.with_record_beside(&key_directory.path().join("key"));
    process.archiver = process.archiver.with_mount_check(Some(check));
    process.execute_to(200).unwrap();
    _ = process.move_segments();
    let archived_bytes = process.file_system.get_archived_bytes();
    assert_eq!(archived_bytes, 0, "segments have moved to the mount point");
}

pub fn create_importer(process: &Process) -> ChunkImporter {
    ChunkImporter::new(process.file_system.clone(), process.validator.store.clone(), LAST_HEIGHT)
}

fn run_passes(importer: &mut ChunkImporter, pass_count: usize) {
    (0..pass_count).for_each(|_| while importer.import_next_segments().unwrap() {});
}

/// Returns the heights that lack a chunk after an import into a copy of `disk`.
pub fn import_into_copy(disk: &MemoryFileSystem, backend: &Arc<MemoryBackend>) -> Vec<Height> {
    let copy = MemoryFileSystem::new(9);
    copy.restore_snapshot(&disk.take_snapshot());
    let process = Process::open(&copy, backend.clone()).unwrap();
    import_chunks(&process).unwrap();
    list_chunkless_heights(&process)
}

pub fn find_segment_key(backend: &MemoryBackend, index: u32) -> String {
    let name = format!("/log.{index:08}.segment");
    backend.objects.lock().keys().find(|key| key.contains(&name)).unwrap().clone()
}

#[test]
fn segments_after_expired_objects_are_imported() {
    let (disk, backend) = replace_disk();
    let mut expected = import_into_copy(&disk, &backend);
    for key in Vec::from_iter((0..9).map(|index| find_segment_key(&backend, index))) {
        backend.objects.lock().remove(&key);
    }
    let mut chunkless = import_into_copy(&disk, &backend);
    chunkless.retain(|height| *height > 200);
    expected.retain(|height| *height > 200);
    assert_eq!(chunkless, expected);
}

#[test]
fn generations_after_an_absent_or_unreadable_one_are_imported() {
    let (disk, backend) = replace_disk();
    let expected = import_into_copy(&disk, &backend);
    let get_key = |number| format!("{}/{OWN_INDEX}/generations/{number}", CHAIN.network.id);
    let object = backend.objects.lock().remove(&get_key(0)).unwrap();
    backend.objects.lock().extend([(get_key(1), object.clone()), (get_key(12), object)]);
    backend.unreadable_keys.lock().push(get_key(1));
    assert_eq!(import_into_copy(&disk, &backend), expected);
}

/// The odd segments arrive first, and some of their records refer to the even ones.
#[test]
fn segments_that_arrive_late_or_in_parts_are_imported() {
    for (is_truncated, is_restarted) in [(false, false), (false, true), (true, false), (true, true)]
    {
        let (disk, backend) = replace_disk();
        let expected = import_into_copy(&disk, &backend);
        let objects = backend.objects.lock().clone();
        for index in (0..20).step_by(2) {
            let key = find_segment_key(&backend, index);
            let object = backend.objects.lock().remove(&key).unwrap();
            backend.objects.lock().extend(is_truncated.then(|| (key, object.slice(..1000))));
        }
        let process = Process::open(&disk, backend.clone()).unwrap();
        let mut importer = create_importer(&process);
        run_passes(&mut importer, 3);
        assert_ne!(list_chunkless_heights(&process), expected);
        *backend.objects.lock() = objects;
        if is_restarted {
            importer = create_importer(&process);
        }
        run_passes(&mut importer, 3);
        assert_eq!(list_chunkless_heights(&process), expected);

        backend.read_lengths.lock().clear();
        import_chunks(&process).unwrap();
        assert!(backend.read_lengths.lock().is_empty(), "an imported segment was read again");
    }
}

#[test]
fn unreadable_segment_blocks_no_other_and_is_retried_with_backoff() {
    let (disk, backend) = replace_disk();
    let expected = import_into_copy(&disk, &backend);
    backend.unreadable_keys.lock().push(find_segment_key(&backend, 1));
    let process = Process::open(&disk, backend.clone()).unwrap();
    let mut importer = create_importer(&process);
    run_passes(&mut importer, 9);
    let chunkless = list_chunkless_heights(&process);
    assert!(chunkless[0] < 50 && !chunkless.iter().any(|x| (50..450).contains(x)), "{chunkless:?}");
    backend.unreadable_keys.lock().clear();
    run_passes(&mut importer, 7);
    assert_eq!(list_chunkless_heights(&process), chunkless);
    run_passes(&mut importer, 1);
    assert_eq!(list_chunkless_heights(&process), expected);
}

#[test]
fn segments_are_imported_without_their_generation_objects() {
    let (disk, backend) = replace_disk();
    let expected = import_into_copy(&disk, &backend);
    assert!(expected[0] > 100);
    backend.objects.lock().retain(|key, _| !key.contains("/generations/"));
    assert_eq!(import_into_copy(&disk, &backend), expected);
}

/// A damaged segment moves as it is, so the checksums of its objects are valid.
#[test]
fn import_without_generation_objects_stores_no_damaged_chunk() {
    let (old_disk, backend) = (MemoryFileSystem::new(1), Arc::new(MemoryBackend::default()));
    let mut old = Process::open(&old_disk, backend.clone()).unwrap();
    old.execute_to(LAST_HEIGHT).unwrap();
    let height = (20..).find(|height| !CHAIN.get_block(*height).batches.is_empty()).unwrap();
    let chunk = CHAIN.get_block(height).batches[0].1[1].chunks.get_validator_chunk(OWN_INDEX).data;
    for name in (0..9).map(|index| format!("log.{index:08}.segment")) {
        let content = state_file::read_contents(&*old_disk, &name).unwrap().unwrap();
        for (offset, _) in (0..).zip(content.windows(chunk.len())).filter(|x| x.1 == chunk) {
            assert!(old_disk.corrupt_byte(&name, offset));
        }
    }
    old.move_segments().unwrap();
    backend.objects.lock().retain(|key, _| !key.contains("/generations/"));
    let chunkless = import_into_copy(&replace_disk().0, &backend);
    assert!(chunkless[0] == height && chunkless[2] > 100, "{chunkless:?}");
}

#[test]
fn lost_generation_object_is_written_again_once() {
    let (_, backend, old) = create_archived_ledger(LAST_HEIGHT);
    let disk = replace_disk().0;
    let expected = import_into_copy(&disk, &backend);
    let objects = backend.objects.lock().clone();
    let (key, object) = objects.iter().find(|(key, _)| key.ends_with("/generations/0")).unwrap();
    let mut inverted = object.to_vec();
    inverted[object.len() - 10] ^= 1;
    for content in [None, Some(object.slice(..9)), Some(inverted.into()), Some(object.clone())] {
        *backend.objects.lock() = objects.clone();
        backend
            .unreadable_keys
            .lock()
            .extend((content.as_ref() == Some(object)).then(|| key.clone()));
        backend.objects.lock().remove(key);
        backend.objects.lock().extend(content.map(|content| (key.clone(), content)));
        old.archiver.restore_generations().unwrap();
        let object_count = backend.objects.lock().len();
        old.archiver.restore_generations().unwrap();
        assert_eq!(backend.objects.lock().len(), object_count);
        assert_eq!(import_into_copy(&disk, &backend), expected);
    }
    backend.objects.lock().clear();
    assert_unavailable(old.archiver.restore_generations().map_err(StoreError::from));
    assert!(backend.objects.lock().is_empty(), "an empty mount point has received an object");
}

#[test]
fn segments_of_a_resized_log_are_imported() {
    for segment_bytes in [SEGMENT_BYTES / 2, SEGMENT_BYTES * 2] {
        let (_, backend, Process { validator, file_system, archiver }) =
            create_archived_ledger(200);
        drop(validator);
        let config =
            StoreConfig { segment_bytes: Some(segment_bytes), ..StoreConfig::with_small_limits() };
        let validator =
            TestValidator::open(file_system.clone(), CHAIN.network.clone(), OWN_INDEX, config)
                .unwrap();
        let mut old = Process { validator, file_system, archiver };
        old.archiver.restore_generations().unwrap();
        old.execute_to(LAST_HEIGHT).unwrap();
        old.move_segments().unwrap();
        let chunkless = import_into_copy(&replace_disk().0, &backend);
        assert!(chunkless[0] > 400, "segment_bytes = {segment_bytes}: {chunkless:?}");
    }
}
