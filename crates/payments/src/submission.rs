//! Submissions and reads through the verifying client, under a deadline.

use std::{
    collections::HashMap,
    future::{pending, ready},
    mem::take,
    pin::pin,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::Duration,
};

use futures_lite::future::or;
use futures_util::{FutureExt, StreamExt, future::join_all, stream};
use parking_lot::Mutex;
use pelham_client::{
    CertifiedEntry, Client, Cursor, LinkedTransfers, Lookup, Overload, PendingTransfer, ReadError,
    ReadOptions, SubmitError, Transfer, TransferContent, TransferResult,
};
use pelham_iso20022::IdElement;
use pelham_types::{AccountId, Configuration, Entry, Header, Height, IdElements, Kind, TransferId};
use tokio::{
    sync::{OnceCell, Semaphore},
    task::coop::cooperative,
    time::{Instant, sleep, sleep_until, timeout, timeout_at},
};
use tokio_util::sync::CancellationToken;

use crate::{
    HeightTracker, Ledger, Terms, Unavailable,
    booking::has_evident_date,
    configuration_check::DirectoryHistory,
    content_queue::ContentQueue,
    legacy,
    links::find_conflicting_payment,
    open_payments::{confirm_open_payment, finish_open_payment, refresh_open_payment},
    registration::{self, Registry},
    reservations::Reservations,
    stall::WaitCounter,
};

/// The most concurrent look-ups of ids in one submission. The client combines them.
const MAX_PENDING_LOOKUPS: usize = 2048;
/// Any other read counts as this many.
pub(crate) const READ_WEIGHT: u32 = 16;
/// The read of a whole block counts as this many.
const BLOCK_WEIGHT: u32 = 128;
/// The most conflicts of one list of transfers whose payments are read at a time.
const MAX_CONCURRENT_CONFLICTS: usize = 512;
/// The timeout of a look-up that confirms an open payment after its wait.
const LATE_LOOKUP_TIMEOUT: Duration = Duration::from_secs(5);
/// The longest wait for the ledger's time to reach a start that the local clock has passed.
const START_TIMEOUT: Duration = Duration::from_secs(10);
/// The wait for a block, after which an entry of it is requested alone.
const SINGLE_ENTRY_DELAY: Duration = Duration::from_secs(1);
const TIME_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The debtor and the id of the member's entries in one block, by position.
type BlockIds = HashMap<u32, (AccountId, TransferId)>;

/// Begins the submissions of one process. Clones share everything.
#[derive(Clone)]
pub struct Settler(pub(crate) Arc<SettlerState>);

#[derive(Clone)]
pub(crate) struct SettlerState {
    pub(crate) client: Client,
    heights: Arc<HeightTracker>,
    pub(crate) registry: Arc<Registry>,
    pub(crate) reservations: Arc<Reservations>,
    pub(crate) directories: Arc<DirectoryHistory>,
    /// The submissions that are stalled, and those that wait for the client's window.
    stalled: Arc<WaitCounter>,
    queued: Arc<WaitCounter>,
    timeout: Duration,
    /// The part of `timeout` that the process has spent before its first submission.
    start_delay: Option<Arc<Mutex<Duration>>>,
    /// Whether each submission is aborted from its start.
    is_aborted: bool,
    cancellation: Option<CancellationToken>,
}

/// The transfers and reads of one request or file. After its deadline or a cancellation it sends
/// nothing, and every outstanding result is [`TransferResult::Unknown`].
pub struct Submission {
    settler: Arc<SettlerState>,
    terms: Terms,
    started_at: Instant,
    deadline: Mutex<Instant>,
    /// Whether the input was checked against no recent configuration, so that nothing is sent or read.
    is_aborted: AtomicBool,
    /// Whether the next transfer is not sent, instead of waiting, if the client's window is full.
    may_refuse: AtomicBool,
    is_refused: AtomicBool,
    read_cost: AtomicU64,
    /// Held by the transfer that waits for the client. If all of a large message waited, no other
    /// request would be admitted until it was sent.
    sending_lock: tokio::sync::Mutex<()>,
    /// Most submissions read nothing.
    reads: OnceLock<Box<ReadState>>,
}

struct ReadState {
    /// Closed after a failed read, so that the queued ones do not each wait for their timeout.
    permits: Semaphore,
    /// The same for [`Ledger::find_late_completion`] and the entries of late blocks.
    late_permits: Semaphore,
    content_queue: ContentQueue,
    block_ids: Mutex<HashMap<Height, Arc<OnceCell<BlockIds>>>>,
    /// The newest header that was read. It is locked during such a read, which callers thus share.
    recent_header: tokio::sync::Mutex<Option<Header>>,
}

impl Settler {
    /// Gives each submission `timeout` for its results.
    pub fn new(client: Client, timeout: Duration) -> Self {
        Self(Arc::new(SettlerState {
            heights: Arc::new(HeightTracker::new(client.clone())),
            client,
            registry: Arc::default(),
            reservations: Arc::default(),
            directories: Arc::default(),
            stalled: Arc::default(),
            queued: Arc::default(),
            timeout,
            start_delay: None,
            is_aborted: false,
            cancellation: Some(CancellationToken::new()),
        }))
    }

    pub(crate) fn update_state(mut self, update: impl FnOnce(&mut SettlerState)) -> Self {
        update(Arc::make_mut(&mut self.0));
        self
    }

    /// Makes [`Self::cancel_submissions`] do nothing. Each wait then saves a lock that all threads share.
    pub fn without_cancellation(self) -> Self {
        self.update_state(|state| state.cancellation = None)
    }

    pub(crate) fn get_client(&self) -> &Client {
        &self.0.client
    }

    /// Shortens the timeout of the first submission by `delay`.
    pub fn with_start_delay(self, delay: Duration) -> Self {
        self.update_state(|state| state.start_delay = Some(Arc::new(delay.into())))
    }

    /// Makes every submission send nothing and give unknown results, for input that could not be
    /// checked against a recent configuration.
    pub fn with_aborted_submissions(self) -> Self {
        self.update_state(|state| state.is_aborted = true)
    }

    /// Fails while a new submission would wait: for the client's window, or for a configuration or a
    /// migration for which another one has waited for two seconds.
    pub fn check_capacity(&self) -> Result<(), Overload> {
        self.0.stalled.check_idle().and_then(|()| self.0.client.check_capacity())
    }

    /// Fails while a transfer waits for the client's window. Each submission has only one such
    /// transfer, so the window cannot tell how many follow, and a further batch would queue behind all.
    pub fn check_bulk_capacity(&self) -> Result<(), Overload> {
        self.0.queued.check_idle()
    }

    /// Returns the tracker, which also learns the heights of all results.
    pub fn get_heights(&self) -> &HeightTracker {
        &self.0.heights
    }

    /// Ends all current and future submissions. What they have sent may still settle.
    pub fn cancel_submissions(&self) {
        self.0.cancellation.iter().for_each(CancellationToken::cancel);
    }

    /// Starts the timeout.
    pub fn begin_submission(&self) -> Submission {
        let (started_at, state) = (Instant::now(), &self.0);
        let start_delay =
            state.start_delay.as_ref().map_or(Duration::ZERO, |x| take(&mut *x.lock()));
        Submission {
            settler: Arc::clone(state),
            terms: Terms::default(),
            started_at,
            deadline: (started_at + state.timeout.saturating_sub(start_delay)).into(),
            is_aborted: state.is_aborted.into(),
            may_refuse: false.into(),
            is_refused: false.into(),
            read_cost: AtomicU64::new(0),
            sending_lock: Default::default(),
            reads: OnceLock::new(),
        }
    }
}

impl Submission {
    /// Replaces the options.
    pub fn with_terms(mut self, terms: Terms) -> Self {
        self.terms = terms;
        self
    }

    /// If `is_single_payment`, that payment does not wait for the client's window, but makes
    /// [`Self::is_refused`] true. Waiting transfers take their turns one by one, which is too slow for thousands.
    pub fn with_refusal(self, is_single_payment: bool) -> Self {
        Self { may_refuse: is_single_payment.into(), ..self }
    }

    /// Returns whether nothing was sent, because the client's window was full.
    pub fn is_refused(&self) -> bool {
        self.is_refused.load(Ordering::Relaxed)
    }

    /// Returns the client, for reads.
    pub fn get_client(&self) -> &Client {
        &self.settler.client
    }

    fn get_reads(&self) -> &ReadState {
        self.reads.get_or_init(|| {
            Box::new(ReadState {
                permits: Semaphore::new(MAX_PENDING_LOOKUPS),
                late_permits: Semaphore::new(MAX_PENDING_LOOKUPS),
                content_queue: ContentQueue::default(),
                block_ids: Mutex::default(),
                recent_header: Default::default(),
            })
        })
    }

    pub(crate) fn get_directories(&self) -> &DirectoryHistory {
        &self.settler.directories
    }

    pub(crate) fn get_registry(&self) -> &Registry {
        &self.settler.registry
    }

    /// Returns the time since the submission began.
    pub(crate) fn get_age(&self) -> Duration {
        self.started_at.elapsed()
    }

    /// Returns the cost of the reads so far: 1 for a look-up of an id, 128 for a whole block, and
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
    pub fn run_until_deadline<F: Future>(
        &self,
        future: F,
    ) -> impl Future<Output = Option<F::Output>> {
        // Unlike `select!` in an `async fn`, this stores `future` once, and creates the end only if it must wait.
        let end = async {
            Box::pin(self.wait_for_end()).await;
            None
        };
        match self.is_aborted() {
            true => ready(None).left_future(),
            // It yields now and then, so that a long run of ready futures does not delay a cancellation.
            false => cooperative(or(future.map(Some), end)).right_future(),
        }
    }

    /// Waits for the deadline or a cancellation.
    async fn wait_for_end(&self) {
        let deadline = async {
            while let Some(deadline) = self.get_future_deadline() {
                sleep_until(deadline).await;
            }
        };
        or(deadline, self.wait_for_cancellation()).await;
    }

    async fn wait_for_cancellation(&self) {
        match &self.settler.cancellation {
            Some(token) => Box::pin(token.cancelled()).await,
            None => pending().await,
        }
    }

    pub(crate) fn get_deadline(&self) -> Instant {
        *self.deadline.lock()
    }

    fn get_future_deadline(&self) -> Option<Instant> {
        Some(self.get_deadline()).filter(|deadline| Instant::now() < *deadline)
    }

    /// Awaits `precondition`, which every submission needs. If that takes long,
    /// [`Settler::check_capacity`] fails.
    pub(crate) async fn watch_precondition<T>(&self, precondition: impl Future<Output = T>) -> T {
        self.settler.stalled.watch_precondition(precondition).await
    }

    /// Submits all of `transfers`, and returns their results in the same order.
    pub async fn settle_transfers(&self, transfers: Vec<Transfer>) -> Vec<TransferResult> {
        let start_transfers = stream::iter(transfers).then(|item| self.start_transfer(item));
        let pending: Vec<_> = start_transfers.collect().await;
        let results = stream::iter(pending).map(|item| self.finish_transfer(item));
        let mut results: Vec<_> =
            results.buffered(MAX_CONCURRENT_CONFLICTS).boxed().collect().await;
        self.wait_for_open_payments(&mut results, self.get_deadline()).await;
        results
    }

    /// Waits until `deadline` for the ends of those open `results` that the terms wait for, all at once.
    pub(crate) async fn wait_for_open_payments(
        &self,
        results: &mut [TransferResult],
        deadline: Instant,
    ) {
        let waits = results.iter_mut().filter_map(|result| {
            let TransferResult::Open(first) = &*result else { return None };
            let first = self.terms.waits_for(first.get_entry()).then(|| first.clone())?;
            Some(async move {
                *result = match timeout_at(deadline, self.wait_for_completion(&first, 0)).await {
                    Ok(Ok(completion)) => TransferResult::Certified(completion),
                    _ => Box::pin(confirm_open_payment(self, &first)).await,
                };
            })
        });
        join_all(Vec::from_iter(waits)).await;
    }

    /// Returns `None` if `transfer`, which must be well formed, was not sent.
    pub(crate) async fn start_transfer(&self, transfer: Transfer) -> Option<PendingTransfer> {
        if self.has_ended() {
            return None;
        }
        legacy::wait_for_migration(self).await.ok()?;
        self.wait_for_routing_date(std::slice::from_ref(&transfer)).await.ok()?;
        let transfer = if transfer.nonce.is_some() { transfer } else { transfer.with_nonce() };
        let client = self.get_client();
        if self.may_refuse.swap(false, Ordering::Relaxed) {
            let result = client.try_submit(transfer);
            self.is_refused
                .store(matches!(result, Err(SubmitError::Overloaded)), Ordering::Relaxed);
            return result.ok();
        }
        // An answer passes the transfers that wait. If it must wait too, new payments are refused.
        let is_answer = matches!(transfer.kind, Kind::Accept { .. } | Kind::Reject { .. });
        if is_answer && let Ok(pending) = client.try_submit(transfer.clone()) {
            return Some(pending);
        }
        let _stall = is_answer.then(|| WaitCounter::clone(&self.settler.stalled));
        let sending = pin!(client.submit(transfer));
        self.run_until_deadline(self.settler.queued.watch_sending(sending)).await?.ok()
    }

    /// Like [`Self::start_transfer`] for all legs of `link`, or none.
    async fn start_link(&self, link: LinkedTransfers) -> Vec<Option<PendingTransfer>> {
        let leg_count = link.get_legs().len();
        let start = async {
            (!self.has_ended()).then_some(())?;
            legacy::wait_for_migration(self).await.ok()?;
            self.wait_for_routing_date(link.get_legs()).await.ok()?;
            let sending = self.get_client().submit_link(link.with_nonces());
            let result =
                self.run_until_deadline(self.settler.queued.watch_sending(sending)).await?;
            result.ok()
        };
        let mut pending = start.await.into_iter().flatten();
        (0..leg_count).map(|_| pending.next()).collect()
    }

    fn has_ended(&self) -> bool {
        self.is_aborted()
            || self.settler.cancellation.as_ref().is_some_and(CancellationToken::is_cancelled)
            || self.get_future_deadline().is_none()
    }

    /// Waits for the current result of [`Self::start_transfer`], which may be open. A conflict holds the
    /// other payment.
    pub(crate) async fn finish_transfer(&self, pending: Option<PendingTransfer>) -> TransferResult {
        let result = refresh_open_payment(self, self.wait_for_result(pending).await).await;
        find_conflicting_payment(self, result).await
    }

    /// A transfer that was not sent is unknown too, because an earlier attempt may have sent it.
    async fn wait_for_result(&self, pending: Option<PendingTransfer>) -> TransferResult {
        let Some(pending) = pending else { return TransferResult::Unknown };
        let result = self.run_until_deadline(tokio::task::unconstrained(pending)).await;
        let result = result.unwrap_or(TransferResult::Unknown);
        if let Some(entry) = result.get_entry() {
            self.settler.heights.record_header(entry.get_header());
            self.get_client().record_nonce_time(entry, self.started_at);
            if !has_evident_date(
                &self.get_configuration(),
                self.get_age(),
                entry.get_header().time_ms,
            ) {
                Box::pin(self.prove_business_date(entry.get_header())).await;
            }
        }
        result
    }

    /// The outcome is certified, so it stands also if this read fails.
    async fn prove_business_date(&self, header: &Header) {
        let read = self.get_client().prove_configuration(header.height, ReadOptions::default());
        self.run_until_deadline(read).await;
    }

    /// Repeats a read that times out until the deadline. Boxes its future, so that a transaction that
    /// makes no read stays small.
    pub(crate) async fn run_read<T: Send, F: Future<Output = Result<T, ReadError>> + Send>(
        &self,
        weight: u32,
        start_read: impl Fn() -> F + Sync,
    ) -> Result<T, Unavailable> {
        let _permit =
            self.get_reads().permits.acquire_many(weight).await.map_err(|_| Unavailable)?;
        self.read_cost.fetch_add(weight.into(), Ordering::Relaxed);
        let read = retry_timeouts(&start_read);
        self.run_until_deadline(read.boxed()).await.and_then(Result::ok).ok_or_else(|| {
            self.get_reads().permits.close();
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

    /// Reads the entry at `location` once its block is late. An open payment's entry is never only in the
    /// archive, but its block may be. Only the block can prove an absence.
    async fn read_single_entry(&self, location: Cursor) -> Option<Entry> {
        sleep(SINGLE_ENTRY_DELAY).await;
        let _permit = self.get_reads().late_permits.acquire().await.ok()?;
        let read = || self.get_client().get_entry_at(location, ReadOptions::default());
        Some(*retry_timeouts(&read).await.ok()?.get_entry())
    }

    async fn poll_time(&self, time_ms: u64) -> Result<(), Unavailable> {
        let mut known = self.get_reads().recent_header.lock().await;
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
        !self.get_registry().may_reuse_transaction_id
    }

    fn get_terms(&self) -> Terms {
        self.terms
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

    fn get_known_elements(&self) -> IdElements {
        registration::get_known_elements(self)
    }

    async fn wait_for_return_ids(&self) -> Result<(), Unavailable> {
        legacy::wait_for_return_ids(self).await
    }

    fn submit_transfer(&self, transfer: Transfer) -> impl Future<Output = TransferResult> + Send {
        // Boxed, so that a transaction is small while it waits for its certificate.
        let start = Box::pin(async {
            let _guard = self.sending_lock.lock().await;
            self.start_transfer(transfer).await
        });
        start.then(|pending| self.wait_for_result(pending)).then(move |result| async move {
            match result {
                TransferResult::Open(_) => Box::pin(finish_open_payment(self, result)).await,
                result => result,
            }
        })
    }

    async fn submit_link(&self, link: LinkedTransfers) -> Vec<TransferResult> {
        let pending = self.start_link(link).await.into_iter();
        join_all(Vec::from_iter(pending.map(|leg| self.wait_for_result(leg)))).await
    }

    async fn compare_entry(&self, transfer: &Transfer, entry: CertifiedEntry) -> TransferResult {
        let comparison = Box::pin(self.get_client().compare_entry(transfer, entry));
        let result = self.run_until_deadline(comparison).await;
        finish_open_payment(self, result.unwrap_or(TransferResult::Unknown)).await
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
        let read = || self.get_client().lookup_transfer(debtor, id, options);
        Ok(match self.run_read(1, read).await? {
            Lookup::Found(entry) => Some(entry),
            Lookup::Absent { .. } => None,
        })
    }

    async fn has_entry(&self, id: TransferId) -> Result<bool, Unavailable> {
        self.run_read(1, || self.get_client().has_entry(id)).await
    }

    async fn list_debtors(&self, id: TransferId) -> Result<Vec<AccountId>, Unavailable> {
        self.run_read(1, || self.get_client().list_debtors(id)).await
    }

    async fn wait_for_completion(
        &self,
        first: &CertifiedEntry,
        min_height: Height,
    ) -> Result<CertifiedEntry, Unavailable> {
        let wait = self.get_client().wait_for_completion(first, min_height);
        let completion = self.run_until_deadline(wait).await.and_then(Result::ok);
        let completion = completion.ok_or(Unavailable)?;
        self.settler.heights.record_header(completion.get_header());
        if !has_evident_date(
            &self.get_configuration(),
            self.get_age(),
            completion.get_header().time_ms,
        ) {
            Box::pin(self.prove_business_date(completion.get_header())).await;
        }
        Ok(completion)
    }

    async fn find_late_completion(
        &self,
        first: &CertifiedEntry,
    ) -> Result<Option<CertifiedEntry>, Unavailable> {
        let permits = &self.get_reads().late_permits;
        let _permit = permits.acquire().await.map_err(|_| Unavailable)?;
        let read = || self.get_client().lookup_completion(first, ReadOptions::default());
        let lookup = timeout(LATE_LOOKUP_TIMEOUT, retry_timeouts(read)).map(Result::ok);
        match or(self.wait_for_cancellation().map(|()| None), lookup.boxed()).await {
            Some(Ok(Lookup::Found(completion))) => Ok(Some(completion)),
            Some(Ok(Lookup::Absent { .. })) => Ok(None),
            Some(Err(_)) | None => {
                permits.close();
                Err(Unavailable)
            }
        }
    }

    async fn find_entry_at(&self, location: Cursor) -> Result<Option<CertifiedEntry>, Unavailable> {
        if location.height > self.fetch_recent_header().await?.height
            && location.height > self.fetch_latest_header().await?.height
        {
            return Ok(None);
        }
        let cell =
            Arc::clone(self.get_reads().block_ids.lock().entry(location.height).or_default());
        let key = tokio::select! {
            biased;
            ids = cell.get_or_try_init(|| self.read_block_ids(location.height)) => {
                ids?.get(&location.position).copied()
            }
            Some(entry) = Box::pin(self.read_single_entry(location)) => {
                entry.has_party(self.get_member()).then_some((entry.debtor, entry.instruction.id))
            }
        };
        match key {
            Some((debtor, id)) => self.find_entry(debtor, id, 0).await,
            None => Ok(None),
        }
    }

    async fn read_content(&self, entry: &CertifiedEntry) -> Result<TransferContent, Unavailable> {
        let read_batch = |entries: Vec<CertifiedEntry>| async move {
            let read = || self.get_client().get_contents(&entries, ReadOptions::default());
            self.run_read(READ_WEIGHT, read).await
        };
        Box::pin(self.get_reads().content_queue.read_content(entry, read_batch)).await
    }

    async fn refresh_reads(&self) -> Result<(), Unavailable> {
        let poll = || self.get_client().fetch_recent_configuration(Duration::ZERO);
        self.run_read(1, poll).await.map(drop)
    }

    async fn fetch_recent_header(&self) -> Result<Header, Unavailable> {
        let mut known = self.get_reads().recent_header.lock().await;
        match *known {
            Some(header) => Ok(header),
            None => Ok(*known.insert(self.fetch_latest_header().await?)),
        }
    }

    async fn fetch_network_time_ms(&self) -> Result<u64, Unavailable> {
        self.run_read(READ_WEIGHT, || self.get_client().read_network_time_ms()).await
    }

    async fn wait_until_time(&self, time_ms: u64) -> Result<(), Unavailable> {
        match self.settler.heights.get_known_time_ms() < time_ms {
            true => Box::pin(self.poll_time(time_ms)).await,
            false => Ok(()),
        }
    }
}

/// Repeats a read until it ends other than by a timeout.
pub(crate) async fn retry_timeouts<T, F: Future<Output = Result<T, ReadError>>>(
    start_read: impl Fn() -> F,
) -> Result<T, ReadError> {
    loop {
        match start_read().await {
            Err(ReadError::Timeout { .. }) => {}
            result => return result,
        }
    }
}
