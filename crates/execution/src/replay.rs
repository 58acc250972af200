//! Executes old blocks again.
//!
//! That rarely needs the ID index. The ID chain lists the IDs in ledger order, each once, so an
//! instruction is new only if its ID is the next of that list, and only a key that does not follow it
//! there needs a look-up. The chain misleads where its file is damaged. The header then differs, so
//! the index decides instead, and the file is corrected.

use std::{borrow::Cow, vec};

use pelham_ledger::{Execution, IdChain, IdClaim, Ledger, TransferIndex};
use pelham_storage::{IdIndexReader, IoContext, Result, StorageError};
use pelham_types::{Entry, MAX_GROUP_KEYS};

use crate::{
    BackfillBlock, INDEX_NAME, Store, StoreError,
    executed_block::iter_batches,
    history::{ID_CHAIN_NAME, create_damage_error},
    recent_batches::RecentBatches,
};

/// The number of links that one read of the ID chain's file returns.
const READ_LINK_COUNT: u64 = 64;

/// A debtor and its transfer ID, as the ID index takes them.
pub type IndexId = (u16, u128);
type IdBuffer = vec::IntoIter<IndexId>;

pub struct Replayer {
    recent_batches: RecentBatches,
    next_ids: IdBuffer,
}

/// The ID chain, as an index.
struct ListedIds<'a> {
    store: &'a Store,
    next_ids: &'a mut IdBuffer,
}

/// The ID index, which has every entry of an executed block.
struct IndexedIds<'a>(&'a IdIndexReader);

impl Replayer {
    pub fn new() -> Self {
        Self { recent_batches: RecentBatches::default(), next_ids: IdBuffer::default() }
    }

    /// Applies `block` to `ledger`. Also returns whether each of its batches was skipped.
    pub fn replay_block(
        &mut self,
        store: &Store,
        ledger: &mut Ledger,
        BackfillBlock { header, block, batches, .. }: &BackfillBlock,
    ) -> crate::error::Result<(Execution, Vec<bool>)> {
        // The block may change the configuration.
        let may_skip = |id| self.recent_batches.may_skip(&id, header.height);
        let are_skipped = block.batches.iter().map(|id| may_skip(*id)).collect();
        let mut batches = batches.clone();
        batches.retain(|batch| !may_skip(batch.id));
        let parent = ledger.clone();
        let mut index = ListedIds { store, next_ids: &mut self.next_ids };
        let execution = match ledger.execute_block(block, iter_batches(&batches), &mut index) {
            Ok(execution) if execution.header == *header => execution,
            _ => {
                (*ledger, self.next_ids) = (parent, IdBuffer::default());
                let execute_block = || {
                    let index = &mut IndexedIds(&store.index);
                    Some(ledger.execute_block(block, iter_batches(&batches), index)?)
                        .filter(|execution| execution.header == *header)
                        .ok_or_else(|| create_damage_error(INDEX_NAME, header.height).into())
                };
                store
                    .detect_damage(execute_block)
                    .map_err(|x| x.into_read_failure(header.height))?
            }
        };
        self.next_ids.by_ref().take(execution.get_derived_entries().len()).for_each(drop);
        correct_id_chain(store, ledger, &execution)?;
        let executed = RecentBatches::from_execution(&batches, &execution);
        self.recent_batches.record_block(header.height, executed);
        Ok((execution, are_skipped))
    }
}

impl TransferIndex for ListedIds<'_> {
    type Error = StorageError;

    fn insert_if_absent(&mut self, claim: IdClaim) -> Result<bool> {
        let (sequence, id_count) = (claim.sequence, self.store.get_executed_entry_count());
        let buffered_count = self.next_ids.len();
        if buffered_count <= MAX_GROUP_KEYS && sequence + (buffered_count as u64) < id_count {
            let link_index = sequence / IdChain::LINK_ID_COUNT;
            let end_sequence = (link_index + READ_LINK_COUNT) * IdChain::LINK_ID_COUNT;
            let start = link_index * IdChain::LINK_BYTES as u64;
            let end = IdChain::count_bytes(end_sequence.min(id_count));
            let links = self.store.history.read_id_chain(start..end)?;
            let ids = IdChain::iter_ids(&links).skip((sequence % IdChain::LINK_ID_COUNT) as usize);
            let ids = ids.map(|(debtor, id)| (debtor.0, id.as_u128()));
            *self.next_ids = Vec::from_iter(ids).into_iter();
        }
        let (next_ids, index) = (self.next_ids.as_slice(), &self.store.index);
        let is_new = next_ids.first() == Some(&(claim.debtor.0, claim.id.as_u128()))
            && !has_used_key(claim, next_ids, |(debtor, id)| index.get(debtor, id))?;
        Ok(is_new && self.next_ids.next().is_some())
    }

    fn is_absent(&mut self, claim: IdClaim) -> Result<bool> {
        IndexedIds(&self.store.index).is_absent(claim)
    }
}

impl TransferIndex for IndexedIds<'_> {
    type Error = StorageError;

    fn insert_if_absent(&mut self, claim: IdClaim) -> Result<bool> {
        Ok(self.0.get(claim.debtor.0, claim.id.as_u128())? == Some(claim.sequence)
            && !has_used_key(claim, &[], |(debtor, id)| self.0.get(debtor, id))?)
    }

    fn is_absent(&mut self, claim: IdClaim) -> Result<bool> {
        is_claim_absent(claim, |(debtor, id)| self.0.get(debtor, id))
    }
}

/// Returns the pair under which the ID index has `entry`.
pub fn get_index_id(entry: &Entry) -> IndexId {
    let (debtor, id) = entry.get_key();
    (debtor.0, id.as_u128())
}

/// Implements [`TransferIndex::is_absent`] for an index that also has later entries.
pub fn is_claim_absent(
    claim: IdClaim,
    find_sequence: impl Fn(IndexId) -> Result<Option<u64>>,
) -> Result<bool> {
    let sequence = find_sequence((claim.debtor.0, claim.id.as_u128()))?;
    Ok(sequence.is_none_or(|x| x >= claim.sequence) && !has_used_key(claim, &[], find_sequence)?)
}

/// Returns whether a key of `claim` has an earlier entry. `next_ids` are those of the entries from the
/// claim's sequence number on. A key among them has no earlier entry, and needs no `find_sequence`.
pub fn has_used_key(
    claim: IdClaim,
    next_ids: &[IndexId],
    find_sequence: impl Fn(IndexId) -> Result<Option<u64>>,
) -> Result<bool> {
    let next_ids = &next_ids[..next_ids.len().min(1 + MAX_GROUP_KEYS)];
    for key in claim.keys.iter().map(|key| (claim.debtor.0, key.id.as_u128())) {
        if !next_ids.contains(&key) && find_sequence(key)?.is_some_and(|x| x < claim.sequence) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Durably writes the ID chain's bytes of `execution`, after which the state is `ledger`, unless the
/// file has them.
fn correct_id_chain(
    store: &Store,
    ledger: &Ledger,
    execution: &Execution,
) -> crate::error::Result<()> {
    let mut expected = Cow::from(&execution.id_chain_bytes);
    let end = IdChain::count_bytes(ledger.get_entry_count());
    if execution.header.height == 1 {
        // The first link's digest is zero.
        expected.to_mut().splice(0..0, IdChain::default().get_last_link().iter().copied());
    }
    let (file, start) = (&store.history.id_chain, end - expected.len() as u64);
    match store.history.read_id_chain(start..end) {
        Ok(stored) if stored == *expected => return Ok(()),
        Err(error) if !error.is_data_loss() => {
            return Err(StoreError::from(error).into_read_failure(execution.header.height));
        }
        _ => tracing::warn!(height = execution.header.height, "correcting {ID_CHAIN_NAME}"),
    }
    if file.clear_unreadable_pages(start..end)? {
        let (id_count, page_id_count) = (ledger.get_entry_count(), IdChain::LINK_ID_COUNT);
        let first_id = (id_count - execution.entries.len() as u64).saturating_sub(page_id_count);
        store.report_ids(first_id..id_count + page_id_count, &"an unreadable page was cleared");
    }
    Ok(file.write_range_durably(&expected, start).for_file(ID_CHAIN_NAME)?)
}
