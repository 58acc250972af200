//! The one limit for each debtor at a gateway, which sees its bundles in every validator's batches.
//!
//! A debtor's *rate* bounds its payments in the whole network. Without a configured one it has the
//! default, and may exceed that while the network has spare capacity. Its *credit* bounds what it
//! submits here without effect: junk, late copies and invalid bundles alike. Among admitted debtors,
//! the queue serves the one with the least recent weight for its *share*.
//!
//! Payments can use up both the rate and the credit, so each has a reserve for the other [`BundleClass`]es.

use std::collections::BTreeMap;

use pelham_types::{
    AccountId, AccountStatus, BatchName, Bundle, Configuration, FaultBounds, Round, Timing,
    compute_weight,
};

use crate::{
    Rate, TokenBucket,
    config::{
        CREDIT_FACTOR, CREDIT_WEIGHT_PER_SECOND, DEFAULT_DEBTOR_RATE, INITIAL_CREDIT_WEIGHT,
        MAX_HISTORY_WEIGHT_PER_SECOND, MIN_COST_PER_TRANSFER, SHARE_HISTORY_S,
    },
    fair_window::{BundleCounts, FairWindow},
    network_window::NetworkWindow,
    stall_window::StallWindow,
};

/// The weight of a transfer of 8 KiB. A rate limit counts larger ones in proportion.
const MAX_RATED_TRANSFER_WEIGHT: u64 = 5;
const UPDATE_INTERVAL_US: u64 = 20_000;
/// A debtor within the default rate is assumed to use one gateway in this many.
const SPREAD_DIVISOR: u64 = 4;
/// The debt that spare capacity leaves, so that a debtor has its rate again soon after a burst.
const MAX_SPARE_DEBT_US: u64 = 1_000_000;
/// A longer tick shows that the validator is short of CPU time. The credit that needs no settlement
/// shrinks in proportion, so junk takes the same share of each round. See `journal/junk-credit.md`.
const MAX_FULL_CREDIT_TICK_MS: f64 = 25.0;
/// The initial credit shrinks only to this fraction, which the largest bank's first bundles need.
const MIN_INITIAL_CREDIT_FRACTION: f64 = 0.5;
/// The weight beyond its credit that a debtor may submit in bundles without payments: a few requests.
const CREDIT_RESERVE_WEIGHT: f64 = 64.0;
/// The operations that a debtor may submit beyond its rate.
const OPERATION_RESERVE_RATE: Rate = Rate { per_second: 1, burst: 4 };

/// The limits that apply to a bundle.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum BundleClass {
    /// Any bundle of no other class.
    #[default]
    Payment,
    /// An operation, such as a key rotation, or a control with approvals. Either is costly to execute.
    Operation,
    /// Only answers, cancellations, closes and controls. No rate counts them: they earn credit only by
    /// ending an open payment, which a rate has counted.
    Priority,
}

/// What a bundle counts toward its debtor's limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BundleLoad {
    /// The weight without the keys, which a payment's interface adds.
    pub weight: u32,
    /// The limits that apply.
    pub class: BundleClass,
    /// The groups, except for `answer_count`.
    pub transfer_count: u64,
    /// The answers, whose number other debtors choose, and the other groups with priority.
    pub answer_count: u64,
    /// What counts toward the default rate: the weight, but at least a minimum for each transfer.
    pub cost: u64,
}

/// The fractions of an executed bundle's groups. The others are closes, notices and markers, which
/// need no funds: they earn no credit, so a flood of them is as limited as junk, and lose none.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct BundleEffect {
    /// Those that have moved, reserved or queued money, or have ended such a payment.
    pub settled_fraction: f64,
    /// Those that were rejected or skipped.
    pub rejected_fraction: f64,
}

struct Debtor {
    /// The transfers per second that the operators allow.
    rate_limit: Option<u32>,
    /// In transfers under `rate_limit`, and otherwise in units of cost.
    bucket: TokenBucket,
    /// The credit that is missing from the initial one. Negative above it.
    used_credit: f64,
    /// The weight that was charged since the debtor last had credit.
    used_reserve: f64,
    operation_reserve: TokenBucket,
    /// The weight in all validators' batches within about the last second.
    recent_weight: f64,
    settled_weight: f64,
}

/// The rate, credit and share of each debtor.
#[derive(Default)]
pub struct DebtorLimit {
    gateway_count: f64,
    tick_ms: f64,
    debtors: BTreeMap<AccountId, Debtor>,
    /// The sum of the rate limits, if every member has one.
    total_rate: Option<f64>,
    total_recent_weight: f64,
    total_settled_weight: f64,
    updated_at_us: u64,
    window: NetworkWindow,
    fair_window: FairWindow,
    stall_window: StallWindow,
}

impl BundleLoad {
    /// Measures `bundle`.
    pub fn new(bundle: &Bundle) -> Self {
        let (mut key_count, mut answer_count) = (0, 0);
        for instruction in &bundle.instructions {
            key_count += u32::from(instruction.kind.is_key());
            answer_count +=
                u32::from(instruction.kind.has_priority() && instruction.payload_length == 0);
        }
        let is_operation = bundle.authority.as_ref().is_some_and(|authority| {
            authority.operation.is_some() || (answer_count > 0 && !authority.approvals.is_empty())
        });
        let answer_count = if is_operation { 0 } else { answer_count };
        let weight = bundle.get_weight() - key_count;
        let transfer_count = bundle.instructions.len() as u64 - u64::from(key_count + answer_count);
        let cost = u64::from(weight - answer_count).max(MIN_COST_PER_TRANSFER * transfer_count);
        let (class, cost) = match transfer_count {
            0 => (BundleClass::Priority, 0),
            _ if is_operation => (BundleClass::Operation, cost),
            _ => (BundleClass::Payment, cost),
        };
        Self { weight, class, transfer_count, answer_count: answer_count.into(), cost }
    }

    /// Returns what counts toward a rate limit, which thus bounds the bytes too.
    fn count_rated_transfers(&self) -> u64 {
        let content_cost = self.cost.saturating_sub(compute_weight(0, 0).into());
        self.transfer_count.max(content_cost / MAX_RATED_TRANSFER_WEIGHT)
    }
}

impl Default for Debtor {
    fn default() -> Self {
        Self {
            rate_limit: None,
            bucket: create_bucket(DEFAULT_DEBTOR_RATE),
            used_credit: 0.0,
            used_reserve: 0.0,
            operation_reserve: TokenBucket::new(OPERATION_RESERVE_RATE),
            recent_weight: 0.0,
            settled_weight: 0.0,
        }
    }
}

impl Debtor {
    /// Returns the credit at one of `gateway_count` gateways before anything has settled.
    fn get_initial_credit(&self, gateway_count: f64) -> f64 {
        let rated_weight = MIN_COST_PER_TRANSFER * u64::from(self.rate_limit.unwrap_or(0));
        INITIAL_CREDIT_WEIGHT.max(rated_weight as f64) / gateway_count
    }
}

/// Iterates over the members, each with its limit in transfers per second. It omits removed ones: some
/// rules need every member to have a limit, and no operation can give a removed one any.
pub fn iter_rate_limits(
    configuration: &Configuration,
) -> impl Iterator<Item = (AccountId, Option<u32>)> {
    let members = configuration
        .iter_accounts()
        .filter(|(_, account)| account.status != AccountStatus::Removed);
    members.map(|(member, account)| (member, account.max_transfers_per_second))
}

fn create_bucket(per_second: u64) -> TokenBucket {
    TokenBucket::new(Rate { per_second, burst: per_second })
}

impl DebtorLimit {
    /// Creates full buckets and an empty window.
    pub fn new(bounds: FaultBounds, timing: Timing) -> Self {
        let (window, fair_window) = (NetworkWindow::new(bounds, timing), FairWindow::new(timing));
        Self {
            gateway_count: bounds.validator_count as f64,
            window,
            fair_window,
            ..Self::default()
        }
    }

    /// Applies every member's limit in transfers per second.
    pub fn set_rate_limits(&mut self, limits: impl Iterator<Item = (AccountId, Option<u32>)>) {
        self.total_rate = Some(0.0);
        for (member, limit) in limits {
            self.total_rate = self.total_rate.zip(limit).map(|(sum, rate)| sum + f64::from(rate));
            let debtor = self.debtors.entry(member).or_default();
            if std::mem::replace(&mut debtor.rate_limit, limit) != limit {
                debtor.bucket = create_bucket(limit.map_or(DEFAULT_DEBTOR_RATE, u64::from));
            }
        }
    }

    /// Returns the debtors that are ahead of their rate limits, each with the time by which.
    pub fn list_debts_us(&self, now_us: u64) -> Vec<(AccountId, u64)> {
        let limited = self.debtors.iter().filter(|(_, debtor)| debtor.rate_limit.is_some());
        let debts = limited.map(|(id, debtor)| (*id, debtor.bucket.get_delay_us(now_us, 0)));
        debts.filter(|(_, debt_us)| *debt_us > 0).collect()
    }

    /// Gives `debtor`, whose bucket is full, a debt whose repayment takes `debt_us`.
    pub fn restore_debt(&mut self, now_us: u64, debtor: AccountId, debt_us: u64) {
        if let Debtor { rate_limit: Some(rate), bucket, .. } =
            self.debtors.entry(debtor).or_default()
        {
            let cost = debt_us.saturating_add(1_000_000).saturating_mul((*rate).into()) / 1_000_000;
            bucket.charge_tokens(now_us, cost);
        }
    }

    /// Sets the timing of the gateway's validator, whose tick can exceed the configured one.
    pub fn set_timing(&mut self, timing: Timing) {
        self.tick_ms = timing.tick_ms as f64;
        self.fair_window.set_timing(timing);
    }

    /// Returns the fraction of the initial credit, and that of the credit per second, that apply.
    fn get_credit_fractions(&self) -> (f64, f64) {
        let fraction = MAX_FULL_CREDIT_TICK_MS / self.tick_ms.max(MAX_FULL_CREDIT_TICK_MS);
        (fraction.max(MIN_INITIAL_CREDIT_FRACTION), fraction)
    }

    /// Records that the gateway's validator has entered `round`.
    pub fn start_round(&mut self, now_us: u64, round: Round) {
        self.stall_window.start_round(now_us);
        self.window.start_round(round);
        self.fair_window.start_round(round);
    }

    fn has_credit(&self, id: AccountId) -> bool {
        let (initial_fraction, _) = self.get_credit_fractions();
        self.debtors.get(&id).is_none_or(|debtor| {
            debtor.used_credit < initial_fraction * debtor.get_initial_credit(self.gateway_count)
        })
    }

    /// Returns whether debtor `id` has the credit and the rate for another bundle of `class`.
    pub fn is_admitted(&mut self, now_us: u64, id: AccountId, class: BundleClass) -> bool {
        self.advance_time(now_us);
        let has_credit = self.has_credit(id);
        let debtor = self.debtors.entry(id).or_default();
        let tokens = debtor.bucket.count_tokens(now_us);
        let is_rate_exempt = match class {
            BundleClass::Payment => false,
            BundleClass::Operation => debtor.operation_reserve.count_tokens(now_us) > 0,
            BundleClass::Priority => true,
        };
        (has_credit
            || (class != BundleClass::Payment && debtor.used_reserve < CREDIT_RESERVE_WEIGHT))
            && match debtor.rate_limit {
                _ if is_rate_exempt => true,
                Some(_) => tokens > 0,
                None => {
                    tokens > self.window.estimate_queued_cost(Some(id)) / SPREAD_DIVISOR
                        || self.window.has_space()
                }
            }
    }

    /// Returns `debtor`'s recent weight divided by its share.
    pub fn get_relative_usage(&self, debtor: AccountId) -> u64 {
        let Some(debtor) = self.debtors.get(&debtor) else { return 0 };
        let share = match debtor.rate_limit.zip(self.total_rate) {
            Some((rate, total_rate)) => f64::from(rate) / total_rate,
            None => (debtor.settled_weight / self.total_settled_weight.max(1.0))
                .max(1.0 / self.gateway_count),
        };
        (debtor.recent_weight / share) as u64
    }

    /// Returns `debtor`'s part of the transfers that the network can certify in time, if it has
    /// uncertified ones.
    pub fn get_fair_window(&self, debtor: AccountId) -> Option<u32> {
        self.fair_window.get_part(debtor)
    }

    /// Returns a counter that rises whenever a fair window may have doubled or halved.
    pub fn count_window_signals(&self) -> u64 {
        self.fair_window.signal_count
    }

    /// Takes `weight` of credit for a submitted bundle, or returns it if `weight` is negative.
    pub fn charge_credit(&mut self, debtor: AccountId, weight: f64) {
        let has_credit = self.has_credit(debtor);
        let Debtor { used_credit, used_reserve, .. } = self.debtors.entry(debtor).or_default();
        *used_credit += weight;
        *used_reserve = if has_credit { 0.0 } else { (*used_reserve + weight).max(0.0) };
    }

    /// Records that this gateway has queued a bundle.
    pub fn record_queued(&mut self, debtor: AccountId, load: BundleLoad) {
        self.window.record_queued(debtor, load.cost);
    }

    /// Records the first copy of a bundle, which is in `batch`. Any validator can make more.
    pub fn record_stored(
        &mut self,
        now_us: u64,
        debtor: AccountId,
        batch: BatchName,
        load: BundleLoad,
    ) {
        self.advance_time(now_us);
        self.window.record_stored(batch, load.cost);
        let (payment_count, answer_count) = (load.cost / MIN_COST_PER_TRANSFER, load.answer_count);
        self.fair_window.record_stored(batch, debtor, BundleCounts { payment_count, answer_count });
        let Debtor { rate_limit, bucket, operation_reserve, recent_weight, .. } =
            self.debtors.entry(debtor).or_default();
        *recent_weight += f64::from(load.weight);
        operation_reserve.charge_tokens(now_us, u64::from(load.class == BundleClass::Operation));
        if rate_limit.is_some() {
            bucket.charge_tokens(now_us, load.count_rated_transfers());
        } else if bucket.get_delay_us(now_us, 0) < MAX_SPARE_DEBT_US {
            bucket.charge_tokens(now_us, load.cost);
        }
    }

    /// Like [`Self::record_stored`], for a batch that the validator may store to catch up. It takes
    /// only the tokens of a pause, because a debt for an earlier time would never be repaid.
    pub fn record_stored_late(&mut self, now_us: u64, debtor: AccountId, load: BundleLoad) {
        self.advance_time(now_us);
        let Debtor { rate_limit, bucket, recent_weight, .. } =
            self.debtors.entry(debtor).or_default();
        *recent_weight += f64::from(load.weight);
        if let Some(rate) = *rate_limit {
            let kept_count = bucket.count_tokens(now_us).saturating_sub(rate.into());
            bucket.charge_tokens(now_us, load.count_rated_transfers().min(kept_count));
        }
    }

    /// Records that a certified block includes `batch`.
    pub fn record_certified(&mut self, batch: BatchName) {
        self.window.record_certified(batch);
        self.fair_window.record_certified(batch);
    }

    /// Records that `settled_weight` of `debtor`'s transfers has settled, through any gateway.
    pub fn record_settled(&mut self, debtor: AccountId, settled_weight: f64) {
        let weight =
            settled_weight / (self.total_recent_weight / MAX_HISTORY_WEIGHT_PER_SECOND).max(1.0);
        self.debtors.entry(debtor).or_default().settled_weight += weight;
        self.total_settled_weight += weight;
    }

    /// Records that this gateway's copy of a bundle of `weight`, with its keys, has served its purpose.
    /// The debtor may have sent all `copy_count` copies in its block, so they count as its usage.
    pub fn return_credit(
        &mut self,
        debtor: AccountId,
        weight: u32,
        BundleEffect { settled_fraction, rejected_fraction }: BundleEffect,
        copy_count: usize,
    ) {
        let (initial_fraction, _) = self.get_credit_fractions();
        let debtor = self.debtors.entry(debtor).or_default();
        let initial_credit = debtor.get_initial_credit(self.gateway_count);
        let Debtor { used_credit, recent_weight, .. } = debtor;
        *recent_weight += f64::from(weight) * (copy_count - 1) as f64;
        let amount = CREDIT_FACTOR * f64::from(weight);
        *used_credit = if settled_fraction > 0.0 {
            (*used_credit - amount * settled_fraction).max((1.0 - CREDIT_FACTOR) * initial_credit)
        } else {
            (*used_credit + amount * rejected_fraction)
                .min(used_credit.max(initial_fraction * initial_credit))
        };
    }

    fn advance_time(&mut self, now_us: u64) {
        if now_us < self.updated_at_us + UPDATE_INTERVAL_US {
            return;
        }
        let elapsed_s = (now_us - std::mem::replace(&mut self.updated_at_us, now_us)) as f64 / 1e6;
        let (initial_fraction, refill_fraction) = self.get_credit_fractions();
        let is_indebted = |x: &&Debtor| {
            x.used_credit > initial_fraction * x.get_initial_credit(self.gateway_count) / 2.0
        };
        let indebted_count = self.debtors.values().filter(is_indebted).count().max(1);
        let refill = refill_fraction * CREDIT_WEIGHT_PER_SECOND * elapsed_s
            / self.gateway_count
            / indebted_count as f64;
        let (recent_decay, history_decay) =
            ((-elapsed_s).exp(), (-elapsed_s / SHARE_HISTORY_S).exp());
        let burst_ms = 1000 + self.stall_window.get_length_us(now_us) / 1000;
        self.total_recent_weight = 0.0;
        for debtor in self.debtors.values_mut() {
            if let Some(rate) = debtor.rate_limit {
                debtor.bucket.set_burst(u64::from(rate) * burst_ms / 1000);
            }
            debtor.used_credit -= debtor.used_credit.clamp(0.0, refill);
            debtor.recent_weight *= recent_decay;
            debtor.settled_weight *= history_decay;
            self.total_recent_weight += debtor.recent_weight;
        }
        self.total_settled_weight *= history_decay;
        self.window.cost_per_second *= recent_decay;
        let certified_rate = self.window.cost_per_second / MIN_COST_PER_TRANSFER as f64;
        self.fair_window.set_known_rate(certified_rate.max(self.total_rate.unwrap_or(0.0)));
    }
}

#[cfg(test)]
mod tests;
