//! The shares of time that frame threads, all threads and machines spent working and waiting.

use std::collections::BTreeSet;

use pelham_types::ValidatorIndex;
use serde::Serialize;

use super::{TracedRound, compute_mean_ms, compute_percent, count_share};
use crate::{
    health::MachineHealth,
    record::Record,
    stages::{BlockStep, USAGE_UNIT_US},
    statistics::find_median,
    system::Usage,
};

/// The intervals of a round, named after the steps that end them.
const INTERVAL_NAMES: [&str; 3] = ["proposal", "vote", "notarization"];
/// A thread that runs and waits for less of the time is not reported.
const MIN_THREAD_PERCENT: f64 = 0.5;

/// Means of the frame threads of the first 90% of the validators to leave each round.
#[derive(Debug, Serialize)]
pub struct IntervalReport {
    pub until: &'static str,
    pub duration_ms: f64,
    pub computing_ms: f64,
    pub sending_ms: f64,
    pub disk_ms: f64,
    pub run_queue_ms: f64,
    /// Blocked until a packet, a timer or another thread's result. It includes pauses and steal time.
    pub waiting_ms: f64,
}

/// Shares of all cores of an honest machine during the load.
#[derive(Clone, Debug, Serialize)]
pub struct MachineUsage {
    /// The machine's rank by the time in which its cores were not idle.
    pub rank: &'static str,
    pub index: ValidatorIndex,
    pub user_percent: f64,
    pub system_percent: f64,
    pub interrupt_percent: f64,
    pub io_wait_percent: f64,
    pub idle_percent: f64,
    pub steal_percent: f64,
    pub signature_us: f64,
}

/// Shares of one core, for the threads of one name in an honest validator.
#[derive(Debug, Serialize)]
pub struct ThreadReport {
    pub name: String,
    pub median_cpu_percent: f64,
    pub max_cpu_percent: f64,
    pub median_run_queue_percent: f64,
    pub max_run_queue_percent: f64,
}

pub(super) fn summarize_intervals(rounds: &[TracedRound<'_>]) -> Vec<IntervalReport> {
    let mut samples = Vec::new();
    for round in rounds {
        let mut traces = Vec::from_iter(round.validators.iter().map(|(_, trace)| *trace));
        traces.retain(|trace| trace.get_time_us(BlockStep::Entry).is_some());
        traces.sort_by_key(|trace| trace.get_time_us(BlockStep::Notarization));
        samples.extend_from_slice(&traces[..count_share(traces.len(), 90)]);
    }
    let summarize_interval = |(interval, until): (usize, _)| {
        let [duration_ms, computing_ms, sending_ms, disk_ms, run_queue_ms] =
            std::array::from_fn(|column| {
                let units = samples.iter().map(|trace| trace.intervals[interval][column]);
                compute_mean_ms(units.map(|it| f64::from(it) * USAGE_UNIT_US as f64)).unwrap_or(0.0)
            });
        let waiting_ms = duration_ms - computing_ms - sending_ms - disk_ms - run_queue_ms;
        let waiting_ms = (10.0 * waiting_ms.max(0.0)).round() / 10.0;
        IntervalReport {
            until,
            duration_ms,
            computing_ms,
            sending_ms,
            disk_ms,
            run_queue_ms,
            waiting_ms,
        }
    };
    INTERVAL_NAMES.into_iter().enumerate().map(summarize_interval).collect()
}

/// Returns the machine's median time of one signature.
pub(super) fn get_signature_us(health: &MachineHealth) -> f64 {
    let times_ns = health.samples.iter().map(|sample| sample.signature_ns).collect();
    f64::from(find_median(times_ns, Ord::cmp).unwrap_or(0) / 100) / 10.0
}

pub(super) fn summarize_machines(Record { setup, machines, .. }: &Record) -> Vec<MachineUsage> {
    let summarize_machine = |(&index, health): (_, &MachineHealth)| {
        let total_ticks: u64 = health.cpu_ticks.iter().sum();
        let [
            user_percent,
            system_percent,
            interrupt_percent,
            io_wait_percent,
            idle_percent,
            steal_percent,
        ] = health.cpu_ticks.map(|ticks| compute_percent(ticks as f64, total_ticks as f64));
        MachineUsage {
            rank: "",
            index,
            user_percent,
            system_percent,
            interrupt_percent,
            io_wait_percent,
            idle_percent,
            steal_percent,
            signature_us: get_signature_us(health),
        }
    };
    let honest = machines.iter().filter(|(index, _)| setup.is_honest(**index));
    let mut usages = Vec::from_iter(honest.map(summarize_machine));
    let get_idle_percent = |usage: &MachineUsage| usage.idle_percent + usage.io_wait_percent;
    usages.sort_by(|left, right| get_idle_percent(right).total_cmp(&get_idle_percent(left)));
    let select_machine = |(rank, percent)| {
        let usage = usages.get(count_share(usages.len(), percent).checked_sub(1)?)?;
        Some(MachineUsage { rank, ..usage.clone() })
    };
    let ranks = [("median", 50), ("p90", 90), ("busiest", 100)];
    let mut selected = Vec::from_iter(ranks.into_iter().filter_map(select_machine));
    selected.dedup_by_key(|usage| usage.index);
    selected
}

pub(super) fn summarize_threads(
    Record { setup, resources, load, .. }: &Record,
) -> Vec<ThreadReport> {
    let honest = resources.validators.iter().filter(|(index, _)| setup.is_honest(**index));
    let usages = Vec::from_iter(honest.map(|(_, usage)| usage));
    let summarize_times = |get_time_us: &dyn Fn(&Usage) -> Option<u64>| {
        let times_us = Vec::from_iter(usages.iter().map(|usage| get_time_us(usage).unwrap_or(0)));
        [times_us.iter().copied().max(), find_median(times_us, Ord::cmp)]
            .map(|time_us| compute_percent(time_us.unwrap_or(0) as f64, load.duration_us as f64))
    };
    let summarize_thread = |name: &String| {
        let [max_cpu_percent, median_cpu_percent] =
            summarize_times(&|usage| usage.thread_cpu_us.get(name).copied());
        let [max_run_queue_percent, median_run_queue_percent] =
            summarize_times(&|usage| usage.thread_queued_us.get(name).copied());
        (median_cpu_percent + median_run_queue_percent >= MIN_THREAD_PERCENT).then(|| {
            ThreadReport {
                name: name.clone(),
                median_cpu_percent,
                max_cpu_percent,
                median_run_queue_percent,
                max_run_queue_percent,
            }
        })
    };
    let names = BTreeSet::from_iter(usages.iter().flat_map(|usage| usage.thread_cpu_us.keys()));
    names.into_iter().filter_map(summarize_thread).collect()
}
