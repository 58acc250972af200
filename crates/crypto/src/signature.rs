//! Ed25519 signatures on digests, with the ZIP 215 validity rules.
//!
//! ZIP 215 uses the cofactored equation, so single and batch verification accept the same
//! signatures, and all validators reach the same verdict however they group their checks.

use std::collections::BTreeMap;

use curve25519_dalek::constants::{ED25519_BASEPOINT_COMPRESSED, ED25519_BASEPOINT_POINT};
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::{EdwardsPoint, Scalar};
use rand::{CryptoRng, Rng};
use sha2::{Digest as _, Sha512};
use zeroize::{Zeroize, Zeroizing};

use crate::multiscalar::{Point, is_small_order_sum};
use crate::{CryptoError, Digest};

/// Below this count, single checks cost less than the doublings of a batch.
const MIN_BATCH_COUNT: usize = 4;

define_public_value! {
    /// A compressed Ed25519 public key.
    PublicKey, 32
}

define_public_value! {
    /// An Ed25519 signature, `R || s`.
    Signature, 64
}

/// An Ed25519 secret key.
#[derive(Clone)]
pub struct SigningKey(ed25519_zebra::SigningKey);

implement_secret_encoding!(SigningKey, |bytes| Ok(SigningKey::from_bytes(bytes)));

impl Drop for SigningKey {
    fn drop(&mut self) {
        self.0.zeroize();
    }
}

impl SigningKey {
    /// Draws a new key from `rng`.
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        Self::from_bytes(&Zeroizing::new(rng.random()))
    }

    /// Expands an RFC 8032 seed. Every value is valid.
    pub fn from_bytes(seed: &[u8; 32]) -> Self {
        Self(ed25519_zebra::SigningKey::from_bytes(seed))
    }

    /// Returns the RFC 8032 seed.
    pub fn to_bytes(&self) -> [u8; 32] {
        self.0.to_bytes()
    }

    /// Returns the public key.
    pub fn get_public_key(&self) -> PublicKey {
        PublicKey(self.0.verification_key().into())
    }

    /// Signs the 32 bytes of `digest`.
    pub fn sign(&self, digest: &Digest) -> Signature {
        Signature(self.0.sign(&digest.0).to_bytes())
    }
}

/// A decompressed public key.
#[derive(Clone, Debug)]
pub struct VerifyingKey(ed25519_zebra::VerificationKey, EdwardsPoint);

impl VerifyingKey {
    /// Decompresses `public_key`. Rejects points of small order, for which anyone can sign.
    pub fn new(public_key: &PublicKey) -> Result<Self, CryptoError> {
        let point = CompressedEdwardsY(public_key.0).decompress();
        match (point, public_key.0.try_into()) {
            (Some(point), Ok(key)) if !point.is_small_order() => Ok(Self(key, point)),
            _ => Err(CryptoError::InvalidPublicKey),
        }
    }

    /// Returns the compressed key.
    pub fn get_public_key(&self) -> PublicKey {
        PublicKey(self.0.into())
    }

    /// Returns whether `signature` is valid for `digest`.
    pub fn verify(&self, digest: &Digest, signature: &Signature) -> bool {
        self.0.verify(&signature.0.into(), &digest.0).is_ok()
    }
}

/// A key, a digest and a signature to verify.
pub type SignedDigest<'a> = (&'a VerifyingKey, Digest, Signature);

/// Returns whether [`VerifyingKey::verify`] accepts every item, with error probability 2^-127.
///
/// This is the batch equation of `ed25519-zebra`, with a faster multiscalar multiplication.
pub fn verify_batch(items: &[SignedDigest]) -> bool {
    if items.len() < MIN_BATCH_COUNT {
        return items.iter().all(|(key, digest, signature)| key.verify(digest, signature));
    }
    check_batch_equation(items) == Some(true)
}

/// Returns whether the sum of `weight * (R + k * A - s * B)` with random 127-bit weights has small
/// order, or `None` if some `s` is not canonical.
fn check_batch_equation(items: &[SignedDigest]) -> Option<bool> {
    let mut rng = rand::rng();
    let mut commitment_terms = Vec::with_capacity(items.len());
    let mut key_terms = BTreeMap::new();
    let mut basepoint_scalar = Scalar::ZERO;
    for (key, digest, signature) in items {
        let public_key = key.get_public_key();
        let commitment = *signature.0.first_chunk()?;
        let response = Scalar::from_canonical_bytes(*signature.0.last_chunk()?).into_option()?;
        let hash = Sha512::digest([commitment, public_key.0, digest.0].as_flattened());
        let challenge = Scalar::from_bytes_mod_order_wide(&hash.into());
        let weight = Scalar::from(rng.random::<u128>() >> 1);
        commitment_terms.push((weight, commitment));
        let point = Point { encoded: public_key.0, decoded: key.1 };
        key_terms.entry(public_key).or_insert((Scalar::ZERO, point)).0 += weight * challenge;
        basepoint_scalar -= weight * response;
    }
    let basepoint =
        Point { encoded: ED25519_BASEPOINT_COMPRESSED.0, decoded: ED25519_BASEPOINT_POINT };
    let terms = Vec::from_iter(key_terms.into_values().chain([(basepoint_scalar, basepoint)]));
    Some(is_small_order_sum(&terms, &commitment_terms))
}
