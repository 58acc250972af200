//! The part of a request that every validator executes.

use std::{io, num::NonZeroU64, sync::LazyLock};

use borsh::{BorshDeserialize, BorshSerialize, de::EnumExt};
use pelham_crypto::{
    Digest,
    envelope::{Context, hash_envelopes},
    hash_bytes, hash_each,
};
use serde::{Deserialize, Serialize};

use crate::{
    AccountId, Bundle, CloseReason, CurrencyCode, Kind, OPERATOR, TransferId,
    transfer::integer_string,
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
    #[inline]
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Returns whether each reference but `MsgId` is equal in `other`, or is absent from either.
    pub fn agrees_with(self, other: Self) -> bool {
        let list_hashes = |x: Self| [x.end_to_end_id, x.transaction_id, x.uetr];
        let mut pairs = list_hashes(self).into_iter().zip(list_hashes(other));
        pairs.all(|(own, other)| own == other || own == 0 || other == 0)
    }
}

impl Instruction {
    /// The code that ISO 4217 reserves for no currency.
    pub const NO_CURRENCY: CurrencyCode = CurrencyCode(*b"XXX");
    /// The length of the longest encoding.
    pub const MAX_ENCODED_BYTES: usize = 65 + Kind::MAX_ENCODED_BYTES + 16 + 16 + 8;
    /// The most bytes by which a stored payload exceeds `payload_length`. A bundle states them as a `u8`.
    pub const MAX_ENVELOPE_OVERHEAD_BYTES: usize = u8::MAX as usize;

    /// The start of a decoding: it has no optional field.
    pub const BLANK: Self = Self {
        id: TransferId::nil(),
        creditor: OPERATOR,
        currency: Self::NO_CURRENCY,
        amount: 0,
        payload_length: 0,
        payload_hash: Digest::ZERO,
        kind: Kind::Legacy,
        fingerprint: None,
        reference_hashes: ReferenceHashes {
            message_id: 0,
            end_to_end_id: 0,
            transaction_id: 0,
            uetr: 0,
        },
        nonce: None,
    };

    /// Builds a transfer that commits to the unencrypted `payload`.
    #[inline]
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
            let overhead_bytes =
                stored_payload.len().checked_sub(instruction.payload_length as usize);
            hash == Some(instruction.payload_hash)
                && overhead_bytes.is_some_and(|x| x <= Self::MAX_ENVELOPE_OVERHEAD_BYTES)
        };
        pairs.iter().map(check_pair).collect()
    }

    /// Returns whether `stored_payload` is encrypted.
    pub fn is_envelope(&self, stored_payload: &[u8]) -> bool {
        stored_payload.len() > self.payload_length as usize
    }

    /// Returns whether any bytes are stored. An empty payload has an envelope for its reference.
    #[inline]
    pub fn has_stored_payload(&self) -> bool {
        self.payload_length > 0 || self.payload_hash != *EMPTY_HASH
    }

    /// Returns the associated data of the envelope: `debtor` and the fields before `payload_hash`.
    #[inline]
    pub fn encode_context(&self, debtor: AccountId) -> Context {
        let mut context = [0; size_of::<Context>()];
        context[..2].copy_from_slice(&debtor.0.to_le_bytes());
        context[2..18].copy_from_slice(self.id.as_bytes());
        context[18..20].copy_from_slice(&self.creditor.0.to_le_bytes());
        context[20..23].copy_from_slice(&self.currency.0);
        context[23..31].copy_from_slice(&self.amount.to_le_bytes());
        context[31..].copy_from_slice(&self.payload_length.to_le_bytes());
        context
    }
}

impl Instruction {
    const KIND_FLAG: u8 = 1;
    const NO_PAYLOAD_FLAG: u8 = 1 << 1;
    const FINGERPRINT_FLAG: u8 = 1 << 2;
    const REFERENCES_FLAG: u8 = 1 << 3;
    const NONCE_FLAG: u8 = 1 << 4;
    /// The encoding of [`Kind::Transfer`]. The general code for kinds takes as long as all other fields.
    const TRANSFER_CODE: u8 = 1;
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
    #[inline]
    pub fn write_flagged_fields(&self, flags: u8, writer: &mut impl io::Write) -> io::Result<()> {
        fn write_field(
            field: Option<impl BorshSerialize>,
            writer: &mut impl io::Write,
        ) -> io::Result<()> {
            field.map_or(Ok(()), |field| field.serialize(writer))
        }
        write_field((flags & Self::NO_PAYLOAD_FLAG == 0).then_some(self.payload_hash), writer)?;
        match self.kind {
            Kind::Transfer => writer.write_all(&[Self::TRANSFER_CODE])?,
            _ => write_field((flags & Self::KIND_FLAG != 0).then_some(&self.kind), writer)?,
        }
        write_field(self.fingerprint.as_ref(), writer)?;
        write_field((flags & Self::REFERENCES_FLAG != 0).then_some(self.reference_hashes), writer)?;
        write_field(self.nonce, writer)
    }

    /// Reads the output of [`Self::write_flagged_fields`] into [`Self::BLANK`] with its first five
    /// fields set. Refuses any other encoding of the same instruction.
    #[inline(always)]
    pub fn read_flagged_fields(&mut self, flags: u8, reader: &mut impl io::Read) -> io::Result<()> {
        let has_flag = |flag| flags & flag != 0;
        if has_flag(Self::NO_PAYLOAD_FLAG) {
            self.payload_hash = *EMPTY_HASH;
        } else {
            self.payload_hash = Digest(read_array(reader)?);
        }
        if has_flag(Self::KIND_FLAG) {
            match read_array(reader)? {
                [Self::TRANSFER_CODE] => self.kind = Kind::Transfer,
                [code] => self.kind = Kind::deserialize_variant(reader, code)?,
            }
        }
        if has_flag(Self::FINGERPRINT_FLAG) {
            let key_index = u16::from_le_bytes(read_array(reader)?);
            self.fingerprint = Some(Fingerprint { key_index, mac: read_array(reader)? });
        }
        if has_flag(Self::REFERENCES_FLAG) {
            self.reference_hashes = ReferenceHashes::deserialize_reader(reader)?;
        }
        if has_flag(Self::NONCE_FLAG) {
            self.nonce = Some(NonZeroU64::deserialize_reader(reader)?);
        }
        if self.get_flags() != flags || (flags != 0 && !has_flag(Self::KIND_FLAG)) {
            return Err(create_flags_error(flags));
        }
        Ok(())
    }

    /// Reads `count` instructions. Each is decoded where it stays, because a copy of fields that were
    /// just written stalls the processor.
    pub(crate) fn read_list(count: usize, reader: &mut impl io::Read) -> io::Result<Vec<Self>> {
        let mut instructions = Vec::with_capacity(count.min(Bundle::MAX_INSTRUCTIONS));
        for index in 0..count {
            instructions.push(Self::BLANK);
            instructions[index].read_fields(reader)?;
        }
        Ok(instructions)
    }

    #[inline(always)]
    fn read_fields(&mut self, reader: &mut impl io::Read) -> io::Result<()> {
        self.id = TransferId::from_bytes(read_array(reader)?);
        self.creditor = AccountId(u16::from_le_bytes(read_array(reader)?));
        self.currency = CurrencyCode(read_array(reader)?);
        self.amount = i64::from_le_bytes(read_array(reader)?);
        let flagged_length = u32::from_le_bytes(read_array(reader)?);
        self.payload_length = flagged_length & Self::MAX_ENCODED_LENGTH;
        self.read_flagged_fields((flagged_length >> 24) as u8, reader)
    }
}

#[inline(always)]
fn read_array<const LENGTH: usize>(reader: &mut impl io::Read) -> io::Result<[u8; LENGTH]> {
    let mut bytes = [0; LENGTH];
    reader.read_exact(&mut bytes).map_err(convert_read_error)?;
    Ok(bytes)
}

/// Borsh reports a truncated value as invalid data.
#[cold]
fn convert_read_error(error: io::Error) -> io::Error {
    match error.kind() {
        io::ErrorKind::UnexpectedEof => io::Error::new(io::ErrorKind::InvalidData, error),
        _ => error,
    }
}

#[cold]
fn create_flags_error(flags: u8) -> io::Error {
    let message = format!("the flags {flags:#04x} do not match the instruction's fields");
    io::Error::new(io::ErrorKind::InvalidData, message)
}

impl BorshSerialize for Instruction {
    #[inline]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let flags = self.get_flags();
        let flagged_length =
            self.payload_length.min(Self::MAX_ENCODED_LENGTH) | u32::from(flags) << 24;
        writer.write_all(self.id.as_bytes())?;
        let fields = (self.creditor.0, self.currency.0, self.amount, flagged_length);
        BorshSerialize::serialize(&fields, writer)?;
        self.write_flagged_fields(flags, writer)
    }
}

impl BorshDeserialize for Instruction {
    #[inline]
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut instruction = Self::BLANK;
        instruction.read_fields(reader).map(|()| instruction)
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
