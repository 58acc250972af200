//! Nothing is certified without q reachable validators, and certificates resume with the q-th.

use pelham_adversary::Strategy;
use pelham_simulator::{BundleTiming, Fault, Scenario, Silencing};
use pelham_types::{MemberSet, Timing, ValidatorIndex};

use crate::{SECOND_US, run_scenario};

/// With f validators silent and k silenced throughout, silences one more for `outage_us`.
fn check_outage(validator_count: usize, silencing: Silencing, outage_us: u64) {
    let (start_us, end_us) = (SECOND_US, SECOND_US + outage_us);
    let scenario = Scenario::new(0, validator_count, end_us + 2 * SECOND_US).unwrap();
    let k = scenario.bounds.silenced_count;
    assert_eq!(validator_count - scenario.bounds.byzantine_count - k, scenario.bounds.quorum);
    let silence = |(at_us, count)| {
        (at_us, Fault::Silence(ValidatorIndex::iter_first(count).collect(), silencing))
    };
    let schedule = [(SECOND_US / 2, k), (start_us, k + 1), (end_us, k), (scenario.duration_us, 0)];
    let faults = schedule.map(silence).into();
    let report = run_scenario(Scenario { strategy: Some(Strategy::Silent), faults, ..scenario });

    let submitted = report.bundles.iter().filter(|bundle| bundle.submitted_at_us >= start_us);
    let first_us = submitted.map(|bundle| bundle.certified_at_us).min().unwrap();
    assert!(
        (end_us..end_us + 2 * SECOND_US).contains(&first_us),
        "the outage ended at {end_us}, and the first certificate came at {first_us}"
    );
}

#[test]
fn nothing_is_certified_with_76_and_the_77th_resumes_within_2_s() {
    check_outage(120, Silencing::CutOff, 2 * SECOND_US);
}

#[test]
fn certificates_resume_after_an_outage_of_any_length() {
    for silencing in [Silencing::Pause, Silencing::CutOff] {
        for outage_us in [150_000, 2 * SECOND_US, 30 * SECOND_US] {
            check_outage(6, silencing, outage_us);
        }
    }
}

/// At n = 6 a batch needs q ACKs, so the returning validator must ACK while it is far behind.
#[test]
fn transfers_settle_with_exactly_q_running_while_one_of_them_catches_up() {
    let (return_us, end_us) = (60 * SECOND_US, 64 * SECOND_US);
    let [returning, stopped] =
        [5..6, 3..5].map(|indexes| MemberSet::from_iter(indexes.map(ValidatorIndex)));
    let faults = vec![
        (SECOND_US, Fault::Kill(returning)),
        // It executes at most 200 blocks before the end.
        (return_us, Fault::SlowExecutor(returning, 20_000)),
        (return_us, Fault::Start(returning)),
        (return_us + SECOND_US / 2, Fault::Kill(stopped)),
        (end_us, Fault::SlowExecutor(returning, 0)),
        (end_us, Fault::Start(stopped)),
    ];
    let (timing, bundle_interval_us) = (Timing::from_round_trip(4), 10_000);
    let scenario = Scenario::new(0, 6, end_us).unwrap();
    let report = run_scenario(Scenario { timing, bundle_interval_us, faults, ..scenario });

    let earlier = report.bursts.iter().filter(|burst| burst.sent_at_us < return_us);
    let round_count = earlier.map(|burst| burst.round).max().unwrap();
    assert!(round_count > 1024, "the validator missed only {round_count} rounds");
    let is_settled_meanwhile = |bundle: &&BundleTiming| {
        bundle.submitted_at_us > return_us + SECOND_US && bundle.certified_at_us < end_us
    };
    let settled_count = report.bundles.iter().filter(is_settled_meanwhile).count();
    assert!(settled_count > 100, "{settled_count} of 300 bundles settled during the catch-up");
}

/// A validator that is over 24 blocks behind refuses clients. With two of those and one silent validator,
/// a poll lacks its f + 2k + 1 = 4 answers. See `journal/bug-alternating-victims-block-polls.md`.
#[test]
#[should_panic(expected = "a victim was behind")]
fn known_issue_alternating_victims_stop_executing() {
    const HOLD_US: u64 = 100_000;
    let scenario = Scenario::new(0, 6, 20 * SECOND_US).unwrap();
    let (inbound, outbound) = (ValidatorIndex::iter_first(6).collect(), MemberSet::default());
    let silence = |at_us: u64| {
        let victim = ValidatorIndex((at_us / HOLD_US % 2) as _);
        let victims = (at_us < scenario.duration_us).then_some(victim).into_iter().collect();
        (at_us, Fault::Silence(victims, Silencing::CutPeers { inbound, outbound }))
    };
    let faults = (SECOND_US..=scenario.duration_us).step_by(HOLD_US as _).map(silence).collect();
    let report = run_scenario(Scenario { strategy: Some(Strategy::Silent), faults, ..scenario });

    let lag_height_count = report.certificates.highest_lag;
    assert!(lag_height_count <= 24, "a victim was behind by {lag_height_count} heights");
}
