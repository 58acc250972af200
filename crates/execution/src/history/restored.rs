//! New copies of the heights that were unreadable or depended on a lost segment. They take precedence on reads.
//!
//! A copy is a sequence of log records: the batches without chunks, a [`BlockRecord`] with the
//! balances and the state, and a [`RestoredHeight`]. A sparse array, indexed by height, locates the last.

use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard, RwLock};
use pelham_crypto::threshold::Certificate;
use pelham_ledger::Ledger;
use pelham_storage::{
    FileSystem, IoContext, Log, LogLocation, LogPosition, LogReader, ReadOnlyFileSystem, Result,
    StorageError, state_file,
};
use pelham_types::Height;

use super::{BlockRecord, BlockSummary, LostSegments, Totals};
use crate::slot_file::SlotFile;

pub const RESTORED_PREFIX: &str = "store.history.restored.";
pub const RESTORED_LOG_NAME: &str = "store.history.restored.log";
const LOCATIONS_NAME: &str = "store.history.restored.locations";
const PROGRESS_NAME: &str = "store.history.restored.progress";
const FORMAT_VERSION: u32 = 1;

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct RestorationProgress {
    pub lost_segments: LostSegments,
    /// The last height of the latest pass. No later height has a copy.
    pub last_height: Height,
    /// The totals at `last_height`.
    pub last_totals: Totals,
    pub log_position: LogPosition,
    /// During a pass: the ledger after the last checked height, and the number of batches up to it.
    pub cursor: Option<(Ledger, u64)>,
}

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub struct RestoredHeight {
    pub summary: BlockSummary,
    pub certificate: Option<Certificate>,
    pub record_location: LogLocation,
}

#[derive(Debug)]
struct Files {
    /// The lock keeps readers from a slot that is being overwritten.
    locations: RwLock<SlotFile<LogLocation>>,
    reader: LogReader,
}

/// The files exist from the first pass on.
#[derive(Debug)]
pub struct RestoredHistory {
    file_system: Arc<dyn FileSystem>,
    progress: RwLock<Arc<RestorationProgress>>,
    update_lock: Mutex<()>,
    files: OnceLock<Files>,
    log: Mutex<Option<Log>>,
}

impl RestoredHistory {
    /// Reads the progress. [`Self::lock_log`] or [`Self::open_reader`] makes the copies visible.
    pub fn open(file_system: Arc<dyn FileSystem>) -> Result<Self> {
        let progress = state_file::read_value(&*file_system, PROGRESS_NAME, FORMAT_VERSION)?;
        let progress = RwLock::new(progress.unwrap_or_default());
        let (update_lock, files, log) = Default::default();
        Ok(Self { file_system, progress, update_lock, files, log })
    }

    pub fn owns_file(name: &str) -> bool {
        [PROGRESS_NAME, LOCATIONS_NAME].contains(&name) || Log::owns_file(RESTORED_LOG_NAME, name)
    }

    pub fn has_files(&self) -> bool {
        self.progress.read().last_height > 0
    }

    /// Opens the files without changing them.
    pub fn open_reader(&self) -> Result<()> {
        let (file_system, start) = (self.file_system.clone(), self.get_progress().log_position);
        self.attach_reader(LogReader::open(file_system, RESTORED_LOG_NAME, start, |_, _| ())?)
    }

    /// Returns the log's writer. The first call opens or creates the files.
    pub fn lock_log(&self, segment_bytes: Option<u32>) -> Result<MappedMutexGuard<'_, Log>> {
        let mut guard = self.log.lock();
        let log = guard.take().map_or_else(|| self.open_log(segment_bytes), Ok)?;
        Ok(MutexGuard::map(guard, |slot| slot.insert(log)))
    }

    fn open_log(&self, segment_bytes: Option<u32>) -> Result<Log> {
        let (file_system, start) = (self.file_system.clone(), self.get_progress().log_position);
        let result = match self.has_files() {
            true => Log::open(file_system, RESTORED_LOG_NAME, start, |_, _| ()),
            false => {
                let segment_bytes = segment_bytes.unwrap_or(Log::DEFAULT_SEGMENT_BYTES);
                Log::create_with_segment_size(file_system, RESTORED_LOG_NAME, segment_bytes)
            }
        };
        let log = result.map_err(StorageError::treat_missing_as_damaged)?;
        let log = log.resize_segments(segment_bytes)?;
        self.attach_reader(log.get_reader())?;
        Ok(log)
    }

    fn attach_reader(&self, reader: LogReader) -> Result<()> {
        let locations = RwLock::new(SlotFile::open(self.file_system.clone(), LOCATIONS_NAME)?);
        self.files.get_or_init(|| Files { locations, reader });
        Ok(())
    }

    pub fn get_reader(&self) -> Option<&LogReader> {
        self.files.get().map(|files| &files.reader)
    }

    pub fn get_progress(&self) -> Arc<RestorationProgress> {
        self.progress.read().clone()
    }

    /// Makes the result of `update` durable, and then visible.
    pub fn update_progress(&self, update: impl FnOnce(&mut RestorationProgress)) -> Result<()> {
        let _guard = self.update_lock.lock();
        let mut progress = self.get_progress();
        update(Arc::make_mut(&mut progress));
        state_file::write_value(&*self.file_system, PROGRESS_NAME, FORMAT_VERSION, &progress)?;
        *self.progress.write() = progress;
        Ok(())
    }

    /// Makes the result of `update` visible, and then durable.
    pub fn update_lost_segments(&self, update: impl FnOnce(&mut LostSegments)) -> Result<()> {
        let guard = self.update_lock.lock();
        update(&mut Arc::make_mut(&mut self.progress.write()).lost_segments);
        drop(guard);
        self.update_progress(|_| ())
    }

    /// Forgets the lost segments of `series_name`, whose next files are those of a new series.
    pub fn forget_lost_series(&self, series_name: &str) -> Result<()> {
        match self.get_progress().lost_segments.contains_any(series_name, 0..=u32::MAX) {
            true => self.update_lost_segments(|x| x.set_state(series_name, 0..u32::MAX, None)),
            false => Ok(()),
        }
    }

    /// Fails if the files in `file_system` cannot be opened, or only some of them exist.
    pub fn check_files(file_system: &Arc<dyn FileSystem>) -> Result<()> {
        let (restored, names) = (
            Self::open(Arc::new(ReadOnlyFileSystem::new(file_system.clone())))?,
            file_system.list_files().for_file(PROGRESS_NAME)?,
        );
        let has_locations = names.iter().any(|name| name == LOCATIONS_NAME);
        match (restored.has_files(), has_locations) {
            (true, true) => restored.open_reader().map_err(StorageError::treat_missing_as_damaged),
            (true, false) => Err(StorageError::damaged(LOCATIONS_NAME, "it is missing")),
            (false, true) => Err(StorageError::damaged(PROGRESS_NAME, "it is missing or outdated")),
            (false, false) => Ok(()),
        }
    }

    /// Durably publishes the synced [`RestoredHeight`] records at `locations`.
    pub fn write_locations(&self, locations: &[(Height, LogLocation)]) -> Result<()> {
        let Some(files) = self.files.get() else { return Ok(()) };
        for (height, location) in locations {
            files.locations.write().write_slot(*height, location)?;
        }
        files.locations.read().sync_data()
    }

    /// Returns the location of the [`RestoredHeight`] of `height`, if it has a copy.
    pub fn locate_height(&self, height: Height) -> Result<Option<LogLocation>> {
        match self.files.get().filter(|_| height <= self.progress.read().last_height) {
            Some(files) => files.locations.read().read_slot(height),
            None => Ok(None),
        }
    }

    pub fn read_height(&self, height: Height) -> Result<Option<RestoredHeight>> {
        self.read_value(self.locate_height(height)?)
    }

    pub fn read_record(&self, height: Height) -> Result<Option<BlockRecord>> {
        self.read_value(self.read_height(height)?.map(|restored| restored.record_location))
    }

    fn read_value<T: BorshDeserialize>(&self, location: Option<LogLocation>) -> Result<Option<T>> {
        let Some((location, reader)) = location.zip(self.get_reader()) else { return Ok(None) };
        let record = reader.read(location).map_err(|error| match error {
            StorageError::InvalidRequest { reason, .. } => {
                StorageError::damaged(LOCATIONS_NAME, reason)
            }
            error => error,
        })?;
        (borsh::from_slice(&record).map(Some))
            .map_err(|error| StorageError::damaged(RESTORED_LOG_NAME, error.to_string()))
    }
}
