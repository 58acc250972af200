//! The Merkle tree of a block's entries.

use pelham_crypto::merkle::{MerkleTree, hash_leaves};
use pelham_types::Entry;

/// Entries are encoded in groups of this size, whose buffer stays in the L1 cache.
const GROUP_ENTRY_COUNT: usize = 128;

/// Returns the tree whose leaves are [`Entry::hash_leaf`] of `entries`.
pub fn build_outcome_tree(entries: &[Entry]) -> MerkleTree {
    let mut digests = Vec::with_capacity(entries.len());
    let mut leaves = [[0; Entry::ENCODED_BYTES]; GROUP_ENTRY_COUNT];
    for group in entries.chunks(GROUP_ENTRY_COUNT) {
        leaves.iter_mut().zip(group).for_each(|(leaf, entry)| *leaf = entry.encode_leaf());
        digests.extend(hash_leaves(leaves[..group.len()].as_flattened(), Entry::ENCODED_BYTES));
    }
    MerkleTree::new(digests)
}
