//! Certified reads.

use std::sync::{Arc, Mutex};

use pelham_execution::{
    ExecutionTask, StoreConfig, StoreError,
    testing::{TestChain, TestValidator},
};
use pelham_faultfs::MemoryFileSystem;
use pelham_types::{
    AccountId, BlockVersion, CertifiedBalances, Header, HeaderProof, OPERATOR, TransferId,
    ValidatorIndex, wire,
};

use crate::{build_chain, check_certified_heights, execute_chain, open_validator};

#[test]
fn every_height_reads_the_same_from_the_cache_and_from_the_files() {
    let chain = build_chain(200);
    let (disk, config) = (MemoryFileSystem::new(1), StoreConfig::default());
    let mut validator =
        TestValidator::open(disk, chain.network.clone(), ValidatorIndex(0), config).unwrap();
    validator.catch_up(&chain, true).unwrap();
    assert!(validator.store.get_cached_block(1).is_some());
    check_certified_heights(&validator.store, &chain);

    let (_, validator) = execute_chain(&chain, true);
    assert!(validator.store.get_cached_block(1).is_none());
    check_certified_heights(&validator.store, &chain);
}

#[test]
fn past_balances_are_correct_around_a_snapshot_that_the_entry_count_triggers() {
    let mut chain = TestChain::new(6, 1);
    for debtor in [OPERATOR, AccountId(0), AccountId(1), OPERATOR, AccountId(2), AccountId(3)] {
        let bundles = (0..20).map(|_| chain.generate_bundle(debtor, 250, 0)).collect();
        chain.add_block(vec![bundles]);
    }
    let (_, validator) = execute_chain(&chain, true);
    for height in 1..=chain.get_height() {
        let balances = validator.store.get_balances(Some(height)).unwrap().unwrap();
        assert_eq!(balances.balances, chain.get_block(height).balances);
        balances.verify(&chain.network).unwrap();
    }
}

#[test]
fn reads_stop_at_the_certified_height() {
    let chain = build_chain(20);
    let mut validator = open_validator(&MemoryFileSystem::new(1), &chain).unwrap();
    let (store, heights) = (validator.store.clone(), Arc::new(Mutex::new(Vec::new())));
    let listener_heights = heights.clone();
    store.set_certified_listener(Box::new(move |x| listener_heights.lock().unwrap().push(x)));
    assert_eq!(store.get_balances(None).unwrap(), None);

    validator.run_task(chain.certify_height(10)).unwrap();
    assert_eq!(store.get_certified_height(), 0);
    validator.execute_heights(&chain, 1..=20, true).unwrap();
    for height in [4, 10, 4] {
        validator.run_task(chain.certify_height(height)).unwrap();
    }
    assert_eq!(*heights.lock().unwrap(), [10]);
    assert_eq!(store.get_balances(None).unwrap().unwrap().proof.header.height, 10);

    for height in [0, 11, 21, u64::MAX] {
        assert!(store.get_block(height).unwrap().is_none());
        assert!(store.get_cached_block(height).is_none());
        assert_eq!(store.get_header_proof(height).unwrap(), None);
        assert_eq!(store.get_balances(Some(height)).unwrap(), None);
    }
    for height in 1..=20 {
        let Some(entry) = chain.get_block(height).entries.last() else { continue };
        let receipt = store.get_receipt(entry.debtor, entry.instruction.id).unwrap();
        assert_eq!(receipt.is_some(), height <= 10);
        if let Some(receipt) = receipt {
            receipt.verify(&chain.network).unwrap();
            let certificate_height = if height <= 4 { 4 } else { 10 };
            assert_eq!(receipt.proof.later_headers.len() as u64, certificate_height - height);
            assert_eq!(receipt.entry, *entry);
        }
    }
    assert_eq!(store.get_receipt(AccountId(0), TransferId::from_u128(7)).unwrap(), None);
}

#[test]
fn heights_are_found_by_time_and_by_content() {
    let chain = build_chain(40);
    let store = execute_chain(&chain, true).1.store;
    for from in 0..=41 {
        let expected = (from.max(1)..=40).find(|x| !chain.get_block(*x).entries.is_empty());
        assert_eq!(store.find_nonempty_height(from).unwrap(), expected);
    }
}

#[test]
fn payload_ranges_account_for_repeated_instructions() {
    let mut chain = TestChain::new(6, 1);
    let (first, second) =
        (chain.generate_bundle(AccountId(0), 1, 10), chain.generate_bundle(AccountId(0), 1, 20));
    let instructions = vec![first.bundle.instructions[0], second.bundle.instructions[0]];
    let both = chain.sign_bundle(
        AccountId(0),
        instructions,
        [first.payloads.clone(), second.payloads].concat(),
    );
    chain.add_block(vec![vec![first.clone(), first, both.clone()]]);
    let block = execute_chain(&chain, true).1.store.get_block(1).unwrap().unwrap();
    let positions: Vec<_> = block.bundles.iter().map(|bundle| bundle.positions.clone()).collect();
    assert_eq!(positions, [0..1, 1..1, 1..2]);
    let (bundle, range) = block.locate_payload(1).unwrap();
    assert_eq!((bundle.chunk_root, bundle.address.bundle_index), (both.bundle.chunk_root, 2));
    assert_eq!(range, 10..30);
    assert_eq!(block.locate_payload(2), None);
}

#[test]
fn a_certificate_for_another_header_stops_the_executor() {
    let chain = build_chain(3);
    let header = Header { time_ms: 1, ..chain.get_block(2).header };
    let task = ExecutionTask::Certificate(chain.certify_header(header));
    let (_, mut validator) = execute_chain(&chain, true);
    assert!(matches!(
        validator.run_task(task.clone()),
        Err(StoreError::Diverged { height: 2, .. })
    ));

    let mut validator = open_validator(&MemoryFileSystem::new(1), &chain).unwrap();
    validator.run_task(task).unwrap();
    let result = validator.execute_heights(&chain, 1..=3, true);
    assert!(matches!(result, Err(StoreError::Diverged { height: 2, .. })));
    assert_eq!(validator.store.get_certified_height(), 0);
}

#[test]
fn a_block_out_of_order_is_refused() {
    let chain = build_chain(2);
    let mut validator = open_validator(&MemoryFileSystem::new(1), &chain).unwrap();
    let result = validator.execute_heights(&chain, 2..=2, true);
    assert!(matches!(result, Err(StoreError::InvalidTask { height: 2, .. })));
}

#[test]
fn executed_batches_never_displace_new_ones_from_the_cache() {
    let mut chain = TestChain::new(6, 1);
    let config = StoreConfig { pending_cache_bytes: 64 << 10, ..StoreConfig::default() };
    let disk = MemoryFileSystem::new(1);
    let mut validator =
        TestValidator::open(disk, chain.network.clone(), ValidatorIndex(0), config).unwrap();
    let store = validator.store.clone();
    let is_cached = |chain: &TestChain, height| {
        let batch = store.pending.get_batches(&chain.get_block(height).block.batches).remove(0);
        batch.expect("the batch is in its retention window").cached.is_some()
    };
    for height in 1..=30 {
        let bundle = chain.generate_bundle(OPERATOR, 100, 0);
        chain.add_block(vec![vec![bundle]]);
        let task = validator.log_block(chain.get_block(height), true).unwrap();
        assert!(is_cached(&chain, height), "height {height}");
        validator.run_task(task).unwrap();
    }
    assert_eq!([1, 30].map(|height| is_cached(&chain, height)), [false, true]);
}

#[test]
fn balances_and_states_verify_on_both_sides_of_the_switch_to_header_version_2() {
    let mut chain = TestChain::new(6, 1);
    for version in [BlockVersion::V1, BlockVersion::V2, BlockVersion::V1] {
        chain.block_version = version;
        chain.add_random_blocks(30);
    }
    let (disk, _) = execute_chain(&chain, true);
    let store = open_validator(&disk, &chain).unwrap().store;
    let mut entry_count = 0;
    for height in 1..=chain.get_height() {
        let header = chain.get_block(height).header;
        entry_count += u64::from(header.entry_count);
        let proof = store.get_state_proof(height).unwrap();
        proof.iter().for_each(|proof| proof.verify(&header).unwrap());
        assert_eq!(
            proof.map(|proof| proof.state.entry_count),
            (height > 30).then_some(entry_count)
        );

        let balances = store.get_balances(Some(height)).unwrap().unwrap();
        balances.verify_root().unwrap();
        let bytes = wire::to_bytes(&balances);
        assert_eq!(borsh::from_slice::<CertifiedBalances>(&bytes).unwrap(), balances);
        // A client of 0.1.0 hashes each row that it decodes.
        let (rows, _): (Vec<Vec<i64>>, HeaderProof) = borsh::from_slice(&bytes).unwrap();
        let root = CertifiedBalances::compute_root(rows.iter().map(Vec::as_slice), None);
        assert_eq!(root, header.balances_root);
        let sum_balances = |rows: &[Vec<i64>]| rows.iter().map(|row| row[0]).sum::<i64>();
        assert_eq!(sum_balances(&rows), sum_balances(&balances.balances));
    }
}
