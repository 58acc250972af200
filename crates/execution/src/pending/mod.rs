//! Batches and blocks that are not yet known to be in the history.

mod items;

use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use pelham_storage::{FileSystem, IdIndexReader};
use pelham_types::{BatchId, BlockId, FullBlock, HashedBatch, Height};

use self::items::PendingItems;
use crate::{IdLookupJob, StoreConfig, StoredBatch, id_lookups::IdLookups};

type BatchListener = Box<dyn Fn(&HashedBatch) + Send + Sync>;

/// What the validator's core hands to the executor, the gateway and lagging peers.
pub struct PendingData {
    items: Mutex<PendingItems>,
    pub(crate) id_lookups: IdLookups,
    batch_listener: RwLock<Option<BatchListener>>,
}

impl PendingData {
    pub(crate) fn new(
        file_system: Arc<dyn FileSystem>,
        index: IdIndexReader,
        config: &StoreConfig,
    ) -> Self {
        let items = Mutex::new(PendingItems::new(file_system, config));
        Self { items, id_lookups: IdLookups::new(index), batch_listener: RwLock::default() }
    }

    /// Adds batches whose records are synced. One with chunks replaces one without.
    pub fn insert_batches(&self, batches: impl IntoIterator<Item = StoredBatch>) {
        let listener = self.batch_listener.read();
        let mut contents = Vec::new();
        for batch in batches {
            contents.extend(batch.cached.clone());
            if let (Some(listener), Some(cached)) = (&*listener, &batch.cached) {
                listener(cached);
            }
            self.items.lock().insert_batch(batch);
        }
        self.id_lookups.start_lookups(&contents);
    }

    /// Sets the function that receives the jobs that look up the IDs of inserted batches. It runs
    /// on the thread that handles frames, so it must not block.
    pub fn set_id_lookup_listener(&self, listener: Box<dyn Fn(IdLookupJob) + Send + Sync>) {
        self.id_lookups.set_listener(listener);
    }

    /// Sets the function that [`Self::insert_batches`] calls with each cached batch. It runs on
    /// the thread that handles frames, so it must not block.
    pub fn set_batch_listener(&self, listener: Box<dyn Fn(&HashedBatch) + Send + Sync>) {
        *self.batch_listener.write() = Some(listener);
    }

    /// Returns the inserted batches with `ids`. Each is retained at least until the executed
    /// height has passed its inclusion window.
    pub fn get_batches(&self, ids: &[BatchId]) -> Vec<Option<StoredBatch>> {
        let items = self.items.lock();
        ids.iter().map(|id| items.get_batch(id)).collect()
    }

    /// Adds a block that is served to peers until its height has been executed.
    pub fn insert_block(&self, id: BlockId, block: Arc<FullBlock>) {
        self.items.lock().insert_block(id, block);
    }

    pub(crate) fn get_batch(&self, id: &BatchId) -> Option<StoredBatch> {
        self.items.lock().get_batch(id)
    }

    pub(crate) fn get_block(&self, id: &BlockId) -> Option<Arc<FullBlock>> {
        self.items.lock().get_block(id)
    }

    /// Records that the block at `height` has executed `batch_ids`.
    pub(crate) fn prune_items(&self, height: Height, batch_ids: &[BatchId]) {
        let pruned_batches = self.items.lock().prune(height, batch_ids);
        drop(pruned_batches);
        self.id_lookups.prune_lookups(height, batch_ids);
    }
}
