//! A token bucket that can go into debt, for costs that are known only afterwards.

const US_PER_SECOND: i128 = 1_000_000;

/// The parameters of a [`TokenBucket`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rate {
    /// The tokens that are added in a second.
    pub per_second: u64,
    /// The most tokens that the bucket holds.
    pub burst: u64,
}

/// Limits a sum of costs to a [`Rate`]. A `now_us` below an earlier one adds no tokens.
#[derive(Clone, Copy, Debug)]
pub struct TokenBucket {
    rate: Rate,
    /// The balance at `updated_at_us`, in millionths of a token, so that refills are exact.
    micro_tokens: i128,
    updated_at_us: u64,
}

impl TokenBucket {
    /// Creates a full bucket.
    pub const fn new(rate: Rate) -> Self {
        Self { rate, micro_tokens: rate.burst as i128 * US_PER_SECOND, updated_at_us: 0 }
    }

    /// Applies `rate` from `now_us` on.
    pub fn set_rate(&mut self, now_us: u64, rate: Rate) {
        self.charge_tokens(now_us, 0);
        self.rate = rate;
    }

    /// Replaces the burst, also for the time since the last charge.
    pub fn set_burst(&mut self, burst: u64) {
        self.rate.burst = burst;
    }

    /// Returns the whole tokens that are available, which is 0 during a debt.
    pub fn count_tokens(&self, now_us: u64) -> u64 {
        (self.get_micro_tokens(now_us) / US_PER_SECOND).max(0) as u64
    }

    /// Takes `cost` tokens if they are available, and returns whether they were.
    pub fn try_take_tokens(&mut self, now_us: u64, cost: u64) -> bool {
        let is_available = self.get_delay_us(now_us, cost) == 0;
        if is_available {
            self.charge_tokens(now_us, cost);
        }
        is_available
    }

    /// Takes `cost` tokens, even if that leaves a debt.
    pub fn charge_tokens(&mut self, now_us: u64, cost: u64) {
        self.micro_tokens = self.get_micro_tokens(now_us) - i128::from(cost) * US_PER_SECOND;
        self.updated_at_us = self.updated_at_us.max(now_us);
    }

    /// Adds `count` tokens, up to the burst.
    pub fn add_tokens(&mut self, now_us: u64, count: u64) {
        self.charge_tokens(now_us, 0);
        self.micro_tokens += i128::from(count) * US_PER_SECOND;
    }

    /// Returns the time until the refill covers `cost`: for 0, until the debt is repaid. It is
    /// `u64::MAX` if tokens are missing and `per_second` is 0.
    pub fn get_delay_us(&self, now_us: u64, cost: u64) -> u64 {
        let missing = i128::from(cost) * US_PER_SECOND - self.get_micro_tokens(now_us);
        match (u128::try_from(missing), self.rate.per_second) {
            (Err(_) | Ok(0), _) => 0,
            (_, 0) => u64::MAX,
            (Ok(missing), rate) => missing.div_ceil(rate.into()).try_into().unwrap_or(u64::MAX),
        }
    }

    fn get_micro_tokens(&self, now_us: u64) -> i128 {
        let elapsed_us = i128::from(now_us.saturating_sub(self.updated_at_us));
        let refill = elapsed_us.saturating_mul(self.rate.per_second.into());
        self.micro_tokens.saturating_add(refill).min(i128::from(self.rate.burst) * US_PER_SECOND)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RATE: Rate = Rate { per_second: 1000, burst: 100 };

    #[test]
    fn a_burst_is_immediate_and_further_costs_follow_the_rate() {
        let mut bucket = TokenBucket::new(RATE);
        assert_eq!((0..200).filter(|_| bucket.try_take_tokens(0, 1)).count(), 100);
        let times_us = (1..=100_000).map(|step| step * 10);
        assert_eq!(times_us.filter(|&now_us| bucket.try_take_tokens(now_us, 1)).count(), 1000);
        assert_eq!(bucket.count_tokens(60_000_000), 100);
    }

    #[test]
    fn a_debt_is_repaid_at_the_current_rate() {
        let mut bucket = TokenBucket::new(RATE);
        bucket.charge_tokens(5_000_000, 1100);
        assert_eq!(bucket.get_delay_us(5_000_000, 0), 1_000_000);
        assert!(!bucket.try_take_tokens(0, 0));
        bucket.set_rate(5_500_000, Rate { per_second: 100, ..RATE });
        assert_eq!(bucket.get_delay_us(5_500_000, 1), 5_010_000);
        bucket.set_rate(5_500_000, Rate { per_second: 0, ..RATE });
        assert_eq!(bucket.get_delay_us(9_000_000, 0), u64::MAX);
    }
}
