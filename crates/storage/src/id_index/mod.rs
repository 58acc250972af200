//! An exact on-disk map from a transfer ID, (debtor, 128 bits), to a `u64`.
//!
//! It is a log-structured merge tree for keys that are never updated, removed or scanned, and whose
//! look-ups nearly always miss. An insertion proves absence with the first test that applies:
//!
//! 1. The ID is outside its debtor's range of flushed IDs, as a time-ordered ID is (`ranges`).
//! 2. The filter of each run whose range covers the ID excludes it (`filter`).
//! 3. The one page of the run that could hold the ID does not (`run`).
//!
//! Memory is bounded at any size. Once the filters reach their limit they lose precision
//! (`filter_budget`), and more IDs take the third test. Later, one page of a filter on disk stands in
//! for all old runs (`cold_filter`). [`IdIndexReader::look_up_ids`] overlaps
//! those reads, on any thread and ahead of the insertion. A repeated ID costs that page read too,
//! unless the caller has kept its memtable with [`IdIndex::retain_values_from`].
//!
//! There is no write-ahead log. [`IdIndex::checkpoint`] atomically saves the entries together with
//! the caller's state, and after a crash the caller replays its own log from that state.
//!
//! Results never depend on when jobs run, or on the secret that orders the keys.

mod cold_filter;
mod compactor;
mod filter;
mod filter_budget;
mod filter_file;
mod importer;
mod inspection;
mod job;
mod key;
mod manifest;
mod memtable;
mod merge;
mod merge_policy;
mod pages;
mod ranges;
mod reader;
mod run;
mod run_set;
mod run_writer;
mod staging;
mod view;

use std::collections::VecDeque;
use std::sync::Arc;

use self::compactor::Compactor;
pub use self::importer::IdIndexImporter;
pub use self::inspection::{EntrySetDigest, IndexScan};
pub use self::job::Job;
use self::job::{Scheduler, Task};
use self::key::{Entry, Key, Permutation};
use self::manifest::Manifest;
use self::memtable::{MAX_CAPACITY, Memtable, Probe};
use self::ranges::IdRanges;
pub use self::reader::{IdIndexReader, IdIndexStatistics, IdLookup};
pub use self::staging::StagedEntries;
use self::view::{FrozenMemtable, View};
use crate::{FileSystem, Result, StorageError};

/// Bounds the memory of retained memtables, to 570 MB at the default capacity.
const MAX_RETAINED_MEMTABLES: usize = 128;
/// One of this many insertions counts the runs that it probes, for the merge policy.
const PROBE_SAMPLE_INTERVAL: u64 = 32;

/// Tuning parameters, which may change between restarts.
#[derive(Clone, Copy, Debug)]
pub struct IdIndexConfig {
    /// The number of entries that fill a memtable, from 1 to 1,048,575. Each takes 34 bytes. A
    /// simulator sets a small number, so that short runs exercise flushes and merges.
    pub memtable_capacity: usize,
    /// The memory limit of the filters. They are complete while it exceeds about 1.4 bytes an entry.
    pub max_filter_bytes: u64,
}

impl Default for IdIndexConfig {
    fn default() -> Self {
        Self { memtable_capacity: 1 << 17, max_filter_bytes: 384 << 20 }
    }
}

/// The single writer of an index.
pub struct IdIndex {
    config: IdIndexConfig,
    view: View,
    /// The ID ranges of the active memtable.
    active_ranges: IdRanges,
    /// A flushed memtable is dropped once its last value is below this.
    first_retained_value: u64,
    /// A flushed memtable to reuse, because first touch of fresh memory is expensive.
    spare_memtable: Option<Arc<Memtable>>,
    reader: IdIndexReader,
    scheduler: Arc<Scheduler>,
}

impl IdIndex {
    /// Opens the index at its last durable checkpoint, and returns that checkpoint's user state.
    /// Without a checkpoint the index is empty and the state is `None`.
    ///
    /// After [`StorageError::Damaged`], here or in any later call, the caller can
    /// [`remove`](Self::remove) the index and rebuild it.
    pub fn open(file_system: Arc<dyn FileSystem>, name: &str) -> Result<(Self, Option<Vec<u8>>)> {
        Self::open_with_config(file_system, name, IdIndexConfig::default())
    }

    /// Like [`IdIndex::open`], with other tuning parameters.
    pub fn open_with_config(
        file_system: Arc<dyn FileSystem>,
        name: &str,
        config: IdIndexConfig,
    ) -> Result<(Self, Option<Vec<u8>>)> {
        if !(1..=MAX_CAPACITY).contains(&config.memtable_capacity) {
            let reason = format!("memtable_capacity must be from 1 to {MAX_CAPACITY}");
            return Err(StorageError::invalid_request(name, reason));
        }
        let (compactor, user_state) = Compactor::open(file_system, name, config)?;
        let permutation = Permutation::new(compactor.secret);
        let are_filters_stale = compactor.are_filters_stale.clone();
        let scheduler = Arc::new(Scheduler::new(name, compactor));
        let view = View {
            active: Arc::new(Memtable::new(config.memtable_capacity)),
            active_count: 0,
            frozen: VecDeque::new(),
            runs: scheduler.runs.load_full(),
            retained: VecDeque::new(),
        };
        let index = Self {
            config,
            active_ranges: IdRanges::default(),
            first_retained_value: u64::MAX,
            spare_memtable: None,
            reader: IdIndexReader::new(permutation, view.clone(), are_filters_stale),
            view,
            scheduler,
        };
        Ok((index, user_state))
    }

    /// Returns the caller's state in the last checkpoint of the index `name`, and opens no run.
    pub fn read_user_state(file_system: &dyn FileSystem, name: &str) -> Result<Option<Vec<u8>>> {
        Ok(Manifest::read(file_system, name)?.map(|manifest| manifest.user_state))
    }

    /// Discards the checkpoint of an index that is not open, so that it next opens empty.
    pub fn remove(file_system: &dyn FileSystem, name: &str) -> Result<()> {
        Manifest::remove(file_system, name)
    }

    /// Returns whether the index `name` owns the file `file_name`.
    pub fn owns_file(name: &str, file_name: &str) -> bool {
        file_name == manifest::get_manifest_name(name)
            || run::parse_run_name(name, file_name).is_some()
    }

    /// Opens an empty index, **deleting** any existing index `name`.
    pub fn create(file_system: Arc<dyn FileSystem>, name: &str) -> Result<Self> {
        Self::remove(&*file_system, name)?;
        Ok(Self::open(file_system, name)?.0)
    }

    /// Maps (`debtor`, `id`) to `value` and returns true, or returns false if it is already mapped.
    pub fn insert_if_absent(&mut self, debtor: u16, id: u128, value: u64) -> Result<bool> {
        Ok(self.get_or_insert(debtor, id, value)?.is_none())
    }

    /// Returns the existing value of (`debtor`, `id`), or maps it to `value` and returns `None`.
    ///
    /// Writes to disk only if jobs have fallen more than eight tasks behind.
    pub fn get_or_insert(&mut self, debtor: u16, id: u128, value: u64) -> Result<Option<u64>> {
        self.scheduler.check_health()?;
        let key = self.reader.compute_key(debtor, id);
        let existing = self.probe_entries(&key, id, 0)?;
        if let (None, Probe::Vacant { slot_index }) = (existing, self.view.active.find_key(&key)) {
            self.insert_entry(&Entry { key, value }, id, slot_index)?;
        }
        Ok(existing)
    }

    /// Returns the value of (`debtor`, `id`), whether or not it has been published.
    pub fn get(&self, debtor: u16, id: u128) -> Result<Option<u64>> {
        self.reader.search_view(&self.view, &self.reader.compute_key(debtor, id), id, 0)
    }

    /// Keeps the entries whose values are at least `value` in memory after their flush. Values must
    /// be inserted in ascending order.
    pub fn retain_values_from(&mut self, value: u64) {
        self.first_retained_value = value;
    }

    /// Retains entries from before the index was opened. `entries` are distinct (debtor, ID, value)
    /// of the last checkpoint, by ascending value. Call it before the first insertion.
    pub fn restore_retained(&mut self, entries: impl Iterator<Item = (u16, u128, u64)>) {
        let mut entries = entries.peekable();
        while entries.peek().is_some() && self.view.retained.len() < MAX_RETAINED_MEMTABLES {
            let memtable = Arc::new(Memtable::new(self.config.memtable_capacity));
            let (mut entry_count, mut ranges, mut is_full) = (0, IdRanges::default(), false);
            while !is_full && let Some((debtor, id, value)) = entries.next() {
                let key = self.reader.compute_key(debtor, id);
                if let Probe::Vacant { slot_index } = memtable.find_key(&key) {
                    is_full = memtable.insert_entry(&Entry { key, value }, entry_count, slot_index);
                    entry_count += 1;
                    ranges.include_id(debtor, id);
                }
            }
            let frozen = FrozenMemtable { memtable, entry_count, ranges };
            self.view.retained.push_back(Arc::new(frozen));
        }
        self.reader.publish_view(self.view.clone());
    }

    /// Makes all entries visible to readers, atomically.
    pub fn publish(&mut self) {
        self.adopt_runs();
        self.reader.publish_view(self.view.clone());
    }

    /// Returns a handle that reads published entries.
    pub fn get_reader(&self) -> IdIndexReader {
        self.reader.clone()
    }

    /// Queues a checkpoint of the current entries and `user_state`. A [`Job`] makes it durable.
    ///
    /// The job first calls `sync_files`, which must make durable whatever `user_state` refers to.
    pub fn checkpoint(
        &mut self,
        user_state: Vec<u8>,
        sync_files: impl FnOnce() -> Result<()> + Send + 'static,
    ) -> Result<()> {
        self.checkpoint_with_listener(|| sync_files().map(|()| user_state), || ())
    }

    /// Like [`IdIndex::checkpoint`], but the job's `prepare_state` syncs the files and returns the
    /// user state. Calls `on_durable` once the checkpoint is durable.
    pub fn checkpoint_with_listener(
        &mut self,
        prepare_state: impl FnOnce() -> Result<Vec<u8>> + Send + 'static,
        on_durable: impl FnOnce() + Send + 'static,
    ) -> Result<()> {
        self.scheduler.check_health()?;
        if self.view.active_count > 0 {
            self.freeze_memtable()?;
        }
        let (prepare_state, on_durable) = (Box::new(prepare_state), Box::new(on_durable));
        self.scheduler.submit_task(Task::Checkpoint { prepare_state, on_durable })
    }

    /// Returns the pending disk work, unless there is none or an earlier job has not finished.
    /// Call it regularly, such as after each [`IdIndex::publish`].
    pub fn take_job(&mut self) -> Option<Job> {
        self.scheduler.take_job()
    }

    /// Returns the current size of the index.
    pub fn get_statistics(&self) -> IdIndexStatistics {
        self.reader.measure_view(&self.view)
    }

    /// Returns the number of flushes and checkpoints that await a job.
    pub fn count_queued_tasks(&self) -> usize {
        self.scheduler.count_tasks()
    }

    /// Stores the new `entry` of `id` in the active memtable's vacant slot `slot_index`.
    #[inline]
    fn insert_entry(&mut self, entry: &Entry, id: u128, slot_index: usize) -> Result<()> {
        let is_full = self.view.active.insert_entry(entry, self.view.active_count, slot_index);
        self.view.active_count += 1;
        self.active_ranges.include_id(entry.key.debtor, id);
        if is_full { self.freeze_memtable() } else { Ok(()) }
    }

    /// Searches the memtables, and the runs with entries of `first_flush` or a later flush.
    #[inline]
    fn probe_entries(&self, key: &Key, id: u128, first_flush: u64) -> Result<Option<u64>> {
        if key.high.is_multiple_of(PROBE_SAMPLE_INTERVAL) {
            self.record_probes(key, id);
        }
        match first_flush > self.view.runs.flushed_count {
            true => Ok(self.view.search_unflushed(key, id)),
            false => self.reader.search_view(&self.view, key, id, first_flush),
        }
    }

    #[cold]
    fn record_probes(&self, key: &Key, id: u128) {
        let runs = self.view.runs.get_candidates(key, id);
        runs.for_each(|filtered| filtered.run.record_probes(PROBE_SAMPLE_INTERVAL));
    }

    #[cold]
    fn freeze_memtable(&mut self) -> Result<()> {
        self.adopt_runs();
        let replacement = self.take_empty_memtable();
        let frozen = Arc::new(FrozenMemtable {
            memtable: std::mem::replace(&mut self.view.active, replacement),
            entry_count: std::mem::take(&mut self.view.active_count),
            ranges: std::mem::take(&mut self.active_ranges),
        });
        self.view.frozen.push_back(frozen.clone());
        self.scheduler.submit_task(Task::Flush(frozen))
    }

    /// Returns the spare memtable if no view uses it any more, and otherwise a new one.
    fn take_empty_memtable(&mut self) -> Arc<Memtable> {
        Arc::new(match self.spare_memtable.take().and_then(Arc::into_inner) {
            Some(mut memtable) => {
                memtable.clear();
                memtable
            }
            None => Memtable::new(self.config.memtable_capacity),
        })
    }

    /// Switches to the compactor's newest runs, and drops the flushed memtables that are not retained.
    fn adopt_runs(&mut self) {
        let runs = self.scheduler.runs.load_full();
        let flushed_count = (runs.flushed_count - self.view.runs.flushed_count) as usize;
        let View { frozen, retained, .. } = &mut self.view;
        retained.extend(frozen.drain(..flushed_count));
        while let Some(oldest) = retained.front()
            && (oldest.get_last_value() < self.first_retained_value
                || retained.len() > MAX_RETAINED_MEMTABLES)
        {
            self.spare_memtable = Some(oldest.memtable.clone());
            retained.pop_front();
        }
        self.view.runs = runs;
    }
}

impl std::fmt::Debug for IdIndex {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_tuple("IdIndex").field(&self.get_statistics()).finish()
    }
}
