//! Which restart schedules of six validators (f = 1, q = 4) need an operator, and for what.

use pelham_adversary::Strategy;
use pelham_simulator::{
    Family, Fault, Impairment, Intervention, PlantedBug, Scenario, Simulation, Violation,
};
use pelham_types::{MemberSet, ValidatorIndex};

use crate::{SECOND_US, run_scenario};

/// Applies `faults` after one second, and starts every validator again.
fn build_scenario(strategy: Option<Strategy>, faults: Vec<Fault>) -> Scenario {
    let faults = faults.into_iter().chain([Fault::Start(ValidatorIndex::iter_first(6).collect())]);
    let faults = faults.map(|fault| (SECOND_US, fault)).collect();
    Scenario { strategy, faults, ..Scenario::new(0, 6, 2 * SECOND_US).unwrap() }
}

#[test]
fn each_schedule_needs_exactly_the_documented_intervention() {
    use Fault::{Kill, LosePower, RequestRecovery, Wipe};
    use Intervention::{Attestation, NetworkRestart};
    let (silent, third) = (Some(Strategy::Silent), MemberSet::from_iter([2].map(ValidatorIndex)));
    let cases = [
        (None, vec![Wipe(ValidatorIndex(0)), Wipe(ValidatorIndex(1)), Kill(third)], None),
        (
            None,
            vec![
                Wipe(ValidatorIndex(0)),
                Wipe(ValidatorIndex(1)),
                Kill(ValidatorIndex::iter_first(6).collect()),
            ],
            None,
        ),
        (silent, vec![Wipe(ValidatorIndex(0)), Kill(third)], None),
        (silent, vec![LosePower(ValidatorIndex::iter_first(6).collect())], None),
        (silent, vec![Wipe(ValidatorIndex(0)), LosePower(third)], Some(Attestation)),
        (None, ValidatorIndex::iter_first(3).map(RequestRecovery).collect(), Some(Attestation)),
        (silent, ValidatorIndex::iter_first(5).map(RequestRecovery).collect(), Some(Attestation)),
        (None, ValidatorIndex::iter_first(3).map(Wipe).collect(), Some(NetworkRestart)),
        (silent, ValidatorIndex::iter_first(2).map(Wipe).collect(), Some(NetworkRestart)),
    ];
    for (strategy, faults, expected) in cases {
        let report = run_scenario(build_scenario(strategy, faults.clone()));
        assert_eq!(report.interventions, Vec::from_iter(expected), "{strategy:?}, {faults:?}");
    }
}

/// Validator 0 signs while none of its packets arrive, and is restored to a backup from that time.
/// `restart_delay_us` later its process is restarted, with the mirror that it has written by then.
fn build_undetectable_restore(seed: u64, restart_delay_us: u64) -> Scenario {
    let mut scenario = Scenario::new(seed, 6, 3 * SECOND_US).unwrap();
    let (index, none) = (ValidatorIndex(0), MemberSet::default());
    let (restored, restore_at_us) = (MemberSet::from_iter([index]), SECOND_US + seed * 7000);
    scenario.strategy = [None, Some(Strategy::Lie)][seed as usize % 2];
    scenario.faults = vec![
        (500_000, Fault::Partition(restored, scenario.get_members(), true)),
        (800_000, Fault::Snapshot(index)),
        (restore_at_us, Fault::RestoreUndetectably(index)),
        (restore_at_us, Fault::DropPackets(index)),
        (restore_at_us, Fault::Partition(none, none, true)),
        (restore_at_us, Fault::Start(restored)),
        (restore_at_us + restart_delay_us, Fault::Kill(restored)),
        (restore_at_us + restart_delay_us, Fault::Start(restored)),
    ];
    scenario
}

#[test]
fn undetectably_restored_disk_signs_in_no_round_of_its_lost_log() {
    for seed in 0..20 {
        let report = run_scenario(build_undetectable_restore(seed, 50_000 * (seed + 1)));
        assert_eq!(report.interventions, [], "seed {seed}");
    }
}

#[test]
fn restored_disk_that_does_not_abstain_is_caught() {
    let is_caught = |seed| {
        let planted_bug = Some(PlantedBug::MirrorInBackup);
        let scenario = Scenario { planted_bug, ..build_undetectable_restore(seed, SECOND_US) };
        matches!(Simulation::new(scenario).run(), Err(Violation::SignedInLostRound(..)))
    };
    assert!((0..20).any(is_caught));
}

/// The liars answer every query at once and claim a current log. They fall silent at the reboot or
/// within the following rounds, so that the abstainers' votes are needed.
#[test]
fn f_liars_cannot_keep_rebooted_validators_abstaining() {
    for validator_count in [6, 13] {
        let base = Scenario::new(0, validator_count, 2 * SECOND_US).unwrap();
        let liars = base.get_corruptible();
        for rebooted_count in 1..=validator_count - liars.len() {
            let rebooted: MemberSet = ValidatorIndex::iter_first(rebooted_count).collect();
            for silence_delay_us in [None, Some(60_000), Some(120_000)] {
                let faults = [Fault::LosePower(rebooted), Fault::Start(rebooted)];
                let mut faults = Vec::from(faults.map(|fault| (SECOND_US, fault)));
                faults.extend(silence_delay_us.map(|delay_us| {
                    (SECOND_US + delay_us, Fault::Partition(liars, base.get_members(), true))
                }));
                let (seed, strategy) = (rebooted_count as u64, Some(Strategy::Lie));
                let report = run_scenario(Scenario { seed, strategy, faults, ..base.clone() });
                assert_eq!(report.interventions, [], "{rebooted_count} of {validator_count}");
            }
        }
    }
}

/// Only validators 0 to 2, which are f + k + 1, learn batch digests. Then `wiped_count` of them lose
/// their disks, and all others their memory.
#[test]
fn blocks_with_votes_without_digests_are_executed_after_lost_disks() {
    let (impaired, members): (MemberSet, MemberSet) =
        (ValidatorIndex::iter_range(3..6).collect(), ValidatorIndex::iter_first(6).collect());
    let drop_digests = |is_active| Fault::Impair(impaired, Impairment::DropDigests(is_active));
    for (wiped_count, expected) in [(1, None), (2, None), (3, Some(Intervention::NetworkRestart))] {
        for seed in 0..8 {
            let faults = ValidatorIndex::iter_first(wiped_count).map(Fault::Wipe);
            let faults = faults.chain([Fault::Kill(members), drop_digests(false)]);
            let mut scenario = Scenario { seed, ..build_scenario(None, faults.collect()) };
            scenario.faults.push((SECOND_US / 2, drop_digests(true)));
            let report = run_scenario(scenario);
            assert_eq!(report.interventions, Vec::from_iter(expected), "seed {seed}");
            // Every quorum for such a bundle's block includes a vote without digests.
            let has_certified_bundle = report.bundles.iter().any(|bundle| {
                bundle.submitted_at_us > SECOND_US / 2 && bundle.certified_at_us < SECOND_US
            });
            assert!(has_certified_bundle, "seed {seed}");
        }
    }
}

#[test]
fn network_restart_is_refused_if_a_receipt_is_on_no_surviving_disk() {
    let (survivors, lost): (MemberSet, MemberSet) =
        (ValidatorIndex::iter_range(4..6).collect(), ValidatorIndex::iter_first(4).collect());
    let mut scenario = build_scenario(None, lost.iter().map(Fault::Wipe).collect());
    scenario.faults.push((SECOND_US / 2, Fault::Kill(survivors)));
    let violation = Simulation::new(scenario).run().unwrap_err();
    let is_expected = matches!(&violation, Violation::RestartRefused(text) if text.contains("presents a receipt"));
    assert!(is_expected, "{violation}");
}

#[test]
fn restart_family_resumes_with_and_without_each_intervention() {
    let run_seed = |seed: u64| {
        let validator_count = [4, 6, 7][seed as usize % 3];
        let scenario = Scenario::new(seed, validator_count, 4 * SECOND_US).unwrap();
        run_scenario(scenario.with_faults(Family::Restarts)).interventions
    };
    let outcomes: Vec<_> = (0..30).map(run_seed).collect();
    for expected in [vec![], vec![Intervention::Attestation], vec![Intervention::NetworkRestart]] {
        assert!(outcomes.contains(&expected), "no seed needed {expected:?}");
    }
}

#[test]
fn network_restart_recovers_a_wiped_validator_that_was_downloading_a_snapshot() {
    for (seed, validator_count) in [(1_799_411_002_071, 6), (1_799_410_422_052, 7)] {
        let scenario = Scenario::new(seed, validator_count, 8 * SECOND_US).unwrap();
        let interventions = run_scenario(scenario.with_faults(Family::Restarts)).interventions;
        assert_eq!(interventions.first(), Some(&Intervention::NetworkRestart), "seed {seed}");
    }
}
