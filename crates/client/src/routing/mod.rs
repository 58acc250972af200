//! The choice of gateways, and hedging. A state machine without I/O: time is an argument.
//!
//! A gateway may be silenced at any moment, or Byzantine: it may send heartbeats, accept a bundle
//! and then drop or delay it. Copies of a bundle are harmless, because an id executes once, but
//! each costs every validator work. The router therefore sends copies only on evidence.
//!
//! - A **carrier** of a bundle is a gateway that was asked to disseminate it.
//! - Its **witness** is another gateway that was only asked to await it. The witness reports when
//!   the bundle is *disseminated*, in a batch, and when it is *available*, in a batch that a quorum
//!   holds. It returns the receipts too, and names the batches' authors.
//! - A gateway is **trusted** once it has delivered a bundle, as the sole carrier or according to
//!   another gateway, until it is blamed for a late one.
//!
//! | condition | action |
//! | --- | --- |
//! | a bundle is new, or its carriers are silent, closed or refusing before it is available | submit it to the best usable gateway |
//! | no carrier is trusted | add carriers, up to 3 for a light bundle and 2 for a heavy one |
//! | too few standby gateways are trusted | add one as a carrier, on trial, once a second |
//! | the witness is silent, or its next report is almost overdue | await the bundle at another gateway |
//! | the bundle is not disseminated after 3 blocks, or not available after 4 | blame the carriers, and submit to 1, 2, then 4 others |
//! | the witness reports it available, but neither it nor a carrier is trusted, or another bundle's witness has caught the carriers | discard the report, and ask another witness |
//! | there is no receipt after 7 blocks | the same, up to 3 times if the witness or a carrier is trusted; then hedge |
//! | a gateway reports that it is busy, or was long silent, behind or blamed | prefer other trusted gateways for 1 s, or for 10 s |
//!
//! Every copy beyond the first is charged to a [`CopyBudget`], so a stall or an overload cannot
//! multiply the load, and while no blocks are certified only the oldest bundle is copied at all.
//! Reports from gateways affect only this routing, never a result.

mod budget;
mod gateway;
mod interface;
mod pool;
mod route;
mod spread;
#[cfg(test)]
mod tests;
mod timeouts;

use std::collections::BTreeMap;

use pelham_types::MemberIndex;

pub use self::interface::Statistics;
pub(crate) use self::interface::{
    Action, BundleId, GatewayEvent, NOT_READY_RETRY_MS, RouterConfig, SubmitReason,
};
use self::{
    budget::{CopyBudget, CopyKind},
    gateway::Fault,
    pool::GatewayPool,
    route::{Route, Stage},
    timeouts::Timeouts,
};

/// The longest time between two calls of [`Router::poll_actions`].
pub(crate) const POLL_INTERVAL_MS: u64 = 20;
/// The weight up to which a bundle without a trusted carrier gets three carriers instead of two.
const LIGHT_BUNDLE_WEIGHT: u32 = 32;
/// The most carriers that one hedge adds.
const MAX_HEDGE_CARRIERS: usize = 4;
/// The times that the receipt of an available bundle may be overdue before the bundle is hedged.
const MAX_OVERDUE_COUNT: u32 = 3;

pub(crate) struct Router {
    timeouts: Timeouts,
    pool: GatewayPool,
    budget: CopyBudget,
    routes: BTreeMap<BundleId, Route>,
    /// Answered bundles with the time of the answer, kept until the carriers have been reported.
    finished_routes: BTreeMap<BundleId, (u64, Route)>,
    actions: Vec<Action>,
    statistics: Statistics,
    now_ms: u64,
}

impl Router {
    pub fn new(config: RouterConfig) -> Self {
        let timeouts = Timeouts::new(config.timing);
        Self {
            timeouts,
            pool: GatewayPool::new(config, timeouts),
            budget: CopyBudget::default(),
            routes: BTreeMap::new(),
            finished_routes: BTreeMap::new(),
            actions: Vec::new(),
            statistics: Statistics::default(),
            now_ms: 0,
        }
    }

    pub fn get_statistics(&self) -> Statistics {
        Statistics {
            usable_gateway_count: self.pool.get_usable_count(),
            target_gateway_count: self.pool.get_spread(),
            ..self.statistics
        }
    }

    /// Returns the oldest bundle for which no gateway has had room yet.
    pub fn find_unsent_bundle(&self) -> Option<BundleId> {
        self.routes.values().find(|route| !route.has_started).map(|route| route.id)
    }

    /// Starts routing a bundle. It replaces an unfinished bundle with the same `id`.
    pub fn handle_bundle(&mut self, id: BundleId, weight: u32) {
        self.statistics.bundle_count += 1;
        self.pool.record_demand(weight);
        self.routes.insert(id, Route::new(id, weight));
    }

    /// Records that every transfer of the bundle has a verified result.
    pub fn handle_completion(&mut self, now_ms: u64, id: BundleId) {
        let Some(route) = self.routes.remove(&id) else { return };
        self.timeouts.record_receipt(route.attempt, now_ms);
        self.budget.record_completion(route.weight);
        self.finished_routes.insert(id, (now_ms, route));
    }

    /// Records that the network limits the client's load, so that copies would displace transfers.
    pub fn handle_congestion(&mut self, now_ms: u64) {
        self.budget.record_congestion(now_ms);
    }

    /// Abandons a bundle.
    pub fn handle_timeout(&mut self, id: BundleId) {
        self.routes.remove(&id);
    }

    /// Returns whether the event may cause actions that should not wait for the next poll.
    pub fn handle_event(&mut self, now_ms: u64, gateway: MemberIndex, event: GatewayEvent) -> bool {
        match event {
            GatewayEvent::Heartbeat { certified_height, is_ready } => {
                return is_ready && self.pool.handle_heartbeat(now_ms, gateway, certified_height);
            }
            GatewayEvent::Busy => self.pool[gateway].handle_busy(now_ms),
            GatewayEvent::Disseminated(bundle) => {
                self.handle_stage(now_ms, gateway, bundle, Stage::Disseminated);
            }
            GatewayEvent::Available(bundle) => {
                self.handle_stage(now_ms, gateway, bundle, Stage::Available);
            }
            GatewayEvent::Outcomes { bundle, carriers } => {
                let finished = self.finished_routes.get_mut(&bundle).map(|(_, route)| route);
                if let Some(route) = finished.or(self.routes.get_mut(&bundle)) {
                    route.record_carriers(gateway, carriers);
                }
            }
            // A carrier could hide that it dropped the bundle.
            GatewayEvent::Sealed { .. } => {}
            // The claim is unproven or about a replaced bundle, so the timeouts decide.
            GatewayEvent::PartlyExecuted(_) => {}
            GatewayEvent::Refused { bundle, retry_after_ms } => {
                self.handle_refusal(now_ms, gateway, bundle, retry_after_ms);
            }
            GatewayEvent::Closed | GatewayEvent::Misbehaved => {
                if matches!(event, GatewayEvent::Misbehaved) {
                    self.pool[gateway].record_fault(Fault::InvalidMessage);
                }
                self.pool[gateway].handle_failure(now_ms + self.timeouts.reconnect_ms);
                self.routes.values_mut().for_each(|route| route.record_loss(gateway));
                return true;
            }
        }
        false
    }

    pub fn poll_actions(&mut self, now_ms: u64) -> Vec<Action> {
        self.now_ms = now_ms;
        if self.timeouts.is_network_slow() {
            self.budget.record_congestion(now_ms);
        }
        self.judge_finished_routes();
        for action in self.pool.poll_connections(now_ms) {
            if let Action::Disconnect(gateway) = action {
                self.routes.values_mut().for_each(|route| route.forget_request(gateway));
            }
            self.actions.push(action);
        }
        // The means of a client that uses several gateways describe the network.
        self.timeouts
            .limit_stretch(self.pool.get_block_ms().filter(|_| self.pool.get_spread() == 1));
        let mut routes = std::mem::take(&mut self.routes);
        self.pool.count_loads(routes.values());
        let pending_weight = routes.values().map(|route| u64::from(route.weight)).sum();
        self.budget.update_limit(now_ms, pending_weight, self.pool.get_weight_per_second());
        for (index, route) in routes.values_mut().enumerate() {
            // In a stall, only the oldest bundle tests whether other gateways do better.
            let may_copy = index == 0 || !self.pool.is_stalled();
            if may_copy || route.all_carriers.is_empty() {
                self.ensure_progress(route);
            }
            if !route.all_carriers.is_empty() {
                if may_copy {
                    self.add_speculative_carriers(route);
                }
                self.ensure_witness(route);
            }
        }
        self.routes = routes;
        std::mem::take(&mut self.actions)
    }

    fn handle_stage(&mut self, now_ms: u64, reporter: MemberIndex, id: BundleId, stage: Stage) {
        if let Some(route) = self.routes.get_mut(&id)
            && route.record_stage(reporter, stage)
        {
            if !route.is_doubted {
                self.timeouts.record_stage(stage, route.attempt, now_ms);
            }
            route.is_reporter_trusted = self.pool[reporter].is_trusted();
        } else if let Some((_, route)) = self.finished_routes.get_mut(&id) {
            route.record_stage(reporter, stage);
        }
    }

    fn handle_refusal(
        &mut self,
        now_ms: u64,
        gateway: MemberIndex,
        id: BundleId,
        retry_after_ms: u64,
    ) {
        self.statistics.refusal_count += 1;
        // A gateway that is catching up says nothing about the network's load.
        if retry_after_ms != NOT_READY_RETRY_MS {
            self.budget.record_congestion(now_ms);
        }
        // The queue empties once a round, and loaded rounds are longer than configured.
        let pause_ms = retry_after_ms.max(self.timeouts.get_mean_dissemination_ms());
        self.pool[gateway].handle_refusal(now_ms, pause_ms);
        if let Some(route) = self.routes.get_mut(&id)
            && route.record_refusal(gateway)
        {
            route.retry_at_ms = now_ms + self.timeouts.get_backoff_ms(route.refusal_count);
        }
    }

    /// Starts the first attempt, a failover or a hedge, or asks for a confirmation, if one is due.
    fn ensure_progress(&mut self, route: &mut Route) {
        if self.now_ms < route.retry_at_ms {
            return;
        }
        let has_live_carrier = !route.carriers.intersect(&self.pool.get_responsive()).is_empty();
        if route.guarantors.is_empty() && !has_live_carrier {
            let reason =
                if route.has_started { SubmitReason::Failover } else { SubmitReason::First };
            self.start_attempt(route, CopyKind::Hedge, reason);
        } else if !self.is_late(route) {
            if self.is_suspect(route) {
                self.request_confirmation(route);
            }
        } else if route.stage == Stage::Available
            && route.overdue_count < MAX_OVERDUE_COUNT
            && (route.is_reporter_trusted || self.has_trusted_carrier(route))
        {
            route.overdue_count += 1;
            self.request_confirmation(route);
        } else {
            self.hedge_route(route);
        }
    }

    fn has_trusted_carrier(&self, route: &Route) -> bool {
        route.carriers.iter().any(|gateway| self.pool[gateway].is_trusted())
    }

    /// Discards the witnesses' reports if there is another gateway to ask.
    fn request_confirmation(&mut self, route: &mut Route) {
        if self.pool.has_witness(route.watchers) {
            route.discard_reports();
            route.is_confirming = true;
        }
    }

    /// Returns whether the witness may be covering for the carriers, because none of them is
    /// trusted or another witness has caught them.
    fn is_suspect(&self, route: &Route) -> bool {
        let is_caught = |gateway| self.pool[gateway].caught_at_ms > route.attempt.time_ms;
        let is_unproven = !route.is_reporter_trusted && !self.has_trusted_carrier(route);
        route.stage == Stage::Available
            && !route.is_confirming
            && !route.carriers.is_empty()
            && (is_unproven || route.carriers.iter().all(is_caught))
    }

    /// Returns whether the route's next stage, or its receipt, is overdue.
    fn is_late(&self, route: &Route) -> bool {
        let attempt = &route.attempt;
        let block_count = self.pool.get_height().saturating_sub(attempt.height);
        // A backlog gets the usual time to drain after a stall.
        let started_at_ms = attempt.time_ms.max(self.pool.get_stall_ended_at_ms());
        let is_overdue = |time_ms: u64| {
            self.timeouts.is_overdue(route, time_ms.saturating_sub(started_at_ms), block_count)
        };
        // A witness's silence about the bundle is evidence only up to its latest heartbeat.
        match route.witness.filter(|_| route.stage < Stage::Available) {
            Some(witness) => {
                let heard_at_ms = self.pool[witness.gateway].get_heard_at_ms();
                heard_at_ms > witness.since_ms + self.timeouts.report_ms && is_overdue(heard_at_ms)
            }
            None => is_overdue(self.now_ms),
        }
    }

    fn hedge_route(&mut self, route: &mut Route) {
        let suspects = route.carriers;
        let is_network_live =
            self.pool.get_height() > route.attempt.height && !self.pool.is_stalled();
        let kind = if is_network_live { CopyKind::Hedge } else { CopyKind::Speculative };
        let is_hedged = self.start_attempt(route, kind, SubmitReason::Hedge);
        // Blame diverts new bundles, which matters most when there is no budget for hedges.
        if is_hedged || is_network_live {
            for gateway in suspects.iter().filter(|&gateway| route.blamed_carriers.insert(gateway))
            {
                self.pool[gateway].record_fault(Fault::Late);
                self.pool[gateway].record_instability(self.now_ms);
                if is_network_live && route.stage < Stage::Available {
                    self.pool[gateway].caught_at_ms = self.now_ms;
                }
            }
        }
        if !is_hedged {
            return;
        }
        // A bundle that fails in a later stage has used up more time.
        let doubling_count = route.hedge_count.min(8)
            + u32::from(route.stage > Stage::Submitted || route.is_doubted);
        let carrier_count = MAX_HEDGE_CARRIERS.min(1 << doubling_count);
        while route.carriers.len() < carrier_count
            && self.add_carrier(route, kind, SubmitReason::Hedge)
        {}
        route.hedge_count += 1;
        if route.stage == Stage::Available {
            route.discard_reports();
        }
    }

    /// Replaces the route's carriers with the best other gateway. Returns false if there is none,
    /// or no budget.
    fn start_attempt(&mut self, route: &mut Route, kind: CopyKind, reason: SubmitReason) -> bool {
        let is_lost = self.timeouts.is_lost(route, self.now_ms, self.pool.get_height());
        let gateway = (self.pool.select_carrier(route.weight, route.all_carriers))
            .or_else(|| self.pool.select_carrier(route.weight, route.carriers));
        let Some(gateway) = gateway else { return false };
        // Where every earlier copy is probably lost, the new one does not add to the load.
        let is_free = route.holders.is_empty() || is_lost;
        if !is_free {
            if !self.budget.try_spend(kind, route.weight) {
                return false;
            }
            route.hedge_weight += route.weight;
        }
        route.start_attempt(self.now_ms, self.pool.get_height());
        self.submit_bundle(route, gateway, reason);
        true
    }

    fn add_speculative_carriers(&mut self, route: &mut Route) {
        if self.now_ms > route.attempt.time_ms + self.timeouts.connect_ms {
            return;
        }
        let carrier_count = if route.weight <= LIGHT_BUNDLE_WEIGHT { 3 } else { 2 };
        while route.carriers.len() < carrier_count
            && !self.has_trusted_carrier(route)
            && self.add_carrier(route, CopyKind::Speculative, SubmitReason::Speculative)
        {}
        if route.attempt.time_ms == self.now_ms
            && route.all_carriers.len() == 1
            && let Some(gateway) = self.pool.select_trial(route.weight, route.all_carriers)
            && self.budget.try_spend(CopyKind::Speculative, route.weight)
        {
            self.submit_bundle(route, gateway, SubmitReason::Speculative);
        }
    }

    fn add_carrier(&mut self, route: &mut Route, kind: CopyKind, reason: SubmitReason) -> bool {
        let gateway = (self.pool.select_extra_carrier(route.weight, route.all_carriers))
            .filter(|_| self.budget.try_spend(kind, route.weight));
        gateway.inspect(|&gateway| self.submit_bundle(route, gateway, reason)).is_some()
    }

    fn submit_bundle(&mut self, route: &mut Route, gateway: MemberIndex, reason: SubmitReason) {
        match reason {
            SubmitReason::First => {}
            SubmitReason::Speculative => self.statistics.speculative_count += 1,
            SubmitReason::Failover => self.statistics.failover_count += 1,
            SubmitReason::Hedge => self.statistics.hedge_count += 1,
        }
        route.add_carrier(gateway);
        self.pool.record_submission(gateway, route.weight);
        self.actions.push(Action::Submit { bundle: route.id, gateway, reason });
    }

    fn ensure_witness(&mut self, route: &mut Route) {
        let responsive = self.pool.get_responsive();
        let mut excluded = route.all_carriers;
        route.doubted_watchers.iter().for_each(|gateway| _ = excluded.insert(gateway));
        if let Some(witness) = route.witness.filter(|witness| responsive.contains(witness.gateway))
        {
            // An `Await` is far cheaper than a hedge, so one witness's silence is checked first.
            let is_due =
                self.now_ms >= witness.since_ms + self.timeouts.get_second_witness_ms(route.stage);
            excluded.insert(witness.gateway);
            if route.stage == Stage::Available || route.has_second_witness || !is_due {
                return;
            }
            (route.has_second_witness, route.blamed_witness) = (true, Some(witness.gateway));
        }
        let gateway = (self.pool.select_witness(excluded))
            .or_else(|| self.pool.select_witness(route.carriers));
        if let Some(gateway) = gateway
            && route.set_witness(gateway, self.now_ms)
        {
            self.actions.push(Action::Await { bundle: route.id, gateway });
        }
    }

    /// Updates the reputations from each finished bundle whose reports are complete or overdue.
    fn judge_finished_routes(&mut self) {
        let (now_ms, verdict_ms) = (self.now_ms, self.timeouts.verdict_ms);
        let is_due = |_: &BundleId, (finished_at_ms, route): &mut (u64, Route)| {
            route.has_all_reports() || now_ms >= *finished_at_ms + verdict_ms
        };
        for (_, (_, route)) in self.finished_routes.extract_if(.., is_due) {
            // A missing report may be the only honest one.
            if route.has_all_reports() || route.all_carriers.len() == 1 {
                for gateway in route.get_confirmed_carriers().iter() {
                    self.pool[gateway]
                        .confirm_delivery(route.weight, route.blamed_carriers.contains(gateway));
                }
            }
            for (gateway, fault) in route.list_faults() {
                self.pool[gateway].record_fault(fault);
            }
            if route.is_rescued() {
                self.budget.refund_weight(route.hedge_weight);
            }
        }
    }
}
