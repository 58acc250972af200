//! The limit on extra copies of bundles.
//!
//! Every extra copy adds its weight to a debt. The debt's limit follows the client's *burst*: its
//! pending weight, up to one second of its load. After a failure a heavy client can therefore
//! repeat its burst once, and a light one, whose copies cost little, several times. Speculative
//! copies have a small fixed limit, because all clients make them at once when a load starts.
//!
//! Completed bundles repay a fifth of their weight, which bounds the sustained overhead. A hedge is
//! refunded if no earlier copy reached the block, because it then replaced a copy instead of
//! adding one. A stall completes nothing, and congestion suspends both kinds of repayment, so in
//! either case copies stop except for a trickle.

/// A completed bundle repays its weight divided by this.
const REPAYMENT_DIVISOR: u32 = 5;
/// The time in which one unit of weight is repaid without any completion.
const TRICKLE_INTERVAL_MS: u64 = 500;
/// The time for which a sign of congestion suspends repayment.
const CONGESTION_MS: u64 = 1000;

#[derive(Clone, Copy)]
pub(super) enum CopyKind {
    /// Precautionary. Its lower limit leaves room for hedges.
    Speculative,
    /// Caused by evidence of a failure.
    Hedge,
}

#[derive(Default)]
pub(super) struct CopyBudget {
    debt_weight: u64,
    burst_weight: u64,
    now_ms: u64,
    congested_until_ms: u64,
}

impl CopyBudget {
    pub fn update_limit(&mut self, now_ms: u64, pending_weight: u64, weight_per_second: u64) {
        let trickle_weight = now_ms / TRICKLE_INTERVAL_MS - self.now_ms / TRICKLE_INTERVAL_MS;
        self.debt_weight = self.debt_weight.saturating_sub(trickle_weight);
        // The burst outlasts the load, so that the last bundles can be hedged too.
        self.burst_weight = self.burst_weight.max(weight_per_second).min(pending_weight);
        self.now_ms = now_ms;
    }

    pub fn try_spend(&mut self, kind: CopyKind, weight: u32) -> bool {
        let debt_weight = self.debt_weight + u64::from(weight);
        let is_affordable = debt_weight <= self.get_limit_weight(kind);
        if is_affordable {
            self.debt_weight = debt_weight;
        }
        is_affordable
    }

    pub fn record_completion(&mut self, weight: u32) {
        self.refund_weight(weight / REPAYMENT_DIVISOR);
    }

    pub fn refund_weight(&mut self, weight: u32) {
        if self.now_ms >= self.congested_until_ms {
            self.debt_weight = self.debt_weight.saturating_sub(weight.into());
        }
    }

    /// Records a refusal, or that receipts are slow on average.
    pub fn record_congestion(&mut self, now_ms: u64) {
        self.congested_until_ms = now_ms + CONGESTION_MS;
    }

    fn get_limit_weight(&self, kind: CopyKind) -> u64 {
        // Most members have a few lone transfers in flight. Multiplying each one's allowance would
        // multiply the network's signature checks.
        let excess_weight = self.burst_weight.saturating_sub(48);
        match kind {
            CopyKind::Speculative => 96 + (6 * excess_weight + self.burst_weight / 2).min(512),
            CopyKind::Hedge => 224 + (16 * excess_weight).min(2304) + self.burst_weight,
        }
    }
}
