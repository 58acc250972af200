//! The ring VRF against a reference that shares no code with it.
//!
//! The reference follows figures 1 and 2 of Noether and Goodell, "Triptych: logarithmic-sized
//! linkable ring signatures with applications", with `m = 2` and without any simplification. Its
//! transcript and generators follow `docs/internals/cryptography.md`. Its prover accepts invalid witnesses.

use std::iter::zip;

use borsh::BorshSerialize;
use curve25519_dalek::ristretto::CompressedRistretto;
use curve25519_dalek::{RistrettoPoint, Scalar};
use pelham_crypto::Digest;
use pelham_crypto::ring::{PossessionProof, Ring, RingPublicKey, RingSecretKey, Tag, Ticket};
use pelham_crypto::signature::PublicKey;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;

/// The paper's `n`.
const BASE: usize = 4;
/// Leaves two cells of padding.
const MEMBER_COUNT: usize = 14;
const ROUND: u64 = 9;
const SEED: Digest = Digest([2; 32]);
const ONE_TIME_KEY: PublicKey = PublicKey([1; 32]);

/// One scalar for each digit and digit value, such as the paper's `sigma`, `a` and `f`.
type Matrix = [[Scalar; BASE]; 2];

fn build_matrix(get_element: impl Fn(usize, usize) -> Scalar) -> Matrix {
    std::array::from_fn(|j| std::array::from_fn(|i| get_element(j, i)))
}

/// Returns the paper's `sigma` for the index `cell`.
fn select_cell(cell: usize) -> Matrix {
    build_matrix(|j, i| Scalar::from(u8::from([cell / BASE, cell % BASE][j] == i)))
}

fn derive_points(input: impl BorshSerialize, count: usize) -> Vec<RistrettoPoint> {
    let mut bytes = vec![[0; 64]; count];
    let input = borsh::to_vec(&input).expect("the input has an encoding");
    blake3::Hasher::new().update(&input).finalize_xof().fill(bytes.as_flattened_mut());
    bytes.iter().map(RistrettoPoint::from_uniform_bytes).collect()
}

fn derive_challenge(mut transcript: merlin::Transcript) -> Scalar {
    let mut bytes = [0; 64];
    transcript.challenge_bytes(b"challenge", &mut bytes);
    Scalar::from_bytes_mod_order_wide(&bytes)
}

fn decode_point(bytes: &[u8; 32]) -> RistrettoPoint {
    CompressedRistretto(*bytes).decompress().expect("a canonical point")
}

struct Reference {
    secrets: Vec<Scalar>,
    keys: Vec<RingPublicKey>,
    generators: Vec<RistrettoPoint>,
    tag_generator: RistrettoPoint,
    ring: Ring,
}

impl Reference {
    /// Member `index` has the key seed `[index; 32]`.
    fn new() -> Self {
        let derive_secret = |index: usize| {
            let input = borsh::to_vec(&("pelham/ring/secret-key/v1", [index as u8; 32]));
            let mut bytes = [0; 64];
            blake3::Hasher::new()
                .update(&input.expect("encodable"))
                .finalize_xof()
                .fill(&mut bytes);
            Scalar::from_bytes_mod_order_wide(&bytes)
        };
        let secrets: Vec<_> = (0..MEMBER_COUNT).map(derive_secret).collect();
        let keys: Vec<_> = (secrets.iter())
            .map(|secret| RingPublicKey(RistrettoPoint::mul_base(secret).compress().0))
            .collect();
        Self {
            generators: derive_points("pelham/ring/generators/v1", 2 * BASE),
            tag_generator: derive_points(("pelham/ring/tag-generator/v1", SEED, ROUND), 1)[0],
            ring: Ring::new(&keys, &SEED).expect("distinct valid keys"),
            secrets,
            keys,
        }
    }

    fn compute_tag(&self, secret: Scalar) -> Tag {
        Tag((self.tag_generator * secret.invert()).compress().0)
    }

    fn commit_matrix(&self, matrix: Matrix, blinding: Scalar) -> RistrettoPoint {
        let products = zip(matrix.as_flattened(), &self.generators).map(|(x, point)| x * point);
        products.sum::<RistrettoPoint>() + RistrettoPoint::mul_base(&blinding)
    }

    /// Returns the sums of `coefficient * M_k` and of `coefficient * U` over all cells `k`.
    fn sum_cells(&self, get_coefficient: impl Fn(usize, usize) -> Scalar) -> [RistrettoPoint; 2] {
        (0..BASE * BASE).fold(Default::default(), |[key_sum, generator_sum], cell| {
            let coefficient = get_coefficient(cell / BASE, cell % BASE);
            let key = decode_point(&self.keys[cell.min(MEMBER_COUNT - 1)].0);
            [key_sum + coefficient * key, generator_sum + coefficient * self.tag_generator]
        })
    }

    fn compute_challenge(&self, tag: &Tag, commitments: &[[u8; 32]]) -> Scalar {
        let mut transcript = merlin::Transcript::new(b"pelham/ring/ticket/v1");
        self.keys.iter().for_each(|key| transcript.append_message(b"key", &key.0));
        transcript.append_message(b"seed", &SEED.0);
        transcript.append_u64(b"round", ROUND);
        transcript.append_message(b"tag", &tag.0);
        transcript.append_message(b"one-time-key", &ONE_TIME_KEY.0);
        transcript.append_message(b"commitments", commitments.as_flattened());
        derive_challenge(transcript)
    }

    /// Figure 1, for `J = U / secret`. The transcript and the ticket hold `tag` as its encoding.
    fn prove_ticket(&self, sigma: Matrix, secret: Scalar, tag: Tag) -> Ticket {
        let mut rng = ChaCha20Rng::seed_from_u64(1);
        let mut draw_scalar = || Scalar::from_bytes_mod_order(rng.random());
        let [r_a, r_b, r_c, r_d, rho_0, rho_1] = std::array::from_fn(|_| draw_scalar());
        let mut a: Matrix = std::array::from_fn(|_| std::array::from_fn(|_| draw_scalar()));
        a.iter_mut().for_each(|row| row[0] = -row[1..].iter().sum::<Scalar>());
        let tag_point = self.tag_generator * secret.invert();
        let [x_0, y_0] = self.sum_cells(|i, j| a[0][i] * a[1][j]);
        let [x_1, y_1] = self.sum_cells(|i, j| sigma[0][i] * a[1][j] + a[0][i] * sigma[1][j]);
        let two = Scalar::from(2u8);
        let commitments = [
            self.commit_matrix(a, r_a),
            self.commit_matrix(sigma, r_b),
            self.commit_matrix(
                build_matrix(|j, i| a[j][i] * (Scalar::ONE - two * sigma[j][i])),
                r_c,
            ),
            self.commit_matrix(build_matrix(|j, i| -a[j][i] * a[j][i]), r_d),
            x_0 + RistrettoPoint::mul_base(&rho_0),
            x_1 + RistrettoPoint::mul_base(&rho_1),
            y_0 + rho_0 * tag_point,
            y_1 + rho_1 * tag_point,
        ];
        let mut elements = commitments.map(|point| point.compress().0).to_vec();
        let xi = self.compute_challenge(&tag, &elements);
        let f = build_matrix(|j, i| sigma[j][i] * xi + a[j][i]);
        let z = [r_a + xi * r_b, xi * r_c + r_d, secret * xi * xi - rho_0 - rho_1 * xi];
        elements.extend(z.iter().chain(&f[0][1..]).chain(&f[1][1..]).map(Scalar::to_bytes));
        Ticket { tag, proof: elements.concat().into() }
    }

    fn prove_member_ticket(&self, index: usize) -> Ticket {
        let secret = self.secrets[index];
        self.prove_ticket(select_cell(index), secret, self.compute_tag(secret))
    }

    /// Figure 2. Returns which of equations 1 to 4 hold.
    fn check_equations(&self, ticket: &Ticket) -> [bool; 4] {
        let (commitments, scalars) = ticket.proof.as_chunks().0.split_at(8);
        let xi = self.compute_challenge(&ticket.tag, commitments);
        let [a, b, c, d, x_0, x_1, y_0, y_1] =
            std::array::from_fn(|index| decode_point(&commitments[index]));
        let scalars: Vec<_> = scalars.iter().copied().map(Scalar::from_bytes_mod_order).collect();
        let (&[z_a, z_c, z], tails) = scalars.split_first_chunk().expect("a complete proof");
        let tails: Vec<_> = tails.chunks(BASE - 1).collect();
        let f = build_matrix(|j, i| match i {
            0 => xi - tails[j].iter().sum::<Scalar>(),
            _ => tails[j][i - 1],
        });
        let [key_sum, generator_sum] = self.sum_cells(|i, j| f[0][i] * f[1][j]);
        [
            a + xi * b == self.commit_matrix(f, z_a),
            xi * c + d == self.commit_matrix(build_matrix(|j, i| f[j][i] * (xi - f[j][i])), z_c),
            key_sum - x_0 - xi * x_1 == RistrettoPoint::mul_base(&z),
            generator_sum - y_0 - xi * y_1 == z * decode_point(&ticket.tag.0),
        ]
    }

    fn is_accepted_by_crate(&self, ticket: &Ticket) -> bool {
        self.ring.verify_ticket(ROUND, &ONE_TIME_KEY, ticket)
    }
}

#[test]
fn tickets_of_the_crate_satisfy_the_reference_equations() {
    let (reference, mut rng) = (Reference::new(), ChaCha20Rng::seed_from_u64(1));
    for index in 0..MEMBER_COUNT {
        let secret = RingSecretKey::from_bytes(&[index as u8; 32]);
        let ticket = reference.ring.prove_ticket(&secret, ROUND, &ONE_TIME_KEY, &mut rng).unwrap();
        assert_eq!(ticket.tag, reference.compute_tag(reference.secrets[index]));
        assert_eq!(reference.check_equations(&ticket), [true; 4], "member {index}");
    }
}

#[test]
fn reference_tickets_are_accepted() {
    let reference = Reference::new();
    for index in 0..MEMBER_COUNT {
        assert!(reference.is_accepted_by_crate(&reference.prove_member_ticket(index)), "{index}");
    }
}

#[test]
fn padding_cells_prove_the_tag_of_the_last_member() {
    let reference = Reference::new();
    let secret = reference.secrets[MEMBER_COUNT - 1];
    for cell in MEMBER_COUNT..BASE * BASE {
        let ticket =
            reference.prove_ticket(select_cell(cell), secret, reference.compute_tag(secret));
        assert!(reference.is_accepted_by_crate(&ticket), "cell {cell}");
    }
}

/// Without the bit equation, two members would have a tag for each affine combination of their keys.
#[test]
fn only_bit_equation_rejects_combination_of_two_keys() {
    let (reference, two) = (Reference::new(), Scalar::from(2u8));
    let sigma = build_matrix(|j, i| two * select_cell(5)[j][i] - select_cell(6)[j][i]);
    let secret = two * reference.secrets[5] - reference.secrets[6];
    let ticket = reference.prove_ticket(sigma, secret, reference.compute_tag(secret));
    assert_eq!(reference.check_equations(&ticket), [true, false, true, true]);
    assert!(!reference.is_accepted_by_crate(&ticket));
}

/// Without the constraint that a selector sums to 1, two members would have a tag for their sum.
#[test]
fn selection_of_two_keys_is_rejected() {
    let reference = Reference::new();
    let mut sigma = select_cell(5);
    sigma[1][2] = Scalar::ONE;
    let secret = reference.secrets[5] + reference.secrets[6];
    let ticket = reference.prove_ticket(sigma, secret, reference.compute_tag(secret));
    assert!(!reference.is_accepted_by_crate(&ticket));
}

/// The rank hashes the encoding, so a second encoding would be a second entry in the election.
#[test]
fn non_canonical_encodings_of_a_valid_tag_are_rejected() {
    let reference = Reference::new();
    let secret = reference.secrets[5];
    let canonical = reference.compute_tag(secret).0;
    let mut high_bit_set = canonical;
    high_bit_set[31] |= 0x80;
    let mut modulus = [0xff; 32];
    (modulus[0], modulus[31]) = (0xed, 0x7f);
    let mut borrow = false;
    let negated = std::array::from_fn(|offset| {
        let difference;
        (difference, borrow) = u8::borrowing_sub(modulus[offset], canonical[offset], borrow);
        difference
    });
    for encoding in [high_bit_set, negated] {
        let ticket = reference.prove_ticket(select_cell(5), secret, Tag(encoding));
        assert!(!reference.is_accepted_by_crate(&ticket), "{}", ticket.tag);
    }
}

#[test]
fn non_canonical_encodings_of_valid_responses_are_rejected() {
    let reference = Reference::new();
    let Ticket { tag, proof } = reference.prove_member_ticket(5);
    for index in 8..proof.len() / 32 {
        let mut elements = proof.as_chunks().0.to_vec();
        elements[index] = crate::support::add_group_order(&elements[index]);
        let ticket = Ticket { tag, proof: elements.concat().into() };
        assert_eq!(reference.check_equations(&ticket), [true; 4]);
        assert!(!reference.is_accepted_by_crate(&ticket), "element {index}");
    }
}

#[test]
fn reference_possession_proof_is_accepted_unless_the_key_is_the_identity() {
    for (secret, expected) in [(Scalar::from(7u8), true), (Scalar::ZERO, false)] {
        let (key, nonce) = (RistrettoPoint::mul_base(&secret).compress().0, Scalar::from(11u8));
        let mut transcript = merlin::Transcript::new(b"pelham/ring/possession/v1");
        transcript.append_message(b"context", &SEED.0);
        transcript.append_message(b"key", &key);
        transcript.append_message(b"commitment", &RistrettoPoint::mul_base(&nonce).compress().0);
        let challenge = derive_challenge(transcript);
        let proof = [challenge, nonce + challenge * secret].map(|scalar| scalar.to_bytes());
        let proof = PossessionProof(proof.concat().try_into().unwrap());
        assert_eq!(RingPublicKey(key).verify_possession(&SEED, &proof), expected);
    }
}
