//! Block execution.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_crypto::merkle::MerkleTree;
use pelham_types::{Block, BlockId, Bundle, Digest, Entry, Header, Network, Outcome};

use crate::{Balances, TransferIndex, build_outcome_tree};

/// The state after some block, except for the [`TransferIndex`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ledger {
    network_id: Digest,
    last_header: Option<Header>,
    entry_count: u64,
    balances: Arc<Balances>,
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
    /// One item for each instruction of the block: its outcome, or `None` for a repeated ID.
    pub outcomes: Vec<Option<Outcome>>,
}

impl Ledger {
    /// Returns the state before the first block.
    pub fn new(network: &Network) -> Self {
        let balances = Arc::new(Balances::new(&network.genesis));
        Self { network_id: network.id, last_header: None, entry_count: 0, balances }
    }

    /// Returns the id of the network to which this ledger belongs.
    pub fn get_network_id(&self) -> Digest {
        self.network_id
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
        block: &Block,
        bundles: impl Iterator<Item = &'a Bundle> + Clone,
        index: &mut Index,
    ) -> Result<Execution, Index::Error> {
        assert_eq!(block.get_parent_id(), self.get_last_block(), "blocks must execute in order");
        let time_ms = self.last_header.map_or(0, |header| header.time_ms).max(block.timestamp_ms);
        let instruction_count = bundles.clone().map(|bundle| bundle.instructions.len()).sum();
        let mut entries = Vec::with_capacity(instruction_count);
        let mut outcomes = Vec::with_capacity(instruction_count);
        for bundle in bundles {
            let (debtor, is_expired) = (bundle.debtor, time_ms > bundle.expires_at_ms);
            let balances = Arc::make_mut(&mut self.balances);
            index.prefetch_bundle(bundle);
            for instruction in &bundle.instructions {
                if !index.insert_if_absent(debtor, instruction.id, self.entry_count)? {
                    outcomes.push(None);
                    continue;
                }
                let outcome = match is_expired {
                    true => Outcome::Expired,
                    false => balances.apply_instruction(debtor, instruction),
                };
                self.entry_count += 1;
                outcomes.push(Some(outcome));
                entries.push(Entry { debtor, instruction: *instruction, outcome });
            }
        }
        let tree = build_outcome_tree(&entries);
        let header = self.build_header(block, time_ms, &tree);
        self.last_header = Some(header);
        Ok(Execution { header, entries, tree, outcomes })
    }

    fn build_header(&self, block: &Block, time_ms: u64, tree: &MerkleTree) -> Header {
        let previous = self.last_header.as_ref();
        let entry_count = u32::try_from(tree.get_leaf_count())
            .expect("the batch weight limit keeps a block below 2^32 instructions");
        Header {
            height: block.round,
            previous_header: previous
                .map_or(self.network_id, |header| header.compute_digest(&self.network_id)),
            block_digest: block.compute_id().digest,
            time_ms,
            entry_count,
            outcomes_root: tree.get_root(),
            balances_root: match previous {
                Some(header) if entry_count == 0 => header.balances_root,
                _ => self.balances.compute_root(),
            },
        }
    }
}
