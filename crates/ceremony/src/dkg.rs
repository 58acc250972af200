//! Pedersen's distributed key generation with proofs of knowledge, from `frost-core`.
//!
//! Member `i` has the identifier, and so the evaluation point, `i + 1`.

use std::collections::BTreeMap;

use frost_core::keys::dkg::{part1, part2, part3, round1, round2};
use frost_core::keys::{SecretShare as VerifiableShare, SigningShare};
use pelham_crypto::threshold::{CommitteeKey, SecretShare, ShareKey};
use pelham_types::{FaultBounds, MemberIndex};
use rand_chacha::ChaCha20Rng;
use rand_chacha::rand_core::SeedableRng;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::ciphersuite::Bls12381G2;
use crate::plan::CommitteeKeys;

type Identifier = frost_core::Identifier<Bls12381G2>;
type LibraryError = frost_core::Error<Bls12381G2>;

/// One dealer's evaluation for one recipient: a big-endian scalar.
pub type Evaluation = Zeroizing<Vec<u8>>;

pub enum DkgError {
    /// This member's input to the step is invalid.
    InvalidInput(MemberIndex),
    Other(String),
}

/// A member's result.
#[derive(Serialize, Deserialize)]
pub struct Outcome {
    pub share: SecretShare,
    pub keys: CommitteeKeys,
}

/// A member before the dealing. Its polynomial is a function of the seed.
pub struct Dealer {
    index: MemberIndex,
    bounds: FaultBounds,
    secret: round1::SecretPackage<Bls12381G2>,
    package: round1::Package<Bls12381G2>,
}

/// A member after the dealing.
pub struct Recipient {
    bounds: FaultBounds,
    secret: round2::SecretPackage<Bls12381G2>,
    packages: BTreeMap<Identifier, round1::Package<Bls12381G2>>,
}

impl Dealer {
    pub fn new(index: MemberIndex, bounds: FaultBounds, seed: &[u8; 32]) -> Self {
        let (count, quorum) = (bounds.validator_count as u16, bounds.quorum as u16);
        let (secret, package) =
            part1(get_identifier(index), count, quorum, ChaCha20Rng::from_seed(*seed))
                .expect("fault bounds have 2 <= quorum <= validator_count");
        Self { index, bounds, secret, package }
    }

    pub fn encode_package(&self) -> Vec<u8> {
        self.package.serialize().expect("random coefficients are not zero")
    }

    /// Checks the package of every other member, and returns an evaluation for each of them.
    pub fn deal_shares(
        self,
        encoded_packages: &[&[u8]],
    ) -> Result<(Recipient, BTreeMap<MemberIndex, Evaluation>), DkgError> {
        let Self { index: own_index, bounds, secret, .. } = self;
        let others = || bounds.iter_members().filter(|&index| index != own_index);
        let mut packages = BTreeMap::new();
        for index in others() {
            let package = decode_package(encoded_packages[usize::from(index)], bounds);
            packages.insert(get_identifier(index), package.ok_or(DkgError::InvalidInput(index))?);
        }
        let (secret, shares) =
            part2(secret, &packages).map_err(|error| attribute_error(&error, bounds))?;
        let get_evaluation =
            |index| Zeroizing::new(shares[&get_identifier(index)].signing_share().serialize());
        let evaluations = others().map(|index| (index, get_evaluation(index))).collect();
        Ok((Recipient { bounds, secret, packages }, evaluations))
    }
}

impl Recipient {
    /// Checks the evaluation from every other member against its package, and sums them.
    pub fn combine_shares(
        &self,
        evaluations: &BTreeMap<MemberIndex, Evaluation>,
    ) -> Result<Outcome, DkgError> {
        let mut shares = BTreeMap::new();
        for (&dealer, evaluation) in evaluations {
            let share = SigningShare::deserialize(evaluation)
                .map_err(|_| DkgError::InvalidInput(dealer))?;
            shares.insert(get_identifier(dealer), round2::Package::new(share));
        }
        let convert_error = |error| attribute_error(&error, self.bounds);
        let (own_keys, public_keys) =
            part3(&self.secret, &self.packages, &shares).map_err(convert_error)?;
        let committee_key = public_keys.verifying_key().serialize().map_err(convert_error)?;
        let mut share_keys = Vec::new();
        for index in self.bounds.iter_members() {
            let key = public_keys.verifying_shares()[&get_identifier(index)].serialize();
            share_keys.push(ShareKey(convert_to_array(&key.map_err(convert_error)?)));
        }
        let share =
            Zeroizing::new(convert_to_array(&Zeroizing::new(own_keys.signing_share().serialize())));
        Ok(Outcome {
            share: SecretShare::from_bytes(&share)
                .map_err(|error| DkgError::Other(error.to_string()))?,
            keys: CommitteeKeys {
                committee_key: CommitteeKey(convert_to_array(&committee_key)),
                share_keys,
            },
        })
    }
}

/// Returns whether `evaluation` is the value for `recipient` of the polynomial in `package`.
pub fn verify_evaluation(
    package: &[u8],
    bounds: FaultBounds,
    recipient: MemberIndex,
    evaluation: &[u8],
) -> bool {
    let share = SigningShare::deserialize(evaluation).ok();
    decode_package(package, bounds).zip(share).is_some_and(|(package, share)| {
        VerifiableShare::new(get_identifier(recipient), share, package.commitment().clone())
            .verify()
            .is_ok()
    })
}

/// The library rejects a polynomial of another degree too, but without naming its dealer.
fn decode_package(bytes: &[u8], bounds: FaultBounds) -> Option<round1::Package<Bls12381G2>> {
    let package = round1::Package::deserialize(bytes).ok()?;
    (package.commitment().serialize().ok()?.len() == bounds.quorum).then_some(package)
}

fn get_identifier(index: MemberIndex) -> Identifier {
    Identifier::try_from(index + 1).expect("the identifier is not zero")
}

fn attribute_error(error: &LibraryError, bounds: FaultBounds) -> DkgError {
    let culprits = error.culprits();
    let culprit = bounds.iter_members().find(|&index| culprits.contains(&get_identifier(index)));
    culprit.map_or_else(|| DkgError::Other(error.to_string()), DkgError::InvalidInput)
}

fn convert_to_array<const LENGTH: usize>(bytes: &[u8]) -> [u8; LENGTH] {
    bytes.try_into().expect("the ciphersuite fixes the length of each encoding")
}
