//! Damage in the history at the checkpoint, after the start of the log has moved to the archive.

use pelham_archive::testing::ArchiveFault;
use pelham_execution::testing::audit_directory;
use pelham_faultfs::MemoryFileSystem;
use pelham_storage::{Access, FileSystem, Series};

use crate::{CHAIN, OWN_INDEX, Process, create_archived_ledger};

const NAMES: [&str; 3] =
    ["store.history.summaries", "store.history.records", "store.history.certificates"];

/// Returns the name and the length of the last segment of the file `name`.
fn find_last_segment(disk: &MemoryFileSystem, name: &str) -> (String, u64) {
    let (series, names) = (Series::from_file_name(name), disk.list_files().unwrap());
    let index = names.iter().filter_map(|name| series.parse_file_name(name)).max().unwrap();
    let name = series.get_file_name(index);
    let length = disk.open_file(&name, Access::Buffered).unwrap().get_length().unwrap();
    (name, length)
}

fn corrupt_last_height(disk: &MemoryFileSystem, name: &str) {
    let (name, length) = find_last_segment(disk, name);
    assert!(disk.corrupt_byte(&name, length - 1));
}

fn remove_last_segment(disk: &MemoryFileSystem, name: &str) {
    disk.remove_file(&find_last_segment(disk, name).0).unwrap();
    disk.sync_directory().unwrap();
}

#[test]
fn store_continues_during_an_archive_outage_and_the_fetcher_restores_the_damage() {
    let (disk, backend, _) = create_archived_ledger(200);
    let (intact, objects) = (disk.take_snapshot(), backend.objects.lock().clone());
    for (name, apply_damage) in NAMES.into_iter().flat_map(|name| {
        [corrupt_last_height, remove_last_segment].map(|apply_damage| (name, apply_damage))
    }) {
        disk.restore_snapshot(&intact);
        *backend.objects.lock() = objects.clone();
        apply_damage(&disk, name);
        *backend.fault.lock() = Some(ArchiveFault::Outage);
        drop(Process::open(&disk, backend.clone()).expect(name));
        disk.lose_power(1);
        let mut process = Process::open(&disk, backend.clone()).expect(name);
        assert_eq!(process.validator.store.get_executed_height(), 200, "{name}");
        assert!(process.validator.store.has_unrestored_data(), "{name}");
        process.execute_to(260).expect(name);
        process.validator.store.get_header_proof(260).expect(name).unwrap();

        *backend.fault.lock() = None;
        process.validator.restore_history(&CHAIN).expect(name);
        process.repair_chunks();
        let process = Process::open(&disk, backend.clone()).expect(name);
        assert!(!process.validator.store.has_unrestored_data(), "{name}");
        process.check_all_data(260);
        audit_directory(process.file_system, CHAIN.network.clone(), OWN_INDEX).expect(name);
    }
}

#[test]
fn start_keeps_its_checkpoint_although_the_archive_could_rebuild_the_history() {
    let (disk, backend, _) = create_archived_ledger(200);
    let intact = disk.take_snapshot();
    let get_start_height =
        || Process::open(&disk, backend.clone()).unwrap().validator.store.get_executed_height();
    corrupt_last_height(&disk, NAMES[0]);
    assert_eq!(get_start_height(), 200);
    disk.restore_snapshot(&intact);
    remove_last_segment(&disk, NAMES[0]);
    assert_eq!(get_start_height(), 200);
}
