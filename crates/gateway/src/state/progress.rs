//! How far each recent bundle has got, and whether later batches have overtaken it.
//!
//! A stored batch can still fail: its author may have sent it to too few validators, or may have
//! been silenced before a quorum had it. A batch with 2f + 1 READYs cannot, because every honest
//! validator will propose it, unless its author has made another batch of its name available. The
//! validator stores that one too, and reports only batches that are far from their expiry.
//!
//! A bundle is compared with the median batch of a later round, so none is overdue merely because
//! the whole network is slow or stalled.
//!
//! Every bundle of the network passes through here, so one without copies costs one insertion: it
//! refers to the batch on which it depends, and that batch's state stands for its own.

use std::collections::{BTreeMap, VecDeque, hash_map::Entry};

use foldhash::HashMap;
use pelham_flow::config::get_reordering_ms;
use pelham_types::{BATCH_WINDOW_ROUNDS, BatchId, BatchName, Digest, Height, Round, Timing};

/// The rounds that one generation of `ProgressTracker::bundles` covers, unless it is full earlier.
const GENERATION_ROUNDS: u64 = 2 * BATCH_WINDOW_ROUNDS;
/// The most bundles in one generation: about 9 s at 600,000 transfers/s.
const GENERATION_CAPACITY: usize = 7 * 16 * 1024;
/// The certified blocks after which a batch that is not available is overdue, even if no other is.
const MAX_STORED_BLOCKS: u64 = 6;
/// The number of rounds whose times of arrival are remembered.
const ARRIVAL_COUNT: usize = 8;

/// The batches of one name.
#[derive(Default)]
struct TrackedBatch {
    /// The digest of the first stored one.
    stored_digest: Option<Digest>,
    /// The digest of the first with 2f + 1 READYs.
    proposable_digest: Option<Digest>,
    has_bundles: bool,
    /// Whether two are stored, of which a block includes only one.
    is_equivocated: bool,
    is_certified: bool,
    /// Its bundles that have another copy, in a batch or in this gateway's queue.
    copied_digests: Vec<Digest>,
}

#[derive(Default)]
struct RoundBatches {
    /// By author.
    batches: Vec<TrackedBatch>,
    /// The stored batches with bundles. No other batch counts as progress.
    stored_count: usize,
    available_count: usize,
}

#[derive(Default)]
pub(crate) struct ProgressTracker {
    /// See [`get_reordering_ms`].
    pub reordering_ms: u64,
    /// The batch on which each bundle depends, by the first half of its digest. Newer generation first.
    bundles: [HashMap<u128, BatchName>; 2],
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

impl TrackedBatch {
    fn is_available(&self) -> bool {
        self.stored_digest.is_some() && self.stored_digest == self.proposable_digest
    }
}

fn get_key(digest: &Digest) -> u128 {
    u128::from_le_bytes(*digest.0.first_chunk().expect("a digest has 32 bytes"))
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
        self.find_batch(digest).is_some_and(|(name, batch)| {
            height < name.round + BATCH_WINDOW_ROUNDS
                && batch.is_some_and(|x| x.is_available() && !x.is_equivocated && !x.is_certified)
        })
    }

    /// Returns whether a bundle that has been awaited since `since_ms` will not be answered in time
    /// by a block above the certified `height`.
    pub fn is_overdue(&self, digest: &Digest, since_ms: u64, now_ms: u64, height: Height) -> bool {
        match self.find_batch(digest) {
            None => {
                // The primary had the bundle before it sealed these rounds. A short cut-off explains one.
                let missed_ms =
                    since_ms + self.reordering_ms..=now_ms.saturating_sub(self.reordering_ms / 2);
                let is_idle = height >= self.stored_round;
                self.arrivals_ms.iter().filter(|&time_ms| missed_ms.contains(time_ms)).count() >= 2
                    || (is_idle && now_ms >= since_ms + self.get_idle_timeout_ms())
            }
            Some((name, Some(batch)))
                if !batch.is_available() && !batch.is_equivocated && !batch.is_certified =>
            {
                self.is_overtaken(name.round) || height >= name.round + MAX_STORED_BLOCKS
            }
            Some(_) => !self.is_includable(digest, height),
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

    /// Records a bundle in the batch `name`, before [`Self::record_stored`]. Returns whether it is the
    /// first copy. A later one counts only once the last is overtaken, or authors could postpone all
    /// requests.
    pub fn record_bundle(&mut self, digest: &Digest, name: BatchName) -> bool {
        let [newer, older] = &mut self.bundles;
        if newer.len() < GENERATION_CAPACITY
            && !older.contains_key(&get_key(digest))
            && let Entry::Vacant(entry) = newer.entry(get_key(digest))
        {
            entry.insert(name);
            return true;
        }
        let Some((last_name, last)) = self.find_batch(digest) else {
            self.set_batch(digest, name);
            return true;
        };
        let is_lost = last.is_none_or(|x| !x.is_available() && !x.is_certified)
            && self.is_overtaken(last_name.round);
        self.watch_bundle(digest, name);
        if is_lost && name.round > last_name.round {
            self.watch_bundle(digest, last_name);
            self.set_batch(digest, name);
        }
        false
    }

    /// Makes the availability of the batch `name` report its bundle `digest`.
    pub fn watch_bundle(&mut self, digest: &Digest, name: BatchName) {
        self.get_batch_mut(name).copied_digests.push(*digest);
    }

    /// Does the same for the batch on which the bundle depends, if there is one.
    pub fn watch_stored_bundle(&mut self, digest: &Digest) {
        if let Some((name, Some(_))) = self.find_batch(digest) {
            self.watch_bundle(digest, name);
        }
    }

    /// Records that batch `id` is stored. Returns its copied and watched bundles if it is available.
    pub fn record_stored(&mut self, now_ms: u64, id: BatchId, has_bundles: bool) -> Vec<Digest> {
        let (round, batch) = (id.name.round, self.get_batch_mut(id.name));
        if let Some(first_digest) = batch.stored_digest {
            batch.is_equivocated |= first_digest != id.digest;
            return Vec::new();
        }
        (batch.stored_digest, batch.has_bundles) = (Some(id.digest), has_bundles);
        if !has_bundles {
            return Vec::new();
        }
        let previous = self.rounds.get(&round.wrapping_sub(1));
        let previous_count = previous.map_or(0, |batches| batches.stored_count);
        let batches = self.rounds.entry(round).or_default();
        batches.stored_count += 1;
        if 2 * batches.stored_count >= previous_count && round > self.stored_round {
            self.stored_round = round;
            self.arrivals_ms.truncate(ARRIVAL_COUNT - 1);
            self.arrivals_ms.push_front(now_ms);
            if round >= self.generation_round + GENERATION_ROUNDS {
                self.start_generation();
            }
        }
        self.check_availability(id.name)
    }

    /// Records that batch `id` has 2f + 1 READYs. Returns like [`Self::record_stored`].
    pub fn record_proposable(&mut self, id: BatchId) -> Vec<Digest> {
        let batch = self.get_batch_mut(id.name);
        if batch.proposable_digest.is_some() {
            return Vec::new();
        }
        batch.proposable_digest = Some(id.digest);
        self.check_availability(id.name)
    }

    /// Records that a certified block includes the batch `name`.
    pub fn record_certified(&mut self, name: BatchName) {
        let batch = self.get_batch_mut(name);
        batch.is_certified = true;
        for digest in std::mem::take(&mut batch.copied_digests) {
            self.set_batch(&digest, name);
        }
    }

    fn check_availability(&mut self, name: BatchName) -> Vec<Digest> {
        let batch = self.get_batch_mut(name);
        if !batch.is_available() || !batch.has_bundles {
            return Vec::new();
        }
        let digests = if batch.is_equivocated { Vec::new() } else { batch.copied_digests.clone() };
        let batches = self.rounds.entry(name.round).or_default();
        batches.available_count += 1;
        if 2 * batches.available_count > batches.stored_count && name.round <= self.stored_round {
            self.available_round = self.available_round.max(name.round);
        }
        // A later copy does not count, or its author could postpone all requests, or cause them.
        let adopt_bundle = |digest: &Digest| {
            let is_preceded = self.find_batch(digest).is_some_and(|(first_name, first)| {
                first_name != name
                    && name.round <= first_name.round + BATCH_WINDOW_ROUNDS / 2
                    && first.is_some_and(|x| x.is_available() || x.is_certified)
            });
            (!is_preceded).then(|| self.set_batch(digest, name)).is_some()
        };
        digests.into_iter().filter(adopt_bundle).collect()
    }

    /// Returns the batch on which the bundle depends, with its state unless that has expired.
    fn find_batch(&self, digest: &Digest) -> Option<(BatchName, Option<&TrackedBatch>)> {
        let name = *self.bundles.iter().find_map(|generation| generation.get(&get_key(digest)))?;
        let round = self.rounds.get(&name.round);
        Some((name, round.and_then(|round| round.batches.get(usize::from(name.author)))))
    }

    fn set_batch(&mut self, digest: &Digest, name: BatchName) {
        if self.bundles[0].len() >= GENERATION_CAPACITY {
            self.start_generation();
        }
        self.bundles[0].insert(get_key(digest), name);
    }

    fn start_generation(&mut self) {
        self.generation_round = self.stored_round;
        self.bundles.swap(0, 1);
        self.bundles[0].clear();
    }

    fn get_batch_mut(&mut self, BatchName { round, author }: BatchName) -> &mut TrackedBatch {
        while let Some(oldest) = self.rounds.first_entry()
            && oldest.key() + BATCH_WINDOW_ROUNDS < round
        {
            oldest.remove();
        }
        let (batches, index) =
            (&mut self.rounds.entry(round).or_default().batches, usize::from(author));
        batches.resize_with(batches.len().max(index + 1), TrackedBatch::default);
        &mut batches[index]
    }
}

#[cfg(test)]
mod tests {
    use pelham_types::ValidatorIndex;

    use super::*;

    const BUNDLE: Digest = Digest([1; 32]);

    fn build_id(round: Round, author: ValidatorIndex) -> BatchId {
        BatchId { name: BatchName { round, author }, digest: Digest::ZERO }
    }

    /// Returns a tracker that has stored four batches of round 10 at time 0.
    fn create_tracker() -> ProgressTracker {
        let mut tracker = ProgressTracker::new(Timing::from_round_trip(30));
        ValidatorIndex::iter_first(4)
            .for_each(|author| _ = tracker.record_stored(0, build_id(10, author), true));
        tracker
    }

    #[test]
    fn missing_bundle_is_overdue_after_a_later_round_or_when_idle_but_not_in_a_stall() {
        let mut tracker = create_tracker();
        assert_eq!(
            [274, 275].map(|now_ms| tracker.is_overdue(&BUNDLE, 0, now_ms, 12)),
            [false, true]
        );
        tracker.record_stored(90, build_id(11, ValidatorIndex(0)), true);
        assert!(!tracker.is_overdue(&BUNDLE, 0, 20_000, 8));
        tracker.record_stored(100, build_id(11, ValidatorIndex(1)), true);
        assert!(!tracker.is_overdue(&BUNDLE, 0, 20_000, 8));
        tracker.record_stored(200, build_id(12, ValidatorIndex(0)), true);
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
            assert_eq!(
                tracker.record_bundle(&BUNDLE, build_id(round, ValidatorIndex(5)).name),
                round == 9
            );
            tracker.record_stored(0, build_id(round, ValidatorIndex(5)), true);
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
                let name = build_id(round, ValidatorIndex(5)).name;
                tracker.record_bundle(&BUNDLE, name);
                tracker.watch_bundle(&BUNDLE, name);
                tracker.record_stored(0, build_id(round, ValidatorIndex(5)), true);
                let withdrawn_count =
                    tracker.record_proposable(build_id(round, ValidatorIndex(5))).len();
                assert_eq!(withdrawn_count, usize::from(round == 10));
                let digest = if round == equivocated_round { BUNDLE } else { Digest::ZERO };
                tracker.record_stored(
                    0,
                    BatchId { digest, ..build_id(round, ValidatorIndex(5)) },
                    false,
                );
                assert_eq!(tracker.is_overdue(&BUNDLE, 0, 0, 8), equivocated_round == 10);
            }
        }
    }

    #[test]
    fn bundle_is_not_includable_once_any_copy_is_certified() {
        let mut tracker = create_tracker();
        let [first, second] = [5, 6].map(|author| build_id(10, ValidatorIndex(author)));
        for id in [first, second] {
            tracker.record_bundle(&BUNDLE, id.name);
            tracker.record_stored(0, id, true);
            tracker.record_proposable(id);
        }
        assert!(tracker.is_includable(&BUNDLE, 8));
        tracker.record_certified(second.name);
        assert!(!tracker.is_includable(&BUNDLE, 8) && tracker.is_overdue(&BUNDLE, 0, 0, 8));
    }

    #[test]
    fn batches_without_bundles_are_no_progress() {
        let mut tracker = create_tracker();
        for author in ValidatorIndex::iter_first(4) {
            tracker.record_stored(0, build_id(13, author), false);
        }
        assert!(tracker.is_overdue(&BUNDLE, 0, tracker.get_idle_timeout_ms(), 12));
    }

    #[test]
    fn old_batches_and_bundles_are_removed() {
        let mut tracker = create_tracker();
        tracker.record_bundle(&BUNDLE, build_id(10, ValidatorIndex(0)).name);
        for round in 11..=2 * GENERATION_ROUNDS {
            assert!(tracker.find_batch(&BUNDLE).is_some(), "round {round}");
            tracker.record_stored(0, build_id(round, ValidatorIndex(0)), true);
            tracker.record_bundle(
                &pelham_crypto::hash_value("", &round),
                build_id(round, ValidatorIndex(0)).name,
            );
        }
        assert!(tracker.find_batch(&BUNDLE).is_none());
        assert_eq!(tracker.rounds.len() as u64, BATCH_WINDOW_ROUNDS + 1);
    }
}
