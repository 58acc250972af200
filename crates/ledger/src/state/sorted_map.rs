//! An ordered map whose clones share all unchanged chunks.

use super::Shared;

/// A longer chunk is split. Two neighbors that fit in half of this are merged, so no order of
/// removals leaves mostly empty chunks.
const MAX_CHUNK_ITEMS: usize = 128;

#[derive(Clone, Debug)]
pub(crate) struct SortedMap<K, V> {
    /// None is empty.
    chunks: Vec<Shared<Vec<(K, V)>>>,
    /// The first key of each chunk, so that a search reads only one chunk.
    first_keys: Vec<K>,
}

impl<K, V> Default for SortedMap<K, V> {
    fn default() -> Self {
        Self { chunks: Vec::new(), first_keys: Vec::new() }
    }
}

impl<K: Ord + Copy, V: Copy> SortedMap<K, V> {
    pub fn get_value(&self, key: &K) -> Option<&V> {
        self.find_last_up_to(key).filter(|item| item.0 == *key).map(|item| &item.1)
    }

    /// Returns the last item whose key is at most `key`.
    pub fn find_last_up_to(&self, key: &K) -> Option<&(K, V)> {
        self.find_last(|candidate| candidate <= key)
    }

    /// Returns the last item whose key is below `key`.
    pub fn find_last_before(&self, key: &K) -> Option<&(K, V)> {
        self.find_last(|candidate| candidate < key)
    }

    fn find_last(&self, is_low: impl Fn(&K) -> bool) -> Option<&(K, V)> {
        let chunk = self.chunks[..self.first_keys.partition_point(&is_low)].last()?;
        chunk[..chunk.partition_point(|item| is_low(&item.0))].last()
    }

    pub fn get_first(&self) -> Option<&(K, V)> {
        self.chunks.first()?.first()
    }

    pub fn get_last(&self) -> Option<&(K, V)> {
        self.chunks.last()?.last()
    }

    /// Iterates over the items whose key is at least `key`, in ascending order.
    pub fn iter_from(&self, key: K) -> impl Iterator<Item = &(K, V)> {
        let mut chunks = self.chunks[self.find_chunk(&key)..].iter();
        let first = chunks.next().map(|chunk| &chunk[chunk.partition_point(|x| x.0 < key)..]);
        first.unwrap_or_default().iter().chain(chunks.flat_map(|chunk| chunk.iter()))
    }

    pub fn insert_value(&mut self, key: K, value: V) {
        self.update_value(key, |_| Some(value));
    }

    pub fn remove_value(&mut self, key: K) {
        // A miss must not copy a shared chunk.
        if self.get_value(&key).is_some() {
            self.update_value(key, |_| None);
        }
    }

    /// Replaces the value of `key`. `None` stands for an absent one.
    pub fn update_value(&mut self, key: K, update: impl FnOnce(Option<V>) -> Option<V>) {
        if self.chunks.is_empty() {
            if let Some(value) = update(None) {
                self.insert_chunk(0, vec![(key, value)]);
            }
            return;
        }
        let chunk_index = self.find_chunk(&key);
        let chunk = Shared::make_mut(&mut self.chunks[chunk_index]);
        let index = chunk.binary_search_by(|item| item.0.cmp(&key));
        match (index, update(index.ok().map(|index| chunk[index].1))) {
            (Ok(index), Some(value)) => chunk[index].1 = value,
            (Err(index), Some(value)) => {
                chunk.insert(index, (key, value));
                self.first_keys[chunk_index] = chunk[0].0;
                if chunk.len() > MAX_CHUNK_ITEMS {
                    let upper_half = chunk.split_off(MAX_CHUNK_ITEMS / 2);
                    self.insert_chunk(chunk_index + 1, upper_half);
                }
            }
            (Ok(index), None) => {
                chunk.remove(index);
                self.merge_chunk(chunk_index);
            }
            (Err(_), None) => {}
        }
    }

    /// Returns the index of the chunk in which `key` belongs.
    fn find_chunk(&self, key: &K) -> usize {
        self.first_keys.partition_point(|first_key| first_key <= key).saturating_sub(1)
    }

    fn insert_chunk(&mut self, index: usize, chunk: Vec<(K, V)>) {
        self.first_keys.insert(index, chunk[0].0);
        self.chunks.insert(index, Shared::new(chunk));
    }

    fn remove_chunk(&mut self, index: usize) -> Shared<Vec<(K, V)>> {
        self.first_keys.remove(index);
        self.chunks.remove(index)
    }

    /// Restores the invariants after a removal from the chunk at `index`.
    fn merge_chunk(&mut self, index: usize) {
        let Some(&(first_key, _)) = self.chunks[index].first() else {
            return drop(self.remove_chunk(index));
        };
        self.first_keys[index] = first_key;
        let is_small_pair = |first: &usize| {
            (self.chunks.get(*first..first + 2))
                .is_some_and(|pair| pair[0].len() + pair[1].len() <= MAX_CHUNK_ITEMS / 2)
        };
        if let Some(first) = [index.saturating_sub(1), index].into_iter().find(is_small_pair) {
            let second = self.remove_chunk(first + 1);
            Shared::make_mut(&mut self.chunks[first]).extend_from_slice(&second);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn map_equals_a_btree_map_and_leaves_its_clones_unchanged() {
        let rng = &mut rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut map, mut expected) = (SortedMap::default(), BTreeMap::new());
        for insert_probability in [0.9, 0.02, 0.6, 0.0] {
            let (clone, expected_clone) = (map.clone(), expected.clone());
            for value in 0..20_000 {
                let (key, probe): (u16, u16) =
                    (rng.random_range(0..3000), rng.random_range(0..3000));
                match rng.random_bool(insert_probability) {
                    true => _ = (map.insert_value(key, value), expected.insert(key, value)),
                    false => _ = (map.remove_value(key), expected.remove(&key)),
                }
                let copy_item = |(key, value): (&u16, &u32)| (*key, *value);
                assert_eq!(map.get_value(&probe), expected.get(&probe));
                let last = expected.range(..=probe).next_back().map(copy_item);
                assert_eq!(map.find_last_up_to(&probe).copied(), last);
                let last = expected.range(..probe).next_back().map(copy_item);
                assert_eq!(map.find_last_before(&probe).copied(), last);
                let later = expected.range(probe..).map(copy_item);
                assert!(map.iter_from(probe).copied().take(3).eq(later.take(3)));
            }
            assert!(map.chunks.len() <= 1 + expected.len() / 16, "the chunks are fragmented");
            assert!(map.iter_from(0).copied().eq(expected.clone()));
            assert!(clone.iter_from(0).copied().eq(expected_clone));
        }
    }
}
