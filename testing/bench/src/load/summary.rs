//! Throughput and latency of unique transfer IDs, in a form that merges across machines.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_types::{AccountId, Height, MemberSet};

use super::{Answer, Latencies, Verdict};
use crate::{
    statistics::{Counters, add_counts},
    workload::{Mode, Submission, Workload},
};

const LATE_AFTER_US: u64 = 2_000_000;
const INTERVAL_US: u64 = 100_000;
const INTERVALS_PER_SECOND: usize = 10;
const WINDOW_INTERVALS: usize = 5 * INTERVALS_PER_SECOND;

/// An unanswered transfer counts with the latency that it had reached when the drain ended.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct LoadSummary {
    pub duration_us: u64,
    pub unanswered_count: u64,
    pub late_count: u64,
    /// The number of submissions, retries included, by the name of their outcome.
    pub outcome_counts: Counters,
    pub latencies: Latencies<3>,
    /// Until the final outcome.
    pub final_latencies: Latencies<3>,
    /// Like `outcome_counts`, for the final outcomes.
    pub final_outcome_counts: Counters,
    /// The transfers that may be reserved or queued, and have no final outcome.
    pub unfinished_count: u64,
    /// From admission by the client, for the transfers that it admitted.
    pub admitted_latencies: Latencies<2>,
    /// Of the answered submissions that repeat an earlier one's transfer ID.
    pub retry_latencies: Latencies<2>,
    pub debtors: BTreeMap<AccountId, DebtorSummary>,
    /// By the second in which the transfer was scheduled.
    pub latencies_by_second: BTreeMap<usize, Latencies<1>>,
    /// By the 100 ms interval in which the receipt arrived.
    certified_counts: BTreeMap<u32, u32>,
    certified_during_load_count: u64,
    /// The height and the arrival time of the first and of the last receipt.
    receipt_span: Option<[(Height, u64); 2]>,
}

/// The transfers of one debtor, or of several.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct DebtorSummary {
    pub unanswered_count: u64,
    pub late_count: u64,
    pub latencies: Latencies<2>,
    pub final_latencies: Latencies<2>,
}

impl DebtorSummary {
    pub fn merge_from(&mut self, other: &Self) {
        self.late_count += other.late_count;
        self.unanswered_count += other.unanswered_count;
        self.latencies.merge_from(&other.latencies);
        self.final_latencies.merge_from(&other.final_latencies);
    }
}

impl LoadSummary {
    /// Summarizes the transfers of `debtors`.
    pub fn new(
        workload: &Workload,
        answers: &[Answer],
        debtors: MemberSet,
        drained_at_us: u64,
    ) -> Self {
        let mut summary = Self { duration_us: workload.get_duration_us(), ..Self::default() };
        let (mut outcome_counts, mut final_counts) = (BTreeMap::new(), BTreeMap::new());
        // The earliest receipt for each transfer ID, at the index of its first submission.
        let mut certified_times = vec![u64::MAX; answers.len()];
        let mut final_times = certified_times.clone();
        let is_included =
            |index| debtors.contains(workload.get_submission(index).debtor.to_genesis_validator());
        for (index, answer) in answers.iter().enumerate().filter(|(index, _)| is_included(*index)) {
            *outcome_counts.entry(answer.verdict.get_name()).or_default() += 1;
            *final_counts.entry(answer.get_final_verdict().get_name()).or_default() += 1;
            if let Some((answered_at_us, ..)) = answer.get_final_receipt() {
                let time_us = &mut final_times[workload.get_first_index(index)];
                *time_us = answered_at_us.min(*time_us);
            }
            if answer.verdict != Verdict::Unknown {
                let time_us = &mut certified_times[workload.get_first_index(index)];
                *time_us = answer.answered_at_us.min(*time_us);
                if workload.get_first_index(index) == index {
                    summary.extend_span((answer.height, answer.answered_at_us));
                } else {
                    let submit_at_us = workload.get_submission(index).submit_at_us;
                    summary
                        .retry_latencies
                        .record_latency(answer.answered_at_us.saturating_sub(submit_at_us));
                }
            }
        }
        for (index, time_us) in certified_times.into_iter().enumerate() {
            if workload.get_first_index(index) == index && is_included(index) {
                let submission = workload.get_submission(index);
                let certified_at_us = (time_us != u64::MAX).then_some(time_us);
                let ended_at_us = certified_at_us.unwrap_or(drained_at_us);
                let latency_us = ended_at_us.saturating_sub(submission.submit_at_us);
                summary.record_latency(submission.debtor, submission.submit_at_us, latency_us);
                summary.count_transfer(submission.debtor, certified_at_us, latency_us);
                summary.record_final_latency(&submission, final_times[index], drained_at_us);
                if let Some(time_us) = answers[index].admitted_at_us {
                    summary.admitted_latencies.record_latency(ended_at_us.saturating_sub(time_us));
                }
            }
        }
        let [outcome_counts, final_outcome_counts] = [outcome_counts, final_counts]
            .map(|counts| counts.into_iter().map(|(name, count)| (name.into(), count)).collect());
        Self { outcome_counts, final_outcome_counts, ..summary }
    }

    pub fn merge_from(&mut self, other: &Self) {
        self.duration_us = self.duration_us.max(other.duration_us);
        self.unanswered_count += other.unanswered_count;
        self.late_count += other.late_count;
        self.certified_during_load_count += other.certified_during_load_count;
        self.latencies.merge_from(&other.latencies);
        self.final_latencies.merge_from(&other.final_latencies);
        self.admitted_latencies.merge_from(&other.admitted_latencies);
        self.retry_latencies.merge_from(&other.retry_latencies);
        other.receipt_span.into_iter().flatten().for_each(|receipt| self.extend_span(receipt));
        self.unfinished_count += other.unfinished_count;
        add_counts(&mut self.final_outcome_counts, &other.final_outcome_counts);
        add_counts(&mut self.outcome_counts, &other.outcome_counts);
        add_counts(&mut self.certified_counts, &other.certified_counts);
        for (debtor, summary) in &other.debtors {
            self.debtors.entry(*debtor).or_default().merge_from(summary);
        }
        for (second, latencies) in &other.latencies_by_second {
            self.latencies_by_second.entry(*second).or_default().merge_from(latencies);
        }
    }

    /// Returns the number of debtors in the lower half by submitted transfers, and their summary.
    pub fn merge_small_debtors(&self) -> (usize, DebtorSummary) {
        let mut debtors: Vec<_> = self.debtors.values().collect();
        debtors.sort_by_key(|debtor| debtor.latencies.get_count());
        debtors.truncate(debtors.len() / 2);
        let mut merged = DebtorSummary::default();
        debtors.iter().for_each(|debtor| merged.merge_from(debtor));
        (debtors.len(), merged)
    }

    /// Returns the rate of receipts that arrived before the load ended.
    pub fn compute_certified_rate(&self) -> f64 {
        self.certified_during_load_count as f64 * 1e6 / self.duration_us.max(1) as f64
    }

    /// Returns the rate in the worst 5 s window, or over the whole load if it is shorter.
    pub fn compute_min_certified_rate(&self) -> f64 {
        let counts = self.list_interval_counts((self.duration_us / INTERVAL_US) as usize);
        let worst_count = counts.windows(WINDOW_INTERVALS).map(|w| w.iter().sum::<u64>()).min();
        let window_s = (WINDOW_INTERVALS / INTERVALS_PER_SECOND) as f64;
        worst_count.map_or_else(|| self.compute_certified_rate(), |count| count as f64 / window_s)
    }

    /// Returns the heights per second between the first receipt and the last.
    pub fn compute_round_rate(&self) -> f64 {
        let [first, last] = self.receipt_span.unwrap_or_default();
        (last.0 - first.0) as f64 * 1e6 / last.1.saturating_sub(first.1).max(1) as f64
    }

    /// Returns the number of receipts in each second of the load and the drain.
    pub fn list_certified_counts(&self) -> Vec<u64> {
        let end = self.certified_counts.keys().last().map_or(0, |last| *last as usize + 1);
        let counts = self.list_interval_counts(end.max((self.duration_us / INTERVAL_US) as usize));
        counts.chunks(INTERVALS_PER_SECOND).map(|second| second.iter().sum()).collect()
    }

    fn list_interval_counts(&self, interval_count: usize) -> Vec<u64> {
        let get_count =
            |interval| self.certified_counts.get(&interval).map_or(0, |n| u64::from(*n));
        (0..interval_count as u32).map(get_count).collect()
    }

    fn extend_span(&mut self, receipt: (Height, u64)) {
        let [first, last] = self.receipt_span.unwrap_or([receipt; 2]);
        self.receipt_span = Some([first.min(receipt), last.max(receipt)]);
    }

    fn record_latency(&mut self, debtor: AccountId, submit_at_us: u64, latency_us: u64) {
        let second = (submit_at_us / 1_000_000) as usize;
        self.latencies.record_latency(latency_us);
        self.debtors.entry(debtor).or_default().latencies.record_latency(latency_us);
        self.latencies_by_second.entry(second).or_default().record_latency(latency_us);
    }

    /// `final_at_us` is `u64::MAX` for a transfer without a final outcome.
    fn record_final_latency(
        &mut self,
        submission: &Submission,
        final_at_us: u64,
        drained_at_us: u64,
    ) {
        let is_final = final_at_us != u64::MAX;
        let ended_at_us = if is_final { final_at_us } else { drained_at_us };
        let latency_us = ended_at_us.saturating_sub(submission.submit_at_us);
        self.final_latencies.record_latency(latency_us);
        self.debtors
            .entry(submission.debtor)
            .or_default()
            .final_latencies
            .record_latency(latency_us);
        self.unfinished_count += u64::from(!is_final && submission.terms.mode != Mode::Immediate);
    }

    fn count_transfer(&mut self, debtor: AccountId, certified_at_us: Option<u64>, latency_us: u64) {
        let is_late = certified_at_us.is_none() || latency_us > LATE_AFTER_US;
        self.late_count += u64::from(is_late);
        self.debtors.entry(debtor).or_default().late_count += u64::from(is_late);
        let Some(time_us) = certified_at_us else {
            self.unanswered_count += 1;
            self.debtors.entry(debtor).or_default().unanswered_count += 1;
            return;
        };
        *self.certified_counts.entry((time_us / INTERVAL_US) as u32).or_default() += 1;
        self.certified_during_load_count += u64::from(time_us < self.duration_us);
    }
}

#[cfg(test)]
mod tests {
    use pelham_types::ValidatorIndex;
    use pelham_types::{CurrencyCode, Outcome};

    use super::*;
    use crate::workload::{GeneratedLoad, LoadShape, Shard};

    /// Returns 2,000 transfers of 6 members in 20 s.
    fn build_workload() -> Workload {
        let shape = LoadShape {
            rate: 100,
            duration: 20,
            payload_bytes: 0,
            random_ids: false,
            single_debtor: false,
            two_phase: false,
            accounts: None,
            currencies: None,
            business_days: false,
            repeat_rate: 0,
            repeat_from: None,
        };
        let load = GeneratedLoad::new(shape, 1, Shard::WHOLE, 6, vec![CurrencyCode(*b"EUR")]);
        Workload::Generated(load)
    }

    #[test]
    fn backpressure_on_the_largest_debtor_affects_neither_small_debtors_nor_admitted_latency() {
        let workload = build_workload();
        let build_answer = |index| {
            let submission = workload.get_submission(index);
            let delay_us =
                if submission.debtor == AccountId(0) { submission.submit_at_us } else { 0 };
            let time_us = submission.submit_at_us + delay_us;
            if time_us >= 20_000_000 {
                return Answer::UNKNOWN;
            }
            Answer {
                admitted_at_us: Some(time_us),
                answered_at_us: time_us + 100_000,
                verdict: Verdict::Certified(Outcome::Settled),
                ..Answer::UNKNOWN
            }
        };
        let answers: Vec<_> = (0..2000).map(build_answer).collect();
        let mut summary = LoadSummary::default();
        summary.merge_from(&LoadSummary::new(
            &workload,
            &answers,
            ValidatorIndex::iter_first(6).collect(),
            21_000_000,
        ));
        assert!(summary.unanswered_count > 300);
        assert_eq!(summary.debtors[&AccountId(0)].unanswered_count, summary.unanswered_count);
        assert_eq!(summary.admitted_latencies.get_count(), 2000 - summary.unanswered_count);
        assert!(summary.admitted_latencies.get_quantile_ms(1.0) < 101.0);
        let (debtor_count, small) = summary.merge_small_debtors();
        assert_eq!((debtor_count, small.unanswered_count), (3, 0));
        assert!(small.latencies.get_count() > 300);
        assert!(small.latencies.get_quantile_ms(1.0) < 101.0);
    }

    #[test]
    fn a_stall_shows_in_the_latency_and_the_worst_window() {
        let workload = build_workload();
        let build_answer = |index| {
            let time_us = workload.get_submission(index).submit_at_us;
            let is_stalled = (10_000_000..13_000_000).contains(&time_us);
            let answered_at_us = if is_stalled { 13_000_000 } else { time_us };
            Answer {
                answered_at_us,
                verdict: Verdict::Certified(Outcome::Settled),
                ..Answer::UNKNOWN
            }
        };
        let mut answers: Vec<_> = (0..2000).map(build_answer).collect();
        answers[1999] = Answer::UNKNOWN;
        let stored = borsh::to_vec(&LoadSummary::new(
            &workload,
            &answers,
            ValidatorIndex::iter_first(6).collect(),
            20_000_000,
        ))
        .unwrap();
        let mut summary = LoadSummary::default();
        summary.merge_from(&borsh::from_slice(&stored).unwrap());
        assert_eq!((summary.unanswered_count, summary.late_count), (1, 101));
        assert_eq!(summary.debtors.values().map(|debtor| debtor.late_count).sum::<u64>(), 101);
        assert_eq!(summary.compute_certified_rate(), 99.95);
        assert_eq!(summary.compute_min_certified_rate(), 40.0);
        assert_eq!(summary.list_certified_counts()[9..15], [100, 0, 0, 0, 400, 100]);
        assert!((2990.0..3003.0).contains(&summary.latencies.get_quantile_ms(1.0)));
    }
}
