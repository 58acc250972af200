//! Concurrent reads of synced records.

use std::collections::VecDeque;
use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;

use super::format::{
    Format, HEADER_BYTES, LogLocation, LogPosition, MAX_GROUP_BYTES, get_segment_name,
};
use super::recovery::replay_groups;
use super::scanner::SegmentScanner;
use super::watermark::Watermark;
use crate::error::IoContext;
use crate::{Access, File, FileSystem, Result, StorageError};

const MAX_OPEN_SEGMENTS: usize = 16;
/// Reading through a gap of this size costs less than a second disk access.
const MAX_SPAN_GAP_BYTES: usize = 32 << 10;

/// A cloneable handle that reads synced records from any thread, without blocking the writer.
#[derive(Clone, Debug)]
pub struct LogReader {
    pub(super) segments: Arc<Segments>,
}

/// The state that the writer and the readers share.
#[derive(Debug)]
pub(super) struct Segments {
    pub file_system: Arc<dyn FileSystem>,
    pub log_name: String,
    pub format: Format,
    /// The position of the last synced end frame.
    pub synced_position: Mutex<LogPosition>,
    open_files: Mutex<VecDeque<(u32, Arc<dyn File>)>>,
}

impl Segments {
    pub fn new(file_system: Arc<dyn FileSystem>, log_name: &str, format: Format) -> Self {
        let (synced_position, open_files) = Default::default();
        Self { file_system, log_name: log_name.to_owned(), format, synced_position, open_files }
    }

    pub fn get_synced_position(&self) -> LogPosition {
        *self.synced_position.lock()
    }

    pub fn get_name(&self, segment: u32) -> String {
        get_segment_name(&self.log_name, segment)
    }

    pub fn open_segment(&self, segment: u32) -> Result<Arc<dyn File>> {
        let mut open_files = self.open_files.lock();
        if let Some((_, file)) = open_files.iter().find(|(index, _)| *index == segment) {
            return Ok(file.clone());
        }
        let name = self.get_name(segment);
        let file = self.file_system.open_file(&name, Access::Direct).for_file(&name)?;
        open_files.truncate(MAX_OPEN_SEGMENTS - 1);
        open_files.push_front((segment, file.clone()));
        Ok(file)
    }

    pub fn open_scanner(&self, segment: u32) -> Result<SegmentScanner> {
        SegmentScanner::new(
            self.get_name(segment),
            self.open_segment(segment)?,
            self.format.clone(),
        )
    }

    pub fn create_damage_error(&self, position: LogPosition) -> StorageError {
        let reason =
            format!("the synced data from offset {} is absent or invalid", position.offset);
        StorageError::damaged(&self.get_name(position.segment), reason)
    }
}

impl LogReader {
    /// Opens the log `name` beside its writer, if any. Like [`super::Log::open`] it calls `visit`
    /// for each record from `replay_from`, but it only ignores a torn tail.
    pub fn open(
        file_system: Arc<dyn FileSystem>,
        name: &str,
        replay_from: LogPosition,
        visit: impl FnMut(LogLocation, &[u8]),
    ) -> Result<Self> {
        let format = Format::read_file(&*file_system, name)?;
        let watermark = Watermark::open(&*file_system, name, format.clone())?.read_position()?;
        let segments = Segments::new(file_system, name, format);
        let last_group = replay_groups(&segments, replay_from, watermark, visit)?;
        *segments.synced_position.lock() = last_group.end_frame;
        Ok(Self { segments: Arc::new(segments) })
    }

    /// Opens the complete segment `index`, and the one before it, of a log that is not in
    /// `file_system`. `format` is from [`super::Log::export_format`]. Also returns the start of `index`.
    ///
    /// If `format` is empty, the reader [verifies no checksum](Self::verifies_checksums).
    pub fn open_foreign_segment(
        file_system: Arc<dyn FileSystem>,
        format: &[u8],
        index: u32,
        open_segment: impl Fn(u32) -> Arc<dyn File>,
    ) -> Result<(Self, LogPosition)> {
        const LOG_NAME: &str = "foreign-log";
        let format = match format {
            [] => {
                let length_bytes = open_segment(index).get_length().for_file(LOG_NAME)?;
                let segment_bytes = length_bytes.try_into().unwrap_or(u32::MAX);
                Format { is_salt_lost: true, ..Format::new(0, segment_bytes) }
            }
            _ => borsh::from_slice(format)
                .map_err(|error| StorageError::damaged(LOG_NAME, error.to_string()))?,
        };
        let segments = Segments::new(file_system, LOG_NAME, format);
        segments
            .open_files
            .lock()
            .extend((index.saturating_sub(1)..=index).map(|x| (x, open_segment(x))));
        *segments.synced_position.lock() =
            LogPosition { segment: index.saturating_add(1), offset: 0 };
        Ok((Self { segments: Arc::new(segments) }, LogPosition { segment: index, offset: 0 }))
    }

    /// Returns false if the records may be damaged, so that the caller must verify their content.
    pub fn verifies_checksums(&self) -> bool {
        !self.segments.format.is_salt_lost
    }

    /// Returns the position after the last synced record.
    pub fn get_synced_position(&self) -> LogPosition {
        self.segments.get_synced_position()
    }

    /// Drops the cached handles, which would retain the disk space of removed segments.
    pub fn close_segments(&self) {
        let _closed_after_unlocking = std::mem::take(&mut *self.segments.open_files.lock());
    }

    /// Reads one synced record with one disk access, and verifies its checksum.
    pub fn read(&self, location: LogLocation) -> Result<Bytes> {
        Ok(self.read_span(&[location])?.remove(0))
    }

    /// Like [`LogReader::read`] for each of `locations`, with one disk access for nearby records.
    pub fn read_many(&self, locations: &[LogLocation]) -> Result<Vec<Bytes>> {
        let mut sorted = locations.to_vec();
        sorted.sort_unstable();
        let mut records = Vec::with_capacity(sorted.len());
        for span in sorted.chunk_by(|previous, next| {
            previous.position.segment == next.position.segment
                && next.position <= previous.get_end_position().add_bytes(MAX_SPAN_GAP_BYTES)
        }) {
            records.extend(self.read_span(span)?);
        }
        let find_record = |location| records[sorted.partition_point(|x| x < location)].clone();
        Ok(locations.iter().map(find_record).collect())
    }

    /// Reads one or more ascending records of one segment, and the gaps between them.
    fn read_span(&self, span: &[LogLocation]) -> Result<Vec<Bytes>> {
        let (start, synced_position) = (span[0].position, self.get_synced_position());
        let mut end = start;
        for location in span {
            end = end.max(location.get_end_position());
            if end > synced_position || location.get_length() > MAX_GROUP_BYTES {
                let reason = format!("{location:?} is not a synced record");
                return Err(StorageError::invalid_request(&self.segments.log_name, reason));
            }
        }
        let mut frames = vec![0; (end.offset - start.offset) as usize];
        let file = self.segments.open_segment(start.segment)?;
        file.read_exact_at(&mut frames, start.offset.into())
            .for_file(&self.segments.get_name(start.segment))?;
        let frames = Bytes::from(frames);
        let extract_record = |&LogLocation { position, length }| {
            let offset = (position.offset - start.offset) as usize;
            let frame = frames.slice(offset..offset + HEADER_BYTES + length as usize);
            match self.segments.format.is_valid_frame(position, length, &frame) {
                true => Ok(frame.slice(HEADER_BYTES..)),
                false => Err(self.segments.create_damage_error(position)),
            }
        };
        span.iter().map(extract_record).collect()
    }

    /// Visits the synced records from `start` in order, until `visit` breaks.
    ///
    /// Returns the position after the last visited record, from which a later scan continues.
    pub fn scan(
        &self,
        start: LogPosition,
        mut visit: impl FnMut(LogLocation, &[u8]) -> ControlFlow<()>,
    ) -> Result<LogPosition> {
        let end = self.get_synced_position();
        let mut position = start;
        while position < end {
            let segment = position.segment;
            let mut scanner = self.segments.open_scanner(segment)?;
            while position < end && position.segment == segment {
                let group = scanner.read_group(position)?;
                let group = group.ok_or_else(|| self.segments.create_damage_error(position))?;
                for location in group.records {
                    if visit(location, scanner.get_payload(location)).is_break() {
                        return Ok(location.get_end_position());
                    }
                }
                position = self.segments.format.get_next_group(group.end_frame);
            }
        }
        Ok(start.max(end))
    }
}
