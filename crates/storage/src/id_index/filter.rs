//! A split-block Bloom filter: a key sets one bit in each 64-bit word of one cache line.
//!
//! The block index grows with the key, so a merge fills the filter sequentially.

use std::io;

use memmap2::MmapMut;

use super::key::scale_position;

pub(super) const BLOCK_BYTES: usize = 64;
const HUGE_PAGE_BYTES: usize = 2 << 20;

/// One cache line of a filter: eight little-endian words, in memory as on disk.
pub(super) type Block = [u8; BLOCK_BYTES];

/// The bit that a key sets in each word of its block.
pub(super) struct KeyBits([u64; 8]);

impl KeyBits {
    pub fn from_hash(hash: u64) -> Self {
        Self(std::array::from_fn(|index| 1 << ((hash >> (6 * index)) & 63)))
    }

    pub fn is_subset_of(&self, block: &Block) -> bool {
        let words = block.as_chunks().0.iter().copied().map(u64::from_le_bytes);
        words.zip(self.0).fold(0, |missing, (word, bit)| missing | (bit & !word)) == 0
    }
}

/// Filters are the bulk of the index's memory and are replaced by every merge. Each has its own
/// anonymous mapping, so they do not fragment the heap and can use huge pages.
#[derive(Debug)]
pub(super) struct Filter {
    memory: MmapMut,
    block_count: usize,
}

/// Returns the number of blocks in the filter of `entry_count` keys.
///
/// A false positive costs one disk read in any run, but memory is spent mostly on the largest.
/// So small runs get more bits: the rates are about 0.0005%, 0.004%, 0.3% and 1%. An ID that an
/// overload has delayed is tested against about ten small runs, and no large one.
pub(super) fn count_blocks(entry_count: u64) -> usize {
    let bits_per_key = match entry_count {
        0..300_000 => 40,
        300_000..1_500_000 => 28,
        1_500_000..5_000_000 => 13,
        _ => 10,
    };
    entry_count as usize * bits_per_key / (8 * BLOCK_BYTES) + 1
}

impl Filter {
    pub fn new(block_count: usize) -> io::Result<Self> {
        let length = block_count * BLOCK_BYTES;
        // The kernel aligns a mapping of whole huge pages. The excess is never touched.
        let is_large = length >= HUGE_PAGE_BYTES;
        let memory = MmapMut::map_anon(if is_large {
            length.next_multiple_of(HUGE_PAGE_BYTES)
        } else {
            length
        })?;
        #[cfg(target_os = "linux")]
        if is_large {
            // This is a hint, which a kernel without transparent huge pages refuses.
            let _ = memory.advise_range(
                memmap2::Advice::HugePage,
                0,
                length - length % HUGE_PAGE_BYTES,
            );
        }
        Ok(Self { memory, block_count })
    }

    pub fn get_blocks(&self) -> &[Block] {
        &self.memory.as_chunks().0[..self.block_count]
    }

    pub fn get_blocks_mut(&mut self) -> &mut [Block] {
        &mut self.memory.as_chunks_mut().0[..self.block_count]
    }

    pub fn get_block(&self, position: u64) -> &Block {
        &self.get_blocks()[scale_position(position, self.block_count)]
    }

    pub fn insert_hash(&mut self, position: u64, hash: u64) {
        let index = scale_position(position, self.block_count);
        let (words, _) = self.get_blocks_mut()[index].as_chunks_mut();
        for (word, bit) in words.iter_mut().zip(KeyBits::from_hash(hash).0) {
            *word = (u64::from_le_bytes(*word) | bit).to_le_bytes();
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn false_positive_rates_match_the_sizing() {
        const PROBE_COUNT: usize = 500_000;
        let cases = [(200_000, 0.002), (400_000, 0.008), (1_500_000, 0.35), (5_000_000, 1.2)];
        for (entry_count, max_percent) in cases {
            let mut rng = ChaCha8Rng::seed_from_u64(entry_count);
            let mut filter = Filter::new(count_blocks(entry_count)).unwrap();
            (0..entry_count).for_each(|_| filter.insert_hash(rng.random(), rng.random()));
            let is_positive = |_: &usize| {
                KeyBits::from_hash(rng.random()).is_subset_of(filter.get_block(rng.random()))
            };
            let percent =
                100.0 * (0..PROBE_COUNT).filter(is_positive).count() as f64 / PROBE_COUNT as f64;
            assert!(percent < max_percent, "{percent}% false positives for {entry_count} entries");
        }
    }
}
