//! What the archive's threads have found, for the tasks that depend on it.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use pelham_types::Height;

/// The archive's lost segments, its reachability and its backlog.
#[derive(Default)]
pub struct ArchiveState {
    lost_segment_count: AtomicU64,
    has_backlog: AtomicBool,
    is_freeing_space: AtomicBool,
    is_unreachable: AtomicBool,
    /// 0 stands for `None`.
    first_unsearched_height: AtomicU64,
}

impl ArchiveState {
    /// Returns the number of lost segments whose heights are not all restored.
    pub fn count_lost_segments(&self) -> u64 {
        self.lost_segment_count.load(Ordering::Relaxed)
    }

    /// Sets the result of [`Self::count_lost_segments`].
    pub fn set_lost_segment_count(&self, count: u64) {
        self.lost_segment_count.store(count, Ordering::Relaxed);
    }

    /// Returns whether the archive holds segments, and did not answer the latest check.
    pub fn is_unreachable(&self) -> bool {
        self.is_unreachable.load(Ordering::Relaxed)
    }

    /// Sets the result of [`Self::is_unreachable`].
    pub fn set_unreachable(&self, is_unreachable: bool) {
        self.is_unreachable.store(is_unreachable, Ordering::Relaxed);
    }

    /// Returns the height from which an import may still find the chunks of an earlier disk, or `None`
    /// if no import can run.
    pub fn get_first_unsearched_height(&self) -> Option<Height> {
        Some(self.first_unsearched_height.load(Ordering::Relaxed)).filter(|height| *height > 0)
    }

    /// Sets the result of [`Self::get_first_unsearched_height`].
    pub fn set_first_unsearched_height(&self, height: Option<Height>) {
        self.first_unsearched_height.store(height.unwrap_or(0), Ordering::Relaxed);
    }

    /// Returns whether sealed segments keep the data directory near its limit. Whatever restores a
    /// lost disk's history must then wait, or it would outrun the archive and fill the disk.
    pub fn has_backlog(&self) -> bool {
        // The archiver reports a backlog only after a move, during which the disk can fill.
        self.has_backlog.load(Ordering::Relaxed) || self.is_freeing_space()
    }

    /// Returns whether a catch-up must wait for the archiver, because the disk is nearly full.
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
