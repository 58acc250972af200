//! The genesis timing, and the timeouts that follow from it.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// The longest protocol step (an fsync and a one-way trip) under which blocks still finalize.
pub const MAX_STEP_US: u64 = 10_000_000;

/// Disks do not get faster with a shorter tick, so the stall timeout has a lower limit.
const MIN_STALL_US: u64 = 320_000;
/// Above this tick, caches hold fewer rounds. See `journal/fresh-memory.md`.
const MAX_FULL_RETENTION_TICK_US: u64 = 60_000;
/// The longest run of unfinalized rounds that extends no timeout. A Byzantine or impaired validator
/// has the lowest tag in at most 36% of rounds, so a longer run has a probability under 2e-6.
const MAX_UNEXTENDED_RUN: u64 = 12;
/// The growth of the extension for each further unfinalized round.
const EXTENSION_INCREMENT_US: u64 = 250_000;
/// Only one round in this many is extended. The others finalize quickly once the delays have ended.
const EXTENDED_ROUND_INTERVAL: u64 = 4;

/// The pace of the protocol. Safety does not depend on it.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Timing {
    /// The round trip of the slowest link between honest validators.
    pub round_trip_ms: u64,
    /// The least tick: the time between two consensus steps of one validator. A validator
    /// chooses a longer one at its start if its machine needs that.
    pub tick_ms: u64,
}

/// The timeouts of all components. Safety depends on none of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TimingPolicy {
    /// The time in which a validator can take a consensus step. No step waits longer for its turn.
    pub tick_us: u64,
    /// The round trip of the slowest link between honest validators.
    pub round_trip_us: u64,
    /// A tick and a one-way trip. It is also the interval between the votes of a split round.
    pub step_us: u64,
    /// How long to collect proposals after n - f have arrived. Covers the slowest honest link.
    pub grace_us: u64,
    /// Collection also ends, a round trip after the own proposal, once none has arrived for this long.
    pub proposal_gap_us: u64,
    /// Collection ends this long after the own proposal, at the latest. That proposal brings
    /// every honest peer into the round, so a round trip and a tick cover all of their proposals.
    pub collection_us: u64,
    /// The longest time that a first vote waits for the own ACKs, and a proposal for those of peers.
    /// Over short links the tick leaves time for them.
    pub ack_wait_us: u64,
    /// How long after the first vote an undecided round counts as split.
    pub stall_us: u64,
    /// The least length of a round while there is nothing to settle.
    pub idle_round_us: u64,
    /// The least time between a validator's batch and its next one without bundles.
    pub clock_interval_us: u64,
    /// The cap of [`Self::get_extension_us`].
    pub max_extension_us: u64,
    /// The longest time that ACKs, READYs and header shares wait for a consensus step.
    pub flush_interval_us: u64,
    /// The same for ACKs that missed the vote of a round without spare voters. Where a tick exceeds
    /// the round trip, CPU time limits the rounds, and these ACKs get no earlier frame.
    pub late_ack_interval_us: u64,
    /// How long a batch waits for others to share its verification and its fsync.
    pub batch_sync_delay_us: u64,
    /// The same while no batch has bundles. Each fsync pads the log, so an idle round has one.
    pub idle_sync_delay_us: u64,
    /// A validator that receives no message for this long may have been paused or cut off.
    pub silence_us: u64,
    /// How long an intermittent validator's first frame of a round waits for a vote or header share.
    pub rejoin_wait_us: u64,
    /// How long after a step a validator starts to send summaries to the peers that it waits for.
    pub summary_delay_us: u64,
    /// The mean time between two such summaries.
    pub summary_interval_us: u64,
    /// The longest time that a step waits for the execution of a block that was just finalized.
    pub execution_wait_us: u64,
    /// The least time between two reads of the sockets. A long tick implies scarce CPU time.
    pub drain_interval_us: u64,
    /// The mean time between two repairs on one link. Blind repeats take multiples of it.
    pub repeat_interval_us: u64,
    /// How long a packet's acknowledgement waits for the next frame.
    pub ack_delay_us: u64,
    /// How long after a packet its link starts to lag, unless the packet is acknowledged.
    pub ack_timeout_us: u64,
    /// How long missing data may still arrive in a frame before it is fetched.
    pub fetch_delay_us: u64,
    /// How long a peer has to answer a fetch before another one is asked. Later answers still count.
    pub fetch_timeout_us: u64,
    /// How long a connection attempt may take before another peer is tried.
    pub connect_timeout_us: u64,
}

impl Timing {
    /// The longest tick that a genesis or an operation may set.
    pub const MAX_TICK_MS: u64 = 1000;

    /// Returns the default pace for validators on their own machines.
    pub fn from_round_trip(round_trip_ms: u64) -> Self {
        Self { round_trip_ms, tick_ms: 25 }
    }

    /// Returns the length of the shortest round: two steps, each a tick or a one-way trip.
    pub fn get_round_ms(&self) -> u64 {
        (2 * self.tick_ms).max(self.round_trip_ms)
    }
}

impl TimingPolicy {
    /// Derives the timeouts from the genesis `timing`.
    pub fn new(timing: Timing) -> Self {
        let (tick_us, round_trip_us) = (timing.tick_ms * 1000, timing.round_trip_ms * 1000);
        let step_us = tick_us + round_trip_us / 2;
        let (ack_delay_us, flush_interval_us) = (5 * step_us / 2, 5 * step_us);
        Self {
            tick_us,
            round_trip_us,
            step_us,
            grace_us: tick_us.max(round_trip_us) / 2,
            proposal_gap_us: tick_us.max(round_trip_us) / 4,
            collection_us: tick_us + 3 * round_trip_us / 2,
            ack_wait_us: tick_us.min(round_trip_us) / 2,
            stall_us: (8 * step_us).max(MIN_STALL_US),
            idle_round_us: 1_000_000,
            clock_interval_us: 500_000,
            // One step brings the last validator into the round, and one carries its answer.
            max_extension_us: 2 * MAX_STEP_US,
            flush_interval_us,
            late_ack_interval_us: if tick_us > round_trip_us { flush_interval_us } else { step_us },
            batch_sync_delay_us: tick_us / 8,
            idle_sync_delay_us: 3 * step_us,
            silence_us: 2 * step_us,
            rejoin_wait_us: step_us / 2,
            summary_delay_us: 3 * step_us / 5,
            summary_interval_us: 3 * step_us / 10,
            execution_wait_us: step_us / 2,
            drain_interval_us: (tick_us / 8).clamp(1000, 10_000),
            repeat_interval_us: 3 * tick_us,
            ack_delay_us,
            ack_timeout_us: round_trip_us + ack_delay_us + tick_us / 2,
            fetch_delay_us: tick_us / 2,
            fetch_timeout_us: 2 * tick_us + 3 * round_trip_us + 30_000,
            connect_timeout_us: 100_000 + 4 * round_trip_us,
        }
    }

    /// Returns for how many rounds memory holds what it holds for `round_count` rounds at a short
    /// tick. A long tick makes rounds large, and a third of them still cover the same time.
    pub fn scale_retention(&self, round_count: u64) -> u64 {
        (round_count * MAX_FULL_RETENTION_TICK_US / self.tick_us.max(1))
            .clamp(round_count.div_ceil(3), round_count)
    }

    /// Returns the time that is added to the grace, collection and stall timeouts of `round`, for a
    /// validator that has opened `stalled_round_count` rounds since it last saw a new certificate.
    pub fn get_extension_us(&self, round: crate::Round, stalled_round_count: u64) -> u64 {
        if !round.is_multiple_of(EXTENDED_ROUND_INTERVAL) {
            return 0;
        }
        let excess_count = stalled_round_count.saturating_sub(MAX_UNEXTENDED_RUN);
        excess_count.saturating_mul(EXTENSION_INCREMENT_US).min(self.max_extension_us)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn retention_covers_a_constant_time_between_its_bounds() {
        let scale_retention =
            |tick_ms| TimingPolicy::new(Timing { round_trip_ms: 1, tick_ms }).scale_retention(24);
        assert_eq!([25, 60, 120, 180, 1000].map(scale_retention), [24, 24, 12, 8, 8]);
    }

    #[test]
    fn extension_grows_linearly_after_a_long_run_up_to_the_cap() {
        let policy = TimingPolicy::new(Timing::from_round_trip(30));
        let extensions_us =
            [0, 12, 13, 14, 92, u64::MAX].map(|run| policy.get_extension_us(8, run));
        assert_eq!(extensions_us, [0, 0, 250_000, 500_000, 20_000_000, 20_000_000]);
        assert_eq!([9, 10, 11].map(|round| policy.get_extension_us(round, 92)), [0; 3]);
    }
}
