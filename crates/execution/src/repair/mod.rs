//! Chunks that this validator missed and has since recomputed.
//!
//! The chunks are in their own log. A sparse array, indexed by the batch's sequence number among
//! all batches of the ledger, locates them. The saved queue never gets ahead of either, so a crash
//! can only cause a batch to be repaired twice.

mod import;
mod inspection;
mod planning;
mod queue;

use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use pelham_crypto::erasure::Chunk;
use pelham_storage::{
    ArchiveFailure, FileSystem, Log, LogLocation, LogPosition, LogReader, StorageError, state_file,
};
use pelham_types::{Height, wire};

pub use self::import::CHUNK_LOG_NAMES;
pub use self::inspection::RepairedChunks;
use self::queue::RepairQueue;
use crate::{
    PayloadCommitment, ResponseBudget, Store,
    error::Result,
    open::remove_files,
    slot_file::{SlotFile, SlotValue},
};

/// The prefix of the names of the repair files.
pub const REPAIR_PREFIX: &str = "store.repair.";
pub const CHUNK_LOG_NAME: &str = "store.repair.log";
pub const LOCATIONS_NAME: &str = "store.repair.locations";
pub const PROGRESS_NAME: &str = "store.repair.progress";
/// The version of the repair files.
const FORMAT_VERSION: u32 = 1;

/// An executed batch of which this validator has no chunks.
#[derive(Clone, Debug)]
pub struct MissingBatch {
    /// The height of the block that includes the batch.
    pub height: Height,
    /// The number of batches before it in the ledger.
    pub sequence: u64,
    /// The batch's bundles.
    pub bundles: Vec<PayloadCommitment>,
}

/// This validator's chunks of a [`MissingBatch`].
#[derive(Clone, Debug)]
pub struct RepairedBatch {
    /// Equals [`MissingBatch::sequence`].
    pub sequence: u64,
    /// The chunk of each bundle, or `None` if its debtor signed a bad encoding.
    pub chunks: Vec<Option<Chunk>>,
}

#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct Progress {
    queue: RepairQueue,
    log_position: LogPosition,
}

#[derive(Debug)]
struct Writer {
    /// `None` until the first repair, so that most validators never allocate a segment.
    log: Option<Log>,
    saved_progress: Progress,
}

/// Finds the executed batches that lack their chunks, and stores those.
#[derive(Clone, Copy)]
pub struct ChunkRepair<'a> {
    pub(crate) store: &'a Store,
    pub(crate) files: &'a Repair,
}

/// The repair files.
#[derive(Debug)]
pub struct Repair {
    file_system: Arc<dyn FileSystem>,
    segment_bytes: Option<u32>,
    locations: SlotFile<LogLocation>,
    reader: OnceLock<LogReader>,
    writer: Mutex<Writer>,
    queue: Mutex<RepairQueue>,
}

impl SlotValue for LogLocation {
    const ENCODED_BYTES: usize = Self::ENCODED_BYTES;
}

impl Repair {
    /// Opens the files. If they are damaged, all repairs start again.
    pub fn open(
        file_system: Arc<dyn FileSystem>,
        executed_height: Height,
        segment_bytes: Option<u32>,
    ) -> Result<Self> {
        let mut result = Self::open_files(file_system.clone(), executed_height, segment_bytes);
        if let Err(error @ (StorageError::Damaged { .. } | StorageError::Missing { .. })) = &result
        {
            tracing::warn!("{error}; the repaired chunks are recomputed");
            remove_files(&*file_system, PROGRESS_NAME)?;
            remove_files(&*file_system, LOCATIONS_NAME)?;
            remove_files(&*file_system, REPAIR_PREFIX)?;
            result = Self::open_files(file_system, executed_height, segment_bytes);
        }
        Ok(result?)
    }

    fn open_files(
        file_system: Arc<dyn FileSystem>,
        executed_height: Height,
        segment_bytes: Option<u32>,
    ) -> pelham_storage::Result<Self> {
        let progress = state_file::read_value(&*file_system, PROGRESS_NAME, FORMAT_VERSION)?;
        let mut progress: Progress = progress.unwrap_or_default();
        let position = progress.log_position;
        let log = match Log::open(file_system.clone(), CHUNK_LOG_NAME, position, |_, _| ()) {
            Err(StorageError::Missing { .. }) if position == LogPosition::START => None,
            result => Some(result?.resize_segments(segment_bytes)?),
        };
        // Heights that are executed again may lack other chunks than before the crash, so the
        // saved queue must not cover them at the next start either.
        let saved_queue = progress.queue.clone();
        progress.queue.truncate(executed_height);
        if progress.queue != saved_queue {
            state_file::write_value(&*file_system, PROGRESS_NAME, FORMAT_VERSION, &progress)?;
        }
        Ok(Self {
            locations: SlotFile::open(file_system.clone(), LOCATIONS_NAME)?,
            file_system,
            segment_bytes,
            reader: log.as_ref().map_or_else(OnceLock::new, |log| log.get_reader().into()),
            queue: Mutex::new(progress.queue.clone()),
            writer: Mutex::new(Writer { log, saved_progress: progress }),
        })
    }

    /// Returns the repaired chunks of the batch `sequence` of `height`, or an empty list. A batch
    /// whose chunks are absent or damaged is queued again.
    pub fn read_chunks(
        &self,
        height: Height,
        sequence: u64,
        budget: &mut ResponseBudget,
    ) -> Result<Vec<Option<Chunk>>> {
        if let (Some(location), Some(reader)) =
            (self.locations.read_slot(sequence)?, self.reader.get())
        {
            if !budget.try_spend(location.get_length()) {
                return Ok(Vec::new());
            }
            let record = match reader.read(location) {
                Err(error @ StorageError::Archive(ArchiveFailure::Unavailable(_))) => {
                    return Err(error.into());
                }
                // The object may return. The archive's scan decides whether to replace it.
                Err(StorageError::Archive(_)) => return Ok(Vec::new()),
                result => result.ok(),
            };
            match record.and_then(|record| borsh::from_slice::<(u64, _)>(&record).ok()) {
                Some((found, chunks)) if found == sequence => return Ok(chunks),
                _ => self.locations.clear_slot(sequence)?,
            }
        }
        self.requeue_height(height);
        Ok(Vec::new())
    }

    pub fn requeue_height(&self, height: Height) {
        self.queue.lock().requeue_height(height);
    }

    pub fn locate_chunks(&self, sequence: u64) -> Result<Option<LogLocation>> {
        Ok(self.locations.read_slot(sequence)?)
    }

    /// Returns the position from which a restart replays the chunk log.
    pub fn get_replay_position(&self) -> LogPosition {
        self.writer.lock().saved_progress.log_position
    }

    pub fn close_segments(&self) {
        self.reader.get().into_iter().for_each(LogReader::close_segments);
    }

    fn write_chunks(&self, batches: &[RepairedBatch]) -> Result<()> {
        let mut writer = self.writer.lock();
        let log = match &mut writer.log {
            Some(log) => log,
            absent => absent.insert(
                Log::create(self.file_system.clone(), CHUNK_LOG_NAME)?
                    .resize_segments(self.segment_bytes)?,
            ),
        };
        self.reader.get_or_init(|| log.get_reader());
        let append_batch = |RepairedBatch { sequence, chunks }: &RepairedBatch| {
            log.append_with(|buffer| wire::append_value(buffer, &(sequence, chunks)))
        };
        let locations: Vec<_> = batches.iter().map(append_batch).collect();
        log.sync()?;
        for (batch, location) in batches.iter().zip(&locations) {
            self.locations.write_slot(batch.sequence, location)?;
        }
        Ok(())
    }

    fn save_progress(&self) -> Result<()> {
        let mut writer = self.writer.lock();
        let progress = Progress {
            queue: self.queue.lock().clone(),
            log_position: writer.log.as_ref().map_or(LogPosition::START, Log::get_end_position),
        };
        if progress != writer.saved_progress {
            self.locations.sync_data()?;
            state_file::write_value(&*self.file_system, PROGRESS_NAME, FORMAT_VERSION, &progress)?;
            writer.saved_progress = progress;
        }
        Ok(())
    }
}

/// Like [`Repair::get_replay_position`], for files that are not open.
pub fn read_replay_position(file_system: &dyn FileSystem) -> pelham_storage::Result<LogPosition> {
    let progress = state_file::read_value::<Progress>(file_system, PROGRESS_NAME, FORMAT_VERSION)?;
    Ok(progress.unwrap_or_default().log_position)
}
