//! The ristretto255 encoding, with the steps and names of RFC 9496, section 4.3.

use super::edwards::{D, EdwardsPoints};
use super::field::Field;
use crate::LANE_COUNT;
use crate::limbs::Mask;

/// `1 / sqrt(-1 - d)`.
const INVSQRT_A_MINUS_D: Field = Field::splat([
    0xfdaa805d40ea,
    0x2eb482e57d339,
    0x7610274bc58,
    0x6510b613dc8ff,
    0x786c8905cfaff,
]);

#[target_feature(enable = "avx512ifma")]
pub fn decode_points(encodings: [&[u8; 32]; LANE_COUNT]) -> Option<EdwardsPoints> {
    let s = Field::from_bytes(encodings);
    let canonical = s.encode_bytes();
    let byte_pairs = canonical.as_flattened().iter().zip(encodings.into_iter().flatten());
    let changed_bits = byte_pairs.fold(0, |bits, (left, right)| bits | (left ^ right));

    let s_squared = s.square();
    let (u1, u2) = (Field::ONE.subtract(&s_squared), Field::ONE.add(&s_squared));
    let u2_squared = u2.square();
    let v = D.multiply(&u1.square()).add(&u2_squared).negate();
    let (was_square, invsqrt) = Field::ONE.compute_ratio_root(&v.multiply(&u2_squared));
    let den_x = invsqrt.multiply(&u2);
    let den_y = invsqrt.multiply(&den_x).multiply(&v);
    let x = s.add(&s).multiply(&den_x).compute_absolute_value();
    let y = u1.multiply(&den_y);
    let t = x.multiply(&y);

    let is_valid =
        was_square & !s.is_negative() & !t.is_negative() & !y.compare_equal(&Field::ZERO);
    (is_valid == Mask::MAX && changed_bits == 0).then_some([x, y, Field::ONE, t])
}

#[target_feature(enable = "avx512ifma")]
pub fn encode_points([x0, y0, z, t]: &EdwardsPoints) -> [[u8; 32]; LANE_COUNT] {
    let (u1, u2) = (z.add(y0).multiply(&z.subtract(y0)), x0.multiply(y0));
    let (_, invsqrt) = Field::ONE.compute_ratio_root(&u1.multiply(&u2.square()));
    let (den1, den2) = (invsqrt.multiply(&u1), invsqrt.multiply(&u2));
    let z_inv = den1.multiply(&den2).multiply(t);
    let rotate = t.multiply(&z_inv).is_negative();
    let x = x0.blend(rotate, &y0.multiply(&Field::SQRT_MINUS_ONE));
    let y = y0.blend(rotate, &x0.multiply(&Field::SQRT_MINUS_ONE));
    let den_inv = den2.blend(rotate, &den1.multiply(&INVSQRT_A_MINUS_D));
    let y = y.negate_lanes(x.multiply(&z_inv).is_negative());
    den_inv.multiply(&z.subtract(&y)).compute_absolute_value().encode_bytes()
}
