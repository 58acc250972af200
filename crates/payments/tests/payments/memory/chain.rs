//! Blocks, entries, payloads and the members' key files.

use std::{
    collections::HashMap,
    convert::Infallible,
    mem::take,
    sync::{Arc, LazyLock},
    time::Duration,
};

use pelham_client::{
    CertifiedEntry, Cursor, FingerprintKeys, PayloadResult, Transfer, TransferContent,
};
use pelham_crypto::{
    ring::Tag,
    signature::{Signature, SigningKey},
};
use pelham_ledger::{Execution, IdClaim, Ledger, MemoryIndex, TransferIndex};
use pelham_types::{
    AccountId, Authority, Batch, BatchName, BlockVersion, Bundle, ClockReading, Configuration,
    CurrencyCode, Digest, Entry, EntryRange, FaultBounds, FullBlock, Header, HeaderProof, Height,
    IdElement, IdElements, Instruction, Network, OPERATOR, Operation, RULE_VERSION_5, RuleVersion,
    TransferId, ValidatorIndex, development::DevelopmentNetwork,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::Instant;

use super::PlantedBug;
use crate::requests::EUR;

pub const MEMBER_COUNT: usize = 4;
/// 2026-01-01, the ledger time at the start.
pub const START_TIME_MS: u64 = 1_767_225_600_000;
/// The default lifetime of a bundle. Late copies can exceed it.
const BUNDLE_LIFETIME_MS: u64 = 2000;

/// A network without registrations, and its members' first keys.
static GENESIS: LazyLock<(Network, Vec<SigningKey>)> =
    LazyLock::new(|| generate_network(RULE_VERSION_5));
static VERSION_4_GENESIS: LazyLock<(Network, Vec<SigningKey>)> =
    LazyLock::new(|| generate_network(4));

fn generate_network(rule_version: RuleVersion) -> (Network, Vec<SigningKey>) {
    let bounds = FaultBounds::from_validator_count(MEMBER_COUNT).unwrap();
    let mut development = DevelopmentNetwork::generate(bounds, &mut ChaCha8Rng::seed_from_u64(0));
    development.genesis.id_element = None;
    development.genesis.set_rule_version(rule_version);
    (Network::new(development.genesis).unwrap(), development.client_keys)
}

#[derive(Clone, Copy, Debug)]
pub struct Options {
    pub seed: u64,
    /// `unique_transaction_id` of every member.
    pub has_unique_transaction_id: bool,
    /// Whether blocks have version 3 until [`Chain::activate_current_rules`].
    pub has_legacy_entries: bool,
    /// 4 or 5.
    pub rule_version: RuleVersion,
    pub planted_bug: Option<PlantedBug>,
}

impl Options {
    fn get_genesis(&self) -> &'static (Network, Vec<SigningKey>) {
        if self.rule_version < RULE_VERSION_5 { &VERSION_4_GENESIS } else { &GENESIS }
    }
}

impl Default for Options {
    fn default() -> Self {
        Self {
            seed: 0,
            has_unique_transaction_id: true,
            has_legacy_entries: false,
            rule_version: RULE_VERSION_5,
            planted_bug: None,
        }
    }
}

/// What the sender of a bundle knew. Only payloads are visible to the code under test.
pub struct Source {
    /// The request that sent the transfer.
    pub request_index: usize,
    pub transfer: Transfer,
    /// The index of each member's current key at the time of signing.
    key_indexes: [u16; MEMBER_COUNT],
}

/// One group, one link or one operation.
#[derive(Clone)]
pub(super) struct SignedBundle {
    pub bundle: Bundle,
    /// One for each instruction, or none.
    pub sources: Vec<Arc<Source>>,
}

pub struct StoredEntry {
    pub certified: CertifiedEntry,
    /// `None` for funding and operations.
    pub source: Option<Arc<Source>>,
}

/// A member's keys by index. Those before `first_index` are lost.
struct KeyFile {
    keys: Vec<SigningKey>,
    first_index: u16,
}

pub struct Chain {
    pub options: Options,
    /// The only source of randomness in a run.
    pub rng: ChaCha8Rng,
    /// Whether reads and submissions fail, lag and leave late copies.
    pub has_faults: bool,
    ledger: Ledger,
    index: PlantedIndex,
    block_version: BlockVersion,
    /// The first height of version 4 after legacy blocks, or 0. A process waits for it before it reads.
    pub(super) cut_over_height: Height,
    started_at: Instant,
    queue: Vec<SignedBundle>,
    /// The time at which each height, from 1, was certified.
    certification_times: Vec<Instant>,
    entries: Vec<StoredEntry>,
    entry_indexes: HashMap<(AccountId, TransferId), usize>,
    key_files: Vec<KeyFile>,
}

struct PlantedIndex {
    ids: MemoryIndex,
    ignores_keys: bool,
}

impl TransferIndex for PlantedIndex {
    type Error = Infallible;

    fn insert_if_absent(&mut self, claim: IdClaim) -> Result<bool, Infallible> {
        let keys = if self.ignores_keys { &[] } else { claim.keys };
        self.ids.insert_if_absent(IdClaim { keys, ..claim })
    }

    fn is_absent(&mut self, claim: IdClaim) -> Result<bool, Infallible> {
        self.ids.is_absent(claim)
    }
}

impl StoredEntry {
    pub fn get_entry(&self) -> &Entry {
        self.certified.get_entry()
    }

    /// Returns whether `member` can decrypt the payload with its keys from `first_key_index` on.
    pub fn is_readable(&self, member: AccountId, first_key_index: u16) -> bool {
        let has_key =
            |source: &Arc<Source>| source.key_indexes[usize::from(member)] >= first_key_index;
        self.get_entry().has_party(member) && self.source.as_ref().is_some_and(has_key)
    }
}

impl Chain {
    pub(super) fn new(options: Options) -> Self {
        let (network, client_keys) = options.get_genesis();
        let ignores_keys = options.planted_bug == Some(PlantedBug::NonAtomicGroups);
        let build_key_file = |key: &SigningKey| KeyFile { keys: vec![key.clone()], first_index: 0 };
        let mut chain = Self {
            options,
            rng: ChaCha8Rng::seed_from_u64(options.seed),
            has_faults: false,
            ledger: Ledger::new(network),
            index: PlantedIndex { ids: MemoryIndex::default(), ignores_keys },
            block_version: match options.has_legacy_entries {
                true => BlockVersion::V3,
                false => BlockVersion::CURRENT,
            },
            cut_over_height: 0,
            started_at: Instant::now(),
            queue: Vec::new(),
            certification_times: Vec::new(),
            entries: Vec::new(),
            entry_indexes: HashMap::new(),
            key_files: client_keys.iter().map(build_key_file).collect(),
        };
        chain.execute_block(Vec::new());
        chain
    }

    /// Makes the next block the first of version 4.
    pub fn activate_current_rules(&mut self) {
        self.block_version = BlockVersion::CURRENT;
        self.execute_block(Vec::new());
        self.cut_over_height = self.get_header().height;
    }

    pub fn get_configuration(&self) -> Arc<Configuration> {
        Arc::clone(self.ledger.get_configuration())
    }

    pub fn get_header(&self) -> Header {
        self.ledger.get_last_header().unwrap()
    }

    /// Returns the highest height that was certified `age` ago.
    pub(super) fn get_past_height(&self, age: Duration) -> Height {
        self.certification_times.partition_point(|time| time.elapsed() >= age) as Height
    }

    /// Returns each member's balance in EUR cents.
    pub fn get_balances(&self) -> [i64; MEMBER_COUNT] {
        let balances = self.ledger.get_balances();
        std::array::from_fn(|index| balances.get_balance(AccountId(index as u16), EUR).unwrap())
    }

    /// Returns all entries in ledger order.
    pub fn get_entries(&self) -> &[StoredEntry] {
        &self.entries
    }

    pub fn find_entry(&self, debtor: AccountId, id: TransferId) -> Option<&StoredEntry> {
        Some(&self.entries[*self.entry_indexes.get(&(debtor, id))?])
    }

    pub fn find_entry_at(&self, location: Cursor) -> Option<&StoredEntry> {
        let index = self.entries.binary_search_by_key(&location, |x| x.certified.get_cursor());
        Some(&self.entries[index.ok()?])
    }

    pub(super) fn read_content(&self, member: AccountId, location: Cursor) -> TransferContent {
        let stored = self.find_entry_at(location).unwrap();
        assert!(
            stored.get_entry().has_party(member),
            "member {member} is no party at {location:?}"
        );
        let payload = match stored.source.as_ref().map(|source| &source.transfer) {
            Some(transfer) if stored.is_readable(member, self.get_first_key_index(member)) => {
                let payload = PayloadResult::Available(transfer.get_sent_payload().to_vec().into());
                let reference = transfer.get_reference().map(String::from);
                return TransferContent { payload, reference };
            }
            Some(_) if stored.get_entry().instruction.payload_length > 0 => {
                PayloadResult::MissingKey
            }
            _ => PayloadResult::Available(Default::default()),
        };
        TransferContent { payload, reference: None }
    }

    /// Returns the index of the oldest key that `member` has not lost.
    pub fn get_first_key_index(&self, member: AccountId) -> u16 {
        self.key_files[usize::from(member)].first_index
    }

    pub(super) fn derive_fingerprint_keys(&self, member: AccountId) -> FingerprintKeys {
        let KeyFile { keys, first_index } = &self.key_files[usize::from(member)];
        let keys = keys.iter().enumerate().skip(usize::from(*first_index)).rev();
        FingerprintKeys::new(
            self.options.get_genesis().0.id,
            keys.map(|(index, key)| (index as u16, key)),
        )
    }

    /// Funds `member` in EUR, or defunds it if `amount` is negative.
    pub fn fund_member(&mut self, member: AccountId, amount: i64) {
        self.fund_currency(member, EUR, amount);
    }

    pub fn fund_currency(&mut self, member: AccountId, currency: CurrencyCode, amount: i64) {
        let instruction = Instruction::new(self.generate_id(), member, currency, amount, b"");
        let bundle = self.build_bundle(OPERATOR, vec![instruction]);
        self.execute_block(vec![SignedBundle { bundle, sources: Vec::new() }]);
    }

    /// Registers the elements of pacs.008 and pacs.009, in that order.
    pub fn register_elements(&mut self, member: AccountId, elements: [Option<IdElement>; 2]) {
        let elements = IdElements::from_fn(|name| elements[usize::from(name == "pacs.009")]);
        self.apply_operation(member, Operation::RegisterIdElements(elements));
    }

    /// Gives `member` a new key. It keeps its earlier ones.
    pub fn rotate_key(&mut self, member: AccountId) {
        let key = SigningKey::generate(&mut self.rng);
        let network_id = self.options.get_genesis().0.id;
        self.apply_operation(member, Operation::build_rotation(&network_id, member, &key));
        self.key_files[usize::from(member)].keys.push(key);
    }

    /// Deletes all keys of `member`, and has the operator install a new one.
    pub fn replace_lost_key(&mut self, member: AccountId) {
        let key = SigningKey::generate(&mut self.rng);
        let operation = Operation::ReplaceKey { member, key: Some(key.get_public_key()) };
        self.apply_operation(OPERATOR, operation);
        let key_file = &mut self.key_files[usize::from(member)];
        key_file.first_index = key_file.keys.len() as u16;
        key_file.keys.push(key);
    }

    /// Executes `operation`, which must be valid.
    pub fn apply_operation(&mut self, debtor: AccountId, operation: Operation) {
        let instruction = operation.to_instruction(self.generate_id());
        let mut bundle = self.build_bundle(debtor, vec![instruction]);
        bundle.authority.as_mut().unwrap().operation = Some(operation);
        self.execute_block(vec![SignedBundle { bundle, sources: Vec::new() }]);
        assert_eq!(self.get_configuration().height, self.get_header().height, "invalid operation");
    }

    fn generate_id(&mut self) -> TransferId {
        TransferId::from_u128(self.rng.random())
    }

    pub(super) fn get_time_ms(&self) -> u64 {
        START_TIME_MS + self.started_at.elapsed().as_millis() as u64
    }

    /// Returns the bundle of `instructions`, which stand for `transfer`, under `debtor`'s current key.
    pub(super) fn sign_group(
        &self,
        debtor: AccountId,
        instructions: Vec<Instruction>,
        (request_index, transfer): (usize, Transfer),
    ) -> SignedBundle {
        let mut bundle = self.build_bundle(debtor, instructions);
        bundle.expires_at_ms = transfer.expires_at_ms.unwrap_or(bundle.expires_at_ms);
        bundle.recipients = Some(self.ledger.get_configuration().get_recipients());
        let key_indexes = std::array::from_fn(|index| self.key_files[index].keys.len() as u16 - 1);
        let source = Arc::new(Source { request_index, transfer, key_indexes });
        SignedBundle { sources: vec![source; bundle.instructions.len()], bundle }
    }

    /// The ledger checks a bundle's key, but leaves its signature to the validators.
    fn build_bundle(&self, debtor: AccountId, mut instructions: Vec<Instruction>) -> Bundle {
        let is_legacy = self.block_version < BlockVersion::V4;
        instructions.iter_mut().filter(|_| is_legacy).for_each(|item| *item = item.to_legacy());
        let keys = self.ledger.get_configuration().get_keys(debtor).unwrap();
        let key = keys.iter_current().next().unwrap();
        Bundle {
            debtor,
            submitted_at_ms: (!is_legacy).then(|| self.get_time_ms()),
            expires_at_ms: self.get_time_ms() + BUNDLE_LIFETIME_MS,
            instructions,
            envelope_lengths: Vec::new(),
            chunk_root: Digest::ZERO,
            data_chunk_count: None,
            signature: Signature([0; 64]),
            authority: Some(Authority { key, approvals: Vec::new(), operation: None }.into()),
            recipients: None,
        }
    }

    pub(super) fn queue_bundle(&mut self, bundle: SignedBundle) {
        self.queue.push(bundle);
    }

    pub(super) fn execute_queue(&mut self) {
        let bundles = take(&mut self.queue);
        if !bundles.is_empty() {
            self.execute_block(bundles);
        }
    }

    pub(super) fn execute_block(&mut self, bundles: Vec<SignedBundle>) {
        let (parent, unix_ms) = (self.ledger.get_last_block(), self.get_time_ms());
        let mut block = FullBlock::new(MEMBER_COUNT, parent, Tag([0; 32]), vec![]);
        block.block.batches_digest = self.block_version.hash_batches(&[]);
        if self.block_version < BlockVersion::V4 {
            block.block.timestamp_ms = unix_ms;
        }
        let mut batches: [_; MEMBER_COUNT] = std::array::from_fn(|index| Batch {
            name: BatchName { round: parent.round, author: ValidatorIndex(index as u16) },
            clock: Some(ClockReading { unix_ms, reset_height: 0 }),
            bundles: Vec::new(),
        });
        batches[0].bundles = bundles.iter().map(|item| item.bundle.clone()).collect();
        let execution = self.ledger.execute_block(&block, batches.iter(), &mut self.index).unwrap();
        self.certification_times.push(Instant::now());
        let sources = (bundles.iter()).flat_map(|item| {
            (0..item.bundle.instructions.len()).map(|x| item.sources.get(x).cloned())
        });
        let sources = sources.zip(&execution.outcomes).filter(|item| item.1.is_some());
        // Derived entries have no source.
        let sources = sources.map(|(source, _)| source).chain(std::iter::repeat(None));
        for (certified, source) in certify_entries(&execution).into_iter().zip(sources) {
            self.entry_indexes.insert(certified.get_entry().get_key(), self.entries.len());
            self.entries.push(StoredEntry { certified, source });
        }
        if self.options.planted_bug == Some(PlantedBug::KeysOnRejection) {
            self.take_remaining_keys(&bundles);
        }
    }

    /// Uses up the keys of each of `bundles` whose payment was rejected.
    fn take_remaining_keys(&mut self, bundles: &[SignedBundle]) {
        for Bundle { debtor, instructions, .. } in bundles.iter().map(|item| &item.bundle) {
            let (first, keys) = instructions.split_first().unwrap();
            let entry = self.find_entry(*debtor, first.id).map(StoredEntry::get_entry);
            if first.kind.is_payment() && entry.is_some_and(|entry| entry.instruction == *first) {
                for key in keys {
                    let marker = Instruction::new_marker(key.id, [0; 16]);
                    let bundle = self.build_bundle(*debtor, vec![marker]);
                    self.execute_block(vec![SignedBundle { bundle, sources: Vec::new() }]);
                }
            }
        }
    }
}

fn certify_entries(Execution { header, entries, tree, .. }: &Execution) -> Vec<CertifiedEntry> {
    if entries.is_empty() {
        return Vec::new();
    }
    let certificate = GENESIS.0.genesis.election_seed;
    let proof = HeaderProof { header: *header, later_headers: Vec::new(), certificate };
    let merkle_proof = tree.prove_range(0..entries.len());
    let range = EntryRange { first_position: 0, entries: entries.clone(), merkle_proof };
    CertifiedEntry::from_unverified_range(&proof, range).unwrap()
}
