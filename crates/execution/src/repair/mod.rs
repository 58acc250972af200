//! Chunks that this validator missed and has since recomputed.
//!
//! The chunks are in their own log. A sparse array, indexed by the batch's sequence number among
//! all batches of the ledger, locates them. The saved queue never gets ahead of either, so a crash
//! can only cause a batch to be repaired twice.

mod import;
mod inspection;
mod planning;
mod queue;

use std::{io, ops::Range, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use pelham_crypto::erasure::Chunk;
use pelham_storage::{
    FileSystem, Log, LogLocation, LogPosition, PAGE_BYTES, StorageError, set_aside_files,
    state_file,
};
use pelham_types::{Bundle, Height, Network, ValidatorIndex, wire};

pub use self::import::CHUNK_LOG_NAMES;
pub use self::inspection::RepairedChunks;
use self::queue::RepairQueue;
use crate::{
    PayloadCommitment, Store,
    auxiliary_log::AuxiliaryLog,
    budget::ReadBudget,
    error::Result,
    height_set::HeightSet,
    history::History,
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
/// The highest height with lost chunks is rounded up to this, so that it is rarely saved.
const LOSS_INTERVAL_HEIGHTS: u64 = 64;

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
    /// Equals [`MissingBatch::height`].
    pub height: Height,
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

/// The record of a batch's repaired chunks.
#[derive(Clone, Copy, Debug, PartialEq)]
struct ChunkLocation {
    record: LogLocation,
    /// Such a batch counts as unrepaired. Reads still try its record, because an object may return.
    is_unreadable: bool,
}

#[derive(Debug)]
struct Writer {
    saved_progress: Progress,
    /// Whether a location has become unreadable since that was saved.
    has_unsynced_marks: bool,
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
    pub log: AuxiliaryLog,
    locations: SlotFile<ChunkLocation>,
    writer: Mutex<Writer>,
    queue: Mutex<RepairQueue>,
    /// The segments of the own logs that remain to be searched for chunks without a location.
    import_segments: Mutex<Vec<(&'static str, u32)>>,
}

impl SlotValue for LogLocation {
    const ENCODED_BYTES: usize = Self::ENCODED_BYTES;
}

impl SlotValue for ChunkLocation {
    const ENCODED_BYTES: usize = LogLocation::ENCODED_BYTES;
}

/// The flag is the highest bit of the record's length.
impl BorshSerialize for ChunkLocation {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let flagged_length = self.record.get_length() as u32 | u32::from(self.is_unreadable) << 31;
        (self.record.get_position(), flagged_length).serialize(writer)
    }
}

impl BorshDeserialize for ChunkLocation {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (position, flagged_length) = <(LogPosition, u32)>::deserialize_reader(reader)?;
        let record = borsh::from_slice(&wire::to_bytes(&(position, flagged_length & !(1 << 31))))?;
        Ok(Self { record, is_unreadable: flagged_length >> 31 == 1 })
    }
}

impl Repair {
    /// Opens the files, and reports to `history` the heights whose chunks they may have lost.
    pub fn open(
        file_system: Arc<dyn FileSystem>,
        executed_height: Height,
        segment_bytes: Option<u32>,
        history: &History,
    ) -> Result<Self> {
        let report_heights = |heights: Range<Height>, name, reason| {
            let cause = StorageError::damaged(name, reason);
            history.damage.report_heights(&HeightSet::from_iter([heights]), Some(name), &cause);
            history.damage.save_report()
        };
        let (saved_progress, log) = (
            Progress::read_file(&*file_system),
            AuxiliaryLog::new(file_system.clone(), CHUNK_LOG_NAME, segment_bytes),
        );
        let mut progress = match &saved_progress {
            Err(error) if error.is_data_loss() => {
                report_heights(1..executed_height + 1, PROGRESS_NAME, "its copy is unusable too")?;
                Progress::default()
            }
            Err(_) => return Err(saved_progress.expect_err("it is an error").into()),
            Ok(progress) => progress.clone(),
        };
        // Heights that are executed again may lack other chunks than before the crash, so the
        // saved queue must not cover them at the next start either.
        progress.queue.truncate(executed_height);
        let locations = SlotFile::open(file_system.clone(), LOCATIONS_NAME)?;
        let mut slot_count = locations.read_slot_count()?;
        if log.open_writer(progress.log_position, history)? {
            // A crash may have kept the segments of these heights from being recorded.
            for heights in progress.queue.list_heights(executed_height).iter() {
                report_heights(heights.clone(), CHUNK_LOG_NAME, "its end is unusable")?;
            }
        }
        if locations.prepare_append(slot_count)? {
            slot_count = slot_count
                .saturating_sub(PAGE_BYTES as u64 / SlotFile::<ChunkLocation>::SLOT_BYTES + 1);
        }
        if slot_count < progress.slot_count {
            let heights =
                history.find_heights(slot_count..progress.slot_count, executed_height, |x| {
                    x.batch_count
                });
            report_heights(heights, LOCATIONS_NAME, "it is truncated")?;
        }
        (progress.log_position, progress.slot_count) =
            (log.sync_records()?, locations.read_slot_count()?.min(progress.slot_count));
        if saved_progress.ok().as_ref() != Some(&progress) {
            locations.sync_data()?;
            state_file::write_with_copy(&*file_system, PROGRESS_NAME, FORMAT_VERSION, &progress)?;
        }
        Ok(Self {
            file_system,
            log,
            locations,
            queue: Mutex::new(progress.queue.clone()),
            writer: Mutex::new(Writer {
                saved_progress: progress,
                has_unsynced_marks: false,
                is_poisoned: false,
            }),
            import_segments: Mutex::default(),
        })
    }

    /// Sets aside the files, which must not be open. Without a log they are removed.
    pub fn discard_files(file_system: &dyn FileSystem) -> pelham_storage::Result<()> {
        let log_names = Log::list_files(file_system, CHUNK_LOG_NAME)?;
        let is_other_file = |name: &str| name == LOCATIONS_NAME || name.starts_with(PROGRESS_NAME);
        if log_names.is_empty() {
            return remove_files(file_system, is_other_file);
        }
        // No crash may leave the locations without their log.
        let names = [list_files(file_system, is_other_file)?, log_names].concat();
        set_aside_files(file_system, REPAIR_PREFIX, &names)
    }

    /// Returns the record of the batch `sequence`, unless it counts as unrepaired.
    fn locate_chunks(&self, sequence: u64) -> Result<Option<LogLocation>> {
        Ok(self.locations.read_slot(sequence)?.filter(|x| !x.is_unreadable).map(|x| x.record))
    }

    /// Returns whether the batch `sequence` counts as repaired.
    pub fn has_chunks(&self, sequence: u64) -> bool {
        matches!(self.locate_chunks(sequence), Ok(Some(_)))
    }

    /// Makes the batch `sequence` count as unrepaired, unless it has another location than `location`.
    fn mark_unreadable(&self, sequence: u64, location: Option<ChunkLocation>) -> Result<()> {
        let mut writer = self.writer.lock();
        writer.has_unsynced_marks = true;
        // The other batches of a cleared page are at neighboring heights, which become suspect too.
        self.locations.clear_unreadable_slot(sequence)?;
        match location.filter(|x| self.locations.read_slot(sequence).is_ok_and(|y| y == Some(*x))) {
            Some(x) => Ok(self
                .locations
                .write_slot(sequence, &ChunkLocation { is_unreadable: true, ..x })?),
            None => Ok(()),
        }
    }

    /// Returns the heights up to `last_height` that may lack chunks.
    pub fn list_queued_heights(&self, last_height: Height) -> HeightSet {
        self.queue.lock().list_heights(last_height).iter_within(1..last_height + 1).collect()
    }

    pub fn requeue_heights(&self, heights: Range<Height>) {
        self.queue.lock().requeue_heights(heights);
    }

    /// Returns the position from which a restart replays the chunk log.
    pub fn get_replay_position(&self) -> LogPosition {
        self.writer.lock().saved_progress.log_position
    }
}

impl ChunkRepair<'_> {
    /// Returns the repaired chunks of the batch `sequence` of `height`, or an empty list. A batch
    /// whose chunks have been lost is queued again, and gives an error once.
    pub(crate) fn read_chunks(
        &self,
        height: Height,
        sequence: u64,
        budget: &mut ReadBudget,
    ) -> Result<Vec<Option<Chunk>>> {
        let Self { store, files } = self;
        let read_location = || files.locations.read_slot(sequence);
        let is_queued = || files.queue.lock().contains_height(height);
        if matches!(read_location(), Ok(None)) && is_queued() {
            return Ok(Vec::new());
        }
        // A repair writes the location before it finishes the height, so this read cannot miss it.
        let (location, result) = match read_location() {
            Ok(Some(x)) => {
                budget.charge_bytes(x.record.get_length());
                let record = files.log.get_reader().and_then(|log| log.read(x.record));
                (Some(x), record.and_then(|record| decode_record(sequence, &record)))
            }
            Ok(None) => (
                None,
                Err(StorageError::damaged(LOCATIONS_NAME, format!("slot {sequence} is invalid"))),
            ),
            Err(error) => (None, Err(error)),
        };
        if result.is_err() && location.is_some_and(|x| x.is_unreadable) && is_queued() {
            return Ok(Vec::new());
        }
        let result = store.watch_log_read(height, result.map_err(Into::into));
        if result.as_ref().is_err_and(crate::StoreError::is_data_loss) {
            files.mark_unreadable(sequence, location)?;
            files.requeue_heights(height..height + 1);
            store.damage.update_report(|report| {
                report.record_loss(
                    height.next_multiple_of(LOSS_INTERVAL_HEIGHTS).min(store.get_executed_height()),
                );
                report.unlocated.extend(location.is_none().then_some(height..height + 1));
            });
        }
        result
    }

    /// Durably stores chunks that the caller has recomputed and checked against their roots.
    pub fn write_repaired_chunks(&self, batches: &[RepairedBatch]) -> Result<()> {
        let Self { store, files } = self;
        if batches.is_empty() {
            return Ok(());
        }
        let (writer, mut log) = (files.writer.lock(), files.log.lock_writer()?);
        let append_batch = |RepairedBatch { sequence, chunks, .. }: &RepairedBatch| {
            log.append_with(|buffer| wire::append_value(buffer, &(sequence, chunks)))
        };
        let records: Vec<_> = batches.iter().map(append_batch).collect();
        let end_index = log.sync()?.get_position().get_segment_index();
        for (batch, record) in batches.iter().zip(records) {
            self.track_segment(batch.height, record);
            files
                .locations
                .write_slot(batch.sequence, &ChunkLocation { record, is_unreadable: false })?;
        }
        let can_seal_segment = end_index > writer.saved_progress.log_position.get_segment_index();
        drop((log, writer));
        store.chunk_caches.invalidate_absences();
        if can_seal_segment { self.save_repair_progress() } else { Ok(()) }
    }

    fn track_segment(&self, height: Height, record: LogLocation) {
        let index = record.get_position().get_segment_index();
        self.store.history.segment_heights.add_height(CHUNK_LOG_NAME, index, height);
    }

    /// Saves which heights are finished, so that a restart does not examine them again.
    pub fn save_repair_progress(&self) -> Result<()> {
        let files = self.files;
        let mut writer = files.writer.lock();
        let progress = Progress {
            queue: files.queue.lock().clone(),
            log_position: files.log.sync_records()?,
            slot_count: files.locations.read_slot_count()?,
        };
        if writer.is_poisoned {
            return Err(StorageError::Poisoned { file: LOCATIONS_NAME.into() }.into());
        }
        if progress != writer.saved_progress || writer.has_unsynced_marks {
            files.locations.sync_data().inspect_err(|_| writer.is_poisoned = true)?;
            self.store.history.segment_heights.save_heights()?;
            state_file::write_with_copy(
                &*files.file_system,
                PROGRESS_NAME,
                FORMAT_VERSION,
                &progress,
            )?;
            (writer.saved_progress, writer.has_unsynced_marks) = (progress, false);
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
