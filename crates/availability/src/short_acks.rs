//! Matches the short hashes in ACKs with the stored digests, and keeps those that precede their batch.

use pelham_crypto::ShortHashKey;
use pelham_types::{BatchName, MemberSet, Round, ValidatorIndex};

use crate::{progress::Progress, slots::Slot};

/// One peer's ACKs for batches of one round.
pub(crate) struct ShortAcks {
    pub sender: ValidatorIndex,
    pub round: Round,
    pub key: ShortHashKey,
    /// Each batch's author, and the short hash of its digest under `key`.
    pub hashes: Vec<(ValidatorIndex, u64)>,
}

/// The matching for one round. An early ACK stays in its message, which costs less than a copy in
/// each slot.
#[derive(Default)]
pub(crate) struct AckMatcher {
    stored_authors: MemberSet,
    /// The ACKs for other authors, with those authors.
    early_acks: Vec<(MemberSet, ShortAcks)>,
    /// For each sender, the authors for whom it has had an early ACK. Only the first is kept.
    early_authors: Vec<MemberSet>,
}

impl ShortAcks {
    /// Counts the ACKs for `stored_authors` that match their digests, and removes all for them.
    fn count_stored(
        &mut self,
        stored_authors: MemberSet,
        slots: &mut [Slot],
        progress: &mut Progress,
    ) {
        self.hashes.retain(|&(author, hash)| {
            if !stored_authors.contains(author) {
                return true;
            }
            let slot = &mut slots[usize::from(author)];
            if self.key.hash_digest(&slot.versions[0].digest) == hash {
                progress.count_ack(slot, self.sender, BatchName { round: self.round, author }, 0);
            }
            false
        });
    }
}

impl AckMatcher {
    /// Counts those of `acks` that are for stored batches, and keeps the others.
    pub fn add_acks(&mut self, mut acks: ShortAcks, slots: &mut [Slot], progress: &mut Progress) {
        acks.count_stored(self.stored_authors, slots, progress);
        if acks.hashes.is_empty() {
            return;
        }
        self.early_authors.resize(slots.len(), MemberSet::default());
        let known_authors = &mut self.early_authors[usize::from(acks.sender)];
        let previous_authors = *known_authors;
        (acks.hashes).retain(|&(author, _)| {
            usize::from(author) < slots.len() && known_authors.insert(author)
        });
        if !acks.hashes.is_empty() {
            // The memory follows the kept ACKs, so a sender has a few KiB in each round.
            if acks.hashes.capacity() > 4 * acks.hashes.len() {
                acks.hashes = acks.hashes.to_vec();
            }
            self.early_acks.push((known_authors.subtract(&previous_authors), acks));
        }
    }

    /// Records that the slot of `author` has a stored digest. [`Self::count_early_acks`] must follow.
    pub fn record_stored(&mut self, author: ValidatorIndex) {
        self.stored_authors.insert(author);
    }

    /// Counts the early ACKs whose batches have been stored since.
    pub fn count_early_acks(&mut self, slots: &mut [Slot], progress: &mut Progress) {
        self.early_acks.retain_mut(|(authors, acks)| {
            if !authors.intersect(&self.stored_authors).is_empty() {
                acks.count_stored(self.stored_authors, slots, progress);
                *authors = authors.subtract(&self.stored_authors);
            }
            !authors.is_empty()
        });
    }
}
