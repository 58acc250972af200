//! The arithmetic of resharing and of share recovery.
//!
//! *Resharing* (Desmedt and Jajodia): each of `quorum` holders deals *subshares* of its share, and
//! a recipient interpolates its subshares at 0. The committee key does not change.
//!
//! *Recovery* (Herzberg, Jarecki, Krawczyk and Yung): each of `quorum` holders adds *masks* to its
//! share. A mask polynomial is random, except that its value at the lost index is 1. The masked
//! shares therefore determine the lost share and no other.

use std::iter::{once, zip};

use rand::CryptoRng;

use crate::ValidatorIndex;

use super::curve::{KeyPoint, Scalar};
use super::interpolation::{compute_barycentric_weights, evaluate_polynomial};
use super::{SecretShare, ShareKey, evaluate_shares, generate_polynomial, has_degree_below};

/// The share keys of one dealer's polynomial, by recipient index.
pub struct Commitment(Vec<KeyPoint>);

impl Commitment {
    /// Returns `None` unless `keys` are those of subshares of the share with `dealer_key`.
    pub fn check_subshares(
        keys: &[ShareKey],
        dealer_key: &ShareKey,
        quorum: usize,
    ) -> Option<Self> {
        let mut points = decode_keys(once(dealer_key).chain(keys))?;
        has_degree_below(&points, quorum).then(|| Self(points.split_off(1)))
    }

    /// Returns `None` unless `keys` are those of masks for the share at `lost_index`.
    pub fn check_masks(
        keys: &[ShareKey],
        lost_index: ValidatorIndex,
        quorum: usize,
    ) -> Option<Self> {
        let points = decode_keys(keys.iter())?;
        let is_one = *keys.get(usize::from(lost_index))? == SecretShare(1.into()).get_share_key();
        (is_one && has_degree_below(&points, quorum)).then_some(Self(points))
    }
}

/// Deals `count` subshares of `share`, of which any `quorum` determine it.
pub fn deal_subshares(
    rng: &mut impl CryptoRng,
    share: &SecretShare,
    count: usize,
    quorum: usize,
) -> Vec<SecretShare> {
    let mut polynomial = generate_polynomial(rng, quorum);
    polynomial[0] = share.0;
    evaluate_shares(&polynomial, count)
}

/// Returns a recipient's new share. `subshares` are from distinct dealers, with their indexes.
pub fn combine_subshares(subshares: &[(ValidatorIndex, SecretShare)]) -> SecretShare {
    interpolate_shares(subshares, 0)
}

/// Returns the keys of the shares that [`combine_subshares`] yields for at least one dealer.
pub fn combine_commitments(commitments: &[(ValidatorIndex, &Commitment)]) -> Vec<ShareKey> {
    let coefficients = compute_coefficients(commitments.iter().map(|(dealer, _)| *dealer), 0);
    let combine_keys = |index: usize| {
        let keys = commitments.iter().map(|(_, commitment)| commitment.0[index]);
        let terms: Vec<_> = zip(coefficients.iter().copied(), keys).collect();
        ShareKey(KeyPoint::sum_products(&terms).compress())
    };
    (0..commitments[0].1.0.len()).map(combine_keys).collect()
}

/// Deals `count` masks for the recovery of the share at `lost_index`.
pub fn deal_masks(
    rng: &mut impl CryptoRng,
    lost_index: ValidatorIndex,
    count: usize,
    quorum: usize,
) -> Vec<SecretShare> {
    let mut polynomial = generate_polynomial(rng, quorum);
    let excess = evaluate_polynomial(&polynomial, usize::from(lost_index) + 1) - 1.into();
    polynomial[0] = polynomial[0] - excess;
    evaluate_shares(&polynomial, count)
}

/// Returns the sum of `share` and `masks`.
pub fn mask_share<'a>(
    share: &SecretShare,
    masks: impl Iterator<Item = &'a SecretShare>,
) -> SecretShare {
    SecretShare(masks.fold(share.0, |sum, mask| sum + mask.0))
}

/// Returns whether `masked` is the share with `share_key`, plus the masks at `index` of
/// `commitments`.
pub fn verify_masked_share(
    masked: &SecretShare,
    index: ValidatorIndex,
    share_key: &ShareKey,
    commitments: &[(ValidatorIndex, &Commitment)],
) -> bool {
    KeyPoint::decompress(&share_key.0).is_some_and(|key| {
        let masks = commitments.iter().map(|(_, commitment)| commitment.0[usize::from(index)]);
        let sum = KeyPoint::sum_points(&masks.chain([key]).collect::<Vec<_>>());
        ShareKey(sum.compress()) == masked.get_share_key()
    })
}

/// Returns the share at `lost_index`. `masked_shares` have distinct other indexes, and each
/// includes the masks of the same `mask_count` dealers.
pub fn recover_share(
    masked_shares: &[(ValidatorIndex, SecretShare)],
    lost_index: ValidatorIndex,
    mask_count: usize,
) -> SecretShare {
    let masked = interpolate_shares(masked_shares, usize::from(lost_index) + 1);
    SecretShare(masked.0 - (mask_count as u64).into())
}

fn decode_keys<'a>(keys: impl Iterator<Item = &'a ShareKey>) -> Option<Vec<KeyPoint>> {
    keys.map(|key| KeyPoint::decompress(&key.0)).collect()
}

fn interpolate_shares(shares: &[(ValidatorIndex, SecretShare)], point: usize) -> SecretShare {
    let coefficients = compute_coefficients(shares.iter().map(|(index, _)| *index), point);
    let terms = zip(coefficients, shares).map(|(coefficient, (_, share))| coefficient * share.0);
    SecretShare(terms.fold(Scalar::default(), |sum, term| sum + term))
}

/// Returns the Lagrange coefficients at `point` of the shares at `indexes`.
fn compute_coefficients(
    indexes: impl Iterator<Item = ValidatorIndex>,
    point: usize,
) -> Vec<Scalar> {
    let points: Vec<_> = once(point).chain(indexes.map(|index| usize::from(index) + 1)).collect();
    let weights = compute_barycentric_weights(&points);
    let factor = Scalar::default() - weights[0].to_scalar().invert();
    weights[1..].iter().map(|weight| weight.to_scalar() * factor).collect()
}
