//! The cost and the detection of repeated transfer IDs.

use pelham_execution::{
    StoreConfig, StoreError,
    testing::{TestChain, TestValidator},
};
use pelham_faultfs::MemoryFileSystem;
use pelham_storage::{FileSystem, PAGE_BYTES, StorageError};
use pelham_types::{
    AccountId, BATCH_WINDOW_ROUNDS, Batch, BatchName, REPEAT_WINDOW_ROUNDS, ValidatorIndex,
};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::{execute_chain, open_validator};

const DEBTOR: u16 = 1;

#[test]
fn repeat_is_executed_from_memory_exactly_while_a_valid_batch_can_hold_it() {
    let max_age = REPEAT_WINDOW_ROUNDS + BATCH_WINDOW_ROUNDS - 1;
    let cases = [(max_age, false), (max_age + 2, false), (max_age, true), (max_age + 2, true)];
    for (age, is_restarted) in cases {
        let mut chain = TestChain::new(6, 1);
        let bundle = chain.generate_bundle(AccountId(DEBTOR), 256, 0);
        chain.add_block(vec![vec![bundle.clone()]]);
        (1..age).for_each(|_| chain.add_block(Vec::new()));
        let (disk, mut validator) = execute_chain(&chain, true);
        if is_restarted {
            drop(validator);
            validator = open_validator(&disk, &chain).unwrap();
        }
        for name in disk.list_files().unwrap().iter().filter(|name| name.ends_with(".run")) {
            let mut offsets = (0..).step_by(PAGE_BYTES);
            offsets.find(|&offset| !disk.corrupt_byte(name, offset));
        }
        chain.add_block(vec![vec![bundle]]);
        let result = validator.catch_up(&chain, true);
        let has_read = matches!(result, Err(StoreError::Storage(StorageError::Damaged { .. })));
        assert_eq!(
            (has_read, result.is_ok()),
            (age > max_age, age == max_age),
            "{age} {is_restarted}"
        );
    }
}

#[test]
fn sample_finds_old_ids_at_any_position_and_never_reports_others() {
    let mut chain = TestChain::new(6, 1);
    let [old, recent, new] = [(); 3].map(|()| chain.generate_bundle(AccountId(DEBTOR), 256, 0));
    chain.add_block(vec![vec![old.clone()]]);
    chain.add_block(vec![vec![recent.clone()]]);
    let (_, validator) = execute_chain(&chain, true);
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let mut count_detections = |bundles| {
        let name = BatchName { round: 1 + REPEAT_WINDOW_ROUNDS, author: ValidatorIndex(0) };
        let batch = Batch { name, clock: None, bundles };
        (0..800).filter(|_| validator.store.sample_old_ids(&batch, &mut rng).unwrap()).count()
    };
    assert_eq!(count_detections(vec![recent.bundle, new.bundle.clone()]), 0);
    assert_eq!(count_detections(vec![new.bundle.clone(), old.bundle.clone()]), 800);
    // One old ID is found with probability 1/32, and 8 evenly spaced ones with 22%.
    let cases = [(0..1, 1, 10..41), (249..250, 1, 10..41), (0..250, 32, 140..220)];
    for (positions, step, expected_counts) in cases {
        let mut bundle = new.bundle.clone();
        bundle.instructions.truncate(250);
        positions.step_by(step).for_each(|x| bundle.instructions[x] = old.bundle.instructions[x]);
        let count = count_detections(vec![bundle]);
        assert!(expected_counts.contains(&count), "{count} is not in {expected_counts:?}");
    }
}

#[test]
fn look_ups_expose_the_author_of_old_ids_once_the_filters_exceed_their_memory() {
    let mut chain = TestChain::new(6, 1);
    let old = chain.generate_bundle(AccountId(DEBTOR), 256, 0);
    chain.add_block(vec![vec![old.clone()]]);
    // The next checkpoint's IDs displace the old ones from memory.
    for _ in 0..REPEAT_WINDOW_ROUNDS + BATCH_WINDOW_ROUNDS + 24 {
        let bundle = chain.generate_bundle(AccountId(DEBTOR), 64, 0);
        chain.add_block(vec![vec![bundle]]);
    }
    let recent = chain.generate_bundle(AccountId(DEBTOR), 256, 0);
    chain.add_block(vec![vec![recent.clone()]]);
    (0..16).for_each(|_| chain.add_block(Vec::new()));
    let new = chain.generate_bundle(AccountId(DEBTOR), 256, 0);
    chain.add_block(vec![vec![recent.clone()], vec![recent, old], vec![new]]);
    let mut config = StoreConfig::with_small_limits();
    config.index.max_filter_bytes = 0;
    let (disk, network) = (MemoryFileSystem::new(1), chain.network.clone());
    let mut validator = TestValidator::open(disk, network, ValidatorIndex(0), config).unwrap();
    validator.catch_up(&chain, true).unwrap();
    let take_violation = |author| validator.store.take_old_id_violation(ValidatorIndex(author));
    let violations = [0, 1, 2, 1].map(|author| take_violation(author).unwrap());
    assert_eq!(violations, [false, true, false, false]);
}
