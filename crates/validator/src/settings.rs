//! The validator's fixed timeouts.

use pelham_consensus::Timeouts;
use pelham_store::StoreConfig;
use pelham_types::Timing;

/// A vote must be fsynced and delivered within the stall timeout. Otherwise every validator votes
/// twice in every round, and none finalizes. Disks do not get faster with a shorter tick.
const MIN_STALL_US: u64 = 320_000;

/// Timeouts, all derived from the genesis timing. Safety depends on none of them.
#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// The least time between two consensus steps.
    pub tick_us: u64,
    /// The longest time that ACKs, READYs and header shares wait for a consensus step.
    pub flush_interval_us: u64,
    /// The longest time that a step waits for the execution of a block that was just finalized.
    pub execution_wait_us: u64,
    /// The longest time that a proposal waits for the previous round's frames after a cut-off.
    pub backlog_wait_us: u64,
    /// Whether a batch leaves with the round's proposal, a step before it must. Over long links
    /// validators are up to a step apart, and a fifth of the batches that leave with the vote miss
    /// their round. Over short links the extra step only adds delay. See `journal/step-timing.md`.
    pub is_sealing_with_proposal: bool,
    /// The timeouts of a round.
    pub timeouts: Timeouts,
    /// How long missing data may still arrive in a frame before it is fetched.
    pub fetch_delay_us: u64,
    /// How long a peer has to answer a fetch before another one is asked.
    pub fetch_timeout_us: u64,
    /// The store's cache sizes and checkpoint intervals.
    pub store: StoreConfig,
}

impl Settings {
    /// Returns the default settings for `timing`.
    pub fn from_timing(timing: Timing) -> Self {
        let (tick_us, round_trip_us) = (timing.tick_ms * 1000, timing.round_trip_ms * 1000);
        let step_us = tick_us + round_trip_us / 2;
        Self {
            tick_us,
            flush_interval_us: 2 * step_us,
            execution_wait_us: step_us / 2,
            backlog_wait_us: round_trip_us + tick_us / 2,
            is_sealing_with_proposal: round_trip_us >= tick_us,
            timeouts: Timeouts {
                grace_us: tick_us.max(round_trip_us) / 2,
                collection_us: tick_us + round_trip_us,
                stall_us: (8 * step_us).max(MIN_STALL_US),
                split_interval_us: step_us,
                idle_round_us: 1_000_000,
            },
            fetch_delay_us: tick_us / 2,
            fetch_timeout_us: 2 * tick_us + 3 * round_trip_us + 30_000,
            store: StoreConfig::default(),
        }
    }
}
