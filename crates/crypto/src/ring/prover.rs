//! The constant-time Triptych prover for two digits.
//!
//! No branch and no memory address depends on the secret key, the selectors or the masks.

use std::iter::{once, zip};

use curve25519_dalek::constants::RISTRETTO_BASEPOINT_POINT;
use curve25519_dalek::traits::{Identity, MultiscalarMul};
use curve25519_dalek::{RistrettoPoint, Scalar};
use subtle::{Choice, ConditionallySelectable, ConstantTimeEq};
use zeroize::{ZeroizeOnDrop, Zeroizing};

use super::proof::{Commitments, Responses, complete_selectors};
use super::transcript::HashStream;
use super::{Ring, RingSecretKey, Statement};
use crate::CryptoError;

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
            let is_own_key = key.0.ct_eq(&public_key.0).unwrap_u8();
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
        let [a, b, c, d] = self.commit_to_selectors(ring);
        let [x0, x1] = self.commit_to_keys(ring);
        let [.., x0_blinding, x1_blinding] = &self.blindings;
        Commitments::new([
            a,
            b,
            c,
            d,
            x0,
            x1,
            statement.tag * x0_blinding,
            statement.tag * x1_blinding,
        ])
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

    /// Returns commitments to `a`, `sigma`, `a * (1 - 2 * sigma)` and `-a^2`.
    ///
    /// `sigma` has two nonzero elements, so `B` and `C - A` involve only two generators.
    fn commit_to_selectors(&self, ring: &Ring) -> [RistrettoPoint; 4] {
        let [a_blinding, b_blinding, c_blinding, d_blinding, ..] = &self.blindings;
        let (row_selector, column_selector) = self.selectors.split_at(ring.base);
        let (row_generators, column_generators) = ring.generators.split_at(ring.base);
        let (row_masks, column_masks) = self.masks.split_at(ring.base);
        let own_generators = [
            select_element(row_selector, RistrettoPoint::identity(), |row| row_generators[row]),
            select_element(column_selector, RistrettoPoint::identity(), |column| {
                column_generators[column]
            }),
        ];
        let own_masks = [
            select_element(row_selector, Scalar::ZERO, |row| row_masks[row]),
            select_element(column_selector, Scalar::ZERO, |column| column_masks[column]),
        ];
        let corrections = Zeroizing::new(own_masks.map(|mask| -(mask + mask)));
        let squares =
            Zeroizing::new(self.masks.iter().map(|mask| -(mask * mask)).collect::<Vec<_>>());

        let a = commit_to_vector(&self.masks, &ring.generators, a_blinding);
        let b = own_generators[0] + own_generators[1] + RistrettoPoint::mul_base(b_blinding);
        let c = a + commit_to_vector(&*corrections, &own_generators, &(c_blinding - a_blinding));
        [a, b, c, commit_to_vector(&squares, &ring.generators, d_blinding)]
    }

    /// Returns the blinded constant and linear terms, in the challenge, of the sum of
    /// `f[row] * f[column] * M[row][column]`.
    ///
    /// The linear term involves only the prover's own column and own row of `M`.
    fn commit_to_keys(&self, ring: &Ring) -> [RistrettoPoint; 2] {
        let [.., x0_blinding, x1_blinding] = &self.blindings;
        let (row_selector, column_selector) = self.selectors.split_at(ring.base);
        let get_key = |row, column| ring.key_points[ring.get_key_index(row, column)];
        let identity = RistrettoPoint::identity();
        let own_column = (0..ring.base)
            .map(|row| select_element(column_selector, identity, |column| get_key(row, column)));
        let own_row = (0..ring.base)
            .map(|column| select_element(row_selector, identity, |row| get_key(row, column)));
        let own_keys = Zeroizing::new(own_column.chain(own_row).collect::<Vec<_>>());
        let coefficients = Zeroizing::new(ring.compute_key_coefficients(&self.masks));
        [
            commit_to_vector(&coefficients, &ring.key_points, x0_blinding),
            commit_to_vector(&self.masks, &own_keys, x1_blinding),
        ]
    }
}

/// Returns the element at which `selector` is 1, and reads every element.
fn select_element<Element: ConditionallySelectable>(
    selector: &[u8],
    mut selected: Element,
    get_element: impl Fn(usize) -> Element,
) -> Element {
    for (index, &bit) in selector.iter().enumerate() {
        selected.conditional_assign(&get_element(index), Choice::from(bit));
    }
    selected
}

/// Returns the Pedersen commitment `sum(value * generator) + blinding * G`.
fn commit_to_vector(
    values: &[Scalar],
    generators: &[RistrettoPoint],
    blinding: &Scalar,
) -> RistrettoPoint {
    RistrettoPoint::multiscalar_mul(
        values.iter().chain(once(blinding)),
        generators.iter().chain(once(&RISTRETTO_BASEPOINT_POINT)),
    )
}

/// Cheating provers. Each violates exactly one verification equation.
#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha20Rng;

    use super::super::proof::Proof;
    use super::super::verifier::sum_equations;
    use super::super::{Tag, Ticket};
    use super::*;
    use crate::Digest;
    use crate::signature::PublicKey;

    const ROUND: u64 = 7;
    const ONE_TIME_KEY: PublicKey = PublicKey([1; 32]);

    /// Runs the prover of member 5 with `key_offset` added to its secret in the proof and
    /// `tag_offset` in the tag, then applies `change_responses`. Returns whether the
    /// ticket verifies, and which of the opening, bit, membership and tag equations hold.
    fn check_forgery(
        [key_offset, tag_offset]: [u8; 2],
        change_responses: impl Fn(&mut Responses),
    ) -> (bool, [bool; 4]) {
        let mut rng = ChaCha20Rng::seed_from_u64(1);
        let secrets: Vec<_> = (0..14).map(|_| RingSecretKey::generate(&mut rng)).collect();
        let keys: Vec<_> = secrets.iter().map(RingSecretKey::get_public_key).collect();
        let ring = Ring::new(&keys, &Digest::ZERO).unwrap();
        let tag_generator = ring.derive_tag_generator(ROUND);
        let tag_point = tag_generator * (secrets[5].scalar + Scalar::from(tag_offset)).invert();
        let tag = Tag(tag_point.compress().0);
        let digest = ring.hash_statement(ROUND, &tag, &ONE_TIME_KEY);
        let statement = Statement { tag_generator, tag: tag_point, digest };

        let mut nonces = secrets[5].derive_nonces(&digest, &mut rng);
        let mut prover = Prover::new(&ring, &secrets[5], &mut nonces).unwrap();
        prover.secret += Scalar::from(key_offset);
        let commitments = prover.commit(&ring, &statement);
        let mut responses = prover.respond(commitments.compute_challenge(&statement));
        change_responses(&mut responses);
        let proof = Proof { commitments, responses };

        let equations = std::array::from_fn(|equation| {
            let weights = std::array::from_fn(|index| Scalar::from(u8::from(index == equation)));
            sum_equations(&ring, &statement, &proof, weights) == RistrettoPoint::identity()
        });
        let ticket = Ticket { tag, proof: proof.encode().into() };
        (ring.verify_ticket(ROUND, &ONE_TIME_KEY, &ticket), equations)
    }

    #[test]
    fn honest_proof_satisfies_every_equation() {
        assert_eq!(check_forgery([0, 0], |_| ()), (true, [true; 4]));
    }

    #[test]
    fn only_opening_equation_rejects_wrong_opening() {
        let verdict = check_forgery([0, 0], |responses| responses.opening_blinding += Scalar::ONE);
        assert_eq!(verdict, (false, [false, true, true, true]));
    }

    #[test]
    fn only_bit_equation_rejects_wrong_bit_proof() {
        let verdict = check_forgery([0, 0], |responses| responses.bit_blinding += Scalar::ONE);
        assert_eq!(verdict, (false, [true, false, true, true]));
    }

    #[test]
    fn only_membership_equation_rejects_key_outside_ring() {
        assert_eq!(check_forgery([1, 1], |_| ()), (false, [true, true, false, true]));
    }

    #[test]
    fn only_tag_equation_rejects_second_tag() {
        assert_eq!(check_forgery([0, 1], |_| ()), (false, [true, true, true, false]));
    }

    #[test]
    fn opposite_errors_in_two_equations_do_not_cancel() {
        let verdict = check_forgery([0, 0], |responses| {
            responses.opening_blinding += Scalar::ONE;
            responses.bit_blinding -= Scalar::ONE;
        });
        assert_eq!(verdict, (false, [false, false, true, true]));
    }
}
