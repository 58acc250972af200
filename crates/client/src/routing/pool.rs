//! Which gateways are connected, and which of them gets the next bundle.
//!
//! Gateways are ranked by reputation, then by the configured order. The pool keeps responsive
//! connections to the best `spread + STANDBY_COUNT`, where the spread follows the client's load.
//! Bundles go to the best `spread` in turn, where a gateway ranks behind its equals while it is
//! busy, and for some time after a long silence, lag or a late bundle.

use std::{
    collections::VecDeque,
    ops::{Index, IndexMut},
};

use pelham_types::{Height, MemberIndex, MemberSet};

use super::{
    Action, POLL_INTERVAL_MS, RouterConfig,
    gateway::{Connection, GatewayState},
    route::{Route, Stage},
    spread::SpreadEstimator,
    timeouts::Timeouts,
};

/// The gap between two blocks from which the network counts as stalled. An idle one is faster.
const STALL_MS: u64 = 1500;
/// The number of rises of the height over which the time between blocks is averaged.
const HEIGHT_SAMPLE_COUNT: usize = 8;
/// The time for which a connection outlasts the need for it.
const RETENTION_MS: u64 = 2000;
/// The connections beyond the spread. Twice as many are opened while no gateway is trusted.
const STANDBY_COUNT: usize = 3;
/// The gateways beyond the spread that should be trusted.
const TRUSTED_STANDBY_COUNT: usize = 2;
/// A gateway that is further behind the median height seals no batches.
const MAX_LAG_BLOCKS: u64 = 6;
/// The silence from which a gateway is unstable. If brief ones counted, an attacker that moves fast
/// would make all honest gateways unstable, and drive clients to Byzantine ones.
const LONG_SILENCE_MS: u64 = 800;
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
    height_changed_at_ms: u64,
    stall_ended_at_ms: u64,
    /// The times at which `height` last rose, with the new heights. Oldest first.
    height_samples: VecDeque<(u64, Height)>,
    estimator: SpreadEstimator,
    turn: u64,
    now_ms: u64,
}

impl GatewayPool {
    pub fn new(config: RouterConfig, timeouts: Timeouts) -> Self {
        Self {
            gateways: config.gateway_order.iter().map(|_| GatewayState::new()).collect(),
            estimator: SpreadEstimator::new(config.gateway_order.len()),
            config,
            timeouts,
            usable: Vec::new(),
            responsive: MemberSet::default(),
            height: 0,
            height_changed_at_ms: 0,
            stall_ended_at_ms: 0,
            height_samples: VecDeque::new(),
            turn: 0,
            now_ms: 0,
        }
    }

    pub fn get_spread(&self) -> usize {
        self.estimator.get_spread()
    }

    pub fn get_weight_per_second(&self) -> u64 {
        self.estimator.get_weight_per_second() as u64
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

    /// Returns the mean time between recent blocks.
    pub fn get_block_ms(&self) -> Option<u64> {
        let (first, last) = (self.height_samples.front()?, self.height_samples.back()?);
        (last.0 - first.0).checked_div(last.1 - first.1)
    }

    /// Returns whether this heartbeat made the connection usable for the first time.
    pub fn handle_heartbeat(&mut self, now_ms: u64, gateway: MemberIndex, height: Height) -> bool {
        let connection = Connection::Open { heard_at_ms: now_ms, certified_height: height };
        let previous = std::mem::replace(&mut self[gateway].connection, connection);
        let Connection::Open { certified_height, .. } = previous else { return true };
        if height > certified_height {
            if self.is_stalled() {
                self.stall_ended_at_ms = now_ms;
            }
            self.height_changed_at_ms = now_ms;
        }
        false
    }

    /// Returns whether no gateway has reported a new block lately. Byzantine gateways can hide a
    /// stall, which leaves the budget as the limit, but cannot feign one past an honest gateway.
    pub fn is_stalled(&self) -> bool {
        self.now_ms > self.height_changed_at_ms + STALL_MS
    }

    pub fn get_stall_ended_at_ms(&self) -> u64 {
        self.stall_ended_at_ms
    }

    pub fn record_demand(&mut self, weight: u32) {
        self.estimator.record_bundle(weight);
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
        ranking.sort_by_key(|&gateway| {
            let state = &self[gateway];
            // An attacker silences only honest gateways, so instability must not favor unproven ones.
            let is_unstable = state.is_trusted() && state.is_unstable(now_ms);
            (state.get_rank(), is_unstable, state.is_busy(now_ms))
        });
        self.usable = ranking;
        actions
    }

    pub fn count_loads<'a>(&mut self, routes: impl Iterator<Item = &'a Route>) {
        self.gateways.iter_mut().for_each(|state| state.load_weight = 0);
        for route in routes {
            let weight = if route.stage == Stage::Submitted { route.weight } else { 0 };
            route.carriers.iter().for_each(|gateway| self[gateway].load_weight += weight);
            route.watchers.iter().for_each(|gateway| self[gateway].needed_at_ms = self.now_ms);
        }
    }

    /// Returns the least recently used of the best gateways that have room for `weight`.
    pub fn select_carrier(&self, weight: u32, excluded: MemberSet) -> Option<MemberIndex> {
        let candidates = self.iter_carriers(weight, excluded).take(self.get_spread());
        // A bundle that has already failed somewhere goes to a trusted gateway where possible.
        candidates.min_by_key(|&gateway| {
            (!excluded.is_empty() && !self[gateway].is_trusted(), self[gateway].carrier_turn)
        })
    }

    /// Returns a further carrier. Consecutive bundles get different ones, so an unlucky choice
    /// delays few of them.
    pub fn select_extra_carrier(&self, weight: u32, excluded: MemberSet) -> Option<MemberIndex> {
        let candidates = self.iter_carriers(weight, excluded);
        candidates
            .min_by_key(|&gateway| (self[gateway].get_rank().max(1), self[gateway].carrier_turn))
    }

    /// Returns an untrusted gateway that would be the member's own or a standby if it were trusted.
    pub fn select_trial(&self, weight: u32, excluded: MemberSet) -> Option<MemberIndex> {
        let mut candidates = self.usable.iter().enumerate().filter(|&(index, &gateway)| {
            index < self.get_spread() + TRUSTED_STANDBY_COUNT || self.is_preferred(gateway)
        });
        candidates.find_map(|(_, &gateway)| {
            let state = &self[gateway];
            let is_due = !state.is_trusted() && self.now_ms >= state.next_trial_at_ms;
            (is_due && !excluded.contains(gateway) && self.has_room(gateway, weight))
                .then_some(gateway)
        })
    }

    pub fn has_witness(&self, excluded: MemberSet) -> bool {
        self.iter_usable(excluded).next().is_some()
    }

    /// Witnesses take turns, so that one lying witness cannot cover for a carrier.
    pub fn select_witness(&mut self, excluded: MemberSet) -> Option<MemberIndex> {
        let candidates = self.iter_usable(excluded).take(self.get_spread() + TRUSTED_STANDBY_COUNT);
        let gateway = candidates
            .min_by_key(|&gateway| (!self[gateway].is_reputable(), self[gateway].witness_turn))?;
        self.turn += 1;
        self[gateway].witness_turn = self.turn;
        Some(gateway)
    }

    fn iter_usable(&self, excluded: MemberSet) -> impl Iterator<Item = MemberIndex> {
        self.usable.iter().copied().filter(move |&gateway| !excluded.contains(gateway))
    }

    fn iter_carriers(&self, weight: u32, excluded: MemberSet) -> impl Iterator<Item = MemberIndex> {
        self.iter_usable(excluded).filter(move |&gateway| self.has_room(gateway, weight))
    }

    /// A gateway gets at most one batch's worth of undisseminated bundles, and less after a refusal.
    fn has_room(&self, gateway: MemberIndex, weight: u32) -> bool {
        self[gateway].load_weight + weight <= self.config.max_batch_weight
            && self[gateway].is_within_limit(weight)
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
        self.estimator.advance_time(now_ms, elapsed_ms);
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
            self.sample_height();
        }
        for state in &mut self.gateways {
            if let Connection::Open { heard_at_ms, certified_height } = state.connection
                && (self.now_ms > heard_at_ms + LONG_SILENCE_MS
                    || (self.now_ms <= heard_at_ms + self.timeouts.silence_ms
                        && certified_height < self.height.saturating_sub(MAX_LAG_BLOCKS)))
            {
                state.record_instability(self.now_ms);
            }
        }
    }

    fn sample_height(&mut self) {
        // The median falls when gateways that inflated it are replaced.
        self.height_samples.retain(|&(_, height)| height <= self.height);
        if self.height_samples.back().is_none_or(|&(_, height)| height < self.height) {
            if self.height_samples.len() == HEIGHT_SAMPLE_COUNT {
                self.height_samples.pop_front();
            }
            self.height_samples.push_back((self.now_ms, self.height));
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
        let is_any_trusted = self.responsive.iter().any(|gateway| self[gateway].is_trusted());
        let standby_count = if is_any_trusted { STANDBY_COUNT } else { 2 * STANDBY_COUNT };
        let (now_ms, target_count) = (self.now_ms, self.get_spread() + standby_count);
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

#[cfg(test)]
mod tests {
    use pelham_types::Timing;

    use super::*;

    #[test]
    fn gateway_that_claims_the_maximum_height_is_not_lagging() {
        let timing = Timing { tick_ms: 25, round_trip_ms: 30 };
        let config =
            RouterConfig { member: 0, gateway_order: vec![0, 1, 2], timing, max_batch_weight: 512 };
        let mut pool = GatewayPool::new(config, Timeouts::new(timing));
        for (gateway, height) in (0..).zip([100, 100, Height::MAX]) {
            pool.handle_heartbeat(10, gateway, height);
        }
        pool.poll_connections(10);
        assert_eq!(pool.get_height(), 100);
        assert!(!pool[2].is_unstable(10));
    }
}
