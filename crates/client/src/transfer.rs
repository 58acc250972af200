//! A transfer to submit, and the ways to receive its result.

use std::{
    pin::Pin,
    task::{Context, Poll},
};

use bytes::Bytes;
use pelham_crypto::{Digest, envelope::MAX_HEADER_BYTES};
use pelham_types::{
    AccountId, CurrencyCode, Instruction, TransferId, derive_transfer_id, normalize_reference,
};
use tokio::sync::oneshot;

use crate::CertifiedEntry;

/// The longest reference that is sent with a transfer.
const MAX_REFERENCE_BYTES: usize = 140;

/// A payment from the client's member. The operator's transfers fund or defund the creditor.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Transfer {
    /// Identifies the transfer among the debtor's. The first outcome of an id is final.
    pub id: TransferId,
    /// The member who is paid.
    pub creditor: AccountId,
    /// The currency.
    pub currency: CurrencyCode,
    /// The amount in minor units.
    pub amount: i64,
    /// Up to 64 KiB that only the debtor, the creditor and the supervisor can read.
    pub payload: Bytes,
    /// Set by [`Transfer::with_reference`], and ignored once `id` differs.
    pub reference: Option<Reference>,
    /// Ledger time, in Unix milliseconds, after which the transfer is rejected as expired. The default is
    /// [`ClientOptions::expiry`](crate::ClientOptions::expiry) after submission. To share a bundle,
    /// a transfer may expire earlier by up to 1/64 of its remaining lifetime, but never later.
    pub expires_at_ms: Option<u64>,
    /// Up to [`Guard::MAX_COUNT`] further ids that the same commit uses up.
    pub guards: Vec<Guard>,
}

/// A second id of a transfer, which gets an entry that moves no money. If another instruction has it,
/// the transfer gets no entry, and its result is a [`TransferResult::Conflict`] with that instruction.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Guard {
    /// Differs from the transfer's other ids.
    pub id: TransferId,
    /// Up to [`Guard::MAX_PAYLOAD_BYTES`] for the debtor itself. An equal guard counts as a retry, so
    /// this must name the transfer.
    pub payload: Bytes,
}

impl Guard {
    /// The most guards of one transfer.
    pub const MAX_COUNT: usize = 3;
    /// The largest payload of a guard.
    pub const MAX_PAYLOAD_BYTES: usize = 128;
}

/// A text in Unicode NFC, and the id that is derived from it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Reference {
    id: TransferId,
    text: Box<str>,
}

/// What the client learned about a transfer.
#[derive(Clone, Debug)]
pub enum TransferResult {
    /// The transfer's final outcome: settled or rejected. A retry gets the original entry.
    Certified(CertifiedEntry),
    /// The id already belongs to this other instruction. The submitted one changed nothing.
    Conflict(CertifiedEntry),
    /// The creditor's key is revoked, so it could never read the payload or the reference. Nothing
    /// was paid and the id is unused: submit the transfer again once the creditor has a new key.
    NoCreditorKey,
    /// No certificate arrived within the timeout. The transfer may still settle, even after its
    /// expiry time. Submitting it again is safe and yields its outcome, and
    /// [`Client::expire_transfer`](crate::Client::expire_transfer) yields one without paying.
    Unknown,
}

/// Receives results without a future for each transfer.
pub trait ResultHandler: Send + Sync {
    /// Called once for each transfer, with the tag given at submission. It runs on the client's
    /// task, so it must not block.
    fn handle_result(&self, tag: u64, result: TransferResult);
}

/// The future result of a submitted transfer. Dropping it does not cancel the transfer.
#[derive(Debug)]
pub struct PendingTransfer(pub(crate) oneshot::Receiver<TransferResult>);

impl Transfer {
    /// Returns a transfer with a fresh UUIDv7 id and no payload.
    pub fn new(creditor: impl Into<AccountId>, currency: CurrencyCode, amount: i64) -> Self {
        let (id, creditor) = (TransferId::now_v7(), creditor.into());
        Self {
            id,
            creditor,
            currency,
            amount,
            payload: Bytes::new(),
            reference: None,
            expires_at_ms: None,
            guards: Vec::new(),
        }
    }

    /// Replaces the id.
    pub fn with_id(self, id: TransferId) -> Self {
        Self { id, ..self }
    }

    /// Replaces the id with the one derived from `text`. Unless `text` is a UUID or exceeds 140
    /// bytes, it is encrypted with the payload. A retry may add or omit it.
    pub fn with_reference(self, text: &str) -> Self {
        let id = derive_transfer_id(text);
        let text = normalize_reference(text).filter(|text| text.len() <= MAX_REFERENCE_BYTES);
        Self { id, reference: text.map(|text| Reference { id, text: text.into() }), ..self }
    }

    /// Returns the reference that is sent with the transfer.
    pub fn get_reference(&self) -> Option<&str> {
        Some(&self.reference.as_ref().filter(|reference| reference.id == self.id)?.text)
    }

    /// Replaces the payload.
    pub fn with_payload(self, payload: impl Into<Bytes>) -> Self {
        Self { payload: payload.into(), ..self }
    }

    /// Returns whether the transfer has anything to encrypt.
    pub(crate) fn has_content(&self) -> bool {
        !self.payload.is_empty() || self.get_reference().is_some()
    }

    /// Returns an upper bound on the length of the stored payloads, the guards' included.
    pub(crate) fn get_max_stored_bytes(&self) -> usize {
        self.guards.len() * (Guard::MAX_PAYLOAD_BYTES + MAX_HEADER_BYTES)
            + self.payload.len()
            + MAX_HEADER_BYTES
            + self.get_reference().map_or(0, str::len)
    }

    pub(crate) fn to_instruction(&self, payload_hash: Digest) -> Instruction {
        let Self { id, creditor, currency, amount, .. } = *self;
        let payload_length = self.payload.len() as u32;
        Instruction {
            payload_length,
            payload_hash,
            ..Instruction::new(id, creditor, currency, amount, &[])
        }
    }
}

impl<F: Fn(u64, TransferResult) + Send + Sync> ResultHandler for F {
    fn handle_result(&self, tag: u64, result: TransferResult) {
        self(tag, result);
    }
}

impl Future for PendingTransfer {
    type Output = TransferResult;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<TransferResult> {
        Pin::new(&mut self.0).poll(context).map(|result| result.unwrap_or(TransferResult::Unknown))
    }
}
