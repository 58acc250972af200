//! The set of runs, and the policy that merges them.
//!
//! A flush adds a run to the *root*. When the root is large it is split by key into one run for
//! each of 16 *shards*, so no merge rewrites more than a sixteenth of the index. Within the root or
//! a shard, a run is merged with all newer ones once they are large enough relative to it. How
//! large depends on whether the writer probes the run: merging saves nothing for time-ordered IDs.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use super::key::{Key, SHARD_COUNT};
use super::run::Run;

/// A partition with more runs is merged before any further flush.
const MAX_PARTITION_RUNS: usize = 40;
/// The root is split at a multiple of the memtable capacity in this range.
const SPLIT_MEMTABLE_COUNTS: Range<u64> = 10..26;
/// A run is merged when newer runs hold this multiple of its entries.
const PROBED_MERGE_RATIO: u64 = 3;
const UNPROBED_MERGE_RATIO: u64 = 20;

/// Each partition lists its runs oldest first.
#[derive(Clone, Debug, Default)]
pub(super) struct RunSet {
    root: Vec<Arc<Run>>,
    shards: [Vec<Arc<Run>>; SHARD_COUNT],
    /// The number of memtables flushed since the index was opened.
    pub flushed_count: u64,
}

/// Adjacent runs of one partition that are to be rewritten.
pub(super) struct MergePlan {
    pub inputs: Vec<Arc<Run>>,
    /// The shard of each output run.
    pub output_shards: Vec<Option<u8>>,
    pub is_probed: bool,
}

/// Returns the number of root entries that triggers a split, as a function of `random`.
///
/// All validators insert the same IDs. With one threshold they would all merge at the same time,
/// and their log syncs would slow down together.
pub(super) fn choose_split_count(memtable_capacity: usize, random: u64) -> u64 {
    let Range { start, end } = SPLIT_MEMTABLE_COUNTS;
    start * memtable_capacity as u64 + random % ((end - start) * memtable_capacity as u64)
}

pub(super) fn count_entries(runs: &[Arc<Run>]) -> u64 {
    runs.iter().map(|run| run.descriptor.entry_count).sum()
}

/// Returns whether at least half of the insertions into `runs[1..]` probed `runs[0]`.
fn is_probed(runs: &[Arc<Run>]) -> bool {
    2 * runs[0].probe_count.load(Relaxed) >= count_entries(&runs[1..]).max(1)
}

impl RunSet {
    pub fn get_runs(&self) -> impl Iterator<Item = &Arc<Run>> {
        self.get_partitions().flat_map(|(_, runs)| runs)
    }

    /// Returns the runs that may hold `key`, which is the key of `id`.
    pub fn get_candidates(&self, key: &Key, id: u128) -> impl Iterator<Item = &Arc<Run>> {
        let runs = self.root.iter().chain(&self.shards[key.get_shard()]);
        runs.filter(move |run| run.summary.ranges.contains_id(key.debtor, id))
    }

    pub fn add_run(&mut self, run: Arc<Run>) {
        match run.descriptor.shard {
            None => self.root.push(run),
            Some(shard) => self.shards[usize::from(shard) % SHARD_COUNT].push(run),
        }
    }

    pub fn remove_runs(&mut self, removed: &[Arc<Run>]) {
        for runs in self.shards.iter_mut().chain([&mut self.root]) {
            runs.retain(|run| !removed.iter().any(|other| Arc::ptr_eq(run, other)));
        }
    }

    pub fn has_excess_runs(&self) -> bool {
        self.get_partitions().any(|(_, runs)| runs.len() > MAX_PARTITION_RUNS)
    }

    /// Returns the next merge, or `None` if none is due.
    pub fn plan_merge(&self, split_count: u64) -> Option<MergePlan> {
        // The newest run stays in the root, because slightly late IDs still probe it.
        let older_runs = &self.root[..self.root.len().saturating_sub(1)];
        if count_entries(older_runs) >= split_count {
            let output_shards = (0..SHARD_COUNT as u8).map(Some).collect();
            return Some(MergePlan {
                inputs: older_runs.to_vec(),
                output_shards,
                is_probed: is_probed(&self.root),
            });
        }
        self.get_partitions().find_map(|(shard, runs)| {
            let inputs = &runs[find_merge_start(shard, runs, split_count)?..];
            Some(MergePlan {
                inputs: inputs.to_vec(),
                output_shards: vec![shard],
                is_probed: is_probed(inputs),
            })
        })
    }

    fn get_partitions(&self) -> impl Iterator<Item = (Option<u8>, &Vec<Arc<Run>>)> {
        [(None, &self.root)].into_iter().chain((0..).map(Some).zip(&self.shards))
    }
}

/// Returns the index of the oldest run that is due to be merged with all newer ones.
fn find_merge_start(shard: Option<u8>, runs: &[Arc<Run>], split_count: u64) -> Option<usize> {
    let is_due = |&index: &usize| {
        let entry_count = runs[index].descriptor.entry_count;
        let threshold = match (is_probed(&runs[index..]), index, shard) {
            // The coming split would rewrite these entries again.
            (false, _, None) if count_entries(&runs[index..]) > split_count / 8 => return false,
            (false, _, _) => entry_count * UNPROBED_MERGE_RATIO,
            // Most entries belong in the oldest run, whose filter is the most compact. Its ratio is
            // between 1/6 and 1/3, and differs by shard so that the shards do not merge at once.
            (true, 0, Some(shard)) => entry_count * (16 + u64::from(shard)) / 96,
            (true, _, _) => entry_count * PROBED_MERGE_RATIO,
        };
        count_entries(&runs[index + 1..]) >= threshold
    };
    let excess_start = (runs.len() > MAX_PARTITION_RUNS).then_some(MAX_PARTITION_RUNS / 2);
    (0..runs.len().saturating_sub(1)).find(is_due).or(excess_start)
}
