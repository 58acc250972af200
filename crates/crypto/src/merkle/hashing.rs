//! The three hash functions of a tree, each BLAKE3 in keyed mode under its own key.
//!
//! Leaves and nodes are whole 64-byte blocks, so that one SIMD call hashes up to 16 of them.

use blake3::platform::{Platform, words_from_le_bytes_32};
use blake3::{BLOCK_LEN, IncrementCounter, OUT_LEN};

use crate::Digest;

const LEAF_KEY: &[u8; 32] = b"pelham merkle tree v1 leaf key..";
const NODE_KEY: &[u8; 32] = b"pelham merkle tree v1 node key..";
const ROOT_KEY: &[u8; 32] = b"pelham merkle tree v1 root key..";

/// The byte that follows a leaf, before the zeros that fill its last block.
const PADDING_MARKER: u8 = 0x80;
/// The number of inputs in one SIMD call; AVX-512 has this many lanes.
const LANE_COUNT: usize = 16;

// Flags of the compression function, from table 3 of the BLAKE3 specification.
const CHUNK_START: u8 = 1;
const CHUNK_END: u8 = 2;
const ROOT: u8 = 8;
const KEYED_HASH: u8 = 16;

/// Returns the keyed hash of `leaf || 0x80 || zeros`, padded to a multiple of 64 bytes.
pub fn hash_leaf(leaf: &[u8]) -> Digest {
    let mut padding = [0; BLOCK_LEN];
    padding[0] = PADDING_MARKER;
    let mut hasher = blake3::Hasher::new_keyed(LEAF_KEY);
    hasher.update(leaf).update(&padding[..BLOCK_LEN - leaf.len() % BLOCK_LEN]);
    Digest(hasher.finalize().into())
}

/// Returns [`hash_leaf`] of each `leaf_length` bytes of `leaves`, using SIMD across leaves shorter
/// than 256 bytes.
///
/// # Panics
/// If `leaf_length` is zero or does not divide the length of `leaves`.
pub fn hash_leaves(leaves: &[u8], leaf_length: usize) -> Vec<Digest> {
    assert!(leaves.len().is_multiple_of(leaf_length), "leaf_length must divide the input length");
    let leaves = leaves.chunks_exact(leaf_length);
    match leaf_length / BLOCK_LEN {
        0 => hash_in_lanes::<64, _>(LEAF_KEY, leaves, write_padded_leaf),
        1 => hash_in_lanes::<128, _>(LEAF_KEY, leaves, write_padded_leaf),
        2 => hash_in_lanes::<192, _>(LEAF_KEY, leaves, write_padded_leaf),
        3 => hash_in_lanes::<256, _>(LEAF_KEY, leaves, write_padded_leaf),
        _ => leaves.map(hash_leaf).collect(),
    }
}

/// Returns the level above `nodes`: the hash of each pair, then an unpaired last node unchanged.
pub(super) fn hash_level(nodes: &[Digest]) -> Vec<Digest> {
    let (pairs, unpaired) = nodes.as_chunks::<2>();
    let mut parents = hash_in_lanes::<64, _>(NODE_KEY, pairs.iter(), |[left, right], input| {
        input[..OUT_LEN].copy_from_slice(&left.0);
        input[OUT_LEN..].copy_from_slice(&right.0);
    });
    parents.extend_from_slice(unpaired);
    parents
}

/// Binds the top node to `leaf_count`, which fixes the shape of the tree.
pub(super) fn hash_root(top_node: &Digest, leaf_count: usize) -> Digest {
    let mut hasher = blake3::Hasher::new_keyed(ROOT_KEY);
    hasher.update(&top_node.0).update(&(leaf_count as u64).to_le_bytes());
    Digest(hasher.finalize().into())
}

/// All leaves of a call have one length, so the bytes after the marker remain zero.
fn write_padded_leaf(leaf: &[u8], input: &mut [u8]) {
    input[..leaf.len()].copy_from_slice(leaf);
    input[leaf.len()] = PADDING_MARKER;
}

/// Returns `blake3::keyed_hash(key, input)` for the `LENGTH`-byte input of each item.
fn hash_in_lanes<const LENGTH: usize, Item>(
    key: &[u8; 32],
    mut items: impl ExactSizeIterator<Item = Item>,
    write_input: impl Fn(Item, &mut [u8]),
) -> Vec<Digest> {
    let platform = Platform::detect();
    let key_words = words_from_le_bytes_32(key);
    let mut digests = Vec::with_capacity(items.len() + 1);
    let mut inputs = [[0; LENGTH]; LANE_COUNT];
    let mut outputs = [[0; OUT_LEN]; LANE_COUNT];
    while items.len() > 0 {
        let input_count = items.len().min(LANE_COUNT);
        inputs.iter_mut().zip(&mut items).for_each(|(input, item)| write_input(item, input));
        platform.hash_many(
            &inputs.each_ref()[..input_count],
            &key_words,
            0,
            IncrementCounter::No,
            KEYED_HASH,
            CHUNK_START,
            CHUNK_END | ROOT,
            outputs.as_flattened_mut(),
        );
        digests.extend(outputs[..input_count].iter().copied().map(Digest));
    }
    digests
}
