//! Slices of this validator's chunks. Every creditor asks for the same recent batches, so their
//! chunks are cached when they are written. The log bypasses the page cache.

use std::{
    cell::Cell,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

use bytes::Bytes;
use parking_lot::Mutex;
use pelham_crypto::erasure::Chunk;
use pelham_storage::BoundedCache;
use pelham_types::{
    BatchId, Height,
    client_protocol::MAX_PAGE_PAYLOADS,
    peer_protocol::{BundleAddress, PeerResponse, SliceQuery},
};

use crate::{MAX_RESPONSE_BYTES, Store, StoreError, batch_finder::BatchFinder};

/// One batch's chunks by bundle, without proofs. That of a known bad encoding is empty.
type BatchChunks = Arc<[Bytes]>;

/// The `repair_count` before the disk was read, and the height and the batch that were requested.
type AbsenceKey = (u64, Height, BatchId);

const ABSENCE_CACHE_BYTES: usize = 256 << 10;

thread_local! {
    /// The batches that this thread has looked up in the log for slices.
    static MISS_COUNT: Cell<u64> = const { Cell::new(0) };
}

/// The chunks that were recently written or read.
pub struct ChunkCaches {
    written: Mutex<BoundedCache<BatchId, BatchChunks>>,
    /// Separate from `written`, so that reads of old heights never evict those.
    read: Mutex<BoundedCache<BatchId, BatchChunks>>,
    /// The batches for which the disk has no chunks. An author can cause that on half of the honest
    /// validators, and every creditor asks for them.
    absent: Mutex<BoundedCache<AbsenceKey, ()>>,
    /// The number of writes of repaired chunks.
    repair_count: AtomicU64,
}

impl ChunkCaches {
    /// The chunks that are read from the log get half of `capacity_bytes`. The written ones get twice
    /// that size, or up to 8 times while they are the newest `min_batch_count` batches'.
    pub(crate) fn new(capacity_bytes: usize, min_batch_count: usize) -> Self {
        let written = BoundedCache::new(2 * capacity_bytes);
        let written = Mutex::new(written.with_min_count(min_batch_count, 8 * capacity_bytes));
        let read = Mutex::new(BoundedCache::new(capacity_bytes / 2));
        let absent = Mutex::new(BoundedCache::new(ABSENCE_CACHE_BYTES));
        Self { written, read, absent, repair_count: AtomicU64::new(0) }
    }

    /// Keeps this validator's verified `chunks` of the new batch `id` in memory.
    pub fn cache_chunks(&self, id: BatchId, chunks: &[Chunk]) {
        // An author's chunk shares the buffer of all validators' chunks, which must not be retained.
        let detach_data = |Chunk { data, .. }: &Chunk| match data.is_unique() {
            true => data.clone(),
            false => Bytes::copy_from_slice(data),
        };
        insert_chunks(&self.written, id, chunks.iter().map(detach_data).collect());
    }

    /// Answers `queries` if all their batches are cached. Never waits for the disk.
    pub fn get_cached_slices(&self, queries: &[SliceQuery]) -> Option<PeerResponse> {
        select_slices(queries, |group| self.get_chunks(&group[0].address).map(Some).ok_or(())).ok()
    }

    /// Returns the result of `work`, and the number of batches that its slices needed from the log.
    pub fn count_misses<T>(&self, work: impl FnOnce() -> T) -> (T, u64) {
        let previous_count = MISS_COUNT.get();
        (work(), MISS_COUNT.get() - previous_count)
    }

    pub(crate) fn invalidate_absences(&self) {
        self.repair_count.fetch_add(1, Ordering::SeqCst);
    }

    fn get_absence_key(&self, address: &BundleAddress) -> AbsenceKey {
        (self.repair_count.load(Ordering::SeqCst), address.height, address.batch)
    }

    /// Returns an empty list for a batch that is known to have no chunks here.
    fn get_chunks(&self, address: &BundleAddress) -> Option<BatchChunks> {
        let written_chunks = self.written.lock().get(&address.batch);
        if address.height == BundleAddress::UNKNOWN_HEIGHT {
            return Some(written_chunks.unwrap_or_default());
        }
        written_chunks.or_else(|| self.read.lock().get(&address.batch)).or_else(|| {
            self.absent.lock().get(&self.get_absence_key(address)).map(|()| Arc::default())
        })
    }
}

impl Store {
    pub(crate) fn read_slices(&self, queries: &[SliceQuery]) -> Result<PeerResponse, StoreError> {
        let mut finder = BatchFinder::new(self);
        select_slices(queries, |group| {
            let address = &group[0].address;
            if let Some(chunks) = self.chunk_caches.get_chunks(address) {
                return Ok(Some(chunks));
            }
            if !finder.budget.try_start_item() {
                return Ok(None);
            }
            MISS_COUNT.set(MISS_COUNT.get() + 1);
            let addresses = group.iter().map(|query| &query.address);
            if let Some(chunks) = self.retained.read_chunks(addresses, &mut finder.budget) {
                return Ok(Some(chunks.into_iter().map(|chunk| chunk.data).collect()));
            }
            let absence_key = self.chunk_caches.get_absence_key(address);
            let is_executed = address.height <= self.get_executed_height();
            let chunks = finder.read_chunks(address.height, &address.batch)?;
            if chunks.is_empty() && is_executed {
                self.chunk_caches.absent.lock().insert(absence_key, (), 0);
            }
            let chunks: BatchChunks = chunks.into_iter().map(|chunk| chunk.data).collect();
            insert_chunks(&self.chunk_caches.read, address.batch, chunks.clone());
            Ok(Some(chunks))
        })
    }
}

fn insert_chunks(
    cache: &Mutex<BoundedCache<BatchId, BatchChunks>>,
    id: BatchId,
    chunks: BatchChunks,
) {
    if !chunks.is_empty() {
        let size_bytes = chunks.iter().map(|chunk| size_of::<Bytes>() + chunk.len()).sum();
        cache.lock().insert(id, chunks, size_bytes);
    }
}

/// Returns `Unavailable` if `queries` exceed the limits of a request. The response ends at the first
/// batch for whose queries `find_chunks` returns `None`.
fn select_slices<Error>(
    queries: &[SliceQuery],
    mut find_chunks: impl FnMut(&[SliceQuery]) -> Result<Option<BatchChunks>, Error>,
) -> Result<PeerResponse, Error> {
    let total_bytes: usize = queries.iter().map(count_slice_bytes).sum();
    if queries.len() > MAX_PAGE_PAYLOADS || total_bytes > MAX_RESPONSE_BYTES {
        return Ok(PeerResponse::Unavailable);
    }
    let mut slices = Vec::with_capacity(queries.len());
    for group in queries.chunk_by(|left, right| left.address.batch == right.address.batch) {
        let Some(chunks) = find_chunks(group)? else { break };
        slices.extend(group.iter().map(|query| select_slice(&chunks, query)));
    }
    Ok(PeerResponse::Slices(slices))
}

fn count_slice_bytes(query: &SliceQuery) -> usize {
    query.ranges.iter().map(ExactSizeIterator::len).sum()
}

fn select_slice(chunks: &[Bytes], query: &SliceQuery) -> Option<Bytes> {
    let chunk = chunks.get(usize::from(query.address.bundle_index))?;
    if chunk.is_empty() {
        // The zeros fail the reader's hash check, after which it asks for the chunk.
        return Some(vec![0; count_slice_bytes(query)].into());
    }
    let mut slice = Vec::with_capacity(count_slice_bytes(query));
    for range in &query.ranges {
        slice.extend_from_slice(chunk.get(range.start as usize..range.end as usize)?);
    }
    Some(slice.into())
}
