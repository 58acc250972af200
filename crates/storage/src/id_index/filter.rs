//! A split-block Bloom filter: a key sets one bit in each 64-bit word of one cache line.
//!
//! The block index grows with the key, so a merge writes the filter sequentially. The words of a
//! block are independent, so memory may hold only the first few of each. At 10 bits a key, each
//! word costs 1.25 bits a key and excludes 45% of the absent keys that remain.

use std::io;
use std::ops::{Deref, DerefMut};

use memmap2::MmapMut;

use super::key::scale_position;
use super::run::{BLOCKS_PER_PAGE, Run};
use crate::Result;
use crate::error::IoContext;

pub(super) const WORD_BYTES: usize = 8;
pub(super) const BLOCK_WORDS: usize = 8;
pub(super) const BLOCK_BYTES: usize = BLOCK_WORDS * WORD_BYTES;
const HUGE_PAGE_BYTES: usize = 2 << 20;
/// A smaller filter is on the heap, because a mapping costs two system calls and a whole page.
const MIN_MAPPED_BYTES: usize = 16 << 10;

/// A little-endian word, in memory as on disk.
pub(super) type Word = [u8; WORD_BYTES];

/// The first `word_count` words of each block of a run's filter.
///
/// Filters are the bulk of the index's memory and are replaced by every merge. All but the smallest
/// have their own anonymous mappings, so they do not fragment the heap and can use huge pages.
#[derive(Debug)]
pub(super) struct Filter {
    memory: Memory,
    block_count: usize,
    pub word_count: usize,
}

#[derive(Debug)]
enum Memory {
    Heap(Box<[u8]>),
    Mapped(MmapMut),
}

impl Deref for Memory {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        match self {
            Self::Heap(bytes) => bytes,
            Self::Mapped(bytes) => bytes,
        }
    }
}

impl DerefMut for Memory {
    fn deref_mut(&mut self) -> &mut [u8] {
        match self {
            Self::Heap(bytes) => bytes,
            Self::Mapped(bytes) => bytes,
        }
    }
}

/// Returns the bit that a key with `hash` sets in word `index` of its block.
#[inline]
fn get_bit(hash: u64, index: usize) -> u64 {
    1 << ((hash >> (6 * index)) & 63)
}

#[inline]
pub(super) fn insert_hash(block: &mut [u8; BLOCK_BYTES], hash: u64) {
    for (index, word) in block.as_chunks_mut().0.iter_mut().enumerate() {
        *word = (u64::from_le_bytes(*word) | get_bit(hash, index)).to_le_bytes();
    }
}

/// Returns false if the leading `words` of a block exclude the key with `hash`.
#[inline]
pub(super) fn matches_hash(words: &[Word], hash: u64) -> bool {
    let words = words.iter().copied().map(u64::from_le_bytes).enumerate();
    words.fold(0, |missing, (index, word)| missing | (get_bit(hash, index) & !word)) == 0
}

/// Returns the probability that one word matches an absent key.
pub(super) fn compute_word_match_rate(entry_count: u64, block_count: u64) -> f64 {
    1.0 - (-(entry_count as f64) / (64.0 * block_count as f64)).exp()
}

/// Returns the number of blocks in the filter of `entry_count` keys.
///
/// A false positive costs one disk read in any run, but memory is spent mostly on the largest.
/// So small runs get more bits: the rates are about 0.0005%, 0.004%, 0.3% and 1%. An ID that an
/// overload has delayed is tested against about ten small runs, and no large one.
pub(super) fn count_blocks(entry_count: u64) -> u64 {
    let bits_per_key = match entry_count {
        0..300_000 => 40,
        300_000..1_500_000 => 28,
        1_500_000..5_000_000 => 13,
        _ => 10,
    };
    entry_count * bits_per_key / (8 * BLOCK_BYTES as u64) + 1
}

impl Filter {
    /// Reads `word_count` words of each block of the filter of `run`.
    pub fn load(run: &Run, word_count: usize) -> Result<Self> {
        let Run { descriptor, pages, .. } = run;
        let mut filter =
            Self::new(descriptor.filter_block_count as usize, word_count).for_file(&pages.name)?;
        let mut outputs = filter.get_words_mut().chunks_mut(BLOCKS_PER_PAGE * word_count);
        let first_index = descriptor.get_first_filter_page();
        pages.scan_pages(first_index, descriptor.get_filter_page_count(), |body| {
            let output = outputs.next().unwrap_or_default();
            copy_leading_words(body.as_chunks().0, BLOCK_WORDS, output, word_count);
        })?;
        Ok(filter)
    }

    /// Returns a copy with only `word_count` words of each block.
    pub fn truncate_blocks(&self, word_count: usize) -> io::Result<Self> {
        let mut filter = Self::new(self.block_count, word_count)?;
        let input = self.memory.as_chunks().0;
        copy_leading_words(input, self.word_count, filter.get_words_mut(), word_count);
        Ok(filter)
    }

    #[inline]
    pub fn get_block(&self, position: u64) -> &[Word] {
        let start = scale_position(position, self.block_count) * self.word_count;
        &self.memory.as_chunks().0[start..start + self.word_count]
    }

    pub fn count_bytes(&self) -> usize {
        self.block_count * self.word_count * WORD_BYTES
    }

    pub fn get_bytes(&self) -> &[u8] {
        &self.memory[..self.count_bytes()]
    }

    pub fn new(block_count: usize, word_count: usize) -> io::Result<Self> {
        let length = block_count * word_count * WORD_BYTES;
        if length < MIN_MAPPED_BYTES {
            return Ok(Self {
                memory: Memory::Heap(vec![0; length].into()),
                block_count,
                word_count,
            });
        }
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
        Ok(Self { memory: Memory::Mapped(memory), block_count, word_count })
    }

    pub fn get_words_mut(&mut self) -> &mut [Word] {
        &mut self.memory.as_chunks_mut().0[..self.block_count * self.word_count]
    }
}

/// Copies blocks of `input_length` words to blocks of `output_length` words.
fn copy_leading_words(
    input: &[Word],
    input_length: usize,
    output: &mut [Word],
    output_length: usize,
) {
    for (input, output) in input.chunks(input_length).zip(output.chunks_mut(output_length)) {
        output.copy_from_slice(&input[..output_length]);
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
            let mut blocks = vec![[0; BLOCK_BYTES]; count_blocks(entry_count) as usize];
            let indexes = 0..blocks.len();
            for _ in 0..entry_count {
                insert_hash(&mut blocks[rng.random_range(indexes.clone())], rng.random());
            }
            let is_positive = |_: &usize| {
                matches_hash(blocks[rng.random_range(indexes.clone())].as_chunks().0, rng.random())
            };
            let percent =
                100.0 * (0..PROBE_COUNT).filter(is_positive).count() as f64 / PROBE_COUNT as f64;
            assert!(percent < max_percent, "{percent}% false positives for {entry_count} entries");
        }
    }
}
