//! Background chunk repair.

use pelham_execution::RepairedBatch;
use pelham_types::{AccountId, ValidatorIndex, client_protocol::PayloadResult};

use crate::{Behavior, Cluster, Node, add_contiguous_block, build_chain, wait_until};

fn start_repair(node: &Node) {
    let sync = node.sync.clone();
    sync.set_first_signing_round(Some(100));
    tokio::spawn(async move { panic!("{}", sync.run_repair().await) });
}

pub fn count_unrepaired(node: &Node) -> u64 {
    node.store.get_chunk_repair().get_unrepaired_batch_count().unwrap()
}

#[tokio::test]
async fn wiped_validators_regain_chunks_that_alone_reconstruct_every_payload() {
    let mut chain = build_chain(6, 29);
    add_contiguous_block(&mut chain);
    let cluster = Cluster::start(&chain, &[ValidatorIndex(4), ValidatorIndex(5)]).await;
    cluster.set_behavior([0], Behavior::Corrupt);
    assert_eq!(count_unrepaired(&cluster.nodes[4]), 59);
    cluster.nodes[4..].iter().for_each(start_repair);
    wait_until(|| cluster.nodes[4..].iter().all(|node| count_unrepaired(node) == 0)).await;

    cluster.set_behavior(0..4, Behavior::Deleted);
    for height in 1..=30 {
        cluster.nodes[4].check_block_payloads(&chain, height).await;
    }
}

#[tokio::test]
async fn repair_continues_after_an_outage_and_past_a_bad_encoding() {
    let mut chain = build_chain(6, 2);
    let instructions = chain.generate_bundle(AccountId(0), 1, 9).bundle.instructions;
    chain.add_block(vec![vec![chain.sign_bundle(AccountId(0), instructions, vec![1; 10])]]);
    let cluster = Cluster::start(&chain, &[ValidatorIndex(5)]).await;
    cluster.set_behavior(0..5, Behavior::Deleted);
    start_repair(&cluster.nodes[5]);
    wait_until(|| cluster.sum_counters(|node| &node.chunk_request_count) > 20).await;
    assert_eq!(count_unrepaired(&cluster.nodes[5]), 5);

    cluster.set_behavior(0..5, Behavior::Honest);
    wait_until(|| count_unrepaired(&cluster.nodes[5]) == 0).await;
}

#[tokio::test]
async fn a_replaced_disk_is_incomplete_until_it_is_repaired() {
    let chain = build_chain(6, 2);
    let cluster = Cluster::start(&chain, &[2, 3, 4, 5].map(ValidatorIndex)).await;
    cluster.set_behavior([0], Behavior::CorruptSlice { bundle_index: 0 });
    cluster.nodes.iter().for_each(start_repair);
    let get_status = |index: usize| cluster.nodes[index].sync.get_repair_status();
    let are_counted = || (2..6).all(|index| get_status(index).lost_batch_count == Some(4));
    wait_until(|| get_status(1).is_complete && are_counted()).await;
    assert!((2..6).all(|index| !get_status(index).is_repaired && !get_status(index).is_complete));

    cluster.set_behavior([0], Behavior::Honest);
    wait_until(|| (0..6).all(|index| get_status(index).is_complete)).await;
    assert!(cluster.nodes.iter().all(|node| count_unrepaired(node) == 0));
}

#[tokio::test]
async fn a_validator_is_incomplete_while_it_reports_a_lost_segment() {
    let cluster = Cluster::start(&build_chain(6, 2), &[]).await;
    let node = &cluster.nodes[0];
    node.sync.set_first_signing_round(Some(1));
    for (lost_segment_count, expected) in [(0, true), (1, false), (0, true)] {
        node.store.archive.set_lost_segment_count(lost_segment_count);
        let is_complete = node.sync.get_repair_status().is_complete;
        assert_eq!(is_complete, expected, "{lost_segment_count} lost segments");
    }
}

#[tokio::test]
async fn unrecoverable_batches_stop_counting_as_lost_once_every_possible_holder_has_answered() {
    let chain = build_chain(6, 2);
    let cluster = Cluster::start(&chain, &[1, 2, 3, 4, 5].map(ValidatorIndex)).await;
    cluster.set_behavior([1], Behavior::Deleted);
    start_repair(&cluster.nodes[5]);
    // More requests than one repair step and its check send.
    wait_until(|| cluster.sum_counters(|node| &node.chunk_request_count) > 60).await;
    assert_eq!(cluster.nodes[5].sync.get_repair_status().lost_batch_count, Some(4));
    // The import from the archive must not wait for a peer that does not answer.
    wait_until(|| cluster.nodes[5].sync.get_last_failed_height() == 2).await;

    cluster.set_behavior([1], Behavior::Honest);
    cluster.nodes[..5].iter().for_each(start_repair);
    wait_until(|| cluster.nodes.iter().all(|node| node.sync.get_repair_status().is_complete)).await;
    assert_eq!(count_unrepaired(&cluster.nodes[5]), 4);
    let count_lost_heights =
        || cluster.nodes[5].sync.get_repair_status().unrecoverable_height_count;
    assert_eq!(count_lost_heights(), 2);

    // A second holder gets its chunks back, as from a backup.
    let batches =
        (1..=2).flat_map(|x| chain.get_block(x).batches.iter().map(move |batch| (x, batch)));
    let repaired = (0..).zip(batches).map(|(sequence, (height, (_, bundles)))| {
        let chunks = bundles.iter().map(|x| Some(x.chunks.get_validator_chunk(ValidatorIndex(1))));
        RepairedBatch { height, sequence, chunks: chunks.collect() }
    });
    let repair = cluster.nodes[1].store.get_chunk_repair();
    repair.write_repaired_chunks(&Vec::from_iter(repaired)).unwrap();
    wait_until(|| count_lost_heights() == 0).await;
}

#[tokio::test]
async fn missed_batches_count_as_lost_only_after_a_lost_disk() {
    let cluster = Cluster::start(&build_chain(6, 2), &[0, 1, 2, 3, 4, 5].map(ValidatorIndex)).await;
    let (intact, starting) = (&cluster.nodes[0].sync, &cluster.nodes[1].sync);
    intact.set_first_signing_round(Some(1));
    tokio::select! {
        error = intact.run_repair() => panic!("{error}"),
        error = starting.run_repair() => panic!("{error}"),
        () = wait_until(|| intact.get_repair_status().is_repaired) => {}
    }
    assert_eq!(count_unrepaired(&cluster.nodes[0]), 4);
    assert!(!starting.get_repair_status().is_repaired);
}

/// A repaired disk has no chunk of a bad encoding, so later repairs and reads use its verdict.
#[tokio::test]
async fn a_bad_encoding_does_not_block_repair_after_all_its_chunks_are_gone() {
    let mut chain = build_chain(6, 0);
    let instructions = chain.generate_bundle(AccountId(0), 1, 9).bundle.instructions;
    chain.add_block(vec![vec![chain.sign_bundle(AccountId(0), instructions, vec![1; 10])]]);
    let cluster = Cluster::start(&chain, &[3, 4, 5].map(ValidatorIndex)).await;
    cluster.nodes[3..5].iter().for_each(start_repair);
    wait_until(|| cluster.nodes[3..5].iter().all(|node| count_unrepaired(node) == 0)).await;
    cluster.set_behavior(0..3, Behavior::Deleted);
    start_repair(&cluster.nodes[5]);
    wait_until(|| count_unrepaired(&cluster.nodes[5]) == 0).await;
    let results = cluster.nodes[5].read_block_payloads(&chain, 1).await.unwrap();
    assert_eq!(results, [PayloadResult::BadEncoding]);
}

#[tokio::test]
#[should_panic(expected = "a lost payload has no final answer")]
async fn known_issue_lost_payload_has_no_final_answer() {
    let chain = build_chain(6, 2);
    let cluster = Cluster::start(&chain, &[1, 2, 3, 4, 5].map(ValidatorIndex)).await;
    let result = cluster.nodes[5].read_block_payloads(&chain, 1).await;
    assert!(result.is_ok(), "a lost payload has no final answer");
}

#[tokio::test]
async fn validator_that_has_lost_nothing_opens_no_connection() {
    let cluster = Cluster::start(&build_chain(6, 2), &[]).await;
    let sync = &cluster.nodes[0].sync;
    sync.set_first_signing_round(Some(1));
    tokio::select! {
        error = sync.run_repair() => panic!("{error}"),
        () = tokio::time::sleep(std::time::Duration::from_secs(1)) => {}
    }
    assert!(sync.get_repair_status().is_complete);
    assert!(cluster.nodes.iter().all(|node| node.connections.lock().is_empty()));
}

#[tokio::test]
async fn vacant_index_is_not_a_possible_holder_of_an_unrecoverable_batch() {
    let chain = build_chain(6, 2);
    let cluster = Cluster::start(&chain, &[2, 3, 4, 5].map(ValidatorIndex)).await;
    let node = &cluster.nodes[5];
    let mut epoch = (*chain.network.epoch).clone();
    epoch.validator_set.validators[1] = None;
    node.sync.set_epoch(epoch.into());
    start_repair(node);
    wait_until(|| node.sync.get_repair_status().is_repaired).await;
    assert_eq!(node.sync.get_repair_status().unrecoverable_height_count, 2);

    // The index is filled again, by a validator that has its chunks.
    node.sync.set_epoch(chain.network.epoch.clone());
    wait_until(|| node.sync.get_repair_status().unrecoverable_height_count == 0).await;
}

#[tokio::test]
async fn repair_asks_only_as_many_holders_as_a_bundle_needs() {
    let (mut chain, own_index) = (build_chain(12, 0), ValidatorIndex(11));
    let bundle = chain.generate_bundle(AccountId(0), 5, 2048);
    chain.add_block(vec![vec![bundle]]);
    let cluster = Cluster::start(&chain, &[own_index]).await;
    // With this round trip, no request becomes overdue.
    let mut genesis = cluster.network.genesis.clone();
    genesis.timing = pelham_types::Timing::from_round_trip(2000);
    let network = pelham_types::Network::new(genesis).unwrap().into();
    let setup = crate::create_setup(&chain, &network, own_index, &cluster.nodes[11].store);
    // A routine repair of a recent height would ask spare holders.
    let min_repair_interval = std::time::Duration::from_secs(3600);
    let sync =
        pelham_sync::SyncService::new(pelham_sync::SyncSetup { min_repair_interval, ..setup });
    sync.set_first_signing_round(Some(100));
    tokio::spawn(async move { panic!("{}", sync.run_repair().await) });
    wait_until(|| count_unrepaired(&cluster.nodes[11]) == 0).await;
    let expected =
        network.get_erasure_code(network.get_signed_data_chunk_count()).get_data_chunk_count();
    assert_eq!(cluster.sum_counters(|node| &node.chunk_request_count), expected);
}
