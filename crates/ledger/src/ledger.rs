//! Block execution.

use std::{collections::BTreeSet, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_crypto::merkle::MerkleTree;
use pelham_types::{
    BlockId, BlockVersion, Bundle, Configuration, Digest, Entry, FullBlock, Header, LedgerState,
    Network, OperationContext, Outcome, StateProof,
};

use crate::{Balances, IdChain, StateAccumulator, TransferIndex, build_outcome_tree};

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
    /// Whether the headers have version 2.
    is_state_committed: bool,
    configuration: Arc<Configuration>,
    configuration_digest: Digest,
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
            is_state_committed: false,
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
        let entry_count = accumulator.build_state(Digest::ZERO).entry_count;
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
        self.is_state_committed
    }

    /// Returns the state that the last header commits to, or `None` if it has version 1.
    pub fn get_state(&self) -> Option<LedgerState> {
        let build_state = || self.accumulator.build_state(self.configuration_digest);
        self.is_state_committed.then(build_state)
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

    /// Executes `block`, whose batches hold `bundles`. After an error, both the ledger and `index`
    /// are partly updated and must be discarded.
    ///
    /// # Panics
    /// If the parent of `block` is not [`Self::get_last_block`].
    pub fn execute_block<'a, Index: TransferIndex>(
        &mut self,
        FullBlock { block, batches }: &FullBlock,
        bundles: impl Iterator<Item = &'a Bundle> + Clone,
        index: &mut Index,
    ) -> Result<Execution, Index::Error> {
        assert_eq!(block.get_parent_id(), self.get_last_block(), "blocks must execute in order");
        let time_ms = self.last_header.map_or(0, |header| header.time_ms).max(block.timestamp_ms);
        let block_version = block.find_version(batches).unwrap_or(BlockVersion::V1);
        let instruction_count = bundles.clone().map(|bundle| bundle.instructions.len()).sum();
        let mut entries = Vec::with_capacity(instruction_count);
        let mut outcomes = Vec::with_capacity(instruction_count);
        let (mut unauthorized_bundle_count, mut incomplete_bundles) = (0, BTreeSet::new());
        for (bundle_index, bundle) in bundles.enumerate() {
            let (debtor, is_expired) = (bundle.debtor, time_ms > bundle.expires_at_ms);
            if self.configuration.check_authority(&self.network_id, bundle, block_version).is_err()
            {
                unauthorized_bundle_count += 1;
                if !self.configuration.has_revoked_signing_key(bundle) {
                    incomplete_bundles.insert(bundle_index);
                }
                outcomes.resize(outcomes.len() + bundle.instructions.len(), None);
                continue;
            }
            let operation = bundle.get_operation();
            let balances = Arc::make_mut(&mut self.balances);
            for group in bundle.iter_groups() {
                let (last, outcome_count) = (&group[group.len() - 1], outcomes.len() + group.len());
                let has_stale_keys = bundle.recipients.is_some_and(|recipients| {
                    self.configuration.has_stale_keys(recipients, bundle.expires_at_ms, last)
                });
                incomplete_bundles.extend(has_stale_keys.then_some(bundle_index));
                for instruction in group {
                    if has_stale_keys
                        || !index.insert_if_absent(debtor, instruction.id, self.entry_count)?
                    {
                        break;
                    }
                    let outcome = match operation {
                        _ if is_expired => Outcome::Expired,
                        Some(operation) => {
                            let has_balance = &|member| balances.has_balance(member);
                            let (network_id, height) = (self.network_id, block.round);
                            let block_digest = block.compute_id().digest;
                            let context = OperationContext {
                                network_id,
                                height,
                                block_digest,
                                block_version,
                                debtor,
                                has_balance,
                            };
                            match self.configuration.apply_operation(operation, &context) {
                                Ok(next) => {
                                    balances.extend_to(&next);
                                    self.configuration_digest = next.compute_digest();
                                    self.configuration = Arc::new(next);
                                    Outcome::Applied
                                }
                                Err(_) => Outcome::InvalidOperation,
                            }
                        }
                        None => {
                            let restriction =
                                self.configuration.find_restriction(debtor, instruction.creditor);
                            balances.apply_instruction(debtor, instruction, restriction)
                        }
                    };
                    self.entry_count += 1;
                    outcomes.push(Some(outcome));
                    entries.push(Entry { debtor, instruction: *instruction, outcome });
                }
                outcomes.resize(outcome_count, None);
            }
        }
        let tree = build_outcome_tree(&entries);
        let account_count = self.balances.iter_members().count();
        let id_chain_bytes =
            self.accumulator.add_block(block.round, account_count, batches.len(), &entries);
        self.is_state_committed = self.is_state_committed || block_version >= BlockVersion::V2;
        let (balances_root, state_proof) = self.prove_state();
        let header = Header {
            height: block.round,
            previous_header: (self.last_header)
                .map_or(self.network_id, |header| header.compute_digest(&self.network_id)),
            block_digest: block.compute_id().digest,
            time_ms,
            entry_count: u32::try_from(entries.len())
                .expect("the batch weight limit keeps a block below 2^32 instructions"),
            outcomes_root: tree.get_root(),
            balances_root,
        };
        self.last_header = Some(header);
        Ok(Execution {
            header,
            entries,
            tree,
            outcomes,
            unauthorized_bundle_count,
            incomplete_bundles,
            state_proof,
            id_chain_bytes,
        })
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
