//! Nothing is certified without q reachable validators, and certificates resume with the q-th.

use pelham_adversary::Strategy;
use pelham_simulator::{Fault, Scenario, Silencing};
use pelham_types::ValidatorIndex;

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
