//! The segments that may leave the data directory.
//!
//! A segment is *sealed* once it is durable, will never change, and is read neither by agreement
//! nor by execution nor by a restart from the last durable checkpoint.

use std::sync::Arc;

use pelham_storage::{FileSystem, IoContext, LogPosition, ReadOnlyFileSystem, Series};
use pelham_types::{Height, Network, ValidatorIndex};

use crate::{
    LOG_NAME, Store,
    checkpoint::SavedState,
    error::Result,
    history::{BlockSummary, History, Source},
    old_ids::RETAINED_HEIGHTS,
    repair::{CHUNK_LOG_NAME, read_replay_position},
};

/// Each series, with the number of its leading segments that are sealed.
pub type SealedCounts = Vec<(Series, u32)>;

/// The complete segments at the end of the log that stay local during a catch-up.
const MIN_LOCAL_SEGMENT_COUNT: u32 = 4;

/// The part of a checkpoint that determines the sealed segments.
#[derive(Clone, Copy, Debug)]
pub(crate) struct SealingPoint {
    pub executed_height: Height,
    certified_height: Height,
    pub replay_position: LogPosition,
    pub has_accumulator: bool,
}

impl From<&SavedState> for SealingPoint {
    fn from(state: &SavedState) -> Self {
        let SavedState { certified_height, replay_position, has_accumulator, .. } = *state;
        // The ID chain's file is about to be written from its start, so no history is sealed.
        let certified_height = if has_accumulator { certified_height } else { 0 };
        Self {
            executed_height: state.get_executed_height(),
            certified_height,
            replay_position,
            has_accumulator,
        }
    }
}

impl Store {
    /// Returns the executed height of the last durable checkpoint.
    pub fn get_checkpoint_height(&self) -> Height {
        self.durable_checkpoint.lock().executed_height
    }

    /// Returns the sealed segments. Damage is reported, and lowers only the number of one series.
    pub fn count_sealed_segments(&self) -> Result<SealedCounts> {
        let point = *self.durable_checkpoint.lock();
        let repair_position = self.repair.get_replay_position();
        point.count_segments(&self.history, repair_position)
    }

    /// Returns the log segments that would be sealed, had a catch-up not appended them after a batch
    /// of a much later round. Once they have moved, a restart needs the archive until it has ended.
    pub fn count_catch_up_segments(&self) -> Result<SealedCounts> {
        let point = *self.durable_checkpoint.lock();
        point.count_catch_up_segments(&self.history, &*self.file_system)
    }

    /// Drops the cached file handles, which would retain the disk space of removed segments.
    pub fn close_segments(&self) {
        self.history.close_segments();
        self.repair.log.close_segments();
        self.get_log(Source::Executed).iter().for_each(|log| log.close_segments());
    }
}

impl SealingPoint {
    fn count_segments(
        self,
        history: &History,
        repair_position: LogPosition,
    ) -> Result<SealedCounts> {
        let mut counts = history.count_sealed_segments(self.certified_height)?;
        let replay_index = self.replay_position.get_segment_index();
        let log_count = self.count_log_segments(history, replay_index)?;
        counts.push((Series::from_log_name(LOG_NAME), log_count));
        counts.push((Series::from_log_name(CHUNK_LOG_NAME), repair_position.get_segment_index()));
        Ok(counts)
    }

    fn count_catch_up_segments(
        self,
        history: &History,
        file_system: &dyn FileSystem,
    ) -> Result<SealedCounts> {
        let (log, names) =
            (Series::from_log_name(LOG_NAME), file_system.list_files().for_file(LOG_NAME)?);
        let last_index = names.iter().filter_map(|name| log.parse_file_name(name)).max();
        let first_index = last_index.unwrap_or(0).saturating_sub(MIN_LOCAL_SEGMENT_COUNT - 1);
        let count = self.count_log_segments(history, first_index)?;
        // A validator that keeps up has at most a few segments between the two.
        let is_held_back =
            self.replay_position.get_segment_index() + MIN_LOCAL_SEGMENT_COUNT < count;
        Ok(Vec::from_iter(is_held_back.then_some((log, count))))
    }

    /// A restart reads the log from the segment `first_index`, and the batches of the last heights
    /// for their IDs.
    fn count_log_segments(self, history: &History, mut first_index: u32) -> Result<u32> {
        let first_height = self.executed_height.saturating_sub(RETAINED_HEIGHTS);
        for height in first_height.max(history.get_base_height())..self.executed_height {
            let read_record = |summary: BlockSummary| {
                (summary.source == Source::Executed)
                    .then(|| history.read_record(&summary))
                    .transpose()
            };
            let record = match history.read_summary(height + 1).and_then(read_record) {
                // A restart omits an unreadable height too. Its repair may wait for the moves.
                Err(error) if error.is_data_loss() => None,
                result => result?,
            };
            let Some(record) = record else { continue };
            let positions = record.batches.iter().map(|batch| batch.location.get_position());
            first_index = positions.map(LogPosition::get_segment_index).fold(first_index, u32::min);
        }
        // A batch record may refer to the previous segment.
        Ok(first_index.saturating_sub(1))
    }
}

/// Returns the results of [`Store::count_sealed_segments`] and [`Store::count_catch_up_segments`],
/// for a store that is not open. It writes no file, so it works on a full disk.
pub fn read_sealed_counts(
    file_system: Arc<dyn FileSystem>,
    network: &Network,
    own_index: ValidatorIndex,
) -> Result<[SealedCounts; 2]> {
    let Some(state) = SavedState::read_file(&*file_system, network, own_index)? else {
        return Ok(Default::default());
    };
    let file_system: Arc<dyn FileSystem> = Arc::new(ReadOnlyFileSystem::new(file_system));
    let (point, history) = (SealingPoint::from(&state), History::open_view(&file_system)?);
    Ok([
        point.count_segments(&history, read_replay_position(&*file_system)?)?,
        point.count_catch_up_segments(&history, &*file_system)?,
    ])
}
