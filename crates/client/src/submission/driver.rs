//! Connects the router to the clock, the links and the callers.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt::Debug,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use bytes::Bytes;
use pelham_types::{
    Bundle, Height, ProofError, TransferId, ValidatorIndex,
    client_protocol::{BlockEntries, ClientRequest, ServerMessage},
    wire,
};
use tokio::{
    sync::mpsc,
    task::JoinSet,
    time::{Instant, MissedTickBehavior, interval},
};

use super::{
    SharedState,
    comparison::Comparison,
    link::{Link, LinkEvent},
    pending_bundle::PendingBundle,
    repeats::{RepeatLoad, RepeatQueue, Screening},
    stale_keys::StaleKeyHandler,
};
use crate::{
    credentials::Credentials,
    endpoint::Endpoint,
    proof::ProvedRange,
    routing::{Action, BundleId, GatewayEvent, POLL_INTERVAL_MS, Router, RouterConfig},
};

/// The most link events that wait for the driver. A full queue stops the links from reading.
const EVENT_QUEUE_LENGTH: usize = 1024;
/// The latency that every transfer is promised.
const MIN_SPLIT_AGE: Duration = Duration::from_secs(2);
/// The bounds of the wait for a gateway that checks a new bundle's ids, which is half of the median latency.
const MIN_SCREENING_TIMEOUT: Duration = Duration::from_millis(150);
const MAX_SCREENING_TIMEOUT: Duration = Duration::from_millis(400);
/// The further gateways that check the ids which that gateway reports as used.
const CHECKER_COUNT: usize = 2;

struct Driver {
    endpoint: Arc<Endpoint>,
    shared: Arc<SharedState>,
    /// Each of `bundles` is in `router` or in `repeats`, unless it is being screened.
    router: Router,
    repeats: RepeatQueue,
    screening: Screening,
    started_at: Instant,
    bundles: BTreeMap<BundleId, PendingBundle>,
    links: BTreeMap<ValidatorIndex, Link>,
    link_count: u64,
    ping_message: Arc<Bytes>,
    /// The ones with which `links` are authenticated.
    credentials: Arc<Credentials>,
    stale_key_handler: StaleKeyHandler,
    /// Each task returns the reserved bytes of its transfers.
    read_tasks: JoinSet<usize>,
    /// The bundles that are being signed again, and so are not in `bundles`.
    signing_tasks: JoinSet<PendingBundle>,
    event_sender: mpsc::Sender<LinkEvent>,
}

/// Runs until `bundles` is closed and every bundle is finished.
pub(super) async fn run_driver(
    endpoint: Arc<Endpoint>,
    shared: Arc<SharedState>,
    stale_key_handler: StaleKeyHandler,
    mut bundles: mpsc::Receiver<PendingBundle>,
) {
    // A client that only reads opens no gateway connections.
    tokio::select! {
        biased;
        () = shared.start_signal.notified() => {}
        // The bundler signals before its first bundle, so this is the end of the channel.
        _ = bundles.recv() => return,
    }
    let (event_sender, mut events) = mpsc::channel(EVENT_QUEUE_LENGTH);
    let (gateway_order, timing) =
        (endpoint.validator_order.clone(), endpoint.network.genesis.timing);
    let ping = ClientRequest::Probe { padding: Bytes::new() };
    let mut driver = Driver {
        credentials: endpoint.get_credentials(),
        screening: Screening::default(),
        repeats: RepeatQueue::new(shared.max_bytes, endpoint.options.receipt_timeout),
        endpoint,
        shared,
        router: Router::new(RouterConfig { gateway_order, timing }),
        started_at: Instant::now(),
        bundles: BTreeMap::new(),
        links: BTreeMap::new(),
        link_count: 0,
        ping_message: Arc::new(wire::encode_message(&(0u64, ping)).into()),
        stale_key_handler,
        read_tasks: JoinSet::new(),
        signing_tasks: JoinSet::new(),
        event_sender,
    };
    let mut ticker = interval(Duration::from_millis(POLL_INTERVAL_MS));
    ticker.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut is_open = true;
    while is_open
        || !driver.bundles.is_empty()
        || !driver.read_tasks.is_empty()
        || !driver.signing_tasks.is_empty()
    {
        let is_poll_due = tokio::select! {
            Some(event) = events.recv() => driver.handle_event(event),
            bundle = bundles.recv(), if is_open => {
                is_open = bundle.is_some();
                bundle.into_iter().for_each(|bundle| driver.add_new_bundle(bundle));
                bundles.is_empty()
            }
            Some(Ok(reserved_bytes)) = driver.read_tasks.join_next() => {
                driver.shared.free_bytes.add_permits(reserved_bytes);
                false
            }
            Some(Ok(bundle)) = driver.signing_tasks.join_next() => {
                driver.add_bundle(bundle);
                true
            }
            _ = ticker.tick() => true,
        };
        if is_poll_due {
            // The router must not take a queued heartbeat for a missing one.
            for _ in 0..events.len() {
                events.try_recv().into_iter().for_each(|event| _ = driver.handle_event(event));
            }
            driver.follow_rotation();
            driver.expire_bundles();
            driver.end_overdue_screenings();
            driver.repeat_standby_claims();
            driver.apply_actions();
            driver.request_receipts();
            driver.publish_limits();
        }
    }
}

impl Driver {
    fn get_time_ms(&self) -> u64 {
        self.started_at.elapsed().as_millis() as u64
    }

    /// Writes one line of the bundle log, which `docs/internals/hedging.md` describes.
    fn log_event(&self, bundle: BundleId, gateway: ValidatorIndex, event: impl Debug) {
        let member = self.endpoint.member;
        tracing::debug!(target: "pelham_client::bundle", %member, bundle, gateway = gateway.0, ?event);
    }

    /// Routes `bundle`, or first asks one of the best gateways which of its ids are used.
    fn add_new_bundle(&mut self, mut bundle: PendingBundle) {
        if bundle.is_requeued() || bundle.has_priority() {
            return self.add_bundle(bundle);
        }
        bundle.known_height = Some(self.shared.result_height.load(Ordering::Acquire));
        let gateways = self.router.get_responsive_gateways();
        let best_count = self.router.get_statistics().target_gateway_count.min(gateways.len());
        let Some(gateway) = self.screening.select_gateway(bundle.weight, &gateways[..best_count])
        else {
            return self.add_bundle(bundle);
        };
        self.log_event(bundle.id, gateway, format_args!("Receipts"));
        bundle.record_signature();
        bundle.holders.insert(gateway);
        let timeout = Duration::from_millis(self.router.get_median_latency_ms() / 2);
        bundle.screening_deadline =
            Some(Instant::now() + timeout.clamp(MIN_SCREENING_TIMEOUT, MAX_SCREENING_TIMEOUT));
        self.links[&gateway].send_await(bundle.build_receipts_message(true));
        self.bundles.insert(bundle.id, bundle);
    }

    fn end_overdue_screenings(&mut self) {
        let now = Instant::now();
        let is_overdue =
            |_: &_, x: &mut PendingBundle| x.screening_deadline.take_if(|x| *x <= now).is_some();
        for (_, bundle) in Vec::from_iter(self.bundles.extract_if(.., is_overdue)) {
            self.add_bundle(bundle);
        }
    }

    fn add_bundle(&mut self, mut bundle: PendingBundle) {
        bundle.record_signature();
        self.router.handle_bundle(self.get_time_ms(), bundle.id, bundle.weight);
        if bundle.has_priority() {
            self.router.prioritize_bundle(bundle.id);
        }
        self.bundles.insert(bundle.id, bundle);
    }

    /// Returns whether the router should be polled before the next tick.
    fn handle_event(&mut self, LinkEvent { gateway, serial, content }: LinkEvent) -> bool {
        if self.links.get(&gateway).is_none_or(|link| link.serial != serial) {
            return false;
        }
        match content {
            Ok((id, message)) => self.handle_message(gateway, id, message),
            Err(event @ GatewayEvent::Skipped { .. }) => {
                self.router.handle_event(self.get_time_ms(), gateway, event)
            }
            Err(event) => self.close_link(gateway, event),
        }
    }

    fn close_link(&mut self, gateway: ValidatorIndex, event: GatewayEvent) -> bool {
        self.links.remove(&gateway);
        self.router.handle_event(self.get_time_ms(), gateway, event)
    }

    fn handle_message(
        &mut self,
        gateway: ValidatorIndex,
        id: BundleId,
        message: ServerMessage,
    ) -> bool {
        let (now_ms, event) = (self.get_time_ms(), GatewayEvent::from_message(id, &message));
        if matches!(message, ServerMessage::BundleRequest | ServerMessage::Refused(_)) {
            self.log_event(id, gateway, &message);
        }
        let is_repeat = self.repeats.contains(id);
        match (message, self.bundles.get_mut(&id)) {
            // Most `Outcomes` repeat those of another gateway, and need no hashing.
            (ServerMessage::Outcomes(entries), Some(_)) => {
                return self.handle_outcomes(id, gateway, *entries);
            }
            // A bundle keeps its id when it is signed again.
            (ServerMessage::BundleOutcomes(outcomes), Some(bundle))
                if outcomes.bundle_digest == bundle.digest =>
            {
                let entries = outcomes.restore_entries(self.endpoint.member, &bundle.instructions);
                return self.handle_outcomes(id, gateway, entries);
            }
            (ServerMessage::Header(proof), _) => {
                self.router.handle_verified_height(proof.header.height);
                self.record_ledger_time(gateway, proof.header.height, proof.header.time_ms);
            }
            (ServerMessage::Heartbeat { certified_height: 0, is_ready: true }, _) => {
                self.record_ledger_time(gateway, 0, 0);
            }
            (ServerMessage::ArchivedIds(ids), Some(_)) => self.isolate_archived_ids(id, &ids),
            (ServerMessage::UsedIds(ids), Some(_)) => {
                self.handle_used_ids(id, gateway, &ids);
                return true;
            }
            (ServerMessage::BundleRequest, _) if is_repeat => {
                self.repeats.record_dispute(id, gateway)
            }
            (ServerMessage::PartlyExecuted, _)
                if is_repeat && !self.repeats.is_asked(id, gateway) =>
            {
                self.repeats.record_dispute(id, gateway);
            }
            // The request times out. The refusal says nothing about the gateway's room for bundles.
            (ServerMessage::Refused(_), _) if is_repeat => return false,
            (ServerMessage::PartlyExecuted | ServerMessage::Refused(_), Some(bundle))
                if bundle.screening_deadline.is_some() && !bundle.has_entry =>
            {
                bundle.screening_deadline = Some(Instant::now());
                return true;
            }
            (ServerMessage::PartlyExecuted, Some(bundle)) => {
                if is_repeat && !bundle.has_entry {
                    if !self.repeats.record_denial(id, gateway) {
                        return true;
                    }
                    bundle.claimant.into_iter().for_each(|x| self.router.record_failure(x));
                }
                bundle.is_partly_executed = true;
                let has_new_close = bundle.handle_used_keys();
                self.resubmit_stale_transfers(id);
                let is_replaced = has_new_close
                    || is_repeat
                    || self.bundles.get(&id).is_none_or(PendingBundle::has_answered_transfer);
                if is_replaced {
                    self.sign_unanswered(id);
                }
                return is_replaced;
            }
            (ServerMessage::Configuration(_), _) => {
                let bundles = self.bundles.values().filter(|bundle| bundle.is_partly_executed);
                for id in Vec::from_iter(bundles.map(|bundle| bundle.id)) {
                    self.resubmit_stale_transfers(id);
                }
            }
            _ => {}
        }
        event.is_some_and(|event| self.router.handle_event(now_ms, gateway, event))
    }

    /// Moves the transfers of bundle `id` without `used_ids` to new bundles, and the bundle to `repeats`.
    ///
    /// The claim has no proof. A primary could as well drop the bundle, and is found out by the request for
    /// the receipts. A standby's claim counts only as its request for the bundle, within the copy budget.
    fn handle_used_ids(&mut self, id: BundleId, gateway: ValidatorIndex, used_ids: &[TransferId]) {
        let Some(bundle) = self.bundles.get_mut(&id) else { return };
        if used_ids.len() > Bundle::MAX_INSTRUCTIONS {
            return;
        }
        let used_ids = BTreeSet::from_iter(used_ids);
        if self.repeats.contains(id) {
            if bundle.has_transfer_without(|id| used_ids.contains(id)) {
                self.repeats.record_dispute(id, gateway);
            }
            return;
        }
        bundle.claimant = Some(gateway);
        if !bundle.holders.contains(gateway) && !bundle.has_entry {
            return;
        }
        let is_screened = bundle.screening_deadline.take().is_some();
        let transfers = bundle.take_transfers_without(|id| used_ids.contains(id));
        self.read_tasks.spawn(self.stale_key_handler.clone().handle_transfers(transfers));
        bundle.leave_window(self.repeats.is_overflowing());
        let (transfer_count, size_bytes) = (bundle.unanswered_count, bundle.reserved_bytes);
        if !bundle.instructions.iter().any(|x| used_ids.contains(&x.id)) {
            self.router.record_failure(gateway);
        }
        // A screened bundle has no standbys that could dispute the claim.
        if is_screened && !bundle.is_answered() {
            let (message, gateways) =
                (bundle.build_receipts_message(true), self.router.get_responsive_gateways());
            let (earlier, later) = gateways.split_at(id as usize % gateways.len().max(1));
            let others = later.iter().chain(earlier).filter(|&&other| other != gateway);
            others.take(CHECKER_COUNT).for_each(|other| self.links[other].send_await(message));
        }
        self.router.abandon_bundle(id);
        self.repeats.add_bundle(id, RepeatLoad { transfer_count, size_bytes });
        self.remove_if_answered(id);
    }

    /// A standby sends `UsedIds` once, and the router follows only requests that are repeated.
    fn repeat_standby_claims(&mut self) {
        let now_ms = self.get_time_ms();
        let min_age = Duration::from_millis(self.router.get_median_latency_ms());
        for bundle in self.bundles.values() {
            if let Some(gateway) = bundle.claimant
                && bundle.created_at.elapsed() >= min_age
            {
                self.router.handle_event(now_ms, gateway, GatewayEvent::BundleRequest(bundle.id));
            }
        }
    }

    fn request_receipts(&mut self) {
        let gateways = self.router.get_responsive_gateways();
        for (id, gateway) in self.repeats.poll_requests(self.get_time_ms(), gateways) {
            self.log_event(id, gateway, format_args!("Receipts"));
            let bundle = self.bundles.get_mut(&id).expect("the bundle is unfinished");
            self.links[&gateway].send_await(bundle.build_receipts_message(false));
        }
    }

    /// Moves the other transfers of bundle `id` to new bundles. The gateway's claim has no proof,
    /// so `archived_ids` are still submitted, and a bundle that is not yet late stays as it is.
    fn isolate_archived_ids(&mut self, id: BundleId, archived_ids: &[TransferId]) {
        let Some(bundle) = self.bundles.get_mut(&id) else { return };
        self.endpoint.record_archive_refusal();
        if bundle.created_at.elapsed() < MIN_SPLIT_AGE
            || archived_ids.len() > Bundle::MAX_INSTRUCTIONS
        {
            return;
        }
        let archived_ids = BTreeSet::from_iter(archived_ids);
        let transfers = bundle.take_transfers_without(|id| archived_ids.contains(id));
        if !transfers.is_empty() {
            self.read_tasks.spawn(self.stale_key_handler.clone().handle_transfers(transfers));
            self.sign_unanswered(id);
        }
    }

    /// Replaces bundle `id` with one of its unanswered groups, or removes it if it has none.
    fn sign_unanswered(&mut self, id: BundleId) {
        self.remove_if_answered(id);
        let Some(mut bundle) = self.bundles.remove(&id) else { return };
        self.router.abandon_bundle(id);
        self.repeats.remove_bundle(id);
        let endpoint = Arc::clone(&self.endpoint);
        let earliest_ms = self.shared.ledger_clock.borrow().get_earliest_time_ms();
        self.signing_tasks.spawn_blocking(move || {
            bundle.sign_unanswered(&endpoint, earliest_ms);
            bundle
        });
    }

    /// Passes the transfers of bundle `id` that the ledger skips to the [`StaleKeyHandler`].
    fn resubmit_stale_transfers(&mut self, id: BundleId) {
        let Some(bundle) = self.bundles.get_mut(&id) else { return };
        let transfers = bundle.take_stale_transfers(&self.endpoint);
        if transfers.is_empty() {
            return;
        }
        self.read_tasks.spawn(self.stale_key_handler.clone().handle_transfers(transfers));
        self.remove_if_answered(id);
    }

    /// After a rotation of the member's own key, reconnects, and signs the pending transfers again.
    fn follow_rotation(&mut self) {
        let replaced = self.bundles.values().filter(|x| self.endpoint.is_replaced(&x.credentials));
        for id in Vec::from_iter(replaced.map(|bundle| bundle.id)) {
            self.resubmit_stale_transfers(id);
        }
        if self.endpoint.is_replaced(&self.credentials) {
            self.credentials = self.endpoint.get_credentials();
            for gateway in std::mem::take(&mut self.links).into_keys() {
                self.router.handle_event(self.get_time_ms(), gateway, GatewayEvent::Closed);
            }
            self.router.handle_key_change();
        }
    }

    fn record_ledger_time(&mut self, gateway: ValidatorIndex, height: Height, time_ms: u64) {
        self.shared.ledger_clock.send_modify(|clock| {
            clock.record_header(gateway, height, time_ms);
            self.router.set_min_gateway_count(clock.get_required_gateway_count());
        });
    }

    /// Returns whether the router should be polled, because the gateway's proof is invalid.
    fn handle_outcomes(
        &mut self,
        id: BundleId,
        gateway: ValidatorIndex,
        entries: BlockEntries,
    ) -> bool {
        let Err(error) = self.deliver_results(id, gateway, entries) else { return false };
        tracing::warn!(gateway = gateway.0, %error, "a gateway violated the protocol");
        self.close_link(gateway, GatewayEvent::Misbehaved)
    }

    /// Checks `ranges` against `proof`, which the link has verified, and answers their callers.
    fn deliver_results(
        &mut self,
        id: BundleId,
        gateway: ValidatorIndex,
        BlockEntries { proof, ranges }: BlockEntries,
    ) -> Result<(), ProofError> {
        let ranges = ranges.into_iter().map(|range| ProvedRange::new(&proof, range));
        let ranges = ranges.collect::<Result<Vec<_>, _>>()?;
        let bundle = self.bundles.get_mut(&id).expect("the bundle is unfinished");
        let (member, mut comparisons) = (self.endpoint.member, Vec::new());
        self.shared.result_height.fetch_max(proof.header.height, Ordering::Release);
        self.router.handle_outcomes(id, proof.header.height);
        if bundle.known_height.take_if(|height| proof.header.height <= *height).is_some() {
            self.screening.record_bundle_with_retry();
        }
        let unanswered_count = bundle.unanswered_count;
        for range in ranges {
            for entry in range.select_entries(|entry| entry.debtor == member) {
                bundle.answer_transfers(&entry, &mut comparisons);
            }
        }
        if bundle.unanswered_count < unanswered_count {
            let now_ms = self.started_at.elapsed().as_millis() as u64;
            self.router.handle_results(now_ms, id, unanswered_count - bundle.unanswered_count);
        }
        if !comparisons.is_empty() {
            let reserved_bytes = comparisons.iter().map(Comparison::get_reserved_bytes).sum();
            bundle.reserved_bytes -= reserved_bytes;
            let comparator = Arc::clone(&self.stale_key_handler.comparator);
            self.read_tasks.spawn(async move {
                comparator.answer_callers(comparisons).await;
                reserved_bytes
            });
        }
        self.log_event(id, gateway, format_args!("Outcomes"));
        self.remove_if_answered(id);
        Ok(())
    }

    fn expire_bundles(&mut self) {
        let now = Instant::now();
        self.bundles.values_mut().for_each(|bundle| bundle.expire_callers(now));
        for (id, bundle) in self.bundles.extract_if(.., |_, bundle| bundle.is_answered()) {
            self.router.abandon_bundle(id);
            self.repeats.remove_bundle(id);
            self.shared.free_bytes.add_permits(bundle.reserved_bytes);
        }
    }

    /// Frees the memory of bundle `id`, and tells the router, if all its transfers have results.
    fn remove_if_answered(&mut self, id: BundleId) {
        if let Some((_, bundle)) = self.bundles.extract_if(id..=id, |_, x| x.is_answered()).next() {
            self.shared.free_bytes.add_permits(bundle.reserved_bytes);
            let now_ms = self.started_at.elapsed().as_millis() as u64;
            self.router.handle_completion(now_ms, id);
            self.repeats.handle_completion(now_ms, id);
        }
    }

    fn apply_actions(&mut self) {
        let configuration = self.endpoint.get_configuration();
        let account = configuration.get_account(self.endpoint.member);
        self.router.set_rate_limit(account.and_then(|account| account.max_transfers_per_second));
        for action in self.router.poll_actions(self.get_time_ms()) {
            match action {
                Action::Connect(gateway) => {
                    self.link_count += 1;
                    let (endpoint, events) = (self.endpoint.clone(), self.event_sender.clone());
                    let link = Link::open(endpoint, gateway, self.link_count, events);
                    self.links.insert(gateway, link);
                }
                Action::Disconnect(gateway) => drop(self.links.remove(&gateway)),
                Action::Submit { bundle, gateway, reason } => {
                    self.log_event(bundle, gateway, reason);
                    let bundle = self.bundles.get_mut(&bundle).expect("the bundle is unfinished");
                    bundle.holders.insert(gateway);
                    self.links[&gateway].send_submit(&bundle.submit_message);
                }
                Action::Probe { bundle, gateway } => {
                    self.log_event(bundle, gateway, format_args!("Probe"));
                    let bundle = self.bundles.get_mut(&bundle).expect("the bundle is unfinished");
                    self.links[&gateway].send_submit(bundle.get_probe_message());
                }
                Action::Ping(gateway) => self.links[&gateway].send_submit(&self.ping_message),
                Action::Await { bundle, gateway } => {
                    self.log_event(bundle, gateway, format_args!("Await"));
                    self.links[&gateway].send_await(&self.bundles[&bundle].await_message);
                }
            }
        }
    }

    /// Requests with priority take up to half of the payments' window, and payments none of theirs.
    fn publish_limits(&self) {
        let SharedState { intake, priority_intake, .. } = &*self.shared;
        let (size, latency_ms) =
            (self.router.get_window_size(), self.router.get_median_latency_ms());
        let priority_size = self.router.get_priority_window_size();
        priority_intake.set_limits(priority_size, priority_size, latency_ms);
        let size = size - priority_intake.count_pending().min(size / 2);
        intake.pause_waiters(self.repeats.is_full());
        intake.set_limits(size, self.router.get_queue_size(), latency_ms);
        self.shared
            .bundle_interval_ms
            .store(self.router.get_bundle_interval_ms(), Ordering::Relaxed);
        self.shared.statistics.send_replace(self.router.get_statistics());
    }
}
