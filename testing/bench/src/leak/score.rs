//! Hit rates against the true proposers, and the test of whether they exceed chance.

use std::collections::BTreeMap;

use pelham_types::{MemberSet, ValidatorIndex};
use serde::Serialize;

use super::{
    Ranker, RoundLog, RoundRecord,
    classifier::{Classifier, Example},
    collect_validators,
    detectors::DETECTORS,
};

const SIGNIFICANCE_LEVEL: f64 = 0.001;

/// How often the proposer was among the suspects, over the rounds with an honest proposer.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Score {
    pub round_count: usize,
    pub hit_rate: f64,
    pub chance_rate: f64,
    /// The probability of at least this many hits by chance.
    pub p_value: f64,
}

#[derive(Debug, Serialize)]
pub struct AttackerReport {
    #[serde(flatten)]
    pub score: Score,
    /// Each detector's score, and that of a classifier that is trained on the first half of the
    /// rounds and tested on the second. Empty without a capture.
    pub detectors: BTreeMap<&'static str, Score>,
    /// Whether any score exceeds chance: one-sided, at 99.9% over all of them (Bonferroni).
    pub is_better_than_chance: bool,
    pub captured_packet_count: u64,
    pub dropped_packet_count: u64,
    /// The same scores against each round's candidate with the lowest tag, whether or not it won.
    /// `None` without a capture.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub lowest_tag: Option<Box<AttackerReport>>,
}

#[derive(Default)]
struct Trials {
    hit_count: usize,
    chances: Vec<f64>,
}

impl Trials {
    /// A round whose proposer is not a candidate counts as a miss with no chance.
    fn add_round(
        &mut self,
        candidates: MemberSet,
        suspects: &[ValidatorIndex],
        proposer: ValidatorIndex,
    ) {
        let suspects = candidates.intersect(&suspects.iter().copied().collect());
        let share = suspects.len() as f64 / candidates.len() as f64;
        self.hit_count += usize::from(suspects.contains(proposer));
        self.chances.push(if candidates.contains(proposer) { share } else { 0.0 });
    }

    fn compute_score(&self) -> Score {
        let round_count = self.chances.len();
        let divisor = round_count.max(1) as f64;
        Score {
            round_count,
            hit_rate: self.hit_count as f64 / divisor,
            chance_rate: self.chances.iter().fold(0.0, |sum, chance| sum + chance) / divisor,
            p_value: self.compute_p_value(),
        }
    }

    /// Returns the exact upper tail of the Poisson binomial distribution.
    fn compute_p_value(&self) -> f64 {
        // `tails[count]` is the probability of at least `count` hits in the rounds so far.
        let mut tails = vec![0.0; self.hit_count + 1];
        tails[0] = 1.0;
        for chance in &self.chances {
            for count in (1..tails.len()).rev() {
                tails[count] += chance * (tails[count - 1] - tails[count]);
            }
        }
        tails[self.hit_count]
    }
}

impl Score {
    /// Returns whether this score, one of `test_count`, exceeds chance.
    pub fn is_significant(&self, test_count: usize) -> bool {
        self.p_value * (test_count as f64) < SIGNIFICANCE_LEVEL
    }
}

/// Scores the suspects in `log`. In rounds without any, the `traffic` attacker is replayed.
pub fn score_attacker(log: &RoundLog, suspect_count: usize) -> AttackerReport {
    let lowest_tag = log.label_lowest_tags().map(|log| score_labels(&log, suspect_count).into());
    AttackerReport { lowest_tag, ..score_labels(log, suspect_count) }
}

fn score_labels(log: &RoundLog, suspect_count: usize) -> AttackerReport {
    let mut ranker = Ranker::new(suspect_count);
    let mut attacker_trials = Trials::default();
    let mut detector_trials = DETECTORS.map(|_| Trials::default());
    for record in log.rounds.values() {
        let candidates = record.list_candidates();
        let suspects = match &record.suspects {
            Some(suspects) => suspects.clone(),
            None => ranker.choose_suspects(&candidates),
        };
        let rankings = ranker.learn_round(&candidates, record.proposer);
        let Some(proposer) = record.proposer else { continue };
        let candidates = collect_validators(&candidates);
        attacker_trials.add_round(candidates, &suspects, proposer);
        for (trials, ranking) in detector_trials.iter_mut().zip(&rankings) {
            trials.add_round(candidates, &ranking[..suspect_count.min(ranking.len())], proposer);
        }
    }
    let mut detectors = BTreeMap::new();
    if log.has_capture {
        let scores = detector_trials.iter().map(Trials::compute_score);
        detectors.extend(DETECTORS.iter().map(|detector| detector.name).zip(scores));
        let examples = build_examples(log.rounds.values());
        let (training_set, test_set) = examples.split_at(examples.len() / 2);
        detectors.insert("classifier", test_classifier(training_set, test_set, suspect_count));
    }
    let score = attacker_trials.compute_score();
    let test_count = detectors.len() + 1;
    let is_better_than_chance =
        detectors.values().chain([&score]).any(|score| score.is_significant(test_count));
    AttackerReport {
        score,
        is_better_than_chance,
        detectors,
        captured_packet_count: log.captured_packet_count,
        dropped_packet_count: log.dropped_packet_count,
        lowest_tag: None,
    }
}

/// Trains the classifier on some captures, and scores it on others.
pub fn score_classifier(training: &[RoundLog], test: &[RoundLog], suspect_count: usize) -> Score {
    let [training_set, test_set]: [Vec<_>; 2] = [training, test]
        .map(|logs| logs.iter().flat_map(|log| build_examples(log.rounds.values())).collect());
    test_classifier(&training_set, &test_set, suspect_count)
}

fn build_examples<'a>(records: impl Iterator<Item = &'a RoundRecord>) -> Vec<Example> {
    let mut ranker = Ranker::new(0);
    let build_example = |record: &RoundRecord| {
        let rankings = ranker.learn_round(&record.list_candidates(), record.proposer);
        Some(Example::new(&rankings, record.proposer?))
    };
    records.filter_map(build_example).collect()
}

fn test_classifier(training_set: &[Example], test_set: &[Example], suspect_count: usize) -> Score {
    let (classifier, mut trials) = (Classifier::train(training_set), Trials::default());
    for example in test_set {
        let suspects = classifier.choose_suspects(example, suspect_count);
        trials.add_round(example.collect_candidates(), &suspects, example.proposer);
    }
    trials.compute_score()
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::leak::Observation;

    /// Builds 600 rounds of 40 validators, whose clocks and loads differ by more than any leak.
    fn build_log(seed: u64, add_leak: fn(&mut Observation)) -> RoundLog {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut build_round = |round: u64| {
            let mut observations: Vec<_> = (0..40)
                .map(|validator| Observation {
                    validator: ValidatorIndex(validator),
                    start_us: round * 100_000
                        + u64::from(validator) * 500
                        + rng.random_range(0..1000),
                    frame_bytes: 1000 * u32::from(validator) + rng.random_range(0..1000),
                    gap_after_us: Some(rng.random_range(40_000..41_000)),
                    ..Observation::default()
                })
                .collect();
            let proposer = rng.random_range(0..40);
            add_leak(&mut observations[usize::from(proposer)]);
            let tag_ranks = (0..40)
                .map(|index| (ValidatorIndex(index), u32::from(index != proposer)))
                .collect();
            let proposer = Some(ValidatorIndex(proposer));
            (round, RoundRecord { proposer, suspects: None, observations, tag_ranks })
        };
        let rounds = (1..=600).map(&mut build_round).collect();
        RoundLog { rounds, has_capture: true, ..RoundLog::default() }
    }

    #[test]
    fn traffic_without_a_leak_scores_at_chance() {
        let report = score_attacker(&build_log(1, |_| {}), 4);
        assert!(!report.is_better_than_chance, "{report:?}");
        assert!((report.score.chance_rate - 0.1).abs() < 1e-9);
    }

    #[test]
    fn size_and_timing_leaks_are_found() {
        let leaks: [fn(&mut Observation); 2] =
            [|seen| seen.frame_bytes += 1800, |seen| seen.start_us -= 3000];
        for add_leak in leaks {
            let report = score_attacker(&build_log(1, add_leak), 4);
            for report in [&report, report.lowest_tag.as_ref().unwrap()] {
                assert!(report.is_better_than_chance && report.score.hit_rate > 0.9, "{report:?}");
            }
        }
    }

    #[test]
    fn late_proposals_that_lose_bias_the_proposer_but_not_the_lowest_tag() {
        let (mut log, mut rng) = (build_log(1, |_| {}), ChaCha8Rng::seed_from_u64(2));
        for record in log.rounds.values_mut() {
            record.tag_ranks.values_mut().for_each(|rank| *rank = rng.random());
            // Validators start in the order of their indexes, and the last half are too late.
            let timely = record.tag_ranks.range(..ValidatorIndex(20));
            record.proposer = timely.min_by_key(|(_, rank)| **rank).map(|(index, _)| *index);
        }
        let report = score_attacker(&log, 4);
        assert!(report.is_better_than_chance, "{report:?}");
        assert!(!report.lowest_tag.unwrap().is_better_than_chance);
    }

    #[test]
    fn size_leak_that_is_smaller_than_one_ack_is_found() {
        let mut log = build_log(1, |_| {});
        for record in log.rounds.values_mut() {
            for seen in &mut record.observations {
                let is_proposer = Some(seen.validator) == record.proposer;
                seen.frame_bytes = seen.frame_bytes * 10 + u32::from(is_proposer);
            }
        }
        let report = score_attacker(&log, 4);
        assert!(report.score.hit_rate > 0.9, "{report:?}");
        assert!(!report.detectors["more_bytes_than_usual"].is_significant(1), "{report:?}");
    }

    #[test]
    fn classifier_learns_a_leak_that_no_detector_expects() {
        let [training, test] = [1, 2].map(|seed| [build_log(seed, |seen| seen.start_us += 3000)]);
        assert!(score_classifier(&training, &test, 4).hit_rate > 0.9);
        assert!(!score_classifier(&training, &[build_log(3, |_| {})], 4).is_significant(1));
    }

    #[test]
    fn p_value_is_the_binomial_tail() {
        let trials = Trials { hit_count: 9, chances: vec![0.5; 10] };
        assert!((trials.compute_p_value() - 11.0 / 1024.0).abs() < 1e-12);
    }
}
