//! Look-ups from any thread, whose disk reads overlap.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};

use arc_swap::ArcSwap;

use super::key::{Key, Permutation};
use super::run::{BLOCKS_PER_PAGE, PageSearch, Run};
use super::run_set::{FilteredRun, RunSet};
use super::view::View;
use crate::error::IoContext;
use crate::file_system::read_scattered_pages;
use crate::{PAGE_BYTES, Result};

/// The number of IDs whose cache misses overlap.
const PREFETCH_IDS: usize = 32;
/// Pages are read once this many searches wait, which bounds the memory of a large look-up.
const MAX_QUEUED_SEARCHES: usize = 4096;

/// A cloneable handle that reads published entries from any thread. It never waits for the writer.
#[derive(Clone, Debug)]
pub struct IdIndexReader(Arc<SharedState>);

#[derive(Debug)]
struct SharedState {
    permutation: Permutation,
    view: ArcSwap<View>,
    are_filters_stale: Arc<AtomicBool>,
    page_read_count: AtomicU64,
}

/// The result of a look-up. A value holds for ever, and a miss only for the entries of that time.
#[derive(Clone, Copy, Debug)]
pub struct IdLookup {
    pub(super) key: Key,
    pub(super) id: u128,
    result: SearchResult,
    /// The look-up covered all entries of the flushes before this one.
    pub(super) first_unsearched_flush: u64,
}

#[derive(Clone, Copy, Debug)]
enum SearchResult {
    Absent,
    InMemory(u64),
    OnDisk(u64),
}

impl SearchResult {
    fn get_value(self) -> Option<u64> {
        match self {
            Self::Absent => None,
            Self::InMemory(value) | Self::OnDisk(value) => Some(value),
        }
    }
}

/// The size and the activity of an index, for metrics.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct IdIndexStatistics {
    /// The number of entries.
    pub entry_count: u64,
    /// The number of run files in use.
    pub run_count: usize,
    /// The memory that loaded filters occupy.
    pub filter_bytes: usize,
    /// The number of pages that look-ups have read since the index was opened.
    pub page_read_count: u64,
}

/// A pending search of one run for one key.
struct DiskSearch<'a> {
    key_index: usize,
    run: &'a Run,
    /// The next entry page to read, or the filter page of a cold filter.
    page_index: usize,
}

impl IdLookup {
    /// Returns the debtor and the ID.
    #[inline]
    pub fn get_id(&self) -> (u16, u128) {
        (self.key.debtor, self.id)
    }

    /// Returns the value that was found.
    #[inline]
    pub fn get_value(&self) -> Option<u64> {
        self.result.get_value()
    }

    /// Returns the value if finding it took a disk read.
    pub fn get_value_from_disk(&self) -> Option<u64> {
        self.get_value().filter(|_| matches!(self.result, SearchResult::OnDisk(_)))
    }
}

impl<'a> DiskSearch<'a> {
    fn new(key_index: usize, key: &Key, run: &'a Run) -> Self {
        let page_index = match run.descriptor.is_cold_filter() {
            true => run.locate_block(key) / BLOCKS_PER_PAGE,
            false => run.locate_key(key),
        };
        Self { key_index, run, page_index }
    }

    fn get_file_page_index(&self) -> usize {
        match self.run.descriptor.is_cold_filter() {
            true => self.page_index,
            false => self.run.descriptor.get_first_entry_page() + self.page_index,
        }
    }

    /// Returns false for a packed run without entries.
    fn has_page(&self) -> bool {
        self.run.descriptor.entry_page_count > 0 || self.run.descriptor.is_cold_filter()
    }
}

impl IdIndexReader {
    /// Returns the value of (`debtor`, `id`) as of the writer's last `publish`.
    pub fn get(&self, debtor: u16, id: u128) -> Result<Option<u64>> {
        self.search_view(&self.0.view.load(), &self.compute_key(debtor, id), id, 0)
    }

    /// Like [`Self::get`], but omits the runs whose filters the memory limit has made imprecise.
    /// So it may miss an entry, and rarely reads the disk for an absent ID.
    pub fn get_from_precise_runs(&self, debtor: u16, id: u128) -> Result<Option<u64>> {
        let (view, key) = (self.0.view.load(), self.compute_key(debtor, id));
        self.search_runs(&view, &key, id, 0, |run| !run.is_filter_imprecise())
    }

    /// Like [`Self::get`] for each (debtor, ID) of `ids`, with concurrent disk reads.
    pub fn look_up_ids(&self, ids: &[(u16, u128)]) -> Result<Vec<IdLookup>> {
        let view = self.0.view.load_full();
        let keys = self.0.permutation.compute_keys(ids.iter().copied());
        let (mut values, mut searches) = (Vec::with_capacity(ids.len()), Vec::new());
        let (mut blocks, mut matches) = (Vec::new(), [false; PREFETCH_IDS]);
        for (key_group, id_group) in keys.chunks(PREFETCH_IDS).zip(ids.chunks(PREFETCH_IDS)) {
            view.filter_keys(key_group, id_group, &mut blocks, &mut matches);
            for ((key, &(_, id)), is_match) in key_group.iter().zip(id_group).zip(matches) {
                if !is_match {
                    values.push(SearchResult::Absent);
                    continue;
                }
                let value = view.search_memory(key, id, 0, |filtered| {
                    searches.push(DiskSearch::new(values.len(), key, &filtered.run));
                });
                values.push(value.map_or(SearchResult::Absent, SearchResult::InMemory));
            }
            if searches.len() >= MAX_QUEUED_SEARCHES || values.len() == ids.len() {
                self.search_disk(&view.runs, std::mem::take(&mut searches), &keys, &mut values)?;
            }
        }
        let first_unsearched_flush = view.runs.flushed_count + 1;
        let build_lookup =
            |((key, &(_, id)), result)| IdLookup { key, id, result, first_unsearched_flush };
        Ok(keys.into_iter().zip(ids).zip(values).map(build_lookup).collect())
    }

    /// Returns the statistics as of the writer's last `publish`.
    pub fn get_statistics(&self) -> IdIndexStatistics {
        self.measure_view(&self.0.view.load())
    }

    pub(super) fn new(
        permutation: Permutation,
        view: View,
        are_filters_stale: Arc<AtomicBool>,
    ) -> Self {
        let (view, page_read_count) = (ArcSwap::from_pointee(view), AtomicU64::new(0));
        Self(Arc::new(SharedState { permutation, view, are_filters_stale, page_read_count }))
    }

    pub(super) fn publish_view(&self, view: View) {
        self.0.view.store(Arc::new(view));
    }

    pub(super) fn list_runs(&self) -> Vec<Arc<Run>> {
        self.0.view.load().runs.get_runs().cloned().collect()
    }

    pub(super) fn compute_key(&self, debtor: u16, id: u128) -> Key {
        self.0.permutation.compute_key(debtor, id)
    }

    pub(super) fn get_permutation(&self) -> &Permutation {
        &self.0.permutation
    }

    pub(super) fn measure_view(&self, view: &View) -> IdIndexStatistics {
        let View { active_count, frozen, runs, .. } = view;
        let frozen_count: usize = frozen.iter().map(|frozen| frozen.entry_count).sum();
        let descriptors = runs.get_runs().map(|run| &run.descriptor);
        let flushed_count: u64 =
            descriptors.filter(|x| !x.is_cold_filter()).map(|x| x.entry_count).sum();
        IdIndexStatistics {
            entry_count: (active_count + frozen_count) as u64 + flushed_count,
            run_count: runs.get_runs().count(),
            filter_bytes: runs.count_filter_bytes(),
            page_read_count: self.0.page_read_count.load(Relaxed),
        }
    }

    /// Searches the memtables of `view`, and its runs with entries of `first_flush` or later.
    pub(super) fn search_view(
        &self,
        view: &View,
        key: &Key,
        id: u128,
        first_flush: u64,
    ) -> Result<Option<u64>> {
        self.search_runs(view, key, id, first_flush, |_| true)
    }

    fn search_runs(
        &self,
        view: &View,
        key: &Key,
        id: u128,
        first_flush: u64,
        is_included: impl Fn(&FilteredRun) -> bool,
    ) -> Result<Option<u64>> {
        let mut searches = Vec::new();
        let value = view.search_memory(key, id, first_flush, |filtered| {
            searches.extend(is_included(filtered).then(|| DiskSearch::new(0, key, &filtered.run)));
        });
        if searches.is_empty() {
            return Ok(value);
        }
        let mut values = [SearchResult::Absent];
        self.search_disk(&view.runs, searches, &[*key], &mut values)?;
        Ok(values[0].get_value())
    }

    /// Completes `searches`, and stores each value that it finds at its key's index in `values`.
    fn search_disk<'a>(
        &self,
        runs: &'a RunSet,
        mut searches: Vec<DiskSearch<'a>>,
        keys: &[Key],
        values: &mut [SearchResult],
    ) -> Result<()> {
        while !searches.is_empty() {
            searches.retain(DiskSearch::has_page);
            self.0.page_read_count.fetch_add(searches.len() as u64, Relaxed);
            let requests = Vec::from_iter(searches.iter().map(|search| {
                (&*search.run.pages.file, (search.get_file_page_index() * PAGE_BYTES) as u64)
            }));
            let mut next_searches = Vec::new();
            read_scattered_pages(&requests, |index, page| -> Result<()> {
                let DiskSearch { key_index, run, page_index } = searches[index];
                let page = page.for_file(&run.pages.name)?;
                run.pages.verify_page(searches[index].get_file_page_index(), page)?;
                let key = &keys[key_index];
                if run.descriptor.is_cold_filter() {
                    if run.matches_filter_page(page, key) {
                        let covered = runs.get_covered_runs(key);
                        next_searches.extend(covered.map(|x| DiskSearch::new(key_index, key, x)));
                    }
                    return Ok(());
                }
                match run.search_page(page_index, page, key) {
                    PageSearch::Found(value) => values[key_index] = SearchResult::OnDisk(value),
                    PageSearch::Overflow => {
                        next_searches.push(DiskSearch {
                            key_index,
                            run,
                            page_index: page_index + 1,
                        });
                    }
                    PageSearch::Absent if run.record_miss() => {
                        self.0.are_filters_stale.store(true, SeqCst);
                    }
                    PageSearch::Absent => {}
                }
                Ok(())
            })?;
            searches = next_searches;
        }
        Ok(())
    }
}
