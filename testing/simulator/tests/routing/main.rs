//! The router against a seeded model of honest, Byzantine and silenced gateways. It has no
//! validators, so it covers many seeds at 120 gateways.
#![allow(clippy::unwrap_used)]

mod model;
mod uplink;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
    thread,
};

use pelham_client::routing::{
    Action, GatewayEvent, Router, RouterConfig, Statistics, SubmitReason,
};
use pelham_types::{Timing, ValidatorIndex};

use self::model::{Behavior, GATEWAY_COUNT, Report, Scenario};

const SEED_COUNT: u64 = 20;
const LARGEST_BANK_RATE: u64 = 8100;
const BYZANTINE_BEHAVIORS: [Behavior; 9] = [
    Behavior::Silent,
    Behavior::Dropping,
    Behavior::Intermittent,
    Behavior::Delaying,
    Behavior::Withholding,
    Behavior::Lying,
    Behavior::Unresponsive,
    Behavior::Refusing,
    Behavior::Defecting,
];

fn build_attack(seed: u64, byzantine: Behavior, transfers_per_second: u64) -> Scenario {
    Scenario {
        byzantine,
        transfers_per_second,
        silence_period_ms: Some([150, 1000, 5000][seed as usize % 3]),
        empty_block_share: 0.3,
        ..Scenario::new(seed)
    }
}

/// Runs the scenario of each seed on a thread of its own.
fn run_seeds(seed_count: u64, build_scenario: impl Fn(u64) -> Scenario) -> Vec<Report> {
    let scenarios = (0..seed_count).map(build_scenario);
    let threads: Vec<_> = scenarios.map(|scenario| thread::spawn(|| scenario.run())).collect();
    threads.into_iter().map(|thread| thread.join().unwrap()).collect()
}

#[test]
#[ignore = "prints the table in journal/gateway-routing.md"]
fn print_attack_table() {
    for rate in [2, 50, LARGEST_BANK_RATE] {
        for behavior in [Behavior::Honest].into_iter().chain(BYZANTINE_BEHAVIORS) {
            let seed_count = if rate == LARGEST_BANK_RATE { 12 } else { 120 };
            let reports = run_seeds(seed_count, |seed| build_attack(seed, behavior, rate));
            let mut p99: Vec<_> = reports.iter().map(|x| x.get_percentile_ms(99)).collect();
            p99.sort_unstable();
            println!(
                "{rate:5}/s {:13} p99 of median seed {:5}, of worst {:5}, max {:5}, late {:.3}%, load x{:.2}, \
                 connections {}, unanswered {}",
                format!("{behavior:?}"),
                p99[p99.len() / 2],
                p99[p99.len() - 1],
                reports.iter().map(|x| x.get_percentile_ms(100)).max().unwrap(),
                merge_reports(&reports).0.get_late_percent(),
                reports.iter().map(Report::get_amplification).sum::<f64>() / seed_count as f64,
                reports.iter().map(|x| x.max_connection_count).max().unwrap(),
                reports.iter().map(|x| x.unanswered_count).sum::<usize>(),
            );
        }
    }
}

/// A wide-area network whose rounds under attack take four times their configured length.
fn build_slow_attack(seed: u64, transfers_per_second: u64) -> Scenario {
    Scenario {
        round_ms: 150,
        tick_ms: 25,
        round_trip_ms: 30,
        empty_block_share: 0.1,
        split_round_share: 0.2,
        duration_ms: 20_000,
        ..build_attack(seed, Behavior::Mixed, transfers_per_second)
    }
}

/// Returns the latencies of all seeds together, and the hedges for each bundle.
fn merge_reports(reports: &[Report]) -> (Report, f64) {
    let mut latencies_ms: Vec<_> = reports.iter().flat_map(|x| x.latencies_ms.clone()).collect();
    latencies_ms.sort_unstable();
    let hedge_count: u64 = reports.iter().map(|x| x.statistics.hedge_count).sum();
    let hedge_share = hedge_count as f64 / latencies_ms.len() as f64;
    (Report { latencies_ms, ..Report::default() }, hedge_share)
}

#[test]
#[ignore = "prints the table in journal/gateway-routing.md"]
fn print_slow_attack_table() {
    for (rate, seed_count) in [(5, 192), (50, 192), (250, 192), (2500, 48)] {
        for (byzantine, is_alternating) in [
            (Behavior::Honest, false),
            (Behavior::Honest, true),
            (Behavior::Mixed, false),
            (Behavior::Defecting, false),
        ] {
            let build =
                |seed| Scenario { byzantine, is_alternating, ..build_slow_attack(seed, rate) };
            let reports = run_seeds(seed_count, build);
            let (all, hedge_share) = merge_reports(&reports);
            println!(
                "{rate:4}/s {byzantine:?}, alternating {is_alternating}: p50 {} p99 {} max {} \
                 late {:.2}% hedges {:.1}% load x{:.2}",
                all.get_percentile_ms(50),
                all.get_percentile_ms(99),
                all.get_percentile_ms(100),
                all.get_late_percent(),
                100.0 * hedge_share,
                reports.iter().map(Report::get_amplification).sum::<f64>() / seed_count as f64,
            );
        }
    }
}

/// A short run with slow rounds, in which the Byzantine gateways are silent.
fn build_short_attack(seed: u64, transfers_per_second: u64, round_ms: u64) -> Scenario {
    Scenario {
        round_ms,
        duration_ms: 7000,
        own_gateway: ValidatorIndex(119),
        byzantine: Behavior::Silent,
        silence_period_ms: None,
        split_round_share: 0.0,
        ..build_slow_attack(seed, transfers_per_second)
    }
}

/// Returns the hedges and failovers for each bundle.
fn compute_copy_share(reports: &[Report]) -> f64 {
    let statistics = reports.iter().map(|report| report.statistics);
    let copy_count: u64 = statistics.clone().map(|x| x.hedge_count + x.failover_count).sum();
    copy_count as f64 / statistics.map(|x| x.bundle_count).sum::<u64>() as f64
}

#[test]
#[ignore = "prints the table in journal/copies-and-packets.md"]
fn print_copy_table() {
    let cases = [(0, None), (3000, None), (u64::MAX, Some(150)), (u64::MAX, Some(1000))];
    for (slow_quorum_from_ms, silence_period_ms) in cases {
        for (rate, round_ms) in [(30, 150), (250, 150), (250, 300), (LARGEST_BANK_RATE, 200)] {
            let reports = run_seeds(48, |seed| Scenario {
                slow_quorum_from_ms,
                silence_period_ms,
                ..build_short_attack(seed, rate, round_ms)
            });
            let all = merge_reports(&reports).0;
            println!(
                "slow from {slow_quorum_from_ms}, cut-offs {silence_period_ms:?}, {rate}/s, round {round_ms}: \
                 copies {:.1}% p50 {} p99 {} connects {} heartbeats {}",
                100.0 * compute_copy_share(&reports),
                all.get_percentile_ms(50),
                all.get_percentile_ms(99),
                reports.iter().map(|x| x.connect_count).sum::<u64>() / 48,
                reports.iter().map(|x| x.heartbeat_count).sum::<u64>() / 48,
            );
        }
    }
}

#[test]
fn delay_of_every_batch_causes_few_copies() {
    for (rate, round_ms) in [(30, 150), (250, 300), (LARGEST_BANK_RATE, 200)] {
        for slow_quorum_from_ms in [0, 3000] {
            let build =
                |seed| Scenario { slow_quorum_from_ms, ..build_short_attack(seed, rate, round_ms) };
            let share = compute_copy_share(&run_seeds(SEED_COUNT, build));
            assert!(share < 0.1, "{rate}/s from {slow_quorum_from_ms} ms: {share} copies a bundle");
        }
    }
}

#[test]
fn short_cut_offs_cause_few_copies() {
    for (rate, round_ms) in [(30, 200), (250, 150), (LARGEST_BANK_RATE, 200)] {
        let build = |seed| Scenario {
            silence_period_ms: Some(150),
            ..build_short_attack(seed, rate, round_ms)
        };
        let share = compute_copy_share(&run_seeds(SEED_COUNT, build));
        assert!(share < 0.1, "{rate}/s: {share} copies a bundle");
    }
}

#[test]
fn client_that_every_gateway_refuses_retries_at_a_bounded_rate() {
    let report = Scenario { round_capacity_weight: 0, ..build_short_attack(1, 50, 150) }.run();
    let Statistics { bundle_count, refusal_count, .. } = report.statistics;
    // The run lasts 37 s, with up to 10 retries a second.
    assert!(
        (bundle_count..bundle_count + 450).contains(&refusal_count),
        "{refusal_count} refusals"
    );
}

#[test]
fn split_rounds_do_not_cause_a_cascade_of_hedges() {
    let reports: Vec<_> = (0..12).map(|seed| build_slow_attack(seed, 2500).run()).collect();
    let (all, hedge_share) = merge_reports(&reports);
    assert!(hedge_share < 0.05, "{hedge_share} hedges for each bundle");
    assert!(all.get_percentile_ms(99) < 2000, "p99 is {} ms", all.get_percentile_ms(99));
}

#[test]
fn slow_receipts_of_available_bundles_cause_no_hedges() {
    let build = |seed| Scenario { byzantine: Behavior::Honest, ..build_slow_attack(seed, 250) };
    let (all, hedge_share) = merge_reports(&run_seeds(SEED_COUNT, build));
    assert!(all.get_percentile_ms(100) > 2000, "no receipt was slow");
    assert!(hedge_share < 0.003, "{hedge_share} hedges for each bundle");
}

#[test]
fn batch_without_a_quorum_is_copied_before_its_receipt_is_late() {
    for (byzantine, is_alternating) in [(Behavior::Defecting, false), (Behavior::Honest, true)] {
        let build = |seed| Scenario { is_alternating, ..build_attack(seed, byzantine, 50) };
        let p99_ms = merge_reports(&run_seeds(SEED_COUNT, build)).0.get_percentile_ms(99);
        assert!(p99_ms < 1300, "{byzantine:?}: p99 is {p99_ms} ms");
    }
}

#[test]
fn fast_moving_attacker_does_not_drive_clients_to_byzantine_gateways() {
    // The Byzantine gateways 0 to 32 behave well here, and only the others are ever silenced.
    let build = |seed| Scenario {
        silence_period_ms: Some(150),
        own_gateway: ValidatorIndex(119),
        ..Scenario::new(seed)
    };
    let reports = run_seeds(SEED_COUNT, build);
    let byzantine_weight: u64 = reports
        .iter()
        .flat_map(|x| x.weight_by_gateway.range(..ValidatorIndex(33)))
        .map(|x| x.1)
        .sum();
    let total_weight: u64 = reports.iter().map(|x| x.queued_weight).sum();
    assert!(byzantine_weight * 120 < total_weight * 33, "{byzantine_weight} of {total_weight}");
}

#[test]
fn gateway_that_slows_down_gradually_is_replaced() {
    let build = |seed| Scenario { byzantine: Behavior::Slowing, ..build_slow_attack(seed, 250) };
    let all = merge_reports(&run_seeds(SEED_COUNT, build)).0;
    assert!(all.get_percentile_ms(50) < 1100, "p50 is {} ms", all.get_percentile_ms(50));
    assert!(all.get_percentile_ms(99) < 2000, "p99 is {} ms", all.get_percentile_ms(99));
}

#[test]
fn small_bank_leaves_a_gateway_that_raises_its_median_latency_step_by_step() {
    let build = |seed| Scenario {
        byzantine: Behavior::Slowing,
        split_round_share: 0.0,
        ..build_slow_attack(seed, 250)
    };
    let p99_ms = merge_reports(&run_seeds(60, build)).0.get_percentile_ms(99);
    assert!(p99_ms < 2000, "p99 is {p99_ms} ms");
}

#[test]
fn large_bank_uses_near_gateways_and_sends_nothing_to_those_that_are_cut_off() {
    let reports = run_seeds(SEED_COUNT, |seed| Scenario {
        is_near: |gateway| gateway.0 % 3 == 0,
        byzantine: Behavior::Honest,
        silence_period_ms: Some(150),
        ..build_slow_attack(seed, 2500)
    });
    let weights = reports.iter().flat_map(|report| &report.weight_by_gateway);
    let near_weight: u64 = weights.clone().filter(|x| x.0.0 % 3 == 0).map(|x| x.1).sum();
    let total_weight: u64 = weights.map(|x| x.1).sum();
    assert!(10 * near_weight > 8 * total_weight, "{near_weight} of {total_weight}");
    let copy_share = compute_copy_share(&reports);
    assert!(copy_share < 0.01, "{copy_share} copies a bundle");
}

/// 33 of the 40 near gateways are Byzantine.
#[test]
fn near_byzantine_gateways_make_no_large_bank_late() {
    for byzantine in BYZANTINE_BEHAVIORS.into_iter().chain([Behavior::Slowing]) {
        let reports = run_seeds(8, |seed| Scenario {
            is_near: |gateway| gateway.0 < 40,
            byzantine,
            split_round_share: 0.0,
            ..build_slow_attack(seed, 2500)
        });
        let all = merge_reports(&reports).0;
        let [p50_ms, p99_ms] = [50, 99].map(|percent| all.get_percentile_ms(percent));
        assert!(p50_ms < 800 && p99_ms < 2000, "{byzantine:?}: {p50_ms} and {p99_ms} ms");
    }
}

#[test]
fn client_returns_to_its_own_gateway_after_others_have_replaced_it() {
    let gateway_order = ValidatorIndex::iter_first(20).collect();
    let mut router =
        Router::new(RouterConfig { gateway_order, timing: Timing::from_round_trip(30) });
    let heartbeat = GatewayEvent::Heartbeat { certified_height: 0, is_ready: true };
    let mut connected = Vec::new();
    for now_ms in (0..5000).step_by(20) {
        for action in router.poll_actions(now_ms) {
            match action {
                Action::Connect(gateway @ ValidatorIndex(0)) if now_ms < 3000 => {
                    router.handle_event(now_ms, gateway, GatewayEvent::Closed);
                }
                Action::Connect(gateway) => connected.push(gateway),
                _ => {}
            }
        }
        connected.iter().for_each(|&gateway| _ = router.handle_event(now_ms, gateway, heartbeat));
    }
    router.handle_bundle(5000, 1, 18);
    let (gateway, reason) = (ValidatorIndex(0), SubmitReason::First);
    assert_eq!(router.poll_actions(5000)[0], Action::Submit { bundle: 1, gateway, reason });
}

#[test]
fn stalled_upload_fails_over_even_after_a_needless_copy() {
    let (mut router, start_ms) = create_warm_router(30);
    (40..42).for_each(|bundle| router.handle_bundle(start_ms, bundle, 18));
    poll_router(&mut router, start_ms..start_ms + 300);
    assert_eq!(request_copies(&mut router, start_ms + 300, 40..41), [40].into());
    [41, 40].into_iter().for_each(|bundle| router.handle_completion(start_ms + 310, bundle));
    poll_router(&mut router, start_ms + 320..start_ms + 400);
    router.handle_bundle(start_ms + 400, 42, 18);
    let failover_counts = [0, 80, 160].map(|age_ms| {
        router.poll_actions(start_ms + 400 + age_ms);
        router.get_statistics().failover_count
    });
    assert_eq!(failover_counts, [0, 0, 1]);
}

#[test]
fn one_seed_replays_exactly() {
    let scenario = build_attack(7, Behavior::Intermittent, 50);
    assert_eq!(scenario.clone().run(), scenario.run());
}

#[test]
fn healthy_network_uses_the_own_gateway_without_hedges() {
    let report = Scenario::new(1).run();
    assert_eq!(report.statistics.hedge_count + report.statistics.failover_count, 0);
    assert!(report.get_percentile_ms(100) <= 5 * 120 + 20, "{report:?}");
    assert!(report.get_amplification() < 1.06, "{report:?}");
    assert!(
        report.weight_by_gateway[&ValidatorIndex(0)] >= report.offered_weight * 99 / 100,
        "{report:?}"
    );
    assert_eq!(report.max_connection_count, 7);
}

#[test]
fn small_bank_with_a_byzantine_gateway_stays_under_two_seconds() {
    for behavior in BYZANTINE_BEHAVIORS {
        for seed in 0..SEED_COUNT {
            let report = build_attack(seed, behavior, 50).run();
            assert_eq!(report.unanswered_count, 0, "{behavior:?}, seed {seed}");
            let p99_ms = report.get_percentile_ms(99);
            assert!(p99_ms < 2000, "{behavior:?}, seed {seed}: p99 is {p99_ms} ms");
        }
    }
}

/// A transfer takes 690 ms here, and a new router expects 440.
#[test]
fn false_requests_do_not_make_every_bundle_of_a_slow_network_look_lost() {
    for rate in [5, 50, 250] {
        let build = |seed| Scenario {
            byzantine: Behavior::Lying,
            split_round_share: 0.0,
            ..build_slow_attack(seed, rate)
        };
        let late_percent = merge_reports(&run_seeds(60, build)).0.get_late_percent();
        assert!(late_percent < 2.0, "{rate}/s: {late_percent}% of the bundles are late");
    }
}

#[test]
fn largest_bank_stays_under_two_seconds_with_bounded_copies() {
    for (seed, behavior) in (0..).zip(BYZANTINE_BEHAVIORS) {
        let report = build_attack(seed, behavior, LARGEST_BANK_RATE).run();
        assert_eq!(report.unanswered_count, 0, "{behavior:?}");
        let (p99_ms, amplification) = (report.get_percentile_ms(99), report.get_amplification());
        assert!(p99_ms < 2000, "{behavior:?}: p99 is {p99_ms} ms");
        assert!(amplification < 1.25, "{behavior:?}: the load is multiplied by {amplification}");
    }
}

#[test]
fn heavy_load_is_spread_at_about_a_thousand_transfers_per_gateway() {
    for (transfers_per_second, duration_ms) in [(LARGEST_BANK_RATE, 20_000), (135_000, 5000)] {
        let report = Scenario { transfers_per_second, duration_ms, ..Scenario::new(2) }.run();
        let busiest_weight = report.weight_by_gateway.values().max().unwrap();
        let busiest_rate = busiest_weight / 2 * 1000 / duration_ms;
        let even_rate = transfers_per_second / GATEWAY_COUNT as u64;
        assert!(busiest_rate < even_rate.max(1000) * 3 / 2, "one gateway got {busiest_rate}/s");
        assert_eq!(report.unanswered_count, 0);
    }
}

#[test]
fn stall_does_not_multiply_the_backlog() {
    for transfers_per_second in [50, LARGEST_BANK_RATE] {
        let stall_ms = 5000..25_000;
        let report = Scenario { transfers_per_second, stall_ms, ..Scenario::new(3) }.run();
        assert_eq!(report.unanswered_count, 0);
        let max_weight = report.offered_weight * 11 / 10 + 4096;
        assert!(report.queued_weight < max_weight, "x{}", report.get_amplification());
        assert!(report.get_percentile_ms(100) < 20_000 + 2000);
    }
}

#[test]
fn stall_causes_few_hedges_by_a_light_client() {
    let scenario = Scenario { transfers_per_second: 2, stall_ms: 5000..25_000, ..Scenario::new(3) };
    let report = scenario.run();
    assert_eq!(report.unanswered_count, 0);
    assert!(report.statistics.hedge_count < 30, "{:?}", report.statistics);
}

#[test]
fn congestion_at_every_gateway_is_not_amplified() {
    for transfers_per_second in [2, 50, LARGEST_BANK_RATE] {
        let build = |seed| Scenario {
            transfers_per_second,
            max_queue_delay_ms: 5000,
            ..Scenario::new(seed)
        };
        let seed_count = if transfers_per_second == LARGEST_BANK_RATE { 8 } else { 200 };
        for seed in 0..seed_count {
            let amplification = build(seed).run().get_amplification();
            assert!(amplification < 1.5, "{transfers_per_second}/s, seed {seed}: x{amplification}");
        }
    }
}

#[test]
fn slow_network_causes_few_hedges() {
    let report = Scenario { round_ms: 500, empty_block_share: 0.3, ..Scenario::new(5) }.run();
    let statistics = report.statistics;
    assert!(statistics.hedge_count < statistics.bundle_count / 10, "{statistics:?}");
}

#[test]
fn overload_keeps_the_capacity_for_new_transfers() {
    let round_capacity_weight = LARGEST_BANK_RATE * 120 / 1000;
    let transfers_per_second = LARGEST_BANK_RATE;
    let scenario = Scenario { transfers_per_second, round_capacity_weight, ..Scenario::new(4) };
    let capacity_weight = round_capacity_weight * scenario.duration_ms / scenario.round_ms;
    let report = Scenario { duration_ms: 30_000, ..scenario }.run();
    assert!(report.completed_weight > capacity_weight * 9 / 10, "{}", report.completed_weight);
    assert!(report.statistics.refusal_count > 0);
}

#[test]
fn exhausted_budget_on_a_slow_network_does_not_delay_bundles_until_their_batches_expire() {
    let build = |seed| Scenario {
        round_ms: 300,
        max_queue_delay_ms: 1000,
        byzantine: Behavior::Defecting,
        duration_ms: 40_000,
        ..build_slow_attack(seed, 50)
    };
    let p99_ms = merge_reports(&run_seeds(48, build)).0.get_percentile_ms(99);
    // The rounds and queues alone take over 2 s.
    assert!(p99_ms < 5500, "p99 is {p99_ms} ms");
}

#[test]
fn gateway_that_is_behind_a_verified_certificate_gets_no_request() {
    let timing = Timing::from_round_trip(30);
    let mut router = Router::new(RouterConfig {
        gateway_order: vec![ValidatorIndex(0), ValidatorIndex(1), ValidatorIndex(2)],
        timing,
    });
    router.poll_actions(0);
    for (gateway, certified_height) in [(0, 100), (1, 110), (2, 110)] {
        router.handle_event(
            10,
            ValidatorIndex(gateway),
            GatewayEvent::Heartbeat { certified_height, is_ready: true },
        );
    }
    for (bundle, verified_height, expected) in [(1, 100, &[0, 1, 2][..]), (2, 110, &[1, 2])] {
        router.handle_verified_height(verified_height);
        router.handle_bundle(10, bundle, 18);
        let get_gateway = |action| match action {
            Action::Submit { gateway, .. } | Action::Await { gateway, .. } => gateway.0,
            _ => panic!("{action:?}"),
        };
        assert_eq!(Vec::from_iter(router.poll_actions(10).into_iter().map(get_gateway)), expected);
        router.abandon_bundle(bundle);
    }
}

/// Each of `gateways` also acknowledges one `Submit`.
fn send_heartbeats(router: &mut Router, now_ms: u64, gateways: impl Iterator<Item = u16>) {
    let heartbeat = GatewayEvent::Heartbeat { certified_height: 0, is_ready: true };
    for gateway in gateways.map(ValidatorIndex) {
        router.handle_event(now_ms, gateway, GatewayEvent::Received);
        router.handle_event(now_ms, gateway, heartbeat);
    }
}

/// Returns a router of gateways 0 to 6, after 40 bundles that were acknowledged in `ack_delay_ms`,
/// and the time.
fn create_warm_router(ack_delay_ms: u64) -> (Router, u64) {
    let timing = Timing::from_round_trip(30);
    let mut router = Router::new(RouterConfig {
        gateway_order: ValidatorIndex::iter_first(7).collect(),
        timing,
    });
    router.poll_actions(0);
    send_heartbeats(&mut router, 0, 0..7);
    for bundle in 0..40 {
        router.handle_bundle(bundle * ack_delay_ms, bundle, 18);
        router.poll_actions(bundle * ack_delay_ms);
        send_heartbeats(&mut router, (bundle + 1) * ack_delay_ms, 0..7);
        router.abandon_bundle(bundle);
    }
    (router, 40 * ack_delay_ms)
}

#[test]
fn silent_primary_is_replaced_and_standbys_are_served_only_if_acks_are_usually_prompt() {
    for (ack_delay_ms, expected) in [(30, (1, 1)), (200, (0, 0))] {
        let (mut router, start_ms) = create_warm_router(ack_delay_ms);
        router.handle_bundle(start_ms, 40, 18);
        router.poll_actions(start_ms);
        router.poll_actions(start_ms + 80);
        send_heartbeats(&mut router, start_ms + 250, 0..7);
        (1..7).for_each(|x| {
            _ = router.handle_event(
                start_ms + 250,
                ValidatorIndex(x),
                GatewayEvent::BundleRequest(40),
            )
        });
        router.poll_actions(start_ms + 250);
        let Statistics { failover_count, hedge_count, .. } = router.get_statistics();
        assert_eq!((failover_count, hedge_count.min(1)), expected, "{ack_delay_ms} ms");
    }
}

#[test]
fn run_of_repeated_bundles_gets_standbys_only_on_a_timeout_or_after_a_new_bundle() {
    let (mut router, start_ms) = create_warm_router(30);
    router.handle_verified_height(1);
    let count_awaits = |router: &mut Router, now_ms| {
        send_heartbeats(router, now_ms, 0..7);
        router.poll_actions(now_ms).iter().filter(|x| matches!(x, Action::Await { .. })).count()
    };
    for (bundle, expected) in (40..).zip([5; 16].into_iter().chain([0; 4])) {
        router.handle_bundle(start_ms, bundle, 18);
        assert_eq!(count_awaits(&mut router, start_ms), expected, "bundle {bundle}");
        router.handle_outcomes(bundle, 1);
        router.handle_completion(start_ms, bundle);
    }
    (60..62).for_each(|bundle| router.handle_bundle(start_ms, bundle, 18));
    let counts = [0, 100, 200, 300, 400, 500].map(|x| count_awaits(&mut router, start_ms + x));
    assert_eq!(counts, [0, 0, 0, 0, 0, 4]);
    router.handle_outcomes(60, 2);
    router.handle_completion(start_ms + 500, 60);
    assert_eq!(count_awaits(&mut router, start_ms + 500), 3);
}

fn poll_router(router: &mut Router, times_ms: Range<u64>) {
    for now_ms in times_ms.step_by(20) {
        send_heartbeats(router, now_ms, 0..7);
        router.poll_actions(now_ms);
    }
}

/// Returns the bundles that are copied when all standbys ask for `bundles` at `now_ms`.
fn request_copies(router: &mut Router, now_ms: u64, bundles: Range<u64>) -> BTreeSet<u64> {
    send_heartbeats(router, now_ms, 0..7);
    for bundle in bundles {
        for gateway in ValidatorIndex::iter_first(7) {
            router.handle_event(now_ms, gateway, GatewayEvent::BundleRequest(bundle));
        }
    }
    let get_bundle = |action| match action {
        Action::Submit { bundle, reason: SubmitReason::Hedge, .. } => Some(bundle),
        _ => None,
    };
    router.poll_actions(now_ms).into_iter().filter_map(get_bundle).collect()
}

#[test]
fn last_bundles_of_a_load_are_copied_after_the_load_has_stopped() {
    let (mut router, start_ms) = create_warm_router(30);
    (40..44).for_each(|bundle| router.handle_bundle(start_ms, bundle, 528));
    poll_router(&mut router, start_ms..start_ms + 1500);
    assert_eq!(request_copies(&mut router, start_ms + 1500, 40..44).len(), 4);
}

#[test]
fn false_requests_during_a_burst_leave_no_debt_that_delays_a_later_lost_bundle() {
    let (mut router, start_ms) = create_warm_router(30);
    (40..44).for_each(|bundle| router.handle_bundle(start_ms, bundle, 528));
    poll_router(&mut router, start_ms..start_ms + 300);
    assert_eq!(request_copies(&mut router, start_ms + 300, 40..44).len(), 4);
    (40..44).for_each(|bundle| router.handle_completion(start_ms + 310, bundle));
    poll_router(&mut router, start_ms + 320..start_ms + 5000);
    router.handle_bundle(start_ms + 5000, 44, 18);
    poll_router(&mut router, start_ms + 5000..start_ms + 5400);
    assert_eq!(request_copies(&mut router, start_ms + 5400, 44..45), [44].into());
}

/// Loses 30 large bundles, `pause_ms` apart, at gateways that stay current, and asserts that each is
/// copied at its first request.
fn check_lost_bundles(pause_ms: u64) {
    let (mut router, mut now_ms) = create_warm_router(30);
    for bundle in 40..70 {
        poll_router(&mut router, now_ms..now_ms + pause_ms);
        now_ms += pause_ms;
        router.handle_bundle(now_ms, bundle, 430);
        poll_router(&mut router, now_ms..now_ms + 700);
        now_ms += 700;
        let copied = request_copies(&mut router, now_ms, bundle..bundle + 1);
        assert_eq!(copied, [bundle].into(), "bundle {bundle} was not copied");
        poll_router(&mut router, now_ms..now_ms + 200);
        now_ms += 200;
        router.handle_completion(now_ms, bundle);
    }
}

#[test]
fn busy_client_copies_every_bundle_that_its_gateways_lose() {
    check_lost_bundles(20);
}

#[test]
fn idle_client_copies_every_bundle_that_its_gateways_lose() {
    check_lost_bundles(4000);
}

#[test]
fn load_that_needs_every_gateway_avoids_those_that_drop_bundles() {
    let timing = Timing::from_round_trip(30);
    let gateway_order = ValidatorIndex::iter_first(7).collect();
    let mut router = Router::new(RouterConfig { gateway_order, timing });
    let (mut pending, mut dropped_times_ms) = (Vec::new(), Vec::new());
    for (bundle, now_ms) in (0..).zip((0..6000).step_by(20)) {
        send_heartbeats(&mut router, now_ms, 0..7);
        router.handle_bundle(now_ms, bundle, 528);
        for action in router.poll_actions(now_ms) {
            if let Action::Submit { bundle, gateway, reason } = action {
                let is_dropped = gateway.0 >= 5;
                pending.push((now_ms + 400, bundle, is_dropped));
                if is_dropped && reason == SubmitReason::First {
                    dropped_times_ms.push(now_ms);
                }
            }
        }
        for (_, bundle, is_dropped) in pending.extract_if(.., |item| item.0 <= now_ms) {
            if !is_dropped {
                router.handle_completion(now_ms, bundle);
                continue;
            }
            for gateway in ValidatorIndex::iter_first(5) {
                router.handle_event(now_ms, gateway, GatewayEvent::BundleRequest(bundle));
            }
        }
    }
    assert!(dropped_times_ms.last().is_some_and(|&time_ms| time_ms < 2000), "{dropped_times_ms:?}");
}

#[test]
fn window_is_closed_only_while_much_weight_has_no_gateway() {
    let (mut router, start_ms) = create_warm_router(30);
    for gateway in ValidatorIndex::iter_first(7) {
        let refusal = GatewayEvent::Refused { bundle: 0, retry_after_ms: 1000 };
        router.handle_event(start_ms, gateway, refusal);
    }
    (40..45).for_each(|bundle| router.handle_bundle(start_ms, bundle, 528));
    for age_ms in (0..=900).step_by(100) {
        send_heartbeats(&mut router, start_ms + age_ms, 0..7);
        router.poll_actions(start_ms + age_ms);
        assert_eq!(router.get_window_size() == 0, age_ms > 120, "{age_ms} ms");
    }
    router.handle_completion(start_ms + 900, 40);
    router.poll_actions(start_ms + 900);
    assert!(router.get_window_size() > 0);
}

/// Offers a bundle of 256 transfers every 20 ms for 4 s. Each gateway in `slow_gateways` takes 300 ms
/// for an upload, and every bundle is answered in 400 ms. Returns the primary of each.
fn list_primaries(slow_gateways: Range<u16>) -> Vec<u16> {
    let timing = Timing::from_round_trip(30);
    let gateway_order = ValidatorIndex::iter_first(7).collect();
    let mut router = Router::new(RouterConfig { gateway_order, timing });
    let heartbeat = GatewayEvent::Heartbeat { certified_height: 0, is_ready: true };
    let (mut acks, mut busy_until_ms, mut primaries) = (Vec::new(), [0; 7], Vec::new());
    for (bundle, now_ms) in (0..).zip((0..4000).step_by(20)) {
        ValidatorIndex::iter_first(7).for_each(|x| _ = router.handle_event(now_ms, x, heartbeat));
        for (_, gateway) in acks.extract_if(.., |&mut (time_ms, _)| time_ms <= now_ms) {
            router.handle_event(now_ms, gateway, GatewayEvent::Received);
        }
        router.handle_bundle(now_ms, bundle, 528);
        router.handle_completion(now_ms, bundle.wrapping_sub(20));
        for action in router.poll_actions(now_ms) {
            let Action::Submit { gateway, .. } = action else { continue };
            let end_ms = &mut busy_until_ms[usize::from(gateway)];
            *end_ms =
                now_ms.max(*end_ms) + if slow_gateways.contains(&gateway.0) { 300 } else { 20 };
            assert!(*end_ms <= now_ms + 600, "uploads queue at gateway {gateway}");
            acks.push((*end_ms, gateway));
            primaries.push(gateway.0);
        }
    }
    primaries
}

#[test]
fn gateway_with_a_slow_connection_gets_only_what_it_can_receive() {
    let count_bundles = |primaries: Vec<u16>| primaries.iter().filter(|&&x| x == 3).count();
    assert!(count_bundles(list_primaries(0..0)) >= 25);
    assert!(count_bundles(list_primaries(3..5)) <= 14);
}

#[test]
fn copies_of_young_bundles_leave_a_part_of_the_debt_for_old_ones() {
    let (mut router, start_ms) = create_warm_router(30);
    let mut first_denied = None;
    // Standbys ask for each bundle after 300 ms, and no receipt repays the debt.
    for (bundle, now_ms) in (40..240).zip((start_ms..).step_by(20)) {
        router.handle_bundle(now_ms, bundle, 528);
        poll_router(&mut router, now_ms..now_ms + 20);
        if bundle >= 100 && request_copies(&mut router, now_ms, bundle - 15..bundle - 14).is_empty()
        {
            first_denied.get_or_insert(bundle - 15);
        }
        if let Some(denied) = first_denied.filter(|denied| bundle == denied + 45) {
            assert_eq!(request_copies(&mut router, now_ms, denied..denied + 1), [denied].into());
            return;
        }
    }
    panic!("the debt limited no copy: {first_denied:?}");
}

#[test]
fn closed_gateways_are_connected_at_once_after_a_key_change() {
    let (mut router, now_ms) = create_warm_router(30);
    for gateway in ValidatorIndex::iter_first(7) {
        router.handle_event(now_ms, gateway, GatewayEvent::Closed);
    }
    let has_connect =
        |actions: Vec<Action>| actions.iter().any(|x| matches!(x, Action::Connect(_)));
    assert!(!has_connect(router.poll_actions(now_ms)));
    router.handle_key_change();
    assert!(has_connect(router.poll_actions(now_ms)));
}

#[test]
fn copies_follow_the_reported_tick_only_if_most_gateways_agree() {
    for (reporter_count, expected_count) in [(5, 1), (6, 0)] {
        let (mut router, start_ms) = create_warm_router(30);
        for gateway in ValidatorIndex::iter_first(reporter_count) {
            router.handle_event(start_ms, gateway, GatewayEvent::Tick { tick_ms: 200 });
        }
        router.handle_bundle(start_ms, 40, 18);
        poll_router(&mut router, start_ms..start_ms + 400);
        assert_eq!(request_copies(&mut router, start_ms + 400, 40..41).len(), expected_count);
    }
}

/// Returns the time after which a large bundle is copied whose primary sends heartbeats but does not
/// read, if the other gateways acknowledge an upload after `ack_delay_ms`. Also counts the probes.
fn measure_time_to_copy(ack_delay_ms: u64) -> (u64, usize) {
    let (mut router, start_ms) = create_warm_router(30);
    let heartbeat = GatewayEvent::Heartbeat { certified_height: 0, is_ready: true };
    let (mut acks, mut probe_count) = (Vec::new(), 0);
    router.handle_bundle(start_ms, 40, 528);
    for now_ms in (start_ms..start_ms + 200_000).step_by(10) {
        for gateway in ValidatorIndex::iter_first(7) {
            router.handle_event(now_ms, gateway, heartbeat);
            router.handle_event(now_ms, gateway, GatewayEvent::BundleRequest(40));
        }
        for (_, gateway) in acks.extract_if(.., |&mut (time_ms, _)| time_ms <= now_ms) {
            router.handle_event(now_ms, gateway, GatewayEvent::Received);
        }
        for action in router.poll_actions(now_ms) {
            match action {
                Action::Ping(gateway) => acks.push((now_ms, gateway)),
                Action::Probe { gateway, .. } => {
                    probe_count += 1;
                    acks.push((now_ms + ack_delay_ms, gateway));
                }
                Action::Submit { reason, .. } if reason != SubmitReason::First => {
                    return (now_ms - start_ms, probe_count);
                }
                _ => {}
            }
        }
    }
    panic!("the bundle was never copied");
}

/// The window is full for most of the burst. Every fourth gateway sends heartbeats but does not read.
#[test]
fn unread_bundles_of_a_burst_are_copied_soon_after_it_has_left_the_uplink() {
    let gateway_order = ValidatorIndex::iter_first(GATEWAY_COUNT).collect();
    let mut router =
        Router::new(RouterConfig { gateway_order, timing: Timing::from_round_trip(30) });
    let heartbeat = GatewayEvent::Heartbeat { certified_height: 0, is_ready: true };
    let (mut acks, mut uploaded_at_ms) = (VecDeque::new(), BTreeMap::new());
    let mut idle_at_ms = 0;
    (0..100).for_each(|bundle| router.handle_bundle(0, bundle, 528));
    for now_ms in (0..5000).step_by(10) {
        for gateway in ValidatorIndex::iter_first(GATEWAY_COUNT) {
            router.handle_event(now_ms, gateway, heartbeat);
        }
        while let Some((_, gateway)) = acks.pop_front_if(|ack: &mut (u64, _)| ack.0 <= now_ms) {
            router.handle_event(now_ms, gateway, GatewayEvent::Received);
        }
        for bundle in 0..100 {
            match uploaded_at_ms.get(&bundle) {
                Some(time_ms) if now_ms >= time_ms + 300 => {
                    router.handle_completion(now_ms, bundle)
                }
                None if now_ms.is_multiple_of(200) => {
                    for gateway in
                        ValidatorIndex::iter_first(GATEWAY_COUNT).filter(|x| x.0 % 4 != 3)
                    {
                        router.handle_event(now_ms, gateway, GatewayEvent::BundleRequest(bundle));
                    }
                }
                _ => {}
            }
        }
        for action in router.poll_actions(now_ms) {
            let (bundle, gateway) = match action {
                Action::Submit { bundle, gateway, .. } => (Some(bundle), gateway),
                Action::Probe { gateway, .. } | Action::Ping(gateway) => (None, gateway),
                _ => continue,
            };
            if gateway.0 % 4 != 3 {
                idle_at_ms = idle_at_ms.max(now_ms) + if bundle.is_some() { 10 } else { 0 };
                acks.push_back((idle_at_ms, gateway));
                bundle.inspect(|&bundle| _ = uploaded_at_ms.entry(bundle).or_insert(idle_at_ms));
            }
        }
    }
    // The link carries the burst in 1 s.
    let last_at_ms = uploaded_at_ms.values().max().unwrap();
    assert!(uploaded_at_ms.len() == 100 && *last_at_ms < 1700, "{uploaded_at_ms:?}");
}

#[test]
fn unread_bundle_is_copied_once_a_probe_shows_that_the_uplink_could_have_carried_it() {
    assert!(matches!(measure_time_to_copy(30), (..=120, 1)));
    // At 8 KiB in 500 ms, the bundle's 512 KiB take 32 s.
    assert!(matches!(measure_time_to_copy(500), (32_000..=64_000, ..=12)));
}
