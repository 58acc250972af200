//! Pedersen's distributed key generation with proofs of knowledge, from the parts in `frost-core`.
//!
//! Member `i` has the identifier, and so the evaluation point, `i + 1`. Any subset of the members
//! may be the dealers.

use std::collections::BTreeSet;

use blstrs::Scalar;
use frost_core::keys::dkg::{part1, round1, verify_proof_of_knowledge};
use frost_core::keys::{
    PublicKeyPackage, SecretShare as VerifiableShare, SigningShare, sum_commitments,
};
use pelham_crypto::threshold::{CommitteeKey, SecretShare, ShareKey};
use pelham_types::{FaultBounds, ValidatorIndex};
use rand_chacha::ChaCha20Rng;
use rand_chacha::rand_core::SeedableRng;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::CeremonyError;
use crate::ciphersuite::Bls12381G2;
use crate::plan::CommitteeKeys;

type Identifier = frost_core::Identifier<Bls12381G2>;

/// One dealer's evaluation for one recipient: a big-endian scalar.
pub type Evaluation = Zeroizing<Vec<u8>>;
pub const EVALUATION_BYTES: usize = 32;

/// A member's result.
#[derive(Serialize, Deserialize)]
pub struct Outcome {
    pub share: SecretShare,
    pub keys: CommitteeKeys,
}

/// A member's polynomial, which is a function of the seed.
pub struct Dealer {
    secret: round1::SecretPackage<Bls12381G2>,
    package: round1::Package<Bls12381G2>,
}

/// A commitment to a polynomial of degree q - 1, with a valid proof of knowledge.
pub struct Package(round1::Package<Bls12381G2>);

impl Dealer {
    pub fn new(index: ValidatorIndex, bounds: FaultBounds, seed: &[u8; 32]) -> Self {
        let (count, quorum) = (bounds.validator_count as u16, bounds.quorum as u16);
        let (secret, package) =
            part1(get_identifier(index), count, quorum, ChaCha20Rng::from_seed(*seed))
                .expect("fault bounds have 2 <= quorum <= validator_count");
        Self { secret, package }
    }

    pub fn encode_package(&self) -> Vec<u8> {
        self.package.serialize().expect("random coefficients are not zero")
    }

    pub fn compute_evaluation(&self, recipient: ValidatorIndex) -> Evaluation {
        let coefficients = self.secret.coefficients();
        let share = SigningShare::from_coefficients(&coefficients, get_identifier(recipient));
        Zeroizing::new(share.serialize())
    }
}

impl Package {
    /// Returns `None` unless `bytes` is a valid package of `dealer`.
    pub fn decode(bytes: &[u8], dealer: ValidatorIndex, bounds: FaultBounds) -> Option<Self> {
        let package = round1::Package::deserialize(bytes).ok()?;
        let (commitment, proof) = (package.commitment(), package.proof_of_knowledge());
        let is_valid = commitment.coefficients().len() == bounds.quorum
            && verify_proof_of_knowledge(get_identifier(dealer), commitment, proof).is_ok();
        is_valid.then_some(Self(package))
    }

    /// Returns whether `evaluation` is the polynomial's value for `recipient`.
    pub fn verify_evaluation(&self, recipient: ValidatorIndex, evaluation: &[u8]) -> bool {
        SigningShare::deserialize(evaluation).is_ok_and(|share| {
            let commitment = self.0.commitment().clone();
            VerifiableShare::new(get_identifier(recipient), share, commitment).verify().is_ok()
        })
    }
}

/// Sums each dealer's package and its verified evaluation for this member.
pub fn combine_shares(
    bounds: FaultBounds,
    dealings: &[(Package, Evaluation)],
) -> Result<Outcome, CeremonyError> {
    let convert_error =
        |error: frost_core::Error<Bls12381G2>| CeremonyError::KeyGeneration(error.to_string());
    let commitments: Vec<_> = dealings.iter().map(|(package, _)| package.0.commitment()).collect();
    let identifiers: BTreeSet<_> = bounds.iter_members().map(get_identifier).collect();
    let public_keys = sum_commitments(&commitments)
        .and_then(|sum| PublicKeyPackage::from_commitment(&identifiers, &sum))
        .map_err(convert_error)?;
    let committee_key = public_keys.verifying_key().serialize().map_err(convert_error)?;
    let mut share_keys = Vec::new();
    for index in bounds.iter_members() {
        let key = public_keys.verifying_shares()[&get_identifier(index)].serialize();
        share_keys.push(ShareKey(convert_to_array(&key.map_err(convert_error)?)));
    }
    let scalars = dealings.iter().map(|(_, evaluation)| {
        SigningShare::<Bls12381G2>::deserialize(evaluation).map(|share| share.to_scalar())
    });
    let share = scalars.sum::<Result<Scalar, _>>().map_err(convert_error)?;
    let committee_key = CommitteeKey(convert_to_array(&committee_key));
    Ok(Outcome {
        share: SecretShare::from_bytes(&Zeroizing::new(share.to_bytes_be()))?,
        keys: CommitteeKeys { committee_key, share_keys },
    })
}

fn get_identifier(index: ValidatorIndex) -> Identifier {
    Identifier::try_from(index.0 + 1).expect("the identifier is not zero")
}

fn convert_to_array<const LENGTH: usize>(bytes: &[u8]) -> [u8; LENGTH] {
    bytes.try_into().expect("the ciphersuite fixes the length of each encoding")
}
