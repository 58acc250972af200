//! The three hash functions of a tree, each BLAKE3 in keyed mode under its own key.
//!
//! Leaves and nodes are whole 64-byte blocks, so that one SIMD call hashes up to 16 of them.

use std::iter::zip;
use std::ops::Range;

use blake3::platform::words_from_le_bytes_32;
use blake3::{BLOCK_LEN, CHUNK_LEN, OUT_LEN};

use crate::Digest;
use crate::hash_lanes::{
    BlockRun, CHUNK_END, CHUNK_START, KEYED_HASH, LANE_COUNT, PARENT, ROOT, hash_items,
};

const LEAF_KEY: &[u8; 32] = b"pelham merkle tree v1 leaf key..";
const NODE_KEY: &[u8; 32] = b"pelham merkle tree v1 node key..";
const ROOT_KEY: &[u8; 32] = b"pelham merkle tree v1 root key..";

/// The byte that follows a leaf, before the zeros that fill its last block.
const PADDING_MARKER: u8 = 0x80;

/// Returns the keyed hash of `leaf || 0x80 || zeros`, padded to a multiple of 64 bytes.
pub fn hash_leaf(leaf: &[u8]) -> Digest {
    let mut padding = [0; BLOCK_LEN];
    padding[0] = PADDING_MARKER;
    let mut hasher = blake3::Hasher::new_keyed(LEAF_KEY);
    hasher.update(leaf).update(&padding[..BLOCK_LEN - leaf.len() % BLOCK_LEN]);
    Digest(hasher.finalize().into())
}

/// Returns [`hash_leaf`] of each `leaf_length` bytes of `leaves`, using SIMD across leaves.
///
/// # Panics
/// If `leaf_length` is zero or does not divide the length of `leaves`.
pub fn hash_leaves(leaves: &[u8], leaf_length: usize) -> Vec<Digest> {
    assert!(leaves.len().is_multiple_of(leaf_length), "leaf_length must divide the input length");
    let leaves = leaves.chunks_exact(leaf_length);
    if leaf_length >= LANE_COUNT * CHUNK_LEN {
        // Such a leaf fills the lanes with its own chunks.
        return leaves.map(hash_leaf).collect();
    }
    // All leaves have one length, so the bytes after the marker remain zero.
    hash_in_lanes(LEAF_KEY, get_padded_length(leaf_length), leaves, |leaf, input| {
        input[..leaf_length].copy_from_slice(leaf);
        input[leaf_length] = PADDING_MARKER;
    })
}

/// Returns [`hash_leaf`] of each of `leaves`, which may have any lengths.
pub(super) fn hash_each_leaf<'a>(leaves: impl Iterator<Item = &'a [u8]>) -> Vec<Digest> {
    hash_appended_leaves(leaves, |leaf, buffer| buffer.extend_from_slice(leaf))
}

/// Returns [`hash_leaf`] of what `append_leaf` appends for each of `items`, using SIMD across leaves.
pub fn hash_appended_leaves<Item>(
    items: impl Iterator<Item = Item>,
    append_leaf: impl Fn(Item, &mut Vec<u8>),
) -> Vec<Digest> {
    hash_items(Some(LEAF_KEY), items, |item, buffer| {
        let start = buffer.len();
        append_leaf(item, buffer);
        let end = start + get_padded_length(buffer.len() - start);
        buffer.push(PADDING_MARKER);
        buffer.resize(end, 0);
    })
}

/// Returns the length of a leaf with its padding.
pub(crate) fn get_padded_length(leaf_length: usize) -> usize {
    (leaf_length + 1).next_multiple_of(BLOCK_LEN)
}

/// Like [`hash_leaves`] without copying, for leaves that are [`get_padded_length`] apart.
/// Overwrites the bytes between them.
pub(crate) fn hash_spaced_leaves(leaves: &mut [u8], leaf_length: usize) -> Vec<Digest> {
    let (key, input_length) = (words_from_le_bytes_32(LEAF_KEY), get_padded_length(leaf_length));
    for input in leaves.chunks_exact_mut(input_length) {
        input[leaf_length] = PADDING_MARKER;
        input[leaf_length + 1..].fill(0);
    }
    if leaf_length >= LANE_COUNT * CHUNK_LEN {
        let inputs = leaves.chunks_exact(input_length);
        return inputs.map(|input| Digest(blake3::keyed_hash(LEAF_KEY, input).into())).collect();
    }
    let hash_lanes = |inputs: &[u8]| {
        let outputs = Lanes { key, inputs, input_length }.hash_subtree(0..input_length, ROOT);
        outputs.map(Digest).into_iter().take(inputs.len() / input_length)
    };
    leaves.chunks(LANE_COUNT * input_length).flat_map(hash_lanes).collect()
}

/// Returns the level above `nodes`: the hash of each pair, then an unpaired last node unchanged.
pub(super) fn hash_level(nodes: &[Digest]) -> Vec<Digest> {
    let (pairs, unpaired) = nodes.as_chunks::<2>();
    let mut parents = hash_in_lanes(NODE_KEY, BLOCK_LEN, pairs.iter(), |[left, right], input| {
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

/// Returns `blake3::keyed_hash(key, input)` for the input of each item. `input_length` is a
/// multiple of the block length.
fn hash_in_lanes<Item>(
    key: &[u8; 32],
    input_length: usize,
    mut items: impl ExactSizeIterator<Item = Item>,
    write_input: impl Fn(Item, &mut [u8]),
) -> Vec<Digest> {
    let key = words_from_le_bytes_32(key);
    let mut digests = Vec::with_capacity(items.len() + 1);
    let mut inputs = vec![0; items.len().min(LANE_COUNT) * input_length];
    while items.len() > 0 {
        let input_count = items.len().min(LANE_COUNT);
        let inputs = &mut inputs[..input_count * input_length];
        zip(inputs.chunks_exact_mut(input_length), &mut items)
            .for_each(|(input, item)| write_input(item, input));
        let outputs = Lanes { key, inputs, input_length }.hash_subtree(0..input_length, ROOT);
        digests.extend(outputs[..input_count].iter().copied().map(Digest));
    }
    digests
}

/// Up to [`LANE_COUNT`] consecutive inputs of one length.
struct Lanes<'a> {
    key: [u32; 8],
    inputs: &'a [u8],
    input_length: usize,
}

type Outputs = [[u8; OUT_LEN]; LANE_COUNT];

impl Lanes<'_> {
    /// Returns, for each input, the node of the BLAKE3 tree that covers the bytes in `range`.
    fn hash_subtree(&self, range: Range<usize>, root_flag: u8) -> Outputs {
        if range.len() <= CHUNK_LEN {
            return self.compress_blocks(range, CHUNK_START, CHUNK_END | root_flag);
        }
        let middle = range.start + range.len().next_power_of_two() / 2;
        let (left, right) =
            (self.hash_subtree(range.start..middle, 0), self.hash_subtree(middle..range.end, 0));
        let blocks: [_; LANE_COUNT] = std::array::from_fn(|lane| [left[lane], right[lane]]);
        let input_count = self.inputs.len() / self.input_length;
        let inputs = blocks[..input_count].as_flattened().as_flattened();
        let parents = Lanes { key: self.key, inputs, input_length: BLOCK_LEN };
        parents.compress_blocks(0..BLOCK_LEN, 0, PARENT | root_flag)
    }

    /// Compresses `range` of each input, with flags for the first and last block.
    fn compress_blocks(&self, range: Range<usize>, first_flags: u8, last_flags: u8) -> Outputs {
        let (chunk_index, block_count) =
            ((range.start / CHUNK_LEN) as u8, (range.len() / BLOCK_LEN) as u8);
        let run = BlockRun { chunk_index, block_count, first_flags, last_flags };
        let inputs = self.inputs.chunks_exact(self.input_length).map(|input| &input[range.start..]);
        let mut outputs = Outputs::default();
        run.compress_lanes((&self.key, KEYED_HASH), inputs, &mut outputs);
        outputs
    }
}
