//! The keys and the format of archive objects.
//!
//! A segment is stored in *parts* of 8 MiB, one object each:
//!
//! ```text
//! object = header | block ...
//! header = "PLHMARCH" | u32 version | network id | u16 validator | file name | u32 part | zeros
//! block  = 32 KiB of the file, padded with zeros | u64 file length | u64 checksum
//! ```
//!
//! The header has 512 bytes. A checksum is XXH3-64 of the rest of its block, seeded with a hash of
//! the key and the block's index in the file. So a block is valid only at its own position.

use std::ops::Range;

use bytes::Bytes;
use pelham_storage::Series;
use pelham_types::{Digest, ValidatorIndex, wire};
use twox_hash::XxHash3_64;

use crate::backend::{ArchiveResult, create_damage_error};

/// The object that shows that the archive accepts writes, before it holds any segment.
pub const PROBE_NAME: &str = "probe";
const MAGIC: &[u8; 8] = b"PLHMARCH";
const FORMAT_VERSION: u32 = 1;
const HEADER_BYTES: u64 = 512;
pub const BLOCK_BYTES: u64 = 32 << 10;
pub const ENCODED_BLOCK_BYTES: u64 = BLOCK_BYTES + 16;
pub const PART_BLOCK_COUNT: u64 = 256;
pub const PART_BYTES: u64 = PART_BLOCK_COUNT * BLOCK_BYTES;
pub const MAX_OBJECT_BYTES: u64 = HEADER_BYTES + PART_BLOCK_COUNT * ENCODED_BLOCK_BYTES;
/// The number of consecutive segments in one *group*, whose objects share a directory.
pub const GROUP_SEGMENT_COUNT: u32 = 1000;

/// The validator whose segments an archive holds. Each has its own prefix, so several can share one.
#[derive(Clone, Copy, Debug)]
pub struct ArchiveOwner {
    /// The network.
    pub network_id: Digest,
    /// The validator.
    pub index: ValidatorIndex,
}

impl ArchiveOwner {
    pub(crate) fn get_key(&self, path: &str) -> String {
        format!("{}/{}/{path}", self.network_id, self.index)
    }

    pub(crate) fn get_generation_directory(&self, series: &Series, generation: u64) -> String {
        self.get_key(&format!("{}/{generation:016x}", series.name))
    }

    pub(crate) fn get_group_directory(
        &self,
        series: &Series,
        generation: u64,
        group: u32,
    ) -> String {
        format!("{}/{group:05}", self.get_generation_directory(series, generation))
    }
}

/// A verified block.
#[derive(Clone, Debug)]
pub struct Block {
    pub data: Bytes,
    pub file_length: u64,
}

/// The objects of one segment.
#[derive(Clone, Debug)]
pub struct SegmentObjects {
    owner: ArchiveOwner,
    pub file_name: String,
    pub series: Series,
    generation: u64,
    pub index: u32,
    key_prefix: String,
    /// A hash of `key_prefix`.
    pub id: u64,
}

impl SegmentObjects {
    pub fn new(owner: ArchiveOwner, series: &Series, generation: u64, index: u32) -> Self {
        let file_name = series.get_file_name(index);
        let directory = owner.get_group_directory(series, generation, index / GROUP_SEGMENT_COUNT);
        let key_prefix = format!("{directory}/{file_name}");
        let id = XxHash3_64::oneshot(key_prefix.as_bytes());
        Self { owner, file_name, series: series.clone(), generation, index, key_prefix, id }
    }

    /// Returns the objects of the segment `index` of the same generation, which may not exist.
    pub fn locate_sibling(&self, index: u32) -> Self {
        Self::new(self.owner, &self.series, self.generation, index)
    }

    /// Returns a hash of the series and the generation.
    pub fn get_series_id(&self) -> u64 {
        XxHash3_64::oneshot_with_seed(self.generation, self.series.name.as_bytes())
    }

    pub fn get_key(&self, part: u64) -> String {
        format!("{}.part{part:04}", self.key_prefix)
    }

    /// Returns the object that holds `data`, which is part `part` of a file of `file_length` bytes.
    pub fn encode_part(&self, part: u64, data: &[u8], file_length: u64) -> Bytes {
        let ArchiveOwner { network_id, index } = self.owner;
        let header = (MAGIC, FORMAT_VERSION, network_id, index, &self.file_name, part as u32);
        let mut object = wire::to_bytes(&header);
        object.resize(HEADER_BYTES as usize, 0);
        object.reserve((data.len() / BLOCK_BYTES as usize + 1) * ENCODED_BLOCK_BYTES as usize);
        for (block_index, block) in
            (part * PART_BLOCK_COUNT..).zip(data.chunks(BLOCK_BYTES as usize))
        {
            let start = object.len();
            object.extend_from_slice(block);
            object.resize(start + BLOCK_BYTES as usize, 0);
            object.extend(file_length.to_le_bytes());
            object.extend(self.compute_checksum(block_index, &object[start..]));
        }
        object.into()
    }

    /// Returns the key and the byte range of `blocks`, which must be in one part.
    pub fn locate_blocks(&self, blocks: &Range<u64>) -> (String, Range<u64>) {
        let start = HEADER_BYTES + blocks.start % PART_BLOCK_COUNT * ENCODED_BLOCK_BYTES;
        let length = (blocks.end - blocks.start) * ENCODED_BLOCK_BYTES;
        (self.get_key(blocks.start / PART_BLOCK_COUNT), start..start + length)
    }

    /// Verifies the `bytes` of the range that [`Self::locate_blocks`] returned.
    pub fn decode_blocks(&self, blocks: Range<u64>, bytes: &Bytes) -> ArchiveResult<Vec<Block>> {
        let (key, mut encoded) =
            (self.locate_blocks(&blocks).0, bytes.chunks_exact(ENCODED_BLOCK_BYTES as usize));
        let mut decode_block = |block_index| {
            let (body, checksum) = encoded.next()?.split_last_chunk()?;
            let (data, file_length) = body.split_last_chunk()?;
            let file_length = u64::from_le_bytes(*file_length);
            (*checksum == self.compute_checksum(block_index, body))
                .then(|| Block { data: bytes.slice_ref(data), file_length })
        };
        let create_error =
            |index| create_damage_error(&key, &format!("block {index} is absent or invalid"));
        blocks.map(|index| decode_block(index).ok_or_else(|| create_error(index))).collect()
    }

    /// Verifies every block of `object`, which is part `part`, and returns the file's length.
    pub fn verify_part(&self, part: u64, object: &Bytes) -> ArchiveResult<u64> {
        let (bytes, first) =
            (object.slice(object.len().min(HEADER_BYTES as usize)..), part * PART_BLOCK_COUNT);
        let file_length = self.decode_blocks(first..first + 1, &bytes)?[0].file_length;
        self.decode_blocks(list_blocks(part, file_length), &bytes)?;
        Ok(file_length)
    }

    fn compute_checksum(&self, block_index: u64, body: &[u8]) -> [u8; 8] {
        let seed = XxHash3_64::oneshot_with_seed(self.id, &block_index.to_le_bytes());
        XxHash3_64::oneshot_with_seed(seed, body).to_le_bytes()
    }
}

/// Returns the number of objects of a file of `file_length` bytes.
pub fn count_parts(file_length: u64) -> u64 {
    file_length.div_ceil(PART_BYTES).max(1)
}

/// Returns the block indexes of part `part` of a file of `file_length` bytes.
pub fn list_blocks(part: u64, file_length: u64) -> Range<u64> {
    part * PART_BLOCK_COUNT..file_length.div_ceil(BLOCK_BYTES).min((part + 1) * PART_BLOCK_COUNT)
}
