//! Shares a validator's capacity among the authors of batches.

use pelham_types::MemberIndex;

/// The capacity, in batches of the largest weight a tick.
const FULL_BATCHES_PER_TICK: u64 = 10;
/// Unused capacity accumulates for this long, which absorbs the backlog after a cut-off.
const BURST_US: i64 = 500_000;
/// Each author's recorded usage loses a quarter at this interval.
const DECAY_INTERVAL_US: u64 = 250_000;

/// A token bucket of batch weight with max-min fairness.
///
/// Below capacity it admits everything. At capacity the authors that have used the least go
/// first, so 33 authors that flood delay only each other.
pub(crate) struct Budget {
    weight_per_second: i64,
    /// Millionths of a weight unit. Negative after light authors have overdrawn it.
    tokens: i64,
    refilled_at_us: u64,
    decayed_at_us: u64,
    usage: Vec<u64>,
}

impl Budget {
    pub fn new(member_count: usize, max_batch_weight: u32, tick_ms: u64) -> Self {
        let weight_per_second =
            (FULL_BATCHES_PER_TICK * u64::from(max_batch_weight) * 1000 / tick_ms) as i64;
        let (tokens, usage) = (weight_per_second * BURST_US, vec![0; member_count]);
        Self { weight_per_second, tokens, refilled_at_us: 0, decayed_at_us: 0, usage }
    }

    pub fn refill_tokens(&mut self, now_us: u64) {
        let elapsed_us = (now_us - self.refilled_at_us).min(2 * BURST_US as u64) as i64;
        let burst = self.weight_per_second * BURST_US;
        self.tokens = (self.tokens + self.weight_per_second * elapsed_us).min(burst);
        self.refilled_at_us = now_us;
        if now_us >= self.decayed_at_us + DECAY_INTERVAL_US {
            self.usage.iter_mut().for_each(|usage| *usage -= usage.div_ceil(4));
            self.decayed_at_us = now_us;
        }
    }

    /// Returns the author's recent usage if it were charged `weight`. The lowest goes first.
    pub fn get_priority(&self, author: MemberIndex, weight: u32) -> u64 {
        self.usage[usize::from(author)] + u64::from(weight)
    }

    /// Charges `weight` if there are tokens. An author with under half of `heaviest_priority` may
    /// overdraw, because the heavy authors that wait take each token as soon as it appears.
    pub fn try_spend(&mut self, author: MemberIndex, weight: u32, heaviest_priority: u64) -> bool {
        let priority = self.get_priority(author, weight);
        let overdraft =
            if 2 * priority <= heaviest_priority { self.weight_per_second * BURST_US } else { 0 };
        let is_admitted = self.tokens > -overdraft;
        if is_admitted {
            self.tokens -= i64::from(weight) * 1_000_000;
            self.usage[usize::from(author)] = priority;
        }
        is_admitted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn flood_is_held_to_capacity_while_a_light_author_is_always_admitted() {
        let mut budget = Budget::new(2, 1500, 100);
        let mut flood_weight = 0;
        for now_us in (0..10_000_000).step_by(50_000) {
            budget.refill_tokens(now_us);
            while budget.try_spend(0, 1000, budget.get_priority(0, 1000)) {
                flood_weight += 1000;
            }
            assert!(budget.try_spend(1, 100, budget.get_priority(0, 1000)));
        }
        assert!((1_400_000..=1_575_000).contains(&flood_weight), "{flood_weight}");
    }
}
