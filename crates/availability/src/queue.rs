//! The gateway's bundles that wait for its next batch.

use std::sync::Arc;

use pelham_types::{AccountId, Digest, EncodedBundle, Height, REPEAT_WINDOW_ROUNDS, Round};

/// The most weight that waits, in batches of the largest weight. The last bundles are dropped beyond it.
const MAX_QUEUED_BATCHES: u32 = 3;

/// A change that the gateway makes to a [`BundleQueue`].
#[derive(Clone, Debug)]
pub enum QueueChange {
    /// Adds a bundle that [`BundleQueue::has_capacity`] has admitted.
    Insert {
        /// The bundle.
        encoded: Arc<EncodedBundle>,
        /// The height up to which none of its IDs has an entry.
        checked_height: Height,
        /// Its debtor's recent weight, divided by the debtor's share.
        relative_usage: u64,
    },
    /// Drops the bundle with this digest, if it is still queued.
    Withdraw(Digest),
}

#[derive(Clone)]
struct QueuedBundle {
    encoded: Arc<EncodedBundle>,
    checked_height: Height,
    weight: u32,
    relative_usage: u64,
}

/// A sealed bundle.
struct RetainedBundle {
    encoded: Arc<EncodedBundle>,
    checked_height: Height,
    batch_round: Round,
    /// The first finalized block that includes its batch.
    included_height: Option<Height>,
}

/// A bounded queue that serves the debtor with the least relative usage first.
///
/// It admits a bundle only if the next batch would have it, so overload is refused instead of adding
/// delay, and the heaviest debtors are refused first.
pub struct BundleQueue {
    max_batch_weight: u32,
    /// The weight at which the next batch ends. Its last bundle may exceed that.
    pub allowance: u32,
    /// The weight that no batch exceeds now. Any one bundle fits.
    pub weight_limit: u32,
    /// In the order of service.
    bundles: Vec<QueuedBundle>,
    /// Whether sealed bundles are kept until they are stale, because a handover may void their batch.
    pub is_retaining: bool,
    /// The round of the next batch.
    round: Round,
    retained: Vec<RetainedBundle>,
}

impl BundleQueue {
    /// Creates a queue for batches of at most `max_batch_weight`.
    pub fn new(max_batch_weight: u32) -> Self {
        Self {
            max_batch_weight,
            allowance: max_batch_weight,
            weight_limit: max_batch_weight,
            bundles: Vec::new(),
            is_retaining: false,
            round: 0,
            retained: Vec::new(),
        }
    }

    /// Returns whether no bundle is waiting.
    pub fn is_empty(&self) -> bool {
        self.bundles.is_empty()
    }

    /// Returns whether the queue would admit a bundle from `debtor`, who has `relative_usage`.
    pub fn has_capacity(&self, debtor: AccountId, relative_usage: u64) -> bool {
        let is_earlier = |it: &&QueuedBundle| {
            it.relative_usage <= relative_usage || it.encoded.bundle.debtor == debtor
        };
        self.bundles.iter().filter(is_earlier).map(|it| it.weight).sum::<u32>()
            < self.allowance.clamp(1, self.weight_limit)
    }

    /// Returns a copy without the sealed bundles.
    pub fn clone_waiting(&self) -> Self {
        Self { bundles: self.bundles.clone(), retained: Vec::new(), ..*self }
    }

    /// Queues `encoded` for a debtor without recent weight, or returns false without capacity.
    pub fn push(&mut self, encoded: Arc<EncodedBundle>, checked_height: Height) -> bool {
        let has_capacity = self.has_capacity(encoded.bundle.debtor, 0);
        if has_capacity {
            self.insert_bundle(encoded, checked_height, 0);
        }
        has_capacity
    }

    /// Applies `change`.
    pub fn apply_change(&mut self, change: QueueChange) {
        match change {
            QueueChange::Insert { encoded, checked_height, relative_usage } => {
                self.insert_bundle(encoded, checked_height, relative_usage);
            }
            QueueChange::Withdraw(digest) => {
                self.drop_bundles(|encoded, _| encoded.digest == digest)
            }
        }
    }

    fn insert_bundle(
        &mut self,
        encoded: Arc<EncodedBundle>,
        checked_height: Height,
        relative_usage: u64,
    ) {
        let (debtor, weight) = (encoded.bundle.debtor, encoded.bundle.get_weight());
        self.bundles.push(QueuedBundle { encoded, checked_height, weight, relative_usage });
        // A debtor's bundles keep their order.
        let own = self.bundles.iter_mut().filter(|it| it.encoded.bundle.debtor == debtor);
        own.for_each(|it| it.relative_usage = it.relative_usage.min(relative_usage));
        self.bundles.sort_by_key(|it| it.relative_usage);
        self.bundles
            .truncate(self.count_leading(u32::MAX, MAX_QUEUED_BATCHES * self.max_batch_weight));
    }

    /// Drops the bundles that may have an old ID in `round`, for which peers would suspend this
    /// validator. Their clients resubmit them.
    pub fn drop_stale_bundles(&mut self, round: Round) {
        self.round = round;
        let min_height = round.saturating_sub(REPEAT_WINDOW_ROUNDS);
        self.drop_bundles(|_, checked_height| checked_height < min_height);
    }

    /// Records that the finalized block at `height` includes the own batch of `batch_round`.
    pub fn record_inclusion(&mut self, batch_round: Round, height: Height) {
        for retained in self.retained.iter_mut().filter(|it| it.batch_round == batch_round) {
            retained.included_height.get_or_insert(height);
        }
    }

    /// Queues again, as far as they fit, the sealed bundles in no block up to `boundary_height`.
    pub fn requeue_void_bundles(&mut self, boundary_height: Height) {
        for retained in std::mem::take(&mut self.retained) {
            if retained.included_height.is_none_or(|height| height > boundary_height) {
                self.push(retained.encoded, retained.checked_height);
            }
        }
    }

    fn drop_bundles(&mut self, should_drop: impl Fn(&EncodedBundle, Height) -> bool) {
        self.retained.retain(|it| !should_drop(&it.encoded, it.checked_height));
        self.bundles.retain(|it| !should_drop(&it.encoded, it.checked_height));
    }

    /// Returns the number of first bundles that start below `allowance`, and end within `max_weight`.
    fn count_leading(&self, allowance: u32, max_weight: u32) -> usize {
        let mut total_weight = 0;
        let is_within_limits = |it: &&QueuedBundle| {
            total_weight += it.weight;
            total_weight - it.weight < allowance && total_weight <= max_weight
        };
        self.bundles.iter().take_while(is_within_limits).count()
    }

    /// Removes the bundles of one batch, which ends once it has reached `allowance`.
    pub fn take_batch(&mut self, allowance: u32) -> Vec<Arc<EncodedBundle>> {
        let count = self.count_leading(allowance, self.weight_limit);
        let retain_bundle = |QueuedBundle { encoded, checked_height, .. }| {
            if self.is_retaining {
                let (encoded, batch_round) = (Arc::clone(&encoded), self.round);
                self.retained.push(RetainedBundle {
                    encoded,
                    checked_height,
                    batch_round,
                    included_height: None,
                });
            }
            encoded
        };
        let batch = self.bundles.drain(..count).map(retain_bundle).collect();
        // Otherwise lighter debtors could displace an admitted bundle from every batch.
        self.bundles.iter_mut().for_each(|it| it.relative_usage /= 2);
        batch
    }
}
