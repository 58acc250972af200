//! Eight-lane AVX-512 IFMA kernels for the curve operations that dominate a validator's CPU time.
//!
//! `curve25519-dalek` vectorizes within one point operation and `blst` not at all. These kernels
//! run eight independent field operations per instruction. Each computes the same function as a
//! library routine, which `pelham-crypto` calls instead on other processors and which the tests
//! use as the oracle. The crate defines no scheme or format, and handles no signing key.
//!
//! Only [`Ifma::detect`] creates the token that the kernels require.
#![allow(unsafe_code, reason = "run-time dispatch, vector casts and foreign calls into blst")]
#![cfg_attr(not(target_arch = "x86_64"), allow(unused_variables))]

#[cfg(target_arch = "x86_64")]
mod bls12_381;
#[cfg(target_arch = "x86_64")]
mod curve25519;
#[cfg(target_arch = "x86_64")]
mod limbs;
#[cfg(target_arch = "x86_64")]
mod multiscalar;
#[cfg(test)]
mod tests;

use blst::{blst_fp6, blst_p1, blst_p1_affine};

/// The number of lanes in a vector, and the most sums that one call computes.
pub const LANE_COUNT: usize = 8;

/// The Miller loop lines of a G2 point, from `blst_precompute_lines`.
pub type PairingLines = [blst_fp6; 68];

/// A scalar and the point that it multiplies.
///
/// The scalar is a little-endian integer of at most 32 bytes. Its length must be a multiple of 4
/// and its highest bit must be clear. The running time depends on the length, not on the value.
pub type Term<'a, Point> = (&'a [u8], &'a Point);

/// Proof that the processor supports AVX-512 IFMA.
#[derive(Clone, Copy, Debug)]
pub struct Ifma(());

/// Calls a kernel from a function that holds an [`Ifma`].
macro_rules! call_kernel {
    ($call:expr) => {{
        #[cfg(target_arch = "x86_64")]
        // SAFETY: the token exists only if the processor has the kernel's target features.
        let result = unsafe { $call };
        #[cfg(not(target_arch = "x86_64"))]
        let result = unreachable!("Ifma::detect returns None on this architecture");
        result
    }};
}
#[cfg(target_arch = "x86_64")]
pub(crate) use call_kernel;

#[cfg_attr(not(target_arch = "x86_64"), allow(unreachable_code))]
impl Ifma {
    /// Returns the token if this processor can run the kernels.
    pub fn detect() -> Option<Self> {
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512ifma") {
            return Some(Self(()));
        }
        None
    }

    /// Returns the encoding of each of at most [`LANE_COUNT`] linear combinations of encoded
    /// Ristretto points, or `None` if an encoding is invalid. Runs in constant time for valid points.
    pub fn sum_ristretto_products(self, sums: &[&[Term<[u8; 32]>]]) -> Option<Vec<[u8; 32]>> {
        call_kernel!(curve25519::sum_ristretto_products(self, sums))
    }

    /// Returns whether every Edwards point decompresses under the ZIP 215 rules and the linear
    /// combination has small order.
    pub fn is_small_order_sum(self, terms: &[Term<[u8; 32]>]) -> bool {
        call_kernel!(curve25519::is_small_order_sum(self, terms))
    }

    /// Returns the linear combination of points on the curve that contains G1.
    pub fn sum_g1_products(self, terms: &[Term<blst_p1_affine>]) -> blst_p1 {
        call_kernel!(bls12_381::sum_g1_products(self, terms))
    }

    /// Returns whether the product of two pairings is 1. All four points must be in their
    /// prime-order subgroups, and none may be the identity.
    pub fn is_pairing_product_one(self, pairs: [(&blst_p1_affine, &PairingLines); 2]) -> bool {
        call_kernel!(bls12_381::is_pairing_product_one(pairs))
    }
}
