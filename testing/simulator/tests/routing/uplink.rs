//! A large bank behind an uplink that its connections share, near ones getting more.

use std::collections::{BTreeMap, VecDeque};

use pelham_client::routing::{Action, BundleId, GatewayEvent, Router, RouterConfig, SubmitReason};
use pelham_types::{Timing, ValidatorIndex};

const STEP_MS: u64 = 10;
const DURATION_MS: u64 = 20_000;
const BUNDLE_INTERVAL_MS: u64 = 20;
const BUNDLE_TRANSFERS: u64 = 160;
const BUNDLE_WEIGHT: u32 = 16 + 2 * BUNDLE_TRANSFERS as u32;
/// The time from the end of an upload to the receipt.
const SETTLEMENT_MS: u64 = 450;
/// The interval at which a standby asks for a bundle that no gateway has.
const REQUEST_INTERVAL_MS: u64 = 250;

struct Bundle {
    uploaded_at_ms: Option<u64>,
    /// Each with the time of its `Await`.
    standbys: Vec<(ValidatorIndex, u64)>,
}

/// A third of the gateways are near, so their connections recover sooner from each loss.
fn get_link_share(gateway: ValidatorIndex) -> f64 {
    if gateway.0.is_multiple_of(3) { 10.0 } else { 1.0 }
}

/// What a run has settled and uploaded.
#[derive(Default)]
struct Report {
    /// The time at which each settled bundle was offered, and its latency.
    results_ms: Vec<(u64, u64)>,
    copy_count: usize,
}

/// Offers a bundle in each interval over a link that carries `get_capacity_ratio` of the time times
/// that load. A bundle that the router does not admit is dropped if `is_shedding`, and waits otherwise.
/// If `has_slow_batches`, every fourth bundle settles in twice the time, and its standbys ask until then.
fn run_uplink(
    duration_ms: u64,
    get_capacity_ratio: impl Fn(u64) -> f64,
    is_shedding: bool,
    has_slow_batches: bool,
) -> Report {
    let gateway_order = ValidatorIndex::iter_first(120).collect();
    let timing = Timing::from_round_trip(30);
    let mut router = Router::new(RouterConfig { gateway_order, timing });
    // Each connection's uploads, with the part of a bundle that each has left.
    let mut links = BTreeMap::<ValidatorIndex, VecDeque<(BundleId, f64)>>::new();
    let (mut bundles, mut report) = (BTreeMap::<BundleId, Bundle>::new(), Report::default());
    let mut offered_at_ms = 0;
    for now_ms in (0..duration_ms).step_by(STEP_MS as usize) {
        let bundles_per_step =
            get_capacity_ratio(now_ms) * STEP_MS as f64 / BUNDLE_INTERVAL_MS as f64;
        let busy_links =
            links.iter().filter(|(_, uploads)| uploads.front().is_some_and(|x| x.1 > 0.0));
        let total_share: f64 = busy_links.map(|(&gateway, _)| get_link_share(gateway)).sum();
        for (&gateway, uploads) in &mut links {
            let heartbeat = GatewayEvent::Heartbeat { certified_height: 0, is_ready: true };
            router.handle_event(now_ms, gateway, heartbeat);
            let Some((id, remainder)) = uploads.front_mut() else { continue };
            *remainder -= bundles_per_step * get_link_share(gateway) / total_share.max(1.0);
            if *remainder <= 0.0 {
                if let Some(bundle) = bundles.get_mut(id) {
                    bundle.uploaded_at_ms.get_or_insert(now_ms);
                }
                uploads.pop_front();
                router.handle_event(now_ms, gateway, GatewayEvent::Received);
            }
        }
        bundles.retain(|&id, bundle| {
            let is_slow = has_slow_batches && id.is_multiple_of(4 * BUNDLE_INTERVAL_MS);
            if is_slow || bundle.uploaded_at_ms.is_none() {
                for &(gateway, since_ms) in &bundle.standbys {
                    if (now_ms - since_ms).is_multiple_of(REQUEST_INTERVAL_MS) {
                        router.handle_event(now_ms, gateway, GatewayEvent::BundleRequest(id));
                    }
                }
            }
            let settlement_ms = SETTLEMENT_MS << u8::from(is_slow);
            if bundle.uploaded_at_ms.is_none_or(|time_ms| now_ms < time_ms + settlement_ms) {
                return true;
            }
            report.results_ms.push((id, now_ms - id));
            router.handle_results(now_ms, id, BUNDLE_TRANSFERS as usize);
            router.handle_completion(now_ms, id);
            false
        });
        if is_shedding {
            offered_at_ms = now_ms.next_multiple_of(BUNDLE_INTERVAL_MS);
        }
        if offered_at_ms <= now_ms
            && bundles.len() as u64 * BUNDLE_TRANSFERS < router.get_window_size()
            && router.get_queue_size() > 0
        {
            bundles.insert(offered_at_ms, Bundle { uploaded_at_ms: None, standbys: vec![] });
            router.handle_bundle(now_ms, offered_at_ms, BUNDLE_WEIGHT);
            offered_at_ms += BUNDLE_INTERVAL_MS;
        }
        for action in router.poll_actions(now_ms) {
            match action {
                Action::Connect(gateway) => _ = links.insert(gateway, VecDeque::new()),
                Action::Disconnect(gateway) => _ = links.remove(&gateway),
                Action::Submit { bundle, gateway, reason } => {
                    report.copy_count += usize::from(reason != SubmitReason::First);
                    links.get_mut(&gateway).unwrap().push_back((bundle, 1.0));
                }
                Action::Probe { gateway, .. } => {
                    let remainder = 8.0 / f64::from(BUNDLE_WEIGHT);
                    links.get_mut(&gateway).unwrap().push_back((BundleId::MAX, remainder));
                }
                Action::Ping(gateway) => {
                    links.get_mut(&gateway).unwrap().push_back((BundleId::MAX, 0.0))
                }
                Action::Await { bundle, gateway } => {
                    bundles.get_mut(&bundle).unwrap().standbys.push((gateway, now_ms));
                }
            }
        }
    }
    report
}

/// Returns the settled share of the capacity of a link that carries `capacity_ratio` times the load,
/// and the p99 in ms.
fn measure_constant_uplink(capacity_ratio: f64) -> (f64, u64) {
    let report = run_uplink(DURATION_MS, |_| capacity_ratio, true, false);
    let mut latencies_ms = Vec::from_iter(report.results_ms.iter().map(|result| result.1));
    latencies_ms.sort_unstable();
    let capacity = capacity_ratio.min(1.0) * (DURATION_MS / BUNDLE_INTERVAL_MS) as f64;
    (latencies_ms.len() as f64 / capacity, latencies_ms[latencies_ms.len() * 99 / 100])
}

#[test]
fn saturated_uplink_carries_mostly_new_bundles() {
    for capacity_ratio in [0.5, 0.8, 0.95] {
        let (settled_share, _) = measure_constant_uplink(capacity_ratio);
        assert!(settled_share > 0.8, "capacity_ratio {capacity_ratio}: {settled_share}");
    }
}

#[test]
fn window_delays_no_bundle_on_a_sufficient_uplink() {
    let (_, p99_ms) = measure_constant_uplink(1.1);
    assert!(p99_ms < SETTLEMENT_MS + 100, "p99 is {p99_ms} ms");
}

/// The spare 15% carries the backlog of those 2 s in 10 s.
#[test]
fn backlog_of_a_slow_period_drains_at_the_spare_capacity() {
    let get_capacity_ratio = |now_ms| if (5000..7000).contains(&now_ms) { 0.1 } else { 1.0 } / 0.85;
    let Report { results_ms, copy_count } = run_uplink(40_000, get_capacity_ratio, false, false);
    let late = results_ms.iter().filter(|&&(_, latency_ms)| latency_ms > 1000);
    let last_late_ms = late.map(|&(offered_at_ms, _)| offered_at_ms).max().unwrap();
    assert!(last_late_ms < 7000 + 20_000, "a bundle of {last_late_ms} ms was late");
    assert!(16 * copy_count < results_ms.len(), "{copy_count} copies of {}", results_ms.len());
}

/// A standby's request does not tell a slow batch from a dropped bundle. See `journal/near-gateways.md`.
#[test]
#[should_panic(expected = "copies of")]
fn known_issue_copies_of_acknowledged_bundles_take_a_large_share_of_a_saturated_uplink() {
    let Report { results_ms, copy_count } = run_uplink(DURATION_MS, |_| 0.95, true, true);
    assert!(16 * copy_count < results_ms.len(), "{copy_count} copies of {}", results_ms.len());
}
