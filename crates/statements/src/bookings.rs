//! Reads the entries of a statement.

use std::{
    collections::{BTreeMap, VecDeque},
    mem::take,
};

use pelham_client::{
    CertifiedEntry, Client, PayloadResult, PaymentKey, ReadOptions, RecentMap, StreamOptions,
};
use pelham_iso20022::camt053::{Booking, Totals};
use pelham_payments::{
    CheckedContent, build_booking,
    spool::{Spool, SpoolWriter},
};
use pelham_types::{CurrencyCode, Height, client_protocol::Cursor};
use tokio::{task::JoinSet, time::Instant};

use crate::{Detail, StatementError, StatementOptions};

/// A page's scan gets this fraction of the time that remains when its first blocks arrive.
const SCAN_TIME_DIVISOR: u32 = 4;
/// The payload bytes and the entry count at which the queued entries' references are read.
const MAX_QUEUED_BYTES: usize = 8 << 20;
const MAX_QUEUED_COUNT: usize = 8192;
/// The most queues whose references are read at a time, each by a task of its own.
const MAX_PENDING_READS: usize = 6;
/// The least number of open payments whose first entries are kept. Older ones are read again.
const MIN_OPEN_PAYMENT_COUNT: usize = 32_768;

/// The settled entries of a page.
pub(crate) struct Bookings {
    /// Empty if only the totals are requested.
    pub spool: Spool<Booking>,
    pub totals: BTreeMap<CurrencyCode, Totals>,
    /// The height up to which they are complete.
    pub closing_height: Height,
    /// The number of entries whose payload no key decrypts.
    pub unreadable_count: u64,
}

/// Consecutive bookings, and the number of them whose payload no key decrypts.
type BookingBatch = (Vec<Booking>, u64);

struct BookingWriter<'a> {
    client: &'a Client,
    options: &'a StatementOptions,
    spool: SpoolWriter<Booking>,
    queue: Vec<CertifiedEntry>,
    queued_bytes: usize,
    /// In ledger order. Each set has one task, and dropping it cancels that.
    reads: VecDeque<JoinSet<Result<BookingBatch, StatementError>>>,
    unreadable_count: u64,
    totals: BTreeMap<CurrencyCode, Totals>,
    open_payments: RecentMap<PaymentKey, CertifiedEntry>,
}

/// Returns the settled entries above `opening`, up to `closing` unless the page limit ends them after an
/// earlier block.
pub(crate) async fn fetch_bookings(
    client: &Client,
    (opening, mut closing): (Height, Height),
    options: &StatementOptions,
    on_progress: impl Fn(u64, u64),
) -> Result<Bookings, StatementError> {
    let (from, read) = (Cursor { height: opening + 1, position: 0 }, options.read);
    let mut stream = client.stream_transfers(StreamOptions {
        from,
        include_outgoing: true,
        read,
        ..Default::default()
    });
    let spool = SpoolWriter::create()?;
    let mut writer = BookingWriter {
        client,
        options,
        spool,
        queue: Vec::new(),
        queued_bytes: 0,
        reads: VecDeque::new(),
        unreadable_count: 0,
        totals: BTreeMap::new(),
        open_payments: RecentMap::new(MIN_OPEN_PAYMENT_COUNT),
    };
    let is_full = |entry_count, first_read_at: Option<Instant>| {
        (options.page_limit).is_some_and(|limit| {
            entry_count >= limit.entry_count
                || first_read_at.is_some_and(|time| {
                    time.elapsed()
                        >= limit.deadline.saturating_duration_since(time) / SCAN_TIME_DIVISOR
                })
        })
    };
    // The page must include all of the block at `last_height`.
    let (mut entry_count, mut last_height, mut first_read_at) = (0, from.height, None);
    while stream.get_cursor().height <= closing {
        let next_height = stream.get_cursor().height;
        if next_height > last_height && is_full(entry_count, first_read_at) {
            closing = next_height - 1;
            break;
        }
        on_progress(next_height - from.height, closing - opening);
        let page = stream.next_page().await?;
        first_read_at.get_or_insert_with(Instant::now);
        for entry in page.into_iter().map(|transfer| transfer.entry) {
            let height = entry.get_cursor().height;
            if height > last_height && is_full(entry_count, first_read_at) {
                closing = closing.min(height - 1);
            }
            let entry = writer.join_entries(entry);
            if height <= closing && entry.get_entry().get_postings().next().is_some() {
                (entry_count, last_height) = (entry_count + 1, height);
                writer.append_entry(entry).await?;
            }
        }
    }
    writer.flush_queue(0).await?;
    let BookingWriter { spool, totals, unreadable_count, .. } = writer;
    Ok(Bookings {
        spool: spool.finish_writing()?,
        totals,
        closing_height: closing,
        unreadable_count,
    })
}

impl BookingWriter<'_> {
    /// Gives a completion its first entry, which has its references, if the statement has passed that.
    fn join_entries(&mut self, entry: CertifiedEntry) -> CertifiedEntry {
        if self.options.detail != Detail::References {
            return entry;
        }
        let key = entry.get_payment_key();
        if !entry.get_outcome().is_final() {
            drop(self.open_payments.insert_value(key, entry.clone(), 1));
        } else if entry.lacks_first_entry()
            && let Some(first) = self.open_payments.remove_value(&key)
        {
            return entry.with_first_entry(first);
        }
        entry
    }

    async fn append_entry(&mut self, entry: CertifiedEntry) -> Result<(), StatementError> {
        // A certified entry keeps the other entries of its block in memory.
        let header = entry.get_header();
        if self.queue.last().is_none_or(|last| last.get_header().height != header.height) {
            self.queued_bytes += header.entry_count as usize * pelham_types::Entry::LEAF_BYTES;
        }
        self.queued_bytes +=
            entry.get_first_entry().get_entry().instruction.payload_length as usize;
        self.queue.push(entry);
        if self.queued_bytes >= MAX_QUEUED_BYTES || self.queue.len() >= MAX_QUEUED_COUNT {
            // A page's scan must not run ahead of its payloads, which a slow link would deliver too late.
            let is_page = self.options.page_limit.is_some();
            self.flush_queue(if is_page { 0 } else { MAX_PENDING_READS - 1 }).await?;
        }
        Ok(())
    }

    /// Starts reading the queue, and writes the oldest bookings until `max_pending_count` reads are left.
    async fn flush_queue(&mut self, max_pending_count: usize) -> Result<(), StatementError> {
        let read = (self.options.detail == Detail::References).then_some(self.options.read);
        let mut task = JoinSet::new();
        task.spawn(read_bookings(self.client.clone(), take(&mut self.queue), read));
        self.reads.push_back(task);
        self.queued_bytes = 0;
        while self.reads.len() > max_pending_count
            && let Some(task) = self.reads.pop_front()
        {
            let (bookings, unreadable_count) = task.join_all().await.remove(0)?;
            self.unreadable_count += unreadable_count;
            for booking in bookings {
                let totals = self.totals.entry(booking.entry.instruction.currency).or_default();
                totals.add_change(booking.get_balance_change(self.client.get_member()));
                if self.options.detail != Detail::Totals {
                    self.spool.append_record(&booking)?;
                }
            }
        }
        Ok(())
    }
}

/// Returns the bookings of `entries`. They have references only with the options `read`.
async fn read_bookings(
    client: Client,
    mut entries: Vec<CertifiedEntry>,
    read: Option<ReadOptions>,
) -> Result<BookingBatch, StatementError> {
    let mut contents = Vec::new();
    if let Some(read) = read {
        let result =
            client.join_contents(&mut Vec::from_iter(&mut entries), usize::MAX, read).await;
        contents = result.map_err(StatementError::References)?;
    }
    let unreadable = contents
        .iter()
        .filter(|x| matches!(x.payload, PayloadResult::MissingKey | PayloadResult::Lost));
    let configuration = client.get_configuration();
    let build = |(index, entry)| {
        let content = contents.get(index).map(|x| CheckedContent::new(&configuration, entry, x));
        build_booking(&configuration, entry, content.map(|x| x.references).unwrap_or_default())
    };
    Ok((entries.iter().enumerate().map(build).collect(), unreadable.count() as u64))
}
