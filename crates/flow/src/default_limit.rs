//! The rate limit of the members for which the operators have set none.
//!
//! A flood of settling transfers looks like honest load, and every transfer waits behind it. So each
//! debtor has the rate of the largest bank at the peak, and more only while the *window* has space.
//! That is the cost that the network certifies within a fixed time, which needs no knowledge of the
//! validators' speed before a flood begins.

use std::collections::{BTreeMap, HashMap, VecDeque};

use pelham_types::{AccountId, Bundle, Digest, FaultBounds, Round, Timing};

use crate::{
    TokenBucket,
    config::{DEFAULT_DEBTOR_RATE, MIN_COST_PER_TRANSFER, MIN_ROUND_MS, WINDOW_ROUNDS},
};

/// A stored bundle leaves the window after this many rounds, because no block may ever include it.
const MAX_PENDING_ROUNDS: Round = 16;
/// The rounds until the bundles that gateways have queued are stored.
const QUEUING_ROUNDS: Round = 2;
/// A debtor within its rate is assumed to use one gateway in this many.
const SPREAD_DIVISOR: u64 = 4;
/// The time constant of the certified rate.
const RATE_MEMORY_US: f64 = 1e6;
/// The debt that spare capacity leaves, so that a debtor has its rate again soon after a burst.
const MAX_DEBT_US: u64 = 1_000_000;

/// One gateway's view of the window, and of each debtor's rate.
pub struct DefaultLimit {
    gateway_count: u64,
    window_us: f64,
    /// What f + 1 debtors can send within their rates. A smaller window would stop no flood of f.
    min_cost_per_us: f64,
    now_us: u64,
    round: Round,
    buckets: BTreeMap<AccountId, TokenBucket>,
    /// The round of storage and the cost of each uncertified bundle, and the sum of the costs.
    pending: HashMap<Digest, (Round, u64)>,
    pending_cost: u64,
    /// This gateway's latest bundles. All gateways see the same space, and would each fill it before
    /// they see the others' batches. So each assumes that the others have admitted as much.
    queued: VecDeque<(Round, AccountId, u64)>,
    /// Decayed with [`RATE_MEMORY_US`].
    certified_cost: f64,
}

/// Returns the cost of `bundle`: its weight without its keys, but at least a minimum for each group.
pub fn compute_bundle_cost(bundle: &Bundle) -> u64 {
    let group_count = bundle.iter_groups().count() as u64;
    let key_count = bundle.instructions.len() as u64 - group_count;
    (u64::from(bundle.get_weight()) - key_count).max(MIN_COST_PER_TRANSFER * group_count)
}

impl DefaultLimit {
    /// Creates an empty window, and full buckets.
    pub fn new(bounds: FaultBounds, timing: Timing) -> Self {
        let (buckets, pending, queued) = Default::default();
        let debtor_count = bounds.byzantine_count as u64 + 1;
        Self {
            gateway_count: bounds.validator_count as u64,
            window_us: (1000 * WINDOW_ROUNDS * timing.get_round_ms().max(MIN_ROUND_MS)) as f64,
            min_cost_per_us: (debtor_count * DEFAULT_DEBTOR_RATE.per_second) as f64 / 1e6,
            now_us: 0,
            round: 0,
            buckets,
            pending,
            pending_cost: 0,
            queued,
            certified_cost: 0.0,
        }
    }

    /// Records the time and the validator's `round`, to which the other methods refer.
    pub fn advance_time(&mut self, now_us: u64, round: Round) {
        let elapsed_us = now_us.saturating_sub(self.now_us);
        self.certified_cost *= (-(elapsed_us as f64) / RATE_MEMORY_US).exp();
        self.now_us += elapsed_us;
        // The round also falls, at a handover.
        if std::mem::replace(&mut self.round, round) != round {
            self.pending.retain(|_, (x, _)| (*x..*x + MAX_PENDING_ROUNDS).contains(&round));
            self.pending_cost = self.pending.values().map(|(_, cost)| cost).sum();
            self.queued.retain(|(x, ..)| (*x..*x + QUEUING_ROUNDS).contains(&round));
        }
    }

    /// Records that this gateway has admitted a bundle.
    pub fn record_queued(&mut self, debtor: AccountId, cost: u64) {
        self.queued.push_back((self.round, debtor, cost));
    }

    /// Records the first copy of the bundle `digest` in any validator's batch.
    pub fn record_stored(&mut self, debtor: AccountId, digest: Digest, cost: u64) {
        let replaced = self.pending.insert(digest, (self.round, cost));
        self.pending_cost = self.pending_cost + cost - replaced.map_or(0, |(_, cost)| cost);
        let bucket = self.buckets.entry(debtor).or_insert(TokenBucket::new(DEFAULT_DEBTOR_RATE));
        if bucket.get_delay_us(self.now_us, 0) < MAX_DEBT_US {
            bucket.charge_tokens(self.now_us, cost);
        }
    }

    /// Records that a certified block has the bundle `digest`.
    pub fn record_certified(&mut self, digest: &Digest) {
        if let Some((_, cost)) = self.pending.remove(digest) {
            self.pending_cost -= cost;
            self.certified_cost += cost as f64;
        }
    }

    /// Returns whether `debtor` is within its rate, or the window has space.
    pub fn is_admitted(&self, debtor: AccountId) -> bool {
        let estimate_queued_cost = |debtor: Option<AccountId>| {
            let queued = self.queued.iter().filter(|x| debtor.is_none_or(|debtor| debtor == x.1));
            self.gateway_count * queued.map(|(.., cost)| cost).sum::<u64>()
        };
        let bucket = self.buckets.get(&debtor);
        let tokens = bucket.map_or(DEFAULT_DEBTOR_RATE.burst, |x| x.count_tokens(self.now_us));
        let cost_per_us = self.min_cost_per_us.max(self.certified_cost / RATE_MEMORY_US);
        tokens > estimate_queued_cost(Some(debtor)) / SPREAD_DIVISOR
            || ((self.pending_cost + estimate_queued_cost(None)) as f64)
                < cost_per_us * self.window_us
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HEAVY_DEBTOR: AccountId = AccountId(0);
    const LIGHT_DEBTOR: AccountId = AccountId(1);

    /// Returns a limit in round 10, whose window [`HEAVY_DEBTOR`] has filled with 100 s of its rate.
    fn create_full_limit() -> DefaultLimit {
        let bounds = FaultBounds::from_validator_count(6).unwrap();
        let mut limit = DefaultLimit::new(bounds, Timing::from_round_trip(30));
        limit.advance_time(0, 10);
        (0..200).for_each(|index| limit.record_stored(HEAVY_DEBTOR, Digest([index; 32]), 15_000));
        limit
    }

    #[test]
    fn full_window_refuses_only_a_debtor_above_its_rate_until_it_is_certified() {
        let mut limit = create_full_limit();
        assert!(!limit.is_admitted(HEAVY_DEBTOR) && limit.is_admitted(LIGHT_DEBTOR));
        (0..200).for_each(|index| limit.record_certified(&Digest([index; 32])));
        assert!(limit.is_admitted(HEAVY_DEBTOR));
    }

    #[test]
    fn debtor_has_its_rate_again_within_two_seconds_of_any_burst() {
        let mut limit = create_full_limit();
        limit.advance_time(2_000_000, 11);
        assert!(limit.is_admitted(HEAVY_DEBTOR));
    }

    /// Slow disks make every bundle take 700 ms, although the validators have spare capacity.
    #[test]
    #[should_panic(expected = "a steady load was refused")]
    fn known_issue_slow_rounds_hold_a_large_debtor_to_the_default_rate() {
        const INTERVAL_MS: u64 = 100;
        const COST: u64 = 25 * INTERVAL_MS * MIN_COST_PER_TRANSFER;
        let bounds = FaultBounds::from_validator_count(6).unwrap();
        let mut limit = DefaultLimit::new(bounds, Timing::from_round_trip(30));
        for step in 0..100 {
            limit.advance_time(1000 * INTERVAL_MS * u64::from(step), step.into());
            limit.record_certified(&Digest([u8::wrapping_sub(step, 7); 32]));
            assert!(step < 50 || limit.is_admitted(HEAVY_DEBTOR), "a steady load was refused");
            limit.record_stored(HEAVY_DEBTOR, Digest([step; 32]), COST);
        }
    }

    #[test]
    fn bundles_that_are_never_certified_leave_the_window_also_if_the_round_falls() {
        for round in [10 + MAX_PENDING_ROUNDS, 9] {
            let mut limit = create_full_limit();
            limit.record_queued(HEAVY_DEBTOR, 1_000_000);
            limit.advance_time(0, round);
            assert!(limit.is_admitted(HEAVY_DEBTOR), "round {round}");
        }
    }
}
