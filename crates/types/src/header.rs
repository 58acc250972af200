//! The result of executing a block, and its settlement certificate.

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_crypto::{Digest, hash_value, threshold::Certificate};
use serde::{Deserialize, Serialize};

use crate::{BlockId, Height, Network, ProofError};

/// What validators sign after executing a block.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Header {
    /// The height, from 1.
    pub height: Height,
    /// The previous header's digest, or the network id at height 1.
    pub previous_header: Digest,
    /// The executed block's digest.
    pub block_digest: Digest,
    /// Ledger time, in Unix milliseconds. It is 0 in a network's first blocks, and only a
    /// [reset](crate::Operation::ResetLedgerTime) lowers it.
    pub time_ms: u64,
    /// The number of leaves under `outcomes_root`.
    pub entry_count: u32,
    /// The Merkle root of the block's entries, by position.
    pub outcomes_root: Digest,
    /// The Merkle root of the members' balances after the block, by member.
    pub balances_root: Digest,
}

/// A header with its own settlement certificate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct CertifiedHeader {
    /// The header.
    pub header: Header,
    /// The threshold signature on the header's digest.
    pub certificate: Certificate,
}

/// A header, and the hash chain from it to a header that has a certificate.
#[derive(
    Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct HeaderProof {
    /// The proved header.
    pub header: Header,
    /// The headers after it, up to the certified one. Empty if `header` is itself certified.
    pub later_headers: Vec<Header>,
    /// The threshold signature on the last header's digest.
    pub certificate: Certificate,
}

impl Header {
    /// Returns the header's digest, which is also the message that its certificate signs.
    pub fn compute_digest(&self, network_id: &Digest) -> Digest {
        hash_value("pelham/header", &(network_id, self))
    }

    /// Returns the executed block's round and digest.
    pub fn get_block_id(&self) -> BlockId {
        BlockId { round: self.height, digest: self.block_digest }
    }
}

impl CertifiedHeader {
    /// Verifies the certificate, which takes about 1 ms.
    pub fn verify(&self, network: &Network) -> Result<(), ProofError> {
        let message = self.header.compute_digest(&network.id);
        let is_valid = network.committee.verify_certificate(&message, &self.certificate);
        is_valid.then_some(()).ok_or(ProofError::InvalidCertificate)
    }
}

impl HeaderProof {
    /// Checks the hash chain and returns its last header, whose certificate is not yet verified.
    pub fn follow_chain(&self, network_id: &Digest) -> Result<CertifiedHeader, ProofError> {
        let mut header = self.header;
        for next in &self.later_headers {
            if next.previous_header != header.compute_digest(network_id) {
                return Err(ProofError::BrokenHeaderChain(next.height));
            }
            header = *next;
        }
        Ok(CertifiedHeader { header, certificate: self.certificate })
    }

    /// Verifies the hash chain and the certificate.
    pub fn verify(&self, network: &Network) -> Result<(), ProofError> {
        self.follow_chain(&network.id)?.verify(network)
    }
}
