//! How far each recent bundle has got, and whether later batches have overtaken it.
//!
//! A stored batch can still fail: its author may have sent it to too few validators, or may have
//! been silenced before a quorum had it. A batch with 2f + 1 READYs cannot, because every honest
//! validator will propose it, unless its author has made another batch of its name available. The
//! validator stores that one too, and reports only batches that are far from their expiry.
//!
//! A bundle is compared with the median batch of a later round, so none is overdue merely because
//! the whole network is slow or stalled.

use std::collections::{BTreeMap, HashMap, VecDeque};

use pelham_flow::config::get_reordering_ms;
use pelham_types::{
    BATCH_WINDOW_ROUNDS, BatchId, BatchName, Digest, Height, MemberSet, Round, Timing,
    ValidatorIndex,
};

/// The rounds that one generation of `ProgressTracker::stages` covers, unless it is full earlier.
const GENERATION_ROUNDS: u64 = 2 * BATCH_WINDOW_ROUNDS;
/// The most bundles in one generation: about 9 s at 600,000 transfers/s.
const GENERATION_CAPACITY: usize = 7 * 16 * 1024;
/// The certified blocks after which a batch that is not available is overdue, even if no other is.
const MAX_STORED_BLOCKS: u64 = 6;
/// The number of rounds whose times of arrival are remembered.
const ARRIVAL_COUNT: usize = 8;

/// Each stage has the round or the name of the batch that reached it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    Stored(Round),
    Available(BatchName),
    Certified,
}

/// A batch for which one of the two events has occurred. They come in either order.
enum PartialBatch {
    Stored { bundle_digests: Vec<Digest> },
    Proposable,
}

#[derive(Default)]
struct RoundBatches {
    partial: BTreeMap<BatchId, PartialBatch>,
    /// The digest of each author's first stored batch.
    first_digests: BTreeMap<ValidatorIndex, Digest>,
    /// The authors of two stored batches, of which a block includes only one.
    equivocators: MemberSet,
    /// The stored batches with bundles. No other batch counts as progress.
    stored_count: usize,
    available_count: usize,
}

#[derive(Default)]
pub(crate) struct ProgressTracker {
    /// See [`get_reordering_ms`].
    pub reordering_ms: u64,
    /// Each bundle's furthest stage. Newer generation first.
    stages: [HashMap<Digest, Stage>; 2],
    /// The `stored_round` at the start of the newer generation.
    generation_round: Round,
    /// The last [`BATCH_WINDOW_ROUNDS`] rounds.
    rounds: BTreeMap<Round, RoundBatches>,
    /// The last round with half as many stored batches as its predecessor.
    stored_round: Round,
    /// The last times at which `stored_round` rose, newest first.
    arrivals_ms: VecDeque<u64>,
    /// The last round in which most stored batches are available.
    available_round: Round,
}

impl ProgressTracker {
    pub fn new(timing: Timing) -> Self {
        Self { reordering_ms: get_reordering_ms(timing), ..Self::default() }
    }

    pub fn forget_batches(&mut self) {
        *self = Self { reordering_ms: self.reordering_ms, ..Self::default() };
    }

    /// Returns whether an available batch has the bundle, and a block above `height` may include it.
    pub fn is_includable(&self, digest: &Digest, height: Height) -> bool {
        let Some(Stage::Available(name)) = self.get_stage(digest) else { return false };
        height < name.round + BATCH_WINDOW_ROUNDS && !self.is_equivocated(name)
    }

    fn is_equivocated(&self, name: BatchName) -> bool {
        self.rounds.get(&name.round).is_some_and(|round| round.equivocators.contains(name.author))
    }

    /// Returns whether a bundle that has been awaited since `since_ms` will not be answered in time
    /// by a block above the certified `height`.
    pub fn is_overdue(&self, digest: &Digest, since_ms: u64, now_ms: u64, height: Height) -> bool {
        match self.get_stage(digest) {
            None => {
                // The primary had the bundle before it sealed these rounds. A short cut-off explains one.
                let missed_ms =
                    since_ms + self.reordering_ms..=now_ms.saturating_sub(self.reordering_ms / 2);
                let is_idle = height >= self.stored_round;
                self.arrivals_ms.iter().filter(|&time_ms| missed_ms.contains(time_ms)).count() >= 2
                    || (is_idle && now_ms >= since_ms + self.get_idle_timeout_ms())
            }
            Some(Stage::Stored(round)) => {
                self.is_overtaken(round) || height >= round + MAX_STORED_BLOCKS
            }
            Some(Stage::Available(_) | Stage::Certified) => !self.is_includable(digest, height),
        }
    }

    /// Returns the time after which a bundle is overdue in an idle network.
    fn get_idle_timeout_ms(&self) -> u64 {
        5 * self.reordering_ms
    }

    /// Returns whether a batch of `round` has taken twice the rounds of the median one to become available.
    fn is_overtaken(&self, round: Round) -> bool {
        self.available_round >= round + (self.stored_round - self.available_round).max(1)
    }

    /// Returns the last round in which most stored batches are available.
    pub fn get_available_round(&self) -> Round {
        self.available_round
    }

    /// Records a bundle in a stored batch of `round`, and returns whether it is the first copy. A
    /// later one counts only once the last is overtaken, or authors could postpone all requests.
    pub fn record_bundle(&mut self, digest: &Digest, round: Round) -> bool {
        let stage = self.get_stage(digest);
        let is_first = stage.is_none();
        if is_first || matches!(stage, Some(Stage::Stored(last)) if self.is_overtaken(last)) {
            self.raise_stage(digest, Stage::Stored(round));
        }
        is_first
    }

    /// Records that batch `id` is stored. Returns its bundles if it is available.
    pub fn record_stored(&mut self, now_ms: u64, id: BatchId, digests: &[Digest]) -> Vec<Digest> {
        let round = id.name.round;
        let previous = self.rounds.get(&round.wrapping_sub(1));
        let previous_count = previous.map_or(0, |batches| batches.stored_count);
        let batches = self.get_round_mut(round);
        if *batches.first_digests.entry(id.name.author).or_insert(id.digest) != id.digest {
            batches.equivocators.insert(id.name.author);
        }
        if digests.is_empty() {
            return Vec::new();
        }
        batches.stored_count += 1;
        if 2 * batches.stored_count >= previous_count && round > self.stored_round {
            self.stored_round = round;
            self.arrivals_ms.truncate(ARRIVAL_COUNT - 1);
            self.arrivals_ms.push_front(now_ms);
        }
        self.merge_event(id, PartialBatch::Stored { bundle_digests: digests.to_vec() })
    }

    /// Records that batch `id` has 2f + 1 READYs. Returns its bundles if it is stored.
    pub fn record_proposable(&mut self, id: BatchId) -> Vec<Digest> {
        self.merge_event(id, PartialBatch::Proposable)
    }

    pub fn record_certified(&mut self, digest: &Digest) {
        self.raise_stage(digest, Stage::Certified);
    }

    fn merge_event(&mut self, id: BatchId, event: PartialBatch) -> Vec<Digest> {
        use PartialBatch::{Proposable, Stored};
        let round = id.name.round;
        let batches = self.get_round_mut(round);
        let mut digests = match (batches.partial.remove(&id), event) {
            (Some(Stored { bundle_digests }), Proposable)
            | (Some(Proposable), Stored { bundle_digests }) => bundle_digests,
            (_, event) => {
                batches.partial.insert(id, event);
                return Vec::new();
            }
        };
        batches.available_count += 1;
        if 2 * batches.available_count > batches.stored_count && round <= self.stored_round {
            self.available_round = self.available_round.max(round);
        }
        // A later copy does not count, or its author could postpone all requests, or cause them.
        digests.retain(|digest| match self.get_stage(digest) {
            Some(Stage::Available(first)) => round > first.round + BATCH_WINDOW_ROUNDS / 2,
            _ => true,
        });
        digests.iter().for_each(|digest| self.raise_stage(digest, Stage::Available(id.name)));
        if self.is_equivocated(id.name) { Vec::new() } else { digests }
    }

    fn get_stage(&self, digest: &Digest) -> Option<Stage> {
        self.stages.iter().find_map(|generation| generation.get(digest)).copied()
    }

    fn get_round_mut(&mut self, round: Round) -> &mut RoundBatches {
        while let Some(oldest) = self.rounds.first_entry()
            && oldest.key() + BATCH_WINDOW_ROUNDS < round
        {
            oldest.remove();
        }
        self.rounds.entry(round).or_default()
    }

    fn raise_stage(&mut self, digest: &Digest, stage: Stage) {
        let stage = self.get_stage(digest).map_or(stage, |previous| previous.max(stage));
        if self.stages[0].len() == GENERATION_CAPACITY
            || self.stored_round >= self.generation_round + GENERATION_ROUNDS
        {
            self.generation_round = self.stored_round;
            self.stages.swap(0, 1);
            self.stages[0].clear();
        }
        self.stages[0].insert(*digest, stage);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BUNDLE: Digest = Digest([1; 32]);
    const OTHER: Digest = Digest([2; 32]);

    fn build_id(round: Round, author: ValidatorIndex) -> BatchId {
        BatchId { name: BatchName { round, author }, digest: Digest::ZERO }
    }

    /// Returns a tracker that has stored four batches of round 10 at time 0.
    fn create_tracker() -> ProgressTracker {
        let mut tracker = ProgressTracker::new(Timing::from_round_trip(30));
        ValidatorIndex::iter_first(4)
            .for_each(|author| _ = tracker.record_stored(0, build_id(10, author), &[OTHER]));
        tracker
    }

    #[test]
    fn missing_bundle_is_overdue_after_a_later_round_or_when_idle_but_not_in_a_stall() {
        let mut tracker = create_tracker();
        assert_eq!(
            [274, 275].map(|now_ms| tracker.is_overdue(&BUNDLE, 0, now_ms, 12)),
            [false, true]
        );
        tracker.record_stored(90, build_id(11, ValidatorIndex(0)), &[OTHER]);
        assert!(!tracker.is_overdue(&BUNDLE, 0, 20_000, 8));
        tracker.record_stored(100, build_id(11, ValidatorIndex(1)), &[OTHER]);
        assert!(!tracker.is_overdue(&BUNDLE, 0, 20_000, 8));
        tracker.record_stored(200, build_id(12, ValidatorIndex(0)), &[OTHER]);
        assert_eq!(
            [226, 227].map(|now_ms| tracker.is_overdue(&BUNDLE, 0, now_ms, 8)),
            [false, true]
        );
        assert!(!tracker.is_overdue(&BUNDLE, 46, 20_000, 8), "round 11 may predate the bundle");
    }

    #[test]
    fn stored_bundle_is_overdue_while_most_of_a_later_round_is_available_without_it() {
        let mut tracker = create_tracker();
        for round in [9, 10] {
            assert_eq!(tracker.record_bundle(&BUNDLE, round), round == 9);
            tracker.record_stored(0, build_id(round, ValidatorIndex(5)), &[BUNDLE]);
        }
        // The author's conflicting batch with the same name need not have the bundle.
        assert_eq!(
            tracker.record_proposable(BatchId { digest: BUNDLE, ..build_id(9, ValidatorIndex(5)) }),
            []
        );
        for (author, expected) in [(0, false), (1, false), (2, true), (5, false)] {
            tracker.record_proposable(build_id(10, ValidatorIndex(author)));
            assert_eq!(tracker.is_overdue(&BUNDLE, 0, 0, 8), expected, "author {author}");
        }
        assert!(tracker.is_overdue(&BUNDLE, 0, 0, 10 + BATCH_WINDOW_ROUNDS));
    }

    #[test]
    fn only_an_equivocation_of_its_first_available_batch_makes_a_bundle_overdue() {
        for equivocated_round in [10, 11] {
            let mut tracker = create_tracker();
            for round in 10..=12 {
                tracker.record_stored(0, build_id(round, ValidatorIndex(5)), &[BUNDLE]);
                let withdrawn_count =
                    tracker.record_proposable(build_id(round, ValidatorIndex(5))).len();
                assert_eq!(withdrawn_count, usize::from(round == 10));
                let digest = if round == equivocated_round { BUNDLE } else { Digest::ZERO };
                tracker.record_stored(
                    0,
                    BatchId { digest, ..build_id(round, ValidatorIndex(5)) },
                    &[],
                );
                assert_eq!(tracker.is_overdue(&BUNDLE, 0, 0, 8), equivocated_round == 10);
            }
        }
    }

    #[test]
    fn batches_without_bundles_are_no_progress() {
        let mut tracker = create_tracker();
        for author in ValidatorIndex::iter_first(4) {
            tracker.record_stored(0, build_id(13, author), &[]);
        }
        assert!(tracker.is_overdue(&BUNDLE, 0, tracker.get_idle_timeout_ms(), 12));
    }

    #[test]
    fn old_batches_and_bundles_are_removed() {
        let mut tracker = create_tracker();
        tracker.record_bundle(&BUNDLE, 10);
        for round in 11..=2 * GENERATION_ROUNDS {
            assert!(!tracker.record_bundle(&BUNDLE, round), "round {round}");
            tracker.record_stored(0, build_id(round, ValidatorIndex(0)), &[OTHER]);
            tracker.record_bundle(&pelham_crypto::hash_value("", &round), round);
        }
        assert!(tracker.get_stage(&BUNDLE).is_none());
        assert_eq!(tracker.rounds.len() as u64, BATCH_WINDOW_ROUNDS + 1);
    }
}
