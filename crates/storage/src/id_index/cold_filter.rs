//! One filter on disk for all old runs of a shard, so that a new ID reads one page for all of them.
//!
//! A *cold filter* is a run without entry pages. It *covers* the runs before it in its shard, which
//! then need no filters in memory, and are read only if it matches. Once the filters of the later
//! runs fill the shard's share of the memory, a [`Covering`] replaces it with one that covers them too.
//! See `journal/cold-filters.md`.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use super::filter::{BLOCK_BYTES, insert_hash};
use super::key::{Entry, SHARD_BITS, SHARD_COUNT, scale_position};
use super::merge::{Cursor, open_cursors};
use super::pages::{Page, PageWriter, TRANSFER_PAGES};
use super::run::{BLOCKS_PER_PAGE, Descriptor, Run};
use super::run_set::FilteredRun;
use super::run_writer::{RunFiles, Source, finish_run};
use crate::{PAGE_BYTES, Result};

/// A filter is built with this many bits for each key, and matches 0.03% of the absent keys.
const INITIAL_BITS_PER_KEY: u64 = 20;
/// It takes further keys down to this many bits, and 0.09%.
const MIN_BITS_PER_KEY: u64 = 16;
/// A shard gets its first cold filter when its complete filters exceed their memory by this factor.
/// Until then their leading words leave a new ID fewer reads than a cold filter would.
const FIRST_COVERING_FACTOR: u64 = 5;
/// A covering rewrites the whole filter, so it must add at least this fraction of its keys. That
/// bounds the writes at 2.5 KB for each new ID.
const MAX_COVERED_RATIO: u64 = 1024;

/// The sizes that decide when a shard's covering is due.
#[derive(Clone, Copy, Debug)]
pub(super) struct ShardShape {
    pub covered_count: u64,
    pub uncovered_count: u64,
    /// The size of the complete filters of the uncovered runs that new IDs probe.
    pub probed_filter_bytes: u64,
}

/// A covering that is due.
pub(super) struct CoveringPlan {
    shard: u8,
    /// The current cold filter.
    previous: Option<Arc<Run>>,
    /// The runs whose keys are inserted: the uncovered ones, or all if `previous` is too small.
    sources: Vec<Arc<Run>>,
    entry_count: u64,
    block_count: u64,
}

/// The writing of a cold filter, which advances in steps.
pub(super) struct Covering {
    pub plan: CoveringPlan,
    descriptor: Descriptor,
    writer: PageWriter,
    cursors: Vec<Cursor>,
    next_page_index: usize,
    /// The group of [`TRANSFER_PAGES`] pages that has the next one, as the previous filter has it.
    pages: Vec<Page>,
    entries: Vec<Entry>,
}

impl ShardShape {
    pub fn is_covering_due(self, shard: u8, max_filter_bytes: u64) -> bool {
        // From half of the shard's share to all of it, so that the shards are not covered at once.
        let shard_count = SHARD_COUNT as u64;
        let limit_bytes =
            max_filter_bytes / shard_count * (shard_count + u64::from(shard)) / (2 * shard_count);
        let factor = if self.covered_count == 0 { FIRST_COVERING_FACTOR } else { 1 };
        self.probed_filter_bytes > factor * limit_bytes
            && self.uncovered_count >= self.covered_count / MAX_COVERED_RATIO
    }
}

impl CoveringPlan {
    /// Returns the covering of `runs`, which are all those of `shard`, if it is due.
    pub fn new(shard: u8, runs: &[FilteredRun], max_filter_bytes: u64) -> Option<Self> {
        let previous = runs.iter().map(|x| &x.run).find(|run| run.descriptor.is_cold_filter());
        let with_entries = runs.iter().filter(|x| !x.run.descriptor.is_cold_filter());
        let uncovered = with_entries.clone().filter(|x| !x.is_covered).map(|x| &x.run);
        let probed = (uncovered.clone())
            .filter(|run| run.is_filter_requested.load(Relaxed))
            .filter(|run| run.probe_count.load(Relaxed) > 0);
        let shape = ShardShape {
            covered_count: previous.map_or(0, |run| run.descriptor.entry_count),
            uncovered_count: uncovered.map(|run| run.descriptor.entry_count).sum(),
            probed_filter_bytes: probed.map(|run| run.descriptor.filter_block_count).sum::<u64>()
                * BLOCK_BYTES as u64,
        };
        shape.is_covering_due(shard, max_filter_bytes).then_some(())?;
        let entry_count = shape.covered_count + shape.uncovered_count;
        let count_blocks = |bits_per_key| entry_count * bits_per_key / (8 * BLOCK_BYTES as u64) + 1;
        let previous_count = (previous.map(|run| run.descriptor.filter_block_count))
            .filter(|block_count| *block_count >= count_blocks(MIN_BITS_PER_KEY));
        let sources = with_entries.filter(|x| !x.is_covered || previous_count.is_none());
        Some(Self {
            shard,
            previous: previous.cloned(),
            sources: sources.map(|filtered| filtered.run.clone()).collect(),
            entry_count,
            block_count: previous_count.unwrap_or(count_blocks(INITIAL_BITS_PER_KEY)),
        })
    }

    /// Returns the work, in the entries of a merge. A block counts as one.
    pub fn get_cost(&self) -> u64 {
        self.block_count + self.sources.iter().map(|run| run.descriptor.entry_count).sum::<u64>()
    }

    /// Returns the newest run that the filter covers.
    pub fn get_last_run(&self) -> &Arc<Run> {
        self.sources.last().expect("a covering is due only for an uncovered run")
    }

    /// Returns the filter that this one replaces.
    pub fn get_previous(&self) -> Option<&Arc<Run>> {
        self.previous.as_ref()
    }
}

impl Covering {
    pub fn start(plan: CoveringPlan, files: &mut RunFiles) -> Result<Self> {
        let (descriptor, file) = files.create_file(Some(plan.shard), plan.block_count, 0)?;
        Ok(Self {
            descriptor: Descriptor { entry_count: plan.entry_count, ..descriptor },
            writer: PageWriter::new(file, 0),
            cursors: open_cursors(&plan.sources),
            next_page_index: 0,
            pages: Vec::new(),
            entries: Vec::new(),
            plan,
        })
    }

    pub fn is_complete(&self) -> bool {
        self.next_page_index == self.descriptor.get_filter_page_count()
    }

    /// Writes pages until none remains or their cost has reached `min_cost`. Returns that cost.
    pub fn write_pages(&mut self, min_cost: u64) -> Result<u64> {
        let mut cost = 0;
        while cost < min_cost && !self.is_complete() {
            self.write_next_page()?;
            cost += (BLOCKS_PER_PAGE + self.entries.len()) as u64;
        }
        Ok(cost)
    }

    /// Returns the plan and the complete filter. Does not sync.
    pub fn finish(self) -> Result<(CoveringPlan, Run)> {
        let inputs = self.plan.sources.iter().chain(&self.plan.previous);
        let ranges = inputs.clone().map(|run| &run.summary.ranges).collect();
        let last_flush = inputs.map(|run| run.last_flush).max().unwrap_or(0);
        let run = finish_run(self.descriptor, self.writer, ranges, last_flush)?;
        run.is_filter_requested.store(true, Relaxed);
        Ok((self.plan, run))
    }

    fn write_next_page(&mut self) -> Result<()> {
        let (page_index, block_count) = (self.next_page_index, self.plan.block_count as usize);
        if page_index.is_multiple_of(TRANSFER_PAGES) {
            self.load_pages()?;
        }
        let end_block = block_count.min((page_index + 1) * BLOCKS_PER_PAGE);
        let last_position = (((end_block as u128) << 64).div_ceil(block_count as u128) - 1) as u64;
        let shard_start = u64::from(self.plan.shard) << (u64::BITS - SHARD_BITS);
        self.entries.clear();
        let range = shard_start..=shard_start | last_position >> SHARD_BITS;
        self.cursors.collect_entries(&range, &mut self.entries)?;
        let blocks = self.pages[page_index % TRANSFER_PAGES].as_chunks_mut().0;
        let blocks = &mut blocks[..BLOCKS_PER_PAGE];
        for Entry { key, .. } in &self.entries {
            let block_index = scale_position(self.descriptor.get_position(key), block_count);
            insert_hash(&mut blocks[block_index - page_index * BLOCKS_PER_PAGE], key.low);
        }
        self.next_page_index += 1;
        self.writer.append_body(blocks.as_flattened())
    }

    fn load_pages(&mut self) -> Result<()> {
        let page_count = self.descriptor.get_filter_page_count() - self.next_page_index;
        self.pages.clear();
        self.pages.resize(page_count.min(TRANSFER_PAGES), [0; PAGE_BYTES]);
        // A filter that is rebuilt is larger than the previous one.
        let is_extended =
            |run: &&Arc<Run>| run.descriptor.filter_block_count == self.plan.block_count;
        let extended = self.plan.previous.as_ref().filter(is_extended);
        extended.map_or(Ok(()), |run| run.pages.read_pages(self.next_page_index, &mut self.pages))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::IdIndexConfig;

    /// Grows one shard to `id_count` IDs in all. Returns the filter bytes that the last covering
    /// wrote for each new ID, and whether the uncovered runs' filters then fitted in their memory.
    fn simulate_coverings(id_count: u64) -> (u64, bool) {
        const STEP_COUNT: u64 = 150_000;
        let max_filter_bytes = IdIndexConfig::default().max_filter_bytes;
        let mut shape = ShardShape { covered_count: 0, uncovered_count: 0, probed_filter_bytes: 0 };
        let mut last_shape = shape;
        for _ in 0..id_count / SHARD_COUNT as u64 / STEP_COUNT {
            shape.uncovered_count += STEP_COUNT;
            shape.probed_filter_bytes += STEP_COUNT * 10 / 8;
            if shape.is_covering_due(8, max_filter_bytes) {
                last_shape = shape;
                shape.covered_count += std::mem::take(&mut shape.uncovered_count);
                shape.probed_filter_bytes = 0;
            }
        }
        (
            shape.covered_count * INITIAL_BITS_PER_KEY / 8 / last_shape.uncovered_count,
            last_shape.probed_filter_bytes <= max_filter_bytes / SHARD_COUNT as u64,
        )
    }

    #[test]
    fn uncovered_filters_fit_in_memory_until_the_writes_reach_their_bound() {
        let [early, late, five_years] =
            [6, 320, 4700].map(|x| simulate_coverings(x * 1_000_000_000));
        assert!(early.0 < 70 && early.1, "{early:?}");
        assert!(late.0 < 2600 && late.1, "{late:?}");
        assert!(five_years.0 < 2600 && !five_years.1, "{five_years:?}");
    }

    /// A new ID reads the cold filter, and each uncovered run that memory cannot exclude. See `journal/cold-filters.md`.
    #[test]
    #[should_panic(expected = "a new ID needs further reads")]
    fn known_issue_uncovered_filters_exceed_their_memory_at_a_trillion_ids() {
        assert!(simulate_coverings(1_000_000_000_000).1, "a new ID needs further reads");
    }
}
