//! Eight multi-precision integers side by side, and the movement of data between lanes.

use std::arch::x86_64::*;
use std::mem::transmute;

use crate::LANE_COUNT;

/// One bit for each lane.
pub type Mask = u8;

/// Vector `i` holds limb `i` of the integer in each lane. Each field defines its radix and bounds.
#[derive(Clone, Copy)]
pub struct Limbs<const COUNT: usize>(pub [__m512i; COUNT]);

pub const fn load_vector(lanes: [u64; LANE_COUNT]) -> __m512i {
    // SAFETY: both types are 64 bytes for which every bit pattern is valid.
    unsafe { transmute(lanes) }
}

pub const fn store_vector(vector: __m512i) -> [u64; LANE_COUNT] {
    // SAFETY: both types are 64 bytes for which every bit pattern is valid.
    unsafe { transmute(vector) }
}

impl<const COUNT: usize> Limbs<COUNT> {
    pub const ZERO: Self = Self::splat([0; COUNT]);

    /// Puts the same integer in every lane.
    pub const fn splat(limbs: [u64; COUNT]) -> Self {
        let mut vectors = [load_vector([0; LANE_COUNT]); COUNT];
        let mut index = 0;
        while index < COUNT {
            vectors[index] = load_vector([limbs[index]; LANE_COUNT]);
            index += 1;
        }
        Self(vectors)
    }

    /// Splits integers of little-endian 64-bit words into limbs of `limb_bits`, and drops any bits
    /// above the last limb.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn from_words<const WORDS: usize>(
        lanes: &[[u64; WORDS]; LANE_COUNT],
        limb_bits: usize,
    ) -> Self {
        let words = Limbs::<WORDS>::from_fn(|word| load_vector(lanes.map(|lane| lane[word])));
        let get_word = |index| words.0.get(index).copied().unwrap_or(_mm512_setzero_si512());
        Self::from_fn(|index| {
            let (word, shift) = (index * limb_bits / 64, (index * limb_bits % 64) as i64);
            let low = _mm512_srlv_epi64(get_word(word), _mm512_set1_epi64(shift));
            let high = _mm512_sllv_epi64(get_word(word + 1), _mm512_set1_epi64(64 - shift));
            _mm512_and_si512(_mm512_or_si512(low, high), _mm512_set1_epi64((1 << limb_bits) - 1))
        })
    }

    /// Inverts [`Self::from_words`] for one lane, whose limbs must be below `2^limb_bits`.
    #[inline]
    pub fn extract_words<const WORDS: usize>(&self, lane: usize, limb_bits: usize) -> [u64; WORDS] {
        let mut words = [0; WORDS];
        for (index, &vector) in self.0.iter().enumerate() {
            let shifted = u128::from(store_vector(vector)[lane]) << (index * limb_bits % 64);
            let targets = words.iter_mut().skip(index * limb_bits / 64);
            targets
                .zip([shifted as u64, (shifted >> 64) as u64])
                .for_each(|(word, bits)| *word |= bits);
        }
        words
    }

    /// Unlike `array::from_fn`, this has the target feature, so that `get_limb` is inlined.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn from_fn(mut get_limb: impl FnMut(usize) -> __m512i) -> Self {
        let mut result = Self::ZERO;
        for index in 0..COUNT {
            result.0[index] = get_limb(index);
        }
        result
    }

    /// Takes the lanes in `mask` from `other`.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn blend(&self, mask: Mask, other: &Self) -> Self {
        Self::from_fn(|index| _mm512_mask_blend_epi64(mask, self.0[index], other.0[index]))
    }

    /// Fills each lane from the lane that `sources` names: 0 to 7 in `self`, 8 to 15 in `other`.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn permute(&self, sources: __m512i, other: &Self) -> Self {
        Self::from_fn(|index| _mm512_permutex2var_epi64(self.0[index], sources, other.0[index]))
    }
}

/// Moves lane `j` of `rows[i]` to lane `i` of `rows[j]`.
#[target_feature(enable = "avx512ifma")]
pub fn transpose_lanes<const LIMBS: usize, const ELEMENTS: usize>(
    rows: &mut [[Limbs<LIMBS>; ELEMENTS]; LANE_COUNT],
) {
    let even_lanes = load_vector([0, 2, 4, 6, 8, 10, 12, 14]);
    let odd_lanes = load_vector([1, 3, 5, 7, 9, 11, 13, 15]);
    for element in 0..ELEMENTS {
        for limb in 0..LIMBS {
            let mut matrix = Limbs::<LANE_COUNT>::from_fn(|row| rows[row][element].0[limb]);
            // Each pass rotates the six bits of (row, lane) by one.
            for _ in 0..3 {
                matrix = Limbs::from_fn(|row| {
                    let sources = if row < 4 { even_lanes } else { odd_lanes };
                    _mm512_permutex2var_epi64(
                        matrix.0[row % 4 * 2],
                        sources,
                        matrix.0[row % 4 * 2 + 1],
                    )
                });
            }
            for (row, vector) in rows.iter_mut().zip(matrix.0) {
                row[element].0[limb] = vector;
            }
        }
    }
}
