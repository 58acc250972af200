//! An executed instruction: its meaning, its postings and its Merkle leaf.

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_crypto::{Digest, hash_bytes, merkle::hash_leaves};
use serde::{Deserialize, Serialize};

use crate::{AccountId, CurrencyCode, Instruction, Kind, OPERATOR, Outcome, TransferId};

/// Leaves are hashed in chunks of this size, whose buffer stays in the L1 cache.
const CHUNK_LEAF_COUNT: usize = 128;
/// Starts the end of a leaf that holds a hash. No kind has this code.
const HASHED_FIELDS_CODE: u8 = u8::MAX;

/// One leaf of a block's outcome tree. Repeats of a transfer ID have no entry.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Entry {
    /// The member, or the operator, who signed the instruction. In a derived entry, the debtor of the
    /// payment, or the account that it reports on.
    pub debtor: AccountId,
    /// The instruction.
    pub instruction: Instruction,
    /// The outcome.
    pub outcome: Outcome,
}

/// What an entry is to its readers, whichever release wrote it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// A transfer, a return or funding with any outcome, or its completion.
    Payment,
    /// A message to the creditor that moves no money.
    Notice,
    /// A key or a slot, or any record of a release before 0.7.0.
    Key,
    /// An id that its debtor has used up without paying.
    Close,
    /// A value that a member has published.
    Marker,
    /// A change of the configuration.
    Operation,
    /// An acceptance, a rejection or a cancellation of a reserved or queued payment.
    Answer,
    /// A change of an account's limits or flags.
    Control,
    /// The end of a business day, its totals, or a balance alert.
    Report,
}

/// One change of one balance.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Posting {
    /// The member.
    pub account: AccountId,
    /// The currency.
    pub currency: CurrencyCode,
    /// Minor units: positive for a credit, and negative for a debit.
    pub amount: i64,
}

impl Entry {
    /// The length of the leaf of a [`Kind::Legacy`] entry, which starts every other leaf.
    pub const LEGACY_LEAF_BYTES: usize = 68;
    /// The length of any other leaf: the most that two BLAKE3 blocks hold after the leaf prefix.
    pub const LEAF_BYTES: usize = 127;
    /// The length of the longest encoding.
    pub const MAX_ENCODED_BYTES: usize = Instruction::MAX_ENCODED_BYTES + 3;

    /// Returns what the entry is.
    pub fn get_role(&self) -> Role {
        match self.instruction.kind {
            Kind::Legacy => self.infer_legacy_role(),
            Kind::Notice => Role::Notice,
            Kind::Key { .. } | Kind::Slot { .. } => Role::Key,
            Kind::Close { .. } => Role::Close,
            Kind::Marker { .. } => Role::Marker,
            Kind::Accept { .. } | Kind::Reject { .. } | Kind::Cancel { .. } => Role::Answer,
            Kind::SetControl { .. } => Role::Control,
            Kind::DayTotals { .. } | Kind::DayEnd { .. } | Kind::BalanceAlert { .. } => {
                Role::Report
            }
            Kind::Operation | Kind::Extension { .. } => Role::Operation,
            Kind::Transfer
            | Kind::Return { .. }
            | Kind::Reservation { .. }
            | Kind::QueuedTransfer { .. }
            | Kind::LinkedTransfer { .. }
            | Kind::LinkedReservation { .. }
            | Kind::Completion { .. } => Role::Payment,
        }
    }

    /// Returns whether the ledger has written the entry, after those of its block's bundles.
    pub fn is_derived(&self) -> bool {
        self.instruction.kind.is_derived()
    }

    /// Returns the pair by which the entry is looked up. No other entry has it.
    #[inline]
    pub fn get_key(&self) -> (AccountId, TransferId) {
        let debtor = match self.instruction.kind {
            Kind::Completion { .. } => self.debtor.to_completion_range(),
            kind if kind.is_derived() => self.debtor.to_report_range(),
            _ => self.debtor,
        };
        (debtor, self.instruction.id)
    }

    /// Iterates over the changes of booked balances, the debtor's first. The operator has no balance.
    #[inline]
    pub fn get_postings(&self) -> impl Iterator<Item = Posting> + use<> {
        let Instruction { creditor, currency, amount, .. } = self.instruction;
        let is_settled = self.outcome == Outcome::Settled;
        let debit = Posting { account: self.debtor, currency, amount: amount.saturating_neg() };
        [debit, Posting { account: creditor, currency, amount }]
            .into_iter()
            .filter(move |posting| is_settled && posting.account != OPERATOR)
    }

    /// Returns the outcome's name in reports, which is the same for every release: `delivered` for a
    /// delivered notice, and `expired` for a resolved id.
    pub fn get_outcome_name(&self) -> &'static str {
        match (self.instruction.kind, self.get_role()) {
            (Kind::Legacy, Role::Notice) => Outcome::Delivered.get_name(),
            _ if self.outcome == Outcome::Closed => Outcome::Expired.get_name(),
            _ => self.outcome.get_name(),
        }
    }

    /// Returns whether `account` is the debtor or the creditor.
    pub fn has_party(&self, account: AccountId) -> bool {
        self.debtor == account || self.instruction.creditor == account
    }

    /// Appends the content of the Merkle leaf to `buffer`.
    ///
    /// After the fields of a legacy entry comes the Borsh encoding of the kind, the fingerprint, the
    /// reference hashes and the nonce or 0, or its hash if that does not fit. Zeros pad the leaf.
    #[inline]
    pub fn append_leaf(&self, buffer: &mut Vec<u8>) {
        let start = buffer.len();
        buffer.extend_from_slice(&[0; Self::LEAF_BYTES]);
        let length = self.write_leaf(buffer.last_chunk_mut().expect("the buffer has a leaf"));
        buffer.truncate(start + length);
    }

    /// Writes the leaf over zeros, and returns its length.
    #[inline]
    fn write_leaf(&self, leaf: &mut [u8; Self::LEAF_BYTES]) -> usize {
        let Instruction { payload_hash, kind, fingerprint, reference_hashes, nonce, .. } =
            &self.instruction;
        let (start, mut rest) = leaf.split_at_mut(Self::LEGACY_LEAF_BYTES);
        start[..35].copy_from_slice(&self.instruction.encode_context(self.debtor));
        start[35..67].copy_from_slice(&payload_hash.0);
        start[67] = self.outcome as u8;
        if self.has_legacy_leaf() {
            return Self::LEGACY_LEAF_BYTES;
        }
        let fields = (kind, fingerprint, reference_hashes, nonce.map_or(0, u64::from));
        if BorshSerialize::serialize(&fields, &mut rest).is_err() {
            let rest = &mut leaf[Self::LEGACY_LEAF_BYTES..];
            rest.fill(0);
            rest[0] = HASHED_FIELDS_CODE;
            rest[1..33].copy_from_slice(&hash_bytes(&crate::wire::to_bytes(&fields)).0);
        }
        Self::LEAF_BYTES
    }

    /// Only JSON can give a legacy instruction further fields. Its leaf is in no block.
    #[inline]
    fn has_legacy_leaf(&self) -> bool {
        self.instruction.kind.is_legacy() && self.instruction.get_flags() == 0
    }

    /// Returns the hash of each entry's Merkle leaf, using SIMD.
    pub fn hash_leaves(entries: &[Self]) -> Vec<Digest> {
        let mut digests = Vec::with_capacity(entries.len());
        let mut leaves = Vec::with_capacity(entries.len().min(CHUNK_LEAF_COUNT) * Self::LEAF_BYTES);
        let have_one_length = |x: &Self, y: &Self| x.has_legacy_leaf() == y.has_legacy_leaf();
        for chunk in entries.chunks(CHUNK_LEAF_COUNT).flat_map(|x| x.chunk_by(have_one_length)) {
            leaves.clear();
            chunk.iter().for_each(|entry| entry.append_leaf(&mut leaves));
            digests.extend(hash_leaves(&leaves, leaves.len() / chunk.len()));
        }
        digests
    }

    /// Returns the Merkle leaf's hash.
    pub fn hash_leaf(&self) -> Digest {
        Self::hash_leaves(std::slice::from_ref(self))[0]
    }
}
