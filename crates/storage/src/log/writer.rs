//! The disk writes of a log, which may run on another thread than its appends.

use std::sync::Arc;

use parking_lot::Mutex;

use super::format::{LogPosition, MAX_GROUP_BYTES};
use super::reader::Segments;
use super::watermark::Watermark;
use crate::error::IoContext;
use crate::{Access, File, PAGE_BYTES, Result, StorageError};

/// Disk space is reserved in steps of this size, which keeps block allocation out of most syncs.
const RESERVATION_BYTES: u64 = 8 << 20;
/// A larger buffer is freed after its group.
const MAX_SPARE_BYTES: usize = 4 << 20;

/// The write and the `fdatasync` of one group. It may run on any thread.
#[derive(Debug)]
#[must_use = "the records become durable only when the job runs"]
pub struct SyncJob {
    pub(super) writer: Arc<Mutex<GroupWriter>>,
    pub(super) frames: Vec<u8>,
    /// Receives the buffer of `frames` for a later group.
    pub(super) spare_buffer: Arc<Mutex<Vec<u8>>>,
    pub(super) start: LogPosition,
    pub(super) end_frame: LogPosition,
}

impl SyncJob {
    /// Makes the group durable. Fails with [`StorageError::Poisoned`] unless all earlier jobs of
    /// the log have succeeded: the kernel may have dropped their data.
    pub fn run(mut self) -> Result<()> {
        let mut writer = self.writer.lock();
        if writer.next_group != self.start {
            return Err(StorageError::Poisoned { file: writer.segments.log_name.clone() });
        }
        self.frames.resize(self.frames.len().next_multiple_of(PAGE_BYTES), 0);
        writer.write_group(&self.frames, self.end_frame)?;
        if self.frames.capacity() <= MAX_SPARE_BYTES {
            self.frames.clear();
            *self.spare_buffer.lock() = self.frames;
        }
        Ok(())
    }
}

#[derive(Debug)]
pub(super) struct GroupWriter {
    pub segments: Arc<Segments>,
    watermark: Watermark,
    /// The segment of `next_group`, or `None` until its first write creates it.
    file: Option<Arc<dyn File>>,
    reserved_offset: u64,
    /// See [`super::Log::set_zero_fill_bytes`].
    pub zero_fill_bytes: usize,
    /// The end of the zeros that were last written ahead in `file`.
    filled_offset: u64,
    next_group: LogPosition,
}

impl GroupWriter {
    pub fn new(
        segments: Arc<Segments>,
        watermark: Watermark,
        next_group: LogPosition,
    ) -> Result<Self> {
        let file = (next_group.offset > 0).then(|| segments.open_segment(next_group.segment));
        let (file, (reserved_offset, zero_fill_bytes, filled_offset)) =
            (file.transpose()?, Default::default());
        Ok(Self {
            segments,
            watermark,
            file,
            reserved_offset,
            zero_fill_bytes,
            filled_offset,
            next_group,
        })
    }

    fn write_group(&mut self, pages: &[u8], end_frame: LogPosition) -> Result<()> {
        let name = self.segments.get_name(self.next_group.segment);
        if pages.len() > MAX_GROUP_BYTES {
            return Err(StorageError::invalid_request(&name, "unsynced records exceed 1 GiB"));
        }
        let file = match self.file.take() {
            Some(file) => file,
            None => self.create_segment(&name).for_file(&name)?,
        };
        let offset = u64::from(self.next_group.offset);
        let end_offset = offset + pages.len() as u64;
        self.reserve_space(&*file, end_offset);
        file.write_all_at(pages, offset).for_file(&name)?;
        self.write_zeros_ahead(&*file, &name, end_offset)?;
        file.sync_data().for_file(&name)?;
        self.watermark.write_position(end_frame)?;
        *self.segments.synced_position.lock() = end_frame;
        self.next_group = self.segments.format.get_next_group(end_frame);
        self.file = (self.next_group.offset > 0).then_some(file);
        Ok(())
    }

    fn create_segment(&mut self, name: &str) -> std::io::Result<Arc<dyn File>> {
        let file = self.segments.file_system.create_file(name, Access::Direct)?;
        self.segments.file_system.sync_directory()?;
        (self.reserved_offset, self.filled_offset) = (0, 0);
        Ok(file)
    }

    /// Writes zeros after the group that ends at `end_offset`, once the earlier ones are used up.
    /// They stay within the segment size, so a complete segment ends with a group.
    fn write_zeros_ahead(&mut self, file: &dyn File, name: &str, end_offset: u64) -> Result<()> {
        let segment_bytes = u64::from(self.segments.format.get_segment_bytes(self.next_group));
        let length = self.zero_fill_bytes.min(segment_bytes.saturating_sub(end_offset) as usize);
        let length = length / PAGE_BYTES * PAGE_BYTES;
        if end_offset < self.filled_offset || length == 0 {
            return Ok(());
        }
        self.filled_offset = end_offset + length as u64;
        match file.write_all_at(&vec![0; length], end_offset).for_file(name) {
            // A full disk is reported by the group that needs the space.
            Err(StorageError::DiskFull { .. }) => Ok(()),
            result => result,
        }
    }

    fn reserve_space(&mut self, file: &dyn File, required_offset: u64) {
        if required_offset > self.reserved_offset {
            let start = u64::from(self.next_group.offset);
            let segment_bytes = u64::from(self.segments.format.get_segment_bytes(self.next_group));
            self.reserved_offset =
                (required_offset + RESERVATION_BYTES).min(segment_bytes).max(required_offset);
            file.reserve_range(start, self.reserved_offset - start);
        }
    }
}
