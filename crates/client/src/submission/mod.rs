//! The path of a transfer through the client.
//!
//! The [`Submitter`] reserves memory for a transfer and queues it. The `bundler` task groups
//! queued transfers, at the interval that the router sets, and encrypts and signs them on the
//! blocking pool with an expiry from the `ledger_clock`. The `driver` task feeds the bundles to the
//! [`Router`](crate::routing::Router), carries out its actions through one `link` task for each
//! gateway, and delivers the results that the links have verified. Beyond the router's window,
//! the `intake` makes new transfers wait or refuses them, before any work is spent on them.

mod bundler;
mod comparison;
mod driver;
mod intake;
mod key_refresh;
mod ledger_clock;
mod link;
mod link_assembler;
mod migration;
mod pending_bundle;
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
use pelham_types::{Height, MAX_PAYLOAD_BYTES};
use tokio::{
    runtime::Handle,
    sync::{Notify, Semaphore, SemaphorePermit, mpsc, oneshot, watch},
    time::{Instant, sleep, timeout_at},
};

pub(crate) use self::key_refresh::get_key_lease;
pub(crate) use self::ledger_clock::agrees_with_local_clock;
use self::{
    comparison::{Comparator, Comparison},
    intake::{Intake, WindowSlot},
    ledger_clock::{LedgerClock, SubmissionClock},
    migration::MigrationCheck,
    stale_keys::StaleKeyHandler,
};
pub use self::{intake::Overload, key_refresh::get_key_retirement_time};
use crate::{
    CertifiedEntry, PendingTransfer, ResultHandler, Statistics, SubmitError, Transfer,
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
    /// The time at which `receipt_timeout` ends.
    deadline: Instant,
    fallback: Option<Box<TransferResult>>,
    /// Released with the result.
    slot: Option<WindowSlot>,
}

/// The entry point of the submission tasks, which end after it is dropped.
pub(crate) struct Submitter {
    shared: Arc<SharedState>,
    /// Bounded by `SharedState::free_bytes`.
    transfers: mpsc::UnboundedSender<(Transfer, Caller)>,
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
    intake: Arc<Intake>,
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
    async fn wait_until_ready(&self) {
        drop(self.is_ready.subscribe().wait_for(|is_ready| *is_ready).await);
    }
}

impl Caller {
    fn new(responder: Responder, deadline: Instant) -> Self {
        Self { responder: Some(responder), deadline, fallback: None, slot: None }
    }

    /// Delivers `result`, unless the caller already has one.
    fn send_result(&mut self, result: TransferResult) {
        self.slot = None;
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
        Self { responder, deadline: self.deadline, fallback: None, slot }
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
            .clamp(get_reserved_bytes(MAX_PAYLOAD_BYTES), Semaphore::MAX_PERMITS);
        let shared = Arc::new(SharedState {
            free_bytes: Semaphore::new(max_bytes),
            intake: Arc::default(),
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
        shared.intake.set_limits(window.get_size(0), window.get_queue_size(), 0);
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
        let deadline = Instant::now() + self.receipt_timeout;
        let reserved_bytes = check_transfer(&transfer)?;
        // If the marker cannot be read in time, `queue_transfer` gives `Unknown`.
        if self.migration_check.is_required(&transfer) {
            let check = self.migration_check.check_marker(self.get_result_height());
            timeout_at(deadline, Box::pin(check)).await.unwrap_or(Ok(()))?;
        }
        let reserve_room = async {
            let slot = self.shared.intake.reserve_slot().await;
            Some((slot, self.shared.free_bytes.acquire_many(reserved_bytes).await.ok()?))
        };
        let room = timeout_at(deadline, reserve_room).await.ok().flatten();
        self.queue_transfer(room, transfer, responder, deadline)
    }

    pub fn try_submit(&self, transfer: Transfer, responder: Responder) -> Result<(), SubmitError> {
        let permit = self.shared.free_bytes.try_acquire_many(check_transfer(&transfer)?).ok();
        let room = self.shared.intake.try_reserve_slot().zip(permit);
        self.queue_transfer(room, transfer, responder, Instant::now() + self.receipt_timeout)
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
    pub async fn read_submission_time_ms(&self, expires_at_ms: u64) -> u64 {
        self.submission_clock.read_time_ms(expires_at_ms).await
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

    fn queue_transfer(
        &self,
        room: Option<(WindowSlot, SemaphorePermit<'_>)>,
        transfer: Transfer,
        responder: Responder,
        deadline: Instant,
    ) -> Result<(), SubmitError> {
        let (slot, permit) = room.ok_or(SubmitError::Overloaded)?;
        let mut caller = Caller::new(responder, deadline);
        caller.slot = Some(slot);
        if self.migration_check.is_required(&transfer) {
            self.queue_after_migration_check(transfer, caller);
        } else if let Err(mut error) = self.transfers.send((transfer, caller)) {
            // The error is the caller's only result.
            error.0.1.responder = None;
            return Err(SubmitError::Stopped);
        }
        // The driver returns the permits when the transfer's bundle is finished.
        permit.forget();
        Ok(())
    }

    /// Queues `transfer`, whose bytes are reserved, if the member has migrated. Otherwise the caller
    /// gets `Unknown`.
    fn queue_after_migration_check(&self, transfer: Transfer, caller: Caller) {
        let (shared, transfers) = (Arc::clone(&self.shared), self.transfers.clone());
        let (check, height) = (Arc::clone(&self.migration_check), self.get_result_height());
        self.runtime.spawn(async move {
            match timeout_at(caller.deadline, check.check_marker(height)).await {
                Ok(Ok(())) => drop(transfers.send((transfer, caller))),
                _ => shared.free_bytes.add_permits(get_reserved_bytes(transfer.payload.len())),
            }
        });
    }
}

/// Refuses a transfer that would invalidate its bundle, and returns the bytes to reserve for it.
fn check_transfer(transfer: &Transfer) -> Result<u32, SubmitError> {
    transfer.check_structure()?;
    Ok(get_reserved_bytes(transfer.payload.len()) as u32)
}

const fn get_reserved_bytes(payload_length: usize) -> usize {
    payload_length + TRANSFER_OVERHEAD_BYTES
}
