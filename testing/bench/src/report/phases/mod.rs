//! Where the time of a round, a batch and a machine went, from the traces of the honest validators.

mod steps;
mod tail;
mod text;
mod usage;

use std::collections::{BTreeMap, BTreeSet};

use pelham_types::{Round, ValidatorIndex};
use serde::Serialize;

pub use self::text::PhaseTables;
use self::{
    steps::{BatchingPart, StepReport},
    tail::TailReport,
    usage::{IntervalReport, MachineUsage, ThreadReport},
};
use crate::{
    record::Record,
    stages::{BlockStep, RoundTrace, ValidatorTrace},
};

type Traces = BTreeMap<ValidatorIndex, ValidatorTrace>;

#[derive(Debug, Serialize)]
pub struct PhaseReport {
    pub round_count: usize,
    pub round_ms: f64,
    /// The share of those rounds whose block had no batch.
    pub empty_block_percent: f64,
    pub round_steps: Vec<StepReport>,
    pub batch_count: usize,
    pub batch_steps: Vec<StepReport>,
    pub batching: Vec<BatchingPart>,
    pub frame_thread: Vec<IntervalReport>,
    pub machines: Vec<MachineUsage>,
    pub threads: Vec<ThreadReport>,
    pub tails: Vec<TailReport>,
}

/// One round on all validators that traced it.
struct TracedRound<'a> {
    round: Round,
    /// The first entry of any validator.
    start_us: u64,
    validators: Vec<(ValidatorIndex, &'a RoundTrace)>,
}

impl PhaseReport {
    /// Returns `None` if no round was traced.
    pub fn new(record: &Record) -> Option<Self> {
        let (traces, quorum) = (&record.stages.traces, record.setup.quorum);
        let rounds = list_rounds(traces);
        let measure_length_us = |round: &TracedRound<'_>| {
            let (end_us, _) = *round.sort_validators(BlockStep::Notarization).first()?;
            Some(end_us as f64 - round.start_us as f64)
        };
        let is_empty = |round: &&TracedRound<'_>| {
            round.validators.iter().any(|(_, trace)| trace.batch_count == Some(0))
        };
        let (batch_count, batch_steps) = steps::summarize_batches(traces, quorum);
        Some(Self {
            round_count: rounds.len(),
            round_ms: compute_mean_ms(rounds.iter().filter_map(measure_length_us))?,
            empty_block_percent: compute_percent(
                rounds.iter().filter(is_empty).count() as f64,
                rounds.len() as f64,
            ),
            round_steps: steps::summarize_rounds(&rounds, quorum),
            batch_count,
            batch_steps,
            batching: steps::split_batching(traces),
            frame_thread: usage::summarize_intervals(&rounds),
            machines: usage::summarize_machines(record),
            threads: usage::summarize_threads(record),
            tails: tail::explain_tails(traces, &record.machines, &rounds, quorum),
        })
    }
}

impl TracedRound<'_> {
    /// Returns the validators that took `step` with its time, the earliest first.
    fn sort_validators(&self, step: BlockStep) -> Vec<(u64, ValidatorIndex)> {
        let validators = self.validators.iter();
        let mut times_us = Vec::from_iter(
            validators.filter_map(|(index, trace)| Some((trace.get_time_us(step)?, *index))),
        );
        times_us.sort_unstable();
        times_us
    }
}

/// Returns the rounds that over half of the validators traced.
fn list_rounds(traces: &Traces) -> Vec<TracedRound<'_>> {
    let numbers =
        BTreeSet::from_iter(traces.values().flat_map(|trace| trace.rounds.keys().copied()));
    let collect_round = |round| {
        let validators = Vec::from_iter(
            traces.iter().filter_map(|(index, trace)| Some((*index, trace.rounds.get(&round)?))),
        );
        let entries_us = validators.iter().filter_map(|(_, it)| it.get_time_us(BlockStep::Entry));
        let start_us = entries_us.min()?;
        (2 * validators.len() > traces.len()).then_some(TracedRound { round, start_us, validators })
    };
    numbers.into_iter().filter_map(collect_round).collect()
}

/// Returns how many of `total_count` items make up at least `percent`.
fn count_share(total_count: usize, percent: usize) -> usize {
    (total_count * percent).div_ceil(100)
}

/// Rounds to 0.1 ms.
fn compute_mean_ms(times_us: impl IntoIterator<Item = f64>) -> Option<f64> {
    let (count, total_us) =
        times_us.into_iter().fold((0.0, 0.0), |(count, total), time| (count + 1.0, total + time));
    (count > 0.0).then(|| (total_us / count / 100.0).round() / 10.0)
}

/// Rounds to 0.1%.
fn compute_percent(part: f64, whole: f64) -> f64 {
    if whole > 0.0 { (1000.0 * part / whole).round() / 10.0 } else { 0.0 }
}
