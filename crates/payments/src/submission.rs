//! Submissions and reads through the verifying client, under a deadline.

use std::{
    collections::HashMap,
    mem::take,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::Duration,
};

use futures_util::{FutureExt, StreamExt, stream};
use parking_lot::Mutex;
use pelham_client::{
    CertifiedEntry, Client, Cursor, Lookup, Overload, PendingTransfer, ReadError, ReadOptions,
    Transfer, TransferContent, TransferResult,
};
use pelham_iso20022::IdElement;
use pelham_types::{AccountId, Configuration, Header, Height, TransferId};
use tokio::{
    sync::{OnceCell, Semaphore},
    time::{Instant, sleep, sleep_until},
};
use tokio_util::sync::CancellationToken;

use crate::{
    HeightTracker, Ledger, Terms, Unavailable,
    content_queue::ContentQueue,
    legacy,
    links::find_conflicting_payment,
    open_payments::find_latest_entry,
    registration::{self, Registry},
    reservations::Reservations,
    stall::StallMonitor,
};

/// The most concurrent look-ups of the member's own ids in one submission. The client combines them.
const MAX_PENDING_LOOKUPS: usize = 2048;
/// Any other read counts as this many.
pub(crate) const READ_WEIGHT: u32 = 16;
/// The read of a whole block counts as this many.
const BLOCK_WEIGHT: u32 = 128;
/// The most conflicts of one list of transfers whose payments are read at a time.
const MAX_CONCURRENT_CONFLICTS: usize = 512;
/// The longest wait for the ledger's time to reach a start that the local clock has passed.
const START_TIMEOUT: Duration = Duration::from_secs(10);
const TIME_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The debtor and the id of the member's entries in one block, by position.
type BlockIds = HashMap<u32, (AccountId, TransferId)>;

/// Begins the submissions of one process. Clones share everything.
#[derive(Clone)]
pub struct Settler {
    pub(crate) client: Client,
    heights: Arc<HeightTracker>,
    pub(crate) registry: Arc<Registry>,
    pub(crate) reservations: Arc<Reservations>,
    stall_monitor: Arc<StallMonitor>,
    terms: Terms,
    timeout: Duration,
    /// The part of `timeout` that the process has spent before its first submission.
    start_delay: Arc<Mutex<Duration>>,
    /// Whether each submission is aborted from its start.
    is_aborted: bool,
    cancellation: CancellationToken,
}

/// The transfers and reads of one request or file. After its deadline or a cancellation it sends
/// nothing, and every outstanding result is [`TransferResult::Unknown`].
pub struct Submission {
    settler: Settler,
    started_at: Instant,
    deadline: Mutex<Instant>,
    /// Whether the input was checked against no recent configuration, so that nothing is sent or read.
    is_aborted: AtomicBool,
    /// Closed after a failed read, so that the queued ones do not each wait for their timeout.
    read_permits: Semaphore,
    read_cost: AtomicU64,
    /// Held by the transfer that waits for the client. If all of a large message waited, no other
    /// request would be admitted until it was sent.
    sending_lock: tokio::sync::Mutex<()>,
    content_queue: ContentQueue,
    block_ids: Mutex<HashMap<Height, Arc<OnceCell<BlockIds>>>>,
    /// The newest header that was read. It is locked during such a read, which callers thus share.
    recent_header: tokio::sync::Mutex<Option<Header>>,
}

impl Settler {
    /// Gives each submission `timeout` for its results.
    pub fn new(client: Client, timeout: Duration) -> Self {
        Self {
            heights: Arc::new(HeightTracker::new(client.clone())),
            client,
            registry: Arc::default(),
            reservations: Arc::default(),
            stall_monitor: Arc::default(),
            terms: Terms::default(),
            timeout,
            start_delay: Arc::default(),
            is_aborted: false,
            cancellation: CancellationToken::new(),
        }
    }

    /// Sets the options of all submissions.
    pub fn with_terms(self, terms: Terms) -> Self {
        Self { terms, ..self }
    }

    pub(crate) fn get_client(&self) -> &Client {
        &self.client
    }

    /// Shortens the timeout of the first submission by `delay`.
    pub fn with_start_delay(self, delay: Duration) -> Self {
        Self { start_delay: Arc::new(delay.into()), ..self }
    }

    /// Makes every submission send nothing and give unknown results, for input that could not be
    /// checked against a recent configuration.
    pub fn with_aborted_submissions(self) -> Self {
        Self { is_aborted: true, ..self }
    }

    /// Fails while a new submission would wait: for the client's window, or for a configuration or a
    /// migration for which another one has waited for two seconds.
    pub fn check_capacity(&self) -> Result<(), Overload> {
        self.stall_monitor.check_stall().and_then(|()| self.client.check_capacity())
    }

    /// Fails while a transfer waits for the client's window. Each submission has only one such
    /// transfer, so the window cannot tell how many follow, and a further batch would queue behind all.
    pub fn check_bulk_capacity(&self) -> Result<(), Overload> {
        self.stall_monitor.check_queue()
    }

    /// Returns the tracker, which also learns the heights of all results.
    pub fn get_heights(&self) -> &HeightTracker {
        &self.heights
    }

    /// Ends all current and future submissions. What they have sent may still settle.
    pub fn cancel_submissions(&self) {
        self.cancellation.cancel();
    }

    /// Starts the timeout.
    pub fn begin_submission(&self) -> Submission {
        let (started_at, start_delay) = (Instant::now(), take(&mut *self.start_delay.lock()));
        Submission {
            settler: self.clone(),
            started_at,
            deadline: (started_at + self.timeout.saturating_sub(start_delay)).into(),
            is_aborted: self.is_aborted.into(),
            read_permits: Semaphore::new(MAX_PENDING_LOOKUPS),
            read_cost: AtomicU64::new(0),
            sending_lock: Default::default(),
            content_queue: ContentQueue::default(),
            block_ids: Mutex::default(),
            recent_header: Default::default(),
        }
    }
}

impl Submission {
    /// Replaces the options.
    pub fn with_terms(mut self, terms: Terms) -> Self {
        self.settler.terms = terms;
        self
    }

    /// Returns the client, for reads.
    pub fn get_client(&self) -> &Client {
        &self.settler.client
    }

    pub(crate) fn get_registry(&self) -> &Registry {
        &self.settler.registry
    }

    /// Returns the time since the submission began.
    pub(crate) fn get_age(&self) -> Duration {
        self.started_at.elapsed()
    }

    /// Returns the cost of the reads so far: 1 for a look-up of an own id, 128 for a whole block, and
    /// 16 for any other read, such as a batch of payloads.
    pub fn get_read_cost(&self) -> u64 {
        self.read_cost.load(Ordering::Relaxed)
    }

    /// Starts the timeout again, also for pending waits, for a file that takes longer than one timeout
    /// but makes progress.
    pub(crate) fn restart_timeout(&self) {
        *self.deadline.lock() = Instant::now() + self.settler.timeout;
    }

    /// Returns whether the input could not be checked against a recent configuration.
    pub fn is_aborted(&self) -> bool {
        self.is_aborted.load(Ordering::Relaxed)
    }

    pub(crate) fn abort_submission(&self) {
        self.is_aborted.store(true, Ordering::Relaxed);
    }

    /// Returns `None` at the deadline or on cancellation, unless `future` is ready. An aborted
    /// submission never polls it.
    pub async fn run_until_deadline<T>(&self, future: impl Future<Output = T>) -> Option<T> {
        if self.is_aborted() {
            return None;
        }
        // Yields now and then, so that a long run of ready futures does not delay a cancellation.
        tokio::task::consume_budget().await;
        let wait_for_deadline = async {
            while let Some(deadline) = self.get_future_deadline() {
                sleep_until(deadline).await;
            }
        };
        tokio::select! {
            biased;
            output = future => Some(output),
            () = wait_for_deadline => None,
            () = self.settler.cancellation.cancelled() => None,
        }
    }

    fn get_future_deadline(&self) -> Option<Instant> {
        Some(*self.deadline.lock()).filter(|deadline| Instant::now() < *deadline)
    }

    /// Awaits `precondition`, which every submission needs. If that takes long,
    /// [`Settler::check_capacity`] fails.
    pub(crate) async fn watch_precondition<T>(&self, precondition: impl Future<Output = T>) -> T {
        self.settler.stall_monitor.watch_precondition(precondition).await
    }

    /// Submits all of `transfers`, and returns their results in the same order.
    pub async fn settle_transfers(&self, transfers: Vec<Transfer>) -> Vec<TransferResult> {
        let start_transfers = stream::iter(transfers).then(|item| self.start_transfer(item));
        let pending: Vec<_> = start_transfers.collect().await;
        let results = stream::iter(pending).map(|item| self.finish_transfer(item));
        results.buffered(MAX_CONCURRENT_CONFLICTS).boxed().collect().await
    }

    /// Returns `None` if `transfer`, which must be well formed, was not sent.
    pub(crate) async fn start_transfer(&self, transfer: Transfer) -> Option<PendingTransfer> {
        if self.settler.cancellation.is_cancelled() || self.get_future_deadline().is_none() {
            return None;
        }
        legacy::wait_for_migration(self).await.ok()?;
        self.run_until_deadline(
            self.settler
                .stall_monitor
                .watch_sending(self.get_client().submit(transfer.with_nonce())),
        )
        .await?
        .ok()
    }

    /// Waits for the result of [`Self::start_transfer`]. A conflict holds the other payment.
    pub(crate) async fn finish_transfer(&self, pending: Option<PendingTransfer>) -> TransferResult {
        find_conflicting_payment(self, self.wait_for_result(pending).await).await
    }

    /// A transfer that was not sent is unknown too, because an earlier attempt may have sent it.
    async fn wait_for_result(&self, pending: Option<PendingTransfer>) -> TransferResult {
        let Some(pending) = pending else { return TransferResult::Unknown };
        let result = self.run_until_deadline(tokio::task::unconstrained(pending)).await;
        let result = self.finish_open_payment(result.unwrap_or(TransferResult::Unknown)).await;
        if let Some(entry) = result.get_entry() {
            self.settler.heights.record_header(entry.get_header());
            self.get_client().record_nonce_time(entry, self.started_at);
        }
        result
    }

    /// Replaces an open payment's result by its final one, if it has one or the terms wait for it. One
    /// that is still open at the deadline stays so.
    async fn finish_open_payment(&self, result: TransferResult) -> TransferResult {
        let TransferResult::Open(first) = result else { return result };
        let latest = match self.get_terms().waits_for(first.get_entry()) {
            true => Box::pin(self.wait_for_completion(&first, 0)).await,
            false if first.is_own() => Err(Unavailable),
            false => match Box::pin(find_latest_entry(self, first.clone())).await {
                // The payment may have ended long ago.
                Err(Unavailable) => return TransferResult::Unknown,
                latest => latest,
            },
        };
        TransferResult::Certified(latest.unwrap_or(first)).separate_open()
    }

    /// Repeats a read that times out until the deadline. Boxes its future, so that a transaction that
    /// makes no read stays small.
    pub(crate) async fn run_read<T: Send, F: Future<Output = Result<T, ReadError>> + Send>(
        &self,
        weight: u32,
        start_read: impl Fn() -> F + Sync,
    ) -> Result<T, Unavailable> {
        let _permit = self.read_permits.acquire_many(weight).await.map_err(|_| Unavailable)?;
        self.read_cost.fetch_add(weight.into(), Ordering::Relaxed);
        let read = async {
            loop {
                match start_read().await {
                    Err(ReadError::Timeout { .. }) => {}
                    result => return result,
                }
            }
        };
        self.run_until_deadline(read.boxed()).await.and_then(Result::ok).ok_or_else(|| {
            self.read_permits.close();
            Unavailable
        })
    }

    async fn fetch_latest_header(&self) -> Result<Header, Unavailable> {
        self.run_read(READ_WEIGHT, || self.settler.heights.read_header(0)).await
    }

    /// A certified entry would keep its whole block in memory, so only the ids are kept.
    async fn read_block_ids(&self, height: Height) -> Result<BlockIds, Unavailable> {
        let read = || self.get_client().get_block(height, ReadOptions::default());
        let block = self.run_read(BLOCK_WEIGHT, read).await?;
        let entries = (0..).zip(block.entries.iter().map(CertifiedEntry::get_entry));
        let entries = entries.filter(|(_, entry)| entry.has_party(self.get_member()));
        Ok(entries
            .map(|(position, entry)| (position, (entry.debtor, entry.instruction.id)))
            .collect())
    }

    async fn poll_time(&self, time_ms: u64) -> Result<(), Unavailable> {
        let mut known = self.recent_header.lock().await;
        while known.is_none_or(|header| header.time_ms < time_ms) {
            if known.is_some() {
                if self.started_at.elapsed() > START_TIMEOUT {
                    return Err(Unavailable);
                }
                sleep(TIME_POLL_INTERVAL).await;
            }
            *known = Some(self.fetch_latest_header().await?);
        }
        Ok(())
    }
}

impl Ledger for Submission {
    fn get_member(&self) -> AccountId {
        self.get_client().get_member()
    }

    fn get_configuration(&self) -> Arc<Configuration> {
        self.get_client().get_configuration()
    }

    fn has_unique_transaction_id(&self) -> bool {
        self.get_registry().unique_transaction_id
    }

    fn get_terms(&self) -> Terms {
        self.settler.terms
    }

    fn has_legacy_entries(&self) -> bool {
        self.get_client().get_network().genesis.may_have_legacy_entries()
    }

    async fn fetch_element(
        &self,
        debtor: AccountId,
        type_name: &str,
    ) -> Result<Option<IdElement>, Unavailable> {
        registration::fetch_element(self, debtor, type_name).await
    }

    async fn submit_transfer(&self, transfer: Transfer) -> TransferResult {
        // Boxed, so that a transaction is small while it waits for its certificate.
        let guard = self.sending_lock.lock().await;
        let pending = Box::pin(self.start_transfer(transfer)).await;
        drop(guard);
        self.wait_for_result(pending).await
    }

    async fn compare_entry(&self, transfer: &Transfer, entry: CertifiedEntry) -> TransferResult {
        let comparison = Box::pin(self.get_client().compare_entry(transfer, entry));
        let result = self.run_until_deadline(comparison).await;
        self.finish_open_payment(result.unwrap_or(TransferResult::Unknown)).await
    }

    async fn find_entry(
        &self,
        debtor: AccountId,
        id: TransferId,
        min_height: Height,
    ) -> Result<Option<CertifiedEntry>, Unavailable> {
        if let Some(entry) = self.settler.reservations.take_entry((debtor, id)) {
            return Ok(Some(entry));
        }
        let options = ReadOptions { min_height, ..ReadOptions::default() };
        let weight = if (debtor, min_height) == (self.get_member(), 0) { 1 } else { READ_WEIGHT };
        let read = || self.get_client().lookup_transfer(debtor, id, options);
        Ok(match self.run_read(weight, read).await? {
            Lookup::Found(entry) => Some(entry),
            Lookup::Absent { .. } => None,
        })
    }

    async fn wait_for_completion(
        &self,
        first: &CertifiedEntry,
        min_height: Height,
    ) -> Result<CertifiedEntry, Unavailable> {
        let wait = self.get_client().wait_for_completion(first, min_height);
        self.run_until_deadline(wait).await.and_then(Result::ok).ok_or(Unavailable)
    }

    async fn find_entry_at(&self, location: Cursor) -> Result<Option<CertifiedEntry>, Unavailable> {
        if location.height > self.fetch_recent_header().await?.height
            && location.height > self.fetch_latest_header().await?.height
        {
            return Ok(None);
        }
        let cell = Arc::clone(self.block_ids.lock().entry(location.height).or_default());
        let ids = cell.get_or_try_init(|| self.read_block_ids(location.height)).await?;
        match ids.get(&location.position) {
            Some(&(debtor, id)) => self.find_entry(debtor, id, 0).await,
            None => Ok(None),
        }
    }

    async fn read_content(&self, entry: &CertifiedEntry) -> Result<TransferContent, Unavailable> {
        let read_batch = |entries: Vec<CertifiedEntry>| async move {
            let read = || self.get_client().get_contents(&entries, ReadOptions::default());
            self.run_read(READ_WEIGHT, read).await
        };
        Box::pin(self.content_queue.read_content(entry, read_batch)).await
    }

    async fn fetch_recent_header(&self) -> Result<Header, Unavailable> {
        let mut known = self.recent_header.lock().await;
        match *known {
            Some(header) => Ok(header),
            None => Ok(*known.insert(self.fetch_latest_header().await?)),
        }
    }

    async fn wait_until_time(&self, time_ms: u64) -> Result<(), Unavailable> {
        match self.settler.heights.get_known_time_ms() < time_ms {
            true => Box::pin(self.poll_time(time_ms)).await,
            false => Ok(()),
        }
    }
}
