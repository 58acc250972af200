//! A few seeds of every family and strategy. The `pelham-simulator` program runs many more.

use clap::ValueEnum;
use pelham_adversary::Strategy;
use pelham_simulator::{Family, Fault, Scenario};
use pelham_types::{MemberSet, Timing, ValidatorIndex};

use crate::{SECOND_US, run_scenario};

#[test]
fn every_family_passes() {
    for (seed, &family) in (0..).step_by(3).zip(Family::value_variants()) {
        for (seed, validator_count) in (seed..).zip([4, 6, 7]) {
            run_scenario(
                Scenario::new(seed, validator_count, 4 * SECOND_US).unwrap().with_faults(family),
            );
        }
    }
}

#[test]
fn every_strategy_passes_under_the_moving_attacker() {
    for (seed, &strategy) in (100..).zip(Strategy::value_variants()) {
        let scenario = Scenario::new(seed, 13, 3 * SECOND_US).unwrap().with_faults(Family::Moving);
        run_scenario(Scenario { strategy: Some(strategy), ..scenario });
    }
}

#[test]
fn full_size_network_passes_under_full_attack() {
    let scenario = Scenario::new(0, 120, SECOND_US).unwrap().with_faults(Family::Moving);
    run_scenario(Scenario { strategy: Some(Strategy::Mixed), ..scenario });
}

/// Two restarted validators voted twice in every idle round, so that none was finalized.
#[test]
fn idle_network_finalizes_while_validators_wait_for_a_certificate() {
    run_scenario(Scenario::new(2163, 10, 4 * SECOND_US).unwrap().with_faults(Family::Chaos));
}

/// Each honest proposal of one round had a batch that was available only to its proposer.
#[test]
fn round_ends_although_no_first_proposal_is_valid_for_another_validator() {
    let scenario = Scenario::new(1_799_565_762_891, 6, 8 * SECOND_US).unwrap();
    run_scenario(scenario.with_faults(Family::Rotate));
}

/// The batches that had stalled one round were proposed again, and stalled the following rounds too.
#[test]
fn selective_acks_under_rotating_cut_offs_keep_the_latency_limits() {
    for seed in [920_016, 920_195, 920_246] {
        let scenario = Scenario::new(seed, 6, 8 * SECOND_US).unwrap().with_faults(Family::Rotate);
        run_scenario(Scenario { strategy: Some(Strategy::SelectiveAcks), ..scenario });
    }
}

/// Each hash map has its own random keys, so this also fails if their order reaches any message.
#[test]
fn same_seed_gives_the_same_trace() {
    let run_seed = |seed, family| {
        let scenario = Scenario::new(seed, 7, 3 * SECOND_US).unwrap().with_faults(family);
        run_scenario(Scenario { strategy: Some(Strategy::Mixed), ..scenario })
    };
    for family in [Family::Chaos, Family::Storage] {
        let report = run_seed(1, family);
        assert!(report == run_seed(1, family), "{family:?} is not deterministic");
        assert_ne!(report.trace_digest, run_seed(2, family).trace_digest);
    }
}

#[test]
fn validator_catches_up_from_beyond_its_retained_rounds() {
    let (target, outage_us) = (MemberSet::from_iter([0].map(ValidatorIndex)), 125 * SECOND_US);
    let report = run_scenario(Scenario {
        timing: Timing::from_round_trip(1),
        bundle_interval_us: 200_000,
        faults: vec![(SECOND_US, Fault::Pause(target)), (outage_us, Fault::Resume(target))],
        ..Scenario::new(0, 4, outage_us).unwrap()
    });
    assert!(report.certified_height > 2100, "only {} rounds passed", report.certified_height);
}

/// Each of the 7 Byzantine validators forges partial certificates with a chance of 1 in 4, from
/// round 20 to 76.
#[test]
fn forged_partial_certificates_cause_no_divergence() {
    let scenario = Scenario::new(0, 28, 6 * SECOND_US).unwrap();
    run_scenario(Scenario { strategy: Some(Strategy::BadShares), ..scenario });
}
