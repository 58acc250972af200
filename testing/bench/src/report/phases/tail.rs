//! Which validators were the last to take a step of a round, and why.

use std::{cmp::Reverse, collections::BTreeMap, ops::Range};

use pelham_types::ValidatorIndex;
use serde::Serialize;

use super::{
    TracedRound, Traces, compute_mean_ms, compute_percent, count_share, usage::get_signature_us,
};
use crate::{
    health::MachineHealth,
    stages::{BlockStep, USAGE_UNIT_US},
    statistics::find_median,
};

/// A delay that the frame thread's usage does not explain is attributed to this much steal time.
const MIN_STEAL_PERCENT: u8 = 10;
const REPORTED_VALIDATOR_COUNT: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    Silenced,
    SlowerMachine,
    MoreWork,
    RunQueue,
    Disk,
    Steal,
    Waiting,
}

/// The last tenth of the validators that took a step, over all rounds.
#[derive(Debug, Serialize)]
pub struct TailReport {
    pub name: &'static str,
    /// The mean time from the round's median step.
    pub delay_ms: Option<f64>,
    pub cause_percents: BTreeMap<Cause, f64>,
    /// The validators that were in the tail most often while not silenced.
    pub validators: Vec<TailValidator>,
}

#[derive(Debug, Serialize)]
pub struct TailValidator {
    pub index: ValidatorIndex,
    pub round_percent: f64,
    /// Its machine's time for a signature, divided by that of the median machine.
    pub slowdown: f64,
    pub main_cause: Cause,
}

/// What is known about one late step.
#[derive(Clone, Copy, Debug, Default)]
struct LateStep {
    delay_us: f64,
    is_silenced: bool,
    /// The frame thread's CPU, disk and run-queue time before the step.
    usage_us: [f64; 3],
    /// The medians of all validators.
    median_usage_us: [f64; 3],
    slowdown: f64,
    steal_percent: u8,
}

struct TailAnalysis<'a> {
    traces: &'a Traces,
    machines: &'a BTreeMap<ValidatorIndex, MachineHealth>,
    median_signature_us: f64,
}

pub(super) fn explain_tails(
    traces: &Traces,
    machines: &BTreeMap<ValidatorIndex, MachineHealth>,
    rounds: &[TracedRound<'_>],
    quorum: usize,
) -> Vec<TailReport> {
    let signature_times_us = machines.values().map(get_signature_us).collect();
    let median_signature_us = find_median(signature_times_us, f64::total_cmp).unwrap_or(0.0);
    let analysis = TailAnalysis { traces, machines, median_signature_us };
    let tails = [
        ("quorum_vote", BlockStep::Vote, quorum),
        ("vote", BlockStep::Vote, usize::MAX),
        ("certificate", BlockStep::Certificate, usize::MAX),
    ];
    Vec::from(
        tails.map(|(name, step, max_count)| analysis.explain_tail(name, rounds, step, max_count)),
    )
}

impl LateStep {
    /// The usage in excess of the median explains a delay if it adds up to half of that delay.
    fn find_cause(&self) -> Cause {
        let [cpu_us, disk_us, queued_us] = std::array::from_fn(|index| {
            (self.usage_us[index] - self.median_usage_us[index]).max(0.0)
        });
        let slowdown_us = self.usage_us[0] * (1.0 - 1.0 / self.slowdown);
        if self.is_silenced {
            Cause::Silenced
        } else if 2.0 * (cpu_us + disk_us + queued_us) <= self.delay_us {
            if self.steal_percent >= MIN_STEAL_PERCENT { Cause::Steal } else { Cause::Waiting }
        } else if cpu_us < disk_us.max(queued_us) {
            if disk_us > queued_us { Cause::Disk } else { Cause::RunQueue }
        } else if 2.0 * slowdown_us >= cpu_us {
            Cause::SlowerMachine
        } else {
            Cause::MoreWork
        }
    }
}

impl TailAnalysis<'_> {
    /// Covers the last tenth of the first `max_count` validators that took `step` in each round.
    fn explain_tail(
        &self,
        name: &'static str,
        rounds: &[TracedRound<'_>],
        step: BlockStep,
        max_count: usize,
    ) -> TailReport {
        let late_steps =
            Vec::from_iter(rounds.iter().flat_map(|it| self.list_late_steps(it, step, max_count)));
        let (mut cause_counts, mut by_validator) =
            (BTreeMap::new(), BTreeMap::<_, BTreeMap<_, _>>::new());
        for (index, late_step) in &late_steps {
            let cause = late_step.find_cause();
            *cause_counts.entry(cause).or_insert(0.0) += 1.0;
            if cause != Cause::Silenced {
                *by_validator.entry(*index).or_default().entry(cause).or_insert(0u32) += 1;
            }
        }
        let mut by_validator = Vec::from_iter(by_validator);
        by_validator.sort_by_key(|(_, counts)| Reverse(counts.values().sum::<u32>()));
        let describe_validator = |(index, counts): &(_, BTreeMap<Cause, u32>)| {
            Some(TailValidator {
                index: *index,
                round_percent: compute_percent(
                    counts.values().sum::<u32>().into(),
                    rounds.len() as f64,
                ),
                slowdown: (100.0 * self.get_slowdown(*index)).round() / 100.0,
                main_cause: *counts.iter().max_by_key(|(_, count)| **count)?.0,
            })
        };
        cause_counts
            .values_mut()
            .for_each(|it| *it = compute_percent(*it, late_steps.len() as f64));
        TailReport {
            name,
            delay_ms: compute_mean_ms(late_steps.iter().map(|(_, step)| step.delay_us)),
            cause_percents: cause_counts,
            validators: (by_validator.iter().take(REPORTED_VALIDATOR_COUNT))
                .filter_map(describe_validator)
                .collect(),
        }
    }

    fn list_late_steps(
        &self,
        round: &TracedRound<'_>,
        step: BlockStep,
        max_count: usize,
    ) -> Vec<(ValidatorIndex, LateStep)> {
        let times_us = round.sort_validators(step);
        let Some(&(median_us, _)) = times_us.get(times_us.len() / 2) else { return Vec::new() };
        // The three intervals that usually precede the step. Interval 3r starts round r.
        let first_interval =
            if step == BlockStep::Vote { 3 * round.round - 1 } else { 3 * round.round + 2 };
        let sum_usage_us = |index| self.sum_usage_us(index, first_interval..first_interval + 3);
        let usages_us = Vec::from_iter(times_us.iter().map(|(_, index)| sum_usage_us(*index)));
        let median_usage_us = std::array::from_fn(|column| {
            let values = usages_us.iter().map(|usage_us| usage_us[column]).collect();
            find_median(values, f64::total_cmp).unwrap_or(0.0)
        });
        let describe_step = |(&(time_us, index), usage_us): (&(u64, ValidatorIndex), _)| {
            let overlaps_round = |[start_us, end_us]: &[u32; 2]| {
                u64::from(*start_us) < time_us && u64::from(*end_us) > round.start_us
            };
            let second = (time_us / 1_000_000) as usize;
            let sample = self.get_machine(index).and_then(|health| health.samples.get(second));
            let late_step = LateStep {
                delay_us: time_us as f64 - median_us as f64,
                is_silenced: self.traces[&index].silences_us.iter().any(overlaps_round),
                usage_us,
                median_usage_us,
                slowdown: self.get_slowdown(index),
                steal_percent: sample.map_or(0, |sample| sample.steal_percent),
            };
            (index, late_step)
        };
        let count = times_us.len().min(max_count);
        let tail = times_us.iter().zip(usages_us).take(count).skip(count - count_share(count, 10));
        tail.map(describe_step).collect()
    }

    fn sum_usage_us(&self, index: ValidatorIndex, intervals: Range<u64>) -> [f64; 3] {
        let rounds = &self.traces[&index].rounds;
        let usages = intervals.filter_map(|interval| {
            Some(rounds.get(&(interval / 3))?.intervals[interval as usize % 3])
        });
        usages.fold([0.0; 3], |[cpu_us, disk_us, queued_us], usage| {
            let [_, computing, sending, disk, queued] =
                usage.map(|units| f64::from(units) * USAGE_UNIT_US as f64);
            [cpu_us + computing + sending, disk_us + disk, queued_us + queued]
        })
    }

    fn get_machine(&self, index: ValidatorIndex) -> Option<&MachineHealth> {
        self.machines.range(..=index).next_back().map(|(_, health)| health)
    }

    fn get_slowdown(&self, index: ValidatorIndex) -> f64 {
        let machine = self.get_machine(index).filter(|_| self.median_signature_us > 0.0);
        machine.map_or(1.0, |health| get_signature_us(health) / self.median_signature_us)
    }
}

#[cfg(test)]
mod tests {
    use super::{super::list_rounds, *};
    use crate::stages::{RoundTrace, StepTime, ValidatorTrace};

    #[test]
    fn each_cause_is_found_from_its_evidence() {
        let median_usage_us = [10_000.0, 2000.0, 1000.0];
        let normal = LateStep {
            delay_us: 10_000.0,
            usage_us: median_usage_us,
            median_usage_us,
            slowdown: 1.0,
            ..LateStep::default()
        };
        let busy = LateStep { usage_us: [18_000.0, 2000.0, 1000.0], ..normal };
        for (late_step, expected) in [
            (normal, Cause::Waiting),
            (LateStep { usage_us: [14_000.0, 2000.0, 1000.0], ..normal }, Cause::Waiting),
            (LateStep { steal_percent: 10, ..normal }, Cause::Steal),
            (LateStep { usage_us: [11_000.0, 9000.0, 1000.0], ..normal }, Cause::Disk),
            (LateStep { usage_us: [11_000.0, 2000.0, 9000.0], ..normal }, Cause::RunQueue),
            (busy, Cause::MoreWork),
            (LateStep { slowdown: 1.5, ..busy }, Cause::SlowerMachine),
            (LateStep { is_silenced: true, ..busy }, Cause::Silenced),
        ] {
            assert_eq!(late_step.find_cause(), expected, "{late_step:?}");
        }
    }

    #[test]
    fn last_voter_of_the_quorum_is_explained_apart_from_a_silenced_one() {
        let build_trace = |index: ValidatorIndex| {
            let (mut round, mut trace) = (RoundTrace::default(), ValidatorTrace::default());
            let vote_us = [30_000, 31_000, 32_000, 45_000, 90_000][usize::from(index)];
            round.times[BlockStep::Entry as usize] = StepTime::new(Some(10_000));
            round.times[BlockStep::Vote as usize] = StepTime::new(Some(vote_us));
            round.intervals[1][3] = if index.0 == 3 { 140 } else { 10 };
            trace.rounds.insert(7, round);
            trace.silences_us.push([1000, if index.0 == 4 { 80_000 } else { 9000 }]);
            (index, trace)
        };
        let traces = ValidatorIndex::iter_first(5).map(build_trace).collect();
        let tails = explain_tails(&traces, &BTreeMap::new(), &list_rounds(&traces), 4);
        assert_eq!(tails[0].cause_percents, [(Cause::Disk, 100.0)].into());
        assert_eq!((tails[0].delay_ms, tails[0].validators[0].index.0), (Some(13.0), 3));
        assert_eq!(tails[1].cause_percents, [(Cause::Silenced, 100.0)].into());
    }
}
