//! The completion of a checkpoint that release 0.1.0 wrote.

use std::{fs, path::Path, sync::Arc};

use pelham_crypto::ring::Tag;
use pelham_execution::{
    ExecutionResult, ExecutionTask, StoreConfig, StoreError,
    testing::{TestValidator, audit_directory},
};
use pelham_faultfs::MemoryFileSystem;
use pelham_storage::{Access, FileSystem};
use pelham_types::{FullBlock, Network, ValidatorIndex};

pub fn copy_directory(path: &Path) -> Arc<MemoryFileSystem> {
    let disk = MemoryFileSystem::new(0);
    for entry in fs::read_dir(path).unwrap().map(Result::unwrap).filter(|x| x.path().is_file()) {
        let file = disk.create_file(entry.file_name().to_str().unwrap(), Access::Buffered).unwrap();
        file.write_all_at(&fs::read(entry.path()).unwrap(), 0).unwrap();
        file.sync_data().unwrap();
    }
    disk.sync_directory().unwrap();
    disk
}

/// Returns the header of an empty version 2 block after the checkpoint.
fn prepare_first_block(
    disk: &Arc<MemoryFileSystem>,
    network: &Arc<Network>,
) -> Result<Option<ExecutionResult>, StoreError> {
    let config = StoreConfig::with_small_limits();
    let mut validator =
        TestValidator::open(disk.clone(), network.clone(), ValidatorIndex(0), config)?;
    let parent = validator.executor.get_checkpoint().block;
    let block = Arc::new(FullBlock::new(6, parent, Tag([0; 32]), Vec::new()));
    validator.run_task(ExecutionTask::Prepare { block, batches: Vec::new() })
}

#[test]
fn the_first_version_2_header_covers_the_released_ids_after_a_power_loss_at_any_operation() {
    let directory = pelham_golden::RELEASE_0_1.extract_network();
    let network = pelham_config::load_network(&directory.path().join("genesis.json")).unwrap();
    let disk = copy_directory(&directory.path().join("members/0/data"));
    let released = disk.take_snapshot();
    let expected = prepare_first_block(&disk, &network).unwrap();
    for operation_count in 0.. {
        disk.restore_snapshot(&released);
        disk.fail_after_operations(Some(operation_count));
        let result = prepare_first_block(&disk, &network);
        disk.fail_after_operations(None);
        disk.lose_power(operation_count);
        assert_eq!(prepare_first_block(&disk, &network).unwrap(), expected);
        // The audit compares the checkpoint and the ID chain with a replay from the genesis.
        assert!(
            audit_directory(disk.clone(), network.clone(), ValidatorIndex(0)).unwrap().entry_count
                > 0
        );
        if result.is_ok() {
            break;
        }
    }
}
