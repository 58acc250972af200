//! The Edwards group in extended coordinates `(X, Y, Z, T)`, with the complete formulas of Hisil,
//! Wong, Carter and Dawson (2008). An addend is `(Y + X, Y - X, 2 Z, 2 d T)`.

use super::field::Field;
use crate::limbs::Mask;
use crate::multiscalar::{Curve, Points};
use crate::{Ifma, LANE_COUNT, call_kernel};

pub type EdwardsPoints = Points<5, 4>;

/// The curve constant `d = -121665 / 121666`.
pub const D: Field = Field::splat([
    0x34dca135978a3,
    0x1a8283b156ebd,
    0x5e7a26001c029,
    0x739c663a03cbb,
    0x52036cee2b6ff,
]);

impl Curve<5, 4> for Ifma {
    const IDENTITY: EdwardsPoints = [Field::ZERO, Field::ONE, Field::ONE, Field::ZERO];

    fn prepare_addend(self, point: &EdwardsPoints) -> EdwardsPoints {
        call_kernel!(prepare_addend(point))
    }

    fn negate_addend(self, [sum, difference, z, t]: &EdwardsPoints) -> EdwardsPoints {
        [*difference, *sum, *z, call_kernel!(t.negate())]
    }

    fn add(self, point: &EdwardsPoints, addend: &EdwardsPoints) -> EdwardsPoints {
        call_kernel!(add_points(point, addend))
    }

    fn double(self, point: &EdwardsPoints) -> EdwardsPoints {
        call_kernel!(double_points(point))
    }
}

#[target_feature(enable = "avx512ifma")]
fn prepare_addend([x, y, z, t]: &EdwardsPoints) -> EdwardsPoints {
    [y.add(x), y.subtract(x), z.add(z), t.add(t).multiply(&D)]
}

#[target_feature(enable = "avx512ifma")]
fn add_points([x, y, z, t]: &EdwardsPoints, addend: &EdwardsPoints) -> EdwardsPoints {
    let (b, a) = (y.add(x).multiply(&addend[0]), y.subtract(x).multiply(&addend[1]));
    let (d, c) = (z.multiply(&addend[2]), t.multiply(&addend[3]));
    let (e, f, g, h) = (b.subtract(&a), d.subtract(&c), d.add(&c), b.add(&a));
    [e.multiply(&f), g.multiply(&h), f.multiply(&g), e.multiply(&h)]
}

#[target_feature(enable = "avx512ifma")]
pub fn double_points([x, y, z, _]: &EdwardsPoints) -> EdwardsPoints {
    let (a, b, c) = (x.square(), y.square(), z.square());
    let (g, h) = (a.subtract(&b), a.add(&b));
    let (e, f) = (h.subtract(&x.add(y).square()), c.add(&c).add(&g));
    [e.multiply(&f), g.multiply(&h), f.multiply(&g), e.multiply(&h)]
}

/// As ZIP 215 requires, accepts a non-canonical `y`, and a set sign bit with `x = 0`.
#[target_feature(enable = "avx512ifma")]
pub fn decompress_points(encodings: [&[u8; 32]; LANE_COUNT]) -> Option<EdwardsPoints> {
    let y = Field::from_bytes(encodings);
    let y_squared = y.square();
    let denominator = y_squared.multiply(&D).add(&Field::ONE);
    let (is_valid, x) = y_squared.subtract(&Field::ONE).compute_ratio_root(&denominator);
    let x =
        x.negate_lanes(encodings.iter().rev().fold(0, |mask, bytes| mask << 1 | bytes[31] >> 7));
    (is_valid == Mask::MAX).then(|| [x, y, Field::ONE, x.multiply(&y)])
}
