//! A large bank behind an uplink that its connections share, near ones getting more.

use std::collections::{BTreeMap, VecDeque};

use pelham_client::routing::{Action, BundleId, GatewayEvent, Router, RouterConfig};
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
    created_at_ms: u64,
    uploaded_at_ms: Option<u64>,
    /// Each with the time of its `Await`.
    standbys: Vec<(ValidatorIndex, u64)>,
}

/// A third of the gateways are near, so their connections recover sooner from each loss.
fn get_link_share(gateway: ValidatorIndex) -> f64 {
    if gateway.0.is_multiple_of(3) { 10.0 } else { 1.0 }
}

/// Offers a bundle in each interval, as far as the router admits it, over a link that carries
/// `capacity_ratio` times that load. Returns the settled share of the capacity, and the p99 in ms.
fn run_uplink(capacity_ratio: f64) -> (f64, u64) {
    let gateway_order = ValidatorIndex::iter_first(120).collect();
    let timing = Timing::from_round_trip(30);
    let mut router = Router::new(RouterConfig { gateway_order, timing });
    let bundles_per_step = capacity_ratio * STEP_MS as f64 / BUNDLE_INTERVAL_MS as f64;
    // Each connection's uploads, with the part of a bundle that each has left.
    let mut links = BTreeMap::<ValidatorIndex, VecDeque<(BundleId, f64)>>::new();
    let (mut bundles, mut latencies_ms) = (BTreeMap::<BundleId, Bundle>::new(), Vec::new());
    for now_ms in (0..DURATION_MS).step_by(STEP_MS as usize) {
        let busy_links = links.iter().filter(|(_, uploads)| !uploads.is_empty());
        let total_share: f64 = busy_links.map(|(&gateway, _)| get_link_share(gateway)).sum();
        for (&gateway, uploads) in &mut links {
            let heartbeat = GatewayEvent::Heartbeat { certified_height: 0, is_ready: true };
            router.handle_event(now_ms, gateway, heartbeat);
            let Some((id, remainder)) = uploads.front_mut() else { continue };
            *remainder -= bundles_per_step * get_link_share(gateway) / total_share;
            if *remainder <= 0.0 {
                if let Some(bundle) = bundles.get_mut(id) {
                    bundle.uploaded_at_ms.get_or_insert(now_ms);
                }
                uploads.pop_front();
                router.handle_event(now_ms, gateway, GatewayEvent::Received);
            }
        }
        bundles.retain(|&id, bundle| {
            let Some(uploaded_at_ms) = bundle.uploaded_at_ms else {
                for &(gateway, since_ms) in &bundle.standbys {
                    if (now_ms - since_ms).is_multiple_of(REQUEST_INTERVAL_MS) {
                        router.handle_event(now_ms, gateway, GatewayEvent::BundleRequest(id));
                    }
                }
                return true;
            };
            if now_ms < uploaded_at_ms + SETTLEMENT_MS {
                return true;
            }
            latencies_ms.push(now_ms - bundle.created_at_ms);
            router.handle_results(now_ms, id, BUNDLE_TRANSFERS as usize);
            router.handle_completion(now_ms, id);
            false
        });
        if now_ms.is_multiple_of(BUNDLE_INTERVAL_MS)
            && bundles.len() as u64 * BUNDLE_TRANSFERS < router.get_window_size()
            && router.get_queue_size() > 0
        {
            let bundle = Bundle { created_at_ms: now_ms, uploaded_at_ms: None, standbys: vec![] };
            bundles.insert(now_ms, bundle);
            router.handle_bundle(now_ms, now_ms, BUNDLE_WEIGHT);
        }
        for action in router.poll_actions(now_ms) {
            match action {
                Action::Connect(gateway) => _ = links.insert(gateway, VecDeque::new()),
                Action::Disconnect(gateway) => _ = links.remove(&gateway),
                Action::Submit { bundle, gateway, .. } => {
                    links.get_mut(&gateway).unwrap().push_back((bundle, 1.0));
                }
                Action::Probe { gateway, .. } => {
                    let remainder = 8.0 / f64::from(BUNDLE_WEIGHT);
                    links.get_mut(&gateway).unwrap().push_back((BundleId::MAX, remainder));
                }
                Action::Await { bundle, gateway } => {
                    bundles.get_mut(&bundle).unwrap().standbys.push((gateway, now_ms));
                }
            }
        }
    }
    latencies_ms.sort_unstable();
    let capacity = capacity_ratio.min(1.0) * (DURATION_MS / BUNDLE_INTERVAL_MS) as f64;
    (latencies_ms.len() as f64 / capacity, latencies_ms[latencies_ms.len() * 99 / 100])
}

#[test]
fn saturated_uplink_carries_mostly_new_bundles() {
    for capacity_ratio in [0.5, 0.8, 0.95] {
        let (settled_share, _) = run_uplink(capacity_ratio);
        assert!(settled_share > 0.8, "capacity_ratio {capacity_ratio}: {settled_share}");
    }
}

#[test]
fn window_delays_no_bundle_on_a_sufficient_uplink() {
    let (_, p99_ms) = run_uplink(1.1);
    assert!(p99_ms < SETTLEMENT_MS + 100, "p99 is {p99_ms} ms");
}
