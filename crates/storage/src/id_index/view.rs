//! A consistent snapshot of the index, and the readers that search the published one.

use std::collections::VecDeque;
use std::sync::Arc;

use arc_swap::ArcSwap;

use super::filter::KeyBits;
use super::key::{Key, Permutation};
use super::memtable::Memtable;
use super::prefetcher::prefetch_line;
use super::ranges::IdRanges;
use super::run_set::RunSet;
use crate::Result;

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
    pub fn get_value(&self, key: &Key, id: u128) -> Result<Option<u64>> {
        match self.active.get_value(key, self.active_count) {
            None => self.get_older_value(key, id),
            found => Ok(found),
        }
    }

    /// Searches everything but the active memtable.
    pub fn get_older_value(&self, key: &Key, id: u128) -> Result<Option<u64>> {
        if let Some(value) = search_memtables(&self.frozen, key, id) {
            return Ok(Some(value));
        }
        let bits = KeyBits::from_hash(key.low);
        let mut matching_runs = (self.runs.get_candidates(key, id))
            .filter(|run| run.get_filter_block(key).is_none_or(|block| bits.is_subset_of(block)));
        // A new ID ends here, so the retained memtables cost it nothing.
        let Some(first_run) = matching_runs.next() else { return Ok(None) };
        self.retained.iter().for_each(|frozen| prefetch_line(frozen.memtable.get_first_slot(key)));
        if let Some(value) = search_memtables(&self.retained, key, id) {
            return Ok(Some(value));
        }
        let mut runs = std::iter::once(first_run).chain(matching_runs);
        runs.find_map(|run| run.read_value(key).transpose()).transpose()
    }
}

fn search_memtables(memtables: &VecDeque<Arc<FrozenMemtable>>, key: &Key, id: u128) -> Option<u64> {
    let mut candidates =
        memtables.iter().filter(|frozen| frozen.ranges.contains_id(key.debtor, id));
    candidates.find_map(|frozen| frozen.memtable.get_value(key, frozen.entry_count))
}

/// A cloneable handle that reads published entries from any thread. It takes no lock.
#[derive(Clone, Debug)]
pub struct IdIndexReader {
    pub(super) permutation: Arc<Permutation>,
    pub(super) view: Arc<ArcSwap<View>>,
}

impl IdIndexReader {
    /// Returns the value of (`debtor`, `id`) as of the writer's last `publish`.
    pub fn get(&self, debtor: u16, id: u128) -> Result<Option<u64>> {
        self.view.load().get_value(&self.permutation.compute_key(debtor, id), id)
    }
}
