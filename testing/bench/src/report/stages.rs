//! The stages of a transfer in a report.

use std::fmt::{self, Display, Formatter};

use serde::{Serialize, Serializer};

use crate::{
    load::Latencies,
    stages::{STAGE_NAMES, StageSummary},
};

/// The figures of each of [`STAGE_NAMES`].
#[derive(Debug)]
pub struct StageReport([StageFigures; STAGE_NAMES.len()]);

#[derive(Debug, Serialize)]
struct StageFigures {
    mean_ms: f64,
    p99_ms: f64,
}

impl StageReport {
    /// Returns `None` if no transfer was sampled.
    pub fn new(StageSummary(stages): &StageSummary) -> Option<Self> {
        let compute_figures = |durations: &Latencies<2>| StageFigures {
            mean_ms: (durations.get_mean_us() / 100.0).round() / 10.0,
            p99_ms: durations.get_quantile_ms(0.99),
        };
        (stages[0].get_count() > 0).then(|| Self(stages.each_ref().map(compute_figures)))
    }
}

impl Serialize for StageReport {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(STAGE_NAMES.iter().zip(&self.0))
    }
}

impl Display for StageReport {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        write!(out, "stages      mean/p99 in ms")?;
        for (name, StageFigures { mean_ms, p99_ms }) in STAGE_NAMES.iter().zip(&self.0) {
            write!(out, ", {name} {mean_ms:.0}/{p99_ms:.0}")?;
        }
        writeln!(out)
    }
}
