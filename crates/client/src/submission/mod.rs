//! The path of a transfer through the client.
//!
//! The [`Submitter`] reserves memory for a transfer and queues it. The `bundler` task groups
//! queued transfers, at the times that its `pacer` sets, and signs them on the blocking pool. The `driver` task feeds the bundles to
//! the [`Router`](crate::routing::Router), carries out its actions through one `link` task for each
//! gateway, and delivers the results that the links have verified. Its congestion `window` sets the
//! `admission` limit, so excess load waits or is refused before any work is spent on it.

mod admission;
mod bundler;
mod driver;
mod history;
mod link;
mod pacer;
mod pending_bundle;
mod window;

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering},
};

use pelham_types::{Height, MAX_PAYLOAD_BYTES};
use tokio::sync::{Notify, Semaphore, SemaphorePermit, mpsc, oneshot, watch};

use self::{admission::AdmissionLimit, pacer::Seal};
use crate::{ResultHandler, Statistics, SubmitError, Transfer, TransferResult, endpoint::Endpoint};

/// The memory that a transfer is charged beyond its payload.
const TRANSFER_OVERHEAD_BYTES: usize = 256;
/// The most signed bundles that wait for the driver.
const BUNDLE_QUEUE_LENGTH: usize = 256;

/// The destination of a transfer's result.
pub(crate) enum Responder {
    Future(oneshot::Sender<TransferResult>),
    Handler(u64, Arc<dyn ResultHandler>),
}

/// The entry point of the submission tasks, which end after it is dropped.
pub(crate) struct Submitter {
    shared: Arc<SharedState>,
    /// Bounded by `SharedState::free_bytes`.
    transfers: mpsc::UnboundedSender<(Transfer, Responder)>,
}

struct SharedState {
    /// The unused part of the [`AdmissionLimit`].
    free_bytes: Arc<Semaphore>,
    /// The greatest height of a delivered result.
    result_height: AtomicU64,
    /// Starts the driver before the first bundle.
    start_signal: Notify,
    statistics: watch::Sender<Statistics>,
    /// The latest seal that a first carrier has reported, for the `pacer`.
    last_seal: watch::Sender<Option<Seal>>,
}

impl Responder {
    fn respond(self, result: TransferResult) {
        match self {
            // The caller may have dropped the future.
            Self::Future(sender) => drop(sender.send(result)),
            Self::Handler(tag, handler) => handler.handle_result(tag, result),
        }
    }
}

impl Submitter {
    pub fn start(endpoint: &Arc<Endpoint>) -> Self {
        let admission = AdmissionLimit::new(endpoint.options.max_pending_bytes);
        let shared = Arc::new(SharedState {
            free_bytes: admission.get_semaphore(),
            result_height: AtomicU64::new(0),
            start_signal: Notify::new(),
            statistics: watch::Sender::default(),
            last_seal: watch::Sender::default(),
        });
        let (transfers, transfer_receiver) = mpsc::unbounded_channel();
        let (bundles, bundle_receiver) = mpsc::channel(BUNDLE_QUEUE_LENGTH);
        tokio::spawn(bundler::run_bundler(
            endpoint.clone(),
            shared.clone(),
            transfer_receiver,
            bundles,
        ));
        tokio::spawn(driver::run_driver(
            endpoint.clone(),
            shared.clone(),
            admission,
            bundle_receiver,
        ));
        Self { shared, transfers }
    }

    pub async fn submit(
        &self,
        transfer: Transfer,
        responder: Responder,
    ) -> Result<(), SubmitError> {
        let permit = self.shared.free_bytes.acquire_many(check_transfer(&transfer)?).await;
        self.queue_transfer(permit.map_err(|_| SubmitError::Stopped)?, transfer, responder)
    }

    pub fn try_submit(&self, transfer: Transfer, responder: Responder) -> Result<(), SubmitError> {
        let permit = self.shared.free_bytes.try_acquire_many(check_transfer(&transfer)?);
        self.queue_transfer(permit.map_err(|_| SubmitError::Overloaded)?, transfer, responder)
    }

    pub async fn wait_until_connected(&self) {
        self.shared.start_signal.notify_one();
        let mut statistics = self.shared.statistics.subscribe();
        let result = statistics.wait_for(|statistics| statistics.usable_gateway_count > 0).await;
        drop(result.expect("the submitter holds the sender"));
    }

    pub fn get_statistics(&self) -> Statistics {
        *self.shared.statistics.borrow()
    }

    pub fn get_result_height(&self) -> Height {
        self.shared.result_height.load(Ordering::Acquire)
    }

    fn queue_transfer(
        &self,
        permit: SemaphorePermit<'_>,
        transfer: Transfer,
        responder: Responder,
    ) -> Result<(), SubmitError> {
        self.transfers.send((transfer, responder)).map_err(|_| SubmitError::Stopped)?;
        // The driver returns the permits when the transfer's bundle is finished.
        permit.forget();
        Ok(())
    }
}

/// Refuses a transfer that would invalidate its bundle, and returns the bytes to reserve for it.
fn check_transfer(transfer: &Transfer) -> Result<u32, SubmitError> {
    if transfer.payload.len() > MAX_PAYLOAD_BYTES {
        return Err(SubmitError::PayloadTooLarge(transfer.payload.len()));
    }
    if !transfer.currency.is_well_formed() {
        return Err(SubmitError::MalformedCurrency);
    }
    Ok(get_reserved_bytes(transfer.payload.len()) as u32)
}

const fn get_reserved_bytes(payload_length: usize) -> usize {
    payload_length + TRANSFER_OVERHEAD_BYTES
}
