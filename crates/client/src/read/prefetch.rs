//! Obtains incoming payloads before their transfers are certified.
//!
//! Every gateway pushes the payloads that it seals. While some pushes are missing, the best read
//! replicas also announce the member's instructions in available batches, and are asked for the
//! payloads that have not arrived.

use std::{
    pin::pin,
    sync::{Arc, Weak},
    time::Duration,
};

use bytes::Bytes;
use futures_util::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use pelham_flow::{
    Verdict,
    config::{ANNOUNCEMENT_LEASE_US, ANNOUNCER_COUNT, FAULT_MEMORY_US, ReadTiming},
};
use pelham_types::{
    AccountId, Instruction, MemberSet, Partition, ValidatorIndex,
    client_protocol::{ClientRequest, MAX_PAGE_PAYLOADS, ServerMessage},
};
use tokio::{
    sync::{Notify, watch},
    task::JoinSet,
    time::{Instant, MissedTickBehavior, interval, sleep, sleep_until, timeout},
};

use super::{
    Reader,
    announcers::{AnnouncerRanking, PeriodRecord},
    congestion::CongestionControl,
    push_cache::{AnnouncedPayload, PayloadOrigin, PushCache, PushError, VerifiedPush},
};

/// The time between the handshakes with two validators, so that 120 take a quarter of a second.
const SUBSCRIPTION_INTERVAL: Duration = Duration::from_millis(2);
/// The least time between two subscriptions at the same validator. It doubles with each failure.
const MIN_RESUBSCRIPTION_DELAY: Duration = Duration::from_millis(200);
const MAX_RESUBSCRIPTION_DELAY: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Further requests would queue in the announcer's connection until they are overdue and repeated.
const MAX_ANNOUNCER_REQUESTS: u32 = 8;
/// Announcements, which add a tenth to a creditor's download, end after this many pushed payloads
/// without a period that needs them.
const MAX_HIT_COUNT: u64 = 16_384;

#[derive(Default)]
pub(super) struct Prefetcher {
    pub cache: Mutex<PushCache>,
    pub arrival_signal: Notify,
    /// The candidates for announcers, in an order that a group of members shares.
    announcer_order: Vec<ValidatorIndex>,
    tasks: Mutex<Weak<PrefetchTasks>>,
    demand: watch::Sender<PushDemand>,
}

/// What gateways should push.
#[derive(Default)]
struct PushDemand {
    /// The partition of each [`Subscription`].
    partitions: Vec<Partition>,
    is_paused: bool,
}

/// The payloads of `partition` are prefetched while a stream holds this.
pub(super) struct Subscription {
    partition: Partition,
    tasks: Arc<PrefetchTasks>,
}

/// What all subscriptions of a client share.
struct PrefetchTasks {
    reader: Arc<Reader>,
    _tasks: JoinSet<()>,
}

impl Prefetcher {
    pub fn new(validator_count: usize, announcer_order: Vec<ValidatorIndex>) -> Self {
        Self {
            cache: Mutex::new(PushCache::new(validator_count)),
            announcer_order,
            ..Self::default()
        }
    }
}

impl PushDemand {
    /// The own validator's pushes cross no link between banks, so a pause would only add their bytes to it.
    fn get_partition(&self, is_own_validator: bool) -> Partition {
        let partitions = self.partitions.iter().filter(|_| is_own_validator || !self.is_paused);
        partitions.fold(Partition::NONE, |united, partition| united | *partition)
    }
}

impl Drop for Subscription {
    fn drop(&mut self) {
        self.tasks.reader.prefetcher.demand.send_modify(|PushDemand { partitions, .. }| {
            let index = partitions.iter().position(|partition| *partition == self.partition);
            partitions.swap_remove(index.expect("each subscription has added its partition"));
        });
    }
}

impl Drop for PrefetchTasks {
    fn drop(&mut self) {
        self.reader.prefetcher.cache.lock().clear_payloads();
    }
}

impl Reader {
    pub(super) fn subscribe_to_payloads(self: &Arc<Self>, partition: Partition) -> Subscription {
        self.prefetcher.demand.send_modify(|demand| demand.partitions.push(partition));
        let mut current = self.prefetcher.tasks.lock();
        let tasks = current.upgrade().unwrap_or_else(|| {
            let mut tasks = JoinSet::new();
            for (index, validator) in (0..).zip(self.replicas.rank_peers()) {
                let delay =
                    SUBSCRIPTION_INTERVAL * u32::saturating_sub(index, ANNOUNCER_COUNT as u32);
                tasks.spawn(self.clone().keep_subscription(validator, delay));
            }
            tasks.spawn(self.clone().renew_leases());
            let tasks = Arc::new(PrefetchTasks { reader: self.clone(), _tasks: tasks });
            *current = Arc::downgrade(&tasks);
            tasks
        });
        Subscription { partition, tasks }
    }

    async fn keep_subscription(self: Arc<Self>, validator: ValidatorIndex, delay: Duration) {
        sleep(delay).await;
        let mut delay = MIN_RESUBSCRIPTION_DELAY;
        loop {
            let started_at = Instant::now();
            let result = self.receive_payloads(validator).await;
            tracing::debug!(%validator, ?result, "a subscription to payloads has ended");
            if started_at.elapsed() > MAX_RESUBSCRIPTION_DELAY {
                delay = MIN_RESUBSCRIPTION_DELAY;
            }
            // A gateway whose load exceeds its credit doubles that with each subscription.
            if result != Err(PushError::CreditExhausted) {
                sleep_until(started_at + delay).await;
                delay = MAX_RESUBSCRIPTION_DELAY.min(2 * delay);
            }
            while !self.prefetcher.cache.lock().has_credit(self.replicas.get_time_us(), validator) {
                sleep(POLL_INTERVAL).await;
            }
        }
    }

    /// Runs until the connection to `validator` fails.
    async fn receive_payloads(&self, validator: ValidatorIndex) -> Result<(), PushError> {
        let mut demand = self.prefetcher.demand.subscribe();
        let subscribe = |partition| {
            self.connections.open_request(validator, ClientRequest::SubscribePayloads { partition })
        };
        let is_own = AccountId::from_genesis_validator(validator) == self.endpoint.member;
        let mut partition = demand.borrow().get_partition(is_own);
        let mut messages = subscribe(partition).await;
        let mut reads = FuturesUnordered::new();
        loop {
            tokio::select! {
                Some(result) = reads.next() => result?,
                Ok(()) = demand.changed() => {
                    let united = demand.borrow().get_partition(is_own);
                    if std::mem::replace(&mut partition, united) != united {
                        messages = subscribe(united).await;
                    }
                }
                message = messages.recv() => match message {
                    Some(Ok(ServerMessage::PushedPayloads(payloads))) => {
                        let size_bytes = payloads.iter().map(|(_, payload)| payload.len()).sum();
                        self.store_payloads(validator, payloads, PayloadOrigin::Gateway)?;
                        self.downloads.record_push(self.replicas.get_time_us(), size_bytes);
                    }
                    Some(Ok(ServerMessage::Announcement { sequence, instructions })) => {
                        reads.push(self.read_announced(validator, sequence, instructions));
                    }
                    _ => return Ok(()),
                },
            }
        }
    }

    fn store_payloads(
        &self,
        validator: ValidatorIndex,
        payloads: Vec<(Instruction, Bytes)>,
        origin: PayloadOrigin,
    ) -> Result<(), PushError> {
        let (push, now_us) = (VerifiedPush::new(payloads, origin)?, self.replicas.get_time_us());
        let result = self.prefetcher.cache.lock().insert_push(now_us, validator, push);
        self.prefetcher.arrival_signal.notify_waiters();
        result
    }

    /// Requests the payloads that have not arrived, and later those for which another announcer is
    /// overdue. An announcement may be false, so only announcers are asked before the certificate.
    async fn read_announced(
        &self,
        validator: ValidatorIndex,
        sequence: u64,
        instructions: Vec<Instruction>,
    ) -> Result<(), PushError> {
        let cache = &self.prefetcher.cache;
        if instructions.len() > MAX_PAGE_PAYLOADS || !cache.lock().announcers.contains(validator) {
            return Ok(());
        }
        let expires_at = Instant::now() + Duration::from_micros(ANNOUNCEMENT_LEASE_US / 2);
        let mark_requested = async |announced: &mut Vec<_>| {
            while self.replicas.ranking.lock().count_requests(validator) >= MAX_ANNOUNCER_REQUESTS {
                if Instant::now() >= expires_at {
                    announced.clear();
                    break;
                }
                sleep(POLL_INTERVAL).await;
            }
            let now_us = self.replicas.get_time_us();
            let due_at_us = now_us + self.get_announced_timeout_us();
            cache.lock().mark_requested(now_us, due_at_us, validator, announced)
        };
        let mut announced = Vec::from_iter((0..).zip(instructions));
        let missing = mark_requested(&mut announced).await;
        let hedge = async {
            let mut overdue = Vec::new();
            while overdue.is_empty() && !announced.is_empty() {
                let due_at_us = {
                    let cache = cache.lock();
                    announced.iter().filter_map(|(_, x)| cache.get_due_time_us(x)).max()
                };
                self.replicas.wait_until(due_at_us.or(Some(0))).await;
                overdue = mark_requested(&mut announced).await;
            }
            self.request_announced(validator, sequence, overdue).await
        };
        tokio::try_join!(self.request_announced(validator, sequence, missing), hedge).map(drop)
    }

    /// Returns the time after which a request for announced payloads is overdue.
    pub(super) fn get_announced_timeout_us(&self) -> u64 {
        let timing = ReadTiming::new(self.endpoint.network.genesis.timing);
        self.replicas.ranking.lock().get_hedge_delay_us() - timing.announced_discount_us
    }

    async fn request_announced(
        &self,
        validator: ValidatorIndex,
        sequence: u64,
        announced: Vec<AnnouncedPayload>,
    ) -> Result<(), PushError> {
        if announced.is_empty() {
            return Ok(());
        }
        let now_us = self.replicas.get_time_us();
        let (indexes, requested): (_, Vec<_>) = announced.into_iter().unzip();
        let request = ClientRequest::AnnouncedPayloads { sequence, indexes };
        let tracker = self.replicas.track_request(validator);
        let mut response = pin!(self.connections.send_request(validator, request));
        let delay = Duration::from_micros(self.get_announced_timeout_us());
        let timely_response = timeout(delay, &mut response).await.ok();
        let is_timely = matches!(timely_response, Some(Ok(ServerMessage::Payloads(_))));
        self.prefetcher.cache.lock().period.record_request(validator, is_timely);
        let response = match timely_response {
            Some(response) => response,
            None => response.await,
        };
        let Ok(ServerMessage::Payloads(results)) = response else {
            tracker.record_verdict(Verdict::Failed);
            return Ok(());
        };
        let (payload_count, pairs) = (requested.len(), requested.into_iter().zip(results));
        let mut payloads =
            Vec::from_iter(pairs.filter_map(|(x, result)| Some((x, result.into_result().ok()?))));
        let elapsed_ms = (self.replicas.get_time_us() - now_us) / 1000;
        tracing::debug!(
            validator = validator.0,
            payload_count,
            elapsed_ms,
            "read announced payloads"
        );
        let verdict =
            if payloads.len() == payload_count { Verdict::Complete } else { Verdict::Partial };
        // The slower announcer must not lose credit for its copies.
        self.prefetcher.cache.lock().retain_awaited(&mut payloads);
        let result = self.store_payloads(validator, payloads, PayloadOrigin::Announcer);
        tracker.record_verdict(if result.is_ok() { verdict } else { Verdict::Failed });
        result
    }

    /// Selects the announcers for each period, and renews their leases.
    async fn renew_leases(self: Arc<Self>) {
        let renew_lease = async |validator| {
            let request = ClientRequest::SubscribeAnnouncements;
            let response = self.connections.send_request(validator, request).await;
            matches!(response, Ok(ServerMessage::Announcement { .. })).then_some(validator)
        };
        // The first leases need their subscriptions.
        sleep(4 * SUBSCRIPTION_INTERVAL).await;
        let mut timer = interval(Duration::from_micros(ANNOUNCEMENT_LEASE_US / 2));
        timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        // The readers of a large bank's partitions each have their own announcers.
        let mut order = self.prefetcher.announcer_order.clone();
        let partition = self.prefetcher.demand.borrow().partitions.first().copied();
        let offset = ANNOUNCER_COUNT * partition.map_or(0, Partition::get_first_bucket) as usize;
        let offset = offset.checked_rem(order.len()).unwrap_or(0);
        order.rotate_left(offset);
        let mut ranking = AnnouncerRanking::new(order);
        let (mut renewals, mut unresponsive) = (FuturesUnordered::new(), MemberSet::default());
        let horizon_us = ReadTiming::new(self.endpoint.network.genesis.timing).download_horizon_us;
        let mut congestion = CongestionControl::new(self.replicas.get_time_us(), horizon_us);
        let mut last_miss = (Instant::now(), self.get_pushed_payload_count());
        loop {
            tokio::select! {
                Some(confirmed) = renewals.next() => {
                    Option::into_iter(confirmed).for_each(|x| unresponsive.remove(x));
                    continue;
                }
                _ = timer.tick() => {}
            }
            let now_us = self.replicas.get_time_us();
            self.downloads.end_period(now_us, &mut congestion);
            let is_paused = !congestion.allows_pushes();
            (self.prefetcher.demand)
                .send_if_modified(|x| std::mem::replace(&mut x.is_paused, is_paused) != is_paused);
            // Announcements and their reads would take the link from the older payloads.
            let is_backlogged = self.downloads.is_backlogged(now_us);
            let mut cache = self.prefetcher.cache.lock();
            cache.push_timeout_us = congestion.get_push_timeout_us();
            let record = std::mem::take(&mut cache.period);
            let PeriodRecord { claimed_count, miss_count, .. } = record;
            let announcer_count = cache.announcers.len();
            tracing::debug!(
                claimed_count,
                miss_count,
                announcer_count,
                "a period of pushes has ended"
            );
            if record.needs_announcements() {
                last_miss = (Instant::now(), cache.claimed_count);
            }
            ranking.end_period(now_us, cache.announcers, unresponsive, &record);
            let is_needed = !is_backlogged
                && congestion.allows_announcements()
                && last_miss.0.elapsed() < Duration::from_micros(FAULT_MEMORY_US)
                && cache.claimed_count - last_miss.1 < MAX_HIT_COUNT;
            cache.announcers =
                if is_needed { ranking.select_announcers(now_us) } else { MemberSet::default() };
            unresponsive = cache.announcers;
            renewals.extend(cache.announcers.iter().map(&renew_lease));
        }
    }
}
