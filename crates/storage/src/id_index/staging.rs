//! Insertions in two phases, for a caller that may have to drop them.
//!
//! Staging tests an ID against the index and earlier staged entries, and records it outside the
//! index. Committing inserts the entries without searching the runs again.

use std::collections::HashSet;
use std::hash::{BuildHasherDefault, Hash, Hasher};

use super::IdIndex;
use super::key::{Entry, Key};
use super::memtable::Probe;
use super::prefetcher::prefetch_line;
use crate::Result;

/// A commit loads the memtable slot of the entry that is this many insertions ahead.
const PREFETCH_DISTANCE: usize = 16;

/// New entries that are not in the index. Dropping them has no effect on it.
#[derive(Debug)]
pub struct StagedEntries {
    /// Each entry with its ID, in the order of staging.
    entries: Vec<(Entry, u128)>,
    keys: HashSet<Key, BuildHasherDefault<KeyHasher>>,
}

/// A key is already uniform and secret, so it is its own hash.
#[derive(Default)]
struct KeyHasher(u64);

impl StagedEntries {
    /// Returns an empty set with room for `entry_count` entries.
    pub fn with_capacity(entry_count: usize) -> Self {
        let keys = HashSet::with_capacity_and_hasher(entry_count, BuildHasherDefault::default());
        Self { entries: Vec::with_capacity(entry_count), keys }
    }
}

impl IdIndex {
    /// Adds (`debtor`, `id`) with `value` to `staged` and returns true, unless it is in the index,
    /// in `earlier` or in `staged`.
    pub fn stage_if_absent(
        &mut self,
        staged: &mut StagedEntries,
        earlier: &[&StagedEntries],
        (debtor, id): (u16, u128),
        value: u64,
    ) -> Result<bool> {
        let key = self.compute_key(debtor, id);
        let is_new = matches!(self.view.active.find_key(&key), Probe::Vacant { .. })
            && !earlier.iter().any(|earlier| earlier.keys.contains(&key))
            && self.probe_older_entries(&key, id)?.is_none()
            && staged.keys.insert(key);
        if is_new {
            staged.entries.push((Entry { key, value }, id));
        }
        Ok(is_new)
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

impl Hash for Key {
    fn hash<State: Hasher>(&self, state: &mut State) {
        state.write_u64(self.low);
    }
}

impl Hasher for KeyHasher {
    fn write(&mut self, _: &[u8]) {
        unreachable!("a key is hashed with write_u64");
    }

    fn write_u64(&mut self, word: u64) {
        self.0 = word;
    }

    fn finish(&self) -> u64 {
        self.0
    }
}
