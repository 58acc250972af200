//! A validator's service to members: it admits bundles, pushes their outcomes and answers reads.
//!
//! The gateway is trusted for nothing, and it promises nothing about a bundle that it has queued:
//! clients resubmit. `Submit` and `Await` are idempotent, because both are answered from the
//! ledger's ID index whenever the ids already have outcomes.
//!
//! | module | job |
//! | --- | --- |
//! | `session` | one connection: request dispatch, heartbeats and the outgoing queue |
//! | `state` | without I/O: admission, the waiting requests, overdue bundles and receipts |
//! | `submission` | runs `Submit` and `Await` within each member's share of time |
//! | `outcomes` | the tasks that answer certified blocks and repeated ids |
//! | `pushes` | pushes and announces payloads to their creditors |
//! | `reads` | look-ups, headers, balances, entries and payloads |
//! | `read_budget` | each member's share of the CPU time and bandwidth for reads |
//! | `quota` | each member's share of memory |

#![forbid(unsafe_code)]

mod metrics;
mod outcomes;
mod pushes;
mod quota;
mod read_budget;
mod reads;
mod session;
mod state;
mod submission;

use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock},
    time::Duration,
};

use parking_lot::Mutex;
use pelham_execution::{Store, StoreError};
use pelham_flow::config::{RETRY_BUDGET, ReadTiming};
use pelham_flow::{SharedBudget, config::SUBMISSION_BUDGET};
use pelham_storage::StorageError;
use pelham_sync::{SyncService, Throttle};
use pelham_types::{
    AccountId, BatchId, CertifiedConfiguration, Configuration, Digest, EncodedBundle, HeaderProof,
    Height, MemberSet, Network, Round, ValidatorIndex,
    client_protocol::{OBSERVER, Refusal, ServerMessage},
};
use tokio::{
    sync::{Notify, watch},
    task::JoinSet,
    time::Instant,
};

pub use self::{
    metrics::{GatewayMetrics, LatencyHistogram},
    state::{Admission, BlockReport, FoundEntries, GatewayState, Recipient, Waiter},
};
use self::{
    pushes::PayloadPusher, quota::MemberQuota, read_budget::ReadBudgets, session::Requester,
};

/// The queue of bundles for the validator's next batch.
pub trait BundleSink: Send + Sync {
    /// Returns whether [`Self::submit_bundle`] would admit a bundle now. It must be cheap.
    /// The debtor with the least `relative_usage` is served first.
    fn check_capacity(&self, debtor: AccountId, relative_usage: u64) -> Result<(), Refusal>;
    /// Queues a valid bundle, none of whose ids has an entry up to `checked_height`.
    fn submit_bundle(
        &self,
        bundle: Arc<EncodedBundle>,
        checked_height: Height,
        relative_usage: u64,
    ) -> Result<(), Refusal>;
    /// Drops the bundle with `digest` if it is still queued, because another copy has succeeded.
    fn withdraw_bundle(&self, digest: &Digest);
    /// Returns whether the validator has caught up, so that it may answer clients.
    fn is_ready(&self) -> bool;
    /// Returns the validator's current tick, which can exceed the configured one.
    fn get_tick_ms(&self) -> u64;
}

/// Returns the delay of a message to a client, or `None` to drop it. For fault tests.
pub type MessageFilter = Arc<dyn Fn(&ServerMessage) -> Option<Duration> + Send + Sync>;

/// Serves [`client_protocol`](pelham_types::client_protocol).
pub struct Gateway {
    network: Arc<Network>,
    store: Arc<Store>,
    /// `None` in an observer, which has no payloads.
    sync: Option<Arc<SyncService>>,
    sink: Arc<dyn BundleSink>,
    certified_height: watch::Receiver<Height>,
    /// The last signed height whose certificate a read has awaited, and the end of that wait.
    signed_height_wait: Mutex<(Height, Instant)>,
    state: Arc<GatewayState<Requester>>,
    /// Follows [`GatewayState::count_window_signals`].
    window_signals: watch::Receiver<u64>,
    submission_budget: Mutex<SharedBudget>,
    /// Wakes the task that checks the standbys.
    check_signal: Arc<Notify>,
    /// The header for subscribers, from which clients learn the ledger's time.
    subscribed_header: Mutex<Option<HeaderProof>>,
    /// The changed configuration for subscribers, and the time at which it was read.
    subscribed_configuration: Mutex<Option<(CertifiedConfiguration, Instant)>>,
    configuration: watch::Sender<Arc<Configuration>>,
    /// By [`quota::get_quota_id`].
    quotas: Mutex<BTreeMap<AccountId, Arc<MemberQuota>>>,
    read_budgets: ReadBudgets,
    retry_throttle: Arc<Throttle>,
    pusher: Arc<PayloadPusher>,
    _pusher_tasks: JoinSet<()>,
    message_filter: OnceLock<MessageFilter>,
    metrics: Mutex<GatewayMetrics>,
    /// The validator's guarded Unix time, and when that applied.
    validator_time: Mutex<Option<(u64, std::time::Instant)>>,
    /// The origin of the gateway's clock.
    started_at: Instant,
}

impl Gateway {
    /// Installs the store's listeners and starts the task that pushes outcomes.
    ///
    /// # Panics
    /// Outside a tokio runtime.
    pub fn new(
        network: Arc<Network>,
        own_index: ValidatorIndex,
        store: Arc<Store>,
        sync: Arc<SyncService>,
        sink: Arc<dyn BundleSink>,
    ) -> Arc<Self> {
        Self::start(network, own_index, store, Some(sync), sink)
    }

    /// Like [`Self::new`], for an observer. It serves no payloads, and gives each member the budget
    /// of a validator's own.
    pub fn new_for_observer(
        network: Arc<Network>,
        store: Arc<Store>,
        sink: Arc<dyn BundleSink>,
    ) -> Arc<Self> {
        Self::start(network, OBSERVER, store, None, sink)
    }

    fn start(
        network: Arc<Network>,
        own_index: ValidatorIndex,
        store: Arc<Store>,
        sync: Option<Arc<SyncService>>,
        sink: Arc<dyn BundleSink>,
    ) -> Arc<Self> {
        let (height_sender, certified_height) = watch::channel(0);
        let listener_sender = height_sender.clone();
        store.set_certified_listener(Box::new(move |height| _ = listener_sender.send(height)));
        height_sender.send_modify(|height| *height = store.get_certified_height());

        let state = Arc::new(GatewayState::new(&network, own_index, store.clone(), sink.clone()));
        // The state holds the store, so a strong reference would be a cycle.
        let (listener_state, started_at) = (Arc::downgrade(&state), Instant::now());
        let (pusher, mut pusher_tasks) = (Arc::new(PayloadPusher::default()), JoinSet::new());
        let (listener_pusher, timing) = (pusher.clone(), ReadTiming::new(network.genesis.timing));
        pusher_tasks.spawn(pusher.clone().run_pushes());
        if let Some(sync) = sync.clone() {
            pusher_tasks.spawn(pusher.clone().run_announcements(
                store.clone(),
                sync,
                sink.clone(),
                timing,
            ));
        }
        let (signal_sender, window_signals) = watch::channel(0);
        store.pending.set_batch_listener(Box::new(move |batch| {
            if batch.id.name.author == own_index {
                listener_pusher.record_seal();
            }
            if let Some(state) = listener_state.upgrade() {
                state.record_stored_batch(started_at.elapsed().as_millis() as u64, batch);
                let count = state.count_window_signals();
                signal_sender.send_if_modified(|last| std::mem::replace(last, count) != count);
            }
        }));

        let gateway = Arc::new(Self {
            quotas: Mutex::default(),
            submission_budget: Mutex::new(SharedBudget::new(
                network.bounds.byzantine_count,
                SUBMISSION_BUDGET,
            )),
            configuration: watch::Sender::new(store.get_configuration()),
            subscribed_configuration: Mutex::default(),
            read_budgets: ReadBudgets::new(network.genesis_bounds, own_index),
            retry_throttle: Throttle::new(network.genesis_bounds, RETRY_BUDGET),
            pusher,
            _pusher_tasks: pusher_tasks,
            message_filter: OnceLock::new(),
            network,
            store,
            sync,
            sink,
            certified_height,
            signed_height_wait: Mutex::new((0, started_at)),
            state,
            window_signals,
            check_signal: Arc::default(),
            subscribed_header: Mutex::default(),
            metrics: Mutex::default(),
            validator_time: Mutex::default(),
            started_at,
        });
        let (heights, signal) = (gateway.certified_height.clone(), gateway.check_signal.clone());
        tokio::spawn(outcomes::push_outcomes(Arc::downgrade(&gateway), heights, signal));
        gateway
    }

    /// See [`GatewayState::record_round`].
    pub fn record_round(&self, round: Round) {
        self.state.record_round(self.get_time_ms(), round);
    }

    /// Records that the batches `ids` have 2f + 1 READYs.
    pub fn record_proposable_batches(&self, ids: &[BatchId]) {
        if self.state.record_proposable_batches(ids) {
            self.check_signal.notify_one();
        }
    }

    /// Records that `batches` have become available, and who has ACKed each.
    pub fn record_available_batches(&self, batches: &[(BatchId, MemberSet)]) {
        if let Some(sync) = self.sync.as_ref().filter(|_| !batches.is_empty()) {
            sync.record_ackers(batches);
            self.pusher.record_available_batches(batches.iter().map(|(id, _)| *id));
        }
    }

    /// Records that the validator would have dated a block of `instant` with `unix_ms`. Clients get
    /// that time in place of the wall clock's, which may have stepped.
    pub fn record_time(&self, unix_ms: u64, instant: std::time::Instant) {
        *self.validator_time.lock() = Some((unix_ms, instant));
    }

    /// See [`GatewayState::list_debts_ms`].
    pub fn list_debts_ms(&self) -> Vec<(AccountId, u64)> {
        self.state.list_debts_ms(self.get_time_ms())
    }

    /// See [`GatewayState::restore_debt`].
    pub fn restore_debt(&self, member: AccountId, debt_ms: u64) {
        self.state.restore_debt(self.get_time_ms(), member, debt_ms);
    }

    /// See [`GatewayState::forget_batches`].
    pub fn forget_batches(&self) {
        self.state.forget_batches();
    }

    /// Applies `filter` to the connections that are opened from now on. Later calls have no effect.
    pub fn set_message_filter(&self, filter: MessageFilter) {
        self.message_filter.get_or_init(|| filter);
    }

    /// Returns a receiver of the ledger's configuration, which changes with the certified height.
    pub fn watch_configuration(&self) -> watch::Receiver<Arc<Configuration>> {
        self.configuration.subscribe()
    }

    /// Returns the counters since the start, and the current gauges.
    pub fn get_metrics(&self) -> GatewayMetrics {
        let awaited_bundle_count = self.state.get_awaited_bundle_count() as u64;
        GatewayMetrics { awaited_bundle_count, ..*self.metrics.lock() }
    }

    fn get_time_ms(&self) -> u64 {
        self.started_at.elapsed().as_millis() as u64
    }

    /// Runs `job` on the blocking pool. Returns its result and its cost.
    async fn run_blocking<T: Send + 'static>(
        self: &Arc<Self>,
        job: impl FnOnce(&Self) -> Result<T, Refusal> + Send + 'static,
    ) -> (Result<T, Refusal>, Duration) {
        let gateway = Arc::clone(self);
        let task = tokio::task::spawn_blocking(move || quota::measure_job_cost(|| job(&gateway)));
        task.await.unwrap_or((Err(Refusal::NotReady), Duration::ZERO))
    }
}

/// Logs a failed read of the store. The client is told to use another validator.
fn report_store_error(error: StoreError) -> Refusal {
    if !error.is_expected() {
        tracing::error!(%error, "a client's request failed to read the store");
    }
    match error {
        StoreError::Storage(StorageError::Archive(_)) => Refusal::ArchiveUnavailable,
        _ => Refusal::NotReady,
    }
}
