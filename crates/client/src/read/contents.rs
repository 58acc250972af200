//! Reads that decrypt: payloads, references and the openings of receipts.

use std::{slice, time::Duration};

use pelham_crypto::envelope::{OpenedPayload, PayloadOpening};
use pelham_crypto::signature::PublicKey;
use pelham_types::{
    Entry, Height, client_protocol::OBSERVER, client_protocol::PayloadResult, derive_transfer_id,
};
use tokio::time::{Instant, sleep};

use super::{ReadOptions, Reader};
use crate::{CertifiedEntry, ReadError};

const KEY_RELOAD_DELAY: Duration = Duration::from_millis(100);

/// What only a transfer's debtor, its creditor and the supervisor can read.
#[derive(Clone, Debug, PartialEq)]
pub struct TransferContent {
    /// The plaintext.
    pub payload: PayloadResult,
    /// The text from which the debtor derived the id, if it sent that.
    pub reference: Option<String>,
}

/// A stored payload, and the result of decrypting it if it is an envelope.
type Decryption = (PayloadResult, Option<Result<OpenedPayload, PayloadResult>>);

impl Reader {
    pub async fn get_contents(
        &self,
        entries: &[CertifiedEntry],
        options: ReadOptions,
    ) -> Result<Vec<TransferContent>, ReadError> {
        let build_content = |(entry, decryption): (&CertifiedEntry, Decryption)| match decryption {
            (_, Some(Ok(OpenedPayload { plaintext, trailer, .. }))) => {
                let id = entry.get_entry().instruction.id;
                let reference = String::from_utf8(trailer)
                    .ok()
                    .filter(|text| !text.is_empty() && derive_transfer_id(text) == id);
                TransferContent { payload: PayloadResult::Available(plaintext.into()), reference }
            }
            (_, Some(Err(payload))) | (payload, None) => {
                TransferContent { payload, reference: None }
            }
        };
        let decryptions = self.decrypt_payloads(entries, options).await?;
        Ok(entries.iter().zip(decryptions).map(build_content).collect())
    }

    pub async fn add_opening(
        &self,
        entry: &CertifiedEntry,
        options: ReadOptions,
    ) -> Result<CertifiedEntry, ReadError> {
        if entry.has_opening()
            || entry.get_entry().instruction.payload_length == 0
            || self.check_access(slice::from_ref(entry)).is_err()
        {
            return Ok(entry.clone());
        }
        let payloads = self.get_opened_payloads(slice::from_ref(entry), options).await?;
        Ok(entry.clone().with_opening(payloads[0].1))
    }

    /// Returns each entry's plaintext, with its opening if it was encrypted.
    pub async fn get_opened_payloads(
        &self,
        entries: &[CertifiedEntry],
        options: ReadOptions,
    ) -> Result<Vec<(PayloadResult, Option<PayloadOpening>)>, ReadError> {
        let add_opening = |decryption: Decryption| match decryption {
            (PayloadResult::Available(envelope), Some(Ok(opened))) => {
                let opening = PayloadOpening::new(&envelope, opened.salt);
                (PayloadResult::Available(opened.plaintext.into()), Some(opening))
            }
            (_, Some(Err(payload))) | (payload, _) => (payload, None),
        };
        Ok(self.decrypt_payloads(entries, options).await?.into_iter().map(add_opening).collect())
    }

    fn check_access(&self, entries: &[CertifiedEntry]) -> Result<(), ReadError> {
        let configuration = self.endpoint.get_configuration();
        let is_denied =
            |entry: &&Entry| !configuration.may_read_payload(self.endpoint.member, entry);
        let Some(entry) = entries.iter().map(CertifiedEntry::get_entry).find(is_denied) else {
            return Ok(());
        };
        let id = entry.instruction.id;
        let reason = format!("only the parties and the supervisor may read the payload of {id}");
        Err(ReadError::InvalidRequest { reason })
    }

    async fn decrypt_payloads(
        &self,
        entries: &[CertifiedEntry],
        options: ReadOptions,
    ) -> Result<Vec<Decryption>, ReadError> {
        if self.check_access(entries).is_err() {
            // The member may have become the supervisor.
            self.refresh_configuration(get_max_height(entries)).await?;
            self.check_access(entries)?;
        }
        let stored_payloads =
            self.get_payloads(entries, options.validator.filter(|x| *x != OBSERVER)).await?;
        let (indexes, envelopes): (Vec<_>, Vec<_>) = (stored_payloads.iter().enumerate())
            .filter_map(|(index, stored)| match (entries[index].get_entry(), stored) {
                (entry, PayloadResult::Available(bytes))
                    if entry.instruction.is_envelope(bytes) =>
                {
                    Some((index, (entry, bytes)))
                }
                _ => None,
            })
            .unzip();
        let endpoint = &self.endpoint;
        let open_envelopes = || {
            endpoint
                .get_credentials()
                .cipher
                .open_envelopes(&endpoint.get_configuration(), &envelopes)
        };
        let mut results = open_envelopes();
        if results.iter().any(Result::is_err) {
            // An envelope may name a key that is newer than the known configuration.
            self.refresh_configuration(get_max_height(entries)).await?;
            results = open_envelopes();
        }
        if results.iter().any(|result| matches!(result, Err(PayloadResult::MissingKey))) {
            self.reload_keys().await?;
            results = open_envelopes();
        }
        let mut decryptions = Vec::from_iter(stored_payloads.into_iter().map(|x| (x, None)));
        for (index, result) in indexes.into_iter().zip(results) {
            decryptions[index].1 = Some(result);
        }
        Ok(decryptions)
    }

    /// Reads the keys again. A rotation saves its key first, so they then have every key that the
    /// member still owns. Fails if they lack the current key: they are then an outdated copy.
    pub async fn reload_keys(&self) -> Result<(), ReadError> {
        let (endpoint, deadline) = (&self.endpoint, self.get_deadline());
        let configuration = endpoint.get_configuration();
        let is_current = |key: &PublicKey| configuration.is_current_key(endpoint.member, key);
        let (keys, current_key) = loop {
            let is_read = endpoint.reload_keys();
            let keys = endpoint.get_credentials().cipher.get_keys();
            let current_key = keys.iter().map(|key| key.get_public_key()).find(is_current);
            let lacks_secret =
                |key| keys.find_decryption_key(&configuration.get_encryption_key(key)).is_none();
            let cause = match is_read {
                false => "the key file cannot be read",
                true if current_key.is_some_and(lacks_secret) => {
                    "the key file lacks the secret of the registered encryption key; restore the \
                     file, or run `pelham key rotate`"
                }
                true => break (keys, current_key),
            };
            if Instant::now() >= deadline {
                return Err(self.build_timeout_error(cause));
            }
            sleep(KEY_RELOAD_DELAY).await;
        };
        // A configuration that does not list the key in use is older than that key.
        let is_listed = configuration.find_key(&keys.get_current().get_public_key()).is_some();
        (current_key.is_some() || !is_listed).then_some(()).ok_or(ReadError::KeyRefused)
    }
}

fn get_max_height(entries: &[CertifiedEntry]) -> Height {
    entries.iter().map(|entry| entry.get_header().height).max().unwrap_or(0)
}
