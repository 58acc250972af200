//! The resource figures of a report.

use std::collections::BTreeMap;

use pelham_types::ValidatorIndex;
use serde::Serialize;

use super::round_figure;
use crate::{record::Record, statistics, system::Usage};

/// The figures per validator are over the honest ones.
#[derive(Debug, Serialize)]
pub struct ResourceReport {
    /// All validators and the benchmark itself.
    pub cpu_cores: f64,
    /// The largest peak.
    pub max_rss_bytes: u64,
    /// The median, in the busier direction.
    pub network_bytes_per_second: u64,
    /// The median of the bytes written.
    pub disk_bytes_per_second: u64,
    /// `None` without a rate of rounds.
    pub frame_thread_ms_per_round: Option<FrameThreadReport>,
    pub non_victim_max: PeakReport,
    pub validators: CpuReport,
    pub generator: CpuReport,
    pub by_validator: Vec<ValidatorReport>,
}

/// The CPU time of the honest validators' frame threads.
#[derive(Debug, Serialize)]
pub struct FrameThreadReport {
    pub median: f64,
    pub max: f64,
}

/// The highest figures of any honest validator that no attacker, fault or impairment singles out.
#[derive(Debug, Serialize)]
pub struct PeakReport {
    /// With other banks, in the busier direction. `None` without nftables.
    pub network_mbit_per_second: Option<f64>,
    pub cpu_cores: f64,
    pub rss_bytes: u64,
}

#[derive(Debug, Serialize)]
pub struct CpuReport {
    pub cpu_cores: f64,
    /// The part of `cpu_cores` that is spent in the kernel.
    pub system_cpu_cores: f64,
    pub cpu_cores_by_thread: BTreeMap<String, f64>,
    pub max_rss_bytes: u64,
}

#[derive(Debug, Serialize)]
pub struct ValidatorReport {
    pub index: ValidatorIndex,
    pub cpu_cores: f64,
    pub max_rss_bytes: u64,
    pub received_bytes_per_second: u64,
    pub sent_bytes_per_second: u64,
    pub disk_bytes_per_second: u64,
    /// The validator's own traffic with other banks, in the busier direction.
    pub network_mbit_per_second: Option<f64>,
}

impl ResourceReport {
    pub fn new(record @ Record { setup, resources, load, .. }: &Record) -> Self {
        let duration_us = load.duration_us.max(1) as f64;
        let compute_rate = |bytes: u64| (bytes as f64 * 1e6 / duration_us) as u64;
        let (mut total, mut by_validator) = (Usage::default(), Vec::new());
        for ((index, usage), bytes) in
            resources.validators.iter().zip(resources.network_bytes.values())
        {
            total.merge_from(usage);
            by_validator.push(ValidatorReport {
                index: *index,
                network_mbit_per_second: (resources.traffic_bytes.get(index))
                    .map(|bytes| round_figure(8.0 * bytes[0].max(bytes[1]) as f64 / duration_us)),
                cpu_cores: round_figure(usage.cpu_us as f64 / duration_us),
                max_rss_bytes: usage.peak_rss_bytes,
                received_bytes_per_second: compute_rate(bytes[0]),
                sent_bytes_per_second: compute_rate(bytes[1]),
                disk_bytes_per_second: compute_rate(usage.disk_written_bytes),
            });
        }
        let honest = by_validator.iter().filter(|report| setup.is_honest(report.index));
        let non_victims = honest.clone().filter(|ValidatorReport { index, .. }| {
            !setup.fixed_victims.contains(*index) && !setup.fault_subjects.contains(*index)
        });
        let non_victim_max = PeakReport {
            network_mbit_per_second: non_victims
                .clone()
                .filter_map(|report| report.network_mbit_per_second)
                .reduce(f64::max),
            cpu_cores: non_victims.clone().map(|report| report.cpu_cores).fold(0.0, f64::max),
            rss_bytes: non_victims.map(|report| report.max_rss_bytes).max().unwrap_or(0),
        };
        let find_median = |get_value: fn(&ValidatorReport) -> u64| {
            statistics::find_median(honest.clone().map(get_value).collect(), Ord::cmp).unwrap_or(0)
        };
        Self {
            cpu_cores: round_figure(
                (total.cpu_us + resources.generator.cpu_us) as f64 / duration_us,
            ),
            max_rss_bytes: honest.clone().map(|report| report.max_rss_bytes).max().unwrap_or(0),
            network_bytes_per_second: find_median(|report| {
                report.received_bytes_per_second.max(report.sent_bytes_per_second)
            }),
            disk_bytes_per_second: find_median(|report| report.disk_bytes_per_second),
            frame_thread_ms_per_round: FrameThreadReport::new(record),
            non_victim_max,
            validators: CpuReport::new(&total, duration_us),
            generator: CpuReport::new(&resources.generator, duration_us),
            by_validator,
        }
    }
}

impl FrameThreadReport {
    fn new(Record { setup, resources, load, .. }: &Record) -> Option<Self> {
        let round_count = load.compute_round_rate() * load.duration_us as f64 / 1e6;
        let honest = resources.validators.iter().filter(|(index, _)| setup.is_honest(**index));
        let cpu_times_us: Vec<u64> =
            honest.filter_map(|(_, usage)| usage.thread_cpu_us.get("main").copied()).collect();
        let [max, median] =
            [*cpu_times_us.iter().max()?, statistics::find_median(cpu_times_us, Ord::cmp)?]
                .map(|cpu_us| round_figure(cpu_us as f64 / 1000.0 / round_count));
        (round_count > 0.0).then_some(Self { median, max })
    }
}

impl CpuReport {
    fn new(usage: &Usage, duration_us: f64) -> Self {
        let compute_cores = |cpu_us: u64| round_figure(cpu_us as f64 / duration_us);
        Self {
            cpu_cores: compute_cores(usage.cpu_us),
            system_cpu_cores: compute_cores(usage.system_cpu_us),
            cpu_cores_by_thread: (usage.thread_cpu_us.iter())
                .filter(|(_, cpu_us)| **cpu_us > 0)
                .map(|(name, cpu_us)| (name.clone(), compute_cores(*cpu_us)))
                .collect(),
            max_rss_bytes: usage.peak_rss_bytes,
        }
    }
}
