//! The root of a tree from its aligned subtrees, so that a caller can cache those that do not change.

use super::hashing::{hash_level, hash_root};
use crate::Digest;

/// Returns the node above all `nodes`, which are consecutive nodes of one level.
pub fn compute_top_node(mut nodes: Vec<Digest>) -> Digest {
    while nodes.len() > 1 {
        nodes = hash_level(&nodes);
    }
    nodes.first().copied().unwrap_or(Digest::ZERO)
}

/// Returns [`compute_top_node`] of each `width` of `nodes`, which share SIMD calls. `width` is a
/// power of two, and only the last group may have fewer.
pub fn compute_top_nodes(nodes: Vec<Digest>, width: usize) -> Vec<Digest> {
    (0..width.ilog2()).fold(nodes, |nodes, _| hash_level(&nodes))
}

/// Returns the root of `leaf_count` leaves. Each of `top_nodes` but the last covers the same power
/// of two of them.
pub fn join_top_nodes(top_nodes: Vec<Digest>, leaf_count: usize) -> Digest {
    hash_root(&compute_top_node(top_nodes), leaf_count)
}
