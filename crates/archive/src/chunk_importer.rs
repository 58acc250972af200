//! Restores chunks from the segments that the validator's earlier disks have archived.
//!
//! Recomputing a chunk takes a whole bundle from the peers, which is 34 times as much at 120
//! validators. That repair works from the newest height down and this import from the oldest up,
//! so the peers provide what the archive lacks, and an unavailable archive delays nothing.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_execution::{Store, StoreError};
use pelham_storage::{File, LogReader, Series, StorageError, state_file};
use pelham_types::Height;

use crate::{
    ArchivedFileSystem, archived_file::ArchivedFile, concurrency::map_concurrently,
    generations::LogGeneration, object::SegmentObjects,
};

const CURSOR_NAME: &str = "archive.import";
const FORMAT_VERSION: u32 = 1;
/// Overlaps the archive's latency, the decoding and the local writes.
const CONCURRENT_SEGMENT_COUNT: u32 = 4;

/// The next segment to import for the heights up to `last_height`.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
struct Cursor {
    last_height: Height,
    generation_number: u32,
    segment_offset: u32,
}

/// Imports a few segments at a time, and continues there after a restart or an error.
pub struct ChunkImporter {
    file_system: Arc<ArchivedFileSystem>,
    store: Arc<Store>,
    cursor: Cursor,
}

impl ChunkImporter {
    /// Reads the saved cursor. The import covers the executed heights up to `last_height`, and must
    /// wait until `store` has no missing heights.
    pub fn new(
        file_system: Arc<ArchivedFileSystem>,
        store: Arc<Store>,
        last_height: Height,
    ) -> Self {
        let saved = state_file::read_value::<Cursor>(&*file_system, CURSOR_NAME, FORMAT_VERSION);
        let cursor = (saved.ok().flatten().filter(|saved| saved.last_height == last_height))
            .unwrap_or(Cursor { last_height, ..Cursor::default() });
        Self { file_system, store, cursor }
    }

    /// Returns false if no segment remains, or no chunk of those heights is missing.
    pub fn import_next_segments(&mut self) -> Result<bool, StoreError> {
        let Cursor { last_height, generation_number, .. } = self.cursor;
        if self
            .store
            .get_chunk_repair()
            .count_unrepaired_batches(last_height + 1, &Default::default())?
            == 0
            || !self.file_system.has_generation(generation_number).map_err(StorageError::from)?
        {
            return Ok(false);
        }
        let log =
            self.file_system.read_generation(generation_number).map_err(StorageError::from)?;
        if let count @ 1.. = log.map_or(Ok(0), |log| self.import_segments(&log))? {
            self.cursor.segment_offset += count;
        } else {
            (self.cursor.generation_number, self.cursor.segment_offset) =
                (generation_number + 1, 0);
        }
        state_file::write_value(&*self.file_system, CURSOR_NAME, FORMAT_VERSION, &self.cursor)?;
        Ok(true)
    }

    /// Imports the next segments of `log`. Returns their number, up to the last that exists.
    fn import_segments(&self, log: &LogGeneration) -> Result<u32, StoreError> {
        let first_index = log.first_segment_index.saturating_add(self.cursor.segment_offset);
        let indexes = first_index..first_index.saturating_add(CONCURRENT_SEGMENT_COUNT);
        let are_present = map_concurrently(indexes, |index| self.import_segment(log, index))?;
        Ok(are_present.iter().rposition(|x| *x).map_or(0, |position| position as u32 + 1))
    }

    fn locate_segment(&self, log: &LogGeneration, index: u32) -> SegmentObjects {
        let series = Series::from_log_name(&log.log_name);
        SegmentObjects::new(self.file_system.owner, &series, log.generation, index)
    }

    /// Returns whether the segment exists.
    fn import_segment(&self, log: &LogGeneration, index: u32) -> Result<bool, StoreError> {
        let (key, file_system) =
            (self.locate_segment(log, index).get_key(0), self.file_system.clone());
        let backend = file_system.reader.get_backend();
        if !backend.and_then(|backend| backend.has_object(&key)).map_err(StorageError::from)? {
            return Ok(false);
        }
        let open_segment = |index| -> Arc<dyn File> {
            let reader = self.file_system.reader.clone();
            Arc::new(ArchivedFile { reader, objects: self.locate_segment(log, index) })
        };
        let result =
            LogReader::open_foreign_segment(file_system, &log.log_format, index, open_segment)
                .map_err(StoreError::from)
                .and_then(|(reader, start)| {
                    let repair = self.store.get_chunk_repair();
                    repair.import_chunks(&log.log_name, &reader, start, self.cursor.last_height)
                });
        match result {
            Ok(batch_count) => tracing::info!(key, batch_count, "restored chunks from the archive"),
            Err(StoreError::Storage(error)) if error.is_damage() => {
                tracing::warn!(key, "{error}; the peers provide those chunks");
            }
            Err(error) => return Err(error),
        }
        Ok(true)
    }
}
