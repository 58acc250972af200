//! The heights that a store cannot serve, as a network restart and clients learn them.

use std::{collections::BTreeSet, ops::Range};

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_types::Height;

use crate::Store;

/// The heights up to a checkpoint that known losses affect, apart from an unfinished backfill.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LostHeights {
    /// Ascending. The last of [`Self::MAX_RANGE_COUNT`] ranges may include readable heights.
    pub ranges: Vec<Range<Height>>,
    /// The heights that a known loss may affect, and that an outage or the timeout left unchecked.
    pub unchecked_heights: Range<Height>,
    /// Whether an outage or the timeout ended the probing of the archive, so that more may be lost.
    pub is_archive_unconfirmed: bool,
}

impl Store {
    /// Returns the heights whose blocks or chunks were lost with a disk or a file, and are not yet restored.
    /// The ranges ascend, and include `other_heights`. Chunks that an import may still find are not lost.
    pub fn list_unrestored_heights(&self, other_heights: &BTreeSet<Height>) -> Vec<Range<Height>> {
        let mut heights = self.repair.list_queued_heights(self.get_snapshot_height());
        heights.insert_range(self.get_missing_heights());
        heights.extend(other_heights.iter().map(|height| *height..height + 1));
        if let Some(height) = self.archive.get_first_unsearched_height() {
            heights.remove_range(height..Height::MAX);
        }
        heights.extend(self.damage.report.lock().missing.iter().cloned());
        heights.iter().cloned().collect()
    }
}

impl LostHeights {
    /// The most elements of `ranges`.
    pub const MAX_RANGE_COUNT: usize = 256;

    pub(crate) fn push_height(&mut self, height: Height) {
        let is_full = self.ranges.len() == Self::MAX_RANGE_COUNT;
        match self.ranges.last_mut() {
            Some(range) if is_full || range.end == height => range.end = height + 1,
            _ => self.ranges.push(height..height + 1),
        }
    }
}
