//! Rules that rank a round's candidates by how much they look like its proposer.

use std::collections::VecDeque;

use pelham_types::{MemberSet, ValidatorIndex};

use super::{Observation, collect_validators, find_median};

/// The weight of one round in a validator's baseline, once the baseline has enough rounds.
const BASELINE_WEIGHT: f64 = 1.0 / 64.0;
/// The number of earlier proposers that [`Reference::Proposers`] remembers.
const PROPOSER_HISTORY_LENGTH: usize = 31;
/// Bursts that start within this time of each other belong to one group.
const GROUP_WIDTH_US: u64 = 6000;
/// The least lead that is not send jitter.
const MIN_LEAD_US: u64 = 1000;
/// The number of validators with the most similar timing that a frame's size is compared with.
const PEER_COUNT: usize = 5;
/// The bytes that a proposal adds to a frame at n = 120.
const PROPOSAL_BYTES: f64 = 1550.0;
/// The bytes that one ACK adds to a frame: an author and a short hash.
const ACK_BYTES: usize = size_of::<ValidatorIndex>() + size_of::<u64>();

/// Returns one candidate's value, or `None` if it was not observed. The second argument has all of
/// the round's candidates.
type Measure = fn(&Observation, &[Observation]) -> Option<f64>;

/// What a value is compared with. The round's median is first subtracted from it, except from a
/// remainder.
#[derive(Clone, Copy)]
enum Reference {
    /// The other candidates' values. The lowest is the most suspect.
    Round,
    /// The same validator's values in earlier rounds, which cancels its clock offset, its distance
    /// from the others and its usual load. The lowest is the most suspect.
    Validator,
    /// The values of earlier proposers. The closest to their median is the most suspect.
    Proposers,
    /// The values of earlier rounds, which are remainders below [`ACK_BYTES`]. The one that most
    /// often belonged to a proposer is the most suspect.
    Remainders,
}

pub struct Detector {
    pub name: &'static str,
    reference: Reference,
    measure: Measure,
}

pub const DETECTORS: [Detector; 16] = [
    Detector::new("first_large_sender", Reference::Round, |seen, _| {
        Some((seen.start_us + u64::from(seen.first_large_us?)) as f64)
    }),
    Detector::new("earliest_sender", Reference::Round, measure_start),
    Detector::new("most_bytes", Reference::Round, measure_bytes),
    Detector::new("more_bytes_than_peers", Reference::Round, measure_bytes_against_peers),
    Detector::new("proposal_sized_excess", Reference::Round, measure_excess_against_proposal),
    Detector::new("precedes_votes", Reference::Round, measure_time_to_first_vote),
    Detector::new("leads_a_group", Reference::Round, measure_group_position),
    Detector::new("earlier_than_usual", Reference::Validator, measure_start),
    Detector::new("more_bytes_than_usual", Reference::Validator, measure_bytes),
    Detector::new("shorter_gap_before", Reference::Validator, |seen, _| {
        Some(seen.gap_before_us.into())
    }),
    Detector::new("longer_gap_after", Reference::Validator, |seen, _| {
        Some(-f64::from(seen.gap_after_us?))
    }),
    Detector::new("most_repeats", Reference::Round, |seen, _| Some(-f64::from(seen.repeat_bytes))),
    Detector::new("fewest_repeats", Reference::Round, |seen, _| Some(seen.repeat_bytes.into())),
    Detector::new("more_streams_than_usual", Reference::Validator, |seen, _| {
        Some(-f64::from(seen.stream_bytes))
    }),
    Detector::new("bytes_like_proposers", Reference::Proposers, measure_bytes),
    // The number of ACKs is most of the noise in a frame's size, and does not change this value.
    Detector::new("remainder_like_proposers", Reference::Remainders, |seen, _| {
        Some(f64::from(seen.frame_bytes % ACK_BYTES as u32))
    }),
];

#[derive(Clone, Copy, Default)]
struct Baseline {
    round_count: u32,
    mean: f64,
    mean_deviation: f64,
}

/// How often one remainder was seen.
#[derive(Clone, Copy, Default)]
struct RemainderCounts {
    candidate_count: u32,
    proposer_count: u32,
}

/// One detector, with what it has learned from earlier rounds.
pub struct History {
    detector: &'static Detector,
    /// By validator.
    baselines: Vec<Baseline>,
    proposer_values: VecDeque<f64>,
    remainders: [RemainderCounts; ACK_BYTES],
}

impl Detector {
    const fn new(name: &'static str, reference: Reference, measure: Measure) -> Self {
        Self { name, reference, measure }
    }

    /// Returns the candidates that have a value, each with its difference from the median.
    fn measure_round(&self, candidates: &[Observation]) -> Vec<(ValidatorIndex, f64)> {
        let measure = |seen| (self.measure)(seen, candidates);
        let values: Vec<_> =
            candidates.iter().filter_map(|seen| Some((seen.validator, measure(seen)?))).collect();
        if matches!(self.reference, Reference::Remainders) {
            return values;
        }
        let median = find_median(values.iter().map(|(_, value)| *value).collect(), f64::total_cmp);
        let subtract_median = |(validator, value)| (validator, value - median.unwrap_or(0.0));
        values.into_iter().map(subtract_median).collect()
    }
}

impl Baseline {
    fn normalize_value(&self, value: f64) -> f64 {
        (value - self.mean) / (self.mean_deviation + 1.0)
    }

    fn add_value(&mut self, value: f64) {
        self.round_count += 1;
        let weight = BASELINE_WEIGHT.max(1.0 / f64::from(self.round_count));
        // Clamping keeps one stall from distorting the baseline for hundreds of rounds.
        let limit = if self.round_count > 8 { 4.0 * (self.mean_deviation + 1.0) } else { f64::MAX };
        let difference = (value - self.mean).clamp(-limit, limit);
        self.mean += weight * difference;
        self.mean_deviation += weight * (difference.abs() - self.mean_deviation);
    }
}

impl RemainderCounts {
    /// Returns the proposers' share. A rare remainder starts at one proposer in a round.
    fn estimate_proposer_share(&self, round_size: usize) -> f64 {
        f64::from(self.proposer_count + 1) / (f64::from(self.candidate_count) + round_size as f64)
    }
}

impl History {
    pub fn new(detector: &'static Detector) -> Self {
        Self {
            detector,
            baselines: vec![Baseline::default(); MemberSet::CAPACITY],
            proposer_values: VecDeque::new(),
            remainders: [RemainderCounts::default(); ACK_BYTES],
        }
    }

    pub fn add_round(&mut self, candidates: &[Observation], proposer: Option<ValidatorIndex>) {
        for (validator, value) in self.detector.measure_round(candidates) {
            let is_proposer = Some(validator) == proposer;
            match self.detector.reference {
                Reference::Validator => self.baselines[usize::from(validator)].add_value(value),
                Reference::Proposers if is_proposer => {
                    self.proposer_values.push_front(value);
                    self.proposer_values.truncate(PROPOSER_HISTORY_LENGTH);
                }
                Reference::Remainders => {
                    let counts = &mut self.remainders[value as usize];
                    counts.candidate_count += 1;
                    counts.proposer_count += u32::from(is_proposer);
                }
                Reference::Round | Reference::Proposers => {}
            }
        }
    }

    /// Returns the candidates from the most suspect to the least. Those without a value come last.
    pub fn rank_candidates(&self, candidates: &[Observation]) -> Vec<ValidatorIndex> {
        let typical_value = find_median(self.proposer_values.clone().into(), f64::total_cmp);
        let compare_value = |&(validator, value): &(ValidatorIndex, f64)| match self
            .detector
            .reference
        {
            Reference::Round => value,
            Reference::Validator => self.baselines[usize::from(validator)].normalize_value(value),
            Reference::Proposers => (value - typical_value.unwrap_or(0.0)).abs(),
            Reference::Remainders => {
                -self.remainders[value as usize].estimate_proposer_share(candidates.len())
            }
        };
        let mut values = self.detector.measure_round(candidates);
        values.sort_by(|left, right| compare_value(left).total_cmp(&compare_value(right)));
        let mut ranking: Vec<_> = values.into_iter().map(|(validator, _)| validator).collect();
        let ranked = ranking.iter().copied().collect();
        ranking.extend(collect_validators(candidates).subtract(&ranked).iter());
        ranking
    }
}

fn measure_start(seen: &Observation, _: &[Observation]) -> Option<f64> {
    Some(seen.start_us as f64)
}

fn measure_bytes(seen: &Observation, _: &[Observation]) -> Option<f64> {
    Some(-f64::from(seen.frame_bytes))
}

/// A frame acknowledges what arrived since its sender's previous step, so validators that took both
/// steps at similar times send frames of similar sizes.
fn measure_bytes_against_peers(seen: &Observation, all: &[Observation]) -> Option<f64> {
    let get_previous_us =
        |seen: &Observation| seen.start_us.saturating_sub(seen.gap_before_us.into());
    let mut peers: Vec<_> = all.iter().filter(|other| other.validator != seen.validator).collect();
    peers.sort_unstable_by_key(|other| {
        other.start_us.abs_diff(seen.start_us)
            + get_previous_us(other).abs_diff(get_previous_us(seen))
    });
    let sizes = peers.iter().take(PEER_COUNT).map(|peer| peer.frame_bytes).collect();
    Some(f64::from(find_median(sizes, Ord::cmp)?) - f64::from(seen.frame_bytes))
}

/// Ranks the far larger frames of validators that rejoin after a cut-off below a proposal's.
fn measure_excess_against_proposal(seen: &Observation, all: &[Observation]) -> Option<f64> {
    let excess_bytes = -measure_bytes_against_peers(seen, all)?;
    Some((excess_bytes.max(1.0) / PROPOSAL_BYTES).ln().abs())
}

fn measure_time_to_first_vote(seen: &Observation, all: &[Observation]) -> Option<f64> {
    let first_vote_us = all.iter().filter_map(Observation::get_next_burst_us).min()?;
    Some(first_vote_us.checked_sub(seen.start_us + u64::from(seen.duration_us))? as f64)
}

/// Returns the number of nearby bursts that `seen` does not lead, minus the number that it leads.
fn measure_group_position(seen: &Observation, all: &[Observation]) -> Option<f64> {
    let group = all.iter().filter(|other| other.start_us.abs_diff(seen.start_us) <= GROUP_WIDTH_US);
    let is_led = |other: &Observation| other.start_us >= seen.start_us + MIN_LEAD_US;
    Some(group.map(|other| if is_led(other) { -1.0 } else { 1.0 }).sum())
}
