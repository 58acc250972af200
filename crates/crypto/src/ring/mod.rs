//! A ring VRF for secret leader election, built on Triptych (Noether and Goodell, 2020).
//!
//! In each round a member with secret `x` has exactly one [`Tag`], `J = U / x`, where `U` is a hash
//! of the seed and the round. A [`Ticket`] proves that its tag belongs to some member of the ring,
//! without revealing which, and binds a one-time signing key.
//!
//! The keys form a square matrix `M`, padded by repeating the last key. The prover commits to a
//! one-hot row selector and a one-hot column selector, and shows that the selected key and the tag
//! share one secret. `docs/internals/cryptography.md` maps the names in this module to the paper's symbols.

mod hash_stream;
mod keys;
mod proof;
mod prover;
mod transcript;
mod verifier;

use std::collections::BTreeSet;
use std::sync::OnceLock;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use curve25519_dalek::constants::{RISTRETTO_BASEPOINT_COMPRESSED, RISTRETTO_BASEPOINT_POINT};
use curve25519_dalek::{RistrettoPoint, Scalar};
use rand::CryptoRng;

use self::hash_stream::HashStream;
use self::keys::decode_point;
pub use self::keys::{PossessionProof, RingPublicKey, RingSecretKey};
use self::proof::Proof;
use self::prover::Prover;
use self::transcript::Transcript;
use crate::multiscalar::{Point, RISTRETTO_IDENTITY};
use crate::signature::PublicKey;
use crate::{CryptoError, Digest, hash_value};

const MAX_RING_SIZE: usize = 1024;
/// `G`: the generator of keys and of blinding factors.
const BASEPOINT: Point =
    Point { encoded: RISTRETTO_BASEPOINT_COMPRESSED.0, decoded: RISTRETTO_BASEPOINT_POINT };

define_public_value! {
    /// A member's VRF output for one round: a compressed Ristretto point.
    Tag, 32
}

impl Tag {
    /// Returns the uniform value by which tags are ordered. The lowest rank wins the election.
    pub fn get_rank(&self) -> Digest {
        hash_value("pelham/ring/rank/v1", self)
    }
}

/// A tag and the anonymous proof that it belongs to a member.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ticket {
    /// The VRF output.
    pub tag: Tag,
    /// A proof of [`Ring::get_proof_length`] bytes.
    pub proof: Bytes,
}

/// The public parameters of an election.
#[derive(Clone, Debug)]
pub struct Ring {
    public_keys: Vec<Point>,
    /// The number of rows, and of columns, of the key matrix.
    base: usize,
    /// One commitment generator for each row, then one for each column.
    generators: Vec<Point>,
    /// See [`Self::get_key_differences`].
    key_differences: OnceLock<Vec<Point>>,
    seed: Digest,
    /// Holds the keys and the seed. The transcript of every ticket continues from it.
    transcript: Transcript,
}

/// The public inputs of one proof.
struct Statement {
    tag_generator: Point,
    tag: Tag,
    /// Holds the keys, the seed, the round, the tag and the one-time key.
    transcript: Transcript,
}

impl Ring {
    /// Builds a ring of 2 to 1024 distinct keys. The caller verifies their proofs of possession.
    pub fn new(public_keys: &[RingPublicKey], seed: &Digest) -> Result<Self, CryptoError> {
        let size = public_keys.len();
        if !(2..=MAX_RING_SIZE).contains(&size) {
            return Err(CryptoError::InvalidRingSize { size });
        }
        let mut transcript = Transcript::new("pelham/ring/ticket/v1");
        let (mut distinct_keys, mut points) = (BTreeSet::new(), Vec::with_capacity(size));
        for (index, key) in public_keys.iter().enumerate() {
            if !distinct_keys.insert(key) {
                return Err(CryptoError::DuplicateRingKey { index });
            }
            let decoded = decode_point(&key.0).ok_or(CryptoError::InvalidRingKey { index })?;
            points.push(Point { encoded: key.0, decoded });
            transcript = transcript.append_message("key", &key.0);
        }
        let base = (size - 1).isqrt() + 1;
        let mut stream = HashStream::new("pelham/ring/generators/v1", &());
        Ok(Self {
            public_keys: points,
            base,
            generators: (0..2 * base).map(|_| stream.read_point().into()).collect(),
            key_differences: OnceLock::new(),
            seed: *seed,
            transcript: transcript.append_message("seed", &seed.0),
        })
    }

    /// Returns the length in bytes of every [`Ticket::proof`] of this ring.
    pub fn get_proof_length(&self) -> usize {
        Proof::get_encoded_length(self.base)
    }

    /// Returns the tag of `secret` for `round`.
    pub fn compute_tag(&self, secret: &RingSecretKey, round: u64) -> Tag {
        Tag((self.derive_tag_generator(round) * secret.inverse).compress().0)
    }

    /// Proves the tag of `secret` for `round`, and binds `one_time_key` to it. Neither the running
    /// time nor the memory access pattern depends on the secret or on its index in the ring.
    pub fn prove_ticket(
        &self,
        secret: &RingSecretKey,
        round: u64,
        one_time_key: &PublicKey,
        rng: &mut impl CryptoRng,
    ) -> Result<Ticket, CryptoError> {
        let statement = self.create_statement(round, self.compute_tag(secret, round), one_time_key);
        let prover =
            Prover::new(self, secret, &mut secret.derive_nonces(&statement.transcript, rng))?;
        let commitments = prover.commit(self, &statement);
        let responses = prover.respond(commitments.compute_challenge(&statement));
        let proof = Proof { commitments, responses }.encode().into();
        Ok(Ticket { tag: statement.tag, proof })
    }

    /// Returns whether `ticket` proves a member's tag for `round` and binds `one_time_key`.
    pub fn verify_ticket(&self, round: u64, one_time_key: &PublicKey, ticket: &Ticket) -> bool {
        if ticket.tag.0 == RISTRETTO_IDENTITY {
            return false;
        }
        let statement = self.create_statement(round, ticket.tag, one_time_key);
        Proof::decode(&ticket.proof, self.base, &statement)
            .is_some_and(|proof| verifier::verify_proof(self, &statement, &proof))
    }

    fn derive_tag_generator(&self, round: u64) -> RistrettoPoint {
        HashStream::new("pelham/ring/tag-generator/v1", &(self.seed, round)).read_point()
    }

    fn create_statement(&self, round: u64, tag: Tag, one_time_key: &PublicKey) -> Statement {
        // The paper's challenge omits the tag. A prover could then solve the tag equation for the
        // tag after it has seen the challenge, and obtain any number of tags.
        let transcript = (self.transcript.clone())
            .append_message("round", &round.to_le_bytes())
            .append_message("tag", &tag.0)
            .append_message("one-time-key", &one_time_key.0);
        Statement { tag_generator: self.derive_tag_generator(round).into(), tag, transcript }
    }

    /// Returns the index of the key in a cell of the padded matrix.
    fn get_key_index(&self, row: usize, column: usize) -> usize {
        (row * self.base + column).min(self.public_keys.len() - 1)
    }

    /// Returns `M[row][column] - M[row][0] - M[0][column] + M[0][0]` for each row and column above 0.
    /// If the row factors and the column factors each sum to zero, these take the place of the keys.
    fn get_key_differences(&self) -> &[Point] {
        let get_key = |row, column| self.public_keys[self.get_key_index(row, column)].decoded;
        let compute_row = |row| {
            let first_difference = get_key(row, 0) - get_key(0, 0);
            (1..self.base).map(move |column| {
                Point::from(get_key(row, column) - get_key(0, column) - first_difference)
            })
        };
        self.key_differences.get_or_init(|| (1..self.base).flat_map(compute_row).collect())
    }

    /// Returns the coefficient of each key in the sum of `row_factor * column_factor * M[row][column]`.
    /// `factors` holds the row factors, then the column factors.
    fn compute_key_coefficients(&self, factors: &[Scalar]) -> Vec<Scalar> {
        let (row_factors, column_factors) = factors.split_at(self.base);
        let mut coefficients = vec![Scalar::ZERO; self.public_keys.len()];
        for (row, row_factor) in row_factors.iter().enumerate() {
            for (column, column_factor) in column_factors.iter().enumerate() {
                coefficients[self.get_key_index(row, column)] += row_factor * column_factor;
            }
        }
        coefficients
    }
}
