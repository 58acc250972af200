//! Fixtures that build a certified chain without consensus, and execute it on a store.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    sync::Arc,
};

use pelham_crypto::{
    erasure::{Chunk, EncodedData},
    ring::Tag,
};
use pelham_ledger::{IdChain, Ledger, MemoryIndex};
use pelham_storage::{FileSystem, Log, LogPosition, LogReader, StorageError};
use pelham_types::{
    AccountId, Action, Batch, BatchId, BatchName, BlockVersion, Bundle, CertifiedHeader,
    ClockReading, CurrencyCode, Entry, FaultBounds, FullBlock, HashedBatch, Header, Height,
    Instruction, Network, OPERATOR, Operation, ProposedAction, TransferId, ValidatorIndex,
    development::DevelopmentNetwork,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{
    BackfillBlock, BatchWriter, ExecutionResult, ExecutionTask, Executor, HistoryFetcher, LOG_NAME,
    MissingBatch, RepairedBatch, Scrubber, SnapshotInstaller, Store, StoreConfig, StoredBatch,
    batch_record::read_batches, budget::ReadBudget, decode_batch_record_id, error::Result,
    open_store_with_config,
};

/// The currency of the generated transfers.
pub const EUR: CurrencyCode = CurrencyCode(*b"EUR");
/// The time between two blocks of a [`TestChain`].
pub const BLOCK_INTERVAL_MS: u64 = 100;

/// A signed bundle with its payloads and chunks.
#[derive(Clone)]
pub struct TestBundle {
    /// The bundle.
    pub bundle: Bundle,
    /// The concatenated payloads.
    pub payloads: Vec<u8>,
    /// Every validator's chunk.
    pub chunks: EncodedData,
}

/// A block and the results that every validator must compute for it.
pub struct TestBlock {
    /// The block.
    pub block: Arc<FullBlock>,
    /// Each batch and its bundles.
    pub batches: Vec<(Arc<HashedBatch>, Vec<TestBundle>)>,
    /// The header.
    pub header: Header,
    /// The entries.
    pub entries: Vec<Entry>,
    /// The balances after the block, by member.
    pub balances: Vec<Vec<i64>>,
}

/// A chain of blocks, executed in memory, and the keys that certify it.
pub struct TestChain {
    /// Added to the time of later blocks. While it is 0, blocks of version 4 have no clock readings.
    pub time_offset_ms: u64,
    /// The version of later blocks, which selects the format of later bundles.
    pub block_version: BlockVersion,
    /// The genesis and its secret keys.
    pub keys: DevelopmentNetwork,
    /// The network.
    pub network: Arc<Network>,
    blocks: Vec<TestBlock>,
    ledger: Ledger,
    index: MemoryIndex,
    seed: u64,
    rng: ChaCha8Rng,
}

/// A log and a store.
pub struct TestValidator {
    /// The store.
    pub store: Arc<Store>,
    /// The executor.
    pub executor: Executor,
    own_index: ValidatorIndex,
    log: Log,
    batch_writer: BatchWriter,
    logged_batches: BTreeMap<BatchId, StoredBatch>,
}

impl TestChain {
    /// Generates a network with no blocks.
    pub fn new(validator_count: usize, seed: u64) -> Self {
        Self::with_rule_version(validator_count, seed, pelham_types::RULE_VERSION_5)
    }

    /// Generates a network with no blocks, which starts with `rule_version`.
    pub fn with_rule_version(
        validator_count: usize,
        seed: u64,
        rule_version: pelham_types::RuleVersion,
    ) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let bounds = FaultBounds::from_validator_count(validator_count).expect("valid bounds");
        let mut keys = DevelopmentNetwork::generate(bounds, &mut rng);
        keys.genesis.set_rule_version(rule_version);
        let network = Arc::new(Network::new(keys.genesis.clone()).expect("a valid genesis"));
        let (ledger, index) = (Ledger::new(&network), MemoryIndex::default());
        Self {
            time_offset_ms: 0,
            block_version: BlockVersion::CURRENT,
            keys,
            network,
            blocks: Vec::new(),
            ledger,
            index,
            seed,
            rng,
        }
    }

    /// Returns a chain with the same blocks up to `height`, whose later ones are drawn from `seed`.
    /// Those blocks must not repeat a batch.
    pub fn copy_prefix(&self, height: Height, seed: u64) -> Self {
        let mut chain = Self::with_rule_version(
            self.network.bounds.validator_count,
            self.seed,
            self.network.genesis.get_rule_version(),
        );
        chain.rng = ChaCha8Rng::seed_from_u64(seed);
        for block in &self.blocks[..height as usize] {
            chain.add_block(block.batches.iter().map(|(_, bundles)| bundles.clone()).collect());
        }
        chain
    }

    /// Returns the height of the last block.
    pub fn get_height(&self) -> Height {
        self.blocks.len() as Height
    }

    /// Returns the block at `height`.
    pub fn get_block(&self, height: Height) -> &TestBlock {
        &self.blocks[height as usize - 1]
    }

    /// Returns the state after the last block.
    pub fn get_ledger(&self) -> &Ledger {
        &self.ledger
    }

    /// Signs `operation` with the operator's key.
    pub fn sign_operation(&self, operation: Operation) -> TestBundle {
        self.sign_numbered_operation(operation, 0)
    }

    /// Like [`Self::sign_operation`], with another id for each `number`.
    pub fn sign_numbered_operation(&self, operation: Operation, number: u64) -> TestBundle {
        let (reference, action) = (format!("{operation:?} {number}"), Action::Change(operation));
        let proposed =
            ProposedAction { reference, expires_at_ms: u64::MAX, action, approvals: Vec::new() };
        let (bundle, payloads) =
            proposed.sign_bundle(&self.network, OPERATOR, &self.keys.operator_key);
        TestBundle { bundle, chunks: self.network.erasure_code.encode(&payloads), payloads }
    }

    /// Signs `instructions`, and the chunks of `payloads` whether or not they match.
    pub fn sign_bundle(
        &self,
        debtor: AccountId,
        instructions: Vec<Instruction>,
        payloads: Vec<u8>,
    ) -> TestBundle {
        let key = self.keys.client_keys.get(usize::from(debtor)).unwrap_or(&self.keys.operator_key);
        let mut bundle =
            Bundle::sign(&self.network, debtor, key, u64::MAX, instructions, &payloads);
        if self.block_version < BlockVersion::V4 {
            bundle.submitted_at_ms = None;
            bundle.instructions.iter_mut().for_each(|item| *item = item.to_legacy());
            bundle.signature = key.sign(&bundle.compute_digest(&self.network.id));
        }
        TestBundle { bundle, chunks: self.network.erasure_code.encode(&payloads), payloads }
    }

    /// Generates transfers of `debtor` with random IDs, creditors, amounts and payloads.
    pub fn generate_bundle(
        &mut self,
        debtor: AccountId,
        transfer_count: usize,
        payload_bytes: usize,
    ) -> TestBundle {
        let mut payloads = vec![0; transfer_count * payload_bytes];
        self.rng.fill(&mut payloads[..]);
        let generate_instruction = |index| {
            let id = TransferId::from_u128(self.rng.random());
            let creditor = self.rng.random_range(0..self.network.bounds.validator_count as u16);
            let payload = &payloads[index * payload_bytes..][..payload_bytes];
            Instruction::new(id, AccountId(creditor), EUR, self.rng.random_range(1..1000), payload)
        };
        let instructions = (0..transfer_count).map(generate_instruction).collect();
        self.sign_bundle(debtor, instructions, payloads)
    }

    /// Adds a block in which validator `i` has authored `batches[i]`.
    pub fn add_block(&mut self, batches: Vec<Vec<TestBundle>>) {
        self.add_block_with_repeats(&[], batches);
    }

    /// Like [`Self::add_block`], but first includes again the batches of `repeated_heights`.
    pub fn add_block_with_repeats(
        &mut self,
        repeated_heights: &[Height],
        mut batches: Vec<Vec<TestBundle>>,
    ) {
        let (parent, network) = (self.ledger.get_last_block(), &self.network);
        let member_count = network.bounds.validator_count;
        let unix_ms = self.time_offset_ms + (parent.round + 1) * BLOCK_INTERVAL_MS;
        let is_legacy = self.block_version < BlockVersion::V4;
        let reading = ClockReading { unix_ms, reset_height: self.ledger.get_time().reset_height };
        let clock = (!is_legacy && self.time_offset_ms > 0).then_some(reading);
        if clock.is_some() {
            batches.resize(member_count, Vec::new());
        }
        let hash_batch = |(author, bundles): (ValidatorIndex, Vec<TestBundle>)| {
            let name = BatchName { round: parent.round, author };
            let batch =
                Batch { name, clock, bundles: bundles.iter().map(|x| x.bundle.clone()).collect() };
            (Arc::new(HashedBatch::new(&network.id, Arc::new(batch))), bundles)
        };
        let repeats = repeated_heights.iter().flat_map(|x| self.get_block(*x).batches.clone());
        let mut batches: Vec<_> =
            repeats.chain(ValidatorIndex::enumerate(batches).map(hash_batch)).collect();
        batches.sort_by_key(|(batch, _)| batch.id);
        batches.dedup_by_key(|(batch, _)| batch.id);
        let ids = batches.iter().map(|(batch, _)| batch.id).collect();
        let mut block = FullBlock::new(member_count, parent, Tag([0; 32]), ids);
        block.block.timestamp_ms = if is_legacy { unix_ms } else { 0 };
        block.block.batches_digest = self.block_version.hash_batches(&block.batches);
        let block = Arc::new(block);
        let contents = batches.iter().map(|(batch, _)| &*batch.batch);
        let execution = self.ledger.execute_block(&block, contents, &mut self.index);
        let execution = execution.expect("the block has a known version");
        let balances = self.ledger.get_balances().iter_members().map(<[i64]>::to_vec).collect();
        let (header, entries) = (execution.header, execution.entries);
        self.blocks.push(TestBlock { block, batches, header, entries, balances });
    }

    /// Adds blocks with funding, transfers and repeated bundles. Some blocks are empty.
    pub fn add_random_blocks(&mut self, block_count: usize) {
        let mut previous_bundle = self.generate_bundle(OPERATOR, 20, 0);
        for _ in 0..block_count {
            let mut batches = Vec::new();
            for _ in 0..self.rng.random_range(0..3) {
                let debtor = match self.rng.random_bool(0.2) {
                    true => OPERATOR,
                    false => AccountId(
                        self.rng.random_range(0..self.network.bounds.validator_count as u16),
                    ),
                };
                let transfer_count = self.rng.random_range(1..20);
                let bundle = self.generate_bundle(debtor, transfer_count, 30);
                batches.push(vec![std::mem::replace(&mut previous_bundle, bundle.clone()), bundle]);
            }
            self.add_block(batches);
        }
    }

    /// Signs `header` with a quorum of shares.
    pub fn certify_header(&self, header: Header) -> CertifiedHeader {
        let message = header.compute_digest(&self.network.id);
        let signers = self.keys.validator_keys.iter().take(self.network.bounds.quorum);
        let shares: Vec<_> = signers.map(|keys| (keys.index, keys.share.sign(&message))).collect();
        let certificate = self.network.committee.combine_shares(&message, &shares);
        CertifiedHeader { header, certificate: certificate.expect("the shares are valid") }
    }

    /// Returns the block at `height` as a download from the peers provides it.
    pub fn build_backfill_block(&self, height: Height, has_certificate: bool) -> BackfillBlock {
        let TestBlock { block, batches, header, .. } = self.get_block(height);
        BackfillBlock {
            header: *header,
            certificate: has_certificate.then(|| self.certify_header(*header).certificate),
            block: block.clone(),
            batches: batches.iter().map(|(batch, _)| batch.clone()).collect(),
        }
    }

    /// Returns the task that delivers the certificate of `height`.
    pub fn certify_height(&self, height: Height) -> ExecutionTask {
        ExecutionTask::Certificate(self.certify_header(self.get_block(height).header))
    }
}

impl TestValidator {
    /// Opens the store and replays the log, which is created if it is missing.
    pub fn open(
        file_system: Arc<dyn FileSystem>,
        network: Arc<Network>,
        own_index: ValidatorIndex,
        config: StoreConfig,
    ) -> Result<Self> {
        let (store, executor) =
            open_store_with_config(file_system.clone(), network, own_index, config)?;
        let mut logged_batches = BTreeMap::new();
        let replay_position = executor.get_checkpoint().replay_position;
        let log = Log::open(file_system.clone(), LOG_NAME, replay_position, |location, record| {
            if let Some((id, has_chunks)) = decode_batch_record_id(record) {
                logged_batches.insert(id, StoredBatch { id, location, has_chunks, cached: None });
            }
        });
        let log = match log {
            Err(StorageError::Missing { .. }) => Log::create(file_system, LOG_NAME)?,
            result => result?,
        };
        store.check_unexecutable_batches(&log.get_reader())?;
        let log = log.resize_segments(config.segment_bytes)?;
        store.pending.insert_batches(logged_batches.values().cloned());
        store.attach_log(log.get_reader());
        Ok(Self {
            store,
            executor,
            own_index,
            log,
            batch_writer: BatchWriter::default(),
            logged_batches,
        })
    }

    /// Logs the batches of `block` that the log lacks, and returns the task that executes it.
    pub fn log_block(&mut self, block: &TestBlock, has_chunks: bool) -> Result<ExecutionTask> {
        let mut log_batch = |(batch, bundles): &(Arc<HashedBatch>, Vec<TestBundle>)| {
            self.logged_batches.remove(&batch.id).unwrap_or_else(|| {
                let chunks = bundles.iter().filter(|_| has_chunks);
                let chunks: Vec<_> =
                    chunks.map(|x| x.chunks.get_validator_chunk(self.own_index)).collect();
                self.batch_writer.append_batch(&mut self.log, batch.clone(), &chunks)
            })
        };
        let batches: Vec<_> = block.batches.iter().map(&mut log_batch).collect();
        let synced_position = self.log.sync()?.get_position();
        let unexecuted = self.logged_batches.values().map(|batch| batch.location.get_position());
        let replay_position: LogPosition = unexecuted.min().unwrap_or(synced_position);
        self.store.pending.insert_batches(batches.iter().cloned());
        self.store.pending.insert_block(block.header.get_block_id(), block.block.clone());
        Ok(ExecutionTask::Block { block: block.block.clone(), batches, replay_position })
    }

    /// Carries out `task` and the job that follows from it.
    pub fn run_task(&mut self, task: ExecutionTask) -> Result<Option<ExecutionResult>> {
        let result = self.executor.handle_task(task)?;
        self.executor.take_job().map_or(Ok(()), |job| job.run())?;
        Ok(result)
    }

    /// Executes `heights`, and asserts that the headers equal the chain's.
    pub fn execute_heights(
        &mut self,
        chain: &TestChain,
        heights: RangeInclusive<Height>,
        has_chunks: bool,
    ) -> Result<()> {
        for block in heights.map(|height| chain.get_block(height)) {
            let task = self.log_block(block, has_chunks)?;
            assert_eq!(self.run_task(task)?, Some(ExecutionResult::Committed(block.header)));
        }
        Ok(())
    }

    /// Executes the rest of `chain`, and certifies its last height.
    pub fn catch_up(&mut self, chain: &TestChain, has_chunks: bool) -> Result<()> {
        let heights = self.store.get_executed_height() + 1..=chain.get_height();
        self.execute_heights(chain, heights, has_chunks)?;
        self.run_task(chain.certify_height(chain.get_height())).map(drop)
    }

    /// Checks the suspect heights, and replaces the missing ones. Returns the number of heights that
    /// came from `chain`, which stands for the peers and has the certificate of every 50th height
    /// and of the certified one.
    pub fn restore_history(&self, chain: &TestChain) -> Result<usize> {
        Ok(self.measure_restoration(chain)?.0)
    }

    /// Like [`Self::restore_history`], and also returns the number of executed heights.
    pub fn measure_restoration(&self, chain: &TestChain) -> Result<(usize, u64)> {
        let (mut scrubber, mut counts) = (Scrubber::new(self.store.clone()), (0, 0));
        loop {
            let result = std::iter::repeat_with(|| scrubber.check_suspects())
                .find(|x| !matches!(x, Ok(true)));
            let Some(mut fetcher) = HistoryFetcher::start(&self.store)? else {
                while self.store.get_chunk_repair().import_own_segment()? {}
                return result.unwrap_or(Ok(false)).map(|_| counts);
            };
            while !fetcher.is_finished() {
                if fetcher.get_download_heights().is_empty() {
                    fetcher.process_local_height()?;
                } else {
                    let height = fetcher.get_download_heights().start;
                    let has_certificate =
                        height % 50 == 0 || height == self.store.get_certified_height();
                    fetcher.append_block(chain.build_backfill_block(height, has_certificate))?;
                    counts.0 += 1;
                }
            }
            counts.1 += fetcher.executed_count;
        }
    }

    /// Runs one local scan of all heights and IDs, and decides the suspect heights. Returns the
    /// damaged files that it knows then.
    pub fn scrub_store(&self) -> Vec<String> {
        let mut scrubber = Scrubber::new(self.store.clone());
        while !scrubber.is_local_scan_finished() {
            scrubber.run_step(Default::default());
        }
        while scrubber.check_suspects().unwrap_or(false) {}
        self.store.damage.list_unrestored_files()
    }

    /// Takes the missing chunks from `chain`, and returns their heights.
    pub fn repair_chunks(&self, chain: &TestChain) -> Result<BTreeSet<Height>> {
        let (repair, mut heights) = (self.store.get_chunk_repair(), BTreeSet::new());
        while repair.get_unrepaired_batch_count()? > 0 {
            for MissingBatch { height, sequence, bundles } in repair.plan_repair(1)? {
                let author = usize::from(bundles[0].address.batch.name.author);
                let bundles = chain.get_block(height).batches[author].1.iter();
                let chunks = bundles.map(|x| Some(x.chunks.get_validator_chunk(self.own_index)));
                repair.write_repaired_chunks(&[RepairedBatch {
                    height,
                    sequence,
                    chunks: chunks.collect(),
                }])?;
                heights.insert(height);
            }
        }
        repair.save_repair_progress().map(|()| heights)
    }

    /// Makes the current state durable.
    pub fn write_checkpoint(&mut self) -> Result<()> {
        self.executor.start_checkpoint()?;
        self.executor.take_job().map_or(Ok(()), |job| job.run())
    }
}

/// Reads the record of `batch`, and the entries that it refers to.
pub fn read_batch_record(
    log: &LogReader,
    batch: &StoredBatch,
) -> Result<(HashedBatch, Vec<Chunk>)> {
    let recorded = read_batches(log, &[batch], &mut ReadBudget::create_unlimited())?.remove(0);
    Ok((recorded.batch, recorded.chunks))
}

/// Audits the data directory of validator `own_index` from the genesis.
pub fn audit_directory(
    file_system: Arc<dyn FileSystem>,
    network: Arc<Network>,
    own_index: ValidatorIndex,
) -> std::result::Result<crate::AuditReport, crate::AuditError> {
    crate::Audit::open(file_system, network, own_index)?.run(|_, _| ())
}

/// Installs the snapshot of `source` in `file_system`.
pub fn install_snapshot(
    chain: &TestChain,
    source: &Store,
    file_system: Arc<dyn FileSystem>,
    own_index: ValidatorIndex,
    config: StoreConfig,
) -> Result<()> {
    let head = source.snapshot_source.lock().head.clone().expect("source has a certified height");
    let links =
        source.history.read_id_chain(0..head.count_full_links() * IdChain::LINK_BYTES as u64)?;
    let mut installer = SnapshotInstaller::create(file_system, config)?;
    installer.add_links(0, &links)?;
    installer.finish(&chain.network, own_index, (*head).clone())
}

/// Calls [`install_snapshot`], and backfills the store from `chain`.
pub fn copy_store_by_snapshot(
    chain: &TestChain,
    source: &Store,
    file_system: Arc<dyn FileSystem>,
    own_index: ValidatorIndex,
    config: StoreConfig,
) -> Result<()> {
    install_snapshot(chain, source, file_system.clone(), own_index, config)?;
    let validator = TestValidator::open(file_system, chain.network.clone(), own_index, config)?;
    let mut fetcher = HistoryFetcher::start(&validator.store)?.expect("heights are missing");
    (validator.store.get_missing_heights())
        .try_for_each(|height| fetcher.append_block(chain.build_backfill_block(height, false)))
}
