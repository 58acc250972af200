//! An array on disk whose elements have a fixed length and their own checksums.

use std::{io::ErrorKind, marker::PhantomData, ops::RangeInclusive, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_storage::{File, FileSystem, IoContext, Result, SegmentedFile, StorageError};
use pelham_types::wire;
use twox_hash::XxHash3_64;

const CHECKSUM_BYTES: usize = size_of::<u64>();

/// A value whose Borsh encoding has a fixed length.
pub trait SlotValue: BorshSerialize + BorshDeserialize {
    /// The length of the encoding.
    const ENCODED_BYTES: usize;
}

/// A sparse array. A slot is a value and its XXH3-64 checksum, seeded with the slot's index.
///
/// A slot without a value is *blank* if all of it is zeros or beyond the file's end, and *empty* if
/// it is zeros with their checksum. Damage can produce only the first.
#[derive(Debug)]
pub struct SlotFile<Value> {
    name: &'static str,
    pub file: SegmentedFile,
    value_type: PhantomData<Value>,
}

impl<Value: SlotValue> SlotFile<Value> {
    pub const SLOT_BYTES: u64 = (Value::ENCODED_BYTES + CHECKSUM_BYTES) as u64;

    pub fn open(file_system: Arc<dyn FileSystem>, name: &'static str) -> Result<Self> {
        Ok(Self::new(name, SegmentedFile::open(file_system, name)?))
    }

    pub fn new(name: &'static str, file: SegmentedFile) -> Self {
        Self { name, file, value_type: PhantomData }
    }

    /// Returns `None` for a slot that is blank, empty, torn or damaged.
    pub fn read_slot(&self, index: u64) -> Result<Option<Value>> {
        match self.read_intact_slot(index) {
            Err(StorageError::Damaged { .. }) => Ok(None),
            result => result,
        }
    }

    /// Returns `None` for a slot that is blank or empty, and an error if it is torn or damaged.
    pub fn read_intact_slot(&self, index: u64) -> Result<Option<Value>> {
        let slot = self.read_slot_bytes(index)?.filter(|slot| *slot != Self::encode_empty(index));
        let Some(slot) = slot else { return Ok(None) };
        let (value, checksum) = slot.split_at(Value::ENCODED_BYTES);
        let is_valid = checksum == XxHash3_64::oneshot_with_seed(index, value).to_le_bytes();
        let value = is_valid.then(|| borsh::from_slice(value).ok()).flatten();
        value
            .map(Some)
            .ok_or_else(|| StorageError::damaged(self.name, format!("slot {index} is invalid")))
    }

    /// Returns whether the slot `index` was never written, or has been erased.
    pub fn is_blank(&self, index: u64) -> Result<bool> {
        Ok(self.read_slot_bytes(index)?.is_none())
    }

    /// Returns `None` for a blank slot.
    fn read_slot_bytes(&self, index: u64) -> Result<Option<Vec<u8>>> {
        let mut slot = vec![0; Self::SLOT_BYTES as usize];
        let offset = index.saturating_mul(Self::SLOT_BYTES);
        match self.file.read_exact_at(&mut slot, offset) {
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => {
                if self.file.get_length().for_file(self.name)? / Self::SLOT_BYTES <= index {
                    return Ok(None);
                }
                // The file has grown since, or a segment before the last one is truncated.
                self.file.read_exact_at(&mut slot, offset).for_file(self.name)?;
            }
            result => result.for_file(self.name)?,
        }
        Ok(slot.iter().any(|byte| *byte != 0).then_some(slot))
    }

    fn encode_slot(index: u64, mut bytes: Vec<u8>) -> Vec<u8> {
        assert_eq!(bytes.len(), Value::ENCODED_BYTES, "a slot value has a fixed length");
        bytes.extend(XxHash3_64::oneshot_with_seed(index, &bytes).to_le_bytes());
        bytes
    }

    fn encode_empty(index: u64) -> Vec<u8> {
        Self::encode_slot(index, vec![0; Value::ENCODED_BYTES])
    }

    /// Returns the indexes of the segments that hold the slot `index`.
    pub fn find_segments(&self, index: u64) -> RangeInclusive<u32> {
        self.file.find_segments(index * Self::SLOT_BYTES..(index + 1) * Self::SLOT_BYTES)
    }

    /// Returns the number of slots up to the last one that was written, even partly.
    pub fn read_slot_count(&self) -> Result<u64> {
        Ok(self.file.get_length().for_file(self.name)?.div_ceil(Self::SLOT_BYTES))
    }

    pub fn write_slot(&self, index: u64, value: &Value) -> Result<()> {
        self.write_slot_bytes(index, &Self::encode_slot(index, wire::to_bytes(value)))
    }

    /// Makes the slot `index` writable if the disk cannot read it. Returns whether that has made
    /// the slots of its page blank.
    pub fn clear_unreadable_slot(&self, index: u64) -> Result<bool> {
        match self.read_slot_bytes(index) {
            Err(error) if error.get_unreadable_file().is_some() => {
                let offsets = index * Self::SLOT_BYTES..(index + 1) * Self::SLOT_BYTES;
                self.file.clear_unreadable_pages(offsets)
            }
            _ => Ok(false),
        }
    }

    pub fn write_empty_slot(&self, index: u64) -> Result<()> {
        self.write_slot_bytes(index, &Self::encode_empty(index))
    }

    fn write_slot_bytes(&self, index: u64, slot: &[u8]) -> Result<()> {
        self.file.write_all_at(slot, index * Self::SLOT_BYTES).for_file(self.name)
    }

    /// Returns whether the segment of the slot `index` ends before that slot does.
    pub fn is_truncated_at(&self, index: u64) -> bool {
        let result = self
            .file
            .read_exact_at(&mut vec![0; Self::SLOT_BYTES as usize], index * Self::SLOT_BYTES);
        result.is_err_and(|error| error.kind() == ErrorKind::UnexpectedEof)
    }

    /// Calls [`SegmentedFile::prepare_append`] for `slot_count` slots.
    pub fn prepare_append(&self, slot_count: u64) -> Result<bool> {
        self.file.prepare_append(slot_count * Self::SLOT_BYTES)
    }

    pub fn sync_data(&self) -> Result<()> {
        self.file.sync_data().for_file(self.name)
    }
}
