//! A seeded model of a network of gateways, around one real router.
//!
//! A gateway seals its bundles at the start of a round. The batch is available one and a half
//! rounds later, and certified four rounds later, or after further rounds if their blocks are empty.

use std::collections::BTreeMap;

use pelham_types::{
    Height, MemberSet, Timing, ValidatorIndex, client_protocol::HEARTBEAT_INTERVAL,
};
use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;

use pelham_client::routing::{
    Action, BundleId, GatewayEvent, POLL_INTERVAL_MS, Router, RouterConfig, Statistics,
};

pub const GATEWAY_COUNT: usize = 120;
const SILENCED_COUNT: usize = 10;
const STEP_MS: u64 = 10;
const CERTIFICATION_ROUNDS: u64 = 4;
/// The weight of a transfer of 2 KB, and of a bundle's signature.
const TRANSFER_WEIGHT: u64 = 2;
const SIGNATURE_WEIGHT: u64 = 16;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Behavior {
    Honest,
    /// Completes no handshake.
    Silent,
    /// Drops every bundle.
    Dropping,
    /// Drops every second bundle, at random.
    Intermittent,
    /// Seals each bundle a second late.
    Delaying,
    /// Seals each bundle late by a tenth of the elapsed time.
    Slowing,
    /// Shows its batches to too few validators for them to enter a block.
    Withholding,
    /// Is honest for a time of up to 10 s, and then withholding.
    Defecting,
    /// Drops every bundle, asks for every awaited one, and inflates its height.
    Lying,
    /// Drops every bundle, and sends nothing but heartbeats.
    Unresponsive,
    /// Refuses every request.
    Refusing,
    /// Each gateway has one of `MIXED_BEHAVIORS`. The client's own is honest for 3 seeds in 4.
    Mixed,
}

const MIXED_BEHAVIORS: [Behavior; 6] = [
    Behavior::Dropping,
    Behavior::Honest,
    Behavior::Withholding,
    Behavior::Dropping,
    Behavior::Honest,
    Behavior::Intermittent,
];

#[derive(Clone)]
pub struct Scenario {
    pub seed: u64,
    pub round_ms: u64,
    /// The genesis file's tick. A network that lacks CPU has longer rounds than two of these.
    pub tick_ms: u64,
    pub round_trip_ms: u64,
    pub duration_ms: u64,
    pub transfers_per_second: u64,
    pub own_gateway: ValidatorIndex,
    /// Whether a connection to a gateway opens at once, and not after three round trips.
    pub is_near: fn(ValidatorIndex) -> bool,
    /// The behavior of gateways 0 to 32.
    pub byzantine: Behavior,
    /// The time for which each random set of 10 honest gateways is cut off.
    pub silence_period_ms: Option<u64>,
    /// Cuts off the client's own gateway and the first standby in turn, instead of random sets.
    /// Their last batch then lacks a quorum until they return, and they take time to catch up.
    pub is_alternating: bool,
    /// The share of blocks that are empty, as a Byzantine proposer's may be.
    pub empty_block_share: f64,
    /// The share of rounds that take twice as long, and are certified only with a later round.
    pub split_round_share: f64,
    /// The most time by which honest gateways, lacking CPU, delay a bundle at random.
    pub max_queue_delay_ms: u64,
    /// From this time on, every batch takes 3 to 8 rounds to become available.
    pub slow_quorum_from_ms: u64,
    /// The period in which no round completes.
    pub stall_ms: std::ops::Range<u64>,
    /// The weight that the whole network seals in a round. Gateways refuse the excess.
    pub round_capacity_weight: u64,
}

#[derive(Debug, Default, PartialEq)]
pub struct Report {
    /// One sample for each bundle, ascending.
    pub latencies_ms: Vec<u64>,
    pub unanswered_count: usize,
    pub offered_weight: u64,
    /// The weight of all copies that gateways queued for dissemination.
    pub queued_weight: u64,
    pub completed_weight: u64,
    pub weight_by_gateway: BTreeMap<ValidatorIndex, u64>,
    pub max_connection_count: usize,
    pub connect_count: u64,
    pub heartbeat_count: u64,
    pub statistics: Statistics,
}

#[derive(Default)]
struct Link {
    /// TCP's backoff blocks the connection until this time.
    blocked_until_ms: u64,
    heartbeat_at_ms: Option<u64>,
    requests: Vec<Action>,
    waiters: BTreeMap<BundleId, Waiter>,
}

struct Waiter {
    since_ms: u64,
    /// Whether the gateway has stored a batch with the bundle.
    is_stored: bool,
    /// The earliest time of the next `BundleRequest`.
    request_at_ms: u64,
}

#[derive(Default)]
struct BundleState {
    weight: u64,
    created_at_ms: u64,
    is_answered: bool,
    /// The authors that have sent a batch with the bundle to the standbys, even if to no quorum.
    disseminators: MemberSet,
    /// The time at which its first batch has taken twice the rounds of the median one to become available.
    overtaken_at_ms: Option<u64>,
    copies: Vec<SealedCopy>,
    is_certified: bool,
}

/// A copy of a bundle in a batch that can reach a quorum.
struct SealedCopy {
    author: ValidatorIndex,
    available_at_ms: u64,
    /// The least height that can include it.
    min_height: Height,
}

struct Model {
    scenario: Scenario,
    rng: ChaCha8Rng,
    router: Router,
    now_ms: u64,
    height: Height,
    certified_height: Height,
    is_round_split: bool,
    seal_times_ms: Vec<u64>,
    silenced: MemberSet,
    /// The groups that an alternating attacker cuts off in turn.
    victims: [MemberSet; 2],
    /// The gateways that seal nothing, each until a time, because they were cut off.
    catching_up: BTreeMap<ValidatorIndex, u64>,
    links: BTreeMap<ValidatorIndex, Link>,
    bundles: Vec<BundleState>,
    /// Accepted copies, each with the time from which its gateway may seal it.
    queue: Vec<(ValidatorIndex, BundleId, u64)>,
    bundled_count: u64,
    next_bundle_at_ms: u64,
    report: Report,
}

impl Scenario {
    /// Returns a small bank's load on a healthy network in which a transfer takes about 0.55 s.
    pub fn new(seed: u64) -> Self {
        Self {
            seed,
            round_ms: 120,
            tick_ms: 60,
            round_trip_ms: 1,
            duration_ms: 30_000,
            transfers_per_second: 50,
            own_gateway: ValidatorIndex(0),
            is_near: |_| true,
            byzantine: Behavior::Honest,
            silence_period_ms: None,
            is_alternating: false,
            empty_block_share: 0.0,
            split_round_share: 0.0,
            max_queue_delay_ms: 0,
            slow_quorum_from_ms: u64::MAX,
            stall_ms: 0..0,
            round_capacity_weight: u64::MAX,
        }
    }

    /// Offers the load for `duration_ms`, then runs until every bundle is answered or 30 s pass.
    pub fn run(self) -> Report {
        let mut model = Model::new(self);
        let duration_ms = model.scenario.duration_ms;
        while model.now_ms < duration_ms
            || (model.now_ms < duration_ms + 30_000 && model.count_unanswered() > 0)
        {
            model.run_step();
        }
        model.report.latencies_ms.sort_unstable();
        let (unanswered_count, statistics) =
            (model.count_unanswered(), model.router.get_statistics());
        Report { unanswered_count, statistics, ..model.report }
    }

    fn is_withholding(&self, gateway: ValidatorIndex, now_ms: u64) -> bool {
        match self.get_behavior(gateway) {
            Behavior::Defecting => now_ms > (u64::from(gateway) * 7 + self.seed) % 10 * 1000 + 1000,
            behavior => behavior == Behavior::Withholding,
        }
    }

    fn get_behavior(&self, gateway: ValidatorIndex) -> Behavior {
        match self.byzantine {
            _ if gateway >= ValidatorIndex(33) => Behavior::Honest,
            Behavior::Mixed if gateway == ValidatorIndex(0) && !self.seed.is_multiple_of(4) => {
                Behavior::Honest
            }
            Behavior::Mixed => {
                MIXED_BEHAVIORS
                    [(usize::from(gateway) + self.seed as usize / 4) % MIXED_BEHAVIORS.len()]
            }
            behavior => behavior,
        }
    }
}

impl Report {
    pub fn get_percentile_ms(&self, percent: usize) -> u64 {
        self.latencies_ms[(self.latencies_ms.len() - 1) * percent / 100]
    }

    /// Returns the percentage of bundles that took over 2 s.
    pub fn get_late_percent(&self) -> f64 {
        let late_count = self.latencies_ms.iter().filter(|&&latency_ms| latency_ms > 2000).count();
        100.0 * late_count as f64 / self.latencies_ms.len() as f64
    }

    /// Returns the disseminated weight for each unit of offered weight.
    pub fn get_amplification(&self) -> f64 {
        self.queued_weight as f64 / self.offered_weight as f64
    }
}

impl Model {
    fn new(scenario: Scenario) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(scenario.seed);
        let mut gateway_order: Vec<_> = ValidatorIndex::iter_first(GATEWAY_COUNT).collect();
        gateway_order.swap(0, scenario.own_gateway.into());
        gateway_order[1..].shuffle(&mut rng);
        let timing = Timing { round_trip_ms: scenario.round_trip_ms, tick_ms: scenario.tick_ms };
        let standby = gateway_order.iter().copied().find(|&gateway| gateway >= ValidatorIndex(33));
        Self {
            victims: [standby.into_iter().collect(), [scenario.own_gateway].into_iter().collect()],
            catching_up: BTreeMap::new(),
            router: Router::new(RouterConfig { gateway_order, timing }),
            scenario,
            rng,
            now_ms: 0,
            height: 1,
            certified_height: 1,
            is_round_split: false,
            seal_times_ms: Vec::new(),
            silenced: MemberSet::default(),
            links: BTreeMap::new(),
            bundles: Vec::new(),
            queue: Vec::new(),
            bundled_count: 0,
            next_bundle_at_ms: 0,
            report: Report::default(),
        }
    }

    fn count_unanswered(&self) -> usize {
        self.bundles.len() - self.report.latencies_ms.len()
    }

    fn run_step(&mut self) {
        self.now_ms += STEP_MS;
        self.move_silence();
        let is_stalled = self.scenario.stall_ms.contains(&self.now_ms);
        if self.now_ms.is_multiple_of(self.scenario.round_ms) && !is_stalled {
            self.run_round();
        }
        let mut is_poll_due = self.offer_bundles() || self.now_ms.is_multiple_of(POLL_INTERVAL_MS);
        for gateway in self.links.keys().copied().collect::<Vec<_>>() {
            for event in self.serve_link(gateway) {
                is_poll_due |= self.router.handle_event(self.now_ms, gateway, event);
            }
        }
        if is_poll_due {
            self.apply_actions();
        }
    }

    fn move_silence(&mut self) {
        let Some(period_ms) = self.scenario.silence_period_ms else { return };
        if self.now_ms % period_ms == STEP_MS && self.scenario.is_alternating {
            self.swap_victims(period_ms);
        } else if self.now_ms % period_ms == STEP_MS {
            let mut honest: Vec<_> = ValidatorIndex::iter_range(33..GATEWAY_COUNT).collect();
            honest.shuffle(&mut self.rng);
            self.silenced = honest[..SILENCED_COUNT].iter().copied().collect();
        }
        for (_, link) in self.links.iter_mut().filter(|item| self.silenced.contains(*item.0)) {
            link.blocked_until_ms = link.blocked_until_ms.max(self.now_ms) + 2 * STEP_MS;
        }
    }

    /// The new victims' batches of the last step wait for their return.
    fn swap_victims(&mut self, period_ms: u64) {
        let (round_ms, catch_up_ms) = (self.scenario.round_ms, period_ms / 4);
        self.victims.swap(0, 1);
        self.silenced = self.victims[0];
        let ready_at_ms = self.now_ms + period_ms + catch_up_ms;
        self.catching_up.extend(self.silenced.iter().map(|gateway| (gateway, ready_at_ms)));
        for copy in self.bundles.iter_mut().flat_map(|bundle| &mut bundle.copies) {
            if self.silenced.contains(copy.author)
                && copy.available_at_ms > self.now_ms + round_ms / 2
            {
                copy.available_at_ms += period_ms;
                copy.min_height += period_ms / round_ms;
            }
        }
    }

    fn run_round(&mut self) {
        let (was_split, split_share) = (self.is_round_split, self.scenario.split_round_share);
        self.is_round_split = !was_split && split_share > 0.0 && self.rng.random_bool(split_share);
        if self.is_round_split {
            return;
        }
        self.height += 1;
        if !was_split {
            self.certified_height = self.height;
        }
        if !was_split && !self.rng.random_bool(self.scenario.empty_block_share) {
            for bundle in self.bundles.iter_mut().filter(|bundle| !bundle.is_certified) {
                bundle.is_certified =
                    bundle.copies.iter().any(|copy| copy.min_height <= self.height);
            }
        }
        self.seal_times_ms.push(self.now_ms);
        let is_slow = self.now_ms >= self.scenario.slow_quorum_from_ms;
        let overtaken_at_ms =
            self.now_ms + if is_slow { 21 } else { 5 } * self.scenario.round_ms / 2;
        let is_sealed = |(gateway, _, time_ms): &mut (ValidatorIndex, BundleId, u64)| {
            let ready_at_ms = self.catching_up.get(gateway).copied().unwrap_or(0);
            ready_at_ms.max(*time_ms) <= self.now_ms && !self.silenced.contains(*gateway)
        };
        for (gateway, id, _) in self.queue.extract_if(.., is_sealed) {
            let bundle = &mut self.bundles[id as usize];
            bundle.disseminators.insert(gateway);
            bundle.overtaken_at_ms.take_if(|time_ms| *time_ms <= self.now_ms);
            bundle.overtaken_at_ms.get_or_insert(overtaken_at_ms);
            if !self.scenario.is_withholding(gateway, self.now_ms) {
                let extra_rounds = if is_slow { self.rng.random_range(1..=6) } else { 0 };
                bundle.copies.push(SealedCopy {
                    author: gateway,
                    available_at_ms: self.now_ms
                        + (3 + 2 * extra_rounds) * self.scenario.round_ms / 2,
                    min_height: self.height + CERTIFICATION_ROUNDS + extra_rounds,
                });
            }
        }
    }

    /// Bundles the transfers that have arrived, at the real bundler's pace.
    fn offer_bundles(&mut self) -> bool {
        let offered_ms = self.now_ms.min(self.scenario.duration_ms);
        let arrived_count = offered_ms * self.scenario.transfers_per_second / 1000;
        if arrived_count == self.bundled_count || self.now_ms < self.next_bundle_at_ms {
            return false;
        }
        while self.bundled_count < arrived_count {
            let transfer_count = (arrived_count - self.bundled_count).min(256);
            let weight = SIGNATURE_WEIGHT + TRANSFER_WEIGHT * transfer_count;
            self.bundled_count += transfer_count;
            self.report.offered_weight += weight;
            self.router.handle_bundle(self.now_ms, self.bundles.len() as BundleId, weight as u32);
            self.bundles.push(BundleState {
                weight,
                created_at_ms: self.now_ms,
                ..BundleState::default()
            });
        }
        let spread = self.router.get_statistics().target_gateway_count as u64;
        self.next_bundle_at_ms = self.now_ms + 2 * self.scenario.tick_ms / spread.min(4);
        true
    }

    /// Lets `gateway` handle its requests, and returns what it sends.
    fn serve_link(&mut self, gateway: ValidatorIndex) -> Vec<GatewayEvent> {
        let behavior = self.scenario.get_behavior(gateway);
        if behavior == Behavior::Silent || self.now_ms < self.links[&gateway].blocked_until_ms {
            return Vec::new();
        }
        let mut link = self.links.remove(&gateway).unwrap();
        let mut events = Vec::new();
        for request in std::mem::take(&mut link.requests) {
            let (Action::Submit { bundle, .. } | Action::Await { bundle, .. }) = request else {
                events.push(GatewayEvent::Received);
                continue;
            };
            let is_submit = matches!(request, Action::Submit { .. });
            events.extend(is_submit.then_some(GatewayEvent::Received));
            if behavior == Behavior::Refusing || (is_submit && !self.accept_bundle(gateway, bundle))
            {
                events
                    .push(GatewayEvent::Refused { bundle, retry_after_ms: self.scenario.round_ms });
                continue;
            }
            let request_at_ms = if is_submit { u64::MAX } else { self.now_ms };
            if behavior != Behavior::Unresponsive {
                link.waiters.insert(
                    bundle,
                    Waiter { since_ms: self.now_ms, is_stored: false, request_at_ms },
                );
            }
        }
        link.waiters.retain(|&id, waiter| {
            waiter.is_stored |=
                !self.bundles[id as usize].disseminators.subtract(&self.silenced).is_empty();
            let is_lying = behavior == Behavior::Lying;
            if self.bundles[id as usize].is_certified {
                self.complete_bundle(id);
                return false;
            }
            if self.now_ms >= waiter.request_at_ms && (is_lying || self.is_overdue(id, waiter)) {
                events.push(GatewayEvent::BundleRequest(id));
                let interval_ms =
                    (2 * self.get_reordering_ms()).max((self.now_ms - waiter.since_ms) / 4);
                waiter.request_at_ms = self.now_ms + interval_ms;
            }
            true
        });
        let due_ms = link.heartbeat_at_ms.map_or(0, |x| x + HEARTBEAT_INTERVAL.as_millis() as u64);
        if !events.is_empty() || self.now_ms >= due_ms {
            link.heartbeat_at_ms = Some(self.now_ms);
            let certified_height =
                self.certified_height * if behavior == Behavior::Lying { 10 } else { 1 };
            self.report.heartbeat_count += 1;
            events.push(GatewayEvent::Heartbeat { certified_height, is_ready: true });
        }
        self.links.insert(gateway, link);
        events
    }

    fn is_overloaded(&self) -> bool {
        let weights = self.queue.iter().map(|item| self.bundles[item.1 as usize].weight);
        weights.sum::<u64>() >= self.scenario.round_capacity_weight
    }

    fn get_reordering_ms(&self) -> u64 {
        let Scenario { round_trip_ms, tick_ms, .. } = self.scenario;
        pelham_flow::config::get_reordering_ms(Timing { round_trip_ms, tick_ms })
    }

    /// The rule of a real standby gateway for bundle `id`.
    fn is_overdue(&self, id: BundleId, &Waiter { since_ms, is_stored, .. }: &Waiter) -> bool {
        let bundle = &self.bundles[id as usize];
        if bundle.copies.iter().any(|copy| copy.available_at_ms <= self.now_ms)
            || self.is_overloaded()
        {
            return false;
        }
        if is_stored {
            return bundle.overtaken_at_ms <= Some(self.now_ms);
        }
        self.seal_times_ms.iter().nth_back(1) >= Some(&(since_ms + self.get_reordering_ms()))
    }

    /// Returns false if the network is overloaded.
    fn accept_bundle(&mut self, gateway: ValidatorIndex, id: BundleId) -> bool {
        if self.is_overloaded() {
            return false;
        }
        let get_weight = |id: BundleId| self.bundles[id as usize].weight;
        let delay_ms = match self.scenario.get_behavior(gateway) {
            Behavior::Honest if self.scenario.max_queue_delay_ms > 0 => {
                self.rng.random_range(0..self.scenario.max_queue_delay_ms)
            }
            Behavior::Honest | Behavior::Withholding | Behavior::Defecting => 0,
            Behavior::Intermittent if self.rng.random_bool(0.5) => 0,
            Behavior::Delaying => 1000,
            Behavior::Slowing => self.now_ms / 10,
            _ => return true,
        };
        self.report.queued_weight += get_weight(id);
        *self.report.weight_by_gateway.entry(gateway).or_default() += get_weight(id);
        self.queue.push((gateway, id, self.now_ms + delay_ms));
        true
    }

    fn complete_bundle(&mut self, id: BundleId) {
        let bundle = &mut self.bundles[id as usize];
        if !std::mem::replace(&mut bundle.is_answered, true) {
            self.report.latencies_ms.push(self.now_ms - bundle.created_at_ms);
            if self.now_ms <= self.scenario.duration_ms {
                self.report.completed_weight += bundle.weight;
            }
            self.router.handle_completion(self.now_ms, id);
        }
    }

    /// Also checks the router's side of the contract that the driver relies on.
    fn apply_actions(&mut self) {
        for action in self.router.poll_actions(self.now_ms) {
            match action {
                Action::Connect(gateway) => {
                    let is_near = (self.scenario.is_near)(gateway);
                    let connect_ms =
                        STEP_MS + if is_near { 0 } else { 3 * self.scenario.round_trip_ms };
                    let link =
                        Link { blocked_until_ms: self.now_ms + connect_ms, ..Link::default() };
                    assert!(self.links.insert(gateway, link).is_none());
                    self.report.connect_count += 1;
                }
                Action::Disconnect(gateway) => assert!(self.links.remove(&gateway).is_some()),
                Action::Submit { bundle, gateway, .. }
                | Action::Await { bundle, gateway }
                | Action::Probe { bundle, gateway } => {
                    assert!(!self.bundles[bundle as usize].is_answered);
                    self.links.get_mut(&gateway).unwrap().requests.push(action);
                }
                Action::Ping(gateway) => {
                    self.links.get_mut(&gateway).unwrap().requests.push(action)
                }
            }
        }
        self.report.max_connection_count = self.report.max_connection_count.max(self.links.len());
    }
}
