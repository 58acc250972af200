//! Keyed 64-bit hashes, which stand for a digest between two parties that may both know it.

use borsh::{BorshDeserialize, BorshSerialize};
use rand::Rng;
use siphasher::sip::SipHasher24;

use crate::Digest;

/// A SipHash-2-4 key. Whoever chooses digests without knowing it causes a collision with a
/// probability of 2^-64 for each pair.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ShortHashKey([u8; 16]);

impl ShortHashKey {
    /// Draws a key. Third parties must not be able to predict `rng`.
    pub fn generate(rng: &mut impl Rng) -> Self {
        Self(rng.random())
    }

    /// Returns the short hash of `digest`.
    pub fn hash_digest(&self, digest: &Digest) -> u64 {
        SipHasher24::new_with_key(&self.0).hash(&digest.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn matches_the_reference_vector_for_32_bytes() {
        let key = ShortHashKey(std::array::from_fn(|index| index as u8));
        let digest = Digest(std::array::from_fn(|index| index as u8));
        assert_eq!(key.hash_digest(&digest), 0x7127_512f_72f2_7cce);
    }
}
