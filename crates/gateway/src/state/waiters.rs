//! The requests that wait for a bundle, by the bundle's digest.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
};

use foldhash::HashMap;
use pelham_flow::{BundleClass, config::get_reordering_ms};
use pelham_types::{AccountId, Digest, Height, Round, Timing, TransferId};
use tokio::sync::OwnedSemaphorePermit;

use super::{Recipient, progress::ProgressTracker};
use crate::BundleSink;

/// The time after which a request is forgotten. Clients repeat theirs sooner.
const WAITER_LIFETIME_MS: u64 = 30_000;
/// The time for which a second `Submit` of a queued bundle does not queue it again.
const REQUEUE_DELAY_MS: u64 = 2000;
/// A queued bundle is refused unless its batch is stored within this many rounds.
const MAX_QUEUED_ROUNDS: Round = 8;

pub(crate) struct Waiters<R> {
    sink: Arc<dyn BundleSink>,
    bundles: HashMap<Digest, AwaitedBundle<R>>,
    /// Each `AwaitedBundle::check_at_ms` with its digest.
    checks: BTreeSet<(u64, Digest)>,
    pub progress: ProgressTracker,
    /// The bundles that were queued in the last [`MAX_QUEUED_ROUNDS`], oldest first.
    recently_queued: VecDeque<(Round, Digest)>,
}

pub(crate) struct AwaitedBundle<R> {
    pub waiters: Vec<Waiter<R>>,
    pub queued: Option<QueuedCopy>,
    /// The next time at which its standby waiters are checked, if it has any.
    check_at_ms: Option<u64>,
}

/// The last copy of a bundle that this gateway has queued.
#[derive(Clone, Copy)]
pub(crate) struct QueuedCopy {
    pub queued_at_ms: u64,
    pub round: Round,
    /// The id whose credit has paid `charged_weight`.
    pub quota_id: AccountId,
    pub charged_weight: u32,
    pub stage: CopyStage,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum CopyStage {
    Queued,
    /// Sealed before the gateway stored any other copy.
    SealedFirst,
    /// Sealed later, or withdrawn.
    Superseded,
}

/// A `Submit` or an `Await` that has yet to be answered.
#[derive(Clone)]
pub struct Waiter<R> {
    /// The destination of the answers.
    pub recipient: R,
    /// The ids whose outcomes it awaits.
    pub ids: Arc<[TransferId]>,
    /// Whether [`super::GatewayState::resolve_overdue`] has looked its ids up, and so will not block.
    pub is_looked_up: bool,
    pub(super) is_standby: bool,
    /// What a standby's client claims. It decides only whether the gateway asks for the bundle.
    pub(super) class: BundleClass,
    pub(super) registered_at_ms: u64,
    /// The waiter's part of its member's awaited ids.
    pub(super) permit: Arc<OwnedSemaphorePermit>,
}

impl<R: Recipient> Waiters<R> {
    pub fn new(sink: Arc<dyn BundleSink>, timing: Timing) -> Self {
        let (bundles, checks, recently_queued) = Default::default();
        let progress = ProgressTracker::new(timing);
        Self { sink, bundles, checks, progress, recently_queued }
    }

    pub fn get_bundle_count(&self) -> usize {
        self.bundles.len()
    }

    /// Adds `waiter`, which replaces an earlier one of the same connection.
    pub fn insert_waiter(&mut self, digest: Digest, waiter: Waiter<R>) {
        self.remove_waiter(digest, &waiter.recipient);
        let bundle = AwaitedBundle { waiters: Vec::new(), queued: None, check_at_ms: None };
        let bundle = self.bundles.entry(digest).or_insert(bundle);
        if waiter.is_standby && bundle.check_at_ms.is_none() {
            self.checks.insert((*bundle.check_at_ms.insert(waiter.registered_at_ms), digest));
        }
        bundle.waiters.push(waiter);
    }

    pub fn has_checks(&self) -> bool {
        !self.checks.is_empty()
    }

    /// Returns the standby waiters whose bundles are overdue at the certified `height`, except those
    /// that the caller still holds. The checks of a bundle get rarer with its age.
    pub fn poll_overdue(
        &mut self,
        now_ms: u64,
        height: Height,
        timing: Timing,
    ) -> Vec<(Digest, Waiter<R>)> {
        self.progress.reordering_ms = get_reordering_ms(timing);
        let mut overdue = Vec::new();
        while let Some(&(due_ms, digest)) = self.checks.first().filter(|check| check.0 <= now_ms) {
            self.checks.pop_first();
            let bundle = self.bundles.get_mut(&digest);
            let Some(bundle) = bundle.filter(|x| x.check_at_ms == Some(due_ms)) else { continue };
            let check_waiter = |waiter: &mut Waiter<R>| {
                let age_ms = now_ms.saturating_sub(waiter.registered_at_ms);
                if !self.progress.is_overdue(&digest, waiter.registered_at_ms, now_ms, height) {
                    return now_ms + 1 + age_ms / 16;
                }
                if Arc::strong_count(&waiter.permit) == 1 {
                    overdue.push((digest, waiter.clone()));
                    waiter.is_looked_up = true;
                }
                now_ms + self.progress.reordering_ms.max(age_ms / 4)
            };
            bundle.check_at_ms =
                bundle.waiters.iter_mut().filter(|x| x.is_standby).map(check_waiter).min();
            self.checks.extend(bundle.check_at_ms.map(|time_ms| (time_ms, digest)));
        }
        overdue
    }

    pub fn remove_waiter(&mut self, digest: Digest, recipient: &R) -> Option<Waiter<R>> {
        let bundle = self.bundles.get_mut(&digest)?;
        let is_same = |waiter: &Waiter<R>| waiter.recipient.has_same_connection(recipient);
        let index = bundle.waiters.iter().position(is_same)?;
        let waiter = bundle.waiters.swap_remove(index);
        if bundle.waiters.is_empty() && bundle.queued.is_none() {
            self.bundles.remove(&digest);
        }
        Some(waiter)
    }

    /// Removes a bundle that has been executed, also from the queue. Returns it with the waiters to answer.
    pub fn remove_bundle(&mut self, digest: &Digest) -> Option<AwaitedBundle<R>> {
        let bundle = self.bundles.remove(digest)?;
        if bundle.queued.is_some() {
            self.sink.withdraw_bundle(digest);
        }
        Some(bundle)
    }

    pub fn is_awaited(&self, digest: &Digest) -> bool {
        self.bundles.contains_key(digest)
    }

    /// Returns whether a copy of a bundle that has no entry up to `height` would be redundant,
    /// because this gateway has just queued one or another is available.
    pub fn has_pending_copy(&self, now_ms: u64, digest: &Digest, height: Height) -> bool {
        self.bundles.get(digest).is_some_and(|bundle| bundle.is_queued(now_ms))
            || self.progress.is_includable(digest, height)
    }

    pub fn record_queuing(&mut self, digest: &Digest, copy: QueuedCopy) {
        if let Some(bundle) = self.bundles.get_mut(digest) {
            bundle.queued = Some(copy);
            self.progress.watch_stored_bundle(digest);
            self.recently_queued.push_back((copy.round, *digest));
        }
    }

    /// Records that the gateway's copy of a bundle has left the queue. Returns whether it was there.
    pub fn record_dequeuing(&mut self, digest: &Digest, stage: CopyStage) -> bool {
        let copy = self.bundles.get_mut(digest).and_then(|bundle| bundle.queued.as_mut());
        copy.filter(|copy| copy.stage == CopyStage::Queued).map(|copy| copy.stage = stage).is_some()
    }

    /// Withdraws the copies that should have been sealed before `round`. Returns each with the
    /// requests that submitted it.
    pub fn remove_unsealed(&mut self, round: Round) -> Vec<(QueuedCopy, Vec<Waiter<R>>)> {
        // The round also falls, at a handover.
        let is_due =
            |(start, _): &mut (Round, _)| !(*start..*start + MAX_QUEUED_ROUNDS).contains(&round);
        let mut removed = Vec::new();
        while let Some((start, digest)) = self.recently_queued.pop_front_if(is_due) {
            let is_unsealed = |x: &mut QueuedCopy| x.round == start && x.stage == CopyStage::Queued;
            if let Some(bundle) = self.bundles.get_mut(&digest)
                && let Some(copy) = bundle.queued.take_if(is_unsealed)
            {
                self.sink.withdraw_bundle(&digest);
                removed.push((copy, bundle.waiters.extract_if(.., |x| !x.is_standby).collect()));
            }
        }
        removed
    }

    /// Withdraws this gateway's copies of the bundles `digests`, which are available. A copy that is
    /// only stored is not enough, because its author may withhold it from the other validators.
    pub fn withdraw_copies(&mut self, digests: &[Digest]) {
        for digest in digests {
            if self.record_dequeuing(digest, CopyStage::Superseded) {
                self.sink.withdraw_bundle(digest);
            }
        }
    }

    /// Forgets old requests and those of closed connections.
    pub fn remove_expired(&mut self, now_ms: u64) {
        self.bundles.retain(|_, bundle| {
            bundle.waiters.retain(|waiter| {
                waiter.recipient.is_connected()
                    && now_ms < waiter.registered_at_ms + WAITER_LIFETIME_MS
            });
            !bundle.waiters.is_empty() || bundle.is_queued(now_ms)
        });
    }
}

impl<R: Recipient> AwaitedBundle<R> {
    fn is_queued(&self, now_ms: u64) -> bool {
        self.queued.is_some_and(|copy| now_ms < copy.queued_at_ms + REQUEUE_DELAY_MS)
    }
}
