//! The connections to gateways, and their ranking.
//!
//! The pool has the first responsive gateways in the client's own random order, and all of them are
//! standbys in turn. False reports can change which of them are primaries, but cannot remove an
//! honest gateway from the pool.

use std::collections::BTreeMap;

use pelham_flow::config::{
    MAX_FALSE_REQUEST_RATE, STANDBY_COUNT, TIMEOUT_STANDBY_COUNT, get_reordering_ms,
};
use pelham_types::{
    Height, MemberSet, Timing, ValidatorIndex, client_protocol::HEARTBEAT_INTERVAL,
};

use super::{
    Action, BundleId, RouterConfig, approach_median,
    route::Route,
    upload_probe::{PROBE_WEIGHT, UploadSample},
};

/// The longest gap between the heartbeats of a responsive gateway.
const MAX_GAP_MS: u64 = HEARTBEAT_INTERVAL.as_millis() as u64 + 100;
/// The time before a closed connection is opened again.
const RECONNECT_MS: u64 = 1000;
/// The time after which a connection without a ready heartbeat is abandoned. It has long had a substitute.
const CONNECT_TIMEOUT_MS: u64 = 30_000;
/// The most doublings of the pause after consecutive refusals.
const MAX_DOUBLINGS: u32 = 4;
/// The longest pause that a gateway can ask for.
const MAX_PAUSE_MS: u64 = 1000;
/// The blocks by which a responsive gateway may be behind a verified certificate, beyond those that
/// fit between two of its heartbeats.
const MAX_LAG_BLOCKS: u64 = 2;
/// Gateways up to this failure rate rank equally. An attacker silences only honest ones, so a finer
/// ranking would favor the Byzantine ones. One failure takes an untested gateway above it.
const TOLERATED_FAILURE_RATE: f64 = 0.45;
const INITIAL_FAILURE_RATE: f64 = 0.36;
/// The time constant with which failures are forgotten.
const FAILURE_MEMORY_MS: f64 = 120_000.0;
/// The same for a standby's false requests, while the client is idle and so learns nothing new.
const FALSE_REQUEST_MEMORY_MS: f64 = 5000.0;
/// A client with several primaries connects to this many gateways for each, to find near ones.
const CONNECTIONS_PER_PRIMARY: usize = 4;
/// A gateway is late while over this share of its recent bundles were overtaken. One that
/// slows down gradually raises the median latency too, so its bundles never count as failures.
const MAX_OVERTAKEN_RATE: f64 = 0.6;
/// The share at which a near gateway loses its preference. All Byzantine ones may be near.
const MAX_NEAR_OVERTAKEN_RATE: f64 = 0.3;
/// The time constant with which that share decays, because a gateway without bundles cannot improve it.
const OVERTAKEN_MEMORY_MS: f64 = 20_000.0;
/// No near gateway is preferred while this many more of them are failing than proven.
const MAX_FAILING_NEAR_EXCESS: usize = 2;

#[derive(Clone, Copy)]
enum Connection {
    Closed {
        retry_at_ms: u64,
    },
    Connecting {
        since_ms: u64,
    },
    /// `heard_at_ms` is the time of the last heartbeat in which the gateway was ready.
    Open {
        heard_at_ms: u64,
        height: Height,
    },
}

#[derive(Clone, Copy)]
pub(super) struct Upload {
    sent_at_ms: u64,
    /// `None` for a probe.
    pub bundle: Option<BundleId>,
    pub weight: u32,
}

#[derive(Clone)]
struct Gateway {
    connection: Connection,
    /// Whether the current connection opened in half of the three configured round trips that it needs.
    is_near: bool,
    /// A moving average over the bundles that it was sent first: whether it was overtaken there.
    overtaken_rate: f64,
    /// The tick that it has reported on the current connection, or 0.
    tick_ms: u64,
    /// A moving average over the bundles that it was sent.
    failure_rate: f64,
    /// The uploads that it has not acknowledged, by its index on the connection.
    uploads: BTreeMap<u64, Upload>,
    /// The number of uploads on the current connection.
    submit_count: u64,
    /// A moving average over the bundles that it awaited: whether it asked for a timely one.
    false_request_rate: f64,
    /// The most unacknowledged uploads: 1 after a refusal, and one more for each acknowledgement. So a
    /// client that all gateways refuse does not upload its backlog again and again.
    max_upload_count: usize,
    /// The refusals since the last delivery, counting one for each pause.
    refusal_count: u32,
    paused_until_ms: u64,
    /// The same for bundles with priority, which a refusal of payments does not pause.
    priority_paused_until_ms: u64,
    /// The pool's `request_count` at its last `Submit`, and at its last `Await`.
    submit_sequence: u64,
    await_sequence: u64,
}

pub(super) struct GatewayPool {
    config: RouterConfig,
    gateways: Vec<Gateway>,
    /// The gateways that send heartbeats, are ready, and are not behind `verified_height`, best first.
    responsive: Vec<ValidatorIndex>,
    /// The gateways that hold a bundle which standbys have asked for.
    overtaken: MemberSet,
    spread: usize,
    request_count: u64,
    now_ms: u64,
    median_ack_delay_ms: u64,
    /// The shortest time to open a connection, which covers a few of the client's own round trips.
    min_connect_ms: Option<u64>,
    /// The configured timing, with the tick that the gateways report.
    pub timing: Timing,
    pub verified_height: Height,
    pub min_gateway_count: usize,
}

impl GatewayPool {
    pub fn new(config: RouterConfig) -> Self {
        let gateway = Gateway {
            connection: Connection::Closed { retry_at_ms: 0 },
            is_near: false,
            overtaken_rate: 0.0,
            tick_ms: 0,
            failure_rate: INITIAL_FAILURE_RATE,
            uploads: BTreeMap::new(),
            submit_count: 0,
            false_request_rate: 0.0,
            max_upload_count: usize::MAX,
            refusal_count: 0,
            paused_until_ms: 0,
            priority_paused_until_ms: 0,
            submit_sequence: 0,
            await_sequence: 0,
        };
        Self {
            gateways: vec![gateway; config.gateway_order.len()],
            median_ack_delay_ms: get_reordering_ms(config.timing),
            timing: config.timing,
            config,
            responsive: Vec::new(),
            overtaken: MemberSet::default(),
            spread: 1,
            min_connect_ms: None,
            request_count: 0,
            now_ms: 0,
            verified_height: 0,
            min_gateway_count: 0,
        }
    }

    fn get_gateway(&self, index: ValidatorIndex) -> &Gateway {
        &self.gateways[usize::from(index)]
    }

    fn get_gateway_mut(&mut self, index: ValidatorIndex) -> &mut Gateway {
        &mut self.gateways[usize::from(index)]
    }

    pub fn count_responsive(&self) -> usize {
        self.responsive.len()
    }

    /// Returns whether this is the connection's first heartbeat with the `height` of a ready gateway.
    pub fn handle_heartbeat(
        &mut self,
        now_ms: u64,
        index: ValidatorIndex,
        height: Option<Height>,
    ) -> bool {
        let gateway = &mut self.gateways[usize::from(index)];
        if let Connection::Connecting { since_ms } = gateway.connection {
            gateway.is_near |= 2 * (now_ms - since_ms) < 3 * self.timing.round_trip_ms;
        }
        let Some(height) = height else { return false };
        let connection = Connection::Open { heard_at_ms: now_ms, height };
        let previous = std::mem::replace(&mut gateway.connection, connection);
        let Connection::Connecting { since_ms } = previous else { return false };
        self.min_connect_ms = Some(self.min_connect_ms.unwrap_or(u64::MAX).min(now_ms - since_ms));
        true
    }

    pub fn handle_tick(&mut self, index: ValidatorIndex, tick_ms: u64) {
        self.get_gateway_mut(index).tick_ms = tick_ms.min(Timing::MAX_TICK_MS);
    }

    /// Adopts the lower quartile of the reported ticks. A false long one would delay every copy.
    fn update_timing(&mut self) {
        let mut ticks_ms =
            Vec::from_iter(self.responsive.iter().map(|&x| self.get_gateway(x).tick_ms));
        ticks_ms.sort_unstable();
        if let Some(&tick_ms) = ticks_ms.get(ticks_ms.len() / 4).filter(|_| ticks_ms.len() > 2) {
            self.timing.tick_ms = tick_ms.max(self.config.timing.tick_ms);
        }
    }

    /// Returns the acknowledged upload, and what it shows about the client's uplink.
    pub fn handle_ack(
        &mut self,
        now_ms: u64,
        index: ValidatorIndex,
    ) -> Option<(Upload, Option<UploadSample>)> {
        let gateway = self.get_gateway_mut(index);
        let (_, upload @ Upload { sent_at_ms, bundle, weight }) = gateway.uploads.pop_first()?;
        gateway.max_upload_count = gateway.max_upload_count.saturating_add((weight > 0).into());
        let delay_ms = now_ms - sent_at_ms;
        if bundle.is_some() {
            approach_median(&mut self.median_ack_delay_ms, delay_ms);
        }
        let prompt_ms = self.get_prompt_ack_ms();
        let sample = (weight >= PROBE_WEIGHT && !self.is_own(index)).then(|| {
            let excess_ms_per_weight =
                delay_ms.saturating_sub(prompt_ms) as f64 / f64::from(weight);
            UploadSample { sent_at_ms, excess_ms_per_weight }
        });
        Some((upload, sample))
    }

    /// Returns the longest time to an acknowledgement that shows no slow uplink.
    fn get_prompt_ack_ms(&self) -> u64 {
        2 * get_reordering_ms(self.timing) + self.min_connect_ms.unwrap_or(0) / 3
    }

    /// Returns whether the median upload is slow. A minority of gateways cannot cause that.
    pub fn are_acks_slow(&self) -> bool {
        self.median_ack_delay_ms > self.get_prompt_ack_ms()
    }

    /// Returns whether the gateway has yet to acknowledge an upload of `bundle`.
    pub fn has_upload(&self, index: ValidatorIndex, bundle: BundleId) -> bool {
        self.get_gateway(index).uploads.values().any(|upload| upload.bundle == Some(bundle))
    }

    /// Returns whether `index` may be the member's own validator, which is not behind its uplink.
    fn is_own(&self, index: ValidatorIndex) -> bool {
        index == self.config.gateway_order[0]
    }

    /// Returns the time that a full upload window should take: a few of the client's round trips.
    pub fn get_upload_horizon_ms(&self) -> u64 {
        5 * get_reordering_ms(self.timing) + self.min_connect_ms.unwrap_or(0)
    }

    pub fn cancel_upload(&mut self, index: ValidatorIndex, submit_index: u64) {
        self.get_gateway_mut(index).uploads.remove(&submit_index);
    }

    /// Pauses the gateway for `retry_after_ms`, doubled for each earlier pause since a delivery.
    pub fn handle_refusal(&mut self, now_ms: u64, index: ValidatorIndex, retry_after_ms: u64) {
        let pause_ms = retry_after_ms.min(MAX_PAUSE_MS).max(self.timing.get_round_ms());
        let gateway = self.get_gateway_mut(index);
        gateway.max_upload_count = 1;
        if now_ms >= gateway.paused_until_ms {
            gateway.paused_until_ms = now_ms + (pause_ms << gateway.refusal_count);
            gateway.refusal_count = MAX_DOUBLINGS.min(gateway.refusal_count + 1);
        }
    }

    /// Extends the gateway's current pause to bundles with priority.
    pub fn pause_priority(&mut self, index: ValidatorIndex) {
        let gateway = self.get_gateway_mut(index);
        gateway.priority_paused_until_ms = gateway.paused_until_ms;
    }

    pub fn get_responsive(&self) -> &[ValidatorIndex] {
        &self.responsive
    }

    pub fn close_connection(&mut self, now_ms: u64, index: ValidatorIndex) {
        self.responsive.retain(|&other| other != index);
        self.get_gateway_mut(index).uploads.clear();
        self.get_gateway_mut(index).submit_count = 0;
        self.get_gateway_mut(index).tick_ms = 0;
        self.get_gateway_mut(index).is_near = false;
        self.get_gateway_mut(index).connection =
            Connection::Closed { retry_at_ms: now_ms + RECONNECT_MS };
    }

    /// Lets each closed connection be opened again at once.
    pub fn cancel_reconnect_delays(&mut self) {
        for gateway in &mut self.gateways {
            if let Connection::Closed { retry_at_ms } = &mut gateway.connection {
                *retry_at_ms = 0;
            }
        }
    }

    /// Records that the gateway's copy of a bundle was executed in time.
    pub fn record_success(&mut self, index: ValidatorIndex) {
        let gateway = self.get_gateway_mut(index);
        (gateway.failure_rate, gateway.refusal_count) = (0.75 * gateway.failure_rate, 0);
    }

    pub fn record_failure(&mut self, index: ValidatorIndex) {
        let Gateway { failure_rate, .. } = self.get_gateway_mut(index);
        *failure_rate += (1.0 - *failure_rate) / 4.0;
    }

    /// The timeout grows with the usual delay, so that it does not expire on a loaded machine.
    pub fn get_ack_timeout_ms(&self) -> u64 {
        let timing = self.timing;
        get_reordering_ms(timing).max(timing.get_round_ms())
            + 4 * self.median_ack_delay_ms.saturating_sub(timing.round_trip_ms)
    }

    /// Returns whether the acknowledgement of a `Submit` from `sent_at_ms` or earlier is overdue.
    pub fn is_ack_overdue(&self, index: ValidatorIndex, sent_at_ms: u64) -> bool {
        let since_ms = self.get_gateway(index).uploads.values().next().map(|x| x.sent_at_ms);
        since_ms.is_some_and(|x| x <= sent_at_ms && x + self.get_ack_timeout_ms() < self.now_ms)
    }

    /// Returns the time in which a near gateway answers a ping, unless it is cut off or short of CPU time.
    pub fn get_ping_timeout_ms(&self) -> u64 {
        self.timing.round_trip_ms / 3
    }

    /// Returns whether a ping would show within its timeout that the gateway is reachable.
    pub fn is_pingable(&self, index: ValidatorIndex) -> bool {
        let gateway = self.get_gateway(index);
        gateway.is_near
            && gateway.uploads.is_empty()
            && !self.is_own(index)
            && !self.are_acks_slow()
    }

    fn is_ping_overdue(&self, index: ValidatorIndex) -> bool {
        let oldest = self.get_gateway(index).uploads.values().next();
        oldest.is_some_and(|x| {
            x.weight == 0 && x.sent_at_ms + self.get_ping_timeout_ms() < self.now_ms
        })
    }

    /// Records whether a bundle was overtaken at the gateway: most standbys asked for it, or it was refused.
    pub fn record_overtaking(&mut self, index: ValidatorIndex, is_overtaken: bool) {
        let rate = &mut self.get_gateway_mut(index).overtaken_rate;
        *rate += (f64::from(u8::from(is_overtaken)) - *rate) / 8.0;
    }

    pub fn is_proven(&self, index: ValidatorIndex) -> bool {
        self.get_gateway(index).failure_rate < INITIAL_FAILURE_RATE
    }

    /// Returns whether the standby's requests count as evidence of a loss.
    pub fn is_credible(&self, index: ValidatorIndex) -> bool {
        self.get_gateway(index).false_request_rate <= MAX_FALSE_REQUEST_RATE
    }

    /// Records whether the standby of a completed bundle has asked for it without need.
    pub fn record_request_verdict(&mut self, index: ValidatorIndex, is_false: bool) {
        let rate = &mut self.get_gateway_mut(index).false_request_rate;
        *rate += (f64::from(u8::from(is_false)) - *rate) / 8.0;
    }

    /// Records that the client has had no unfinished bundle for `idle_ms`.
    pub fn record_idle_time(&mut self, idle_ms: u64) {
        let decay = (-(idle_ms as f64) / FALSE_REQUEST_MEMORY_MS).exp();
        self.gateways.iter_mut().for_each(|gateway| gateway.false_request_rate *= decay);
    }

    /// Records the upload of `bundle`, or of a probe, whose bytes have `weight`.
    pub fn record_upload(&mut self, index: ValidatorIndex, bundle: Option<BundleId>, weight: u32) {
        self.request_count += 1;
        let gateway = &mut self.gateways[usize::from(index)];
        gateway.submit_sequence = self.request_count;
        gateway
            .uploads
            .insert(gateway.submit_count, Upload { sent_at_ms: self.now_ms, bundle, weight });
        gateway.submit_count += 1;
    }

    pub fn record_await(&mut self, index: ValidatorIndex) {
        self.request_count += 1;
        self.get_gateway_mut(index).await_sequence = self.request_count;
    }

    fn are_near_gateways_failing(&self) -> bool {
        let rates = self.gateways.iter().filter(|x| x.is_near).map(|x| x.failure_rate);
        let proven_count = rates.clone().filter(|&rate| rate < INITIAL_FAILURE_RATE).count();
        rates.filter(|&rate| rate > TOLERATED_FAILURE_RATE).count()
            > proven_count + MAX_FAILING_NEAR_EXCESS
    }

    fn update_ranking(&mut self, overtaken: MemberSet) {
        let RouterConfig { gateway_order, timing } = &self.config;
        let lag_blocks =
            MAX_LAG_BLOCKS + (MAX_GAP_MS + timing.round_trip_ms) / timing.get_round_ms();
        let mut responsive = gateway_order.clone();
        responsive.retain(|&index| {
            matches!(self.get_gateway(index).connection, Connection::Open { heard_at_ms, height }
                if self.now_ms <= heard_at_ms + MAX_GAP_MS
                    && height >= self.verified_height.saturating_sub(lag_blocks))
        });
        // All clients of a heavy member have the same first gateway, so they avoid it.
        let is_shared = |index| self.spread > 1 && self.is_own(index);
        let get_rate = |index| self.get_gateway(index).failure_rate.max(TOLERATED_FAILURE_RATE);
        let prefers_near = self.spread > 1 && !self.are_near_gateways_failing();
        responsive.sort_by_key(|&index| {
            let Gateway { is_near, overtaken_rate, .. } = *self.get_gateway(index);
            let is_late = overtaken.contains(index)
                || self.is_ack_overdue(index, self.now_ms)
                || self.is_ping_overdue(index)
                || overtaken_rate > MAX_OVERTAKEN_RATE;
            let is_preferred = prefers_near && is_near && overtaken_rate < MAX_NEAR_OVERTAKEN_RATE;
            (is_shared(index), (100.0 * get_rate(index)) as u8, is_late, !is_preferred)
        });
        (self.responsive, self.overtaken) = (responsive, overtaken);
    }

    /// Connects to gateways until enough are usable or about to be. Closes the connections that are
    /// silent, because TCP has backed off, and the idle ones beyond twice the target.
    pub fn poll_connections<'a>(
        &mut self,
        now_ms: u64,
        spread: usize,
        routes: impl Iterator<Item = &'a Route>,
    ) -> Vec<Action> {
        let [decay, overtaken_decay] = [FAILURE_MEMORY_MS, OVERTAKEN_MEMORY_MS]
            .map(|memory_ms| (-((now_ms - self.now_ms) as f64) / memory_ms).exp());
        self.gateways.iter_mut().for_each(|Gateway { failure_rate, overtaken_rate, .. }| {
            *overtaken_rate *= overtaken_decay;
            *failure_rate = failure_rate.min(INITIAL_FAILURE_RATE).max(*failure_rate * decay)
        });
        (self.now_ms, self.spread) = (now_ms, spread);
        let (mut in_use, mut overtaken, mut timeout_count): (MemberSet, MemberSet, u32) =
            Default::default();
        for route in routes {
            (in_use, overtaken) =
                (in_use.unite(&route.primaries), overtaken.unite(&route.overtaken));
            timeout_count = timeout_count.max(route.timeout_count);
        }
        self.update_ranking(overtaken);
        self.update_timing();
        // Each failing or refusing primary needs a substitute, and each timeout new standbys.
        let is_failing = |&&index: &&ValidatorIndex| {
            let gateway = self.get_gateway(index);
            gateway.failure_rate > TOLERATED_FAILURE_RATE || now_ms < gateway.paused_until_ms
        };
        let failing_count =
            self.responsive.iter().filter(is_failing).count().min(spread + STANDBY_COUNT);
        let standby_count = STANDBY_COUNT + 1 + TIMEOUT_STANDBY_COUNT * timeout_count as usize;
        let primary_count = if spread > 1 { CONNECTIONS_PER_PRIMARY * spread } else { 1 };
        let target_count =
            self.min_gateway_count.max(primary_count + failing_count + standby_count);
        let connect_ms = MAX_GAP_MS / 2 + 4 * self.config.timing.round_trip_ms;
        let responsive: MemberSet = self.responsive.iter().copied().collect();
        let is_candidate = |&index: &ValidatorIndex| match self.get_gateway(index).connection {
            Connection::Connecting { since_ms } => now_ms <= since_ms + connect_ms,
            _ => responsive.contains(index),
        };
        let mut candidates: MemberSet =
            self.config.gateway_order.iter().copied().filter(is_candidate).collect();
        let (mut actions, mut earlier_count) = (Vec::new(), 0);
        for index in self.config.gateway_order.clone() {
            let is_own = self.is_own(index);
            let connection = &mut self.get_gateway_mut(index).connection;
            let deadline_ms = match *connection {
                Connection::Closed { retry_at_ms } => {
                    // The own validator is the best gateway, also if others have replaced it.
                    if (is_own || candidates.len() < target_count) && now_ms >= retry_at_ms {
                        candidates.insert(index);
                        *connection = Connection::Connecting { since_ms: now_ms };
                        actions.push(Action::Connect(index));
                    }
                    continue;
                }
                Connection::Connecting { since_ms } => since_ms + CONNECT_TIMEOUT_MS,
                Connection::Open { heard_at_ms, .. } => heard_at_ms + RECONNECT_MS + connect_ms,
            };
            let is_surplus = earlier_count >= 2 * target_count && !in_use.contains(index);
            earlier_count += usize::from(candidates.contains(index));
            if is_surplus || now_ms > deadline_ms {
                self.close_connection(now_ms, index);
                actions.push(Action::Disconnect(index));
            }
        }
        actions
    }

    /// Returns the responsive ones of `gateways`, best first.
    pub fn rank_gateways(&self, gateways: MemberSet) -> Vec<ValidatorIndex> {
        let mut ranking = Vec::from_iter(gateways.iter().filter(|x| self.responsive.contains(x)));
        ranking.sort_by_key(|&index| {
            let failure_percent = (100.0 * self.get_gateway(index).failure_rate) as u8;
            (!self.is_credible(index), self.overtaken.contains(index), failure_percent)
        });
        ranking
    }

    /// Returns the least recently used of the best `spread` usable gateways that have the fewest
    /// unfinished uploads. Outside the best half of all gateways, failing ones are left out, because
    /// copies of their bundles would use up the budget.
    pub fn select_primary(&self, has_priority: bool) -> Option<ValidatorIndex> {
        let is_needed = |&(rank, index): &(usize, ValidatorIndex)| {
            2 * rank < self.gateways.len()
                || self.get_gateway(index).failure_rate <= TOLERATED_FAILURE_RATE
        };
        let best = self
            .iter_usable(has_priority)
            .take(self.spread)
            .enumerate()
            .filter(is_needed)
            .map(|x| x.1);
        best.min_by_key(|&index| {
            let gateway = self.get_gateway(index);
            (gateway.uploads.len(), gateway.submit_sequence)
        })
    }

    /// Returns the best usable one of `pinged` that has acknowledged everything.
    pub fn select_reachable(
        &self,
        pinged: MemberSet,
        has_priority: bool,
    ) -> Option<ValidatorIndex> {
        self.iter_usable(has_priority)
            .find(|&x| pinged.contains(x) && self.get_gateway(x).uploads.is_empty())
    }

    /// Returns the responsive gateway without an unfinished upload that has had none for the longest time.
    pub fn select_probe_target(&self) -> Option<ValidatorIndex> {
        let is_idle = |index| self.get_gateway(index).uploads.is_empty() && !self.is_own(index);
        let idle = self.responsive.iter().filter(|&&index| is_idle(index));
        idle.copied().min_by_key(|&index| self.get_gateway(index).submit_sequence)
    }

    /// Returns the responsive gateway that has not been made a standby for the longest time.
    pub fn select_standby(&self, excluded: MemberSet) -> Option<ValidatorIndex> {
        let others = self.responsive.iter().copied().filter(|&index| !excluded.contains(index));
        others.min_by_key(|&index| self.get_gateway(index).await_sequence)
    }

    fn iter_usable(&self, has_priority: bool) -> impl Iterator<Item = ValidatorIndex> {
        self.responsive.iter().copied().filter(move |&index| {
            let gateway = self.get_gateway(index);
            let paused_until_ms = if has_priority {
                gateway.priority_paused_until_ms
            } else {
                gateway.paused_until_ms
            };
            self.now_ms >= paused_until_ms && gateway.uploads.len() < gateway.max_upload_count
        })
    }
}
