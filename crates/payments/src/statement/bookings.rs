//! Reads the entries of a statement.

use pelham_client::{CertifiedEntry, Client, PayloadResult, StreamOptions};
use pelham_iso20022::camt053::Booking;
use pelham_types::{Height, client_protocol::Cursor};
use tokio::time::Instant;

use super::{StatementError, StatementOptions};
use crate::{
    booking::build_booking,
    spool::{Spool, SpoolWriter},
};

/// A page's scan gets this fraction of the time that remains when its first blocks arrive.
const SCAN_TIME_DIVISOR: u32 = 4;
/// The payload bytes and the entry count at which the queued entries' references are read.
const MAX_QUEUED_BYTES: usize = 8 << 20;
const MAX_QUEUED_COUNT: usize = 8192;

struct BookingWriter<'a> {
    client: &'a Client,
    options: &'a StatementOptions,
    spool: SpoolWriter<Booking>,
    queue: Vec<CertifiedEntry>,
    queued_bytes: usize,
    unreadable_count: u64,
}

/// Returns the settled entries above `opening`, and the height up to which they are complete. That
/// is `closing`, unless the page limit ends them after an earlier block. Also returns the number
/// of entries whose payload no key decrypts.
pub(super) async fn fetch_bookings(
    client: &Client,
    (opening, mut closing): (Height, Height),
    options: &StatementOptions,
    on_progress: impl Fn(u64, u64),
) -> Result<(Spool<Booking>, Height, u64), StatementError> {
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
        unreadable_count: 0,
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
            if height <= closing && entry.get_entry().get_postings().next().is_some() {
                (entry_count, last_height) = (entry_count + 1, height);
                writer.append_entry(entry).await?;
            }
        }
    }
    writer.flush_queue().await?;
    Ok((writer.spool.finish_writing()?, closing, writer.unreadable_count))
}

impl BookingWriter<'_> {
    async fn append_entry(&mut self, entry: CertifiedEntry) -> Result<(), StatementError> {
        // A certified entry keeps the other entries of its block in memory.
        let header = entry.get_header();
        if self.queue.last().is_none_or(|last| last.get_header().height != header.height) {
            self.queued_bytes += header.entry_count as usize * pelham_types::Entry::LEAF_BYTES;
        }
        self.queued_bytes += entry.get_entry().instruction.payload_length as usize;
        self.queue.push(entry);
        if self.queued_bytes >= MAX_QUEUED_BYTES || self.queue.len() >= MAX_QUEUED_COUNT {
            self.flush_queue().await?;
        }
        Ok(())
    }

    async fn flush_queue(&mut self) -> Result<(), StatementError> {
        let mut contents = Vec::new();
        if self.options.include_references {
            let read = self.client.get_contents(&self.queue, self.options.read);
            contents = read.await.map_err(StatementError::References)?;
            let unreadable = contents.iter().filter(|x| x.payload == PayloadResult::MissingKey);
            self.unreadable_count += unreadable.count() as u64;
        }
        for (index, entry) in self.queue.drain(..).enumerate() {
            self.spool.append_record(&build_booking(&entry, contents.get(index)))?;
        }
        self.queued_bytes = 0;
        Ok(())
    }
}
