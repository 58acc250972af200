//! Stalls, slow steps and impaired voters.

use pelham_adversary::Strategy;
use pelham_simulator::{BundleTiming, Family, Fault, Impairment, Report, Scenario, Silencing};
use pelham_types::{MAX_STEP_US, MemberSet, ValidatorIndex};

use crate::{SECOND_US, run_scenario};

type BuildImpairment = fn(u64) -> Impairment;

/// Returns a scenario in which `targets` have `build_impairment(delay_us)` from 1 s to `end_us`.
fn create_slow_scenario(
    targets: MemberSet,
    build_impairment: BuildImpairment,
    delay_us: u64,
    end_us: u64,
) -> Scenario {
    let faults = vec![
        (SECOND_US, Fault::Impair(targets, build_impairment(delay_us))),
        (end_us, Fault::Impair(targets, build_impairment(0))),
    ];
    Scenario { faults, ..Scenario::new(0, 6, end_us).unwrap() }
}

pub fn find_highest_latency_us(report: &Report, submitted_us: std::ops::Range<u64>) -> u64 {
    let bundles =
        report.bundles.iter().filter(|bundle| submitted_us.contains(&bundle.submitted_at_us));
    bundles.map(BundleTiming::get_latency_us).max().unwrap()
}

#[test]
fn settlement_resumes_after_a_stall_longer_than_any_cache_or_header_chain() {
    let mut scenario = Scenario::new(0, 4, 0).unwrap();
    scenario.add_stall(16_000);
    let (everyone, restart_at_us) = (scenario.get_members(), scenario.duration_us - SECOND_US);
    scenario.faults.extend(
        [Fault::Kill(everyone), Fault::Start(everyone)].map(|fault| (restart_at_us, fault)),
    );
    let report = run_scenario(scenario);
    assert!(report.certified_height > 18_000, "only {} rounds passed", report.certified_height);
    assert!(report.certificates.longest_gap <= 512, "{:?}", report.certificates);
}

#[test]
fn transfers_settle_under_slow_fsyncs_or_links_and_latency_then_returns_to_normal() {
    let cases: [(BuildImpairment, u64); 2] =
        [(Impairment::SyncDelay, 600_000), (Impairment::LinkDelay, 400_000)];
    for (build_impairment, delay_us) in cases {
        for strategy in [None, Some(Strategy::Silent), Some(Strategy::Mixed)] {
            let end_us = 60 * SECOND_US;
            let report = run_scenario(Scenario {
                strategy,
                duration_us: end_us + 10 * SECOND_US,
                bundle_interval_us: 200_000,
                ..create_slow_scenario(
                    ValidatorIndex::iter_first(6).collect(),
                    build_impairment,
                    delay_us,
                    end_us,
                )
            });
            let slow_us = find_highest_latency_us(&report, 0..25 * SECOND_US);
            let normal_us = find_highest_latency_us(&report, end_us + 5 * SECOND_US..u64::MAX);
            assert!(slow_us < 35 * SECOND_US, "{delay_us}, {strategy:?}: {slow_us} us");
            // A client that chose a Byzantine gateway retries after 1 s.
            let limit_us = if strategy.is_some() { 4 * SECOND_US } else { SECOND_US / 2 };
            assert!(normal_us < limit_us, "{delay_us}, {strategy:?}: {normal_us} us");
        }
    }
}

/// One validator is paused, so the slow one is needed. With fixed timeouts the Byzantine votes make
/// the others vote twice in every round, and nothing is certified until the fault ends.
#[test]
fn timeouts_grow_until_blocks_finalize_with_the_longest_step() {
    for (delay_us, end_us) in [(400_000, 30 * SECOND_US), (MAX_STEP_US - 50_000, 600 * SECOND_US)] {
        let (paused, slow) = (
            MemberSet::from_iter([0].map(ValidatorIndex)),
            MemberSet::from_iter([1].map(ValidatorIndex)),
        );
        let mut scenario = create_slow_scenario(slow, Impairment::LinkDelay, delay_us, end_us);
        scenario
            .faults
            .extend([(SECOND_US, Fault::Pause(paused)), (end_us, Fault::Resume(paused))]);
        (scenario.strategy, scenario.bundle_interval_us) = (Some(Strategy::Decoy), end_us / 20);
        let count_certified = |scenario| {
            let bundles = run_scenario(scenario).bundles.into_iter();
            bundles
                .filter(|bundle| (2 * SECOND_US..end_us).contains(&bundle.certified_at_us))
                .count()
        };
        assert_eq!(count_certified(Scenario { max_extension_us: Some(0), ..scenario.clone() }), 0);
        assert!(count_certified(scenario) > 0, "nothing is certified at {delay_us} us");
    }
}

#[test]
fn validators_with_slow_fsyncs_keep_their_certified_height_current() {
    let scenario = create_slow_scenario(
        ValidatorIndex::iter_first(2).collect(),
        Impairment::SyncDelay,
        50_000,
        10 * SECOND_US,
    );
    let statistics = run_scenario(scenario).certificates;
    assert!(statistics.highest_lag <= 8, "{statistics:?}");
}

#[test]
fn rounds_wait_for_executors_that_are_too_slow_for_empty_blocks() {
    let faults = vec![(0, Fault::SlowExecutor(ValidatorIndex::iter_first(6).collect(), 150_000))];
    let scenario = Scenario::new(0, 6, 60 * SECOND_US).unwrap();
    let report = run_scenario(Scenario { faults, bundle_interval_us: 200_000, ..scenario });
    // Without the wait, the backlog passes the limit for readiness in 2 s and never shrinks.
    assert!(find_highest_latency_us(&report, 0..u64::MAX) < 20 * SECOND_US);
}

#[test]
fn impaired_voter_and_second_block_do_not_stop_finalization() {
    for family in [Family::SlowClocks, Family::Partial] {
        let scenario = Scenario::new(0, 24, 4 * SECOND_US).unwrap().with_faults(family);
        let report = run_scenario(Scenario { strategy: Some(Strategy::SecondBlock), ..scenario });
        let Report { finalized_round_count, certified_height, .. } = report;
        assert!(
            2 * finalized_round_count > certified_height,
            "{family:?}: {finalized_round_count} of {certified_height}"
        );
    }
}

/// No honest peer counts as responsive, and every validator must fetch withheld batches.
#[test]
fn transfers_are_certified_while_all_honest_links_are_intermittent() {
    const PERIOD_US: u64 = 210_000;
    const CUT_OFF_US: u64 = 150_000;
    let (seed, end_us) = (pelham_seed::draw_seed(), 11 * SECOND_US);
    let scenario = Scenario::new(seed, 13, end_us).unwrap();
    let honest = scenario.get_members().subtract(&scenario.get_corruptible());
    let faults = (SECOND_US..end_us - CUT_OFF_US)
        .step_by(PERIOD_US as usize)
        .flat_map(|at_us| [(at_us, honest), (at_us + CUT_OFF_US, MemberSet::default())])
        .map(|(at_us, targets)| (at_us, Fault::Silence(targets, Silencing::CutOff)))
        .collect();
    let report = run_scenario(Scenario { strategy: Some(Strategy::Withhold), faults, ..scenario });
    let latencies_us =
        report.bundles.iter().map(|bundle| bundle.certified_at_us - bundle.submitted_at_us);
    let max_latency_us = latencies_us.max().unwrap();
    assert!(max_latency_us < 7 * SECOND_US, "seed {seed}: a bundle took {max_latency_us} us");
}

/// Each fsync lasts longer than the inclusion window of a batch at the normal pace of rounds.
#[test]
fn batches_do_not_expire_while_only_their_fsyncs_are_slow() {
    let (delay_us, end_us) = (3 * SECOND_US, 40 * SECOND_US);
    for strategy in [None, Some(Strategy::Silent)] {
        let scenario = create_slow_scenario(
            ValidatorIndex::iter_first(6).collect(),
            Impairment::BatchSyncDelay,
            delay_us,
            end_us,
        );
        let report = run_scenario(Scenario { strategy, bundle_interval_us: 200_000, ..scenario });
        let latency_us = find_highest_latency_us(&report, 0..end_us);
        // A transfer waits for several fsyncs. An expired batch waits for `end_us` instead.
        assert!(latency_us < 6 * delay_us, "{latency_us} us under {strategy:?}");
    }
}
