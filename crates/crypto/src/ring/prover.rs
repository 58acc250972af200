//! The constant-time Triptych prover for two digits.
//!
//! No branch and no memory address depends on the secret key, the selectors or the masks.

use std::iter::zip;

use curve25519_dalek::Scalar;
use curve25519_dalek::ristretto::CompressedRistretto;
use subtle::{Choice, ConditionallySelectable, ConstantTimeEq};
use zeroize::{ZeroizeOnDrop, Zeroizing};

use super::hash_stream::HashStream;
use super::keys::decode_point;
use super::proof::{Commitments, Responses, complete_selectors};
use super::{BASEPOINT, Ring, RingSecretKey, Statement};
use crate::CryptoError;
use crate::multiscalar::{Point, Term, sum_secret_products};

/// The terms of one commitment.
type Terms = Zeroizing<Vec<Term>>;

/// The witness and the randomness of one proof.
#[derive(ZeroizeOnDrop)]
pub struct Prover {
    secret: Scalar,
    /// `sigma`: the one-hot row selector, then the one-hot column selector. Elements are 0 or 1.
    selectors: Vec<u8>,
    /// `a`: a mask for each selector element. The masks of one selector sum to zero.
    masks: Vec<Scalar>,
    /// The blinding factors of `A, B, C, D, X_0, X_1`.
    blindings: [Scalar; 6],
}

impl Prover {
    pub fn new(
        ring: &Ring,
        secret: &RingSecretKey,
        nonces: &mut HashStream,
    ) -> Result<Self, CryptoError> {
        let public_key = secret.get_public_key();
        let mut selectors = vec![0; 2 * ring.base];
        for (index, key) in ring.public_keys.iter().enumerate() {
            let is_own_key = key.encoded.ct_eq(&public_key.0).unwrap_u8();
            selectors[index / ring.base] |= is_own_key;
            selectors[ring.base + index % ring.base] |= is_own_key;
        }
        if selectors.iter().sum::<u8>() == 0 {
            return Err(CryptoError::NotRingMember);
        }
        let tails: Vec<_> = (2..selectors.len()).map(|_| nonces.read_scalar()).collect();
        let masks = complete_selectors(&Zeroizing::new(tails), Scalar::ZERO);
        let blindings = std::array::from_fn(|_| nonces.read_scalar());
        Ok(Self { secret: secret.scalar, selectors, masks, blindings })
    }

    pub fn commit(&self, ring: &Ring, statement: &Statement) -> Commitments {
        let [a, b, c_minus_a, d] = self.list_selector_terms(ring);
        let [x0, x1] = self.list_key_terms(ring);
        let decoded = decode_point(&statement.tag.0).expect("the own tag is a valid point");
        let tag = Point { encoded: statement.tag.0, decoded };
        let [y0, y1] = [4, 5].map(|index| Zeroizing::new([(self.blindings[index], tag)]));
        let points = sum_secret_products(&[&a, &b, &c_minus_a, &d, &x0, &x1, &*y0, &*y1]);
        let mut commitments =
            Commitments(points.and_then(|points| points.try_into().ok()).expect("valid points"));
        // `A` and `C` are public, so their difference is too.
        let [a, _, c, ..] = &mut commitments.0;
        let decode = |point| CompressedRistretto(point).decompress().expect("a sum is valid");
        *c = (decode(*a) + decode(*c)).compress().0;
        commitments
    }

    pub fn respond(self, challenge: Scalar) -> Responses {
        let [a, b, c, d, x0, x1] = &self.blindings;
        let selectors = zip(&self.selectors, &self.masks)
            .map(|(&bit, mask)| Scalar::from(bit) * challenge + mask)
            .collect();
        Responses {
            selectors,
            opening_blinding: a + challenge * b,
            bit_blinding: challenge * c + d,
            key: (self.secret * challenge - x1) * challenge - x0,
        }
    }

    /// Returns the terms of `A, B, C - A, D`, which commit to `a`, `sigma`, `-2 a sigma` and `-a^2`.
    fn list_selector_terms(&self, ring: &Ring) -> [Terms; 4] {
        let [a_blinding, b_blinding, c_blinding, d_blinding, ..] = &self.blindings;
        let generators = || ring.generators.iter().copied();
        let own_generators =
            zip(self.selectors.chunks(ring.base), ring.generators.chunks(ring.base))
                .map(|(selector, generators)| select_point(selector, |index| generators[index]));
        let select_mask = |(selector, masks): (&[u8], &[Scalar])| -> Scalar {
            zip(selector, masks).map(|(&bit, mask)| Scalar::from(bit) * mask).sum()
        };
        let own_masks = zip(self.selectors.chunks(ring.base), self.masks.chunks(ring.base));
        let own_factors = own_masks.map(select_mask).map(|mask| -(mask + mask));
        [
            list_terms(self.masks.iter().copied(), generators(), a_blinding),
            list_terms([Scalar::ONE; 2].into_iter(), own_generators.clone(), b_blinding),
            list_terms(own_factors, own_generators, &(c_blinding - a_blinding)),
            list_terms(self.masks.iter().map(|mask| -(mask * mask)), generators(), d_blinding),
        ]
    }

    /// Returns the terms of `X_0` and `X_1`: the blinded constant and linear coefficients, in the
    /// challenge, of the sum of `f[row] f[column] M[row][column]`.
    ///
    /// The linear coefficient involves only the prover's own column and own row of `M`.
    fn list_key_terms(&self, ring: &Ring) -> [Terms; 2] {
        let [.., x0_blinding, x1_blinding] = &self.blindings;
        let (row_selector, column_selector) = self.selectors.split_at(ring.base);
        let get_key = |row, column| ring.public_keys[ring.get_key_index(row, column)];
        let own_column =
            (0..ring.base).map(|row| select_point(column_selector, |column| get_key(row, column)));
        let own_row =
            (0..ring.base).map(|column| select_point(row_selector, |row| get_key(row, column)));
        let (row_masks, column_masks) = self.masks.split_at(ring.base);
        let coefficients = (row_masks[1..].iter())
            .flat_map(|row_mask| column_masks[1..].iter().map(move |mask| row_mask * mask));
        [
            list_terms(coefficients, ring.get_key_differences().iter().copied(), x0_blinding),
            list_terms(self.masks.iter().copied(), own_column.chain(own_row), x1_blinding),
        ]
    }
}

/// Returns the point at which `selector` is 1, and reads every point.
fn select_point(selector: &[u8], get_point: impl Fn(usize) -> Point) -> Point {
    let mut selected = Point::default();
    for (index, &bit) in selector.iter().enumerate() {
        selected.conditional_assign(&get_point(index), Choice::from(bit));
    }
    selected
}

/// Returns the terms of the Pedersen commitment `sum(value * generator) + blinding * G`.
fn list_terms(
    values: impl Iterator<Item = Scalar>,
    generators: impl Iterator<Item = Point>,
    blinding: &Scalar,
) -> Terms {
    Zeroizing::new(zip(values, generators).chain([(*blinding, BASEPOINT)]).collect())
}

/// Cheating provers. Each violates exactly one verification equation.
#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha20Rng;

    use super::super::proof::Proof;
    use super::super::verifier::{check_equations, derive_weights};
    use super::super::{Tag, Ticket};
    use super::*;
    use crate::Digest;
    use crate::signature::PublicKey;

    const ROUND: u64 = 7;
    const ONE_TIME_KEY: PublicKey = PublicKey([1; 32]);

    /// Runs the prover of member 5 with `key_offset` added to its secret in the proof and
    /// `tag_offset` in the tag, then applies `change_responses`, which also receives the weights of
    /// the unchanged proof. Returns whether the ticket verifies, and which of the opening, bit,
    /// membership and tag equations hold.
    fn check_forgery(
        [key_offset, tag_offset]: [u8; 2],
        change_responses: impl Fn(&mut Responses, [Scalar; 4]),
    ) -> (bool, [bool; 4]) {
        let mut rng = ChaCha20Rng::seed_from_u64(1);
        let secrets: Vec<_> = (0..14).map(|_| RingSecretKey::generate(&mut rng)).collect();
        let keys: Vec<_> = secrets.iter().map(RingSecretKey::get_public_key).collect();
        let ring = Ring::new(&keys, &Digest::ZERO).unwrap();
        let tag_generator = ring.derive_tag_generator(ROUND);
        let tag_point = tag_generator * (secrets[5].scalar + Scalar::from(tag_offset)).invert();
        let tag = Tag(tag_point.compress().0);
        let statement = ring.create_statement(ROUND, tag, &ONE_TIME_KEY);

        let mut nonces = secrets[5].derive_nonces(&statement.transcript, &mut rng);
        let mut prover = Prover::new(&ring, &secrets[5], &mut nonces).unwrap();
        prover.secret += Scalar::from(key_offset);
        let commitments = prover.commit(&ring, &statement);
        let responses = prover.respond(commitments.compute_challenge(&statement));
        let mut proof = Proof { commitments, responses };
        let weights = derive_weights(&statement, &proof);
        change_responses(&mut proof.responses, weights);

        let equations = std::array::from_fn(|equation| {
            let weights = std::array::from_fn(|index| Scalar::from(u8::from(index == equation)));
            check_equations(&ring, &statement, &proof, weights)
        });
        let ticket = Ticket { tag, proof: proof.encode().into() };
        (ring.verify_ticket(ROUND, &ONE_TIME_KEY, &ticket), equations)
    }

    #[test]
    fn honest_proof_satisfies_every_equation() {
        assert_eq!(check_forgery([0, 0], |_, _| ()), (true, [true; 4]));
    }

    #[test]
    fn only_opening_equation_rejects_wrong_opening() {
        let verdict =
            check_forgery([0, 0], |responses, _| responses.opening_blinding += Scalar::ONE);
        assert_eq!(verdict, (false, [false, true, true, true]));
    }

    #[test]
    fn only_bit_equation_rejects_wrong_bit_proof() {
        let verdict = check_forgery([0, 0], |responses, _| responses.bit_blinding += Scalar::ONE);
        assert_eq!(verdict, (false, [true, false, true, true]));
    }

    #[test]
    fn only_membership_equation_rejects_key_outside_ring() {
        assert_eq!(check_forgery([1, 1], |_, _| ()), (false, [true, true, false, true]));
    }

    #[test]
    fn only_tag_equation_rejects_second_tag() {
        assert_eq!(check_forgery([0, 1], |_, _| ()), (false, [true, true, true, false]));
    }

    #[test]
    fn errors_scaled_by_known_weights_do_not_cancel() {
        let verdict = check_forgery([0, 0], |responses, [opening_weight, bit_weight, ..]| {
            responses.opening_blinding += bit_weight;
            responses.bit_blinding -= opening_weight;
        });
        assert_eq!(verdict, (false, [false, false, true, true]));
    }

    #[test]
    fn opposite_errors_in_two_equations_do_not_cancel() {
        let verdict = check_forgery([0, 0], |responses, _| {
            responses.opening_blinding += Scalar::ONE;
            responses.bit_blinding -= Scalar::ONE;
        });
        assert_eq!(verdict, (false, [false, false, true, true]));
    }
}
