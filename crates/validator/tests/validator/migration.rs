//! The data directories of release 0.1.0 migrate, whichever disk operation is the last.

use std::{fs, path::Path, sync::Arc};

use pelham_config::{load_network, load_secret};
use pelham_execution::{LOG_NAME, decode_batch_record_id};
use pelham_faultfs::MemoryFileSystem;
use pelham_storage::{Access, FileSystem, LogPosition, LogReader};
use pelham_validator::{Node, Phase, VOTE_LOG_NAME, Validator};

use crate::create_setup;

fn load_directory(directory: &Path) -> Arc<MemoryFileSystem> {
    let disk = MemoryFileSystem::new(0);
    for entry in fs::read_dir(directory).unwrap().map(Result::unwrap) {
        let file = disk.create_file(entry.file_name().to_str().unwrap(), Access::Buffered).unwrap();
        file.write_all_at(&fs::read(entry.path()).unwrap(), 0).unwrap();
        file.sync_data().unwrap();
    }
    disk.sync_directory().unwrap();
    disk
}

fn read_records(disk: &Arc<MemoryFileSystem>, log_name: &str) -> Vec<Vec<u8>> {
    let mut records = Vec::new();
    let visit = |_, record: &[u8]| records.push(record.to_vec());
    LogReader::open(disk.clone(), log_name, LogPosition::START, visit).unwrap();
    records
}

#[test]
fn interrupted_migration_keeps_every_vote_and_batch() {
    let root = pelham_golden::RELEASE_0_1.extract_network();
    let network = load_network(&root.path().join("genesis.json")).unwrap();
    let keys = load_secret(&root.path().join("members/0/validator.key")).unwrap();
    for directory in ["first-log", "members/0/data"] {
        let disk = load_directory(&root.path().join(directory));
        let (original, records) = (disk.take_snapshot(), read_records(&disk, LOG_NAME));
        let mut votes = records.clone();
        votes.retain(|record| decode_batch_record_id(record).is_none());
        let open_validator = || Validator::open(create_setup(&network, &keys, disk.clone()));
        for operation_count in 0.. {
            let mut is_complete = false;
            for power_loss_seed in [None, Some(operation_count), Some(!operation_count)] {
                disk.restore_snapshot(&original);
                disk.fail_after_operations(Some(operation_count));
                is_complete = open_validator().is_ok();
                disk.fail_after_operations(None);
                power_loss_seed.into_iter().for_each(|seed| disk.lose_power(seed));
                let context = format!("{directory} after {operation_count} operations");
                assert_eq!(
                    open_validator().unwrap().0.get_status().phase,
                    Phase::Asking,
                    "{context}"
                );
                let moved = read_records(&disk, VOTE_LOG_NAME);
                assert!(!moved.is_empty() && votes.ends_with(&moved), "{context}");
                assert!(read_records(&disk, LOG_NAME).starts_with(&records), "{context}");
            }
            if is_complete {
                break;
            }
        }
        // The old votes are outdated from now on, and must never be migrated again.
        disk.remove_file("votes.manifest").unwrap();
        assert_eq!(open_validator().unwrap().0.get_status().phase, Phase::Recovering);
    }
}
