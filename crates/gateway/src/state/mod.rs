//! The gateway's decisions, without sockets, tasks or a clock. The service and the simulator both
//! drive it. Methods that read the store may block, and hold no lock meanwhile.
//!
//! A request is registered as a waiter first and checked against the ID index second. Its bundle
//! is therefore found either in the index or in a block that is certified later.
//!
//! A bundle with any certified id is never queued: a repeated id can cost every validator a disk
//! read, and peers suspend the author of an old one. Neither is a bundle that is available in
//! another batch, because its copy would only lengthen the backlog that has made it late.

mod progress;
mod receipts;
mod waiters;

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

use parking_lot::Mutex;
use pelham_execution::Store;
use pelham_flow::{BundleClass, BundleLoad, DebtorLimit, iter_rate_limits};
use pelham_types::{
    AccountId, AuthorityError, BATCH_WINDOW_ROUNDS, BatchId, BlockVersion, Bundle, BundleError,
    Configuration, Digest, EncodedBundle, HashedBatch, Network, Round, Timing, TransferId,
    ValidatorIndex,
    client_protocol::{Refusal, ServerMessage},
};
use tokio::sync::Semaphore;

use self::waiters::{CopyStage, QueuedCopy, Waiters};
pub use self::{
    receipts::{BlockReport, FoundEntries},
    waiters::Waiter,
};
use crate::{BundleSink, quota::get_quota_id};

/// An older batch may arrive because the validator catches up, so it puts no debtor into debt.
const MAX_CHARGED_AGE_ROUNDS: Round = 8;

/// The most transfer ids that a member awaits.
const MAX_AWAITED_IDS: usize = 128 * 1024;
/// The least number of ids that a waiter is charged for.
const MIN_CHARGED_IDS: usize = 16;
/// The delay that a member who awaits too many ids is asked to observe.
const RETRY_AFTER_MS: u32 = 250;

/// The destination of the answers to one request.
pub trait Recipient: Clone {
    /// Returns the authenticated member.
    fn get_member(&self) -> AccountId;
    /// Returns the id under which the recipient's requests are limited.
    fn get_quota_id(&self) -> AccountId {
        self.get_member()
    }
    /// Queues `message` without blocking.
    fn send_message(&self, message: &ServerMessage);
    /// Returns whether `other` is a request on the same connection.
    fn has_same_connection(&self, other: &Self) -> bool;
    /// Returns whether the connection is open.
    fn is_connected(&self) -> bool;
    /// Returns whether the connection has a subscription, and so gets hints for routing.
    fn is_subscribed(&self) -> bool {
        true
    }
}

/// The result of a request that was not refused.
pub enum Admission<R> {
    /// The bundle is now in the sink.
    Queued(Arc<EncodedBundle>),
    /// The request is answered when the bundle is certified.
    Waiting,
    /// Some ids have certified outcomes. The caller answers the waiter with their proofs.
    Executed(Waiter<R>, FoundEntries),
}

/// One validator's waiting requests, and its view of each debtor's load.
pub struct GatewayState<R> {
    own_index: ValidatorIndex,
    timing: Timing,
    store: Arc<Store>,
    sink: Arc<dyn BundleSink>,
    network_id: Digest,
    awaited_ids: Mutex<BTreeMap<AccountId, Arc<Semaphore>>>,
    /// Locked before `debtors`.
    waiters: Mutex<Waiters<R>>,
    debtors: Mutex<DebtorLimit>,
    /// The validator's current round.
    round: AtomicU64,
}

impl<R: Recipient> GatewayState<R> {
    /// Creates the state of validator `own_index`.
    pub fn new(
        network: &Network,
        own_index: ValidatorIndex,
        store: Arc<Store>,
        sink: Arc<dyn BundleSink>,
    ) -> Self {
        let state = Self {
            own_index,
            timing: network.genesis.timing,
            network_id: network.id,
            awaited_ids: Mutex::default(),
            waiters: Mutex::new(Waiters::new(Arc::clone(&sink), network.genesis.timing)),
            debtors: Mutex::new(DebtorLimit::new(network.bounds, network.genesis.timing)),
            round: AtomicU64::default(),
            store,
            sink,
        };
        state.set_rate_limits(&state.store.get_configuration());
        state
    }

    /// Returns the number of bundles whose outcomes are awaited.
    pub fn get_awaited_bundle_count(&self) -> usize {
        self.waiters.lock().get_bundle_count()
    }

    /// Returns the recent weight of `quota_id` divided by its share, which orders the queue.
    pub fn get_relative_usage(&self, quota_id: AccountId) -> u64 {
        self.debtors.lock().get_relative_usage(quota_id)
    }

    /// Returns the message for subscribers.
    pub fn build_heartbeat(&self) -> ServerMessage {
        let certified_height = self.store.get_certified_height();
        ServerMessage::Heartbeat { certified_height, is_ready: self.sink.is_ready() }
    }

    /// Returns the `Window` that precedes a heartbeat to `quota_id`, if any. A validator that is not ready
    /// has an outdated view of the load, and grants none.
    pub fn build_window(&self, quota_id: AccountId) -> Option<ServerMessage> {
        let transfer_count = self.debtors.lock().get_fair_window(quota_id)?;
        self.sink.is_ready().then_some(ServerMessage::Window { transfer_count })
    }

    /// Returns a counter that rises whenever subscribers should get their windows at once.
    pub fn count_window_signals(&self) -> u64 {
        self.debtors.lock().count_window_signals()
    }

    pub(crate) fn set_rate_limits(&self, configuration: &Configuration) {
        self.debtors.lock().set_rate_limits(iter_rate_limits(configuration));
    }

    /// Returns the members that are ahead of their rate limits, each with the milliseconds by which.
    pub fn list_debts_ms(&self, now_ms: u64) -> Vec<(AccountId, u64)> {
        let debts = self.debtors.lock().list_debts_us(1000 * now_ms);
        debts.into_iter().map(|(member, debt_us)| (member, debt_us / 1000)).collect()
    }

    /// Restores an entry of an earlier process's [`Self::list_debts_ms`].
    pub fn restore_debt(&self, now_ms: u64, member: AccountId, debt_ms: u64) {
        self.debtors.lock().restore_debt(1000 * now_ms, member, debt_ms.saturating_mul(1000));
    }

    pub(crate) fn check_ready(&self) -> Result<(), Refusal> {
        self.sink.is_ready().then_some(()).ok_or(Refusal::NotReady)
    }

    /// Runs the checks of `member`'s `Submit` that need no hashing. [`Self::admit_bundle`] follows.
    pub fn check_submission(
        &self,
        now_ms: u64,
        member: AccountId,
        bundle: &Bundle,
    ) -> Result<(), Refusal> {
        if bundle.debtor != member {
            let debtor = bundle.debtor;
            let reason = format!("the bundle's debtor is {debtor}, but member {member} sent it");
            return Err(Refusal::Invalid(reason));
        }
        if bundle.is_legacy() {
            let reason = "the bundle has the format of a release before 0.7.0; upgrade the client";
            return Err(Refusal::Invalid(reason.into()));
        }
        bundle.check_structure().map_err(refuse_bundle)?;
        self.check_ready()?;
        let configuration = self.store.get_configuration();
        let key = configuration.get_current_signing_key(bundle);
        let key = key.ok_or_else(|| refuse_authority(AuthorityError::UnknownKey))?;
        let quota_id = get_quota_id(&configuration, member, &key);
        let load = BundleLoad::new(bundle);
        self.check_capacity(now_ms, member, quota_id, load.class)?;
        // Charging before the verification also limits concurrent and invalid bundles, and copies.
        self.debtors.lock().charge_credit(quota_id, load.weight.into());
        Ok(())
    }

    fn check_capacity(
        &self,
        now_ms: u64,
        member: AccountId,
        quota_id: AccountId,
        class: BundleClass,
    ) -> Result<(), Refusal> {
        let mut debtors = self.debtors.lock();
        if !debtors.is_admitted(1000 * now_ms, quota_id, class) {
            return Err(self.build_overload_refusal());
        }
        self.sink.check_capacity(member, debtors.get_relative_usage(quota_id))
    }

    fn build_overload_refusal(&self) -> Refusal {
        Refusal::Overloaded { retry_after_ms: self.get_timing().get_round_ms() as u32 }
    }

    /// Returns the credit of a bundle that the debtor could not know to be useless.
    fn refund_credit(&self, quota_id: AccountId, weight: u32) {
        self.debtors.lock().charge_credit(quota_id, -f64::from(weight));
    }

    /// Returns the configured timing with the validator's current tick.
    pub fn get_timing(&self) -> Timing {
        Timing { tick_ms: self.sink.get_tick_ms().max(self.timing.tick_ms), ..self.timing }
    }

    /// Queues `bundle`, whose digest is `digest`, unless that is unnecessary. A bundle with a
    /// certified id or a pending copy is answered without the cost of `verify_bundle`.
    pub fn admit_bundle(
        &self,
        now_ms: u64,
        recipient: &R,
        (bundle, digest): (Bundle, Digest),
        verify_bundle: impl FnOnce(Bundle) -> Result<Arc<EncodedBundle>, Refusal>,
    ) -> Result<Admission<R>, Refusal> {
        let instructions = bundle.instructions.iter();
        let ids: Arc<[TransferId]> = instructions.map(|instruction| instruction.id).collect();
        let waiter = self.create_waiter(now_ms, recipient, Arc::clone(&ids))?;
        self.waiters.lock().insert_waiter(digest, waiter);
        let queue_bundle = || {
            let checked_height = self.store.get_certified_height();
            // Peers rely on this check being no older than `checked_height`.
            let configuration = self.store.get_configuration();
            configuration
                .check_authority(&self.network_id, &bundle, BlockVersion::CURRENT)
                .map_err(refuse_authority)?;
            let found = self.find_entries(bundle.debtor, &ids)?;
            let (quota_id, load) = (recipient.get_quota_id(), BundleLoad::new(&bundle));
            if !found.is_empty() {
                self.refund_credit(quota_id, load.weight);
                return Ok(self.take_executed(digest, recipient, found));
            }
            // Another copy can also arrive during the verification, which is the costly step.
            let is_needless =
                || self.waiters.lock().has_pending_copy(now_ms, &digest, checked_height);
            if is_needless() {
                return Ok(Admission::Waiting);
            }
            let encoded = verify_bundle(bundle)?;
            if is_needless() {
                return Ok(Admission::Waiting);
            }
            let relative_usage = self.get_relative_usage(quota_id);
            let copy = QueuedCopy {
                queued_at_ms: now_ms,
                round: self.round.load(Ordering::Relaxed),
                quota_id,
                charged_weight: load.weight,
                stage: CopyStage::Queued,
            };
            // The lock orders the record before that of the seal.
            let mut waiters = self.waiters.lock();
            (self.sink.submit_bundle(Arc::clone(&encoded), checked_height, relative_usage))
                .inspect_err(|_| self.refund_credit(quota_id, load.weight))?;
            self.debtors.lock().record_queued(quota_id, load);
            waiters.record_queuing(&digest, copy);
            Ok(Admission::Queued(encoded))
        };
        queue_bundle().inspect_err(|_| _ = self.waiters.lock().remove_waiter(digest, recipient))
    }

    /// Handles an `Await`, without blocking.
    pub fn await_bundle(
        &self,
        now_ms: u64,
        recipient: &R,
        digest: Digest,
        ids: Vec<TransferId>,
        has_priority: bool,
    ) -> Result<(), Refusal> {
        let class = if has_priority { BundleClass::Priority } else { BundleClass::Payment };
        let waiter = self.admit_ids(now_ms, recipient, ids)?;
        self.waiters.lock().insert_waiter(digest, Waiter { is_standby: true, class, ..waiter });
        Ok(())
    }

    /// Returns a waiter for the `ids` of an `Await` or a `Receipts` request.
    pub(crate) fn admit_ids(
        &self,
        now_ms: u64,
        recipient: &R,
        ids: Vec<TransferId>,
    ) -> Result<Waiter<R>, Refusal> {
        self.check_ready()?;
        if !(1..=Bundle::MAX_INSTRUCTIONS).contains(&ids.len()) {
            return Err(refuse_bundle(BundleError::InstructionCount(ids.len())));
        }
        self.create_waiter(now_ms, recipient, ids.into())
    }

    /// Returns the longest time until the next [`Self::poll_overdue`], if any standby waits. That is
    /// also due after each block, and whenever [`Self::record_proposable_batches`] returns true.
    pub fn get_check_interval_ms(&self) -> Option<u64> {
        self.waiters.lock().has_checks().then(|| 2 * self.get_timing().get_round_ms())
    }

    /// Returns the `Await` requests whose bundles are overdue. [`Self::resolve_overdue`] follows.
    pub fn poll_overdue(&self, now_ms: u64) -> Vec<(Digest, Waiter<R>)> {
        let (height, timing) = (self.store.get_certified_height(), self.get_timing());
        self.waiters.lock().poll_overdue(now_ms, height, timing)
    }

    /// Asks the client for an overdue bundle, unless its ids have outcomes or it would be refused.
    pub fn resolve_overdue(
        &self,
        now_ms: u64,
        digest: Digest,
        waiter: &Waiter<R>,
    ) -> Result<Admission<R>, Refusal> {
        let Waiter { recipient, ids, is_looked_up, class, .. } = waiter;
        // The `Submit` that follows a request finds the ids that another bundle has used since.
        if !is_looked_up {
            let found = self.find_entries(recipient.get_member(), ids)?;
            if !found.is_empty() {
                return Ok(self.take_executed(digest, recipient, found));
            }
        }
        if self
            .check_capacity(now_ms, recipient.get_member(), recipient.get_quota_id(), *class)
            .is_ok()
        {
            recipient.send_message(&ServerMessage::BundleRequest);
        }
        Ok(Admission::Waiting)
    }

    /// Records the validator's current round, and refuses the bundles that have waited too long for a
    /// batch. Their clients hold the only long queue, in which the oldest bundle is served first.
    pub fn record_round(&self, now_ms: u64, round: Round) {
        if self.round.swap(round, Ordering::Relaxed) == round {
            return;
        }
        let timing = self.get_timing();
        let mut debtors = self.debtors.lock();
        debtors.set_timing(timing);
        debtors.start_round(1000 * now_ms, round);
        drop(debtors);
        let unsealed = self.waiters.lock().remove_unsealed(round);
        for (copy, waiters) in unsealed {
            self.refund_credit(copy.quota_id, copy.charged_weight);
            let message = ServerMessage::Refused(self.build_overload_refusal());
            waiters.iter().for_each(|waiter| waiter.recipient.send_message(&message));
        }
    }

    /// Records that the validator has stored `batch`, which may be its own.
    pub fn record_stored_batch(&self, now_ms: u64, batch: &HashedBatch) {
        let configuration = self.store.get_configuration();
        let age_rounds = self.round.load(Ordering::Relaxed).saturating_sub(batch.id.name.round);
        let (mut waiters, mut debtors) = (self.waiters.lock(), self.debtors.lock());
        let (name, is_own) = (batch.id.name, batch.id.name.author == self.own_index);
        for (bundle, digest) in batch.batch.bundles.iter().zip(&batch.bundle_digests) {
            let is_first = waiters.progress.record_bundle(digest, name);
            if is_own {
                let stage = if is_first { CopyStage::SealedFirst } else { CopyStage::Superseded };
                waiters.record_dequeuing(digest, stage);
            } else if is_first && waiters.is_awaited(digest) {
                waiters.progress.watch_bundle(digest, name);
            }
            // Anyone can sign a bundle that names a debtor and an unknown key.
            if is_first && let Some(key) = configuration.get_current_signing_key(bundle) {
                let debtor = get_quota_id(&configuration, bundle.debtor, &key);
                let load = BundleLoad::new(bundle);
                if age_rounds <= MAX_CHARGED_AGE_ROUNDS {
                    debtors.record_stored(1000 * now_ms, debtor, name, load);
                } else {
                    // A Byzantine author can give a new batch any round that a block may still include.
                    let weight = if age_rounds <= BATCH_WINDOW_ROUNDS { load.weight } else { 0 };
                    debtors.record_stored_late(
                        1000 * now_ms,
                        debtor,
                        BundleLoad { weight, ..load },
                    );
                }
            }
        }
        let available =
            waiters.progress.record_stored(now_ms, batch.id, !batch.bundle_digests.is_empty());
        waiters.withdraw_copies(&available);
    }

    /// Records that the batches `ids` have 2f + 1 READYs. Returns whether that completes a later
    /// round, which may have overtaken the bundles of standbys.
    pub fn record_proposable_batches(&self, ids: &[BatchId]) -> bool {
        if ids.is_empty() {
            return false;
        }
        let mut waiters = self.waiters.lock();
        let previous_round = waiters.progress.get_available_round();
        for &id in ids {
            let available = waiters.progress.record_proposable(id);
            waiters.withdraw_copies(&available);
        }
        waiters.has_checks() && waiters.progress.get_available_round() > previous_round
    }

    /// Forgets the known batches. A handover voids those that no block includes.
    pub fn forget_batches(&self) {
        self.waiters.lock().progress.forget_batches();
    }

    /// Forgets old requests and those of closed connections.
    pub fn remove_expired(&self, now_ms: u64) {
        self.waiters.lock().remove_expired(now_ms);
    }

    fn create_waiter(
        &self,
        now_ms: u64,
        recipient: &R,
        ids: Arc<[TransferId]>,
    ) -> Result<Waiter<R>, Refusal> {
        let create_semaphore = || Arc::new(Semaphore::new(MAX_AWAITED_IDS));
        let permit = Arc::clone(
            self.awaited_ids
                .lock()
                .entry(recipient.get_quota_id())
                .or_insert_with(create_semaphore),
        )
        .try_acquire_many_owned(ids.len().max(MIN_CHARGED_IDS) as u32)
        .map_err(|_| Refusal::Overloaded { retry_after_ms: RETRY_AFTER_MS })?;
        let (recipient, permit) = (recipient.clone(), Arc::new(permit));
        Ok(Waiter {
            recipient,
            ids,
            is_looked_up: false,
            is_standby: false,
            class: BundleClass::Payment,
            registered_at_ms: now_ms,
            permit,
        })
    }

    /// A new block may have answered the waiter meanwhile.
    fn take_executed(&self, digest: Digest, recipient: &R, found: FoundEntries) -> Admission<R> {
        let waiter = self.waiters.lock().remove_waiter(digest, recipient);
        waiter.map_or(Admission::Waiting, |waiter| Admission::Executed(waiter, found))
    }
}

/// An honest client may not yet know that its key is revoked, and takes `Invalid` for misbehavior.
fn refuse_authority(error: AuthorityError) -> Refusal {
    match error {
        AuthorityError::UnknownKey => Refusal::NotReady,
        AuthorityError::TooFewApprovals(_) => refuse_bundle(error),
    }
}

pub(crate) fn refuse_bundle(error: impl std::error::Error) -> Refusal {
    Refusal::Invalid(error.to_string())
}

#[cfg(test)]
mod tests {
    use pelham_execution::testing::TestChain;

    use super::*;

    #[test]
    fn a_removed_member_without_a_limit_does_not_end_the_shares_by_rate() {
        let mut configuration = Configuration::from_genesis(&TestChain::new(6, 1).keys.genesis);
        for account in &mut configuration.members[1..] {
            account.max_transfers_per_second = Some(100);
        }
        configuration.members[0].status = pelham_types::AccountStatus::Removed;
        let limits = Vec::from_iter(iter_rate_limits(&configuration).map(|(_, limit)| limit));
        assert_eq!(limits, [Some(100); 5]);
    }
}
