//! The router's timeouts, derived from the network's timing.
//!
//! Lateness is measured in certified blocks where possible. Blocks slow down when the whole network
//! does, and no single gateway can change their pace. Wall-clock limits remain as a fallback,
//! because an idle network produces blocks slowly and a dropped bundle does not wake it. They
//! stretch, within a bound, with the times that recent bundles took.

use pelham_types::{BATCH_WINDOW_ROUNDS, Height, Timing, client_protocol::HEARTBEAT_INTERVAL};

use super::route::Attempt;

const HEARTBEAT_MS: u64 = HEARTBEAT_INTERVAL.as_millis() as u64;
/// The longest wall-clock wait between two hedges of one bundle.
const MAX_HEDGE_DELAY_MS: u64 = 8000;
/// A wall-clock limit is at least this multiple of the mean time that recent bundles took.
const MEAN_MULTIPLIER: u64 = 3;
/// The most by which slow bundles, which a gateway can cause, stretch a wall-clock limit.
const MAX_STRETCH_FACTOR: u64 = 5;
/// The refusals of a bundle that are retried at once, because faulty gateways may have sent them.
const IMMEDIATE_RETRY_COUNT: u32 = 2;
/// The most times that the wait after a refusal doubles.
const MAX_BACKOFF_DOUBLINGS: u32 = 3;

#[derive(Clone, Copy)]
pub(super) struct Timeouts {
    /// The gap between heartbeats after which a gateway is not used.
    pub silence_ms: u64,
    /// The time after which an unfinished connection attempt gets a substitute.
    pub connect_ms: u64,
    /// The time after which an unusable connection is closed, because TCP has backed off.
    pub close_ms: u64,
    /// The time before a failed connection is opened again.
    pub reconnect_ms: u64,
    /// The time within which a witness reports a bundle that it already has.
    pub report_ms: u64,
    /// The time after which a witness that has not reported a bundle is joined by another.
    pub second_witness_ms: u64,
    /// The time for which reports about a finished bundle are collected.
    pub verdict_ms: u64,
    round_ms: u64,
    dissemination: Deadline,
    receipt: Deadline,
    /// The start of the newest attempt that got its receipt in the usual time.
    timely_attempt_at_ms: u64,
}

/// Passes after both `block_count` and `min_ms`, or after `max_ms`. Both stretch with `mean_ms`.
#[derive(Clone, Copy)]
struct Deadline {
    block_count: u64,
    min_ms: u64,
    /// The percentage of `mean_ms` to which `min_ms` stretches.
    min_percent: u64,
    max_ms: u64,
    mean_ms: Option<u64>,
}

impl Deadline {
    fn record_sample(&mut self, elapsed_ms: u64) {
        let sample_ms = elapsed_ms.min(MAX_STRETCH_FACTOR * self.max_ms / MEAN_MULTIPLIER);
        self.mean_ms =
            Some(self.mean_ms.map_or(sample_ms, |mean_ms| (7 * mean_ms + sample_ms) / 8));
    }

    /// Certified heights advance in jumps on a loaded network, so a block count alone is noisy.
    fn get_min_ms(&self) -> u64 {
        self.min_ms.max(self.mean_ms.unwrap_or(0) * self.min_percent / 100)
    }

    fn get_limit_ms(&self) -> u64 {
        self.max_ms.max(MEAN_MULTIPLIER * self.mean_ms.unwrap_or(0))
    }
}

impl Timeouts {
    pub fn new(Timing { round_trip_ms, tick_ms }: Timing) -> Self {
        // A round is two steps, and a step takes a tick or a one-way trip.
        let round_ms = (2 * tick_ms).max(round_trip_ms);
        Self {
            silence_ms: 3 * HEARTBEAT_MS,
            connect_ms: 100 + 4 * round_trip_ms,
            close_ms: 1000 + 4 * round_trip_ms,
            reconnect_ms: 500,
            report_ms: HEARTBEAT_MS + round_trip_ms,
            second_witness_ms: 3 * round_ms / 2 + round_trip_ms,
            verdict_ms: 2 * round_ms + 200,
            round_ms,
            timely_attempt_at_ms: 0,
            dissemination: Deadline {
                block_count: 3,
                min_percent: 250,
                min_ms: 2 * round_ms + 2 * round_trip_ms + HEARTBEAT_MS,
                max_ms: (4 * round_ms + 2 * round_trip_ms).max(500),
                mean_ms: None,
            },
            receipt: Deadline {
                block_count: 8,
                min_percent: 130,
                min_ms: 7 * round_ms + round_trip_ms + HEARTBEAT_MS,
                max_ms: (12 * round_ms + round_trip_ms).max(1500),
                mean_ms: None,
            },
        }
    }

    /// Records the time from a bundle's last attempt to the report of its dissemination.
    pub fn record_dissemination(&mut self, elapsed_ms: u64) {
        self.dissemination.record_sample(elapsed_ms);
        // The receipt follows after at least as long again, and no receipt may have come yet.
        self.receipt.mean_ms = self.receipt.mean_ms.max(self.dissemination.mean_ms.map(|x| 2 * x));
    }

    /// Records the receipt of a bundle whose last attempt was `attempt`. Time lost to a gateway
    /// that dropped an earlier one says nothing about the network.
    pub fn record_receipt(&mut self, attempt: Attempt, now_ms: u64) {
        let elapsed_ms = now_ms - attempt.time_ms;
        self.receipt.record_sample(elapsed_ms);
        if elapsed_ms <= self.receipt.min_ms {
            self.timely_attempt_at_ms = self.timely_attempt_at_ms.max(attempt.time_ms);
        }
    }

    /// Returns the time that recent bundles took to reach a witness, which is about a round.
    pub fn get_mean_dissemination_ms(&self) -> u64 {
        self.dissemination.mean_ms.unwrap_or(0)
    }

    /// Returns the wait before the upload of a bundle that has been refused `refusal_count` times.
    pub fn get_backoff_ms(&self, refusal_count: u32) -> u64 {
        let doubling_count = refusal_count.checked_sub(IMMEDIATE_RETRY_COUNT + 1);
        doubling_count.map_or(0, |count| self.round_ms << count.min(MAX_BACKOFF_DOUBLINGS))
    }

    /// Returns whether the average bundle takes so long that it would be hedged.
    pub fn is_network_slow(&self) -> bool {
        [self.dissemination, self.receipt]
            .iter()
            .any(|deadline| deadline.mean_ms > Some(deadline.max_ms))
    }

    /// Returns whether the next hedge is due. From the third on, each waits twice as long.
    pub fn is_overdue(
        &self,
        is_disseminated: bool,
        hedge_count: u32,
        elapsed_ms: u64,
        block_count: u64,
    ) -> bool {
        let deadline = if is_disseminated { self.receipt } else { self.dissemination };
        let factor = 1 << hedge_count.saturating_sub(1).min(8);
        (block_count >= deadline.block_count * factor
            && elapsed_ms >= deadline.get_min_ms() * factor)
            || elapsed_ms
                >= (deadline.get_limit_ms() * factor).min(MAX_HEDGE_DELAY_MS.max(deadline.max_ms))
    }

    /// Returns whether `attempt` has almost certainly failed: much later ones succeed promptly, or
    /// a batch sealed at its time can no longer enter a block.
    pub fn is_lost(&self, attempt: Attempt, now_ms: u64, height: Height) -> bool {
        let is_overtaken = self.timely_attempt_at_ms > attempt.time_ms + self.dissemination.max_ms;
        let is_expired = height.saturating_sub(attempt.height) > 2 * BATCH_WINDOW_ROUNDS
            && now_ms > attempt.time_ms + 2 * self.receipt.max_ms;
        is_expired || (is_overtaken && !self.is_network_slow())
    }
}
