//! A signed bundle, and the callers that wait for its transfers.

use std::{collections::HashMap, sync::Arc};

use bytes::Bytes;
use pelham_crypto::envelope::PayloadDigests;
use pelham_types::{Bundle, Instruction, Recipients, client_protocol::ClientRequest, wire};
use tokio::time::Instant;

use super::{
    Caller,
    comparison::Comparison,
    get_reserved_bytes,
    guards::{SentGuards, expand_guards},
    marker::Marker,
};
use crate::{
    CertifiedEntry, Transfer, TransferResult, credentials::Credentials, encryption::BundleContent,
    endpoint::Endpoint, routing::BundleId,
};

pub(super) struct PendingBundle {
    /// Also the request id of its messages.
    pub id: BundleId,
    pub weight: u32,
    pub reserved_bytes: usize,
    /// Links hold weak references to both messages, and skip those that are dropped.
    pub submit_message: Arc<Bytes>,
    pub await_message: Arc<Bytes>,
    /// Whether a gateway has reported that some ids got no entry.
    pub is_partly_executed: bool,
    pub credentials: Arc<Credentials>,
    pub created_at: Instant,
    recipients: Recipients,
    expires_at_ms: u64,
    /// Those in `submit_message`, sorted by transfer id, which need not be unique, then by `index`.
    transfers: Vec<SentTransfer>,
    guards: SentGuards,
    /// The first instruction, if any transfer is marked.
    marker: Option<Arc<Marker>>,
    /// No waiting caller has an earlier deadline.
    next_deadline: Instant,
    unanswered_count: usize,
}

pub(super) struct SentTransfer {
    /// Retained for encryption to a new key.
    pub transfer: Transfer,
    /// Among the transfers of the first signed bundle. Equal instructions may differ in their guards.
    index: usize,
    instruction: Instruction,
    /// `None` if the transfer has no envelope.
    digests: Option<PayloadDigests>,
    pub caller: Caller,
}

impl SentTransfer {
    /// Answers the caller with the first entry of the id, unless that takes a comparison.
    pub fn answer_caller(&mut self, original: CertifiedEntry) -> Option<Comparison> {
        let first = original.get_entry().instruction;
        let plaintext_hash =
            self.digests.map_or(self.instruction.payload_hash, |x| x.plaintext_hash);
        let result =
            if first != (Instruction { payload_hash: first.payload_hash, ..self.instruction }) {
                TransferResult::Conflict(original)
            } else if first.payload_length == 0 || first.payload_hash == plaintext_hash {
                TransferResult::Certified(original)
            } else if first == self.instruction {
                TransferResult::Certified(original.with_opening(self.digests.map(|x| x.opening)))
            } else {
                return Some(Comparison {
                    original,
                    plaintext_hash,
                    caller: self.caller.take_caller(),
                });
            };
        self.caller.send_result(result);
        None
    }
}

impl PendingBundle {
    /// Encrypts, encodes and signs `group`, which must fit in one bundle. If the ledger does not
    /// list the client's key, the callers get `Unknown`, and the error is their reserved bytes.
    pub fn sign(
        endpoint: &Endpoint,
        id: BundleId,
        group: Vec<(Transfer, Caller)>,
        expires_at_ms: u64,
    ) -> Result<Self, usize> {
        let (transfers, callers): (Vec<_>, Vec<_>) = group.into_iter().unzip();
        let reserved_bytes = transfers.iter().map(|x| get_reserved_bytes(x.payload.len())).sum();
        // A successor is installed after the configuration that lists it.
        let (credentials, configuration) =
            (endpoint.get_credentials(), endpoint.get_configuration());
        let recipients = configuration.get_recipients();
        let (mut content, digests) = credentials
            .cipher
            .seal_transfers(&configuration, &expand_guards(&transfers))
            .ok_or(reserved_bytes)?;
        let (guards, sealed) =
            SentGuards::extract_from(content.instructions.iter().copied().zip(digests));
        let mut transfers: Vec<_> = (transfers.into_iter().zip(callers).zip(sealed).enumerate())
            .map(|(index, ((transfer, caller), (instruction, digests)))| SentTransfer {
                transfer,
                index,
                instruction,
                digests,
                caller,
            })
            .collect();
        let marker = add_marker(endpoint, &transfers, &mut content);
        let (weight, submit_message, await_message) =
            sign_requests(endpoint, &credentials, id, expires_at_ms, recipients, content);
        transfers.sort_by_key(|transfer| transfer.instruction.id);
        Ok(Self {
            id,
            weight,
            reserved_bytes,
            submit_message,
            await_message,
            is_partly_executed: false,
            credentials,
            created_at: Instant::now(),
            recipients,
            expires_at_ms,
            next_deadline: Instant::now(),
            unanswered_count: transfers.len(),
            transfers,
            guards,
            marker,
        })
    }

    /// Takes the callers and the reserved bytes of the unanswered transfers that the ledger would
    /// skip: all of them if the signing key is replaced. Another reader's key counts only once the
    /// bundle is partly executed, because the bundle may precede the change.
    pub fn take_stale_transfers(&mut self, endpoint: &Endpoint) -> Vec<SentTransfer> {
        let (configuration, is_replaced) =
            (endpoint.get_configuration(), endpoint.is_replaced(&self.credentials));
        let Self { is_partly_executed, recipients, expires_at_ms, .. } = *self;
        // The change that made the ledger skip them may have been undone, and the marker's entry
        // keeps gateways from queuing this bundle again.
        let is_spent = is_partly_executed
            && configuration.height > recipients.configuration_height
            && self.marker.as_ref().is_some_and(|marker| marker.is_certified());
        self.take_transfers(|instruction| {
            is_replaced
                || is_spent
                || is_partly_executed
                    && configuration.has_stale_keys(recipients, expires_at_ms, instruction)
        })
    }

    /// Takes the callers and the reserved bytes of the unanswered transfers that are selected.
    pub fn take_transfers(
        &mut self,
        is_selected: impl Fn(&Instruction) -> bool,
    ) -> Vec<SentTransfer> {
        let selected = (self.transfers.iter_mut())
            .filter(|sent| sent.caller.is_waiting() && is_selected(&sent.instruction));
        let take_transfer = |sent: &mut SentTransfer| {
            self.unanswered_count -= 1;
            self.reserved_bytes -= get_reserved_bytes(sent.transfer.payload.len());
            let transfer =
                Transfer { expires_at_ms: Some(self.expires_at_ms), ..sent.transfer.clone() };
            SentTransfer { transfer, caller: sent.caller.take_caller(), ..*sent }
        };
        selected.map(take_transfer).collect()
    }

    /// Replaces the bundle with one of only its unanswered transfers, in the same order. Returns
    /// false, and changes nothing, if none is answered.
    pub fn sign_unanswered(&mut self, endpoint: &Endpoint) -> bool {
        let Ok((_, ClientRequest::Submit { bundle, payloads })) =
            wire::decode_message::<(BundleId, _)>(&self.submit_message)
        else {
            unreachable!("sign_requests encodes submit_message")
        };
        let mut waiting_by_index =
            Vec::from_iter(self.transfers.iter().map(|x| (x.index, x.caller.is_waiting())));
        waiting_by_index.sort_unstable();
        let waiting_by_group = (self.marker.iter().map(|_| false))
            .chain(waiting_by_index.into_iter().map(|(_, is_waiting)| is_waiting));
        self.transfers.retain(|transfer| transfer.caller.is_waiting());
        let mut content = BundleContent::default();
        let is_retained =
            bundle.iter_groups().zip(waiting_by_group).flat_map(|(group, is_waiting)| {
                let guards = &self.guards;
                group
                    .iter()
                    .map(move |item| is_waiting && (!item.is_guard() || guards.is_pending(item)))
            });
        for (index, (range, is_retained)) in
            bundle.iter_payload_ranges().zip(is_retained).enumerate()
        {
            let instruction = bundle.instructions[index];
            if is_retained {
                content.instructions.push(instruction);
                content.envelope_lengths.extend(bundle.envelope_lengths.get(index));
                content.payloads.extend_from_slice(&payloads[range]);
            }
        }
        if content.instructions.len() + self.marker.iter().len() == bundle.instructions.len() {
            return false;
        }
        // The old marker may have an entry, or may still get one.
        self.marker = add_marker(endpoint, &self.transfers, &mut content);
        (self.weight, self.submit_message, self.await_message) = sign_requests(
            endpoint,
            &self.credentials,
            self.id,
            self.expires_at_ms,
            self.recipients,
            content,
        );
        true
    }

    /// Answers every transfer with the id of `entry`, or adds it to `comparisons`. The debtor of
    /// `entry` must be the client's member.
    pub fn answer_transfers(&mut self, entry: &CertifiedEntry, comparisons: &mut Vec<Comparison>) {
        if let Some(marker) =
            self.marker.as_ref().filter(|x| x.id == entry.get_entry().instruction.id)
        {
            return marker.record_entry(entry);
        }
        for blocked_index in self.guards.handle_entry(&entry.get_entry().instruction) {
            let is_blocked =
                |x: &&mut SentTransfer| x.index == blocked_index && x.caller.is_waiting();
            for transfer in self.transfers.iter_mut().filter(is_blocked) {
                self.unanswered_count -= 1;
                transfer.caller.send_result(TransferResult::Conflict(entry.clone()));
            }
        }
        let id = entry.get_entry().instruction.id;
        let start = self.transfers.partition_point(|transfer| transfer.instruction.id < id);
        let same_id = self.transfers[start..].iter_mut().take_while(|x| x.instruction.id == id);
        for transfer in same_id.filter(|transfer| transfer.caller.is_waiting()) {
            self.unanswered_count -= 1;
            comparisons.extend(transfer.answer_caller(entry.clone()));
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

/// Puts a new marker at the start of `content`, if any of its `transfers` is marked.
fn add_marker(
    endpoint: &Endpoint,
    transfers: &[SentTransfer],
    content: &mut BundleContent,
) -> Option<Arc<Marker>> {
    let mut versions_by_id = HashMap::<_, Vec<_>>::new();
    // A later copy in the same bundle never executes, so the marker must not speak for it. Any
    // other version of the id may execute, because a guard can make the ledger skip earlier ones.
    let mut may_execute = |index: usize| {
        let SentTransfer { instruction, transfer, .. } = &transfers[index];
        let version = (instruction, &transfer.guards);
        let earlier_versions = versions_by_id.entry(instruction.id).or_default();
        let is_copy = earlier_versions.contains(&version);
        earlier_versions.push(version);
        !is_copy
    };
    transfers.iter().find_map(|sent| sent.caller.get_markers())?;
    let marker = Marker::generate();
    for index in (0..transfers.len()).filter(|&index| may_execute(index)) {
        let SentTransfer { caller, instruction, .. } = &transfers[index];
        caller.get_markers().inspect(|x| x.add_marker(&marker, instruction.payload_hash));
    }
    content
        .instructions
        .insert(0, marker.to_instruction(endpoint.network.genesis.currencies[0].code));
    content.envelope_lengths.resize(content.instructions.len() - 1, 0);
    content.envelope_lengths.insert(0, 0);
    Some(marker)
}

/// Signs a bundle, and returns its weight, its encoded `Submit` and its `Await`.
fn sign_requests(
    Endpoint { network, member, .. }: &Endpoint,
    Credentials { key, .. }: &Credentials,
    id: BundleId,
    expires_at_ms: u64,
    recipients: Recipients,
    BundleContent { instructions, envelope_lengths, payloads }: BundleContent,
) -> (u32, Arc<Bytes>, Arc<Bytes>) {
    let bundle = Bundle::sign_encrypted(
        network,
        *member,
        key,
        (0, expires_at_ms),
        instructions,
        (envelope_lengths, Some(recipients)),
        &payloads,
    );
    let (weight, standby_request) =
        (bundle.get_weight(), ClientRequest::build_await(&network.id, &bundle));
    let encode_request = |request| Arc::new(wire::encode_message(&(id, request)).into());
    (
        weight,
        encode_request(ClientRequest::Submit { bundle, payloads: payloads.into() }),
        encode_request(standby_request),
    )
}
