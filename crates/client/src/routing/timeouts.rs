//! The router's timeouts, derived from the network's timing.
//!
//! Lateness is measured in certified blocks where possible. Blocks slow down when the whole network
//! does, and no single gateway can change their pace. Wall-clock limits remain as a fallback,
//! because an idle network produces blocks slowly and a dropped bundle does not wake it. They
//! stretch, within a bound, with the times that recent bundles took.

use pelham_types::{BATCH_WINDOW_ROUNDS, Height, Timing, client_protocol::HEARTBEAT_INTERVAL};

use super::route::{Attempt, Route, Stage};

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
    /// The time for which reports about a finished bundle are collected.
    pub verdict_ms: u64,
    round_ms: u64,
    dissemination: Deadline,
    availability: Deadline,
    receipt: Deadline,
    /// The start of the newest attempt that got its receipt in the usual time.
    timely_attempt_at_ms: u64,
    /// The start of the newest attempt that became available.
    available_attempt_at_ms: u64,
}

/// Passes after both `block_count` and `min_ms`, or after `max_ms`. Both stretch with `mean_ms`.
#[derive(Clone, Copy, Default)]
struct Deadline {
    block_count: u64,
    min_ms: u64,
    /// The percentage of `mean_ms` to which `min_ms` stretches.
    min_percent: u64,
    max_ms: u64,
    mean_ms: Option<u64>,
    /// The most to which `min_ms` stretches.
    stretch_limit_ms: u64,
}

impl Deadline {
    fn record_sample(&mut self, elapsed_ms: u64) {
        let sample_ms = elapsed_ms.min(MAX_STRETCH_FACTOR * self.max_ms / MEAN_MULTIPLIER);
        self.mean_ms =
            Some(self.mean_ms.map_or(sample_ms, |mean_ms| (7 * mean_ms + sample_ms) / 8));
    }

    /// Certified heights advance in jumps on a loaded network, so a block count alone is noisy.
    fn get_min_ms(&self) -> u64 {
        let stretched_ms = self.mean_ms.unwrap_or(0) * self.min_percent / 100;
        self.min_ms.max(stretched_ms.min(self.stretch_limit_ms))
    }

    fn get_limit_ms(&self) -> u64 {
        self.max_ms.max(MEAN_MULTIPLIER * self.mean_ms.unwrap_or(0))
    }
}

impl Timeouts {
    pub fn new(timing: Timing) -> Self {
        let (round_ms, round_trip_ms) = (timing.get_round_ms(), timing.round_trip_ms);
        let initial = Deadline { stretch_limit_ms: u64::MAX, ..Deadline::default() };
        Self {
            silence_ms: 3 * HEARTBEAT_MS,
            connect_ms: 100 + 4 * round_trip_ms,
            close_ms: 1000 + 4 * round_trip_ms,
            reconnect_ms: 500,
            report_ms: HEARTBEAT_MS + round_trip_ms,
            verdict_ms: 2 * round_ms + 200,
            round_ms,
            timely_attempt_at_ms: 0,
            available_attempt_at_ms: 0,
            dissemination: Deadline {
                block_count: 3,
                min_ms: 2 * round_ms + 2 * round_trip_ms + HEARTBEAT_MS,
                min_percent: 250,
                max_ms: (4 * round_ms + 2 * round_trip_ms).max(500),
                ..initial
            },
            availability: Deadline {
                block_count: 4,
                min_ms: 3 * round_ms + 2 * round_trip_ms + HEARTBEAT_MS,
                min_percent: 170,
                max_ms: (6 * round_ms + 2 * round_trip_ms).max(750),
                ..initial
            },
            receipt: Deadline {
                block_count: 7,
                min_ms: 6 * round_ms + round_trip_ms + HEARTBEAT_MS,
                min_percent: 130,
                max_ms: (12 * round_ms + round_trip_ms).max(1500),
                ..initial
            },
        }
    }

    /// Records the time from a bundle's last attempt to the first report of `stage`.
    pub fn record_stage(&mut self, stage: Stage, attempt: Attempt, now_ms: u64) {
        let elapsed_ms = now_ms - attempt.time_ms;
        match stage {
            Stage::Submitted => {}
            Stage::Disseminated => self.dissemination.record_sample(elapsed_ms),
            Stage::Available => {
                self.availability.record_sample(elapsed_ms);
                self.available_attempt_at_ms = self.available_attempt_at_ms.max(attempt.time_ms);
            }
        }
        // Each stage takes at least this much longer, and the later ones may have no sample yet.
        let scale = |deadline: Deadline| deadline.mean_ms.map(|mean_ms| mean_ms * 3 / 2);
        self.availability.mean_ms = self.availability.mean_ms.max(scale(self.dissemination));
        self.receipt.mean_ms = self.receipt.mean_ms.max(scale(self.availability));
    }

    /// Keeps the deadlines before availability within one block of their block counts, at
    /// `block_ms` for each. Otherwise a client's only carrier, by becoming slow, would extend them.
    pub fn limit_stretch(&mut self, block_ms: Option<u64>) {
        for deadline in [&mut self.dissemination, &mut self.availability] {
            deadline.stretch_limit_ms =
                block_ms.map_or(u64::MAX, |block_ms| (deadline.block_count + 1) * block_ms);
        }
    }

    /// Records the receipt of a bundle whose last attempt was `attempt`. Time lost to a gateway
    /// that dropped an earlier one says nothing about the network.
    pub fn record_receipt(&mut self, attempt: Attempt, now_ms: u64) {
        let elapsed_ms = now_ms - attempt.time_ms;
        self.receipt.record_sample(elapsed_ms);
        if elapsed_ms <= self.receipt.get_min_ms() {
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

    /// Returns the time after which a witness that has not reported the stage after `stage` is
    /// joined by another. That is shortly before the stage is overdue.
    pub fn get_second_witness_ms(&self, stage: Stage) -> u64 {
        self.get_deadline(stage).get_min_ms().saturating_sub(self.report_ms) * 9 / 10
    }

    /// Returns whether the next stage of `route` is overdue. From the third hedge on each waits
    /// twice as long, and each overdue receipt extends the deadline by half.
    pub fn is_overdue(&self, route: &Route, elapsed_ms: u64, block_count: u64) -> bool {
        let deadline = self.get_deadline(route.stage);
        let extension_count = if route.stage == Stage::Available { route.overdue_count } else { 0 };
        let half_count =
            u64::from(2 + extension_count) << route.hedge_count.saturating_sub(1).min(8);
        let scale = |value: u64| value * half_count / 2;
        // Batches reach a quorum also while split rounds certify no block.
        let is_overtaken = route.stage < Stage::Available
            && self.available_attempt_at_ms
                > route.attempt.time_ms + self.get_mean_dissemination_ms();
        ((is_overtaken || block_count >= scale(deadline.block_count))
            && elapsed_ms >= scale(deadline.get_min_ms()))
            || elapsed_ms
                >= scale(deadline.get_limit_ms()).min(MAX_HEDGE_DELAY_MS.max(deadline.max_ms))
    }

    /// Returns the deadline of the event that follows `stage`.
    fn get_deadline(&self, stage: Stage) -> Deadline {
        match stage {
            Stage::Submitted => self.dissemination,
            Stage::Disseminated => self.availability,
            Stage::Available => self.receipt,
        }
    }

    /// Returns whether the route's attempt has almost certainly failed: much later ones succeed,
    /// its batch has long lacked a quorum, or a batch sealed at its time has expired.
    pub fn is_lost(&self, route: &Route, now_ms: u64, height: Height) -> bool {
        let Attempt { time_ms, height: attempt_height } = route.attempt;
        let block_count = height.saturating_sub(attempt_height);
        let is_overtaken = self.timely_attempt_at_ms > time_ms + self.dissemination.get_limit_ms();
        let is_withheld = route.stage == Stage::Disseminated
            && block_count >= 2 * self.availability.block_count
            && now_ms > time_ms + self.availability.get_limit_ms();
        let is_expired =
            block_count > 2 * BATCH_WINDOW_ROUNDS && now_ms > time_ms + 2 * self.receipt.max_ms;
        // A slow network reorders bundles, so its evidence counts only after a longer wait.
        let is_conclusive = !self.is_network_slow()
            || (route.stage < Stage::Available && now_ms > time_ms + self.receipt.get_limit_ms());
        is_expired || ((is_overtaken || is_withheld) && is_conclusive)
    }
}
