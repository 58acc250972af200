//! Crashes, power loss and damaged files.

use pelham_execution::{
    INDEX_NAME, StoreError, discard_store, open_store,
    testing::{TestChain, audit_directory},
};
use pelham_faultfs::MemoryFileSystem;
use pelham_storage::{Access, FileSystem, IdIndex, IdIndexConfig, IdIndexImporter};
use pelham_types::{
    AccountId, OPERATOR, ValidatorIndex,
    peer_protocol::{PeerRequest, PeerResponse},
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{
    OWN_INDEX, build_chain, check_certified_heights, check_height, execute_chain, open_validator,
};

#[test]
fn undecodable_checkpoint_with_a_valid_checksum_is_refused_and_discards_nothing() {
    let chain = build_chain(10);
    let (disk, _) = execute_chain(&chain, true);
    let write_state = |state| {
        let config = IdIndexConfig::default();
        IdIndexImporter::create(disk.clone(), INDEX_NAME, config).unwrap().finish(state).unwrap();
    };
    let state = IdIndex::read_user_state(&*disk, INDEX_NAME).unwrap().unwrap();
    write_state([&state[..], &[0]].concat());
    let files = disk.list_files().unwrap();
    let result = open_validator(&disk, &chain).map(drop);
    assert!(matches!(result, Err(StoreError::UndecodableCheckpoint(_))), "{result:?}");
    assert_eq!(disk.list_files().unwrap(), files);
}

#[test]
fn crashes_at_random_disk_operations_never_change_a_result() {
    let chain = build_chain(70);
    let certificates: Vec<_> = (1..=70).map(|height| chain.certify_height(height)).collect();
    for seed in 0..12 {
        let (disk, mut rng) = (MemoryFileSystem::new(seed), ChaCha8Rng::seed_from_u64(seed));
        let mut durable_height = 0;
        while durable_height < chain.get_height() {
            let mut validator = open_validator(&disk, &chain).unwrap();
            let start_height = validator.executor.get_checkpoint().block.round;
            assert!(start_height >= durable_height, "seed {seed} lost a checkpoint");
            durable_height = start_height;
            check_certified_heights(&validator.store, &chain);
            disk.fail_after_operations(Some(rng.random_range(0..400)));
            let _injected_failure = (start_height + 1..=chain.get_height())
                .try_for_each(|height| {
                    validator.execute_heights(&chain, height..=height, true)?;
                    validator.run_task(certificates[height as usize - 1].clone()).map(drop)
                })
                .and_then(|()| validator.write_checkpoint());
            drop(validator);
            disk.fail_after_operations(None);
            if rng.random_bool(0.7) {
                disk.lose_power(rng.random());
            }
        }
        audit_directory(disk, chain.network.clone(), OWN_INDEX).unwrap();
    }
}

#[test]
fn a_corrupt_byte_in_any_file_gives_an_error_or_the_right_answer() {
    let chain = build_chain(30);
    let (disk, validator) = execute_chain(&chain, true);
    drop(validator);
    let (snapshot, mut rng) = (disk.take_snapshot(), ChaCha8Rng::seed_from_u64(1));
    let mut error_count = 0;
    for name in disk.list_files().unwrap() {
        for _ in 0..8 {
            disk.restore_snapshot(&snapshot);
            let store = open_validator(&disk, &chain).unwrap().store;
            let length = disk.open_file(&name, Access::Buffered).unwrap().get_length().unwrap();
            disk.corrupt_byte(&name, rng.random_range(0..length.max(1)));
            error_count += (1..=30).filter(|x| check_height(&store, &chain, *x).is_err()).count();
        }
    }
    assert!(error_count > 0, "no corruption was noticed");
}

#[test]
fn a_missing_file_is_restored_from_the_peers_and_its_chunks_from_the_own_log() {
    let chain = build_chain(30);
    for name in ["store.history.records", "store.history.summaries", "store.history.certificates"] {
        let (disk, _) = execute_chain(&chain, true);
        disk.remove_file(name).unwrap();
        let validator = open_validator(&disk, &chain).unwrap();
        assert_eq!(validator.store.get_executed_height(), 30, "{name}");
        assert_eq!(validator.restore_history(&chain).unwrap(), 30, "{name}");
        assert!(validator.repair_chunks(&chain).unwrap().is_empty(), "{name}");
        check_certified_heights(&validator.store, &chain);
    }
}

#[test]
fn a_corrupt_log_record_is_never_served() {
    let mut chain = TestChain::new(6, 1);
    let bundle = chain.generate_bundle(AccountId(0), 100, 10);
    chain.add_block(vec![vec![bundle]]);
    let (disk, _) = execute_chain(&chain, true);
    let store = open_validator(&disk, &chain).unwrap().store;
    assert!(disk.corrupt_byte("log.00000000.segment", 6000));
    assert!(
        store.get_block(1).unwrap_err().to_string().contains("log.00000000.segment is damaged")
    );
    let ids = chain.get_block(1).block.batches.clone();
    let response = store.handle_peer_request(&PeerRequest::Batches { height: Some(1), ids });
    assert_eq!(response, PeerResponse::Unavailable);
}

#[test]
fn a_corrupt_referenced_record_that_stops_execution_is_found_by_the_next_replay() {
    let mut chain = TestChain::new(6, 1);
    let bundle = chain.generate_bundle(AccountId(0), 100, 10);
    chain.add_block(vec![vec![bundle.clone()]]);
    let (disk, mut validator) = execute_chain(&chain, true);
    chain.add_block(vec![vec![bundle]]);
    validator.log_block(chain.get_block(2), true).unwrap();
    drop(validator);
    assert!(disk.corrupt_byte("log.00000000.segment", 6000));

    // The corrupt record precedes the replay position, and the reference to it follows.
    let execution_error = open_validator(&disk, &chain).unwrap().catch_up(&chain, true).err();
    for error in [execution_error, open_validator(&disk, &chain).err()] {
        let message = error.expect("the damage is reported").to_string();
        assert!(message.contains("log.00000000.segment is damaged"), "{message}");
    }
}

#[test]
fn another_validators_or_networks_directory_is_refused_and_kept() {
    let chain = build_chain(3);
    let (disk, _) = execute_chain(&chain, true);
    let result = open_store(disk.clone(), TestChain::new(6, 2).network, OWN_INDEX);
    assert!(matches!(result, Err(StoreError::WrongNetwork { .. })));
    let result = open_store(disk.clone(), chain.network.clone(), ValidatorIndex(0));
    assert!(matches!(
        result,
        Err(StoreError::WrongValidator { found: OWN_INDEX, expected: ValidatorIndex(0) })
    ));
    assert_eq!(open_validator(&disk, &chain).unwrap().store.get_certified_height(), 3);

    discard_store(disk.clone()).unwrap();
    assert!(disk.list_files().unwrap().iter().all(|name| name.starts_with("log.")));
}

#[test]
fn a_repeated_batch_gives_the_same_ledger_whether_or_not_a_restart_prevents_skipping_it() {
    let mut chain = TestChain::new(6, 1);
    let [first, second] =
        [OPERATOR, AccountId(0)].map(|debtor| chain.generate_bundle(debtor, 9, 10));
    chain.add_block(vec![vec![first]]);
    chain.add_block_with_repeats(&[1], vec![vec![second]]);
    for (is_restarted, bundle_count) in [(false, 1), (true, 2)] {
        let disk = MemoryFileSystem::new(1);
        let mut validator = open_validator(&disk, &chain).unwrap();
        validator.execute_heights(&chain, 1..=1, false).unwrap();
        if is_restarted {
            validator.write_checkpoint().unwrap();
            validator = open_validator(&disk, &chain).unwrap();
        }
        validator.catch_up(&chain, false).unwrap();
        validator.write_checkpoint().unwrap();

        let store = open_validator(&disk, &chain).unwrap().store;
        check_certified_heights(&store, &chain);
        assert_eq!(store.get_block(2).unwrap().unwrap().bundles.len(), bundle_count);
        assert_eq!(
            store.get_chunk_repair().get_unrepaired_batch_count().unwrap(),
            1 + bundle_count as u64
        );
        assert_eq!(store.get_chunk_repair().plan_repair(u32::MAX).unwrap().len(), 1 + bundle_count);
        audit_directory(disk, chain.network.clone(), OWN_INDEX).unwrap();
    }
}
