//! The submissions and reads for one message, or for one list of transfers.

use std::{
    collections::HashMap,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use pelham_client::{
    CertifiedEntry, Client, Lookup, ReadError, ReadOptions, Transfer, TransferContent,
    TransferResult,
};
use pelham_iso20022::camt053::Booking;
use pelham_types::{
    AccountId, Configuration, Entry, Header, Height, OPERATOR, TransferId,
    client_protocol::{Cursor, PayloadResult},
};
use tokio::{
    sync::{Mutex, OnceCell, Semaphore, SemaphorePermit},
    time::{Instant, sleep},
};

use crate::{Submission, booking::build_booking, content_queue::ContentQueue, identity::Registry};

/// The most concurrent look-ups of its own ids for one message. The client combines them.
const MAX_PENDING_LOOKUPS: u32 = 2048;
/// Any other read counts as this many.
const READ_WEIGHT: u32 = 16;
/// The read of a whole block counts as this many.
const BLOCK_WEIGHT: u32 = 128;
/// Reads are admitted in FIFO order, so without this limit no resolution of a large message would
/// finish before nearly all of its reads.
const MAX_CONCURRENT_RESOLUTIONS: usize = 512;
const RETRY_DELAY: Duration = Duration::from_millis(500);
/// The longest wait for the ledger's time to reach a start that the local clock has passed.
const START_TIMEOUT: Duration = Duration::from_secs(10);
const TIME_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The ledger gave no answer, so the transaction's outcome is unknown.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Unavailable;

/// The debtor, the id and the number of guards of the member's entries in one block, by position.
type BlockIds = HashMap<u32, (AccountId, TransferId, u32)>;

/// A submission, with a limit on concurrent reads.
pub(crate) struct Ledger<'a> {
    submission: &'a Submission,
    client: &'a Client,
    /// Closed after a failed read, so that the queued ones do not each wait for their timeout.
    read_permits: Semaphore,
    resolution_permits: Semaphore,
    content_queue: ContentQueue,
    block_ids: parking_lot::Mutex<HashMap<Height, Arc<OnceCell<BlockIds>>>>,
    /// Each is set once the marker with that id has an entry.
    markers: parking_lot::Mutex<HashMap<TransferId, Arc<OnceCell<()>>>>,
    created_at: Instant,
    /// The newest header that was read for its time. It is locked during such a read.
    time_header: Mutex<Option<Header>>,
}

impl<'a> Ledger<'a> {
    pub fn new(submission: &'a Submission) -> Self {
        let read_permits = Semaphore::new(MAX_PENDING_LOOKUPS as usize);
        let (client, created_at) = (submission.get_client(), Instant::now());
        let (content_queue, block_ids, markers, time_header) = Default::default();
        Self {
            submission,
            client,
            read_permits,
            resolution_permits: Semaphore::new(MAX_CONCURRENT_RESOLUTIONS),
            content_queue,
            block_ids,
            markers,
            created_at,
            time_header,
        }
    }

    pub fn get_member(&self) -> AccountId {
        self.client.get_member()
    }

    pub fn get_configuration(&self) -> Arc<Configuration> {
        self.client.get_configuration()
    }

    pub fn list_other_members(&self) -> impl Iterator<Item = AccountId> + use<> {
        let (member, member_count) = (self.get_member(), self.get_configuration().members.len());
        (0..member_count as u16).map(AccountId).filter(move |other| *other != member)
    }

    pub fn get_client(&self) -> &Client {
        self.client
    }

    pub fn get_registry(&self) -> &Registry {
        self.submission.get_registry()
    }

    /// Returns whether `entry` is known to have been made by another submission.
    pub fn is_repeat(&self, entry: &CertifiedEntry) -> bool {
        self.submission.is_repeat(entry)
    }

    /// Waits until fewer than [`MAX_CONCURRENT_RESOLUTIONS`] returns are being resolved.
    pub async fn acquire_resolution_permit(&self) -> Result<SemaphorePermit<'_>, Unavailable> {
        self.resolution_permits.acquire().await.map_err(|_| Unavailable)
    }

    pub async fn settle_transfer(&self, transfer: Transfer) -> TransferResult {
        let (submission, id) = (self.submission, transfer.id);
        let has_guards = !transfer.guards.is_empty();
        // Boxed, so that a transaction is small while it waits for its certificate.
        let pending = Box::pin(submission.watch_sending(submission.start_transfer(transfer))).await;
        let result = submission.wait_for_entry(pending).await;
        if let (TransferResult::Conflict(holder), true) = (&result, has_guards)
            && Box::pin(submission.discard_blocked_attempts(id, holder)).await.is_none()
        {
            return TransferResult::Unknown;
        }
        result
    }

    /// Returns whether this submission has made `entry`, which a look-up found after a conflict.
    pub async fn has_made_entry(&self, entry: &CertifiedEntry) -> Result<bool, Unavailable> {
        self.submission.has_made_entry(entry).await.ok_or(Unavailable)
    }

    /// Submits `transfer`, and returns the first entry with its id.
    pub async fn write_once(&self, transfer: Transfer) -> Result<CertifiedEntry, Unavailable> {
        let (Ok(entry) | Err(entry)) = self.try_write(transfer).await?;
        Ok(entry)
    }

    /// Like [`Self::write_once`]. The inner error is an entry that is not known to be `transfer`.
    pub async fn try_write(
        &self,
        transfer: Transfer,
    ) -> Result<Result<CertifiedEntry, CertifiedEntry>, Unavailable> {
        let id = transfer.id;
        match self.settle_transfer(transfer).await {
            TransferResult::Certified(entry) => Ok(Ok(entry)),
            TransferResult::Conflict(entry) => Ok(Err(entry)),
            // The client cannot compare it with an entry whose key is lost.
            _ => Box::pin(self.find_entry(id, 0)).await?.map(Err).ok_or(Unavailable),
        }
    }

    /// Returns an instruction that moves no money, and whose presence under `id` is all it states.
    pub fn build_marker(&self, id: TransferId) -> Transfer {
        Transfer::new(OPERATOR, self.get_configuration().currencies[0].code, 0).with_id(id)
    }

    /// Commits a marker under `id` unless that has an entry. Concurrent callers share one write, and
    /// an existing entry is not read, so this needs no archive.
    pub async fn ensure_marker(&self, id: TransferId) -> Result<(), Unavailable> {
        let cell = Arc::clone(self.markers.lock().entry(id).or_default());
        let write = || async {
            if !self.wait_for_presence(id).await? {
                self.write_once(self.build_marker(id)).await?;
            }
            Ok(())
        };
        Box::pin(cell.get_or_try_init(write)).await.copied()
    }

    /// Submits a marker that only saves later processes work, and does not wait for its entry.
    pub async fn send_marker(&self, id: TransferId) {
        Box::pin(self.submission.start_transfer(self.build_marker(id))).await;
    }

    /// Uses up `id` unless it has an entry, and returns its entry.
    pub async fn close_id(&self, id: TransferId) -> Result<CertifiedEntry, Unavailable> {
        let close = async { self.client.expire_id(id).await.ok().flatten().ok_or(Unavailable) };
        self.run_until_deadline(close).await
    }

    pub async fn run_until_deadline<T>(
        &self,
        future: impl Future<Output = Result<T, Unavailable>>,
    ) -> Result<T, Unavailable> {
        self.submission.run_until_deadline(future).await.ok_or(Unavailable)?
    }

    /// Like [`Self::run_until_deadline`] for `setup`, without which nothing can be sent.
    pub async fn wait_for_setup<T>(
        &self,
        setup: impl Future<Output = Result<T, Unavailable>>,
    ) -> Result<T, Unavailable> {
        self.submission.watch_sending(self.run_until_deadline(setup)).await
    }

    /// Returns the member's entry with `id`, as of `min_height` or later.
    pub async fn find_entry(
        &self,
        id: TransferId,
        min_height: Height,
    ) -> Result<Option<CertifiedEntry>, Unavailable> {
        self.find_debtor_entry(self.get_member(), id, min_height).await
    }

    /// Returns whether the member's `id` has an entry, without reading that from an archive. Repeats a
    /// failed read until the deadline.
    pub async fn wait_for_presence(&self, id: TransferId) -> Result<bool, Unavailable> {
        self.run_until_deadline(async {
            loop {
                match self.client.has_entry(id).await {
                    Ok(has_entry) => return Ok(has_entry),
                    Err(_) => sleep(RETRY_DELAY).await,
                }
            }
        })
        .await
    }

    pub async fn find_debtor_entry(
        &self,
        debtor: AccountId,
        id: TransferId,
        min_height: Height,
    ) -> Result<Option<CertifiedEntry>, Unavailable> {
        let options = ReadOptions { min_height, ..ReadOptions::default() };
        let weight = if (debtor, min_height) == (self.get_member(), 0) { 1 } else { READ_WEIGHT };
        match self.run_read(weight, || self.client.lookup_transfer(debtor, id, options)).await? {
            Lookup::Found(entry) => Ok(Some(entry)),
            Lookup::Absent { .. } => Ok(None),
        }
    }

    /// Returns the entry at `location`, if it is to or from the member. Reads each block once.
    pub async fn find_entry_at(
        &self,
        location: Cursor,
    ) -> Result<Option<CertifiedEntry>, Unavailable> {
        if location.height > self.fetch_recent_header().await?.height
            && location.height > self.fetch_latest_header().await?.height
        {
            return Ok(None);
        }
        match self.read_block_item(location).await? {
            Some((debtor, id, _)) => self.find_debtor_entry(debtor, id, 0).await,
            None => Ok(None),
        }
    }

    /// Returns whether `record` is one of the guards that directly precede the member's `payment`.
    pub async fn is_guard_of(
        &self,
        record: &CertifiedEntry,
        payment: &CertifiedEntry,
    ) -> Result<bool, Unavailable> {
        let (first, last) = (record.get_cursor(), payment.get_cursor());
        if !record.get_entry().instruction.is_guard() || first.height != last.height || first > last
        {
            return Ok(false);
        }
        let distance = last.position - first.position;
        Ok(distance == 1 || self.read_block_item(last).await?.is_some_and(|x| distance <= x.2))
    }

    async fn read_block_item(
        &self,
        location: Cursor,
    ) -> Result<Option<(AccountId, TransferId, u32)>, Unavailable> {
        // A certified entry would keep its whole block in memory, so only the ids are kept.
        let read_ids = || async {
            let read = || self.client.get_block(location.height, ReadOptions::default());
            let (mut ids, mut guard_count) = (BlockIds::new(), 0);
            for item in &self.run_read(BLOCK_WEIGHT, read).await?.entries {
                let entry @ Entry { debtor, instruction, .. } = *item.get_entry();
                if entry.has_party(self.get_member()) {
                    ids.insert(item.get_cursor().position, (debtor, instruction.id, guard_count));
                }
                guard_count = if instruction.is_guard() { guard_count + 1 } else { 0 };
            }
            Ok(ids)
        };
        let cell = Arc::clone(self.block_ids.lock().entry(location.height).or_default());
        Ok(cell.get_or_try_init(read_ids).await?.get(&location.position).copied())
    }

    /// Returns whether the header at `height` has version 1, which only release 0.1.0 made.
    pub async fn is_first_release_block(&self, height: Height) -> Result<bool, Unavailable> {
        let read = || self.client.get_balances(Some(height), ReadOptions::default());
        Ok(self.run_read(READ_WEIGHT, read).await?.state_digest.is_none())
    }

    /// Returns `entry` with the references in its payload, or `None` if no key decrypts that.
    pub async fn fetch_booking(
        &self,
        entry: &CertifiedEntry,
    ) -> Result<Option<Booking>, Unavailable> {
        let content = self.read_content(entry).await?;
        let has_key = !matches!(content.payload, PayloadResult::MissingKey);
        Ok(has_key.then(|| build_booking(entry, Some(&content))))
    }

    /// Returns `None` if no key decrypts the payload, and no bytes for one that is badly encoded.
    pub async fn fetch_payload(
        &self,
        entry: &CertifiedEntry,
    ) -> Result<Option<Bytes>, Unavailable> {
        Ok(match self.read_content(entry).await?.payload {
            PayloadResult::Available(payload) => Some(payload),
            PayloadResult::BadEncoding => Some(Bytes::new()),
            PayloadResult::MissingKey => None,
        })
    }

    /// Decodes the payload that [`encode_value`] wrote with `version`. Returns `None` if no key
    /// decrypts the payload, or it has another format.
    pub async fn fetch_value<T: BorshDeserialize>(
        &self,
        entry: &CertifiedEntry,
        version: u8,
    ) -> Result<Option<T>, Unavailable> {
        let payload = self.fetch_payload(entry).await?;
        let decoded = payload.and_then(|bytes| borsh::from_slice::<(u8, T)>(&bytes).ok());
        Ok(decoded.filter(|item| item.0 == version).map(|item| item.1))
    }

    async fn read_content(&self, entry: &CertifiedEntry) -> Result<TransferContent, Unavailable> {
        let read_batch = |entries: Vec<CertifiedEntry>| async move {
            let read = || self.client.get_contents(&entries, ReadOptions::default());
            self.run_read(READ_WEIGHT, read).await
        };
        Box::pin(self.content_queue.read_content(entry, read_batch)).await
    }

    /// Returns a header that was the newest at some time during this submission.
    pub async fn fetch_recent_header(&self) -> Result<Header, Unavailable> {
        let mut known = self.time_header.lock().await;
        match *known {
            Some(header) => Ok(header),
            None => Ok(*known.insert(self.fetch_latest_header().await?)),
        }
    }

    /// Waits until a certified block has `time_ms` or a later time, as every further block then has.
    pub async fn wait_until_time(&self, time_ms: u64) -> Result<(), Unavailable> {
        // Polls under the lock, so that the transactions of a message share each read.
        let mut known = self.time_header.lock().await;
        while known.is_none_or(|header| header.time_ms < time_ms) {
            if known.is_some() {
                if self.created_at.elapsed() > START_TIMEOUT {
                    return Err(Unavailable);
                }
                sleep(TIME_POLL_INTERVAL).await;
            }
            *known = Some(self.fetch_latest_header().await?);
        }
        Ok(())
    }

    pub async fn wait_for_time(&self) -> Result<u64, Unavailable> {
        Box::pin(self.submission.wait_for_ledger_time()).await.ok_or(Unavailable)
    }

    pub async fn fetch_latest_header(&self) -> Result<Header, Unavailable> {
        Ok(self
            .run_read(READ_WEIGHT, || self.client.get_header(None, ReadOptions::default()))
            .await?
            .header)
    }

    /// Returns a configuration that is at least as new as every entry that has been read.
    pub async fn fetch_configuration(&self) -> Result<Arc<Configuration>, Unavailable> {
        self.run_read(READ_WEIGHT, || self.client.fetch_configuration(ReadOptions::default()))
            .await?;
        Ok(self.get_configuration())
    }

    /// Repeats a read that times out until the deadline. Boxes its future, so that a transaction that makes no read stays small.
    async fn run_read<T, F: Future<Output = Result<T, ReadError>>>(
        &self,
        weight: u32,
        start_read: impl Fn() -> F,
    ) -> Result<T, Unavailable> {
        let _permit = self.read_permits.acquire_many(weight).await.map_err(|_| Unavailable)?;
        self.submission.read_cost.fetch_add(weight.into(), Ordering::Relaxed);
        let read = async {
            loop {
                match start_read().await {
                    Err(ReadError::Timeout { .. }) => {}
                    result => return result,
                }
            }
        };
        let result = self.submission.run_until_deadline(Box::pin(read)).await;
        result.and_then(Result::ok).ok_or_else(|| {
            self.read_permits.close();
            Unavailable
        })
    }
}

/// Returns the payload of an entry that holds `value` in the format `version`.
pub(crate) fn encode_value(version: u8, value: &impl BorshSerialize) -> Bytes {
    borsh::to_vec(&(version, value)).expect("writing to a Vec cannot fail").into()
}
