//! Binary Merkle trees with proofs for contiguous ranges of leaves.
//!
//! Each level pairs adjacent nodes, and an unpaired last node moves up unchanged. The root hashes
//! the top node with the leaf count, so a proof authenticates the count and the indices as well as
//! the leaves. The top node of an empty tree is [`Digest::ZERO`].

mod hashing;
mod sparse;
mod subtrees;

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

pub(crate) use self::hashing::{get_padded_length, hash_spaced_leaves};
pub use self::hashing::{hash_appended_leaves, hash_leaf, hash_leaves};
use self::hashing::{hash_each_leaf, hash_level, hash_root};
pub use self::sparse::SparseTree;
pub use self::subtrees::{compute_top_node, compute_top_nodes, join_top_nodes};
use crate::Digest;

/// A tree that holds every node.
#[derive(Clone, Debug)]
pub struct MerkleTree(PartialTree);

impl MerkleTree {
    /// Builds the tree over leaf digests from [`hash_leaf`] or [`hash_leaves`].
    pub fn new(leaves: Vec<Digest>) -> Self {
        let tree = PartialTree::build(leaves.len(), 0, leaves, &[]);
        Self(tree.expect("a complete range requires no siblings"))
    }

    /// Returns the root.
    pub fn get_root(&self) -> Digest {
        self.0.root
    }

    /// Returns the number of leaves.
    pub fn get_leaf_count(&self) -> usize {
        self.0.leaf_count
    }

    /// Returns all nodes, for [`SparseTree::prove_leaves`].
    pub fn get_nodes(&self) -> &PartialTree {
        &self.0
    }

    /// Returns the proof for the leaves in `range`.
    ///
    /// # Panics
    /// If `range` exceeds the tree, or is empty in a tree that has leaves.
    pub fn prove_range(&self, range: Range<usize>) -> RangeProof {
        self.0.prove_range(range).expect("range must be non-empty and within the leaf count")
    }
}

/// The nodes that connect a contiguous range of leaves to the root.
#[derive(
    Clone,
    Debug,
    Default,
    PartialEq,
    Eq,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(transparent)]
pub struct RangeProof {
    /// From the leaf level upward; within a level the left sibling precedes the right one.
    pub siblings: Vec<Digest>,
}

impl RangeProof {
    /// Returns the root of a tree of `leaf_count` leaves that has `leaves` at `first_index`, or
    /// `None` if the range is invalid or the proof has the wrong number of siblings.
    pub fn compute_root(
        &self,
        leaf_count: usize,
        first_index: usize,
        leaves: &[Digest],
    ) -> Option<Digest> {
        PartialTree::new(self, leaf_count, first_index, leaves).map(|tree| tree.root)
    }
}

/// Returns [`RangeProof::compute_root`] for each of `proven_leaves`, which are at `index` of
/// different trees of `leaf_count` leaves. Their paths have one shape, so they share SIMD calls.
pub(crate) fn compute_roots(
    leaf_count: usize,
    index: usize,
    proven_leaves: &[(&[u8], &RangeProof)],
) -> Vec<Option<Digest>> {
    let mut nodes = hash_each_leaf(proven_leaves.iter().map(|(leaf, _)| *leaf));
    let (mut node_index, mut width, mut sibling_count) = (index, leaf_count, 0);
    while width > 1 {
        if node_index ^ 1 < width {
            let build_pair = |(node, (_, proof)): (Digest, &(_, &RangeProof))| {
                let sibling = proof.siblings.get(sibling_count).copied().unwrap_or_default();
                if node_index % 2 == 0 { [node, sibling] } else { [sibling, node] }
            };
            let pairs = Vec::from_iter(nodes.into_iter().zip(proven_leaves).map(build_pair));
            nodes = hash_level(pairs.as_flattened());
            sibling_count += 1;
        }
        (node_index, width) = (node_index / 2, width.div_ceil(2));
    }
    let compute_root = |(node, (_, proof)): (&Digest, &(_, &RangeProof))| {
        (index < leaf_count && proof.siblings.len() == sibling_count)
            .then(|| hash_root(node, leaf_count))
    };
    nodes.iter().zip(proven_leaves).map(compute_root).collect()
}

/// The part of a tree that a range proof determines. It proves any subrange without hashing.
#[derive(Clone, Debug)]
pub struct PartialTree {
    leaf_count: usize,
    known_leaves: Range<usize>,
    /// Every level below the top node.
    levels: Vec<Level>,
    root: Digest,
}

/// Consecutive nodes of one level.
#[derive(Clone, Debug)]
struct Level {
    first_index: usize,
    nodes: Vec<Digest>,
}

impl PartialTree {
    /// Like [`RangeProof::compute_root`], but keeps the nodes. The caller must compare
    /// [`Self::get_root`] with a trusted root.
    pub fn new(
        proof: &RangeProof,
        leaf_count: usize,
        first_index: usize,
        leaves: &[Digest],
    ) -> Option<Self> {
        Self::build(leaf_count, first_index, leaves.to_vec(), &proof.siblings)
    }

    fn build(
        leaf_count: usize,
        mut first_index: usize,
        mut nodes: Vec<Digest>,
        siblings: &[Digest],
    ) -> Option<Self> {
        let known_leaves = first_index..first_index.checked_add(nodes.len())?;
        if !is_valid_subrange(&known_leaves, &(0..leaf_count)) {
            return None;
        }
        let mut siblings = siblings.iter().copied();
        let mut levels = Vec::new();
        let mut width = leaf_count;
        while width > 1 {
            let (left, right) =
                get_sibling_indices(&(first_index..first_index + nodes.len()), width);
            if let Some(index) = left {
                nodes.insert(0, siblings.next()?);
                first_index = index;
            }
            if right.is_some() {
                nodes.push(siblings.next()?);
            }
            let parents = hash_level(&nodes);
            levels.push(Level { first_index, nodes });
            (nodes, first_index, width) = (parents, first_index / 2, width.div_ceil(2));
        }
        let root = hash_root(nodes.first().unwrap_or(&Digest::ZERO), leaf_count);
        siblings.next().is_none().then_some(Self { leaf_count, known_leaves, levels, root })
    }

    /// Returns the root.
    pub fn get_root(&self) -> Digest {
        self.root
    }

    /// Returns the proof for the leaf at `index` of the whole tree, if that leaf is known.
    pub fn prove_leaf(&self, index: usize) -> Option<RangeProof> {
        self.prove_range(index..index.checked_add(1)?)
    }

    /// Returns the proof for `range` of the whole tree, if it is a subrange of the known leaves.
    pub fn prove_range(&self, mut range: Range<usize>) -> Option<RangeProof> {
        if !is_valid_subrange(&range, &self.known_leaves) {
            return None;
        }
        let mut siblings = Vec::with_capacity(self.levels.len());
        let mut width = self.leaf_count;
        for level in &self.levels {
            let (left, right) = get_sibling_indices(&range, width);
            let indices = left.into_iter().chain(right);
            siblings.extend(indices.map(|index| level.nodes[index - level.first_index]));
            (range, width) = (range.start / 2..range.end.div_ceil(2), width.div_ceil(2));
        }
        Some(RangeProof { siblings })
    }
}

/// An empty range is valid only as the whole of an empty tree.
fn is_valid_subrange(inner: &Range<usize>, outer: &Range<usize>) -> bool {
    inner == outer || (outer.start <= inner.start && !inner.is_empty() && inner.end <= outer.end)
}

/// Returns the nodes that complete the first and last pair of `range` in a level of `width` nodes.
fn get_sibling_indices(range: &Range<usize>, width: usize) -> (Option<usize>, Option<usize>) {
    let left = (range.start % 2 == 1).then(|| range.start - 1);
    let right = (range.end % 2 == 1 && range.end < width).then_some(range.end);
    (left, right)
}
