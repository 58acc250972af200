//! Congestion control: the limit on a client's unanswered weight. Time is an argument.
//!
//! Validators seal whatever their gateways have queued, so excess load makes batches larger and
//! rounds longer before anything is refused. The signal is therefore delay, as in FAST TCP: each
//! receipt moves the window toward the weight that the network answers in the *target latency*.
//! An attack can exceed the target at any load, and a smaller window then gains nothing. So the
//! additive increase is large: it carries the design load of a large member at twice the target.
//!
//! Below capacity the window is several times the unanswered weight, and has no effect. Above it,
//! the windows of all clients add up to the network's capacity times the target. The additive
//! increase makes them converge to equal shares, and the minimum exempts small members.

use pelham_types::Timing;

/// The window of a client that has seen no late receipt lately: about 32,000 transfers of 2 KB.
const INITIAL_WEIGHT: f64 = 65_536.0;
/// About 1,200 transfers of 2 KB.
const MIN_WEIGHT: f64 = 2560.0;
/// The additive increase for each window of receipts.
const INCREASE_WEIGHT: f64 = 8192.0;
/// The part of the distance to its target that the window moves for each window of receipts.
const GAIN: f64 = 0.7;
/// The largest ratio of the target to a latency that counts.
const MAX_LATENCY_RATIO: f64 = 8.0;
/// The window grows up to this multiple of the unanswered weight.
const HEADROOM_FACTOR: f64 = 4.0;
/// The target latency in protocol steps. A healthy transfer takes about 8.
const TARGET_STEP_COUNT: u64 = 28;
/// A wide-area network under full attack has a median latency of about 1 s.
const MIN_TARGET_MS: u64 = 1500;
/// The time without congestion after which the window is at least the initial one.
const RECOVERY_MS: u64 = 10_000;

pub(super) struct CongestionWindow {
    target_ms: u64,
    limit_weight: f64,
    pending_weight: u64,
    /// Whether no gateway has room for a bundle.
    is_blocked: bool,
    /// The last time at which a receipt came within the target, until the window has closed.
    timely_at_ms: Option<u64>,
    /// The last time at which a bundle was older than the target or, since then, the window was full.
    congested_at_ms: Option<u64>,
}

impl CongestionWindow {
    pub fn new(Timing { round_trip_ms, tick_ms }: Timing) -> Self {
        Self {
            target_ms: MIN_TARGET_MS.max(TARGET_STEP_COUNT * (tick_ms + round_trip_ms / 2)),
            limit_weight: INITIAL_WEIGHT,
            pending_weight: 0,
            is_blocked: false,
            timely_at_ms: Some(0),
            congested_at_ms: None,
        }
    }

    pub fn get_limit_weight(&self) -> u64 {
        (if self.is_blocked { MIN_WEIGHT } else { self.limit_weight }) as u64
    }

    /// Returns whether congestion limits the client's load.
    fn is_limiting(&self) -> bool {
        self.congested_at_ms.is_some() && self.pending_weight as f64 >= 0.9 * self.limit_weight
    }

    pub fn add_weight(&mut self, weight: u32) {
        self.pending_weight += u64::from(weight);
    }

    pub fn remove_weight(&mut self, weight: u32) {
        self.pending_weight -= u64::from(weight);
    }

    /// Records the receipt of a bundle that has not been removed yet.
    pub fn record_receipt(&mut self, now_ms: u64, weight: u32, latency_ms: u64) {
        if latency_ms <= self.target_ms {
            self.timely_at_ms = Some(now_ms);
        }
        let ratio = (self.target_ms as f64 / latency_ms as f64).min(MAX_LATENCY_RATIO);
        let change_per_weight = GAIN * (ratio - 1.0) + INCREASE_WEIGHT / self.limit_weight;
        let max_weight = self.limit_weight.max(HEADROOM_FACTOR * self.pending_weight as f64);
        self.limit_weight = (self.limit_weight + change_per_weight * f64::from(weight))
            .clamp(MIN_WEIGHT, max_weight);
    }

    /// Closes the unused part of the window once, if bundles are overdue and no receipt is timely.
    /// Faulty gateways cannot cause that while others carry some of the load.
    pub fn advance_time(&mut self, now_ms: u64, oldest_age_ms: u64) {
        let is_overdue = oldest_age_ms > self.target_ms;
        let is_stale = |time_ms: &mut u64| now_ms > *time_ms + self.target_ms / 2;
        if oldest_age_ms > self.target_ms * 4 / 3 && self.timely_at_ms.take_if(is_stale).is_some() {
            self.limit_weight = (self.pending_weight as f64).clamp(MIN_WEIGHT, self.limit_weight);
        }
        if is_overdue || self.is_limiting() {
            self.congested_at_ms = Some(now_ms);
        } else if self.congested_at_ms.take_if(|time_ms| now_ms > *time_ms + RECOVERY_MS).is_some()
        {
            self.limit_weight = self.limit_weight.max(INITIAL_WEIGHT);
        }
    }

    /// Keeps the window at its minimum while a refused bundle of `age_ms` has no gateway. After a
    /// sudden overload that happens well before any receipt is late.
    pub fn record_refused_bundle(&mut self, age_ms: Option<u64>) {
        self.is_blocked = age_ms > Some(self.target_ms / 12);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const STEP_MS: u64 = 10;
    const DURATION_MS: u64 = 40_000;

    /// Offers each of `rates` (weight per second) through its own window to one queue that serves
    /// `capacity` (weight per second) and answers `base_latency_ms` later. Returns each client's
    /// answered rate and the highest latency, both over the second half of the run.
    fn run_clients(rates: &[u64], capacity: u64, base_latency_ms: u64) -> (Vec<u64>, u64) {
        let timing = Timing { round_trip_ms: 1, tick_ms: 25 };
        let mut windows: Vec<_> = rates.iter().map(|_| CongestionWindow::new(timing)).collect();
        let (mut sent_weights, mut answered) = (vec![0; rates.len()], vec![0; rates.len()]);
        // Each bundle's client, weight, and times of sending and of the receipt.
        let mut bundles = VecDeque::<(usize, u32, u64, u64)>::new();
        let (mut idle_at_us, mut max_latency_ms) = (0, 0);
        for now_ms in (0..DURATION_MS).step_by(STEP_MS as usize) {
            while let Some((client, weight, sent_at_ms, _)) =
                bundles.pop_front_if(|bundle| bundle.3 <= now_ms)
            {
                windows[client].record_receipt(now_ms, weight, now_ms - sent_at_ms);
                windows[client].remove_weight(weight);
                if now_ms >= DURATION_MS / 2 {
                    answered[client] += u64::from(weight);
                    max_latency_ms = max_latency_ms.max(now_ms - sent_at_ms);
                }
            }
            for (client, window) in windows.iter_mut().enumerate() {
                let oldest = bundles.iter().find(|bundle| bundle.0 == client);
                window.advance_time(now_ms, oldest.map_or(0, |bundle| now_ms - bundle.2));
                let free_weight =
                    (window.limit_weight as u64).saturating_sub(window.pending_weight);
                let weight = free_weight.min(rates[client] * now_ms / 1000 - sent_weights[client]);
                if weight > 0 {
                    sent_weights[client] += weight;
                    window.add_weight(weight as u32);
                    idle_at_us = idle_at_us.max(now_ms * 1000) + weight * 1_000_000 / capacity;
                    let receipt_at_ms = idle_at_us / 1000 + base_latency_ms;
                    bundles.push_back((client, weight as u32, now_ms, receipt_at_ms));
                }
            }
        }
        (answered.iter().map(|weight| weight * 2000 / DURATION_MS).collect(), max_latency_ms)
    }

    #[test]
    fn overload_uses_the_capacity_at_the_target_latency_and_spares_small_clients() {
        for factor in [2, 4, 20] {
            let rates = [50_000 * factor, 30_000 * factor, 20_000 * factor, 500];
            let (answered, max_latency_ms) = run_clients(&rates, 100_000, 250);
            assert!(answered.iter().sum::<u64>() > 98_000, "x{factor}: {answered:?}");
            assert!(answered[3] >= 495, "x{factor}: {answered:?}");
            assert!(max_latency_ms < MIN_TARGET_MS * 5 / 4, "x{factor}: {max_latency_ms} ms");
        }
    }

    #[test]
    fn threefold_latency_does_not_limit_a_load_below_capacity() {
        let (answered, max_latency_ms) = run_clients(&[62_000, 500], 1_000_000, 3 * 250);
        assert_eq!(answered, [62_000, 500]);
        assert!(max_latency_ms <= 3 * 250 + 2 * STEP_MS);
    }

    #[test]
    fn attack_that_exceeds_the_target_latency_does_not_limit_large_members() {
        for (rate, latency_ms) in [(17_000, 2000), (7000, 3000)] {
            let (answered, _) = run_clients(&[rate], 1_000_000, latency_ms);
            assert!(answered[0] >= rate * 99 / 100, "{latency_ms} ms: {answered:?}");
        }
    }

    #[test]
    fn bundle_that_no_gateway_accepts_closes_the_window_before_any_receipt_is_late() {
        let mut window = CongestionWindow::new(Timing { round_trip_ms: 1, tick_ms: 25 });
        window.add_weight(5000);
        let limits = [Some(100), Some(130), None].map(|age_ms| {
            window.record_refused_bundle(age_ms);
            window.get_limit_weight() as f64
        });
        assert_eq!(limits, [INITIAL_WEIGHT, MIN_WEIGHT, INITIAL_WEIGHT]);
    }

    #[test]
    fn outage_closes_the_window_and_recovery_restores_it() {
        let mut window = CongestionWindow::new(Timing { round_trip_ms: 1, tick_ms: 25 });
        window.add_weight(5000);
        window.advance_time(MIN_TARGET_MS, MIN_TARGET_MS);
        assert!(!window.is_limiting());
        window.advance_time(2500, 2500);
        assert!(window.is_limiting());
        assert_eq!(window.get_limit_weight(), 5000);
        window.remove_weight(5000);
        window.advance_time(2501 + RECOVERY_MS, 0);
        assert_eq!(window.limit_weight, INITIAL_WEIGHT);
    }
}
