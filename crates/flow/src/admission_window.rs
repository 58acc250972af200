//! The number of unanswered transfers up to which a client takes new ones.
//!
//! The window is what the client has recently settled within the target latency. While receipts are
//! faster than that it grows several times in each round trip, and while they are slower it shrinks,
//! whichever resource is the bottleneck. See `journal/admission-window.md`.

use std::collections::BTreeMap;

use pelham_types::{Timing, ValidatorIndex, client_protocol::HEARTBEAT_INTERVAL};

use crate::config::{
    INITIAL_TRANSFERS, MAX_RATED_LATENCY_FACTOR, MIN_QUEUE_TRANSFERS, MIN_WINDOW_TRANSFERS,
    get_target_latency_ms,
};

/// The time constant of all estimates.
const MEMORY_MS: f64 = 1000.0;

/// A gateway repeats its fair window with each heartbeat, for as long as there is one.
const FAIR_WINDOW_LIFETIME_MS: u64 = HEARTBEAT_INTERVAL.as_millis() as u64 + 50;

/// One client's estimates of its throughput and its latency, and its gateways' grants.
#[derive(Default)]
pub struct AdmissionWindow {
    target_latency_ms: f64,
    /// The member's, in transfers per second, or 0.
    rate_limit: u32,
    now_ms: u64,
    /// Until this time, gateways have proved that the network has no spare capacity.
    full_until_ms: u64,
    /// Each gateway's last fair window, and its time.
    fair_windows: BTreeMap<ValidatorIndex, (u32, u64)>,
    // These sums decay with `MEMORY_MS`.
    answered_count: f64,
    latency_sum_ms: f64,
    /// The time for which there have been results.
    active_ms: f64,
    /// The most transfers that a grant can justify, as of its last results.
    max_rated_count: f64,
}

impl AdmissionWindow {
    /// Creates the window of a client without history.
    pub fn new(timing: Timing) -> Self {
        Self { target_latency_ms: get_target_latency_ms(timing) as f64, ..Self::default() }
    }

    /// Replaces the timing, whose tick the validators may have chosen above the configured one.
    pub fn set_timing(&mut self, timing: Timing) {
        self.target_latency_ms = get_target_latency_ms(timing) as f64;
    }

    /// Lets a client without history have a second of its member's `rate_limit` unanswered.
    pub fn set_rate_limit(&mut self, rate_limit: Option<u32>) {
        self.rate_limit = rate_limit.unwrap_or(0);
    }

    /// Ages the estimates.
    pub fn advance_time(&mut self, now_ms: u64) {
        let decay = (-(now_ms.saturating_sub(self.now_ms) as f64) / MEMORY_MS).exp();
        self.now_ms = self.now_ms.max(now_ms);
        self.fair_windows.retain(|_, (_, time_ms)| now_ms <= *time_ms + FAIR_WINDOW_LIFETIME_MS);
        self.answered_count *= decay;
        self.latency_sum_ms *= decay;
        self.active_ms = self.active_ms * decay + MEMORY_MS * (1.0 - decay);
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

    /// Records that `gateway` grants the client `transfer_count` of what the network can certify in time.
    pub fn record_fair_window(&mut self, gateway: ValidatorIndex, transfer_count: u32) {
        self.fair_windows.insert(gateway, (transfer_count, self.now_ms));
    }

    /// Returns the median fair window, if most of `gateway_count` gateways report one.
    fn get_fair_count(&self, gateway_count: usize) -> Option<f64> {
        let mut counts = Vec::from_iter(self.fair_windows.values().map(|(count, _)| *count));
        counts.sort_unstable();
        (2 * counts.len() > gateway_count).then(|| counts[counts.len() / 2].into())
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

    /// Returns the most transfers that should be unanswered, while `gateway_count` gateways respond.
    pub fn get_size(&self, gateway_count: usize) -> u64 {
        let latency_ms = self.latency_sum_ms / (self.answered_count + 1.0);
        let measured_count = self.count_within_target(latency_ms.clamp(MEMORY_MS / 4.0, MEMORY_MS));
        // An attack raises the latency too, and a smaller window would not lower it again.
        let fair_count = self.get_fair_count(gateway_count).unwrap_or(0.0);
        let rated_count = fair_count.min(self.max_rated_count);
        let initial_count = INITIAL_TRANSFERS.max(self.rate_limit.into());
        let burst_count = initial_count.max(fair_count)
            * (1.8 - 2.0 * latency_ms / self.target_latency_ms).clamp(0.0, 1.0);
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

    use super::*;

    /// Offers `offered_count` transfers every 10 ms for 20 s, to a queue that serves `capacity_count` in
    /// that time, each after at least `base_ms`. The client is its gateway's only debtor. Returns the
    /// results per second and the highest latency, both of the last 10 s.
    fn simulate_load(offered_count: u64, capacity_count: u64, base_ms: u64) -> (u64, u64) {
        let mut window = AdmissionWindow::new(Timing::from_round_trip(30));
        let (mut pending, mut answered_count, mut max_ms) = (VecDeque::new(), 0, 0);
        for now_ms in (10..=20_000).step_by(10) {
            window.advance_time(now_ms);
            window.record_fair_window(ValidatorIndex(0), 60_000.min(8 * pending.len() as u32));
            let free_count = window.get_size(1).saturating_sub(pending.len() as u64);
            pending.extend((0..offered_count.min(free_count)).map(|_| now_ms));
            let due_count = pending.partition_point(|time_ms| time_ms + base_ms <= now_ms);
            let count = due_count.min(capacity_count as usize);
            let Some(admitted_at_ms) = pending.drain(..count).next() else { continue };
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
    fn only_a_majority_of_gateways_widens_the_window_and_only_while_it_repeats_that() {
        let mut window = AdmissionWindow::new(Timing::from_round_trip(30));
        let initial_size = window.get_size(7);
        (0..3).for_each(|index| window.record_fair_window(ValidatorIndex(index), u32::MAX));
        assert_eq!(window.get_size(7), initial_size);
        (3..7).for_each(|index| window.record_fair_window(ValidatorIndex(index), 40_000));
        assert_eq!(window.get_size(7), 40_000 + MIN_WINDOW_TRANSFERS as u64);
        window.advance_time(FAIR_WINDOW_LIFETIME_MS + 1);
        assert_eq!(window.get_size(7), initial_size);
    }

    /// Under attack, most gateways can need 370 ms to store the first batches of a client without history.
    #[test]
    #[should_panic(expected = "the peak load was refused")]
    fn known_issue_largest_bank_fills_its_initial_window_before_a_late_grant() {
        let mut window = AdmissionWindow::new(Timing::from_round_trip(30));
        window.advance_time(370);
        assert!(window.get_size(7) >= 8100 * 370 / 1000, "the peak load was refused");
    }

    #[test]
    fn rated_load_passes_a_network_that_is_slow_for_another_reason() {
        let (rate, max_ms) = simulate_load(300, 1000, 1900);
        assert!(rate > 28_500 && max_ms == 1900, "{rate}/s, {max_ms} ms");
    }
}
