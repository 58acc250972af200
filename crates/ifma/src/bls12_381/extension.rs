//! The target field `Fp12 = Fp2[w] / (w^6 - xi)`, where `Fp2 = Fp[u] / (u^2 + 1)` and `xi = 1 + u`.
//!
//! Lane `k` holds the coefficient of `w^k`. Lanes 6 and 7 hold bounded values without meaning.
//! Every operation is a sum of lane-wise `Fp2` products of permuted operands, so its results are
//! below `4 p`.

use blst::{blst_fp2, blst_fp6, blst_fp12};

use super::field::{Field, Unreduced};
use crate::LANE_COUNT;
use crate::limbs::load_vector;

const DEGREE: usize = 6;
/// Added to a lane index to select that coefficient multiplied by `xi`.
const XI: u64 = 8;

/// For each lane of a product, the lane of an operand.
type Sources = [u64; LANE_COUNT];

/// Eight elements of `Fp2`.
#[derive(Clone, Copy)]
pub struct Extension {
    pub real: Field,
    pub imaginary: Field,
}

impl Extension {
    /// Returns the element 1 of `Fp12`.
    #[target_feature(enable = "avx512ifma")]
    pub fn create_one() -> Self {
        Self { real: Field::ZERO.blend(1, &Field::ONE), imaginary: Field::ZERO }
    }

    /// `blst` builds `Fp12` as a quadratic extension by `w` of a cubic extension by `w^2`.
    #[target_feature(enable = "avx512ifma")]
    pub fn from_blst(element: &blst_fp12) -> Self {
        let import_part = |part: usize| {
            Field::from_blst(std::array::from_fn(|k| {
                element.fp6[k % 2].fp2[k % DEGREE / 2].fp[part]
            }))
        };
        Self { real: import_part(0), imaginary: import_part(1) }
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn convert_to_blst(&self) -> blst_fp12 {
        let (real, imaginary) = (self.real.convert_to_blst(), self.imaginary.convert_to_blst());
        let export_coefficient = |k: usize| blst_fp2 { fp: [real[k], imaginary[k]] };
        blst_fp12 {
            fp6: [[0, 2, 4], [1, 3, 5]].map(|ks| blst_fp6 { fp2: ks.map(export_coefficient) }),
        }
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn multiply(&self, other: &Self) -> Self {
        self.multiply_sparse(other, [(0, 0), (1, 1), (2, 2), (3, 3), (4, 4), (5, 5)])
    }

    /// Multiplies by the sum of `coefficients[lane] * w^power` over each `(lane, power)`.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn multiply_sparse<const TERMS: usize>(
        &self,
        coefficients: &Self,
        monomials: [(u64, u64); TERMS],
    ) -> Self {
        let rotate_lanes = |power: u64| {
            [0, 1, 2, 3, 4, 5, 5, 5]
                .map(|k| if k >= power { k - power } else { XI + k + 6 - power })
        };
        let terms = monomials.map(|(lane, power)| ([lane; LANE_COUNT], rotate_lanes(power)));
        sum_permuted_products(coefficients, self, &terms, None)
    }

    /// Squares an element of the cyclotomic subgroup (Granger and Scott, 2010):
    ///
    /// ```text
    /// h0 = 3 (g0^2 + xi g3^2) - 2 g0      h3 = 6 g0 g3 + 2 g3
    /// h2 = 3 (g1^2 + xi g4^2) - 2 g2      h5 = 6 g1 g4 + 2 g5
    /// h4 = 3 (g2^2 + xi g5^2) - 2 g4      h1 = 6 xi g2 g5 + 2 g1
    /// ```
    #[target_feature(enable = "avx512ifma")]
    pub fn square_cyclotomic(&self) -> Self {
        let tripled = Self { real: self.real.scale(3), imaginary: self.imaginary.scale(3) };
        let two = Field::ONE.scale(2);
        let terms = [
            ([0, 2, 1, 0, 2, 1, 0, 0], [0, XI + 5, 1, 3, 2, 4, 0, 0]),
            ([3, 2, 4, 0, 5, 1, 0, 0], [XI + 3, XI + 5, XI + 4, 3, XI + 5, 4, 0, 0]),
        ];
        sum_permuted_products(&tripled, self, &terms, Some(&two.blend(0b01_0101, &two.negate())))
    }
}

/// Returns `linear_factor * right` plus the sum of `left[sources.0] * right[sources.1]` over `terms`.
#[target_feature(enable = "avx512ifma")]
fn sum_permuted_products(
    left: &Extension,
    right: &Extension,
    terms: &[(Sources, Sources)],
    linear_factor: Option<&Field>,
) -> Extension {
    let (xi_real, xi_imaginary) =
        (right.real.subtract(&right.imaginary), right.real.add(&right.imaginary));
    // Karatsuba: (a + b u) (c + d u) = (a c - b d) + ((a + b) (c + d) - a c - b d) u.
    let (mut ac, mut bd, mut cross) = (Unreduced::ZERO, Unreduced::ZERO, Unreduced::ZERO);
    let (left_sum, xi_sum) = (left.real.add(&left.imaginary), right.real.add(&right.real));
    for &(left_sources, right_sources) in terms {
        let select_left = |part: &Field| part.permute(load_vector(left_sources), part);
        let select_right =
            |part: &Field, xi_part| part.permute(load_vector(right_sources), xi_part);
        ac.add_product(&select_left(&left.real), &select_right(&right.real, &xi_real));
        bd.add_product(
            &select_left(&left.imaginary),
            &select_right(&right.imaginary, &xi_imaginary),
        );
        cross.add_product(&select_left(&left_sum), &select_right(&xi_imaginary, &xi_sum));
    }
    let (mut real, mut imaginary) = (ac.subtract(&bd), cross.subtract(&ac).subtract(&bd));
    if let Some(factor) = linear_factor {
        real.add_product(factor, &right.real);
        imaginary.add_product(factor, &right.imaginary);
    }
    Extension { real: real.reduce(), imaginary: imaginary.reduce() }
}
