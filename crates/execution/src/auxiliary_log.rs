//! A log beside the validator's own, which exists from its first record on.

use std::sync::{Arc, OnceLock};

use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use pelham_storage::{
    FileSystem, Log, LogPosition, LogReader, Result, Series, StorageError, set_aside_files,
};

use crate::history::History;

/// The log of the copied batches, or that of the repaired chunks.
#[derive(Debug)]
pub struct AuxiliaryLog {
    file_system: Arc<dyn FileSystem>,
    name: &'static str,
    segment_bytes: Option<u32>,
    writer: Mutex<Option<Log>>,
    reader: OnceLock<LogReader>,
}

impl AuxiliaryLog {
    /// Reads no file. The log counts as absent until it is opened.
    pub fn new(
        file_system: Arc<dyn FileSystem>,
        name: &'static str,
        segment_bytes: Option<u32>,
    ) -> Self {
        Self { file_system, name, segment_bytes, writer: Mutex::default(), reader: OnceLock::new() }
    }

    /// Opens the log, which is synced up to `position`, beside its writer. It changes no file.
    pub fn open_reader(&self, position: LogPosition) -> Result<()> {
        match LogReader::open(self.file_system.clone(), self.name, position, |_, _| ()) {
            Err(StorageError::Missing { .. }) if position == LogPosition::START => {}
            result => _ = self.reader.set(result?),
        }
        Ok(())
    }

    /// Opens the log, which is synced up to `position`. After damage at its end it continues in a
    /// new segment, and without its format it starts again. Returns whether it has reported either
    /// to `history`. The caller must save [`Self::sync_records`] as the new position.
    pub fn open_writer(&self, position: LogPosition, history: &History) -> Result<bool> {
        let Self { file_system, name, .. } = self;
        let (mut log, cause) = match Log::open(file_system.clone(), name, position, |_, _| ()) {
            Ok(log) => (Some(log), None),
            Err(StorageError::Missing { .. }) if position == LogPosition::START => (None, None),
            Err(error) => (None, Some(error.treat_missing_as_damaged())),
        };
        let is_damaged = cause.is_some();
        if let Some(cause) = cause {
            if !cause.is_data_loss() {
                return Err(cause);
            }
            let has_format = match Log::read_salt(&**file_system, name) {
                Err(error @ StorageError::Io { .. }) if !error.is_data_loss() => return Err(error),
                result => result.is_ok(),
            };
            let (series, index) = (Series::from_log_name(name), position.get_segment_index());
            for index in if has_format { index } else { 0 }..=index {
                history.report_segment(&series.get_file_name(index), true, &cause);
            }
            history.damage.save_report()?;
            if has_format {
                log = Some(Log::open_new_segment(file_system.clone(), name, position)?);
            }
        }
        let Some(log) = log else {
            let names = Log::list_files(&**file_system, name)?;
            return set_aside_files(&**file_system, name, &names)
                .map(|()| is_damaged || !names.is_empty());
        };
        let mut log = log.resize_segments(self.segment_bytes)?;
        log.end_oversized_segment()?;
        self.reader.get_or_init(|| log.get_reader());
        *self.writer.lock() = Some(log);
        Ok(is_damaged)
    }

    /// Returns the writer, and creates the log if it is absent.
    pub fn lock_writer(&self) -> Result<MappedMutexGuard<'_, Log>> {
        let mut guard = self.writer.lock();
        let segment_bytes = self.segment_bytes.unwrap_or(Log::DEFAULT_SEGMENT_BYTES);
        let create_log =
            || Log::create_with_segment_size(self.file_system.clone(), self.name, segment_bytes);
        let log = guard.take().map_or_else(create_log, Ok)?;
        self.reader.get_or_init(|| log.get_reader());
        Ok(MutexGuard::map(guard, |slot| slot.insert(log)))
    }

    /// Makes the appended records durable, and returns the position after them.
    pub fn sync_records(&self) -> Result<LogPosition> {
        let synced = self.writer.lock().as_mut().map(Log::sync).transpose()?;
        Ok(synced.map_or(LogPosition::START, |synced| synced.get_position()))
    }

    /// Returns the reader. The caller has the location of a record, so an absent log is damage.
    pub fn get_reader(&self) -> Result<&LogReader> {
        self.reader.get().ok_or_else(|| StorageError::damaged(self.name, "the log is missing"))
    }

    pub fn close_segments(&self) {
        self.reader.get().into_iter().for_each(LogReader::close_segments);
    }
}
