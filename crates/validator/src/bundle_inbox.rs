//! The driver's side of the core's queue of bundles.

use std::sync::Arc;

use pelham_availability::{BundleQueue, QueueChange};
use pelham_types::{AccountId, Digest, EncodedBundle, Height};

use crate::Input;

/// No bundle is admitted while this many changes wait for a core that is not being polled.
const MAX_CHANGE_COUNT: usize = 1 << 16;

/// Turns the gateway's bundles into [`Input`]s. It admits them by a replica of the core's queue, so
/// the gateway never waits for the core.
pub struct BundleInbox {
    /// The core's queue after its last poll, with all later changes.
    replica: BundleQueue,
    /// The changes that the driver has not taken yet.
    changes: Vec<QueueChange>,
}

impl BundleInbox {
    /// Creates the inbox of a core with an empty queue, and batches of at most `max_batch_weight`.
    pub fn new(max_batch_weight: u32) -> Self {
        Self { replica: BundleQueue::new(max_batch_weight), changes: Vec::new() }
    }

    /// Returns whether no bundle is waiting. The core must be polled when that changes to false.
    pub fn is_empty(&self) -> bool {
        self.replica.is_empty()
    }

    /// See [`BundleQueue::has_capacity`].
    pub fn has_capacity(&self, debtor: AccountId, relative_usage: u64) -> bool {
        self.changes.len() < MAX_CHANGE_COUNT && self.replica.has_capacity(debtor, relative_usage)
    }

    /// Admits `encoded`, or returns false if the gateway must refuse it as overload. See
    /// [`QueueChange::Insert`].
    pub fn submit_bundle(
        &mut self,
        encoded: Arc<EncodedBundle>,
        checked_height: Height,
        relative_usage: u64,
    ) -> bool {
        let has_capacity = self.has_capacity(encoded.bundle.debtor, relative_usage);
        if has_capacity {
            self.push_change(QueueChange::Insert { encoded, checked_height, relative_usage });
        }
        has_capacity
    }

    /// Drops the bundle with `digest`, if it is still waiting.
    pub fn withdraw_bundle(&mut self, digest: &Digest) {
        self.changes.retain(|change| {
            !matches!(change, QueueChange::Insert { encoded, .. } if encoded.digest == *digest)
        });
        self.push_change(QueueChange::Withdraw(*digest));
    }

    fn push_change(&mut self, change: QueueChange) {
        self.replica.apply_change(change.clone());
        self.changes.push(change);
    }

    /// Returns the inputs that must precede the next poll.
    pub fn take_inputs(&mut self) -> impl Iterator<Item = Input> + use<> {
        std::mem::take(&mut self.changes).into_iter().map(Input::Bundle)
    }

    /// Adopts the `queue` of a poll's output. Returns whether the core must be polled again, because
    /// its queue is empty and a bundle has arrived during that poll.
    pub fn replace_replica(&mut self, queue: BundleQueue) -> bool {
        let was_empty = queue.is_empty();
        self.replica = queue;
        self.changes.iter().for_each(|change| self.replica.apply_change(change.clone()));
        was_empty && !self.is_empty()
    }
}
