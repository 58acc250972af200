//! Ring keys and their Schnorr proofs of possession.

use curve25519_dalek::ristretto::CompressedRistretto;
use curve25519_dalek::traits::IsIdentity;
use curve25519_dalek::{RistrettoPoint, Scalar};
use rand::{CryptoRng, Rng};
use zeroize::{ZeroizeOnDrop, Zeroizing};

use super::hash_stream::HashStream;
use super::transcript::Transcript;
use crate::Digest;

define_public_value! {
    /// A member's ring key: a compressed Ristretto point.
    RingPublicKey, 32
}

define_public_value! {
    /// A Schnorr proof of knowledge of a ring secret key, `challenge || response`.
    PossessionProof, 64
}

/// A member's secret key for tags and tickets.
#[derive(Clone, ZeroizeOnDrop)]
pub struct RingSecretKey {
    seed: [u8; 32],
    pub(super) scalar: Scalar,
    pub(super) inverse: Scalar,
    #[zeroize(skip)]
    public_key: RingPublicKey,
}

implement_secret_encoding!(RingSecretKey, |bytes| Ok(RingSecretKey::from_bytes(bytes)));

impl RingSecretKey {
    /// Draws a new key from `rng`.
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        Self::from_bytes(&Zeroizing::new(rng.random()))
    }

    /// Expands a seed. Every value is valid.
    pub fn from_bytes(seed: &[u8; 32]) -> Self {
        let scalar = HashStream::new("pelham/ring/secret-key/v1", seed).read_scalar();
        let public_key = RingPublicKey(RistrettoPoint::mul_base(&scalar).compress().0);
        Self { seed: *seed, scalar, inverse: scalar.invert(), public_key }
    }

    /// Returns the seed.
    pub fn to_bytes(&self) -> [u8; 32] {
        self.seed
    }

    /// Returns the public key.
    pub fn get_public_key(&self) -> RingPublicKey {
        self.public_key
    }

    /// Proves knowledge of this key. The proof is valid only for `context`.
    pub fn prove_possession(&self, context: &Digest, rng: &mut impl CryptoRng) -> PossessionProof {
        let statement = self.public_key.create_possession_statement(context);
        let nonce = Zeroizing::new(self.derive_nonces(&statement, rng).read_scalar());
        let commitment = RistrettoPoint::mul_base(&nonce);
        let challenge = compute_possession_challenge(statement, &commitment);
        let mut proof = [0; 64];
        proof[..32].copy_from_slice(challenge.as_bytes());
        proof[32..].copy_from_slice((*nonce + challenge * self.scalar).as_bytes());
        PossessionProof(proof)
    }

    /// Hashes `rng` with the key and `statement`, so that an `rng` that repeats or is predictable
    /// reveals neither the key nor the prover.
    pub(super) fn derive_nonces(
        &self,
        statement: &Transcript,
        rng: &mut impl CryptoRng,
    ) -> HashStream {
        HashStream::new(
            "pelham/ring/nonces/v1",
            &(&self.seed, statement.compute_digest(), rng.random::<[u8; 32]>()),
        )
    }
}

impl RingPublicKey {
    /// Returns whether this is a valid key whose owner made `proof` for `context`.
    pub fn verify_possession(&self, context: &Digest, proof: &PossessionProof) -> bool {
        let scalars = (decode_scalar(&proof.0[..32]), decode_scalar(&proof.0[32..]));
        let (Some(key), (Some(challenge), Some(response))) = (decode_point(&self.0), scalars)
        else {
            return false;
        };
        let commitment =
            RistrettoPoint::vartime_double_scalar_mul_basepoint(&-challenge, &key, &response);
        challenge
            == compute_possession_challenge(self.create_possession_statement(context), &commitment)
    }

    fn create_possession_statement(&self, context: &Digest) -> Transcript {
        Transcript::new("pelham/ring/possession/v1")
            .append_message("context", &context.0)
            .append_message("key", &self.0)
    }
}

fn compute_possession_challenge(statement: Transcript, commitment: &RistrettoPoint) -> Scalar {
    statement.append_message("commitment", &commitment.compress().0).derive_scalar("challenge")
}

/// Decodes the canonical encoding of a point other than the identity.
pub(super) fn decode_point(bytes: &[u8; 32]) -> Option<RistrettoPoint> {
    CompressedRistretto(*bytes).decompress().filter(|point| !point.is_identity())
}

/// Decodes the canonical 32-byte encoding of a scalar.
pub(super) fn decode_scalar(bytes: &[u8]) -> Option<Scalar> {
    Scalar::from_canonical_bytes(bytes.try_into().ok()?).into_option()
}
