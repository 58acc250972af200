//! How many bytes of payloads a client requests at a time.
//!
//! The window holds what was recently delivered within a *horizon* of about half a second, whether
//! the link or the validators limit that. So a response takes about that long at any bandwidth, and
//! one that takes twice as long is worth a hedge.
//!
//! On a very slow link even the smallest request takes longer, and copies would keep every response
//! from ending. A replica that trickles looks the same. So after a stall, while bytes are arriving,
//! requests are *paced*: one for each delivery, and one *probe* at doubling intervals.
//!
//! Pushes share the link, and no window limits them. They would starve the reads of the older payloads
//! for which a stream waits, so the window is never less than a share of what they deliver.

use std::collections::VecDeque;

use crate::config::{
    INITIAL_DOWNLOAD_BYTES, MAX_DOWNLOAD_BYTES, MAX_HEDGE_FACTOR, MIN_PART_BYTES, PARTS_PER_WINDOW,
};

/// The longest time between two probes.
const MAX_PROBE_INTERVAL_US: u64 = 60_000_000;
/// The window holds at least this share of the bytes that are pushed within a horizon.
const MIN_SHARE_OF_PUSHES: f64 = 0.5;

/// The state of a [`DownloadWindow`] when a request was sent.
#[derive(Clone, Copy, Debug)]
pub struct SendMark {
    sent_at_us: u64,
    delivered_bytes: u64,
}

/// The bytes in flight of a client's large reads, and the rate at which they arrive.
#[derive(Debug)]
pub struct DownloadWindow {
    bytes_per_us: f64,
    min_horizon_us: f64,
    min_latency_us: Option<u64>,
    in_flight_bytes: usize,
    delivered_bytes: u64,
    /// The time and the size of those within the horizon.
    recent_deliveries: VecDeque<(u64, usize)>,
    /// The last delivery or stall, or the time since which bytes are in flight if that is later.
    waiting_since_us: u64,
    /// From a stall until a delivery that takes at most the stall timeout.
    pacing: Option<Pacing>,
    /// The start of the current sample of pushes, and their bytes since then.
    push_sample: (u64, usize),
}

#[derive(Clone, Copy, Debug)]
struct Pacing {
    next_request_at_us: u64,
    probe_interval_us: u64,
    /// Until then, the last delivery shows that the link is busy, even between two responses.
    busy_until_us: u64,
}

impl DownloadWindow {
    /// Creates a window whose horizon is at least `min_horizon_us`.
    pub fn new(min_horizon_us: u64) -> Self {
        Self {
            bytes_per_us: INITIAL_DOWNLOAD_BYTES as f64 / min_horizon_us as f64,
            min_horizon_us: min_horizon_us as f64,
            min_latency_us: None,
            in_flight_bytes: 0,
            delivered_bytes: 0,
            recent_deliveries: VecDeque::new(),
            waiting_since_us: 0,
            pacing: None,
            push_sample: (0, 0),
        }
    }

    /// Exceeds the least latency, so that the window of a distant client grows too.
    fn get_horizon_us(&self) -> f64 {
        let horizon_us = 1.5 * self.min_latency_us.unwrap_or(0) as f64;
        horizon_us.clamp(self.min_horizon_us, MAX_HEDGE_FACTOR * self.min_horizon_us)
    }

    fn get_limit_bytes(&self) -> usize {
        let limit_bytes = (self.bytes_per_us * self.get_horizon_us()).round() as usize;
        limit_bytes.clamp(MIN_PART_BYTES, MAX_DOWNLOAD_BYTES)
    }

    /// Returns the rate without the part that the largest window cannot use.
    fn get_usable_rate(&self) -> f64 {
        self.bytes_per_us.min(MAX_DOWNLOAD_BYTES as f64 / self.get_horizon_us())
    }

    /// Returns the estimate of the rate at which responses arrive.
    pub fn get_bytes_per_us(&self) -> f64 {
        self.bytes_per_us
    }

    /// Returns the size that the next request should have at most.
    pub fn get_part_bytes(&self) -> usize {
        (self.get_limit_bytes() / PARTS_PER_WINDOW).max(MIN_PART_BYTES)
    }

    /// Returns whether no bytes are in flight.
    pub fn is_idle(&self) -> bool {
        self.in_flight_bytes == 0
    }

    /// Adds `size_bytes` to those in flight if they fit, or if there are none.
    pub fn try_reserve_bytes(&mut self, now_us: u64, size_bytes: usize) -> bool {
        if self.is_idle() {
            self.waiting_since_us = now_us;
        } else if self.in_flight_bytes + size_bytes > self.get_limit_bytes() {
            return false;
        }
        self.in_flight_bytes += size_bytes;
        true
    }

    /// Ends a reservation.
    pub fn release_bytes(&mut self, size_bytes: usize) {
        self.in_flight_bytes -= size_bytes;
    }

    /// Returns twice the time that the bytes in flight need, or `size_bytes` if that is more.
    /// An earlier hedge would only compete with the response.
    pub fn get_min_hedge_delay_us(&self, size_bytes: usize) -> u64 {
        (2.0 * self.in_flight_bytes.max(size_bytes) as f64 / self.bytes_per_us) as u64
    }

    /// Returns the time without any delivery after which the window shrinks.
    pub fn get_stall_timeout_us(&self) -> u64 {
        (2.0 * self.get_horizon_us()) as u64
    }

    /// Shrinks the window to a quarter if it has stalled. Silence may be an outage, so it never
    /// lowers the rate below one smallest request in a horizon.
    pub fn detect_stall(&mut self, now_us: u64) {
        if !self.is_idle() && now_us >= self.waiting_since_us + self.get_stall_timeout_us() {
            let min_rate = self.bytes_per_us.min(MIN_PART_BYTES as f64 / self.get_horizon_us());
            self.bytes_per_us = min_rate.max(self.get_usable_rate() / 4.0);
            self.waiting_since_us = now_us;
            let probe_interval_us = self.get_stall_timeout_us();
            let pacing = Pacing { next_request_at_us: now_us, probe_interval_us, busy_until_us: 0 };
            self.pacing.get_or_insert(pacing);
        }
    }

    /// Returns whether requests are paced. `is_receiving` tells whether any response has partly arrived.
    pub fn is_paced(&self, now_us: u64, is_receiving: bool) -> bool {
        self.pacing.is_some_and(|pacing| is_receiving || now_us < pacing.busy_until_us)
    }

    /// Returns whether a paced request is due.
    pub fn is_request_due(&self, now_us: u64) -> bool {
        self.pacing.is_none_or(|pacing| now_us >= pacing.next_request_at_us)
    }

    /// Postpones the next paced request, if one was due.
    pub fn record_paced_request(&mut self, now_us: u64) {
        if let Some(pacing) = self.pacing.as_mut().filter(|x| now_us >= x.next_request_at_us) {
            pacing.next_request_at_us = now_us + pacing.probe_interval_us;
            pacing.probe_interval_us = MAX_PROBE_INTERVAL_US.min(2 * pacing.probe_interval_us);
        }
    }

    /// Records `size_bytes` of verified pushes. If their share is a window of several requests, the
    /// link is not slow, so that also ends the pacing.
    pub fn record_push(&mut self, now_us: u64, size_bytes: usize) {
        let (started_at_us, earlier_bytes) = self.push_sample;
        let (elapsed_us, horizon_us) =
            (now_us.saturating_sub(started_at_us) as f64, self.get_horizon_us());
        if elapsed_us < horizon_us {
            self.push_sample.1 += size_bytes;
            return;
        }
        self.push_sample = (now_us, size_bytes);
        let min_rate = MIN_SHARE_OF_PUSHES * earlier_bytes as f64 / elapsed_us;
        if min_rate * horizon_us >= (PARTS_PER_WINDOW * MIN_PART_BYTES) as f64 {
            (self.bytes_per_us, self.pacing) = (self.bytes_per_us.max(min_rate), None);
        }
    }

    /// Returns the mark of a request that is sent now.
    pub fn mark_request(&self, now_us: u64) -> SendMark {
        SendMark { sent_at_us: now_us, delivered_bytes: self.delivered_bytes }
    }

    /// Records a verified response, whose request has `mark`, and of which `size_bytes` were still
    /// missing. Copies thus lower the rate, and a slow validator that loses against a hedge does not.
    pub fn record_delivery(&mut self, now_us: u64, mark: SendMark, size_bytes: usize) {
        let latency_us = now_us.saturating_sub(mark.sent_at_us).max(1);
        self.delivered_bytes += size_bytes as u64;
        self.waiting_since_us = now_us;
        self.min_latency_us = Some(self.min_latency_us.unwrap_or(u64::MAX).min(latency_us));
        let probe_interval_us = MAX_PROBE_INTERVAL_US.min(2 * latency_us);
        let (next_request_at_us, busy_until_us) = (now_us, now_us + probe_interval_us / 2);
        let is_slow = self.pacing.is_some() && latency_us > self.get_stall_timeout_us();
        self.pacing =
            is_slow.then_some(Pacing { next_request_at_us, probe_interval_us, busy_until_us });
        let horizon_us = self.get_horizon_us();
        self.recent_deliveries.push_back((now_us, size_bytes));
        while self.recent_deliveries.pop_front_if(|x| x.0 + (horizon_us as u64) < now_us).is_some()
        {
        }
        if latency_us as f64 > 1.5 * horizon_us {
            let rate = (self.delivered_bytes - mark.delivered_bytes) as f64 / latency_us as f64;
            self.bytes_per_us = self.bytes_per_us.min(rate.max(self.get_usable_rate() / 2.0));
        } else {
            // Responses arrive in bursts, so a shorter period would overestimate the rate.
            let recent_bytes: usize = self.recent_deliveries.iter().map(|x| x.1).sum();
            self.bytes_per_us = self.bytes_per_us.max(recent_bytes as f64 / horizon_us);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Keeps the window full for a minute over a link that sends one response at a time. Returns
    /// the link's utilization, and the longest time for which a response queued in the last half.
    fn simulate_link(bytes_per_second: u64, base_latency_us: u64) -> (f64, u64) {
        let (mut window, mut responses) =
            (DownloadWindow::new(500_000), VecDeque::<(u64, SendMark, usize)>::new());
        let (mut link_free_at_us, mut max_queue_us) = (0, 0);
        for now_us in (0..60_000_000).step_by(1000) {
            window.detect_stall(now_us);
            while let Some((_, mark, size_bytes)) = responses.pop_front_if(|(x, ..)| *x <= now_us) {
                window.record_delivery(now_us, mark, size_bytes);
                window.release_bytes(size_bytes);
            }
            let size_bytes = window.get_part_bytes();
            while window.try_reserve_bytes(now_us, size_bytes) {
                let transfer_us = size_bytes as u64 * 1_000_000 / bytes_per_second;
                link_free_at_us = link_free_at_us.max(now_us) + transfer_us;
                let mark = window.mark_request(now_us);
                responses.push_back((link_free_at_us + base_latency_us, mark, size_bytes));
                if now_us > 30_000_000 {
                    max_queue_us = max_queue_us.max(link_free_at_us - now_us);
                }
            }
        }
        (window.delivered_bytes as f64 / (60 * bytes_per_second) as f64, max_queue_us)
    }

    #[test]
    fn stalled_window_keeps_a_share_of_fast_pushes_and_is_paced_beside_slow_ones() {
        let stall_window = |pushed_bytes_per_ms| {
            let mut window = DownloadWindow::new(500_000);
            assert!(window.try_reserve_bytes(0, MIN_PART_BYTES));
            for now_us in (0..=8_500_000).step_by(1000) {
                window.detect_stall(now_us);
                window.record_push(now_us, pushed_bytes_per_ms);
            }
            (window.is_paced(8_500_000, true), window.get_limit_bytes())
        };
        assert_eq!(stall_window(20_000), (false, 5_000_000));
        assert_eq!(stall_window(100), (true, MIN_PART_BYTES));
    }

    #[test]
    fn window_fills_a_link_of_any_rate_with_a_short_queue() {
        for bytes_per_second in [100_000, 1_000_000, 10_000_000, 100_000_000] {
            let (utilization, max_queue_us) = simulate_link(bytes_per_second, 50_000);
            assert!(utilization > 0.9, "{bytes_per_second} B/s: {utilization}");
            assert!(max_queue_us <= 2_000_000, "{bytes_per_second} B/s: {max_queue_us} µs");
        }
    }

    #[test]
    fn window_of_a_distant_client_grows() {
        let (utilization, _) = simulate_link(5_000_000, 1_200_000);
        assert!(utilization > 0.4, "{utilization}");
    }
}
