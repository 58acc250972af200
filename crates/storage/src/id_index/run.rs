//! An immutable file of entries, sorted by key.
//!
//! The file holds the filter pages, then the entry pages, then the [`Summary`]. Keys are uniform, so
//! a key's *home page* is computed from the key, and a run needs no index in memory. An entry is in
//! its home page or, if smaller keys have filled that, in the next page with room.
//!
//! A run of format version 1 is *packed*: its entry pages are full, precede the filter pages, and
//! are located through fences. It stays in use until a merge rewrites it.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use borsh::{BorshDeserialize, BorshSerialize};

use super::filter::{BLOCK_BYTES, WORD_BYTES, matches_hash};
use super::filter_file::FILTER_SUFFIX;
use super::key::{Entry, Key, SHARD_BITS, scale_position};
use super::pages::{BODY_BYTES, Page, PageFile};
use super::ranges::IdRanges;
use crate::error::IoContext;
use crate::{Access, FileSystem, Result, StorageError};

pub(super) const ENTRIES_PER_PAGE: usize = BODY_BYTES / Entry::ENCODED_BYTES;
/// The mean number of keys with the same home page. About 3% of searches read a second page.
pub(super) const ENTRIES_PER_HOME_PAGE: u64 = 150;
/// The offset of the byte that holds the number of an entry page's unused slots.
pub(super) const VACANCY_OFFSET: usize = ENTRIES_PER_PAGE * Entry::ENCODED_BYTES;
pub(super) const BLOCKS_PER_PAGE: usize = BODY_BYTES / BLOCK_BYTES;
/// The filter is requested after one disk search that found nothing for each this many blocks
/// (128 KiB), at which point the reads have taken about as long as loading it.
const BLOCKS_PER_UNFILTERED_READ: u64 = 2048;

/// What the manifest stores about a run.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Descriptor {
    pub number: u64,
    pub salt: u64,
    /// `None` for a root run, which spans all shards.
    pub shard: Option<u8>,
    pub entry_count: u64,
    pub filter_block_count: u64,
    pub summary_bytes: u64,
    pub entry_page_count: u64,
    /// `None` for a packed run, and 0 for a cold filter, whose `entry_count` is that of its keys.
    pub home_page_count: Option<u64>,
}

#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Summary {
    /// In a packed run, the top 32 bits of the position of each page's first key.
    pub fences: Vec<u32>,
    pub ranges: IdRanges,
}

#[derive(Debug)]
pub(super) struct Run {
    pub descriptor: Descriptor,
    pub summary: Summary,
    pub pages: PageFile,
    /// The number of the last flush whose entries the run holds, counted from 1 since the index was
    /// opened. It is 0 if all entries are older.
    pub last_flush: u64,
    /// Whether look-ups justify memory for the filter. Those of time-ordered IDs never do.
    pub is_filter_requested: AtomicBool,
    /// An estimate of the writer's insertions that the ID ranges did not exclude.
    pub probe_count: AtomicU64,
    /// The number of disk searches, by any thread, that found nothing.
    miss_count: AtomicU64,
}

/// The result of searching one entry page.
pub(super) enum PageSearch {
    Found(u64),
    Absent,
    /// The key may be in the next page.
    Overflow,
}

pub(super) fn get_run_name(index_name: &str, number: u64) -> String {
    format!("{index_name}.{number:08}.run")
}

/// Returns the number of the run whose entries or filter the file holds.
pub(super) fn parse_run_name(index_name: &str, file_name: &str) -> Option<u64> {
    let file_name = file_name.strip_suffix(FILTER_SUFFIX).unwrap_or(file_name);
    let number = file_name.strip_prefix(index_name)?.strip_prefix('.')?.strip_suffix(".run")?;
    number.parse().ok().filter(|number| get_run_name(index_name, *number) == file_name)
}

impl Descriptor {
    pub fn is_cold_filter(&self) -> bool {
        self.home_page_count == Some(0)
    }

    /// Returns the position of `key` in the run's key range, as a fraction of 2^64.
    #[inline]
    pub fn get_position(&self, key: &Key) -> u64 {
        if self.shard.is_some() { key.high << SHARD_BITS } else { key.high }
    }

    /// Returns the index in the file of entry page 0.
    pub fn get_first_entry_page(&self) -> usize {
        self.home_page_count.map_or(0, |_| self.get_filter_page_count())
    }

    pub fn get_first_filter_page(&self) -> usize {
        self.home_page_count.map_or(self.entry_page_count as usize, |_| 0)
    }

    pub fn get_filter_page_count(&self) -> usize {
        (self.filter_block_count as usize).div_ceil(BLOCKS_PER_PAGE)
    }
}

impl Run {
    pub fn new(descriptor: Descriptor, summary: Summary, pages: PageFile, last_flush: u64) -> Self {
        let (is_filter_requested, probe_count, miss_count) = Default::default();
        Self {
            descriptor,
            summary,
            pages,
            last_flush,
            is_filter_requested,
            probe_count,
            miss_count,
        }
    }

    pub fn open(
        file_system: &dyn FileSystem,
        index_name: &str,
        descriptor: Descriptor,
    ) -> Result<Self> {
        let name = get_run_name(index_name, descriptor.number);
        let file = file_system.open_file(&name, Access::Direct).for_file(&name)?;
        let pages = PageFile { name, file, salt: descriptor.salt };
        let first_index = descriptor.entry_page_count as usize + descriptor.get_filter_page_count();
        let length = descriptor.summary_bytes as usize;
        let mut bytes = Vec::new();
        pages.scan_pages(first_index, length.div_ceil(BODY_BYTES), |body| {
            bytes.extend_from_slice(body)
        })?;
        let summary = borsh::from_slice(&bytes[..length])
            .map_err(|error| StorageError::damaged(&pages.name, error.to_string()))?;
        Ok(Self::new(descriptor, summary, pages, 0))
    }

    /// Counts `insertion_count` insertions by the writer.
    pub fn record_probes(&self, insertion_count: u64) {
        // Only the writer stores, so no atomic read-modify-write is needed.
        self.probe_count.store(self.probe_count.load(Relaxed) + insertion_count, Relaxed);
    }

    /// Counts a disk search that found nothing. Returns whether it has requested the filter.
    pub fn record_miss(&self) -> bool {
        let due_count = self.descriptor.filter_block_count / BLOCKS_PER_UNFILTERED_READ;
        !self.is_filter_requested.load(Relaxed)
            && self.miss_count.fetch_add(1, Relaxed) >= due_count
            && !self.is_filter_requested.swap(true, Relaxed)
    }

    /// Returns the first entry page that may hold `key`.
    pub fn locate_key(&self, key: &Key) -> usize {
        let position = self.descriptor.get_position(key);
        match self.descriptor.home_page_count {
            Some(page_count) => scale_position(position, page_count as usize),
            None => {
                let fence = (position >> 32) as u32;
                self.summary.fences.partition_point(|&other| other < fence).saturating_sub(1)
            }
        }
    }

    /// Returns the index of the filter block of `key`.
    pub fn locate_block(&self, key: &Key) -> usize {
        let block_count = self.descriptor.filter_block_count as usize;
        scale_position(self.descriptor.get_position(key), block_count)
    }

    /// Returns whether `page`, which has the filter block of `key`, matches it.
    pub fn matches_filter_page(&self, page: &Page, key: &Key) -> bool {
        let block = &page.as_chunks::<BLOCK_BYTES>().0[self.locate_block(key) % BLOCKS_PER_PAGE];
        matches_hash(block.as_chunks::<WORD_BYTES>().0, key.low)
    }

    /// Searches `page`, which is entry page `index`.
    pub fn search_page(&self, index: usize, page: &Page, key: &Key) -> PageSearch {
        let entries = self.get_page_entries(index, page);
        let start = entries.partition_point(|entry| Entry::decode(entry).key.high < key.high);
        let mut later_entries = entries[start..].iter().map(Entry::decode);
        let can_overflow = entries.len() == ENTRIES_PER_PAGE
            && (index as u64) + 1 < self.descriptor.entry_page_count;
        match later_entries.find(|entry| entry.key == *key || entry.key.high > key.high) {
            Some(entry) if entry.key == *key => PageSearch::Found(entry.value),
            None if can_overflow => PageSearch::Overflow,
            _ => PageSearch::Absent,
        }
    }

    /// Returns the encoded entries of `page`, which is entry page `index`.
    pub fn get_page_entries<'a>(
        &self,
        index: usize,
        page: &'a Page,
    ) -> &'a [[u8; Entry::ENCODED_BYTES]] {
        let entry_count = match self.descriptor.home_page_count {
            Some(_) => ENTRIES_PER_PAGE.saturating_sub(page[VACANCY_OFFSET].into()),
            None => self.descriptor.entry_count as usize - index * ENTRIES_PER_PAGE,
        };
        &page.as_chunks().0[..entry_count.min(ENTRIES_PER_PAGE)]
    }
}
