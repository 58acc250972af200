//! Finds batches and their chunks for a peer's request.

use std::sync::Arc;

use parking_lot::Mutex;
use pelham_crypto::erasure::Chunk;
use pelham_storage::BoundedCache;
use pelham_types::{BatchId, FullBlock, Height};

use crate::{
    Store, StoredBatch,
    budget::{MAX_READ_BYTES, ReadBudget},
    error::Result,
    history::{BatchReference, BlockSummary, Source},
};

/// A shorter record costs no more than a batch, and reading it again detects its damage.
const MIN_CACHED_RECORD_BYTES: u32 = 1 << 20;
const BATCH_LIST_CACHE_BYTES: usize = 4 << 20;

/// The part of a height's record that peers need.
pub(crate) struct BatchList {
    pub block: Arc<FullBlock>,
    /// In ascending order.
    pub batches: Vec<BatchReference>,
}

/// The lists of long records, by height and record checksum. Derived entries can make a record
/// thousands of times as long as its list.
pub(crate) struct BatchListCache(Mutex<BoundedCache<(Height, u64), Arc<BatchList>>>);

impl Default for BatchListCache {
    fn default() -> Self {
        Self(Mutex::new(BoundedCache::new(BATCH_LIST_CACHE_BYTES)))
    }
}

impl Store {
    /// Returns the list of the height of `summary`, and charges what it reads to `budget`.
    pub(crate) fn load_batch_list(
        &self,
        summary: &BlockSummary,
        budget: &mut ReadBudget,
    ) -> Result<Arc<BatchList>> {
        let key = (summary.header.height, summary.record_checksum);
        if let Some(list) = self.batch_lists.0.lock().get(&key) {
            return Ok(list);
        }
        budget.charge_bytes(summary.record_length as usize);
        let record = self.history.read_record(summary)?;
        let list =
            Arc::new(BatchList { block: record.to_full_block().into(), batches: record.batches });
        if summary.record_length >= MIN_CACHED_RECORD_BYTES {
            self.batch_lists.0.lock().insert(key, list.clone(), 2 * size_of_val(&list.batches[..]));
        }
        Ok(list)
    }
}

/// Finds batches by id, and remembers the last height that it read. Each batch is one item of its
/// budget, together with the height's record.
pub(crate) struct BatchFinder<'a> {
    store: &'a Store,
    pub budget: ReadBudget,
    last_height: Option<(BlockSummary, Arc<BatchList>)>,
}

impl<'a> BatchFinder<'a> {
    pub fn new(store: &'a Store) -> Self {
        Self { store, budget: ReadBudget::new(MAX_READ_BYTES), last_height: None }
    }

    /// Returns the files of the last height that was read, whose log has its batches.
    pub fn get_source(&self) -> Source {
        self.last_height.as_ref().map_or(Source::Executed, |(summary, _)| summary.source)
    }

    /// Ignores a batch that is in another log than those of the block at `height`.
    fn find_pending(&self, height: Height, id: &BatchId) -> Option<StoredBatch> {
        let is_copied =
            || !matches!(self.store.history.locate_height(height), Ok((Source::Executed, _)));
        self.store.pending.get_batch(id).filter(|_| !is_copied())
    }

    /// Returns the batch `id` of the block at `height`, and its sequence number.
    pub fn find_executed(
        &mut self,
        height: Height,
        id: &BatchId,
    ) -> Result<Option<(BatchReference, u64)>> {
        if !(1..=self.store.get_executed_height()).contains(&height) {
            return Ok(None);
        }
        let (summary, list) = match &mut self.last_height {
            Some(last) if last.0.header.height == height => last,
            last => {
                let summary = self.store.history.read_summary(height)?;
                last.insert((summary, self.store.load_batch_list(&summary, &mut self.budget)?))
            }
        };
        let first_sequence = summary.totals.batch_count - list.batches.len() as u64;
        let index = list.batches.binary_search_by_key(id, |batch| batch.id).ok();
        Ok(index.map(|index| (list.batches[index], first_sequence + index as u64)))
    }

    /// Returns the batch `id` if this validator holds it, and charges the read of its record.
    pub fn find_batch(&mut self, height: Height, id: &BatchId) -> Result<Option<StoredBatch>> {
        let batch = match self.find_pending(height, id) {
            Some(batch) => Some(batch),
            None => self.find_executed(height, id)?.map(|(batch, _)| (&batch).into()),
        };
        Ok(batch.inspect(|batch| self.budget.charge_bytes(batch.location.get_length())))
    }

    /// Returns this validator's chunks of the batch `id`, by bundle. The list is empty only if it
    /// holds none.
    pub fn read_chunks(&mut self, height: Height, id: &BatchId) -> Result<Vec<Chunk>> {
        let store = self.store;
        let (batch, source) = match self.find_pending(height, id).filter(|batch| batch.has_chunks) {
            Some(batch) => (BatchReference::new(&batch, false), Source::Executed),
            None => match self.find_executed(height, id)? {
                Some((batch, _)) if batch.has_chunks => (batch, self.get_source()),
                Some((batch, sequence))
                    if !batch.is_skipped || store.repair.has_chunks(sequence) =>
                {
                    return self.read_repaired_chunks(height, id, sequence);
                }
                _ => return Ok(Vec::new()),
            },
        };
        store.watch_log_read(height, store.read_logged_chunks(source, &batch, &mut self.budget))
    }

    fn read_repaired_chunks(
        &mut self,
        height: Height,
        id: &BatchId,
        sequence: u64,
    ) -> Result<Vec<Chunk>> {
        let (store, is_copy) = (self.store, self.get_source() != Source::Executed);
        let budget = &mut self.budget;
        let chunks = store.get_chunk_repair().read_chunks(height, sequence, budget)?;
        // The original of a copy may have returned, with the only chunks that remain.
        if chunks.is_empty()
            && is_copy
            && let Ok(originals) = store.history.read_executed_batches(height)
        {
            budget.charge_bytes(size_of_val(&originals[..]));
            let original = originals.iter().find(|original| original.id == *id);
            let read_chunks =
                |batch| store.read_logged_chunks(Source::Executed, batch, budget).ok();
            return Ok(original.and_then(read_chunks).unwrap_or_default());
        }
        Ok(chunks
            .into_iter()
            .map(|x| x.unwrap_or_else(Chunk::create_bad_encoding_marker))
            .collect())
    }
}
