//! A map that forgets its oldest values.

use std::{collections::HashMap, hash::Hash, mem};

/// Keeps at least the latest values whose weights add up to its capacity, and at most twice that.
pub struct RecentMap<K, V> {
    current: HashMap<K, V>,
    previous: HashMap<K, V>,
    /// Of all insertions into `current`.
    weight: usize,
    capacity: usize,
}

impl<K: Eq + Hash, V> RecentMap<K, V> {
    /// Returns an empty map, which allocates nothing.
    pub fn new(capacity: usize) -> Self {
        Self { current: HashMap::new(), previous: HashMap::new(), weight: 0, capacity }
    }

    /// Inserts `value`, and returns the values that this has evicted.
    pub fn insert_value(&mut self, key: K, value: V, weight: usize) -> HashMap<K, V> {
        self.current.insert(key, value);
        self.weight += weight;
        if self.weight < self.capacity {
            return HashMap::new();
        }
        self.weight = 0;
        mem::replace(&mut self.previous, mem::take(&mut self.current))
    }

    /// Returns the value of `key`.
    pub fn get_value(&self, key: &K) -> Option<&V> {
        self.current.get(key).or_else(|| self.previous.get(key))
    }

    /// Removes and returns the value of `key`.
    pub fn remove_value(&mut self, key: &K) -> Option<V> {
        self.current.remove(key).or_else(|| self.previous.remove(key))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_value_is_kept_until_it_is_returned_as_evicted() {
        let (mut map, mut evicted_count) = (RecentMap::new(10), 0);
        for key in 0..100 {
            evicted_count += map.insert_value(key, (), 2).len();
            assert!((0..=key).all(|x| map.get_value(&x).is_some() == (x >= evicted_count)));
            assert!(((key + 1).min(5)..10).contains(&(key + 1 - evicted_count)));
        }
    }
}
