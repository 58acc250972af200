//! Block execution.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_crypto::merkle::MerkleTree;
use pelham_types::{
    AccountId, Batch, BlockId, BlockVersion, BucketCounts, Configuration, Digest, Entry, FullBlock,
    Header, Height, LedgerState, LedgerTime, Network, Outcome, Position, RuleVersion, StateProof,
    client_protocol::Cursor, get_latest_rule_version,
};

use crate::{
    Accounts, ActivityTable, Balances, IdChain, RuleState, StateAccumulator, TransferIndex,
    rules::{BlockContext, BlockResults},
    state::{AccountTable, OpenPayments},
};

/// The state after some block, except for the [`TransferIndex`]. Clones share their tables.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Ledger {
    pub(crate) core: LedgerCore,
    pub(crate) accounts: AccountTable,
    pub(crate) open_payments: OpenPayments,
}

/// All of a [`Ledger`] but the tables whose roots the [`RuleState`] holds.
///
/// Its encoding is part of a snapshot, so [`Self::verify_snapshot`] must cover every field.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct LedgerCore {
    network_id: Digest,
    last_header: Option<Header>,
    entry_count: u64,
    pub balances: Balances,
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
    Rules(Box<RuleState>),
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

impl Execution {
    /// Returns the entries that the ledger has written, which are the last ones.
    pub fn get_derived_entries(&self) -> &[Entry] {
        &self.entries[self.entries.partition_point(|entry| !entry.is_derived())..]
    }
}

impl LedgerCore {
    pub fn verify_snapshot(&self, network: &Network) -> Option<Header> {
        let (header, state) = (self.last_header?, self.get_state()?);
        let is_valid = self.network_id == network.id
            && self.entry_count == state.entry_count
            && self.configuration_digest == self.configuration.compute_digest()
            && self.balances.has_layout(&self.configuration)
            && self.balances.clone().commit_root(Some(&state)) == header.balances_root;
        is_valid.then_some(header)
    }

    pub fn get_rule_state(&self) -> Option<&RuleState> {
        match &self.format {
            StateFormat::Rules(state) => Some(state),
            _ => None,
        }
    }

    fn get_state(&self) -> Option<LedgerState> {
        let activity = self.accumulator.get_activity();
        let rules =
            self.get_rule_state().map(|state| state.compute_commitment(activity.compute_root()));
        let build_state = || self.accumulator.build_state(self.configuration_digest, rules);
        (self.format != StateFormat::Balances).then(build_state)
    }
}

impl Ledger {
    /// Returns the state before the first block.
    pub fn new(network: &Network) -> Self {
        let core = LedgerCore {
            network_id: network.id,
            last_header: None,
            entry_count: 0,
            balances: Balances::new(&network.genesis_configuration),
            accumulator: StateAccumulator::default(),
            format: StateFormat::Balances,
            configuration: network.genesis_configuration.clone(),
            configuration_digest: network.genesis_configuration.compute_digest(),
        };
        Self { core, accounts: AccountTable::default(), open_payments: OpenPayments::default() }
    }

    /// Decodes the ledger of a 0.1.0 checkpoint, which lacks the accumulator. The caller must pass
    /// that to [`Self::set_accumulator`] before it executes a block.
    pub fn decode_version_1(network: &Network, bytes: &mut &[u8]) -> std::io::Result<Self> {
        let (network_id, last_header, entry_count, balances) =
            BorshDeserialize::deserialize(bytes)?;
        let initial = Self::new(network);
        let core = LedgerCore { network_id, last_header, entry_count, balances, ..initial.core };
        Ok(Self { core, ..initial })
    }

    /// Returns a state before the first block that already has the IDs of `accumulator`, for benchmarks.
    pub fn from_accumulator(network: &Network, accumulator: StateAccumulator) -> Self {
        let entry_count = accumulator.build_state(Digest::ZERO, None).entry_count;
        let initial = Self::new(network);
        Self { core: LedgerCore { entry_count, accumulator, ..initial.core }, ..initial }
    }

    /// Replaces the accumulator.
    pub fn set_accumulator(&mut self, accumulator: StateAccumulator) {
        self.core.accumulator = accumulator;
    }

    /// Returns the last header if it commits to all of this untrusted state, and otherwise `None`.
    /// The caller verifies that header's certificate.
    pub fn verify_snapshot(&self, network: &Network) -> Option<Header> {
        self.core.verify_snapshot(network)
    }

    /// Returns whether the last header has version 2.
    pub fn is_state_committed(&self) -> bool {
        self.core.format != StateFormat::Balances
    }

    /// Returns the state of the current rules, or `None` before the first block of version 4.
    pub fn get_rule_state(&self) -> Option<&RuleState> {
        self.core.get_rule_state()
    }

    /// Returns the state that the last header commits to, or `None` if it has version 1.
    pub fn get_state(&self) -> Option<LedgerState> {
        self.core.get_state()
    }

    /// Returns the time of the last executed block.
    pub fn get_time(&self) -> LedgerTime {
        LedgerTime {
            time_ms: self.core.last_header.map_or(0, |header| header.time_ms),
            reset_height: self.get_rule_state().map_or(0, |state| state.clock.get_reset_height()),
            is_reset_pending: self.get_rule_state().is_some_and(|x| x.clock.is_reset_pending()),
            next_deadline_ms: self.open_payments.get_next_event_ms(),
        }
    }

    /// Returns the current members, currencies and keys.
    pub fn get_configuration(&self) -> &Arc<Configuration> {
        &self.core.configuration
    }

    /// Returns the end of the ID chain.
    pub fn get_id_chain(&self) -> &IdChain {
        self.core.accumulator.get_id_chain()
    }

    /// Returns the id of the network to which this ledger belongs.
    pub fn get_network_id(&self) -> Digest {
        self.core.network_id
    }

    /// Returns the header of the last executed block.
    pub fn get_last_header(&self) -> Option<Header> {
        self.core.last_header
    }

    /// Returns the last executed block, or the genesis block.
    pub fn get_last_block(&self) -> BlockId {
        let genesis = BlockId { round: 0, digest: self.core.network_id };
        self.core.last_header.as_ref().map_or(genesis, Header::get_block_id)
    }

    /// Returns the number of entries in all blocks, which is the next entry's sequence number.
    pub fn get_entry_count(&self) -> u64 {
        self.core.entry_count
    }

    /// Returns the booked balances.
    pub fn get_balances(&self) -> &Balances {
        &self.core.balances
    }

    /// Returns the number of each account's entries.
    pub fn get_activity(&self) -> &ActivityTable {
        self.core.accumulator.get_activity()
    }

    /// Returns the accounts after the last block, whose execution has given `state_proof`.
    pub fn get_accounts(&self, state_proof: Option<StateProof>) -> Accounts {
        let (balances, activity) = (self.get_balances().clone(), self.get_activity().clone());
        Accounts { balances, activity, state_proof, states: self.accounts.clone() }
    }

    /// Returns the number of reserved and queued payments.
    pub fn count_open_payments(&self) -> u64 {
        self.accounts.0.iter_cells().map(|account| u64::from(account.open_payment_count)).sum()
    }

    /// Iterates over the cursors of the open payments' first entries from `start` on, in ascending order.
    pub fn iter_open_cursors(&self, start: Cursor) -> impl Iterator<Item = Cursor> {
        self.open_payments.iter_payments_from(start).map(|payment| payment.first_entry)
    }

    /// Returns whether the reserved amounts are those of the open payments, and within the booked
    /// balances. It reads all of both.
    pub fn has_consistent_reservations(&self) -> bool {
        let mut sums = BTreeMap::<_, i128>::new();
        for payment in self.open_payments.iter_payments() {
            let sum = sums.entry((payment.terms.debtor, payment.terms.currency)).or_default();
            *sum += i128::from(payment.get_reserved_amount());
        }
        let are_equal =
            (0..).map(AccountId).zip(self.accounts.0.iter_cells()).all(|(member, state)| {
                state.positions.iter().all(|&Position { currency, reserved, .. }| {
                    sums.remove(&(member, currency)).unwrap_or(0) == reserved.into()
                        && Some(reserved) <= self.get_balances().get_balance(member, currency)
                })
            });
        are_equal
            && sums.is_empty()
            && self.open_payments.iter_payments().count() as u64 == self.count_open_payments()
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
        let had_version_5 = self.get_rule_state().is_some_and(RuleState::has_version_5);
        let block_version = self.select_rules(full_block)?;
        let has_version_5 = self.get_rule_state().is_some_and(RuleState::has_version_5);
        let parent_time_ms = self.get_time().time_ms;
        let mut rule_state = match &mut self.core.format {
            StateFormat::Rules(state) => Some(&mut **state),
            _ => None,
        };
        let time_ms = match &mut rule_state {
            Some(state) => {
                let bounds = self.core.configuration.committee.epoch.validator_set.get_bounds();
                let min_round = match has_version_5 {
                    true => {
                        state.version_5.reading_periods.advance_period(block.round, parent_time_ms)
                    }
                    false => 0,
                };
                state.clock.advance_time(
                    (block.round, min_round),
                    parent_time_ms,
                    bounds,
                    batches.clone(),
                )
            }
            None => parent_time_ms.max(block.timestamp_ms),
        };
        let bundles = batches.flat_map(|batch| &batch.bundles);
        let instruction_count = bundles.clone().map(|bundle| bundle.instructions.len()).sum();
        // A list that grows is copied whole. Only an open payment can be answered.
        let answer_count = match self.open_payments.get_deadline_bound_ms() {
            Some(_) => {
                bundles.clone().flat_map(|x| &x.instructions).filter(|x| x.kind.is_answer()).count()
            }
            None => 0,
        };
        let parent_configuration = self.core.configuration.clone();
        let context = BlockContext {
            network_id: self.core.network_id,
            block: block_id,
            block_version,
            time_ms,
            parent_time_ms,
            is_version_5_start: has_version_5 && !had_version_5,
            first_sequence: self.core.entry_count,
            balances: &mut self.core.balances,
            accounts: &mut self.accounts,
            open_payments: &mut self.open_payments,
            configuration: &mut self.core.configuration,
            rule_state,
            index,
            results: BlockResults {
                entries: Vec::with_capacity(instruction_count + answer_count),
                outcomes: Vec::with_capacity(instruction_count),
                ..BlockResults::default()
            },
            decisions: Vec::with_capacity(answer_count),
        };
        let results = context.execute_bundles(bundles).map_err(ExecutionError::Index)?;
        if !Arc::ptr_eq(&self.core.configuration, &parent_configuration) {
            self.core.configuration_digest = self.core.configuration.compute_digest();
        }
        Ok(self.commit_results(block_id, full_block.batches.len(), time_ms, results))
    }

    /// Switches to the rules of `block`, and returns the block version whose rules those are.
    fn select_rules(&mut self, block: &FullBlock) -> Result<BlockVersion, UpgradeRequired> {
        let height = block.block.round;
        let version = block.block.find_version(&block.batches);
        let version = version.ok_or(UpgradeRequired::BlockVersion { height })?;
        let rule_version = self.core.configuration.rule_version;
        if rule_version > get_latest_rule_version() {
            return Err(UpgradeRequired::RuleVersion { height, rule_version });
        }
        match (&mut self.core.format, version) {
            (StateFormat::Rules(state), _) => {
                state.rule_version = rule_version;
                return Ok(BlockVersion::V4);
            }
            (_, BlockVersion::V1) => {}
            (_, BlockVersion::V2 | BlockVersion::V3) => self.core.format = StateFormat::State,
            (_, BlockVersion::V4) => {
                self.core.format = StateFormat::Rules(RuleState::new(height, rule_version).into())
            }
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
        self.core.entry_count += entries.len() as u64;
        let mut leaves = Vec::with_capacity(entries.len());
        let account_count = self.core.balances.get_member_count();
        let id_chain_bytes = self.core.accumulator.add_block_with(
            block.round,
            account_count,
            batch_count,
            &entries,
            |chunk| leaves.extend(Entry::hash_leaves(chunk)),
        );
        let tree = MerkleTree::new(leaves);
        if let StateFormat::Rules(state) = &mut self.core.format
            && state.has_version_5()
        {
            state.version_5.bucket_digests =
                BucketCounts::hash_busy_accounts(&entries, account_count);
        }
        let (balances_root, state_proof) = self.commit_state();
        let header = Header {
            height: block.round,
            previous_header: (self.core.last_header).map_or(self.core.network_id, |header| {
                header.compute_digest(&self.core.network_id)
            }),
            block_digest: block.digest,
            time_ms,
            entry_count: u32::try_from(entries.len())
                .expect("the batch weight limit keeps a block below 2^32 instructions"),
            outcomes_root: tree.get_root(),
            balances_root,
        };
        self.core.last_header = Some(header);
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

    /// Hashes what the block has changed. Returns the `balances_root`, and the state under it.
    fn commit_state(&mut self) -> (Digest, Option<StateProof>) {
        if let StateFormat::Rules(state) = &mut self.core.format {
            self.accounts.0.commit_rows();
            state.accounts_root = self.accounts.0.compute_root(None);
            state.open_payments_root = self.open_payments.commit_root();
        }
        let (state, balances) = (self.core.get_state(), &mut self.core.balances);
        let (root, index) = (balances.commit_root(state.as_ref()), balances.get_member_count());
        let build_proof = |state| {
            let merkle_path = balances.prove_leaf(index, &state);
            StateProof { state, account_count: index as u32, merkle_path }
        };
        (root, state.map(build_proof))
    }
}

#[cfg(test)]
mod tests {
    use pelham_types::{
        CurrencyCode, FaultBounds, LinkLeg, Posting, TransferId, development::DevelopmentNetwork,
    };
    use rand::SeedableRng;

    use super::*;
    use crate::state::{Condition, OpenPayment};

    #[test]
    fn reservations_are_inconsistent_if_any_counter_differs_from_the_open_payments() {
        let bounds = FaultBounds::from_validator_count(6).unwrap();
        let rng = &mut rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let network = Network::new(DevelopmentNetwork::generate(bounds, rng).genesis).unwrap();
        let (debtor, currency) = (AccountId(0), CurrencyCode(*b"EUR"));
        let is_consistent = |booked, reserved: Option<i64>, open_payment_count| {
            let mut ledger = Ledger::new(&network);
            ledger.core.balances.apply_posting(Posting {
                account: debtor,
                currency,
                amount: booked,
            });
            ledger.open_payments.insert_payment(OpenPayment {
                first_entry: Default::default(),
                terms: LinkLeg {
                    debtor,
                    id: TransferId::nil(),
                    creditor: AccountId(1),
                    currency,
                    amount: 5,
                },
                deadline_ms: 1,
                condition: Condition::Answer,
            });
            ledger.accounts.extend_to(6);
            let account = ledger.accounts.get_account_mut(debtor);
            account.open_payment_count = open_payment_count;
            reserved
                .into_iter()
                .for_each(|amount| account.get_position_mut(currency).reserved = amount);
            ledger.has_consistent_reservations()
        };
        assert!(is_consistent(5, Some(5), 1));
        for (booked, reserved, count) in
            [(4, Some(5), 1), (5, Some(4), 1), (5, None, 1), (5, Some(5), 2)]
        {
            assert!(!is_consistent(booked, reserved, count), "{booked} {reserved:?} {count}");
        }
    }
}
