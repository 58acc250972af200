//! Finds the validators whose READYs no proposal should wait for.
//!
//! A timely validator sends READY for a timely author's batch within two steps. Link states do not
//! show who fails to: a Byzantine validator, or one that is mostly paused, still acknowledges packets.

use std::collections::VecDeque;

use pelham_types::{BatchId, FaultBounds, MemberSet, ValidatorIndex};

use crate::slots::Slots;

/// A READY is overdue once a whole round has passed since the batch got 2f + 1 of them.
const GRACE_ROUND_COUNT: usize = 1;
/// The overdue READYs of this many rounds count.
const EXAMINED_ROUND_COUNT: usize = 2;

#[derive(Default)]
pub(crate) struct Stragglers {
    /// The batches that got 2f + 1 READYs in each of the last rounds, newest first.
    guaranteed_by_round: VecDeque<Vec<BatchId>>,
    /// The validators with overdue READYs for more than f + k authors, of which one is timely.
    /// Other authors can keep a timely validator from sending its READY.
    pub members: MemberSet,
}

impl Stragglers {
    /// Ends a round in which the batches `guaranteed` got 2f + 1 READYs.
    pub fn end_round(&mut self, bounds: FaultBounds, slots: &Slots, guaranteed: Vec<BatchId>) {
        self.guaranteed_by_round.push_front(guaranteed);
        self.guaranteed_by_round.truncate(GRACE_ROUND_COUNT + EXAMINED_ROUND_COUNT);
        let everyone: MemberSet = bounds.iter_members().collect();
        let mut overdue_by_author = vec![MemberSet::default(); bounds.validator_count];
        for id in self.guaranteed_by_round.iter().skip(GRACE_ROUND_COUNT).flatten() {
            if let Some(version) = slots.get(id.name).and_then(|slot| slot.get_version(id.digest)) {
                let overdue = &mut overdue_by_author[usize::from(id.name.author)];
                *overdue = overdue.unite(&everyone.subtract(&version.ready_senders));
            }
        }
        let mut author_counts = vec![0; bounds.validator_count];
        let overdue_senders = overdue_by_author.iter().flat_map(MemberSet::iter);
        overdue_senders.for_each(|sender| author_counts[usize::from(sender)] += 1);
        let is_straggler = |sender: &ValidatorIndex| {
            author_counts[usize::from(*sender)] >= bounds.get_unimpaired_quorum()
        };
        self.members = everyone.iter().filter(is_straggler).collect();
    }
}
