//! Whether the network has spare capacity, which debtors may use beyond the default rate.
//!
//! A flood of settling transfers looks like honest load, and every transfer waits behind it. So the
//! uncertified cost must stay below what the network certifies within a fixed time, which needs no
//! knowledge of the validators' speed before a flood begins.

use std::collections::{BTreeMap, VecDeque};

use pelham_types::{AccountId, BatchName, FaultBounds, Round, Timing};

use crate::config::{DEFAULT_DEBTOR_RATE, MIN_ROUND_MS, WINDOW_ROUNDS};

/// A stored batch leaves the window after this many rounds, because no block may ever include it.
pub(crate) const MAX_PENDING_ROUNDS: Round = 16;
/// The rounds until the bundles that gateways have queued are stored.
const QUEUING_ROUNDS: Round = 2;

/// One gateway's view of the uncertified load.
#[derive(Default)]
pub(crate) struct NetworkWindow {
    gateway_count: u64,
    length_s: f64,
    /// What f + 1 debtors can send within their rates. A smaller window would stop no flood of f.
    min_cost_per_second: f64,
    round: Round,
    /// The round of storage and the cost of the first copies in each uncertified batch, and the sum of the costs.
    pending: BTreeMap<BatchName, (Round, u64)>,
    pending_cost: u64,
    /// This gateway's latest bundles.
    queued: VecDeque<(Round, AccountId, u64)>,
    /// The certified cost, decayed with a time constant of a second.
    pub cost_per_second: f64,
}

impl NetworkWindow {
    pub fn new(bounds: FaultBounds, timing: Timing) -> Self {
        let debtor_count = bounds.byzantine_count as u64 + 1;
        Self {
            gateway_count: bounds.validator_count as u64,
            length_s: (WINDOW_ROUNDS * timing.get_round_ms().max(MIN_ROUND_MS)) as f64 / 1000.0,
            min_cost_per_second: (debtor_count * DEFAULT_DEBTOR_RATE) as f64,
            ..Self::default()
        }
    }

    /// The round also falls, at a handover.
    pub fn start_round(&mut self, round: Round) {
        self.round = round;
        self.pending.retain(|_, (x, _)| (*x..*x + MAX_PENDING_ROUNDS).contains(&round));
        self.pending_cost = self.pending.values().map(|(_, cost)| cost).sum();
        self.queued.retain(|(x, ..)| (*x..*x + QUEUING_ROUNDS).contains(&round));
    }

    pub fn record_queued(&mut self, debtor: AccountId, cost: u64) {
        self.queued.push_back((self.round, debtor, cost));
    }

    pub fn record_stored(&mut self, batch: BatchName, cost: u64) {
        self.pending.entry(batch).or_insert((self.round, 0)).1 += cost;
        self.pending_cost += cost;
    }

    pub fn record_certified(&mut self, batch: BatchName) {
        if let Some((_, cost)) = self.pending.remove(&batch) {
            self.pending_cost -= cost;
            self.cost_per_second += cost as f64;
        }
    }

    /// Estimates what all gateways have queued, of `debtor` or of all. They see the same space, and
    /// would each fill it before they see the others' batches. So each assumes that the others have
    /// admitted as much.
    pub fn estimate_queued_cost(&self, debtor: Option<AccountId>) -> u64 {
        let queued = self.queued.iter().filter(|x| debtor.is_none_or(|debtor| debtor == x.1));
        self.gateway_count * queued.map(|(.., cost)| cost).sum::<u64>()
    }

    pub fn has_space(&self) -> bool {
        ((self.pending_cost + self.estimate_queued_cost(None)) as f64)
            < self.min_cost_per_second.max(self.cost_per_second) * self.length_s
    }
}
