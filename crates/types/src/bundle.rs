//! A debtor's signed group of transfers.

use std::{io, iter, num::NonZeroU8, ops::Range};

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_crypto::{
    Digest,
    erasure::EncodedData,
    hash_value, hash_values,
    signature::{PublicKey, Signature, SigningKey},
};

use crate::{
    AccountId, Authority, Instruction, MAX_PAYLOAD_BYTES, Network, Operation, Recipients,
    TransferId,
};

const DIGEST_DOMAIN: &str = "pelham/bundle-v2";

/// Instructions that one debtor signed, with a commitment to the chunks of their payloads.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Bundle {
    /// The signer.
    pub debtor: AccountId,
    /// The debtor's Unix time when it first submitted the instructions. Only a *legacy* bundle, of a
    /// release before 0.7.0, has none.
    pub submitted_at_ms: Option<u64>,
    /// Unix time after which the bundle's new transfers are rejected as expired.
    pub expires_at_ms: u64,
    /// The instructions, in execution order.
    pub instructions: Vec<Instruction>,
    /// For each instruction, the bytes that encryption adds to its payload. Empty if it adds none.
    pub envelope_lengths: Vec<u8>,
    /// The Merkle root of the chunks of the concatenated stored payloads. The debtor signs it, so
    /// that a gateway cannot settle a transfer while losing its payload.
    pub chunk_root: Digest,
    /// The number of chunks that reconstruct the payloads. Bundles before release 0.3.0 have none.
    pub data_chunk_count: Option<NonZeroU8>,
    /// The signature on [`Bundle::compute_digest`].
    pub signature: Signature,
    /// The signing key, approvals and operation. Without it, the key is the debtor's in the genesis.
    pub authority: Option<Box<Authority>>,
    /// The keys of the envelopes. Without it, as before release 0.3.0, execution does not check them.
    pub recipients: Option<Recipients>,
}

/// The lengths of a bundle's lists, and its code.
///
/// It is encoded as the `u16` counts of the instructions and of the envelopes, which without
/// envelopes is the `u32` count of release 0.1.0. `data_chunk_count` follows if the second count has
/// its highest bit set.
#[derive(Clone, Copy)]
pub struct BundleLayout {
    /// The number of instructions.
    pub instruction_count: u16,
    envelope_count: u16,
    /// See [`Bundle::data_chunk_count`].
    pub data_chunk_count: Option<NonZeroU8>,
}

/// The fields that start an encoded bundle.
#[allow(missing_docs, reason = "`Bundle` documents the fields")]
pub struct BundlePrefix {
    pub submitted_at_ms: Option<u64>,
    pub recipients: Option<Recipients>,
    pub debtor: AccountId,
    pub authority: Option<Box<Authority>>,
}

/// Encodes the fields of a bundle between its debtor and its signature.
struct Body<'a>(&'a Bundle);

/// A bundle that its gateway has checked against its payloads, with every validator's chunk.
#[derive(Debug)]
pub struct EncodedBundle {
    /// The bundle.
    pub bundle: Bundle,
    /// The bundle's digest.
    pub digest: Digest,
    /// The chunks.
    pub chunks: EncodedData,
}

/// A bundle that no honest validator accepts.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum BundleError {
    #[error("the bundle has {0} instructions; it must have between 1 and 256")]
    InstructionCount(usize),
    #[error("a payload has {0} bytes; the limit is 65536")]
    PayloadTooLarge(usize),
    #[error("the bundle's payloads have {0} bytes; the limit is 524288")]
    PayloadsTooLarge(usize),
    #[error("a currency code is not three upper-case letters")]
    MalformedCurrency,
    #[error("an instruction's fields do not fit its kind, or its kind does not fit the bundle")]
    MalformedKind,
    #[error(
        "the keys of {0} must follow a payment or a close, name it, have distinct ids and be at most 2"
    )]
    MalformedGroup(TransferId),
    #[error("the bundle's approvals or operation do not fit its debtor and instructions")]
    MalformedAuthority,
    #[error("the signature is not the debtor's for this network")]
    InvalidSignature,
    #[error("the payloads do not match the instructions' lengths and hashes")]
    PayloadMismatch,
    #[error("chunk_root does not match the payloads")]
    ChunkRootMismatch,
    #[error("data_chunk_count is not this network's; upgrade the client")]
    WrongErasureCode,
}

impl Bundle {
    /// The most instructions in one bundle.
    pub const MAX_INSTRUCTIONS: usize = 256;
    /// The largest total length of one bundle's payloads.
    pub const MAX_TOTAL_PAYLOAD_BYTES: usize = 512 * 1024;
    /// The weight of the largest bundle.
    pub const MAX_WEIGHT: u32 =
        compute_weight(Self::MAX_INSTRUCTIONS, Self::MAX_TOTAL_PAYLOAD_BYTES);

    /// Encodes `payloads`, the concatenation of the unencrypted payloads, and signs the bundle
    /// with the submission time 0, so that only ledger time expires it.
    pub fn sign(
        network: &Network,
        debtor: AccountId,
        key: &SigningKey,
        expires_at_ms: u64,
        instructions: Vec<Instruction>,
        payloads: &[u8],
    ) -> Self {
        Self::sign_encrypted(
            network,
            debtor,
            key,
            (0, expires_at_ms),
            instructions,
            (Vec::new(), None),
            payloads,
        )
    }

    /// Like [`Self::sign`], for `payloads` that include envelopes.
    pub fn sign_encrypted(
        network: &Network,
        debtor: AccountId,
        key: &SigningKey,
        times_ms: (u64, u64),
        instructions: Vec<Instruction>,
        envelopes: (Vec<u8>, Option<Recipients>),
        payloads: &[u8],
    ) -> Self {
        let public_key = key.get_public_key();
        let bundle = Self::build_unsigned(
            network,
            debtor,
            public_key,
            times_ms,
            instructions,
            envelopes,
            payloads,
        );
        Self { signature: key.sign(&bundle.compute_digest(&network.id)), ..bundle }
    }

    /// Like [`Self::sign_encrypted`], but the holder of `public_key` has yet to set `signature`.
    pub fn build_unsigned(
        network: &Network,
        debtor: AccountId,
        public_key: PublicKey,
        (submitted_at_ms, expires_at_ms): (u64, u64),
        instructions: Vec<Instruction>,
        (mut envelope_lengths, recipients): (Vec<u8>, Option<Recipients>),
        payloads: &[u8],
    ) -> Self {
        if envelope_lengths.iter().all(|&length| length == 0) {
            envelope_lengths.clear();
        }
        let chunk_root = network.erasure_code.compute_root(payloads);
        let signature = Signature([0; 64]);
        let mut bundle = Self {
            debtor,
            submitted_at_ms: Some(submitted_at_ms),
            expires_at_ms,
            instructions,
            envelope_lengths,
            chunk_root,
            data_chunk_count: network.get_signed_data_chunk_count(),
            signature,
            authority: None,
            recipients,
        };
        if network.genesis_configuration.get_signing_key(&bundle) != Some(public_key) {
            bundle.authority = Some(Box::new(Authority {
                key: public_key,
                approvals: Vec::new(),
                operation: None,
            }));
        }
        bundle
    }

    /// Returns whether the bundle has the format of the releases before 0.7.0.
    pub fn is_legacy(&self) -> bool {
        self.submitted_at_ms.is_none()
    }

    /// Returns whether the bundle's payments are rejected as expired at `ledger_time_ms`.
    pub fn is_expired_at(&self, ledger_time_ms: u64) -> bool {
        ledger_time_ms.max(self.submitted_at_ms.unwrap_or(0)) > self.expires_at_ms
    }

    /// Returns the message that the debtor signs, which also identifies the bundle.
    pub fn compute_digest(&self, network_id: &Digest) -> Digest {
        if let Some(content) = self.get_signed_content(network_id) {
            return hash_value(DIGEST_DOMAIN, &content);
        }
        let digest = hash_value("pelham/bundle", &(network_id, self.debtor, Body(self)));
        let digest = self
            .recipients
            .map_or(digest, |x| hash_value("pelham/bundle-recipients", &(digest, x)));
        self.authority
            .as_ref()
            .map_or(digest, |x| hash_value("pelham/bundle-authority", &(digest, x)))
    }

    /// Returns [`Self::compute_digest`] of each of `bundles`, using SIMD across them.
    pub(crate) fn compute_digests<'a>(
        network_id: &Digest,
        bundles: impl Iterator<Item = &'a Self> + Clone,
    ) -> impl Iterator<Item = Digest> {
        let contents = bundles.clone().filter_map(|bundle| bundle.get_signed_content(network_id));
        let mut digests = hash_values(DIGEST_DOMAIN, contents).into_iter();
        bundles.map(move |bundle| match bundle.is_legacy() {
            true => bundle.compute_digest(network_id),
            false => digests.next().expect("each bundle with a submission time has been hashed"),
        })
    }

    /// Returns the value whose hash is the digest, unless the bundle is legacy.
    fn get_signed_content(&self, network_id: &Digest) -> Option<impl BorshSerialize + use<'_>> {
        let prefix = (self.submitted_at_ms?, self.recipients, self.debtor, &self.authority);
        Some((*network_id, prefix, Body(self)))
    }

    /// Returns the value that precedes `envelope_lengths` and `instructions` in an encoding.
    pub fn get_layout(&self) -> BundleLayout {
        BundleLayout {
            instruction_count: self.instructions.len() as u16,
            envelope_count: self.envelope_lengths.len() as u16,
            data_chunk_count: self.data_chunk_count,
        }
    }

    /// Returns the change that the bundle carries.
    pub fn get_operation(&self) -> Option<&Operation> {
        self.authority.as_ref()?.operation.as_ref()
    }

    /// Returns the length of the concatenated stored payloads.
    pub fn get_payload_length(&self) -> usize {
        self.iter_payload_ranges().last().map_or(0, |range| range.end)
    }

    /// Iterates over each instruction's range within the concatenated stored payloads.
    pub fn iter_payload_ranges(&self) -> impl Iterator<Item = Range<usize>> {
        let envelope_lengths = self.envelope_lengths.iter().copied().chain(iter::repeat(0));
        self.instructions.iter().zip(envelope_lengths).scan(0, |end, (instruction, added_bytes)| {
            let start = *end;
            *end += instruction.payload_length as usize + usize::from(added_bytes);
            Some(start..*end)
        })
    }

    /// Returns the bundle's cost to a validator: 16 for the signature check, 1 for each
    /// instruction and 1 for each 2 KiB of payload, plus that of its [`Authority`].
    pub fn get_weight(&self) -> u32 {
        compute_weight(self.instructions.len(), self.get_payload_length())
            + self.authority.as_ref().map_or(0, |authority| authority.get_weight(self.debtor))
    }

    /// Checks the size limits, the currency codes and the groups.
    pub fn check_structure(&self) -> Result<(), BundleError> {
        if !(1..=Self::MAX_INSTRUCTIONS).contains(&self.instructions.len()) {
            return Err(BundleError::InstructionCount(self.instructions.len()));
        }
        for instruction in &self.instructions {
            if instruction.payload_length as usize > MAX_PAYLOAD_BYTES {
                return Err(BundleError::PayloadTooLarge(instruction.payload_length as usize));
            }
            if !instruction.currency.is_well_formed() {
                return Err(BundleError::MalformedCurrency);
            }
        }
        self.authority.iter().try_for_each(|authority| authority.check_structure(self))?;
        self.check_groups()?;
        match self.get_payload_length() {
            0..=Self::MAX_TOTAL_PAYLOAD_BYTES => Ok(()),
            length => Err(BundleError::PayloadsTooLarge(length)),
        }
    }
}

impl Bundle {
    /// Precedes the debtor of a bundle that has an [`Authority`]. No account has this id, so other
    /// bundles keep the encoding of release 0.1.0.
    const AUTHORITY_MARKER: AccountId = AccountId(u16::MAX - 1);
    /// Likewise precedes the [`Recipients`], which come before.
    const RECIPIENTS_MARKER: AccountId = AccountId(u16::MAX - 2);
    /// Likewise precedes `submitted_at_ms`, which comes first.
    const SUBMISSION_MARKER: AccountId = AccountId(u16::MAX - 3);

    /// Writes the fields of the [`BundlePrefix`].
    pub fn write_prefix(&self, writer: &mut impl io::Write) -> io::Result<()> {
        if let Some(submitted_at_ms) = self.submitted_at_ms {
            (Self::SUBMISSION_MARKER, submitted_at_ms).serialize(writer)?;
        }
        if let Some(recipients) = self.recipients {
            (Self::RECIPIENTS_MARKER, recipients).serialize(writer)?;
        }
        match &self.authority {
            Some(authority) => (Self::AUTHORITY_MARKER, self.debtor, authority).serialize(writer),
            None => self.debtor.serialize(writer),
        }
    }

    /// Reads the output of [`Self::write_prefix`].
    pub fn read_prefix(reader: &mut impl io::Read) -> io::Result<BundlePrefix> {
        let mut debtor = AccountId::deserialize_reader(reader)?;
        let (mut submitted_at_ms, mut recipients, mut authority) = (None, None, None);
        if debtor == Self::SUBMISSION_MARKER {
            submitted_at_ms = Some(u64::deserialize_reader(reader)?);
            debtor = AccountId::deserialize_reader(reader)?;
        }
        if debtor == Self::RECIPIENTS_MARKER {
            recipients = Some(Recipients::deserialize_reader(reader)?);
            debtor = AccountId::deserialize_reader(reader)?;
        }
        if debtor == Self::AUTHORITY_MARKER {
            debtor = AccountId::deserialize_reader(reader)?;
            authority = Some(BorshDeserialize::deserialize_reader(reader)?);
        }
        Ok(BundlePrefix { submitted_at_ms, recipients, debtor, authority })
    }
}

impl BorshSerialize for BundleLayout {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { instruction_count, envelope_count, data_chunk_count } = *self;
        match data_chunk_count {
            Some(count) => {
                (instruction_count, envelope_count | Self::CODE_FLAG, count).serialize(writer)
            }
            None => (instruction_count, envelope_count).serialize(writer),
        }
    }
}

impl BorshDeserialize for BundleLayout {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (instruction_count, flagged_count) = <(u16, u16)>::deserialize_reader(reader)?;
        let envelope_count = flagged_count & !Self::CODE_FLAG;
        if ![0, instruction_count].contains(&envelope_count) {
            let message = "envelope_count is neither 0 nor instruction_count";
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        let count =
            (envelope_count != flagged_count).then(|| NonZeroU8::deserialize_reader(reader));
        Ok(Self { instruction_count, envelope_count, data_chunk_count: count.transpose()? })
    }
}

impl BundleLayout {
    const CODE_FLAG: u16 = 1 << 15;

    /// Reads [`Bundle::envelope_lengths`], which has no length prefix.
    pub fn read_envelope_lengths(&self, reader: &mut impl io::Read) -> io::Result<Vec<u8>> {
        let mut lengths = vec![0; self.envelope_count.into()];
        reader.read_exact(&mut lengths).map(|()| lengths)
    }
}

impl BorshSerialize for Body<'_> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Bundle { expires_at_ms, instructions, envelope_lengths, chunk_root, .. } = self.0;
        (expires_at_ms, self.0.get_layout()).serialize(writer)?;
        writer.write_all(envelope_lengths)?;
        instructions.iter().try_for_each(|instruction| instruction.serialize(writer))?;
        chunk_root.serialize(writer)
    }
}

impl BorshSerialize for Bundle {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.write_prefix(writer)?;
        (Body(self), self.signature).serialize(writer)
    }
}

impl BorshDeserialize for Bundle {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let BundlePrefix { submitted_at_ms, recipients, debtor, authority } =
            Self::read_prefix(reader)?;
        let (expires_at_ms, layout) = <(_, BundleLayout)>::deserialize_reader(reader)?;
        let envelope_lengths = layout.read_envelope_lengths(reader)?;
        let instructions = Instruction::read_list(layout.instruction_count.into(), reader)?;
        let (chunk_root, signature) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self {
            debtor,
            submitted_at_ms,
            expires_at_ms,
            instructions,
            envelope_lengths,
            chunk_root,
            data_chunk_count: layout.data_chunk_count,
            signature,
            authority,
            recipients,
        })
    }
}

impl EncodedBundle {
    /// Checks `bundle` against its debtor's key and its concatenated `payloads`, and encodes them.
    pub fn new(network: &Network, bundle: Bundle, payloads: &[u8]) -> Result<Self, BundleError> {
        bundle.check_structure()?;
        if bundle.data_chunk_count != network.get_signed_data_chunk_count() {
            return Err(BundleError::WrongErasureCode);
        }
        let digest = bundle.compute_digest(&network.id);
        if !network
            .get_bundle_key(&bundle)
            .is_some_and(|key| key.verify(&digest, &bundle.signature))
        {
            return Err(BundleError::InvalidSignature);
        }
        let list_pairs = || {
            let stored_payloads = bundle.iter_payload_ranges().map(|range| &payloads[range]);
            Vec::from_iter(bundle.instructions.iter().zip(stored_payloads))
        };
        if payloads.len() != bundle.get_payload_length()
            || Instruction::check_payloads(&list_pairs()).contains(&false)
        {
            return Err(BundleError::PayloadMismatch);
        }
        let chunks = network.erasure_code.encode(payloads);
        if chunks.get_root() != bundle.chunk_root {
            return Err(BundleError::ChunkRootMismatch);
        }
        Ok(Self { bundle, digest, chunks })
    }
}

/// Returns the weight of a bundle without an [`Authority`]. See [`Bundle::get_weight`].
pub const fn compute_weight(instruction_count: usize, payload_bytes: usize) -> u32 {
    (16 + instruction_count + payload_bytes / 2048) as u32
}
