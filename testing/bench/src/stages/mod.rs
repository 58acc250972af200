//! Splits each sampled transfer's latency into stages, as its debtor's own validator saw them.
//!
//! The validator and the client share a machine, so no stage depends on the alignment of clocks.
//! The same events give each validator's [trace](ValidatorTrace), from which the report compares them.

mod events;
mod frame_clock;
mod recorder;
mod trace;

use std::{collections::BTreeMap, iter, ops::Range, path::Path};

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_types::{MemberSet, ValidatorIndex};

pub use self::{
    events::{BatchStep, BlockStep, Sampling, get_event_file},
    frame_clock::time_disk_access,
    recorder::{StageRecorder, WRITE_DELAY_US, start_event_writer},
    trace::{BATCH_STEPS, BLOCK_STEPS, RoundTrace, StepTime, USAGE_UNIT_US, ValidatorTrace},
};
use self::{
    events::{Event, EventTimes},
    frame_clock::FrameTimes,
};
use crate::{
    load::{Answer, Latencies, Verdict},
    workload::Workload,
};

/// The stages in order. `docs/internals/bench.md` says where each ends.
pub const STAGE_NAMES: [&str; 8] = [
    "admission",
    "batching",
    "availability",
    "inclusion",
    "election",
    "notarization",
    "certification",
    "receipt",
];
/// Transfers that are scheduled later are not measured, which bounds the files of a long run.
const MEASURED_DURATION_US: u64 = 60_000_000;
/// The traces cover this much of the end of that time, which bounds a result file.
const TRACED_DURATION_US: u64 = 10_000_000;
/// The most transfers a second that are sampled, over all banks.
const MAX_SAMPLE_RATE: u32 = 5000;
/// A latency class spans a factor of 2^(1/8), or 9%.
const CLASSES_PER_DOUBLING: f64 = 8.0;

/// The sampled transfers whose latencies are about equal.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct LatencyClass {
    pub transfer_count: u64,
    /// The total duration of each of [`STAGE_NAMES`].
    pub totals_us: [u64; STAGE_NAMES.len()],
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct StageSummary {
    /// The duration of each of [`STAGE_NAMES`].
    pub durations: [Latencies<2>; STAGE_NAMES.len()],
    /// In ascending order of latency.
    pub classes: BTreeMap<u16, LatencyClass>,
    pub traces: BTreeMap<ValidatorIndex, ValidatorTrace>,
}

/// Where a machine's events are, and whose events count.
pub struct EventSource<'a> {
    pub directory: &'a Path,
    /// The start of the load on this machine's clock.
    pub start_us: u64,
    pub sampling: Sampling,
    pub local: MemberSet,
    pub honest: MemberSet,
    /// The banks whose transfers are measured, on all machines.
    pub debtors: MemberSet,
    /// Each time from the start of the load at which the silenced local validators changed.
    pub silence_changes: Vec<(u64, MemberSet)>,
}

/// Returns the number of transfers for each sampled one, at `rate` transfers a second.
pub fn compute_sample_interval(rate: u32) -> u32 {
    rate.div_ceil(MAX_SAMPLE_RATE).max(1)
}

impl StageSummary {
    /// Summarizes the certified transfers of the local debtors, and traces the local validators.
    pub fn new(source: &EventSource<'_>, workload: &Workload, answers: &[Answer]) -> Self {
        let read_events =
            |index| Some((index, EventTimes::read(source.directory, index, source.start_us)?));
        let events: BTreeMap<_, _> = source.local.iter().filter_map(read_events).collect();
        let end_us = workload.get_duration_us().min(MEASURED_DURATION_US);
        // The first rounds of a load follow idle ones.
        let window_us = end_us.saturating_sub(TRACED_DURATION_US).max(end_us / 10)..end_us;
        let mut summary = Self::default();
        for (&index, events) in &events {
            let trace = ValidatorTrace::new(events, &window_us, source.honest, source.debtors);
            let silences_us = list_silences_us(&source.silence_changes, index, &window_us);
            summary.traces.insert(index, ValidatorTrace { silences_us, ..trace });
        }
        for (index, answer) in answers.iter().enumerate() {
            let submission = workload.get_submission(index);
            let bank = submission.debtor.to_genesis_validator();
            if submission.submit_at_us < MEASURED_DURATION_US
                && matches!(answer.verdict, Verdict::Certified(_))
                && workload.get_first_index(index) == index
                && source.debtors.contains(bank)
                && let Some(times) = events.get(&bank)
                && let Some(end_times_us) = times.list_end_times_us(submission.id, answer.height)
            {
                summary.record_transfer(submission.submit_at_us, end_times_us, answer);
                if let Some(key) = source.sampling.get_trace_key(submission.id)
                    && window_us.contains(&submission.submit_at_us)
                {
                    let times = [answer.admitted_at_us, end_times_us[0]].map(StepTime::new);
                    summary.traces.entry(bank).or_default().batching_times.insert(key, times);
                }
            }
        }
        summary
    }

    /// A stage whose end the validator missed takes no time, and the next one has its time. No
    /// stage ends after the receipt, so the durations add up to the transfer's latency.
    pub fn record_transfer(
        &mut self,
        mut start_us: u64,
        end_times_us: [Option<u64>; 6],
        answer: &Answer,
    ) {
        let latency_us = answer.answered_at_us.saturating_sub(start_us) as f64;
        let class = self.classes.entry((latency_us.log2() * CLASSES_PER_DOUBLING) as u16);
        let class = class.or_default();
        class.transfer_count += 1;
        let end_times_us = iter::once(answer.admitted_at_us)
            .chain(end_times_us)
            .chain([Some(answer.answered_at_us)]);
        for (stage, end_us) in end_times_us.enumerate() {
            let end_us = end_us.unwrap_or(0).min(answer.answered_at_us).max(start_us);
            self.durations[stage].record_latency(end_us - start_us);
            class.totals_us[stage] += end_us - start_us;
            start_us = end_us;
        }
    }

    pub fn merge_from(&mut self, other: Self) {
        for (durations, other) in self.durations.iter_mut().zip(&other.durations) {
            durations.merge_from(other);
        }
        for (key, other) in other.classes {
            let class = self.classes.entry(key).or_default();
            class.transfer_count += other.transfer_count;
            class
                .totals_us
                .iter_mut()
                .zip(other.totals_us)
                .for_each(|(sum, addend)| *sum += addend);
        }
        self.traces.extend(other.traces);
    }
}

/// Returns the intervals in which `changes` has validator `index`, and that overlap `window_us`.
fn list_silences_us(
    changes: &[(u64, MemberSet)],
    index: ValidatorIndex,
    window_us: &Range<u64>,
) -> Vec<[u32; 2]> {
    let (mut silences_us, mut since_us) = (Vec::new(), None);
    for (time_us, silenced) in changes.iter().chain([&(u64::MAX, MemberSet::default())]) {
        if silenced.contains(index) {
            since_us.get_or_insert(*time_us);
        } else if let Some(start_us) = since_us.take()
            && start_us < window_us.end
            && *time_us > window_us.start
        {
            silences_us.push([start_us, *time_us].map(|it| it.try_into().unwrap_or(u32::MAX)));
        }
    }
    silences_us
}

#[cfg(test)]
mod tests {
    use pelham_types::{BatchName, TransferId, wire};

    use super::*;

    #[test]
    fn stages_add_up_despite_a_copy_a_missed_step_and_a_late_certificate() {
        let [first, copy] = [0, 1].map(ValidatorIndex).map(|author| BatchName { round: 5, author });
        let events = [
            (1030u64, Event::Sealed(first, vec![7])),
            (1040, Event::Sealed(copy, vec![7])),
            (1070, Event::Proposable(copy)),
            (1075, Event::Block(BlockStep::Proposal, 6)),
            (1100, Event::Block(BlockStep::Vote, 7)),
            (1110, Event::Block(BlockStep::Vote, 7)),
            (1150, Event::Block(BlockStep::FinalizeVote, 7)),
            (1900, Event::Block(BlockStep::Certificate, 8)),
        ];
        let bytes: Vec<u8> = events.iter().flat_map(wire::to_bytes).collect();
        let times = EventTimes::decode(&bytes, 1000);
        assert_eq!(times.list_end_times_us(TransferId::from_u128(8), 7), None);
        let end_times_us = times.list_end_times_us(TransferId::from_u128(7), 7).unwrap();
        let answer = Answer { admitted_at_us: Some(12), answered_at_us: 210, ..Answer::UNKNOWN };
        let mut summary = StageSummary::default();
        summary.record_transfer(10, end_times_us, &answer);
        assert_eq!(
            summary.durations.map(|durations| durations.get_mean_us() as u64),
            [2, 18, 40, 0, 30, 50, 60, 0]
        );
    }
}
