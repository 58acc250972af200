//! Threshold BLS12-381 signatures, with signatures in G1 and keys in G2.
//!
//! The committee's secret is `p(0)` for a polynomial `p` of degree `quorum - 1`, and the validator
//! at index `i` holds `p(i + 1)`. Any `quorum` shares on a digest combine into the same
//! [`Certificate`]: an ordinary BLS signature on the 32 digest bytes under [`CIPHERSUITE`].

mod curve;
mod interpolation;
pub mod resharing;

use std::iter::{once, zip};
use std::sync::OnceLock;

use rand::CryptoRng;
use zeroize::{ZeroizeOnDrop, Zeroizing};

pub use self::curve::CIPHERSUITE;
use self::curve::{KeyPoint, PreparedKey, Scalar, SignaturePoint};
use self::interpolation::{compute_barycentric_weights, evaluate_polynomial};
use crate::{CryptoError, Digest, ValidatorIndex};

const MAX_MEMBER_COUNT: usize = 1024;

define_public_value! {
    /// One validator's signature: a G1 point, uncompressed to save a square root per share.
    SignatureShare, 96
}

define_public_value! {
    /// The committee's signature: a compressed G1 point.
    Certificate, 48
}

define_public_value! {
    /// The public key of certificates: a compressed G2 point.
    CommitteeKey, 96
}

define_public_value! {
    /// The public key of one validator's shares: a compressed G2 point.
    ShareKey, 96
}

/// One validator's share of the committee's secret.
#[derive(Clone, ZeroizeOnDrop)]
pub struct SecretShare(Scalar);

implement_secret_encoding!(SecretShare, SecretShare::from_bytes);

impl SecretShare {
    /// Draws a share that belongs to no committee.
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        Self(Scalar::generate(rng))
    }

    /// Decodes a big-endian scalar.
    pub fn from_bytes(bytes: &[u8; 32]) -> Result<Self, CryptoError> {
        Scalar::from_bytes(bytes).map(Self).ok_or(CryptoError::InvalidSecretShare)
    }

    /// Returns the big-endian scalar.
    pub fn to_bytes(&self) -> [u8; 32] {
        self.0.to_bytes()
    }

    /// Returns the public key of this share.
    pub fn get_share_key(&self) -> ShareKey {
        ShareKey(KeyPoint::from_secret(self.0).compress())
    }

    /// Signs the 32 bytes of `digest`.
    pub fn sign(&self, digest: &Digest) -> SignatureShare {
        SignatureShare(SignaturePoint::hash_to_curve(digest).multiply(self.0).serialize())
    }
}

/// The public keys of a committee.
#[derive(Clone, Debug)]
pub struct Committee {
    key: PreparedKey,
    /// Each key is decoded on first use, since most verifiers only check certificates.
    share_keys: Vec<(ShareKey, OnceLock<Option<KeyPoint>>)>,
    quorum: usize,
}

impl Committee {
    /// Checks `key` and `quorum`. [`Self::check_share_keys`] checks `share_keys`.
    pub fn new(
        key: &CommitteeKey,
        share_keys: &[ShareKey],
        quorum: usize,
    ) -> Result<Self, CryptoError> {
        let member_count = share_keys.len();
        if !(1..=member_count).contains(&quorum) || member_count > MAX_MEMBER_COUNT {
            return Err(CryptoError::InvalidQuorum { quorum, member_count });
        }
        let key = KeyPoint::decompress(&key.0).ok_or(CryptoError::InvalidCommitteeKey)?;
        let share_keys = share_keys.iter().map(|key| (*key, OnceLock::new())).collect();
        Ok(Self { key: PreparedKey::new(key), share_keys, quorum })
    }

    /// Returns the number of shares in a certificate.
    pub fn get_quorum(&self) -> usize {
        self.quorum
    }

    /// Returns whether `certificate` is the committee's signature on `digest`.
    ///
    /// This is the signature verification of `blst` on every processor, so that receipts depend on
    /// no arithmetic of this project.
    pub fn verify_certificate(&self, digest: &Digest, certificate: &Certificate) -> bool {
        SignaturePoint::decompress(&certificate.0)
            .is_some_and(|signature| self.key.point.verify_signature(digest, &signature))
    }

    /// Returns [`Self::verify_certificate`] of each pair. If all are valid, they share one pairing
    /// check of a random linear combination, which an invalid one passes with probability 2^-128.
    pub fn verify_certificates(&self, pairs: &[(Digest, Certificate)]) -> Vec<bool> {
        let decompress = |(digest, certificate): &(Digest, Certificate)| {
            Some((*digest, SignaturePoint::decompress(&certificate.0)?))
        };
        let are_all_valid = pairs.len() > 1
            && (pairs.iter().map(decompress).collect::<Option<Vec<_>>>())
                .is_some_and(|pairs| self.key.point.verify_signatures(&pairs, &mut rand::rng()));
        let is_valid = |(digest, certificate): &_| {
            are_all_valid || self.verify_certificate(digest, certificate)
        };
        pairs.iter().map(is_valid).collect()
    }

    /// Like [`Self::verify_certificate`], but with the precomputed lines of both Miller loops, and
    /// in the AVX-512 kernels where they run. For validators, which check several in each round.
    pub fn verify_certificate_with_prepared_key(
        &self,
        digest: &Digest,
        certificate: &Certificate,
    ) -> bool {
        SignaturePoint::decompress(&certificate.0)
            .is_some_and(|signature| self.key.verify_signature(digest, &signature))
    }

    /// Returns whether `share` is the signature on `digest` of the validator at `index`.
    pub fn verify_share(
        &self,
        index: ValidatorIndex,
        digest: &Digest,
        share: &SignatureShare,
    ) -> bool {
        self.verify_share_sum(&[index], digest, share)
    }

    /// Returns whether `sum` is the sum of the shares on `digest` of the validators at `indexes`,
    /// which must be distinct. Share keys lie on one polynomial, so no member can choose its key to
    /// cancel the others'.
    ///
    /// Any `quorum` shares are linearly independent. So either all of `indexes` have signed, or
    /// more than `quorum - indexes.len()` other validators have. The second case also needs a
    /// linear relation among the evaluation points, which some small committees have.
    pub fn verify_share_sum(
        &self,
        indexes: &[ValidatorIndex],
        digest: &Digest,
        sum: &SignatureShare,
    ) -> bool {
        let keys: Option<Vec<_>> =
            indexes.iter().map(|index| self.get_share_key(usize::from(*index))).collect();
        let keys = keys.filter(|keys| !keys.is_empty());
        keys.zip(SignaturePoint::deserialize(&sum.0)).is_some_and(|(keys, signature)| {
            PreparedKey::new(KeyPoint::sum_points(&keys)).verify_signature(digest, &signature)
        })
    }

    /// Adds `shares`, and returns the sum if [`Self::verify_share_sum`] accepts it.
    pub fn sum_shares(
        &self,
        digest: &Digest,
        shares: &[(ValidatorIndex, SignatureShare)],
    ) -> Option<SignatureShare> {
        let points: Option<Vec<_>> =
            shares.iter().map(|(_, share)| SignaturePoint::deserialize(&share.0)).collect();
        let points = points.filter(|points| !points.is_empty())?;
        let sum = SignatureShare(SignaturePoint::sum_points(&points).serialize());
        let indexes: Vec<_> = shares.iter().map(|(index, _)| *index).collect();
        self.verify_share_sum(&indexes, digest, &sum).then_some(sum)
    }

    /// Interpolates `quorum` of `shares` and verifies the result once. It takes those whose indexes
    /// span the shortest range, because each gap lengthens the weights.
    ///
    /// Returns `None` if there are fewer shares, a taken index repeats or is out of range, or the result
    /// is invalid. In the last case [`Self::verify_share`] rejects at least one of the shares.
    pub fn combine_shares(
        &self,
        digest: &Digest,
        shares: &[(ValidatorIndex, SignatureShare)],
    ) -> Option<Certificate> {
        let mut shares: Vec<_> = shares.iter().collect();
        shares.sort_unstable_by_key(|(index, _)| index);
        let windows = shares.windows(self.quorum);
        let shares = windows.min_by_key(|window| window[self.quorum - 1].0.0 - window[0].0.0)?;
        let share_points = shares.iter().map(|(index, _)| usize::from(*index) + 1);
        let points: Vec<_> = once(0).chain(share_points).collect();
        if !points.is_sorted_by(|left, right| left < right && *right <= self.share_keys.len()) {
            return None;
        }
        // weights[0] * certificate + sum(weight * share) = 0.
        let weights = compute_barycentric_weights(&points);
        let mut terms = Vec::with_capacity(self.quorum);
        for (weight, (_, share)) in zip(&weights[1..], shares) {
            let share = SignaturePoint::deserialize(&share.0)?;
            terms.push((weight.magnitude, share.negate_if(!weight.is_negative)));
        }
        let signature =
            SignaturePoint::sum_products(&terms).multiply(weights[0].to_scalar().invert());
        self.key.verify_signature(digest, &signature).then(|| Certificate(signature.compress()))
    }

    /// Checks that the committee key and the share keys lie on one polynomial of degree exactly
    /// `quorum - 1`, so that every quorum can sign and no smaller set can.
    pub fn check_share_keys(&self) -> Result<(), CryptoError> {
        let mut keys = vec![self.key.point];
        for index in 0..self.share_keys.len() {
            keys.push(self.get_share_key(index).ok_or(CryptoError::InvalidShareKey { index })?);
        }
        if has_degree_below(&keys, self.quorum) && !has_degree_below(&keys, self.quorum - 1) {
            Ok(())
        } else {
            Err(CryptoError::InconsistentShareKeys)
        }
    }

    fn get_share_key(&self, index: usize) -> Option<KeyPoint> {
        let (key, point) = self.share_keys.get(index)?;
        *point.get_or_init(|| KeyPoint::decompress(&key.0))
    }
}

/// Returns whether `keys`, at the points 0, 1, 2, ..., lie on a polynomial of degree below `bound`.
///
/// Such keys form a Reed-Solomon codeword, so they are orthogonal to a random word of the dual code
/// (the test of SCRAPE, Cascudo and David, 2017). Other keys pass with probability 2^-254.
fn has_degree_below(keys: &[KeyPoint], bound: usize) -> bool {
    let points: Vec<_> = (0..keys.len()).collect();
    let dual: Vec<_> = (bound..keys.len()).map(|_| Scalar::generate(&mut rand::rng())).collect();
    let weights = zip(&points, compute_barycentric_weights(&points))
        .map(|(&point, weight)| evaluate_polynomial(&dual, point) * weight.to_scalar());
    KeyPoint::is_zero_sum(&weights.zip(keys.iter().copied()).collect::<Vec<_>>())
}

/// Deals `count` shares of a new key. The caller learns the committee's secret, so production
/// networks use the key ceremony instead.
///
/// # Panics
/// Unless `1 <= quorum <= count`.
pub fn deal_for_development(
    rng: &mut impl CryptoRng,
    count: usize,
    quorum: usize,
) -> (CommitteeKey, Vec<ShareKey>, Vec<SecretShare>) {
    assert!((1..=count).contains(&quorum), "quorum {quorum} must be between 1 and count {count}");
    let polynomial = generate_polynomial(rng, quorum);
    let secret_shares = evaluate_shares(&polynomial, count);
    let committee_key = CommitteeKey(KeyPoint::from_secret(polynomial[0]).compress());
    (committee_key, secret_shares.iter().map(SecretShare::get_share_key).collect(), secret_shares)
}

fn generate_polynomial(rng: &mut impl CryptoRng, quorum: usize) -> Zeroizing<Vec<Scalar>> {
    Zeroizing::new((0..quorum).map(|_| Scalar::generate(rng)).collect())
}

fn evaluate_shares(polynomial: &[Scalar], count: usize) -> Vec<SecretShare> {
    (1..=count).map(|point| SecretShare(evaluate_polynomial(polynomial, point))).collect()
}
