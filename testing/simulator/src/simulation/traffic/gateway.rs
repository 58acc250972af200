//! The real gateway state of one validator process, and the connections to it.

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
};

use parking_lot::Mutex;
use pelham_client::routing::BundleId;
use pelham_execution::Store;
use pelham_gateway::{Admission, BundleSink, GatewayState, Recipient, Waiter};
use pelham_types::{
    AccountId, BatchId, Digest, EncodedBundle, HashedBatch, Height, Network, ValidatorIndex,
    client_protocol::{Refusal, ServerMessage},
};
use pelham_validator::{BundleInbox, Phase, Status};

use crate::machine::Process;

/// The messages that a gateway has queued for a connection. The bank holds the only strong reference.
pub(super) type Outbox = Mutex<VecDeque<(BundleId, ServerMessage)>>;

#[derive(Clone)]
pub(super) struct Requester {
    pub member: AccountId,
    pub request_id: BundleId,
    pub outbox: std::sync::Weak<Outbox>,
}

struct QueueSink {
    queue: Arc<Mutex<BundleInbox>>,
    is_ready: AtomicBool,
    tick_ms: AtomicU64,
}

pub(super) struct Gateway {
    pub incarnation: u64,
    pub state: GatewayState<Requester>,
    /// The batches that have got q READYs since the last step.
    pub proposable_batches: Vec<BatchId>,
    stored_batches: Arc<Mutex<Vec<HashedBatch>>>,
    store: Arc<Store>,
    sink: Arc<QueueSink>,
    answered_height: Height,
    /// The time of the last check of the standbys.
    checked_at_ms: u64,
}

impl Recipient for Requester {
    fn get_member(&self) -> AccountId {
        self.member
    }

    fn send_message(&self, message: &ServerMessage) {
        if let Some(outbox) = self.outbox.upgrade() {
            outbox.lock().push_back((self.request_id, message.clone()));
        }
    }

    fn has_same_connection(&self, other: &Self) -> bool {
        self.member == other.member && self.outbox.ptr_eq(&other.outbox)
    }

    fn is_connected(&self) -> bool {
        self.outbox.strong_count() > 0
    }
}

impl BundleSink for QueueSink {
    fn check_capacity(&self, debtor: AccountId, relative_usage: u64) -> Result<(), Refusal> {
        refuse_unless(self.queue.lock().has_capacity(debtor, relative_usage))
    }

    fn submit_bundle(
        &self,
        bundle: Arc<EncodedBundle>,
        height: Height,
        relative_usage: u64,
    ) -> Result<(), Refusal> {
        refuse_unless(self.queue.lock().submit_bundle(bundle, height, relative_usage))
    }

    fn withdraw_bundle(&self, digest: &Digest) {
        self.queue.lock().withdraw_bundle(digest);
    }

    fn get_tick_ms(&self) -> u64 {
        self.tick_ms.load(Ordering::Relaxed)
    }

    fn is_ready(&self) -> bool {
        self.is_ready.load(Ordering::Relaxed)
    }
}

/// The router pauses for at least a round, which is what the runtime asks for.
fn refuse_unless(has_capacity: bool) -> Result<(), Refusal> {
    has_capacity.then_some(()).ok_or(Refusal::Overloaded { retry_after_ms: 0 })
}

impl Gateway {
    pub fn new(
        network: &Network,
        index: ValidatorIndex,
        incarnation: u64,
        process: &Process,
    ) -> Self {
        let (store, stored_batches) = (process.store.clone(), Arc::new(Mutex::new(Vec::new())));
        let listener_batches = stored_batches.clone();
        store.pending.set_batch_listener(Box::new(
            move |HashedBatch { batch, id, bundle_digests }| {
                let (batch, bundle_digests) = (batch.clone(), bundle_digests.clone());
                listener_batches.lock().push(HashedBatch { batch, id: *id, bundle_digests });
            },
        ));
        let sink = Arc::new(QueueSink {
            queue: process.bundles.clone(),
            is_ready: false.into(),
            tick_ms: 0.into(),
        });
        Self {
            incarnation,
            state: GatewayState::new(network, index, store.clone(), sink.clone()),
            proposable_batches: Vec::new(),
            stored_batches,
            checked_at_ms: 0,
            answered_height: store.get_certified_height(),
            store,
            sink,
        }
    }

    /// Passes the validator's progress to the gateway. Returns the batches that it has stored.
    pub fn follow_validator(&mut self, now_ms: u64, status: &Status) -> Vec<HashedBatch> {
        self.sink.tick_ms.store(status.tick_ms, Ordering::Relaxed);
        self.sink.is_ready.store(status.phase == Phase::Ready, Ordering::Relaxed);
        let batches = std::mem::take(&mut *self.stored_batches.lock());
        batches.iter().for_each(|batch| self.state.record_stored_batch(now_ms, batch));
        let has_progress =
            self.state.record_proposable_batches(&std::mem::take(&mut self.proposable_batches))
                || self.answered_height < self.store.get_certified_height();
        while self.answered_height < self.store.get_certified_height() {
            self.answered_height += 1;
            let block = self.store.get_cached_block(self.answered_height);
            if block.is_none_or(|block| self.state.record_block(&block))
                && let Ok(report) = self.state.answer_block(now_ms, self.answered_height)
            {
                for waiter in report.repeats {
                    self.answer_from_index(&waiter).ok();
                }
            }
        }
        let interval_ms = self.state.get_check_interval_ms();
        if has_progress || interval_ms.is_none_or(|x| now_ms >= self.checked_at_ms + x) {
            self.checked_at_ms = now_ms;
            for (digest, waiter) in self.state.poll_overdue(now_ms) {
                let result = self.state.resolve_overdue(now_ms, digest, &waiter);
                self.finish_request(&waiter.recipient, result);
            }
        }
        batches
    }

    /// Handles a `Submit`. `build_bundle` stands for its verification. Returns whether it was queued.
    pub fn submit_bundle(
        &self,
        now_ms: u64,
        requester: &Requester,
        template: &EncodedBundle,
        build_bundle: impl FnOnce() -> Arc<EncodedBundle>,
    ) -> bool {
        let result = (self.state.check_submission(now_ms, requester.member, &template.bundle))
            .and_then(|()| {
                let encoded = build_bundle();
                let bundle = (encoded.bundle.clone(), encoded.digest);
                self.state.admit_bundle(now_ms, requester, bundle, |_| Ok(encoded))
            });
        let is_queued = matches!(result, Ok(Admission::Queued(_)));
        self.finish_request(requester, result);
        is_queued
    }

    pub fn await_bundle(&self, now_ms: u64, requester: &Requester, encoded: &EncodedBundle) {
        let ids = encoded.bundle.instructions.iter().map(|instruction| instruction.id).collect();
        let result = self.state.await_bundle(now_ms, requester, encoded.digest, ids, false);
        self.finish_request(requester, result.map(|()| Admission::Waiting));
    }

    fn finish_request(&self, requester: &Requester, result: Result<Admission<Requester>, Refusal>) {
        let result = result.and_then(|admission| match admission {
            Admission::Executed(waiter, _) => self.answer_from_index(&waiter),
            Admission::Queued(_) | Admission::Waiting => Ok(()),
        });
        if let Err(refusal) = result {
            requester.send_message(&ServerMessage::Refused(refusal));
        }
    }

    /// No two bundles of a simulated bank share an id, so none is partly executed.
    fn answer_from_index(&self, waiter: &Waiter<Requester>) -> Result<(), Refusal> {
        let mut found = self.state.find_entries(waiter.recipient.member, &waiter.ids)?;
        while let Some(entries) = self.state.prove_next_block(&mut found)?.map(Box::new) {
            waiter.recipient.send_message(&ServerMessage::Outcomes(entries));
        }
        found.archived_ids.is_empty().then_some(()).ok_or(Refusal::ArchiveUnavailable)
    }
}
