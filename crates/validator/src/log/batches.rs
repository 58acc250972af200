//! The batch log: batches with their chunks, and finalized blocks. It is kept for ever.

use std::{collections::VecDeque, sync::Arc};

use pelham_availability::{AcceptedBatch, PendingAck};
use pelham_crypto::erasure::Chunk;
use pelham_execution::{BatchWriter, Store, StoredBatch};
use pelham_storage::{Log, LogPosition};
use pelham_types::{BATCH_WINDOW_ROUNDS, BatchId, FullBlock, HashedBatch, Height, Round};

use super::{LogJob, Record, ReplayPositions, Work};

/// Blocks share the sync of the next batch, or get one at this count. The vote log still holds them
/// then, and a restart copies those that a crash has lost.
const MAX_BUFFERED_BLOCKS: u64 = BATCH_WINDOW_ROUNDS / 2;
/// No received batch is verified while this much waits for a running sync.
const MAX_BUFFERED_BYTES: usize = 8 << 20;

/// Derives the replay positions of the batch log from the rounds of its records.
pub(crate) struct BatchPositions {
    positions: ReplayPositions,
    highest_round: Round,
}

impl BatchPositions {
    pub fn new(start: LogPosition) -> Self {
        Self { positions: ReplayPositions::new(start), highest_round: 0 }
    }

    /// Adds the next record, which is a batch or a block of `round`.
    pub fn add_record(&mut self, round: Round, position: LogPosition) {
        if self.positions.is_due(self.highest_round) {
            self.positions.push_position(self.highest_round, position);
        }
        self.highest_round = self.highest_round.max(round);
    }
}

/// The batch log's writer. It never waits for the disk, and holds each batch and its ACK until a
/// [`LogJob`] has made the record durable.
pub(crate) struct BatchLog {
    log: Log,
    positions: BatchPositions,
    batch_writer: BatchWriter,
    store: Arc<Store>,
    /// In log order. A fetched batch has no ACK.
    unsynced_batches: VecDeque<(StoredBatch, Option<PendingAck>)>,
    has_buffered_batch: bool,
    buffered_block_count: u64,
}

impl BatchLog {
    pub fn new(log: Log, positions: BatchPositions, store: Arc<Store>) -> Self {
        Self {
            log,
            positions,
            batch_writer: BatchWriter::default(),
            store,
            unsynced_batches: VecDeque::new(),
            has_buffered_batch: false,
            buffered_block_count: 0,
        }
    }

    pub fn append_accepted_batch(&mut self, AcceptedBatch { batch, chunks, ack }: AcceptedBatch) {
        self.store.chunk_caches.cache_chunks(batch.id, &chunks);
        self.append_batch(batch, &chunks, Some(ack));
    }

    pub fn append_fetched_batch(&mut self, batch: Arc<HashedBatch>) {
        self.append_batch(batch, &[], None);
    }

    fn append_batch(&mut self, batch: Arc<HashedBatch>, chunks: &[Chunk], ack: Option<PendingAck>) {
        let stored = self.batch_writer.append_batch(&mut self.log, batch, chunks);
        self.positions.add_record(stored.id.name.round, stored.location.get_position());
        self.unsynced_batches.push_back((stored, ack));
        self.has_buffered_batch = true;
    }

    /// Appends a finalized block, so that the log alone can rebuild a damaged history.
    pub fn append_block(&mut self, block: &Arc<FullBlock>) {
        let position = Record::Block(block.clone()).append_to(&mut self.log);
        self.positions.add_record(block.block.round, position);
        self.buffered_block_count += 1;
    }

    /// Marks the start of epoch `number`, and drops the ACKs of the previous one. If a crash loses
    /// the mark, the new epoch has had no ACK either, so it may adopt the earlier batches.
    pub fn start_epoch(&mut self, number: u32) {
        Record::EpochStart(number).append_to(&mut self.log);
        self.unsynced_batches.iter_mut().for_each(|(_, ack)| *ack = None);
        self.has_buffered_batch = true;
    }

    pub fn has_unsynced_batch(&self, id: BatchId) -> bool {
        self.unsynced_batches.iter().any(|(batch, _)| batch.id == id)
    }

    pub fn is_sync_needed(&self) -> bool {
        self.has_buffered_batch || self.buffered_block_count >= MAX_BUFFERED_BLOCKS
    }

    pub fn is_syncing(&self) -> bool {
        self.log.is_syncing()
    }

    pub fn is_buffer_full(&self) -> bool {
        self.log.get_unsynced_bytes() >= MAX_BUFFERED_BYTES
    }

    /// Returns the job that makes the buffered records durable, if there are any.
    pub fn start_sync(&mut self) -> Option<LogJob> {
        (self.has_buffered_batch, self.buffered_block_count) = (false, 0);
        self.log.start_sync().map(|job| LogJob(Work::SyncBatches(job)))
    }

    /// Hands the batches that have become durable to the store, and returns their ACKs.
    pub fn release_synced_batches(&mut self) -> Vec<PendingAck> {
        let end = self.get_synced_position();
        let count =
            self.unsynced_batches.partition_point(|(batch, _)| batch.location.get_position() < end);
        let (batches, acks): (Vec<_>, Vec<_>) = self.unsynced_batches.drain(..count).unzip();
        self.store.pending.insert_batches(batches);
        acks.into_iter().flatten().collect()
    }

    pub fn get_synced_position(&self) -> LogPosition {
        self.log.get_synced_position()
    }

    /// Returns the replay position of a checkpoint at `height`.
    pub fn advance_replay_position(&mut self, height: Height) -> LogPosition {
        self.positions.positions.advance_position(height, self.log.get_synced_position())
    }
}
