//! A consistent snapshot of the index.

use std::collections::VecDeque;
use std::sync::Arc;

use prefetch_index::prefetch_index;

use super::key::Key;
use super::memtable::Memtable;
use super::ranges::IdRanges;
use super::run_set::{FilteredRun, RunSet};

/// A memtable that takes no more entries.
#[derive(Debug)]
pub(super) struct FrozenMemtable {
    pub memtable: Arc<Memtable>,
    pub entry_count: usize,
    pub ranges: IdRanges,
}

impl FrozenMemtable {
    /// Returns the value of the entry that was inserted last.
    pub fn get_last_value(&self) -> u64 {
        self.memtable.get_entry(self.entry_count - 1).value
    }
}

/// Each entry is in exactly one of the active memtable, the frozen memtables and the runs.
#[derive(Clone, Debug)]
pub(super) struct View {
    pub active: Arc<Memtable>,
    /// Later entries of `active` are not part of this view.
    pub active_count: usize,
    /// Oldest first.
    pub frozen: VecDeque<Arc<FrozenMemtable>>,
    pub runs: Arc<RunSet>,
    /// Flushed memtables, oldest first, that save reading their entries from `runs`.
    pub retained: VecDeque<Arc<FrozenMemtable>>,
}

impl View {
    /// Starts loading the cache lines that [`Self::search_memory`] reads, so that misses overlap.
    pub fn prefetch_key(&self, key: &Key, id: u128) {
        prefetch_line(self.active.get_first_slot(key));
        let runs = self.runs.get_candidates(key, id);
        runs.filter_map(|run| run.get_filter_block(key).first()).for_each(prefetch_line);
    }

    /// Returns the value of `key` if a memtable has it. Otherwise calls `add_candidate` with each
    /// run that its filter does not exclude, and that has entries of `first_flush` or a later flush.
    pub fn search_memory<'a>(
        &'a self,
        key: &Key,
        id: u128,
        first_flush: u64,
        add_candidate: impl FnMut(&'a FilteredRun),
    ) -> Option<u64> {
        let value = self.active.get_value(key, self.active_count);
        if let Some(value) = value.or_else(|| search_memtables(&self.frozen, key, id)) {
            return Some(value);
        }
        if first_flush > self.runs.flushed_count {
            return None;
        }
        let mut runs = (self.runs.get_candidates(key, id))
            .filter(|filtered| filtered.run.last_flush >= first_flush && filtered.matches_key(key))
            .peekable();
        // Most new IDs end here, so the retained memtables cost them nothing.
        runs.peek()?;
        self.retained.iter().for_each(|frozen| prefetch_line(frozen.memtable.get_first_slot(key)));
        // Their slots are prefetched, so a test of their ranges would save no cache miss.
        let value = self.retained.iter().find_map(|it| it.memtable.get_value(key, it.entry_count));
        if value.is_none() {
            runs.for_each(add_candidate);
        }
        value
    }
}

pub(super) fn prefetch_line<T>(value: &T) {
    prefetch_index(std::slice::from_ref(value), 0);
}

fn search_memtables(memtables: &VecDeque<Arc<FrozenMemtable>>, key: &Key, id: u128) -> Option<u64> {
    let mut candidates =
        memtables.iter().filter(|frozen| frozen.ranges.contains_id(key.debtor, id));
    candidates.find_map(|frozen| frozen.memtable.get_value(key, frozen.entry_count))
}
