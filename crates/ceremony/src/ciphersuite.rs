//! Instantiates `frost-core` over G2 of BLS12-381. Only its key generation is used.

use blstrs::{G2Projective, Scalar};
use ff::Field as _;
use frost_core::{Ciphersuite, Field, FieldError, Group, GroupError};
use group::Group as _;
use pelham_crypto::hash_value;
use rand_chacha::ChaCha20Rng;
use rand_chacha::rand_core::{CryptoRng, RngCore, SeedableRng};

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Bls12381G2;

impl Field for Bls12381G2 {
    type Scalar = Scalar;
    type Serialization = [u8; 32];

    fn zero() -> Scalar {
        Scalar::ZERO
    }

    fn one() -> Scalar {
        Scalar::ONE
    }

    fn invert(scalar: &Scalar) -> Result<Scalar, FieldError> {
        scalar.invert().into_option().ok_or(FieldError::InvalidZeroScalar)
    }

    /// Reduces a 512-bit integer, which is uniform to within 2^-256.
    fn random<R: RngCore + CryptoRng>(rng: &mut R) -> Scalar {
        let radix = Scalar::from(u64::MAX) + Scalar::ONE;
        (0..8).fold(Scalar::ZERO, |sum, _| sum * radix + Scalar::from(rng.next_u64()))
    }

    fn serialize(scalar: &Scalar) -> [u8; 32] {
        scalar.to_bytes_be()
    }

    fn little_endian_serialize(scalar: &Scalar) -> [u8; 32] {
        scalar.to_bytes_le()
    }

    fn deserialize(bytes: &[u8; 32]) -> Result<Scalar, FieldError> {
        Scalar::from_bytes_be(bytes).into_option().ok_or(FieldError::MalformedScalar)
    }
}

impl Group for Bls12381G2 {
    type Field = Self;
    type Element = G2Projective;
    type Serialization = [u8; 96];

    /// `deserialize` admits only the prime-order subgroup.
    fn cofactor() -> Scalar {
        Scalar::ONE
    }

    fn identity() -> G2Projective {
        G2Projective::identity()
    }

    fn generator() -> G2Projective {
        G2Projective::generator()
    }

    fn serialize(element: &G2Projective) -> Result<[u8; 96], GroupError> {
        Ok(reject_identity(*element)?.to_compressed())
    }

    fn deserialize(bytes: &[u8; 96]) -> Result<G2Projective, GroupError> {
        reject_identity(
            G2Projective::from_compressed(bytes)
                .into_option()
                .ok_or(GroupError::MalformedElement)?,
        )
    }
}

impl Ciphersuite for Bls12381G2 {
    const ID: &'static str = "pelham/ceremony/bls12-381-g2/v1";
    type Group = Self;
    type HashOutput = [u8; 32];
    type SignatureSerialization = [u8; 96 + 32];

    fn H1(message: &[u8]) -> Scalar {
        hash_to_scalar("rho", message)
    }

    fn H2(message: &[u8]) -> Scalar {
        hash_to_scalar("chal", message)
    }

    fn H3(message: &[u8]) -> Scalar {
        hash_to_scalar("nonce", message)
    }

    fn H4(message: &[u8]) -> [u8; 32] {
        hash_message("msg", message)
    }

    fn H5(message: &[u8]) -> [u8; 32] {
        hash_message("com", message)
    }

    fn HDKG(message: &[u8]) -> Option<Scalar> {
        Some(hash_to_scalar("dkg", message))
    }
}

fn reject_identity(element: G2Projective) -> Result<G2Projective, GroupError> {
    if element.is_identity().into() { Err(GroupError::InvalidIdentityElement) } else { Ok(element) }
}

fn hash_message(label: &str, message: &[u8]) -> [u8; 32] {
    hash_value(Bls12381G2::ID, &(label, message)).0
}

fn hash_to_scalar(label: &str, message: &[u8]) -> Scalar {
    Bls12381G2::random(&mut ChaCha20Rng::from_seed(hash_message(label, message)))
}
