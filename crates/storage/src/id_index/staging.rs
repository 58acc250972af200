//! Insertions in two phases, for a caller that may have to drop them.
//!
//! Staging tests an ID against the index and earlier staged entries, and records it outside the
//! index. Committing inserts the entries without searching the runs again.

use hashbrown::HashTable;

use super::key::{Entry, Key};
use super::memtable::Probe;
use super::view::prefetch_line;
use super::{IdIndex, IdLookup};
use crate::Result;

/// A commit loads the memtable slot of the entry that is this many insertions ahead.
const PREFETCH_DISTANCE: usize = 16;

/// New entries that are not in the index. Dropping them has no effect on it.
#[derive(Debug)]
pub struct StagedEntries {
    /// Each entry with its ID, in the order of staging.
    entries: Vec<(Entry, u128)>,
    /// The index in `entries` of each key. Four bytes a slot keep the table in the L2 cache. A key
    /// is already uniform and secret, so it is its own hash.
    indexes: HashTable<u32>,
}

impl StagedEntries {
    /// Returns an empty set with room for `entry_count` entries.
    pub fn with_capacity(entry_count: usize) -> Self {
        Self {
            entries: Vec::with_capacity(entry_count),
            indexes: HashTable::with_capacity(entry_count),
        }
    }

    fn reserve_entries(&mut self, added_count: usize) {
        self.indexes.reserve(added_count, |index| self.entries[*index as usize].0.key.low);
        self.entries.reserve_exact(added_count);
    }

    #[inline]
    fn contains_key(&self, key: &Key) -> bool {
        self.indexes.find(key.low, |index| self.entries[*index as usize].0.key == *key).is_some()
    }

    #[inline]
    fn push_entry(&mut self, entry: Entry, id: u128) {
        let index = u32::try_from(self.entries.len()).expect("fewer than 2^32 entries are staged");
        let get_hash = |index: &u32| self.entries[*index as usize].0.key.low;
        self.indexes.insert_unique(entry.key.low, index, get_hash);
        self.entries.push((entry, id));
    }
}

impl IdIndex {
    /// Adds the ID of `lookup` with `value` to `staged` and returns true, unless it is in the index,
    /// in `earlier` or in `staged`.
    ///
    /// `lookup` must come from a reader of this index, and may have any age: the entries that were
    /// inserted after it are searched here.
    #[inline]
    pub fn stage_if_absent(
        &mut self,
        staged: &mut StagedEntries,
        earlier: &[&StagedEntries],
        lookup: &IdLookup,
        value: u64,
    ) -> Result<bool> {
        let is_new = self.is_absent(staged, earlier, lookup)?;
        if is_new {
            staged.push_entry(Entry { key: lookup.key, value }, lookup.id);
        }
        Ok(is_new)
    }

    /// Adds `ids` to `staged`, with the values from `first_value` on. The caller knows that they are new.
    pub fn stage_new_ids(&self, staged: &mut StagedEntries, ids: &[(u16, u128)], first_value: u64) {
        let keys = self.reader.get_permutation().compute_keys(ids.iter().copied());
        staged.reserve_entries(ids.len());
        for ((key, &(_, id)), value) in keys.into_iter().zip(ids).zip(first_value..) {
            staged.push_entry(Entry { key, value }, id);
        }
    }

    /// Returns what [`Self::stage_if_absent`] would, and adds nothing.
    #[inline]
    pub fn is_absent(
        &mut self,
        staged: &StagedEntries,
        earlier: &[&StagedEntries],
        lookup: &IdLookup,
    ) -> Result<bool> {
        let IdLookup { key, id, first_unsearched_flush, .. } = *lookup;
        Ok(lookup.get_value().is_none()
            && !staged.contains_key(&key)
            && !earlier.iter().any(|earlier| earlier.contains_key(&key))
            && self.probe_entries(&key, id, first_unsearched_flush)?.is_none())
    }

    /// Hints that `lookup` is staged soon, so that cache misses overlap.
    #[inline]
    pub fn prefetch_lookup(&self, lookup: &IdLookup) {
        self.view.prefetch_key(&lookup.key);
    }

    /// Inserts `staged`. Since it was staged, the index must have received only the sets that
    /// [`IdIndex::stage_if_absent`] was given as `earlier`.
    pub fn commit_staged(&mut self, staged: StagedEntries) -> Result<()> {
        self.scheduler.check_health()?;
        for (index, (entry, id)) in staged.entries.iter().enumerate() {
            if let Some((later, _)) = staged.entries.get(index + PREFETCH_DISTANCE) {
                prefetch_line(self.view.active.get_first_slot(&later.key));
            }
            let Probe::Vacant { slot_index } = self.view.active.find_key(&entry.key) else {
                panic!("ID {id} of debtor {} was inserted after it was staged", entry.key.debtor);
            };
            self.insert_entry(entry, *id, slot_index)?;
        }
        Ok(())
    }
}
