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
    Store,
    batch_finder::BatchFinder,
    budget::{MAX_READ_BYTES, ReadBudget, ResponseBudget},
    error::Result,
};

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
        let (mut read_budget, mut budget) =
            (ReadBudget::new(MAX_READ_BYTES), ResponseBudget::default());
        let mut blocks = Vec::new();
        while blocks.len() < count.min(MAX_RESPONSE_BLOCKS)
            && read_budget.try_start_item()
            && let Some(block) = self.find_full_block(id, &mut read_budget)?
            && budget.try_add_item(&block)
        {
            id = block.block.get_parent_id();
            blocks.push(block);
        }
        Ok(if blocks.is_empty() { PeerResponse::Unavailable } else { PeerResponse::Blocks(blocks) })
    }

    fn find_full_block(
        &self,
        id: BlockId,
        budget: &mut ReadBudget,
    ) -> Result<Option<Arc<FullBlock>>> {
        // A block is pruned after its height is published, so this order cannot miss it.
        let pending_block = self.pending.get_block(&id);
        if pending_block.is_some() || !(1..=self.get_executed_height()).contains(&id.round) {
            return Ok(pending_block);
        }
        let summary = self.history.read_summary(id.round)?;
        if summary.header.get_block_id() != id {
            return Ok(None);
        }
        Ok(Some(self.load_batch_list(&summary, budget)?.block.clone()))
    }

    fn serve_batches(&self, height: Height, ids: &[BatchId]) -> Result<PeerResponse> {
        let mut finder = BatchFinder::new(self);
        let mut stored = Vec::with_capacity(ids.len());
        for id in ids {
            // A batch that is not held is no item, so it cannot keep a later one out.
            let Some(batch) = finder.find_batch(height, id)? else { continue };
            if !finder.budget.try_start_item() {
                break;
            }
            stored.push(batch);
        }
        let mut budget = ResponseBudget::default();
        let result = self.load_leading_batches(finder.get_source(), &stored, MAX_READ_BYTES);
        let batches: Vec<Arc<Batch>> = (self.watch_log_read(height, result)?.iter())
            .map(|hashed| hashed.batch.clone())
            .take_while(|batch| budget.try_add_item(batch))
            .collect();
        Ok(match batches.is_empty() {
            true => PeerResponse::Unavailable,
            false => PeerResponse::Batches(batches),
        })
    }

    fn read_chunks(&self, addresses: &[BundleAddress]) -> Result<Vec<Option<Chunk>>> {
        let (mut finder, mut budget) = (BatchFinder::new(self), ResponseBudget::default());
        let mut response = Vec::with_capacity(addresses.len());
        for group in addresses.chunk_by(|left, right| left.batch == right.batch) {
            if !finder.budget.try_start_item() {
                break;
            }
            let chunks = match self.retained.read_chunks(group, &mut finder.budget) {
                Some(chunks) => chunks,
                None => finder.read_chunks(group[0].height, &group[0].batch)?,
            };
            for address in group {
                let chunk = chunks.get(usize::from(address.bundle_index));
                if !budget.try_add_item(&chunk) {
                    return Ok(response);
                }
                response.push(chunk.cloned());
            }
        }
        Ok(response)
    }
}
