//! Turns the validators' logs into figures.

use std::ops::Range;

use crate::Arguments;
use crate::faults::Outage;
use crate::validator::{Arrival, Log, Sample};

pub fn print_report(
    logs: &[Log],
    window_us: &Range<u64>,
    outages: &[Outage],
    arguments: &Arguments,
) {
    let sum_rates = |read_total: fn(&Sample) -> u64| -> f64 {
        logs.iter().filter_map(|log| compute_rate(&log.samples, window_us, read_total)).sum()
    };
    println!(
        "{:.2} cores, {:.0} packets/s, {:.0} MB/s ({:.1} retransmitted, {:.1} parity), {:.0} handshakes/s, {} links isolated",
        sum_rates(|sample| sample.cpu_us) / 1e6,
        sum_rates(|sample| sample.sent_packet_count),
        sum_rates(|sample| sample.sent_bytes) / 1e6,
        sum_rates(|sample| sample.retransmitted_bytes) / 1e6,
        sum_rates(|sample| sample.parity_bytes) / 1e6,
        sum_rates(|sample| sample.handshake_count) / 2.0,
        logs.iter()
            .filter_map(|log| log.samples.iter().map(|sample| sample.isolated_count).max())
            .sum::<u64>(),
    );
    let is_ever_silenced =
        |index: usize| outages.iter().any(|outage| outage.group.contains(&(index as u8)));
    let delays_us = list_links(logs)
        .filter(|&(sender, receiver, _)| !is_ever_silenced(sender) && !is_ever_silenced(receiver))
        .flat_map(|(_, _, arrivals)| arrivals)
        .filter(|arrival| window_us.contains(&arrival.sent_at_us))
        .map(|arrival| arrival.received_at_us - arrival.sent_at_us);
    print_distribution("frame delay", delays_us.collect());

    let is_observer = |index: usize| {
        !is_ever_silenced(index) && index >= arguments.get_first_unreachable_index().into()
    };
    let mut rejoin_times_us = Vec::new();
    for outage in outages {
        let is_rejoining = |index: usize| outage.group.contains(&(index as u8));
        for (sender, receiver, arrivals) in list_links(logs) {
            if (is_rejoining(sender) && is_observer(receiver))
                || (is_rejoining(receiver) && is_observer(sender))
            {
                rejoin_times_us.push(measure_rejoin_us(
                    arrivals,
                    outage.ended_at_us,
                    arguments.tick_ms,
                ));
            }
        }
    }
    print_distribution("rejoin time", rejoin_times_us);
}

/// Returns the time from `ended_at_us` to the arrival of a frame that was current then: one flushed
/// in the tick before it, or later.
fn measure_rejoin_us(arrivals: &[Arrival], ended_at_us: u64, tick_ms: u64) -> u64 {
    let is_current = |arrival: &&Arrival| {
        arrival.sent_at_us + 1000 * tick_ms >= ended_at_us && arrival.received_at_us >= ended_at_us
    };
    arrivals
        .iter()
        .find(is_current)
        .map_or(u64::MAX, |arrival| arrival.received_at_us - ended_at_us)
}

/// Lists each directed link as its sender, its receiver and its frames.
fn list_links(logs: &[Log]) -> impl Iterator<Item = (usize, usize, &[Arrival])> {
    logs.iter().enumerate().flat_map(|(receiver, log)| {
        log.arrivals
            .iter()
            .enumerate()
            .map(move |(sender, arrivals)| (sender, receiver, &arrivals[..]))
    })
}

/// Returns a total's increase per second between the samples that enclose `window_us`.
fn compute_rate(
    samples: &[Sample],
    window_us: &Range<u64>,
    read_total: fn(&Sample) -> u64,
) -> Option<f64> {
    let first = samples.iter().rfind(|sample| sample.time_us <= window_us.start)?;
    let last = samples.iter().find(|sample| sample.time_us >= window_us.end)?;
    Some(
        (read_total(last) - read_total(first)) as f64 * 1e6 / (last.time_us - first.time_us) as f64,
    )
}

/// `u64::MAX` stands for a frame that never arrived.
fn print_distribution(name: &str, mut times_us: Vec<u64>) {
    times_us.sort_unstable();
    let Some(last_index) = times_us.len().checked_sub(1) else { return };
    let [p50, p99, p999, max] =
        [500, 990, 999, 1000].map(|permille| match times_us[last_index * permille / 1000] {
            u64::MAX => "never".into(),
            time_us => format!("{:.1}", time_us as f64 / 1000.0),
        });
    println!(
        "{name} in ms: p50 {p50}, p99 {p99}, p99.9 {p999}, max {max} ({} samples)",
        times_us.len()
    );
}
