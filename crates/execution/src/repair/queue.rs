//! The heights that may still have batches without chunks.

use std::{io, ops::Range};

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_types::Height;

use crate::height_set::HeightSet;

/// Repair works from the highest pending height downward. The postponed heights become pending
/// once no other is, and after a restart.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RepairQueue {
    /// Heights above this one have not been queued yet.
    queued_height: Height,
    pending: HeightSet,
    postponed: HeightSet,
}

impl RepairQueue {
    /// Queues the heights up to `executed_height`, ahead of all others.
    pub fn extend_to(&mut self, executed_height: Height) {
        self.pending.insert_range(self.queued_height + 1..executed_height + 1);
        self.queued_height = self.queued_height.max(executed_height);
    }

    /// Forgets the heights above `executed_height`, which a crash has discarded.
    pub fn truncate(&mut self, executed_height: Height) {
        self.queued_height = self.queued_height.min(executed_height);
        self.finish_heights(executed_height + 1..Height::MAX);
    }

    /// Returns whether `height` is unfinished.
    pub fn contains_height(&self, height: Height) -> bool {
        height > self.queued_height
            || self.pending.contains(&height)
            || self.postponed.contains(&height)
    }

    /// Queues the finished ones of `heights` again, behind all others.
    pub fn requeue_heights(&mut self, heights: Range<Height>) {
        self.postponed.insert_range(heights.start..heights.end.min(self.queued_height + 1));
        self.pending.iter_within(heights).for_each(|range| self.postponed.remove(range));
    }

    /// Returns the highest range of pending heights within `bounds`.
    pub fn find_pending_range(&self, bounds: Range<Height>) -> Option<Range<Height>> {
        self.pending.iter_within(bounds).next_back()
    }

    pub fn finish_heights(&mut self, heights: Range<Height>) {
        self.pending.remove_range(heights.clone());
        self.postponed.remove_range(heights);
    }

    /// Moves the pending ones of `heights` behind all others.
    pub fn postpone_heights(&mut self, heights: Range<Height>) {
        self.postponed.extend(self.pending.iter_within(heights.clone()));
        self.pending.remove_range(heights);
    }

    pub fn resume_postponed_heights(&mut self) {
        self.pending.extend(std::mem::take(&mut self.postponed).iter().cloned());
    }

    /// Returns all unfinished heights, including those that have not been queued yet.
    pub fn list_heights(&self, executed_height: Height) -> HeightSet {
        let queued = self.pending.iter().chain(self.postponed.iter()).cloned();
        queued.chain(std::iter::once(self.queued_height + 1..executed_height + 1)).collect()
    }
}

impl BorshSerialize for RepairQueue {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.queued_height, self.list_heights(0)).serialize(writer)
    }
}

impl BorshDeserialize for RepairQueue {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (queued_height, pending) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self { queued_height, pending, postponed: HeightSet::default() })
    }
}
