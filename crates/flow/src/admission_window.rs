//! The number of unanswered transfers up to which a client takes new ones.
//!
//! The window is what the client has recently settled within the target latency. While receipts are
//! faster than that it grows several times in each round trip, and while they are slower it shrinks,
//! whichever resource is the bottleneck. See `journal/admission-window.md`.

use pelham_types::{Header, Height, Timing};

use crate::config::{
    BURST_TRANSFERS, MAX_RATED_LATENCY_FACTOR, MIN_OVERLOAD_TRANSFERS_PER_SECOND,
    MIN_QUEUE_TRANSFERS, MIN_WINDOW_TRANSFERS, get_target_latency_ms,
};

/// The time constant of all estimates.
const MEMORY_MS: f64 = 1000.0;

/// One client's estimates of its throughput, its latency and its share of the network's load.
#[derive(Default)]
pub struct AdmissionWindow {
    target_latency_ms: f64,
    now_ms: u64,
    /// The highest block that `block_entry_count` includes.
    height: Height,
    /// Until this time, gateways have proved that the network has no spare capacity.
    full_until_ms: u64,
    // These sums decay with `MEMORY_MS`.
    answered_count: f64,
    latency_sum_ms: f64,
    own_entry_count: f64,
    block_entry_count: f64,
    /// The time for which there have been results.
    active_ms: f64,
    /// The most transfers that the client's share can justify, as of its last results.
    max_rated_count: f64,
}

impl AdmissionWindow {
    /// Creates the window of a client without history.
    pub fn new(timing: Timing) -> Self {
        Self { target_latency_ms: get_target_latency_ms(timing) as f64, ..Self::default() }
    }

    /// Ages the estimates.
    pub fn advance_time(&mut self, now_ms: u64) {
        let decay = (-(now_ms.saturating_sub(self.now_ms) as f64) / MEMORY_MS).exp();
        self.now_ms = self.now_ms.max(now_ms);
        self.answered_count *= decay;
        self.latency_sum_ms *= decay;
        self.own_entry_count *= decay;
        self.block_entry_count *= decay;
        self.active_ms = self.active_ms * decay + MEMORY_MS * (1.0 - decay);
    }

    /// Records that the client has `entry_count` of the entries of the block with `header`.
    pub fn record_entries(&mut self, header: &Header, entry_count: usize) {
        self.own_entry_count += entry_count as f64;
        if header.height > self.height {
            self.height = header.height;
            self.block_entry_count += f64::from(header.entry_count);
        }
    }

    /// Records that `transfer_count` transfers have got their results after `latency_ms`.
    pub fn record_results(&mut self, transfer_count: usize, latency_ms: u64) {
        if self.answered_count < 1.0 {
            self.active_ms = 0.0;
        }
        self.answered_count += transfer_count as f64;
        self.latency_sum_ms += transfer_count as f64 * latency_ms as f64;
        self.max_rated_count = MAX_RATED_LATENCY_FACTOR * self.count_within_target(MEMORY_MS / 4.0);
    }

    /// Records that much of the client's load finds no gateway with room.
    pub fn record_refusals(&mut self) {
        self.full_until_ms = self.now_ms + self.target_latency_ms as u64;
    }

    /// Returns whether gateways have recently had no room for much of the client's load.
    pub fn is_network_full(&self) -> bool {
        self.now_ms < self.full_until_ms
    }

    /// Returns the most transfers that should wait in the client, for their signature or for a gateway.
    pub fn get_queue_size(&self) -> u64 {
        (self.count_within_target(MEMORY_MS / 4.0) / 4.0).max(MIN_QUEUE_TRANSFERS) as u64
    }

    /// Returns the most transfers that should be unanswered.
    pub fn get_size(&self) -> u64 {
        let latency_ms = self.latency_sum_ms / (self.answered_count + 1.0);
        let measured_count = self.count_within_target(latency_ms.clamp(MEMORY_MS / 4.0, MEMORY_MS));
        // An attack raises the latency too, and a smaller window would not lower it again.
        let share = (self.own_entry_count / self.block_entry_count.max(1.0)).min(1.0);
        let overload_count =
            share * MIN_OVERLOAD_TRANSFERS_PER_SECOND * self.target_latency_ms / 1000.0;
        let rated_count =
            (overload_count.powi(2) / measured_count.max(1.0)).min(self.max_rated_count);
        let burst_count =
            BURST_TRANSFERS * (1.8 - 2.0 * latency_ms / self.target_latency_ms).clamp(0.0, 1.0);
        // The first results of a load do not show yet what the client can settle.
        let is_measured = self.active_ms >= MEMORY_MS / 2.0 && self.answered_count >= 1.0;
        let burst_count = if self.is_network_full() && is_measured { 0.0 } else { burst_count };
        (measured_count.max(rated_count).max(burst_count) + MIN_WINDOW_TRANSFERS) as u64
    }

    /// Returns the results per target latency. The first ones of a load arrive together, and stand
    /// for `min_active_ms`.
    fn count_within_target(&self, min_active_ms: f64) -> f64 {
        self.answered_count * self.target_latency_ms / self.active_ms.max(min_active_ms)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use pelham_types::Digest;

    use super::*;

    /// Offers `offered_count` transfers every 10 ms for 20 s, to a queue that serves `capacity_count` in
    /// that time, each after at least `base_ms`. Returns the results per second and the highest
    /// latency, both of the last 10 s.
    fn simulate_load(offered_count: u64, capacity_count: u64, base_ms: u64) -> (u64, u64) {
        let mut window = AdmissionWindow::new(Timing::from_round_trip(30));
        let (mut pending, mut answered_count, mut max_ms) = (VecDeque::new(), 0, 0);
        for now_ms in (10..=20_000).step_by(10) {
            window.advance_time(now_ms);
            let free_count = window.get_size().saturating_sub(pending.len() as u64);
            pending.extend((0..offered_count.min(free_count)).map(|_| now_ms));
            let due_count = pending.partition_point(|time_ms| time_ms + base_ms <= now_ms);
            let count = due_count.min(capacity_count as usize);
            let Some(admitted_at_ms) = pending.drain(..count).next() else { continue };
            let (height, entry_count, zero) = (now_ms, count as u32, Digest::ZERO);
            let header = Header {
                height,
                previous_header: zero,
                block_digest: zero,
                time_ms: now_ms,
                entry_count,
                outcomes_root: zero,
                balances_root: zero,
            };
            window.record_entries(&header, count);
            window.record_results(count, now_ms - admitted_at_ms);
            if now_ms > 10_000 {
                (answered_count, max_ms) =
                    (answered_count + count, max_ms.max(now_ms - admitted_at_ms));
            }
        }
        (answered_count as u64 / 10, max_ms)
    }

    #[test]
    fn overload_settles_the_capacity_within_the_promised_latency() {
        for (capacity_count, factor) in [(500, 2), (500, 10), (3000, 2), (3000, 10)] {
            let (rate, max_ms) = simulate_load(factor * capacity_count, capacity_count, 300);
            assert!(rate == 100 * capacity_count && max_ms < 1500, "{rate}/s, {max_ms} ms");
        }
    }

    #[test]
    fn rated_load_passes_a_network_that_is_slow_for_another_reason() {
        let (rate, max_ms) = simulate_load(300, 1000, 2500);
        assert!(rate > 28_500 && max_ms == 2500, "{rate}/s, {max_ms} ms");
    }
}
