//! The requests that wait for a bundle, by the bundle's digest.

use std::{collections::HashMap, sync::Arc, time::Duration};

use pelham_types::{
    BatchId, Digest, HashedBatch, Height, TransferId, client_protocol::ServerMessage,
};
use tokio::{sync::OwnedSemaphorePermit, time::Instant};

use crate::{
    BundleSink,
    progress::{ProgressTracker, Stage},
    session::Requester,
};

/// The time after which a request is forgotten. Clients repeat theirs sooner.
const WAITER_LIFETIME: Duration = Duration::from_secs(30);
/// The time for which a second `Submit` of a queued bundle does not queue it again.
const REQUEUE_DELAY: Duration = Duration::from_secs(2);

pub(crate) struct Waiters {
    sink: Arc<dyn BundleSink>,
    bundles: HashMap<Digest, AwaitedBundle>,
    progress: ProgressTracker,
}

#[derive(Default)]
pub(crate) struct AwaitedBundle {
    pub waiters: Vec<Waiter>,
    /// The last time at which this gateway queued the bundle.
    pub queued_at: Option<Instant>,
}

pub(crate) struct Waiter {
    pub requester: Requester,
    pub ids: Arc<[TransferId]>,
    pub registered_at: Instant,
    /// The waiter's part of its member's `awaited_ids`.
    pub _permit: OwnedSemaphorePermit,
}

impl Waiters {
    pub fn new(sink: Arc<dyn BundleSink>) -> Self {
        Self { sink, bundles: HashMap::new(), progress: ProgressTracker::default() }
    }

    pub fn get_bundle_count(&self) -> usize {
        self.bundles.len()
    }

    /// Adds `waiter`, which replaces an earlier one of the same connection.
    pub fn insert_waiter(&mut self, digest: Digest, waiter: Waiter) {
        if let Some(stage) = self.progress.get_stage(&digest) {
            waiter.requester.send_message(&stage.to_message());
        }
        self.remove_waiter(digest, &waiter.requester);
        self.bundles.entry(digest).or_default().waiters.push(waiter);
    }

    pub fn remove_waiter(&mut self, digest: Digest, requester: &Requester) -> Option<Waiter> {
        let bundle = self.bundles.get_mut(&digest)?;
        let is_same = |waiter: &Waiter| Arc::ptr_eq(&waiter.requester.session, &requester.session);
        let index = bundle.waiters.iter().position(is_same)?;
        let waiter = bundle.waiters.swap_remove(index);
        if bundle.waiters.is_empty() && bundle.queued_at.is_none() {
            self.bundles.remove(&digest);
        }
        Some(waiter)
    }

    /// Removes a bundle that has been executed, also from the queue.
    pub fn remove_bundle(&mut self, digest: &Digest) -> Option<AwaitedBundle> {
        let bundle = self.bundles.remove(digest)?;
        if bundle.queued_at.is_some() {
            self.sink.withdraw_bundle(digest);
        }
        Some(bundle)
    }

    pub fn is_awaited(&self, digest: &Digest) -> bool {
        self.bundles.contains_key(digest)
    }

    /// Returns whether a copy of a bundle that has no entry up to `height` would be redundant,
    /// because this gateway has just queued one or another is available.
    pub fn has_pending_copy(&self, digest: &Digest, height: Height) -> bool {
        self.bundles.get(digest).is_some_and(AwaitedBundle::is_queued)
            || self.progress.is_includable(digest, height)
    }

    pub fn record_queuing(&mut self, digest: &Digest) {
        if let Some(bundle) = self.bundles.get_mut(digest) {
            bundle.queued_at = Some(Instant::now());
        }
    }

    /// Tells the waiters of the bundles in this validator's `batch` how long those were queued.
    pub fn record_own_batch(&self, batch: &HashedBatch) {
        let round = batch.id.name.round;
        for bundle in batch.bundle_digests.iter().filter_map(|digest| self.bundles.get(digest)) {
            let Some(queued_at) = bundle.queued_at else { continue };
            let queued_ms = u16::try_from(queued_at.elapsed().as_millis()).unwrap_or(u16::MAX);
            for waiter in &bundle.waiters {
                waiter.requester.send_message(&ServerMessage::Sealed { round, queued_ms });
            }
        }
    }

    /// Reports to their waiters that another validator's `batch` has the bundles.
    pub fn record_stored_batch(&mut self, batch: &HashedBatch) {
        let report =
            |digest: &Digest, stage| report_stage(&self.bundles, &*self.sink, digest, stage);
        self.progress.record_stored(batch.id, &batch.bundle_digests, report);
    }

    /// Reports to the waiters of its bundles that batch `id` has q READYs.
    pub fn record_proposable_batch(&mut self, id: BatchId) {
        let report =
            |digest: &Digest, stage| report_stage(&self.bundles, &*self.sink, digest, stage);
        self.progress.record_proposable(id, report);
    }

    /// Forgets old requests and those of closed connections.
    pub fn remove_expired(&mut self) {
        self.bundles.retain(|_, bundle| {
            bundle.waiters.retain(|waiter| {
                waiter.requester.is_connected() && waiter.registered_at.elapsed() < WAITER_LIFETIME
            });
            !bundle.waiters.is_empty() || bundle.is_queued()
        });
    }
}

/// Also withdraws this gateway's copy once another is available. A copy that is only disseminated
/// is not enough, because its author may withhold it from the other validators.
fn report_stage(
    bundles: &HashMap<Digest, AwaitedBundle>,
    sink: &dyn BundleSink,
    digest: &Digest,
    stage: Stage,
) {
    let Some(bundle) = bundles.get(digest) else { return };
    if stage == Stage::Available && bundle.queued_at.is_some() {
        sink.withdraw_bundle(digest);
    }
    for waiter in &bundle.waiters {
        waiter.requester.send_message(&stage.to_message());
    }
}

impl AwaitedBundle {
    fn is_queued(&self) -> bool {
        self.queued_at.is_some_and(|queued_at| queued_at.elapsed() < REQUEUE_DELAY)
    }
}
