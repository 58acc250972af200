//! The one budget for a client's copies of its bundles. See `journal/copy-budget.md`.
//!
//! A copy repairs a loss, but adds to an overload, and a client learns which it was only from the
//! receipt. The budget turns those verdicts into the age below which no bundle is copied, so the
//! slowest bundles are always the ones that get a copy.

use crate::config::{
    COPY_DELAY_EXPONENT, COPY_REPAYMENT_SHARE, IDLE_DEBT_MEMORY_MS, MAX_COPY_AGE_MS,
    NEEDLESS_COPY_STEP, TIMELY_BUNDLES_PER_NEEDLESS_COPY, get_free_copy_weight,
};

/// A bundle is late after this many median latencies. A copy has repaired a loss if the receipt of
/// a late bundle follows it within as long.
const LATE_FACTOR: f64 = 1.25;
/// A primary usually returns from a cut-off within this many median latencies.
const MIN_AGE_FACTOR: f64 = 0.5;

/// What a receipt says about a bundle's copies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CopyVerdict {
    /// The bundle was not late, so no copy was needed.
    Timely,
    /// The bundle was late, and its first copy was not.
    Repaired,
    /// The bundle and any copies were all late, as in an overload.
    Late,
}

/// A client's recent copies, as far as they have repaired no loss.
#[derive(Default)]
pub struct CopyBudget {
    /// The weight of such copies of completed bundles.
    debt_weight: f64,
    /// The weight of the copies of unfinished bundles.
    pending_weight: f64,
    free_weight: f64,
    /// The median latencies by which the copies of timely bundles have raised the least age.
    needless_factor: f64,
}

impl CopyVerdict {
    /// Judges a bundle whose receipt came `latency_ms` after its creation, and `since_copy_ms` after
    /// its first copy on request.
    pub fn new(latency_ms: u64, since_copy_ms: Option<u64>, median_latency_ms: u64) -> Self {
        let is_timely = |time_ms| time_ms as f64 <= LATE_FACTOR * median_latency_ms as f64;
        match since_copy_ms {
            _ if is_timely(latency_ms) => Self::Timely,
            Some(time_ms) if is_timely(time_ms) => Self::Repaired,
            _ => Self::Late,
        }
    }
}

impl CopyBudget {
    /// Records the client's load, and the weight of the copies of its unfinished bundles.
    pub fn set_load(&mut self, weight_per_second: f64, pending_weight: u64) {
        self.pending_weight = pending_weight as f64;
        self.free_weight = get_free_copy_weight(weight_per_second);
        // A small load would take minutes to repay the debt of an earlier burst.
        self.debt_weight = self.debt_weight.min(2.0 * self.free_weight);
    }

    /// Records that the client has sent a copy of `weight`.
    pub fn charge_copy(&mut self, weight: u32) {
        self.pending_weight += f64::from(weight);
    }

    /// Records the completion of a bundle of `weight` that had `copy_count` copies.
    pub fn record_completion(&mut self, weight: u32, copy_count: usize, verdict: CopyVerdict) {
        let charged_count = match verdict {
            CopyVerdict::Timely => copy_count as f64 - COPY_REPAYMENT_SHARE,
            CopyVerdict::Repaired => 0.0,
            CopyVerdict::Late => copy_count as f64,
        };
        self.debt_weight = (self.debt_weight + charged_count * f64::from(weight)).max(0.0);
        let step = match verdict == CopyVerdict::Timely && copy_count > 0 {
            true => NEEDLESS_COPY_STEP,
            false => -NEEDLESS_COPY_STEP / TIMELY_BUNDLES_PER_NEEDLESS_COPY,
        };
        self.needless_factor =
            (self.needless_factor + step).clamp(0.0, LATE_FACTOR - MIN_AGE_FACTOR);
    }

    /// Records that the client has had no unfinished bundle for `idle_ms`, and so added to no overload.
    pub fn record_idle_time(&mut self, idle_ms: u64) {
        self.debt_weight *= (-(idle_ms as f64) / IDLE_DEBT_MEMORY_MS).exp();
    }

    /// Returns the age from which a bundle may be copied.
    pub fn get_min_age_ms(&self, median_latency_ms: u64) -> u64 {
        let debt_factor = (self.get_usage().powi(COPY_DELAY_EXPONENT) - 1.0).max(0.0);
        let needless_factor = (self.needless_factor - NEEDLESS_COPY_STEP).max(0.0);
        let factor = MIN_AGE_FACTOR + debt_factor + needless_factor;
        (factor * median_latency_ms as f64).min(MAX_COPY_AGE_MS) as u64
    }

    /// Returns whether a bundle may be copied at any age, because its primary is silent. That
    /// evidence is weak, so it gets only what the other copies leave.
    pub fn has_spare_copy(&self) -> bool {
        self.get_usage() < 0.5 && self.needless_factor < NEEDLESS_COPY_STEP
    }

    /// Returns whether the debt postpones no copy.
    pub fn has_room(&self) -> bool {
        self.get_usage() < 1.0
    }

    fn get_usage(&self) -> f64 {
        (self.debt_weight + self.pending_weight) / self.free_weight.max(1.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MEDIAN_MS: u64 = 400;

    /// Returns the least age after 1,000 bundles. Each `interval`-th has a copy and `verdict`.
    fn compute_min_age_ms(interval: usize, verdict: CopyVerdict) -> u64 {
        let mut budget = CopyBudget::default();
        for index in 0..1000 {
            let is_copied = index % interval == 0;
            let verdict = if is_copied { verdict } else { CopyVerdict::Timely };
            budget.record_completion(100, is_copied.into(), verdict);
            budget.set_load(1000.0, 0);
        }
        budget.get_min_age_ms(MEDIAN_MS)
    }

    #[test]
    fn repairs_and_rare_other_copies_postpone_no_copy() {
        let cases = [(1, CopyVerdict::Repaired), (20, CopyVerdict::Timely), (5, CopyVerdict::Late)];
        assert_eq!(cases.map(|(interval, x)| compute_min_age_ms(interval, x)), [MEDIAN_MS / 2; 3]);
    }

    #[test]
    fn frequent_copies_of_timely_bundles_restrict_copies_to_slow_ones() {
        let min_age_ms = compute_min_age_ms(8, CopyVerdict::Timely);
        assert!((MEDIAN_MS..MEDIAN_MS * 5 / 4).contains(&min_age_ms), "{min_age_ms} ms");
    }

    #[test]
    fn copies_that_are_late_too_stop_further_ones_for_a_bounded_time() {
        assert_eq!(compute_min_age_ms(2, CopyVerdict::Late), MAX_COPY_AGE_MS as u64);
    }
}
