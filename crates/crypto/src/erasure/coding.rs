//! The versions of the mapping between data, shards and the Reed-Solomon library's blocks.
//!
//! A *shard* is a chunk without its version byte. The library receives only whole blocks, for
//! which it guarantees the same output in all its versions.

use std::ops::Range;

/// Reed-Solomon symbols are elements of GF(2^16).
pub(super) const SYMBOL_BYTES: usize = 2;
const BLOCK_SYMBOL_COUNT: usize = 32;
const BLOCK_BYTES: usize = BLOCK_SYMBOL_COUNT * SYMBOL_BYTES;

/// The rows that are transposed together, in the cache. A whole column would write all data once for
/// each shard.
const TILE_ROWS: usize = 128;

/// The low bytes of 32 symbols, followed by their high bytes.
pub(super) type Block = [u8; BLOCK_BYTES];

/// How data is arranged in chunks. Each chunk identifies its coding, under the signed root.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Coding {
    /// Version 1: each data chunk is a contiguous part of the data. Chunks have an even length.
    Contiguous,
    /// Version 2: the data is a sequence of rows, and data chunk i holds the i-th little-endian
    /// symbol of each row. Chunks end with the byte 2, which makes their length odd.
    Interleaved,
}

impl Coding {
    pub(super) fn get_suffix(self) -> &'static [u8] {
        match self {
            Self::Contiguous => &[],
            Self::Interleaved => &[2],
        }
    }

    /// Returns the coding of `chunk`, if its shard has `shard_length` bytes.
    pub(super) fn identify_chunk(chunk: &[u8], shard_length: usize) -> Option<Self> {
        let suffix = chunk.get(shard_length..)?;
        [Self::Interleaved, Self::Contiguous].into_iter().find(|x| x.get_suffix() == suffix)
    }

    /// Fills `shard` with data shard `index` of `shard_count`.
    pub(super) fn copy_to_shard(
        self,
        data: &[u8],
        index: usize,
        shard_count: usize,
        shard: &mut [u8],
    ) {
        match self {
            Self::Contiguous => {
                let part = data.chunks(shard.len()).nth(index).unwrap_or_default();
                shard[..part.len()].copy_from_slice(part);
                shard[part.len()..].fill(0);
            }
            Self::Interleaved => {
                let (symbols, last_byte) = data.as_chunks::<SYMBOL_BYTES>();
                let targets = shard.as_chunks_mut::<SYMBOL_BYTES>().0;
                // Only the last row can be incomplete.
                targets[targets.len() - 1] = [0; SYMBOL_BYTES];
                let sources = symbols.get(index..).unwrap_or_default().iter().step_by(shard_count);
                targets.iter_mut().zip(sources).for_each(|(target, source)| *target = *source);
                if let [byte] = last_byte
                    && symbols.len() % shard_count == index
                {
                    targets[symbols.len() / shard_count][0] = *byte;
                }
            }
        }
    }

    /// Returns the data, with its padding, that the data `shards` hold.
    pub(super) fn join_shards(self, shards: &[&[u8]]) -> Vec<u8> {
        if self == Self::Contiguous {
            return shards.concat();
        }
        let (shard_count, shard_length) = (shards.len(), shards[0].len());
        let mut data = Vec::with_capacity(shard_count * shard_length);
        let mut tile = vec![[0; SYMBOL_BYTES]; shard_count * TILE_ROWS];
        for start in (0..shard_length).step_by(TILE_ROWS * SYMBOL_BYTES) {
            let end = shard_length.min(start + TILE_ROWS * SYMBOL_BYTES);
            for (index, shard) in shards.iter().enumerate() {
                let pairs = tile.chunks_exact_mut(shard_count).zip(shard[start..end].as_chunks().0);
                pairs.for_each(|(row, symbol)| row[index] = *symbol);
            }
            data.extend_from_slice(&tile.as_flattened()[..shard_count * (end - start)]);
        }
        data
    }

    /// Replaces `blocks` with the symbols of `shard`, padded with zero symbols.
    pub(super) fn pack_blocks(self, shard: &[u8], blocks: &mut Vec<Block>) {
        let (whole_blocks, tail) = shard.as_chunks::<BLOCK_BYTES>();
        let mut last_block = [0; BLOCK_BYTES];
        blocks.clear();
        match self {
            Self::Contiguous => {
                blocks.extend_from_slice(whole_blocks);
                let (low, high) = tail.split_at(tail.len() / SYMBOL_BYTES);
                last_block[..low.len()].copy_from_slice(low);
                last_block[BLOCK_SYMBOL_COUNT..][..high.len()].copy_from_slice(high);
            }
            Self::Interleaved => {
                blocks.extend(whole_blocks.iter().map(separate_bytes));
                last_block[..tail.len()].copy_from_slice(tail);
                last_block = separate_bytes(&last_block);
            }
        }
        blocks.extend((!tail.is_empty()).then_some(last_block));
    }

    /// Fills `shard` with the leading symbols of `blocks`.
    pub(super) fn unpack_blocks(self, blocks: &[Block], shard: &mut [u8]) {
        let unpack_block = |block: &Block, bytes: &mut [u8]| {
            let (low, high) = block.split_at(BLOCK_SYMBOL_COUNT);
            let count = bytes.len() / SYMBOL_BYTES;
            match self {
                Self::Contiguous => {
                    bytes[..count].copy_from_slice(&low[..count]);
                    bytes[count..].copy_from_slice(&high[..count]);
                }
                Self::Interleaved => {
                    let symbols = bytes.as_chunks_mut().0.iter_mut();
                    symbols
                        .zip(low.iter().zip(high))
                        .for_each(|(x, (low, high))| *x = [*low, *high]);
                }
            }
        };
        let (whole_blocks, tail) = shard.as_chunks_mut::<BLOCK_BYTES>();
        blocks.iter().zip(&mut *whole_blocks).for_each(|(block, bytes)| unpack_block(block, bytes));
        if !tail.is_empty() {
            unpack_block(&blocks[whole_blocks.len()], tail);
        }
    }
}

/// Returns the block of 32 little-endian symbols. Inlined into a loop, it is not vectorized.
#[inline(never)]
fn separate_bytes(symbols: &[u8; BLOCK_BYTES]) -> Block {
    let mut block = [0; BLOCK_BYTES];
    for (index, bytes) in symbols.as_chunks().0.iter().enumerate() {
        let symbol = u16::from_le_bytes(*bytes);
        (block[index], block[BLOCK_SYMBOL_COUNT + index]) = (symbol as u8, (symbol >> 8) as u8);
    }
    block
}

/// Where a range of interleaved data is stored.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SliceLocation {
    /// The bytes that are needed of each chunk.
    pub chunk_range: Range<usize>,
    /// The position of the data within the rows that those bytes decode to.
    pub decoded_range: Range<usize>,
    /// The length of those rows.
    pub decoded_length: usize,
}

impl SliceLocation {
    pub(super) fn new(data_range: Range<usize>, data_chunk_count: usize) -> Self {
        let row_bytes = data_chunk_count * SYMBOL_BYTES;
        let rows = data_range.start / row_bytes..data_range.end.div_ceil(row_bytes);
        let offset = data_range.start % row_bytes;
        Self {
            chunk_range: rows.start * SYMBOL_BYTES..rows.end * SYMBOL_BYTES,
            decoded_range: offset..offset + data_range.len(),
            decoded_length: rows.len() * row_bytes,
        }
    }
}
