//! Splits each sampled transfer's latency into stages, as its debtor's own validator saw them.
//!
//! The validator and the client share a machine, so no stage depends on the alignment of clocks.

mod recorder;

use std::{
    collections::{BTreeMap, HashMap},
    fs, iter,
    path::{Path, PathBuf},
};

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_types::{BatchName, Height, MemberSet, Round, TransferId, ValidatorIndex};

pub use self::recorder::{StageRecorder, WRITE_DELAY_US, start_event_writer};
use crate::{
    load::{Answer, Latencies, Verdict},
    workload::Workload,
};

/// The stages in order. `docs/bench.md` says where each ends.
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
/// The most transfers a second that are sampled, over all banks.
pub const MAX_SAMPLE_RATE: u32 = 5000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum BlockStep {
    Proposal,
    Vote,
    FinalizeVote,
    Certificate,
}

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub enum Event {
    /// The validator has sent or received a batch with these sampled transfer IDs of its bank.
    Sealed(BatchName, Vec<u128>),
    Proposable(BatchName),
    /// The validator has taken this step for the block of this round.
    Block(BlockStep, Round),
}

/// The duration of each of [`STAGE_NAMES`].
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct StageSummary(pub [Latencies<2>; STAGE_NAMES.len()]);

/// The first time of each event of one validator, from the start of the load.
#[derive(Default)]
struct EventTimes {
    /// Each transfer's batches with the times of their `Sealed` events, the earliest first.
    batches: HashMap<u128, Vec<(BatchName, u64)>>,
    proposable_times_us: BTreeMap<BatchName, u64>,
    step_times_us: BTreeMap<(BlockStep, Round), u64>,
}

/// Returns the path of validator `index`'s events.
pub fn get_event_file(directory: &Path, index: ValidatorIndex) -> PathBuf {
    directory.join(format!("stages-{index}"))
}

/// Selects one in `sample_interval` transfers, whichever bits of their IDs vary.
fn is_sampled(id: TransferId, sample_interval: u32) -> bool {
    let (high, low) = id.as_u64_pair();
    let hash = (high ^ low).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
    hash.is_multiple_of(sample_interval.into())
}

impl EventTimes {
    /// Decodes an event file. `start_us` is the start of the load on this machine's clock.
    fn decode(mut bytes: &[u8], start_us: u64) -> Self {
        let mut times = Self::default();
        while let Ok((unix_us, event)) = <(u64, Event)>::deserialize(&mut bytes) {
            let time_us = unix_us.saturating_sub(start_us);
            match event {
                Event::Sealed(name, ids) => ids
                    .into_iter()
                    .for_each(|id| times.batches.entry(id).or_default().push((name, time_us))),
                Event::Proposable(name) => {
                    _ = times.proposable_times_us.entry(name).or_insert(time_us)
                }
                Event::Block(step, round) => {
                    _ = times.step_times_us.entry((step, round)).or_insert(time_us)
                }
            }
        }
        times
    }

    /// Returns when the stages from `batching` to `certification` ended for transfer `id`, which
    /// settled at `height`. Returns `None` if no batch with `id` was recorded.
    fn list_end_times_us(&self, id: TransferId, height: Height) -> Option<[Option<u64>; 6]> {
        let batches = self.batches.get(&id.as_u128())?;
        let get_step_time = |step| self.step_times_us.get(&(step, height)).copied();
        Some([
            batches.first().map(|(_, time_us)| *time_us),
            batches
                .iter()
                .filter_map(|(name, _)| self.proposable_times_us.get(name))
                .copied()
                .chain(get_step_time(BlockStep::Proposal))
                .min(),
            get_step_time(BlockStep::Proposal),
            get_step_time(BlockStep::Vote),
            get_step_time(BlockStep::FinalizeVote),
            get_step_time(BlockStep::Certificate),
        ])
    }
}

impl StageSummary {
    /// Summarizes the certified transfers of `debtors`, whose validators' events are in `directory`.
    /// `start_us` is the start of the load on this machine's clock.
    pub fn new(
        directory: &Path,
        start_us: u64,
        debtors: MemberSet,
        workload: &Workload,
        answers: &[Answer],
    ) -> Self {
        let read_events = |index| {
            let bytes = fs::read(get_event_file(directory, index)).ok()?;
            Some((index, EventTimes::decode(&bytes, start_us)))
        };
        let events: BTreeMap<_, _> = debtors.iter().filter_map(read_events).collect();
        let mut summary = Self::default();
        for (index, answer) in answers.iter().enumerate() {
            let submission = workload.get_submission(index);
            if submission.submit_at_us < MEASURED_DURATION_US
                && matches!(answer.verdict, Verdict::Certified(_))
                && workload.get_first_index(index) == index
                && let Some(times) = events.get(&submission.debtor.to_genesis_validator())
                && let Some(end_times_us) = times.list_end_times_us(submission.id, answer.height)
            {
                summary.record_transfer(submission.submit_at_us, end_times_us, answer);
            }
        }
        summary
    }

    /// A stage whose end the validator missed takes no time, and the next one has its time. No
    /// stage ends after the receipt, so the durations add up to the transfer's latency.
    fn record_transfer(
        &mut self,
        mut start_us: u64,
        end_times_us: [Option<u64>; 6],
        answer: &Answer,
    ) {
        let end_times_us = iter::once(answer.admitted_at_us)
            .chain(end_times_us)
            .chain([Some(answer.answered_at_us)]);
        for (durations, end_us) in self.0.iter_mut().zip(end_times_us) {
            let end_us = end_us.unwrap_or(0).min(answer.answered_at_us).max(start_us);
            durations.record_latency(end_us - start_us);
            start_us = end_us;
        }
    }

    pub fn merge_from(&mut self, other: &Self) {
        self.0.iter_mut().zip(&other.0).for_each(|(durations, other)| durations.merge_from(other));
    }
}

#[cfg(test)]
mod tests {
    use pelham_types::wire;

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
            (1900, Event::Block(BlockStep::Certificate, 7)),
        ];
        let bytes: Vec<u8> = events.iter().flat_map(wire::to_bytes).collect();
        let times = EventTimes::decode(&bytes, 1000);
        assert_eq!(times.list_end_times_us(TransferId::from_u128(8), 7), None);
        let end_times_us = times.list_end_times_us(TransferId::from_u128(7), 7).unwrap();
        let answer = Answer { admitted_at_us: Some(12), answered_at_us: 210, ..Answer::UNKNOWN };
        let mut summary = StageSummary::default();
        summary.record_transfer(10, end_times_us, &answer);
        assert_eq!(
            summary.0.map(|durations| durations.get_mean_us() as u64),
            [2, 18, 40, 0, 30, 50, 60, 0]
        );
    }
}
