//! Finds the height of an entry's sequence number in a few reads, however long the history is.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use pelham_storage::Result;
use pelham_types::Height;

use super::{BlockSummary, History, SUMMARIES_NAME, create_damage_error};

/// A result becomes a sample if its neighbors are more than this fraction of the history apart.
const TARGET_SAMPLE_COUNT: u64 = 8192;
const MAX_SAMPLE_COUNT: usize = 65_536;
/// Every third probe bisects, which bounds a search through uneven load.
const BISECTION_INTERVAL: u32 = 3;

/// Interpolates between the results of earlier searches.
#[derive(Debug, Default)]
pub struct HeightFinder {
    /// Sampled heights, by the number of entries up to and including them.
    samples: Mutex<BTreeMap<u64, Height>>,
}

/// The number of entries up to and including a height, and that height.
type Sample = (u64, Height);

impl HeightFinder {
    /// Returns the summary of the block with entry `sequence`, which is at most at `last_height`.
    pub fn find_summary(
        &self,
        history: &History,
        sequence: u64,
        last_height: Height,
    ) -> Result<BlockSummary> {
        let (lower, upper) = {
            let (samples, copy) =
                (self.samples.lock(), |(count, height): (&u64, &Height)| (*count, *height));
            (
                samples.range(..=sequence).next_back().map(copy),
                samples.range(sequence + 1..).next().map(copy),
            )
        };
        let last_height = upper.map_or(last_height, |(_, height)| height);
        // A probe may fail on an unavailable height that the backward search does not read.
        let summary = match lower
            .zip(upper)
            .and_then(|bounds| interpolate_summary(history, sequence, bounds))
        {
            Some(summary) => summary,
            None => {
                let is_reached = |x: &BlockSummary| x.totals.entry_count > sequence;
                let (first, failure) = history.search_summaries(1..last_height + 1, is_reached)?;
                first.filter(|x| x.get_first_sequence() <= sequence).ok_or_else(|| {
                    failure.unwrap_or_else(|| create_damage_error(SUMMARIES_NAME, last_height))
                })?
            }
        };
        if last_height - lower.map_or(0, |(_, height)| height) > last_height / TARGET_SAMPLE_COUNT {
            let mut samples = self.samples.lock();
            if samples.len() == MAX_SAMPLE_COUNT {
                let mut is_retained = [true, false].into_iter().cycle();
                samples.retain(|_, _| is_retained.next() == Some(true));
            }
            samples.insert(summary.totals.entry_count, summary.header.height);
        }
        Ok(summary)
    }
}

fn interpolate_summary(
    history: &History,
    sequence: u64,
    (mut lower, mut upper): (Sample, Sample),
) -> Option<BlockSummary> {
    for probe_count in 1.. {
        let height_count = upper.1.checked_sub(lower.1).filter(|count| *count > 0)?;
        let offset = match probe_count % BISECTION_INTERVAL {
            0 => height_count / 2,
            _ => {
                (u128::from(height_count) * u128::from(sequence - lower.0)
                    / u128::from(upper.0 - lower.0)) as u64
            }
        };
        let height = lower.1 + 1 + offset;
        let summary = history.read_summary(height).ok()?;
        if summary.totals.entry_count <= sequence {
            lower = (summary.totals.entry_count, height);
        } else if summary.get_first_sequence() > sequence {
            upper = (summary.get_first_sequence(), height - 1);
        } else {
            return Some(summary);
        }
    }
    None
}
