//! The validator's tuning parameters.

use pelham_execution::StoreConfig;
use pelham_types::{Timing, TimingPolicy};

/// Parameters that safety does not depend on.
#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// The timeouts.
    pub timing: TimingPolicy,
    /// The least mean time between two steps, while CPU time is ample. It is at most the tick.
    pub min_step_interval_us: u64,
    /// The store's cache sizes and checkpoint intervals.
    pub store: StoreConfig,
    /// The size of the vote log's segments, which are its unit of truncation.
    pub vote_segment_bytes: u32,
}

impl Settings {
    /// Returns the default settings for `timing`.
    pub fn from_timing(timing: Timing) -> Self {
        Self {
            timing: TimingPolicy::new(timing),
            min_step_interval_us: timing.tick_ms * 1000,
            store: StoreConfig::default(),
            vote_segment_bytes: 8 << 20,
        }
    }
}
