//! A transfer to submit, and the ways to receive its result.

use std::{
    num::{NonZeroU32, NonZeroU64},
    pin::Pin,
    task::{Context, Poll},
};

use bytes::Bytes;
use pelham_crypto::{Digest, envelope::MAX_HEADER_BYTES};
use pelham_types::{
    AccountId, Bundle, CloseReason, CurrencyCode, Instruction, Kind, Link, MAX_PAYLOAD_BYTES,
    OPERATOR, ReasonCode, ReferenceHashes, TransferId, derive_transfer_id,
    input::parse_transfer_id, normalize_reference,
};
use tokio::sync::oneshot;

use crate::{CertifiedEntry, SubmitError};

/// The longest reference that is sent with a transfer.
const MAX_REFERENCE_BYTES: usize = 140;

/// A payment from the client's member, or another request under an id. With its keys it is one
/// atomic group. The operator's transfers fund or defund the creditor.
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
    /// The Unix time in milliseconds after which the transfer is rejected as expired. The default is
    /// [`ClientOptions::expiry`](crate::ClientOptions::expiry) after submission. To share a bundle,
    /// a transfer may expire earlier by up to 1/64 of its remaining lifetime, but never later.
    pub expires_at_ms: Option<u64>,
    /// What the transfer does. The constructors and [`Transfer::with_mode`] set it.
    pub kind: Kind,
    /// Lowers the deadline in `kind` to this long after the submission, by the clocks of
    /// [`Client::read_network_time_ms`](crate::Client::read_network_time_ms).
    pub timeout_ms: Option<NonZeroU32>,
    /// Further ids that a payment uses up if it settles. If one is in use, the client closes `id` as
    /// a duplicate. Together with `slot`, at most [`pelham_types::MAX_GROUP_KEYS`].
    pub keys: Vec<TransferId>,
    /// Whether another payment may have the last of `keys` without being this one's original. If one has, `id`
    /// stays unused, and the result is a conflict with that key's entry.
    pub is_last_key_shared: bool,
    /// The position of a return among those of its original.
    pub slot: Option<Slot>,
    /// What tells a retry from a conflict, besides the values. The default is the payload.
    pub content_digest: Option<Digest>,
    /// Whether the payload names the bank that is paid. A retry may then have another `creditor`, which
    /// settles for that bank now.
    pub has_indirect_creditor: bool,
    /// The public hashes of an ISO 20022 transaction's references.
    pub reference_hashes: ReferenceHashes,
    /// Tells this submission's entry from that of another one. It adds 8 bytes to the instruction.
    pub nonce: Option<NonZeroU64>,
    /// Set by [`Transfer::into_close`].
    pub close_reason: Option<CloseReason>,
}

/// How a payment is settled.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mode {
    /// At once or never, unless the creditor requires acceptance.
    Immediate,
    /// The amount is reserved until the creditor answers.
    TwoPhase,
    /// The payment waits for funds.
    Queued {
        /// Whether it goes before earlier payments that are not urgent.
        is_urgent: bool,
    },
}

/// A key with a public amount. If another payment has it, the transfer gets no entry and keeps its
/// id, and the result is a [`TransferResult::Conflict`] with the slot's entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Slot {
    /// Differs from the transfer's other ids.
    pub id: TransferId,
    /// In minor units of the transfer's currency. It moves no money.
    pub amount: i64,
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
    /// The transfer's final outcome: settled, rejected or closed. A retry gets the original entry.
    Certified(CertifiedEntry),
    /// The payment is reserved or queued, and not paid. It gets exactly one final entry, which
    /// [`Client::wait_for_completion`](crate::Client::wait_for_completion) returns. A retry gets this
    /// first entry again.
    Open(CertifiedEntry),
    /// The id belongs to this other instruction, or is closed as a duplicate because one of the
    /// transfer's keys is in use. Nothing was paid. See also [`Slot`].
    Conflict(CertifiedEntry),
    /// The id belongs to this entry, which has the transfer's values and references. Its content cannot
    /// be compared, because the key that sent it is lost, so it may be this payment or another one.
    /// Nothing was paid, and under a new id the same payment could pay twice.
    Unverified(CertifiedEntry),
    /// The creditor's key is revoked, so it could never read the payload or the reference. Nothing
    /// was paid and the id is unused: submit the transfer again once the creditor has a new key.
    NoCreditorKey,
    /// No certificate arrived within the timeout. The transfer may still settle, even after its
    /// expiry time. Submitting it again is safe and yields its outcome, and
    /// [`Client::expire_transfer`](crate::Client::expire_transfer) yields one without paying.
    Unknown,
}

impl TransferResult {
    /// Returns the entry, if there is one. That of a conflict is another instruction's.
    pub fn get_entry(&self) -> Option<&CertifiedEntry> {
        match self {
            Self::Certified(entry) | Self::Open(entry) => Some(entry),
            Self::Conflict(entry) | Self::Unverified(entry) => Some(entry),
            Self::NoCreditorKey | Self::Unknown => None,
        }
    }

    /// Turns `Certified` into `Open` unless the outcome is final.
    pub fn separate_open(self) -> Self {
        match self {
            Self::Certified(entry) if !entry.get_outcome().is_final() => Self::Open(entry),
            result => result,
        }
    }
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
            kind: Kind::Transfer,
            timeout_ms: None,
            keys: Vec::new(),
            is_last_key_shared: false,
            slot: None,
            content_digest: None,
            has_indirect_creditor: false,
            reference_hashes: ReferenceHashes::default(),
            nonce: None,
            close_reason: None,
        }
    }

    /// Returns a notice, which carries `payload` to `creditor` and moves no money.
    pub fn new_notice(id: TransferId, creditor: AccountId, payload: impl Into<Bytes>) -> Self {
        let notice = Self::new(creditor, Instruction::NO_CURRENCY, 0).with_kind(Kind::Notice);
        notice.with_id(id).with_payload(payload)
    }

    /// Returns a marker, which publishes `value` under `id`.
    pub fn new_marker(id: TransferId, value: [u8; 16]) -> Self {
        Self::from_kind(id, Kind::Marker { value })
    }

    /// Returns a close, which uses up `id` without paying. Any payment under `id` is a conflict.
    pub fn new_close(id: TransferId, reason: CloseReason) -> Self {
        Self::from_kind(id, Kind::Close { reason })
    }

    /// Returns the creditor's answer to the reservation `first`: a rejection with `reason_code`, or
    /// else its acceptance. All answers to one payment have one id, so the first one counts.
    pub fn new_answer(first: &CertifiedEntry, reason_code: Option<ReasonCode>) -> Self {
        let (entry, cursor) = (first.get_entry(), first.get_cursor());
        Self::from_instruction(match reason_code {
            Some(reason_code) => Instruction::new_reject(entry, cursor, reason_code),
            None => Instruction::new_accept(entry, cursor),
        })
    }

    /// Returns the request that takes the member's payment `first` out of the queue.
    pub fn new_cancellation(first: &CertifiedEntry) -> Self {
        Self::from_instruction(Instruction::new_cancel(first.get_entry(), first.get_cursor()))
    }

    /// Returns the request with the id, the kind and the values of `instruction`, such as a control.
    pub fn from_instruction(instruction: Instruction) -> Self {
        let Instruction { id, creditor, currency, amount, kind, .. } = instruction;
        Self::new(creditor, currency, amount).with_id(id).with_kind(kind)
    }

    /// Returns the inverse of [`Self::from_instruction`], for a [`ProposedAction`](pelham_types::ProposedAction).
    pub fn to_bare_instruction(&self) -> Instruction {
        let Self { id, creditor, currency, amount, kind, .. } = *self;
        Instruction { kind, ..Instruction::new(id, creditor, currency, amount, &[]) }
    }

    fn from_kind(id: TransferId, kind: Kind) -> Self {
        Self::from_instruction(Instruction::from_kind(id, kind))
    }

    /// Sets how a payment is settled. It ends unpaid after `timeout_ms`, or at its `expires_at_ms` so
    /// far if that is earlier. An immediate payment ignores `timeout_ms`.
    pub fn with_mode(self, mode: Mode, timeout_ms: NonZeroU32) -> Self {
        let deadline_ms = self.expires_at_ms.unwrap_or(u64::MAX);
        let kind = match mode {
            Mode::Immediate => return self.with_kind(Kind::Transfer),
            Mode::TwoPhase => Kind::Reservation { deadline_ms },
            Mode::Queued { is_urgent } => Kind::QueuedTransfer { deadline_ms, is_urgent },
        };
        // Payments with different deadlines then share a bundle.
        Self { kind, timeout_ms: Some(timeout_ms), expires_at_ms: None, ..self }
    }

    /// Returns the largest payload of a leg of `link`, with which all legs fit in one bundle.
    pub fn get_max_linked_payload_bytes(link: Link) -> usize {
        let leg_bytes = Bundle::MAX_TOTAL_PAYLOAD_BYTES / usize::from(link.leg_count.max(1));
        MAX_PAYLOAD_BYTES.min(leg_bytes - MAX_HEADER_BYTES - MAX_REFERENCE_BYTES)
    }

    /// Moves `timeout_ms` into the deadline of the kind, so that a bundle that is signed again keeps it.
    pub fn start_timeout(&mut self, now_ms: u64) {
        if let Some(timeout_ms) = self.timeout_ms.take()
            && let Kind::Reservation { deadline_ms }
            | Kind::LinkedReservation { deadline_ms, .. }
            | Kind::QueuedTransfer { deadline_ms, .. } = &mut self.kind
        {
            *deadline_ms = (*deadline_ms).min(now_ms + u64::from(timeout_ms.get()));
        }
    }

    /// Replaces the kind.
    pub fn with_kind(self, kind: Kind) -> Self {
        Self { kind, ..self }
    }

    /// Adds those of `ids` that the group does not have yet.
    pub fn with_keys(mut self, ids: impl IntoIterator<Item = TransferId>) -> Self {
        for id in ids {
            if self.iter_ids().all(|known| known != id) {
                self.keys.push(id);
            }
        }
        self
    }

    /// Replaces the slot.
    pub fn with_slot(self, id: TransferId, amount: i64) -> Self {
        Self { slot: Some(Slot { id, amount }), ..self }
    }

    /// Makes `digest`, and not the payload, tell a retry from a conflict.
    pub fn with_content_digest(self, digest: Digest) -> Self {
        Self { content_digest: Some(digest), ..self }
    }

    /// Replaces the hashes of the references.
    pub fn with_reference_hashes(self, reference_hashes: ReferenceHashes) -> Self {
        Self { reference_hashes, ..self }
    }

    /// Adds a random nonce, for [`CertifiedEntry::is_own`]. Clones keep it.
    pub fn with_nonce(self) -> Self {
        Self { nonce: Some(rand::random()), ..self }
    }

    /// Returns the request that never pays, but gets this transfer's result if its id has an entry.
    /// Only a resolution keeps the keys, so that it ends as a duplicate if one is in use.
    pub fn into_close(mut self, reason: CloseReason) -> Self {
        if reason != CloseReason::Resolved {
            self.keys.clear();
        }
        Self { close_reason: Some(reason), slot: None, ..self }
    }

    /// Replaces the id.
    pub fn with_id(self, id: TransferId) -> Self {
        Self { id, ..self }
    }

    /// Replaces the id with the one derived from `text`. Unless `text` is a UUID or exceeds 140
    /// bytes, it is encrypted with the payload. A retry may add or omit it. The operators have no common
    /// key, so a request to them has it as its unencrypted payload.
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

    /// Returns the payload that the ledger gets. A close has none.
    pub fn get_sent_payload(&self) -> &[u8] {
        match self.close_reason {
            Some(_) => &[],
            None if self.is_funding_request() => self.get_reference().unwrap_or("").as_bytes(),
            None => &self.payload,
        }
    }

    pub(crate) fn is_funding_request(&self) -> bool {
        matches!(self.kind, Kind::Reservation { .. })
            && self.creditor == OPERATOR
            && self.payload.is_empty()
    }

    /// Returns whether the transfer has anything to encrypt.
    pub(crate) fn has_content(&self) -> bool {
        let has_reference = self.get_reference().is_some() && !self.is_funding_request();
        self.close_reason.is_none() && (!self.payload.is_empty() || has_reference)
    }

    /// Returns an upper bound on the length of the stored payload.
    pub(crate) fn get_max_stored_bytes(&self) -> usize {
        self.payload.len() + MAX_HEADER_BYTES + self.get_reference().map_or(0, str::len)
    }

    /// Iterates over the ids of the group, its own first.
    pub(crate) fn iter_ids(&self) -> impl Iterator<Item = TransferId> {
        [self.id].into_iter().chain(self.iter_keys().map(|key| key.id))
    }

    pub(crate) fn iter_keys(&self) -> impl Iterator<Item = Instruction> {
        let keys = self.keys.iter().map(|id| Instruction::new_key(*id, self.id));
        let build_slot = |x: Slot| Instruction::new_slot(x.id, self.id, self.currency, x.amount);
        keys.chain(self.slot.map(build_slot))
    }

    /// Returns the first instruction of the group, without its fingerprint.
    pub(crate) fn to_instruction(&self, payload_hash: Digest) -> Instruction {
        let Self { id, creditor, currency, amount, kind, reference_hashes, nonce, .. } = *self;
        if let Some(reason) = self.close_reason {
            return Instruction { nonce, ..Instruction::new_close(id, reason) };
        }
        let (payload_length, fingerprint) = (self.get_sent_payload().len() as u32, None);
        Instruction {
            id,
            creditor,
            currency,
            amount,
            payload_length,
            payload_hash,
            kind,
            fingerprint,
            reference_hashes,
            nonce,
        }
    }

    /// Refuses a transfer that would invalidate its bundle, or that the ledger would skip for ever.
    pub(crate) fn check_structure(&self) -> Result<(), SubmitError> {
        let max_bytes =
            get_link(self.kind).map_or(MAX_PAYLOAD_BYTES, Self::get_max_linked_payload_bytes);
        if self.payload.len() > max_bytes {
            return Err(SubmitError::PayloadTooLarge(self.payload.len()));
        }
        if !self.currency.is_well_formed() {
            return Err(SubmitError::MalformedCurrency);
        }
        // A close pays nothing, and is how a program gets the outcome of such a reference.
        let reference = self.get_reference().filter(|_| self.close_reason.is_none());
        if reference.is_some_and(|text| parse_transfer_id(text).is_err()) {
            return Err(SubmitError::InvalidReference(self.id));
        }
        let is_supported = !matches!(self.kind, Kind::Operation | Kind::Extension { .. });
        let (first, keys) = (self.to_instruction(Digest::ZERO), Vec::from_iter(self.iter_keys()));
        let is_valid = is_supported && first.check_group(&keys).is_ok();
        is_valid.then_some(()).ok_or(SubmitError::InvalidGroup)
    }
}

/// Returns the link of which a payment of `kind` is a leg.
pub(crate) fn get_link(kind: Kind) -> Option<Link> {
    match kind {
        Kind::LinkedTransfer { link } | Kind::LinkedReservation { link, .. } => Some(link),
        _ => None,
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
