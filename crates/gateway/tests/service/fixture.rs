//! Six listeners in front of one gateway and one store. The test decides when blocks are certified.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use parking_lot::Mutex;
use pelham_client::{Client, ClientOptions};
use pelham_crypto::signature::SigningKey;
use pelham_execution::{
    StoreConfig,
    testing::{TestBundle, TestChain, TestValidator},
};
use pelham_faultfs::MemoryFileSystem;
use pelham_gateway::{BundleSink, Gateway};
use pelham_sync::{SyncService, SyncSetup};
use pelham_tls::{
    Identity,
    stream::{Connection, Listener, MessageReader, MessageWriter, connect},
};
use pelham_types::{
    AccountId, BatchId, Bundle, Digest, EncodedBundle, Height, Network, ValidatorIndex,
    client_protocol::{BlockEntries, ClientRequest, MAX_MESSAGE_BYTES, Refusal, ServerMessage},
    wire,
};
use tokio::time::{sleep, timeout};

/// Generous, because tests share a small machine.
pub const TIMEOUT: Duration = Duration::from_secs(30);
/// The validator whose responses a test may alter. It is also member 0's own.
pub const DISHONEST_VALIDATOR: ValidatorIndex = ValidatorIndex(0);
pub const HONEST_VALIDATOR: ValidatorIndex = ValidatorIndex(1);

type Mutation = Box<dyn Fn(&mut ServerMessage) + Send + Sync>;

pub struct Fixture {
    pub network: Arc<Network>,
    pub gateway: Arc<Gateway>,
    pub sink: Arc<RecordingSink>,
    pub chain: Mutex<TestChain>,
    pub validator: Mutex<TestValidator>,
    /// What [`DISHONEST_VALIDATOR`] answers at once to the next `Submit` or `Await`.
    pub injected_outcomes: Mutex<Vec<BlockEntries>>,
    /// The only peer that serves chunks.
    holder: Mutex<TestValidator>,
    holder_sync: Arc<SyncService>,
    mutation: Mutex<Mutation>,
    /// Whether [`DISHONEST_VALIDATOR`] answers a request for an account's entries with whole blocks.
    pub sends_whole_blocks: Mutex<bool>,
    /// Whether the mutation applies to new connections of every validator but [`HONEST_VALIDATOR`].
    pub mutates_majority: Mutex<bool>,
    /// Whether it applies to member 0's new connections to every validator. The gateway serves them as member 1's.
    pub mutates_all: Mutex<bool>,
}

#[derive(Default)]
pub struct RecordingSink {
    pub bundles: Mutex<Vec<Arc<EncodedBundle>>>,
    /// The answer to every submission. `NotReady` also makes the validator not ready.
    pub refusal: Mutex<Option<Refusal>>,
}

/// A connection that speaks the protocol without the client library.
pub struct RawClient {
    pub reader: MessageReader,
    pub writer: MessageWriter,
}

impl BundleSink for RecordingSink {
    fn check_capacity(&self, _debtor: AccountId, _: u64) -> Result<(), Refusal> {
        self.refusal.lock().clone().map_or(Ok(()), Err)
    }

    fn submit_bundle(&self, bundle: Arc<EncodedBundle>, _: Height, _: u64) -> Result<(), Refusal> {
        self.bundles.lock().push(bundle);
        Ok(())
    }

    fn withdraw_bundle(&self, digest: &Digest) {
        self.bundles.lock().retain(|bundle| bundle.digest != *digest);
    }

    fn get_tick_ms(&self) -> u64 {
        0
    }

    fn is_ready(&self) -> bool {
        *self.refusal.lock() != Some(Refusal::NotReady)
    }
}

impl Fixture {
    pub async fn start() -> Arc<Self> {
        let chain = TestChain::new(6, 1);
        let mut genesis = chain.keys.genesis.clone();
        let client_keys = genesis.members.iter().map(|member| member.client_key.0);
        let rotated_key = SigningKey::from_bytes(&[7; 32]).get_public_key().0;
        let other_keys = [genesis.members[0].validator_key.0, rotated_key];
        let keys: Vec<_> = client_keys.chain(other_keys).collect();
        let get_identity = |index: usize| {
            Identity::new(&chain.keys.validator_keys[index].identity.to_bytes(), chain.network.id.0)
        };
        let mut listeners = Vec::new();
        for (index, member) in genesis.members.iter_mut().enumerate() {
            let identity = get_identity(index);
            let listener = Listener::bind("127.0.0.1:0", &identity, keys.clone());
            let listener = listener.await.unwrap();
            member.service_address = listener.get_local_address().to_string();
            listeners.push(listener);
        }
        let network = Arc::new(Network::new(genesis).unwrap());
        let [(validator, sync), (holder, holder_sync)] =
            [ValidatorIndex(0), HONEST_VALIDATOR].map(|own_index| {
                let (disk, config) = (MemoryFileSystem::new(1), StoreConfig::default());
                let validator =
                    TestValidator::open(disk, network.clone(), own_index, config).unwrap();
                let sync = SyncService::new(SyncSetup {
                    network: network.clone(),
                    own_index,
                    identity: get_identity(own_index.into()),
                    source_ip: None,
                    min_repair_interval: Duration::ZERO,
                    store: validator.store.clone(),
                    response_filter: None,
                });
                (validator, sync)
            });
        let (store, sink) = (validator.store.clone(), Arc::new(RecordingSink::default()));
        let fixture = Arc::new(Self {
            gateway: Gateway::new(network.clone(), ValidatorIndex(0), store, sync, sink.clone()),
            network,
            sink,
            chain: Mutex::new(chain),
            validator: Mutex::new(validator),
            injected_outcomes: Mutex::default(),
            holder: Mutex::new(holder),
            holder_sync,
            sends_whole_blocks: Mutex::default(),
            mutates_majority: Mutex::default(),
            mutates_all: Mutex::default(),
            mutation: Mutex::new(Box::new(|_| {})),
        });
        for (index, listener) in (0..).zip(listeners) {
            tokio::spawn(Arc::clone(&fixture).accept_connections(ValidatorIndex(index), listener));
        }
        fixture
    }

    pub async fn start_with_blocks() -> Arc<Self> {
        let fixture = Self::start().await;
        fixture.start_certifying();
        fixture
    }

    /// Certifies a block with the queued bundles every 20 ms from now on.
    pub fn start_certifying(self: &Arc<Self>) {
        let fixture = Arc::downgrade(self);
        tokio::spawn(async move {
            while let Some(fixture) = Weak::upgrade(&fixture) {
                fixture.certify_queued_bundles();
                sleep(Duration::from_millis(20)).await;
            }
        });
    }

    pub fn certify_queued_bundles(&self) {
        self.certify_block(self.take_queued_bundles());
    }

    pub fn seal_queued_bundles(&self) {
        self.store_batch(self.take_queued_bundles());
    }

    /// Like [`Self::certify_block`] without the certificate. Returns the block's batches.
    pub fn store_batch(&self, bundles: Vec<TestBundle>) -> Vec<BatchId> {
        let mut chain = self.chain.lock();
        chain.add_block(vec![bundles.clone()]);
        let height = chain.get_height();
        let ids = chain.get_block(height).block.batches.clone();
        for (index, validator) in
            [(HONEST_VALIDATOR, &self.holder), (ValidatorIndex(0), &self.validator)]
        {
            let chunks =
                Vec::from_iter(bundles.iter().map(|x| x.chunks.get_validator_chunk(index)));
            validator.lock().store.chunk_caches.cache_chunks(ids[0], &chunks);
            validator.lock().execute_heights(&chain, height..=height, true).unwrap();
        }
        ids
    }

    pub fn take_queued_bundles(&self) -> Vec<TestBundle> {
        let convert_bundle = |encoded: Arc<EncodedBundle>| TestBundle {
            bundle: encoded.bundle.clone(),
            payloads: Vec::new(),
            chunks: encoded.chunks.clone(),
        };
        let queued = std::mem::take(&mut *self.sink.bundles.lock());
        queued.into_iter().map(convert_bundle).collect()
    }

    /// Executes and certifies a block with one batch of validator 0.
    pub fn certify_block(&self, bundles: Vec<TestBundle>) {
        let mut chain = self.chain.lock();
        chain.add_block(if bundles.is_empty() { Vec::new() } else { vec![bundles] });
        self.holder.lock().catch_up(&chain, true).unwrap();
        self.validator.lock().catch_up(&chain, true).unwrap();
    }

    pub fn generate_bundle(&self, debtor: AccountId, transfer_count: usize) -> TestBundle {
        self.chain.lock().generate_bundle(debtor, transfer_count, 40)
    }

    /// Sets the change that [`DISHONEST_VALIDATOR`] makes to every message.
    pub fn set_mutation(&self, mutation: impl Fn(&mut ServerMessage) + Send + Sync + 'static) {
        *self.mutation.lock() = Box::new(mutation);
    }

    pub fn create_client(&self, member: AccountId) -> Client {
        self.create_client_with(
            member,
            ClientOptions { read_timeout: TIMEOUT, ..Default::default() },
        )
    }

    pub fn create_client_with(&self, member: AccountId, options: ClientOptions) -> Client {
        let key = self.chain.lock().keys.client_keys[usize::from(member)].clone();
        Client::new(self.network.clone(), member, key, options).unwrap()
    }

    pub async fn connect_raw(&self, member: AccountId) -> RawClient {
        let seed = self.chain.lock().keys.client_keys[usize::from(member)].to_bytes();
        let validator = &self.network.genesis.members[usize::from(HONEST_VALIDATOR)];
        let identity = Identity::new(&seed, self.network.id.0);
        let connection = connect(&validator.service_address, &identity, &validator.validator_key.0);
        let (reader, writer) = connection.await.unwrap().split(MAX_MESSAGE_BYTES);
        RawClient { reader, writer }
    }

    async fn accept_connections(self: Arc<Self>, index: ValidatorIndex, mut listener: Listener) {
        loop {
            let (member, connection) = listener.accept().await;
            let member = self.find_rotated_member(member).unwrap_or(member);
            let (fixture, member) = (Arc::clone(&self), ValidatorIndex::from_position(member));
            tokio::spawn(async move {
                let is_peer = usize::from(member) == fixture.network.bounds.validator_count;
                if usize::from(member) > fixture.network.bounds.validator_count {
                    return;
                }
                let is_mutated = index == DISHONEST_VALIDATOR
                    || (index != HONEST_VALIDATOR && *fixture.mutates_majority.lock());
                match index {
                    HONEST_VALIDATOR if is_peer => {
                        fixture.holder_sync.serve_connection(ValidatorIndex(0), connection).await;
                    }
                    _ if is_peer => {}
                    _ if member == ValidatorIndex(0) && *fixture.mutates_all.lock() => {
                        fixture.relay_with_mutation(AccountId(1), connection).await
                    }
                    _ if is_mutated => {
                        fixture
                            .relay_with_mutation(
                                AccountId::from_genesis_validator(member),
                                connection,
                            )
                            .await
                    }
                    _ => {
                        fixture
                            .gateway
                            .serve_connection(AccountId::from_genesis_validator(member), connection)
                            .await
                    }
                }
            });
        }
    }

    /// Returns the owner of the listeners' last key, which tests give to any member.
    fn find_rotated_member(&self, key_index: usize) -> Option<usize> {
        let configuration = self.validator.lock().store.get_configuration();
        let (owner, _) =
            configuration.find_key(&SigningKey::from_bytes(&[7; 32]).get_public_key())?;
        (key_index > self.network.bounds.validator_count).then_some(owner.into())
    }

    fn take_injected_outcomes(&self, request: &[u8]) -> Vec<Vec<u8>> {
        let (request_id, request): (u64, ClientRequest) = wire::decode_message(request).unwrap();
        if !matches!(request, ClientRequest::Submit { .. } | ClientRequest::Await { .. }) {
            return Vec::new();
        }
        let encode_outcomes =
            |x| wire::encode_message(&(request_id, ServerMessage::Outcomes(Box::new(x))));
        self.injected_outcomes.lock().drain(..).map(encode_outcomes).collect()
    }

    fn rewrite_request(&self, bytes: &[u8]) -> Vec<u8> {
        match wire::decode_message::<(u64, _)>(bytes).unwrap() {
            (id, ClientRequest::AccountEntries { from, min_height, .. })
                if *self.sends_whole_blocks.lock() =>
            {
                wire::encode_message(&(
                    id,
                    ClientRequest::Entries { from, block_count: u16::MAX, min_height },
                ))
            }
            _ => bytes.to_vec(),
        }
    }

    async fn relay_with_mutation(&self, member: AccountId, connection: Connection) {
        let (mut reader, mut writer) = connection.split(MAX_MESSAGE_BYTES);
        let mut upstream = self.connect_raw(member).await;
        loop {
            let result = tokio::select! {
                request = reader.read_message() => {
                    let Ok(Some(bytes)) = request else { return };
                    for message in self.take_injected_outcomes(&bytes) {
                        writer.write_message(&message).await.unwrap();
                    }
                    upstream.writer.write_message(&self.rewrite_request(&bytes)).await
                }
                Ok(Some(bytes)) = upstream.reader.read_message() => {
                    let mut response: (u64, ServerMessage) = wire::decode_message(&bytes).unwrap();
                    self.mutation.lock()(&mut response.1);
                    writer.write_message(&wire::encode_message(&response)).await
                }
            };
            if result.is_err() {
                return;
            }
        }
    }
}

impl RawClient {
    pub async fn send_request(&mut self, request: ClientRequest) {
        self.writer.write_message(&wire::encode_message(&(7u64, request))).await.unwrap();
    }

    pub async fn read_message(&mut self) -> ServerMessage {
        let bytes = timeout(TIMEOUT, self.reader.read_message()).await.unwrap().unwrap().unwrap();
        let (request_id, message): (u64, _) = wire::decode_message(&bytes).unwrap();
        assert_eq!(request_id, 7);
        message
    }

    pub async fn exchange_request(&mut self, request: ClientRequest) -> ServerMessage {
        self.send_request(request).await;
        self.read_message().await
    }
}

/// Returns a member's `bundle` in the format of release 0.6.0.
pub fn convert_to_legacy(fixture: &Fixture, mut bundle: Bundle) -> Bundle {
    bundle.submitted_at_ms = None;
    bundle.instructions.iter_mut().for_each(|instruction| *instruction = instruction.to_legacy());
    let key = &fixture.chain.lock().keys.client_keys[usize::from(bundle.debtor)];
    Bundle { signature: key.sign(&bundle.compute_digest(&fixture.network.id)), ..bundle }
}

/// Polls until `condition` holds, and panics after [`TIMEOUT`].
pub async fn wait_until(condition: impl Fn() -> bool) {
    let poll = async {
        while !condition() {
            sleep(Duration::from_millis(2)).await;
        }
    };
    timeout(TIMEOUT, poll).await.unwrap();
}
