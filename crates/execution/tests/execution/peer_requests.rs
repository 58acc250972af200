//! Answers to peers.

use pelham_execution::{MAX_RESPONSE_BYTES, testing::TestChain};
use pelham_faultfs::MemoryFileSystem;
use pelham_types::{
    AccountId, BlockId, Digest,
    peer_protocol::{BundleAddress, MAX_REQUEST_ITEMS, PeerRequest, PeerResponse},
    wire,
};

use crate::{OWN_INDEX, build_chain, execute_chain, open_validator};

#[test]
fn batches_and_chunks_are_served_at_every_height() {
    let chain = build_chain(100);
    let store = execute_chain(&chain, true).1.store;
    for height in 1..=100 {
        let block = chain.get_block(height);
        let Some((batch, bundles)) = block.batches.last() else { continue };
        let ids = block.block.batches.clone();
        let batches = block.batches.iter().map(|(batch, _)| batch.batch.clone()).collect();
        let request = PeerRequest::Batches { height: Some(height), ids: ids.clone() };
        assert_eq!(store.handle_peer_request(&request), PeerResponse::Batches(batches));
        let response = store.handle_peer_request(&PeerRequest::Batches { height: None, ids });
        assert_eq!(response == PeerResponse::Unavailable, height <= 36, "pruning at {height}");

        let addresses = [1, 2].map(|x| BundleAddress { height, batch: batch.id, bundle_index: x });
        let chunks = vec![Some(bundles[1].chunks.get_validator_chunk(OWN_INDEX)), None];
        let request = PeerRequest::Chunks(addresses.into());
        assert_eq!(store.handle_peer_request(&request), PeerResponse::Chunks(chunks));
    }
}

#[test]
fn blocks_are_served_across_pending_and_executed_heights() {
    let chain = build_chain(140);
    let mut validator = open_validator(&MemoryFileSystem::new(1), &chain).unwrap();
    validator.execute_heights(&chain, 1..=138, true).unwrap();
    for height in [139, 140] {
        validator.log_block(chain.get_block(height), true).unwrap();
    }
    for (height, count, first_height) in [(140, 5, 136), (140, u16::MAX, 13), (3, 10, 1)] {
        let newest = chain.get_block(height).header.get_block_id();
        let blocks = (first_height..=height).rev().map(|x| chain.get_block(x).block.clone());
        let response = validator.store.handle_peer_request(&PeerRequest::Blocks { newest, count });
        assert_eq!(response, PeerResponse::Blocks(blocks.collect()));
    }
}

#[test]
fn the_lowest_certificate_at_or_above_a_height_is_served() {
    let chain = build_chain(10);
    let (_, mut validator) = execute_chain(&chain, true);
    validator.run_task(chain.certify_height(4)).unwrap();
    for (height, expected_height) in [(0, 4), (4, 4), (5, 10)] {
        let expected = chain.certify_header(chain.get_block(expected_height).header);
        let response = validator.store.handle_peer_request(&PeerRequest::Certificate(height));
        assert_eq!(response, PeerResponse::Certificate(Box::new(expected)));
    }
}

#[test]
fn invalid_requests_get_nothing_and_large_ones_a_bounded_response() {
    let mut chain = TestChain::new(6, 1);
    let bundle = chain.generate_bundle(AccountId(0), 256, 100);
    chain.add_block(vec![vec![bundle]]);
    let (store, id) = (execute_chain(&chain, true).1.store, chain.get_block(1).block.batches[0]);
    let request_blocks =
        |round| PeerRequest::Blocks { newest: BlockId { round, digest: Digest::ZERO }, count: 1 };
    for request in [
        PeerRequest::Certificate(u64::MAX),
        request_blocks(0),
        request_blocks(1),
        request_blocks(u64::MAX),
        PeerRequest::Batches { height: Some(u64::MAX), ids: vec![] },
        PeerRequest::Batches { height: Some(1), ids: vec![id; MAX_REQUEST_ITEMS + 1] },
    ] {
        assert_eq!(store.handle_peer_request(&request), PeerResponse::Unavailable, "{request:?}");
    }
    let address = BundleAddress { height: 1, batch: id, bundle_index: 0 };
    for request in [
        PeerRequest::Batches { height: Some(1), ids: vec![id; MAX_REQUEST_ITEMS] },
        PeerRequest::Chunks(vec![address; MAX_REQUEST_ITEMS]),
    ] {
        let size_bytes = wire::to_bytes(&store.handle_peer_request(&request)).len();
        assert!((MAX_RESPONSE_BYTES - 20_000..MAX_RESPONSE_BYTES + 8).contains(&size_bytes));
    }
}

#[test]
fn a_record_with_chunks_replaces_one_without_even_after_the_task_was_created() {
    let mut chain = TestChain::new(6, 1);
    let bundle = chain.generate_bundle(AccountId(0), 1, 10);
    chain.add_block(vec![vec![bundle]]);
    let mut validator = open_validator(&MemoryFileSystem::new(1), &chain).unwrap();
    let block = chain.get_block(1);
    let task = validator.log_block(block, false).unwrap();
    validator.log_block(block, true).unwrap();
    validator.log_block(block, false).unwrap();
    assert!(
        validator.store.pending.get_batches(&block.block.batches)[0].as_ref().unwrap().has_chunks
    );
    validator.run_task(task).unwrap();
    assert_eq!(validator.store.get_chunk_repair().get_unrepaired_batch_count().unwrap(), 0);
}

#[test]
fn restarted_validator_offers_its_certified_checkpoint_as_a_snapshot() {
    let chain = crate::build_chain(20);
    let (disk, validator) = crate::execute_chain(&chain, true);
    let expected = validator.store.handle_peer_request(&PeerRequest::SnapshotHead);
    assert!(matches!(expected, PeerResponse::SnapshotHead(Some(_))));
    let store = crate::open_validator(&disk, &chain).unwrap().store;
    assert_eq!(store.handle_peer_request(&PeerRequest::SnapshotHead), expected);
}

#[test]
fn restarted_validator_offers_the_certified_state_before_an_uncertified_checkpoint() {
    let chain = crate::build_chain(23);
    let (disk, mut validator) = crate::execute_chain(&chain.copy_prefix(20, 1), true);
    let expected = validator.store.handle_peer_request(&PeerRequest::SnapshotHead);
    let expected_account = validator.store.get_account(AccountId(1)).unwrap();
    assert!(matches!(expected, PeerResponse::SnapshotHead(Some(_))) && expected_account.is_some());
    for height in 21..=23 {
        validator.execute_heights(&chain, height..=height, true).unwrap();
        validator.write_checkpoint().unwrap();
        disk.lose_power(height);
        validator = crate::open_validator(&disk, &chain).unwrap();
        assert_eq!(validator.store.handle_peer_request(&PeerRequest::SnapshotHead), expected);
        assert_eq!(validator.store.get_account(AccountId(1)).unwrap(), expected_account);
    }
    validator.run_task(chain.certify_height(23)).unwrap();
    assert_ne!(validator.store.handle_peer_request(&PeerRequest::SnapshotHead), expected);
    assert_eq!(validator.store.get_account(AccountId(1)).unwrap().unwrap().proof.header.height, 23);
}
