//! When the validators took each step of a round and of a batch.

use std::collections::BTreeMap;

use serde::Serialize;

use super::{TracedRound, Traces, compute_mean_ms, count_share};
use crate::{
    load::Latencies,
    stages::{BATCH_STEPS, BLOCK_STEPS, BatchStep},
};

/// Means over rounds or batches, among the validators that took the step.
#[derive(Debug, PartialEq, Serialize)]
pub struct StepReport {
    pub name: &'static str,
    pub validator_count: f64,
    pub half_ms: Option<f64>,
    pub p90_ms: Option<f64>,
    /// Omits the rounds or batches for which fewer than q honest validators took the step.
    pub quorum_ms: Option<f64>,
    pub last_ms: Option<f64>,
}

/// A part of the `batching` stage.
#[derive(Debug, Serialize)]
pub struct BatchingPart {
    pub name: &'static str,
    pub mean_ms: f64,
    pub p50_ms: f64,
    pub p99_ms: f64,
}

impl StepReport {
    /// `samples` has the start of each round or batch, and the times at which validators took the step.
    fn new(name: &'static str, mut samples: Vec<(u64, Vec<u64>)>, quorum: usize) -> Self {
        samples.iter_mut().for_each(|(_, times_us)| times_us.sort_unstable());
        let compute_mean_at = |get_rank: &dyn Fn(usize) -> usize| {
            compute_mean_ms(samples.iter().filter_map(|(start_us, times_us)| {
                let time_us = times_us.get(get_rank(times_us.len()).checked_sub(1)?)?;
                Some(*time_us as f64 - *start_us as f64)
            }))
        };
        let step_count: usize = samples.iter().map(|(_, times_us)| times_us.len()).sum();
        Self {
            name,
            validator_count: (10.0 * step_count as f64 / samples.len().max(1) as f64).round()
                / 10.0,
            half_ms: compute_mean_at(&|count| count_share(count, 50)),
            p90_ms: compute_mean_at(&|count| count_share(count, 90)),
            quorum_ms: compute_mean_at(&|_| quorum),
            last_ms: compute_mean_at(&|count| count),
        }
    }
}

pub(super) fn summarize_rounds(rounds: &[TracedRound<'_>], quorum: usize) -> Vec<StepReport> {
    Vec::from(BLOCK_STEPS.map(|(step, name)| {
        let sample_round = |round: &TracedRound<'_>| {
            let times_us = round.validators.iter().filter_map(|(_, trace)| trace.get_time_us(step));
            (round.start_us, times_us.collect())
        };
        StepReport::new(name, rounds.iter().map(sample_round).collect(), quorum)
    }))
}

/// Returns the number of traced batches with bundles, and their steps from the author's send.
pub(super) fn summarize_batches(traces: &Traces, quorum: usize) -> (usize, Vec<StepReport>) {
    let batches = traces
        .iter()
        .flat_map(|(index, trace)| trace.batches.iter().filter(|(name, _)| name.author == *index));
    let sent =
        Vec::from_iter(batches.filter_map(|(name, times)| {
            Some((name, times[BatchStep::Arrival as usize].get_us()?))
        }));
    let reports = BATCH_STEPS.map(|(step, step_name)| {
        let samples = sent.iter().map(|(name, sent_us)| {
            let times = traces.values().filter_map(|trace| trace.batches.get(name));
            (*sent_us, times.filter_map(|times| times[step as usize].get_us()).collect())
        });
        StepReport::new(step_name, samples.collect(), quorum)
    });
    (sent.len(), reports.into())
}

/// Splits `batching` at the honest gateway that was the first to send a batch with the transfer.
pub(super) fn split_batching(traces: &Traces) -> Vec<BatchingPart> {
    let mut first_seals = BTreeMap::new();
    for (key, [queued, sent]) in traces.values().flat_map(|trace| &trace.gateway_times) {
        let times_us = (sent.get_us(), queued.get_us());
        let first = first_seals.entry(*key).or_insert(times_us);
        *first = times_us.min(*first);
    }
    let mut parts = <[Latencies<2>; 3]>::default();
    for (key, [admitted, seen]) in traces.values().flat_map(|trace| &trace.batching_times) {
        if let Some(&(Some(sent_us), Some(queued_us))) = first_seals.get(key)
            && let Some((admitted_us, seen_us)) = admitted.get_us().zip(seen.get_us())
        {
            let times_us = [admitted_us, queued_us, sent_us, seen_us].map(|it| it.min(seen_us));
            for (durations, pair) in parts.iter_mut().zip(times_us.windows(2)) {
                durations.record_latency(pair[1].saturating_sub(pair[0]));
            }
        }
    }
    let summarize_part = |(name, durations): (_, Latencies<2>)| {
        (durations.get_count() > 0).then(|| BatchingPart {
            name,
            mean_ms: (durations.get_mean_us() / 100.0).round() / 10.0,
            p50_ms: durations.get_quantile_ms(0.5),
            p99_ms: durations.get_quantile_ms(0.99),
        })
    };
    ["upload", "queue", "broadcast"].into_iter().zip(parts).filter_map(summarize_part).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quorum_time_omits_a_round_with_too_few_validators() {
        let complete = (100_000, (1..=10).rev().map(|rank| 100_000 + 1000 * rank).collect());
        let samples = vec![complete, (200_000, vec![203_000, 221_000]), (300_000, Vec::new())];
        let expected = StepReport {
            name: "vote",
            validator_count: 4.0,
            half_ms: Some(4.0),
            p90_ms: Some(15.0),
            quorum_ms: Some(7.0),
            last_ms: Some(15.5),
        };
        assert_eq!(StepReport::new("vote", samples, 7), expected);
    }
}
