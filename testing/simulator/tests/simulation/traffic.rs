//! The real routers, gateways and admission together with the validators, under attack.

use pelham_adversary::Strategy;
use pelham_simulator::{
    CostModel, Family, Fault, Flood, FloodKind, GatewayTactic, Scenario, Silencing, Surge, Traffic,
    TrafficReport,
};
use pelham_types::{MemberSet, Timing, ValidatorIndex};
use rand::{SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;

use crate::{SECOND_US, run_scenario};

const ALL_GATEWAYS: usize = usize::MAX;

#[derive(Clone, Copy, Debug)]
struct Case {
    family: Option<Family>,
    attacker: Option<Attacker>,
    strategy: Option<Strategy>,
    traffic: Traffic,
}

/// The attackers of `pelham-bench`, with its default hold of 150 ms.
#[derive(Clone, Copy, Debug)]
enum Attacker {
    Random,
    /// Silences all but one of the validators of the k + 1 largest banks.
    Rotate(Silencing),
}

impl Case {
    fn new(traffic: Traffic) -> Self {
        Self { family: None, attacker: None, strategy: None, traffic }
    }
}

/// Starts `attacker` together with the load, on a model of the reference cluster.
fn add_attacker(scenario: &mut Scenario, attacker: Attacker) {
    let (mut rng, count) =
        (ChaCha8Rng::seed_from_u64(scenario.seed), scenario.bounds.silenced_count);
    let honest = scenario.get_members().subtract(&scenario.get_corruptible());
    let mut order: Vec<_> = honest.iter().collect();
    let (hold_us, silencing) = match attacker {
        Attacker::Random => (150_000, Silencing::CutOff),
        Attacker::Rotate(silencing) => (150_000 / count, silencing),
    };
    for at_us in (2 * SECOND_US..scenario.duration_us).step_by(hold_us) {
        match attacker {
            Attacker::Random => order.shuffle(&mut rng),
            Attacker::Rotate(_) => order[..=count].rotate_left(1),
        }
        let victims = order[..count].iter().copied().collect();
        scenario.faults.push((at_us, Fault::Silence(victims, silencing)));
    }
    scenario.faults.push((scenario.duration_us, Fault::Silence(MemberSet::default(), silencing)));
    scenario.site_count = Some(3);
    let validator_count = scenario.bounds.validator_count;
    scenario.costs = Some(CostModel { validator_count, cpu_percent: 100 });
}

fn build_mixed_attack(attacker: Attacker, rate: u64) -> Case {
    Case {
        attacker: Some(attacker),
        strategy: Some(Strategy::Mixed),
        ..Case::new(Traffic::new(rate))
    }
}

/// The Byzantine gateways refuse the honest banks, which must share the honest gateways.
fn build_withdrawn_copies(rate: u64) -> Case {
    let case = build_flood(FloodKind::WithdrawnCopies, ALL_GATEWAYS, rate);
    Case { traffic: Traffic { gateway_tactic: GatewayTactic::Refusing, ..case.traffic }, ..case }
}

fn build_attack(
    family: Family,
    strategy: Strategy,
    gateway_tactic: GatewayTactic,
    rate: u64,
) -> Case {
    let traffic = Traffic { gateway_tactic, ..Traffic::new(rate) };
    Case { family: Some(family), strategy: Some(strategy), ..Case::new(traffic) }
}

/// The executors handle 1,000,000 units of weight a second.
fn build_flood(kind: FloodKind, gateway_count: usize, rate: u64) -> Case {
    let flood = Some(Flood { kind, gateway_count, bank_count: usize::MAX, delay_ms: 0 });
    let traffic = Traffic { flood, execution_ns_per_weight: 1000, ..Traffic::new(rate) };
    Case {
        family: Some(Family::Static),
        strategy: Some(Strategy::GatewayFlood),
        ..Case::new(traffic)
    }
}

/// Offers `factor` times the 20,000 units of weight a second that the executors handle.
fn build_overload(factor: u64) -> Case {
    let traffic = Traffic { execution_ns_per_weight: 50_000, ..Traffic::new(20_000 * factor) };
    Case::new(traffic)
}

/// Returns `case` with validators 30 ms apart. Victims are cut off, so their banks still reach them.
fn build_scenario(case: Case, seed: u64, validator_count: usize, duration_s: u64) -> Scenario {
    let mut scenario = Scenario::new(seed, validator_count, duration_s * SECOND_US).unwrap();
    if let Some(family) = case.family {
        scenario = scenario.with_faults(family);
    }
    for (_, fault) in &mut scenario.faults {
        if let Fault::Silence(_, silencing) = fault {
            *silencing = Silencing::CutOff;
        }
    }
    case.attacker.inspect(|&attacker| add_attacker(&mut scenario, attacker));
    Scenario {
        timing: Timing::from_round_trip(30),
        strategy: case.strategy,
        traffic: Some(case.traffic),
        packet_bytes: 60_000,
        bundle_interval_us: SECOND_US,
        // The other workload bypasses admission, and its latency is not under test.
        is_within_threat_model: false,
        ..scenario
    }
}

fn run_case(case: Case, seed: u64, validator_count: usize, duration_s: u64) -> TrafficReport {
    run_scenario(build_scenario(case, seed, validator_count, duration_s)).traffic.unwrap()
}

fn is_within_promises(report: &TrafficReport) -> bool {
    report.p99_ms < 2000
        && report.worst_window_percent > 66
        && report.unanswered_count + report.old_bundle_count == 0
}

fn list_attacks(rate: u64) -> [Case; 6] {
    use GatewayTactic::{Defecting, Honest, Lying};
    [
        build_attack(Family::Rotate, Strategy::Silent, Honest, rate),
        build_attack(Family::Rotate, Strategy::Censor, Honest, rate),
        build_attack(Family::Moving, Strategy::Split, Defecting, rate),
        build_attack(Family::Alternate, Strategy::Withhold, Honest, rate),
        build_attack(Family::Moving, Strategy::Split, Lying, rate),
        build_attack(Family::Partial, Strategy::Mixed, Defecting, rate),
    ]
}

#[test]
fn banks_keep_the_deadline_against_byzantine_and_silenced_gateways() {
    for (seed, case) in (0..).zip(list_attacks(1000)) {
        let report = run_case(case, seed, 13, 10);
        assert!(is_within_promises(&report) && report.sealed_percent < 150, "{case:?}: {report:?}");
    }
}

#[test]
fn largest_bank_leaves_its_gateway_when_that_stops_executing() {
    let case = Case { strategy: Some(Strategy::Silent), ..Case::new(Traffic::new(1000)) };
    let mut scenario = build_scenario(case, 0, 13, 10);
    let victim = [ValidatorIndex(0)].into_iter().collect();
    scenario.faults.push((4 * SECOND_US, Fault::SlowExecutor(victim, 100 * SECOND_US)));
    scenario.faults.push((10 * SECOND_US, Fault::SlowExecutor(victim, 0)));
    let report = run_scenario(scenario).traffic.unwrap();
    assert!(is_within_promises(&report) && report.worst_bank_p99_ms < 600, "{report:?}");
}

#[test]
fn junk_at_every_honest_gateway_is_limited_and_delays_no_bank() {
    let report = run_case(build_flood(FloodKind::Junk, ALL_GATEWAYS, 1000), 0, 13, 10);
    assert!(is_within_promises(&report), "{report:?}");
    assert!((1000..40_000).contains(&report.flood_weight_per_second), "{report:?}");
}

/// Returns the result of a flood of settling transfers against executors that handle
/// `weight_per_second`.
fn run_settling_flood(weight_per_second: u64) -> TrafficReport {
    let case = build_flood(FloodKind::Payments, ALL_GATEWAYS, 1000);
    let execution_ns_per_weight = 1_000_000_000 / weight_per_second;
    run_case(
        Case { traffic: Traffic { execution_ns_per_weight, ..case.traffic }, ..case },
        0,
        13,
        5,
    )
}

#[test]
fn flood_of_settling_transfers_delays_no_bank_if_the_executors_keep_up() {
    let report = run_settling_flood(400_000);
    assert!(report.max_ms < 2000 && report.flood_weight_per_second > 100_000, "{report:?}");
}

#[test]
fn flood_of_settling_transfers_delays_no_bank_on_slow_executors() {
    let report = run_settling_flood(50_000);
    assert!(report.p99_ms < 2000, "honest transfers were late: {report:?}");
}

/// Three flooding banks may send 30,000 transfers a second, which is twice what the executors handle.
#[test]
#[should_panic(expected = "honest transfers were late")]
fn known_issue_flood_within_the_default_limit_overloads_slower_executors() {
    const WEIGHT_PER_SECOND: u64 = 15_000;
    let execution_ns_per_weight = 1_000_000_000 / WEIGHT_PER_SECOND;
    let traffic = Traffic { execution_ns_per_weight, ..Traffic::new(1000) };
    let control = run_case(Case::new(traffic), 0, 13, 5);
    assert!(control.max_ms < 2000, "the load without a flood is too high: {control:?}");
    let report = run_settling_flood(WEIGHT_PER_SECOND);
    assert!(report.p99_ms < 2000, "honest transfers were late: {report:?}");
}

#[test]
fn withdrawn_copies_take_little_capacity_and_cause_no_refusal() {
    let case = build_flood(FloodKind::WithdrawnCopies, ALL_GATEWAYS, 30_000);
    let report = run_case(case, 0, 13, 6);
    assert!(report.max_ms < 2000 && report.statistics.refusal_count == 0, "{report:?}");
    assert!((1000..100_000).contains(&report.flood_weight_per_second), "{report:?}");
}

#[test]
fn bundle_in_the_losing_batch_of_an_equivocating_gateway_is_sealed_again_in_time() {
    let strategy = Some(Strategy::EquivocatedBatches);
    let report = run_case(Case { strategy, ..Case::new(Traffic::new(20_000)) }, 0, 13, 6);
    assert!(report.max_ms < 2000 && report.statistics.hedge_count > 0, "{report:?}");
}

/// A gateway's fair load in 0.2.0 fell with n, so fewer validators did not show its diversion.
#[test]
fn withdrawn_copies_do_not_divert_large_banks() {
    let report = run_case(build_withdrawn_copies(30_000), 0, 30, 5);
    assert!(report.p99_ms < 650 && report.flood_weight_per_second > 20_000, "{report:?}");
}

#[test]
fn tenfold_burst_of_the_largest_bank_passes() {
    let surge = Some(Surge { bank_count: 1, factor: 10.0, period_ms: (3000.0, 5000.0) });
    let report = run_case(Case::new(Traffic { surge, ..Traffic::new(20_000) }), 0, 13, 6);
    assert!(report.max_ms < 600 && report.shed_count == 0, "{report:?}");
}

#[test]
fn tenfold_overload_is_shed_and_latency_is_normal_two_seconds_later() {
    // The executors handle 50,000 transfers a second.
    let surge = Some(Surge { bank_count: 6, factor: 100.0, period_ms: (3000.0, 8000.0) });
    let traffic = Traffic { surge, execution_ns_per_weight: 20_000, ..Traffic::new(5000) };
    let report = run_case(Case::new(traffic), 0, 6, 11);
    assert!((2_000_000..2_300_000).contains(&report.shed_count), "{report:?}");
    assert!(report.final_max_ms < 600 && report.unanswered_count == 0, "{report:?}");
}

/// For 10 s all banks offer `factor` times what the executors handle: a weight of 50,000 a second,
/// which is 47,000 transfers in full bundles.
fn build_sustained_overload(factor: f64) -> Case {
    let surge = Some(Surge { bank_count: 6, factor: 10.0 * factor, period_ms: (3000.0, 13_000.0) });
    Case::new(Traffic { surge, execution_ns_per_weight: 20_000, ..Traffic::new(5000) })
}

fn run_sustained_overload(factor: f64) -> TrafficReport {
    let report = run_case(build_sustained_overload(factor), 0, 6, 16);
    assert!(report.min_surge_per_second >= 47_000 * 9 / 10, "{report:?}");
    assert!(report.final_max_ms < 600 && report.unanswered_count == 0, "{report:?}");
    report
}

#[test]
fn twofold_overload_settles_the_capacity_and_admits_only_what_settles_in_time() {
    let report = run_sustained_overload(2.0);
    assert!(report.max_ms < 2000, "{report:?}");
}

/// The first transfers are admitted before any receipt shows the overload, so only the gateways' grants limit them.
#[test]
fn tenfold_overload_settles_the_capacity_and_starves_no_admitted_transfer() {
    let report = run_sustained_overload(10.0);
    assert!(report.p50_ms < 1500 && report.p99_ms < 2000 && report.max_ms < 3000, "{report:?}");
}

#[test]
#[should_panic(expected = "an admitted transfer was late")]
fn known_issue_tenfold_overload_admits_transfers_that_miss_the_deadline() {
    for seed in 0..4 {
        let report = run_case(build_sustained_overload(10.0), seed, 6, 16);
        assert!(report.max_ms < 2000, "an admitted transfer was late: seed {seed}, {report:?}");
    }
}

#[test]
fn no_transfer_is_late_when_the_busiest_gateways_die() {
    // At the lower rate each bank uses its own gateway. At the higher one the largest uses 8 of 12.
    for (rate, build_fault) in
        [(2000, Fault::Pause as fn(_) -> _), (20_000, Fault::Pause), (20_000, Fault::Kill)]
    {
        let mut scenario = build_scenario(Case::new(Traffic::new(rate)), 0, 13, 6);
        let victims = ValidatorIndex::iter_first(4).collect();
        scenario.faults.push((3 * SECOND_US, build_fault(victims)));
        scenario
            .faults
            .extend([Fault::Resume(victims), Fault::Start(victims)].map(|x| (6 * SECOND_US, x)));
        let report = run_scenario(scenario).traffic.unwrap();
        let copy_count = report.statistics.hedge_count + report.statistics.failover_count;
        assert!(report.max_ms < 1500 && copy_count > 0, "{rate}/s: {report:?}");
    }
}

#[test]
fn executors_that_are_too_slow_fail_the_promises_but_keep_most_of_their_capacity() {
    let report = run_case(build_overload(2), 0, 6, 10);
    // The load lasts 8 s, and the run 10 s more.
    let answered_per_second = (8 * 40_000 - report.unanswered_count) / 18;
    assert!(answered_per_second >= 16_000 && report.sealed_percent < 110, "{report:?}");
    // The capacity is 50% of the load.
    assert!(!is_within_promises(&report) && report.worst_window_percent >= 35, "{report:?}");
}

#[test]
fn one_seed_replays_exactly() {
    let case = list_attacks(200)[2];
    assert_eq!(run_case(case, 1, 6, 4), run_case(case, 1, 6, 4));
}

/// `PELHAM_TRAFFIC="VALIDATORS RATE SECONDS SEED [CASE...]"` selects the runs.
#[test]
#[ignore = "prints the tables in journal/five-rules.md"]
fn print_traffic_table() {
    let text = std::env::var("PELHAM_TRAFFIC").unwrap_or_else(|_| "22 5000 12 0".into());
    let numbers: Vec<u64> = text.split_whitespace().map(|x| x.parse().unwrap()).collect();
    let [validator_count, rate, duration_s, seed, ref selection @ ..] = numbers[..] else {
        panic!("{text}")
    };
    let set_cost = |case: Case, execution_ns_per_weight| Case {
        traffic: Traffic { execution_ns_per_weight, ..case.traffic },
        ..case
    };
    let set_flood = |case: Case, bank_count, delay_ms| {
        let flood = case.traffic.flood.map(|flood| Flood { bank_count, delay_ms, ..flood });
        Case { traffic: Traffic { flood, ..case.traffic }, ..case }
    };
    let flooding_authors =
        build_attack(Family::Static, Strategy::Flood, GatewayTactic::Honest, rate);
    let others = [
        Case::new(Traffic::new(rate)),
        build_flood(FloodKind::Junk, ALL_GATEWAYS, rate),
        build_flood(FloodKind::Payments, ALL_GATEWAYS, rate),
        build_flood(FloodKind::Copies, ALL_GATEWAYS, rate),
        build_flood(FloodKind::Payments, 2, rate),
        set_cost(flooding_authors, 8000),
        build_overload(3),
        set_cost(build_flood(FloodKind::Payments, ALL_GATEWAYS, rate), 4000),
        set_cost(flooding_authors, 40_000),
        build_mixed_attack(Attacker::Random, rate),
        build_mixed_attack(Attacker::Rotate(Silencing::CutOff), rate),
        build_mixed_attack(Attacker::Rotate(Silencing::Pause), rate),
        build_withdrawn_copies(rate),
        set_flood(build_flood(FloodKind::Junk, ALL_GATEWAYS, rate), 1, 0),
        set_flood(
            set_cost(build_flood(FloodKind::Payments, ALL_GATEWAYS, rate), 4000),
            usize::MAX,
            3000,
        ),
    ];
    for (index, case) in (0..).zip(list_attacks(rate).into_iter().chain(others)) {
        if selection.is_empty() || selection.contains(&index) {
            println!(
                "case {index}: {:?}",
                run_case(case, seed, validator_count as usize, duration_s)
            );
        }
    }
}
