//! Which gateways are connected, and which of them gets the next bundle.
//!
//! Gateways are ranked by reputation, then by the configured order. The pool keeps responsive
//! connections to the best `spread + STANDBY_COUNT`, where the spread follows the client's load.
//! Bundles go to the best `spread` in turn.

use std::ops::{Index, IndexMut};

use pelham_types::{Height, MemberIndex, MemberSet};

use super::{
    Action, POLL_INTERVAL_MS, RouterConfig,
    gateway::{Connection, GatewayState},
    route::Route,
    timeouts::Timeouts,
};

/// The load for one gateway: about 1,000 transfers of 2 KB a second.
const GATEWAY_WEIGHT_PER_SECOND: f64 = 2200.0;
/// The time constant of the load estimate.
const DEMAND_WINDOW_MS: f64 = 500.0;
/// The time for which the spread, and a connection, outlast the need for them.
const RETENTION_MS: u64 = 2000;
/// The connections beyond the spread.
const STANDBY_COUNT: usize = 3;
/// The gateways beyond the spread that should be trusted.
const TRUSTED_STANDBY_COUNT: usize = 2;
/// The least time between two trials of one gateway.
const TRIAL_INTERVAL_MS: u64 = 1000;

pub(super) struct GatewayPool {
    config: RouterConfig,
    timeouts: Timeouts,
    gateways: Vec<GatewayState>,
    /// The responsive gateways that are not refusing, best first.
    usable: Vec<MemberIndex>,
    responsive: MemberSet,
    height: Height,
    /// The exponentially decayed sum of the weights of new bundles.
    recent_weight: f64,
    spread: usize,
    spread_needed_at_ms: u64,
    turn: u64,
    now_ms: u64,
}

impl GatewayPool {
    pub fn new(config: RouterConfig, timeouts: Timeouts) -> Self {
        Self {
            gateways: config.gateway_order.iter().map(|_| GatewayState::new()).collect(),
            config,
            timeouts,
            usable: Vec::new(),
            responsive: MemberSet::default(),
            height: 0,
            recent_weight: 0.0,
            spread: 1,
            spread_needed_at_ms: 0,
            turn: 0,
            now_ms: 0,
        }
    }

    pub fn get_spread(&self) -> usize {
        self.spread
    }

    pub fn get_usable_count(&self) -> usize {
        self.usable.len()
    }

    /// Returns the gateways whose latest heartbeat is recent.
    pub fn get_responsive(&self) -> MemberSet {
        self.responsive
    }

    /// Returns the median of the certified heights that the responsive gateways claim.
    pub fn get_height(&self) -> Height {
        self.height
    }

    pub fn record_demand(&mut self, weight: u32) {
        self.recent_weight += f64::from(weight);
    }

    pub fn confirm_delivery(&mut self, gateways: MemberSet) {
        gateways.iter().for_each(|gateway| self[gateway].confirm_delivery());
    }

    pub fn record_submission(&mut self, gateway: MemberIndex, weight: u32) {
        self.turn += 1;
        let state = &mut self.gateways[usize::from(gateway)];
        state.carrier_turn = self.turn;
        state.load_weight += weight;
        state.next_trial_at_ms = self.now_ms + TRIAL_INTERVAL_MS;
    }

    /// Advances the time, and returns the connections to open and to close.
    pub fn poll_connections(&mut self, now_ms: u64) -> Vec<Action> {
        self.advance_time(now_ms);
        self.update_responsive();
        let mut ranking = self.config.gateway_order.clone();
        ranking.sort_by_key(|&gateway| self[gateway].get_rank());
        let mut actions = self.close_connections();
        self.open_connections(&ranking, &mut actions);
        ranking.retain(|&gateway| {
            self.responsive.contains(gateway) && !self[gateway].is_refusing(now_ms)
        });
        self.usable = ranking;
        actions
    }

    pub fn count_loads<'a>(&mut self, routes: impl Iterator<Item = &'a Route>) {
        self.gateways.iter_mut().for_each(|state| state.load_weight = 0);
        for route in routes {
            let weight = if route.is_disseminated { 0 } else { route.weight };
            route.carriers.iter().for_each(|gateway| self[gateway].load_weight += weight);
            route.watchers.iter().for_each(|gateway| self[gateway].needed_at_ms = self.now_ms);
        }
    }

    /// Returns the least recently used of the best gateways that have room for `weight`. A
    /// bundle's further carriers are trusted ones where possible.
    pub fn select_carrier(&self, weight: u32, excluded: MemberSet) -> Option<MemberIndex> {
        let candidates =
            self.iter_usable(excluded).filter(|&gateway| self.has_room(gateway, weight));
        candidates.take(self.spread).min_by_key(|&gateway| {
            (!excluded.is_empty() && !self[gateway].is_trusted(), self[gateway].carrier_turn)
        })
    }

    /// Returns an untrusted gateway that would be the member's own or a standby if it were trusted.
    pub fn select_trial(&self, weight: u32, excluded: MemberSet) -> Option<MemberIndex> {
        let mut candidates = self.usable.iter().enumerate().filter(|&(index, &gateway)| {
            index < self.spread + TRUSTED_STANDBY_COUNT || self.is_preferred(gateway)
        });
        candidates.find_map(|(_, &gateway)| {
            let state = &self[gateway];
            let is_due = !state.is_trusted() && self.now_ms >= state.next_trial_at_ms;
            (is_due && !excluded.contains(gateway) && self.has_room(gateway, weight))
                .then_some(gateway)
        })
    }

    pub fn select_witness(&mut self, excluded: MemberSet) -> Option<MemberIndex> {
        let candidates = self.iter_usable(excluded).take(self.spread);
        let gateway = candidates.min_by_key(|&gateway| self[gateway].witness_turn)?;
        self.turn += 1;
        self[gateway].witness_turn = self.turn;
        Some(gateway)
    }

    fn iter_usable(&self, excluded: MemberSet) -> impl Iterator<Item = MemberIndex> {
        self.usable.iter().copied().filter(move |&gateway| !excluded.contains(gateway))
    }

    /// A gateway gets at most one batch's worth of undisseminated bundles.
    fn has_room(&self, gateway: MemberIndex, weight: u32) -> bool {
        self[gateway].load_weight + weight <= self.config.max_batch_weight
    }

    fn is_preferred(&self, gateway: MemberIndex) -> bool {
        gateway == self.config.member && self[gateway].is_reputable()
    }

    fn advance_time(&mut self, now_ms: u64) {
        let elapsed_ms = now_ms - self.now_ms;
        let is_new_second = now_ms / 1000 > self.now_ms / 1000;
        // While this process was not scheduled, it could not receive heartbeats.
        let stall_ms = elapsed_ms.saturating_sub(2 * POLL_INTERVAL_MS);
        self.now_ms = now_ms;
        for state in &mut self.gateways {
            if is_new_second {
                state.decay_penalty();
            }
            if let Connection::Open { heard_at_ms: time_ms, .. }
            | Connection::Opening { since_ms: time_ms } = &mut state.connection
            {
                *time_ms = now_ms.min(*time_ms + stall_ms);
            }
        }
        self.recent_weight *= (-(elapsed_ms as f64) / DEMAND_WINDOW_MS).exp();
        let weight_per_second = self.recent_weight * 1000.0 / DEMAND_WINDOW_MS;
        let spread = (weight_per_second / GATEWAY_WEIGHT_PER_SECOND).ceil() as usize;
        if spread >= self.spread || now_ms > self.spread_needed_at_ms + RETENTION_MS {
            self.spread = spread.clamp(1, self.gateways.len());
            self.spread_needed_at_ms = now_ms;
        }
    }

    fn update_responsive(&mut self) {
        let mut heights = Vec::new();
        self.responsive = MemberSet::default();
        for (gateway, state) in (0..).zip(&self.gateways) {
            if let Connection::Open { heard_at_ms, certified_height } = state.connection
                && self.now_ms <= heard_at_ms + self.timeouts.silence_ms
            {
                self.responsive.insert(gateway);
                heights.push(certified_height);
            }
        }
        if let Some(last_index) = heights.len().checked_sub(1) {
            self.height = *heights.select_nth_unstable(last_index / 2).1;
        }
    }

    /// Closes the connections that have long been unusable or unneeded.
    fn close_connections(&mut self) -> Vec<Action> {
        let mut actions = Vec::new();
        for (gateway, state) in (0..).zip(&mut self.gateways) {
            let (Connection::Open { heard_at_ms: time_ms, .. }
            | Connection::Opening { since_ms: time_ms }) = state.connection
            else {
                continue;
            };
            if self.now_ms > time_ms + self.timeouts.close_ms {
                state.handle_failure(self.now_ms + self.timeouts.reconnect_ms);
            } else if self.now_ms > state.needed_at_ms + RETENTION_MS {
                state.connection = Connection::Closed { retry_at_ms: 0 };
            } else {
                continue;
            }
            self.responsive.remove(gateway);
            actions.push(Action::Disconnect(gateway));
        }
        actions
    }

    /// Walks down `ranking` until enough gateways are responsive or about to be. Unresponsive
    /// connections are limited too, so that an outage does not open one to every gateway.
    fn open_connections(&mut self, ranking: &[MemberIndex], actions: &mut Vec<Action>) {
        let (now_ms, target_count) = (self.now_ms, self.spread + STANDBY_COUNT);
        let (mut good_count, mut bad_count) = (0, 0);
        for &gateway in ranking {
            let is_needed = good_count < target_count && bad_count < 3 * target_count;
            if !is_needed && !self.is_preferred(gateway) {
                continue;
            }
            self[gateway].needed_at_ms = now_ms;
            let is_good = match self[gateway].connection {
                Connection::Closed { retry_at_ms } if now_ms < retry_at_ms => continue,
                Connection::Closed { .. } => {
                    self[gateway].connection = Connection::Opening { since_ms: now_ms };
                    actions.push(Action::Connect(gateway));
                    true
                }
                Connection::Opening { since_ms } => now_ms < since_ms + self.timeouts.connect_ms,
                Connection::Open { .. } => self.responsive.contains(gateway),
            };
            *(if is_good { &mut good_count } else { &mut bad_count }) += 1;
        }
    }
}

impl Index<MemberIndex> for GatewayPool {
    type Output = GatewayState;

    fn index(&self, gateway: MemberIndex) -> &GatewayState {
        &self.gateways[usize::from(gateway)]
    }
}

impl IndexMut<MemberIndex> for GatewayPool {
    fn index_mut(&mut self, gateway: MemberIndex) -> &mut GatewayState {
        &mut self.gateways[usize::from(gateway)]
    }
}
