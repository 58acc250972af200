//! Sequential decoding of one segment, a group at a time.

use std::sync::Arc;

use super::format::{
    Format, GROUP_END_TAG, GROUP_START_TAG, HEADER_BYTES, LogLocation, LogPosition, MAX_GROUP_BYTES,
};
use crate::error::IoContext;
use crate::{File, PAGE_BYTES, Result};

const READ_AHEAD_BYTES: usize = 1 << 20;

/// The valid frames from some position to the end of its group.
#[derive(Debug)]
pub(super) struct Group {
    pub records: Vec<LogLocation>,
    pub end_frame: LogPosition,
}

/// Reads a segment through a window that moves only forward.
#[derive(Debug)]
pub(super) struct SegmentScanner {
    name: String,
    file: Arc<dyn File>,
    file_length: usize,
    format: Format,
    window: Vec<u8>,
    window_offset: usize,
    /// Bytes before this offset are no longer needed.
    retained_offset: usize,
}

impl SegmentScanner {
    pub fn new(name: String, file: Arc<dyn File>, format: Format) -> Result<Self> {
        let file_length = file.get_length().for_file(&name)?.min(u32::MAX.into()) as usize;
        Ok(Self {
            name,
            file,
            file_length,
            format,
            window: Vec::new(),
            window_offset: 0,
            retained_offset: 0,
        })
    }

    /// Decodes from `start` to the end of its group. Returns `None` if any frame is invalid.
    pub fn read_group(&mut self, start: LogPosition) -> Result<Option<Group>> {
        self.retained_offset = start.offset as usize;
        let mut records = Vec::new();
        let mut position = start;
        while let Some((tag, length)) = self.read_frame(position)? {
            match tag {
                GROUP_END_TAG => return Ok(Some(Group { records, end_frame: position })),
                GROUP_START_TAG => {}
                length => records.push(LogLocation { position, length }),
            }
            position = position.add_bytes(length);
        }
        Ok(None)
    }

    /// Returns the payload of a record of the group that was read last.
    pub fn get_payload(&self, location: LogLocation) -> &[u8] {
        let start = location.position.offset as usize + HEADER_BYTES - self.window_offset;
        &self.window[start..][..location.get_length()]
    }

    /// Returns whether a group starts at any page boundary after `position`.
    pub fn has_group_after(&mut self, position: LogPosition) -> Result<bool> {
        let first_offset = (position.offset as usize + 1).next_multiple_of(PAGE_BYTES);
        for offset in (first_offset..self.file_length).step_by(PAGE_BYTES) {
            self.retained_offset = offset;
            let position = LogPosition { offset: offset as u32, ..position };
            let expected = self.format.encode_header(position, GROUP_START_TAG, &[]);
            if self.load_range(offset, HEADER_BYTES)? == Some(&expected) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns the tag and total length of the frame at `position`, if it is valid.
    fn read_frame(&mut self, position: LogPosition) -> Result<Option<(u32, usize)>> {
        let (offset, format) = (position.offset as usize, self.format.clone());
        let Some(tag) = self.load_range(offset, HEADER_BYTES)?.and_then(<[u8]>::first_chunk) else {
            return Ok(None);
        };
        let tag = u32::from_le_bytes(*tag);
        let length = match tag {
            GROUP_START_TAG | GROUP_END_TAG => HEADER_BYTES,
            payload_length => HEADER_BYTES + payload_length as usize,
        };
        let frame = self.load_range(offset, length)?;
        Ok(frame.filter(|frame| format.is_valid_frame(position, tag, frame)).map(|_| (tag, length)))
    }

    /// Returns the bytes of the range, or `None` if the file or the largest group ends before it.
    fn load_range(&mut self, offset: usize, length: usize) -> Result<Option<&[u8]>> {
        let end = offset + length;
        if end > self.file_length.min(self.retained_offset + MAX_GROUP_BYTES) {
            return Ok(None);
        }
        if end > self.window_offset + self.window.len() {
            self.window.drain(..(self.retained_offset - self.window_offset).min(self.window.len()));
            self.window_offset = self.retained_offset;
            let loaded_bytes = self.window.len();
            let window_end = (end + READ_AHEAD_BYTES).min(self.file_length);
            self.window.resize(window_end - self.window_offset, 0);
            let read_offset = (self.window_offset + loaded_bytes) as u64;
            let bytes = &mut self.window[loaded_bytes..];
            self.file.read_exact_at(bytes, read_offset).for_file(&self.name)?;
        }
        Ok(Some(&self.window[offset - self.window_offset..][..length]))
    }
}
