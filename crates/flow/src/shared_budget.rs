//! One budget for the CPU time, bytes and disk reads of a class of requests.
//!
//! Each member has a small token bucket, whose rate is such that f members together use a fixed
//! share. A member that overdraws it is *throttled*: its next request waits until the excess is
//! repaid. The repayment rate falls with the number of throttled members, down to the bucket's
//! rate. So one member that catches up is served fast, f members that flood get little, and a
//! member within its bucket never waits.

use std::collections::BTreeMap;

use crate::{Rate, TokenBucket, config::THROTTLE_MEMORY_US};

/// The parameters of a [`SharedBudget`]. Shares are fractions of a core.
#[derive(Clone, Copy, Debug)]
pub struct Budget {
    /// The share of a member that is the only busy one.
    pub single_share: f64,
    /// The share of f busy members together. A member that stays within 1/f of it never waits.
    pub flood_share: f64,
    /// The charge for each byte, which makes each share a limit on bandwidth too.
    pub byte_cost_ns: u64,
    /// The time that an idle member may use at once.
    pub burst_us: u64,
    /// A request that would wait longer is refused.
    pub max_delay_us: u64,
}

#[derive(Debug)]
struct Member {
    /// In nanoseconds.
    bucket: TokenBucket,
    next_allowed_at_us: u64,
}

/// Shares a [`Budget`] among members.
#[derive(Debug)]
pub struct SharedBudget {
    budget: Budget,
    base_share: f64,
    members: BTreeMap<u16, Member>,
}

impl SharedBudget {
    /// Creates a budget of which up to `byzantine_count` members may flood.
    pub fn new(byzantine_count: usize, budget: Budget) -> Self {
        let base_share = budget.flood_share / byzantine_count.max(1) as f64;
        Self { budget, base_share, members: BTreeMap::new() }
    }

    /// Returns how long the next request of `member` must wait.
    pub fn get_delay_us(&self, now_us: u64, member: u16) -> u64 {
        self.members.get(&member).map_or(0, |x| x.next_allowed_at_us.saturating_sub(now_us))
    }

    /// Returns the number of members that are throttled, or were a moment ago.
    pub fn count_throttled(&self, now_us: u64) -> usize {
        let since_us = now_us.saturating_sub(THROTTLE_MEMORY_US);
        self.members.values().filter(|member| member.next_allowed_at_us > since_us).count()
    }

    /// Records that a request of `member` has cost `cost_ns`.
    pub fn charge_member(&mut self, now_us: u64, member: u16, cost_ns: u64) {
        let Budget { single_share, flood_share, burst_us, .. } = self.budget;
        let rate = Rate { per_second: (self.base_share * 1e9) as u64, burst: 1000 * burst_us };
        let new_state = Member { bucket: TokenBucket::new(rate), next_allowed_at_us: 0 };
        let mut state = self.members.remove(&member).unwrap_or(new_state);
        // The bucket is not refilled while an excess is repaid.
        let start_us = now_us.max(state.next_allowed_at_us);
        let tokens = state.bucket.count_tokens(start_us);
        if cost_ns <= tokens {
            state.bucket.charge_tokens(start_us, cost_ns);
        } else {
            let count = (self.count_throttled(now_us) + 1) as f64;
            let share = ((single_share / count).max(flood_share) / count).max(self.base_share);
            let end_us = start_us + ((cost_ns - tokens) as f64 / share / 1000.0).ceil() as u64;
            state.bucket.charge_tokens(end_us, state.bucket.count_tokens(end_us));
            state.next_allowed_at_us = end_us;
        }
        self.members.insert(member, state);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BUDGET: Budget = Budget {
        single_share: 0.2,
        flood_share: 0.015,
        byte_cost_ns: 0,
        burst_us: 4000,
        max_delay_us: u64::MAX,
    };

    /// Returns the CPU share that `flooder_count` members get in a minute, and the longest delay of
    /// another member that sends five small requests a second.
    fn simulate_flood(flooder_count: u16) -> (f64, u64) {
        let (mut budget, mut used_ns, mut max_delay_us) = (SharedBudget::new(33, BUDGET), 0, 0);
        for now_us in (0..60_000_000).step_by(1000) {
            for member in 0..flooder_count {
                if budget.get_delay_us(now_us, member) == 0 {
                    budget.charge_member(now_us, member, 2_000_000);
                    used_ns += 2_000_000u64;
                }
            }
            if now_us % 200_000 == 0 {
                max_delay_us = max_delay_us.max(budget.get_delay_us(now_us, 119));
                budget.charge_member(now_us, 119, 80_000);
            }
        }
        (used_ns as f64 / 60e9, max_delay_us)
    }

    #[test]
    fn flooding_members_share_a_small_budget_and_delay_nobody_else() {
        let (cpu_share, max_delay_us) = simulate_flood(33);
        assert!((0.014..0.02).contains(&cpu_share), "{cpu_share}");
        assert_eq!(max_delay_us, 0);
    }

    #[test]
    fn a_single_busy_member_gets_a_large_budget() {
        let (cpu_share, _) = simulate_flood(1);
        assert!((0.18..0.21).contains(&cpu_share), "{cpu_share}");
    }
}
