//! A signed bundle, and the callers that wait for its transfers.

use std::{iter, sync::Arc, thread, time::Duration};

use bytes::Bytes;
use pelham_crypto::{envelope::PayloadDigests, hash_bytes};
use pelham_types::{
    Bundle, Digest, Height, Instruction, MemberSet, Recipients, TransferId, ValidatorIndex,
    client_protocol::ClientRequest, wire,
};
use tokio::time::Instant;

use super::{
    Caller, comparison::Comparison, get_reserved_bytes, has_priority, intake::WindowSlot,
    item::Item,
};
use crate::{
    CertifiedEntry, FingerprintKeys, Step, Transfer, TransferResult,
    credentials::Credentials,
    endpoint::Endpoint,
    routing::{BundleId, PROBE_BYTES},
};

const SIGNATURE_RETRY_DELAY: Duration = Duration::from_millis(200);

pub(super) struct PendingBundle {
    /// Also the request id of its messages.
    pub id: BundleId,
    pub digest: Digest,
    pub instructions: Vec<Instruction>,
    pub weight: u32,
    pub reserved_bytes: usize,
    /// Links hold weak references to both messages, and skip those that are dropped.
    pub submit_message: Arc<Bytes>,
    pub await_message: Arc<Bytes>,
    /// Created for the first probe.
    probe_message: Option<Arc<Bytes>>,
    /// The latest `Receipts` request.
    receipts_message: Arc<Bytes>,
    /// The gateways that were sent `submit_message`.
    pub holders: MemberSet,
    /// The last gateway that has claimed that some ids are used.
    pub claimant: Option<ValidatorIndex>,
    /// Whether one of the ids has a verified entry.
    pub has_entry: bool,
    /// The client had results from this height before the bundle, so an entry up to it shows a retry.
    pub known_height: Option<Height>,
    /// While a gateway checks the ids: the time at which the bundle is submitted anyway.
    pub screening_deadline: Option<Instant>,
    /// Whether a gateway has reported that some ids got no entry.
    pub is_partly_executed: bool,
    pub credentials: Arc<Credentials>,
    pub created_at: Instant,
    submitted_at_ms: u64,
    expires_at_ms: u64,
    recipients: Recipients,
    fingerprint_keys: FingerprintKeys,
    /// One for each group in `submit_message`, in its order.
    transfers: Vec<SentTransfer>,
    /// Each id in `submit_message` with the index of its transfer, sorted. An id may repeat.
    transfer_indexes: Vec<(TransferId, usize)>,
    /// No waiting caller has an earlier deadline.
    next_deadline: Instant,
    pub unanswered_count: usize,
}

struct SentTransfer {
    /// Equal for the legs of one [`Item`], which are consecutive.
    item_index: usize,
    transfer: Transfer,
    caller: Caller,
    /// The first of the group.
    instruction: Instruction,
    /// `None` if the transfer has no envelope.
    digests: Option<PayloadDigests>,
    /// The entry under one of its keys or its slot.
    used_key: Option<CertifiedEntry>,
}

impl SentTransfer {
    /// Answers the caller from the `entry` of the transfer's id, unless that takes a read.
    fn answer_caller(
        &mut self,
        entry: CertifiedEntry,
        keys: &FingerprintKeys,
    ) -> Option<Comparison> {
        let Self { transfer, digests, .. } = &*self;
        let has_own_envelope =
            entry.get_entry().instruction.payload_hash == self.instruction.payload_hash;
        let opening = digests.filter(|_| has_own_envelope && !transfer.payload.is_empty());
        let entry = entry.with_opening(opening.map(|digests| digests.opening));
        let hash_payload =
            || digests.map_or_else(|| hash_bytes(&transfer.payload), |x| x.plaintext_hash);
        let result = match transfer.handle_hashed_entry(entry.clone(), keys, hash_payload) {
            Step::Finish(TransferResult::Certified(entry))
                if Comparison::lacks_opening(transfer, &entry) =>
            {
                None
            }
            Step::Finish(TransferResult::Unverified(_)) => None,
            Step::Finish(result) => Some(result),
            // Encryption is deterministic, so an equal envelope has an equal plaintext.
            Step::ReadPayload(entry) if has_own_envelope => Some(TransferResult::Certified(entry)),
            Step::ReadPayload(_) | Step::Resubmit(_) => None,
        };
        let Some(result) = result else {
            let (transfer, caller) = (self.transfer.clone(), self.caller.take_caller());
            return Some(Comparison { transfer, entry, caller });
        };
        self.caller.send_result(result);
        None
    }
}

impl PendingBundle {
    /// Encrypts, encodes and signs `items`, which must fit in one bundle. If the ledger does not
    /// list the client's key, the callers get `Unknown`, and the error is their reserved bytes.
    ///
    /// It blocks while the key's token is slow or fails, until the last caller's deadline.
    pub fn sign(
        endpoint: &Endpoint,
        id: BundleId,
        items: Vec<Item>,
        (submitted_at_ms, expires_at_ms): (u64, u64),
    ) -> Result<Self, usize> {
        let (mut transfers, mut callers) =
            (Vec::with_capacity(items.len()), Vec::with_capacity(items.len()));
        for (item_index, item) in items.into_iter().enumerate() {
            for (transfer, caller) in item.into_transfers() {
                transfers.push(transfer);
                callers.push((item_index, caller));
            }
        }
        let reserved_bytes = transfers.iter().map(get_reserved_bytes).sum();
        // A successor is installed after the configuration that lists it.
        let (credentials, configuration) =
            (endpoint.get_credentials(), endpoint.get_configuration());
        let (content, digests) =
            credentials.cipher.seal_transfers(&configuration, &transfers).ok_or(reserved_bytes)?;
        let keys = credentials.derive_fingerprint_keys(&configuration).ok_or(reserved_bytes)?;
        let (mut instructions, mut envelope_lengths, mut transfer_indexes) =
            (Vec::new(), Vec::new(), Vec::new());
        let mut sent_transfers = Vec::with_capacity(transfers.len());
        for (index, (transfer, (item_index, caller))) in
            transfers.into_iter().zip(callers).enumerate()
        {
            let (first_index, digests) = (instructions.len(), digests[index]);
            let stored_hash = content.instructions[index].payload_hash;
            let plaintext_hash = digests.map_or(stored_hash, |digests| digests.plaintext_hash);
            instructions.extend(transfer.iter_instructions(stored_hash, plaintext_hash, &keys));
            envelope_lengths.push(content.envelope_lengths[index]);
            envelope_lengths.resize(instructions.len(), 0);
            transfer_indexes.extend(instructions[first_index..].iter().map(|x| (x.id, index)));
            let (instruction, used_key) = (instructions[first_index], None);
            sent_transfers.push(SentTransfer {
                item_index,
                transfer,
                caller,
                instruction,
                digests,
                used_key,
            });
        }
        transfer_indexes.sort_unstable();
        let (network, recipients) = (&endpoint.network, configuration.get_recipients());
        let mut bundle = Bundle::build_unsigned(
            network,
            endpoint.member,
            credentials.key.get_public_key(),
            (submitted_at_ms, expires_at_ms),
            instructions,
            (envelope_lengths, Some(recipients)),
            &content.payloads,
        );
        let digest = bundle.compute_digest(&network.id);
        bundle.signature = loop {
            if let Ok(signature) = credentials.key.sign_digest_blocking(&digest) {
                break signature;
            }
            let now = Instant::now();
            for sent in sent_transfers.iter_mut().filter(|sent| sent.caller.deadline <= now) {
                sent.caller.send_result(TransferResult::Unknown);
            }
            if !sent_transfers.iter().any(|sent| sent.caller.is_waiting()) {
                return Err(reserved_bytes);
            }
            if endpoint.is_replaced(&credentials) {
                let items = collect_items(sent_transfers.into_iter());
                return Self::sign(endpoint, id, items, (submitted_at_ms, expires_at_ms));
            }
            thread::sleep(SIGNATURE_RETRY_DELAY);
        };
        let encode_request = |request| Arc::new(wire::encode_message(&(id, request)).into());
        Ok(Self {
            id,
            digest,
            instructions: bundle.instructions.clone(),
            weight: bundle.get_weight(),
            reserved_bytes,
            await_message: encode_request(ClientRequest::build_await(&network.id, &bundle)),
            submit_message: encode_request(ClientRequest::Submit {
                bundle,
                payloads: content.payloads.into(),
            }),
            probe_message: None,
            receipts_message: Arc::default(),
            holders: MemberSet::default(),
            claimant: None,
            has_entry: false,
            known_height: None,
            screening_deadline: None,
            is_partly_executed: false,
            credentials,
            created_at: Instant::now(),
            submitted_at_ms,
            expires_at_ms,
            recipients,
            fingerprint_keys: keys,
            next_deadline: Instant::now(),
            unanswered_count: sent_transfers.iter().filter(|sent| sent.caller.is_waiting()).count(),
            transfers: sent_transfers,
            transfer_indexes,
        })
    }

    /// Takes the unanswered items that the ledger would skip: all of them if the signing key is
    /// replaced. Another reader's key counts only once the bundle is partly executed, because the
    /// bundle may precede the change.
    pub fn take_stale_transfers(&mut self, endpoint: &Endpoint) -> Vec<Item> {
        let (configuration, is_replaced) =
            (endpoint.get_configuration(), endpoint.is_replaced(&self.credentials));
        let Self { is_partly_executed, recipients, expires_at_ms, .. } = *self;
        let is_stale = |sent: &SentTransfer| {
            configuration.has_stale_keys(recipients, expires_at_ms, &sent.instruction)
        };
        self.take_items(|item| is_replaced || is_partly_executed && item.iter().any(is_stale))
    }

    /// Takes the unanswered items that have none of `ids` in their groups.
    pub fn take_transfers_without(&mut self, is_listed: impl Fn(&TransferId) -> bool) -> Vec<Item> {
        self.take_items(|item| {
            let waiting = item.iter().filter(|sent| sent.caller.is_waiting());
            !waiting.flat_map(|sent| sent.transfer.iter_ids()).any(|id| is_listed(&id))
        })
    }

    /// Also takes their reserved bytes. Each keeps this bundle's deadline.
    fn take_items(&mut self, is_selected: impl Fn(&[SentTransfer]) -> bool) -> Vec<Item> {
        let items = self.transfers.chunk_by_mut(|left, right| left.item_index == right.item_index);
        let mut take_transfer = |sent: &mut SentTransfer| {
            self.unanswered_count -= 1;
            self.reserved_bytes -= get_reserved_bytes(&sent.transfer);
            let transfer =
                Transfer { expires_at_ms: Some(self.expires_at_ms), ..sent.transfer.clone() };
            (transfer, sent.caller.take_caller())
        };
        let take_item = |item: &mut [SentTransfer]| {
            let waiting = item.iter_mut().filter(|sent| sent.caller.is_waiting());
            Item::from_transfers(waiting.map(&mut take_transfer))
        };
        items.filter(|item| is_selected(item)).filter_map(take_item).collect()
    }

    /// Answers the returns that have lost their slots, and replaces each other transfer whose key is
    /// in use with its close. Returns whether there is such a close, which must then be signed.
    pub fn handle_used_keys(&mut self) -> bool {
        let mut has_new_close = false;
        for sent in self.transfers.iter_mut().filter(|sent| sent.caller.is_waiting()) {
            let Some(entry) = sent.used_key.take() else { continue };
            match sent.transfer.handle_entry(entry, &self.fingerprint_keys) {
                Step::Finish(result) => {
                    self.unanswered_count -= 1;
                    sent.caller.send_result(result);
                }
                Step::Resubmit(close) => (sent.transfer, has_new_close) = (*close, true),
                Step::ReadPayload(_) => unreachable!("the entry of a key is never compared"),
            }
        }
        has_new_close
    }

    /// Records that the transfers no longer wait for their signature.
    pub fn record_signature(&mut self) {
        let slots = self.transfers.iter_mut().filter_map(|sent| sent.caller.slot.as_mut());
        slots.for_each(WindowSlot::record_signature);
    }

    pub fn get_probe_message(&mut self) -> &Arc<Bytes> {
        self.probe_message.get_or_insert_with(|| {
            let request = ClientRequest::Probe { padding: vec![0; PROBE_BYTES].into() };
            Arc::new(wire::encode_message(&(self.id, request)).into())
        })
    }

    /// Returns a request for the receipts of the unanswered groups, which replaces any unsent one.
    pub fn build_receipts_message(&mut self, may_have_new_ids: bool) -> &Arc<Bytes> {
        let waiting = self.transfers.iter().filter(|sent| sent.caller.is_waiting());
        let ids = waiting.flat_map(|sent| sent.transfer.iter_ids()).collect();
        let request = (self.id, ClientRequest::Receipts { ids, may_have_new_ids });
        self.receipts_message = Arc::new(wire::encode_message(&request).into());
        &self.receipts_message
    }

    /// Releases the window's slots. If `is_shedding`, callers without backpressure get `Unknown`.
    pub fn leave_window(&mut self, is_shedding: bool) {
        for SentTransfer { caller, .. } in &mut self.transfers {
            caller.leave_window();
            if is_shedding && caller.is_waiting() && !caller.has_backpressure {
                self.unanswered_count -= 1;
                caller.send_result(TransferResult::Unknown);
            }
        }
    }

    /// Returns whether an unanswered transfer has no id that `is_listed`.
    pub fn has_transfer_without(&self, is_listed: impl Fn(&TransferId) -> bool) -> bool {
        let mut waiting = self.transfers.iter().filter(|sent| sent.caller.is_waiting());
        waiting.any(|sent| !sent.transfer.iter_ids().any(|id| is_listed(&id)))
    }

    pub fn is_requeued(&self) -> bool {
        self.transfers.iter().all(|sent| sent.caller.is_requeued)
    }

    pub fn has_priority(&self) -> bool {
        self.transfers.iter().all(|sent| has_priority(&sent.transfer))
    }

    pub fn has_answered_transfer(&self) -> bool {
        self.unanswered_count < self.transfers.len()
    }

    /// Replaces the bundle with one of only its unanswered groups, whole and in the same order, with
    /// the same deadline. `earliest_ms` is a lower bound of the time.
    pub fn sign_unanswered(&mut self, endpoint: &Endpoint, earliest_ms: u64) {
        let submitted_at_ms = self.submitted_at_ms.max(earliest_ms);
        let unanswered = self.transfers.drain(..).filter(|sent| sent.caller.is_waiting());
        let items = collect_items(unanswered);
        let Self { id, reserved_bytes, is_partly_executed, created_at, expires_at_ms, .. } = *self;
        match Self::sign(endpoint, id, items, (submitted_at_ms, expires_at_ms)) {
            Ok(bundle) => *self = Self { reserved_bytes, is_partly_executed, created_at, ..bundle },
            Err(_) => (self.unanswered_count, self.transfer_indexes) = (0, Vec::new()),
        }
    }

    /// Answers every transfer with the id of `entry`, or adds it to `comparisons`. The debtor of
    /// `entry` must be the client's member.
    ///
    /// A used key is only recorded, because the entry of the transfer's own id may still follow.
    pub fn answer_transfers(&mut self, entry: &CertifiedEntry, comparisons: &mut Vec<Comparison>) {
        let id = entry.get_entry().instruction.id;
        let start = self.transfer_indexes.partition_point(|item| item.0 < id);
        for &(_, index) in self.transfer_indexes[start..].iter().take_while(|item| item.0 == id) {
            let sent = &mut self.transfers[index];
            self.has_entry = true;
            if !sent.caller.is_waiting() {
                continue;
            }
            if sent.transfer.id == id {
                self.unanswered_count -= 1;
                comparisons.extend(sent.answer_caller(entry.clone(), &self.fingerprint_keys));
            } else {
                sent.used_key.get_or_insert_with(|| entry.clone());
            }
        }
    }

    /// Delivers `Unknown` to the callers whose deadlines have passed at `now`.
    pub fn expire_callers(&mut self, now: Instant) {
        if now < self.next_deadline {
            return;
        }
        let callers = self.transfers.iter_mut().map(|transfer| &mut transfer.caller);
        let (expired, waiting): (Vec<_>, Vec<_>) =
            callers.filter(|caller| caller.is_waiting()).partition(|caller| caller.deadline <= now);
        expired.into_iter().for_each(|caller| caller.send_result(TransferResult::Unknown));
        self.next_deadline = waiting.iter().map(|caller| caller.deadline).min().unwrap_or(now);
        self.unanswered_count = waiting.len();
    }

    pub fn is_answered(&self) -> bool {
        self.unanswered_count == 0
    }
}

/// Restores the items from which `transfers` were signed.
fn collect_items(transfers: impl Iterator<Item = SentTransfer>) -> Vec<Item> {
    let (mut transfers, mut items) = (transfers.peekable(), Vec::new());
    while let Some(item_index) = transfers.peek().map(|sent| sent.item_index) {
        let legs = iter::from_fn(|| transfers.next_if(|sent| sent.item_index == item_index));
        items.extend(Item::from_transfers(legs.map(|sent| (sent.transfer, sent.caller))));
    }
    items
}
