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
    ArchiveFailure, FileSystem, Log, LogLocation, LogPosition, LogReader, StorageError,
    set_aside_files, state_file,
};
use pelham_types::{Bundle, Height, Network, ValidatorIndex, wire};

pub use self::import::CHUNK_LOG_NAMES;
pub use self::inspection::RepairedChunks;
use self::queue::RepairQueue;
use crate::{
    DamageReport, PayloadCommitment, ResponseBudget, Store,
    error::Result,
    rebuild::{list_files, remove_files},
    slot_file::{SlotFile, SlotValue},
};

/// The prefix of the names of the repair files.
pub const REPAIR_PREFIX: &str = "store.repair.";
pub const CHUNK_LOG_NAME: &str = "store.repair.log";
pub const LOCATIONS_NAME: &str = "store.repair.locations";
pub const PROGRESS_NAME: &str = "store.repair.progress";
/// The version of the repair files. Version 2 has appended the number of slots to the progress.
const FORMAT_VERSION: u32 = 2;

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
    /// The number of synced slots of the locations. With fewer, that file is truncated.
    slot_count: u64,
}

impl Progress {
    fn read_file(file_system: &dyn FileSystem) -> pelham_storage::Result<Self> {
        let progress = match state_file::read_value(file_system, PROGRESS_NAME, FORMAT_VERSION) {
            Err(StorageError::UnsupportedVersion { found: 1, .. }) => {
                let saved = state_file::read_value(file_system, PROGRESS_NAME, 1)?;
                saved.map(|(queue, log_position)| Self { queue, log_position, slot_count: 0 })
            }
            result => result?,
        };
        Ok(progress.unwrap_or_default())
    }
}

#[derive(Debug)]
struct Writer {
    /// `None` until the first repair, so that most validators never allocate a segment.
    log: Option<Log>,
    saved_progress: Progress,
    /// Whether a sync of the locations has failed. A later one would succeed without their data.
    is_poisoned: bool,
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
    /// Opens the files. If they are damaged, they are set aside, and all repairs start again.
    pub fn open(
        file_system: Arc<dyn FileSystem>,
        executed_height: Height,
        segment_bytes: Option<u32>,
        damage: &DamageReport,
    ) -> Result<Self> {
        let has_log = !Log::list_files(&*file_system, CHUNK_LOG_NAME)?.is_empty();
        if has_log && list_files(&*file_system, |name| name == LOCATIONS_NAME)?.is_empty() {
            damage.report_error(&StorageError::damaged(LOCATIONS_NAME, "it is missing"));
            damage.save_report()?;
        }
        let open_files = || Self::open_files(file_system.clone(), executed_height, segment_bytes);
        let repair = match open_files().map_err(StorageError::treat_missing_as_damaged) {
            Err(error @ StorageError::Damaged { .. }) => {
                damage.report_error(&error);
                damage.forget_restored_files(REPAIR_PREFIX)?;
                Self::discard_files(&*file_system)?;
                open_files()?
            }
            result => result?,
        };
        if repair.locations.read_slot_count()? < repair.writer.lock().saved_progress.slot_count {
            damage.report_error(&StorageError::damaged(LOCATIONS_NAME, "it is truncated"));
            damage.save_report()?;
        }
        Ok(repair)
    }

    /// Sets aside the files, which must not be open. Without a log they are removed.
    pub fn discard_files(file_system: &dyn FileSystem) -> pelham_storage::Result<()> {
        let log_names = Log::list_files(file_system, CHUNK_LOG_NAME)?;
        let is_other_file = |name: &str| [LOCATIONS_NAME, PROGRESS_NAME].contains(&name);
        if log_names.is_empty() {
            return remove_files(file_system, is_other_file);
        }
        // No crash may leave the locations without their log.
        let mut names = list_files(file_system, is_other_file)?;
        names.splice(names.len().min(1)..names.len().min(1), log_names);
        set_aside_files(file_system, REPAIR_PREFIX, &names)
    }

    /// Returns false until the first repair.
    pub fn has_log(&self) -> bool {
        self.reader.get().is_some()
    }

    fn open_files(
        file_system: Arc<dyn FileSystem>,
        executed_height: Height,
        segment_bytes: Option<u32>,
    ) -> pelham_storage::Result<Self> {
        let mut progress = Progress::read_file(&*file_system)?;
        let position = progress.log_position;
        let locations = SlotFile::open(file_system.clone(), LOCATIONS_NAME)?;
        let is_unused = position == LogPosition::START && locations.read_slot_count()? == 0;
        let mut log = match Log::open(file_system.clone(), CHUNK_LOG_NAME, position, |_, _| ()) {
            Err(StorageError::Missing { .. }) if is_unused => None,
            result => Some(result?.resize_segments(segment_bytes)?),
        };
        log.iter_mut().try_for_each(Log::end_oversized_segment)?;
        // Heights that are executed again may lack other chunks than before the crash, so the
        // saved queue must not cover them at the next start either.
        let saved_queue = progress.queue.clone();
        progress.queue.truncate(executed_height);
        if progress.queue != saved_queue {
            state_file::write_value(&*file_system, PROGRESS_NAME, FORMAT_VERSION, &progress)?;
        }
        Ok(Self {
            locations,
            file_system,
            segment_bytes,
            reader: log.as_ref().map_or_else(OnceLock::new, |log| log.get_reader().into()),
            queue: Mutex::new(progress.queue.clone()),
            writer: Mutex::new(Writer { log, saved_progress: progress, is_poisoned: false }),
        })
    }

    /// Returns the repaired chunks of the batch `sequence` of `height`, or an empty list. A batch
    /// whose chunks have been damaged is queued again, and gives an error once.
    pub fn read_chunks(
        &self,
        height: Height,
        sequence: u64,
        budget: &mut ResponseBudget,
    ) -> Result<Vec<Option<Chunk>>> {
        if self.locate_chunks(sequence)?.is_none() && self.queue.lock().contains_height(height) {
            return Ok(Vec::new());
        }
        // A repair writes the location before it finishes the height, so this read cannot miss it.
        let error = match self.locate_chunks(sequence)? {
            None => StorageError::damaged(LOCATIONS_NAME, format!("slot {sequence} is invalid")),
            Some(location) if !budget.try_spend(location.get_length()) => return Ok(Vec::new()),
            Some(location) => match self.read_record(sequence, location) {
                // The object may return. The archive's scan decides whether to replace it.
                Err(StorageError::Archive(ArchiveFailure::Damaged { .. })) => return Ok(Vec::new()),
                Err(error) if error.get_unreadable_file().is_some() => {
                    self.forget_chunks(sequence)?;
                    error
                }
                result => return Ok(result?),
            },
        };
        self.requeue_height(height);
        Err(error.into())
    }

    /// Returns the chunks of the batch `sequence`, which are at `location`.
    pub fn read_record(
        &self,
        sequence: u64,
        location: LogLocation,
    ) -> pelham_storage::Result<Vec<Option<Chunk>>> {
        let record = match self.reader.get().map(|reader| reader.read(location)) {
            None | Some(Err(StorageError::InvalidRequest { .. })) => Default::default(),
            Some(result) => result?,
        };
        decode_record(sequence, &record)
    }

    /// Makes the batch `sequence` count as unrepaired. Returns whether other batches have lost their
    /// locations too, because they shared an unreadable page.
    pub fn forget_chunks(&self, sequence: u64) -> Result<bool> {
        let mut writer = self.writer.lock();
        let has_cleared_page = self.locations.clear_unreadable_slot(sequence)?;
        self.locations.write_empty_slot(sequence)?;
        self.sync_locations(&mut writer).map(|()| has_cleared_page)
    }

    pub fn get_reader(&self) -> Option<&LogReader> {
        self.reader.get()
    }

    /// Writes the slot of the chunk log's `record` again if it is erased or damaged. Returns whether
    /// it was.
    pub fn restore_location(
        &self,
        location: LogLocation,
        record: &[u8],
    ) -> pelham_storage::Result<bool> {
        let Some(sequence) = record.first_chunk().copied().map(u64::from_le_bytes) else {
            return Ok(false);
        };
        let _writer = self.writer.lock();
        let is_lost = match self.locations.read_intact_slot(sequence) {
            Ok(None) => self.locations.is_blank(sequence)?,
            Err(StorageError::Damaged { .. }) => true,
            result => result.map(|_| false)?,
        };
        if is_lost {
            self.locations.write_slot(sequence, &location)?;
        }
        Ok(is_lost)
    }

    fn sync_locations(&self, writer: &mut Writer) -> Result<()> {
        if writer.is_poisoned {
            return Err(StorageError::Poisoned { file: LOCATIONS_NAME.into() }.into());
        }
        Ok(self.locations.sync_data().inspect_err(|_| writer.is_poisoned = true)?)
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
            absent => absent.insert(Log::create_with_segment_size(
                self.file_system.clone(),
                CHUNK_LOG_NAME,
                self.segment_bytes.unwrap_or(Log::DEFAULT_SEGMENT_BYTES),
            )?),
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

    /// Saves the progress if the log has entered another segment, so that the earlier ones can move.
    fn seal_complete_segments(&self) -> Result<()> {
        let end_position = self.writer.lock().log.as_ref().map(Log::get_end_position);
        let replay_index = self.get_replay_position().get_segment_index();
        match end_position.is_some_and(|end| end.get_segment_index() > replay_index) {
            true => self.save_progress(),
            false => Ok(()),
        }
    }

    fn save_progress(&self) -> Result<()> {
        let mut writer = self.writer.lock();
        let progress = Progress {
            queue: self.queue.lock().clone(),
            log_position: writer.log.as_ref().map_or(LogPosition::START, Log::get_end_position),
            slot_count: self.locations.read_slot_count()?,
        };
        if progress != writer.saved_progress || writer.is_poisoned {
            self.sync_locations(&mut writer)?;
            state_file::write_value(&*self.file_system, PROGRESS_NAME, FORMAT_VERSION, &progress)?;
            writer.saved_progress = progress;
        }
        Ok(())
    }
}

/// Like [`Repair::get_replay_position`], for files that are not open.
pub fn read_replay_position(file_system: &dyn FileSystem) -> pelham_storage::Result<LogPosition> {
    Ok(Progress::read_file(file_system)?.log_position)
}

fn decode_record(sequence: u64, record: &[u8]) -> pelham_storage::Result<Vec<Option<Chunk>>> {
    match borsh::from_slice::<(u64, _)>(record) {
        Ok((found, chunks)) if found == sequence => Ok(chunks),
        _ => {
            let reason = format!("the chunks of batch {sequence} are absent or invalid");
            Err(StorageError::damaged(CHUNK_LOG_NAME, reason))
        }
    }
}

/// Returns whether `chunks` has one element for each of `bundles`, and each that is not the verdict
/// of a bad encoding is the chunk of `validator` under its bundle's root.
pub fn are_chunks_valid(
    network: &Network,
    validator: ValidatorIndex,
    bundles: &[Bundle],
    chunks: &[Option<Chunk>],
) -> bool {
    let index = network.get_chunk_index(validator);
    let is_valid = |(bundle, chunk): (&Bundle, &Option<Chunk>)| {
        let (code, length) =
            (network.get_erasure_code(bundle.data_chunk_count), bundle.get_payload_length());
        chunk.as_ref().is_none_or(|x| code.verify_chunk(&bundle.chunk_root, index, length, x))
    };
    bundles.len() == chunks.len() && bundles.iter().zip(chunks).all(is_valid)
}
