//! Rules that rank a round's candidates by how much they look like its proposer.

use pelham_types::{MemberIndex, MemberSet};

use super::{Observation, find_median};

/// The weight of one round in a validator's baseline, once the baseline has enough rounds.
const BASELINE_WEIGHT: f64 = 1.0 / 64.0;

/// Returns a value that is lower for a more likely proposer, or `None` if it was not observed.
/// The second argument is the Unix time of the round's first vote.
type Measure = fn(&Observation, u64) -> Option<f64>;

pub struct Detector {
    pub name: &'static str,
    measure: Measure,
    /// Whether the value is compared with the same validator's values in earlier rounds, which
    /// cancels its clock offset, its distance from the others and its usual load.
    uses_baseline: bool,
}

pub const DETECTORS: [Detector; 8] = [
    Detector::new("first_large_sender", false, |seen, _| {
        Some((seen.start_us + u64::from(seen.first_large_us?)) as f64)
    }),
    Detector::new("earliest_sender", false, measure_start),
    Detector::new("most_bytes", false, measure_bytes),
    Detector::new("precedes_votes", false, |seen, first_vote_us| {
        Some(first_vote_us.checked_sub(seen.start_us + u64::from(seen.duration_us))? as f64)
    }),
    Detector::new("earlier_than_usual", true, measure_start),
    Detector::new("more_bytes_than_usual", true, measure_bytes),
    Detector::new("shorter_gap_before", true, |seen, _| Some(seen.gap_before_us.into())),
    Detector::new("longer_gap_after", true, |seen, _| Some(-f64::from(seen.gap_after_us?))),
];

/// For each detector, the candidates from the most suspect to the least.
pub type Rankings = [Vec<MemberIndex>; DETECTORS.len()];

#[derive(Clone, Copy, Default)]
struct Baseline {
    round_count: u32,
    mean: f64,
    mean_deviation: f64,
}

/// Applies all detectors to one round after another, and follows the best one so far.
pub struct Ranker {
    suspect_count: usize,
    /// By detector and then by validator.
    baselines: Vec<[Baseline; MemberSet::CAPACITY]>,
    hit_counts: [u64; DETECTORS.len()],
}

impl Detector {
    const fn new(name: &'static str, uses_baseline: bool, measure: Measure) -> Self {
        Self { name, measure, uses_baseline }
    }

    /// Returns the candidates that have a value, each with its difference from the median.
    fn measure_round(&self, candidates: &[Observation]) -> Vec<(MemberIndex, f64)> {
        let first_vote_us = candidates.iter().filter_map(Observation::get_next_burst_us).min();
        let measure = |seen| (self.measure)(seen, first_vote_us.unwrap_or(0));
        let values: Vec<_> =
            candidates.iter().filter_map(|seen| Some((seen.validator, measure(seen)?))).collect();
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

impl Ranker {
    pub fn new(suspect_count: usize) -> Self {
        let baselines = vec![[Baseline::default(); MemberSet::CAPACITY]; DETECTORS.len()];
        Self { suspect_count, baselines, hit_counts: [0; DETECTORS.len()] }
    }

    /// Returns the suspects of the detector that has found the most proposers so far.
    pub fn choose_suspects(&self, candidates: &[Observation]) -> Vec<MemberIndex> {
        let best = (0..DETECTORS.len()).rev().max_by_key(|index| self.hit_counts[*index]);
        let mut suspects = self.rank_candidates(best.unwrap_or(0), candidates);
        suspects.truncate(self.suspect_count);
        suspects
    }

    /// Returns the rankings, which do not depend on `proposer`, and then learns from the round.
    pub fn learn_round(
        &mut self,
        candidates: &[Observation],
        proposer: Option<MemberIndex>,
    ) -> Rankings {
        let rankings: Rankings =
            std::array::from_fn(|index| self.rank_candidates(index, candidates));
        for (index, ranking) in rankings.iter().enumerate() {
            let mut suspects = ranking.iter().take(self.suspect_count);
            self.hit_counts[index] += u64::from(suspects.any(|suspect| Some(*suspect) == proposer));
            for (validator, value) in DETECTORS[index].measure_round(candidates) {
                self.baselines[index][usize::from(validator)].add_value(value);
            }
        }
        rankings
    }

    /// Candidates without a value come last.
    fn rank_candidates(&self, index: usize, candidates: &[Observation]) -> Vec<MemberIndex> {
        let mut values = DETECTORS[index].measure_round(candidates);
        if DETECTORS[index].uses_baseline {
            for (validator, value) in &mut values {
                *value = self.baselines[index][usize::from(*validator)].normalize_value(*value);
            }
        }
        values.sort_by(|left, right| left.1.total_cmp(&right.1));
        let mut ranking: Vec<_> = values.into_iter().map(|(validator, _)| validator).collect();
        let ranked = ranking.iter().copied().collect();
        ranking.extend(super::collect_validators(candidates).subtract(&ranked).iter());
        ranking
    }
}

fn measure_start(seen: &Observation, _: u64) -> Option<f64> {
    Some(seen.start_us as f64)
}

fn measure_bytes(seen: &Observation, _: u64) -> Option<f64> {
    Some(-f64::from(seen.frame_bytes))
}
