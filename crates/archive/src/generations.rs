//! The archive's own list of the generations that hold chunks, which outlives a disk and its catalog.
//!
//! The objects `generations/0`, `generations/1` and so on describe one generation each. Any of them
//! may be absent, and a generation has one for each version of its log's format. Without one, an import
//! finds the generation by its directory, and verifies each chunk against its root instead of the log's checksums.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use pelham_execution::CHUNK_LOG_NAMES;
use pelham_storage::{ArchiveFailure, Log, StorageError};
use pelham_types::wire;

use crate::{
    ArchivedFileSystem,
    backend::{ArchiveResult, read_new_object},
};

const FORMAT_VERSION: u32 = 1;

/// Consecutive archived segments of one log.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct LogGeneration {
    pub log_name: String,
    pub generation: u64,
    pub first_segment_index: u32,
    /// The result of [`pelham_storage::Log::export_format`], or empty if no object has that.
    pub log_format: Vec<u8>,
}

impl ArchivedFileSystem {
    fn get_generation_key(&self, number: u32) -> String {
        self.owner.get_key(&format!("generations/{number}"))
    }

    fn has_generation(&self, number: u32) -> ArchiveResult<bool> {
        self.reader.get_backend()?.has_object(&self.get_generation_key(number))
    }

    /// Returns `None` if the object is lost, unreadable or the result of a partial write.
    fn read_generation(&self, number: u32) -> ArchiveResult<Option<LogGeneration>> {
        match self.reader.get_backend()?.read_object(&self.get_generation_key(number)) {
            Ok(bytes) => Ok(match borsh::from_slice(&bytes) {
                Ok((FORMAT_VERSION, generation)) => Some(generation),
                _ => None,
            }),
            Err(failure) => self.reader.check_failure(&failure).map(|()| None),
        }
    }

    /// Returns the distinct contents of the readable objects, by ascending number.
    /// `handle_timeout` either returns an error, or lets the list omit the object that has timed out.
    pub(crate) fn list_generations(
        &self,
        mut handle_timeout: impl FnMut(ArchiveFailure) -> ArchiveResult<()>,
    ) -> ArchiveResult<Vec<LogGeneration>> {
        let names = self.reader.get_backend()?.list_names(&self.owner.get_key("generations"))?;
        let mut generations = Vec::new();
        for number in BTreeSet::from_iter(names.iter().filter_map(|name| name.parse().ok())) {
            let generation = match self.read_generation(number) {
                Err(failure @ ArchiveFailure::TimedOut(_)) => {
                    handle_timeout(failure).map(|()| None)
                }
                result => result,
            }?;
            generations.extend(generation.filter(|generation| !generations.contains(generation)));
        }
        Ok(generations)
    }

    /// Returns the generations that have a directory, and are not among `described`.
    pub(crate) fn list_undescribed_generations(
        &self,
        described: &[LogGeneration],
    ) -> ArchiveResult<Vec<LogGeneration>> {
        let mut generations = BTreeSet::new();
        for log_name in CHUNK_LOG_NAMES {
            let names = self.reader.get_backend()?.list_names(&self.owner.get_key(log_name))?;
            for generation in names.iter().filter_map(|name| u64::from_str_radix(name, 16).ok()) {
                if !described.iter().any(|x| x.log_name == log_name && x.generation == generation) {
                    let (log_name, log_format) = (log_name.into(), Vec::new());
                    generations.insert(LogGeneration {
                        log_name,
                        generation,
                        first_segment_index: 0,
                        log_format,
                    });
                }
            }
        }
        Ok(generations.into_iter().collect())
    }

    /// Appends each generation of the catalog that no readable object describes with its log's
    /// current format.
    pub(crate) fn append_missing_generations(&self) -> Result<(), StorageError> {
        let mut entries = self.get_catalog().entries.clone();
        entries.retain(|entry| CHUNK_LOG_NAMES.contains(&&*entry.series.name));
        let listed = if entries.is_empty() { Vec::new() } else { self.list_generations(Err)? };
        for entry in entries {
            let log_format = Log::export_format(&*self.local, &entry.series.name)?;
            for (first_segment_index, generation) in entry.generations {
                let (log_name, log_format) = (entry.series.name.clone(), log_format.clone());
                let log = LogGeneration { log_name, generation, first_segment_index, log_format };
                if !listed.contains(&log) {
                    self.append_generation(&log)?;
                    tracing::warn!(
                        "the archive's description of generation {generation:016x} of {} was \
                         missing, unreadable or outdated, and has been written again",
                        log.log_name
                    );
                }
            }
        }
        Ok(())
    }

    pub(crate) fn append_generation(&self, generation: &LogGeneration) -> ArchiveResult<()> {
        let mut number = 0;
        while self.has_generation(number)? {
            number += 1;
        }
        let (backend, key) = (self.reader.get_backend()?, self.get_generation_key(number));
        let content = Bytes::from(wire::to_bytes(&(FORMAT_VERSION, generation)));
        // An earlier attempt's object may have become visible since.
        if number > 0 && self.read_generation(number - 1)?.as_ref() == Some(generation) {
            return backend.create_object(&self.get_generation_key(number - 1), content);
        }
        backend.create_object(&key, content.clone())?;
        match read_new_object(backend, &key)?? == content {
            true => Ok(()),
            false => Err(ArchiveFailure::Unavailable(format!("it did not store all of {key}"))),
        }
    }
}
