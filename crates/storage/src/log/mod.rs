//! An append-only, segmented, checksummed log of opaque records.
//!
//! Records are buffered in memory, and [`Log::sync`] writes them as one *group*: a start frame, the
//! records, an end frame, and zeros up to a page boundary. No write touches a page of an earlier
//! group, and a group is written only after the previous one is durable. Therefore:
//!
//! - A group is atomic. After a crash all of its records are replayed, or none.
//! - Only the last group can be torn. [`Log::open`] truncates it.
//! - An invalid group that is followed by another, or that the watermark file covers, was synced.
//!   [`Log::open`] reports it as [`StorageError::Damaged`] and changes no segment.
//!
//! One case is undetectable: power loss that discards the newest watermark, together with damage
//! that leaves no group start after it, is indistinguishable from a torn write.

mod format;
mod reader;
mod recovery;
mod scanner;
mod watermark;
mod writer;

use std::ops::ControlFlow;
use std::sync::Arc;

use parking_lot::Mutex;

use self::format::{
    Format, GROUP_END_TAG, GROUP_START_TAG, HEADER_BYTES, MAX_SEGMENT_BYTES, get_format_name,
    get_segment_name, get_watermark_name, parse_segment_name,
};
pub use self::format::{LogLocation, LogPosition};
pub use self::reader::LogReader;
use self::reader::Segments;
use self::watermark::Watermark;
use self::writer::GroupWriter;
pub use self::writer::SyncJob;
use crate::error::IoContext;
use crate::{FileSystem, Result, Series, StorageError, state_file};

/// A group's buffer doubles from this capacity. mimalloc aligns such sizes to a page, so a direct
/// write needs no copy.
const MIN_BUFFER_BYTES: usize = 16 << 10;

/// Proof that every record appended before a call of [`Log::sync`] is durable.
#[derive(Debug)]
pub struct Synced {
    position: LogPosition,
}

impl Synced {
    /// Returns the position after the last durable record.
    pub fn get_position(&self) -> LogPosition {
        self.position
    }
}

/// The single writer of a log.
#[derive(Debug)]
pub struct Log {
    segments: Arc<Segments>,
    writer: Arc<Mutex<GroupWriter>>,
    /// The end frame of the last group that was handed to a [`SyncJob`].
    last_end_frame: LogPosition,
    group_start: LogPosition,
    /// The frames of the next group. Empty if no record awaits a sync.
    group: Vec<u8>,
    /// The empty buffer of the last group that was written.
    spare_buffer: Arc<Mutex<Vec<u8>>>,
}

impl Log {
    /// The segment size of [`Log::create`].
    pub const DEFAULT_SEGMENT_BYTES: u32 = 256 << 20;

    /// Creates an empty log, **deleting** any existing log `name`.
    ///
    /// A crash during the call leaves the old log, a missing log or the new log.
    pub fn create(file_system: Arc<dyn FileSystem>, name: &str) -> Result<Self> {
        Self::create_with_segment_size(file_system, name, Self::DEFAULT_SEGMENT_BYTES)
    }

    /// Like [`Log::create`], but starts a new segment after `segment_bytes` (at most 1 GiB).
    pub fn create_with_segment_size(
        file_system: Arc<dyn FileSystem>,
        name: &str,
        segment_bytes: u32,
    ) -> Result<Self> {
        check_segment_size(name, segment_bytes)?;
        let format = Format::new(file_system.generate_salt(), segment_bytes);
        state_file::remove_with_copy(&*file_system, &get_format_name(name))?;
        let watermark = Watermark::open(&*file_system, name, format.clone())?;
        let segments = Segments::new(file_system.clone(), name, format.clone());
        for segment in recovery::list_segments(&*file_system, name)? {
            file_system.remove_file(&segments.get_name(segment)).for_file(name)?;
        }
        // The empty first group gives every valid position a frame, even in an empty log.
        let mut log = Self::new(segments, watermark, LogPosition::START)?;
        log.append_frame(GROUP_START_TAG);
        log.sync()?;
        format.write_file(&*file_system, name)?;
        Ok(log)
    }

    /// Opens the log, calls `visit` for each record from `replay_from`, and truncates a torn tail.
    ///
    /// Nothing before `replay_from`, which must have been synced, is read. The visited records are
    /// durable once this returns `Ok`; after an error the caller must discard them.
    ///
    /// Fails with [`StorageError::Missing`] if the log was never created, and with
    /// [`StorageError::Damaged`] if synced data is absent or invalid.
    pub fn open(
        file_system: Arc<dyn FileSystem>,
        name: &str,
        replay_from: LogPosition,
        visit: impl FnMut(LogLocation, &[u8]),
    ) -> Result<Self> {
        let format = Format::read_file(&*file_system, name)?;
        let watermark = Watermark::open(&*file_system, name, format.clone())?;
        let watermark_position = watermark.read_position()?;
        let segments = Segments::new(file_system.clone(), name, format.clone());
        let last_group =
            recovery::replay_groups(&segments, replay_from, watermark_position, visit)?;
        recovery::repair_tail(&segments, last_group, watermark_position)?;
        // The repair may have removed a segment, so the handles that it cached are dropped.
        let segments = Segments::new(file_system, name, format.clone());
        *segments.synced_position.lock() = last_group.end_frame;
        // The watermark is optional evidence, and a full disk must not prevent reopening.
        match watermark.write_position(last_group.end_frame) {
            Ok(()) | Err(StorageError::DiskFull { .. }) => {
                Self::new(segments, watermark, format.get_next_group(last_group.end_frame))
            }
            Err(error) => Err(error),
        }
    }

    /// Opens a log whose replay from `replay_from` has found damage, in a new segment after all
    /// others. It changes no earlier segment, so their intact records stay readable. The caller
    /// must save [`Self::get_synced_position`] as its replay position.
    pub fn open_new_segment(
        file_system: Arc<dyn FileSystem>,
        name: &str,
        replay_from: LogPosition,
    ) -> Result<Self> {
        let format = Format::read_file(&*file_system, name)?;
        let open_watermark = || Watermark::open(&*file_system, name, format.clone());
        // The index of a missing last segment is not reused, because locations may refer to it.
        let synced = open_watermark().and_then(|x| x.read_position()).ok().flatten();
        let indexes = recovery::list_segments(&*file_system, name)?.into_iter();
        let last_index =
            indexes.fold(synced.unwrap_or_default().max(replay_from).segment, u32::max);
        file_system.remove_file(&get_watermark_name(name)).for_file(name)?;
        let (watermark, start) =
            (open_watermark()?, LogPosition::from_segment_index(last_index + 1));
        let mut log = Self::new(Segments::new(file_system, name, format), watermark, start)?;
        log.append_frame(GROUP_START_TAG);
        log.sync()?;
        Ok(log)
    }

    /// Removes the segments of the log `name` that end before `start`. A crash may leave any of
    /// them, so the caller must already have saved `start` as its replay position.
    pub fn remove_segments_before(
        file_system: &dyn FileSystem,
        name: &str,
        start: LogPosition,
    ) -> Result<()> {
        let mut segments = recovery::list_segments(file_system, name)?;
        segments.retain(|segment| *segment < start.segment);
        segments.into_iter().try_for_each(|segment| {
            file_system.remove_file(&get_segment_name(name, segment)).for_file(name)
        })
    }

    /// Changes the size of the current and all later segments to `segment_bytes`, if that is given.
    /// Call it before [`Log::append`] and [`Log::get_reader`].
    pub fn resize_segments(mut self, segment_bytes: Option<u32>) -> Result<Self> {
        let (start, name) = (self.group_start, self.segments.log_name.clone());
        let current_bytes = self.segments.format.get_segment_bytes(start);
        let Some(segment_bytes) = segment_bytes.filter(|bytes| *bytes != current_bytes) else {
            return Ok(self);
        };
        check_segment_size(&name, segment_bytes)?;
        // The log and its writer hold one reference each.
        if Arc::strong_count(&self.segments) > 2 || !self.group.is_empty() || self.is_syncing() {
            return Err(StorageError::invalid_request(&name, "the log is already in use"));
        }
        let (file_system, mut format) =
            (self.segments.file_system.clone(), self.segments.format.clone());
        let earlier = format.resizes.iter().filter(|(position, _)| *position < start);
        format.resizes = earlier.copied().chain([(start, segment_bytes)]).collect();
        format.write_file(&*file_system, &name)?;
        self.segments = Arc::new(Segments::new(file_system, &name, format));
        *self.segments.synced_position.lock() = self.last_end_frame;
        self.writer.lock().segments = self.segments.clone();
        Ok(self)
    }

    /// Makes a sync that extends the file also write up to `byte_count` zeros after its group.
    /// The next groups overwrite them, so their syncs commit no file system metadata. That doubles
    /// the written bytes. [`LogReader::open`] must not run beside such a writer, because a group
    /// that appears after the zeros that it has read looks like damage.
    pub fn set_zero_fill_bytes(&mut self, byte_count: usize) {
        self.writer.lock().zero_fill_bytes = byte_count;
    }

    /// Starts a new segment if the last one exceeds the segment size, as after a resize, so that a
    /// log that no longer grows can seal it. No record may await a sync.
    pub fn end_oversized_segment(&mut self) -> Result<()> {
        let end = self.last_end_frame;
        let is_oversized = end.offset >= self.segments.format.get_segment_bytes(self.group_start);
        while is_oversized && self.last_end_frame.segment == end.segment {
            self.append_frame(GROUP_START_TAG);
            self.sync()?;
        }
        Ok(())
    }

    /// Returns what [`LogReader::open_foreign_segment`] needs to read segments of the log `name`.
    pub fn export_format(file_system: &dyn FileSystem, name: &str) -> Result<Vec<u8>> {
        borsh::to_vec(&Format::read_file(file_system, name)?).for_file(name)
    }

    /// Verifies every checksum of the complete segment `index` of the log `name`.
    pub fn verify_segment(file_system: Arc<dyn FileSystem>, name: &str, index: u32) -> Result<()> {
        let format = Format::read_file(&*file_system, name)?;
        let reader = LogReader { segments: Segments::new(file_system, name, format).into() };
        *reader.segments.synced_position.lock() = LogPosition { segment: index + 1, offset: 0 };
        let start = LogPosition { segment: index, offset: 0 };
        reader.scan(start, |_, _| ControlFlow::Continue(())).map(drop)
    }

    /// Returns whether the log `name` owns the file `file_name`.
    pub fn owns_file(name: &str, file_name: &str) -> bool {
        Series::from_log_name(name).owns_format_file(file_name)
            || get_watermark_name(name) == file_name
            || parse_segment_name(name, file_name).is_some()
    }

    /// Returns the existing files of the log `name`. The first are the copy of the format file and
    /// that file, whose absence makes the log missing.
    pub fn list_files(file_system: &dyn FileSystem, name: &str) -> Result<Vec<String>> {
        let mut files = file_system.list_files().for_file(name)?;
        files.retain(|file| Self::owns_file(name, file));
        files.sort_by_key(|file| (!Series::is_format_name(file), *file == get_format_name(name)));
        Ok(files)
    }

    /// Returns the secret random number that was drawn when this log was created.
    pub fn get_salt(&self) -> u64 {
        self.segments.format.salt
    }

    /// Returns the salt of the log `name` without opening it.
    pub fn read_salt(file_system: &dyn FileSystem, name: &str) -> Result<u64> {
        Ok(Format::read_file(file_system, name)?.salt)
    }

    fn new(segments: Segments, watermark: Watermark, group_start: LogPosition) -> Result<Self> {
        let (last_end_frame, segments) = (segments.get_synced_position(), Arc::new(segments));
        let writer = Arc::new(GroupWriter::new(segments.clone(), watermark, group_start)?.into());
        let (group, spare_buffer) = Default::default();
        Ok(Self { segments, writer, last_end_frame, group_start, group, spare_buffer })
    }

    /// Buffers `record` for the next [`Log::sync`], and returns its final location.
    pub fn append(&mut self, record: &[u8]) -> LogLocation {
        self.append_with(|buffer| buffer.extend_from_slice(record))
    }

    /// Like [`Log::append`], for the bytes that `encode` appends to its argument.
    ///
    /// The argument holds earlier records, which `encode` must not change.
    pub fn append_with(&mut self, encode: impl FnOnce(&mut Vec<u8>)) -> LogLocation {
        if self.group.is_empty() {
            self.group = std::mem::take(&mut *self.spare_buffer.lock());
            self.group.reserve(MIN_BUFFER_BYTES);
            self.append_frame(GROUP_START_TAG);
        }
        let start = self.group.len();
        let position = self.group_start.add_bytes(start);
        self.group.extend([0; HEADER_BYTES]);
        encode(&mut self.group);
        let (header, payload) = self.group[start..].split_at_mut(HEADER_BYTES);
        // `sync` refuses a group that is too large for this cast.
        let length = payload.len() as u32;
        header.copy_from_slice(&self.segments.format.encode_header(position, length, payload));
        LogLocation { position, length }
    }

    /// Makes the buffered records (at most 1 GiB) durable with one write and one `fdatasync`.
    ///
    /// Does no I/O if there are none. After an error every later call fails: the kernel may have
    /// dropped the data, so only [`Log::open`] can determine what is on disk.
    pub fn sync(&mut self) -> Result<Synced> {
        self.start_sync().map_or(Ok(()), SyncJob::run)?;
        match self.is_syncing() {
            true => Err(StorageError::Poisoned { file: self.segments.log_name.clone() }),
            false => Ok(Synced { position: self.last_end_frame }),
        }
    }

    /// Like [`Log::sync`], but returns the I/O as a job, or `None` if no record is buffered.
    /// Records may be appended while it runs. Jobs must run in the order of these calls.
    pub fn start_sync(&mut self) -> Option<SyncJob> {
        if self.group.is_empty() {
            return None;
        }
        let (start, end_frame) = (self.group_start, self.append_frame(GROUP_END_TAG));
        self.last_end_frame = end_frame;
        self.group_start = self.segments.format.get_next_group(end_frame);
        let (frames, spare_buffer) = (std::mem::take(&mut self.group), self.spare_buffer.clone());
        Some(SyncJob { writer: self.writer.clone(), frames, spare_buffer, start, end_frame })
    }

    /// Returns whether a [`SyncJob`] has not succeeded yet.
    pub fn is_syncing(&self) -> bool {
        self.get_synced_position() < self.last_end_frame
    }

    /// Returns the position after the last durable record.
    pub fn get_synced_position(&self) -> LogPosition {
        self.segments.get_synced_position()
    }

    /// Returns the position after the last appended record. It is a valid `replay_from` once the
    /// next [`Log::sync`] has succeeded.
    pub fn get_end_position(&self) -> LogPosition {
        match self.group.len() {
            0 => self.last_end_frame,
            length => self.group_start.add_bytes(length),
        }
    }

    /// Returns the number of buffered bytes that await [`Log::sync`].
    pub fn get_unsynced_bytes(&self) -> usize {
        self.group.len()
    }

    /// Returns a handle that reads synced records.
    pub fn get_reader(&self) -> LogReader {
        LogReader { segments: self.segments.clone() }
    }

    /// Appends an empty frame, and returns its position.
    fn append_frame(&mut self, tag: u32) -> LogPosition {
        let position = self.group_start.add_bytes(self.group.len());
        self.group.extend(self.segments.format.encode_header(position, tag, &[]));
        position
    }
}

fn check_segment_size(log_name: &str, segment_bytes: u32) -> Result<()> {
    match segment_bytes <= MAX_SEGMENT_BYTES {
        true => Ok(()),
        false => Err(StorageError::invalid_request(log_name, "segment_bytes exceeds 1 GiB")),
    }
}
