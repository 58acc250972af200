//! The stages of a transfer in a report.

use std::{
    fmt::{self, Display, Formatter},
    ops::Range,
};

use serde::{Serialize, Serializer};

use crate::stages::{STAGE_NAMES, StageSummary};

/// The figures of each of [`STAGE_NAMES`].
#[derive(Debug)]
pub struct StageReport(pub [StageFigures; STAGE_NAMES.len()]);

#[derive(Debug, Serialize)]
pub struct StageFigures {
    pub mean_ms: f64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    /// The mean of the transfers whose latency is between the 45th and the 55th percentile.
    pub typical_ms: f64,
    /// The mean of the 1% of transfers with the highest latency.
    pub slowest_ms: f64,
}

impl StageReport {
    /// Returns `None` if no transfer was sampled.
    pub fn new(summary: &StageSummary) -> Option<Self> {
        let round_to_ms = |time_us: f64| (time_us / 100.0).round() / 10.0;
        let compute_figures = |stage: usize| StageFigures {
            mean_ms: round_to_ms(summary.durations[stage].get_mean_us()),
            p50_ms: summary.durations[stage].get_quantile_ms(0.5),
            p99_ms: summary.durations[stage].get_quantile_ms(0.99),
            typical_ms: round_to_ms(compute_mean_us(summary, stage, 0.45..0.55)),
            slowest_ms: round_to_ms(compute_mean_us(summary, stage, 0.99..1.0)),
        };
        (!summary.classes.is_empty()).then(|| Self(std::array::from_fn(compute_figures)))
    }
}

/// Returns the mean duration of `stage` for the transfers whose latency is within `quantiles`.
fn compute_mean_us(summary: &StageSummary, stage: usize, quantiles: Range<f64>) -> f64 {
    let transfer_count = summary.durations[stage].get_count() as f64;
    let (mut start, mut total_us) = (0.0, 0.0);
    for class in summary.classes.values() {
        let end = start + class.transfer_count as f64 / transfer_count;
        let overlap = (quantiles.end.min(end) - quantiles.start.max(start)).max(0.0);
        total_us += overlap * class.totals_us[stage] as f64 / class.transfer_count as f64;
        start = end;
    }
    total_us / (quantiles.end - quantiles.start)
}

impl Serialize for StageReport {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(STAGE_NAMES.iter().zip(&self.0))
    }
}

impl Display for StageReport {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        write!(out, "stages      mean/p99 in ms")?;
        for (name, StageFigures { mean_ms, p99_ms, .. }) in STAGE_NAMES.iter().zip(&self.0) {
            write!(out, ", {name} {mean_ms:.0}/{p99_ms:.0}")?;
        }
        writeln!(out)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::load::Answer;

    #[test]
    fn slowest_transfers_are_selected_by_their_whole_latency() {
        let mut summary = StageSummary::default();
        for (count, admitted_ms, answered_ms) in [(96, 10, 100), (3, 190, 200), (1, 5, 900)] {
            let (admitted_at_us, answered_at_us) = (Some(1000 * admitted_ms), 1000 * answered_ms);
            let answer = Answer { admitted_at_us, answered_at_us, ..Answer::UNKNOWN };
            (0..count).for_each(|_| summary.record_transfer(0, [None; 6], &answer));
        }
        let StageReport([admission, .., receipt]) = StageReport::new(&summary).unwrap();
        assert_eq!((admission.typical_ms, admission.slowest_ms), (10.0, 5.0));
        assert_eq!((receipt.typical_ms, receipt.slowest_ms), (90.0, 895.0));
    }
}
