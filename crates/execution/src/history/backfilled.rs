//! The heights up to a snapshot, which are written after the later ones.

use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use pelham_ledger::Ledger;
use pelham_storage::{FileSystem, Log, LogPosition, LogReader, Result, StorageError, state_file};
use pelham_types::{CertifiedHeader, Height};

use super::{BlockSummary, HistoryPart, PartNames, Totals};

pub const BACKFILL_PREFIX: &str = "store.history.backfill.";
/// The name of the log that holds the batches of the backfilled heights.
pub const BACKFILL_LOG_NAME: &str = "store.history.backfill.log";
const PROGRESS_NAME: &str = "store.history.backfill.progress";
const FORMAT_VERSION: u32 = 1;
const PART_NAMES: PartNames = PartNames {
    summaries: "store.history.backfill.summaries",
    records: "store.history.backfill.records",
    certificates: "store.history.backfill.certificates",
};

/// The snapshot from which the store started, and how far the files below it are durable.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct BackfillProgress {
    pub snapshot: CertifiedHeader,
    /// The totals from which the heights above the snapshot continue.
    pub snapshot_totals: Totals,
    /// The state after the last backfilled height.
    pub ledger: Ledger,
    pub log_position: LogPosition,
}

/// The files of the heights up to the snapshot's. Readers see only durable heights.
#[derive(Debug)]
pub struct BackfilledHistory {
    pub part: HistoryPart,
    /// Set when the log is opened.
    pub log: OnceLock<LogReader>,
    progress: Mutex<Arc<BackfillProgress>>,
}

impl BackfillProgress {
    pub fn get_height(&self) -> Height {
        self.ledger.get_last_block().round
    }

    /// Returns the summary of the snapshot's height, which locates no record.
    pub fn get_snapshot_summary(&self) -> BlockSummary {
        let (header, totals) = (self.snapshot.header, self.snapshot_totals);
        BlockSummary { header, totals, record_length: 0, record_checksum: 0 }
    }

    pub fn read_file(file_system: &dyn FileSystem) -> Result<Option<Self>> {
        state_file::read_value(file_system, PROGRESS_NAME, FORMAT_VERSION)
    }

    pub fn write_file(&self, file_system: &dyn FileSystem) -> Result<()> {
        state_file::write_value(file_system, PROGRESS_NAME, FORMAT_VERSION, self)
    }
}

impl BackfilledHistory {
    /// Returns `None` if the store started from the genesis.
    pub fn open(
        file_system: &Arc<dyn FileSystem>,
        segment_bytes: Option<u32>,
    ) -> Result<Option<Self>> {
        let open_files = |progress: BackfillProgress| {
            let part = HistoryPart::open(file_system, PART_NAMES, 0, segment_bytes)?;
            Ok(Self { part, log: OnceLock::new(), progress: Mutex::new(Arc::new(progress)) })
        };
        BackfillProgress::read_file(&**file_system)?.map(open_files).transpose()
    }

    pub fn owns_file(name: &str) -> bool {
        name == PROGRESS_NAME
            || PART_NAMES.owns_file(name)
            || Log::owns_file(BACKFILL_LOG_NAME, name)
    }

    /// Opens the log for reading and writing.
    pub fn open_log(
        &self,
        file_system: Arc<dyn FileSystem>,
        segment_bytes: Option<u32>,
    ) -> Result<Log> {
        let position = self.get_progress().log_position;
        let log = Log::open(file_system, BACKFILL_LOG_NAME, position, |_, _| ())
            .map_err(StorageError::treat_missing_as_damaged)?;
        let log = log.resize_segments(segment_bytes)?;
        self.log.get_or_init(|| log.get_reader());
        Ok(log)
    }

    /// Lets the last segments of a finished backfill move, which may hold all of it if it ran without
    /// an archive.
    pub fn end_segments(&self, file_system: &dyn FileSystem, log: &mut Log) -> Result<()> {
        let progress = self.get_progress();
        if progress.get_height() < progress.snapshot.header.height {
            return Ok(());
        }
        self.part.end_segments()?;
        log.end_oversized_segment()?;
        let log_position = log.get_synced_position();
        if log_position == progress.log_position {
            return Ok(());
        }
        self.save_progress(file_system, BackfillProgress { log_position, ..(*progress).clone() })
    }

    pub fn get_progress(&self) -> Arc<BackfillProgress> {
        self.progress.lock().clone()
    }

    /// Makes the heights up to that of `progress` durable, and then visible.
    pub fn save_progress(
        &self,
        file_system: &dyn FileSystem,
        progress: BackfillProgress,
    ) -> Result<()> {
        self.part.sync_files()?;
        progress.write_file(file_system)?;
        *self.progress.lock() = Arc::new(progress);
        Ok(())
    }
}
