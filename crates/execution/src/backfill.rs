//! Writes the history below a snapshot, by executing its blocks from the genesis.

use std::{ops::Range, sync::Arc};

use pelham_crypto::threshold::Certificate;
use pelham_storage::Log;
use pelham_types::{FullBlock, HashedBatch, Header, Height};

use crate::{
    BatchWriter, Store,
    error::Result,
    history::{BackfillProgress, BatchReference, HistoryWriter},
    replay::Replayer,
};

/// Bounds the memory of the log's buffer.
const MAX_UNSYNCED_BYTES: usize = 4 << 20;

/// A finalized block whose parts have all been verified.
#[derive(Debug)]
pub struct BackfillBlock {
    /// The header.
    pub header: Header,
    /// The header's own certificate, if a peer had one.
    pub certificate: Option<Certificate>,
    /// The block.
    pub block: Arc<FullBlock>,
    /// Each of the block's batches.
    pub batches: Vec<Arc<HashedBatch>>,
}

/// A consumer of consecutive old blocks.
pub trait BlockSink: Send {
    /// Returns the heights that remain to be appended.
    fn get_remaining_heights(&self) -> Range<Height>;

    /// Executes and stores the first of the remaining heights.
    fn append_block(&mut self, block: BackfillBlock) -> Result<()>;

    /// Makes the appended heights readable, because the next one may never arrive.
    fn publish_blocks(&mut self) -> Result<()>;
}

/// The single writer of the heights up to the snapshot's. After an error it must be dropped.
pub struct BackfillWriter {
    store: Arc<Store>,
    progress: BackfillProgress,
    history_writer: HistoryWriter,
    log: Log,
    batch_writer: BatchWriter,
    replayer: Replayer,
}

impl Store {
    /// Returns the writer of the [missing heights](Self::get_missing_heights), at most once.
    pub fn take_backfill_writer(self: &Arc<Self>) -> Result<Option<BackfillWriter>> {
        let log =
            self.backfill_log.lock().take().filter(|_| !self.get_missing_heights().is_empty());
        let Some((log, backfilled)) = log.zip(self.history.backfilled.as_ref()) else {
            return Ok(None);
        };
        let progress = BackfillProgress::clone(&backfilled.get_progress());
        let open_writer = || {
            Ok(HistoryWriter::open_part(&self.history, &backfilled.part, progress.get_height())?)
        };
        Ok(Some(BackfillWriter {
            store: self.clone(),
            history_writer: self.detect_write_damage(open_writer)?,
            progress,
            log,
            batch_writer: BatchWriter::default(),
            replayer: Replayer::new(),
        }))
    }
}

impl BlockSink for BackfillWriter {
    fn get_remaining_heights(&self) -> Range<Height> {
        self.progress.get_height() + 1..self.progress.snapshot.header.height + 1
    }

    fn append_block(&mut self, block: BackfillBlock) -> Result<()> {
        self.store.clone().detect_write_damage(|| {
            self.write_block(block)?;
            if self.is_save_due() {
                self.save_progress()?;
            } else if self.log.get_unsynced_bytes() > MAX_UNSYNCED_BYTES {
                self.log.sync()?;
            }
            Ok(())
        })
    }

    fn publish_blocks(&mut self) -> Result<()> {
        if self.store.get_missing_heights() == self.get_remaining_heights() {
            return Ok(());
        }
        self.store.clone().detect_write_damage(|| self.save_progress())
    }
}

impl BackfillWriter {
    fn write_block(&mut self, block: BackfillBlock) -> Result<()> {
        let (history, ledger) = (&self.store.history, &mut self.progress.ledger);
        let (execution, are_skipped) = self.replayer.replay_block(&self.store, ledger, &block)?;
        let BackfillBlock { header, certificate, block, batches } = block;
        let append_batch = |(batch, is_skipped)| {
            let stored = self.batch_writer.append_batch(&mut self.log, batch, &[]);
            BatchReference::new(&stored, is_skipped)
        };
        let references = batches.into_iter().zip(are_skipped).map(append_batch).collect();
        self.history_writer.append_block(history, &block.block, references, &execution, ledger)?;
        Ok(certificate.map_or(Ok(()), |x| history.write_certificate(header.height, &x))?)
    }

    fn is_save_due(&self) -> bool {
        let (store, ledger) = (&self.store, &self.progress.ledger);
        let Some(saved) = store.history.get_backfill_progress() else { return false };
        self.get_remaining_heights().is_empty()
            || self.progress.get_height()
                >= saved.get_height() + store.config.checkpoint_block_count
            || ledger.get_entry_count()
                >= saved.ledger.get_entry_count() + store.config.checkpoint_entry_count
    }

    fn save_progress(&mut self) -> Result<()> {
        self.progress.log_position = self.log.sync()?.get_position();
        let Some(backfilled) = &self.store.history.backfilled else { return Ok(()) };
        Ok(backfilled.save_progress(&*self.store.file_system, self.progress.clone())?)
    }
}
