//! Shrinks the own batches while the executor is the bottleneck.
//!
//! Sealing stops at a lag that is counted in blocks. With full batches from every author, those
//! blocks can take seconds each, and receipts then arrive in bursts. See journal/executor-overload.md.

use pelham_types::Bundle;

/// The time of backlog that halves the limit. Catching up after a cut-off takes far less.
const HALVING_TIME_US: f64 = 100_000.0;
/// The time without backlog that doubles it. A faster rise refills the backlog, and sealing then stops
/// until the executor is idle. See journal/admission-window.md.
const DOUBLING_TIME_US: f64 = 1_500_000.0;

pub(crate) struct BatchLimit {
    weight: f64,
    updated_at_us: u64,
    has_backlog: bool,
}

impl Default for BatchLimit {
    fn default() -> Self {
        Self { weight: f64::INFINITY, updated_at_us: 0, has_backlog: false }
    }
}

impl BatchLimit {
    /// Records whether the executor has a backlog from `now_us` on.
    pub fn record_backlog(&mut self, now_us: u64, has_backlog: bool, max_weight: u32) {
        let elapsed_us = now_us.saturating_sub(self.updated_at_us) as f64;
        let time_us = if self.has_backlog { -HALVING_TIME_US } else { DOUBLING_TIME_US };
        let weight = self.weight * (elapsed_us / time_us).exp2();
        let weight = weight.max(Bundle::MAX_WEIGHT.into()).min(max_weight.into());
        *self = Self { weight, updated_at_us: now_us, has_backlog };
    }

    /// Returns the largest weight of the next batch. Any one bundle fits.
    pub fn get_weight(&self) -> u32 {
        self.weight as u32
    }
}
