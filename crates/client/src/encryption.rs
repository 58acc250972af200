//! Selects the keys of each payload from the ledger's configuration. See `docs/concepts/privacy.md`.

use std::{collections::HashMap, sync::Arc};

use bytes::Bytes;
use parking_lot::Mutex;
use pelham_crypto::{
    Digest,
    envelope::{
        Envelope, OpenedPayload, PairwiseKey, PayloadDigests, ReaderKey, SealRequest,
        open_envelopes, seal_payloads,
    },
    hash_bytes,
    signature::PublicKey,
};
use pelham_types::{
    AccountId, ClientKeys, Configuration, Entry, Instruction, client_protocol::PayloadResult,
};

use crate::Transfer;

/// The key index of a creditor or supervisor without a key, for which the debtor used its own.
/// Since release 0.3.0, no such payment settles.
const NO_CREDITOR_KEY: u16 = u16::MAX;

/// Encrypts and decrypts the payloads of one member.
pub(crate) struct PayloadCipher {
    network_id: Digest,
    member: AccountId,
    /// The signing key, from whose encryption key new payloads are encrypted.
    own_key: PublicKey,
    /// The current one is that of `own_key`.
    keys: Mutex<ClientKeys>,
    /// By own key and peer key. Bounded by the configuration's key histories.
    pairwise_keys: Mutex<HashMap<[PublicKey; 2], Arc<PairwiseKey>>>,
}

/// The content of a bundle, before it is signed.
#[derive(Default)]
pub(crate) struct BundleContent {
    pub instructions: Vec<Instruction>,
    /// Empty, or one for each instruction.
    pub envelope_lengths: Vec<u8>,
    /// The concatenated stored payloads.
    pub payloads: Vec<u8>,
}

/// How this member opens one envelope.
struct EnvelopeKey {
    pairwise_key: Arc<PairwiseKey>,
    is_party: bool,
}

impl PayloadCipher {
    pub fn new(network_id: Digest, member: AccountId, keys: ClientKeys) -> Self {
        let own_key = keys.get_current().get_public_key();
        Self { network_id, member, own_key, keys: keys.into(), pairwise_keys: Mutex::default() }
    }

    pub fn get_keys(&self) -> ClientKeys {
        self.keys.lock().clone()
    }

    /// Also decrypts with `added_keys` from now on.
    pub fn add_keys(&self, added_keys: &ClientKeys) {
        self.keys.lock().merge_keys(added_keys);
    }

    /// Encrypts to the current keys in `configuration`. Also returns the digests of each transfer
    /// that has an envelope. Returns `None` if `configuration` lacks the member's own key.
    pub fn seal_transfers(
        &self,
        configuration: &Configuration,
        transfers: &[Transfer],
    ) -> Option<(BundleContent, Vec<Option<PayloadDigests>>)> {
        let own_key = configuration.get_encryption_key(self.own_key);
        let own_records = configuration.get_keys(self.member)?.get_records();
        let debtor_key_index =
            own_records.iter().position(|record| record.key == self.own_key)? as u16;
        let select_key = |reader| {
            let (index, key) = configuration.find_encryption_key(reader)?;
            Some((index, self.get_pairwise_key(own_key, key)?))
        };
        let select_own_key = || Some((NO_CREDITOR_KEY, self.get_pairwise_key(own_key, own_key)?));
        let supervisor = configuration.supervisor.and_then(|account| {
            let (index, key) = select_key(account).or_else(select_own_key)?;
            Some(((account.0, index), key))
        });
        let sealed = || transfers.iter().filter(|transfer| transfer.has_content());
        let creditor_keys: Vec<_> = sealed()
            .map(|transfer| select_key(transfer.creditor).or_else(select_own_key))
            .collect::<Option<_>>()?;
        let requests = sealed().zip(&creditor_keys).map(|(transfer, creditor)| SealRequest {
            plaintext: &transfer.payload,
            trailer: transfer.get_reference().unwrap_or_default().as_bytes(),
            context: transfer.to_instruction(Digest::ZERO).encode_context(self.member),
            debtor_key_index,
            creditor: (creditor.0, &creditor.1),
            supervisor: supervisor.as_ref().map(|(index, key)| (*index, &**key)),
        });
        let requests: Vec<_> = requests.collect();
        let mut content = BundleContent::default();
        let mut results =
            seal_payloads(&requests, &mut content.payloads).into_iter().zip(&requests);
        let (empty_hash, mut offset) = (hash_bytes(&[]), 0);
        let add_instruction = |transfer: &Transfer| {
            let result = if transfer.has_content() { results.next() } else { None };
            let payload = transfer.get_sent_payload();
            let (hash, length) = match result {
                Some((digests, request)) => {
                    (digests.envelope_hash, request.count_overhead_bytes() as u8)
                }
                None if payload.is_empty() => (empty_hash, 0),
                None => {
                    content.payloads.splice(offset..offset, payload.iter().copied());
                    (hash_bytes(payload), 0)
                }
            };
            offset += payload.len() + usize::from(length);
            content.instructions.push(transfer.to_instruction(hash));
            content.envelope_lengths.push(length);
            result.map(|(digests, _)| digests)
        };
        let digests = transfers.iter().map(add_instruction).collect();
        Some((content, digests))
    }

    /// Decrypts each of `envelopes`. An error is `BadEncoding` or `MissingKey`. `configuration` must
    /// be at least as new as the entries.
    pub fn open_envelopes(
        &self,
        configuration: &Configuration,
        envelopes: &[(&Entry, &Bytes)],
    ) -> Vec<Result<OpenedPayload, PayloadResult>> {
        let parse_envelope = |&(entry, bytes): &(&Entry, _)| {
            let plaintext_length = entry.instruction.payload_length as usize;
            let envelope = Envelope::parse(Bytes::as_ref(bytes), plaintext_length);
            let envelope = envelope.ok_or(PayloadResult::BadEncoding)?;
            let key = self.select_reader_key(configuration, entry, &envelope)?;
            Ok((envelope, entry.instruction.encode_context(entry.debtor), key))
        };
        let parsed: Vec<Result<_, PayloadResult>> = envelopes.iter().map(parse_envelope).collect();
        let requests = parsed.iter().flatten().map(|(envelope, context, key)| {
            let role = if key.is_party { ReaderKey::Party } else { ReaderKey::Supervisor };
            (*envelope, *context, role(&key.pairwise_key))
        });
        let mut opened = open_envelopes(&Vec::from_iter(requests)).into_iter();
        let mut take_opened = |_| opened.next().flatten().ok_or(PayloadResult::BadEncoding);
        parsed.into_iter().map(|result| result.and_then(&mut take_opened)).collect()
    }

    fn select_reader_key(
        &self,
        configuration: &Configuration,
        entry: &Entry,
        Envelope { key_indexes: indexes, .. }: &Envelope<'_>,
    ) -> Result<EnvelopeKey, PayloadResult> {
        let find_key = |owner, index: u16| {
            let records = configuration.get_keys(owner).map_or(&[][..], |keys| keys.get_records());
            let record = records.get(usize::from(index)).ok_or(PayloadResult::BadEncoding)?;
            Ok(configuration.get_encryption_key(record.key))
        };
        let (debtor_key, creditor) =
            (find_key(entry.debtor, indexes.debtor)?, entry.instruction.creditor);
        let creditor_key = match indexes.creditor {
            NO_CREDITOR_KEY => None,
            index => Some(find_key(creditor, index)?),
        };
        let (own_key, peer_key, is_party) = match (creditor_key, indexes.supervisor) {
            (key, _) if entry.debtor == self.member => {
                (debtor_key, key.unwrap_or(debtor_key), true)
            }
            (Some(key), _) if creditor == self.member => (key, debtor_key, true),
            (_, Some((supervisor, index)))
                if AccountId(supervisor) == self.member && index != NO_CREDITOR_KEY =>
            {
                (find_key(self.member, index)?, debtor_key, false)
            }
            _ => return Err(PayloadResult::MissingKey),
        };
        let key = self.get_pairwise_key(own_key, peer_key).ok_or(PayloadResult::MissingKey)?;
        Ok(EnvelopeKey { pairwise_key: key, is_party })
    }

    /// Returns `None` without the secret of `own_key`.
    fn get_pairwise_key(
        &self,
        own_key: PublicKey,
        peer_key: PublicKey,
    ) -> Option<Arc<PairwiseKey>> {
        if let Some(key) = self.pairwise_keys.lock().get(&[own_key, peer_key]) {
            return Some(Arc::clone(key));
        }
        let secret = self.keys.lock().find_decryption_key(&own_key)?.clone();
        let key = PairwiseKey::derive(&self.network_id, &secret, &peer_key);
        let key = Arc::new(key.ok()?);
        self.pairwise_keys.lock().insert([own_key, peer_key], Arc::clone(&key));
        Some(key)
    }
}
