//! A split-block Bloom filter: a key sets one bit in each word of one cache line.
//!
//! The block index grows with the key, so a merge fills the filter sequentially.

use super::key::scale_position;

pub(super) const BLOCK_BYTES: usize = 64;

/// One cache line of a filter, or the bits of one key.
#[derive(Clone, Copy, Debug, Default)]
#[repr(align(64))]
pub(super) struct Block([u64; 8]);

impl Block {
    pub fn from_hash(hash: u64) -> Self {
        Self(std::array::from_fn(|index| 1 << ((hash >> (6 * index)) & 63)))
    }

    pub fn contains_bits(&self, bits: &Self) -> bool {
        self.0.iter().zip(bits.0).fold(0, |missing, (word, bit)| missing | (bit & !word)) == 0
    }

    pub fn encode(&self) -> [[u8; 8]; 8] {
        self.0.map(u64::to_le_bytes)
    }

    pub fn decode(bytes: &[u8; BLOCK_BYTES]) -> Self {
        let (words, _) = bytes.as_chunks();
        Self(std::array::from_fn(|index| u64::from_le_bytes(words[index])))
    }
}

#[derive(Debug)]
pub(super) struct Filter {
    pub blocks: Vec<Block>,
}

impl Filter {
    /// Sizes a filter for `entry_count` keys.
    ///
    /// A false positive costs one disk read in any run, but memory is spent mostly on the largest.
    /// So small runs get more bits: the rates are about 0.03%, 0.09%, 0.3% and 1%.
    pub fn new(entry_count: u64) -> Self {
        let bits_per_key = match entry_count {
            0..300_000 => 20,
            300_000..1_500_000 => 16,
            1_500_000..5_000_000 => 13,
            _ => 10,
        };
        let block_count = entry_count as usize * bits_per_key / (8 * BLOCK_BYTES) + 1;
        Self { blocks: vec![Block::default(); block_count] }
    }

    pub fn insert_hash(&mut self, position: u64, hash: u64) {
        let index = scale_position(position, self.blocks.len());
        let bits = Block::from_hash(hash);
        self.blocks[index].0.iter_mut().zip(bits.0).for_each(|(word, bit)| *word |= bit);
    }

    pub fn get_block(&self, position: u64) -> &Block {
        &self.blocks[scale_position(position, self.blocks.len())]
    }
}
