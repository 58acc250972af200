//! A transfer's instruction and its outcome.

use std::sync::LazyLock;

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_crypto::{
    Digest,
    envelope::{Context, hash_envelopes},
    hash_bytes, hash_each,
    merkle::hash_leaf,
};
use serde::{Deserialize, Serialize};
use unicode_normalization::UnicodeNormalization;

use crate::{AccountId, CurrencyCode};

/// The 128 bits that, together with the debtor, identify a transfer.
pub type TransferId = uuid::Uuid;

/// The largest payload of one transfer.
pub const MAX_PAYLOAD_BYTES: usize = 64 * 1024;

/// The UUID namespace of transfer ids that are derived from other references. Changing it would
/// make every retry of such a transfer a new payment.
const REFERENCE_NAMESPACE: TransferId = uuid::uuid!("7c1e5a0e-52b1-4d0b-9f43-70656c68616d");

/// Returns `reference` itself if it is a UUID, and otherwise its name-based (version 5) UUID.
///
/// The name is in Unicode NFC, because editors change the composition of accents without notice.
/// For text from a user or a file, call [`parse_transfer_id`](crate::input::parse_transfer_id),
/// which refuses damaged references first.
pub fn derive_transfer_id(reference: &str) -> TransferId {
    TransferId::try_parse(reference).unwrap_or_else(|_| {
        TransferId::new_v5(&REFERENCE_NAMESPACE, reference.nfc().collect::<String>().as_bytes())
    })
}

/// Returns the form of `reference` whose bytes determine its id, or `None` if it is a UUID.
pub fn normalize_reference(reference: &str) -> Option<String> {
    TransferId::try_parse(reference).is_err().then(|| reference.nfc().collect())
}

/// The part of a transfer that every validator executes.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Instruction {
    /// Unique among the debtor's transfers.
    pub id: TransferId,
    /// The member who is paid, funded or defunded.
    pub creditor: AccountId,
    /// The currency.
    pub currency: CurrencyCode,
    /// Minor units. Only the operator may use a negative amount, which defunds the creditor.
    /// JSON has it as a string, because many parsers round integers above 2^53.
    #[serde(rename = "amount_minor_units", with = "integer_string")]
    pub amount: i64,
    /// The length in bytes of the payload's plaintext.
    pub payload_length: u32,
    /// The hash of the *stored payload*, which is an envelope or else the plaintext.
    pub payload_hash: Digest,
}

/// The first, and therefore final, result of a transfer ID.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// The amount was moved.
    Settled,
    /// The debited balance was below the amount.
    InsufficientFunds,
    /// The block's time was after the bundle's expiry time.
    Expired,
    /// The creditor is not a member.
    UnknownCreditor,
    /// The configuration does not list the currency.
    UnknownCurrency,
    /// The amount is zero, or negative in a member's transfer.
    InvalidAmount,
    /// The creditor is the debtor.
    SelfTransfer,
    /// The credited balance would exceed 2^63 - 1.
    BalanceOverflow,
    /// The debtor's payments are suspended.
    DebtorSuspended,
    /// Payments to the creditor are suspended.
    CreditorSuspended,
    /// The creditor is no longer a member.
    CreditorRemoved,
    /// The instruction's [`Operation`](crate::Operation) changed the configuration.
    Applied,
    /// The instruction's operation does not fit the configuration, and changed nothing.
    InvalidOperation,
}

/// One leaf of a block's outcome tree. Repeats of a transfer ID have no entry.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Entry {
    /// The member, or the operator, who signed the instruction.
    pub debtor: AccountId,
    /// The instruction.
    pub instruction: Instruction,
    /// The outcome.
    pub outcome: Outcome,
}

impl Instruction {
    /// The code that ISO 4217 reserves for no currency.
    pub const GUARD_CURRENCY: CurrencyCode = CurrencyCode(*b"XXX");

    /// Builds an instruction that commits to the unencrypted `payload`.
    pub fn new(
        id: TransferId,
        creditor: AccountId,
        currency: CurrencyCode,
        amount: i64,
        payload: &[u8],
    ) -> Self {
        let payload_length = u32::try_from(payload.len()).unwrap_or(u32::MAX);
        Self { id, creditor, currency, amount, payload_length, payload_hash: hash_bytes(payload) }
    }

    /// Returns whether this is no payment, but only reserves its id as another name for one. It is
    /// addressed to the operator, which has no account, so it never settles.
    pub fn is_alias(&self) -> bool {
        self.creditor == crate::OPERATOR && self.amount == 0
    }

    /// Returns whether this is a *guard*: an alias that, if its id is in use, makes the ledger skip
    /// the rest of its [group](crate::Bundle::iter_groups).
    pub fn is_guard(&self) -> bool {
        self.is_alias() && self.currency == Self::GUARD_CURRENCY
    }

    /// Returns whether this instruction commits to `stored_payload`.
    pub fn matches_payload(&self, stored_payload: &[u8]) -> bool {
        Self::check_payloads(&[(self, stored_payload)])[0]
    }

    /// Returns [`Self::matches_payload`] for each pair, several times as fast.
    pub fn check_payloads(pairs: &[(&Self, &[u8])]) -> Vec<bool> {
        let select_payloads = |is_envelope| {
            let selected = pairs.iter().filter(|pair| pair.0.is_envelope(pair.1) == is_envelope);
            Vec::from_iter(selected.map(|pair| pair.1))
        };
        let mut plaintext_hashes = hash_each(&select_payloads(false)).into_iter();
        let mut envelope_hashes = hash_envelopes(&select_payloads(true)).into_iter();
        let check_pair = |(instruction, stored_payload): &(&Self, &[u8])| {
            let hash = match instruction.is_envelope(stored_payload) {
                true => envelope_hashes.next(),
                false => plaintext_hashes.next(),
            };
            hash == Some(instruction.payload_hash)
                && stored_payload.len() >= instruction.payload_length as usize
        };
        pairs.iter().map(check_pair).collect()
    }

    /// Returns whether `stored_payload` is encrypted.
    pub fn is_envelope(&self, stored_payload: &[u8]) -> bool {
        stored_payload.len() > self.payload_length as usize
    }

    /// Returns whether any bytes are stored. An empty payload has an envelope for its reference.
    pub fn has_stored_payload(&self) -> bool {
        static EMPTY_HASH: LazyLock<Digest> = LazyLock::new(|| hash_bytes(&[]));
        self.payload_length > 0 || self.payload_hash != *EMPTY_HASH
    }

    /// Returns the associated data of the envelope: the entry's encoding up to `payload_hash`.
    pub fn encode_context(&self, debtor: AccountId) -> Context {
        let leaf = Entry { debtor, instruction: *self, outcome: Outcome::Settled }.encode_leaf();
        *leaf.first_chunk().expect("a context is shorter than an entry")
    }
}

impl Outcome {
    /// Returns the name that JSON and CSV use.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Settled => "settled",
            Self::InsufficientFunds => "insufficient_funds",
            Self::Expired => "expired",
            Self::UnknownCreditor => "unknown_creditor",
            Self::UnknownCurrency => "unknown_currency",
            Self::InvalidAmount => "invalid_amount",
            Self::SelfTransfer => "self_transfer",
            Self::BalanceOverflow => "balance_overflow",
            Self::DebtorSuspended => "debtor_suspended",
            Self::CreditorSuspended => "creditor_suspended",
            Self::CreditorRemoved => "creditor_removed",
            Self::Applied => "applied",
            Self::InvalidOperation => "invalid_operation",
        }
    }
}

impl Entry {
    /// The length of an entry's Borsh encoding.
    pub const ENCODED_BYTES: usize = 68;

    /// Returns whether this is a *notice*: it has a version 8 id and the amount 0, and only carries
    /// its payload to another member.
    pub fn is_notice(&self) -> bool {
        let Instruction { id, creditor, amount, payload_length, .. } = self.instruction;
        (self.outcome, amount, id.get_version_num()) == (Outcome::InvalidAmount, 0, 8)
            && payload_length > 0
            && creditor != self.debtor
    }

    /// Returns whether this is a member's [alias](Instruction::is_alias). A change of the
    /// configuration and an id that the operator closed have the same creditor and amount.
    pub fn is_record(&self) -> bool {
        let is_change = matches!(self.outcome, Outcome::Applied | Outcome::InvalidOperation);
        self.instruction.is_alias() && self.debtor != crate::OPERATOR && !is_change
    }

    /// Returns whether the debtor only used up the id, to learn its final outcome. An expired record
    /// is still a record: its payment may have settled.
    pub fn is_closed_id(&self) -> bool {
        self.outcome == Outcome::Expired && self.instruction.amount == 0 && !self.is_record()
    }

    /// Returns the outcome's name, or `delivered` for a notice.
    pub fn get_outcome_name(&self) -> &'static str {
        if self.is_notice() { "delivered" } else { self.outcome.get_name() }
    }

    /// Returns the Borsh encoding, which is the content of the Merkle leaf.
    pub fn encode_leaf(&self) -> [u8; Self::ENCODED_BYTES] {
        let mut bytes = [0; Self::ENCODED_BYTES];
        borsh::to_writer(&mut bytes[..], self).expect("an entry has a fixed length");
        bytes
    }

    /// Returns whether `account` is the debtor or the creditor.
    pub fn has_party(&self, account: AccountId) -> bool {
        self.debtor == account || self.instruction.creditor == account
    }

    /// Returns the Merkle leaf's hash.
    pub fn hash_leaf(&self) -> Digest {
        hash_leaf(&self.encode_leaf())
    }
}

pub(crate) mod integer_string {
    use serde::{Deserialize, Deserializer, Serializer, de::Error};

    pub fn serialize<S: Serializer>(value: &i64, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(value)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<i64, D::Error> {
        String::deserialize(deserializer)?.parse().map_err(D::Error::custom)
    }
}
