//! Replaces the missing heights: those below the store's snapshot, and those that are unreadable.
//!
//! A height's files are specific to one validator, so no peer can provide them. The fetcher starts
//! from the nearest ledger that the history has stored, and executes the blocks from there. It takes
//! a block from the peers only if it is unreadable here, and appends a copy only of a missing one.
//! Nothing is removed, so any number of validators may do that at once.

use std::{
    ops::Range,
    sync::{Arc, atomic::Ordering},
};

use pelham_crypto::threshold::Certificate;
use pelham_ledger::{Execution, Ledger};
use pelham_types::{BATCH_WINDOW_ROUNDS, FullBlock, HashedBatch, Header, Height};

use crate::{
    BatchWriter, RepairedBatch, Store, StoreError,
    budget::ReadBudget,
    error::Result,
    height_set::HeightSet,
    history::{BatchReference, BlockRecord, BlockSummary, CopyMap, HistoryWriter, Source, Totals},
    replay::Replayer,
};

/// The most heights that are tried locally before one download.
const MAX_DOWNLOADED_HEIGHTS: u64 = 2048;
/// The copies are published once this much data waits in memory.
const MAX_BUFFERED_BYTES: usize = 8 << 20;

/// Releases up to 0.6.0 stored no ledger. A visit copies their heights at this multiple of
/// `stored_ledger_interval`, which stores one for the next visit.
const LEGACY_LEDGER_INTERVAL_FACTOR: u64 = 16;

/// A finalized block whose parts have all been verified.
#[derive(Debug)]
pub struct BackfillBlock {
    /// The header.
    pub header: Header,
    /// The header's own certificate, if it is known.
    pub certificate: Option<Certificate>,
    /// The block.
    pub block: Arc<FullBlock>,
    /// Each of the block's batches.
    pub batches: Vec<Arc<HashedBatch>>,
}

/// One visit of the missing heights, in ascending order. A store has at most one at a time. After an
/// error it must be dropped.
pub struct HistoryFetcher {
    store: Arc<Store>,
    /// The state after the last processed height, and the number of batches up to it.
    ledger: Ledger,
    batch_count: u64,
    replayer: Replayer,
    /// The next missing height, or `None` once the visit has ended.
    target_height: Option<Height>,
    /// The heights below this one, from the next, must come from the peers.
    download_end_height: Height,
    /// The published copies and the appended ones.
    map: CopyMap,
    /// Present if the last processed height was copied.
    writer: Option<HistoryWriter>,
    batch_writer: BatchWriter,
    unpublished: UnpublishedHeights,
    /// The number of heights that it has executed.
    pub executed_count: u64,
}

#[derive(Default)]
struct UnpublishedHeights {
    /// The missing heights that are replaced.
    heights: HeightSet,
    height_count: u64,
    /// Their readable chunks.
    batches: Vec<RepairedBatch>,
    size_bytes: usize,
}

impl Store {
    /// Reads all that the history and the logs hold of `height`, apart from repaired chunks and IDs.
    pub(crate) fn read_height(
        &self,
        height: Height,
    ) -> Result<(BlockSummary, BlockRecord, BackfillBlock)> {
        let (summary, record) = self.history.verify_record(height)?;
        let certificate = self.history.verify_certificate(&summary, &record)?;
        let batches = self.load_batches(&summary, &record.list_batches())?;
        let (header, block) = (summary.header, Arc::new(record.to_full_block()));
        Ok((summary, record, BackfillBlock { header, certificate, block, batches }))
    }

    /// Returns the first missing height from `height` on. A restart writes the heights above the
    /// durable checkpoint again, so those wait for the next one, which this requests.
    fn find_missing_height(&self, height: Height) -> Option<Height> {
        let unfilled = self.get_missing_heights().start.max(height)..self.get_snapshot_height() + 1;
        let damaged = self.damage.report.lock().missing.iter_within(height..Height::MAX).next();
        let first_height =
            unfilled.min().into_iter().chain(damaged.map(|range| range.start)).min()?;
        if first_height > self.get_checkpoint_height() {
            self.is_checkpoint_requested.store(true, Ordering::Relaxed);
            return None;
        }
        Some(first_height)
    }
}

impl HistoryFetcher {
    /// Returns `None` if no height up to the durable checkpoint is missing.
    pub fn start(store: &Arc<Store>) -> Result<Option<Self>> {
        if store.find_missing_height(1).is_none() {
            return Ok(None);
        }
        let mut fetcher = Self {
            store: store.clone(),
            ledger: Ledger::new(&store.network),
            batch_count: 0,
            replayer: Replayer::new(),
            target_height: None,
            download_end_height: 0,
            map: CopyMap::clone(&store.history.copies.get_map()),
            writer: None,
            batch_writer: BatchWriter::default(),
            unpublished: UnpublishedHeights::default(),
            executed_count: 0,
        };
        fetcher.seek_missing_height(1)?;
        Ok(Some(fetcher))
    }

    /// Returns whether the visit has ended.
    pub fn is_finished(&self) -> bool {
        self.target_height.is_none()
    }

    /// Returns the next heights, if they must come from the peers.
    pub fn get_download_heights(&self) -> Range<Height> {
        let height = self.get_next_height();
        height..self.target_height.map_or(height, |_| self.download_end_height.max(height))
    }

    fn get_next_height(&self) -> Height {
        self.ledger.get_last_block().round + 1
    }

    /// Targets the first missing height from `height` on, and skips to the last stored ledger before it.
    fn seek_missing_height(&mut self, height: Height) -> Result<()> {
        self.target_height = self.store.find_missing_height(height);
        let Some(target_height) = self.target_height else { return self.publish_copies() };
        // The blocks before the target show which of its batches are repeats.
        let heights = self.get_next_height()..target_height.saturating_sub(BATCH_WINDOW_ROUNDS);
        let found = self.store.history.find_stored_ledger(heights);
        let found =
            found.map_err(|cause| StoreError::from(cause).into_read_failure(target_height))?;
        if let Some((ledger, totals)) = found {
            (self.ledger, self.batch_count) = (ledger, totals.batch_count);
            (self.replayer, self.writer, self.download_end_height) = (Replayer::new(), None, 0);
        }
        Ok(())
    }

    /// Processes the next height from this validator's own data. If that is unreadable, returns
    /// false, and [`Self::get_download_heights`] names the heights to download.
    pub fn process_local_height(&mut self) -> Result<bool> {
        let (store, height) = (&self.store, self.get_next_height());
        if let Ok((.., block)) = store.read_height(height) {
            self.download_end_height = 0;
            return self.process_block(block, false).map(|()| true);
        }
        let unfilled = store.get_missing_heights();
        if unfilled.contains(&height) {
            self.download_end_height = unfilled.end;
        } else if self.download_end_height <= height {
            // The download ends with the run of missing heights that the target starts.
            let mut end = self.target_height.unwrap_or(height);
            end = store.damage.report.lock().missing.get(&end).map_or(end + 1, |range| range.end);
            end = end.min(height + MAX_DOWNLOADED_HEIGHTS).min(store.get_checkpoint_height() + 1);
            let readable = (height + 1..end).find(|height| store.read_height(*height).is_ok());
            self.download_end_height = readable.unwrap_or(end);
        }
        Ok(false)
    }

    /// Executes and stores the first of [`Self::get_download_heights`].
    pub fn append_block(&mut self, block: BackfillBlock) -> Result<()> {
        self.process_block(block, true)
    }

    /// Gives up the current download, which no peer answers, for the next missing heights that a
    /// stored ledger precedes. Returns false if there are none.
    pub fn skip_download(&mut self) -> Result<bool> {
        let (height, initial_target) = (self.get_next_height(), self.target_height);
        let mut last_height = self.download_end_height.max(height + 1) - 1;
        while self.get_next_height() == height {
            let missing = self.store.damage.report.lock().missing.get(&last_height).cloned();
            self.seek_missing_height(missing.map_or(last_height + 1, |range| range.end))?;
            let Some(target_height) = self.target_height else {
                self.target_height = initial_target;
                return Ok(false);
            };
            last_height = target_height;
        }
        Ok(true)
    }

    fn process_block(&mut self, block: BackfillBlock, is_downloaded: bool) -> Result<()> {
        let (store, height) = (self.store.clone(), block.header.height);
        let (execution, are_skipped) =
            self.replayer.replay_block(&store, &mut self.ledger, &block)?;
        let is_missing =
            store.get_missing_heights().contains(&height) || store.damage.is_missing(height);
        let batch_count = block.batches.len() as u64;
        let interval = LEGACY_LEDGER_INTERVAL_FACTOR * store.config.stored_ledger_interval;
        let lacks_ledger = !is_downloaded
            && height.is_multiple_of(interval)
            && Some(height + BATCH_WINDOW_ROUNDS) < self.target_height
            && store.history.segment_heights.is_untracked(height);
        match lacks_ledger || (is_missing && is_downloaded) {
            true => self.append_copy(block, &execution, are_skipped)?,
            false => self.writer = None,
        }
        self.batch_count += batch_count;
        self.executed_count += 1;
        let unpublished = &mut self.unpublished;
        if is_missing || lacks_ledger {
            unpublished.heights.insert(height..height + 1);
            unpublished.height_count += 1;
        }
        if lacks_ledger
            || unpublished.height_count >= store.config.checkpoint_block_count
            || unpublished.size_bytes >= MAX_BUFFERED_BYTES.min(store.config.get_max_step_bytes())
        {
            self.publish_copies()?;
        }
        if self.target_height <= Some(height) {
            self.seek_missing_height(height + 1)
        } else {
            Ok(())
        }
    }

    fn append_copy(
        &mut self,
        BackfillBlock { header, certificate, block, batches }: BackfillBlock,
        execution: &Execution,
        are_skipped: Vec<bool>,
    ) -> Result<()> {
        let (store, height) = (self.store.clone(), header.height);
        let history = &store.history;
        let mut log = history.copies.log.lock_writer()?;
        let initial_bytes = log.get_unsynced_bytes();
        let append_batch = |(batch, is_skipped)| {
            let stored = self.batch_writer.append_batch(&mut log, batch, &[]);
            BatchReference::new(&stored, is_skipped)
        };
        let references = Vec::from_iter(batches.into_iter().zip(are_skipped).map(append_batch));
        // This record moves the log's position even for an empty block, which tells an audit of the copy.
        log.append(&[]);
        self.unpublished.size_bytes += log.get_unsynced_bytes() - initial_bytes;
        drop(log);
        let certificate = certificate.or_else(|| history.read_certificate(height).ok().flatten());
        if height > history.get_base_height() {
            self.preserve_chunks(height, &references);
        }
        let totals = Totals {
            entry_count: self.ledger.get_entry_count() - u64::from(header.entry_count),
            batch_count: self.batch_count,
            record_bytes: self.map.record_bytes,
            ..Totals::default()
        };
        let writer = self.writer.get_or_insert_with(|| HistoryWriter::for_copies(totals));
        self.map.push_height(height);
        let (slot, block) = (self.map.last_slot, &block.block);
        writer.append_block(history, slot, block, references, execution, &self.ledger)?;
        self.map.record_bytes = writer.get_totals().record_bytes;
        Ok(certificate.map_or(Ok(()), |x| history.copies.part.certificates.write_slot(slot, &x))?)
    }

    /// Takes the readable chunks of the executed `height`, whose copy has `references` without any.
    fn preserve_chunks(&mut self, height: Height, references: &[BatchReference]) {
        let (store, unpublished) = (&self.store, &mut self.unpublished);
        let Ok(originals) = store.history.read_executed_batches(height) else {
            return store.damage.report.lock().unlocated.insert(height..height + 1);
        };
        for (sequence, (copy, original)) in
            (self.batch_count..).zip(references.iter().zip(originals))
        {
            let budget = &mut ReadBudget::create_unlimited();
            if copy.needs_repair()
                && !store.repair.has_chunks(sequence)
                && let Ok(chunks) = store.read_logged_chunks(Source::Executed, &original, budget)
                && !chunks.is_empty()
            {
                unpublished.size_bytes += original.location.get_length();
                let chunks = chunks.into_iter().map(Some).collect();
                unpublished.batches.push(RepairedBatch { height, sequence, chunks });
            }
        }
    }

    /// Makes the appended copies durable and readable, as when the next height may never arrive.
    pub fn publish_copies(&mut self) -> Result<()> {
        let UnpublishedHeights { heights, batches, .. } = std::mem::take(&mut self.unpublished);
        if heights.is_empty() {
            return Ok(());
        }
        let (history, repair) = (&self.store.history, self.store.get_chunk_repair());
        repair.write_repaired_chunks(&batches)?;
        self.map.log_position = history.copies.log.sync_records()?;
        history.segment_heights.save_heights()?;
        history.copies.publish_map(self.map.clone())?;
        // A copy has no chunks. After a crash before this is durable, its height is still missing.
        heights.iter().for_each(|range| self.store.repair.requeue_heights(range.clone()));
        repair.save_repair_progress()?;
        let damage = &self.store.damage;
        damage.update_report(|report| {
            // The scrubber could not reach the repaired chunks of a damaged height, so it reads it again.
            let damaged =
                Vec::from_iter(heights.iter().flat_map(|x| report.missing.iter_within(x.clone())));
            damaged.iter().for_each(|range| report.missing.remove(range.clone()));
            report.suspects.extend(damaged);
        });
        Ok(damage.save_report()?)
    }
}
