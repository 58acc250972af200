//! An executed block in memory, ready to prove its entries.

use std::{num::NonZeroU8, ops::Range, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_crypto::merkle::MerkleTree;
use pelham_ledger::{Accounts, Execution, Ledger};
use pelham_types::{
    AccountId, Batch, Bundle, Digest, Entry, EntryRange, HashedBatch, Header, Height,
    peer_protocol::BundleAddress,
};

use crate::history::BlockRecord;

/// An estimate for two chunks of accounts.
const MAX_COPIED_BALANCES_PER_ENTRY: usize = 1024;

/// A block's header and entries.
#[derive(Debug)]
pub struct ExecutedBlock {
    /// The header.
    pub header: Header,
    /// The entries, by position. Derived ones follow those of all bundles.
    pub entries: Vec<Entry>,
    /// All bundles in execution order, including those without an entry. Those of a batch
    /// that an earlier block included may be absent.
    pub bundles: Vec<ExecutedBundle>,
    /// The accounts after the block, unless it was rebuilt from the history.
    pub(crate) accounts: Option<Accounts>,
    pub(crate) tree: MerkleTree,
    /// For each entry of a bundle, the range of its stored payload within its bundle's payloads.
    payload_ranges: Vec<Range<u32>>,
}

/// One bundle of an executed block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ExecutedBundle {
    /// The bundle's digest.
    pub digest: Digest,
    /// The bundle's location in the ledger.
    pub address: BundleAddress,
    /// The signer.
    pub debtor: AccountId,
    /// The positions of the bundle's entries. Repeated IDs have none.
    pub positions: Range<u32>,
    /// The number of instructions, repeats included.
    pub instruction_count: u32,
    /// The number of groups, repeats included.
    pub group_count: u32,
    chunk_root: Digest,
    data_chunk_count: Option<NonZeroU8>,
    payload_length: u32,
}

impl ExecutedBundle {
    /// Returns the weight of the bundle's signature, instructions and payloads.
    pub fn get_weight(&self) -> u32 {
        pelham_types::compute_weight(self.instruction_count as usize, self.payload_length as usize)
    }
}

/// What is needed to fetch and verify a bundle's concatenated payloads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PayloadCommitment {
    /// The bundle's digest.
    pub digest: Digest,
    /// The bundle's location in the ledger.
    pub address: BundleAddress,
    /// The Merkle root of the chunks.
    pub chunk_root: Digest,
    /// The argument of `Network::get_erasure_code`.
    pub data_chunk_count: Option<NonZeroU8>,
    /// The length of the concatenated payloads.
    pub payload_length: usize,
}

impl PayloadCommitment {
    /// Iterates over the bundles of `batch`, which the block at `height` includes.
    pub fn iter_bundles(
        height: Height,
        batch: &HashedBatch,
    ) -> impl Iterator<Item = (Self, &Bundle)> {
        let bundles = batch.batch.bundles.iter().zip(&batch.bundle_digests);
        (0..).zip(bundles).map(move |(bundle_index, (bundle, &digest))| {
            let address = BundleAddress { height, batch: batch.id, bundle_index };
            let Bundle { chunk_root, data_chunk_count, .. } = *bundle;
            let payload_length = bundle.get_payload_length();
            (Self { digest, address, chunk_root, data_chunk_count, payload_length }, bundle)
        })
    }
}

/// The fields of an [`ExecutedBlock`] that follow from its instructions.
pub(crate) struct BundleIndex {
    bundles: Vec<ExecutedBundle>,
    payload_ranges: Vec<Range<u32>>,
}

impl BundleIndex {
    /// Indexes the `batches` of `execution`, best while their instructions are in the CPU cache.
    pub fn new(execution: &Execution, batches: &[Arc<HashedBatch>]) -> Self {
        let (header, mut outcomes) = (&execution.header, execution.outcomes.iter());
        let mut payload_ranges = Vec::with_capacity(outcomes.len());
        let mut bundles = Vec::new();
        for (commitment, bundle) in
            batches.iter().flat_map(|batch| PayloadCommitment::iter_bundles(header.height, batch))
        {
            let first_position = payload_ranges.len() as u32;
            let ranges = bundle.iter_payload_ranges().zip(&mut outcomes);
            payload_ranges.extend(ranges.filter_map(|(range, outcome)| {
                outcome.map(|_| range.start as u32..range.end as u32)
            }));
            bundles.push(ExecutedBundle {
                digest: commitment.digest,
                address: commitment.address,
                debtor: bundle.debtor,
                positions: first_position..payload_ranges.len() as u32,
                instruction_count: bundle.instructions.len() as u32,
                group_count: bundle.iter_groups().count() as u32,
                chunk_root: commitment.chunk_root,
                data_chunk_count: commitment.data_chunk_count,
                payload_length: commitment.payload_length as u32,
            });
        }
        Self { bundles, payload_ranges }
    }
}

impl ExecutedBlock {
    /// Combines `execution` with the index of the batches that it executed, and the `ledger` after it.
    pub(crate) fn new(
        execution: Execution,
        BundleIndex { bundles, payload_ranges }: BundleIndex,
        ledger: Option<&Ledger>,
    ) -> Self {
        let Execution { header, entries, tree, state_proof, .. } = execution;
        let accounts = ledger.map(|ledger| ledger.get_accounts(state_proof));
        Self { header, entries, bundles, accounts, tree, payload_ranges }
    }

    /// Rebuilds a block from its `batches` and its `record`. Returns `None` if the
    /// entries do not match `header`.
    pub(crate) fn rebuild(
        header: Header,
        batches: &[Arc<HashedBatch>],
        record: &BlockRecord,
    ) -> Option<Self> {
        let outcomes = Vec::from_iter(record.iter_outcomes());
        let instructions = iter_bundles(batches).flat_map(|bundle| {
            bundle.instructions.iter().map(|instruction| (bundle.debtor, *instruction))
        });
        let mut entries = Vec::with_capacity(header.entry_count as usize);
        entries.extend(instructions.zip(&outcomes).filter_map(
            |((debtor, instruction), outcome)| {
                outcome.map(|outcome| Entry { debtor, instruction, outcome })
            },
        ));
        entries.extend(record.iter_derived_entries());
        let tree = MerkleTree::new(Entry::hash_leaves(&entries));
        let is_valid = tree.get_root() == header.outcomes_root;
        let (incomplete_bundles, state_proof, id_chain_bytes) = Default::default();
        let execution = Execution {
            header,
            entries,
            tree,
            outcomes,
            unauthorized_bundle_count: 0,
            incomplete_bundles,
            state_proof,
            id_chain_bytes,
        };
        let bundle_index = is_valid.then(|| BundleIndex::new(&execution, batches))?;
        Some(Self::new(execution, bundle_index, None))
    }

    /// Returns the entries at `positions` with their Merkle proof.
    ///
    /// # Panics
    /// If `positions` exceeds the entries, or is empty in a block that has entries.
    pub fn prove_range(&self, positions: Range<u32>) -> EntryRange {
        let range = positions.start as usize..positions.end as usize;
        EntryRange {
            first_position: positions.start,
            entries: self.entries[range.clone()].to_vec(),
            merkle_proof: self.tree.prove_range(range),
        }
    }

    /// Returns the bundle of the entry at `position`, and the range of the entry's payload within
    /// the bundle's concatenated payloads. A derived entry has neither.
    pub fn locate_payload(&self, position: u32) -> Option<(PayloadCommitment, Range<usize>)> {
        let range = self.payload_ranges.get(position as usize)?;
        let index = self.bundles.partition_point(|bundle| bundle.positions.end <= position);
        let ExecutedBundle {
            digest, address, chunk_root, data_chunk_count, payload_length, ..
        } = self.bundles[index];
        let payload_length = payload_length as usize;
        let commitment =
            PayloadCommitment { digest, address, chunk_root, data_chunk_count, payload_length };
        Some((commitment, range.start as usize..range.end as usize))
    }

    /// Returns the approximate memory use.
    pub(crate) fn count_bytes(&self) -> usize {
        let entry_bytes = size_of::<Entry>() + 2 * size_of::<Digest>() + size_of::<Range<u32>>();
        // The accounts share all that the block has not changed with those of other blocks.
        let balance_count =
            self.accounts.as_ref().map_or(0, |all| all.balances.get_balance_count());
        let copied_count = balance_count.min(self.entries.len() * MAX_COPIED_BALANCES_PER_ENTRY);
        size_of::<Self>()
            + self.entries.capacity() * entry_bytes
            + self.bundles.capacity() * size_of::<ExecutedBundle>()
            + copied_count * size_of::<i64>()
    }
}

/// Iterates over the contents of `batches`.
pub(crate) fn iter_batches(batches: &[Arc<HashedBatch>]) -> impl Iterator<Item = &Batch> + Clone {
    batches.iter().map(|batch| &*batch.batch)
}

/// Iterates over the bundles of `batches` in execution order.
pub(crate) fn iter_bundles(batches: &[Arc<HashedBatch>]) -> impl Iterator<Item = &Bundle> + Clone {
    batches.iter().flat_map(|batch| &batch.batch.bundles)
}
