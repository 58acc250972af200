//! Batches and blocks that are not yet known to be in the history.

use std::{collections::BTreeMap, sync::Arc};

use pelham_types::{BATCH_WINDOW_ROUNDS, BatchId, BlockId, Bundle, FullBlock, Height};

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
    cached_bytes: usize,
    capacity_bytes: usize,
}

impl Pending {
    pub fn new(capacity_bytes: usize) -> Self {
        Self { batches: BTreeMap::new(), blocks: BTreeMap::new(), cached_bytes: 0, capacity_bytes }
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

    /// Drops what no block above `executed_height` can refer to. Returns the batches, so that the
    /// caller frees them after it has released its lock.
    pub fn prune(&mut self, executed_height: Height) -> Vec<StoredBatch> {
        while let Some(entry) = self.blocks.first_entry()
            && entry.key().round <= executed_height
        {
            entry.remove();
        }
        let first_round = executed_height.saturating_sub(BATCH_WINDOW_ROUNDS + RETENTION_HEIGHTS);
        let mut pruned = Vec::new();
        while let Some(entry) = self.batches.first_entry()
            && entry.key().name.round < first_round
        {
            self.cached_bytes -= count_cached_bytes(entry.get());
            pruned.push(entry.remove());
        }
        pruned
    }
}

fn count_cached_bytes(batch: &StoredBatch) -> usize {
    let bundles = batch.cached.iter().flat_map(|cached| &cached.batch.bundles);
    bundles.map(|bundle| size_of::<Bundle>() + size_of_val(&bundle.instructions[..])).sum()
}
