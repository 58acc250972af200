//! Verified entries.

use std::{fmt, num::NonZeroU64, sync::Arc};

use pelham_crypto::{envelope::PayloadOpening, merkle::SparseTree};
use pelham_types::{
    Entry, EntryRange, EntrySet, Header, HeaderProof, Kind, Outcome, ProofError, Receipt,
    client_protocol::Cursor,
};

use crate::PaymentKey;

/// An entry of a certified block. The client has verified its Merkle proof and its certificate.
///
/// It shares the proof of the entries with which it arrived, and keeps those in memory.
#[derive(Clone)]
pub struct CertifiedEntry {
    range: Arc<ProvedRange>,
    index: usize,
    /// Known for the result of a submission.
    opening: Option<PayloadOpening>,
    is_own: bool,
    /// Of a completion, if it is known.
    first_entry: Option<Arc<CertifiedEntry>>,
}

/// Entries of one block whose Merkle proof matches the header in `proof`.
pub(crate) struct ProvedRange {
    proof: HeaderProof,
    positions: Vec<u32>,
    entries: Vec<Entry>,
    tree: SparseTree,
}

impl ProvedRange {
    /// Checks `range` against `proof.header`. The caller verifies `proof` before it hands out any
    /// entry.
    pub fn new(proof: &HeaderProof, range: EntryRange) -> Result<Arc<Self>, ProofError> {
        let EntryRange { first_position, entries, merkle_proof } = range;
        let positions = (first_position..u32::MAX).take(entries.len()).collect();
        Self::from_set(proof, EntrySet { positions, entries, merkle_proof })
    }

    /// Like [`Self::new`], for entries that need not be consecutive.
    pub fn from_set(proof: &HeaderProof, set: EntrySet) -> Result<Arc<Self>, ProofError> {
        let EntrySet { positions, entries, merkle_proof } = set;
        let leaves = Entry::hash_leaves(&entries);
        let tree = SparseTree::new(&merkle_proof, proof.header.entry_count, &positions, leaves)
            .filter(|tree| tree.get_root() == proof.header.outcomes_root)
            .ok_or(ProofError::OutcomesRootMismatch)?;
        Ok(Arc::new(Self { proof: proof.clone(), positions, entries, tree }))
    }

    pub fn select_entries(
        self: &Arc<Self>,
        is_selected: impl Fn(&Entry) -> bool,
    ) -> impl Iterator<Item = CertifiedEntry> {
        (0..self.entries.len()).filter(move |&index| is_selected(&self.entries[index])).map(
            |index| CertifiedEntry {
                range: Arc::clone(self),
                index,
                opening: None,
                is_own: false,
                first_entry: None,
            },
        )
    }
}

impl CertifiedEntry {
    /// Checks `range` against the header, but not the certificate. For ledgers in tests.
    #[doc(hidden)]
    pub fn from_unverified_range(
        proof: &HeaderProof,
        range: EntryRange,
    ) -> Result<Vec<Self>, ProofError> {
        Ok(ProvedRange::new(proof, range)?.select_entries(|_| true).collect())
    }

    /// Returns the debtor, the instruction and the outcome.
    pub fn get_entry(&self) -> &Entry {
        &self.range.entries[self.index]
    }

    /// Returns whether the transfer settled, or why it was rejected.
    pub fn get_outcome(&self) -> Outcome {
        self.get_entry().outcome
    }

    /// Returns the debtor and the id, which a deferred payment's two entries share.
    pub fn get_payment_key(&self) -> PaymentKey {
        (self.get_entry().debtor, self.get_entry().instruction.id)
    }

    /// Returns the entry that has the payment's kind, payload and references. That is this one, unless
    /// it is a completion. A completion from a block or a [`TransferStream`](crate::TransferStream) needs
    /// [`Client::attach_first_entries`](crate::Client::attach_first_entries) first.
    pub fn get_first_entry(&self) -> &Self {
        self.first_entry.as_deref().unwrap_or(self)
    }

    /// Returns whether this is a completion whose first entry is not attached.
    pub fn lacks_first_entry(&self) -> bool {
        self.first_entry.is_none()
            && matches!(self.get_entry().instruction.kind, Kind::Completion { .. })
    }

    /// Returns this completion as the result of the submission whose result was `first`.
    ///
    /// # Panics
    /// If `first` is another payment's.
    pub fn with_first_entry(self, first: Self) -> Self {
        assert_eq!(self.get_payment_key(), first.get_payment_key());
        Self { is_own: first.is_own, first_entry: Some(first.into()), ..self }
    }

    /// Returns this completion as the result of the submission whose answer or cancellation has the
    /// entry `request`. It is [own](Self::is_own) only if that submission has ended the payment.
    pub fn with_ending_request(self, request: &Self) -> Self {
        Self { is_own: request.is_own && request.get_outcome() == Outcome::Recorded, ..self }
    }

    /// Returns the entry's height and position.
    pub fn get_cursor(&self) -> Cursor {
        Cursor { height: self.get_header().height, position: self.range.positions[self.index] }
    }

    /// Returns the header of the entry's block.
    pub fn get_header(&self) -> &Header {
        &self.range.proof.header
    }

    /// Returns whether this is the result of a submission whose [nonce](crate::Transfer::with_nonce)
    /// it has, so that no other submission made it.
    pub fn is_own(&self) -> bool {
        self.is_own
    }

    pub(crate) fn with_nonce(self, nonce: Option<NonZeroU64>) -> Self {
        let is_own = nonce.is_some() && nonce == self.get_entry().instruction.nonce;
        Self { is_own, ..self }
    }

    pub(crate) fn has_opening(&self) -> bool {
        self.opening.is_some()
    }

    pub(crate) fn with_opening(self, opening: Option<PayloadOpening>) -> Self {
        Self { opening, ..self }
    }

    /// Builds the receipt that verifies offline. It needs no hashing. It has a `payload_opening`
    /// if the entry came from [`TransferResult::Certified`](crate::TransferResult::Certified).
    pub fn to_receipt(&self) -> Receipt {
        let position = self.get_cursor().position;
        let merkle_path = self.range.tree.prove_leaf(position);
        Receipt {
            format_version: Receipt::FORMAT_VERSION,
            entry: *self.get_entry(),
            position,
            merkle_path: merkle_path.expect("the tree was built from the range's entries"),
            proof: self.range.proof.clone(),
            payload_opening: self.opening,
            operation: None,
        }
    }
}

impl fmt::Debug for CertifiedEntry {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut tuple = formatter.debug_tuple("CertifiedEntry");
        tuple.field(&self.get_cursor()).field(self.get_entry()).finish()
    }
}
