//! The health of the machines, and the rule for void runs that `docs/internals/bench.md` states.

use pelham_types::ValidatorIndex;
use serde::Serialize;

use crate::{
    health::{HealthSample, MachineHealth},
    record::{Record, RunSetup},
};

/// A machine is starved if it loses this share of its CPU time in two consecutive windows.
const VOID_STEAL_PERCENT: u64 = 60;
const STEAL_WINDOW_SECONDS: usize = 5;
const VOID_GAP_US: u32 = 1_000_000;
/// A transfer waits for five fsyncs in sequence, so five of this length take a quarter of its 2 s.
pub const SLOW_FSYNC_MS: u32 = 100;

/// One machine, named by its first validator.
#[derive(Debug, Serialize)]
pub struct MachineReport {
    pub index: ValidatorIndex,
    pub max_gap_ms: f64,
    /// In the worst 5 s.
    pub max_steal_percent: u64,
    pub fsync_p50_ms: f64,
    pub fsync_p99_ms: f64,
    pub max_fsync_ms: f64,
    pub move_delay_p99_ms: f64,
    pub clock_error_ms: Option<f64>,
}

/// The worst values of the honest machines in one second, or in the whole load.
#[derive(Debug, Default, Serialize)]
pub struct WorstHealth {
    pub max_gap_ms: f64,
    pub max_gap_machine: Option<ValidatorIndex>,
    pub max_steal_percent: u8,
    pub max_steal_machine: Option<ValidatorIndex>,
    pub max_fsync_ms: f64,
    pub max_fsync_machine: Option<ValidatorIndex>,
}

/// The seconds in which the median fsync of one machine took at least [`SLOW_FSYNC_MS`].
#[derive(Debug, PartialEq, Serialize)]
pub struct SlowDiskReport {
    pub machine: ValidatorIndex,
    pub second_count: usize,
    pub first_second: usize,
    /// The machine's mean disk writes in those seconds.
    pub bytes_per_second: u64,
    /// Its highest disk writes in an earlier second, or 0.
    pub earlier_peak_bytes_per_second: u64,
}

#[derive(Debug, Serialize)]
pub struct HealthReport {
    #[serde(flatten)]
    pub worst: WorstHealth,
    /// The largest values of the machines that the attacker's schedule can silence.
    pub move_delay_p99_ms: f64,
    pub clock_error_ms: Option<f64>,
    /// The honest machine with the most seconds of slow fsyncs, if one had any.
    pub slow_disk: Option<SlowDiskReport>,
    pub by_machine: Vec<MachineReport>,
}

impl HealthReport {
    pub fn new(record: &Record) -> Self {
        let by_machine: Vec<_> = record
            .machines
            .iter()
            .map(|(index, health)| MachineReport::new(*index, health))
            .collect();
        let scheduled = by_machine.iter().filter(|machine| {
            record.machines.len() == 1 || is_scheduled(&record.setup, machine.index)
        });
        Self {
            worst: WorstHealth::new(record, |_| true),
            move_delay_p99_ms: scheduled
                .clone()
                .map(|machine| machine.move_delay_p99_ms)
                .fold(0.0, f64::max),
            clock_error_ms: scheduled.filter_map(|machine| machine.clock_error_ms).reduce(f64::max),
            slow_disk: (record.machines.iter())
                .filter(|(index, _)| record.setup.is_honest(**index))
                .filter_map(|(index, health)| SlowDiskReport::new(*index, &health.samples))
                .max_by_key(|report| report.second_count),
            by_machine,
        }
    }
}

impl SlowDiskReport {
    fn new(machine: ValidatorIndex, samples: &[HealthSample]) -> Option<Self> {
        let is_slow = |sample: &HealthSample| sample.median_fsync_us >= 1000 * SLOW_FSYNC_MS;
        let get_bytes = |sample: &HealthSample| sample.disk_written_bytes;
        let first_second = samples.iter().position(is_slow)?;
        let slow_samples = samples.iter().filter(|sample| is_slow(sample));
        let second_count = slow_samples.clone().count();
        let earlier_peak = samples[..first_second].iter().map(get_bytes).max();
        Some(Self {
            machine,
            second_count,
            first_second,
            bytes_per_second: slow_samples.map(get_bytes).sum::<u64>() / second_count as u64,
            earlier_peak_bytes_per_second: earlier_peak.unwrap_or(0),
        })
    }
}

impl MachineReport {
    fn new(index: ValidatorIndex, health: &MachineHealth) -> Self {
        let find_max_ms = |get_time_us: fn(&HealthSample) -> u32| {
            convert_to_ms(health.samples.iter().map(get_time_us).max().unwrap_or(0))
        };
        Self {
            index,
            max_gap_ms: find_max_ms(|sample| sample.max_gap_us),
            max_steal_percent: list_steal_percents(health).into_iter().max().unwrap_or(0),
            fsync_p50_ms: health.fsync_times.get_quantile_ms(0.5),
            fsync_p99_ms: health.fsync_times.get_quantile_ms(0.99),
            max_fsync_ms: find_max_ms(|sample| sample.max_fsync_us),
            move_delay_p99_ms: health.move_delays.get_quantile_ms(0.99),
            clock_error_ms: health.clock_error_us.map(|error_us| error_us as f64 / 1000.0),
        }
    }
}

impl WorstHealth {
    /// Covers the seconds that `is_selected` accepts.
    pub fn new(record: &Record, is_selected: impl Fn(usize) -> bool) -> Self {
        let find_max = |get_value: fn(&HealthSample) -> u32| {
            let honest =
                record.machines.iter().filter(|(index, _)| record.setup.is_honest(**index));
            let values = honest.flat_map(|(index, health)| {
                let samples =
                    health.samples.iter().enumerate().filter(|(second, _)| is_selected(*second));
                samples.map(|(_, sample)| (get_value(sample), Some(*index)))
            });
            values.max().unwrap_or_default()
        };
        let (max_gap_us, max_gap_machine) = find_max(|sample| sample.max_gap_us);
        let (max_steal_percent, max_steal_machine) = find_max(|sample| sample.steal_percent.into());
        let (max_fsync_us, max_fsync_machine) = find_max(|sample| sample.max_fsync_us);
        Self {
            max_gap_ms: convert_to_ms(max_gap_us),
            max_gap_machine,
            max_steal_percent: max_steal_percent as u8,
            max_steal_machine,
            max_fsync_ms: convert_to_ms(max_fsync_us),
            max_fsync_machine,
        }
    }
}

/// Returns why the run says nothing about speed, whether it passed or failed.
pub fn list_void_reasons(Record { setup, machines, validators, .. }: &Record) -> Vec<String> {
    let honest =
        ValidatorIndex::iter_first(setup.validator_count).filter(|index| setup.is_honest(*index));
    let check_machine = |index| {
        let reason = match machines.get(&index) {
            None => (!validators.contains(index)).then(|| "has no result".into()),
            Some(health) => {
                let interval_us = setup.min_move_interval_us.filter(|_| is_scheduled(setup, index));
                find_void_reason(health, interval_us)
            }
        };
        Some(format!("machine {index} {}", reason?))
    };
    honest.filter_map(check_machine).collect()
}

fn find_void_reason(health: &MachineHealth, move_interval_us: Option<u64>) -> Option<String> {
    let steal_percents = list_steal_percents(health);
    let mut window_pairs =
        steal_percents.iter().zip(steal_percents.iter().skip(STEAL_WINDOW_SECONDS));
    if window_pairs.any(|(first, second)| *first.min(second) >= VOID_STEAL_PERCENT) {
        return Some(format!(
            "had {VOID_STEAL_PERCENT}% steal time in two consecutive 5 s windows"
        ));
    }
    if let Some(sample) = health.samples.iter().find(|sample| sample.max_gap_us >= VOID_GAP_US) {
        return Some(format!("had a scheduling gap of {} ms", sample.max_gap_us / 1000));
    }
    if health.delay_overflow_count > 0 {
        return Some("lost packets in the emulated link delay".into());
    }
    let (error_us, interval_us) = health.clock_error_us.zip(move_interval_us)?;
    (2 * error_us > interval_us)
        .then(|| format!("had a clock error of {error_us} us, with moves {interval_us} us apart"))
}

/// Returns whether the attacker's schedule can silence validator `index`.
fn is_scheduled(setup: &RunSetup, index: ValidatorIndex) -> bool {
    setup.is_honest(index)
        && (setup.fixed_victims.is_empty() || setup.fixed_victims.contains(index))
}

/// Returns the mean steal time of the window that starts at each second.
fn list_steal_percents(health: &MachineHealth) -> Vec<u64> {
    let compute_mean = |window: &[HealthSample]| {
        window.iter().map(|sample| u64::from(sample.steal_percent)).sum::<u64>()
            / window.len() as u64
    };
    health.samples.windows(STEAL_WINDOW_SECONDS).map(compute_mean).collect()
}

fn convert_to_ms(time_us: u32) -> f64 {
    f64::from(time_us / 100) / 10.0
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slow_disk_report_separates_the_seconds_with_slow_fsyncs_from_earlier_ones() {
        let samples = [(10, 500), (99, 1100), (100, 450), (90, 1500), (1200, 350)].map(
            |(fsync_ms, disk_written_bytes)| HealthSample {
                max_fsync_us: 5_000_000,
                median_fsync_us: 1000 * fsync_ms,
                disk_written_bytes,
                ..HealthSample::default()
            },
        );
        let machine = ValidatorIndex(3);
        let expected = SlowDiskReport {
            machine,
            second_count: 2,
            first_second: 2,
            bytes_per_second: 400,
            earlier_peak_bytes_per_second: 1100,
        };
        assert_eq!(SlowDiskReport::new(machine, &samples), Some(expected));
        assert_eq!(SlowDiskReport::new(machine, &samples[..2]), None);
    }

    #[test]
    fn each_condition_voids_a_run_exactly_from_its_limit() {
        let is_void = |change: &dyn Fn(&mut MachineHealth)| {
            let mut health = MachineHealth {
                samples: vec![HealthSample::default(); 30],
                ..MachineHealth::default()
            };
            change(&mut health);
            find_void_reason(&health, Some(1000)).is_some()
        };
        for (second_count, steal_percent, expected) in
            [(10, 60, true), (9, 60, false), (20, 59, false)]
        {
            let sample = HealthSample { steal_percent, ..HealthSample::default() };
            assert_eq!(
                is_void(&|health| health.samples[7..][..second_count].fill(sample)),
                expected
            );
        }
        assert!(is_void(&|health| health.samples[3].max_gap_us = 1_000_000));
        assert!(!is_void(&|health| health.samples[3].max_gap_us = 999_999));
        assert!(is_void(&|health| health.clock_error_us = Some(501)));
        assert!(!is_void(&|health| health.clock_error_us = Some(500)));
        assert!(is_void(&|health| health.delay_overflow_count = 1));
        assert!(!is_void(&|health| health.samples[3].max_fsync_us = u32::MAX));
    }
}
