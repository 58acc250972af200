//! Matches the short hashes in ACKs with the known digests, and keeps those that precede their batch.
//!
//! A digest is known from its stored batch or from a READY. So a validator that an author has left
//! out counts the same ACKs as the proposer of that batch, whose READY precedes its proposal.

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
    /// Counts the early ACKs for the last version of `slot`, which a READY has just named.
    pub fn count_new_version(&self, name: BatchName, slot: &mut Slot, progress: &mut Progress) {
        let index = slot.versions.len() - 1;
        for (_, acks) in self.early_acks.iter().filter(|(authors, _)| authors.contains(name.author))
        {
            let ack = (name.author, acks.key.hash_digest(&slot.versions[index].digest));
            if acks.hashes.contains(&ack) {
                progress.count_ack(slot, acks.sender, name, index);
            }
        }
    }

    /// Counts those of `acks` that are for known digests, and keeps those without a stored batch.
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
        for &(author, hash) in &acks.hashes {
            let slot = &mut slots[usize::from(author)];
            let mut digests = slot.versions.iter().map(|version| &version.digest);
            if let Some(index) = digests.position(|digest| acks.key.hash_digest(digest) == hash) {
                progress.count_ack(
                    slot,
                    acks.sender,
                    BatchName { round: acks.round, author },
                    index,
                );
            }
        }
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
