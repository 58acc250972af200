//! A token bucket for input, whose cost is known only after it has been read.

use pelham_flow::{Rate, TokenBucket};

/// Bounds the debt, so that an ended flood is soon forgotten.
const MAX_DEBT_US: u64 = 1_000_000;

/// Admits a steady rate, and a burst of `burst_us` times that rate.
pub(super) struct RateLimiter {
    bucket: TokenBucket,
    rate: Rate,
}

impl RateLimiter {
    pub(super) fn new(bytes_per_second: u64, burst_us: u64) -> Self {
        let rate = Rate {
            per_second: bytes_per_second.max(1),
            burst: bytes_per_second * burst_us / 1_000_000,
        };
        Self { bucket: TokenBucket::new(rate), rate }
    }

    /// Records input that arrived between `since_us` and `now_us`, so that the backlog of a pause
    /// doesn't count as a burst. If the bucket is now in debt, returns when it no longer is.
    pub(super) fn charge_input(
        &mut self,
        since_us: u64,
        now_us: u64,
        cost_bytes: usize,
    ) -> Option<u64> {
        if self.bucket.get_delay_us(now_us, 0) < MAX_DEBT_US {
            let refill_us = now_us.saturating_sub(since_us) + MAX_DEBT_US;
            let max_cost_bytes =
                self.rate.burst + self.rate.per_second.saturating_mul(refill_us) / 1_000_000;
            self.bucket.charge_tokens(since_us, max_cost_bytes.min(cost_bytes as u64));
        }
        let delay_us = self.bucket.get_delay_us(now_us, 0);
        (delay_us > 0).then_some(now_us + delay_us)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn admits_one_burst_and_then_its_rate() {
        let mut limiter = RateLimiter::new(1_000_000, 500_000);
        let (mut now_us, mut admitted_bytes) = (0, 0);
        while now_us < 10_000_000 {
            admitted_bytes += 1000;
            now_us = limiter.charge_input(now_us, now_us, 1000).unwrap_or(now_us);
        }
        assert_eq!(admitted_bytes, 10_500_000);
    }

    #[test]
    fn admits_backlog_of_a_pause() {
        let mut limiter = RateLimiter::new(1_000_000, 100_000);
        assert_eq!(limiter.charge_input(0, 2_000_000, 2_000_000), None);
        assert_eq!(limiter.charge_input(0, 2_000_000, 200_000), Some(2_100_000));
    }
}
