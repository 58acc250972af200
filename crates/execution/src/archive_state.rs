//! What the archive's threads have found, for the tasks that depend on it.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering},
};

use pelham_types::Height;

use crate::{LossState, error::Result, history::RestoredHistory};

/// The archive's lost segments, its reachability and its backlog.
pub struct ArchiveState {
    restored: Arc<RestoredHistory>,
    has_backlog: AtomicBool,
    is_freeing_space: AtomicBool,
    is_unreachable: AtomicBool,
}

impl ArchiveState {
    pub(crate) fn new(restored: Arc<RestoredHistory>) -> Self {
        let (has_backlog, is_freeing_space, is_unreachable) = Default::default();
        Self { restored, has_backlog, is_freeing_space, is_unreachable }
    }

    /// Returns the state of an archived segment, or `None` if it is not known to be lost.
    pub fn get_loss_state(&self, series_name: &str, index: u32) -> Option<LossState> {
        self.restored.get_progress().lost_segments.get_state(series_name, index)
    }

    /// Returns the first segment index of a series, at or above `index`, that is not lost.
    pub fn find_intact_segment(&self, series_name: &str, index: u32) -> u32 {
        self.restored.get_progress().lost_segments.find_intact_index(series_name, index)
    }

    /// Returns the name of the replaced segment to which the archive object `key` belongs, if any.
    pub(crate) fn find_replaced_segment(&self, key: &str) -> Option<String> {
        let (name, _) = key.rsplit('/').next()?.rsplit_once(".part")?;
        let state = self.restored.get_progress().lost_segments.get_file_state(name);
        (state == Some(LossState::Replaced)).then(|| name.into())
    }

    /// Records that an archived segment is lost, or is intact again. That takes effect even if it
    /// cannot be made durable.
    pub fn set_segment_lost(&self, series_name: &str, index: u32, is_lost: bool) -> Result<()> {
        let state = is_lost.then_some(LossState::Detected);
        Ok(self.restored.update_lost_segments(|segments| {
            segments.set_state(series_name, index..index + 1, state);
        })?)
    }

    /// Returns the number of lost segments that no finished pass covers.
    pub fn count_lost_segments(&self) -> u64 {
        self.restored.get_progress().lost_segments.count_unreplaced_segments()
    }

    /// Returns the last height whose chunks a lost segment may have held, or 0.
    pub fn get_last_restored_height(&self) -> Height {
        self.restored.get_progress().last_height
    }

    /// Returns whether the archive holds segments, and did not answer the latest check.
    pub fn is_unreachable(&self) -> bool {
        self.is_unreachable.load(Ordering::Relaxed)
    }

    /// Sets the result of [`Self::is_unreachable`].
    pub fn set_unreachable(&self, is_unreachable: bool) {
        self.is_unreachable.store(is_unreachable, Ordering::Relaxed);
    }

    /// Returns whether sealed segments keep the data directory near its limit. Whatever restores a
    /// lost disk's history must then wait, or it would outrun the archive and fill the disk.
    pub fn has_backlog(&self) -> bool {
        // The archiver reports a backlog only after a move, during which the disk can fill.
        self.has_backlog.load(Ordering::Relaxed) || self.is_freeing_space()
    }

    /// Returns whether the disk is nearly full, and segments are moving. Unlike a backlog, that ends
    /// with an outage, so a catch-up may wait for it.
    pub fn is_freeing_space(&self) -> bool {
        self.is_freeing_space.load(Ordering::Relaxed)
    }

    /// Sets the result of [`Self::is_freeing_space`].
    pub fn set_freeing_space(&self, is_freeing_space: bool) {
        self.is_freeing_space.store(is_freeing_space, Ordering::Relaxed);
    }

    /// Sets the result of [`Self::has_backlog`].
    pub fn set_backlog(&self, has_backlog: bool) {
        self.has_backlog.store(has_backlog, Ordering::Relaxed);
    }
}
