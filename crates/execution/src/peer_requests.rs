//! Answers to other validators' requests, from pending data and from the history.
//!
//! Peers verify every answer, so heights that are executed but not certified are served too.

use std::sync::Arc;

use pelham_crypto::erasure::Chunk;
use pelham_types::{
    Batch, BatchId, BlockId, CertifiedHeader, FullBlock, Height,
    peer_protocol::{
        BundleAddress, MAX_REQUEST_ITEMS, MAX_RESPONSE_BLOCKS, PeerRequest, PeerResponse,
    },
};

use crate::{
    Store, StoredBatch,
    error::Result,
    history::{BatchReference, Source},
};

/// A response takes no further item once it has reached this size.
pub const MAX_RESPONSE_BYTES: usize = 2 << 20;
/// A request reads no further record once it has read this much.
pub(crate) const MAX_READ_BYTES: usize = 8 << 20;

/// Counts the bytes that one request may still use. The first item is always allowed.
#[derive(Debug)]
pub struct ResponseBudget {
    remaining_bytes: usize,
}

impl ResponseBudget {
    /// Returns a budget of `limit_bytes`.
    pub fn new(limit_bytes: usize) -> Self {
        Self { remaining_bytes: limit_bytes }
    }

    /// Deducts an item of `size_bytes`, and returns whether any budget remained before it.
    pub fn try_spend(&mut self, size_bytes: usize) -> bool {
        let has_remainder = self.remaining_bytes > 0;
        self.remaining_bytes = self.remaining_bytes.saturating_sub(size_bytes);
        has_remainder
    }

    pub(crate) fn get_remaining_bytes(&self) -> usize {
        self.remaining_bytes
    }

    pub(crate) fn try_spend_value(&mut self, value: &impl borsh::BorshSerialize) -> bool {
        self.try_spend(borsh::object_length(value).unwrap_or(usize::MAX))
    }
}

/// Finds batches by id, and remembers the last height that it read.
pub(crate) struct BatchFinder<'a> {
    store: &'a Store,
    read_budget: ResponseBudget,
    height: Height,
    /// The batches of `height`, in ascending order.
    batches: Vec<BatchReference>,
    first_sequence: u64,
    /// The files of `height`, whose log has `batches`.
    source: Source,
}

impl<'a> BatchFinder<'a> {
    pub fn new(store: &'a Store) -> Self {
        let read_budget = ResponseBudget::new(MAX_READ_BYTES);
        let (batches, source) = Default::default();
        Self { store, read_budget, height: 0, batches, first_sequence: 0, source }
    }

    /// Returns whether the budget has allowed every read so far.
    pub fn has_budget(&self) -> bool {
        self.read_budget.remaining_bytes > 0
    }

    /// Ignores a batch that is in another log than those of the block at `height`.
    fn find_pending(&self, height: Height, id: &BatchId) -> Option<StoredBatch> {
        let is_copied =
            || !matches!(self.store.history.locate_height(height), Ok((Source::Executed, _)));
        self.store.pending.get_batch(id).filter(|_| !is_copied())
    }

    /// Returns the batch `id` of the block at `height`, and its sequence number.
    fn find_executed(
        &mut self,
        height: Height,
        id: &BatchId,
    ) -> Result<Option<(BatchReference, u64)>> {
        if !(1..=self.store.get_executed_height()).contains(&height) {
            return Ok(None);
        }
        if height != self.height {
            let summary = self.store.history.read_summary(height)?;
            if !self.read_budget.try_spend(summary.record_length as usize) {
                return Ok(None);
            }
            self.batches = self.store.history.read_record(&summary)?.batches;
            self.first_sequence = summary.totals.batch_count - self.batches.len() as u64;
            (self.height, self.source) = (height, summary.source);
        }
        let index = self.batches.binary_search_by_key(id, |batch| batch.id).ok();
        Ok(index.map(|index| (self.batches[index], self.first_sequence + index as u64)))
    }

    /// Returns the batch `id` if the budget allows reading it.
    fn find_batch(&mut self, height: Height, id: &BatchId) -> Result<Option<StoredBatch>> {
        let batch = match self.find_pending(height, id) {
            Some(batch) => Some(batch),
            None => self.find_executed(height, id)?.map(|(batch, _)| (&batch).into()),
        };
        Ok(batch.filter(|batch| self.read_budget.try_spend(batch.location.get_length())))
    }

    /// Returns this validator's chunks of the batch `id`, by bundle, or an empty list.
    pub fn read_chunks(&mut self, height: Height, id: &BatchId) -> Result<Vec<Chunk>> {
        let store = self.store;
        let (batch, source) = match self.find_pending(height, id).filter(|batch| batch.has_chunks) {
            Some(batch) => (BatchReference::new(&batch, false), Source::Executed),
            None => match self.find_executed(height, id)? {
                Some((batch, _)) if batch.has_chunks => (batch, self.source),
                Some((batch, sequence))
                    if !batch.is_skipped || store.repair.has_chunks(sequence) =>
                {
                    return self.read_repaired_chunks(height, id, sequence);
                }
                _ => return Ok(Vec::new()),
            },
        };
        store
            .watch_log_read(height, store.read_logged_chunks(source, &batch, &mut self.read_budget))
    }

    fn read_repaired_chunks(
        &mut self,
        height: Height,
        id: &BatchId,
        sequence: u64,
    ) -> Result<Vec<Chunk>> {
        let (store, budget) = (self.store, &mut self.read_budget);
        let chunks = store.get_chunk_repair().read_chunks(height, sequence, budget)?;
        // The original of a copy may have returned, with the only chunks that remain.
        if chunks.is_empty()
            && self.source != Source::Executed
            && let Ok(originals) = store.history.read_executed_batches(height)
            && budget.try_spend(size_of_val(&originals[..]))
            && let Some(original) = originals.iter().find(|original| original.id == *id)
        {
            return Ok(store
                .read_logged_chunks(Source::Executed, original, budget)
                .unwrap_or_default());
        }
        Ok(chunks
            .into_iter()
            .map(|x| x.unwrap_or_else(Chunk::create_bad_encoding_marker))
            .collect())
    }
}

impl Store {
    /// Answers any request with bounded work. Any error gives `Unavailable`.
    pub fn handle_peer_request(&self, request: &PeerRequest) -> PeerResponse {
        let response = self.detect_damage(|| match request {
            PeerRequest::Certificate(height) => self.serve_certificate((*height).max(1)),
            PeerRequest::Blocks { newest, count } => self.serve_blocks(*newest, (*count).into()),
            PeerRequest::Batches { height, ids } if ids.len() <= MAX_REQUEST_ITEMS => {
                self.serve_batches(height.unwrap_or(Height::MAX), ids)
            }
            PeerRequest::Chunks(addresses) if addresses.len() <= MAX_REQUEST_ITEMS => {
                self.read_chunks(addresses).map(PeerResponse::Chunks)
            }
            PeerRequest::Slices(queries) => self.read_slices(queries),
            PeerRequest::SnapshotHead => Ok(self.serve_snapshot_head()),
            PeerRequest::SnapshotParts(ids) if ids.len() <= MAX_REQUEST_ITEMS => {
                Ok(self.serve_snapshot_parts(ids))
            }
            PeerRequest::IdLinks(indexes) => self.serve_id_links(indexes),
            PeerRequest::Headers(heights) => self.serve_headers(heights),
            PeerRequest::Bodies { heights, skipped_count } => {
                self.serve_bodies(heights, (*skipped_count).into())
            }
            _ => Ok(PeerResponse::Unavailable),
        });
        response.unwrap_or_else(|error| {
            if !error.is_expected() {
                tracing::warn!("cannot answer a peer's request: {error}");
            }
            PeerResponse::Unavailable
        })
    }

    fn serve_certificate(&self, height: Height) -> Result<PeerResponse> {
        if !self.is_certified(height) {
            return Ok(PeerResponse::Unavailable);
        }
        let (height, certificate) = self.find_certificate(height)?;
        let header = self.history.read_summary(height)?.header;
        Ok(PeerResponse::Certificate(Box::new(CertifiedHeader { header, certificate })))
    }

    fn serve_blocks(&self, mut id: BlockId, count: usize) -> Result<PeerResponse> {
        let mut budget = ResponseBudget::new(MAX_RESPONSE_BYTES);
        let mut blocks = Vec::new();
        while blocks.len() < count.min(MAX_RESPONSE_BLOCKS)
            && let Some(block) = self.find_full_block(id)?
            && budget.try_spend_value(&block)
        {
            id = block.block.get_parent_id();
            blocks.push(block);
        }
        Ok(if blocks.is_empty() { PeerResponse::Unavailable } else { PeerResponse::Blocks(blocks) })
    }

    fn find_full_block(&self, id: BlockId) -> Result<Option<Arc<FullBlock>>> {
        // A block is pruned after its height is published, so this order cannot miss it.
        let pending_block = self.pending.get_block(&id);
        if pending_block.is_some() || !(1..=self.get_executed_height()).contains(&id.round) {
            return Ok(pending_block);
        }
        let summary = self.history.read_summary(id.round)?;
        if summary.header.get_block_id() != id {
            return Ok(None);
        }
        Ok(Some(Arc::new(self.history.read_record(&summary)?.to_full_block())))
    }

    fn serve_batches(&self, height: Height, ids: &[BatchId]) -> Result<PeerResponse> {
        let mut finder = BatchFinder::new(self);
        let mut stored = Vec::with_capacity(ids.len());
        for id in ids {
            stored.extend(finder.find_batch(height, id)?);
        }
        let mut budget = ResponseBudget::new(MAX_RESPONSE_BYTES);
        let result = self.load_leading_batches(finder.source, &stored, MAX_READ_BYTES);
        let batches: Vec<Arc<Batch>> = (self.watch_log_read(height, result)?.iter())
            .map(|hashed| hashed.batch.clone())
            .take_while(|batch| budget.try_spend_value(batch))
            .collect();
        Ok(match batches.is_empty() {
            true => PeerResponse::Unavailable,
            false => PeerResponse::Batches(batches),
        })
    }

    fn read_chunks(&self, addresses: &[BundleAddress]) -> Result<Vec<Option<Chunk>>> {
        let mut finder = BatchFinder::new(self);
        let mut budget = ResponseBudget::new(MAX_RESPONSE_BYTES);
        let mut response = Vec::with_capacity(addresses.len());
        for group in addresses.chunk_by(|left, right| left.batch == right.batch) {
            let chunks = finder.read_chunks(group[0].height, &group[0].batch)?;
            response.extend(group.iter().map(|address| {
                let chunk = chunks.get(usize::from(address.bundle_index))?;
                budget.try_spend_value(chunk).then(|| chunk.clone())
            }));
        }
        Ok(response)
    }
}
