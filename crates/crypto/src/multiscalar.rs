//! Linear combinations of encoded Curve25519 points, in `pelham-ifma` where the processor allows and
//! in `curve25519-dalek` elsewhere. Both give the same results.

use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::ristretto::CompressedRistretto;
use curve25519_dalek::traits::{IsIdentity, MultiscalarMul, VartimeMultiscalarMul};
use curve25519_dalek::{EdwardsPoint, RistrettoPoint, Scalar};
use pelham_ifma::Ifma;

/// A compressed point that may be invalid. Ristretto encodings are canonical.
pub type EncodedPoint = [u8; 32];

/// The encoding of the Ristretto identity.
pub const RISTRETTO_IDENTITY: EncodedPoint = [0; 32];

/// A scalar and the point that it multiplies.
pub type Term = (Scalar, EncodedPoint);

/// Returns whether curve arithmetic uses the AVX-512 kernels on this processor.
pub fn has_vector_kernels() -> bool {
    detect_kernels().is_some()
}

/// Returns the token for the AVX-512 kernels, unless the processor or the build excludes them.
pub fn detect_kernels() -> Option<Ifma> {
    Ifma::detect().filter(|_| !cfg!(feature = "library-arithmetic"))
}

/// Evaluates up to eight Ristretto sums in constant time. Returns `None` if a point is invalid.
pub fn sum_secret_products(sums: &[&[Term]]) -> Option<Vec<EncodedPoint>> {
    if let Some(ifma) = detect_kernels() {
        let sums: Vec<Vec<_>> = (sums.iter())
            .map(|terms| {
                terms.iter().map(|(scalar, point)| (&scalar.as_bytes()[..], point)).collect()
            })
            .collect();
        return ifma.sum_ristretto_products(&sums.iter().map(Vec::as_slice).collect::<Vec<_>>());
    }
    let sum_terms = |terms: &&[Term]| {
        let points = terms.iter().map(|(_, point)| CompressedRistretto(*point).decompress());
        let points: Vec<_> = points.collect::<Option<_>>()?;
        Some(
            RistrettoPoint::multiscalar_mul(terms.iter().map(|(scalar, _)| scalar), points)
                .compress()
                .0,
        )
    };
    sums.iter().map(sum_terms).collect()
}

/// Returns whether all Ristretto points are valid and their sum is the identity, in variable time.
pub fn is_identity_sum(terms: &[Term]) -> bool {
    if let Some(ifma) = detect_kernels() {
        let sums = ifma.sum_ristretto_products(&[&trim_terms(terms)]);
        return sums.is_some_and(|sums| sums == [RISTRETTO_IDENTITY]);
    }
    let points = terms.iter().map(|(_, point)| CompressedRistretto(*point).decompress());
    RistrettoPoint::optional_multiscalar_mul(terms.iter().map(|(scalar, _)| scalar), points)
        .is_some_and(|sum| sum.is_identity())
}

/// Returns whether all Edwards points are valid and their sum has small order, in variable time.
pub fn is_small_order_sum(terms: &[Term]) -> bool {
    if let Some(ifma) = detect_kernels() {
        return ifma.is_small_order_sum(&trim_terms(terms));
    }
    let points = terms.iter().map(|(_, point)| CompressedEdwardsY(*point).decompress());
    EdwardsPoint::optional_multiscalar_mul(terms.iter().map(|(scalar, _)| scalar), points)
        .is_some_and(|sum| sum.is_small_order())
}

/// Returns the shortest prefix of a public scalar that has its value and that the kernels accept.
pub fn trim_scalar(scalar: &[u8; 32]) -> &[u8] {
    let is_sufficient = |&length: &usize| {
        scalar[length - 1] < 0x80 && scalar[length..].iter().all(|&byte| byte == 0)
    };
    &scalar[..(4..32).step_by(4).find(is_sufficient).unwrap_or(32)]
}

fn trim_terms(terms: &[Term]) -> Vec<pelham_ifma::Term<'_, EncodedPoint>> {
    terms.iter().map(|(scalar, point)| (trim_scalar(scalar.as_bytes()), point)).collect()
}
