//! Requests and chunk repair over a slow downlink, and beside peers that trickle.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};

use futures_util::future::join_all;
use parking_lot::Mutex;
use pelham_execution::testing::TestChain;
use pelham_sync::{ConnectionPool, SyncService};
use pelham_types::{
    AccountId, Network, ValidatorIndex,
    peer_protocol::{BundleAddress, PeerRequest},
    wire,
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, copy},
    net::{TcpListener, TcpStream},
    time::{Instant, sleep_until},
};

use crate::{
    Behavior, Cluster, build_chain, create_identity, create_setup, repair::count_unrepaired,
    wait_until,
};

const OWN_INDEX: ValidatorIndex = ValidatorIndex(0);
const BUNDLE_BYTES: usize = 100 * 2048;

/// A downlink that its connections share equally.
struct Link {
    bytes_per_second: usize,
    free_at: Mutex<Instant>,
}

impl Link {
    fn new(bytes_per_second: usize) -> Arc<Self> {
        Arc::new(Self { bytes_per_second, free_at: Mutex::new(Instant::now()) })
    }

    async fn forward_connection(self: Arc<Self>, mut client: TcpStream, address: String) {
        let mut server = TcpStream::connect(address).await.unwrap();
        let ((mut requests, mut client), (mut responses, mut server)) =
            (client.split(), server.split());
        let forward_responses = async {
            let mut buffer = [0; 1000];
            while let Ok(length @ 1..) = responses.read(&mut buffer).await {
                let duration = Duration::from_secs(length as u64) / self.bytes_per_second as u32;
                let sent_at = {
                    let mut free_at = self.free_at.lock();
                    *free_at = Instant::now().max(*free_at) + duration;
                    *free_at
                };
                sleep_until(sent_at).await;
                client.write_all(&buffer[..length]).await.ok();
            }
        };
        tokio::select! {
            _ = copy(&mut requests, &mut server) => {}
            () = forward_responses => {}
        }
    }
}

/// Returns one block with one bundle, validators of which only [`OWN_INDEX`] lacks its chunk, and
/// a network whose addresses are behind `link`.
async fn start_remote_cluster(link: Arc<Link>) -> (TestChain, Cluster, Arc<Network>) {
    let mut chain = build_chain(6, 0);
    let bundle = chain.generate_bundle(AccountId(0), 100, BUNDLE_BYTES / 100);
    chain.add_block(vec![vec![bundle]]);
    let cluster = Cluster::start(&chain, &[OWN_INDEX]).await;
    let mut genesis = cluster.network.genesis.clone();
    for member in &mut genesis.members {
        let (proxy, link) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), link.clone());
        let proxy_address = proxy.local_addr().unwrap().to_string();
        let address = std::mem::replace(&mut member.service_address, proxy_address);
        tokio::spawn(async move {
            while let Ok((client, _)) = proxy.accept().await {
                tokio::spawn(link.clone().forward_connection(client, address.clone()));
            }
        });
    }
    (chain, cluster, Arc::new(Network::new(genesis).unwrap()))
}

/// The bundle alone takes 8 s, which exceeds the timeouts of a request and of a collection.
async fn check_slow_repair(holder_count: usize) {
    let (chain, cluster, network) = start_remote_cluster(Link::new(BUNDLE_BYTES / 8)).await;
    cluster.set_behavior(1 + holder_count..6, Behavior::Deleted);
    let sync = SyncService::new(create_setup(&chain, &network, OWN_INDEX, &cluster.nodes[0].store));
    sync.set_first_signing_round(Some(100));
    tokio::spawn(async move { panic!("{}", sync.run_repair().await) });
    wait_until(|| count_unrepaired(&cluster.nodes[0]) == 0).await;
}

#[tokio::test]
async fn chunk_repair_finishes_on_a_saturated_link() {
    check_slow_repair(5).await;
}

#[tokio::test]
async fn chunk_repair_finishes_with_too_few_holders_to_detect_saturation() {
    check_slow_repair(2).await;
}

/// Only one request to each peer has the long timeout.
#[tokio::test]
async fn saturated_link_extends_the_timeouts_of_pooled_requests() {
    let (chain, cluster, network) = start_remote_cluster(Link::new(BUNDLE_BYTES)).await;
    let batch = chain.get_block(1).block.batches[0];
    let request = PeerRequest::Chunks(vec![BundleAddress { height: 1, batch, bundle_index: 0 }]);
    let pool = ConnectionPool::new(network, create_identity(&chain, OWN_INDEX), None);
    let check_request = async |index: usize| {
        let (peer, is_extended) = (ValidatorIndex::from_position(index), AtomicBool::new(false));
        let expected = cluster.nodes[index].store.handle_peer_request(&request);
        assert!(wire::to_bytes(&expected).len() >= BUNDLE_BYTES / 2);
        let response = pool
            .send_extensible_request(peer, &request, |_, x| _ = is_extended.fetch_or(x, SeqCst));
        assert!(response.await == expected, "the response of peer {index} was discarded");
        assert!(is_extended.load(SeqCst));
    };
    join_all((1..6).chain(1..6).map(check_request)).await;
}

#[tokio::test]
async fn other_connections_of_a_peer_do_not_extend_a_request_that_it_withholds() {
    let (chain, cluster, network) = start_remote_cluster(Link::new(BUNDLE_BYTES)).await;
    cluster.set_behavior([1], Behavior::ChunksOnly);
    let batch = chain.get_block(1).block.batches[0];
    let request = PeerRequest::Chunks(vec![BundleAddress { height: 1, batch, bundle_index: 0 }]);
    let pool = ConnectionPool::new(network, create_identity(&chain, OWN_INDEX), None);
    let withheld_request = async {
        let extend_timeout = |_, _| panic!("the timeout of the withheld request was extended");
        pool.send_extensible_request(ValidatorIndex(1), &PeerRequest::SnapshotHead, extend_timeout)
            .await;
        std::future::pending().await
    };
    let are_extended: [AtomicBool; 6] = Default::default();
    let send_request = |index: usize| {
        let (peer, is_extended) = (ValidatorIndex::from_position(index), &are_extended[index]);
        pool.send_extensible_request(peer, &request, move |_, x| {
            _ = is_extended.fetch_or(x, SeqCst)
        })
    };
    tokio::select! {
        biased;
        () = withheld_request => {}
        _ = join_all((1..6).chain(1..6).map(send_request)) => {}
    }
    assert!(are_extended[1].load(SeqCst), "no connection of peer 1 was extended");
}

/// The trickling peers are f + k, and their responses take 100 s or more.
#[tokio::test]
async fn trickling_peers_extend_no_timeout_of_pooled_requests() {
    let (chain, _cluster, network) = start_remote_cluster(Link::new(BUNDLE_BYTES / 50)).await;
    let batch = chain.get_block(1).block.batches[0];
    let request = PeerRequest::Chunks(vec![BundleAddress { height: 1, batch, bundle_index: 0 }]);
    let pool = ConnectionPool::new(network, create_identity(&chain, OWN_INDEX), None);
    let send_request = |index| {
        let extend_timeout =
            move |_, is_extended: bool| assert!(!is_extended, "peer {index} extended its timeout");
        Box::pin(pool.send_extensible_request(ValidatorIndex(index), &request, extend_timeout))
    };
    let (_, position, _) = futures_util::future::select_all([1, 2, 1, 2].map(send_request)).await;
    assert!(position >= 2, "a request with the long timeout ended first");
}
