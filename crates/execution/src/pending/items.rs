//! Holds any number of pending batches and blocks in bounded memory.

use std::{
    collections::{BTreeMap, VecDeque},
    io,
    sync::Arc,
};

use pelham_storage::FileSystem;
use pelham_types::{BATCH_WINDOW_ROUNDS, BatchId, BlockId, Bundle, FullBlock, HashedBatch, Height};

use crate::{StoreConfig, StoredBatch, overflow::Overflow};

/// A batch stays this many heights beyond its inclusion window, for peers that lag and do not yet
/// know its height.
const RETENTION_HEIGHTS: u64 = 32;
/// The number of batch locations that memory holds for each block.
const BATCHES_PER_BLOCK: usize = 32;

/// The lowest rounds are in memory, and the rest in the overflow table.
#[derive(Debug)]
pub struct PendingItems {
    file_system: Arc<dyn FileSystem>,
    overflow: Option<Overflow>,
    max_block_count: usize,
    batches: BTreeMap<BatchId, StoredBatch>,
    blocks: BTreeMap<BlockId, Arc<FullBlock>>,
    /// The executed batches whose contents may still be cached, in execution order.
    executed_ids: VecDeque<BatchId>,
    cached_bytes: usize,
    capacity_bytes: usize,
    /// The content of an executed batch of at most this age stays cached at any load.
    cached_height_count: u64,
}

impl PendingItems {
    pub fn new(file_system: Arc<dyn FileSystem>, config: &StoreConfig) -> Self {
        let (batches, blocks, executed_ids) = Default::default();
        Self {
            file_system,
            overflow: None,
            max_block_count: config.pending_block_count,
            batches,
            blocks,
            executed_ids,
            cached_bytes: 0,
            capacity_bytes: config.pending_cache_bytes,
            cached_height_count: config.min_cached_block_count as u64 * 2 / 3,
        }
    }

    /// Adds `batch`, unless it is present and `batch` does not add chunks.
    pub fn insert_batch(&mut self, mut batch: StoredBatch) {
        if let Some(existing) = self.get_batch(&batch.id) {
            if existing.has_chunks || !batch.has_chunks {
                return;
            }
            self.cached_bytes -= count_cached_bytes(&existing);
        }
        match self.cached_bytes + count_cached_bytes(&batch) {
            total_bytes if total_bytes <= self.capacity_bytes => self.cached_bytes = total_bytes,
            _ => batch.cached = None,
        }
        self.batches.insert(batch.id, batch);
        if self.batches.len() > BATCHES_PER_BLOCK * self.max_block_count
            && let Some(highest) = self.batches.values().next_back().cloned()
            && self.write_overflow(|overflow| overflow.insert_batch(&highest))
        {
            self.cached_bytes -= count_cached_bytes(&highest);
            self.batches.pop_last();
        }
    }

    pub fn get_batch(&self, id: &BatchId) -> Option<StoredBatch> {
        self.batches.get(id).cloned().or_else(|| self.overflow.as_ref()?.find_batch(id))
    }

    pub fn insert_block(&mut self, id: BlockId, block: Arc<FullBlock>) {
        self.blocks.insert(id, block);
        if self.blocks.len() > self.max_block_count
            && let Some((&id, block)) = self.blocks.last_key_value()
            && let block = block.clone()
            && self.write_overflow(|overflow| overflow.insert_block(id, &block))
        {
            self.blocks.pop_last();
        }
    }

    pub fn get_block(&self, id: &BlockId) -> Option<Arc<FullBlock>> {
        self.blocks.get(id).cloned().or_else(|| self.overflow.as_ref()?.find_block(id))
    }

    /// Returns whether `write` succeeded. If not, the item stays in memory; the log is on the same
    /// disk, so a lasting error stops the validator.
    fn write_overflow(&mut self, write: impl FnOnce(&mut Overflow) -> io::Result<()>) -> bool {
        let overflow =
            self.overflow.take().map_or_else(|| Overflow::create(&*self.file_system), Ok);
        let result = overflow.and_then(|overflow| write(self.overflow.insert(overflow)));
        result
            .inspect_err(|error| tracing::warn!("cannot move pending data to disk: {error}"))
            .is_ok()
    }

    /// Records that the block at `height` has executed `batch_ids`, and drops what no later block
    /// can refer to. Returns the contents, so that the caller frees them outside its lock.
    ///
    /// Executed batches stay cached for lagging peers, but only while the cache is under half full.
    /// Otherwise they would displace new batches, which the executor would have to read from disk.
    /// Those older than `cached_height_count` stay only while it is under a sixteenth full.
    pub fn prune(&mut self, height: Height, batch_ids: &[BatchId]) -> Vec<Arc<HashedBatch>> {
        while let Some(entry) = self.blocks.first_entry()
            && entry.key().round <= height
        {
            entry.remove();
        }
        let first_round = height.saturating_sub(BATCH_WINDOW_ROUNDS + RETENTION_HEIGHTS);
        self.overflow.take_if(|overflow| overflow.highest_round < first_round);
        let mut contents = Vec::new();
        while let Some(entry) = self.batches.first_entry()
            && entry.key().name.round < first_round
        {
            self.cached_bytes -= count_cached_bytes(entry.get());
            contents.extend(entry.remove().cached);
        }
        self.executed_ids.extend(batch_ids);
        let get_limit_bytes = |id: &BatchId| match id.name.round + self.cached_height_count < height
        {
            true => self.capacity_bytes / 16,
            false => self.capacity_bytes / 2,
        };
        while let Some(id) = (self.executed_ids).pop_front_if(|id| {
            id.name.round < first_round || self.cached_bytes > get_limit_bytes(id)
        }) {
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

#[cfg(test)]
mod tests {
    use pelham_crypto::ring::Tag;
    use pelham_faultfs::MemoryFileSystem;
    use pelham_types::ValidatorIndex;
    use pelham_types::{BatchName, Digest};

    use super::*;

    #[test]
    fn any_number_of_pending_items_is_found_in_bounded_memory() {
        let config = StoreConfig::with_small_limits();
        let mut pending = PendingItems::new(MemoryFileSystem::new(0), &config);
        let location = borsh::from_slice(&[1; pelham_storage::LogLocation::ENCODED_BYTES]).unwrap();
        let build_items = |round| {
            let parent = BlockId { round: round - 1, digest: Digest::ZERO };
            let block = Arc::new(FullBlock::new(3, parent, Tag([0; 32]), Vec::new()));
            let id = BatchId {
                name: BatchName { round, author: ValidatorIndex(1) },
                digest: Digest::ZERO,
            };
            (block, StoredBatch { id, location, has_chunks: false, cached: None })
        };
        for (block, batch) in (1..=20_000).map(build_items) {
            pending.insert_block(block.block.compute_id(), block);
            for has_chunks in [false, true, false] {
                pending.insert_batch(StoredBatch { has_chunks, ..batch.clone() });
            }
        }
        assert_eq!(pending.blocks.len(), config.pending_block_count);
        assert_eq!(pending.batches.len(), BATCHES_PER_BLOCK * config.pending_block_count);
        for (block, batch) in (1..=20_000).map(build_items) {
            assert!(pending.get_batch(&batch.id).unwrap().has_chunks);
            assert!(pending.get_batch(&BatchId { digest: Digest([1; 32]), ..batch.id }).is_none());
            assert_eq!(pending.get_block(&block.block.compute_id()), Some(block));
            pending.prune(batch.id.name.round, &[]);
        }
        pending.prune(21_000, &[]);
        assert!(pending.overflow.is_none());
    }
}
