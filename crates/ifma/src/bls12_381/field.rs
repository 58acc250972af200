//! The 381-bit base field in eight limbs of 52 bits, in Montgomery form with `R = 2^416`.
//!
//! Limbs are always below `2^52`, but values are not reduced below `p`. `R` exceeds `2^35 p`, so a
//! sum of products below `2^35 p^2` reduces to a value below `2 p` without a final subtraction.
//! Callers keep factors below `2^13 p` and subtrahends below `255 p`; debug builds check both.

use std::arch::x86_64::*;

use blst::{blst_fp, blst_fp_from_uint64};

use crate::LANE_COUNT;
use crate::limbs::{Limbs, load_vector, store_vector};

pub type Field = Limbs<8>;

const LIMB_BITS: usize = 52;
const LIMB_MASK: __m512i = load_vector([(1 << LIMB_BITS) - 1; LANE_COUNT]);
const MODULUS: Field = Field::splat([
    0xeffffffffaaab,
    0xfeb153ffffb9f,
    0x6b0f6241eabff,
    0x12bf6730d2a0f,
    0x764774b84f385,
    0x1ba7b6434bacd,
    0x1ea397fe69a4b,
    0x1a011,
]);
/// `256 p`, which keeps differences nonnegative.
const SUBTRACTION_OFFSET: Field = Field::splat([
    0xfffffffaaab00,
    0xb153ffffb9fef,
    0xf6241eabfffe,
    0xbf6730d2a0f6b,
    0x4774b84f38512,
    0xa7b6434bacd76,
    0xa397fe69a4b1b,
    0x1a0111e,
]);
/// `-1 / p` modulo `2^52`.
const MONTGOMERY_FACTOR: __m512i = load_vector([0x3fffcfffcfffd; LANE_COUNT]);
/// `2^448` modulo `p`. A product with it converts from the Montgomery radix of `blst`, `2^384`.
const BLST_CONVERSION_FACTOR: Field = Field::splat([
    0x7fde37dba9366,
    0x4e27525bc342b,
    0x1f5b1e9778489,
    0xb872b2b91b9dc,
    0xb206f497dfcaf,
    0x4137cc89a9b0b,
    0xd9d20d7e39959,
    0x411c,
]);

impl Field {
    pub const ONE: Self = Self::splat([
        0x6480ea8e9b9af,
        0x65766c8fe444f,
        0x8b540fea96f7d,
        0x3b2ee82efd422,
        0xa6723e5f0ade5,
        0xff6eb6fdd4230,
        0xe06ef23c24a25,
        0x14c8e,
    ]);

    /// Returns `elements / 2^32`: the limbs of `blst` without a change of Montgomery radix.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn from_blst_scaled(elements: [blst_fp; LANE_COUNT]) -> Self {
        Self::from_words(&elements.map(|element| element.l), LIMB_BITS)
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn from_blst(elements: [blst_fp; LANE_COUNT]) -> Self {
        Self::from_blst_scaled(elements).multiply(&BLST_CONVERSION_FACTOR)
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn convert_to_blst(&self) -> [blst_fp; LANE_COUNT] {
        let integers = self.multiply(&Self::splat([1, 0, 0, 0, 0, 0, 0, 0]));
        std::array::from_fn(|lane| {
            let words = integers.extract_words::<6>(lane, LIMB_BITS);
            let mut element = blst_fp::default();
            // SAFETY: `blst` reads six words. They are at most `p`, and it reduces them fully.
            unsafe { blst_fp_from_uint64(&mut element, words.as_ptr()) };
            element
        })
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn add(&self, other: &Self) -> Self {
        Self::from_fn(|index| _mm512_add_epi64(self.0[index], other.0[index])).carry()
    }

    /// Returns `self + 256 p - other`.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn subtract(&self, other: &Self) -> Self {
        debug_assert!(other.is_below_multiple(255), "a subtrahend must be below 255 p");
        self.add(&Self::from_fn(|index| {
            _mm512_sub_epi64(SUBTRACTION_OFFSET.0[index], other.0[index])
        }))
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn negate(&self) -> Self {
        Self::ZERO.subtract(self)
    }

    /// Multiplies by an integer below `2^10`, without reduction.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn scale(&self, factor: i64) -> Self {
        Self::from_fn(|index| _mm512_mullox_epi64(self.0[index], _mm512_set1_epi64(factor))).carry()
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn multiply(&self, other: &Self) -> Self {
        Self::sum_products(&[[self, other]])
    }

    /// Returns the sum of `products`, with one Montgomery reduction.
    #[target_feature(enable = "avx512ifma")]
    pub fn sum_products(products: &[[&Self; 2]]) -> Self {
        let mut sum = Unreduced::ZERO;
        for [left, right] in products {
            sum.add_product(left, right);
        }
        sum.reduce()
    }

    /// Propagates signed carries through a nonnegative value.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn carry(&self) -> Self {
        let mut carry = _mm512_setzero_si512();
        Self::from_fn(|index| {
            let sum = _mm512_add_epi64(self.0[index], carry);
            carry = _mm512_srai_epi64::<52>(sum);
            _mm512_and_si512(sum, LIMB_MASK)
        })
    }

    fn is_below_multiple(&self, factor: u64) -> bool {
        let bound = factor * store_vector(MODULUS.0[7])[0];
        store_vector(self.0[7]).iter().all(|&highest_limb| highest_limb < bound)
    }
}

/// A double-width value in 16 signed columns. A product adds less than `2^56` to a column, and so
/// does the reduction, so a value may hold 64 products.
pub type Unreduced = Limbs<16>;

impl Unreduced {
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn add_product(&mut self, left: &Field, right: &Field) {
        debug_assert!(left.is_below_multiple(1 << 13) && right.is_below_multiple(1 << 13));
        unroll_rows(|row| self.add_row(row, left.0[row], right));
    }

    /// Returns `self + p R - other`. Its reduction exceeds that of `self` by at most `p`.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn subtract(&self, other: &Self) -> Self {
        Self::from_fn(|index| {
            let difference = _mm512_sub_epi64(self.0[index], other.0[index]);
            if index < 8 { difference } else { _mm512_add_epi64(difference, MODULUS.0[index - 8]) }
        })
    }

    /// Divides by `R` modulo `p`. Each row adds the multiple of `p` that clears its column.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn reduce(mut self) -> Field {
        unroll_rows(|row| {
            let quotient =
                _mm512_madd52lo_epu64(_mm512_setzero_si512(), self.0[row], MONTGOMERY_FACTOR);
            self.add_row(row, quotient, &MODULUS);
            self.0[row + 1] =
                _mm512_add_epi64(self.0[row + 1], _mm512_srai_epi64::<52>(self.0[row]));
        });
        Field::from_fn(|index| self.0[8 + index]).carry()
    }

    /// Adds `limb * factor` to the columns from `row` upward.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn add_row(&mut self, row: usize, limb: __m512i, factor: &Field) {
        for (index, &factor_limb) in factor.0.iter().enumerate() {
            let column = row + index;
            self.0[column] = _mm512_madd52lo_epu64(self.0[column], limb, factor_limb);
            self.0[column + 1] = _mm512_madd52hi_epu64(self.0[column + 1], limb, factor_limb);
        }
    }
}

/// Visits rows 0 to 7 without a loop, whose variable index would force the columns into memory.
#[inline]
#[target_feature(enable = "avx512ifma")]
fn unroll_rows(mut visit_row: impl FnMut(usize)) {
    visit_row(0);
    visit_row(1);
    visit_row(2);
    visit_row(3);
    visit_row(4);
    visit_row(5);
    visit_row(6);
    visit_row(7);
}
