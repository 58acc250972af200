//! The path of a transfer through the client.
//!
//! The [`Submitter`] reserves memory for a transfer and queues it. The `bundler` task groups
//! queued transfers, at the interval that the router sets, and encrypts and signs them on the
//! blocking pool with an expiry from the `ledger_clock`. The `driver` task feeds the bundles to the
//! [`Router`](crate::routing::Router), carries out its actions through one `link` task for each
//! gateway, and delivers the results that the links have verified. Beyond the router's window,
//! the `intake` makes new transfers wait or refuses them, before any work is spent on them.
//! Every step handles an `item`, so that none separates the legs of a link.
//!
//! Three classes of requests never wait behind each other. Those with *priority*, which answer or stop
//! payments, have their own window and bundles. Retries leave the window for the queue of `repeats`
//! once a gateway reports that their ids are used, and wait in `pending_ids` while their originals have no
//! result. All others are payments.

mod bundler;
mod comparison;
mod driver;
mod intake;
mod item;
mod key_refresh;
mod ledger_clock;
mod link;
mod migration;
mod pending_bundle;
mod pending_ids;
mod repeats;
mod stale_keys;

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use futures_util::{FutureExt, future::select};
use pelham_flow::AdmissionWindow;
use pelham_types::{Height, MAX_PAYLOAD_BYTES, ProposedAction};
use tokio::{
    runtime::Handle,
    sync::{Notify, Semaphore, SemaphorePermit, mpsc, oneshot, watch},
    time::{Instant, sleep, timeout_at},
};

pub(crate) use self::key_refresh::get_key_lease;
use self::{
    comparison::{Comparator, Comparison},
    intake::{Intake, WindowSlot},
    item::{Item, get_sent_link},
    ledger_clock::{LedgerClock, SubmissionClock},
    migration::MigrationCheck,
    pending_ids::{IdGuard, PendingIds},
    stale_keys::StaleKeyHandler,
};
pub use self::{intake::Overload, key_refresh::get_key_retirement_time};
use crate::{
    CertifiedEntry, PendingTransfer, ReadError, ResultHandler, Statistics, SubmitError, Transfer,
    TransferResult, endpoint::Endpoint, read::Reader,
};

/// The memory that a transfer is charged beyond its payload.
const TRANSFER_OVERHEAD_BYTES: usize = 256;
/// The most signed bundles that wait for the driver.
const BUNDLE_QUEUE_LENGTH: usize = 256;
/// The wait for receipts after the key's revocation. All other results are then `Unknown`.
const REVOCATION_DELAY: Duration = Duration::from_secs(1);
/// A longer `receipt_timeout` could overflow an `Instant`.
const MAX_RECEIPT_TIMEOUT: Duration = Duration::from_secs(u32::MAX as u64);

/// The destination of a transfer's result.
pub(crate) enum Responder {
    Future(oneshot::Sender<TransferResult>),
    Handler(u64, Arc<dyn ResultHandler>),
}

/// A caller that waits for a transfer's result. Dropping it delivers `fallback`, or `Unknown`.
struct Caller {
    responder: Option<Responder>,
    /// The time at which the client admitted the transfer, from which its timeout counts.
    admitted_at: Instant,
    /// The time at which `receipt_timeout` ends.
    deadline: Instant,
    fallback: Option<Box<TransferResult>>,
    /// Released with the result.
    slot: Option<WindowSlot>,
    id_guard: Option<IdGuard>,
    /// Whether it has called a function that waits for room, and so slows down with the client.
    has_backpressure: bool,
    /// Whether its transfer was taken out of an earlier bundle.
    is_requeued: bool,
}

/// The entry point of the submission tasks, which end after it is dropped.
pub(crate) struct Submitter {
    shared: Arc<SharedState>,
    /// Bounded by `SharedState::free_bytes`.
    transfers: mpsc::UnboundedSender<Item>,
    pending_ids: Arc<PendingIds>,
    receipt_timeout: Duration,
    comparator: Arc<Comparator>,
    migration_check: Arc<MigrationCheck>,
    submission_clock: Arc<SubmissionClock>,
    /// [`Self::try_submit`] may be called from any thread.
    runtime: Handle,
}

struct SharedState {
    /// The unused part of `max_pending_bytes`.
    free_bytes: Semaphore,
    /// The initial `free_bytes`.
    max_bytes: usize,
    intake: Arc<Intake>,
    priority_intake: Arc<Intake>,
    /// The greatest height of a delivered result.
    result_height: AtomicU64,
    /// Starts the driver before the first bundle.
    start_signal: Notify,
    statistics: watch::Sender<Statistics>,
    /// The least time between two bundles that are not full.
    bundle_interval_ms: AtomicU64,
    ledger_clock: watch::Sender<LedgerClock>,
    /// Whether the time and the keys are known well enough to sign bundles.
    is_ready: watch::Sender<bool>,
}

impl SharedState {
    fn select_intake<C>(&self, item: &Item<C>) -> &Arc<Intake> {
        if item.has_priority() { &self.priority_intake } else { &self.intake }
    }

    async fn wait_until_ready(&self) {
        drop(self.is_ready.subscribe().wait_for(|is_ready| *is_ready).await);
    }
}

impl Caller {
    fn new(responder: Responder, deadline: Instant) -> Self {
        let admitted_at = Instant::now();
        let (responder, fallback, slot) = (Some(responder), None, None);
        Self {
            responder,
            admitted_at,
            deadline,
            fallback,
            slot,
            id_guard: None,
            has_backpressure: false,
            is_requeued: false,
        }
    }

    fn leave_window(&mut self) {
        (self.slot, self.id_guard) = (None, None);
    }

    /// Delivers `result`, unless the caller already has one.
    fn send_result(&mut self, result: TransferResult) {
        self.leave_window();
        let result = result.separate_open();
        match self.responder.take() {
            // The caller may have dropped the future.
            Some(Responder::Future(sender)) => drop(sender.send(result)),
            Some(Responder::Handler(tag, handler)) => handler.handle_result(tag, result),
            None => {}
        }
    }

    /// Moves the duty to answer into the returned caller.
    fn take_caller(&mut self) -> Self {
        let (responder, slot) = (self.responder.take(), self.slot.take());
        Self {
            responder,
            admitted_at: self.admitted_at,
            deadline: self.deadline,
            fallback: None,
            slot,
            id_guard: self.id_guard.take(),
            has_backpressure: self.has_backpressure,
            is_requeued: true,
        }
    }

    fn is_waiting(&self) -> bool {
        self.responder.is_some()
    }
}

impl Drop for Caller {
    fn drop(&mut self) {
        let result = self.fallback.take().map_or(TransferResult::Unknown, |result| *result);
        self.send_result(result);
    }
}

impl Submitter {
    pub fn start(endpoint: &Arc<Endpoint>, reader: &Arc<Reader>) -> Self {
        let max_bytes = (endpoint.options.max_pending_bytes)
            .clamp(MAX_PAYLOAD_BYTES + TRANSFER_OVERHEAD_BYTES, Semaphore::MAX_PERMITS);
        let shared = Arc::new(SharedState {
            free_bytes: Semaphore::new(max_bytes),
            max_bytes,
            intake: Arc::default(),
            priority_intake: Arc::default(),
            result_height: AtomicU64::new(0),
            start_signal: Notify::new(),
            statistics: watch::Sender::default(),
            bundle_interval_ms: AtomicU64::new(0),
            is_ready: watch::Sender::default(),
            ledger_clock: watch::Sender::new(LedgerClock::new(
                endpoint.network.bounds.get_weak_quorum(),
            )),
        });
        let window = AdmissionWindow::new(endpoint.network.genesis.timing);
        for intake in [&shared.intake, &shared.priority_intake] {
            intake.set_limits(window.get_size(0), window.get_queue_size(), 0);
        }
        let (transfers, transfer_receiver) = mpsc::unbounded_channel();
        let (bundles, bundle_receiver) = mpsc::channel(BUNDLE_QUEUE_LENGTH);
        let comparator = Arc::new(Comparator::new(Arc::clone(endpoint), Arc::clone(reader)));
        let migration_check = MigrationCheck::new(Arc::clone(endpoint), Arc::clone(reader)).into();
        let submission_clock =
            Arc::new(SubmissionClock::new(Arc::clone(reader), shared.ledger_clock.clone()));
        let bundler = bundler::run_bundler(
            endpoint.clone(),
            Arc::clone(reader),
            shared.clone(),
            Arc::clone(&submission_clock),
            transfer_receiver,
            bundles,
        );
        let key_refresh = key_refresh::run_key_refresh(Arc::clone(reader), shared.clone());
        tokio::spawn(select(Box::pin(bundler), Box::pin(key_refresh)).map(drop));
        let driver = driver::run_driver(
            endpoint.clone(),
            shared.clone(),
            StaleKeyHandler {
                endpoint: endpoint.clone(),
                reader: reader.clone(),
                comparator: Arc::clone(&comparator),
                transfers: transfers.downgrade(),
            },
            bundle_receiver,
        );
        let watched = endpoint.clone();
        let revocation =
            async move { watched.wait_until_revoked().then(|()| sleep(REVOCATION_DELAY)).await };
        tokio::spawn(select(Box::pin(driver), Box::pin(revocation)).map(drop));
        let receipt_timeout = endpoint.options.receipt_timeout.min(MAX_RECEIPT_TIMEOUT);
        Self {
            shared,
            transfers,
            pending_ids: Arc::default(),
            receipt_timeout,
            comparator,
            migration_check,
            submission_clock,
            runtime: Handle::current(),
        }
    }

    pub async fn submit(
        &self,
        transfer: Transfer,
        responder: Responder,
    ) -> Result<(), SubmitError> {
        check_transfer(&transfer)?;
        self.submit_item(Item::Transfer((transfer, responder))).await
    }

    /// `legs` are those of one [`LinkedTransfers`](crate::LinkedTransfers).
    pub async fn submit_link(
        &self,
        legs: Vec<Transfer>,
    ) -> Result<Vec<PendingTransfer>, SubmitError> {
        let add_responder = |leg| {
            let (sender, receiver) = oneshot::channel();
            ((leg, Responder::Future(sender)), PendingTransfer(receiver))
        };
        let (legs, results) = legs.into_iter().map(add_responder).unzip();
        let item = Item::Legs(legs);
        if item.get_reserved_bytes() > self.shared.max_bytes {
            return Err(SubmitError::LinkTooLarge(item.get_reserved_bytes()));
        }
        self.submit_item(item).await.map(|()| results)
    }

    async fn submit_item(&self, item: Item<Responder>) -> Result<(), SubmitError> {
        let deadline = Instant::now() + self.receipt_timeout;
        // If the marker cannot be read in time, `queue_item` gives `Unknown`.
        if self.needs_migration(&item) {
            let check = self.migration_check.check_marker(self.get_result_height());
            timeout_at(deadline, Box::pin(check)).await.unwrap_or(Ok(()))?;
        }
        let (transfer_count, reserved_bytes) =
            (item.len() as u64, item.get_reserved_bytes() as u32);
        let intake = self.shared.select_intake(&item);
        let reserve_room = async {
            let slot = intake.reserve_slot(transfer_count).await;
            Some((slot, self.shared.free_bytes.acquire_many(reserved_bytes).await.ok()?))
        };
        let room = timeout_at(deadline, reserve_room).await.ok().flatten();
        self.queue_item(room, item, deadline, true)
    }

    pub fn try_submit(&self, transfer: Transfer, responder: Responder) -> Result<(), SubmitError> {
        check_transfer(&transfer)?;
        let item = Item::Transfer((transfer, responder));
        let permit = self.shared.free_bytes.try_acquire_many(item.get_reserved_bytes() as u32).ok();
        let room = self.shared.select_intake(&item).try_reserve_slot().zip(permit);
        self.queue_item(room, item, Instant::now() + self.receipt_timeout, false)
    }

    pub fn check_capacity(&self) -> Result<(), Overload> {
        // A waiting caller holds the free bytes that do not suffice for it.
        match self.shared.free_bytes.available_permits() {
            0 => Err(self.shared.intake.get_overload()),
            _ => self.shared.intake.check_capacity(),
        }
    }

    pub async fn wait_until_connected(&self) {
        self.shared.start_signal.notify_one();
        let mut statistics = self.shared.statistics.subscribe();
        let result = statistics.wait_for(|statistics| statistics.usable_gateway_count > 0).await;
        drop(result.expect("the submitter holds the sender"));
        self.shared.wait_until_ready().await;
    }

    pub fn get_time_ms(&self) -> u64 {
        self.shared.ledger_clock.borrow().get_time_ms()
    }

    /// See [`SubmissionClock::read_time_ms`].
    pub async fn read_submission_time_ms(&self, action: &ProposedAction) -> u64 {
        self.submission_clock.read_time_ms(action).await
    }

    pub fn get_earliest_time_ms(&self) -> u64 {
        self.shared.ledger_clock.borrow().get_earliest_time_ms()
    }

    pub fn find_header_time_ms(&self) -> Option<u64> {
        self.shared.ledger_clock.borrow().find_header_time_ms()
    }

    /// Returns [`SubmissionTimes::network_ms`](ledger_clock::SubmissionTimes::network_ms), and renews its reading.
    pub fn find_network_time_ms(&self) -> Option<u64> {
        self.submission_clock.renew_reading();
        self.shared.ledger_clock.borrow().get_submission_times().network_ms
    }

    /// See [`SubmissionClock::read_quorum_time_ms`].
    pub async fn read_quorum_time_ms(&self) -> Result<u64, ReadError> {
        self.submission_clock.read_quorum_time_ms().await
    }

    /// Returns the result of `transfer` from the `entry` under its id.
    pub async fn compare_entry(&self, transfer: Transfer, entry: CertifiedEntry) -> TransferResult {
        let (sender, receiver) = oneshot::channel();
        let caller = Caller::new(Responder::Future(sender), Instant::now() + self.receipt_timeout);
        self.comparator.answer_callers(vec![Comparison { transfer, entry, caller }]).await;
        PendingTransfer(receiver).await
    }

    pub fn get_statistics(&self) -> Statistics {
        *self.shared.statistics.borrow()
    }

    pub fn get_result_height(&self) -> Height {
        self.shared.result_height.load(Ordering::Acquire)
    }

    fn needs_migration<C>(&self, item: &Item<C>) -> bool {
        item.iter_transfers().any(|transfer| self.migration_check.is_required(transfer))
    }

    fn queue_item(
        &self,
        room: Option<(WindowSlot, SemaphorePermit<'_>)>,
        item: Item<Responder>,
        deadline: Instant,
        has_backpressure: bool,
    ) -> Result<(), SubmitError> {
        let (slot, permit) = room.ok_or(SubmitError::Overloaded)?;
        let mut item = item.map_callers(|responder| Caller::new(responder, deadline));
        item.iter_mut().for_each(|(_, caller)| caller.has_backpressure = has_backpressure);
        item[0].1.slot = Some(slot);
        if self.needs_migration(&item) {
            self.queue_after_migration_check(item);
        } else if let Err(mut error) = self.pending_ids.queue_item(item, &self.transfers) {
            // The error is the callers' only result.
            error.0.iter_mut().for_each(|(_, caller)| caller.responder = None);
            return Err(SubmitError::Stopped);
        }
        // The driver returns the permits when the item's bundle is finished.
        permit.forget();
        Ok(())
    }

    /// Queues `item`, whose bytes are reserved, if the member has migrated. Otherwise its callers
    /// get `Unknown`.
    fn queue_after_migration_check(&self, item: Item) {
        let (shared, transfers) = (Arc::clone(&self.shared), self.transfers.clone());
        let (check, height) = (Arc::clone(&self.migration_check), self.get_result_height());
        self.runtime.spawn(async move {
            match timeout_at(item.get_deadline(), check.check_marker(height)).await {
                Ok(Ok(())) => drop(transfers.send(item)),
                _ => shared.free_bytes.add_permits(item.get_reserved_bytes()),
            }
        });
    }
}

/// Refuses a transfer that would invalidate its bundle, or fail its link. A leg with `expires_at_ms` 0
/// only closes its id.
fn check_transfer(transfer: &Transfer) -> Result<(), SubmitError> {
    if get_sent_link(transfer).is_some() && transfer.expires_at_ms != Some(0) {
        return Err(SubmitError::SeparateLeg);
    }
    transfer.check_structure()
}

/// Returns whether gateways admit `transfer` beyond the member's rate, in a bundle without payments.
fn has_priority(transfer: &Transfer) -> bool {
    transfer.close_reason.is_some() || (transfer.kind.has_priority() && !transfer.has_content())
}

/// The window bounds the overhead of requests with priority, so that they wait for no payment's memory.
fn get_reserved_bytes(transfer: &Transfer) -> usize {
    transfer.payload.len() + if has_priority(transfer) { 0 } else { TRANSFER_OVERHEAD_BYTES }
}
