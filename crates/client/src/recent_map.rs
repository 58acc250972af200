//! A map that forgets its oldest values.

use std::{collections::HashMap, hash::Hash, mem};

/// Keeps at least the latest values whose weights add up to its capacity, and at most twice that.
/// A removed value no longer counts.
pub struct RecentMap<K, V> {
    /// Each value has its weight.
    current: HashMap<K, (V, usize)>,
    previous: HashMap<K, (V, usize)>,
    /// Of the values in `current`.
    weight: usize,
    capacity: usize,
}

impl<K: Eq + Hash, V> RecentMap<K, V> {
    /// Returns an empty map, which allocates nothing.
    pub fn new(capacity: usize) -> Self {
        Self { current: HashMap::new(), previous: HashMap::new(), weight: 0, capacity }
    }

    /// Inserts `value`, and returns the values that this has evicted.
    pub fn insert_value(
        &mut self,
        key: K,
        value: V,
        weight: usize,
    ) -> impl Iterator<Item = V> + use<K, V> {
        self.weight += weight;
        self.weight -= self.current.insert(key, (value, weight)).map_or(0, |replaced| replaced.1);
        let mut evicted = HashMap::new();
        if self.weight >= self.capacity {
            self.weight = 0;
            evicted = mem::replace(&mut self.previous, mem::take(&mut self.current));
        }
        evicted.into_values().map(|(value, _)| value)
    }

    /// Returns the value of `key`.
    pub fn get_value(&self, key: &K) -> Option<&V> {
        self.current.get(key).or_else(|| self.previous.get(key)).map(|(value, _)| value)
    }

    /// Removes and returns the value of `key`.
    pub fn remove_value(&mut self, key: &K) -> Option<V> {
        let current = self.current.remove(key).inspect(|(_, weight)| self.weight -= weight);
        current.or_else(|| self.previous.remove(key)).map(|(value, _)| value)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_value_is_kept_until_it_is_returned_as_evicted() {
        let (mut map, mut evicted_count) = (RecentMap::new(10), 0);
        for key in 0..100 {
            evicted_count += map.insert_value(key, (), 2).count();
            assert!((0..=key).all(|x| map.get_value(&x).is_some() == (x >= evicted_count)));
            assert!(((key + 1).min(5)..10).contains(&(key + 1 - evicted_count)));
        }
    }

    #[test]
    fn removed_values_evict_no_older_one() {
        let mut map = RecentMap::new(10);
        for key in 0..100 {
            assert_eq!(map.insert_value(key, (), 2).count(), 0);
            assert!(key == 0 || map.remove_value(&key).is_some());
        }
        assert!(map.get_value(&0).is_some());
    }
}
