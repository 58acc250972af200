//! Takes missing chunks from the logs of this validator's earlier disks, and from its own logs once
//! their locations are lost.
//!
//! A network restart may have abandoned the blocks of an earlier disk, and later ones reuse their
//! sequence numbers. So a chunk counts only if its batch's digest or its bundle's root matches.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    iter,
    ops::{ControlFlow, Range},
};

use pelham_storage::{LogPosition, LogReader, Series, StorageError};
use pelham_types::{BATCH_WINDOW_ROUNDS, BatchId, HashedBatch, Height};

use super::{CHUNK_LOG_NAME, ChunkRepair, RepairedBatch, are_chunks_valid};
use crate::{
    LOG_NAME, Store, StoreError, StoredBatch,
    batch_record::{RecordedBatch, read_batches},
    budget::ReadBudget,
    decode_batch_record_id,
    error::Result,
    history::{BlockSummary, Source},
};

/// The logs that hold chunks.
pub const CHUNK_LOG_NAMES: [&str; 2] = [LOG_NAME, CHUNK_LOG_NAME];
/// The length of the records that are imported with one sync.
const STEP_BYTES: usize = 8 << 20;
const MAX_CACHED_HEIGHTS: usize = 1024;

/// The batches that each of some heights executed without chunks, with their sequence numbers.
type ChunklessBatches = BTreeMap<Height, BTreeMap<BatchId, u64>>;

impl ChunkRepair<'_> {
    /// Searches the next segment of the own logs for the chunks whose locations damage has destroyed.
    /// Returns false if there is none. The peers provide what it cannot read.
    pub fn import_own_segment(&self) -> Result<bool> {
        let (store, mut segments) = (self.store, self.files.import_segments.lock());
        if segments.is_empty() && !store.damage.has_heights() {
            let heights = std::mem::take(&mut store.damage.report.lock().unlocated);
            for name in CHUNK_LOG_NAMES.into_iter().filter(|_| !heights.is_empty()) {
                let Ok(log) = self.get_own_log(name) else { continue };
                let is_needed = |index: &u32| {
                    let file_name = Series::from_log_name(name).get_file_name(*index);
                    let found = store.history.segment_heights.find_heights(&file_name);
                    found.iter().any(|range| heights.overlaps(range))
                };
                let indexes = 0..=log.get_synced_position().get_segment_index();
                segments.extend(indexes.filter(is_needed).map(|index| (name, index)));
            }
        }
        let Some((name, index)) = segments.pop() else { return Ok(false) };
        let log = self.get_own_log(name)?;
        let [start, end] = [index, index + 1].map(LogPosition::from_segment_index);
        let positions = start..end.min(log.get_synced_position());
        match self.import_chunks(name, log, positions, store.get_checkpoint_height()) {
            Err(StoreError::Storage(
                error @ (StorageError::Damaged { .. }
                | StorageError::Archive(_)
                | StorageError::NotBackfilled),
            )) => {
                tracing::warn!("{error}; the peers provide the chunks that follow");
            }
            result => _ = result?,
        }
        Ok(true)
    }

    fn get_own_log(&self, name: &str) -> Result<&LogReader> {
        if name == LOG_NAME {
            self.store.get_log(Source::Executed)
        } else {
            Ok(self.files.log.get_reader()?)
        }
    }

    /// Stores the chunks of the executed heights up to `last_height` that `log` holds at `positions`.
    /// `log_name` is one of [`CHUNK_LOG_NAMES`]. Returns the number of batches that lacked them.
    pub fn import_chunks(
        &self,
        log_name: &str,
        log: &LogReader,
        Range { start: mut position, end }: Range<LogPosition>,
        last_height: Height,
    ) -> Result<usize> {
        let end_sequence = self.store.history.read_totals(last_height)?.batch_count;
        let (mut cache, mut imported_count) = (ChunklessBatches::new(), 0);
        while position < end {
            let (mut repaired, mut logged, mut scanned_bytes) = (Vec::new(), Vec::new(), 0);
            let result = log.scan(position, |location, record| {
                if log_name == CHUNK_LOG_NAME {
                    let decoded = borsh::from_slice(record);
                    repaired.extend(decoded.map(|(sequence, chunks)| RepairedBatch {
                        height: 0,
                        sequence,
                        chunks,
                    }));
                } else if let Some((id, true)) = decode_batch_record_id(record) {
                    logged.push(StoredBatch { id, location, has_chunks: true, cached: None });
                }
                scanned_bytes += record.len();
                if scanned_bytes < STEP_BYTES && location.get_end_position() < end {
                    ControlFlow::Continue(())
                } else {
                    ControlFlow::Break(())
                }
            });
            // A failed read is no failed write, after which the caller would have to stop.
            position = result.map_err(|error| match error {
                StorageError::Io { file, cause } => StorageError::damaged(&file, cause.to_string()),
                error => error,
            })?;
            for batch in &logged {
                let Some((height, sequence)) =
                    self.find_chunkless_batch(&batch.id, last_height, &mut cache)?
                else {
                    continue;
                };
                match read_batches(log, &[batch], &mut ReadBudget::create_unlimited()) {
                    Ok(mut recorded) => {
                        let RecordedBatch { batch: HashedBatch { batch: content, .. }, chunks } =
                            recorded.remove(0);
                        // After a restored backup, the segment that a record refers to may have other
                        // bundles at the same location.
                        let Store { network, own_index, .. } = self.store;
                        let chunks = Vec::from_iter(chunks.into_iter().map(Some));
                        if (log.verifies_checksums()
                            || are_chunks_valid(network, *own_index, &content.bundles, &chunks))
                            && HashedBatch::new(&network.id, content).id == batch.id
                        {
                            repaired.push(RepairedBatch { height, sequence, chunks });
                        }
                    }
                    // The record refers to the previous segment, which is damaged or absent.
                    Err(StoreError::Storage(error)) if error.is_damage() => {}
                    Err(error) => return Err(error),
                }
            }
            repaired.retain(|&RepairedBatch { sequence, .. }| {
                sequence < end_sequence && !self.files.has_chunks(sequence)
            });
            if log_name == CHUNK_LOG_NAME {
                repaired = self.select_verified_batches(repaired, last_height)?;
            }
            self.write_repaired_chunks(&repaired)?;
            imported_count += repaired.len();
        }
        self.save_repair_progress()?;
        Ok(imported_count)
    }

    /// Returns those of `batches` whose chunks all match the executed batch of their sequence
    /// number, with their heights. The verdict of a bad encoding cannot be verified, so the peers provide it.
    fn select_verified_batches(
        &self,
        mut batches: Vec<RepairedBatch>,
        last_height: Height,
    ) -> Result<Vec<RepairedBatch>> {
        let Store { history, network, own_index, .. } = self.store;
        batches.retain(|batch| batch.chunks.iter().all(Option::is_some));
        batches.sort_by_key(|batch| batch.sequence);
        let (mut batches, mut verified) = (batches.into_iter().peekable(), Vec::new());
        while let Some(&RepairedBatch { sequence, .. }) = batches.peek() {
            let heights = 1..last_height + 1;
            let summary =
                history.find_first_summary(heights, |x| x.totals.batch_count > sequence)?;
            let Some(summary @ BlockSummary { header, totals, .. }) = summary else { break };
            let stored = history.read_record(&summary)?.list_batches();
            let first_sequence = totals.batch_count - stored.len() as u64;
            let group = Vec::from_iter(iter::from_fn(|| {
                batches.next_if(|x| x.sequence < totals.batch_count)
            }));
            let find_stored =
                |x: &RepairedBatch| stored[(x.sequence - first_sequence) as usize].clone();
            let contents = self
                .store
                .load_batches(&summary, &Vec::from_iter(group.iter().map(find_stored)))?;
            for (batch, content) in group.into_iter().zip(contents) {
                if are_chunks_valid(network, *own_index, &content.batch.bundles, &batch.chunks) {
                    verified.push(RepairedBatch { height: header.height, ..batch });
                }
            }
        }
        Ok(verified)
    }

    /// Returns the height and the sequence number of the batch `id`, if a height up to `last_height` includes it.
    fn find_chunkless_batch(
        &self,
        id: &BatchId,
        last_height: Height,
        cache: &mut ChunklessBatches,
    ) -> Result<Option<(Height, u64)>> {
        if cache.len() > MAX_CACHED_HEIGHTS {
            cache.clear();
        }
        let last_height = last_height.min(id.name.round + BATCH_WINDOW_ROUNDS);
        for height in id.name.round + 1..=last_height {
            if let Entry::Vacant(entry) = cache.entry(height) {
                let summary = self.store.history.read_summary(height)?;
                let batches = self.store.history.read_record(&summary)?.batches;
                let sequences = summary.totals.batch_count - batches.len() as u64..;
                let chunkless =
                    batches.iter().zip(sequences).filter(|(batch, _)| batch.needs_repair());
                entry.insert(chunkless.map(|(batch, sequence)| (batch.id, sequence)).collect());
            }
            if let Some(sequence) = cache[&height].get(id) {
                return Ok(Some((height, *sequence)));
            }
        }
        Ok(None)
    }
}
