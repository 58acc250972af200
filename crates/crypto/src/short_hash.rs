//! Keyed 64-bit hashes, which stand for a digest between two parties that may both know it.
//!
//! The hash is the multilinear universal family of Carter and Wegman. For a digest with the
//! little-endian words x0 to x3, it is x0 + k1 x1 + k2 x2 + k3 x3 modulo the prime 2^64 - 59.
//! It is no pseudorandom function: its values reveal the key, so they must stay as secret as that.

use borsh::{BorshDeserialize, BorshSerialize};
use rand::Rng;

use crate::Digest;

/// 2^64 modulo [`PRIME`].
const WORD_RESIDUE: u64 = 59;
const PRIME: u64 = WORD_RESIDUE.wrapping_neg();

/// Whoever chooses two digests without knowing this key or its hashes causes a collision with a
/// probability of at most 1 / (2^64 - 59), unless all four words are congruent. Finding two such
/// digests is as hard as finding a collision of BLAKE3.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ShortHashKey([u64; 3]);

impl ShortHashKey {
    /// Draws a key. Third parties must not be able to predict `rng`.
    pub fn generate(rng: &mut impl Rng) -> Self {
        Self([(); 3].map(|()| rng.random_range(0..PRIME)))
    }

    /// Returns the short hash of `digest`.
    #[inline]
    pub fn hash_digest(&self, digest: &Digest) -> u64 {
        let words = digest.0.as_chunks().0;
        let get_word = |index: usize| u128::from(u64::from_le_bytes(words[index]));
        let get_term = |index: usize| fold_words(u128::from(self.0[index]) * get_word(index + 1));
        // The sum is below 2^72, and its folded value is below twice the prime.
        let sum = fold_words(get_word(0) + get_term(0) + get_term(1) + get_term(2));
        sum.checked_sub(PRIME.into()).unwrap_or(sum) as u64
    }
}

/// Returns a value below 2^70 that is congruent to `value`.
#[inline]
fn fold_words(value: u128) -> u128 {
    (value >> 64) * u128::from(WORD_RESIDUE) + u128::from(value as u64)
}

#[cfg(test)]
mod tests {
    use rand::seq::IndexedRandom;

    use super::*;

    #[test]
    fn hash_equals_its_definition_for_extreme_and_random_words() {
        let (mut rng, prime) = (rand::rng(), u128::from(PRIME));
        let mut choose_word = || {
            let words = [0, 1, PRIME - 1, PRIME, u64::MAX, rng.random(), rng.random()];
            *words.choose(&mut rng).unwrap()
        };
        for _ in 0..100_000 {
            let (key, words) = ([(); 3].map(|()| choose_word()), [(); 4].map(|()| choose_word()));
            let factors = [1].into_iter().chain(key);
            let terms = factors.zip(words).map(|(x, y)| u128::from(x) * u128::from(y) % prime);
            let digest = Digest(words.map(u64::to_le_bytes).as_flattened().try_into().unwrap());
            let hash = ShortHashKey(key).hash_digest(&digest);
            assert_eq!(u128::from(hash), terms.sum::<u128>() % prime, "{key:?}, {words:?}");
        }
    }
}
