//! Linear combinations of Curve25519 points, in `pelham-ifma` on processors with AVX-512 IFMA, and
//! otherwise in `curve25519-dalek`. Both give the same results.

use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::ristretto::CompressedRistretto;
use curve25519_dalek::traits::{IsIdentity, MultiscalarMul, VartimeMultiscalarMul};
use curve25519_dalek::{EdwardsPoint, RistrettoPoint, Scalar};
use pelham_ifma::Ifma;
use subtle::{Choice, ConditionallySelectable};
use zeroize::Zeroize;

/// A compressed point that may be invalid. Ristretto encodings are canonical.
pub type EncodedPoint = [u8; 32];

/// The encoding of the Ristretto identity.
pub const RISTRETTO_IDENTITY: EncodedPoint = [0; 32];

/// A scalar and the point that it multiplies.
pub type Term<Decoded = RistrettoPoint> = (Scalar, Point<Decoded>);

/// A valid point in the form of each backend. The library hides its coordinates from the kernels.
#[derive(Clone, Copy, Debug, Default, Zeroize)]
pub struct Point<Decoded = RistrettoPoint> {
    pub encoded: EncodedPoint,
    pub decoded: Decoded,
}

impl From<RistrettoPoint> for Point {
    fn from(decoded: RistrettoPoint) -> Self {
        Self { encoded: decoded.compress().0, decoded }
    }
}

impl ConditionallySelectable for Point {
    fn conditional_select(first: &Self, second: &Self, choice: Choice) -> Self {
        let select_byte =
            |x: usize| u8::conditional_select(&first.encoded[x], &second.encoded[x], choice);
        let decoded = RistrettoPoint::conditional_select(&first.decoded, &second.decoded, choice);
        Self { encoded: std::array::from_fn(select_byte), decoded }
    }
}

/// Returns the token for the AVX-512 kernels, unless the processor or the build excludes them.
pub fn detect_kernels() -> Option<Ifma> {
    #[cfg(test)]
    if crate::kernel_tests::ARE_KERNELS_DISABLED.get() {
        return None;
    }
    Ifma::detect().filter(|_| !cfg!(feature = "library-arithmetic"))
}

/// Evaluates up to eight Ristretto sums in constant time. Returns `None` if a point is invalid.
pub fn sum_secret_products(sums: &[&[Term]]) -> Option<Vec<EncodedPoint>> {
    if let Some(ifma) = detect_kernels() {
        let sums: Vec<Vec<_>> = (sums.iter())
            .map(|terms| {
                terms
                    .iter()
                    .map(|(scalar, point)| (&scalar.as_bytes()[..], &point.encoded))
                    .collect()
            })
            .collect();
        return ifma.sum_ristretto_products(&sums.iter().map(Vec::as_slice).collect::<Vec<_>>());
    }
    let sum_terms = |terms: &&[Term]| {
        let (scalars, points) = (terms.iter().map(|x| &x.0), terms.iter().map(|x| &x.1.decoded));
        RistrettoPoint::multiscalar_mul(scalars, points).compress().0
    };
    Some(sums.iter().map(sum_terms).collect())
}

/// Returns whether all Ristretto points are valid and their sum is the identity, in variable time.
pub fn is_identity_sum(terms: &[Term], unchecked: &[(Scalar, EncodedPoint)]) -> bool {
    if let Some(ifma) = detect_kernels() {
        let sums = ifma.sum_ristretto_products(&[&trim_terms(terms, unchecked)]);
        return sums.is_some_and(|sums| sums == [RISTRETTO_IDENTITY]);
    }
    sum_public_products(terms, unchecked, |point| CompressedRistretto(point).decompress())
        .is_some_and(|sum| sum.is_identity())
}

/// Returns whether all Edwards points are valid and their sum has small order, in variable time.
pub fn is_small_order_sum(
    terms: &[Term<EdwardsPoint>],
    unchecked: &[(Scalar, EncodedPoint)],
) -> bool {
    if let Some(ifma) = detect_kernels() {
        return ifma.is_small_order_sum(&trim_terms(terms, unchecked));
    }
    sum_public_products(terms, unchecked, |point| CompressedEdwardsY(point).decompress())
        .is_some_and(|sum| sum.is_small_order())
}

fn sum_public_products<Decoded: VartimeMultiscalarMul<Point = Decoded> + Copy>(
    terms: &[Term<Decoded>],
    unchecked: &[(Scalar, EncodedPoint)],
    decode_point: impl Fn(EncodedPoint) -> Option<Decoded>,
) -> Option<Decoded> {
    Decoded::optional_multiscalar_mul(
        terms.iter().map(|x| &x.0).chain(unchecked.iter().map(|x| &x.0)),
        terms.iter().map(|x| Some(x.1.decoded)).chain(unchecked.iter().map(|x| decode_point(x.1))),
    )
}

/// Returns the shortest prefix of a public scalar that has its value and that the kernels accept.
pub fn trim_scalar(scalar: &[u8; 32]) -> &[u8] {
    let is_sufficient = |&length: &usize| {
        scalar[length - 1] < 0x80 && scalar[length..].iter().all(|&byte| byte == 0)
    };
    &scalar[..(4..32).step_by(4).find(is_sufficient).unwrap_or(32)]
}

fn trim_terms<'a, Decoded>(
    terms: &'a [Term<Decoded>],
    unchecked: &'a [(Scalar, EncodedPoint)],
) -> Vec<pelham_ifma::Term<'a, EncodedPoint>> {
    let terms = terms.iter().map(|(scalar, point)| (scalar, &point.encoded));
    (terms.chain(unchecked.iter().map(|(scalar, point)| (scalar, point))))
        .map(|(scalar, point)| (trim_scalar(scalar.as_bytes()), point))
        .collect()
}
