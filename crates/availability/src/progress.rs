//! Counts ACKs and READYs, and collects their consequences.

use std::collections::BTreeSet;

use pelham_types::{BatchId, BatchName, MemberSet, ValidatorIndex};

use crate::{
    Thresholds,
    slots::{ShortAck, Slot},
};

/// An available batch that this validator has not received, and must fetch for execution.
#[derive(Debug)]
pub struct MissingBatch {
    /// The batch.
    pub id: BatchId,
    /// The validators that have sent its ACK or READY. The first honest ones store it.
    pub holders: MemberSet,
}

/// It is kept apart from the slots so that both can be borrowed.
pub(crate) struct Progress {
    pub thresholds: Thresholds,
    pub unsent_acks: BTreeSet<BatchId>,
    pub unsent_readies: BTreeSet<BatchId>,
    /// The open names that are stored or available, and not settled.
    pub unsettled: BTreeSet<BatchName>,
    pub missing: Vec<MissingBatch>,
    /// The batches with 2f + 1 READYs that clients have not been told of.
    pub unreported: Vec<BatchId>,
    /// The batches that got 2f + 1 READYs in the current round.
    pub newly_guaranteed: Vec<BatchId>,
}

impl Progress {
    pub fn new(thresholds: Thresholds) -> Self {
        let (unsent_acks, unsent_readies, unsettled, missing, unreported, newly_guaranteed) =
            Default::default();
        Self {
            thresholds,
            unsent_acks,
            unsent_readies,
            unsettled,
            missing,
            unreported,
            newly_guaranteed,
        }
    }

    pub fn add_ack(&mut self, slot: &mut Slot, sender: ValidatorIndex, id: BatchId) {
        if !slot.ackers.insert(sender) {
            return;
        }
        let index = slot.insert_version(id.digest);
        let version = &mut slot.versions[index];
        version.ackers.insert(sender);
        if !version.is_available && self.thresholds.has_enough_acks(version.ackers) {
            self.mark_available(slot, id.name, index);
        }
        if slot.unresolved_readies.contains(sender) {
            self.count_ready(slot, sender, id.name, index);
        }
    }

    /// Adds `ack` if it is for the stored digest, or keeps it until a batch is stored.
    pub fn add_short_ack(&mut self, slot: &mut Slot, name: BatchName, ack: ShortAck) {
        match slot.stored {
            Some(digest) if ack.key.hash_digest(&digest) == ack.hash => {
                self.add_ack(slot, ack.sender, BatchId { name, digest });
            }
            None if slot.early_ackers.insert(ack.sender) => slot.early_acks.push(ack),
            _ => {}
        }
    }

    /// Adds a READY for the digest of `sender`'s ACK, which it may have overtaken.
    pub fn add_compact_ready(&mut self, slot: &mut Slot, sender: ValidatorIndex, name: BatchName) {
        match slot.find_acked_version(sender) {
            Some(index) => self.count_ready(slot, sender, name, index),
            None => _ = slot.unresolved_readies.insert(sender),
        }
    }

    /// Adds a READY, unless `sender` has named more digests than an honest validator can.
    pub fn add_ready(&mut self, slot: &mut Slot, sender: ValidatorIndex, id: BatchId) {
        let named = slot.versions.iter().filter(|version| version.ready_senders.contains(sender));
        if named.count() < self.thresholds.get_max_digest_count() {
            let index = slot.insert_version(id.digest);
            self.count_ready(slot, sender, id.name, index);
        }
    }

    fn count_ready(
        &mut self,
        slot: &mut Slot,
        sender: ValidatorIndex,
        name: BatchName,
        index: usize,
    ) {
        let (version, bounds) = (&mut slot.versions[index], self.thresholds.bounds);
        if !version.ready_senders.insert(sender) {
            return;
        }
        let count = version.ready_senders.len();
        if count == 2 * bounds.byzantine_count + 1 {
            version.is_guaranteed = true;
            let id = BatchId { name, digest: version.digest };
            self.unreported.push(id);
            self.newly_guaranteed.push(id);
        }
        if count == bounds.get_weak_quorum() && !version.is_available {
            self.mark_available(slot, name, index);
        }
    }

    fn mark_available(&mut self, slot: &mut Slot, name: BatchName, index: usize) {
        let version = &mut slot.versions[index];
        version.is_available = true;
        let id = BatchId { name, digest: version.digest };
        self.unsent_readies.insert(id);
        if slot.is_settled {
            return;
        }
        self.unsettled.insert(name);
        if slot.stored != Some(id.digest) {
            self.missing
                .push(MissingBatch { id, holders: version.ackers.unite(&version.ready_senders) });
        }
    }
}
