//! Deterministic, committing encryption of a payload for its debtor, its creditor and a supervisor.
//!
//! The construction is SIV under a key for each transfer. The synthetic IV is a salted commitment
//! to the plaintext, so two plaintexts never share a keystream, and every reader that accepts an
//! envelope gets the same plaintext. `docs/internals/cryptography.md` specifies the bytes.

use aes::Aes256Enc;
use borsh::{BorshDeserialize, BorshSerialize};
use ctr::Ctr32BE;
use ctr::cipher::{KeyIvInit, StreamCipher};
use curve25519_dalek::edwards::CompressedEdwardsY;
use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha512};
use zeroize::Zeroizing;

use crate::hash_lanes::hash_pairs;
use crate::signature::{PublicKey, SigningKey};
use crate::{CryptoError, Digest, hash_bytes, hash_each};

const FORMAT_VERSION: u8 = 1;
const COMMITMENT_BYTES: usize = size_of::<Digest>();
const MIN_HEADER_BYTES: usize = COMMITMENT_BYTES + 6;
/// The account, the key index and the wrapped transfer key.
const SUPERVISOR_BYTES: usize = 36;
/// The most bytes that precede an envelope's ciphertext.
pub const MAX_HEADER_BYTES: usize = MIN_HEADER_BYTES + SUPERVISOR_BYTES;
const PAIRWISE_KEY_CONTEXT: &str = "pelham/payload/pairwise-key/v1";
const COMMITMENT_KEY: &[u8; 32] = b"pelham payload v1 commitment key";
const ENVELOPE_KEY: &[u8; 32] = b"pelham payload v1 envelope key..";

// The first byte of each input to a secret key's PRF.
const TRANSFER_KEY_LABEL: u8 = 0;
const WRAPPING_LABEL: u8 = 1;
const SALT_LABEL: u8 = 2;
const CIPHER_KEY_LABEL: u8 = 3;

type Secret = Zeroizing<[u8; 32]>;

/// The associated data of a payload: its transfer's debtor and instruction, without the hash.
pub type Context = [u8; 35];

/// The secret that the owners of two client keys share.
pub struct PairwiseKey(Secret);

/// Identifies an envelope's client keys by their indexes in their accounts' key histories.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KeyIndexes {
    /// The index of the debtor's key.
    pub debtor: u16,
    /// The index of the creditor's key.
    pub creditor: u16,
    /// The supervisor's account, and the index of its key.
    pub supervisor: Option<(u16, u16)>,
}

/// A payload to encrypt.
pub struct SealRequest<'a> {
    /// The payload.
    pub plaintext: &'a [u8],
    /// Encrypted after the payload, outside the commitment. It must be empty or a function of
    /// `context`, which is also how readers authenticate it.
    pub trailer: &'a [u8],
    /// The transfer.
    pub context: Context,
    /// The index of the debtor's key.
    pub debtor_key_index: u16,
    /// The index of the creditor's key, and its pairwise key with the debtor's.
    pub creditor: (u16, &'a PairwiseKey),
    /// The same for the supervisor, whose account precedes the index.
    pub supervisor: Option<((u16, u16), &'a PairwiseKey)>,
}

/// The digests of an envelope that its readers know.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PayloadDigests {
    /// The result of [`hash_envelopes`].
    pub envelope_hash: Digest,
    /// The BLAKE3 hash of the plaintext. It confirms a guess, so it must not be published.
    pub plaintext_hash: Digest,
    /// Ties `plaintext_hash` to `envelope_hash`.
    pub opening: PayloadOpening,
}

/// Proves which plaintext an envelope's hash commits to. It decrypts nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PayloadOpening {
    /// The secret input of the commitment.
    pub salt: Digest,
    /// The BLAKE3 hash of the envelope without its commitment.
    pub body_hash: Digest,
}

/// The key with which a reader opens an envelope.
#[derive(Clone, Copy)]
pub enum ReaderKey<'a> {
    /// The pairwise key of the debtor and the creditor.
    Party(&'a PairwiseKey),
    /// The pairwise key of the debtor and the supervisor.
    Supervisor(&'a PairwiseKey),
}

/// A parsed envelope.
#[derive(Clone, Copy)]
pub struct Envelope<'a> {
    /// The keys that can open it.
    pub key_indexes: KeyIndexes,
    commitment: Digest,
    /// Zero if there is no supervisor.
    wrapped_key: [u8; 32],
    /// Of the payload and the trailer.
    ciphertext: &'a [u8],
    plaintext_length: usize,
}

/// A plaintext that matches its envelope's commitment.
#[derive(Debug, PartialEq, Eq)]
pub struct OpenedPayload {
    /// The payload.
    pub plaintext: Vec<u8>,
    /// Not authenticated.
    pub trailer: Vec<u8>,
    /// The input of [`PayloadOpening::new`].
    pub salt: Digest,
}

struct TransferKey(Secret);

impl PairwiseKey {
    /// Runs X25519 on the Montgomery forms of two Ed25519 keys. Both owners get the same result.
    pub fn derive(
        network_id: &Digest,
        own_key: &SigningKey,
        peer_key: &PublicKey,
    ) -> Result<Self, CryptoError> {
        let point = CompressedEdwardsY(peer_key.0).decompress().filter(|x| !x.is_small_order());
        let point = point.ok_or(CryptoError::InvalidPublicKey)?.to_montgomery();
        let seed = Zeroizing::new(own_key.to_bytes());
        let expanded_seed = Zeroizing::new(<[u8; 64]>::from(Sha512::digest(&seed[..])));
        let shared_point = Zeroizing::new(point.mul_clamped(expanded_seed.as_chunks().0[0]));
        let mut public_keys = [own_key.get_public_key().0, peer_key.0];
        public_keys.sort_unstable();
        let input = Zeroizing::new([shared_point.0, network_id.0, public_keys[0], public_keys[1]]);
        Ok(Self(blake3::derive_key(PAIRWISE_KEY_CONTEXT, input.as_flattened()).into()))
    }

    fn derive_transfer_key(&self, context: &Context) -> TransferKey {
        TransferKey(evaluate_prf(&self.0, TRANSFER_KEY_LABEL, &[context]))
    }

    /// Wraps or unwraps a transfer key for the supervisor.
    fn mask_key(&self, context: &Context, commitment: &Digest, key: &[u8; 32]) -> Secret {
        let mut mask = evaluate_prf(&self.0, WRAPPING_LABEL, &[context, &commitment.0]);
        mask.iter_mut().zip(key).for_each(|(mask_byte, key_byte)| *mask_byte ^= key_byte);
        mask
    }
}

impl TransferKey {
    fn derive_salt(&self) -> Digest {
        Digest(*evaluate_prf(&self.0, SALT_LABEL, &[]))
    }

    /// The nonce is constant, because `commitment` gives each plaintext its own cipher key.
    fn apply_keystream(&self, commitment: &Digest, data: &mut [u8]) {
        let cipher_key = evaluate_prf(&self.0, CIPHER_KEY_LABEL, &[&commitment.0]);
        Ctr32BE::<Aes256Enc>::new((&*cipher_key).into(), &[0; 16].into()).apply_keystream(data);
    }
}

impl PayloadOpening {
    /// Returns the opening of `envelope`, whose plaintext was opened with `salt`.
    pub fn new(envelope: &[u8], salt: Digest) -> Self {
        Self { salt, body_hash: hash_bytes(split_envelope(envelope).1) }
    }

    /// Returns the hash of the envelope, if its plaintext has the BLAKE3 hash `plaintext_hash`.
    pub fn compute_envelope_hash(&self, plaintext_hash: &Digest) -> Digest {
        let commitment = hash_pair(COMMITMENT_KEY, &self.salt, plaintext_hash);
        hash_pair(ENVELOPE_KEY, &commitment, &self.body_hash)
    }
}

impl SealRequest<'_> {
    /// Returns the number of bytes by which the envelope is longer than the plaintext.
    pub fn count_overhead_bytes(&self) -> usize {
        let supervisor_bytes = if self.supervisor.is_some() { SUPERVISOR_BYTES } else { 0 };
        MIN_HEADER_BYTES + supervisor_bytes + self.trailer.len()
    }
}

impl<'a> Envelope<'a> {
    /// Returns `None` if `bytes` is too short or has another format version.
    pub fn parse(mut bytes: &'a [u8], plaintext_length: usize) -> Option<Self> {
        let (commitment, FORMAT_VERSION, key_indexes) =
            <(Digest, u8, KeyIndexes)>::deserialize(&mut bytes).ok()?
        else {
            return None;
        };
        let wrapped_key = match key_indexes.supervisor {
            Some(_) => BorshDeserialize::deserialize(&mut bytes).ok()?,
            None => [0; 32],
        };
        let envelope =
            Self { key_indexes, commitment, wrapped_key, ciphertext: bytes, plaintext_length };
        (bytes.len() >= plaintext_length).then_some(envelope)
    }
}

/// Appends the envelope of each of `requests` to `output`.
pub fn seal_payloads(requests: &[SealRequest<'_>], output: &mut Vec<u8>) -> Vec<PayloadDigests> {
    let plaintext_hashes = hash_each(&Vec::from_iter(requests.iter().map(|x| x.plaintext)));
    output.reserve(requests.iter().map(|x| x.plaintext.len() + x.count_overhead_bytes()).sum());
    let transfer_keys =
        Vec::from_iter(requests.iter().map(|x| x.creditor.1.derive_transfer_key(&x.context)));
    let salts = Vec::from_iter(transfer_keys.iter().map(TransferKey::derive_salt));
    let commitments = hash_each_pair(COMMITMENT_KEY, &salts, &plaintext_hashes);
    let append_envelope = |(index, request): (usize, &SealRequest<'_>)| {
        let SealRequest { plaintext, trailer, context, debtor_key_index, creditor, supervisor } =
            request;
        let (transfer_key, commitment) = (&transfer_keys[index], commitments[index]);
        let key_indexes = KeyIndexes {
            debtor: *debtor_key_index,
            creditor: creditor.0,
            supervisor: supervisor.map(|(index, _)| index),
        };
        let body_start = output.len() + COMMITMENT_BYTES;
        borsh::to_writer(&mut *output, &(commitment, FORMAT_VERSION, key_indexes))
            .expect("writing to a Vec cannot fail");
        if let Some((_, key)) = supervisor {
            output.extend_from_slice(&key.mask_key(context, &commitment, &transfer_key.0)[..]);
        }
        let ciphertext_start = output.len();
        output.extend_from_slice(plaintext);
        output.extend_from_slice(trailer);
        transfer_key.apply_keystream(&commitment, &mut output[ciphertext_start..]);
        body_start..output.len()
    };
    let body_ranges = Vec::from_iter(requests.iter().enumerate().map(append_envelope));
    let body_hashes = hash_each(&Vec::from_iter(body_ranges.into_iter().map(|x| &output[x])));
    let envelope_hashes = hash_each_pair(ENVELOPE_KEY, &commitments, &body_hashes);
    let build_digests = |index: usize| PayloadDigests {
        envelope_hash: envelope_hashes[index],
        plaintext_hash: plaintext_hashes[index],
        opening: PayloadOpening { salt: salts[index], body_hash: body_hashes[index] },
    };
    (0..requests.len()).map(build_digests).collect()
}

/// Decrypts each of `requests`. A result is `None` if it does not match the envelope's commitment.
pub fn open_envelopes(
    requests: &[(Envelope<'_>, Context, ReaderKey<'_>)],
) -> Vec<Option<OpenedPayload>> {
    let decrypt_envelope = |(envelope, context, key): &(Envelope<'_>, Context, ReaderKey<'_>)| {
        let transfer_key = match key {
            ReaderKey::Party(key) => key.derive_transfer_key(context),
            ReaderKey::Supervisor(key) => {
                TransferKey(key.mask_key(context, &envelope.commitment, &envelope.wrapped_key))
            }
        };
        let mut plaintext = envelope.ciphertext.to_vec();
        transfer_key.apply_keystream(&envelope.commitment, &mut plaintext);
        let trailer = plaintext.drain(envelope.plaintext_length..).collect();
        OpenedPayload { plaintext, trailer, salt: transfer_key.derive_salt() }
    };
    let candidates: Vec<_> = requests.iter().map(decrypt_envelope).collect();
    let hashes = hash_each(&Vec::from_iter(candidates.iter().map(|x| &x.plaintext[..])));
    let salts = Vec::from_iter(candidates.iter().map(|candidate| candidate.salt));
    (candidates.into_iter().zip(hash_each_pair(COMMITMENT_KEY, &salts, &hashes)).zip(requests))
        .map(|((candidate, commitment), (envelope, ..))| {
            // `Hash` compares in constant time.
            (blake3::Hash::from(commitment.0) == envelope.commitment.0).then_some(candidate)
        })
        .collect()
}

/// Returns the hash by which an instruction commits to each of `envelopes`. It needs no key.
pub fn hash_envelopes(envelopes: &[&[u8]]) -> Vec<Digest> {
    let (commitments, bodies): (Vec<_>, Vec<_>) =
        envelopes.iter().map(|envelope| split_envelope(envelope)).unzip();
    hash_each_pair(ENVELOPE_KEY, &commitments, &hash_each(&bodies))
}

/// Returns the commitment and the body. Bytes that are too short for a commitment get their hash
/// in its place, which no plaintext opens.
fn split_envelope(envelope: &[u8]) -> (Digest, &[u8]) {
    match envelope.split_first_chunk() {
        Some((commitment, body)) => (Digest(*commitment), body),
        None => (hash_bytes(envelope), &[]),
    }
}

fn hash_pair(key: &[u8; 32], first: &Digest, second: &Digest) -> Digest {
    Digest(blake3::keyed_hash(key, [first.0, second.0].as_flattened()).into())
}

/// Returns [`hash_pair`] for each index, using SIMD across them.
fn hash_each_pair(key: &[u8; 32], firsts: &[Digest], seconds: &[Digest]) -> Vec<Digest> {
    let pairs = firsts.iter().zip(seconds).map(|(first, second)| [first.0, second.0]);
    hash_pairs(key, &Vec::from_iter(pairs))
}

/// Returns the keyed BLAKE3 hash of `label` and `parts`, which are at most a context and a digest.
fn evaluate_prf(key: &[u8; 32], label: u8, parts: &[&[u8]]) -> Secret {
    let mut input = [label; 1 + size_of::<Context>() + COMMITMENT_BYTES];
    let mut length = 1;
    for part in parts {
        input[length..][..part.len()].copy_from_slice(part);
        length += part.len();
    }
    Zeroizing::new(blake3::keyed_hash(key, &input[..length]).into())
}
