//! The stream of a member's transfers.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use pelham_types::{
    Entry, Partition,
    client_protocol::{Cursor, PayloadResult},
};
use tokio::{sync::mpsc, task::JoinSet, time::Instant};

use super::{
    ReadOptions, Reader, TransferContent,
    account_page::AccountPageQuery,
    download::{STREAM_QUEUE, StreamQueue},
    follower::{PageResult, follow_ledger},
    prefetch::Subscription,
};
use crate::{CertifiedEntry, ReadError, endpoint::get_unix_time_ms};

/// The most payload bytes that one call of `next_page` returns.
const MAX_DELIVERY_BYTES: usize = 4 << 20;
/// The most payload bytes that are fetched ahead: a second of 200,000 payloads of 2 KiB. The window
/// starts at one delivery, and grows only while it is full and the caller waits.
const MAX_WINDOW_BYTES: usize = 400 << 20;
/// The least window of a stream that has caught up.
const LIVE_WINDOW_BYTES: usize = 96 << 20;
const MAX_DELIVERY_COUNT: usize = 128;
/// A shorter call of `next_page` has not waited for a validator.
const MIN_WAIT: Duration = Duration::from_millis(2);

/// What a [`TransferStream`] returns.
#[derive(Clone, Copy, Debug, Default)]
pub struct StreamOptions {
    /// The first cursor to consider. The default is the start of the ledger.
    pub from: Cursor,
    /// Whether to return the transfers that the member sent, as well as those it received.
    pub include_outgoing: bool,
    /// Whether to fetch each transfer's payload.
    pub include_payloads: bool,
    /// The validators to read from.
    pub read: ReadOptions,
}

/// A transfer to or from the member. It moved funds only if its outcome is `Settled`.
#[derive(Clone, Debug)]
pub struct StreamedTransfer {
    /// The transfer and its outcome.
    pub entry: CertifiedEntry,
    /// The payload, if [`StreamOptions::include_payloads`] is set.
    pub payload: Option<PayloadResult>,
    /// The text from which the id is derived, if payloads are included and the debtor sent it.
    pub reference: Option<String>,
}

/// A member's transfers in ledger order, each exactly once.
///
/// The stream reads only the member's entries, with a certified count of them, so no number of
/// dishonest validators can make it skip a transfer.
///
/// While it is current, most payloads arrive before their transfers are certified. It fetches the
/// others while it reads later blocks, so its rate does not depend on the round trip.
pub struct TransferStream {
    reader: Arc<Reader>,
    options: StreamOptions,
    /// The task that reads the pages, once it has started. Dropping the set stops it.
    follower: Option<(JoinSet<()>, mpsc::Receiver<PageResult>)>,
    /// The entries that were read but not yet returned are in `deliveries`, and then in `entries`.
    deliveries: VecDeque<Delivery>,
    entries: Vec<CertifiedEntry>,
    /// The cursor after those entries.
    next: Cursor,
    /// In which the deliveries wait for the client's window.
    queue: u64,
    window_bytes: usize,
    max_window_bytes: usize,
    filter: Box<dyn Fn(&Entry) -> bool + Send + Sync>,
    /// Whether a page has reached the newest block.
    has_caught_up: bool,
    accepts_pushes: bool,
    include_records: bool,
    include_all_members: bool,
    partition: Partition,
    subscription: Option<Subscription>,
}

/// Entries whose payloads are being fetched.
struct Delivery {
    entries: Arc<[CertifiedEntry]>,
    size_bytes: usize,
    queue: StreamQueue,
    /// Empty after a failure.
    fetch: JoinSet<Result<Vec<TransferContent>, ReadError>>,
}

impl TransferStream {
    pub(crate) fn new(reader: Arc<Reader>, options: StreamOptions) -> Self {
        Self {
            queue: reader.downloads.create_queue(),
            reader,
            options,
            follower: None,
            deliveries: VecDeque::new(),
            entries: Vec::new(),
            next: options.from.max(Cursor { height: 1, position: 0 }),
            window_bytes: MAX_DELIVERY_BYTES,
            has_caught_up: false,
            max_window_bytes: MAX_WINDOW_BYTES,
            filter: Box::new(|_| true),
            accepts_pushes: options.include_payloads,
            include_records: false,
            include_all_members: false,
            partition: Partition::ALL,
            subscription: None,
        }
    }

    /// Omits the transfers that `filter` rejects, and does not fetch their payloads.
    pub fn set_filter(&mut self, filter: impl Fn(&Entry) -> bool + Send + Sync + 'static) {
        self.filter = Box::new(filter);
    }

    /// Makes a new stream return only the transfers of `partition`, and download only those.
    /// Each partition needs a cursor of its own.
    pub fn with_partition(self, partition: Partition) -> Self {
        Self { partition, ..self }
    }

    /// Makes the outgoing entries of a new stream include the member's keys, slots and markers.
    pub fn with_records(self) -> Self {
        Self { include_records: true, ..self }
    }

    /// Makes a new stream return the transfers of all members. It reads whole blocks, which at a high
    /// load only an observer serves fast enough. Only the supervisor can include their payloads.
    pub fn with_all_members(self) -> Self {
        Self { include_all_members: true, accepts_pushes: false, ..self }
    }

    /// Has no payloads pushed, for a caller whose filter rejects the incoming transfers.
    pub fn disable_pushes(&mut self) {
        self.accepts_pushes = false;
    }

    /// Limits the payloads that are fetched ahead of the caller to `max_bytes`, or 4 MiB if that is more.
    pub fn set_max_window_bytes(&mut self, max_bytes: usize) {
        self.max_window_bytes = max_bytes.max(MAX_DELIVERY_BYTES);
    }

    /// Returns the cursor from which a new stream continues after the pages returned so far.
    pub fn get_cursor(&self) -> Cursor {
        let entries = self.deliveries.front().map_or(&self.entries[..], |first| &first.entries);
        entries.first().map_or(self.next, CertifiedEntry::get_cursor)
    }

    /// Waits for the next certified blocks, and returns the member's transfers in them, which may
    /// be none. After an error or a cancellation, the next call continues without loss.
    pub async fn next_page(&mut self) -> Result<Vec<StreamedTransfer>, ReadError> {
        let called_at = Instant::now();
        let StreamOptions { include_payloads, read, .. } = self.options;
        if self.has_caught_up && self.accepts_pushes && read.validator.is_none() {
            self.subscription
                .get_or_insert_with(|| self.reader.subscribe_to_payloads(self.partition));
            self.window_bytes = self.window_bytes.max(LIVE_WINDOW_BYTES);
        }
        loop {
            while include_payloads && self.start_delivery() {}
            let query = AccountPageQuery {
                from: self.next,
                min_height: read.min_height,
                partition: self.partition,
                include_outgoing: self.options.include_outgoing,
                include_records: self.include_records,
                include_all_members: self.include_all_members,
            };
            let Self { reader, options, follower, deliveries, entries, .. } = self;
            let (_, pages) = follower.get_or_insert_with(|| start_follower(reader, query, read));
            let result = tokio::select! {
                biased;
                payloads = wait_for_payloads(deliveries.front_mut(), reader, options.read) => {
                    return Ok(self.finish_delivery(payloads?, called_at.elapsed() >= MIN_WAIT));
                }
                Some(result) = pages.recv(), if entries.is_empty() => result,
            };
            let mut page = match result {
                Ok(page) => page,
                Err((error, failed_at)) if failed_at >= called_at => return Err(error),
                // The follower is already trying again.
                Err(_) => continue,
            };
            let header = &page.proof.header;
            let age_ms = get_unix_time_ms().saturating_sub(header.time_ms);
            tracing::debug!(header.height, age_ms, page.entry_count, page.is_full, "read a page");
            self.has_caught_up |= !page.is_full;
            self.next = page.next;
            let is_selected = |entry: &Entry| {
                self.partition.contains_id(entry.instruction.id) && (self.filter)(entry)
            };
            page.entries.retain(|entry| is_selected(entry.get_entry()));
            let is_idle = page.entries.is_empty() && self.deliveries.is_empty();
            if is_idle || !include_payloads {
                let build_transfer =
                    |entry| StreamedTransfer { entry, payload: None, reference: None };
                return Ok(page.entries.into_iter().map(build_transfer).collect());
            }
            self.entries = page.entries;
        }
    }

    /// Starts fetching the payloads of the first `entries`, and returns whether the window had room.
    fn start_delivery(&mut self) -> bool {
        let mut size_bytes = 0;
        let fitting = self.entries.iter().take_while(|entry| {
            size_bytes += entry.get_entry().instruction.payload_length as usize;
            size_bytes <= MAX_DELIVERY_BYTES
        });
        let (length, size_bytes) = (fitting.count(), size_bytes.min(MAX_DELIVERY_BYTES));
        let pending_bytes: usize = self.deliveries.iter().map(|x| x.size_bytes).sum();
        if length == 0
            || self.deliveries.len() == MAX_DELIVERY_COUNT
            || pending_bytes + size_bytes > self.window_bytes.min(self.max_window_bytes)
        {
            return false;
        }
        let entries = self.entries.drain(..length).collect();
        let queue = StreamQueue { number: self.queue, is_current: self.subscription.is_some() };
        let mut delivery = Delivery { entries, size_bytes, queue, fetch: JoinSet::new() };
        delivery.start_fetch(&self.reader, self.options.read);
        self.deliveries.push_back(delivery);
        true
    }

    fn finish_delivery(
        &mut self,
        payloads: Vec<TransferContent>,
        has_waited: bool,
    ) -> Vec<StreamedTransfer> {
        let delivery = self.deliveries.pop_front().expect("the payloads are the first delivery's");
        if has_waited && !self.entries.is_empty() {
            self.window_bytes = MAX_WINDOW_BYTES.min(2 * self.window_bytes);
        }
        let pairs = delivery.entries.iter().cloned().zip(payloads);
        let build_transfer = |(entry, TransferContent { payload, reference })| StreamedTransfer {
            entry,
            payload: Some(payload),
            reference,
        };
        pairs.map(build_transfer).collect()
    }
}

impl Delivery {
    fn start_fetch(&mut self, reader: &Arc<Reader>, options: ReadOptions) {
        let (reader, entries) = (Arc::clone(reader), Arc::clone(&self.entries));
        let read = async move { reader.get_contents(&entries, options).await };
        self.fetch.spawn(STREAM_QUEUE.scope(self.queue, read));
    }
}

fn start_follower(
    reader: &Arc<Reader>,
    query: AccountPageQuery,
    read: ReadOptions,
) -> (JoinSet<()>, mpsc::Receiver<PageResult>) {
    let (mut task, (sender, pages)) = (JoinSet::new(), mpsc::channel(1));
    task.spawn(follow_ledger(Arc::clone(reader), query, read.validator, sender));
    (task, pages)
}

/// Never completes without a `delivery`. Cancel-safe.
async fn wait_for_payloads(
    delivery: Option<&mut Delivery>,
    reader: &Arc<Reader>,
    options: ReadOptions,
) -> Result<Vec<TransferContent>, ReadError> {
    let Some(delivery) = delivery else { return std::future::pending().await };
    if delivery.fetch.is_empty() {
        delivery.start_fetch(reader, options);
    }
    match delivery.fetch.join_next().await {
        Some(Ok(result)) => result,
        Some(Err(error)) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is shutting down.
        _ => std::future::pending().await,
    }
}
