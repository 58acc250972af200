//! One proof for any set of leaves. It has each sibling once, in the order of a [`RangeProof`].

use super::{PartialTree, RangeProof, hash_level, hash_root};
use crate::Digest;

/// The paths from some leaves to the root. It proves each of those leaves without hashing.
#[derive(Clone, Debug)]
pub struct SparseTree {
    /// Every level below the top node.
    levels: Vec<SparseLevel>,
    root: Digest,
}

/// The pairs of one level that are on a path.
#[derive(Clone, Debug)]
struct SparseLevel {
    /// Ascending.
    parent_indexes: Vec<u32>,
    /// The children of each parent. The last may have only one.
    nodes: Vec<Digest>,
}

impl SparseTree {
    /// Builds the paths of `leaves`, which are at `indexes` of a tree of `leaf_count` leaves. The
    /// caller must compare [`Self::get_root`] with a trusted root.
    ///
    /// Returns `None` if `indexes` is empty, does not ascend, exceeds the tree or differs from
    /// `leaves` in length, or if `proof` has the wrong number of siblings.
    pub fn new(
        proof: &RangeProof,
        leaf_count: u32,
        indexes: &[u32],
        mut leaves: Vec<Digest>,
    ) -> Option<Self> {
        let is_ascending = indexes.is_sorted_by(|first, second| first < second);
        if !is_ascending || *indexes.last()? >= leaf_count || indexes.len() != leaves.len() {
            return None;
        }
        let (mut siblings, mut width) = (proof.siblings.iter().copied(), leaf_count);
        let mut levels: Vec<SparseLevel> = Vec::new();
        while width > 1 {
            let indexes = levels.last().map_or(indexes, |level| &level.parent_indexes);
            let mut parent_indexes = Vec::with_capacity(indexes.len());
            let (mut known, mut nodes) = (&leaves[..], Vec::with_capacity(2 * indexes.len()));
            for children in indexes.chunk_by(|first, second| first / 2 == second / 2) {
                let own_nodes = known.split_off(..children.len())?;
                match *children {
                    [index] if index % 2 == 1 => nodes.extend([siblings.next()?, own_nodes[0]]),
                    [index] if index + 1 < width => nodes.extend([own_nodes[0], siblings.next()?]),
                    _ => nodes.extend_from_slice(own_nodes),
                }
                parent_indexes.push(children[0] / 2);
            }
            (leaves, width) = (hash_level(&nodes), width.div_ceil(2));
            levels.push(SparseLevel { parent_indexes, nodes });
        }
        let root = hash_root(&leaves[0], leaf_count as usize);
        siblings.next().is_none().then_some(Self { levels, root })
    }

    /// Returns the proof of the leaves at the ascending `indexes`. `get_tree` returns a part of the
    /// tree that has the leaf at an index.
    ///
    /// # Panics
    /// If `indexes` is empty, or such a part lacks its leaf.
    pub fn prove_leaves<'a>(
        indexes: &[u32],
        get_tree: impl Fn(u32) -> &'a PartialTree,
    ) -> RangeProof {
        let mut nodes = Vec::from_iter(indexes.iter().map(|&x| (x as usize, get_tree(x))));
        let (mut siblings, mut width, mut depth) = (Vec::new(), nodes[0].1.leaf_count, 0);
        while width > 1 {
            for children in nodes.chunk_by(|first, second| first.0 / 2 == second.0 / 2) {
                if let [(index, tree)] = *children
                    && index ^ 1 < width
                {
                    let level = &tree.levels[depth];
                    siblings.push(level.nodes[(index ^ 1) - level.first_index]);
                }
            }
            nodes.iter_mut().for_each(|(index, _)| *index /= 2);
            nodes.dedup_by_key(|(index, _)| *index);
            (width, depth) = (width.div_ceil(2), depth + 1);
        }
        RangeProof { siblings }
    }

    /// Returns the root.
    pub fn get_root(&self) -> Digest {
        self.root
    }

    /// Returns the proof for the leaf at `index`, if the tree has its path.
    pub fn prove_leaf(&self, mut index: u32) -> Option<RangeProof> {
        let mut siblings = Vec::with_capacity(self.levels.len());
        for SparseLevel { parent_indexes, nodes } in &self.levels {
            let pair_index = parent_indexes.binary_search(&(index / 2)).ok()?;
            siblings.extend(nodes.get(2 * pair_index + (!index & 1) as usize));
            index /= 2;
        }
        Some(RangeProof { siblings })
    }
}
