//! Straus's multiscalar multiplication on `blst`'s field, with affine additions that share inversions.
//!
//! An addition then takes six multiplications in place of ten or more. The result decides nothing:
//! its caller verifies it with a pairing. The safety argument of the parent module applies.

use std::{iter::zip, ptr};

use blst::*;

use super::SignaturePoint;

/// The width of the non-adjacent form. Each point needs `2^(WINDOW_BITS - 2)` odd multiples.
const WINDOW_BITS: usize = 5;
/// The non-adjacent form of a 255-bit scalar has at most this many digits.
const MAX_DIGIT_COUNT: usize = 256;

type Point = blst_p1_affine;

/// Returns the sum of `points` times the little-endian `scalars`, in variable time. Returns `None`
/// if a point is the identity, or two addends have the same x. Valid shares do not cause either.
pub fn sum_products(points: &[Point], scalars: &[[u8; 32]]) -> Option<blst_p1> {
    let odd_multiples = compute_odd_multiples(points)?;
    let mut addends_by_bit = vec![Vec::new(); MAX_DIGIT_COUNT];
    for (point_index, scalar) in scalars.iter().enumerate() {
        for (bit_index, digit) in list_nonzero_digits(scalar) {
            let multiple = odd_multiples[digit.unsigned_abs() as usize / 2][point_index];
            addends_by_bit[bit_index].push(SignaturePoint(multiple).negate_if(digit < 0).0);
        }
    }
    while addends_by_bit.iter().any(|addends| addends.len() > 1) {
        let pairs = addends_by_bit.iter().flat_map(|addends| addends.rchunks_exact(2));
        let mut sums =
            add_pairs(&Vec::from_iter(pairs.map(|pair| (&pair[0], &pair[1]))))?.into_iter();
        for addends in &mut addends_by_bit {
            let pair_count = addends.len() / 2;
            addends.truncate(addends.len() % 2);
            addends.extend(sums.by_ref().take(pair_count));
        }
    }
    let mut sum = blst_p1::default();
    let sum_pointer = ptr::from_mut(&mut sum);
    for addends in addends_by_bit.iter().rev().skip_while(|addends| addends.is_empty()) {
        unsafe { blst_p1_double(sum_pointer, sum_pointer) };
        if let Some(addend) = addends.first() {
            unsafe { blst_p1_add_or_double_affine(sum_pointer, sum_pointer, addend) };
        }
    }
    Some(sum)
}

/// Returns `points` times 1, 3, 5 and so on.
fn compute_odd_multiples(points: &[Point]) -> Option<Vec<Vec<Point>>> {
    let double_point = |point: &Point| {
        let (mut projective, mut double) = (blst_p1::default(), blst_p1::default());
        unsafe { blst_p1_from_affine(&mut projective, point) };
        unsafe { blst_p1_double(&mut double, &projective) };
        unsafe { !blst_p1_is_inf(&double) }.then_some(double)
    };
    let doubles = p1_affines::from(&points.iter().map(double_point).collect::<Option<Vec<_>>>()?);
    let mut multiples = vec![points.to_vec()];
    for index in 1..1 << (WINDOW_BITS - 2) {
        multiples.push(add_pairs(&Vec::from_iter(zip(&multiples[index - 1], doubles.as_slice())))?);
    }
    Some(multiples)
}

/// Returns the bit index and the odd value of each nonzero digit of `scalar`'s non-adjacent form.
fn list_nonzero_digits(scalar: &[u8; 32]) -> Vec<(usize, i32)> {
    let get_byte = |index: usize| scalar.get(index).map_or(0, |byte| i32::from(*byte));
    let (mut digits, mut bit_index, mut carry) = (Vec::new(), 0, 0);
    while bit_index < MAX_DIGIT_COUNT {
        let bits = (get_byte(bit_index / 8) | get_byte(bit_index / 8 + 1) << 8) >> (bit_index % 8);
        let window = carry + bits % (1 << WINDOW_BITS);
        if window % 2 == 0 {
            bit_index += 1;
            continue;
        }
        carry = window >> (WINDOW_BITS - 1);
        digits.push((bit_index, window - (carry << WINDOW_BITS)));
        bit_index += WINDOW_BITS;
    }
    digits
}

/// Returns the sum of each pair, or `None` if a pair has equal x coordinates.
fn add_pairs(pairs: &[(&Point, &Point)]) -> Option<Vec<Point>> {
    let (mut product, mut inverse) = (blst_fp::default(), blst_fp::default());
    unsafe { blst_fp_from_uint64(&mut product, [1, 0, 0, 0, 0, 0].as_ptr()) };
    // Until the second pass, a sum holds its pair's difference in x and the product of the earlier ones.
    let mut sums = vec![Point::default(); pairs.len()];
    for ((left, right), sum) in zip(pairs, &mut sums) {
        (sum.x, sum.y) = (subtract_elements(&right.x, &left.x), product);
        product = multiply_elements(&sum.x, &sum.y);
    }
    if product == blst_fp::default() {
        return None;
    }
    unsafe { blst_fp_inverse(&mut inverse, &product) };
    for ((left, right), sum) in zip(pairs, &mut sums).rev() {
        let slope = multiply_elements(
            &multiply_elements(&inverse, &sum.y),
            &subtract_elements(&right.y, &left.y),
        );
        inverse = multiply_elements(&inverse, &sum.x);
        sum.x = subtract_elements(
            &subtract_elements(&multiply_elements(&slope, &slope), &left.x),
            &right.x,
        );
        sum.y = subtract_elements(
            &multiply_elements(&slope, &subtract_elements(&left.x, &sum.x)),
            &left.y,
        );
    }
    Some(sums)
}

fn multiply_elements(left: &blst_fp, right: &blst_fp) -> blst_fp {
    let mut product = blst_fp::default();
    unsafe { blst_fp_mul(&mut product, left, right) };
    product
}

fn subtract_elements(left: &blst_fp, right: &blst_fp) -> blst_fp {
    let mut difference = blst_fp::default();
    unsafe { blst_fp_sub(&mut difference, left, right) };
    difference
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Digest;

    fn generate_points(count: usize) -> Vec<Point> {
        (0..count).map(|_| SignaturePoint::hash_to_curve(&Digest(rand::random())).0).collect()
    }

    #[test]
    fn sum_equals_that_of_the_library_for_scalars_of_every_length() {
        for fill_byte in [None, Some(0xff), Some(0x88)] {
            let generate_scalar = |length| {
                let mut scalar = fill_byte.map_or_else(rand::random, |byte| [byte; 32]);
                scalar[length..].fill(0);
                scalar[31] &= 0x7f;
                scalar
            };
            let (points, scalars) =
                (generate_points(33), Vec::from_iter((0..=32).map(generate_scalar)));
            assert_eq!(
                sum_products(&points, &scalars),
                Some(points.mult(scalars.as_flattened(), 256))
            );
        }
    }

    #[test]
    fn identity_and_equal_addends_are_refused() {
        let point = generate_points(1)[0];
        for other in [Point::default(), point, SignaturePoint(point).negate_if(true).0] {
            assert_eq!(sum_products(&[point, other], &[[1; 32]; 2]), None);
        }
    }
}
