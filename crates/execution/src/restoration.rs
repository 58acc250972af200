//! Replaces what the archive has lost, and what is damaged in the data directory.
//!
//! A segment's bytes are specific to one validator, so no peer can provide them. Instead, a *pass*
//! executes the history from the genesis, and writes a new copy of each height that is unreadable or
//! depends on a lost segment. It takes a block from the peers only if it is unreadable here. Readable
//! chunks of such a height are copied to the repair log, and the others are queued for repair, as are
//! repaired chunks that do not match their roots. Nothing is removed, so any number of validators may
//! run a pass at once.

use std::{
    ops::Range,
    sync::{Arc, atomic::Ordering},
};

use pelham_crypto::erasure::Chunk;
use pelham_ledger::{Execution, Ledger};
use pelham_storage::LogLocation;
use pelham_types::{BatchId, HashedBatch, Height, wire};

use crate::{
    BackfillBlock, BatchWriter, BlockSink, RepairedBatch, ResponseBudget, Store, StoreError,
    batch_record::read_batches,
    error::Result,
    history::{
        BatchReference, BlockRecord, BlockSummary, CERTIFICATE_COUNT_NAME, LossState,
        RestoredHeight, Totals, create_damage_error,
    },
    repair::{LOCATIONS_NAME, are_chunks_valid},
    replay::Replayer,
    sealing::SealingPoint,
};

/// The most heights of one download.
const MAX_DOWNLOADED_HEIGHTS: u64 = 2048;
/// The progress is saved once this much data waits in memory.
const MAX_BUFFERED_BYTES: usize = 8 << 20;

impl Store {
    /// Returns the chunks that were logged with the batch `id` of `height`, if they are readable.
    pub(crate) fn read_original_chunks(
        &self,
        height: Height,
        id: &BatchId,
        budget: &mut ResponseBudget,
    ) -> Option<Vec<Chunk>> {
        let summary = self.history.read_original_summary(height).ok()?;
        budget.try_spend(summary.record_length as usize).then_some(())?;
        let batches = self.history.read_original_record(&summary).ok()?.list_batches();
        let batch = batches.iter().find(|batch| batch.id == *id && batch.has_chunks)?;
        budget.try_spend(batch.location.get_length()).then_some(())?;
        Some(read_batches(self.get_log_at(height).ok()?, &[batch], budget).ok()?.pop()?.chunks)
    }

    /// Returns whether the durable checkpoint is at or above `height`, and otherwise requests one.
    fn require_checkpoint(&self, height: Height) -> bool {
        let is_reached = self.get_checkpoint_height() >= height;
        if !is_reached && self.get_executed_height() >= height {
            self.is_checkpoint_requested.store(true, Ordering::Relaxed);
        }
        is_reached
    }

    /// Assigns the known losses to a new pass. That starts once a durable checkpoint covers the
    /// heights that they may affect, because a restart writes all later heights again.
    fn prepare_pass(&self) -> Result<()> {
        let (restored, mut min_height) =
            (&self.history.restored, self.min_restoration_height.lock());
        if !self.needs_restoration() || !self.get_missing_heights().is_empty() {
            *min_height = None;
            return Ok(());
        }
        if min_height.is_none() {
            let (detected, restoring) = (LossState::Detected, LossState::Restoring);
            self.damage.replace_states(detected, restoring)?;
            restored
                .update_lost_segments(|segments| segments.replace_states(detected, restoring))?;
        }
        if !self.require_checkpoint(*min_height.get_or_insert(self.get_executed_height().max(1))) {
            return Ok(());
        }
        let SealingPoint { executed_height: last_height, totals, .. } =
            *self.durable_checkpoint.lock();
        *min_height = Some(last_height + 1);
        let last_totals =
            totals.map_or_else(|| self.history.read_original_totals(last_height), Ok)?;
        drop(restored.lock_log(self.config.segment_bytes)?);
        restored.update_progress(|progress| {
            (progress.last_height, progress.last_totals) = (last_height, last_totals);
            progress.cursor = Some((Ledger::new(&self.network), 0));
        })?;
        *min_height = None;
        Ok(())
    }
}

/// One pass. A store has at most one at a time. After an error it must be dropped.
pub struct HistoryRestorer {
    store: Arc<Store>,
    ledger: Ledger,
    batch_count: u64,
    replayer: Replayer,
    batch_writer: BatchWriter,
    /// The heights below this one, from the next, must come from the peers.
    unreadable_end_height: Height,
    /// The value of [`ArchiveState::count_lost_segments`](crate::ArchiveState::count_lost_segments) when those heights were unreadable.
    lost_segment_count: u64,
    unsaved: UnsavedChanges,
}

#[derive(Default)]
struct UnsavedChanges {
    height_count: u64,
    size_bytes: usize,
    locations: Vec<(Height, LogLocation)>,
    copied_batches: Vec<RepairedBatch>,
    chunkless_heights: Vec<Height>,
}

impl HistoryRestorer {
    /// Resumes the saved pass or starts one. Returns `None` if none is needed, during a backfill, and
    /// until the executor has written the checkpoint that this call requests.
    pub fn start(store: &Arc<Store>) -> Result<Option<Self>> {
        let restored = &store.history.restored;
        store.damage.save_report()?;
        if restored.get_progress().cursor.is_none() {
            store.prepare_pass()?;
        }
        // Release 0.3.0 started passes above the checkpoint.
        if !store.require_checkpoint(restored.get_progress().last_height) {
            return Ok(None);
        }
        Ok(restored.get_progress().cursor.clone().map(|(ledger, batch_count)| Self {
            store: store.clone(),
            ledger,
            batch_count,
            replayer: Replayer::new(),
            batch_writer: BatchWriter::default(),
            unreadable_end_height: 0,
            lost_segment_count: 0,
            unsaved: UnsavedChanges::default(),
        }))
    }

    /// Returns whether the pass has ended.
    pub fn is_finished(&self) -> bool {
        self.get_next_height() > self.store.archive.get_last_restored_height()
    }

    /// Processes the next height from this validator's own data. If that is unreadable, returns
    /// false, and [`BlockSink::get_remaining_heights`] names the heights to download.
    pub fn process_local_height(&mut self) -> Result<bool> {
        let height = self.get_next_height();
        match self.read_local_block(height) {
            Ok(Some(block)) => return self.append_block(block).map(|()| true),
            Ok(None) => {}
            Err(cause) if cause.is_non_media_io_error() => {
                self.publish_blocks()?;
                return Err(StoreError::BlockReadFailed { height, cause: cause.into() });
            }
            Err(error) => return Err(error),
        }
        self.lost_segment_count = self.store.archive.count_lost_segments();
        let end = (height + MAX_DOWNLOADED_HEIGHTS)
            .min(self.store.archive.get_last_restored_height() + 1);
        let readable = (height + 1..end).find(|x| !matches!(self.read_local_block(*x), Ok(None)));
        self.unreadable_end_height = readable.unwrap_or(end);
        Ok(false)
    }

    fn get_next_height(&self) -> Height {
        self.ledger.get_last_block().round + 1
    }

    /// Returns `None` if the block is lost, and an error if a retry may succeed.
    fn read_local_block(&self, height: Height) -> Result<Option<BackfillBlock>> {
        let history = &self.store.history;
        let read_block = || -> Result<BackfillBlock> {
            let summary = history.read_summary(height)?;
            let record = history.read_record(&summary)?;
            if let Some(last_position) = summary.header.entry_count.checked_sub(1) {
                history.read_entry_groups(&summary, 0..=last_position)?;
            }
            let certificate = history.read_intact_certificate(height)?;
            history.check_certificate_slot(height, &record)?;
            if certificate.is_none()
                && !record.has_certificate_slot
                && height > history.get_base_height()
                && self.store.damage.are_counted_certificates_reported()
                && history.restored.locate_height(height)?.is_none()
            {
                return Err(create_damage_error(CERTIFICATE_COUNT_NAME, height).into());
            }
            Ok(BackfillBlock {
                header: summary.header,
                certificate,
                block: Arc::new(record.to_full_block()),
                batches: self.store.load_batches(height, &record.list_batches())?,
            })
        };
        let error = match read_block() {
            Err(StoreError::Storage(error)) => error,
            result => return result.map(Some),
        };
        if let Some(name) = error.get_unreadable_file() {
            self.store.damage.add_covered_file(name);
        } else if !error.is_damage() && !history.depends_on_lost_segment(height)? {
            return Err(error.into());
        }
        Ok(None)
    }

    fn write_copy(
        &mut self,
        block: &BackfillBlock,
        execution: Execution,
        are_skipped: &[bool],
    ) -> Result<()> {
        let (history, header) = (&self.store.history, block.header);
        let mut log = history.restored.lock_log(self.store.config.segment_bytes)?;
        let initial_bytes = log.get_unsynced_bytes();
        let batches = block.batches.iter().zip(are_skipped).map(|(batch, is_skipped)| {
            let stored = self.batch_writer.append_batch(&mut log, batch.clone(), &[]);
            BatchReference { has_chunks: false, ..BatchReference::new(&stored, *is_skipped) }
        });
        // The neighboring heights may refer to this one for the balances and the state.
        let record = BlockRecord {
            balances: Some(self.ledger.get_balances().clone()),
            ..BlockRecord::new(&block.block.block, batches.collect(), &execution, &self.ledger, 0)
        };
        let record_location = log.append_with(|buffer| wire::append_value(buffer, &record));
        let original_totals = history.read_original_summary(header.height).map(|x| x.totals);
        let totals = Totals {
            entry_count: self.ledger.get_entry_count(),
            batch_count: self.batch_count,
            snapshot_height: header.height,
            snapshot_entry_count: self.ledger.get_entry_count(),
            ..original_totals.unwrap_or_default()
        };
        let record_length = record_location.get_length() as u32;
        let summary = BlockSummary { header, totals, record_length, record_checksum: 0 };
        let restored = RestoredHeight { summary, certificate: block.certificate, record_location };
        let location = log.append_with(|buffer| wire::append_value(buffer, &restored));
        self.unsaved.locations.push((header.height, location));
        self.unsaved.size_bytes += log.get_unsynced_bytes() - initial_bytes;
        Ok(())
    }

    /// Copies the chunks of a batch to the repair log, or queues its height for repair.
    fn preserve_chunks(&mut self, height: Height, id: &BatchId, sequence: u64) {
        let (store, budget) = (&self.store, &mut ResponseBudget::new(usize::MAX));
        let location = store.repair.locate_chunks(sequence).ok().flatten();
        let chunks =
            location.and_then(|x| store.repair.read_record(sequence, x).ok()).or_else(|| {
                Some(
                    store.read_original_chunks(height, id, budget)?.into_iter().map(Some).collect(),
                )
            });
        match chunks {
            Some(chunks) => {
                self.unsaved.size_bytes += borsh::object_length(&chunks).unwrap_or(0);
                self.unsaved.copied_batches.push(RepairedBatch { sequence, chunks });
            }
            None => self.unsaved.chunkless_heights.push(height),
        }
    }

    /// Returns whether the repair log has valid chunks of `batch`. Invalid ones are forgotten.
    fn check_repaired_chunks(&self, sequence: u64, batch: &HashedBatch) -> Result<bool> {
        let Store { repair, network, own_index, damage, .. } = &*self.store;
        let chunks = match repair.locate_chunks(sequence) {
            Ok(Some(location))
                if !self.store.get_chunk_repair().are_repaired_chunks_lost(location) =>
            {
                repair.read_record(sequence, location)
            }
            Err(StoreError::Storage(error)) => Err(error),
            result => return result.map(|_| false),
        };
        match chunks {
            Ok(chunks) if are_chunks_valid(network, *own_index, &batch.batch.bundles, &chunks) => {
                return Ok(true);
            }
            Ok(_) => {}
            Err(error) => match error.get_unreadable_file() {
                Some(name) => damage.add_covered_file(name),
                None => return Err(error.into()),
            },
        }
        if repair.forget_chunks(sequence)? {
            damage.report_cleared_page(LOCATIONS_NAME);
        }
        Ok(false)
    }

    fn save_progress(&mut self) -> Result<()> {
        let unsaved = std::mem::take(&mut self.unsaved);
        let (store, restored) = (&self.store, &self.store.history.restored);
        let log_position = restored.lock_log(store.config.segment_bytes)?.sync()?.get_position();
        store.get_chunk_repair().write_repaired_chunks(&unsaved.copied_batches)?;
        restored.write_locations(&unsaved.locations)?;
        unsaved
            .chunkless_heights
            .into_iter()
            .for_each(|height| store.repair.requeue_height(height));
        store.get_chunk_repair().save_repair_progress()?;
        let cursor = (!self.is_finished()).then(|| (self.ledger.clone(), self.batch_count));
        store.damage.save_report()?;
        restored.update_progress(|progress| {
            if cursor.is_none() {
                progress.lost_segments.replace_states(LossState::Restoring, LossState::Replaced);
            }
            (progress.cursor, progress.log_position) = (cursor, log_position);
        })?;
        if self.is_finished() {
            store.damage.replace_states(LossState::Restoring, LossState::Replaced)?;
        }
        Ok(())
    }
}

impl BlockSink for HistoryRestorer {
    /// The range becomes empty when a lost segment returns, because no peer may have those heights.
    fn get_remaining_heights(&self) -> Range<Height> {
        let height = self.get_next_height();
        match self.store.archive.count_lost_segments() < self.lost_segment_count {
            true => height..height,
            false => height..self.unreadable_end_height.max(height),
        }
    }

    fn append_block(&mut self, block: BackfillBlock) -> Result<()> {
        let (store, height) = (self.store.clone(), block.header.height);
        let (execution, are_skipped) = store
            .detect_write_damage(|| self.replayer.replay_block(&store, &mut self.ledger, &block))?;
        let first_sequence = self.batch_count;
        self.batch_count += block.batches.len() as u64;
        let needs_copy =
            height < self.unreadable_end_height || store.history.depends_on_lost_segment(height)?;
        if needs_copy {
            self.write_copy(&block, execution, &are_skipped)?;
        }
        let needs_repair: Vec<_> = match needs_copy || block.batches.is_empty() {
            true => are_skipped.iter().map(|is_skipped| !is_skipped).collect(),
            false => {
                let record = store.history.read_record(&store.history.read_summary(height)?)?;
                record.batches.iter().map(BatchReference::needs_repair).collect()
            }
        };
        for (sequence, (batch, needs_repair)) in
            (first_sequence..).zip(block.batches.iter().zip(needs_repair))
        {
            if needs_repair && !self.check_repaired_chunks(sequence, batch)? {
                self.preserve_chunks(height, &batch.id, sequence);
            }
        }
        self.unsaved.height_count += 1;
        if self.is_finished()
            || self.unsaved.height_count >= store.config.checkpoint_block_count
            || self.unsaved.size_bytes >= MAX_BUFFERED_BYTES.min(store.config.get_max_step_bytes())
        {
            self.save_progress()?;
        }
        Ok(())
    }

    fn publish_blocks(&mut self) -> Result<()> {
        if self.unsaved.height_count == 0 { Ok(()) } else { self.save_progress() }
    }
}
