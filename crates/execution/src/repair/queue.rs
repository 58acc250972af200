//! The heights that may still have batches without chunks.

use std::{
    collections::{BTreeSet, VecDeque},
    ops::Range,
};

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_types::Height;

/// At this count, newer heights wait until a range has been finished.
const MAX_RANGE_COUNT: usize = 64;
/// Further complete heights count as unrepaired until they leave their range.
const MAX_COMPLETE_HEIGHT_COUNT: usize = 1 << 16;

/// Ranges of heights. Repair works from the end of the last range downward.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RepairQueue {
    /// Heights above this one have not been queued yet.
    queued_height: Height,
    ranges: VecDeque<(Height, Height)>,
    /// Heights that need no repair, and stay in a range because a higher one of their plan does.
    #[borsh(skip)]
    complete_heights: BTreeSet<Height>,
}

impl RepairQueue {
    /// Queues the heights up to `executed_height`, ahead of all others.
    pub fn extend_to(&mut self, executed_height: Height) {
        let (start, end) = (self.queued_height + 1, executed_height + 1);
        let has_capacity = self.ranges.len() < MAX_RANGE_COUNT;
        match self.ranges.back_mut() {
            _ if start >= end => return,
            Some(last) if last.1 == start => last.1 = end,
            _ if has_capacity => self.ranges.push_back((start, end)),
            _ => return,
        }
        self.queued_height = executed_height;
    }

    /// Forgets the heights above `executed_height`, which a crash has discarded.
    pub fn truncate(&mut self, executed_height: Height) {
        self.queued_height = self.queued_height.min(executed_height);
        self.ranges.retain_mut(|(start, end)| {
            *end = (*end).min(executed_height + 1);
            start < end
        });
    }

    /// Returns whether `height` is unfinished.
    pub fn contains_height(&self, height: Height) -> bool {
        self.iter_ranges(height).any(|range| range.contains(&height))
    }

    /// Records whether a plan has found all chunks of the queued `height`.
    pub fn set_height_complete(&mut self, height: Height, is_complete: bool) {
        if is_complete && self.complete_heights.len() < MAX_COMPLETE_HEIGHT_COUNT {
            self.complete_heights.insert(height);
        } else if !is_complete {
            self.complete_heights.remove(&height);
        }
    }

    pub fn get_complete_heights(&self) -> &BTreeSet<Height> {
        &self.complete_heights
    }

    /// Queues `height` again, behind all others.
    pub fn requeue_height(&mut self, height: Height) {
        self.set_height_complete(height, false);
        if self.contains_height(height) {
            return;
        }
        let is_full = self.ranges.len() >= MAX_RANGE_COUNT;
        match self.ranges.front_mut() {
            Some((start, end)) if is_full || *end == height => {
                (*start, *end) = ((*start).min(height), (*end).max(height + 1));
            }
            _ => self.ranges.push_front((height, height + 1)),
        }
    }

    pub fn get_current_range(&self) -> Option<Range<Height>> {
        self.ranges.back().map(|&(start, end)| start..end)
    }

    /// Removes the heights at or above `height` from the current range.
    pub fn finish_from(&mut self, height: Height) {
        if let Some(Range { start, end }) = self.get_current_range() {
            let heights = height.clamp(start, end)..end;
            self.complete_heights.extract_if(heights, |_| true).for_each(drop);
        }
        self.shorten_current_range(height);
    }

    fn shorten_current_range(&mut self, height: Height) {
        if let Some((start, end)) = self.ranges.pop_back()
            && start < height
        {
            self.ranges.push_back((start, end.min(height)));
        }
    }

    /// Moves the current range's heights at or above `height` behind all others.
    pub fn postpone_from(&mut self, height: Height) {
        let Some(Range { start, end }) = self.get_current_range() else { return };
        // Without this merge, a long run of failing plans would use up the ranges.
        let adjacent = self.ranges.pop_front_if(|first| first.0 == end);
        let has_capacity = self.ranges.len() < MAX_RANGE_COUNT;
        let split = if has_capacity { height.clamp(start, end - 1) } else { start };
        self.shorten_current_range(split);
        self.ranges.push_front((split, adjacent.map_or(end, |(_, end)| end)));
    }

    /// Iterates over all unfinished heights, including those that have not been queued yet.
    pub fn iter_ranges(&self, executed_height: Height) -> impl Iterator<Item = Range<Height>> {
        let unqueued = (self.queued_height + 1, executed_height + 1);
        let ranges = self.ranges.iter().copied().chain([unqueued]);
        ranges.map(|(start, end)| start..end).filter(|range| !range.is_empty())
    }
}
