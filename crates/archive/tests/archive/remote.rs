//! The S3 and the directory backend.

use std::{
    fs,
    os::unix::fs::{PermissionsExt, symlink},
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

use pelham_archive::{
    ArchiveBackend, ArchiveOwner, ArchivedFileSystem, Archiver, MountCheck, RemoteBackend, Scanner,
    s3_server::{S3Server, SECRET_KEY, ServerFault},
};
use pelham_execution::{
    StoreConfig,
    testing::{TestChain, TestValidator},
};
use pelham_faultfs::MemoryFileSystem;
use pelham_storage::{StorageError, measure_archive_wait};
use pelham_types::{AccountId, ValidatorIndex};

use crate::{CHAIN, OWN_INDEX, Process, SEGMENT_BYTES, assert_damaged, assert_unavailable};

fn list_objects(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { list_objects(&path) } else { vec![path] }).collect()
}

/// The archive's path is a symbolic link, which stands in for a mount by pointing to a tmpfs.
#[test]
fn first_segments_move_only_to_a_mounted_or_confirmed_directory() {
    for is_mounted in [true, false] {
        let data_directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let (mount, path) =
            (tempfile::tempdir_in("/dev/shm").unwrap(), data_directory.path().join("archive"));
        fs::create_dir(&path).unwrap();
        let url = format!("file://{}", path.display());
        let backend = Arc::new(RemoteBackend::open(&url, []).unwrap());
        let mut process = Process::open(&MemoryFileSystem::new(1), backend).unwrap();
        process.archiver =
            process.archiver.with_mount_check(MountCheck::new(&url, data_directory.path()));
        process.execute_to(200).unwrap();
        assert_unavailable(process.move_segments());
        assert!(list_objects(&path).is_empty());
        match is_mounted {
            true => fs::remove_dir(&path).and_then(|()| symlink(mount.path(), &path)).unwrap(),
            false => fs::write(path.join("local-archive"), "").unwrap(),
        }
        process.move_segments().unwrap();
        assert!(!process.has_local_file("log.00000000.segment"));
    }
}

#[test]
fn replaced_disk_moves_no_segment_to_an_empty_mount_point() {
    for is_mounted in [true, false] {
        let directory = tempfile::tempdir().unwrap();
        let [path, volume, key_file] =
            ["archive", "volume", "key"].map(|x| directory.path().join(x));
        fs::create_dir(&path).unwrap();
        let url = format!("file://{}", path.display());
        let start_disk = |seed| {
            let backend = Arc::new(RemoteBackend::open(&url, []).unwrap());
            let mut process = Process::open(&MemoryFileSystem::new(seed), backend).unwrap();
            let check = MountCheck::new(&url, directory.path()).unwrap().with_local_archive(true);
            process.archiver =
                process.archiver.with_mount_check(Some(check.with_record_beside(&key_file)));
            process.execute_to(200).unwrap();
            process
        };
        start_disk(1).move_segments().unwrap();
        fs::rename(&path, &volume).and_then(|()| fs::create_dir(&path)).unwrap();
        let mut process = start_disk(2);
        assert_unavailable(process.move_segments());
        assert!(list_objects(&path).is_empty());
        match is_mounted {
            true => fs::rename(&volume, &path).unwrap(),
            false => fs::write(path.join("local-archive"), "").unwrap(),
        }
        process.move_segments().unwrap();
        assert!(!process.has_local_file("log.00000000.segment"));
    }
}

fn check_backend(backend: Arc<RemoteBackend>, directory: &Path) {
    backend.create_object("once", "first".into()).unwrap();
    backend.create_object("once", "second".into()).unwrap();
    assert_eq!(backend.read_object("once").unwrap(), "first");
    for key in ["list/object", "list/directory/object", "listing"] {
        backend.create_object(key, "data".into()).unwrap();
    }
    let mut names = backend.list_names("list").unwrap();
    names.sort();
    assert_eq!(names, ["directory", "object"]);
    assert!(backend.list_names("absent").unwrap().is_empty());

    let disk = MemoryFileSystem::new(1);
    let mut process = Process::open(&disk, backend.clone()).unwrap();
    process.execute_to(200).unwrap();
    process.move_segments().unwrap();
    let check_heights = || Process::open(&disk, backend.clone())?.check_heights(1..=200);
    check_heights().unwrap();

    let objects = list_objects(directory);
    let path = objects.iter().find(|path| path.ends_with("log.00000000.segment.part0000")).unwrap();
    let mut content = fs::read(path).unwrap();
    assert!(content.starts_with(b"PLHMARCH"));
    content[9000] ^= 1;
    for length in [content.len(), 9000, 100] {
        fs::write(path, &content[..length]).unwrap();
        assert_damaged(check_heights());
    }
    fs::remove_file(path).unwrap();
    assert_damaged(check_heights());
}

#[test]
fn bucket_serves_old_heights_and_reports_damage() {
    let server = S3Server::start();
    check_backend(server.connect_client(SECRET_KEY), &server.get_object_directory());
}

#[test]
fn directory_serves_old_heights_and_reports_damage() {
    let directory = tempfile::tempdir().unwrap();
    let url = format!("file://{}/new directory", directory.path().display());
    let backend = Arc::new(RemoteBackend::open(&url, []).unwrap());
    check_backend(backend, &directory.path().join("new directory"));
}

#[test]
fn object_is_not_confirmed_until_its_directory_is_synced() {
    // A directory without read permission cannot be opened for an fsync, except by root.
    let capabilities = rustix::thread::capabilities(None).unwrap();
    let effective = rustix::thread::CapabilitySet::empty();
    rustix::thread::set_capabilities(
        None,
        rustix::thread::CapabilitySets { effective, ..capabilities },
    )
    .unwrap();
    let directory = tempfile::tempdir().unwrap();
    let set_mode =
        |mode| fs::set_permissions(&directory, fs::Permissions::from_mode(mode)).unwrap();
    let url = format!("file://{}", directory.path().display());
    let create_object =
        || RemoteBackend::open(&url, []).unwrap().create_object("key", "data".into());
    set_mode(0o300);
    let results = [create_object(), create_object()];
    assert!(directory.path().join("key").exists());
    set_mode(0o700);
    assert!(results.iter().all(Result::is_err), "{results:?}");
    create_object().unwrap();
}

#[test]
fn failed_writes_to_a_bucket_remove_nothing() {
    let (server, disk) = (S3Server::start(), MemoryFileSystem::new(1));
    let mut process = Process::open(&disk, server.connect_client("wrong")).unwrap();
    process.execute_to(150).unwrap();
    assert_unavailable(process.move_segments());
    let mut process = Process::open(&disk, server.connect_client(SECRET_KEY)).unwrap();
    assert!(process.archiver.move_segment(&process.validator.store).unwrap());
    for fault in [
        ServerFault::FullBucket,
        ServerFault::Disconnect,
        ServerFault::Hang,
        ServerFault::PartialWrite,
    ] {
        *server.fault.lock() = Some(fault);
        match fault {
            ServerFault::PartialWrite => assert_damaged(process.move_segments()),
            _ => assert_unavailable(process.move_segments()),
        }
        assert!(process.has_local_file("log.00000001.segment"), "{fault:?}");
    }
    *server.fault.lock() = Some(ServerFault::SlowWrite(Duration::from_secs(4)));
    assert!(process.archiver.move_segment(&process.validator.store).unwrap());
    assert!(!process.has_local_file("log.00000001.segment"));
    process.check_heights(1..=150).unwrap();
}

#[test]
fn upload_that_takes_longer_than_the_first_timeout_finishes() {
    let server = S3Server::start();
    let backend = server.connect_client(SECRET_KEY);
    *server.fault.lock() = Some(ServerFault::SlowWrite(Duration::from_secs(31)));
    assert!((0..3).any(|_| backend.create_object("key", "data".into()).is_ok()));
    assert_eq!(backend.read_object("key").unwrap(), "data");
}

#[test]
fn scan_finds_an_offline_object_and_a_later_deleted_one() {
    let (server, disk) = (S3Server::start(), MemoryFileSystem::new(1));
    let mut process = Process::open(&disk, server.connect_client(SECRET_KEY)).unwrap();
    process.execute_to(200).unwrap();
    process.move_segments().unwrap();
    let objects = list_objects(&server.get_object_directory());
    let path = objects.iter().find(|path| path.ends_with("log.00000003.segment.part0000"));
    fs::remove_file(path.unwrap()).unwrap();
    let store = &process.validator.store;
    let mut scanner = Scanner::new(process.file_system.clone(), store.clone());

    // A refusal of every download is an outage.
    *server.fault.lock() = Some(ServerFault::OfflineObject(""));
    (0..3).for_each(|_| assert_unavailable(scanner.run_step()));
    assert_eq!(store.archive.count_lost_segments(), 0);

    *server.fault.lock() = Some(ServerFault::OfflineObject("/log.00000001.segment.part0000"));
    (0..2 * objects.len()).for_each(|_| drop(scanner.run_step()));
    assert_eq!(store.archive.count_lost_segments(), 2);
}

#[test]
fn scan_takes_stalled_and_flaky_downloads_for_an_outage() {
    for (fault, step_count) in
        [(ServerFault::FlakyDownload, 2000), (ServerFault::StalledDownload, 1)]
    {
        let (server, disk) = (S3Server::start(), MemoryFileSystem::new(1));
        let mut process = Process::open(&disk, server.connect_client(SECRET_KEY)).unwrap();
        process.execute_to(200).unwrap();
        process.move_segments().unwrap();
        let mut scanner = Scanner::new(process.file_system, process.validator.store.clone());
        *server.fault.lock() = Some(fault);
        let outage_count = (0..step_count).filter(|_| scanner.run_step().is_err()).count();
        assert!(outage_count > 0, "{fault:?}");
        assert_eq!(scanner.get_loss_count(), 0, "{fault:?}");
    }
}

#[test]
fn writes_adapt_to_object_lock_and_to_unsupported_headers() {
    let server = S3Server::start();
    let backend = server.connect_client(SECRET_KEY);
    for (key, fault) in [
        ("locked", ServerFault::RequiredChecksum),
        ("unconditional", ServerFault::UnsupportedHeader("if-none-match")),
        ("unchecked", ServerFault::UnsupportedHeader("x-amz-checksum-sha256")),
        ("locked-later", ServerFault::RequiredChecksum),
    ] {
        *server.fault.lock() = Some(fault);
        backend.create_object(key, "first".into()).unwrap();
        backend.create_object(key, "second".into()).unwrap();
        assert_eq!(backend.read_object(key).unwrap(), "first");
    }
    *server.fault.lock() = Some(ServerFault::UnsupportedHeader("host"));
    let message = backend.create_object("refused", "first".into()).unwrap_err().to_string();
    assert!(message.contains("NotImplemented"), "{message}");
}

#[test]
fn reads_are_unavailable_during_an_outage_and_resume_after_it() {
    let (server, disk) = (S3Server::start(), MemoryFileSystem::new(1));
    let mut process = Process::open(&disk, server.connect_client(SECRET_KEY)).unwrap();
    process.execute_to(150).unwrap();
    process.move_segments().unwrap();
    for (height, fault) in [(160, ServerFault::Disconnect), (170, ServerFault::Hang)] {
        *server.fault.lock() = Some(fault);
        let mut process = Process::open(&disk, server.connect_client(SECRET_KEY)).unwrap();
        process.execute_to(height).unwrap();
        let (result, wait_time) = measure_archive_wait(|| process.check_heights(1..=20));
        assert_unavailable(result);
        assert!(fault != ServerFault::Hang || wait_time > Duration::from_secs(2));
        *server.fault.lock() = None;
        let deadline = Instant::now() + Duration::from_secs(60);
        while let Err(error) = process.check_heights(1..=20) {
            assert!(Instant::now() < deadline, "{error}");
            std::thread::sleep(Duration::from_millis(50));
        }
    }
}

#[test]
fn validators_share_a_bucket_with_segments_of_several_parts() {
    let (server, mut chain) = (S3Server::start(), TestChain::new(4, 1));
    for height in 1..=200 {
        let bundle = chain.generate_bundle(AccountId(0), if height <= 120 { 100 } else { 1 }, 2000);
        chain.add_block(vec![vec![bundle]]);
    }
    let archive_ledger = |index| {
        let owner = ArchiveOwner { network_id: chain.network.id, index };
        let backend = server.connect_client(SECRET_KEY);
        // Equal seeds give equal generations.
        let file_system =
            ArchivedFileSystem::open(MemoryFileSystem::new(1), Some(backend), owner).unwrap();
        let open_validator = |segment_bytes| {
            let config = StoreConfig { segment_bytes, ..StoreConfig::with_small_limits() };
            TestValidator::open(file_system.clone(), chain.network.clone(), index, config).unwrap()
        };
        open_validator(None).execute_heights(&chain, 1..=120, true).unwrap();
        let mut validator = open_validator(Some(8192));
        validator.catch_up(&chain, true).unwrap();
        validator.write_checkpoint().unwrap();
        let mut archiver = Archiver::new(file_system.clone(), 0);
        while archiver.move_segment(&validator.store).unwrap() {}
        (index, file_system)
    };
    for (index, file_system) in [0, 1].map(ValidatorIndex).map(archive_ledger) {
        let report =
            pelham_execution::testing::audit_directory(file_system, chain.network.clone(), index);
        assert_eq!(report.unwrap().chunk_count, 200);
    }
    let objects = list_objects(&server.get_object_directory());
    assert_eq!(
        objects.iter().filter(|path| path.ends_with("log.00000000.segment.part0001")).count(),
        2
    );
}

#[test]
fn invalid_url_is_refused() {
    for url in [
        "",
        "/archive",
        "file:archive",
        "file://archive",
        "gs://bucket",
        "s3://",
        "s3://key:secret@bucket",
        "s3://bucket?region=x",
    ] {
        let message = RemoteBackend::open(url, []).unwrap_err().to_string();
        assert!(message.contains("expected file:///"), "{url}: {message}");
    }
    let message = RemoteBackend::open("s3://bucket", []).unwrap_err().to_string();
    assert!(message.contains("AWS_ACCESS_KEY_ID"), "{message}");
}

#[test]
fn offline_object_fails_no_read_of_another_and_blocks_no_pass() {
    let (server, disk) = (S3Server::start(), MemoryFileSystem::new(1));
    let mut process = Process::open(&disk, server.connect_client(SECRET_KEY)).unwrap();
    process.execute_to(200).unwrap();
    process.move_segments().unwrap();
    *server.fault.lock() = Some(ServerFault::OfflineObject("/log.00000003.segment.part0000"));
    let Process { validator, file_system, archiver } =
        Process::open(&disk, server.connect_client(SECRET_KEY)).unwrap();
    drop(validator);
    // With the default limits, the fetcher saves no progress right after the lost heights.
    let config = StoreConfig { segment_bytes: Some(SEGMENT_BYTES), ..StoreConfig::default() };
    let validator =
        TestValidator::open(file_system.clone(), CHAIN.network.clone(), OWN_INDEX, config).unwrap();
    let process = Process { validator, file_system, archiver };
    let store = &process.validator.store;
    Scanner::new(process.file_system.clone(), store.clone()).probe_segments(|| false).unwrap();
    assert_eq!(store.archive.count_lost_segments(), 1);
    process.validator.restore_history(&CHAIN).unwrap();
    process.repair_chunks();
    process.check_all_data(200);
}

#[test]
fn only_the_buckets_own_404_shows_that_an_object_is_absent() {
    let server = S3Server::start();
    let backend = server.connect_client(SECRET_KEY);
    backend.create_object("intact", "content".into()).unwrap();
    let read_object = |key: &str| {
        let range = (key.to_owned(), 0..1);
        let results = [
            backend.read_object(key).map(drop),
            backend.probe_range(&range).map(drop),
            backend.read_ranges(&range, &[]).map(drop),
        ];
        results.map(|result| result.map_err(|failure| StorageError::from(failure).into()))
    };
    read_object("absent").into_iter().for_each(assert_damaged);
    assert_eq!(backend.has_object("absent"), Ok(false));
    for fault in [
        ServerFault::UnroutedObject("intact"),
        ServerFault::UnroutedObject(""),
        ServerFault::AbsentBucket,
    ] {
        *server.fault.lock() = Some(fault);
        read_object("intact").into_iter().for_each(assert_unavailable);
        assert!(backend.has_object("intact").is_err(), "{fault:?}");
    }
}

#[test]
fn proxys_maintenance_page_is_an_outage() {
    let (server, disk) = (S3Server::start(), MemoryFileSystem::new(1));
    let mut process = Process::open(&disk, server.connect_client(SECRET_KEY)).unwrap();
    process.execute_to(100).unwrap();
    process.move_segments().unwrap();
    *server.fault.lock() = Some(ServerFault::MaintenancePage);
    let backend = server.connect_client(SECRET_KEY);
    assert!(backend.has_object("absent").is_err());
    let result = backend.probe_range(&("absent".into(), 512..513));
    assert_unavailable(result.map_err(|failure| StorageError::from(failure).into()));
    let mut process = Process::open(&disk, backend).unwrap();
    assert_unavailable(process.check_heights(1..=100));
    process.execute_to(200).unwrap();
    assert_unavailable(process.move_segments());
    assert!(!process.validator.store.has_unrestored_data());
}
