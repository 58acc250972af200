//! The archive's own list of the generations that hold chunks, which outlives a disk and its catalog.
//!
//! The objects `generations/0`, `generations/1` and so on describe one generation each.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use pelham_storage::ArchiveFailure;
use pelham_types::wire;

use crate::{
    ArchivedFileSystem,
    backend::{ArchiveResult, read_new_object},
};

const FORMAT_VERSION: u32 = 1;

/// Consecutive archived segments of one log.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct LogGeneration {
    pub log_name: String,
    pub generation: u64,
    pub first_segment_index: u32,
    /// The result of [`pelham_storage::Log::export_format`].
    pub log_format: Vec<u8>,
}

impl ArchivedFileSystem {
    fn get_generation_key(&self, number: u32) -> String {
        self.owner.get_key(&format!("generations/{number}"))
    }

    pub(crate) fn has_generation(&self, number: u32) -> ArchiveResult<bool> {
        self.reader.get_backend()?.has_object(&self.get_generation_key(number))
    }

    /// Returns `None` if the object is the result of a partial write.
    pub(crate) fn read_generation(&self, number: u32) -> ArchiveResult<Option<LogGeneration>> {
        let bytes = self.reader.get_backend()?.read_object(&self.get_generation_key(number))?;
        Ok(match borsh::from_slice(&bytes) {
            Ok((FORMAT_VERSION, generation)) => Some(generation),
            _ => None,
        })
    }

    pub(crate) fn append_generation(&self, generation: &LogGeneration) -> ArchiveResult<()> {
        let mut number = 0;
        while self.has_generation(number)? {
            number += 1;
        }
        let (backend, key) = (self.reader.get_backend()?, self.get_generation_key(number));
        let content = Bytes::from(wire::to_bytes(&(FORMAT_VERSION, generation)));
        // An earlier attempt's object may have become visible since.
        if number > 0 && backend.read_object(&self.get_generation_key(number - 1))? == content {
            return backend.create_object(&self.get_generation_key(number - 1), content);
        }
        backend.create_object(&key, content.clone())?;
        match read_new_object(backend, &key)?? == content {
            true => Ok(()),
            false => Err(ArchiveFailure::Unavailable(format!("it did not store all of {key}"))),
        }
    }
}
