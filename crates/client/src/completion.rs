//! The final entries of reserved and queued payments.
//!
//! While any caller waits, one stream follows the member's entries, so a payment costs no look-up. It reads
//! only the partition that callers have waited in, so the clients of a bank's partitions share its entries. A
//! completion can precede its caller, so the latest ones are kept. Only a caller whose payment is
//! older than those asks for its completion by id.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

use parking_lot::Mutex;
use pelham_types::{AccountId, Height, Kind, Partition, TransferId};
use tokio::{
    sync::oneshot,
    time::{Instant, sleep, timeout},
};

use crate::{
    CertifiedEntry, Client, Cursor, Lookup, PayloadResult, PaymentStream, ReadError, ReadOptions,
    RecentMap, StreamOptions, TransferContent, TransferStream, read::Reader,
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
/// A read of contents asks for lost heights after this time, or after a quarter of its timeout.
const MAX_LOSS_CHECK_DELAY: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// A payment's debtor and id.
pub type PaymentKey = (AccountId, TransferId);

/// The state of the stream, while it runs.
#[derive(Default)]
pub(crate) struct CompletionTracker(Mutex<Option<Coverage>>);

struct Coverage {
    /// Each completion in `partition` from this height on is in `recent`, or is still to be streamed.
    first_height: Height,
    partition: Partition,
    /// The height from which the stream must be read again, because `partition` has grown.
    restart_height: Option<Height>,
    recent: RecentMap<PaymentKey, CertifiedEntry>,
    waiters: HashMap<PaymentKey, Vec<oneshot::Sender<CertifiedEntry>>>,
}

impl Coverage {
    fn new() -> Self {
        let recent = RecentMap::new(RECENT_COMPLETION_COUNT);
        Self {
            first_height: 0,
            partition: Partition::NONE,
            restart_height: None,
            recent,
            waiters: HashMap::new(),
        }
    }

    /// Adds the bucket of `id`, if it is new, from shortly before `min_height` on. Each addition restarts
    /// the stream, so it takes the smallest `INDEX/COUNT` that has all buckets, which at least halves `COUNT`.
    fn add_bucket(&mut self, id: TransferId, min_height: Height) {
        if !self.partition.contains_id(id) {
            let bucket = Partition::get_bucket(id);
            let count = (2..=Partition::BUCKET_COUNT)
                .rfind(|count| self.partition.iter_buckets().all(|x| x % count == bucket % count))
                .unwrap_or(1);
            self.partition = Partition::new(bucket % count, count).expect("count is 1 to 64");
            self.first_height =
                self.first_height.max(min_height.saturating_sub(START_MARGIN_HEIGHTS));
            self.restart_height.get_or_insert(self.first_height);
        }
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
            None if min_height < self.first_height || !self.partition.contains_id(key.1) => {
                return None;
            }
            None => self.waiters.entry(key).or_default().push(sender),
        }
        Some(receiver)
    }

    fn add_completion(&mut self, completion: CertifiedEntry) {
        let key = completion.get_payment_key();
        for waiter in self.waiters.remove(&key).into_iter().flatten() {
            drop(waiter.send(completion.clone()));
        }
        for evicted in self.recent.insert_value(key, completion, 1) {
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

    /// Gives each completion in `entries` its [first entry](CertifiedEntry::get_first_entry). Those
    /// that are missing are read in batches.
    pub async fn attach_first_entries<'a>(
        &self,
        entries: impl IntoIterator<Item = &'a mut CertifiedEntry>,
        options: ReadOptions,
    ) -> Result<(), ReadError> {
        let mut completions = BTreeMap::<Cursor, Vec<_>>::new();
        for entry in entries.into_iter().filter(|entry| entry.lacks_first_entry()) {
            if let Kind::Completion { first_entry, .. } = entry.get_entry().instruction.kind {
                completions.entry(first_entry).or_default().push(entry);
            }
        }
        let cursors = Vec::from_iter(completions.keys().copied());
        let first_entries = self.reader.get_entries_at(&cursors, options.validator).await?;
        for (copies, first) in completions.into_values().zip(first_entries) {
            for completion in copies {
                *completion = completion.clone().with_first_entry(first.clone());
            }
        }
        Ok(())
    }

    /// Calls [`Self::attach_first_entries`], and returns the contents of the leading `entries` whose payloads
    /// fit in `max_bytes`, or of the first. A completion whose first entry's height is lost gets
    /// [`PayloadResult::Lost`] and no first entry, so that the entries after it stay readable.
    pub async fn join_contents(
        &self,
        entries: &mut [&mut CertifiedEntry],
        max_bytes: usize,
        options: ReadOptions,
    ) -> Result<Vec<TransferContent>, ReadError> {
        let heights = BTreeSet::from_iter(entries.iter().filter_map(|x| get_first_height(x)));
        let find_loss = async {
            sleep(MAX_LOSS_CHECK_DELAY.min((self.reader.get_deadline() - Instant::now()) / 4))
                .await;
            Some(Box::pin(self.reader.find_lost_heights(&heights)).await).filter(|x| !x.is_empty())
        };
        let no_heights = BTreeSet::new();
        let lost_heights = tokio::select! {
            biased;
            result = self.read_leading_contents(entries, &no_heights, max_bytes, options) => return result,
            Some(lost_heights) = find_loss => lost_heights,
        };
        tracing::warn!(?lost_heights, "completions lack their references, whose heights are lost");
        Box::pin(self.read_leading_contents(entries, &lost_heights, max_bytes, options)).await
    }

    async fn read_leading_contents(
        &self,
        entries: &mut [&mut CertifiedEntry],
        lost_heights: &BTreeSet<Height>,
        max_bytes: usize,
        options: ReadOptions,
    ) -> Result<Vec<TransferContent>, ReadError> {
        let is_held =
            |x: &CertifiedEntry| get_first_height(x).is_none_or(|x| !lost_heights.contains(&x));
        let held = Vec::from_iter(entries.iter_mut().map(|x| &mut **x).filter(|x| is_held(x)));
        self.attach_first_entries(held, options).await?;
        let mut size_bytes = 0;
        let fitting = entries.iter().take_while(|entry| {
            size_bytes += PaymentStream::estimate_bytes(entry.get_first_entry());
            size_bytes <= max_bytes
        });
        let leading = &entries[..fitting.count().max(1).min(entries.len())];
        let held = Vec::from_iter(leading.iter().filter(|x| is_held(x)).map(|x| (**x).clone()));
        let mut contents = self.get_contents(&held, options).await?.into_iter();
        let lost = TransferContent { payload: PayloadResult::Lost, reference: None };
        let select_content =
            |x: &&mut _| if is_held(x) { contents.next() } else { Some(lost.clone()) };
        Ok(leading.iter().filter_map(select_content).collect())
    }

    /// Calls [`Coverage::add_waiter`], after starting or extending the stream if `may_start`.
    fn add_completion_waiter(
        &self,
        key: PaymentKey,
        min_height: Height,
        may_start: bool,
    ) -> Option<oneshot::Receiver<CertifiedEntry>> {
        let mut coverage = self.completions.0.lock();
        if may_start {
            let start_stream = || {
                let reader = Arc::clone(&self.reader);
                tokio::spawn(follow_completions(Arc::clone(&self.completions), reader));
                Coverage::new()
            };
            coverage.get_or_insert_with(start_stream).add_bucket(key.1, min_height);
        }
        coverage.as_mut()?.add_waiter(key, min_height)
    }
}

/// Returns the height of the first entry of `entry`, if that is a completion.
fn get_first_height(entry: &CertifiedEntry) -> Option<Height> {
    match entry.get_entry().instruction.kind {
        Kind::Completion { first_entry, .. } => Some(first_entry.height),
        _ => None,
    }
}

/// Ends once no caller has waited for [`IDLE_TIMEOUT`], or after a failure that no retry repairs. The
/// callers then learn that failure from their look-ups.
async fn follow_completions(tracker: Arc<CompletionTracker>, reader: Arc<Reader>) {
    let (mut used_at, mut cleaned_at) = (Instant::now(), Instant::now());
    let mut current: Option<TransferStream> = None;
    loop {
        let restart =
            (tracker.0.lock().as_mut()).and_then(|x| Some((x.restart_height.take()?, x.partition)));
        if let Some((height, partition)) = restart {
            let start = Cursor { height, position: 0 };
            let from = current.take().map_or(start, |stream| stream.get_cursor().min(start));
            let options = StreamOptions { from, include_outgoing: true, ..Default::default() };
            let mut stream =
                TransferStream::new(Arc::clone(&reader), options).with_partition(partition);
            stream.set_filter(|entry| matches!(entry.instruction.kind, Kind::Completion { .. }));
            current = Some(stream);
        }
        let stream = current.as_mut().expect("a new coverage has a restart height");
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn coverage_reaches_the_partition_of_its_callers_with_few_restarts() {
        for count in 1..=Partition::BUCKET_COUNT {
            let (expected, mut coverage) = (Partition::new(0, count).unwrap(), Coverage::new());
            let ids = (0..64).map(|index| TransferId::from_u128(index * 37 % 64));
            let restarts = ids.filter(|id| expected.contains_id(*id)).filter_map(|id| {
                coverage.add_bucket(id, 100);
                coverage.restart_height.take()
            });
            assert!(restarts.count() <= 7, "0/{count}");
            assert_eq!(coverage.partition, expected);
        }
    }

    #[test]
    fn only_the_buckets_of_waiters_are_covered_and_only_from_their_restart() {
        let mut coverage = Coverage::new();
        let [first, second] = [1, 2].map(|bucket| (AccountId(0), TransferId::from_u128(bucket)));
        coverage.add_bucket(first.1, 100);
        assert_eq!(coverage.partition, Partition::new(1, 64).unwrap());
        assert!(
            coverage.add_waiter(first, 100).is_some() && coverage.add_waiter(second, 100).is_none()
        );
        assert_eq!(coverage.restart_height.take(), Some(100 - START_MARGIN_HEIGHTS));
        coverage.add_bucket(first.1, 200);
        assert_eq!(coverage.restart_height, None);

        coverage.add_bucket(second.1, 200);
        assert_eq!(coverage.restart_height, Some(200 - START_MARGIN_HEIGHTS));
        assert!(
            coverage.add_waiter(second, 200).is_some()
                && coverage.add_waiter(second, 100).is_none()
        );
    }
}
