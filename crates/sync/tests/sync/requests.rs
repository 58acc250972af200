//! The request client and server.

use std::{
    sync::{Arc, atomic::Ordering::SeqCst},
    time::Duration,
};

use pelham_sync::{ConnectionPool, PayloadLocation, SyncService};
use pelham_tls::stream::{Listener, connect};
use pelham_types::{
    AccountId, Network, ValidatorIndex,
    client_protocol::PayloadResult,
    peer_protocol::{BundleAddress, PeerRequest, PeerResponse, SliceQuery},
    wire,
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{
        TcpListener, TcpStream,
        tcp::{OwnedReadHalf, OwnedWriteHalf},
    },
    task::JoinSet,
};

use crate::{Behavior, Cluster, build_chain, create_identity, create_setup, wait_until};

async fn can_fetch_certificate(sync: &SyncService, peer: u16) -> bool {
    let response = sync.send_request(ValidatorIndex(peer), PeerRequest::Certificate(1)).await;
    matches!(response, PeerResponse::Certificate(_))
}

#[tokio::test]
async fn one_connection_is_reused_and_replaced_when_the_peer_closes_it() {
    let cluster = Cluster::start(&build_chain(6, 1), &[]).await;
    for _ in 0..2 {
        for _ in 0..3 {
            assert!(can_fetch_certificate(&cluster.nodes[0].sync, 1).await);
        }
        let mut connections = std::mem::take(&mut *cluster.nodes[1].connections.lock());
        assert_eq!(connections.len(), 1);
        connections.shutdown().await;
    }
    assert!(!can_fetch_certificate(&cluster.nodes[0].sync, 6).await);
}

#[tokio::test]
async fn only_a_snapshot_head_may_exceed_the_size_of_other_responses() {
    let chain = build_chain(6, 1);
    let cluster = Cluster::start(&chain, &[]).await;
    let (mut genesis, peer) = (cluster.network.genesis.clone(), ValidatorIndex(1));
    let (identity, keys) =
        (create_identity(&chain, peer), vec![genesis.members[0].validator_key.0]);
    let mut listener = Listener::bind("127.0.0.1:0", &identity, keys).await.unwrap();
    genesis.members[1].service_address = listener.get_local_address().to_string();
    let head = PeerResponse::SnapshotHead(Some(vec![0; 12 << 20].into()));
    let response = wire::encode_peer_message(0, &head);
    tokio::spawn(async move {
        let (mut reader, mut writer) = listener.accept().await.1.split(usize::MAX);
        while let Ok(Some(_)) = reader.read_message().await {
            writer.write_message(&response).await.ok();
        }
    });
    let network = Arc::new(Network::new(genesis).unwrap());
    let pool = ConnectionPool::new(network, create_identity(&chain, ValidatorIndex(0)), None);
    assert!(pool.send_request(peer, &PeerRequest::SnapshotHead).await == head);
    assert!(
        pool.send_request(peer, &PeerRequest::Certificate(1)).await == PeerResponse::Unavailable
    );
}

#[tokio::test]
async fn stalled_requests_time_out_and_never_block_a_new_one() {
    let cluster = Cluster::start(&build_chain(6, 1), &[]).await;
    cluster.set_behavior([1], Behavior::Silent);
    let mut stalled = JoinSet::new();
    for request_count in 1..=32 {
        let sync = cluster.nodes[0].sync.clone();
        stalled.spawn(async move { can_fetch_certificate(&sync, 1).await });
        wait_until(|| cluster.nodes[1].request_count.load(SeqCst) == request_count).await;
    }
    cluster.set_behavior([1], Behavior::Honest);
    assert!(can_fetch_certificate(&cluster.nodes[0].sync, 1).await);
    assert_eq!(stalled.join_all().await, [false; 32]);
}

#[tokio::test]
async fn a_stalled_connection_attempt_is_overtaken_by_another() {
    let chain = build_chain(6, 1);
    let cluster = Cluster::start(&chain, &[]).await;
    let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut genesis = cluster.network.genesis.clone();
    let proxy_address = proxy.local_addr().unwrap().to_string();
    let address = std::mem::replace(&mut genesis.members[1].service_address, proxy_address);
    tokio::spawn(async move {
        let _stalled_stream = proxy.accept().await.unwrap();
        let (mut inbound, _) = proxy.accept().await.unwrap();
        let mut outbound = TcpStream::connect(address).await.unwrap();
        tokio::io::copy_bidirectional(&mut inbound, &mut outbound).await
    });
    let network = Arc::new(Network::new(genesis).unwrap());
    let sync = SyncService::new(create_setup(
        &chain,
        &network,
        ValidatorIndex(0),
        &cluster.nodes[0].store,
    ));
    assert!(can_fetch_certificate(&sync, 1).await);
}

#[tokio::test]
async fn a_malformed_or_oversized_request_closes_only_its_connection() {
    let chain = build_chain(6, 1);
    let cluster = Cluster::start(&chain, &[]).await;
    let (member, identity) =
        (&cluster.network.genesis.members[1], create_identity(&chain, ValidatorIndex(0)));
    let old_version = wire::encode_message(&PeerRequest::Certificate(1));
    let truncated = wire::encode_peer_message(0, &(3u8, u32::MAX));
    for message in [vec![], old_version, truncated, vec![2; 50_000]] {
        let connection = connect(&member.service_address, &identity, &member.validator_key.0);
        let (mut reader, mut writer) = connection.await.unwrap().split(1024);
        let _may_be_closed = writer.write_message(&message).await;
        assert!(!matches!(reader.read_message().await, Ok(Some(_))));
    }
    assert!(can_fetch_certificate(&cluster.nodes[0].sync, 1).await);
}

#[tokio::test]
async fn only_the_requested_ranges_of_a_chunk_are_served() {
    let chain = build_chain(6, 1);
    let cluster = Cluster::start(&chain, &[]).await;
    let (batch, bundles) = &chain.get_block(1).batches[0];
    let chunk = bundles[1].chunks.get_chunk(0).data;
    let request_slice = async |bundle_index, ranges: &[(u32, u32)]| {
        let address = BundleAddress { height: 1, batch: batch.id, bundle_index };
        let ranges = ranges.iter().map(|&(start, end)| start..end).collect();
        let request = PeerRequest::Slices(vec![SliceQuery { address, ranges }]);
        cluster.nodes[1].sync.send_request(ValidatorIndex(0), request).await
    };
    let expected = Some([&chunk[2..6], &chunk[10..12]].concat().into());
    assert_eq!(request_slice(1, &[(2, 6), (10, 12)]).await, PeerResponse::Slices(vec![expected]));
    for (bundle_index, range) in [(2, (0, 2)), (1, (6, 2)), (1, (0, chunk.len() as u32 + 1))] {
        assert_eq!(request_slice(bundle_index, &[range]).await, PeerResponse::Slices(vec![None]));
    }
    assert_eq!(request_slice(1, &[(0, u32::MAX)]).await, PeerResponse::Unavailable);
}

#[tokio::test]
async fn flooding_peers_are_refused_while_another_peer_is_served() {
    let mut chain = build_chain(24, 0);
    let bundle = chain.generate_bundle(AccountId(0), 256, 0);
    chain.add_block(vec![vec![bundle]]);
    let cluster = Cluster::start(&chain, &[]).await;
    let ids = vec![chain.get_block(1).block.batches[0]; 256];
    let request = PeerRequest::Batches { height: Some(1), ids };
    let mut flooders = JoinSet::new();
    for node in &cluster.nodes[2..10] {
        let (sync, request) = (node.sync.clone(), request.clone());
        flooders.spawn(async move {
            for response_count in 0..20 {
                if sync.send_request(ValidatorIndex(0), request.clone()).await
                    == PeerResponse::Unavailable
                {
                    return response_count;
                }
            }
            panic!("20 responses of 2 MB were not rate-limited");
        });
    }
    while let Some(response_count) = flooders.join_next().await {
        assert!(response_count.unwrap() > 0);
        assert!(can_fetch_certificate(&cluster.nodes[1].sync, 0).await);
    }
}

/// Charged as 400 reads of the log, each request would exceed the peer's budget.
#[tokio::test]
async fn old_slices_in_the_cache_cost_no_reads_of_the_log() {
    let mut chain = build_chain(6, 1);
    (0..3 * pelham_sync::LIVE_HEIGHT_COUNT).for_each(|_| chain.add_block(Vec::new()));
    let cluster = Cluster::start(&chain, &[]).await;
    let build_query = |index: usize| {
        let batch = chain.get_block(1).block.batches[index % 2];
        // The small cache holds one batch, and the absence of the other at height 2.
        let address = BundleAddress { height: 1 + index as u64 % 2, batch, bundle_index: 0 };
        SliceQuery { address, ranges: std::iter::once(0..2).collect() }
    };
    let request = PeerRequest::Slices((0..400).map(build_query).collect());
    for request_index in 0..3 {
        let response = cluster.nodes[1].sync.send_request(ValidatorIndex(0), request.clone()).await;
        assert!(matches!(response, PeerResponse::Slices(_)), "request {request_index}");
    }
}

/// The handshake and the first request together take longer than the request timeout.
#[tokio::test]
async fn payloads_are_read_over_links_far_slower_than_the_genesis_states() {
    let chain = build_chain(6, 1);
    let cluster = Cluster::start(&chain, &[1, 2, 3, 4].map(ValidatorIndex)).await;
    let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut genesis = cluster.network.genesis.clone();
    let proxy_address = proxy.local_addr().unwrap().to_string();
    let address = std::mem::replace(&mut genesis.members[5].service_address, proxy_address);
    tokio::spawn(async move {
        while let Ok((inbound, _)) = proxy.accept().await {
            let (client_reader, client_writer) = inbound.into_split();
            let (reader, writer) = TcpStream::connect(&address).await.unwrap().into_split();
            tokio::spawn(copy_with_delay(client_reader, writer));
            tokio::spawn(copy_with_delay(reader, client_writer));
        }
    });
    let (network, store) = (Arc::new(Network::new(genesis).unwrap()), &cluster.nodes[0].store);
    let sync = SyncService::new(create_setup(&chain, &network, ValidatorIndex(0), store));
    let location = PayloadLocation::new(&store.get_block(1).unwrap().unwrap(), 0).unwrap();
    let expected = chain.get_block(1).batches[0].1[0].payloads[..2048].to_vec();
    let results = sync.read_payloads(&[location]).await.unwrap();
    assert_eq!(results, [PayloadResult::Available(expected.into())]);
}

async fn copy_with_delay(mut reader: OwnedReadHalf, mut writer: OwnedWriteHalf) -> Option<()> {
    let mut buffer = vec![0; 1 << 16];
    loop {
        let length = reader.read(&mut buffer).await.ok().filter(|&length| length > 0)?;
        tokio::time::sleep(Duration::from_millis(450)).await;
        writer.write_all(&buffer[..length]).await.ok()?;
    }
}

/// The response takes over 10 s. Chunk repair uses the same connection timeout.
#[tokio::test]
async fn a_response_that_progresses_outlasts_the_request_timeout() {
    let mut chain = build_chain(6, 0);
    let bundle = chain.generate_bundle(AccountId(0), 100, 2048);
    chain.add_block(vec![vec![bundle]]);
    let cluster = Cluster::start(&chain, &[]).await;
    let batch = chain.get_block(1).block.batches[0];
    let request = PeerRequest::Chunks(vec![BundleAddress { height: 1, batch, bundle_index: 0 }]);
    let expected = cluster.nodes[5].store.handle_peer_request(&request);
    assert!(wire::to_bytes(&expected).len() > 50_000);
    let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut genesis = cluster.network.genesis.clone();
    let proxy_address = proxy.local_addr().unwrap().to_string();
    let address = std::mem::replace(&mut genesis.members[5].service_address, proxy_address);
    tokio::spawn(async move {
        while let Ok((inbound, _)) = proxy.accept().await {
            let (client_reader, client_writer) = inbound.into_split();
            let (reader, writer) = TcpStream::connect(&address).await.unwrap().into_split();
            tokio::spawn(copy_with_rate_limit(client_reader, writer));
            tokio::spawn(copy_with_rate_limit(reader, client_writer));
        }
    });
    let (network, store) = (Arc::new(Network::new(genesis).unwrap()), &cluster.nodes[0].store);
    let sync = SyncService::new(create_setup(&chain, &network, ValidatorIndex(0), store));
    let response = sync.send_request(ValidatorIndex(5), request).await;
    assert!(response == expected, "a response that was still arriving was discarded");
}

/// Copies at most 5,000 bytes per second.
async fn copy_with_rate_limit(mut reader: OwnedReadHalf, mut writer: OwnedWriteHalf) -> Option<()> {
    let mut buffer = [0; 500];
    loop {
        let length = reader.read(&mut buffer).await.ok().filter(|&length| length > 0)?;
        writer.write_all(&buffer[..length]).await.ok()?;
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

/// The responses exceed the sockets' buffers, so the server's write waits for the reader.
#[tokio::test]
async fn a_write_outlasts_the_request_timeout() {
    const REQUEST_COUNT: u64 = 16;
    let mut chain = build_chain(6, 0);
    let bundle = chain.generate_bundle(AccountId(0), 256, 0);
    chain.add_block(vec![vec![bundle]]);
    let cluster = Cluster::start(&chain, &[]).await;
    let ids = vec![chain.get_block(1).block.batches[0]; 256];
    let request = PeerRequest::Batches { height: Some(1), ids };
    let (member, identity) =
        (&cluster.network.genesis.members[1], create_identity(&chain, ValidatorIndex(0)));
    let connection = connect(&member.service_address, &identity, &member.validator_key.0);
    let (mut reader, mut writer) = connection.await.unwrap().split(usize::MAX);
    for id in 0..REQUEST_COUNT {
        writer.write_message(&wire::encode_peer_message(id, &request)).await.unwrap();
        tokio::time::sleep(Duration::from_millis(350)).await;
    }
    for id in 0..REQUEST_COUNT {
        assert!(matches!(reader.read_message().await, Ok(Some(_))), "response {id} was discarded");
    }
}

#[tokio::test]
async fn connections_over_long_links_open_without_a_request_and_again_after_a_failure() {
    let mut chain = crate::build_chain(6, 1);
    chain.keys.genesis.timing.round_trip_ms = 30;
    let cluster = Cluster::start(&chain, &[]).await;
    let peers = &cluster.nodes[1..];
    cluster.nodes[0].sync.keep_connections_open();
    for _ in 0..2 {
        peers.iter().for_each(|node| *node.connections.lock() = Default::default());
        crate::wait_until(|| peers.iter().all(|node| node.connections.lock().len() == 1)).await;
    }
    assert_eq!(cluster.sum_counters(|node| &node.request_count), 0);

    let response =
        cluster.nodes[0].sync.send_request(ValidatorIndex(1), PeerRequest::Certificate(1));
    assert!(matches!(response.await, PeerResponse::Certificate(_)));
    assert_eq!(peers[0].connections.lock().len(), 1, "the request opened another connection");
}
