//! An archive that is added to a disk that has been replaced without one.

use std::sync::Arc;

use pelham_archive::testing::{ArchiveFault, MemoryBackend};
use pelham_execution::{
    StoreConfig,
    testing::{TestValidator, copy_store_by_snapshot},
};
use pelham_faultfs::MemoryFileSystem;
use pelham_storage::{Access, FileSystem};

use crate::{CHAIN, OWN_INDEX, Process, execute_to};

#[test]
fn finished_backfill_and_repaired_chunks_move() {
    let config = StoreConfig::with_small_limits();
    let open_validator =
        |disk| TestValidator::open(disk, CHAIN.network.clone(), OWN_INDEX, config).unwrap();
    let (mut source, disk) = (open_validator(MemoryFileSystem::new(1)), MemoryFileSystem::new(2));
    execute_to(&mut source, 300, true).unwrap();
    copy_store_by_snapshot(&CHAIN, &source.store, disk.clone(), OWN_INDEX, config).unwrap();
    open_validator(disk.clone()).repair_chunks(&CHAIN).unwrap();

    let backend = Arc::new(MemoryBackend::default());
    let mut process = Process::open(&disk, backend.clone()).unwrap();
    process.execute_to(1400).unwrap();
    process.repair_chunks();
    process.move_segments().unwrap();
    for name in disk.list_files().unwrap() {
        let length = disk.open_file(&name, Access::Buffered).unwrap().get_length().unwrap();
        let is_old = name.contains("backfill") || name.starts_with("store.repair.log");
        assert!(!is_old || length <= 8192, "{name} has {length} bytes");
    }
    *backend.fault.lock() = Some(ArchiveFault::Outage);
    let process = Process::open(&disk, backend.clone()).unwrap();
    assert!(!process.validator.store.has_unrestored_data());
    *backend.fault.lock() = None;
    process.check_all_data(1400);
}
