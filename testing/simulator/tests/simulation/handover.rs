//! Committee changes with faults at the boundary.

use std::time::Duration;

use clap::ValueEnum;
use pelham_adversary::Strategy;
use pelham_simulator::{
    ChangeKind::{self, Join, Refresh, Remove, RotateKeys},
    ChangeStep, CommitteeChange, Family, Fault, Interruption, Intervention, Scenario, StepFault,
    search::Testbed,
};
use pelham_types::{FaultBounds, ValidatorIndex};

use crate::{SECOND_US, run_scenario};

#[test]
fn handover_passes_with_byzantine_validators_at_the_boundary() {
    let strategies =
        [Strategy::Equivocate, Strategy::SecondBlock, Strategy::Silent, Strategy::Mixed];
    for (seed, strategy) in (0..8).zip(strategies.into_iter().cycle()) {
        let scenario = Scenario::new(seed, 6, 4 * SECOND_US).unwrap().with_faults(Family::Handover);
        run_scenario(Scenario { strategy: Some(strategy), ..scenario });
    }
}

#[test]
fn network_restart_works_in_a_later_epoch() {
    let change = CommitteeChange::new(SECOND_US / 2, ValidatorIndex(0), Join);
    let mut faults =
        Vec::from([1, 2, 3].map(|index| (4 * SECOND_US, Fault::Wipe(ValidatorIndex(index)))));
    faults.push((5 * SECOND_US, Fault::Start(ValidatorIndex::iter_range(1..4).collect())));
    let scenario = Scenario::new(0, 6, 6 * SECOND_US).unwrap();
    let report = run_scenario(Scenario { committee_changes: vec![change], faults, ..scenario });
    assert_eq!(report.interventions, [Intervention::NetworkRestart]);
}

/// Slow executors let the old committee notarize many void rounds, which stay in every vote log.
#[test]
fn restart_after_a_long_overrun_forgets_the_void_rounds() {
    let scenario = Scenario::new(0, 6, 4 * SECOND_US).unwrap();
    let everyone = scenario.get_members();
    for delay_us in (1_200_000..2_000_000).step_by(200_000) {
        let faults = vec![
            (0, Fault::SlowExecutor(everyone, SECOND_US)),
            (900_000, Fault::SlowExecutor(everyone, 0)),
            (delay_us, Fault::Kill(everyone)),
            (delay_us + 1000, Fault::Start(everyone)),
        ];
        let change = CommitteeChange {
            faults,
            ..CommitteeChange::new(SECOND_US / 2, ValidatorIndex(6), Join)
        };
        run_scenario(Scenario { committee_changes: vec![change], ..scenario.clone() });
    }
}

/// Runs a change with `fault`, while only q = 4 of 6 validators run.
fn check_change_without_spare(
    seed: u64,
    (index, kind): (ValidatorIndex, ChangeKind),
    fault: StepFault,
) {
    println!("seed {seed}: {kind:?} at index {index}, {fault:?}");
    let mut committee_changes =
        Vec::from_iter((kind == Remove).then(|| CommitteeChange::new(0, index, Join)));
    committee_changes
        .push(CommitteeChange { step_faults: vec![fault], ..CommitteeChange::new(0, index, kind) });
    let scenario = Scenario::new(seed, 6, SECOND_US).unwrap();
    let report = run_scenario(Scenario {
        committee_changes,
        absent: ValidatorIndex::iter_range(4..6).collect(),
        ..scenario
    });
    assert_eq!(report.interventions, []);
}

#[test]
fn every_change_survives_a_crash_or_a_cut_off_at_every_step_without_a_spare_validator() {
    let cases = [
        (0, Join, None),
        (0, Join, Some(0)),
        (6, Join, None),
        (0, RotateKeys, Some(0)),
        (6, Remove, Some(6)),
        (0, Refresh, Some(1)),
    ];
    for (seed, (index, kind, target)) in (0..).zip(cases) {
        let target = target.map(ValidatorIndex);
        for &step in ChangeStep::value_variants() {
            for interruption in [Interruption::Kill, Interruption::CutOff] {
                let fault =
                    StepFault { target, step, delay_us: 0, interruption, duration_us: SECOND_US };
                check_change_without_spare(seed, (ValidatorIndex(index), kind), fault);
            }
        }
    }
}

/// With some of these delays, its header share is lost, so that it alone certifies the boundary.
#[test]
fn only_holder_of_the_proof_passes_it_on_after_its_key_is_replaced() {
    for kind in [RotateKeys, Join] {
        for delay_us in (100_000..400_000).step_by(20_000) {
            let (step, interruption) = (ChangeStep::Activated, Interruption::CutOutbound);
            let fault = StepFault {
                target: Some(ValidatorIndex(0)),
                step,
                delay_us,
                interruption,
                duration_us: SECOND_US,
            };
            check_change_without_spare(0, (ValidatorIndex(0), kind), fault);
        }
    }
}

#[test]
fn resharing_includes_the_validators_that_are_reachable_only_for_moments() {
    for seed in 0..2 {
        let scenario = Scenario::new(seed, 13, 20 * SECOND_US).unwrap().with_faults(Family::Rotate);
        let honest = scenario.get_members().subtract(&scenario.get_corruptible());
        let report = run_scenario(Scenario {
            committee_changes: vec![CommitteeChange::new(
                2 * SECOND_US,
                ValidatorIndex(0),
                Refresh,
            )],
            resharing_step_timeout: Duration::from_secs(10),
            strategy: Some(Strategy::Equivocate),
            bundle_interval_us: 200_000,
            ..scenario
        });
        assert_eq!(report.activations[0].1.intersect(&honest), honest);
    }
}

/// Replaces the last honest validator under the attack in `attack_json`, with the costs of real machines.
fn check_replacement_under_attack(validator_count: usize, duration_s: u64, attack_json: &str) {
    let bounds = FaultBounds::from_validator_count(validator_count).unwrap();
    let testbed = Testbed {
        bounds,
        duration_us: duration_s * SECOND_US,
        has_sites: true,
        packet_bytes: 60_000,
        traffic: None,
        cpu_percent: Some(100),
    };
    let scenario = testbed.build_attack_scenario(&serde_json::from_str(attack_json).unwrap(), 0);
    let honest = scenario.get_members().subtract(&scenario.get_byzantine());
    let change = CommitteeChange::new(SECOND_US, honest.iter().last().unwrap(), Join);
    let report = run_scenario(Scenario {
        committee_changes: vec![change],
        resharing_step_timeout: Duration::from_secs(10),
        ..scenario
    });
    let times_us = Vec::from_iter(report.bundles.iter().map(|bundle| bundle.certified_at_us));
    let gap_us = times_us.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap();
    let (activated_at_us, confirmers) = report.activations[0];
    println!("activated at {activated_at_us} us, longest gap {gap_us} us");
    assert_eq!(honest.subtract(&confirmers), Default::default());
    assert!(activated_at_us + 3 * SECOND_US < testbed.duration_us, "the attack ended too early");
    assert!(gap_us < 2 * SECOND_US);
}

const RANDOM_ATTACK: &str = include_str!("../../attacks/random.json");
const ROTATING_ATTACK: &str = include_str!("../../attacks/rotation.json");

#[test]
fn replacement_under_attack_includes_all_honest_validators_and_has_no_long_gap() {
    check_replacement_under_attack(24, 30, RANDOM_ATTACK);
}

#[test]
#[ignore = "takes minutes"]
fn replacement_of_one_of_120_under_a_random_attack() {
    check_replacement_under_attack(120, 35, RANDOM_ATTACK);
}

#[test]
#[ignore = "takes minutes"]
fn replacement_of_one_of_120_under_a_rotating_attack() {
    check_replacement_under_attack(120, 55, ROTATING_ATTACK);
}
