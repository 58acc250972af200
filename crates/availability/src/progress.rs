//! Counts ACKs and READYs, and collects their consequences.

use std::collections::BTreeSet;

use pelham_types::{BatchId, BatchName, MemberSet, ValidatorIndex};

use crate::{Thresholds, slots::Slot};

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
    /// Those of them that may have bundles.
    pub unsettled_with_bundles: BTreeSet<BatchName>,
    pub missing: Vec<MissingBatch>,
    /// The batches with 2f + 1 READYs that clients have not been told of.
    pub unreported: Vec<BatchId>,
    /// The batches that have become available and that the gateway has not been told of, with their ACKers.
    pub newly_available: Vec<(BatchId, MemberSet)>,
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
            unsettled_with_bundles: BTreeSet::new(),
            missing,
            unreported,
            newly_available: Vec::new(),
            newly_guaranteed,
        }
    }

    /// Updates the sets of unsettled names after a change of `slot`.
    pub fn update_unsettled(&mut self, slot: &Slot, name: BatchName) {
        let is_unsettled = !slot.is_settled
            && (slot.is_stored || slot.versions.iter().any(|version| version.is_available));
        for (names, is_member) in [
            (&mut self.unsettled, is_unsettled),
            (&mut self.unsettled_with_bundles, is_unsettled && slot.may_have_bundles()),
        ] {
            _ = if is_member { names.insert(name) } else { names.remove(&name) };
        }
    }

    pub fn add_ack(&mut self, slot: &mut Slot, sender: ValidatorIndex, id: BatchId) {
        if !slot.ackers.contains(sender) {
            let index = slot.insert_version(id.digest);
            self.count_ack(slot, sender, id.name, index);
        }
    }

    /// Adds `sender`'s ACK for version `index`, unless it has ACKed any.
    #[inline]
    pub fn count_ack(
        &mut self,
        slot: &mut Slot,
        sender: ValidatorIndex,
        name: BatchName,
        index: usize,
    ) {
        if !slot.ackers.insert(sender) {
            return;
        }
        let version = &mut slot.versions[index];
        version.ackers.insert(sender);
        version.ack_count += 1;
        if !version.is_available
            && usize::from(version.ack_count) >= self.thresholds.ack_count
            && self.thresholds.has_enough_acks(version.ackers)
        {
            self.mark_available(slot, name, index);
        }
        if slot.early_ready_senders.contains(sender) {
            self.count_ready(slot, sender, name, index);
        }
    }

    /// Adds a READY for the digest of `sender`'s ACK, which it may have overtaken.
    #[inline]
    pub fn add_compact_ready(&mut self, slot: &mut Slot, sender: ValidatorIndex, name: BatchName) {
        match slot.find_acked_version(sender) {
            Some(index) => self.count_ready(slot, sender, name, index),
            None => _ = slot.early_ready_senders.insert(sender),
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

    #[inline]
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
        version.ready_count += 1;
        let count = usize::from(version.ready_count);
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

    #[cold]
    fn mark_available(&mut self, slot: &mut Slot, name: BatchName, index: usize) {
        let version = &mut slot.versions[index];
        version.is_available = true;
        let id = BatchId { name, digest: version.digest };
        self.unsent_readies.insert(id);
        let holders = version.ackers.unite(&version.ready_senders);
        if !version.is_empty {
            self.newly_available.push((id, version.ackers));
        }
        self.update_unsettled(slot, name);
        let is_stored = slot.is_stored && index == 0;
        if !is_stored && !slot.is_settled {
            self.missing.push(MissingBatch { id, holders });
        }
    }
}
