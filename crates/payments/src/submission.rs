//! Submission under a deadline, with the means to tell a repeat from a new payment.
//!
//! The ledger answers a repeated transfer with its original entry. An entry at or below a height
//! that was certified before the submission began cannot come from that submission. For a later
//! entry, the marker of its bundle decides.

use std::{
    collections::{BTreeSet, HashMap},
    mem::take,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::Duration,
};

use futures_util::{StreamExt, future::join, stream};
use pelham_client::{
    CertifiedEntry, Client, Cursor, MarkerSet, PendingTransfer, ReadError, Transfer, TransferResult,
};
use pelham_iso20022::IdElement;
use pelham_types::{Height, OPERATOR, Outcome, TransferId};
use tokio::{
    sync::{Mutex, OnceCell},
    time::{Instant, sleep, timeout_at},
};
use tokio_util::sync::CancellationToken;

use crate::{
    HeightTracker,
    identity::{Registry, derive_reuse_id, follow_records, replace_aliased_ids},
    ledger::Ledger,
    settlement::accept_closed_id,
    stall::StallMonitor,
};

/// A height is used for this long after a read or a result has shown it. Under load, results arrive
/// more often, so no submission waits for a read.
const HEIGHT_MAX_AGE: Duration = Duration::from_millis(100);
const HEIGHT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// The most conflicts of one submission whose originals are read at a time.
const MAX_CONCURRENT_CONFLICTS: usize = 512;

/// Begins the submissions of one process. Clones share everything.
#[derive(Clone)]
pub struct Settler {
    client: Client,
    heights: Arc<HeightTracker>,
    /// When the last successful read of the height ended. It is locked during a read.
    height_read_at: Arc<Mutex<Option<Instant>>>,
    registry: Arc<Registry>,
    stall_monitor: Arc<StallMonitor>,
    timeout: Duration,
    /// The part of `timeout` that the process has spent before its first submission.
    start_delay: Arc<parking_lot::Mutex<Duration>>,
    /// Whether each submission is aborted from its start.
    is_aborted: bool,
    cancellation: CancellationToken,
}

/// The transfers of one request or file. After its deadline or a cancellation it sends nothing, and
/// every outstanding result is [`TransferResult::Unknown`].
pub struct Submission {
    settler: Settler,
    deadline: parking_lot::Mutex<Instant>,
    /// Whether the input was checked against no recent configuration, so that nothing is sent or read.
    is_aborted: AtomicBool,
    /// Set before anything is sent.
    start_height: OnceCell<Height>,
    /// The markers of all attempts at each payment that has no certified result yet.
    markers: parking_lot::Mutex<HashMap<TransferId, MarkerSet>>,
    /// The results above `start_height` whose entries an overlapping submission has made.
    foreign_cursors: parking_lot::Mutex<BTreeSet<Cursor>>,
    /// The member's registered elements, read at the first conflict.
    elements: OnceCell<Vec<IdElement>>,
    pub(crate) read_cost: AtomicU64,
}

impl Settler {
    /// Gives each submission `timeout` for its results.
    pub fn new(client: Client, timeout: Duration) -> Self {
        let heights = Arc::new(HeightTracker::new(client.clone()));
        let (height_read_at, registry, stall_monitor, cancellation) = Default::default();
        let (start_delay, is_aborted) = Default::default();
        Self {
            client,
            heights,
            height_read_at,
            registry,
            stall_monitor,
            timeout,
            start_delay,
            is_aborted,
            cancellation,
        }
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

    /// Returns whether a submission has waited for over two seconds to send, and still does.
    pub fn is_stalled(&self) -> bool {
        self.stall_monitor.is_stalled()
    }

    /// Returns the tracker, which also learns the heights of all results.
    pub fn get_heights(&self) -> &HeightTracker {
        &self.heights
    }

    /// Ends all current and future submissions. What they have sent may still settle.
    pub fn cancel_submissions(&self) {
        self.cancellation.cancel();
    }

    /// Registers `element` for the message type `type_name`, unless the member has an element for it.
    /// Returns the one in force, or `None` if the ledger gave no answer.
    pub async fn register_element(&self, type_name: &str, element: IdElement) -> Option<IdElement> {
        let submission = self.begin_submission();
        let ledger = Ledger::new(&submission);
        let registration =
            self.registry.register_once(&ledger, type_name, || async { Ok(element) });
        Some(registration.await.ok()?.element)
    }

    /// Returns the member's element for `type_name`, if any, or `None` if the ledger gave no answer.
    pub async fn fetch_element(&self, type_name: &str) -> Option<Option<IdElement>> {
        let submission = self.begin_submission();
        self.registry.fetch_own_element(&Ledger::new(&submission), type_name).await.ok()
    }

    /// Starts the timeout.
    pub fn begin_submission(&self) -> Submission {
        let start_delay = take(&mut *self.start_delay.lock());
        Submission {
            settler: self.clone(),
            deadline: (Instant::now() + self.timeout.saturating_sub(start_delay)).into(),
            is_aborted: self.is_aborted.into(),
            start_height: OnceCell::new(),
            markers: Default::default(),
            foreign_cursors: Default::default(),
            elements: OnceCell::new(),
            read_cost: AtomicU64::new(0),
        }
    }

    /// Returns a recent certified height, and waits for as long as none can be read.
    async fn wait_for_height(&self) -> Height {
        while !self.heights.is_recent(HEIGHT_MAX_AGE) && !self.refresh_height().await {
            sleep(HEIGHT_RETRY_DELAY).await;
        }
        self.heights.get_known_height()
    }

    /// Returns whether a read has succeeded. It has a task of its own, so it completes even if the
    /// caller stops waiting.
    async fn refresh_height(&self) -> bool {
        let mut read_at = Arc::clone(&self.height_read_at).lock_owned().await;
        if read_at.is_some_and(|time| time.elapsed() <= HEIGHT_MAX_AGE) {
            return true;
        }
        let heights = Arc::clone(&self.heights);
        let read = tokio::spawn(async move {
            *read_at = heights.refresh_height().await.ok().map(|()| Instant::now());
            read_at.is_some()
        });
        read.await.unwrap_or(false)
    }
}

impl Submission {
    /// Returns the client, for reads.
    pub fn get_client(&self) -> &Client {
        &self.settler.client
    }

    /// Returns whether `entry` is known to have been made by another submission.
    pub fn is_repeat(&self, entry: &CertifiedEntry) -> bool {
        let cursor = entry.get_cursor();
        self.start_height.get().is_none_or(|start_height| cursor.height <= *start_height)
            || self.foreign_cursors.lock().contains(&cursor)
    }

    /// Returns whether `result` is the settlement of an earlier submission.
    pub fn is_already_settled(&self, result: &TransferResult) -> bool {
        matches!(result, TransferResult::Certified(entry)
            if entry.get_outcome() == Outcome::Settled && self.is_repeat(entry))
    }

    /// Returns the cost of the reads so far: 1 for a look-up of an own id, 128 for a whole block, and
    /// 16 for any other read, such as a batch of payloads.
    pub fn get_read_cost(&self) -> u64 {
        self.read_cost.load(Ordering::Relaxed)
    }

    /// Starts the timeout again, for a file that takes longer than one timeout but makes progress.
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
        let deadline = *self.deadline.lock();
        tokio::select! {
            biased;
            output = timeout_at(deadline, future) => output.ok(),
            () = self.settler.cancellation.cancelled() => None,
        }
    }

    /// Submits all of `transfers`, and returns their results in the same order.
    pub async fn settle_transfers(&self, mut transfers: Vec<Transfer>) -> Vec<TransferResult> {
        if self.resolve_ids(&mut transfers).await.is_none() {
            return vec![TransferResult::Unknown; transfers.len()];
        }
        let start_transfers = async {
            let mut pending_transfers = Vec::with_capacity(transfers.len());
            for transfer in transfers {
                pending_transfers.push(self.start_transfer(transfer).await);
            }
            pending_transfers
        };
        let ledger = &Ledger::new(self);
        stream::iter(self.watch_sending(start_transfers).await)
            .then(|pending| self.wait_for_entry(pending))
            .map(|result| self.resolve_conflict(ledger, result))
            .buffered(MAX_CONCURRENT_CONFLICTS)
            .boxed()
            .collect()
            .await
    }

    /// Replaces each id that is an alias of an ISO 20022 transaction with the same values. After
    /// `None`, the transfers must not be sent.
    pub(crate) async fn resolve_ids(&self, transfers: &mut [Transfer]) -> Option<()> {
        if transfers.is_empty() {
            return Some(());
        }
        let ledger = Ledger::new(self);
        let (result, time) =
            join(replace_aliased_ids(&ledger, transfers), self.wait_for_ledger_time()).await;
        time.and(result.ok())
    }

    pub(crate) fn get_registry(&self) -> &Registry {
        &self.settler.registry
    }

    /// Awaits `sending`, and makes [`Settler::is_stalled`] true if that takes long.
    pub(crate) async fn watch_sending<T>(&self, sending: impl Future<Output = T>) -> T {
        self.settler.stall_monitor.watch_sending(sending).await
    }

    /// Returns `None` if `transfer`, which must be well formed, was not sent.
    pub(crate) async fn start_transfer(&self, transfer: Transfer) -> Option<PendingTransfer> {
        if self.settler.cancellation.is_cancelled() || Instant::now() >= *self.deadline.lock() {
            return None;
        }
        self.run_until_deadline(self.read_start_height()).await?;
        let client = &self.settler.client;
        // Nobody asks which submission has made a record.
        if transfer.creditor == OPERATOR {
            return self.run_until_deadline(client.submit(transfer)).await?.ok();
        }
        let markers = self.markers.lock().entry(transfer.id).or_default().clone();
        self.run_until_deadline(client.submit_marked(transfer, &markers)).await?.ok()
    }

    /// Returns the time of a recent certified block.
    pub(crate) async fn wait_for_ledger_time(&self) -> Option<u64> {
        self.watch_sending(self.run_until_deadline(self.read_start_height())).await?;
        Some(self.settler.heights.get_known_time_ms())
    }

    async fn read_start_height(&self) {
        self.start_height.get_or_init(|| Box::pin(self.settler.wait_for_height())).await;
    }

    /// Turns a conflict with a record into one with its payment, and a conflict over a reference of
    /// several payments into one with a record.
    pub(crate) async fn resolve_conflict(
        &self,
        ledger: &Ledger<'_>,
        result: TransferResult,
    ) -> TransferResult {
        match result {
            TransferResult::Conflict(entry) => {
                let original = Box::pin(self.find_original(ledger, entry)).await;
                original.map_or(TransferResult::Unknown, TransferResult::Conflict)
            }
            result => result,
        }
    }

    async fn find_original(
        &self,
        ledger: &Ledger<'_>,
        holder: CertifiedEntry,
    ) -> Option<CertifiedEntry> {
        let read_elements = || self.get_registry().list_elements(ledger, ledger.get_member(), None);
        // A file with many conflicts would otherwise wait for one read after another.
        if holder.get_entry().is_record()
            || !self.elements.get_or_try_init(read_elements).await.ok()?.is_empty()
        {
            let reuse_id = derive_reuse_id(holder.get_entry().instruction.id);
            if let Some(record) = ledger.find_entry(reuse_id, 0).await.ok()? {
                return Some(record);
            }
        }
        Some(follow_records(ledger, holder.clone()).await.ok()?.unwrap_or(holder))
    }

    /// A transfer that was not sent is unknown too, because an earlier attempt may have sent it.
    pub(crate) async fn wait_for_entry(&self, pending: Option<PendingTransfer>) -> TransferResult {
        let Some(pending) = pending else { return TransferResult::Unknown };
        let result = self.run_until_deadline(tokio::task::unconstrained(pending)).await;
        if let Some(TransferResult::Certified(entry) | TransferResult::Conflict(entry)) = &result {
            self.settler.heights.record_header(entry.get_header());
        }
        if let Some(TransferResult::Certified(entry)) = &result
            && self.classify_origin(entry).await.is_none()
        {
            return TransferResult::Unknown;
        }
        result.map_or(TransferResult::Unknown, accept_closed_id)
    }

    /// Makes [`Self::is_repeat`] exact for `entry`. Returns `None` if the ledger gave no answer.
    async fn classify_origin(&self, entry: &CertifiedEntry) -> Option<()> {
        let id = entry.get_entry().instruction.id;
        let markers = self.markers.lock().remove(&id);
        let Some(markers) = markers.filter(|_| !self.is_repeat(entry)) else { return Some(()) };
        let Some(is_own) = self.has_own_marker(entry, &markers).await else {
            // Without `markers`, a later `has_made_entry` would report a repeat.
            self.markers.lock().insert(id, markers);
            return None;
        };
        if !is_own {
            self.foreign_cursors.lock().insert(entry.get_cursor());
        }
        Some(())
    }

    /// Returns whether this submission has made `entry`, which a look-up found after a conflict.
    pub(crate) async fn has_made_entry(&self, entry: &CertifiedEntry) -> Option<bool> {
        let was_sent = self.markers.lock().contains_key(&entry.get_entry().instruction.id);
        self.classify_origin(entry).await?;
        Some(was_sent && !self.is_repeat(entry))
    }

    /// Forgets the attempts at the transfer `id` if `holder`, with which it conflicts, is not theirs.
    /// The ledger then skipped them, and their markers may precede another submission's entry.
    pub(crate) async fn discard_blocked_attempts(
        &self,
        id: TransferId,
        holder: &CertifiedEntry,
    ) -> Option<()> {
        let Some(markers) = self.markers.lock().get(&id).cloned() else { return Some(()) };
        if self.is_repeat(holder) || !self.has_own_marker(holder, &markers).await? {
            self.markers.lock().remove(&id);
        }
        Some(())
    }

    async fn has_own_marker(&self, entry: &CertifiedEntry, markers: &MarkerSet) -> Option<bool> {
        let read = async {
            loop {
                match self.settler.client.is_own_entry(entry, markers).await {
                    Err(ReadError::Timeout { .. }) => {}
                    result => return result.ok(),
                }
            }
        };
        self.run_until_deadline(tokio::task::unconstrained(read)).await?
    }
}
