//! Reads many payloads in *parts*, which share the client's [`DownloadWindow`].
//!
//! *Queues* take turns at the window: one for each stream, and one for each other read. The oldest
//! read of a queue goes first. A part that outlasts both its hedge delay and the stall
//! timeout *expires*: it leaves the window, and its payloads are requested again in smaller parts.
//! Its late response still counts. A smallest part goes on hedging instead, and only its own read
//! waits for it.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use futures_util::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use pelham_flow::{
    DownloadWindow, SendMark,
    config::{MAX_COPY_BYTES, MIN_PART_BYTES},
};
use pelham_types::{
    ValidatorIndex,
    client_protocol::{Cursor, MAX_PAGE_PAYLOAD_BYTES, MAX_PAGE_PAYLOADS, PayloadResult},
};
use tokio::{
    sync::{Notify, Semaphore, SemaphorePermit},
    time::sleep,
};

use super::{
    Reader,
    congestion::{Backlog, CongestionControl, StreamLoad},
};
use crate::{CertifiedEntry, ReadError};

/// A smaller payload counts as this much, because it can cost each holder a read of its log.
const MIN_PAYLOAD_BYTES: usize = MAX_PAGE_PAYLOAD_BYTES / MAX_PAGE_PAYLOADS;
/// The payloads of interrupted reads are dropped once they exceed this.
const MAX_RETAINED_BYTES: usize = 32 << 20;
/// The bytes of the small reads that may be in flight outside the window, whose hedges nothing paces.
const MAX_BYPASS_BYTES: usize = 2 * MAX_COPY_BYTES;
/// The time between two checks for expired parts.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The read timeout leaves time for at least this many requests of a part.
const MIN_REQUESTS_PER_TIMEOUT: u32 = 3;
/// The read timeouts that a part may take while requests are paced, because a replica can trickle for ever.
const MAX_PACED_TIMEOUT_COUNT: u32 = 30;

tokio::task_local! {
    /// The stream for which this task reads.
    pub(super) static STREAM_QUEUE: StreamQueue;
}

#[derive(Clone, Copy)]
pub(super) struct StreamQueue {
    /// From [`Downloads::create_queue`].
    pub number: u64,
    /// Whether the stream has caught up with the ledger's entries, and takes pushes.
    pub is_current: bool,
}

/// What a client's large reads share.
pub(super) struct Downloads {
    state: Mutex<SharedState>,
    /// Signals that another read may get the window.
    window_signal: Notify,
    /// The unused part of [`MAX_BYPASS_BYTES`].
    bypass_bytes: Semaphore,
}

struct SharedState {
    window: DownloadWindow,
    /// Each queue and the numbers of its reads that have a part to send. The first has its turn.
    queues: VecDeque<(u64, BTreeSet<u64>)>,
    /// The time since which `queues` has not been empty.
    backlogged_since_us: Option<u64>,
    /// The reads of current streams that have unsent payloads, by number.
    backlogs: BTreeMap<u64, Backlog>,
    load: StreamLoad,
    /// The last number of a read or a queue.
    last_number: u64,
    delivered_at_us: u64,
    /// What failed or cancelled reads had received, for their next attempts.
    retained: BTreeMap<Cursor, PayloadResult>,
    retained_bytes: usize,
}

/// One request's payloads.
pub(super) struct Part<'a> {
    reader: &'a Reader,
    indexes: Vec<usize>,
    size_bytes: usize,
    started_at_us: u64,
    state: Mutex<PartState>,
}

#[derive(Default)]
struct PartState {
    has_left_window: bool,
    /// Whether other parts have replaced it.
    is_retired: bool,
    marks: BTreeMap<ValidatorIndex, SendMark>,
    /// That of the request with the latest valid answer.
    answer_mark: Option<SendMark>,
}

/// One read.
struct Download<'a> {
    reader: &'a Reader,
    queue: u64,
    number: u64,
    entries: &'a [CertifiedEntry],
    results: Vec<Option<PayloadResult>>,
    missing_count: usize,
    /// The indexes of the missing payloads that are in none of `parts`.
    unsent: BTreeSet<usize>,
    /// Those that are neither finished nor retired.
    parts: Vec<Arc<Part<'a>>>,
    max_part_bytes: usize,
}

/// Returns the bytes that `entry` takes in the window.
pub(super) fn get_charged_bytes(entry: &CertifiedEntry) -> usize {
    MIN_PAYLOAD_BYTES.max(entry.get_entry().instruction.payload_length as usize)
}

pub(super) fn is_stream_current() -> bool {
    STREAM_QUEUE.try_with(|queue| queue.is_current) == Ok(true)
}

impl Downloads {
    pub fn new(horizon_us: u64) -> Self {
        let state = SharedState {
            window: DownloadWindow::new(horizon_us),
            queues: VecDeque::new(),
            backlogged_since_us: None,
            backlogs: BTreeMap::new(),
            load: StreamLoad::default(),
            last_number: 0,
            delivered_at_us: 0,
            retained: BTreeMap::new(),
            retained_bytes: 0,
        };
        let bypass_bytes = Semaphore::new(MAX_BYPASS_BYTES);
        Self { state: Mutex::new(state), window_signal: Notify::new(), bypass_bytes }
    }

    /// Returns a permit if a read of `size_bytes` need not use the window.
    pub fn try_bypass_window(&self, size_bytes: usize) -> Option<SemaphorePermit<'_>> {
        (size_bytes <= MAX_COPY_BYTES).then_some(())?;
        self.bypass_bytes.try_acquire_many(size_bytes as u32).ok()
    }

    pub fn is_idle(&self) -> bool {
        self.state.lock().window.is_idle()
    }

    /// Returns whether reads have waited for the window without a pause for a whole horizon.
    pub fn is_backlogged(&self, now_us: u64) -> bool {
        let state = self.state.lock();
        let horizon_us = state.window.get_stall_timeout_us() / 2;
        state.backlogged_since_us.is_some_and(|since_us| now_us >= since_us + horizon_us)
    }

    /// Adds `load` to the period, if this task reads for a current stream.
    pub fn record_load(&self, load: StreamLoad) {
        if is_stream_current() {
            let total = &mut self.state.lock().load;
            total.certified_bytes += load.certified_bytes;
            total.missing_bytes += load.missing_bytes;
        }
    }

    /// Passes the period that ends at `now_us` to `control`.
    pub fn end_period(&self, now_us: u64, control: &mut CongestionControl) {
        let state = &mut *self.state.lock();
        let (load, backlog) = (std::mem::take(&mut state.load), state.backlogs.values().next());
        control.end_period(now_us, load, backlog.copied(), state.window.get_bytes_per_us());
    }

    pub fn record_push(&self, now_us: u64, size_bytes: usize) {
        self.state.lock().window.record_push(now_us, size_bytes);
    }

    pub fn create_queue(&self) -> u64 {
        self.state.lock().take_number()
    }
}

impl SharedState {
    fn take_number(&mut self) -> u64 {
        self.last_number += 1;
        self.last_number
    }

    /// Makes the read `number` wait in `queue`, and returns whether it is its turn.
    fn enqueue_read(&mut self, now_us: u64, queue: u64, number: u64) -> bool {
        self.backlogged_since_us.get_or_insert(now_us);
        match self.queues.iter_mut().find(|(other, _)| *other == queue) {
            Some((_, numbers)) => _ = numbers.insert(number),
            None => self.queues.push_back((queue, [number].into())),
        }
        self.queues[0].1.first() == Some(&number)
    }

    /// Returns whether the read `number` was waiting.
    fn remove_read(&mut self, number: u64) -> bool {
        let was_waiting = self.queues.iter_mut().any(|(_, numbers)| numbers.remove(&number));
        self.queues.retain(|(_, numbers)| !numbers.is_empty());
        self.backlogged_since_us.take_if(|_| self.queues.is_empty());
        was_waiting
    }
}

impl Reader {
    /// Returns the stored payloads of `entries`. Fails if one part takes the read timeout, or if no
    /// read of this client receives anything for that long, unless the link is slow but busy.
    pub(super) async fn download_payloads(
        &self,
        entries: &[CertifiedEntry],
        validator: Option<ValidatorIndex>,
        is_urgent: bool,
    ) -> Result<Vec<PayloadResult>, ReadError> {
        let mut download = Download::new(self, entries, validator.is_none());
        let (mut fetches, started_at_us) = (FuturesUnordered::new(), self.replicas.get_time_us());
        while download.missing_count > 0 {
            let window_change = self.downloads.window_signal.notified();
            download.expire_parts();
            download.claim_pushes();
            while let Some(part) = download.start_part() {
                fetches.push(async move {
                    let selected = Vec::from_iter(part.indexes.iter().map(|&x| entries[x].clone()));
                    (self.fetch_part(&selected, validator, is_urgent, Some(&part)).await, part)
                });
            }
            if download.missing_count == 0 {
                break;
            }
            let active_at_us = started_at_us.max(self.downloads.state.lock().delivered_at_us);
            let idle_time = Duration::from_micros(self.replicas.get_time_us() - active_at_us);
            if download.parts.is_empty()
                && idle_time >= self.endpoint.options.read_timeout
                && !self.may_exceed_timeout(idle_time)
            {
                return Err(self.build_timeout_error("no validator has sent any payload"));
            }
            tokio::select! {
                biased;
                Some((result, part)) = fetches.next() => download.finish_part(&part, result)?,
                () = window_change => {}
                () = sleep(POLL_INTERVAL) => {}
            }
        }
        Ok(download.results.drain(..).flatten().collect())
    }

    /// Returns whether a large read goes on after a `wait` of over the read timeout. A new attempt
    /// would only compete with the responses that are arriving.
    pub(super) fn may_exceed_timeout(&self, wait: Duration) -> bool {
        wait / MAX_PACED_TIMEOUT_COUNT < self.endpoint.options.read_timeout && self.is_paced()
    }

    fn is_paced(&self) -> bool {
        let (now_us, is_receiving) =
            (self.replicas.get_time_us(), self.connections.is_any_receiving());
        self.downloads.state.lock().window.is_paced(now_us, is_receiving)
    }
}

impl<'a> Download<'a> {
    fn new(reader: &'a Reader, entries: &'a [CertifiedEntry], uses_retained: bool) -> Self {
        let state = &mut *reader.downloads.state.lock();
        let take_retained = |entry: &CertifiedEntry| {
            let result = uses_retained.then(|| state.retained.remove(&entry.get_cursor()))??;
            state.retained_bytes -= get_charged_bytes(entry);
            Some(result)
        };
        let results = Vec::from_iter(entries.iter().map(take_retained));
        let unsent = BTreeSet::from_iter((0..entries.len()).filter(|&x| results[x].is_none()));
        let number = state.take_number();
        if is_stream_current() {
            let waiting_since_us = reader.replicas.get_time_us();
            let ledger_time_us = entries[0].get_header().time_ms.saturating_mul(1000);
            state.backlogs.insert(number, Backlog { waiting_since_us, ledger_time_us });
        }
        Self {
            reader,
            queue: STREAM_QUEUE.try_with(|queue| queue.number).unwrap_or(number),
            number,
            entries,
            results,
            missing_count: unsent.len(),
            unsent,
            parts: Vec::new(),
            max_part_bytes: MAX_PAGE_PAYLOAD_BYTES,
        }
    }

    /// Returns the next part, if it is this read's turn and the window has room.
    fn start_part(&mut self) -> Option<Arc<Part<'a>>> {
        let Self { reader, number, entries, .. } = *self;
        let is_blocked = self.parts.iter().any(|part| part.state.lock().has_left_window);
        let is_paced = reader.is_paced();
        let mut state = reader.downloads.state.lock();
        if self.unsent.is_empty() && !is_blocked {
            state.backlogs.remove(&number);
        }
        if self.unsent.is_empty() || is_blocked {
            if state.remove_read(number) {
                reader.downloads.window_signal.notify_waiters();
            }
            return None;
        }
        if !state.enqueue_read(reader.replicas.get_time_us(), self.queue, number) {
            return None;
        }
        let max_bytes = state.window.get_part_bytes().min(self.max_part_bytes);
        let (mut indexes, mut size_bytes) = (Vec::new(), 0);
        for &index in &self.unsent {
            let entry_bytes = get_charged_bytes(&entries[index]);
            if size_bytes > 0 && size_bytes + entry_bytes > max_bytes {
                break;
            }
            indexes.push(index);
            size_bytes += entry_bytes;
        }
        let started_at_us = reader.replicas.get_time_us();
        let is_due = !is_paced || state.window.is_request_due(started_at_us);
        (is_due && state.window.try_reserve_bytes(started_at_us, size_bytes)).then_some(())?;
        if is_paced {
            state.window.record_paced_request(started_at_us);
        }
        if state.queues.len() > 1 {
            state.queues.rotate_left(1);
            reader.downloads.window_signal.notify_waiters();
        }
        indexes.iter().for_each(|index| _ = self.unsent.remove(index));
        let state = Mutex::default();
        self.parts.push(Arc::new(Part { reader, indexes, size_bytes, started_at_us, state }));
        self.parts.last().cloned()
    }

    /// Takes the unsent payloads that have been pushed since the read started, if it is this read's turn.
    fn claim_pushes(&mut self) {
        let next_number = (self.reader.downloads.state.lock().queues.front())
            .and_then(|(_, numbers)| numbers.first().copied());
        if next_number != Some(self.number) {
            return;
        }
        let mut cache = self.reader.prefetcher.cache.lock();
        self.unsent.retain(|&index| {
            let payload = cache.claim_payload(&self.entries[index].get_entry().instruction);
            self.missing_count -= usize::from(payload.is_some());
            self.results[index] = payload.map(PayloadResult::Available);
            self.results[index].is_none()
        });
    }

    fn expire_parts(&mut self) {
        let now_us = self.reader.replicas.get_time_us();
        let stall_timeout_us = self.reader.downloads.state.lock().window.get_stall_timeout_us();
        let is_expired = |part: &&Arc<Part>| {
            now_us >= part.started_at_us + stall_timeout_us.max(part.get_min_hedge_delay_us())
        };
        let expired = Vec::from_iter(self.parts.iter().filter(is_expired).cloned());
        self.reader.downloads.state.lock().window.detect_stall(now_us);
        for part in expired {
            part.leave_window();
            if part.is_splittable() {
                part.retire();
                self.max_part_bytes = MIN_PART_BYTES.max(part.size_bytes / 4);
                self.unsent.extend(part.indexes.iter().filter(|&&x| self.results[x].is_none()));
                self.parts.retain(|other| !Arc::ptr_eq(other, &part));
            }
        }
    }

    fn finish_part(
        &mut self,
        part: &Arc<Part<'a>>,
        result: Result<Vec<PayloadResult>, ReadError>,
    ) -> Result<(), ReadError> {
        let PartState { is_retired, has_left_window, answer_mark, .. } = *part.state.lock();
        self.parts.retain(|other| !Arc::ptr_eq(other, part));
        let payloads = match result {
            Err(_) if is_retired => return Ok(()),
            result => result?,
        };
        let mut new_bytes = 0;
        for (&index, payload) in part.indexes.iter().zip(payloads) {
            if self.results[index].replace(payload).is_none() {
                new_bytes += get_charged_bytes(&self.entries[index]);
                self.missing_count -= 1;
                self.unsent.remove(&index);
            }
        }
        // Smaller parts for the same payloads need no further request.
        for other in
            self.parts.extract_if(.., |x| x.indexes.iter().all(|&x| self.results[x].is_some()))
        {
            other.retire();
        }
        if let Some(mark) = answer_mark.filter(|_| new_bytes > 0) {
            let mut state = self.reader.downloads.state.lock();
            let now_us = self.reader.replicas.get_time_us();
            state.window.record_delivery(now_us, mark, new_bytes);
            state.delivered_at_us = now_us;
        }
        if !has_left_window {
            self.max_part_bytes = MAX_PAGE_PAYLOAD_BYTES.min(2 * self.max_part_bytes);
        }
        Ok(())
    }
}

impl Drop for Download<'_> {
    fn drop(&mut self) {
        let mut state = self.reader.downloads.state.lock();
        state.backlogs.remove(&self.number);
        if state.remove_read(self.number) {
            self.reader.downloads.window_signal.notify_waiters();
        }
        if state.retained_bytes > MAX_RETAINED_BYTES && self.results.iter().any(Option::is_some) {
            (state.retained, state.retained_bytes) = Default::default();
        }
        for (entry, result) in self.entries.iter().zip(self.results.drain(..)) {
            if result.is_some_and(|x| state.retained.insert(entry.get_cursor(), x).is_none()) {
                state.retained_bytes += get_charged_bytes(entry);
            }
        }
    }
}

impl Part<'_> {
    /// Returns whether the part must send no further request.
    pub fn is_retired(&self) -> bool {
        self.state.lock().is_retired
    }

    fn retire(&self) {
        self.state.lock().is_retired = true;
        self.leave_window();
    }

    fn is_splittable(&self) -> bool {
        self.indexes.len() > 1 && self.size_bytes > MIN_PART_BYTES
    }

    /// Returns whether a hedge is due for a request from `requested_at_us`. A part that will soon be
    /// split gets none.
    pub fn may_hedge(&self, now_us: u64, requested_at_us: u64) -> bool {
        let stall_timeout_us = self.reader.downloads.state.lock().window.get_stall_timeout_us();
        now_us >= requested_at_us + self.get_min_hedge_delay_us()
            && (now_us < self.started_at_us + stall_timeout_us / 2 || !self.is_splittable())
            && (!self.reader.is_paced()
                || self.reader.downloads.state.lock().window.is_request_due(now_us))
    }

    fn get_min_hedge_delay_us(&self) -> u64 {
        let max_delay = self.reader.endpoint.options.read_timeout / MIN_REQUESTS_PER_TIMEOUT;
        let window = &self.reader.downloads.state.lock().window;
        u128::from(window.get_min_hedge_delay_us(self.size_bytes)).min(max_delay.as_micros()) as u64
    }

    pub fn record_request(&self, validator: ValidatorIndex) {
        let now_us = self.reader.replicas.get_time_us();
        if self.reader.is_paced() {
            self.reader.downloads.state.lock().window.record_paced_request(now_us);
        }
        let mark = self.reader.downloads.state.lock().window.mark_request(now_us);
        self.state.lock().marks.insert(validator, mark);
    }

    pub fn record_answer(&self, validator: ValidatorIndex) {
        let mut state = self.state.lock();
        state.answer_mark = state.marks.get(&validator).copied();
    }

    fn leave_window(&self) {
        if !std::mem::replace(&mut self.state.lock().has_left_window, true) {
            self.reader.downloads.state.lock().window.release_bytes(self.size_bytes);
            self.reader.downloads.window_signal.notify_waiters();
        }
    }
}

impl Drop for Part<'_> {
    fn drop(&mut self) {
        self.leave_window();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn downloads_are_backlogged_after_a_horizon_without_an_empty_queue() {
        let downloads = Downloads::new(500);
        downloads.state.lock().enqueue_read(0, 1, 1);
        downloads.state.lock().enqueue_read(400, 1, 2);
        downloads.state.lock().remove_read(1);
        assert_eq!([499, 500].map(|now_us| downloads.is_backlogged(now_us)), [false, true]);
        downloads.state.lock().remove_read(2);
        downloads.state.lock().enqueue_read(600, 1, 3);
        assert!(!downloads.is_backlogged(1099));
    }
}
