//! Batches and blocks that are not yet known to be in the history.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use pelham_types::{BATCH_WINDOW_ROUNDS, BatchId, BlockId, Bundle, FullBlock, HashedBatch, Height};

use crate::StoredBatch;

/// A batch stays this many heights beyond its inclusion window, for peers that lag and do not yet
/// know its height.
const RETENTION_HEIGHTS: u64 = 32;
/// Beyond this count the highest blocks are dropped. They are held only to serve peers.
const MAX_BLOCK_COUNT: usize = 16_384;

#[derive(Debug)]
pub struct Pending {
    batches: BTreeMap<BatchId, StoredBatch>,
    blocks: BTreeMap<BlockId, Arc<FullBlock>>,
    /// The executed batches whose contents may still be cached, in execution order.
    executed_ids: VecDeque<BatchId>,
    cached_bytes: usize,
    capacity_bytes: usize,
}

impl Pending {
    pub fn new(capacity_bytes: usize) -> Self {
        let (batches, blocks, executed_ids) = Default::default();
        Self { batches, blocks, executed_ids, cached_bytes: 0, capacity_bytes }
    }

    /// Adds `batch`, unless it is present and `batch` does not add chunks.
    pub fn insert_batch(&mut self, mut batch: StoredBatch) {
        if let Some(existing) = self.batches.get(&batch.id) {
            if existing.has_chunks || !batch.has_chunks {
                return;
            }
            self.cached_bytes -= count_cached_bytes(existing);
        }
        match self.cached_bytes + count_cached_bytes(&batch) {
            total_bytes if total_bytes <= self.capacity_bytes => self.cached_bytes = total_bytes,
            _ => batch.cached = None,
        }
        self.batches.insert(batch.id, batch);
    }

    pub fn get_batch(&self, id: &BatchId) -> Option<&StoredBatch> {
        self.batches.get(id)
    }

    pub fn insert_block(&mut self, id: BlockId, block: Arc<FullBlock>) {
        self.blocks.insert(id, block);
        if self.blocks.len() > MAX_BLOCK_COUNT {
            self.blocks.pop_last();
        }
    }

    pub fn get_block(&self, id: &BlockId) -> Option<Arc<FullBlock>> {
        self.blocks.get(id).cloned()
    }

    /// Records that the block at `height` has executed `batch_ids`, and drops what no later block
    /// can refer to. Returns the contents, so that the caller frees them outside its lock.
    ///
    /// Executed batches stay cached for lagging peers, but only while the cache is under half full.
    /// Otherwise they would displace new batches, which the executor would have to read from disk.
    pub fn prune(&mut self, height: Height, batch_ids: &[BatchId]) -> Vec<Arc<HashedBatch>> {
        while let Some(entry) = self.blocks.first_entry()
            && entry.key().round <= height
        {
            entry.remove();
        }
        let first_round = height.saturating_sub(BATCH_WINDOW_ROUNDS + RETENTION_HEIGHTS);
        let mut contents = Vec::new();
        while let Some(entry) = self.batches.first_entry()
            && entry.key().name.round < first_round
        {
            self.cached_bytes -= count_cached_bytes(entry.get());
            contents.extend(entry.remove().cached);
        }
        self.executed_ids.extend(batch_ids);
        let is_half_full = |cached_bytes| cached_bytes > self.capacity_bytes / 2;
        while let Some(id) = (self.executed_ids)
            .pop_front_if(|id| id.name.round < first_round || is_half_full(self.cached_bytes))
        {
            if let Some(batch) = self.batches.get_mut(&id) {
                self.cached_bytes -= count_cached_bytes(batch);
                contents.extend(batch.cached.take());
            }
        }
        contents
    }
}

fn count_cached_bytes(batch: &StoredBatch) -> usize {
    let bundles = batch.cached.iter().flat_map(|cached| &cached.batch.bundles);
    bundles.map(|bundle| size_of::<Bundle>() + size_of_val(&bundle.instructions[..])).sum()
}
