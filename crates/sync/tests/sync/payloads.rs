//! Payload reads.

use std::{sync::atomic::Ordering::SeqCst, time::Duration};

use futures_util::future::join_all;
use pelham_execution::testing::{TestBundle, TestChain};
use pelham_sync::{LIVE_HEIGHT_COUNT, PayloadError};
use pelham_types::{
    AccountId, ValidatorIndex,
    client_protocol::PayloadResult,
    peer_protocol::{PeerRequest, PeerResponse, SliceQuery},
};

use crate::{Behavior, Cluster, Node, add_contiguous_block, build_chain, wait_until};

/// Only 77 validators ever had chunks. Of those, 33 are Byzantine and 10 are silenced, so the read
/// needs every one of the other 34.
#[tokio::test]
async fn exactly_24_honest_holders_of_120_suffice() {
    let chain = build_chain(120, 2);
    let cluster = Cluster::start(&chain, &Vec::from_iter(ValidatorIndex::iter_range(2..45))).await;
    cluster.set_behavior(45..55, Behavior::Silent);
    cluster.set_behavior(55..72, Behavior::Corrupt);
    cluster.set_behavior(72..98, Behavior::Deleted);
    cluster.nodes[2].check_block_payloads(&chain, 1).await;

    cluster.set_behavior([98], Behavior::Corrupt);
    let result = cluster.nodes[2].read_block_payloads(&chain, 2).await;
    assert!(matches!(result, Err(PayloadError)), "{result:?}");
}

#[tokio::test]
async fn the_cost_of_a_read_follows_the_payload_and_not_its_bundle() {
    let mut chain = TestChain::new(24, 1);
    let bundle = chain.generate_bundle(AccountId(0), 256, 2048);
    let expected = PayloadResult::Available(bundle.payloads[9 * 2048..][..2048].to_vec().into());
    chain.add_block(vec![vec![bundle]]);
    let cluster = Cluster::start(&chain, &[]).await;
    cluster.set_behavior(0..3, Behavior::Silent);
    cluster.set_behavior(3..6, Behavior::Deleted);
    assert_eq!(cluster.nodes[23].read_payloads(1, [9]).await.unwrap(), [expected]);
    // Even an answer from every validator is under 4 payloads, of a bundle of 256.
    let sent_bytes = cluster.sum_counters(|node| &node.sent_bytes);
    assert!((1024..4 * 2048).contains(&sent_bytes), "{sent_bytes}");
}

/// Makes the last validator believe that `ackers` have ACKed the batch of the first entry of height 1.
fn record_ackers(cluster: &Cluster, ackers: std::ops::Range<usize>) -> &Node {
    let reader = cluster.nodes.last().unwrap();
    let (bundle, _) = reader.store.get_block(1).unwrap().unwrap().locate_payload(0).unwrap();
    let ackers = ValidatorIndex::iter_range(ackers).collect();
    reader.sync.record_ackers(&[(bundle.address.batch, ackers)]);
    reader
}

#[tokio::test]
async fn a_read_asks_only_the_ackers_of_a_withheld_batch() {
    // No request becomes overdue.
    let mut chain = build_chain(24, 1);
    chain.keys.genesis.timing.round_trip_ms = 2000;
    let cluster = Cluster::start(&chain, &Vec::from_iter(ValidatorIndex::iter_range(16..24))).await;
    record_ackers(&cluster, 0..16).read_payloads(1, [0]).await.unwrap();
    assert!(cluster.nodes[16..].iter().all(|node| node.connections.lock().is_empty()));
}

#[tokio::test]
async fn a_read_asks_other_holders_if_the_ackers_fail() {
    let chain = build_chain(24, 1);
    for behavior in [Behavior::Silent, Behavior::Deleted, Behavior::Corrupt] {
        let cluster = Cluster::start(&chain, &[]).await;
        cluster.set_behavior(0..12, behavior);
        record_ackers(&cluster, 0..14).check_block_payloads(&chain, 1).await;
    }
}

#[tokio::test]
async fn concurrent_reads_use_one_connection_to_each_holder() {
    let chain = build_chain(6, 20);
    let cluster = Cluster::start(&chain, &[ValidatorIndex(5)]).await;
    let reader = &cluster.nodes[5];
    join_all((1..=20).map(|height| reader.check_block_payloads(&chain, height))).await;
    // A connection attempt is repeated if the handshake is slow.
    assert!(cluster.nodes.iter().all(|node| node.connections.lock().len() <= 4));
}

#[tokio::test]
async fn dishonest_holders_are_identified_and_then_cost_no_whole_chunks() {
    let mut chain = TestChain::new(24, 1);
    for _ in 0..2 {
        let bundles = (0..7).map(|_| chain.generate_bundle(AccountId(0), 4, 2048)).collect();
        chain.add_block(vec![bundles]);
    }
    // The reader cannot decode until it has tried a dishonest holder or found every honest one.
    let honest_count = chain.network.bounds.get_data_chunk_count() as u16;
    let cluster =
        Cluster::start(&chain, &Vec::from_iter((7 + honest_count..24).map(ValidatorIndex))).await;
    for bundle_index in 0..7 {
        cluster.set_behavior([bundle_index.into()], Behavior::CorruptSlice { bundle_index });
    }
    let mut fallback_read_count = 0;
    for height in [1, 2].repeat(8) {
        let previous_count = cluster.sum_counters(|node| &node.chunk_request_count);
        cluster.nodes[23].check_block_payloads(&chain, height).await;
        let count = cluster.sum_counters(|node| &node.chunk_request_count);
        fallback_read_count += usize::from(count > previous_count);
    }
    // Each identifies at least one of the 7 holders.
    assert!((1..=7).contains(&fallback_read_count), "{fallback_read_count}");
}

#[tokio::test]
async fn contiguous_chunks_are_read_and_their_holders_stay_usable() {
    let mut chain = build_chain(6, 1);
    add_contiguous_block(&mut chain);
    let cluster = Cluster::start(&chain, &[0, 1, 2, 3].map(ValidatorIndex)).await;
    for height in [2, 1] {
        cluster.nodes[0].check_block_payloads(&chain, height).await;
    }
}

#[tokio::test]
async fn bundles_with_different_data_chunk_counts_are_read_from_the_fewest_holders() {
    let mut chain = build_chain(13, 1);
    add_contiguous_block(&mut chain);
    for (height, holder_count) in [(1, 4), (2, 5)] {
        let cluster =
            Cluster::start(&chain, &Vec::from_iter(ValidatorIndex::iter_range(holder_count..13)))
                .await;
        cluster.nodes[12].check_block_payloads(&chain, height).await;
    }
}

#[tokio::test]
async fn reads_of_old_heights_use_their_own_connections() {
    let mut chain = build_chain(6, 1);
    (0..2 * LIVE_HEIGHT_COUNT).for_each(|_| chain.add_block(Vec::new()));
    let bundle = chain.generate_bundle(AccountId(0), 5, 2048);
    chain.add_block(vec![vec![bundle]]);
    let cluster = Cluster::start(&chain, &[0, 1, 2, 3].map(ValidatorIndex)).await;
    cluster.nodes[0].check_block_payloads(&chain, chain.get_height()).await;
    let connection_count = cluster.nodes[5].connections.lock().len();
    cluster.nodes[0].check_block_payloads(&chain, 1).await;
    assert!(cluster.nodes[5].connections.lock().len() > connection_count);
}

#[tokio::test]
async fn a_holder_that_fails_once_is_asked_again() {
    let chain = build_chain(6, 1);
    let cluster = Cluster::start(&chain, &[0, 1, 2, 3].map(ValidatorIndex)).await;
    cluster.set_behavior([5], Behavior::Deleted);
    let restore_holder = async {
        wait_until(|| cluster.nodes[5].request_count.load(SeqCst) > 0).await;
        cluster.set_behavior([5], Behavior::Honest);
    };
    tokio::join!(cluster.nodes[4].check_block_payloads(&chain, 1), restore_holder);
}

#[tokio::test]
async fn a_read_larger_than_one_response_succeeds() {
    let mut chain = TestChain::new(6, 1);
    let large_bundles = (0..6).map(|_| chain.generate_bundle(AccountId(0), 8, 65_536)).collect();
    let small_bundles =
        (0..300).map(|index| chain.generate_bundle(AccountId(1), 1, index % 3)).collect();
    chain.add_block(vec![large_bundles, small_bundles]);
    let cluster = Cluster::start(&chain, &[]).await;
    cluster.nodes[2].check_block_payloads(&chain, 1).await;
}

#[tokio::test]
async fn every_validator_gives_the_same_verdict_on_a_bad_encoding() {
    let mut chain = TestChain::new(6, 1);
    let [mut wrong_hash, wrong_length, mut wrong_empty_hash] = [(2, 10), (1, 9), (1, 0)]
        .map(|(count, bytes)| chain.generate_bundle(AccountId(0), count, bytes));
    let valid_payload = PayloadResult::Available(wrong_hash.payloads[..10].to_vec().into());
    wrong_hash.payloads[15] ^= 1;
    wrong_empty_hash.bundle.instructions[0].payload_hash.0[0] ^= 1;
    let mut bundles = vec![wrong_hash, wrong_length, wrong_empty_hash];
    bundles[1].payloads.insert(0, 1);
    let sign_again =
        |x: TestBundle| chain.sign_bundle(AccountId(0), x.bundle.instructions, x.payloads);
    chain.add_block(vec![bundles.into_iter().map(sign_again).collect()]);
    let cluster = Cluster::start(&chain, &[]).await;
    let mut expected = vec![PayloadResult::BadEncoding; 4];
    expected[0] = valid_payload;
    for node in &cluster.nodes {
        assert_eq!(node.read_block_payloads(&chain, 1).await.unwrap(), expected);
    }
}

/// One of the two holders that have chunks is silent, so the read cannot complete.
#[tokio::test]
async fn a_waiting_read_rarely_repeats_a_request_that_a_holder_has_denied() {
    let chain = build_chain(6, 1);
    let cluster = Cluster::start(&chain, &[0, 1, 2, 3].map(ValidatorIndex)).await;
    cluster.set_behavior([5], Behavior::Silent);
    let read = cluster.nodes[0].read_block_payloads(&chain, 1);
    let started_at = std::time::Instant::now();
    tokio::time::timeout(Duration::from_millis(900), read).await.unwrap_err();
    let request_count = cluster.nodes[1].request_count.load(SeqCst);
    assert!(request_count as u64 <= 1 + started_at.elapsed().as_secs(), "{request_count}");
}

#[tokio::test]
async fn the_absence_of_a_chunk_is_cached_until_its_repair() {
    let chain = build_chain(6, 1);
    let cluster = Cluster::start(&chain, &[ValidatorIndex(0)]).await;
    let Node { store, sync, .. } = &cluster.nodes[0];
    let (bundle, _) = store.get_block(1).unwrap().unwrap().locate_payload(0).unwrap();
    let queries = [SliceQuery { address: bundle.address, ranges: Vec::from_iter(Some(0..2)) }];
    let (request, denial) =
        (PeerRequest::Slices(queries.to_vec()), PeerResponse::Slices(vec![None]));
    assert_eq!(store.handle_peer_request(&request), denial);
    assert_eq!(store.chunk_caches.get_cached_slices(&queries), Some(denial.clone()));
    tokio::select! {
        error = sync.run_repair() => panic!("{error}"),
        () = wait_until(|| store.handle_peer_request(&request) != denial) => {}
    }
}
