//! The records of the validator's log, and the positions from which a restart may replay it.

use std::{collections::VecDeque, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_crypto::erasure::Chunk;
use pelham_storage::{Log, LogPosition, StorageError, Synced};
use pelham_store::{BatchWriter, Store, StoredBatch};
use pelham_types::{
    BATCH_WINDOW_ROUNDS, BatchId, FullBlock, HashedBatch, Height, MemberIndex, Notarization, Round,
    Statement, wire,
};

use crate::restart::RestartState;

/// The first byte of every record except a batch.
const RECORD_TAG: u8 = 1;
/// The number of rounds between two summaries.
const SUMMARY_INTERVAL_ROUNDS: u64 = 16;

/// A log record other than a batch, whose format belongs to the store.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Record {
    Consensus(pelham_consensus::Record),
    /// The sequence number of this validator's latest statement.
    Sequence(u64),
    /// Peers' new latest statements.
    Statements(Vec<(MemberIndex, Statement)>),
    Summary(Summary),
}

/// The state that has no expiry, repeated so that a replay may start here.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Summary {
    /// No earlier record holds a batch or a block of a later round.
    pub round: Round,
    pub notarization: Notarization,
    pub restart: RestartState,
    pub sequence: u64,
    pub statements: Vec<(MemberIndex, Statement)>,
}

impl Record {
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        borsh::from_slice(bytes.strip_prefix(&[RECORD_TAG])?).ok()
    }

    pub fn append_to(&self, log: &mut Log) -> LogPosition {
        log.append_with(|buffer| wire::append_value(buffer, &(RECORD_TAG, self))).get_position()
    }
}

/// The log's writer. It hands batches and blocks to the store once they are durable.
pub(crate) struct ValidatorLog {
    log: Log,
    batch_writer: BatchWriter,
    store: Arc<Store>,
    unsynced_batches: Vec<StoredBatch>,
    unsynced_blocks: Vec<Arc<FullBlock>>,
    /// The round and position of each summary that a future checkpoint may use. Never empty.
    summaries: VecDeque<(Round, LogPosition)>,
}

impl ValidatorLog {
    /// `summaries` starts with the position from which the log was replayed.
    pub fn new(log: Log, store: Arc<Store>, summaries: VecDeque<(Round, LogPosition)>) -> Self {
        Self {
            log,
            batch_writer: BatchWriter::default(),
            store,
            unsynced_batches: Vec::new(),
            unsynced_blocks: Vec::new(),
            summaries,
        }
    }

    pub fn append_record(&mut self, record: Record) {
        let position = record.append_to(&mut self.log);
        match record {
            Record::Consensus(pelham_consensus::Record::Vote(_, block)) => {
                self.unsynced_blocks.push(block)
            }
            Record::Summary(summary) => self.summaries.push_back((summary.round, position)),
            _ => {}
        }
    }

    /// Appends `batch` with this validator's chunks, or with none if it was fetched.
    pub fn append_batch(&mut self, batch: Arc<HashedBatch>, chunks: &[Chunk]) {
        self.unsynced_batches.push(self.batch_writer.append_batch(&mut self.log, batch, chunks));
    }

    pub fn has_unsynced_batch(&self, id: BatchId) -> bool {
        self.unsynced_batches.iter().any(|batch| batch.id == id)
    }

    pub fn has_unsynced_records(&self) -> bool {
        self.log.get_unsynced_bytes() > 0
    }

    pub fn sync(&mut self) -> Result<Synced, StorageError> {
        let synced = self.log.sync()?;
        if !self.unsynced_batches.is_empty() {
            self.store.insert_batches(self.unsynced_batches.drain(..));
        }
        for block in self.unsynced_blocks.drain(..) {
            self.store.insert_block(block.block.compute_id(), block);
        }
        Ok(synced)
    }

    pub fn is_summary_due(&self, round: Round) -> bool {
        self.summaries.back().is_none_or(|(last, _)| round >= last + SUMMARY_INTERVAL_ROUNDS)
    }

    /// Returns a position before every batch and vote that a block above `height` can need.
    /// Successive calls must have ascending heights.
    pub fn advance_replay_position(&mut self, height: Height) -> LogPosition {
        while self.summaries.get(1).is_some_and(|(round, _)| round + BATCH_WINDOW_ROUNDS <= height)
        {
            self.summaries.pop_front();
        }
        self.summaries[0].1
    }
}
