//! A deterministic archive in memory, with fault injection.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use parking_lot::Mutex;
use pelham_storage::ArchiveFailure;

use crate::{
    ArchiveBackend,
    backend::{ArchiveResult, ObjectRange, create_damage_error},
};

/// How a [`MemoryBackend`] misbehaves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ArchiveFault {
    /// Every request fails.
    Outage,
    /// A write stores half of its object, and reports success.
    PartialWrite,
    /// A write stores its object, and reports a failure.
    LostResponse,
    /// A new object is visible only after it is removed from [`MemoryBackend::hidden_keys`].
    DelayedVisibility,
}

/// An [`ArchiveBackend`] in memory.
#[derive(Default)]
pub struct MemoryBackend {
    /// The objects, by key.
    pub objects: Mutex<BTreeMap<String, Bytes>>,
    /// The objects that exist, but whose reads fail.
    pub unreadable_keys: Mutex<Vec<String>>,
    /// The objects that exist, but that requests do not find.
    pub hidden_keys: Mutex<Vec<String>>,
    /// The number of bytes that each call of `read_ranges` has returned.
    pub read_lengths: Mutex<Vec<usize>>,
    /// The current fault.
    pub fault: Mutex<Option<ArchiveFault>>,
}

impl std::fmt::Debug for MemoryBackend {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "MemoryBackend({} objects)", self.objects.lock().len())
    }
}

impl MemoryBackend {
    fn find_object(&self, key: &str) -> Option<Bytes> {
        let is_hidden = self.hidden_keys.lock().iter().any(|hidden| hidden == key);
        self.objects.lock().get(key).filter(|_| !is_hidden).cloned()
    }

    fn fail_during(&self, fault: ArchiveFault) -> ArchiveResult<()> {
        match *self.fault.lock() == Some(fault) {
            true => Err(ArchiveFailure::Unavailable(format!("{fault:?} is injected"))),
            false => Ok(()),
        }
    }
}

impl ArchiveBackend for MemoryBackend {
    fn create_object(&self, key: &str, mut content: Bytes) -> ArchiveResult<()> {
        self.fail_during(ArchiveFault::Outage)?;
        if *self.fault.lock() == Some(ArchiveFault::PartialWrite) {
            content.truncate(content.len() / 2);
        }
        if *self.fault.lock() == Some(ArchiveFault::DelayedVisibility) && !self.has_object(key)? {
            self.hidden_keys.lock().push(key.into());
        }
        self.objects.lock().entry(key.into()).or_insert(content);
        self.fail_during(ArchiveFault::LostResponse)
    }

    fn has_object(&self, key: &str) -> ArchiveResult<bool> {
        self.fail_during(ArchiveFault::Outage)?;
        Ok(self.find_object(key).is_some())
    }

    fn list_names(&self, directory: &str) -> ArchiveResult<Vec<String>> {
        self.fail_during(ArchiveFault::Outage)?;
        let (hidden_keys, prefix) = (self.hidden_keys.lock().clone(), format!("{directory}/"));
        let objects = self.objects.lock();
        let keys = objects.keys().filter(|key| !hidden_keys.contains(key));
        let names = keys.filter_map(|key| key.strip_prefix(&prefix)?.split('/').next());
        Ok(BTreeSet::from_iter(names).into_iter().rev().map(String::from).collect())
    }

    fn read_object(&self, key: &str) -> ArchiveResult<Bytes> {
        self.fail_during(ArchiveFault::Outage)?;
        if self.unreadable_keys.lock().iter().any(|unreadable| unreadable == key) {
            return Err(ArchiveFailure::Unavailable(format!("access to {key} is denied")));
        }
        self.find_object(key).ok_or_else(|| create_damage_error(key, "it does not exist"))
    }

    fn probe_range(&self, range: &ObjectRange) -> ArchiveResult<Bytes> {
        Ok(self.read_ranges(range, &[])?.remove(0))
    }

    fn read_ranges(
        &self,
        needed: &ObjectRange,
        optional: &[ObjectRange],
    ) -> ArchiveResult<Vec<Bytes>> {
        let read_range = |(key, range): &ObjectRange| -> ArchiveResult<Bytes> {
            let object = self.read_object(key)?;
            let [start, end] = [range.start, range.end].map(|x| object.len().min(x as usize));
            Ok(object.slice(start..end))
        };
        let mut results = vec![read_range(needed)?];
        results.extend(optional.iter().map(|range| read_range(range).unwrap_or_default()));
        self.read_lengths.lock().push(results.iter().map(Bytes::len).sum());
        Ok(results)
    }
}
