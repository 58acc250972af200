//! Integers modulo `p = 2^255 - 19` in five limbs of 51 bits.
//!
//! Every operation accepts and returns limbs below `2^51 + 2^15`, so each limb fits the 52-bit
//! multiplier, and each value is below `2 p`. Every operation runs in constant time.

use std::arch::x86_64::*;

use crate::LANE_COUNT;
use crate::limbs::{Limbs, Mask, load_vector};

pub type Field = Limbs<5>;

const LIMB_BITS: usize = 51;
const LIMB_MAX: u64 = (1 << LIMB_BITS) - 1;
const LIMB_MASK: __m512i = load_vector([LIMB_MAX; LANE_COUNT]);
const NINETEEN: __m512i = load_vector([19; LANE_COUNT]);
const TWICE_MODULUS: Field =
    Field::splat([2 * (LIMB_MAX - 18), 2 * LIMB_MAX, 2 * LIMB_MAX, 2 * LIMB_MAX, 2 * LIMB_MAX]);

impl Field {
    pub const ONE: Self = Self::splat([1, 0, 0, 0, 0]);
    pub const SQRT_MINUS_ONE: Self = Self::splat([
        0x61b274a0ea0b0,
        0xd5a5fc8f189d,
        0x7ef5e9cbd0c60,
        0x78595a6804c9e,
        0x2b8324804fc1d,
    ]);

    /// Ignores bit 255, and accepts values from `p` upward.
    #[target_feature(enable = "avx512ifma")]
    pub fn from_bytes(encodings: [&[u8; 32]; LANE_COUNT]) -> Self {
        let read_words = |bytes: &[u8; 32]| -> [u64; 4] {
            std::array::from_fn(|word| u64::from_le_bytes(bytes.as_chunks().0[word]))
        };
        Self::from_words(&encodings.map(read_words), LIMB_BITS)
    }

    /// Returns the canonical encodings.
    #[target_feature(enable = "avx512ifma")]
    pub fn encode_bytes(&self) -> [[u8; 32]; LANE_COUNT] {
        let canonical = self.reduce_fully();
        let mut encodings = [[0; 32]; LANE_COUNT];
        for (lane, bytes) in encodings.iter_mut().enumerate() {
            let words = canonical.extract_words::<4>(lane, LIMB_BITS);
            bytes.copy_from_slice(words.map(u64::to_le_bytes).as_flattened());
        }
        encodings
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn add(&self, other: &Self) -> Self {
        Self::from_fn(|index| _mm512_add_epi64(self.0[index], other.0[index])).carry()
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn subtract(&self, other: &Self) -> Self {
        self.add(&Self::from_fn(|index| _mm512_sub_epi64(TWICE_MODULUS.0[index], other.0[index])))
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn negate(&self) -> Self {
        Self::ZERO.subtract(self)
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn multiply(&self, other: &Self) -> Self {
        let (mut low, mut high) = (Limbs::<10>::ZERO, Limbs::<10>::ZERO);
        for i in 0..5 {
            for j in 0..5 {
                low.0[i + j] = _mm512_madd52lo_epu64(low.0[i + j], self.0[i], other.0[j]);
                high.0[i + j + 1] = _mm512_madd52hi_epu64(high.0[i + j + 1], self.0[i], other.0[j]);
            }
        }
        Self::reduce_product(&low, &high)
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn square(&self) -> Self {
        let (mut low, mut high) = (Limbs::<10>::ZERO, Limbs::<10>::ZERO);
        for i in 0..5 {
            for j in 0..i {
                low.0[i + j] = _mm512_madd52lo_epu64(low.0[i + j], self.0[i], self.0[j]);
                high.0[i + j + 1] = _mm512_madd52hi_epu64(high.0[i + j + 1], self.0[i], self.0[j]);
            }
        }
        let double =
            |half: Limbs<10>| Limbs::from_fn(|index| _mm512_slli_epi64::<1>(half.0[index]));
        let (mut low, mut high) = (double(low), double(high));
        for i in 0..5 {
            low.0[2 * i] = _mm512_madd52lo_epu64(low.0[2 * i], self.0[i], self.0[i]);
            high.0[2 * i + 1] = _mm512_madd52hi_epu64(high.0[2 * i + 1], self.0[i], self.0[i]);
        }
        Self::reduce_product(&low, &high)
    }

    /// Returns the lanes in which the two values are congruent.
    #[target_feature(enable = "avx512ifma")]
    pub fn compare_equal(&self, other: &Self) -> Mask {
        let difference = self.subtract(other).reduce_fully();
        difference
            .0
            .iter()
            .fold(Mask::MAX, |mask, &limb| mask & _mm512_testn_epi64_mask(limb, limb))
    }

    /// Returns the lanes whose canonical value is odd, which RFC 9496 calls negative.
    #[target_feature(enable = "avx512ifma")]
    pub fn is_negative(&self) -> Mask {
        _mm512_test_epi64_mask(self.reduce_fully().0[0], Self::ONE.0[0])
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn negate_lanes(&self, mask: Mask) -> Self {
        self.blend(mask, &self.negate())
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn compute_absolute_value(&self) -> Self {
        self.negate_lanes(self.is_negative())
    }

    /// Returns the lanes in which `self / denominator` is a square, and there the nonnegative root.
    #[target_feature(enable = "avx512ifma")]
    pub fn compute_ratio_root(&self, denominator: &Self) -> (Mask, Self) {
        let product = self.multiply(denominator);
        let root = self.multiply(&product.raise_to_root_exponent());
        let check = root.square().multiply(denominator);
        let is_flipped = check.compare_equal(&self.negate());
        let root = root.blend(is_flipped, &root.multiply(&Self::SQRT_MINUS_ONE));
        (check.compare_equal(self) | is_flipped, root.compute_absolute_value())
    }

    /// Raises to `(p - 5) / 8 = 2^252 - 3`. The exponent of `ones_k` is `2^k - 1`.
    #[target_feature(enable = "avx512ifma")]
    fn raise_to_root_exponent(&self) -> Self {
        let ones_2 = self.square_and_multiply(1, self);
        let ones_5 = ones_2.square_and_multiply(2, &ones_2).square_and_multiply(1, self);
        let ones_10 = ones_5.square_and_multiply(5, &ones_5);
        let ones_25 = ones_10.square_and_multiply(10, &ones_10).square_and_multiply(5, &ones_5);
        let ones_50 = ones_25.square_and_multiply(25, &ones_25);
        let ones_125 = ones_50.square_and_multiply(50, &ones_50).square_and_multiply(25, &ones_25);
        ones_125.square_and_multiply(125, &ones_125).square_and_multiply(2, self)
    }

    #[target_feature(enable = "avx512ifma")]
    fn square_and_multiply(&self, square_count: usize, factor: &Self) -> Self {
        let mut power = *self;
        for _ in 0..square_count {
            power = power.square();
        }
        power.multiply(factor)
    }

    /// The multiplier splits products at bit 52 and the radix is `2^51`, so `high` counts twice.
    /// Each column is below `15 * 2^52`, and below `2^61` after folding with `2^255 = 19`.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn reduce_product(low: &Limbs<10>, high: &Limbs<10>) -> Self {
        let get_column =
            |index: usize| _mm512_add_epi64(low.0[index], _mm512_slli_epi64::<1>(high.0[index]));
        let folded = Self::from_fn(|index| {
            let upper = get_column(index + 5);
            let times_18 =
                _mm512_add_epi64(_mm512_slli_epi64::<4>(upper), _mm512_slli_epi64::<1>(upper));
            _mm512_add_epi64(_mm512_add_epi64(get_column(index), upper), times_18)
        });
        folded.carry()
    }

    /// Restores the limb bound from limbs below `2^61`, with five independent carries.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn carry(&self) -> Self {
        Self::from_fn(|index| {
            let limb = _mm512_and_si512(self.0[index], LIMB_MASK);
            let carry = _mm512_srli_epi64::<51>(self.0[(index + 4) % 5]);
            match index {
                0 => _mm512_madd52lo_epu64(limb, carry, NINETEEN),
                _ => _mm512_add_epi64(limb, carry),
            }
        })
    }

    /// Returns the value below `p`. A value is at least `p` exactly if adding 19 reaches `2^255`.
    #[target_feature(enable = "avx512ifma")]
    fn reduce_fully(&self) -> Self {
        let overflow = (self.0.iter())
            .fold(NINETEEN, |carry, &limb| _mm512_srli_epi64::<51>(_mm512_add_epi64(limb, carry)));
        let mut carry = _mm512_madd52lo_epu64(_mm512_setzero_si512(), overflow, NINETEEN);
        Self::from_fn(|index| {
            let sum = _mm512_add_epi64(self.0[index], carry);
            carry = _mm512_srli_epi64::<51>(sum);
            _mm512_and_si512(sum, LIMB_MASK)
        })
    }
}
