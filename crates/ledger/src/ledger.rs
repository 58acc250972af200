//! Block execution.

use std::{collections::BTreeSet, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_crypto::merkle::MerkleTree;
use pelham_types::{
    Batch, BlockId, BlockVersion, Configuration, Digest, Entry, FullBlock, Header, Height,
    LedgerState, LedgerTime, Network, Outcome, RuleVersion, StateProof, get_latest_rule_version,
};

use crate::{
    Balances, IdChain, RuleState, StateAccumulator, TransferIndex,
    rules::{BlockContext, BlockResults},
};

/// The state after some block, except for the [`TransferIndex`].
///
/// Its encoding is part of a snapshot, so [`Self::verify_snapshot`] must cover every field.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ledger {
    network_id: Digest,
    last_header: Option<Header>,
    entry_count: u64,
    balances: Arc<Balances>,
    accumulator: StateAccumulator,
    format: StateFormat,
    configuration: Arc<Configuration>,
    configuration_digest: Digest,
}

/// What the headers commit to. The first two variants are the `bool` of earlier releases.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum StateFormat {
    /// Only the balances, in headers of version 1.
    Balances,
    /// Also the [`LedgerState`], from the first block of version 2 or 3.
    State,
    /// Also a [`RuleState`], from the first block of version 4.
    Rules(RuleState),
}

/// A block that only a later release can execute.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum UpgradeRequired {
    #[error("upgrade required: the block at height {height} has an unknown version")]
    BlockVersion { height: Height },
    #[error(
        "upgrade required: height {height} has rule version {rule_version}, and this program has \
         the versions up to {}",
        get_latest_rule_version()
    )]
    RuleVersion { height: Height, rule_version: RuleVersion },
}

/// Why a block has no [`Execution`].
#[derive(Debug, thiserror::Error)]
pub enum ExecutionError<IndexError> {
    /// The ledger and the index are unchanged.
    #[error(transparent)]
    UpgradeRequired(#[from] UpgradeRequired),
    /// The ledger and the index are partly updated, and must be discarded.
    #[error(transparent)]
    Index(IndexError),
}

/// The result of executing one block.
#[derive(Debug)]
pub struct Execution {
    /// The header that validators sign.
    pub header: Header,
    /// The entries, by position.
    pub entries: Vec<Entry>,
    /// The Merkle tree of `entries`.
    pub tree: MerkleTree,
    /// One item for each instruction of the block: its outcome, or `None` if it has no entry.
    pub outcomes: Vec<Option<Outcome>>,
    /// The number of bundles that had no authority.
    pub unauthorized_bundle_count: u64,
    /// The indexes of the bundles with a skipped instruction that another configuration may execute.
    pub incomplete_bundles: BTreeSet<usize>,
    /// The state that the header commits to, or `None` if it has version 1.
    pub state_proof: Option<StateProof>,
    /// The bytes by which the [`IdChain`] has grown.
    pub id_chain_bytes: Vec<u8>,
}

impl Ledger {
    /// Returns the state before the first block.
    pub fn new(network: &Network) -> Self {
        let balances = Arc::new(Balances::new(&network.genesis_configuration));
        Self {
            network_id: network.id,
            last_header: None,
            entry_count: 0,
            balances,
            accumulator: StateAccumulator::default(),
            format: StateFormat::Balances,
            configuration: network.genesis_configuration.clone(),
            configuration_digest: network.genesis_configuration.compute_digest(),
        }
    }

    /// Decodes the ledger of a 0.1.0 checkpoint, which lacks the accumulator. The caller must pass
    /// that to [`Self::set_accumulator`] before it executes a block.
    pub fn decode_version_1(network: &Network, bytes: &mut &[u8]) -> std::io::Result<Self> {
        let (network_id, last_header, entry_count, balances) =
            BorshDeserialize::deserialize(bytes)?;
        Ok(Self { network_id, last_header, entry_count, balances, ..Self::new(network) })
    }

    /// Returns a state before the first block that already has the IDs of `accumulator`, for benchmarks.
    pub fn from_accumulator(network: &Network, accumulator: StateAccumulator) -> Self {
        let entry_count = accumulator.build_state(Digest::ZERO, None).entry_count;
        Self { entry_count, accumulator, ..Self::new(network) }
    }

    /// Replaces the accumulator.
    pub fn set_accumulator(&mut self, accumulator: StateAccumulator) {
        self.accumulator = accumulator;
    }

    /// Returns the last header if it commits to all of this untrusted state, and otherwise `None`.
    /// The caller verifies that header's certificate.
    pub fn verify_snapshot(&self, network: &Network) -> Option<Header> {
        let (header, state) = (self.last_header?, self.get_state()?);
        let is_valid = self.network_id == network.id
            && self.entry_count == state.entry_count
            && self.configuration_digest == self.configuration.compute_digest()
            && !self.configuration.currencies.is_empty()
            && self.balances.has_layout(&self.configuration)
            && self.balances.build_tree(Some(&state)).get_root() == header.balances_root;
        is_valid.then_some(header)
    }

    /// Returns whether the last header has version 2.
    pub fn is_state_committed(&self) -> bool {
        self.format != StateFormat::Balances
    }

    /// Returns the state of the current rules, or `None` before the first block of version 4.
    pub fn get_rule_state(&self) -> Option<&RuleState> {
        match &self.format {
            StateFormat::Rules(state) => Some(state),
            _ => None,
        }
    }

    /// Returns the state that the last header commits to, or `None` if it has version 1.
    pub fn get_state(&self) -> Option<LedgerState> {
        let rules = self.get_rule_state().map(RuleState::compute_commitment);
        let build_state = || self.accumulator.build_state(self.configuration_digest, rules);
        self.is_state_committed().then(build_state)
    }

    /// Returns the time of the last executed block.
    pub fn get_time(&self) -> LedgerTime {
        LedgerTime {
            time_ms: self.last_header.map_or(0, |header| header.time_ms),
            reset_height: self.get_rule_state().map_or(0, |state| state.clock.get_reset_height()),
        }
    }

    /// Returns the current members, currencies and keys.
    pub fn get_configuration(&self) -> &Arc<Configuration> {
        &self.configuration
    }

    /// Returns the end of the ID chain.
    pub fn get_id_chain(&self) -> &IdChain {
        self.accumulator.get_id_chain()
    }

    /// Returns the id of the network to which this ledger belongs.
    pub fn get_network_id(&self) -> Digest {
        self.network_id
    }

    /// Returns the header of the last executed block.
    pub fn get_last_header(&self) -> Option<Header> {
        self.last_header
    }

    /// Returns the last executed block, or the genesis block.
    pub fn get_last_block(&self) -> BlockId {
        let genesis = BlockId { round: 0, digest: self.network_id };
        self.last_header.as_ref().map_or(genesis, Header::get_block_id)
    }

    /// Returns the number of entries in all blocks, which is the next entry's sequence number.
    pub fn get_entry_count(&self) -> u64 {
        self.entry_count
    }

    /// Returns the current balances. Execution never changes a copy that the caller retains.
    pub fn get_balances(&self) -> &Arc<Balances> {
        &self.balances
    }

    /// Executes `block` on `batches`. They may omit one that an earlier block has executed completely.
    ///
    /// # Panics
    /// If the parent of `block` is not [`Self::get_last_block`].
    pub fn execute_block<'a, Index: TransferIndex>(
        &mut self,
        full_block: &FullBlock,
        batches: impl Iterator<Item = &'a Batch> + Clone,
        index: &mut Index,
    ) -> Result<Execution, ExecutionError<Index::Error>> {
        let (block, block_id) = (&full_block.block, full_block.block.compute_id());
        assert_eq!(block.get_parent_id(), self.get_last_block(), "blocks must execute in order");
        let block_version = self.select_rules(full_block)?;
        let parent_time_ms = self.get_time().time_ms;
        let mut rule_state = match &mut self.format {
            StateFormat::Rules(state) => Some(state),
            _ => None,
        };
        let time_ms = match &mut rule_state {
            Some(state) => {
                let bounds = self.configuration.committee.epoch.validator_set.get_bounds();
                state.clock.advance_time(block.round, parent_time_ms, bounds, batches.clone())
            }
            None => parent_time_ms.max(block.timestamp_ms),
        };
        let bundles = batches.flat_map(|batch| &batch.bundles);
        let instruction_count = bundles.clone().map(|bundle| bundle.instructions.len()).sum();
        let parent_configuration = self.configuration.clone();
        let mut context = BlockContext {
            network_id: self.network_id,
            block: block_id,
            block_version,
            time_ms,
            first_sequence: self.entry_count,
            balances: &mut self.balances,
            configuration: &mut self.configuration,
            rule_state,
            index,
            results: BlockResults {
                entries: Vec::with_capacity(instruction_count),
                outcomes: Vec::with_capacity(instruction_count),
                ..BlockResults::default()
            },
        };
        for (bundle_index, bundle) in bundles.enumerate() {
            context.execute_bundle(bundle_index, bundle).map_err(ExecutionError::Index)?;
        }
        let results = context.results;
        if !Arc::ptr_eq(&self.configuration, &parent_configuration) {
            self.configuration_digest = self.configuration.compute_digest();
        }
        Ok(self.commit_results(block_id, full_block.batches.len(), time_ms, results))
    }

    /// Switches to the rules of `block`, and returns the block version whose rules those are.
    fn select_rules(&mut self, block: &FullBlock) -> Result<BlockVersion, UpgradeRequired> {
        let height = block.block.round;
        let version = block.block.find_version(&block.batches);
        let version = version.ok_or(UpgradeRequired::BlockVersion { height })?;
        let rule_version = self.configuration.rule_version;
        if rule_version > get_latest_rule_version() {
            return Err(UpgradeRequired::RuleVersion { height, rule_version });
        }
        match (&mut self.format, version) {
            (StateFormat::Rules(state), _) => {
                state.rule_version = rule_version;
                return Ok(BlockVersion::V4);
            }
            (_, BlockVersion::V1) => {}
            (_, BlockVersion::V2 | BlockVersion::V3) => self.format = StateFormat::State,
            (_, BlockVersion::V4) => self.format = StateFormat::Rules(RuleState::new()),
        }
        Ok(version)
    }

    /// Adds the entries of `block` to the state, and builds its header.
    fn commit_results(
        &mut self,
        block: BlockId,
        batch_count: usize,
        time_ms: u64,
        results: BlockResults,
    ) -> Execution {
        let BlockResults { entries, outcomes, unauthorized_bundle_count, incomplete_bundles } =
            results;
        self.entry_count += entries.len() as u64;
        let tree = MerkleTree::new(Entry::hash_leaves(&entries));
        let account_count = self.balances.iter_members().count();
        let id_chain_bytes =
            self.accumulator.add_block(block.round, account_count, batch_count, &entries);
        let (balances_root, state_proof) = self.prove_state();
        let header = Header {
            height: block.round,
            previous_header: (self.last_header)
                .map_or(self.network_id, |header| header.compute_digest(&self.network_id)),
            block_digest: block.digest,
            time_ms,
            entry_count: u32::try_from(entries.len())
                .expect("the batch weight limit keeps a block below 2^32 instructions"),
            outcomes_root: tree.get_root(),
            balances_root,
        };
        self.last_header = Some(header);
        Execution {
            header,
            entries,
            tree,
            outcomes,
            unauthorized_bundle_count,
            incomplete_bundles,
            state_proof,
            id_chain_bytes,
        }
    }

    /// Returns the current `balances_root`, and the state under it.
    fn prove_state(&self) -> (Digest, Option<StateProof>) {
        let state = self.get_state();
        let tree = self.balances.build_tree(state.as_ref());
        let index = tree.get_leaf_count() - 1;
        let build_proof = |state| StateProof {
            state,
            account_count: index as u32,
            merkle_path: tree.prove_range(index..index + 1),
        };
        (tree.get_root(), state.map(build_proof))
    }
}
