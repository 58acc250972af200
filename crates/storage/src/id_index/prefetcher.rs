//! Computes the keys of announced IDs in batches, and loads their cache lines in parallel.
//!
//! An insertion reads one memtable slot and one filter block of each candidate run. Each read is
//! a cache miss, and in sequence they would dominate its cost.

use prefetch_index::prefetch_index;

use super::key::{Key, Permutation};
use super::ranges::IdRanges;
use super::view::View;

const BATCH_IDS: usize = 32;
const MAX_ANNOUNCED_IDS: usize = 1 << 16;

#[derive(Debug, Default)]
pub(super) struct Prefetcher {
    debtor: u16,
    ids: Vec<u128>,
    /// The index in `ids` of the next expected insertion.
    next_index: usize,
    /// The keys of the batch that includes `next_index - 1`.
    keys: [Key; BATCH_IDS],
}

impl Prefetcher {
    /// Replaces the announced IDs.
    pub fn announce_ids(&mut self, debtor: u16, ids: impl IntoIterator<Item = u128>) {
        self.debtor = debtor;
        self.ids.clear();
        self.ids.extend(ids.into_iter().take(MAX_ANNOUNCED_IDS));
        self.next_index = 0;
    }

    /// Returns the key of (`debtor`, `id`) if that is the next announced ID.
    pub fn take_key(
        &mut self,
        debtor: u16,
        id: u128,
        permutation: &Permutation,
        view: &View,
        older_ranges: &IdRanges,
    ) -> Option<Key> {
        if debtor != self.debtor || self.ids.get(self.next_index) != Some(&id) {
            return None;
        }
        let batch_index = self.next_index % BATCH_IDS;
        if batch_index == 0 {
            self.prefetch_batch(permutation, view, older_ranges);
        }
        self.next_index += 1;
        Some(self.keys[batch_index])
    }

    fn prefetch_batch(&mut self, permutation: &Permutation, view: &View, older_ranges: &IdRanges) {
        let ids = &self.ids[self.next_index..self.ids.len().min(self.next_index + BATCH_IDS)];
        let mut padded_ids = [0; BATCH_IDS];
        padded_ids[..ids.len()].copy_from_slice(ids);
        self.keys = permutation.compute_keys(self.debtor, &padded_ids);
        for (key, &id) in self.keys.iter().zip(ids) {
            prefetch_line(view.active.get_first_slot(key));
            if older_ranges.contains_id(self.debtor, id) {
                view.frozen
                    .iter()
                    .for_each(|frozen| prefetch_line(frozen.memtable.get_first_slot(key)));
                view.runs
                    .get_candidates(key, id)
                    .filter_map(|run| run.get_filter_block(key))
                    .for_each(prefetch_line);
            }
        }
    }
}

pub(super) fn prefetch_line<T>(value: &T) {
    prefetch_index(std::slice::from_ref(value), 0);
}
