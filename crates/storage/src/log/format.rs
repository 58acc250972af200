//! Addresses, frames and file names of the log.
//!
//! A frame is a `u32` tag, a `u64` checksum and a payload. The tag is the payload length of a
//! record, or one of two reserved values. The checksum is XXH3-64 of the payload, seeded with a
//! hash of the log's secret salt, the frame's position and the tag. So a frame is valid only at
//! its own position in its own log, and a payload cannot imitate one.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use twox_hash::XxHash3_64;

pub(super) use crate::segment_name::{get_format_name, get_segment_name, parse_segment_name};
use crate::{FileSystem, PAGE_BYTES, Result, StorageError, state_file};

/// The version of a format file with resizes. One without them has version 1, and omits the list.
const FORMAT_VERSION: u32 = 2;
pub(super) const HEADER_BYTES: usize = 12;
/// The tag of the empty frame that opens a group.
pub(super) const GROUP_START_TAG: u32 = u32::MAX;
/// The tag of the empty frame that closes a group.
pub(super) const GROUP_END_TAG: u32 = u32::MAX - 1;
/// With [`MAX_SEGMENT_BYTES`], keeps every offset within a `u32`.
pub(super) const MAX_GROUP_BYTES: usize = 1 << 30;
pub(super) const MAX_SEGMENT_BYTES: u32 = 1 << 30;

/// A boundary between records, from which the log can be replayed. Ordered as the records are.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
)]
pub struct LogPosition {
    pub(super) segment: u32,
    pub(super) offset: u32,
}

impl LogPosition {
    /// The position before the first record.
    pub const START: Self = Self { segment: 0, offset: 0 };

    /// Returns the start of the segment `segment`.
    pub fn from_segment_index(segment: u32) -> Self {
        Self { segment, offset: 0 }
    }

    /// Returns the index of the segment that holds this position.
    pub fn get_segment_index(self) -> u32 {
        self.segment
    }

    pub(super) fn add_bytes(self, length: usize) -> Self {
        Self { offset: self.offset.saturating_add(length as u32), ..self }
    }
}

/// The position and length of one record. Ordered as the records were appended.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct LogLocation {
    pub(super) position: LogPosition,
    pub(super) length: u32,
}

impl LogLocation {
    /// The length of the Borsh encoding.
    pub const ENCODED_BYTES: usize = 12;

    /// Returns the position from which a replay starts with this record.
    pub fn get_position(self) -> LogPosition {
        self.position
    }

    /// Returns the position from which a replay starts with the next record.
    pub fn get_end_position(self) -> LogPosition {
        self.position.add_bytes(HEADER_BYTES).add_bytes(self.length as usize)
    }

    /// Returns the length of the record in bytes.
    pub fn get_length(self) -> usize {
        self.length as usize
    }
}

/// The parameters that determine a log's frames and segments.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Format {
    pub salt: u64,
    /// A segment ends with the first group that reaches this offset.
    pub segment_bytes: u32,
    /// Each value replaces `segment_bytes` for the groups from its position on. Ascending.
    pub resizes: Arc<[(LogPosition, u32)]>,
    /// Whether `salt` is unknown, so that no checksum can be verified.
    #[borsh(skip)]
    pub is_salt_lost: bool,
}

impl Format {
    pub fn new(salt: u64, segment_bytes: u32) -> Self {
        Self { salt, segment_bytes, resizes: Arc::default(), is_salt_lost: false }
    }

    pub fn read_file(file_system: &dyn FileSystem, log_name: &str) -> Result<Self> {
        let name = get_format_name(log_name);
        let upgrade = |(salt, segment_bytes)| Self::new(salt, segment_bytes);
        let format = match state_file::read_value(file_system, &name, FORMAT_VERSION) {
            Err(StorageError::UnsupportedVersion { found: 1, .. }) => {
                state_file::read_value(file_system, &name, 1)?.map(upgrade)
            }
            result => result?,
        };
        format.ok_or(StorageError::Missing { file: name })
    }

    pub fn write_file(&self, file_system: &dyn FileSystem, log_name: &str) -> Result<()> {
        let name = get_format_name(log_name);
        match self.resizes.is_empty() {
            true => {
                state_file::write_with_copy(file_system, &name, 1, &(self.salt, self.segment_bytes))
            }
            false => state_file::write_with_copy(file_system, &name, FORMAT_VERSION, self),
        }
    }

    /// Returns the segment size that applies to the group at `position`.
    pub fn get_segment_bytes(&self, position: LogPosition) -> u32 {
        let resize = self.resizes.iter().rfind(|(start, _)| *start <= position);
        resize.map_or(self.segment_bytes, |(_, segment_bytes)| *segment_bytes)
    }

    pub fn encode_header(
        &self,
        position: LogPosition,
        tag: u32,
        payload: &[u8],
    ) -> [u8; HEADER_BYTES] {
        let context = [position.segment, position.offset, tag].map(u32::to_le_bytes);
        let seed = XxHash3_64::oneshot_with_seed(self.salt, context.as_flattened());
        let mut header = [0; HEADER_BYTES];
        header[..4].copy_from_slice(&tag.to_le_bytes());
        header[4..].copy_from_slice(&XxHash3_64::oneshot_with_seed(seed, payload).to_le_bytes());
        header
    }

    /// Returns whether `frame` is exactly the frame with `tag` that belongs at `position`.
    pub fn is_valid_frame(&self, position: LogPosition, tag: u32, frame: &[u8]) -> bool {
        if self.is_salt_lost {
            return frame.starts_with(&tag.to_le_bytes());
        }
        frame
            .split_first_chunk()
            .is_some_and(|(header, payload)| *header == self.encode_header(position, tag, payload))
    }

    /// Returns the start of the group after the one whose end frame is at `end_frame`.
    pub fn get_next_group(&self, end_frame: LogPosition) -> LogPosition {
        let offset = (end_frame.offset as usize + HEADER_BYTES).next_multiple_of(PAGE_BYTES);
        if offset < self.get_segment_bytes(end_frame) as usize {
            LogPosition { offset: offset as u32, ..end_frame }
        } else {
            LogPosition { segment: end_frame.segment + 1, offset: 0 }
        }
    }
}

pub(super) fn get_watermark_name(log_name: &str) -> String {
    format!("{log_name}.watermark")
}
