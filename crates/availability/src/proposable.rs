//! Decides which batches a proposal includes.
//!
//! A *proposable* batch is one that every timely validator finds available before it votes. A batch
//! that is merely available here almost always is too, a round sooner. But Byzantine validators can
//! send their ACKs selectively, so a proposal that includes it is *speculative*. Each validator checks
//! its speculation at its first vote, whatever its tag, and stops while that fails.

use pelham_types::{BATCH_WINDOW_ROUNDS, BatchId, BatchName, MemberSet, Round, ValidatorIndex};

use crate::{
    Thresholds,
    progress::Progress,
    slots::{Slots, Version},
};

/// The rounds without speculation on an author's batches after one of them has failed the check.
const AUTHOR_EXCLUSION_ROUNDS: u64 = 64;
/// A validator speculates in vain in at most one round of this many, on average.
const ROUNDS_PER_FAILURE: u64 = 32;
/// The failures that do not yet stop it.
const TOLERATED_FAILURE_COUNT: u64 = 3;

/// What the choice of batches reads.
pub(crate) struct Candidates<'a> {
    thresholds: Thresholds,
    slots: &'a Slots,
    progress: &'a Progress,
    /// The validators that are known not to be timely.
    untimely: MemberSet,
}

impl<'a> Candidates<'a> {
    pub fn new(progress: &'a Progress, slots: &'a Slots, untimely: MemberSet) -> Self {
        Self { thresholds: progress.thresholds, slots, progress, untimely }
    }

    /// The proof is q READYs, of which f + 1 are timely. An untimely validator needs no READY to count.
    fn has_timely_readies(&self, version: &Version) -> bool {
        version.ready_senders.unite(&self.untimely).len() >= self.thresholds.bounds.quorum
    }

    /// Returns whether the timely validators' ACKs alone make `version` available.
    fn has_timely_acks(&self, version: &Version) -> bool {
        let Thresholds { bounds, ack_count, .. } = self.thresholds;
        version.ackers.unite(&self.untimely).len() >= ack_count + bounds.get_fault_count()
    }

    fn is_proposable(&self, version: &Version) -> bool {
        version.is_guaranteed && self.has_timely_readies(version)
    }

    /// Returns, in ascending order, the batches for a block of `round`: the proposable ones, and the
    /// available ones of the `trusted` authors.
    pub fn list_batches(&self, round: Round, trusted: MemberSet) -> Vec<BatchId> {
        let Thresholds { bounds, .. } = self.thresholds;
        let mut free_counts =
            vec![self.thresholds.get_max_batches_per_author(); bounds.validator_count];
        let find_batch = |name: BatchName| {
            let is_included = |version: &&Version| {
                self.is_proposable(version)
                    || (version.is_available && trusted.contains(name.author))
            };
            let digest = self.slots.iter_versions(name).find(is_included)?.digest;
            let free_count = &mut free_counts[usize::from(name.author)];
            *free_count = free_count.checked_sub(1)?;
            Some(BatchId { name, digest })
        };
        let window = round.saturating_sub(BATCH_WINDOW_ROUNDS)..round;
        self.progress
            .unsettled
            .iter()
            .copied()
            .filter(|name| window.contains(&name.round))
            .filter_map(find_batch)
            .collect()
    }

    fn find_version(&self, id: &BatchId) -> Option<&'a Version> {
        self.slots.iter_versions(id.name).find(|version| version.digest == id.digest)
    }
}

/// The results of this validator's checks.
pub(crate) struct Speculation {
    /// The batches that were available but not proposable at the latest proposal, of any author.
    unchecked: Vec<BatchId>,
    /// The first round in which each author is trusted again.
    trusted_from_rounds: Vec<Round>,
    /// The authors whose latest checked batch had the ACKs of the timely validators. One that gives
    /// its batches to few validators is thus distrusted before any of them fails.
    broadcasting_authors: MemberSet,
    /// The round by which all failures are paid for.
    debt_end_round: Round,
}

impl Speculation {
    pub fn new(validator_count: usize) -> Self {
        Self {
            unchecked: Vec::new(),
            trusted_from_rounds: vec![0; validator_count],
            broadcasting_authors: MemberSet::default(),
            debt_end_round: 0,
        }
    }

    /// Returns the authors whose available batches a speculative proposal of `round` includes.
    pub fn list_trusted_authors(&self, round: Round) -> MemberSet {
        let is_active = self.debt_end_round <= round + TOLERATED_FAILURE_COUNT * ROUNDS_PER_FAILURE;
        let authors = self.broadcasting_authors.iter();
        authors.filter(|author| is_active && self.is_trusted(*author, round)).collect()
    }

    fn is_trusted(&self, author: ValidatorIndex, round: Round) -> bool {
        self.broadcasting_authors.contains(author)
            && round >= self.trusted_from_rounds[usize::from(author)]
    }

    /// Notes what a speculative proposal of `round` would include if all authors were trusted.
    pub fn start_check(&mut self, round: Round, candidates: &Candidates) {
        let everyone = candidates.thresholds.bounds.iter_members().collect();
        self.unchecked = candidates.list_batches(round, everyone);
        self.unchecked.retain(|id| {
            candidates.find_version(id).is_some_and(|it| !candidates.is_proposable(it))
        });
    }

    /// Checks, at the first vote of `round`, that the timely validators find those batches available.
    pub fn finish_check(&mut self, round: Round, candidates: &Candidates) {
        let mut has_failed = false;
        for id in std::mem::take(&mut self.unchecked) {
            let (author, Some(version)) = (id.name.author, candidates.find_version(&id)) else {
                continue;
            };
            if candidates.has_timely_acks(version) {
                self.broadcasting_authors.insert(author);
                continue;
            }
            if !candidates.has_timely_readies(version) {
                has_failed |= self.is_trusted(author, round);
                self.trusted_from_rounds[usize::from(author)] = round + AUTHOR_EXCLUSION_ROUNDS;
            }
            self.broadcasting_authors.remove(author);
        }
        if has_failed {
            let max_end_round = round + (TOLERATED_FAILURE_COUNT + 1) * ROUNDS_PER_FAILURE;
            self.debt_end_round =
                (self.debt_end_round.max(round) + ROUNDS_PER_FAILURE).min(max_end_round);
        }
    }
}
