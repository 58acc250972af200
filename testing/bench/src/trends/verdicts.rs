//! Judges whether a long run has lost anything, and whether anything has grown with its history.
//!
//! A trend compares the medians of two *windows* without faults: the second tenth of the load, by
//! which the caches are full, and the last tenth.

use std::{collections::BTreeSet, ops::Range};

use super::Sample;
use crate::{
    promises::{Promise, Verdict},
    report::Report,
    statistics::find_median,
};

/// The factor by which the late window may exceed the early one.
const MAX_GROWTH_FACTOR: f64 = 1.25;
/// With fewer values in a window, its median is no evidence.
const MIN_WINDOW_VALUES: usize = 5;
/// A validator's caches are full only after this many transfers.
const MIN_WARM_UP_TRANSFERS: u64 = 3_000_000;
const BYTES_PER_MB: f64 = 1e6;

/// What the run's options and faults have asked for.
pub struct Expectations {
    pub duration_s: u64,
    pub restart_count: usize,
    pub max_hot_bytes: u64,
}

/// The medians of the early and the late window.
#[derive(Clone, Copy)]
struct Trend([f64; 2]);

pub fn judge_trends(report: &Report, samples: &[Sample], expected: &Expectations) -> [Promise; 6] {
    let duration_s = expected.duration_s;
    let windows = [duration_s / 10..duration_s / 5, duration_s - duration_s / 10..duration_s + 1];
    let latencies =
        report.timeline.iter().filter_map(|second| Some((second.second as u64, second.p99_ms?)));
    let memory = find_worst_trend(samples, &windows, |x| x.rss_bytes as f64 / BYTES_PER_MB)
        .filter(|_| report.certified_count / 10 >= MIN_WARM_UP_TRANSFERS);
    [
        judge_losses(report),
        judge_restarts(report, expected.restart_count),
        judge_trend(
            "flat latency",
            "the median second's p99 in ms",
            Trend::new(latencies, &windows),
        ),
        judge_trend("flat memory", "the worst validator's median in MB", memory),
        judge_disks(samples, &windows[1], expected.max_hot_bytes),
        Promise {
            statement: "the offered rate",
            verdict: Verdict::decide(
                report.certified_per_second * (duration_s as f64)
                    < 0.99 * report.submitted_count as f64,
                duration_s >= 100,
            ),
            evidence: format!(
                "{:.0}/s, and {:.0}/s in the worst 5 s; {} transfers took over 2 s",
                report.certified_per_second, report.min_certified_per_second, report.late_count
            ),
        },
    ]
}

fn judge_losses(report: &Report) -> Promise {
    let undelivered_count = report.honest_members.undelivered_count;
    let missing_count = report.unanswered_count + undelivered_count.unwrap_or(0);
    Promise {
        statement: "nothing is lost",
        verdict: Verdict::decide(
            !report.violations.is_empty() || missing_count > 0,
            report.certified_count > 0 && undelivered_count.is_some(),
        ),
        evidence: format!(
            "{} receipts, {} violations, {missing_count} missing receipts and payloads",
            report.certified_count,
            report.violations.len()
        ),
    }
}

fn judge_restarts(report: &Report, expected_count: usize) -> Promise {
    let (ready_count, lagging) = (report.restarts.len(), &report.checks.lagging_validators);
    let max_ms = report.restarts.iter().map(|restart| restart.ready_after_ms).max().unwrap_or(0);
    Promise {
        statement: "every validator recovers",
        verdict: Verdict::decide(ready_count < expected_count || !lagging.is_empty(), true),
        evidence: format!(
            "{ready_count} of {expected_count} restarts became ready, within {max_ms} ms; {} lag",
            lagging.len()
        ),
    }
}

fn judge_trend(statement: &'static str, measure: &str, trend: Option<Trend>) -> Promise {
    let has_grown = trend.is_some_and(|trend| trend.get_factor() > MAX_GROWTH_FACTOR);
    let describe = |Trend([early, late])| format!("{measure} went from {early:.0} to {late:.0}");
    Promise {
        statement,
        verdict: Verdict::decide(has_grown, trend.is_some()),
        evidence: trend.map_or("the run is too short".into(), describe),
    }
}

/// The limit is shown only by a history that exceeds it.
fn judge_disks(samples: &[Sample], window: &Range<u64>, max_hot_bytes: u64) -> Promise {
    let late_samples = || samples.iter().filter(|sample| window.contains(&sample.second));
    let find_own_median = |validator| {
        let own = late_samples().filter(|sample| sample.validator == validator);
        compute_median(own.map(|sample| sample.hot_bytes as f64))
    };
    let medians = late_samples().filter_map(|sample| find_own_median(sample.validator));
    let hot_bytes = medians.max_by(f64::total_cmp);
    let peak_bytes = samples.iter().map(|sample| sample.hot_bytes).max().unwrap_or(0);
    let archive_bytes = late_samples().map(|sample| sample.archive_bytes).min().unwrap_or(0);
    let [hot_mb, limit_mb, peak_mb, archive_mb] =
        [hot_bytes.unwrap_or(0.0) as u64, max_hot_bytes, peak_bytes, archive_bytes]
            .map(|bytes| bytes as f64 / BYTES_PER_MB);
    Promise {
        statement: "a bounded local disk",
        verdict: Verdict::decide(
            hot_mb > limit_mb,
            hot_bytes.is_some() && archive_bytes > max_hot_bytes,
        ),
        evidence: format!(
            "{hot_mb:.0} of {limit_mb:.0} MB at the end, without the IDs, and {peak_mb:.0} MB at \
             most; each archive has at least {archive_mb:.0} MB"
        ),
    }
}

/// A restart resets a validator's memory, so the trend of each counts by itself.
fn find_worst_trend(
    samples: &[Sample],
    windows: &[Range<u64>; 2],
    get_value: fn(&Sample) -> f64,
) -> Option<Trend> {
    let find_trend = |validator| {
        let own = samples.iter().filter(|x| x.validator == validator && x.rss_bytes > 0);
        Trend::new(own.map(|sample| (sample.second, get_value(sample))), windows)
    };
    let validators = BTreeSet::from_iter(samples.iter().map(|sample| sample.validator));
    let trends = validators.into_iter().map(find_trend).collect::<Option<Vec<_>>>()?;
    trends.into_iter().max_by(|left, right| left.get_factor().total_cmp(&right.get_factor()))
}

impl Trend {
    fn new(
        values_by_second: impl Iterator<Item = (u64, f64)> + Clone,
        windows: &[Range<u64>; 2],
    ) -> Option<Self> {
        let [early, late] = windows.each_ref().map(|window| {
            let values = values_by_second.clone().filter(|(second, _)| window.contains(second));
            compute_median(values.map(|(_, value)| value))
        });
        Some(Self([early?, late?]))
    }

    fn get_factor(self) -> f64 {
        self.0[1] / self.0[0]
    }
}

fn compute_median(values: impl Iterator<Item = f64>) -> Option<f64> {
    let values = Some(Vec::from_iter(values)).filter(|values| values.len() >= MIN_WINDOW_VALUES)?;
    find_median(values, f64::total_cmp)
}

#[cfg(test)]
mod tests {
    use pelham_types::ValidatorIndex;

    use super::*;

    type GetBytes = fn(u64) -> u64;

    const WINDOWS: [Range<u64>; 2] = [10..20, 90..101];

    /// Validator 0 is constant, and validator 1 follows `get_bytes`.
    fn build_samples(archive_bytes: u64, get_bytes: GetBytes) -> Vec<Sample> {
        let build_sample = |second, index, bytes| Sample {
            second,
            validator: ValidatorIndex(index),
            rss_bytes: bytes,
            hot_bytes: bytes,
            archive_bytes,
            ..Sample::default()
        };
        let build_pair =
            |second| [build_sample(second, 0, 100), build_sample(second, 1, get_bytes(second))];
        (1..=100).flat_map(build_pair).collect()
    }

    #[test]
    fn growth_of_one_validator_breaks_a_trend_and_a_peak_between_the_windows_does_not() {
        let cases: [(GetBytes, _); 4] = [
            (|second| 100 + second / 4, Verdict::Held),
            (|second| 100 + second, Verdict::Broken),
            (|second| if (20..94).contains(&second) { 900 } else { 100 }, Verdict::Held),
            (|second| if second > 92 { 0 } else { 100 }, Verdict::Unknown),
        ];
        for (index, (get_bytes, expected)) in cases.into_iter().enumerate() {
            let samples = build_samples(0, get_bytes);
            let trend = find_worst_trend(&samples, &WINDOWS, |sample| sample.rss_bytes as f64);
            assert_eq!(judge_trend("", "", trend).verdict, expected, "case {index}");
        }
    }

    #[test]
    fn disk_is_bounded_only_if_it_ends_under_a_limit_that_the_history_exceeds() {
        let cases: [(_, GetBytes, _); 3] = [
            (1000, |second| if second < 80 { 900 } else { 150 }, Verdict::Held),
            (1000, |second| 3 * second, Verdict::Broken),
            (200, |_| 150, Verdict::Unknown),
        ];
        for (archive_bytes, get_bytes, expected) in cases {
            let samples = build_samples(archive_bytes, get_bytes);
            assert_eq!(judge_disks(&samples, &WINDOWS[1], 200).verdict, expected);
        }
    }
}
