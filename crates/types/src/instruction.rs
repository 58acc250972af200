//! The part of a request that every validator executes.

use std::{io, num::NonZeroU64, sync::LazyLock};

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_crypto::{
    Digest,
    envelope::{Context, hash_envelopes},
    hash_bytes, hash_each,
};
use serde::{Deserialize, Serialize};

use crate::{
    AccountId, CloseReason, CurrencyCode, Kind, OPERATOR, TransferId, transfer::integer_string,
};

/// The largest payload of one transfer.
pub const MAX_PAYLOAD_BYTES: usize = 64 * 1024;

static EMPTY_HASH: LazyLock<Digest> = LazyLock::new(|| hash_bytes(&[]));

/// One request of a debtor.
///
/// The encoding has the first five fields, with the [flags](Self::get_flags) in the highest byte of
/// `payload_length`, and then the [fields that are present](Self::write_flagged_fields). Without
/// flags, that is the encoding of releases 0.1.0 to 0.6.0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Instruction {
    /// Unique among the debtor's instructions.
    pub id: TransferId,
    /// The member who is paid, funded, defunded or notified. [`OPERATOR`] if the kind has none.
    pub creditor: AccountId,
    /// The currency. [`Self::NO_CURRENCY`] if the kind has none.
    pub currency: CurrencyCode,
    /// Minor units. Only the operator may use a negative amount, which defunds the creditor.
    /// JSON has it as a string, because many parsers round integers above 2^53.
    #[serde(rename = "amount_minor_units", with = "integer_string")]
    pub amount: i64,
    /// The length in bytes of the payload's plaintext.
    pub payload_length: u32,
    /// The hash of the *stored payload*, which is an envelope or else the plaintext.
    pub payload_hash: Digest,
    /// What the instruction does.
    #[serde(default, skip_serializing_if = "Kind::is_legacy")]
    pub kind: Kind,
    /// Lets the debtor compare a repeat's content with this one's, without reading the payload.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fingerprint: Option<Fingerprint>,
    /// Lets members compare a message's references with this one's, without reading the payload.
    #[serde(default, skip_serializing_if = "ReferenceHashes::is_empty")]
    pub reference_hashes: ReferenceHashes,
    /// Tells a submitter its own entry from that of an overlapping submission. Approvals omit it.
    #[serde(default, skip_serializing_if = "Option::is_none", with = "nonce_string")]
    pub nonce: Option<NonZeroU64>,
}

/// A MAC of an instruction's content, which only its debtor can compute.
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
pub struct Fingerprint {
    /// The index, in the debtor's key history, of the client key from which the MAC key is derived.
    pub key_index: u16,
    /// The truncated MAC.
    #[serde(with = "hex")]
    pub mac: [u8; 14],
}

/// Short hashes of the references that an ISO 20022 transaction states. 0 stands for an absent one.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct ReferenceHashes {
    /// Of `MsgId`.
    pub message_id: u32,
    /// Of `EndToEndId`.
    pub end_to_end_id: u32,
    /// Of `TxId`.
    pub transaction_id: u32,
    /// Of `UETR`.
    pub uetr: u32,
}

impl ReferenceHashes {
    /// Returns whether every reference is absent.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

impl Instruction {
    /// The code that ISO 4217 reserves for no currency.
    pub const NO_CURRENCY: CurrencyCode = CurrencyCode(*b"XXX");
    /// The length of the longest encoding.
    pub const MAX_ENCODED_BYTES: usize = 65 + Kind::MAX_ENCODED_BYTES + 16 + 16 + 8;

    /// Builds a transfer that commits to the unencrypted `payload`.
    pub fn new(
        id: TransferId,
        creditor: AccountId,
        currency: CurrencyCode,
        amount: i64,
        payload: &[u8],
    ) -> Self {
        Self {
            id,
            creditor,
            currency,
            amount,
            payload_length: u32::try_from(payload.len()).unwrap_or(u32::MAX),
            payload_hash: if payload.is_empty() { *EMPTY_HASH } else { hash_bytes(payload) },
            kind: Kind::Transfer,
            fingerprint: None,
            reference_hashes: ReferenceHashes::default(),
            nonce: None,
        }
    }

    /// Builds an instruction of `kind` without a creditor, an amount or a payload.
    pub fn from_kind(id: TransferId, kind: Kind) -> Self {
        Self { kind, ..Self::new(id, OPERATOR, Self::NO_CURRENCY, 0, &[]) }
    }

    /// Builds a [`Kind::Key`].
    pub fn new_key(id: TransferId, payment_id: TransferId) -> Self {
        Self::from_kind(id, Kind::Key { payment_id })
    }

    /// Builds a [`Kind::Slot`].
    pub fn new_slot(
        id: TransferId,
        payment_id: TransferId,
        currency: CurrencyCode,
        amount: i64,
    ) -> Self {
        Self { currency, amount, ..Self::from_kind(id, Kind::Slot { payment_id }) }
    }

    /// Builds a [`Kind::Close`].
    pub fn new_close(id: TransferId, reason: CloseReason) -> Self {
        Self::from_kind(id, Kind::Close { reason })
    }

    /// Builds a [`Kind::Marker`].
    pub fn new_marker(id: TransferId, value: [u8; 16]) -> Self {
        Self::from_kind(id, Kind::Marker { value })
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
        self.payload_length > 0 || self.payload_hash != *EMPTY_HASH
    }

    /// Returns the associated data of the envelope: `debtor` and the fields before `payload_hash`.
    #[inline]
    pub fn encode_context(&self, debtor: AccountId) -> Context {
        let mut context = [0; size_of::<Context>()];
        context[..2].copy_from_slice(&debtor.0.to_le_bytes());
        context[2..].copy_from_slice(&self.encode_first_fields(self.payload_length));
        context
    }

    /// Returns the Borsh encoding of the first five fields, with `length` as the last.
    #[inline]
    fn encode_first_fields(&self, length: u32) -> [u8; 33] {
        let mut bytes = [0; 33];
        bytes[..16].copy_from_slice(self.id.as_bytes());
        bytes[16..18].copy_from_slice(&self.creditor.0.to_le_bytes());
        bytes[18..21].copy_from_slice(&self.currency.0);
        bytes[21..29].copy_from_slice(&self.amount.to_le_bytes());
        bytes[29..].copy_from_slice(&length.to_le_bytes());
        bytes
    }
}

impl Instruction {
    const KIND_FLAG: u8 = 1;
    const NO_PAYLOAD_FLAG: u8 = 1 << 1;
    const FINGERPRINT_FLAG: u8 = 1 << 2;
    const REFERENCES_FLAG: u8 = 1 << 3;
    const NONCE_FLAG: u8 = 1 << 4;
    /// A longer `payload_length` is encoded as this one. No valid bundle has either.
    const MAX_ENCODED_LENGTH: u32 = (1 << 24) - 1;

    /// Returns the flags that name the encoded fields. They are 0 for [`Kind::Legacy`].
    #[inline]
    pub fn get_flags(&self) -> u8 {
        let has_kind = !self.kind.is_legacy();
        let flags = [
            (has_kind, Self::KIND_FLAG),
            (has_kind && !self.has_stored_payload(), Self::NO_PAYLOAD_FLAG),
            (self.fingerprint.is_some(), Self::FINGERPRINT_FLAG),
            (!self.reference_hashes.is_empty(), Self::REFERENCES_FLAG),
            (self.nonce.is_some(), Self::NONCE_FLAG),
        ];
        flags.into_iter().map(|(is_set, flag)| u8::from(is_set) * flag).sum()
    }

    /// Writes those fields from `payload_hash` on that `flags`, from [`Self::get_flags`], names.
    pub fn write_flagged_fields(&self, flags: u8, writer: &mut impl io::Write) -> io::Result<()> {
        fn write_field(
            field: Option<impl BorshSerialize>,
            writer: &mut impl io::Write,
        ) -> io::Result<()> {
            field.map_or(Ok(()), |field| field.serialize(writer))
        }
        write_field((flags & Self::NO_PAYLOAD_FLAG == 0).then_some(self.payload_hash), writer)?;
        write_field((flags & Self::KIND_FLAG != 0).then_some(&self.kind), writer)?;
        write_field(self.fingerprint, writer)?;
        write_field((flags & Self::REFERENCES_FLAG != 0).then_some(self.reference_hashes), writer)?;
        write_field(self.nonce, writer)
    }

    /// Completes the first five fields by the output of [`Self::write_flagged_fields`]. Refuses any
    /// other encoding of the same instruction.
    pub fn read_flagged_fields(
        (id, creditor, currency, amount, payload_length): (
            TransferId,
            AccountId,
            CurrencyCode,
            i64,
            u32,
        ),
        flags: u8,
        reader: &mut impl io::Read,
    ) -> io::Result<Self> {
        fn read_field<T: BorshDeserialize>(
            is_present: bool,
            reader: &mut impl io::Read,
        ) -> io::Result<Option<T>> {
            is_present.then(|| T::deserialize_reader(reader)).transpose()
        }
        let has_flag = |flag| flags & flag != 0;
        let instruction = Self {
            id,
            creditor,
            currency,
            amount,
            payload_length,
            payload_hash: read_field(!has_flag(Self::NO_PAYLOAD_FLAG), reader)?
                .unwrap_or(*EMPTY_HASH),
            kind: read_field(has_flag(Self::KIND_FLAG), reader)?.unwrap_or_default(),
            fingerprint: read_field(has_flag(Self::FINGERPRINT_FLAG), reader)?,
            reference_hashes: read_field(has_flag(Self::REFERENCES_FLAG), reader)?
                .unwrap_or_default(),
            nonce: read_field(has_flag(Self::NONCE_FLAG), reader)?,
        };
        if instruction.get_flags() != flags || (flags != 0 && !has_flag(Self::KIND_FLAG)) {
            let message = format!("the flags {flags:#04x} do not match the instruction's fields");
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        Ok(instruction)
    }
}

impl BorshSerialize for Instruction {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let flags = self.get_flags();
        let flagged_length =
            self.payload_length.min(Self::MAX_ENCODED_LENGTH) | u32::from(flags) << 24;
        writer.write_all(&self.encode_first_fields(flagged_length))?;
        self.write_flagged_fields(flags, writer)
    }
}

impl BorshDeserialize for Instruction {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (id, creditor, currency, amount, flagged_length): (_, _, _, _, u32) =
            BorshDeserialize::deserialize_reader(reader)?;
        let fields = (id, creditor, currency, amount, flagged_length & Self::MAX_ENCODED_LENGTH);
        Self::read_flagged_fields(fields, (flagged_length >> 24) as u8, reader)
    }
}

/// A nonce in JSON is a decimal string, like an amount.
mod nonce_string {
    use std::num::NonZeroU64;

    use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

    pub fn serialize<S: Serializer>(
        nonce: &Option<NonZeroU64>,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        nonce.map(|nonce| nonce.to_string()).serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<Option<NonZeroU64>, D::Error> {
        let text = Option::<String>::deserialize(deserializer)?;
        text.map(|text| text.parse().map_err(D::Error::custom)).transpose()
    }
}
