//! The messages of a Triptych proof with two digits, and their encoding.

use curve25519_dalek::Scalar;

use super::Statement;
use super::keys::decode_scalar;
use crate::multiscalar::EncodedPoint;

const ELEMENT_BYTES: usize = 32;
const COMMITMENT_COUNT: usize = 8;

/// The prover's first message: the paper's `A, B, C, D, X_0, X_1, Y_0, Y_1`, in that order.
pub struct Commitments(pub [EncodedPoint; COMMITMENT_COUNT]);

impl Commitments {
    /// Returns the Fiat-Shamir challenge.
    pub fn compute_challenge(&self, statement: &Statement) -> Scalar {
        (statement.transcript.clone())
            .append_message("commitments", self.0.as_flattened())
            .derive_scalar("challenge")
    }
}

/// The prover's answer to the challenge.
pub struct Responses {
    /// `f`: the masked row selector, then the masked column selector. Each sums to the challenge,
    /// so the encoding omits the first element of each.
    pub selectors: Vec<Scalar>,
    /// `z_A`: the blinding factor of `A + challenge * B`.
    pub opening_blinding: Scalar,
    /// `z_C`: the blinding factor of `challenge * C + D`.
    pub bit_blinding: Scalar,
    /// `z`: the masked secret key.
    pub key: Scalar,
}

pub struct Proof {
    pub commitments: Commitments,
    pub responses: Responses,
}

impl Proof {
    pub fn get_encoded_length(base: usize) -> usize {
        (COMMITMENT_COUNT + 3 + 2 * (base - 1)) * ELEMENT_BYTES
    }

    pub fn encode(&self) -> Vec<u8> {
        let Responses { selectors, opening_blinding, bit_blinding, key } = &self.responses;
        let selectors = selectors.chunks(selectors.len() / 2).flat_map(|selector| &selector[1..]);
        let scalars = [opening_blinding, bit_blinding, key].into_iter().chain(selectors);
        self.commitments.0.into_iter().chain(scalars.map(Scalar::to_bytes)).flatten().collect()
    }

    /// Accepts only canonical scalars. The verifier checks the points when it sums them.
    pub fn decode(bytes: &[u8], base: usize, statement: &Statement) -> Option<Self> {
        if bytes.len() != Self::get_encoded_length(base) {
            return None;
        }
        let (&encodings, scalars) = bytes.as_chunks().0.split_first_chunk()?;
        let commitments = Commitments(encodings);
        let challenge = commitments.compute_challenge(statement);
        let scalars: Vec<_> =
            scalars.iter().map(|bytes| decode_scalar(bytes)).collect::<Option<_>>()?;
        let (&[opening_blinding, bit_blinding, key], tails) = scalars.split_first_chunk()?;
        let selectors = complete_selectors(tails, challenge);
        let responses = Responses { selectors, opening_blinding, bit_blinding, key };
        Some(Self { commitments, responses })
    }
}

/// Prepends to each half of `tails` the element that makes that half sum to `total`.
pub fn complete_selectors(tails: &[Scalar], total: Scalar) -> Vec<Scalar> {
    let mut selectors = Vec::with_capacity(tails.len() + 2);
    for tail in tails.chunks(tails.len() / 2) {
        selectors.push(total - tail.iter().sum::<Scalar>());
        selectors.extend_from_slice(tail);
    }
    selectors
}
