//! The disk side of the index: flushes, merges, coverings and checkpoints.
//!
//! Each method does a bounded amount of work. A merge that is due interrupts a much larger one,
//! and all merges together advance in proportion to the flushes, so their disk traffic is even.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use super::IdIndexConfig;
use super::cold_filter::{Covering, CoveringPlan};
use super::filter_budget::resize_filters;
use super::key::SHARD_COUNT;
use super::manifest::{Manifest, generate_secret, remove_unlisted_runs};
use super::merge::Merge;
use super::merge_policy::{MAX_PARTITION_RUNS, MergePolicy, RunShape};
use super::run::Run;
use super::run_set::{FilteredRun, RunSet};
use super::run_writer::RunFiles;
use super::view::FrozenMemtable;
use crate::error::IoContext;
use crate::{FileSystem, Result};

/// The most entries that merges write for each flushed one. After five years they need about 20,
/// and coverings 40.
const MERGE_RATE: u64 = 64;
/// A merge is interrupted only by one that is this many times smaller.
const INTERRUPTION_RATIO: u64 = 4;
/// The filter bytes after which a step loads no further filter.
const FILTER_READ_BYTES: u64 = 64 << 20;

/// Work that advances in steps.
enum Compaction {
    Merge(Box<Merge>),
    Covering(Box<Covering>),
}

impl Compaction {
    fn get_cost(&self) -> u64 {
        match self {
            Self::Merge(merge) => merge.entry_count,
            Self::Covering(covering) => covering.plan.get_cost(),
        }
    }

    /// Returns the newest run that it reads. No other merge may start at that run or before it.
    fn get_last_input(&self) -> Option<&Arc<Run>> {
        match self {
            Self::Merge(merge) => merge.inputs.last(),
            Self::Covering(covering) => Some(covering.plan.get_last_run()),
        }
    }
}

/// Owns the run files. Runs are synced only by a checkpoint, and a run that the last checkpoint
/// lists is removed only after the next one is durable. A restart discards unfinished merges.
pub(super) struct Compactor {
    config: IdIndexConfig,
    files: RunFiles,
    policy: MergePolicy,
    pub secret: u128,
    pub runs: RunSet,
    /// Whether a requested filter may be missing from memory. Readers set it too.
    pub are_filters_stale: Arc<AtomicBool>,
    /// Each has interrupted the one before it.
    compactions: Vec<Compaction>,
    /// The number of entries that merges may write before the next flush.
    merge_credit: u64,
    /// The number of entries flushed since the index was opened.
    flushed_entry_count: u64,
    checkpointed_numbers: Vec<u64>,
    /// Merged runs that a view may still use. Holding the last reference here keeps the cost of
    /// closing their files off the writer's thread.
    retired_runs: Vec<Arc<Run>>,
}

impl Compactor {
    /// Loads the last checkpoint, and returns its user state.
    pub fn open(
        file_system: Arc<dyn FileSystem>,
        name: &str,
        config: IdIndexConfig,
    ) -> Result<(Self, Option<Vec<u8>>)> {
        let policy = MergePolicy::new(config.memtable_capacity, file_system.generate_salt());
        let (secret, descriptors, filtered_runs, user_state) =
            match Manifest::read(&*file_system, name)? {
                Some(Manifest { secret, runs, filtered_runs, user_state }) => {
                    (secret, runs, filtered_runs, Some(user_state))
                }
                None => (generate_secret(&*file_system), Vec::new(), Vec::new(), None),
            };
        let mut runs = RunSet::default();
        for descriptor in &descriptors {
            let run = Run::open(&*file_system, name, descriptor.clone())?;
            run.is_filter_requested.store(filtered_runs.contains(&descriptor.number), Relaxed);
            runs.add_run(Arc::new(run));
        }
        remove_unlisted_runs(&*file_system, name, &descriptors)?;
        // Without its filter a run costs each new ID a disk read, which would also starve the load.
        resize_filters(&*file_system, &mut runs, config.max_filter_bytes, u64::MAX)?;
        let checkpointed_numbers: Vec<_> = descriptors.iter().map(|run| run.number).collect();
        let next_number = checkpointed_numbers.iter().max().map_or(0, |number| number + 1);
        let compactor = Self {
            config,
            files: RunFiles { file_system, index_name: name.to_owned(), next_number },
            policy,
            secret,
            runs,
            are_filters_stale: Arc::default(),
            compactions: Vec::new(),
            merge_credit: 0,
            flushed_entry_count: 0,
            checkpointed_numbers,
            retired_runs: Vec::new(),
        };
        Ok((compactor, user_state))
    }

    pub fn flush_memtable(&mut self, frozen: &FrozenMemtable) -> Result<()> {
        let mut writer = self.files.create_run(None, frozen.entry_count as u64)?;
        let entry_count = writer.write_slices(&mut &*frozen.memtable, u64::MAX)?;
        self.runs.flushed_count += 1;
        let run = writer.finish(frozen.ranges.clone(), self.runs.flushed_count)?;
        run.is_filter_requested.store(true, Relaxed);
        self.runs.add_run(Arc::new(run));
        self.flushed_entry_count += entry_count;
        let max_credit = MERGE_RATE * self.config.memtable_capacity as u64;
        self.merge_credit = max_credit.min(self.merge_credit + MERGE_RATE * entry_count);
        self.resize_filters()
    }

    /// Runs one step of dividing the memory limit among the current runs.
    pub fn resize_filters(&mut self) -> Result<()> {
        self.are_filters_stale.store(false, SeqCst);
        let (file_system, max_bytes) = (&*self.files.file_system, self.config.max_filter_bytes);
        if !resize_filters(file_system, &mut self.runs, max_bytes, FILTER_READ_BYTES)? {
            self.are_filters_stale.store(true, SeqCst);
        }
        Ok(())
    }

    /// Returns whether a merge must precede the next flush, which bounds the open files.
    pub fn has_excess_runs(&self) -> bool {
        let max_run_count = self.iter_idle_runs().count() * MAX_PARTITION_RUNS;
        self.iter_idle_runs().any(|(_, runs)| runs.len() > MAX_PARTITION_RUNS)
            || self.runs.get_runs().filter(|run| !run.descriptor.is_cold_filter()).count()
                > max_run_count
    }

    /// Runs one step of a merge or a covering. Returns false if none is due, or merges are ahead of the flushes.
    pub fn advance_merge(&mut self) -> Result<bool> {
        if self.merge_credit == 0 && !self.has_excess_runs() {
            return Ok(false);
        }
        self.start_compaction()?;
        let step_cost = self.config.memtable_capacity as u64;
        let (cost, is_complete) = match self.compactions.last_mut() {
            None => return Ok(false),
            Some(Compaction::Merge(merge)) => {
                (merge.write_entries(&mut self.files, step_cost)?, merge.is_complete())
            }
            Some(Compaction::Covering(covering)) => {
                (covering.write_pages(step_cost)?, covering.is_complete())
            }
        };
        self.merge_credit = self.merge_credit.saturating_sub(cost);
        if let Some(compaction) = self.compactions.pop_if(|_| is_complete) {
            self.finish_compaction(compaction)?;
        }
        Ok(true)
    }

    /// Starts the cheapest compaction that is due and may interrupt the current one.
    fn start_compaction(&mut self) -> Result<()> {
        let max_cost =
            self.compactions.last().map_or(u64::MAX, |x| x.get_cost() / INTERRUPTION_RATIO);
        let merge = self.plan_merge(max_cost);
        let max_cost = merge.as_ref().map_or(max_cost, |merge| merge.entry_count);
        let compaction = match self.plan_covering(max_cost) {
            Some(plan) => {
                Some(Compaction::Covering(Covering::start(plan, &mut self.files)?.into()))
            }
            None => merge.map(|merge| Compaction::Merge(merge.into())),
        };
        self.compactions.extend(compaction);
        Ok(())
    }

    fn finish_compaction(&mut self, compaction: Compaction) -> Result<()> {
        let replaced = match compaction {
            Compaction::Merge(merge) => {
                self.runs.replace_runs(&merge.inputs, merge.outputs);
                merge.inputs
            }
            Compaction::Covering(covering) => {
                let (plan, cold_filter) = covering.finish()?;
                self.runs.replace_cold_filter(plan.get_last_run(), cold_filter.into());
                Vec::from_iter(plan.get_previous().cloned())
            }
        };
        for run in replaced.iter().filter(|run| !self.is_checkpointed(run)) {
            self.files.remove_run(run.descriptor.number)?;
        }
        self.retired_runs.extend(replaced);
        self.resize_filters()
    }

    pub fn write_checkpoint(&mut self, user_state: Vec<u8>) -> Result<()> {
        for run in self.runs.get_runs().filter(|run| !self.is_checkpointed(run)) {
            run.pages.file.sync_data().for_file(&run.pages.name)?;
        }
        let runs: Vec<_> = self.runs.get_runs().map(|run| run.descriptor.clone()).collect();
        let numbers = runs.iter().map(|run| run.number).collect();
        let filtered_runs = (self.runs.get_runs())
            .filter_map(|run| {
                run.is_filter_requested.load(Relaxed).then_some(run.descriptor.number)
            })
            .collect();
        Manifest { secret: self.secret, runs, filtered_runs, user_state }
            .write(&*self.files.file_system, &self.files.index_name)?;
        (std::mem::replace(&mut self.checkpointed_numbers, numbers).into_iter())
            .filter(|number| !self.checkpointed_numbers.contains(number))
            .try_for_each(|number| self.files.remove_run(number))
    }

    pub fn release_retired_runs(&mut self) {
        self.retired_runs.retain(|run| Arc::strong_count(run) > 1);
    }

    fn is_checkpointed(&self, run: &Run) -> bool {
        self.checkpointed_numbers.contains(&run.descriptor.number)
    }

    /// Iterates over the runs that may be merged with each other, and their shard. A cold filter
    /// divides its partition, and each part starts after the inputs of unfinished compactions.
    fn iter_idle_runs(&self) -> impl Iterator<Item = (Option<u8>, &[FilteredRun])> {
        let is_last_input = |filtered: &FilteredRun| {
            let mut last_inputs = self.compactions.iter().filter_map(Compaction::get_last_input);
            last_inputs.any(|input| Arc::ptr_eq(input, &filtered.run))
        };
        self.runs.get_partitions().flat_map(move |(shard, runs)| {
            runs.split(|filtered| filtered.run.descriptor.is_cold_filter()).map(move |runs| {
                (shard, &runs[runs.iter().rposition(is_last_input).map_or(0, |index| index + 1)..])
            })
        })
    }

    /// Returns the cheapest covering of at most `max_cost` that is due in a shard without one.
    fn plan_covering(&self, max_cost: u64) -> Option<CoveringPlan> {
        let has_covering = |shard| {
            self.compactions.iter().any(|compaction| {
                matches!(compaction, Compaction::Covering(covering)
                    if covering.plan.get_last_run().descriptor.shard == shard)
            })
        };
        let shards = self.runs.get_partitions().filter(|(shard, _)| !has_covering(*shard));
        let plans = shards.filter_map(|(shard, runs)| {
            CoveringPlan::new(shard?, runs, self.config.max_filter_bytes)
        });
        plans.min_by_key(CoveringPlan::get_cost).filter(|plan| plan.get_cost() <= max_cost)
    }

    /// Returns the smallest merge of at most `max_entry_count` entries that is due.
    fn plan_merge(&self, max_entry_count: u64) -> Option<Merge> {
        let plans = self.iter_idle_runs().filter_map(|(shard, runs)| {
            let shapes = self.measure_runs(runs);
            let plan = self.policy.plan_merge(shard, &shapes, max_entry_count)?;
            // No insertion has yet shown whether the newest run is probed, so its filter stands for that.
            let needs_filter = |index: usize| match index + 1 == runs.len() {
                true => runs[index].run.is_filter_requested.load(Relaxed),
                false => shapes[index].is_probed,
            };
            Some((shard, runs, plan.inputs.clone().any(needs_filter), plan))
        });
        let (shard, runs, needs_filter, plan) = plans.min_by_key(|(.., plan)| plan.entry_count)?;
        let inputs = runs[plan.inputs].iter().map(|filtered| filtered.run.clone()).collect();
        let output_shards = match plan.is_split {
            true => (0..SHARD_COUNT as u8).map(Some).collect(),
            false => [shard].into(),
        };
        Some(Merge::new(inputs, output_shards, needs_filter))
    }

    /// Returns the shape of each of `runs`, which are the newest of one partition.
    fn measure_runs(&self, runs: &[FilteredRun]) -> Vec<RunShape> {
        let mut newer_count: u64 = runs.iter().map(|x| x.run.descriptor.entry_count).sum();
        let measure_run = |FilteredRun { run, is_covered, .. }: &FilteredRun| {
            let entry_count = run.descriptor.entry_count;
            newer_count -= entry_count;
            // Probes are counted only since the index was opened.
            let partition_count = run.descriptor.shard.map_or(1, |_| SHARD_COUNT as u64);
            let insertion_count = newer_count.min(self.flushed_entry_count / partition_count);
            // A repeated ID reads each covered run.
            let is_probed =
                *is_covered || 2 * run.probe_count.load(Relaxed) >= insertion_count.max(1);
            RunShape { entry_count, is_probed }
        };
        runs.iter().map(measure_run).collect()
    }
}
