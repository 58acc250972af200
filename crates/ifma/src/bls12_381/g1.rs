//! The curve `y^2 = x^3 + 4` in homogeneous coordinates `(X, Y, Z)`.
//!
//! The formulas of Renes, Costello and Batina (2016) are complete on this curve, whose order is
//! odd, so points outside G1 need no special case. Coordinates are below `2 p`, except that a
//! negated addend has `Y <= 256 p`. The largest factor is below `12 * 258 p`.

use blst::{blst_fp, blst_p1, blst_p1_affine};

use super::field::Field;
use crate::multiscalar::{Curve, Points, sum_products};
use crate::{Ifma, LANE_COUNT, Term, call_kernel};

type G1Points = Points<8, 3>;

/// Three times the curve constant.
const THREE_B: i64 = 12;

impl Curve<8, 3> for Ifma {
    const IDENTITY: G1Points = [Field::ZERO, Field::ONE, Field::ZERO];

    fn prepare_addend(self, point: &G1Points) -> G1Points {
        *point
    }

    fn negate_addend(self, [x, y, z]: &G1Points) -> G1Points {
        [*x, call_kernel!(y.negate()), *z]
    }

    fn add(self, point: &G1Points, addend: &G1Points) -> G1Points {
        call_kernel!(add_points(point, addend))
    }

    fn double(self, point: &G1Points) -> G1Points {
        call_kernel!(double_points(point))
    }
}

#[target_feature(enable = "avx512ifma")]
pub fn sum_g1_products(ifma: Ifma, terms: &[Term<blst_p1_affine>]) -> blst_p1 {
    let sum = sum_products(ifma, &[terms], |points| Some(import_points(points)));
    let [x, y, z] = sum.expect("importing affine points cannot fail");
    // `blst` uses Jacobian coordinates.
    let (x, y) = (x.multiply(&z), y.multiply(&z).multiply(&z));
    blst_p1 { x: x.convert_to_blst()[0], y: y.convert_to_blst()[0], z: z.convert_to_blst()[0] }
}

/// `blst` represents the identity as `(0, 0)`.
#[target_feature(enable = "avx512ifma")]
fn import_points(points: [&blst_p1_affine; LANE_COUNT]) -> G1Points {
    let is_identity = (points.iter().rev())
        .fold(0, |mask, point| mask << 1 | u8::from(point.y == blst_fp::default()));
    let x = Field::from_blst(points.map(|point| point.x));
    let y = Field::from_blst(points.map(|point| point.y));
    [x, y.blend(is_identity, &Field::ONE), Field::ONE.blend(is_identity, &Field::ZERO)]
}

#[target_feature(enable = "avx512ifma")]
fn add_points([x1, y1, z1]: &G1Points, [x2, y2, z2]: &G1Points) -> G1Points {
    let (xx, yy, zz) = (x1.multiply(x2), y1.multiply(y2), z1.multiply(z2));
    let xy = x1.add(y1).multiply(&x2.add(y2)).subtract(&xx.add(&yy));
    let xz = x1.add(z1).multiply(&x2.add(z2)).subtract(&xx.add(&zz)).scale(THREE_B);
    let yz = Field::sum_products(&[[y1, z2], [y2, z1]]);
    let (xx, zz) = (xx.scale(3), zz.scale(THREE_B));
    let (sum, difference) = (yy.add(&zz), yy.subtract(&zz));
    [
        Field::sum_products(&[[&xy, &difference], [&yz.negate(), &xz]]),
        Field::sum_products(&[[&sum, &difference], [&xx, &xz]]),
        Field::sum_products(&[[&yz, &sum], [&xx, &xy]]),
    ]
}

#[target_feature(enable = "avx512ifma")]
fn double_points([x, y, z]: &G1Points) -> G1Points {
    let (yy, zz) = (y.multiply(y), z.multiply(z).scale(THREE_B));
    let (difference, eight_yy) = (yy.subtract(&zz.scale(3)), yy.scale(8));
    [
        difference.multiply(&x.multiply(y).scale(2)),
        Field::sum_products(&[[&difference, &yy.add(&zz)], [&eight_yy, &zz]]),
        eight_yy.multiply(&y.multiply(z)),
    ]
}
