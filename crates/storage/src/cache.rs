//! A first-in, first-out cache with a limit in bytes.

use std::collections::{HashMap, VecDeque};
use std::hash::Hash;

/// A map that evicts its oldest values to stay within a size limit. It keeps the newest value
/// even if that alone exceeds the limit.
#[derive(Debug)]
pub struct BoundedCache<Key, Value> {
    values: HashMap<Key, Value>,
    sizes_by_age: VecDeque<(Key, usize)>,
    size_bytes: usize,
    capacity_bytes: usize,
    /// The number of values that are kept beyond `capacity_bytes`, within `max_bytes`.
    min_count: usize,
    max_bytes: usize,
}

impl<Key: Copy + Eq + Hash, Value: Clone> BoundedCache<Key, Value> {
    /// Returns an empty cache.
    pub fn new(capacity_bytes: usize) -> Self {
        Self {
            values: HashMap::new(),
            sizes_by_age: VecDeque::new(),
            size_bytes: 0,
            capacity_bytes,
            min_count: 1,
            max_bytes: capacity_bytes,
        }
    }

    /// Lets the cache grow up to `max_bytes` to hold its newest `min_count` values.
    pub fn with_min_count(self, min_count: usize, max_bytes: usize) -> Self {
        Self { min_count, max_bytes, ..self }
    }

    /// Returns the value of `key`.
    pub fn get(&self, key: &Key) -> Option<Value> {
        self.values.get(key).cloned()
    }

    /// Adds `value`, which owns `heap_bytes` of memory, unless `key` is present.
    pub fn insert(&mut self, key: Key, value: Value, heap_bytes: usize) {
        if self.values.contains_key(&key) {
            return;
        }
        let size_bytes = heap_bytes + 2 * size_of::<(Key, Value, usize)>();
        self.size_bytes += size_bytes;
        while self.size_bytes > self.capacity_bytes
            && (self.values.len() >= self.min_count || self.size_bytes > self.max_bytes)
            && let Some((oldest_key, oldest_bytes)) = self.sizes_by_age.pop_front()
        {
            self.values.remove(&oldest_key);
            self.size_bytes -= oldest_bytes;
        }
        self.values.insert(key, value);
        self.sizes_by_age.push_back((key, size_bytes));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn evicts_the_oldest_values_and_keeps_an_oversized_one() {
        let mut cache = BoundedCache::new(2500);
        (0..4u8).for_each(|key| cache.insert(key, key, 1000));
        assert_eq!([0, 1, 2, 3].map(|key| cache.get(&key)), [None, None, Some(2), Some(3)]);
        cache.insert(4, 4, 9000);
        assert_eq!([3, 4].map(|key| cache.get(&key)), [None, Some(4)]);
    }

    #[test]
    fn keeps_the_minimum_count_within_the_maximum_size() {
        let mut cache = BoundedCache::new(1500).with_min_count(3, 6000);
        (0..4u8).for_each(|key| cache.insert(key, key, 1000));
        assert_eq!([0, 1, 2, 3].map(|key| cache.get(&key)), [None, Some(1), Some(2), Some(3)]);
        cache.insert(4, 4, 4500);
        assert_eq!([2, 3, 4].map(|key| cache.get(&key)), [None, Some(3), Some(4)]);
    }
}
