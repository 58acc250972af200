//! The directory lock and state files.

use pelham_faultfs::MemoryFileSystem;
use pelham_storage::{DiskFileSystem, StorageError, state_file};

#[test]
fn directory_has_one_user_at_a_time() {
    let parent = tempfile::tempdir().unwrap();
    let path = parent.path().join("validator/data");
    let first = DiskFileSystem::open(&path).unwrap();
    let message = DiskFileSystem::open(&path).unwrap_err().to_string();
    assert!(message.contains("validator/data is in use by another process"), "{message}");
    drop(first);
    DiskFileSystem::open(&path).unwrap();
}

#[test]
fn interrupted_write_leaves_the_old_or_the_new_state() {
    for seed in 0..400 {
        let file_system = MemoryFileSystem::new(seed);
        state_file::write_atomically(&*file_system, "state", 1, &[1; 9000]).unwrap();
        file_system.fail_after_operations(Some(seed % 7));
        let is_written =
            state_file::write_atomically(&*file_system, "state", 1, &[2; 5000]).is_ok();
        file_system.lose_power(seed);
        let payload = state_file::read(&*file_system, "state", 1).unwrap().unwrap();
        assert!(payload == [2; 5000] || (!is_written && payload == [1; 9000]));
    }
}

#[test]
fn read_distinguishes_absence_version_and_corruption() {
    let file_system = MemoryFileSystem::new(0);
    let read_state = |version| state_file::read_value::<u64>(&*file_system, "state", version);
    assert_eq!(read_state(1).unwrap(), None);
    state_file::write_value(&*file_system, "state", 1, &7_u64).unwrap();
    assert_eq!(read_state(1).unwrap(), Some(7));
    assert!(matches!(read_state(2), Err(StorageError::UnsupportedVersion { found: 1, .. })));
    for offset in 0..file_system.get_used_bytes() {
        file_system.corrupt_byte("state", offset);
        assert!(matches!(read_state(1), Err(StorageError::Damaged { .. })));
        file_system.corrupt_byte("state", offset);
    }
}
