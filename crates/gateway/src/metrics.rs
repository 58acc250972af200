//! The gateway's counters.

use std::time::Duration;

use serde::{Deserialize, Serialize};

const BUCKET_COUNT: usize = 10;
/// The weight of a new sample in [`LatencyHistogram::recent_mean_ms`].
const SMOOTHING_FACTOR: f64 = 0.1;

/// Counters since the start, and gauges.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct GatewayMetrics {
    /// Client connections that are open now.
    pub connection_count: u64,
    /// Bundles whose outcomes are awaited now.
    pub awaited_bundle_count: u64,
    /// Bundles queued for dissemination.
    pub accepted_bundle_count: u64,
    /// Transfers in those bundles, without their keys.
    pub accepted_transfer_count: u64,
    /// Submitted bundles that needed no dissemination, because they were executed or queued.
    pub repeated_bundle_count: u64,
    /// Bundles refused because the validator was overloaded or not ready.
    pub refused_bundle_count: u64,
    /// Bundles refused as invalid.
    pub invalid_bundle_count: u64,
    /// Read requests.
    pub read_count: u64,
    /// The time from a bundle's acceptance to its certificate.
    pub latency: LatencyHistogram,
}

/// A histogram of durations. The gateway records one for each bundle.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LatencyHistogram {
    /// The number of samples up to each bound, cumulatively.
    pub bucket_counts: [u64; BUCKET_COUNT],
    /// The number of samples.
    pub sample_count: u64,
    /// The sum of the samples.
    pub sum_ms: f64,
    /// The exponentially weighted mean of about the last 10 samples.
    pub recent_mean_ms: f64,
}

impl LatencyHistogram {
    /// The upper bounds of the gateway's buckets.
    pub const BOUNDS_MS: [u64; BUCKET_COUNT] =
        [100, 200, 300, 400, 600, 800, 1000, 1500, 2000, 5000];

    pub(crate) fn record_sample(&mut self, latency: Duration) {
        self.record_with_bounds(latency, Self::BOUNDS_MS);
    }

    /// Records `latency`. All samples of one histogram need the same `bounds_ms`.
    pub fn record_with_bounds(&mut self, latency: Duration, bounds_ms: [u64; BUCKET_COUNT]) {
        let latency_ms = latency.as_secs_f64() * 1000.0;
        for (count, bound_ms) in self.bucket_counts.iter_mut().zip(bounds_ms) {
            *count += u64::from(latency_ms <= bound_ms as f64);
        }
        let factor = if self.sample_count == 0 { 1.0 } else { SMOOTHING_FACTOR };
        self.recent_mean_ms += factor * (latency_ms - self.recent_mean_ms);
        self.sample_count += 1;
        self.sum_ms += latency_ms;
    }
}
