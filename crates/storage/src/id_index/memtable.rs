//! The newest entries: a hash table with one writer and lock-free readers.
//!
//! Entries are appended to an array. A slot holds an entry's number and a tag of its key, so a miss
//! touches one cache line of slots. Probing is linear from a slot that grows with the key and never
//! wraps, so the slots are nearly in key order and a flush needs no global sort.

use std::ops::RangeInclusive;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU16, AtomicU32, AtomicU64};

use prefetch_index::prefetch_index;

use super::key::{Entry, Key, scale_position};
use super::run_writer::Source;
use crate::Result;

/// The low bits of a slot hold the entry's index plus one, and the high bits hold the tag.
const NUMBER_MASK: u32 = (1 << 20) - 1;
pub(super) const MAX_CAPACITY: usize = NUMBER_MASK as usize;
/// Slots after the last home slot, which absorb its probe sequences.
const OVERFLOW_SLOTS: usize = 64;

#[derive(Debug)]
pub(super) struct Memtable {
    slots: Box<[AtomicU32]>,
    /// `high`, `low` and `value` of each entry.
    words: Box<[[AtomicU64; 3]]>,
    debtors: Box<[AtomicU16]>,
}

/// The result of a search.
pub(super) enum Probe {
    Found { entry_index: usize, value: u64 },
    Vacant { slot_index: usize },
}

#[inline]
fn get_tag(key: &Key) -> u32 {
    key.low as u32 & !NUMBER_MASK
}

fn allocate_zeroed<T: Default>(length: usize) -> Box<[T]> {
    std::iter::repeat_with(T::default).take(length).collect()
}

impl Memtable {
    pub fn new(capacity: usize) -> Self {
        let slots = allocate_zeroed(2 * capacity + OVERFLOW_SLOTS);
        Self { slots, words: allocate_zeroed(capacity), debtors: allocate_zeroed(capacity) }
    }

    pub fn clear(&mut self) {
        self.slots.iter_mut().for_each(|slot| *slot.get_mut() = 0);
    }

    #[inline]
    pub fn find_key(&self, key: &Key) -> Probe {
        let mut slot_index = self.get_home_slot(key.high);
        while let slot @ 1.. = self.slots[slot_index].load(Acquire) {
            if slot & !NUMBER_MASK == get_tag(key) {
                let entry_index = (slot & NUMBER_MASK) as usize - 1;
                let entry = self.get_entry(entry_index);
                if entry.key == *key {
                    return Probe::Found { entry_index, value: entry.value };
                }
            }
            slot_index += 1;
        }
        Probe::Vacant { slot_index }
    }

    /// Returns the value of `key` if it is among the first `entry_count` entries.
    #[inline]
    pub fn get_value(&self, key: &Key, entry_count: usize) -> Option<u64> {
        match self.find_key(key) {
            Probe::Found { entry_index, value } if entry_index < entry_count => Some(value),
            _ => None,
        }
    }

    /// Stores `entry` in the vacant slot that [`Self::find_key`] returned. Returns whether the
    /// table is now full, which keeps the last slot empty and so ends every probe sequence.
    #[inline]
    pub fn insert_entry(&self, entry: &Entry, entry_index: usize, slot_index: usize) -> bool {
        let [high, low, value] = &self.words[entry_index];
        high.store(entry.key.high, Relaxed);
        low.store(entry.key.low, Relaxed);
        value.store(entry.value, Relaxed);
        self.debtors[entry_index].store(entry.key.debtor, Relaxed);
        self.slots[slot_index].store(get_tag(&entry.key) | (entry_index as u32 + 1), Release);
        entry_index + 1 == self.words.len() || slot_index + 2 == self.slots.len()
    }

    /// Returns the address at which a search for `key` starts.
    #[inline]
    pub fn get_first_slot(&self, key: &Key) -> &AtomicU32 {
        &self.slots[self.get_home_slot(key.high)]
    }

    /// Appends the entries whose `high` is in `range` to `output`, in no particular order.
    fn collect_range(&self, range: &RangeInclusive<u64>, output: &mut Vec<Entry>) {
        let start = self.get_home_slot(*range.start());
        let mut end = self.get_home_slot(*range.end());
        while self.slots[end].load(Relaxed) != 0 {
            end += 1;
        }
        for slots in self.slots[start..end].chunks(256) {
            // Skipping empty slots without a branch lets the entry loads below overlap.
            let (mut numbers, mut count) = ([0; 256], 0);
            for slot in slots {
                numbers[count] = slot.load(Relaxed) & NUMBER_MASK;
                count += usize::from(numbers[count] != 0);
            }
            for &number in &numbers[..count] {
                prefetch_index(&self.words, number as usize - 1);
                prefetch_index(&self.debtors, number as usize - 1);
            }
            let entries =
                numbers[..count].iter().map(|&number| self.get_entry(number as usize - 1));
            output.extend(entries.filter(|entry| range.contains(&entry.key.high)));
        }
    }

    #[inline]
    fn get_home_slot(&self, high: u64) -> usize {
        scale_position(high, self.slots.len() - OVERFLOW_SLOTS)
    }

    #[inline]
    pub fn get_entry(&self, index: usize) -> Entry {
        let [high, low, value] = self.words[index].each_ref().map(|word| word.load(Relaxed));
        Entry { key: Key { high, low, debtor: self.debtors[index].load(Relaxed) }, value }
    }
}

impl Source for &Memtable {
    fn collect_entries(
        &mut self,
        range: &RangeInclusive<u64>,
        output: &mut Vec<Entry>,
    ) -> Result<()> {
        self.collect_range(range, output);
        Ok(())
    }
}
