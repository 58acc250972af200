//! Linear combinations of encoded Edwards and Ristretto points.

mod edwards;
mod field;
mod ristretto;

use self::field::Field;
use crate::multiscalar::sum_products;
use crate::{Ifma, Term};

#[target_feature(enable = "avx512ifma")]
pub fn sum_ristretto_products(ifma: Ifma, sums: &[&[Term<[u8; 32]>]]) -> Option<Vec<[u8; 32]>> {
    let points = sum_products(ifma, sums, |encodings| ristretto::decode_points(encodings))?;
    Some(ristretto::encode_points(&points)[..sums.len()].to_vec())
}

#[target_feature(enable = "avx512ifma")]
pub fn is_small_order_sum(ifma: Ifma, terms: &[Term<[u8; 32]>]) -> bool {
    let sum = sum_products(ifma, &[terms], |encodings| edwards::decompress_points(encodings));
    sum.is_some_and(|sum| {
        let [x, y, z, _] = (0..3).fold(sum, |point, _| edwards::double_points(&point));
        let is_identity = x.compare_equal(&Field::ZERO) & y.compare_equal(&z);
        // (0, 0, 0, 0) is not a point, and would satisfy both comparisons.
        is_identity & !z.compare_equal(&Field::ZERO) & 1 == 1
    })
}
