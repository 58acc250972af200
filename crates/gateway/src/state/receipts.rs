//! The receipts of a newly certified block, and of ids that earlier blocks hold.
//!
//! A bundle whose groups all executed has consecutive entries, so one range proof from the block in
//! memory answers it. A skipped group is answered through the ID index, because the entries that have
//! its ids may be in any earlier blocks.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use pelham_execution::{ExecutedBlock, ExecutedBundle, StoreError};
use pelham_flow::BundleEffect;
use pelham_storage::StorageError;
use pelham_types::{
    AccountId, Digest, Entry, EntryRange, HeaderProof, Height, Outcome, Role, TransferId,
    client_protocol::{BlockEntries, BundleOutcomes, Refusal, ServerMessage},
};

use super::{
    GatewayState, Recipient, Waiter,
    waiters::{CopyStage, QueuedCopy},
};
use crate::report_store_error;

/// Shares follow from one block in this many, because that reads each of its entries.
const SHARE_SAMPLE_BLOCKS: u64 = 8;

/// What is left to do after a block's receipts have been sent.
pub struct BlockReport<R> {
    /// The waiters to answer from the ID index.
    pub repeats: Vec<Waiter<R>>,
    /// The time from queuing to certification of each bundle that this gateway queued.
    pub latencies_ms: Vec<u64>,
}

/// The certified entries of a request's ids that have yet to be sent.
pub struct FoundEntries {
    /// Distinct and ascending.
    sequences: Vec<u64>,
    /// The id of each sequence number.
    ids: BTreeMap<u64, TransferId>,
    /// The ids whose entries the archive has failed to provide.
    pub archived_ids: Vec<TransferId>,
    /// Whether some id has no entry, so that `PartlyExecuted` must follow the outcomes.
    pub is_partial: bool,
}

impl FoundEntries {
    /// Returns whether no entry remains.
    pub fn is_empty(&self) -> bool {
        self.sequences.is_empty()
    }

    /// Returns the ids that have entries, sent or not.
    pub(crate) fn list_ids(&self) -> Vec<TransferId> {
        self.ids.values().copied().collect()
    }
}

/// Iterates over the first entry of each group of `bundle` that was not skipped.
fn iter_group_entries<'a>(
    block: &'a ExecutedBlock,
    ExecutedBundle { positions, .. }: &ExecutedBundle,
) -> impl Iterator<Item = &'a Entry> + use<'a> {
    let entries = &block.entries[positions.start as usize..positions.end as usize];
    entries.iter().filter(|entry| !entry.instruction.kind.is_key())
}

/// Five standbys send each receipt, so a standby omits the instructions if it can.
fn build_outcomes_message<R: Recipient>(
    waiter: &Waiter<R>,
    bundle_digest: Digest,
    proof: &HeaderProof,
    range: &EntryRange,
) -> ServerMessage {
    let (proof, EntryRange { first_position, entries, merkle_proof }) = (proof.clone(), range);
    let has_own_entries = entries.iter().map(|entry| &entry.instruction.id).eq(waiter.ids.iter());
    if !(waiter.is_standby && waiter.recipient.is_subscribed() && has_own_entries) {
        return ServerMessage::Outcomes(BlockEntries { proof, ranges: vec![range.clone()] }.into());
    }
    ServerMessage::BundleOutcomes(Box::new(BundleOutcomes {
        bundle_digest,
        proof,
        first_position: *first_position,
        outcomes: entries.iter().map(|entry| entry.outcome).collect(),
        merkle_proof: merkle_proof.clone(),
    }))
}

fn measure_effect(block: &ExecutedBlock, bundle: &ExecutedBundle) -> BundleEffect {
    use Outcome::{Closed, Delivered, Duplicate, ExcessReturn, Recorded};
    let (mut settled_count, mut rejected_count) = (0, bundle.group_count);
    for entry in iter_group_entries(block, bundle) {
        // Each reserved or queued payment has at most one answer that takes effect.
        let is_settled = entry.get_postings().next().is_some()
            || !entry.outcome.is_final()
            || (entry.outcome == Recorded && entry.get_role() == Role::Answer);
        let is_accepted =
            matches!(entry.outcome, Closed | Delivered | Duplicate | ExcessReturn | Recorded);
        settled_count += u32::from(is_settled);
        rejected_count -= u32::from(is_settled || is_accepted);
    }
    let [settled_fraction, rejected_fraction] = [settled_count, rejected_count]
        .map(|x| f64::from(x) / f64::from(bundle.group_count.max(1)));
    BundleEffect { settled_fraction, rejected_fraction }
}

impl<R: Recipient> GatewayState<R> {
    /// Records each debtor's settled transfers in a certified `block`. Returns whether a request waits for
    /// one of its bundles.
    pub fn record_block(&self, block: &ExecutedBlock) -> bool {
        let (mut waiters, mut debtors) = (self.waiters.lock(), self.debtors.lock());
        for bundles in block.bundles.chunk_by(|x, y| x.address.batch == y.address.batch) {
            waiters.progress.record_certified(bundles[0].address.batch.name);
            debtors.record_certified(bundles[0].address.batch.name);
        }
        if (block.header.height + u64::from(self.own_index)).is_multiple_of(SHARE_SAMPLE_BLOCKS) {
            for bundle in &block.bundles {
                let fraction = measure_effect(block, bundle).settled_fraction;
                debtors.record_settled(bundle.debtor, f64::from(bundle.get_weight()) * fraction);
            }
        }
        block.bundles.iter().any(|bundle| waiters.is_awaited(&bundle.digest))
    }

    /// Sends the waiters of the bundles in the certified block at `height` their outcomes.
    pub fn answer_block(&self, now_ms: u64, height: Height) -> Result<BlockReport<R>, Refusal> {
        let (block, proof) = self.read_block(height)?;
        let mut report = BlockReport { repeats: Vec::new(), latencies_ms: Vec::new() };
        // The first copy of a bundle removes its waiters.
        for bundle @ ExecutedBundle { positions, group_count, .. } in &block.bundles {
            let Some(awaited) = self.waiters.lock().remove_bundle(&bundle.digest) else { continue };
            if let Some(copy) = awaited.queued {
                report.latencies_ms.push(now_ms.saturating_sub(copy.queued_at_ms));
                self.return_credit(&block, bundle, copy);
            }
            if positions.is_empty() {
                report.repeats.extend(awaited.waiters);
                continue;
            }
            let range = block.prove_range(positions.clone());
            for waiter in &awaited.waiters {
                let message = build_outcomes_message(waiter, bundle.digest, &proof, &range);
                waiter.recipient.send_message(&message);
            }
            if iter_group_entries(&block, bundle).count() < *group_count as usize {
                let sent_ids = BTreeSet::from_iter(range.entries.iter().map(|x| x.instruction.id));
                report.repeats.extend(awaited.waiters.into_iter().map(|mut waiter| {
                    waiter.ids =
                        waiter.ids.iter().filter(|id| !sent_ids.contains(id)).copied().collect();
                    waiter
                }));
            }
        }
        Ok(report)
    }

    /// Returns the credit for this gateway's `copy`, unless another made it needless. Byzantine authors
    /// can rebuild a sealed bundle and have theirs executed `first`, which must cost no credit.
    fn return_credit(&self, block: &ExecutedBlock, first: &ExecutedBundle, copy: QueuedCopy) {
        let is_own = first.address.batch.name.author == self.own_index;
        if (is_own || copy.stage == CopyStage::SealedFirst) && !first.positions.is_empty() {
            let effect = measure_effect(block, first);
            let copy_count = block.bundles.iter().filter(|x| x.digest == first.digest).count();
            self.debtors.lock().return_credit(
                copy.quota_id,
                first.get_weight(),
                effect,
                copy_count,
            );
        }
    }

    /// Looks up the certified entries of `member`'s `ids`.
    pub fn find_entries(
        &self,
        member: AccountId,
        ids: &[TransferId],
    ) -> Result<FoundEntries, Refusal> {
        let sequences = self.store.find_sequences(member, ids).map_err(report_store_error)?;
        let is_partial = sequences.contains(&None);
        let entries = sequences.into_iter().zip(ids).filter_map(|(x, id)| Some((x?, *id)));
        let ids = BTreeMap::from_iter(entries);
        let sequences = ids.keys().copied().collect();
        Ok(FoundEntries { sequences, ids, archived_ids: Vec::new(), is_partial })
    }

    /// Removes the entries of the oldest readable block from `found` and proves them, if any.
    pub fn prove_next_block(
        &self,
        found: &mut FoundEntries,
    ) -> Result<Option<BlockEntries>, Refusal> {
        while let Some(first_sequence) = found.sequences.first() {
            match self.store.prove_leading_entries(&found.sequences) {
                Ok((entries, entry_count)) => {
                    found.sequences.drain(..entry_count);
                    return Ok(Some(entries));
                }
                Err(StoreError::Storage(StorageError::Archive(_))) => {
                    found.archived_ids.push(found.ids[first_sequence]);
                    found.sequences.remove(0);
                }
                Err(error) => return Err(report_store_error(error)),
            }
        }
        Ok(None)
    }

    /// Returns a certified block and the proof of its header.
    pub(crate) fn read_block(
        &self,
        height: Height,
    ) -> Result<(Arc<ExecutedBlock>, HeaderProof), Refusal> {
        let block = self.require_certified(self.store.get_block(height))?;
        Ok((block, self.require_certified(self.store.get_header_proof(height))?))
    }

    /// Converts the result of reading the store at a height that may not be certified.
    pub(crate) fn require_certified<T>(
        &self,
        result: Result<Option<T>, StoreError>,
    ) -> Result<T, Refusal> {
        let certified_height = self.store.get_certified_height();
        result.map_err(report_store_error)?.ok_or(Refusal::HeightNotReached { certified_height })
    }
}
