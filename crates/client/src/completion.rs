//! The final entries of reserved and queued payments.
//!
//! While any caller waits, one stream follows the member's entries, so a payment costs no look-up. A
//! completion can precede its caller, so the latest ones are kept. Only a caller whose payment is
//! older than those asks for its completion by id.

use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

use futures_util::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use pelham_types::{AccountId, Height, Kind, TransferId};
use tokio::{
    sync::oneshot,
    time::{Instant, sleep, timeout},
};

use crate::{
    CertifiedEntry, Client, Cursor, Lookup, ReadError, ReadOptions, RecentMap, StreamOptions,
    TransferStream,
};

/// The least number of completions that are kept.
const RECENT_COMPLETION_COUNT: usize = 8192;
/// A new stream starts at an entry of at most this age. An older one may have hours of successors.
const MAX_START_AGE: Duration = Duration::from_secs(10);
/// A new stream starts this much earlier, because concurrent results arrive out of order.
const START_MARGIN_HEIGHTS: Height = 16;
/// The time without a waiting caller after which the stream ends.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
const CLEANUP_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_CONCURRENT_LOOKUPS: usize = 64;

/// A payment's debtor and id.
pub type PaymentKey = (AccountId, TransferId);

/// The state of the stream, while it runs.
#[derive(Default)]
pub(crate) struct CompletionTracker(Mutex<Option<Coverage>>);

struct Coverage {
    /// Each completion from this height on is in `recent`, or is still to be streamed.
    first_height: Height,
    recent: RecentMap<PaymentKey, CertifiedEntry>,
    waiters: HashMap<PaymentKey, Vec<oneshot::Sender<CertifiedEntry>>>,
}

impl Coverage {
    fn new(first_height: Height) -> Self {
        let recent = RecentMap::new(RECENT_COMPLETION_COUNT);
        Self { first_height, recent, waiters: HashMap::new() }
    }

    /// Returns the receiver of the completion of `key`, which is at `min_height` or above. Returns
    /// `None` if that completion may have been missed.
    fn add_waiter(
        &mut self,
        key: PaymentKey,
        min_height: Height,
    ) -> Option<oneshot::Receiver<CertifiedEntry>> {
        let (sender, receiver) = oneshot::channel();
        match self.recent.get_value(&key) {
            Some(completion) => drop(sender.send(completion.clone())),
            None if min_height < self.first_height => return None,
            None => self.waiters.entry(key).or_default().push(sender),
        }
        Some(receiver)
    }

    fn add_completion(&mut self, completion: CertifiedEntry) {
        let key = completion.get_payment_key();
        for waiter in self.waiters.remove(&key).into_iter().flatten() {
            drop(waiter.send(completion.clone()));
        }
        for evicted in self.recent.insert_value(key, completion, 1).values() {
            self.first_height = self.first_height.max(evicted.get_header().height + 1);
        }
    }
}

impl Client {
    /// Waits for the final entry of the member's outgoing or incoming payment whose first entry is
    /// `first`, which is returned if it is final. It has no timeout, and is cancel-safe.
    ///
    /// The caller may know that the payment was still open below `min_height`; otherwise that is 0.
    pub async fn wait_for_completion(
        &self,
        first: &CertifiedEntry,
        min_height: Height,
    ) -> Result<CertifiedEntry, ReadError> {
        if first.get_outcome().is_final() {
            return Ok(first.clone());
        }
        if !first.get_entry().has_party(self.get_member()) {
            let reason = "only a payment's debtor and creditor can wait for it".into();
            return Err(ReadError::InvalidRequest { reason });
        }
        let (key, header) = (first.get_payment_key(), first.get_header());
        let local_time = UNIX_EPOCH.elapsed().unwrap_or_default();
        let mut may_start = min_height > header.height
            || local_time < Duration::from_millis(header.time_ms) + MAX_START_AGE;
        let mut min_height = min_height.max(header.height);
        loop {
            if let Some(receiver) = self.add_completion_waiter(key, min_height, may_start)
                && let Ok(completion) = receiver.await
            {
                return Ok(completion.with_first_entry(first.clone()));
            }
            match Box::pin(self.lookup_completion(first, ReadOptions::default())).await {
                Ok(Lookup::Found(completion)) => return Ok(completion),
                Ok(Lookup::Absent { height }) => {
                    (min_height, may_start) = (min_height.max(height + 1), true);
                }
                Err(ReadError::Timeout { .. } | ReadError::InvalidResponse { .. }) => {
                    sleep(RETRY_DELAY).await;
                }
                Err(error) => return Err(error),
            }
        }
    }

    /// Looks up the final entry of the reserved or queued payment whose first entry is `first`.
    pub async fn lookup_completion(
        &self,
        first: &CertifiedEntry,
        options: ReadOptions,
    ) -> Result<Lookup, ReadError> {
        let (debtor, id) = first.get_payment_key();
        let min_height = options.min_height.max(first.get_header().height);
        let options = ReadOptions { min_height, ..options };
        Ok(match self.lookup_transfer(debtor.to_completion_range(), id, options).await? {
            Lookup::Found(completion) => Lookup::Found(completion.with_first_entry(first.clone())),
            absent => absent,
        })
    }

    /// Gives each completion in `entries` its [first entry](CertifiedEntry::get_first_entry), by one
    /// look-up for each that lacks it.
    pub async fn attach_first_entries<'a>(
        &self,
        entries: impl IntoIterator<Item = &'a mut CertifiedEntry>,
        options: ReadOptions,
    ) -> Result<(), ReadError> {
        let incomplete = entries.into_iter().filter(|entry| entry.lacks_first_entry());
        let lookups = Vec::from_iter(incomplete.map(|x| self.attach_first_entry(x, options)));
        stream::iter(lookups).buffer_unordered(MAX_CONCURRENT_LOOKUPS).try_collect().await
    }

    async fn attach_first_entry(
        &self,
        completion: &mut CertifiedEntry,
        options: ReadOptions,
    ) -> Result<(), ReadError> {
        let (debtor, id) = completion.get_payment_key();
        let options = ReadOptions { min_height: completion.get_header().height, ..options };
        let Lookup::Found(first) = self.lookup_transfer(debtor, id, options).await? else {
            let cause = format!("the validators deny the first entry of the payment {id}");
            return Err(ReadError::Timeout { timeout: self.endpoint.options.read_timeout, cause });
        };
        *completion = completion.clone().with_first_entry(first);
        Ok(())
    }

    /// Calls [`Coverage::add_waiter`], after starting the stream if `may_start`.
    fn add_completion_waiter(
        &self,
        key: PaymentKey,
        min_height: Height,
        may_start: bool,
    ) -> Option<oneshot::Receiver<CertifiedEntry>> {
        let mut coverage = self.completions.0.lock();
        if coverage.is_none() && may_start {
            let from =
                Cursor { height: min_height.saturating_sub(START_MARGIN_HEIGHTS), position: 0 };
            let options = StreamOptions { from, include_outgoing: true, ..Default::default() };
            let mut stream = self.stream_transfers(options);
            stream.set_filter(|entry| matches!(entry.instruction.kind, Kind::Completion { .. }));
            tokio::spawn(follow_completions(Arc::clone(&self.completions), stream));
            *coverage = Some(Coverage::new(from.height));
        }
        coverage.as_mut()?.add_waiter(key, min_height)
    }
}

/// Ends once no caller has waited for [`IDLE_TIMEOUT`], or after a failure that no retry repairs. The
/// callers then learn that failure from their look-ups.
async fn follow_completions(tracker: Arc<CompletionTracker>, mut stream: TransferStream) {
    let (mut used_at, mut cleaned_at) = (Instant::now(), Instant::now());
    loop {
        let (page, has_failed) = match timeout(CLEANUP_INTERVAL, stream.next_page()).await {
            Ok(Ok(page)) => (page, false),
            Err(_) => (Vec::new(), false),
            Ok(Err(error)) => {
                sleep(RETRY_DELAY).await;
                (Vec::new(), error == ReadError::KeyRefused)
            }
        };
        let mut state = tracker.0.lock();
        let coverage = state.as_mut().expect("only this task removes the coverage");
        if cleaned_at.elapsed() >= CLEANUP_INTERVAL {
            cleaned_at = Instant::now();
            coverage.waiters.retain(|_, waiters| {
                waiters.retain(|waiter| !waiter.is_closed());
                !waiters.is_empty()
            });
        }
        if !coverage.waiters.is_empty() {
            used_at = Instant::now();
        }
        page.into_iter().for_each(|transfer| coverage.add_completion(transfer.entry));
        if has_failed || used_at.elapsed() >= IDLE_TIMEOUT {
            *state = None;
            return;
        }
    }
}
