//! Proofs of outcomes that verify offline against the genesis.

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_crypto::{envelope::PayloadOpening, hash_bytes, merkle::RangeProof};
use serde::{Deserialize, Serialize};

use crate::{Entry, Header, HeaderProof, Height, Network, Operation};

/// Proof of one transfer's outcome.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Receipt {
    /// [`Receipt::FORMAT_VERSION`], or a lower one if an earlier release wrote the receipt.
    pub format_version: u32,
    /// The transfer and its outcome.
    pub entry: Entry,
    /// The entry's index within its block.
    pub position: u32,
    /// The Merkle path from the entry to the header's `outcomes_root`.
    pub merkle_path: RangeProof,
    /// The block's header and its certificate.
    pub proof: HeaderProof,
    /// Ties an encrypted payload's hash to its plaintext. Only its readers can supply this.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub payload_opening: Option<PayloadOpening>,
    /// The change that the entry commits to. Only its submitter supplies this.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub operation: Option<Box<Operation>>,
}

/// Consecutive entries of one block, with one Merkle proof.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EntryRange {
    /// The first entry's position.
    pub first_position: u32,
    /// The entries.
    pub entries: Vec<Entry>,
    /// The Merkle proof of the range.
    pub merkle_proof: RangeProof,
}

/// A proof that does not verify.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum ProofError {
    #[error("the receipt's format_version is {0}, but this program reads versions 1 to 3")]
    UnsupportedVersion(u32),
    #[error("the entry and its Merkle path do not match the header's outcomes_root")]
    OutcomesRootMismatch,
    #[error("the balances do not match the header's balances_root")]
    BalancesRootMismatch,
    #[error("the configuration does not match the digest that the header commits to")]
    ConfigurationMismatch,
    #[error("the operation does not match the entry")]
    OperationMismatch,
    #[error("the header at height {0} does not follow the header before it")]
    BrokenHeaderChain(Height),
    #[error("the certificate is not this network's signature on the header")]
    InvalidCertificate,
}

impl Receipt {
    /// The version that this release writes.
    pub const FORMAT_VERSION: u32 = 3;

    /// Returns the height of the block that holds the entry.
    pub fn get_height(&self) -> Height {
        self.proof.header.height
    }

    /// Returns whether the receipt proves that `plaintext` is the entry's payload.
    pub fn proves_payload(&self, plaintext: &[u8]) -> bool {
        let (instruction, hash) = (&self.entry.instruction, hash_bytes(plaintext));
        let hash =
            self.payload_opening.map_or(hash, |opening| opening.compute_envelope_hash(&hash));
        plaintext.len() == instruction.payload_length as usize
            && (plaintext.is_empty() || hash == instruction.payload_hash)
    }

    /// Verifies the Merkle path, the header chain and the certificate.
    pub fn verify(&self, network: &Network) -> Result<(), ProofError> {
        if !(1..=Self::FORMAT_VERSION).contains(&self.format_version) {
            return Err(ProofError::UnsupportedVersion(self.format_version));
        }
        let Entry { debtor, instruction, .. } = self.entry;
        let is_committed =
            |x: &Operation| x.is_allowed_for(debtor) && x.matches_instruction(&instruction);
        if !self.operation.as_deref().is_none_or(is_committed) {
            return Err(ProofError::OperationMismatch);
        }
        verify_entries(&self.proof.header, self.position, &[self.entry], &self.merkle_path)?;
        self.proof.verify(network)
    }
}

impl EntryRange {
    /// Verifies that the entries are in `header`'s block. The caller verifies `header`.
    pub fn verify(&self, header: &Header) -> Result<(), ProofError> {
        verify_entries(header, self.first_position, &self.entries, &self.merkle_proof)
    }
}

fn verify_entries(
    header: &Header,
    first_position: u32,
    entries: &[Entry],
    proof: &RangeProof,
) -> Result<(), ProofError> {
    let leaves = Entry::hash_leaves(entries);
    let root = proof.compute_root(header.entry_count as usize, first_position as usize, &leaves);
    (root == Some(header.outcomes_root)).then_some(()).ok_or(ProofError::OutcomesRootMismatch)
}
