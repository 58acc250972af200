//! BLAKE3 with SIMD across inputs. The library uses it only across the chunks of one input, so it
//! leaves most lanes idle for inputs below 16 KiB.

use blake3::platform::{Platform, le_bytes_from_words_32, words_from_le_bytes_32};
use blake3::{BLOCK_LEN, CHUNK_LEN, IncrementCounter, OUT_LEN};

use borsh::BorshSerialize;

use crate::Digest;

/// The number of inputs in one SIMD call; AVX-512 has this many lanes.
pub const LANE_COUNT: usize = 16;

// Flags of the compression function, from table 3 of the BLAKE3 specification.
pub const CHUNK_START: u8 = 1;
pub const CHUNK_END: u8 = 2;
pub const PARENT: u8 = 4;
pub const ROOT: u8 = 8;
pub const KEYED_HASH: u8 = 16;

/// The inputs that are buffered for one [`hash_each`] end with the one that reaches this length, so
/// that they stay in the CPU cache.
const GROUP_BYTES: usize = 128 << 10;

/// The key of the unkeyed mode, from table 1.
const IV: [u32; 8] = [
    0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19,
];

/// A run of whole blocks within one chunk. Inputs can share a SIMD call if their runs are equal.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct BlockRun {
    pub chunk_index: u8,
    pub block_count: u8,
    /// The flags of the first block.
    pub first_flags: u8,
    /// The flags of the last block.
    pub last_flags: u8,
}

impl BlockRun {
    /// Writes the chaining value after the first `block_count` blocks of each input to `outputs`.
    pub fn compress_lanes<'a>(
        self,
        (key, mode_flags): (&[u32; 8], u8),
        inputs: impl ExactSizeIterator<Item = &'a [u8]>,
        outputs: &mut [[u8; OUT_LEN]; LANE_COUNT],
    ) {
        let input_count = inputs.len();
        // `hash_many` takes the length as a const parameter.
        macro_rules! match_block_count {
            ($($count:literal)*) => {
                match self.block_count {
                    0 => outputs.fill(le_bytes_from_words_32(key)),
                    $($count => {
                        let mut lanes = [&[0; $count * BLOCK_LEN]; LANE_COUNT];
                        for (lane, input) in lanes.iter_mut().zip(inputs) {
                            *lane = input.first_chunk().expect("the run lies within the input");
                        }
                        Platform::detect().hash_many(
                            &lanes[..input_count],
                            key,
                            self.chunk_index.into(),
                            IncrementCounter::No,
                            mode_flags,
                            self.first_flags,
                            self.last_flags,
                            outputs.as_flattened_mut(),
                        );
                    })*
                    count => unreachable!("a chunk has at most 16 blocks, not {count}"),
                }
            };
        }
        match_block_count!(1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16)
    }
}

/// Returns [`hash_bytes`](crate::hash_bytes) of each of `inputs`, which may have any lengths.
pub fn hash_each(inputs: &[&[u8]]) -> Vec<Digest> {
    hash_inputs(None, inputs)
}

/// Returns [`hash_value`](crate::hash_value) of each of `values`.
pub fn hash_values(domain: &str, values: impl Iterator<Item = impl BorshSerialize>) -> Vec<Digest> {
    hash_items(None, values, |value, buffer| {
        (domain, value).serialize(buffer).expect("a hashed value has a Borsh encoding");
    })
}

/// Returns the hash, keyed if there is a `key`, of what `append_input` appends for each of `items`.
pub(crate) fn hash_items<Item>(
    key: Option<&[u8; 32]>,
    items: impl Iterator<Item = Item>,
    append_input: impl Fn(Item, &mut Vec<u8>),
) -> Vec<Digest> {
    let (mut items, mut digests) = (items.peekable(), Vec::new());
    let (mut buffer, mut ranges) = (Vec::with_capacity(2 * GROUP_BYTES), Vec::new());
    while let Some(item) = items.next() {
        let start = buffer.len();
        append_input(item, &mut buffer);
        ranges.push(start..buffer.len());
        if buffer.len() >= GROUP_BYTES || items.peek().is_none() {
            let inputs = Vec::from_iter(ranges.drain(..).map(|range| &buffer[range]));
            digests.extend(hash_inputs(key, &inputs));
            buffer.clear();
        }
    }
    digests
}

/// Returns the keyed hash of each of `pairs`.
pub(crate) fn hash_pairs(key: &[u8; 32], pairs: &[[[u8; OUT_LEN]; 2]]) -> Vec<Digest> {
    let key = (&words_from_le_bytes_32(key), KEYED_HASH);
    compress_pairs(key, CHUNK_START | CHUNK_END | ROOT, pairs).into_iter().map(Digest).collect()
}

/// Returns the compression of each of `pairs`, as one block with `flags`.
fn compress_pairs(
    key: (&[u32; 8], u8),
    flags: u8,
    pairs: &[[[u8; OUT_LEN]; 2]],
) -> Vec<[u8; OUT_LEN]> {
    let run = BlockRun { chunk_index: 0, block_count: 1, first_flags: flags, last_flags: 0 };
    let (mut outputs, mut lane_outputs) = (Vec::with_capacity(pairs.len()), Default::default());
    for lanes in pairs.chunks(LANE_COUNT) {
        run.compress_lanes(key, lanes.iter().map(|pair| pair.as_flattened()), &mut lane_outputs);
        outputs.extend_from_slice(&lane_outputs[..lanes.len()]);
    }
    outputs
}

fn hash_inputs(key: Option<&[u8; 32]>, inputs: &[&[u8]]) -> Vec<Digest> {
    let is_batched =
        |input: &[u8]| inputs.len() >= 4 && (1..LANE_COUNT * CHUNK_LEN).contains(&input.len());
    let mut chunks = Vec::with_capacity(3 * inputs.len());
    for input in inputs.iter().filter(|input| is_batched(input)) {
        let end_flags = if input.len() <= CHUNK_LEN { CHUNK_END | ROOT } else { CHUNK_END };
        for (chunk_index, bytes) in (0..).zip(input.chunks(CHUNK_LEN)) {
            let run = BlockRun {
                chunk_index,
                block_count: (bytes.len() / BLOCK_LEN) as u8,
                first_flags: CHUNK_START,
                last_flags: if bytes.len().is_multiple_of(BLOCK_LEN) { end_flags } else { 0 },
            };
            chunks.push(InputChunk { run, bytes, end_flags, output_index: chunks.len() });
        }
    }
    let mode = key.map_or((IV, 0), |key| (words_from_le_bytes_32(key), KEYED_HASH));
    let batched = inputs.iter().filter(|input| is_batched(input));
    let node_counts = batched.map(|input| input.len().div_ceil(CHUNK_LEN)).collect();
    let mut roots = merge_nodes(mode, hash_chunks(mode, chunks), node_counts).into_iter();
    let finish_input = |input: &&[u8]| match is_batched(input) {
        true => Digest(roots.next().expect("each batched input has a root")),
        false => {
            Digest(key.map_or_else(|| blake3::hash(input), |x| blake3::keyed_hash(x, input)).into())
        }
    };
    inputs.iter().map(finish_input).collect()
}

struct InputChunk<'a> {
    run: BlockRun,
    bytes: &'a [u8],
    end_flags: u8,
    output_index: usize,
}

impl InputChunk<'_> {
    /// Continues from the chaining value after `run` with the partial last block, if there is one.
    fn compress_tail(&self, chaining_value: [u8; OUT_LEN], mode_flags: u8) -> [u8; OUT_LEN] {
        let (whole_blocks, tail) = self.bytes.as_chunks::<BLOCK_LEN>();
        if tail.is_empty() {
            return chaining_value;
        }
        let (mut words, mut block) = (words_from_le_bytes_32(&chaining_value), [0; BLOCK_LEN]);
        block[..tail.len()].copy_from_slice(tail);
        let flags =
            mode_flags | self.end_flags | if whole_blocks.is_empty() { CHUNK_START } else { 0 };
        let counter = self.run.chunk_index.into();
        Platform::detect().compress_in_place(&mut words, &block, tail.len() as u8, counter, flags);
        le_bytes_from_words_32(&words)
    }
}

fn hash_chunks(
    (key, mode_flags): ([u32; 8], u8),
    mut chunks: Vec<InputChunk<'_>>,
) -> Vec<[u8; OUT_LEN]> {
    let (mut outputs, mut lane_outputs) = (vec![[0; OUT_LEN]; chunks.len()], Default::default());
    chunks.sort_unstable_by_key(|chunk| chunk.run);
    let groups = chunks.chunk_by(|left, right| left.run == right.run);
    for lanes in groups.flat_map(|group| group.chunks(LANE_COUNT)) {
        let inputs = lanes.iter().map(|chunk| chunk.bytes);
        lanes[0].run.compress_lanes((&key, mode_flags), inputs, &mut lane_outputs);
        for (chunk, chaining_value) in lanes.iter().zip(lane_outputs) {
            outputs[chunk.output_index] = chunk.compress_tail(chaining_value, mode_flags);
        }
    }
    outputs
}

/// Returns the root of each input. `nodes` has the nodes of their chunks, as many as `node_counts` says.
/// Each level pairs adjacent nodes, and an unpaired last one moves up.
fn merge_nodes(
    (key, mode_flags): ([u32; 8], u8),
    mut nodes: Vec<[u8; OUT_LEN]>,
    mut node_counts: Vec<usize>,
) -> Vec<[u8; OUT_LEN]> {
    while nodes.len() > node_counts.len() {
        // Only the last pair of an input has the root flag.
        let (mut pairs, mut targets) = ([Vec::new(), Vec::new()], [Vec::new(), Vec::new()]);
        let (mut remaining, mut parents) = (&nodes[..], Vec::with_capacity(nodes.len()));
        for count in &mut node_counts {
            let (own_nodes, class);
            ((own_nodes, remaining), class) =
                (remaining.split_at(*count), usize::from(*count == 2));
            for children in own_nodes.chunks(2) {
                if let [left, right] = *children {
                    pairs[class].push([left, right]);
                    targets[class].push(parents.len());
                }
                parents.push(children[0]);
            }
            *count = count.div_ceil(2);
        }
        for (class, flags) in [PARENT, PARENT | ROOT].into_iter().enumerate() {
            let outputs = compress_pairs((&key, mode_flags), flags, &pairs[class]);
            targets[class].iter().zip(outputs).for_each(|(&index, node)| parents[index] = node);
        }
        nodes = parents;
    }
    nodes
}

#[cfg(test)]
mod tests {
    use rand::Rng;

    use super::*;
    use crate::{hash_bytes, hash_value};

    #[test]
    fn hash_each_equals_the_library_for_all_lengths() {
        let mut data = vec![0; 20 * CHUNK_LEN];
        rand::rng().fill(&mut data[..]);
        let lengths = (0..18 * CHUNK_LEN).chain([2048; 40]);
        let inputs: Vec<_> = (lengths.zip((0..999).cycle()))
            .map(|(length, offset)| &data[offset..][..length])
            .collect();
        for batch in inputs.chunks(333).chain(inputs[..3000].chunks(5)) {
            assert!(hash_each(batch).into_iter().eq(batch.iter().map(|input| hash_bytes(input))));
            let keyed = batch.iter().map(|x| Digest(blake3::keyed_hash(&[7; 32], x).into()));
            assert!(hash_inputs(Some(&[7; 32]), batch).into_iter().eq(keyed));
            let values = batch.iter().map(|input| hash_value("test", input));
            assert!(hash_values("test", batch.iter()).into_iter().eq(values));
        }
    }
}
