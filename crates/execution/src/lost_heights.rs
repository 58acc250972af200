//! The heights that a store cannot serve, as a network restart reports them.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_types::Height;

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
