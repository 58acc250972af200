//! The check that a product of two optimal ate pairings is 1.
//!
//! The Miller loop and the five exponentiations by the curve parameter `z` run in lanes. `blst`
//! computes the lines and the few remaining field operations.

use blst::{
    blst_fp12, blst_fp12_conjugate, blst_fp12_frobenius_map, blst_fp12_inverse, blst_fp12_is_one,
    blst_p1_affine,
};

use super::extension::Extension;
use super::field::Field;
use crate::PairingLines;

/// The absolute value of `z`, which is negative.
const PARAMETER: u64 = 0xd201_0000_0001_0000;

#[target_feature(enable = "avx512ifma")]
pub fn is_pairing_product_one(pairs: [(&blst_p1_affine, &PairingLines); 2]) -> bool {
    let result = apply_final_exponentiation(run_miller_loop(pairs).convert_to_blst());
    // SAFETY: the pointer comes from a reference.
    unsafe { blst_fp12_is_one(&result) }
}

/// Returns the bits of the parameter below its highest, from high to low.
fn iterate_parameter_bits() -> impl Iterator<Item = bool> {
    (0..63).rev().map(|index| PARAMETER >> index & 1 == 1)
}

/// Returns the product of both Miller functions, up to conjugation and a factor in `Fp`. Neither
/// affects whether the final exponentiation yields 1.
///
/// A line `(l0, l1, l2)` of `blst` has the value `l0 - 2 x l1 w^2 + 2 y l2 w^3` at `(x, y)`. Lanes
/// 0 to 2 hold the first pair's line, and lanes 4 to 6 the second pair's.
#[target_feature(enable = "avx512ifma")]
fn run_miller_loop(
    [(p, p_lines), (q, q_lines)]: [(&blst_p1_affine, &PairingLines); 2],
) -> Extension {
    let doubled = Field::from_blst([p.x, p.x, p.y, p.y, q.x, q.x, q.y, q.y]).scale(2);
    let factors = doubled.blend(0b0010_0010, &doubled.negate()).blend(0b0001_0001, &Field::ONE);
    let mut product = Extension::create_one();
    let mut line_pairs = p_lines.iter().zip(q_lines);
    for is_bit_set in iterate_parameter_bits() {
        product = product.multiply(&product);
        for (p_line, q_line) in line_pairs.by_ref().take(1 + usize::from(is_bit_set)) {
            let evaluate_part = |part: usize| {
                let [p0, p1, p2] = p_line.fp2.map(|coefficient| coefficient.fp[part]);
                let [q0, q1, q2] = q_line.fp2.map(|coefficient| coefficient.fp[part]);
                Field::from_blst_scaled([p0, p1, p2, p2, q0, q1, q2, q2]).multiply(&factors)
            };
            let values = Extension { real: evaluate_part(0), imaginary: evaluate_part(1) };
            product = product.multiply_sparse(&values, [(0, 0), (1, 2), (2, 3)]);
            product = product.multiply_sparse(&values, [(4, 0), (5, 2), (6, 3)]);
        }
    }
    product
}

/// Raises to `3 (p^12 - 1) / r = (p^6 - 1) (p^2 + 1) ((z - 1)^2 (z + p) (z^2 + p^2 - 1) + 3)`
/// (Hayashida, Hayasaka and Teruya, 2020). After the first two factors, conjugation is inversion.
#[target_feature(enable = "avx512ifma")]
fn apply_final_exponentiation(value: blst_fp12) -> blst_fp12 {
    let unitary = conjugate_element(value) * invert_element(value);
    let base = apply_frobenius(unitary, 2) * unitary;
    let mut power = raise_to_parameter(base) * conjugate_element(base);
    power = raise_to_parameter(power) * conjugate_element(power);
    power = raise_to_parameter(power) * apply_frobenius(power, 1);
    power = raise_to_parameter(raise_to_parameter(power))
        * apply_frobenius(power, 2)
        * conjugate_element(power);
    power * base * base * base
}

/// Raises an element of the cyclotomic subgroup to `z`.
#[target_feature(enable = "avx512ifma")]
fn raise_to_parameter(element: blst_fp12) -> blst_fp12 {
    let base = Extension::from_blst(&element);
    let mut power = base;
    for is_bit_set in iterate_parameter_bits() {
        power = power.square_cyclotomic();
        if is_bit_set {
            power = power.multiply(&base);
        }
    }
    conjugate_element(power.convert_to_blst())
}

fn conjugate_element(mut element: blst_fp12) -> blst_fp12 {
    // SAFETY: the pointer comes from a reference.
    unsafe { blst_fp12_conjugate(&mut element) };
    element
}

fn invert_element(element: blst_fp12) -> blst_fp12 {
    let mut inverse = element;
    // SAFETY: both pointers come from references.
    unsafe { blst_fp12_inverse(&mut inverse, &element) };
    inverse
}

/// Raises to `p^power`, for `power` from 1 to 3.
fn apply_frobenius(element: blst_fp12, power: usize) -> blst_fp12 {
    assert!((1..=3).contains(&power), "blst has no Frobenius table for power {power}");
    let mut image = element;
    // SAFETY: both pointers come from references, and `power` indexes an existing table.
    unsafe { blst_fp12_frobenius_map(&mut image, &element, power) };
    image
}
