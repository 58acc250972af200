//! The Fiat-Shamir transcript of tickets and proofs of possession.

use std::fmt;

use curve25519_dalek::Scalar;

use crate::Digest;

/// A Merlin transcript. Each output depends on every earlier message, label and output.
#[derive(Clone)]
pub struct Transcript(merlin::Transcript);

impl Transcript {
    pub fn new(domain: &'static str) -> Self {
        Self(merlin::Transcript::new(domain.as_bytes()))
    }

    pub fn append_message(mut self, label: &'static str, message: &[u8]) -> Self {
        self.0.append_message(label.as_bytes(), message);
        self
    }

    /// Returns a uniform scalar from 64 challenge bytes.
    pub fn derive_scalar(&mut self, label: &'static str) -> Scalar {
        let mut bytes = [0; 64];
        self.0.challenge_bytes(label.as_bytes(), &mut bytes);
        Scalar::from_bytes_mod_order_wide(&bytes)
    }

    /// Returns a digest of the messages so far, and leaves the transcript unchanged.
    pub fn compute_digest(&self) -> Digest {
        let mut digest = Digest::ZERO;
        self.0.clone().challenge_bytes(b"digest", &mut digest.0);
        digest
    }
}

impl fmt::Debug for Transcript {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("Transcript").field(&self.compute_digest()).finish()
    }
}
