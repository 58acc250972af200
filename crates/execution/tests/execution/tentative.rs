//! Preparing blocks, and dropping them, changes nothing that committing them directly would not.

use std::collections::BTreeMap;

use pelham_execution::{
    ExecutionResult, ExecutionTask, StoreError,
    testing::{TestBlock, TestChain, TestValidator},
};
use pelham_faultfs::MemoryFileSystem;
use pelham_storage::{Access, FileSystem};
use pelham_types::{Height, OPERATOR};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{build_chain, check_certified_heights, open_validator};

const BLOCK_COUNT: Height = 40;

pub fn prepare_block(validator: &mut TestValidator, block: &TestBlock) -> Result<(), StoreError> {
    let ExecutionTask::Block { block: full, batches, .. } = validator.log_block(block, true)?
    else {
        unreachable!("log_block returns a block task")
    };
    let result = validator.run_task(ExecutionTask::Prepare { block: full, batches })?;
    assert_eq!(result, Some(ExecutionResult::Prepared(block.header)));
    Ok(())
}

/// Returns a chain that leaves `chain` after `height`. Its blocks hold new IDs, IDs of earlier
/// blocks, and IDs that `chain` uses later.
fn fork_chain(chain: &TestChain, height: Height, rng: &mut impl Rng) -> TestChain {
    let mut fork = chain.copy_prefix(height, rng.random());
    for _ in 0..rng.random_range(1..=4) {
        let source = chain.get_block(rng.random_range(1..=chain.get_height()));
        let mut batches: Vec<_> =
            source.batches.iter().map(|(_, bundles)| bundles.clone()).collect();
        batches.push(vec![fork.generate_bundle(OPERATOR, 30, 0)]);
        fork.add_block(batches);
    }
    fork
}

fn read_store_files(disk: &MemoryFileSystem) -> BTreeMap<String, Vec<u8>> {
    let names = disk.list_files().unwrap().into_iter().filter(|name| name.starts_with("store."));
    let read_file = |name: String| {
        let file = disk.open_file(&name, Access::Buffered).unwrap();
        let mut bytes = vec![0; file.get_length().unwrap() as usize];
        file.read_exact_at(&mut bytes, 0).unwrap();
        (name, bytes)
    };
    names.map(read_file).collect()
}

/// Each header is compared with that of an execution in memory that knows of no branch.
#[test]
fn random_branches_leave_the_state_of_direct_execution() {
    let chain = build_chain(BLOCK_COUNT as usize);
    for seed in 0..12 {
        let (rng, disk) = (&mut ChaCha8Rng::seed_from_u64(seed), MemoryFileSystem::new(seed));
        let mut validator = open_validator(&disk, &chain).unwrap();
        let mut abandoned_entries = Vec::new();
        while let height @ ..=BLOCK_COUNT = validator.store.get_executed_height() + 1 {
            let prepared_height = (height - 1 + rng.random_range(0..4)).min(BLOCK_COUNT);
            let files = read_store_files(&disk);
            for height in height..=prepared_height {
                prepare_block(&mut validator, chain.get_block(height)).unwrap();
            }
            if rng.random_bool(0.4) {
                let fork_height = rng.random_range(height - 1..=prepared_height);
                let fork = fork_chain(&chain, fork_height, rng);
                for block in (fork_height + 1..=fork.get_height()).map(|x| fork.get_block(x)) {
                    prepare_block(&mut validator, block).unwrap();
                    abandoned_entries.extend(block.entries.last().copied());
                }
            }
            assert_eq!(read_store_files(&disk), files);
            assert_eq!(validator.store.get_executed_height(), height - 1);
            let last_height = (height + rng.random_range(0..3)).min(BLOCK_COUNT);
            validator.execute_heights(&chain, height..=last_height, true).unwrap();
        }
        validator.catch_up(&chain, true).unwrap();
        validator.write_checkpoint().unwrap();
        drop(validator);
        let store = open_validator(&disk, &chain).unwrap().store;
        assert_eq!(store.get_certified_height(), BLOCK_COUNT);
        check_certified_heights(&store, &chain);
        assert!(!abandoned_entries.is_empty());
        for entry in abandoned_entries {
            assert_eq!(store.find_transfer(entry.debtor, entry.instruction.id).unwrap(), None);
        }
    }
}

#[test]
fn committing_a_prepared_block_does_not_execute_it_again() {
    let chain = build_chain(6);
    let mut validator = open_validator(&MemoryFileSystem::new(1), &chain).unwrap();
    (1..=6).for_each(|height| prepare_block(&mut validator, chain.get_block(height)).unwrap());
    validator.catch_up(&chain, true).unwrap();
    assert_eq!(validator.executor.get_execution_count(), 6);
    check_certified_heights(&validator.store, &chain);
}

#[test]
fn certificate_and_checkpoint_do_not_expose_a_prepared_block() {
    let (chain, disk) = (build_chain(4), MemoryFileSystem::new(1));
    let mut validator = open_validator(&disk, &chain).unwrap();
    validator.execute_heights(&chain, 1..=2, true).unwrap();
    (3..=4).for_each(|height| prepare_block(&mut validator, chain.get_block(height)).unwrap());
    validator.run_task(chain.certify_height(4)).unwrap();
    assert_eq!(validator.store.get_certified_height(), 0);
    validator.write_checkpoint().unwrap();
    drop(validator);
    let mut validator = open_validator(&disk, &chain).unwrap();
    assert_eq!(validator.store.get_executed_height(), 2);
    validator.catch_up(&chain, true).unwrap();
    check_certified_heights(&validator.store, &chain);
}

#[test]
fn block_with_an_unprepared_parent_is_refused() {
    let chain = build_chain(3);
    let mut validator = open_validator(&MemoryFileSystem::new(1), &chain).unwrap();
    prepare_block(&mut validator, chain.get_block(1)).unwrap();
    let result = prepare_block(&mut validator, chain.get_block(3));
    assert!(matches!(result, Err(StoreError::InvalidTask { height: 3, .. })), "{result:?}");
}
