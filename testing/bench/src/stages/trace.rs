//! One validator's rounds and sampled batches in a window of the load, small enough for a result file.
//!
//! Times count from the start of the load on the aligned clocks, so the traces of separate machines
//! can be compared.

use std::{collections::BTreeMap, num::NonZeroU32, ops::Range};

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_types::{BatchName, MemberSet, Round};

use super::{BatchStep, BlockStep, EventTimes, FrameTimes};

/// The unit of an [`IntervalUsage`], which thus holds up to 6.5 s.
pub const USAGE_UNIT_US: u64 = 100;

pub const BLOCK_STEPS: [(BlockStep, &str); 10] = [
    (BlockStep::Entry, "entry"),
    (BlockStep::Proposal, "proposal"),
    (BlockStep::LastProposal, "last_proposal"),
    (BlockStep::Vote, "vote"),
    (BlockStep::VoteQuorum, "vote_quorum"),
    (BlockStep::Notarization, "notarization"),
    (BlockStep::FinalizeVote, "finalize_vote"),
    (BlockStep::Execution, "execution"),
    (BlockStep::HeaderShare, "header_share"),
    (BlockStep::Certificate, "certificate"),
];
pub const BATCH_STEPS: [(BatchStep, &str); 5] = [
    (BatchStep::Arrival, "arrival"),
    (BatchStep::Ack, "ack"),
    (BatchStep::Ready, "ready"),
    (BatchStep::Proposal, "proposal"),
    (BatchStep::Finalization, "finalization"),
];

/// Microseconds from the start of the load, or 0 for a step that was not taken.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StepTime(u32);

/// The frame thread's wall, computing, sending, disk and run-queue time, in [`USAGE_UNIT_US`].
pub type IntervalUsage = [u16; 5];

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct RoundTrace {
    /// One for each of [`BLOCK_STEPS`].
    pub times: [StepTime; BLOCK_STEPS.len()],
    /// From the entry to the proposal, from there to the first vote, and from there to the next entry.
    pub intervals: [IntervalUsage; 3],
    pub batch_count: Option<u16>,
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct ValidatorTrace {
    pub rounds: BTreeMap<Round, RoundTrace>,
    /// One time for each of [`BATCH_STEPS`].
    pub batches: BTreeMap<BatchName, [StepTime; BATCH_STEPS.len()]>,
    /// By trace key: when this validator queued a transfer, and when it sent a batch with it.
    pub gateway_times: BTreeMap<u32, [StepTime; 2]>,
    /// By trace key: the start and the end of the `batching` stage of this bank's transfers.
    pub batching_times: BTreeMap<u32, [StepTime; 2]>,
    /// The start and the end of each interval in which the attacker or a fault silenced the validator.
    pub silences_us: Vec<[u32; 2]>,
}

impl StepTime {
    pub fn new(time_us: Option<u64>) -> Self {
        Self(time_us.and_then(|time_us| time_us.try_into().ok()).unwrap_or(0))
    }

    pub fn get_us(self) -> Option<u64> {
        NonZeroU32::new(self.0).map(|time_us| time_us.get().into())
    }
}

impl ValidatorTrace {
    /// Covers the rounds that the validator left within `window_us`, the batches that `honest`
    /// validators authored in them, and the transfers of `debtors` that it queued in that window.
    pub fn new(
        events: &EventTimes,
        window_us: &Range<u64>,
        honest: MemberSet,
        debtors: MemberSet,
    ) -> Self {
        let entries = events.step_times_us.range((BlockStep::Entry, 0)..(BlockStep::Proposal, 0));
        let find_round = |time_us| {
            let earlier = entries.clone().take_while(|(_, entry_us)| **entry_us < time_us);
            earlier.last().map_or(0, |((_, round), _)| *round)
        };
        let rounds = find_round(window_us.start)..find_round(window_us.end);
        let mut trace = Self::default();
        trace.rounds.extend(rounds.clone().map(|round| (round, RoundTrace::new(events, round))));
        for (&(name, step), &time_us) in &events.batch_times_us {
            if rounds.contains(&name.round) && honest.contains(name.author) {
                trace.batches.entry(name).or_default()[step as usize] =
                    StepTime::new(Some(time_us));
            }
        }
        for (&key, &(debtor, queued_us)) in &events.queued_times_us {
            if let Some(&dequeued_us) = events.dequeued_times_us.get(&key)
                && window_us.contains(&queued_us)
                && debtors.contains(debtor.to_genesis_validator())
            {
                trace
                    .gateway_times
                    .insert(key, [queued_us, dequeued_us].map(Some).map(StepTime::new));
            }
        }
        trace
    }
}

impl RoundTrace {
    fn new(events: &EventTimes, round: Round) -> Self {
        let find_first_us = |step, first_round| {
            let steps = events.step_times_us.range((step, first_round)..=(step, Round::MAX));
            steps.map(|(_, time_us)| *time_us).next()
        };
        let times = BLOCK_STEPS.map(|(step, _)| {
            StepTime::new(match step {
                BlockStep::Notarization => find_first_us(BlockStep::Entry, round + 1),
                // A later certificate covers the block too.
                BlockStep::Certificate => find_first_us(step, round),
                _ => events.step_times_us.get(&(step, round)).copied(),
            })
        });
        Self {
            times,
            intervals: measure_intervals(events, round).unwrap_or_default(),
            batch_count: events.block_sizes.get(&round).copied(),
        }
    }

    pub fn get_time_us(&self, step: BlockStep) -> Option<u64> {
        self.times[step as usize].get_us()
    }
}

/// Returns `None` for a skipped round. A step that was not taken before the next one coincides with it.
fn measure_intervals(events: &EventTimes, round: Round) -> Option<[IntervalUsage; 3]> {
    let entry = *events.frame_times.get(&(BlockStep::Entry, round))?;
    let later_entries = (BlockStep::Entry, round + 1)..(BlockStep::Proposal, 0);
    let end = *events.frame_times.range(later_entries).next()?.1;
    let find_before = |step, next: (u64, FrameTimes)| {
        events.frame_times.get(&(step, round)).copied().filter(|it| it.0 < next.0).unwrap_or(next)
    };
    let vote = find_before(BlockStep::Vote, end);
    let totals = [entry, find_before(BlockStep::Proposal, vote), vote, end].map(|(time_us, it)| {
        [time_us, it.computing_us, it.sending_us, it.disk_us, it.queued_us]
            .map(|total_us| total_us / USAGE_UNIT_US)
    });
    Some(std::array::from_fn(|interval| {
        std::array::from_fn(|column| {
            let difference = totals[interval + 1][column].saturating_sub(totals[interval][column]);
            difference.try_into().unwrap_or(u16::MAX)
        })
    }))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::stages::Event;

    #[test]
    fn skipped_round_has_the_next_entry_and_certificate_but_no_usage() {
        let mut events = EventTimes::default();
        for (time_ms, step, round) in [
            (10, BlockStep::Entry, 4),
            (20, BlockStep::Entry, 5),
            (35, BlockStep::Vote, 5),
            (38, BlockStep::Proposal, 5),
            (60, BlockStep::Entry, 7),
            (70, BlockStep::Certificate, 6),
            (200, BlockStep::Entry, 8),
        ] {
            let totals = FrameTimes { disk_us: 200 * time_ms, ..FrameTimes::default() };
            events.record_event(1000 * time_ms, Event::Block(step, round));
            events.record_event(1000 * time_ms, Event::FrameTimes(step, round, totals));
        }
        let none = MemberSet::default();
        let trace = ValidatorTrace::new(&events, &(25_000..100_000), none, none);
        assert_eq!(Vec::from_iter(trace.rounds.keys().copied()), [5, 6]);
        let (voted, skipped) = (&trace.rounds[&5], &trace.rounds[&6]);
        assert_eq!(voted.intervals, [[150, 0, 0, 30, 0], [0; 5], [250, 0, 0, 50, 0]]);
        assert_eq!(voted.get_time_us(BlockStep::Certificate), Some(70_000));
        assert_eq!(skipped.intervals, [[0; 5]; 3]);
        assert_eq!(skipped.get_time_us(BlockStep::Entry), None);
        assert_eq!(skipped.get_time_us(BlockStep::Notarization), Some(60_000));
    }
}
