//! Holds a retry back while its original is pending in this client.
//!
//! No gateway can tell such a retry from a new payment, so it would enter a batch and use up the member's
//! rate and credit. Once the original has its outcome, the retry only fetches the receipt.

use std::{
    collections::{HashMap, hash_map::Entry},
    hash::{BuildHasher, RandomState},
    sync::Arc,
};

use parking_lot::Mutex;
use tokio::sync::mpsc::{UnboundedSender, error::SendError};

use super::{intake::WindowSlot, item::Item};

/// A retry, and the bundler's queue.
type HeldItem = (Item, UnboundedSender<Item>);

#[derive(Default)]
pub(super) struct PendingIds {
    hasher: RandomState,
    /// The retries that wait for each pending group, by the hash of its ids. The window bounds them.
    retries: Mutex<HashMap<u64, Vec<HeldItem>>>,
}

/// Keeps a group pending. Dropping it queues the retries.
pub(super) struct IdGuard {
    pending_ids: Arc<PendingIds>,
    ids_hash: u64,
}

impl PendingIds {
    /// Sends `item` to `queue`: at once, unless it is the retry of a pending one.
    #[expect(clippy::result_large_err, reason = "it is the error of the queue")]
    pub fn queue_item(
        self: &Arc<Self>,
        mut item: Item,
        queue: &UnboundedSender<Item>,
    ) -> Result<(), SendError<Item>> {
        // A request that closes its id is meant to overtake the original.
        if item.has_priority() || item.get_expiry_ms() == Some(0) {
            return queue.send(item);
        }
        // A transfer with other keys can execute although the first is skipped.
        let ids_hash = self.hasher.hash_one((item[0].0.id, &item[0].0.keys));
        match self.retries.lock().entry(ids_hash) {
            Entry::Vacant(entry) => _ = entry.insert(Vec::new()),
            Entry::Occupied(mut entry) => {
                item[0].1.slot.iter_mut().for_each(WindowSlot::record_signature);
                entry.get_mut().push((item, queue.clone()));
                return Ok(());
            }
        }
        item[0].1.id_guard = Some(IdGuard { pending_ids: Arc::clone(self), ids_hash });
        queue.send(item)
    }
}

impl Drop for IdGuard {
    fn drop(&mut self) {
        let retries = self.pending_ids.retries.lock().remove(&self.ids_hash);
        for (item, queue) in retries.into_iter().flatten() {
            // A dropped caller gets `Unknown`.
            drop(queue.send(item));
        }
    }
}
