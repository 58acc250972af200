//! Planning and storing chunk repairs.

use std::collections::BTreeSet;

use pelham_execution::{
    MissingBatch, RepairedBatch, Store, StoreConfig,
    testing::{TestChain, TestValidator},
};
use pelham_faultfs::MemoryFileSystem;
use pelham_storage::{FileSystem, Series};
use pelham_types::{
    AccountId, Height,
    peer_protocol::{BundleAddress, PeerRequest, PeerResponse},
};

use crate::{OWN_INDEX, build_chain, execute_chain, open_validator};

/// Repairs at most one batch, and returns its height.
fn repair_next_batch(store: &Store, chain: &TestChain) -> Option<Height> {
    let batch = store.get_chunk_repair().plan_repair(1).unwrap().pop()?;
    let height = batch.height;
    write_batch_chunks(store, chain, batch);
    Some(height)
}

fn write_batch_chunks(store: &Store, chain: &TestChain, batch: MissingBatch) {
    let MissingBatch { height, sequence, bundles } = batch;
    let author = usize::from(bundles[0].address.batch.name.author);
    let bundles = chain.get_block(height).batches[author].1.iter();
    let chunks = bundles.map(|bundle| Some(bundle.chunks.get_validator_chunk(OWN_INDEX))).collect();
    store
        .get_chunk_repair()
        .write_repaired_chunks(&[RepairedBatch { height, sequence, chunks }])
        .unwrap();
}

fn repair_all_batches(store: &Store, chain: &TestChain) -> Vec<Height> {
    std::iter::from_fn(|| repair_next_batch(store, chain)).collect()
}

/// Returns the height of each batch whose first chunk the store does not serve, newest first.
fn list_chunkless_batches(store: &Store, chain: &TestChain) -> Vec<Height> {
    let mut heights = Vec::new();
    for height in (1..=store.get_executed_height()).rev() {
        for (batch, bundles) in &chain.get_block(height).batches {
            let address = BundleAddress { height, batch: batch.id, bundle_index: 0 };
            let expected =
                PeerResponse::Chunks(vec![Some(bundles[0].chunks.get_validator_chunk(OWN_INDEX))]);
            if store.handle_peer_request(&PeerRequest::Chunks(vec![address])) != expected {
                heights.push(height);
            }
        }
    }
    heights
}

#[test]
fn only_missing_chunks_are_repaired_newest_first() {
    let chain = build_chain(60);
    let mut validator = open_validator(&MemoryFileSystem::new(1), &chain).unwrap();
    let store = validator.store.clone();
    validator.execute_heights(&chain, 1..=20, false).unwrap();
    validator.execute_heights(&chain, 21..=40, true).unwrap();
    assert!(repair_next_batch(&store, &chain).is_some_and(|height| height <= 20));
    validator.execute_heights(&chain, 41..=60, false).unwrap();

    let expected_heights = list_chunkless_batches(&store, &chain);
    assert_eq!(
        store.get_chunk_repair().get_unrepaired_batch_count().unwrap(),
        expected_heights.len() as u64 + 1
    );
    assert_eq!(repair_all_batches(&store, &chain), expected_heights);
    assert_eq!(store.get_chunk_repair().get_unrepaired_batch_count().unwrap(), 0);
    assert_eq!(list_chunkless_batches(&store, &chain), [0; 0]);
}

#[test]
fn postponed_heights_block_nothing_and_are_never_forgotten() {
    let chain = build_chain(200);
    let store = execute_chain(&chain, false).1.store;
    let (batch_count, mut heights) =
        (store.get_chunk_repair().get_unrepaired_batch_count().unwrap(), Vec::new());
    for _ in 0..100 {
        heights.push(store.get_chunk_repair().plan_repair(1).unwrap()[0].height);
        store.get_chunk_repair().postpone_repair(heights[heights.len() - 1]);
    }
    assert!(heights[..50].is_sorted_by(|newer, older| newer > older));
    assert_eq!(store.get_chunk_repair().get_unrepaired_batch_count().unwrap(), batch_count);
    assert_eq!(repair_all_batches(&store, &chain).len() as u64, batch_count);
}

#[test]
fn progress_survives_power_loss_and_covers_no_discarded_height() {
    let chain = build_chain(22);
    for seed in 0..8 {
        let disk = MemoryFileSystem::new(seed);
        let (network, config) = (chain.network.clone(), StoreConfig::default());
        let mut validator = TestValidator::open(disk.clone(), network, OWN_INDEX, config).unwrap();
        validator.execute_heights(&chain, 1..=16, false).unwrap();
        validator.write_checkpoint().unwrap();
        validator.execute_heights(&chain, 17..=18, true).unwrap();
        repair_all_batches(&validator.store, &chain);
        validator.store.get_chunk_repair().save_repair_progress().unwrap();
        validator.execute_heights(&chain, 19..=22, false).unwrap();
        repair_next_batch(&validator.store, &chain).unwrap();
        if seed % 2 == 0 {
            validator.store.get_chunk_repair().save_repair_progress().unwrap();
        }
        drop(validator);
        disk.lose_power(seed);

        let mut validator = open_validator(&disk, &chain).unwrap();
        assert_eq!(validator.store.get_executed_height(), 16);
        assert_eq!(validator.store.get_chunk_repair().get_unrepaired_batch_count().unwrap(), 0);
        validator.catch_up(&chain, false).unwrap();
        assert!(repair_all_batches(&validator.store, &chain).iter().all(|height| *height > 18));
        assert_eq!(list_chunkless_batches(&validator.store, &chain), [0; 0]);
    }
}

#[test]
fn damaged_repair_files_are_repaired_again() {
    let chain = build_chain(20);
    let (disk, validator) = execute_chain(&chain, false);
    let batch_count = repair_all_batches(&validator.store, &chain).len();
    validator.store.get_chunk_repair().save_repair_progress().unwrap();
    assert!(disk.corrupt_byte("store.repair.log.00000000.segment", 4096 + 50));
    let heights = list_chunkless_batches(&validator.store, &chain);
    assert_eq!(heights.len(), 1);
    assert_eq!(repair_all_batches(&validator.store, &chain), heights);
    drop(validator);

    for suffix in ["progress", "progress.copy", "log.format", "log.format.copy"] {
        assert!(disk.corrupt_byte(&format!("store.repair.{suffix}"), 10));
    }
    let validator = open_validator(&disk, &chain).unwrap();
    let store = validator.store.clone();
    assert_eq!((store.get_certified_height(), validator.restore_history(&chain).unwrap()), (20, 0));
    assert_eq!(repair_all_batches(&store, &chain).len(), batch_count);
    assert_eq!(list_chunkless_batches(&store, &chain), [0; 0]);
}

#[test]
fn repair_steps_write_few_segments_and_seal_the_complete_ones() {
    const SEGMENT_BYTES: usize = 64 << 10;
    const PAYLOAD_BYTES: usize = 30_000;
    let mut chain = build_chain(0);
    for _ in 0..40 {
        let bundle = chain.generate_bundle(AccountId(0), 1, PAYLOAD_BYTES);
        chain.add_block(vec![vec![bundle]]);
    }
    let config = StoreConfig { segment_bytes: Some(SEGMENT_BYTES as u32), ..Default::default() };
    let (disk, network) = (MemoryFileSystem::new(1), chain.network.clone());
    let mut validator = TestValidator::open(disk.clone(), network, OWN_INDEX, config).unwrap();
    validator.catch_up(&chain, false).unwrap();
    let store = &validator.store;
    let plan = store.get_chunk_repair().plan_repair(u32::MAX).unwrap();
    assert_eq!(plan.len(), (4 * SEGMENT_BYTES).div_ceil(PAYLOAD_BYTES));

    assert_eq!(repair_all_batches(store, &chain).len(), 40);
    let (series, names) = (Series::from_log_name("store.repair.log"), disk.list_files().unwrap());
    let last_index = names.iter().filter_map(|name| series.parse_file_name(name)).max().unwrap();
    let counts = store.count_sealed_segments().unwrap();
    let (_, sealed_count) = counts.iter().find(|(other, _)| *other == series).unwrap();
    assert!(last_index > 2 && sealed_count + 1 >= last_index, "{sealed_count} of {last_index}");
}

/// Runs `step_count` repair steps in which the heights that satisfy `is_lost` fail, and returns those.
fn repair_available_heights(
    store: &Store,
    chain: &TestChain,
    (step_count, weight_limit): (usize, u32),
    is_lost: impl Fn(Height) -> bool,
) -> BTreeSet<Height> {
    let (repair, mut lost_heights) = (store.get_chunk_repair(), BTreeSet::new());
    for _ in 0..step_count {
        let plan = repair.plan_repair(weight_limit).unwrap();
        let (lost, available): (Vec<_>, Vec<_>) = plan.into_iter().partition(|x| is_lost(x.height));
        available.into_iter().for_each(|batch| write_batch_chunks(store, chain, batch));
        lost.last().into_iter().for_each(|batch| repair.postpone_repair(batch.height));
        lost_heights.extend(lost.iter().map(|batch| batch.height));
    }
    lost_heights
}

fn build_chain_without_empty_blocks(block_count: usize) -> TestChain {
    let mut chain = build_chain(0);
    for _ in 0..block_count {
        let bundle = chain.generate_bundle(AccountId(0), 1, 10);
        chain.add_block(vec![vec![bundle]]);
    }
    chain
}

#[test]
fn repaired_heights_between_lost_ones_do_not_count_as_unrepaired() {
    let chain = build_chain_without_empty_blocks(20);
    let store = execute_chain(&chain, false).1.store;
    let lost = repair_available_heights(&store, &chain, (5, u32::MAX), |height| height % 7 == 0);
    let repair = store.get_chunk_repair();
    assert_eq!(repair.get_unrepaired_batch_count().unwrap(), 2);
    let mut heights = BTreeSet::from_iter(1..=20);
    repair.retain_unrepaired_heights(&mut heights);
    assert_eq!(heights, lost);
}

#[test]
fn repair_reaches_the_heights_below_a_long_run_of_lost_ones() {
    let chain = build_chain_without_empty_blocks(100);
    let store = execute_chain(&chain, false).1.store;
    let lost = repair_available_heights(&store, &chain, (300, 1), |height| height > 10);
    assert_eq!(store.get_chunk_repair().count_unrepaired_batches(101, &lost).unwrap(), 0);
}

#[test]
fn repair_reaches_the_heights_between_100_separate_runs_of_lost_ones() {
    let chain = build_chain_without_empty_blocks(200);
    let store = execute_chain(&chain, false).1.store;
    let lost = repair_available_heights(&store, &chain, (2000, 1), |height| height % 2 == 0);
    let count = store.get_chunk_repair().count_unrepaired_batches(201, &lost).unwrap();
    assert_eq!(count, 0, "the repair queue is full");
}

#[test]
fn missing_format_file_is_found_before_the_first_saved_progress() {
    let chain = build_chain(20);
    let (disk, mut validator) = execute_chain(&chain, false);
    validator.write_checkpoint().unwrap();
    let batch_count = repair_all_batches(&validator.store, &chain).len();
    drop(validator);
    assert!(!disk.list_files().unwrap().contains(&"store.repair.progress".into()));
    pelham_storage::state_file::remove_with_copy(&*disk, "store.repair.log.format").unwrap();
    let validator = open_validator(&disk, &chain).unwrap();
    let store = validator.store.clone();
    assert!(store.has_unrestored_data());
    assert_eq!(validator.restore_history(&chain).unwrap(), 0);
    assert_eq!(repair_all_batches(&store, &chain).len(), batch_count);
}
