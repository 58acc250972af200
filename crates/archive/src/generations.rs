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
    object::PROBE_CONTENT,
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

    /// Creates the probe in an archive that lists generations of this validator's earlier disks, and
    /// none of the catalog. That is no empty mount point, so the segments that it lacks are lost: they
    /// moved before it was mounted. Returns whether the probe was created.
    pub(crate) fn adopt_earlier_archive(&self) -> ArchiveResult<bool> {
        let (backend, probe_key) = (self.reader.get_backend()?, self.reader.get_probe_key());
        if backend.has_object(&probe_key)? {
            return Ok(false);
        }
        let (catalog, mut count) = (self.get_catalog(), 0);
        while self.has_generation(count)? {
            if self
                .read_generation(count)?
                .is_some_and(|log| catalog.has_generation(log.generation))
            {
                return Ok(false);
            }
            count += 1;
        }
        // An unmount ends the list too.
        if count == 0 || !self.has_generation(count - 1)? {
            return Ok(false);
        }
        backend.create_object(&probe_key, PROBE_CONTENT)?;
        tracing::warn!(
            "the archive has only the segments of this validator's earlier disks; if it was mounted \
             late, delete the files below its mount point once no segment or payload is lost"
        );
        Ok(true)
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
