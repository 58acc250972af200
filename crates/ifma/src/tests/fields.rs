//! Field arithmetic against `num-bigint`, with operands at the documented bounds, which random curve
//! points never reach.

use num_bigint::BigUint;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;

use super::{detect_or_report_skip, scale_case_count};
use crate::bls12_381::field::Unreduced;
use crate::limbs::{Limbs, load_vector, store_vector};
use crate::{LANE_COUNT, call_kernel};

/// The largest limb of a Curve25519 field element.
const MAX_CURVE25519_LIMB: u64 = (1 << 51) + (1 << 15) - 1;
const MAX_BLS_LIMB: u64 = (1 << 52) - 1;
const BLS_MODULUS: &[u8] = b"1a0111ea397fe69a4b1ba7b6434bacd764774b84f38512bf6730d2a0f6b0f6241eabfffeb153ffffb9feffffffffaaab";

/// Returns the integer in `lane`, and asserts that no limb exceeds `max_limb`.
fn read_lane<const COUNT: usize>(
    limbs: &Limbs<COUNT>,
    lane: usize,
    limb_bits: usize,
    max_limb: u64,
) -> BigUint {
    limbs.0.iter().rev().fold(BigUint::ZERO, |value, &vector| {
        let limb = store_vector(vector)[lane];
        assert!(limb <= max_limb, "limb {limb:#x} exceeds {max_limb:#x}");
        (value << limb_bits) + limb
    })
}

fn load_lanes<const COUNT: usize>(lanes: [[u64; COUNT]; LANE_COUNT]) -> Limbs<COUNT> {
    Limbs(std::array::from_fn(|index| load_vector(lanes.map(|lane| lane[index]))))
}

/// Returns limbs near 0, near those of `p` and near the bound, and random limbs.
fn generate_curve25519_element(rng: &mut ChaCha20Rng) -> Limbs<5> {
    load_lanes(std::array::from_fn(|_| {
        let common_kind = rng.random_range(0..8);
        std::array::from_fn(|index| {
            let kind = if common_kind < 4 { common_kind } else { rng.random_range(0..5) };
            let offset = if index == 0 { rng.random_range(0..21) } else { 0 };
            let random_limb = rng.random_range(0..=MAX_CURVE25519_LIMB);
            [offset, (1 << 51) - 1 - offset, 1 << 51, MAX_CURVE25519_LIMB, random_limb][kind]
        })
    }))
}

/// Returns values below `factor * p`: next to multiples of `p`, and with extreme or random limbs.
fn generate_bls_element(rng: &mut ChaCha20Rng, modulus: &BigUint, factor: u64) -> Limbs<8> {
    let max_highest_limb = factor * u64::try_from(modulus >> (7 * 52)).unwrap() - 1;
    load_lanes(std::array::from_fn(|_| {
        let common_kind = rng.random_range(0..6);
        if common_kind == 5 {
            let value = modulus * rng.random_range(1..factor) + rng.random_range(0..3u8) - 1u8;
            let extract_limb = |index| (&value >> (52 * index)) & BigUint::from(MAX_BLS_LIMB);
            return std::array::from_fn(|index| extract_limb(index).try_into().unwrap());
        }
        std::array::from_fn(|index| {
            let kind = if common_kind < 3 { common_kind } else { rng.random_range(0..3) };
            let max_limb = if index == 7 { max_highest_limb } else { MAX_BLS_LIMB };
            [0, max_limb, rng.random_range(0..=max_limb)][kind]
        })
    }))
}

#[test]
fn curve25519_field_matches_integers_at_limb_bounds() {
    let Some(_) = detect_or_report_skip() else { return };
    let mut rng = ChaCha20Rng::seed_from_u64(1);
    let modulus = (BigUint::from(1u8) << 255) - 19u8;
    for _ in 0..scale_case_count(1000) {
        let [left, right] = [(); 2].map(|()| generate_curve25519_element(&mut rng));
        let results = call_kernel!([
            left.add(&right),
            left.subtract(&right),
            left.multiply(&right),
            left.square()
        ]);
        let (encodings, equal_lanes, negative_lanes) =
            call_kernel!((left.encode_bytes(), left.compare_equal(&right), left.is_negative()));
        for (lane, encoding) in encodings.iter().enumerate() {
            let read_residue = |limbs| read_lane(limbs, lane, 51, MAX_CURVE25519_LIMB) % &modulus;
            let (x, y): (BigUint, BigUint) = (read_residue(&left), read_residue(&right));
            let expected = [&x + &y, &x + &modulus - &y, &x * &y, &x * &x];
            assert_eq!(
                results.each_ref().map(read_residue),
                expected.map(|value| value % &modulus)
            );
            assert_eq!(BigUint::from_bytes_le(encoding), x);
            assert_eq!(equal_lanes >> lane & 1 == 1, x == y);
            assert_eq!(negative_lanes >> lane & 1 == 1, x.bit(0));
        }
    }
}

#[test]
fn bls_field_matches_integers_at_operand_bounds() {
    let Some(_) = detect_or_report_skip() else { return };
    let mut rng = ChaCha20Rng::seed_from_u64(1);
    let modulus = BigUint::parse_bytes(BLS_MODULUS, 16).unwrap();
    for _ in 0..scale_case_count(500) {
        let [left, right, subtrahend] =
            [1 << 13, 1 << 13, 255].map(|factor| generate_bls_element(&mut rng, &modulus, factor));
        // The imaginary part of a product in `Fp12` subtracts two sums of six products.
        let mut six_products = Unreduced::ZERO;
        (0..6).for_each(|_| call_kernel!(six_products.add_product(&left, &right)));
        let results = call_kernel!([
            left.add(&right),
            left.subtract(&subtrahend),
            left.scale(1023),
            left.multiply(&right),
            Unreduced::ZERO.subtract(&six_products).subtract(&six_products).reduce(),
        ]);
        for lane in 0..LANE_COUNT {
            let read_value = |limbs| read_lane(limbs, lane, 52, MAX_BLS_LIMB);
            let [x, y, z] = [&left, &right, &subtrahend].map(read_value);
            let [sum, difference, scaled, product, negated] = results.each_ref().map(read_value);
            assert_eq!(
                [sum, difference, scaled],
                [&x + &y, &x + &modulus * 256u16 - z, &x * 1023u16]
            );
            assert!(product < &modulus * 2u8 && negated < &modulus * 4u8);
            assert_eq!((product << 416) % &modulus, &x * &y % &modulus);
            assert_eq!(((negated << 416) + x * y * 12u8) % &modulus, BigUint::ZERO);
        }
    }
}
