//! Maps the lost segments and the damaged files to the heights that the store cannot serve.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_storage::Series;
use pelham_types::Height;

use crate::{
    LOG_NAME, LossState, Store, StoreError,
    error::Result,
    history::{BACKFILL_LOG_NAME, LostSegments, RESTORED_LOG_NAME},
};

/// The heights up to a checkpoint that known losses affect, apart from an unfinished backfill.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LostHeights {
    /// Ascending. They may include readable heights: those of the log segment after a lost one, those
    /// of a lost certificate segment, and any in the last of [`Self::MAX_RANGE_COUNT`] ranges.
    pub ranges: Vec<Range<Height>>,
    /// The heights that a known loss may affect, and that an outage or the timeout left unchecked.
    pub unchecked_heights: Range<Height>,
    /// Whether an outage or the timeout ended the probing of the archive, so that more may be lost.
    pub is_archive_unconfirmed: bool,
}

impl LostHeights {
    /// The most elements of `ranges`.
    pub const MAX_RANGE_COUNT: usize = 256;

    fn push_height(&mut self, height: Height) {
        let is_full = self.ranges.len() == Self::MAX_RANGE_COUNT;
        match self.ranges.last_mut() {
            Some(range) if is_full || range.end == height => range.end = height + 1,
            _ => self.ranges.push(height..height + 1),
        }
    }
}

impl Store {
    /// Checks each height until `is_timed_out`. It reads nothing unless a pass is due.
    pub fn find_lost_heights(&self, is_timed_out: impl Fn() -> bool) -> LostHeights {
        let mut lost_heights = LostHeights::default();
        if !self.needs_restoration() {
            return lost_heights;
        }
        let (end_height, missing) = (self.get_checkpoint_height() + 1, self.get_missing_heights());
        let damaged_segments = self.list_damaged_log_segments();
        for height in (1..missing.start).chain(missing.end..end_height) {
            match (!is_timed_out()).then(|| self.is_height_lost(height, &damaged_segments)) {
                Some(Ok(false)) => {}
                Some(Ok(true)) => lost_heights.push_height(height),
                Some(Err(StoreError::Storage(error)))
                    if error.is_damage() || error.get_unreadable_file().is_some() =>
                {
                    lost_heights.push_height(height);
                }
                Some(Err(_)) | None => {
                    lost_heights.unchecked_heights = height..end_height;
                    break;
                }
            }
        }
        lost_heights
    }

    fn list_damaged_log_segments(&self) -> LostSegments {
        let mut segments = LostSegments::default();
        for file_name in self.damage.list_unrestored_files() {
            for log_name in [LOG_NAME, BACKFILL_LOG_NAME, RESTORED_LOG_NAME] {
                if let Some(index) = Series::from_log_name(log_name).parse_file_name(&file_name) {
                    segments.set_state(log_name, index..index + 1, Some(LossState::Detected));
                }
            }
        }
        segments
    }

    /// Reads the batches of `height` only if one of them may be in `damaged_segments`.
    fn is_height_lost(&self, height: Height, damaged_segments: &LostSegments) -> Result<bool> {
        let history = &self.history;
        if history.depends_on_lost_segment(height)? {
            return Ok(true);
        }
        let log_name = match history.restored.locate_height(height)? {
            Some(_) => RESTORED_LOG_NAME,
            None => history.get_backfilled(height).map_or(LOG_NAME, |_| BACKFILL_LOG_NAME),
        };
        let batches = history.read_record(&history.read_summary(height)?)?.list_batches();
        if batches.iter().any(|batch| damaged_segments.affects_record(log_name, batch.location)) {
            self.load_batches(height, &batches)?;
        }
        Ok(false)
    }
}
