//! The leak test: can an observer of the traffic identify a round's proposer?
//!
//! The observer is given more than a real one has. It is told which validators are honest, which
//! of each validator's bursts belongs to which round, and, once a round is final, who proposed it.
//! Every feature comes from the capture.
//!
//! A round's *candidates* are the honest validators that could have won it: they sent their
//! proposal while they were not silenced, and before the median candidate's next burst. If nothing
//! leaks and every candidate's proposal arrives in time, the proposer is uniform among them, so
//! chance is the suspects' share of the candidates.
//!
//! A late or partly delivered proposal wins less often, which a detector of lateness can exploit
//! without any leak. The candidate with the lowest tag is uniform unless the traffic depends on
//! tags, so the detectors are also scored against it.

mod classifier;
mod detectors;
mod features;
mod ranker;
mod score;
mod tracker;

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_types::{MemberSet, Round, ValidatorIndex};

use crate::statistics::find_median;

pub use features::{read_features, write_features};
pub use ranker::Ranker;
pub use score::{AttackerReport, Score, score_attacker, score_classifier};
pub use tracker::{Flush, RoundTracker};

/// The burst with which one honest validator entered a round.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Observation {
    pub validator: ValidatorIndex,
    /// The Unix time of the first packet. The other times are relative to it.
    pub start_us: u64,
    /// The time of the first packet that is large enough for a proposal.
    pub first_large_us: Option<u32>,
    /// The time of the last packet.
    pub duration_us: u32,
    /// The median, over the recipients, of the bytes sent to one of them.
    pub frame_bytes: u32,
    /// The time since the start of the validator's previous step.
    pub gap_before_us: u32,
    /// The time until the start of its next step, which is normally its vote.
    pub gap_after_us: Option<u32>,
    /// The repeats and acknowledgements between this burst and the next one, to all recipients.
    pub repeat_bytes: u32,
    /// The reads, payloads and fetches in the same time.
    pub stream_bytes: u32,
}

/// What is known about one finalized round.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RoundRecord {
    /// The honest validator whose tag the finalized block has.
    pub proposer: Option<ValidatorIndex>,
    /// The validators that the attacker suspected during the round, if it saw all of them.
    pub suspects: Option<Vec<ValidatorIndex>>,
    pub observations: Vec<Observation>,
    /// The leading bits of the rank of each honest validator's tag. No detector reads them.
    pub tag_ranks: BTreeMap<ValidatorIndex, u32>,
}

/// What the observer recorded during a run.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct RoundLog {
    pub rounds: BTreeMap<Round, RoundRecord>,
    /// Whether the observations come from a capture. Otherwise only their times are set.
    pub has_capture: bool,
    pub captured_packet_count: u64,
    pub dropped_packet_count: u64,
}

impl RoundLog {
    pub fn merge_from(&mut self, other: &Self) {
        for (round, record) in &other.rounds {
            let merged = self.rounds.entry(*round).or_default();
            merged.proposer = merged.proposer.or(record.proposer);
            merged.suspects = merged.suspects.take().or_else(|| record.suspects.clone());
            merged.observations.extend(&record.observations);
            merged.tag_ranks.extend(&record.tag_ranks);
        }
        self.has_capture |= other.has_capture;
        self.captured_packet_count += other.captured_packet_count;
        self.dropped_packet_count += other.dropped_packet_count;
    }

    /// Returns a copy in which each round's proposer is its candidate with the lowest tag, or `None`
    /// if no round has tag ranks.
    fn label_lowest_tags(&self) -> Option<Self> {
        let mut log = self.clone();
        for record in log.rounds.values_mut() {
            let candidates = collect_validators(&record.list_candidates());
            let ranks = record.tag_ranks.iter().filter(|(index, _)| candidates.contains(**index));
            record.proposer = ranks.min_by_key(|(_, rank)| **rank).map(|(index, _)| *index);
            record.suspects = None;
        }
        log.rounds.values().any(|record| record.proposer.is_some()).then_some(log)
    }
}

impl Observation {
    fn get_next_burst_us(&self) -> Option<u64> {
        self.gap_after_us.map(|gap_us| self.start_us + u64::from(gap_us))
    }
}

impl RoundRecord {
    /// Returns the observations of the validators that could have won.
    pub fn list_candidates(&self) -> Vec<Observation> {
        let next_bursts = self.observations.iter().filter_map(Observation::get_next_burst_us);
        let deadline_us = find_median(next_bursts.collect(), Ord::cmp).unwrap_or(u64::MAX);
        self.observations.iter().filter(|seen| seen.start_us <= deadline_us).copied().collect()
    }
}

fn collect_validators(observations: &[Observation]) -> MemberSet {
    observations.iter().map(|observation| observation.validator).collect()
}
