//! A consistent snapshot of the index.

use std::collections::VecDeque;
use std::sync::Arc;

use prefetch_index::prefetch_index;

use super::filter::{Word, matches_hash};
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
    /// Sets each item of `matches` to whether [`Self::search_memory`] may find its key or a candidate.
    ///
    /// Nearly all keys are absent. So this loads the lines of all first, and tests no run's ranges,
    /// which never exclude a random ID. `blocks` is a buffer.
    pub fn filter_keys<'a>(
        &'a self,
        keys: &[Key],
        ids: &[(u16, u128)],
        blocks: &mut Vec<(usize, &'a [Word])>,
        matches: &mut [bool],
    ) {
        for (index, (key, &(_, id))) in keys.iter().zip(ids).enumerate() {
            self.prefetch_key(key);
            for runs in self.runs.get_uncovered_runs(key, id) {
                for block in runs.iter().map(|filtered| filtered.get_filter_block(key)) {
                    prefetch_index(block, 0);
                    blocks.push((index, block));
                }
            }
        }
        for ((key, &(_, id)), is_match) in keys.iter().zip(ids).zip(&mut *matches) {
            *is_match = self.search_unflushed(key, id).is_some();
        }
        for (index, block) in blocks.drain(..) {
            matches[index] |= matches_hash(block, keys[index].low);
        }
    }

    /// Starts loading the slots of `key` in the memtables that have not been flushed.
    #[inline]
    pub fn prefetch_key(&self, key: &Key) {
        prefetch_line(self.active.get_first_slot(key));
        if let Some(frozen) = self.frozen.back() {
            prefetch_line(frozen.memtable.get_first_slot(key));
        }
    }

    #[inline]
    pub fn search_unflushed(&self, key: &Key, id: u128) -> Option<u64> {
        let value = self.active.get_value(key, self.active_count);
        value.or_else(|| search_memtables(&self.frozen, key, id))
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
        if let Some(value) = self.search_unflushed(key, id) {
            return Some(value);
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

#[inline]
pub(super) fn prefetch_line<T>(value: &T) {
    prefetch_index(std::slice::from_ref(value), 0);
}

#[inline]
fn search_memtables(memtables: &VecDeque<Arc<FrozenMemtable>>, key: &Key, id: u128) -> Option<u64> {
    let mut candidates =
        memtables.iter().filter(|frozen| frozen.ranges.contains_id(key.debtor, id));
    candidates.find_map(|frozen| frozen.memtable.get_value(key, frozen.entry_count))
}
