//! The requests that wait for a bundle, by the bundle's digest.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
    time::Duration,
};

use pelham_types::{Digest, TransferId, client_protocol::ServerMessage};
use tokio::{sync::OwnedSemaphorePermit, time::Instant};

use crate::session::Requester;

/// The time after which a request is forgotten. Clients repeat theirs sooner.
const WAITER_LIFETIME: Duration = Duration::from_secs(30);
/// The time for which a second `Submit` of a queued bundle does not queue it again.
const REQUEUE_DELAY: Duration = Duration::from_secs(2);
/// The size of one generation of recently disseminated digests.
const GENERATION_CAPACITY: usize = 7 * 1024;

#[derive(Default)]
pub(crate) struct Waiters {
    bundles: HashMap<Digest, AwaitedBundle>,
    /// The digests in the latest batches of other validators, newer generation first.
    disseminated: [HashSet<Digest>; 2],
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
    pub fn get_bundle_count(&self) -> usize {
        self.bundles.len()
    }

    /// Adds `waiter`, which replaces an earlier one of the same connection.
    pub fn insert_waiter(&mut self, digest: Digest, waiter: Waiter) {
        if self.is_disseminated(&digest) {
            waiter.requester.send_message(&ServerMessage::Disseminated);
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

    pub fn remove_bundle(&mut self, digest: &Digest) -> Option<AwaitedBundle> {
        self.bundles.remove(digest)
    }

    pub fn is_awaited(&self, digest: &Digest) -> bool {
        self.bundles.contains_key(digest)
    }

    pub fn is_queued(&self, digest: &Digest) -> bool {
        self.bundles.get(digest).is_some_and(AwaitedBundle::is_queued)
    }

    pub fn record_queuing(&mut self, digest: &Digest) {
        if let Some(bundle) = self.bundles.get_mut(digest) {
            bundle.queued_at = Some(Instant::now());
        }
    }

    /// Reports to their waiters that another validator's batch has the bundles with `digests`.
    pub fn record_dissemination(&mut self, digests: &[Digest]) {
        for digest in digests {
            if self.disseminated[0].len() == GENERATION_CAPACITY {
                self.disseminated.swap(0, 1);
                self.disseminated[0].clear();
            }
            if self.disseminated[0].insert(*digest)
                && let Some(bundle) = self.bundles.get(digest)
            {
                for waiter in &bundle.waiters {
                    waiter.requester.send_message(&ServerMessage::Disseminated);
                }
            }
        }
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

    fn is_disseminated(&self, digest: &Digest) -> bool {
        self.disseminated.iter().any(|generation| generation.contains(digest))
    }
}

impl AwaitedBundle {
    fn is_queued(&self) -> bool {
        self.queued_at.is_some_and(|queued_at| queued_at.elapsed() < REQUEUE_DELAY)
    }
}
