//! The runs of an index, with the parts of their filters that are in memory.
//!
//! A flush adds a run to the *root*. When the root is large it is split by key into one run for
//! each of 16 *shards*, so no merge rewrites more than a sixteenth of the index.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use super::filter::{Filter, Word, compute_word_match_rate, matches_hash};
use super::key::{Key, SHARD_COUNT};
use super::ranges::IdRanges;
use super::run::{Descriptor, Run};

/// A filter is imprecise if it matches more than this share of the absent keys.
const MAX_PRECISE_MATCH_RATE: f64 = 0.04;

#[derive(Clone, Debug)]
pub(super) struct FilteredRun {
    pub run: Arc<Run>,
    pub filter: Option<Arc<Filter>>,
    /// Whether a cold filter follows the run in its shard.
    pub is_covered: bool,
}

/// Each partition, which is the root or a shard, lists its runs oldest first.
#[derive(Clone, Debug, Default)]
pub(super) struct RunSet {
    root: Vec<FilteredRun>,
    shards: [Vec<FilteredRun>; SHARD_COUNT],
    /// The ID ranges of all runs. The upper bounds are the debtors' high-water marks.
    ranges: IdRanges,
    /// The number of memtables flushed since the index was opened.
    pub flushed_count: u64,
}

impl FilteredRun {
    fn new(run: Arc<Run>) -> Self {
        Self { run, filter: None, is_covered: false }
    }

    /// Returns the words of the filter block of `key` that are in memory.
    #[inline]
    pub fn get_filter_block(&self, key: &Key) -> &[Word] {
        let position = self.run.descriptor.get_position(key);
        self.filter.as_ref().map_or(&[], |filter| filter.get_block(position))
    }

    pub fn matches_key(&self, key: &Key) -> bool {
        matches_hash(self.get_filter_block(key), key.low)
    }

    /// Returns the number of words of each filter block that are in memory.
    pub fn get_word_count(&self) -> usize {
        self.filter.as_ref().map_or(0, |filter| filter.word_count)
    }

    /// Returns whether absent IDs probe the run, and often read it.
    pub fn is_filter_imprecise(&self) -> bool {
        let Descriptor { entry_count, filter_block_count, .. } = self.run.descriptor;
        let word_rate = compute_word_match_rate(entry_count, filter_block_count);
        self.run.is_filter_requested.load(Relaxed)
            && word_rate.powi(self.get_word_count() as i32) > MAX_PRECISE_MATCH_RATE
    }
}

impl RunSet {
    pub fn get_runs(&self) -> impl Iterator<Item = &Arc<Run>> {
        self.get_filtered_runs().map(|filtered| &filtered.run)
    }

    pub fn get_filtered_runs(&self) -> impl Iterator<Item = &FilteredRun> {
        self.get_partitions().flat_map(|(_, runs)| runs)
    }

    /// Iterates in the order of [`Self::get_runs`].
    pub fn get_filtered_runs_mut(&mut self) -> impl Iterator<Item = &mut FilteredRun> {
        self.root.iter_mut().chain(self.shards.iter_mut().flatten())
    }

    /// Iterates over the shard and the runs of each partition.
    pub fn get_partitions(&self) -> impl Iterator<Item = (Option<u8>, &Vec<FilteredRun>)> {
        [(None, &self.root)].into_iter().chain((0..).map(Some).zip(&self.shards))
    }

    /// Returns the uncovered runs and the cold filter that may hold `key`, which is the key of `id`.
    pub fn get_candidates<'a>(
        &'a self,
        key: &Key,
        id: u128,
    ) -> impl Iterator<Item = &'a FilteredRun> + use<'a> {
        let debtor = key.debtor;
        let runs = self.get_uncovered_runs(key, id).into_iter().flatten();
        runs.filter(move |filtered| filtered.run.summary.ranges.contains_id(debtor, id))
    }

    /// Like [`Self::get_candidates`] without testing each run's ranges: the root's runs, and the shard's.
    #[inline]
    pub fn get_uncovered_runs(&self, key: &Key, id: u128) -> [&[FilteredRun]; 2] {
        if !self.ranges.contains_id(key.debtor, id) {
            return Default::default();
        }
        let shard = &self.shards[key.get_shard()];
        [&self.root, &shard[shard.iter().take_while(|filtered| filtered.is_covered).count()..]]
    }

    /// Returns the runs that the cold filter of the shard of `key` covers.
    pub fn get_covered_runs(&self, key: &Key) -> impl Iterator<Item = &Run> + use<'_> {
        let runs = self.shards[key.get_shard()].iter().take_while(|filtered| filtered.is_covered);
        runs.map(|filtered| &*filtered.run)
    }

    pub fn count_filter_bytes(&self) -> usize {
        let runs = self.get_filtered_runs();
        runs.flat_map(|run| &run.filter).map(|filter| filter.count_bytes()).sum()
    }

    pub fn add_run(&mut self, run: Arc<Run>) {
        self.ranges.include_ranges(&run.summary.ranges);
        let runs = match run.descriptor.shard {
            None => &mut self.root,
            Some(shard) => &mut self.shards[usize::from(shard) % SHARD_COUNT],
        };
        runs.push(FilteredRun::new(run));
        mark_covered_runs(runs);
    }

    /// Replaces the cold filter of the shard of `last_run`, if any, with one that covers that run.
    pub fn replace_cold_filter(&mut self, last_run: &Arc<Run>, cold_filter: Arc<Run>) {
        let shard = cold_filter.descriptor.shard.expect("a cold filter has a shard");
        let runs = &mut self.shards[usize::from(shard)];
        runs.retain(|filtered| !filtered.run.descriptor.is_cold_filter());
        let index = runs.iter().position(|filtered| Arc::ptr_eq(&filtered.run, last_run));
        let index = index.expect("no merge of the last run ends during its covering");
        runs.insert(index + 1, FilteredRun::new(cold_filter));
        mark_covered_runs(runs);
    }

    /// Replaces the `inputs` of a merge. An output in their partition takes their position.
    pub fn replace_runs(&mut self, inputs: &[Arc<Run>], outputs: Vec<Arc<Run>>) {
        let is_input = |other: &FilteredRun| inputs.iter().any(|run| Arc::ptr_eq(run, &other.run));
        for run in outputs {
            let input = (self.get_filtered_runs_mut()).find(|other| {
                other.run.descriptor.shard == run.descriptor.shard && is_input(other)
            });
            match input {
                Some(input) => *input = FilteredRun::new(run),
                None => self.add_run(run),
            }
        }
        for runs in self.shards.iter_mut().chain([&mut self.root]) {
            runs.retain(|run| !is_input(run));
            mark_covered_runs(runs);
        }
    }
}

fn mark_covered_runs(runs: &mut [FilteredRun]) {
    let covered_count = runs.iter().position(|filtered| filtered.run.descriptor.is_cold_filter());
    runs[..covered_count.unwrap_or(0)].iter_mut().for_each(|filtered| filtered.is_covered = true);
}
