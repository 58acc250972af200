//! Validators with stores in memory that exchange peer requests over loopback.

#![allow(clippy::unwrap_used, reason = "test helpers")]

mod certificates;
mod payloads;
mod repair;
mod requests;
mod slow_links;

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
    time::Duration,
};

use parking_lot::Mutex;
use pelham_crypto::erasure::Coding;
use pelham_execution::{
    Store, StoreConfig,
    testing::{TestChain, TestValidator},
};
use pelham_faultfs::MemoryFileSystem;
use pelham_sync::{PayloadError, PayloadLocation, SyncService, SyncSetup};
use pelham_tls::{Identity, stream::Listener};
use pelham_types::{
    AccountId, EncodedBundle, Height, Network, ValidatorIndex,
    client_protocol::PayloadResult,
    peer_protocol::{PeerRequest, PeerResponse},
    wire,
};
use tokio::task::JoinSet;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Behavior {
    Honest,
    Silent,
    /// Answers only `PeerRequest::Chunks`.
    ChunksOnly,
    /// Answers that it has nothing.
    Deleted,
    /// Inverts each chunk and slice.
    Corrupt,
    /// Inverts the slice of one bundle, and sends no chunk that would prove it.
    CorruptSlice {
        bundle_index: u16,
    },
}

struct Node {
    sync: Arc<SyncService>,
    store: Arc<Store>,
    behavior: Arc<Mutex<Behavior>>,
    request_count: Arc<AtomicUsize>,
    chunk_request_count: Arc<AtomicUsize>,
    sent_bytes: Arc<AtomicUsize>,
    /// One task for each accepted connection.
    connections: Arc<Mutex<JoinSet<()>>>,
}

struct Cluster {
    nodes: Vec<Node>,
    network: Arc<Network>,
}

impl Cluster {
    /// Starts validators that have executed `chain`, with chunks unless in `chunkless_indexes`.
    async fn start(chain: &TestChain, chunkless_indexes: &[ValidatorIndex]) -> Self {
        let mut genesis = chain.keys.genesis.clone();
        let allowed_keys: Vec<_> = genesis.members.iter().map(|x| x.validator_key.0).collect();
        let mut listeners = Vec::new();
        for (index, member) in (0..).zip(&mut genesis.members) {
            let identity = create_identity(chain, ValidatorIndex(index));
            let listener = Listener::bind("127.0.0.1:0", &identity, allowed_keys.clone());
            let listener = listener.await.unwrap();
            member.service_address = listener.get_local_address().to_string();
            listeners.push(listener);
        }
        let network = Arc::new(Network::new(genesis).unwrap());
        let certificate = chain.certify_height(chain.get_height());
        let start_node = |(index, listener)| {
            let (disk, config) = (MemoryFileSystem::new(1), StoreConfig::with_small_limits());
            let mut validator = TestValidator::open(disk, network.clone(), index, config).unwrap();
            let has_chunks = !chunkless_indexes.contains(&index);
            validator.execute_heights(chain, 1..=chain.get_height(), has_chunks).unwrap();
            validator.run_task(certificate.clone()).unwrap();
            Node::start(create_setup(chain, &network, index, &validator.store), listener)
        };
        Self { nodes: ValidatorIndex::enumerate(listeners).map(start_node).collect(), network }
    }

    fn set_behavior(&self, indexes: impl IntoIterator<Item = usize>, behavior: Behavior) {
        indexes.into_iter().for_each(|index| *self.nodes[index].behavior.lock() = behavior);
    }

    fn sum_counters(&self, get_counter: impl Fn(&Node) -> &AtomicUsize) -> usize {
        self.nodes.iter().map(|node| get_counter(node).load(SeqCst)).sum()
    }
}

impl Node {
    fn start(mut setup: SyncSetup, mut listener: Listener) -> Self {
        let behavior = Arc::new(Mutex::new(Behavior::Honest));
        let counters: [Arc<AtomicUsize>; 3] = Default::default();
        let [request_count, chunk_request_count, sent_bytes] = counters.clone();
        let shared_behavior = behavior.clone();
        setup.response_filter = Some(Arc::new(move |_, request, response| {
            let [request_count, chunk_request_count, sent_bytes] = &counters;
            request_count.fetch_add(1, SeqCst);
            chunk_request_count.fetch_add(matches!(request, PeerRequest::Chunks(_)).into(), SeqCst);
            sent_bytes.fetch_add(wire::to_bytes(&response).len(), SeqCst);
            apply_behavior(*shared_behavior.lock(), request, response)
        }));
        let (store, sync) = (setup.store.clone(), SyncService::new(setup));
        let connections = Arc::new(Mutex::new(JoinSet::new()));
        let (server, tasks) = (sync.clone(), connections.clone());
        tokio::spawn(async move {
            loop {
                let (server, (peer, connection)) = (server.clone(), listener.accept().await);
                let task = async move {
                    server.serve_connection(ValidatorIndex::from_position(peer), connection).await
                };
                tasks.lock().spawn(task);
            }
        });
        Self { sync, store, behavior, request_count, chunk_request_count, sent_bytes, connections }
    }

    async fn read_block_payloads(
        &self,
        chain: &TestChain,
        height: Height,
    ) -> Result<Vec<PayloadResult>, PayloadError> {
        self.read_payloads(height, 0..chain.get_block(height).header.entry_count).await
    }

    async fn read_payloads(
        &self,
        height: Height,
        positions: impl IntoIterator<Item = u32>,
    ) -> Result<Vec<PayloadResult>, PayloadError> {
        let block = self.store.get_block(height).unwrap().unwrap();
        let locate = |position| PayloadLocation::new(&block, position).unwrap();
        self.sync.read_payloads(&Vec::from_iter(positions.into_iter().map(locate))).await
    }

    async fn check_block_payloads(&self, chain: &TestChain, height: Height) {
        let payloads = self.read_block_payloads(chain, height).await.unwrap();
        let entries = &chain.get_block(height).entries;
        assert_eq!(payloads.len(), entries.len());
        for (payload, entry) in payloads.iter().zip(entries) {
            let PayloadResult::Available(bytes) = payload else { panic!("{payload:?}") };
            assert!(entry.instruction.matches_payload(bytes));
        }
    }
}

fn create_identity(chain: &TestChain, index: ValidatorIndex) -> Identity {
    let key = &chain.keys.validator_keys[usize::from(index)].identity;
    Identity::new(&key.to_bytes(), chain.network.id.0)
}

fn create_setup(
    chain: &TestChain,
    network: &Arc<Network>,
    own_index: ValidatorIndex,
    store: &Arc<Store>,
) -> SyncSetup {
    let (network, store) = (network.clone(), store.clone());
    let identity = create_identity(chain, own_index);
    SyncSetup {
        network,
        own_index,
        identity,
        source_ip: None,
        min_repair_interval: Duration::ZERO,
        store,
        response_filter: None,
    }
}

fn apply_behavior(
    behavior: Behavior,
    request: &PeerRequest,
    mut response: PeerResponse,
) -> Option<PeerResponse> {
    let corrupt_bytes = |bytes: &mut bytes::Bytes| {
        *bytes = bytes.iter().map(|byte| !byte).collect();
    };
    match (behavior, &mut response) {
        (Behavior::ChunksOnly, PeerResponse::Chunks(_)) => {}
        (Behavior::Silent | Behavior::ChunksOnly, _) => return None,
        (Behavior::Deleted, _) => return Some(PeerResponse::Unavailable),
        (Behavior::Corrupt, PeerResponse::Chunks(chunks)) => {
            chunks.iter_mut().flatten().for_each(|chunk| corrupt_bytes(&mut chunk.data));
        }
        (Behavior::Corrupt, PeerResponse::Slices(slices)) => {
            slices.iter_mut().flatten().for_each(corrupt_bytes);
        }
        (Behavior::CorruptSlice { bundle_index }, PeerResponse::Slices(slices)) => {
            let PeerRequest::Slices(queries) = request else { unreachable!() };
            let pairs = queries.iter().zip(slices);
            let selected = pairs.filter(|(query, _)| query.address.bundle_index == bundle_index);
            selected.filter_map(|(_, slice)| slice.as_mut()).for_each(corrupt_bytes);
        }
        (Behavior::CorruptSlice { .. }, _) => return Some(PeerResponse::Unavailable),
        _ => {}
    }
    Some(response)
}

/// Adds a block whose bundles have the chunks of releases 0.1.0 and 0.2.0.
fn add_contiguous_block(chain: &mut TestChain) {
    let codings = [(0, Coding::Contiguous), (1, Coding::Contiguous), (2, Coding::Interleaved)];
    let bundles = codings.map(|(debtor, coding)| {
        let mut signed = chain.generate_bundle(AccountId(debtor), 5, 2001);
        signed.chunks = chain.network.get_erasure_code(None).encode_as(coding, &signed.payloads);
        signed.bundle.data_chunk_count = None;
        signed.bundle.chunk_root = signed.chunks.get_root();
        let digest = signed.bundle.compute_digest(&chain.network.id);
        signed.bundle.signature = chain.keys.client_keys[usize::from(debtor)].sign(&digest);
        let result = EncodedBundle::new(&chain.network, signed.bundle.clone(), &signed.payloads);
        assert_eq!(result.err(), Some(pelham_types::BundleError::WrongErasureCode));
        signed
    });
    chain.add_block(vec![bundles.into()]);
}

/// Returns a chain whose blocks each have two batches of two bundles of 2 KiB payloads.
fn build_chain(validator_count: usize, block_count: usize) -> TestChain {
    let mut chain = TestChain::new(validator_count, 1);
    for _ in 0..block_count {
        let batches =
            [0, 1].map(|_| [0, 1].map(|x| chain.generate_bundle(AccountId(x), 5, 2048)).into());
        chain.add_block(batches.into());
    }
    chain
}

async fn wait_until(condition: impl Fn() -> bool) {
    let poll_condition = async {
        while !condition() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), poll_condition).await.unwrap();
}
