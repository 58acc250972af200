//! A buffered file that is stored as a series of segments, so that its start can be archived.
//!
//! Segment 0 has the file's own name, and is unbounded until [`SegmentedFile::open_segmented`]
//! writes the format file. So a plain file becomes a segmented one in one atomic step that moves no
//! data. Every segment but the last has its full length.

use std::{
    collections::VecDeque,
    io,
    ops::{Range, RangeInclusive},
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering},
    },
};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;

use crate::{
    Access, File, FileSystem, IoContext, PAGE_BYTES, ReadOnlyFileSystem, Result, Series,
    StorageError, state_file,
};

const FORMAT_VERSION: u32 = 1;
const MAX_OPEN_SEGMENTS: usize = 8;

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
struct Layout {
    first_segment_bytes: u64,
    segment_bytes: u64,
}

impl Layout {
    const UNSEGMENTED: Self = Self { first_segment_bytes: u64::MAX, segment_bytes: 1 };

    fn find_segment(self, offset: u64) -> u32 {
        let excess = offset.checked_sub(self.first_segment_bytes).filter(|_| offset < u64::MAX);
        excess.map_or(0, |excess| (excess / self.segment_bytes + 1).min(u32::MAX.into()) as u32)
    }

    fn get_range(self, index: u32) -> Range<u64> {
        let end = self.first_segment_bytes + u64::from(index) * self.segment_bytes;
        if index == 0 { 0..end } else { end - self.segment_bytes..end }
    }
}

/// A [`File`] with one writer and any number of readers.
#[derive(Debug)]
pub struct SegmentedFile {
    file_system: Arc<dyn FileSystem>,
    series: Series,
    layout: Layout,
    last_index: AtomicU32,
    /// The first segment that may have unsynced changes, or `u32::MAX`.
    first_unsynced_index: AtomicU32,
    /// The most recently used first.
    open_files: Mutex<VecDeque<(u32, Arc<dyn File>)>>,
}

impl SegmentedFile {
    /// Opens the file `name`, or creates it if it does not exist.
    pub fn open(file_system: Arc<dyn FileSystem>, name: &str) -> Result<Self> {
        let series = Series::from_file_name(name);
        let layout =
            state_file::read_value(&*file_system, &series.get_format_name(), FORMAT_VERSION)?;
        let names = file_system.list_files().for_file(name)?;
        let indices = names.iter().filter_map(|name| series.parse_file_name(name));
        let last_index = indices.filter(|index| layout.is_some() || *index == 0).max();
        let file = Self {
            file_system,
            series,
            layout: layout.unwrap_or(Layout::UNSEGMENTED),
            last_index: last_index.unwrap_or(0).into(),
            first_unsynced_index: last_index.unwrap_or(0).into(),
            open_files: Mutex::default(),
        };
        if last_index.is_some() {
            return Ok(file);
        }
        // Only the segment after the archived ones is missing.
        let exists = |index: &u32| layout.is_some() && file.open_segment(*index).is_ok();
        let index = (0..u32::MAX).find(|index| !exists(index)).unwrap_or(0);
        file.last_index.store(index, Ordering::Release);
        file.create_segment(index).for_file(name)?;
        Ok(file)
    }

    /// Like [`Self::open`]. An unsegmented file continues in segments of `segment_bytes`.
    pub fn open_segmented(
        file_system: Arc<dyn FileSystem>,
        name: &str,
        segment_bytes: u32,
    ) -> Result<Self> {
        let mut file = Self::open(file_system, name)?;
        if file.layout.first_segment_bytes == u64::MAX {
            let segment_bytes = u64::from(segment_bytes.max(1));
            let first_segment_bytes = file.get_length().for_file(name)?.max(segment_bytes);
            file.layout = Layout { first_segment_bytes, segment_bytes };
            let format_name = file.series.get_format_name();
            state_file::write_with_copy(
                &*file.file_system,
                &format_name,
                FORMAT_VERSION,
                &file.layout,
            )?;
        }
        Ok(file)
    }

    /// Verifies the length of the complete segment `index` of the file `name`.
    pub fn verify_segment(file_system: Arc<dyn FileSystem>, name: &str, index: u32) -> Result<()> {
        let file = Self::open(Arc::new(ReadOnlyFileSystem::new(file_system)), name)?;
        if file.layout.first_segment_bytes == u64::MAX {
            return Err(StorageError::damaged(&file.series.get_format_name(), "it is missing"));
        }
        let (range, segment_name) = (file.get_range(index), file.series.get_file_name(index));
        let length = file.open_segment(index).and_then(|segment| segment.get_length());
        let length = length.for_file(&segment_name)?;
        match length < range.end - range.start {
            true => Err(StorageError::damaged(
                &segment_name,
                format!("the file is truncated to {length} bytes"),
            )),
            false => Ok(()),
        }
    }

    /// Returns whether the file `name` owns the directory entry `file_name`.
    pub fn owns_file(name: &str, file_name: &str) -> bool {
        let series = Series::from_file_name(name);
        series.owns_format_file(file_name) || series.parse_file_name(file_name).is_some()
    }

    /// Returns the series, and the number of its segments that precede both the last one and the
    /// one that holds `offset`.
    pub fn count_segments_before(&self, offset: u64) -> (Series, u32) {
        let last_index = self.last_index.load(Ordering::Acquire);
        (self.series.clone(), self.layout.find_segment(offset).min(last_index))
    }

    /// Starts an empty segment if the last one is full, so that a file that no longer grows can seal it.
    pub fn end_full_segment(&self) -> io::Result<()> {
        self.extend_to_segment(self.layout.find_segment(self.get_length()?))
    }

    /// Like [`File::set_length`], and replaces the then incomplete last page with zeros if the disk
    /// cannot read it, because an append to it would fail. Returns whether it has.
    pub fn prepare_append(&self, length: u64) -> Result<bool> {
        let name = &self.series.name;
        self.create_missing_segments(length)?;
        let segment_start = self.get_range(self.layout.find_segment(length)).start;
        let page_length = (length - segment_start) % PAGE_BYTES as u64;
        let start = length - page_length;
        let result = self.read_exact_at(&mut vec![0; page_length as usize], start).for_file(name);
        let is_unreadable = result.is_err_and(|error| {
            matches!(error, StorageError::Io { .. }) && error.get_unreadable_file().is_some()
        });
        if is_unreadable {
            self.set_length(start).for_file(name)?;
        }
        if is_unreadable || self.get_length().for_file(name)? != length {
            self.set_length(length).for_file(name)?;
        }
        Ok(is_unreadable)
    }

    /// Makes the file writable from `offset` on. A missing segment becomes a truncated one.
    pub fn create_missing_segments(&self, offset: u64) -> Result<()> {
        let mut indexes = self.layout.find_segment(offset)..self.last_index.load(Ordering::Acquire);
        let create_segment = |index| match self.open_segment(index) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => self.create_segment(index),
            result => result.map(drop),
        };
        indexes.try_for_each(create_segment).for_file(&self.series.name)
    }

    /// Returns the offsets that the segment `index` holds when it is full.
    pub fn get_range(&self, index: u32) -> Range<u64> {
        self.layout.get_range(index)
    }

    /// Returns the indexes of the segments that hold the non-empty range `offsets`.
    pub fn find_segments(&self, offsets: Range<u64>) -> RangeInclusive<u32> {
        self.layout.find_segment(offsets.start)..=self.layout.find_segment(offsets.end - 1)
    }

    /// Returns the names of the segments that hold the non-empty range `offsets`.
    pub fn list_segment_names(&self, offsets: Range<u64>) -> Vec<String> {
        self.find_segments(offsets).map(|index| self.series.get_file_name(index)).collect()
    }

    /// Makes the next sync cover everything from `offset`, which an earlier process may have written.
    pub fn mark_unsynced(&self, offset: u64) {
        self.first_unsynced_index.fetch_min(self.layout.find_segment(offset), Ordering::AcqRel);
    }

    /// Overwrites existing bytes at `offset`, and syncs them. It may run beside the file's writer.
    pub fn write_range_durably(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.visit_segments(offset, bytes.len(), |index, offset, range| {
            // A handle of its own leaves the report of a failed write-back to the writer's too.
            let name = self.series.get_file_name(index);
            let file = self.file_system.open_file(&name, Access::Buffered)?;
            file.write_all_at(&bytes[range], offset).and_then(|()| file.sync_data())
        })
    }

    /// Durably overwrites with zeros each complete page of `offsets` that the disk cannot read, and
    /// returns whether there was one. A write to a part of such a page fails, because it reads the rest.
    pub fn clear_unreadable_pages(&self, offsets: Range<u64>) -> Result<bool> {
        let (name, mut has_cleared) = (&self.series.name, false);
        let clear_pages = |index, offset: u64, range: Range<usize>| {
            let file =
                self.file_system.open_file(&self.series.get_file_name(index), Access::Direct)?;
            let page_bytes = PAGE_BYTES as u64;
            let end = (offset + range.len() as u64).div_ceil(page_bytes);
            for page_index in offset / page_bytes..end.min(file.get_length()? / page_bytes) {
                let page_offset = page_index * page_bytes;
                let result = file.read_exact_at(&mut [0; PAGE_BYTES], page_offset).for_file(name);
                if result.is_err_and(|error| error.get_unreadable_file().is_some()) {
                    file.write_all_at(&[0; PAGE_BYTES], page_offset)?;
                    file.sync_data()?;
                    has_cleared = true;
                }
            }
            Ok(())
        };
        let length = (offsets.end - offsets.start) as usize;
        self.visit_segments(offsets.start, length, clear_pages).for_file(name)?;
        Ok(has_cleared)
    }

    /// Drops the cached handles, which would retain the disk space of removed segments.
    pub fn close_segments(&self) {
        let _closed_after_unlocking = std::mem::take(&mut *self.open_files.lock());
    }

    fn open_segment(&self, index: u32) -> io::Result<Arc<dyn File>> {
        let mut open_files = self.open_files.lock();
        let position = open_files.iter().position(|(open_index, _)| *open_index == index);
        let file = match position.and_then(|position| open_files.remove(position)) {
            Some((_, file)) => file,
            None => {
                let name = self.series.get_file_name(index);
                // The callers' errors name only the series.
                let add_name = |error: io::Error| match error.kind() {
                    kind @ io::ErrorKind::PermissionDenied => {
                        io::Error::new(kind, format!("cannot open {name}: {error}"))
                    }
                    _ => error,
                };
                self.file_system.open_file(&name, Access::Buffered).map_err(add_name)?
            }
        };
        open_files.truncate(MAX_OPEN_SEGMENTS - 1);
        open_files.push_front((index, file.clone()));
        Ok(file)
    }

    fn create_segment(&self, index: u32) -> io::Result<()> {
        self.file_system.create_file(&self.series.get_file_name(index), Access::Buffered)?;
        self.file_system.sync_directory()
    }

    /// Creates the segments up to `index`, and gives those before it their full length.
    fn extend_to_segment(&self, index: u32) -> io::Result<()> {
        for last_index in self.last_index.load(Ordering::Acquire)..index {
            let (range, file) = (self.layout.get_range(last_index), self.open_segment(last_index)?);
            if file.get_length()? < range.end - range.start {
                file.set_length(range.end - range.start)?;
                self.mark_unsynced(range.start);
            }
            self.create_segment(last_index + 1)?;
            self.last_index.store(last_index + 1, Ordering::Release);
        }
        Ok(())
    }

    /// Calls `visit` with each segment that `length` bytes at `offset` touch, the offset within that
    /// segment, and the range of those bytes that it holds.
    fn visit_segments(
        &self,
        offset: u64,
        length: usize,
        mut visit: impl FnMut(u32, u64, Range<usize>) -> io::Result<()>,
    ) -> io::Result<()> {
        let mut start = 0;
        while start < length {
            let position = offset.saturating_add(start as u64);
            let index = self.layout.find_segment(position);
            let range = self.layout.get_range(index);
            if !range.contains(&position) {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            let end = start + (range.end - position).min((length - start) as u64) as usize;
            visit(index, position - range.start, start..end)?;
            start = end;
        }
        Ok(())
    }
}

impl File for SegmentedFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.visit_segments(offset, buffer.len(), |index, offset, range| {
            if index > self.last_index.load(Ordering::Acquire) {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            self.open_segment(index)?.read_exact_at(&mut buffer[range], offset)
        })
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.visit_segments(offset, bytes.len(), |index, offset, range| {
            self.extend_to_segment(index)?;
            self.open_segment(index)?.write_all_at(&bytes[range], offset)
        })?;
        self.mark_unsynced(offset);
        Ok(())
    }

    fn get_length(&self) -> io::Result<u64> {
        let index = self.last_index.load(Ordering::Acquire);
        Ok(self.layout.get_range(index).start + self.open_segment(index)?.get_length()?)
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        // A length at the start of an existing segment keeps that, because the previous may be archived.
        let last_index = self.last_index.load(Ordering::Acquire);
        let index = self.layout.find_segment(length).min(last_index);
        let index = index.max(self.layout.find_segment(length.saturating_sub(1)));
        // One at a time, so that power loss leaves no gap in the series.
        for removed_index in (index + 1..=last_index).rev() {
            self.last_index.store(removed_index - 1, Ordering::Release);
            self.close_segments();
            self.file_system.remove_file(&self.series.get_file_name(removed_index))?;
            self.file_system.sync_directory()?;
        }
        self.extend_to_segment(index)?;
        let start = self.layout.get_range(index).start;
        self.open_segment(index)?.set_length(length - start)?;
        self.mark_unsynced(start);
        Ok(())
    }

    fn sync_data(&self) -> io::Result<()> {
        let first_index = self.first_unsynced_index.swap(u32::MAX, Ordering::AcqRel);
        (first_index..=self.last_index.load(Ordering::Acquire))
            .try_for_each(|index| self.open_segment(index)?.sync_data())
            .inspect_err(|_| _ = self.first_unsynced_index.fetch_min(first_index, Ordering::AcqRel))
    }
}
