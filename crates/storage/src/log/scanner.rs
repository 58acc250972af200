//! Sequential decoding of one segment, a group at a time.

use std::sync::Arc;

use twox_hash::XxHash3_64;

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
    /// Whether a page that the disk cannot read yields zeros instead of an error.
    zeroes_unreadable_pages: bool,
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
            zeroes_unreadable_pages: false,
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
        Ok(self.find_group_after(position)?.is_some())
    }

    /// Returns a checksum of the offsets and bytes of all invalid groups of `segment` before `end`,
    /// or `None` if there is none.
    pub fn hash_invalid_groups(mut self, segment: u32, end: LogPosition) -> Result<Option<u64>> {
        self.zeroes_unreadable_pages = true;
        let (mut position, mut checksum) = (LogPosition { segment, offset: 0 }, None);
        while position < end && position.segment == segment {
            if let Some(group) = self.read_group(position)? {
                position = self.format.get_next_group(group.end_frame);
                continue;
            }
            let next_group = self.find_group_after(position)?;
            let end_offset = next_group.map_or(self.file_length, |next| next.offset as usize);
            let mut seed = checksum.unwrap_or(0) ^ u64::from(position.offset);
            for offset in (position.offset as usize..end_offset).step_by(PAGE_BYTES) {
                let page = &mut [0; PAGE_BYTES][..PAGE_BYTES.min(end_offset - offset)];
                read_readable_pages(&*self.file, &self.name, page, offset as u64)?;
                seed = XxHash3_64::oneshot_with_seed(seed, page);
            }
            (position, checksum) = (next_group.unwrap_or(end), Some(seed));
        }
        Ok(checksum)
    }

    fn find_group_after(&mut self, position: LogPosition) -> Result<Option<LogPosition>> {
        let first_offset = (position.offset as usize + 1).next_multiple_of(PAGE_BYTES);
        for offset in (first_offset..self.file_length).step_by(PAGE_BYTES) {
            self.retained_offset = offset;
            let position = LogPosition { offset: offset as u32, ..position };
            let expected = self.format.encode_header(position, GROUP_START_TAG, &[]);
            if self.load_range(offset, HEADER_BYTES)? == Some(&expected) {
                return Ok(Some(position));
            }
        }
        Ok(None)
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
            match self.file.read_exact_at(bytes, read_offset) {
                Err(_) if self.zeroes_unreadable_pages => {
                    read_readable_pages(&*self.file, &self.name, bytes, read_offset)?
                }
                result => result.for_file(&self.name)?,
            }
        }
        Ok(Some(&self.window[offset - self.window_offset..][..length]))
    }
}

/// Fills `bytes` from `offset`, with zeros for each page of `file` that the disk cannot read.
fn read_readable_pages(
    file: &dyn File,
    name: &str,
    bytes: &mut [u8],
    mut offset: u64,
) -> Result<()> {
    let first_length = (offset.next_multiple_of(PAGE_BYTES as u64) - offset) as usize;
    let (first, rest) = bytes.split_at_mut(first_length.min(bytes.len()));
    for page in std::iter::once(first).chain(rest.chunks_mut(PAGE_BYTES)) {
        match file.read_exact_at(page, offset).for_file(name) {
            Err(error) if error.get_unreadable_file().is_some() => page.fill(0),
            result => result?,
        }
        offset += page.len() as u64;
    }
    Ok(())
}
