//! Read-only access to the repaired chunks, for the audit. Unlike a running validator, it reports
//! damage instead of scheduling another repair.

use std::sync::Arc;

use parking_lot::Mutex;
use pelham_crypto::erasure::Chunk;
use pelham_storage::{FileSystem, LogLocation, LogReader, Result, StorageError};
use pelham_types::Height;

use super::{
    CHUNK_LOG_NAME, ChunkLocation, LOCATIONS_NAME, Progress, RepairQueue, decode_record,
    read_replay_position,
};
use crate::slot_file::SlotFile;

/// The repair files of a validator.
pub struct RepairedChunks {
    queue: RepairQueue,
    locations: SlotFile<ChunkLocation>,
    file_system: Arc<dyn FileSystem>,
    /// Opened on first use, because a running validator creates the log with its first repair.
    reader: Mutex<Option<LogReader>>,
}

impl RepairedChunks {
    pub fn open(file_system: Arc<dyn FileSystem>) -> Result<Self> {
        let queue = Progress::read_file(&*file_system)?.queue;
        let locations = SlotFile::open(file_system.clone(), LOCATIONS_NAME)?;
        Ok(Self { queue, locations, file_system, reader: Mutex::default() })
    }

    /// Returns a reader whose view of the log includes `location`, unless the log lacks it.
    fn open_reader(&self, location: LogLocation) -> Result<LogReader> {
        let mut reader = self.reader.lock();
        let start = match &*reader {
            Some(reader) if location.get_position() < reader.get_synced_position() => {
                return Ok(reader.clone());
            }
            Some(reader) => reader.get_synced_position(),
            None => read_replay_position(&*self.file_system)?,
        };
        let opened = LogReader::open(self.file_system.clone(), CHUNK_LOG_NAME, start, |_, _| ())?;
        Ok(reader.insert(opened).clone())
    }

    /// Fails if the batch `sequence` of `height` has no location, and repair has finished `height`.
    /// A validator that runs meanwhile may have queued or repaired it again.
    pub fn check_unrepaired_batch(&self, height: Height, sequence: u64) -> Result<()> {
        if self.queue.contains_height(height)
            || Progress::read_file(&*self.file_system)?.queue.contains_height(height)
            || !self.locations.is_blank(sequence)?
        {
            return Ok(());
        }
        let reason = format!("the location of the repaired chunks of height {height} is erased");
        Err(StorageError::damaged(LOCATIONS_NAME, reason))
    }

    /// Returns the chunks of the batch `sequence`, or `None` if it has not been repaired.
    pub fn read_chunks(&self, sequence: u64) -> Result<Option<Vec<Option<Chunk>>>> {
        let location = self.locations.read_intact_slot(sequence)?.filter(|x| !x.is_unreadable);
        let Some(ChunkLocation { record: location, .. }) = location else { return Ok(None) };
        let record = self.open_reader(location)?.read(location)?;
        decode_record(sequence, &record).map(Some)
    }
}
