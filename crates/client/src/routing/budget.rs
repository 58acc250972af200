//! The limit on extra copies of bundles.
//!
//! Every extra copy adds its weight to a debt. The debt may reach about the weight in flight, so
//! after a failure each pending bundle can be sent once more. Completed bundles repay a fifth of
//! their weight, which bounds the sustained overhead. A stall completes nothing, and refusals
//! suspend repayment, so in both cases copies stop except for a trickle. A hedge is refunded if
//! no earlier copy reached the block, because it then replaced a copy instead of adding one.

/// The debt that any client may have, after a speculative copy and after a hedge.
const BASE_SPECULATIVE_WEIGHT: u64 = 512;
const BASE_HEDGE_WEIGHT: u64 = 2048;
/// The most pending weight that raises the limit, for each gateway in use.
const MAX_LIMIT_WEIGHT_PER_GATEWAY: u64 = 2048;
/// A completed bundle repays its weight divided by this.
const REPAYMENT_DIVISOR: u32 = 5;
/// The time in which one unit of weight is repaid without any completion.
const TRICKLE_INTERVAL_MS: u64 = 32;
/// The time after a refusal in which completions repay nothing.
const OVERLOAD_MS: u64 = 1000;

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
    pending_weight: u64,
    trickle_count: u64,
    overloaded_until_ms: u64,
}

impl CopyBudget {
    pub fn update_limit(&mut self, now_ms: u64, pending_weight: u64, gateway_count: usize) {
        let trickle_count = now_ms / TRICKLE_INTERVAL_MS;
        self.debt_weight = self.debt_weight.saturating_sub(trickle_count - self.trickle_count);
        self.trickle_count = trickle_count;
        let max_weight = MAX_LIMIT_WEIGHT_PER_GATEWAY * gateway_count as u64;
        self.pending_weight = pending_weight.min(max_weight);
    }

    pub fn try_spend(&mut self, kind: CopyKind, weight: u32) -> bool {
        let limit_weight = match kind {
            CopyKind::Speculative => BASE_SPECULATIVE_WEIGHT + self.pending_weight / 2,
            CopyKind::Hedge => BASE_HEDGE_WEIGHT + self.pending_weight,
        };
        let debt_weight = self.debt_weight + u64::from(weight);
        let is_affordable = debt_weight <= limit_weight;
        if is_affordable {
            self.debt_weight = debt_weight;
        }
        is_affordable
    }

    pub fn record_completion(&mut self, now_ms: u64, weight: u32) {
        if now_ms >= self.overloaded_until_ms {
            self.refund_weight(weight / REPAYMENT_DIVISOR);
        }
    }

    pub fn refund_weight(&mut self, weight: u32) {
        self.debt_weight = self.debt_weight.saturating_sub(weight.into());
    }

    pub fn record_refusal(&mut self, now_ms: u64) {
        self.overloaded_until_ms = now_ms + OVERLOAD_MS;
    }
}
