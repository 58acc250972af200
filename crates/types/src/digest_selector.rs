//! Identifies each batch digest of a block at a constant size.
//!
//! An equivocating author can make several digests of one name available, so a voter with m such
//! names would have 2^m lists to compare with the block's `batches_digest`. The *selector* is the
//! XOR of a 512-bit hash of each included digest. That makes the choice a system of linear
//! equations over GF(2), with one unknown for each alternative digest.
//!
//! The hashes are keyed with the proposal's tag, which no author knows in advance, so the system is
//! singular with a probability of at most 2^(unknowns - 512). A selector is only a hint: the caller
//! checks the solution against `batches_digest`.

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_crypto::{Digest, hash_value, ring::Tag};

use crate::BatchId;

const WORD_COUNT: usize = 8;
const BIT_COUNT: usize = 64 * WORD_COUNT;

/// A vector of 512 bits. See the module's documentation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DigestSelector([u64; WORD_COUNT]);

/// A sum of alternatives: what it adds to the selector, and one bit for each alternative in it.
#[derive(Clone, Copy)]
struct Equation {
    difference: DigestSelector,
    alternatives: DigestSelector,
}

impl DigestSelector {
    /// The most alternative digests that a block may admit. It fails to resolve once in 2^40 times.
    pub const MAX_ALTERNATIVE_COUNT: usize = BIT_COUNT - 40;

    /// Returns the selector of `batches` in a block with `tag`.
    pub fn new(tag: &Tag, batches: &[BatchId]) -> Self {
        let hashes = batches.iter().map(|id| Self::hash_digest(tag, &id.digest));
        hashes.fold(Self::default(), Self::add_vector)
    }

    /// Replaces digests of `batches` with `alternatives`, which are pairs of an index into `batches`
    /// and a digest, so that `batches` has this selector. Returns `None` if no choice does.
    pub fn select_digests(
        self,
        tag: &Tag,
        batches: &mut [BatchId],
        alternatives: &[(usize, Digest)],
    ) -> Option<()> {
        let mut pivots = vec![None; BIT_COUNT];
        for (number, (index, digest)) in alternatives.iter().take(BIT_COUNT).enumerate() {
            let first = Self::hash_digest(tag, &batches[*index].digest);
            let difference = first.add_vector(Self::hash_digest(tag, digest));
            let equation = Equation { difference, alternatives: Self::from_bit(number) };
            let equation = equation.eliminate_pivots(&pivots);
            if let Some(bit) = equation.difference.find_lowest_bit() {
                pivots[bit] = Some(equation);
            }
        }
        let difference = self.add_vector(Self::new(tag, batches));
        let Equation { difference, alternatives: mut chosen } =
            Equation { difference, alternatives: Self::default() }.eliminate_pivots(&pivots);
        while let Some(number) = chosen.find_lowest_bit() {
            let (index, digest) = alternatives[number];
            batches[index].digest = digest;
            chosen = chosen.add_vector(Self::from_bit(number));
        }
        (difference == Self::default()).then_some(())
    }

    fn hash_digest(tag: &Tag, digest: &Digest) -> Self {
        let halves = [0u8, 1].map(|half| hash_value("pelham/selector", &(half, tag, digest)).0);
        let words = halves.as_flattened().as_chunks().0;
        Self(std::array::from_fn(|index| u64::from_le_bytes(words[index])))
    }

    fn from_bit(bit: usize) -> Self {
        Self(std::array::from_fn(|index| u64::from(index == bit / 64) << (bit % 64)))
    }

    fn add_vector(self, other: Self) -> Self {
        Self(std::array::from_fn(|index| self.0[index] ^ other.0[index]))
    }

    fn find_lowest_bit(&self) -> Option<usize> {
        let index = self.0.iter().position(|word| *word != 0)?;
        Some(64 * index + self.0[index].trailing_zeros() as usize)
    }
}

impl Equation {
    /// Adds equations of `pivots`, which is indexed by their lowest bits, until none has this one's.
    fn eliminate_pivots(mut self, pivots: &[Option<Self>]) -> Self {
        while let Some(pivot) = self.difference.find_lowest_bit().and_then(|bit| pivots[bit]) {
            self.difference = self.difference.add_vector(pivot.difference);
            self.alternatives = self.alternatives.add_vector(pivot.alternatives);
        }
        self
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::{BatchName, BlockId, FullBlock};

    fn list_digests(name: BatchName, count: usize) -> impl Iterator<Item = Digest> {
        (0..count).map(move |number| hash_value("test", &(name, number)))
    }

    proptest! {
        #[test]
        fn block_resolves_to_the_proposers_digests(
            tag: [u8; 32],
            digest_count in 2..5usize,
            choices in prop::collection::vec(0..12usize, DigestSelector::MAX_ALTERNATIVE_COUNT),
        ) {
            let name_count = choices.len() / (digest_count - 1);
            let build_id = |(index, choice): (usize, &usize)| {
                let name = BatchName { round: 1 + index as u64 / 33, author: crate::ValidatorIndex::from_position(index % 33) };
                let digest = list_digests(name, digest_count).nth(choice % digest_count);
                BatchId { name, digest: digest.expect("the choice is below digest_count") }
            };
            let batches = Vec::from_iter(choices[..name_count].iter().enumerate().map(build_id));
            let parent = BlockId { round: 20, digest: Digest::ZERO };
            let FullBlock { block, batches } = FullBlock::new(120, parent, Tag(tag), batches);
            let resolved = block.resolve_batches(|name| list_digests(name, digest_count));
            prop_assert_eq!(resolved.as_ref(), Some(&batches));

            let omitted = batches[choices[0]].digest;
            let list_others = |name| list_digests(name, digest_count).filter(|x| *x != omitted);
            prop_assert_eq!(block.resolve_batches(list_others), None);
        }
    }
}
