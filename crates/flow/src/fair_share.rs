//! One gateway's view of each debtor: its position in the queue, and whether it may submit at all.
//!
//! The queue serves the debtor with the least recent weight for its *share*, so a debtor can take
//! spare capacity but nobody else's. Spare capacity costs latency too, so each bundle also takes
//! *credit*, which only settlement returns. That bounds junk, late copies and invalid bundles alike.

use std::collections::BTreeMap;

use pelham_types::AccountId;

use crate::{
    Rate, TokenBucket,
    config::{
        CREDIT_FACTOR, CREDIT_WEIGHT_PER_SECOND, INITIAL_CREDIT_WEIGHT,
        MAX_HISTORY_WEIGHT_PER_SECOND, SHARE_HISTORY_S,
    },
    stall_window::StallWindow,
};

const UPDATE_INTERVAL_US: u64 = 20_000;

#[derive(Default)]
struct Debtor {
    /// The weight in all validators' batches within about the last second.
    recent_weight: f64,
    settled_weight: f64,
    /// The credit that is missing from the initial one. Negative above it.
    used_credit: f64,
    /// The transfers per second that the operators allow, and their bucket.
    rate_limit: Option<(u32, TokenBucket)>,
}

/// The fractions of an executed bundle's groups. The others are closes, notices and markers, which
/// need no funds: they earn no credit, so a flood of them is as limited as junk, and lose none.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct BundleEffect {
    /// Those that have moved or reserved money.
    pub settled_fraction: f64,
    /// Those that were rejected or skipped.
    pub rejected_fraction: f64,
}

/// The usage, share and credit of each debtor.
#[derive(Default)]
pub struct DebtorShares {
    gateway_count: f64,
    debtors: BTreeMap<AccountId, Debtor>,
    /// The sum of the rate limits, if every member has one.
    total_rate: Option<f64>,
    total_recent_weight: f64,
    total_settled_weight: f64,
    updated_at_us: u64,
    stall_window: StallWindow,
}

impl DebtorShares {
    /// Creates the state of one of `gateway_count` gateways.
    pub fn new(gateway_count: usize) -> Self {
        Self { gateway_count: gateway_count as f64, ..Self::default() }
    }

    /// Applies every member's limit in transfers per second.
    pub fn set_rate_limits(&mut self, limits: impl Iterator<Item = (AccountId, Option<u32>)>) {
        self.total_rate = Some(0.0);
        for (member, limit) in limits {
            self.total_rate = self.total_rate.zip(limit).map(|(sum, rate)| sum + f64::from(rate));
            let Debtor { rate_limit, .. } = self.debtors.entry(member).or_default();
            if rate_limit.map(|(rate, _)| rate) != limit {
                *rate_limit = limit.map(|rate| {
                    (rate, TokenBucket::new(Rate { per_second: rate.into(), burst: rate.into() }))
                });
            }
        }
    }

    /// Returns the debtors that are in debt, each with the time that its repayment takes.
    pub fn list_debts_us(&self, now_us: u64) -> Vec<(AccountId, u64)> {
        let debts = (self.debtors.iter())
            .filter_map(|(id, debtor)| Some((*id, debtor.rate_limit?.1.get_delay_us(now_us, 0))));
        debts.filter(|(_, debt_us)| *debt_us > 0).collect()
    }

    /// Gives `debtor`, whose bucket is full, a debt whose repayment takes `debt_us`.
    pub fn restore_debt(&mut self, now_us: u64, debtor: AccountId, debt_us: u64) {
        if let Some((rate, bucket)) = &mut self.debtors.entry(debtor).or_default().rate_limit {
            let cost = debt_us.saturating_add(1_000_000).saturating_mul((*rate).into()) / 1_000_000;
            bucket.charge_tokens(now_us, cost);
        }
    }

    /// Records that the gateway's validator has entered another round.
    pub fn start_round(&mut self, now_us: u64) {
        self.stall_window.start_round(now_us);
    }

    /// Returns whether `debtor` has credit for another bundle, and is within its rate limit.
    pub fn is_admitted(&mut self, now_us: u64, debtor: AccountId) -> bool {
        self.advance_time(now_us);
        let debtor = self.debtors.entry(debtor).or_default();
        debtor.used_credit < INITIAL_CREDIT_WEIGHT / self.gateway_count
            && debtor.rate_limit.is_none_or(|(_, bucket)| bucket.count_tokens(now_us) > 0)
    }

    /// Returns whether the operators have set a rate limit for `debtor`.
    pub fn has_rate_limit(&self, debtor: AccountId) -> bool {
        self.debtors.get(&debtor).is_some_and(|debtor| debtor.rate_limit.is_some())
    }

    /// Returns `debtor`'s recent weight divided by its share.
    pub fn get_relative_usage(&self, debtor: AccountId) -> u64 {
        let Some(debtor) = self.debtors.get(&debtor) else { return 0 };
        let share = match debtor.rate_limit.zip(self.total_rate) {
            Some(((rate, _), total_rate)) => f64::from(rate) / total_rate,
            None => (debtor.settled_weight / self.total_settled_weight.max(1.0))
                .max(1.0 / self.gateway_count),
        };
        (debtor.recent_weight / share) as u64
    }

    /// Takes `weight` of credit for a submitted bundle, or returns it if `weight` is negative.
    pub fn charge_credit(&mut self, debtor: AccountId, weight: f64) {
        self.debtors.entry(debtor).or_default().used_credit += weight;
    }

    /// Records the first copy of a bundle in any validator's batch. Any validator can make more.
    pub fn record_stored(
        &mut self,
        now_us: u64,
        debtor: AccountId,
        weight: u32,
        transfer_count: u64,
    ) {
        self.advance_time(now_us);
        let debtor = self.debtors.entry(debtor).or_default();
        debtor.recent_weight += f64::from(weight);
        debtor
            .rate_limit
            .iter_mut()
            .for_each(|(_, bucket)| bucket.charge_tokens(now_us, transfer_count));
    }

    /// Like [`Self::record_stored`], for a batch that the validator may store to catch up. It takes
    /// only the tokens of a pause, because a debt for an earlier time would never be repaid.
    pub fn record_stored_late(
        &mut self,
        now_us: u64,
        debtor: AccountId,
        weight: u32,
        transfer_count: u64,
    ) {
        self.advance_time(now_us);
        let rate_limit = self.debtors.get(&debtor).and_then(|debtor| debtor.rate_limit);
        let kept_count = rate_limit
            .map_or(0, |(rate, bucket)| bucket.count_tokens(now_us).saturating_sub(rate.into()));
        self.record_stored(now_us, debtor, weight, transfer_count.min(kept_count));
    }

    /// Records that `weight` of `debtor`'s transfers has settled, through any gateway.
    pub fn record_settled(&mut self, debtor: AccountId, weight: u32) {
        let weight =
            f64::from(weight) / (self.total_recent_weight / MAX_HISTORY_WEIGHT_PER_SECOND).max(1.0);
        self.debtors.entry(debtor).or_default().settled_weight += weight;
        self.total_settled_weight += weight;
    }

    /// Records that this gateway's copy of a bundle of `weight` has served its purpose. The debtor may
    /// have sent all `copy_count` copies in its block, so they count as its usage.
    pub fn return_credit(
        &mut self,
        debtor: AccountId,
        weight: u32,
        BundleEffect { settled_fraction, rejected_fraction }: BundleEffect,
        copy_count: usize,
    ) {
        let initial_credit = INITIAL_CREDIT_WEIGHT / self.gateway_count;
        let Debtor { used_credit, recent_weight, .. } = self.debtors.entry(debtor).or_default();
        *recent_weight += f64::from(weight) * (copy_count - 1) as f64;
        let amount = CREDIT_FACTOR * f64::from(weight);
        *used_credit = if settled_fraction > 0.0 {
            (*used_credit - amount * settled_fraction).max((1.0 - CREDIT_FACTOR) * initial_credit)
        } else {
            (*used_credit + amount * rejected_fraction).min(initial_credit.max(*used_credit))
        };
    }

    fn advance_time(&mut self, now_us: u64) {
        if now_us < self.updated_at_us + UPDATE_INTERVAL_US {
            return;
        }
        let elapsed_s = (now_us - std::mem::replace(&mut self.updated_at_us, now_us)) as f64 / 1e6;
        let half_credit = INITIAL_CREDIT_WEIGHT / self.gateway_count / 2.0;
        let indebted_count =
            self.debtors.values().filter(|x| x.used_credit > half_credit).count().max(1);
        let refill =
            CREDIT_WEIGHT_PER_SECOND * elapsed_s / self.gateway_count / indebted_count as f64;
        let (recent_decay, history_decay) =
            ((-elapsed_s).exp(), (-elapsed_s / SHARE_HISTORY_S).exp());
        let burst_ms = 1000 + self.stall_window.get_length_us(now_us) / 1000;
        for debtor in self.debtors.values_mut() {
            if let Some((rate, bucket)) = &mut debtor.rate_limit {
                bucket.set_burst(u64::from(*rate) * burst_ms / 1000);
            }
            debtor.used_credit -= debtor.used_credit.clamp(0.0, refill);
            debtor.recent_weight *= recent_decay;
            debtor.settled_weight *= history_decay;
        }
        self.total_recent_weight = self.debtors.values().map(|debtor| debtor.recent_weight).sum();
        self.total_settled_weight *= history_decay;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BANK: AccountId = AccountId(0);
    const FLOODER: AccountId = AccountId(1);

    #[test]
    fn large_bank_precedes_a_lighter_flooder_with_history_or_with_rates() {
        let is_bank_first = |prepare: fn(&mut DebtorShares)| {
            let mut shares = DebtorShares::new(120);
            prepare(&mut shares);
            shares.record_stored(0, BANK, 17_000, 0);
            shares.record_stored(0, FLOODER, 5000, 0);
            shares.get_relative_usage(BANK) < shares.get_relative_usage(FLOODER)
        };
        assert!(!is_bank_first(|_| ()));
        assert!(is_bank_first(|x| x.record_settled(BANK, 100)));
        assert!(is_bank_first(
            |x| x.set_rate_limits([(BANK, Some(9000)), (FLOODER, Some(900))].into_iter())
        ));
    }

    /// Returns the shares of a gateway whose first round began at 0, with limits of 100 a second.
    fn create_limited_shares() -> DebtorShares {
        let mut shares = DebtorShares::new(120);
        shares.set_rate_limits([(BANK, Some(100)), (FLOODER, Some(100))].into_iter());
        shares.start_round(0);
        shares
    }

    #[test]
    fn tokens_of_a_stall_pay_for_its_backlog_until_the_window_ends() {
        for (backlog_at_s, transfer_count, is_admitted) in
            [(10, 950, true), (10, 1200, false), (20, 1900, true), (36, 200, false)]
        {
            let (mut shares, now_us) = (create_limited_shares(), backlog_at_s * 1_000_000);
            (10..=backlog_at_s).for_each(|time_s| shares.start_round(time_s * 1_000_000));
            shares.record_stored(now_us, BANK, 0, transfer_count);
            assert_eq!(shares.is_admitted(now_us, BANK), is_admitted, "{transfer_count}");
        }
    }

    #[test]
    fn pause_of_the_gateway_leaves_no_tokens_for_a_debtor_that_used_them_elsewhere() {
        let (mut shares, now_us) = (create_limited_shares(), 10_000_000);
        shares.start_round(now_us);
        shares.record_stored_late(now_us, FLOODER, 0, 5000);
        assert!(shares.is_admitted(now_us, FLOODER));
        shares.record_stored(now_us, FLOODER, 0, 100);
        assert!(!shares.is_admitted(now_us, FLOODER));
    }

    #[test]
    fn credit_limits_a_debtor_only_while_little_of_its_weight_settles() {
        let mut shares = DebtorShares::new(120);
        let mut times_us = (0..).step_by(100_000);
        let admitted_counts = [0.3, 0.0, 1.0].map(|settled_fraction| {
            let submit_bundle = |&now_us: &u64| {
                let is_admitted = shares.is_admitted(now_us, BANK);
                if is_admitted {
                    shares.charge_credit(BANK, 200.0);
                    let rejected_fraction = 1.0 - settled_fraction;
                    let effect = BundleEffect { settled_fraction, rejected_fraction };
                    shares.return_credit(BANK, 200, effect, 1);
                }
                is_admitted
            };
            times_us.by_ref().take(100).filter(submit_bundle).count()
        });
        assert!(matches!(admitted_counts, [100, 5..15, 85..=100]), "{admitted_counts:?}");
    }
}
