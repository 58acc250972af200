//! A consistent snapshot of the index, and the readers that search the published one.

use std::collections::VecDeque;
use std::sync::Arc;

use arc_swap::ArcSwap;

use super::filter::KeyBits;
use super::key::{Key, Permutation};
use super::memtable::Memtable;
use super::ranges::IdRanges;
use super::run_set::RunSet;
use crate::Result;

/// A memtable that takes no more entries and awaits its flush.
#[derive(Debug)]
pub(super) struct FrozenMemtable {
    pub memtable: Arc<Memtable>,
    pub entry_count: usize,
    pub ranges: IdRanges,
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
        let mut frozen =
            self.frozen.iter().filter(|frozen| frozen.ranges.contains_id(key.debtor, id));
        if let Some(value) =
            frozen.find_map(|frozen| frozen.memtable.get_value(key, frozen.entry_count))
        {
            return Ok(Some(value));
        }
        let bits = KeyBits::from_hash(key.low);
        for run in self.runs.get_candidates(key, id) {
            if run.get_filter_block(key).is_none_or(|block| bits.is_subset_of(block))
                && let Some(value) = run.read_value(key)?
            {
                return Ok(Some(value));
            }
        }
        Ok(None)
    }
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
