//! Divides the memory limit among the runs' filters, so that new IDs read the fewest pages.
//!
//! Each further word of a filter's blocks costs the same memory and saves fewer reads. Words are
//! taken in descending order of reads saved per byte, so small runs keep precise filters and the
//! largest lose theirs first.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use super::filter::{BLOCK_BYTES, BLOCK_WORDS, Filter, WORD_BYTES, compute_word_match_rate};
use super::filter_file::{read_filter, write_filter};
use super::key::SHARD_COUNT;
use super::run::{Descriptor, Run};
use super::run_set::{FilteredRun, RunSet};
use crate::error::IoContext;
use crate::{FileSystem, Result};

/// Returns the number of words for each block of each of `runs`, within `max_bytes`.
fn allocate_words(runs: &RunSet, max_bytes: u64) -> Vec<usize> {
    let (mut word_counts, mut words) = (Vec::new(), Vec::new());
    for (run_index, FilteredRun { run, is_covered, .. }) in runs.get_filtered_runs().enumerate() {
        word_counts.push(0);
        let Descriptor { shard, entry_count, filter_block_count, .. } = run.descriptor;
        let size_bytes = filter_block_count * WORD_BYTES as u64;
        // The size bound also limits the time for which loading one filter delays a flush.
        if !is_covered && run.is_filter_requested.load(Relaxed) && size_bytes <= max_bytes / 3 {
            let match_rate = compute_word_match_rate(entry_count, filter_block_count);
            let probe_rate = shard.map_or(SHARD_COUNT as f64, |_| 1.0);
            let first_saving = probe_rate * (1.0 - match_rate) / size_bytes as f64;
            let get_saving = |index| first_saving * match_rate.powi(index as i32);
            words.extend((0..BLOCK_WORDS).map(|index| (get_saving(index), run_index, size_bytes)));
        }
    }
    if words.iter().map(|&(.., size_bytes)| size_bytes).sum::<u64>() > max_bytes {
        words.sort_by(|(first, ..), (second, ..)| second.total_cmp(first));
    }
    let mut total_bytes = 0;
    for (_, run_index, size_bytes) in words {
        total_bytes += size_bytes;
        word_counts[run_index] += usize::from(total_bytes <= max_bytes);
    }
    word_counts
}

/// Truncates the filters that exceed their shares of `max_bytes`. Then loads those that are below
/// their shares, smallest first, until it has read `max_read_bytes`. Returns whether all are loaded.
pub(super) fn resize_filters(
    file_system: &dyn FileSystem,
    runs: &mut RunSet,
    max_bytes: u64,
    max_read_bytes: u64,
) -> Result<bool> {
    // The gap keeps a large filter from being reloaded whenever the root is split.
    let [min_counts, max_counts] =
        [max_bytes / 16 * 15, max_bytes].map(|x| allocate_words(runs, x));
    let mut loads = Vec::new();
    let limits = min_counts.into_iter().zip(max_counts);
    for (filtered, (min_count, max_count)) in runs.get_filtered_runs_mut().zip(limits) {
        if let Some(filter) = filtered.filter.take_if(|filter| filter.word_count > max_count) {
            let truncated = (max_count > 0).then(|| filter.truncate_blocks(max_count));
            filtered.filter =
                truncated.transpose().for_file(&filtered.run.pages.name)?.map(Arc::new);
            filtered.filter.iter().for_each(|x| save_partial_filter(file_system, &filtered.run, x));
        } else if filtered.get_word_count() < min_count.min(max_count) {
            loads.push((filtered, min_count.min(max_count)..=max_count));
        }
    }
    loads.sort_by_key(|(filtered, _)| filtered.run.descriptor.filter_block_count);
    let mut read_bytes = 0;
    for (filtered, word_counts) in loads {
        let size_bytes = filtered.run.descriptor.filter_block_count * BLOCK_BYTES as u64;
        if read_bytes >= max_read_bytes {
            return Ok(false);
        }
        read_bytes += size_bytes;
        filtered.filter = Some(Arc::new(load_filter(file_system, &filtered.run, word_counts)?));
    }
    Ok(true)
}

fn load_filter(
    file_system: &dyn FileSystem,
    run: &Run,
    word_counts: RangeInclusive<usize>,
) -> Result<Filter> {
    let max_count = *word_counts.end();
    let filter = match read_filter(file_system, run) {
        Some(saved) if word_counts.contains(&saved.word_count) => return Ok(saved),
        Some(saved) if saved.word_count > max_count => {
            saved.truncate_blocks(max_count).for_file(&run.pages.name)?
        }
        _ => Filter::load(run, max_count)?,
    };
    save_partial_filter(file_system, run, &filter);
    Ok(filter)
}

fn save_partial_filter(file_system: &dyn FileSystem, run: &Run, filter: &Filter) {
    if filter.word_count < BLOCK_WORDS {
        // The copy is optional, and the directory may be read-only or full.
        _ = write_filter(file_system, run, filter);
    }
}
