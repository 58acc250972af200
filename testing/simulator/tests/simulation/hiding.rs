//! The time, size and destination of a round's proposals and first votes do not depend on its tags.
//! Unless the round is split, neither do those of any other frame before its notarization.

use pelham_adversary::{Control, Strategy};
use pelham_simulator::{
    Burst, BurstKind, Election, Family, Fault, Report, Scenario, Silencing, search::Testbed,
};
use pelham_types::{FaultBounds, MemberSet, Round, ValidatorIndex};

use crate::{SECOND_US, run_scenario};

const ROUNDS: [Round; 4] = [3, 6, 9, 12];

/// Returns the proposals and first votes of `round`, and every transmission that precedes the
/// round's notarization.
fn list_round_bursts(report: &Report, round: Round) -> Vec<&Burst> {
    let notarized_index = report.bursts.iter().position(|burst| burst.round > round).unwrap();
    let (before, after) = report.bursts.split_at(notarized_index);
    let is_proposal_or_vote = |burst: &&Burst| {
        burst.round == round && matches!(burst.kind, BurstKind::Proposal | BurstKind::FirstVote)
    };
    before.iter().chain(after.iter().filter(is_proposal_or_vote)).collect()
}

/// Returns, for each of [`ROUNDS`], whether other tags in that round change its bursts.
fn find_leaks(scenario: &Scenario) -> [bool; 4] {
    let baseline = run_scenario(scenario.clone());
    ROUNDS.map(|round| {
        let election = Election { exception: Some((round, 1000)), ..scenario.election };
        let changed = run_scenario(Scenario { election, ..scenario.clone() });
        assert_ne!(baseline.trace_digest, changed.trace_digest);
        let [before, after] = [&baseline, &changed].map(|report| list_round_bursts(report, round));
        assert!(
            before.iter().any(|burst| burst.kind == BurstKind::FirstVote),
            "round {round} was not reached"
        );
        before != after
    })
}

fn create_scenario(seed: u64) -> Scenario {
    Scenario::new(seed, 13, 3 * SECOND_US / 2).unwrap()
}

#[test]
fn tags_of_a_round_change_none_of_its_bursts() {
    let attacked = create_scenario(1).with_faults(Family::Static);
    for scenario in [create_scenario(0), Scenario { strategy: Some(Strategy::Silent), ..attacked }]
    {
        assert_eq!(find_leaks(&scenario), [false; 4]);
    }
}

fn run_with_winner(scenario: &Scenario, round: Round, winner: ValidatorIndex) -> Report {
    let election = Election { winner: Some((round, winner)), ..scenario.election };
    run_scenario(Scenario { election, ..scenario.clone() })
}

fn find_burst(
    report: &Report,
    round: Round,
    sender: ValidatorIndex,
    kind: BurstKind,
) -> Option<Burst> {
    report.bursts.iter().copied().find(|it| (it.round, it.sender, it.kind) == (round, sender, kind))
}

#[test]
fn lowest_tag_of_a_lost_proposal_changes_neither_it_nor_the_first_vote() {
    let mut scenario = create_scenario(0);
    let (inbound, outbound) = (MemberSet::default(), scenario.get_members());
    let silencing = Silencing::CutPeers { inbound, outbound };
    for (at_us, victims) in [(SECOND_US / 5, 0..1), (scenario.duration_us, 0..0)] {
        scenario
            .faults
            .push((at_us, Fault::Silence(victims.map(ValidatorIndex).collect(), silencing)));
    }
    let baseline = run_scenario(scenario.clone());
    for round in &ROUNDS[1..] {
        let changed = run_with_winner(&scenario, *round, ValidatorIndex(0));
        assert_ne!(baseline.trace_digest, changed.trace_digest, "round {round}");
        for kind in [BurstKind::Proposal, BurstKind::FirstVote] {
            let [before, after] =
                [&baseline, &changed].map(|it| find_burst(it, *round, ValidatorIndex(0), kind));
            assert!(before.is_some() && before == after, "{before:?} became {after:?}");
        }
    }
}

#[test]
fn lowest_tag_of_a_held_proposal_changes_nothing() {
    let attacked = Scenario::new(1, 13, 4 * SECOND_US).unwrap().with_faults(Family::Moving);
    let scenario = Scenario { strategy: Some(Strategy::Silent), ..attacked };
    let baseline = run_scenario(scenario.clone());
    let is_held = |vote: &&Burst| {
        vote.kind == BurstKind::FirstVote
            && find_burst(&baseline, vote.round, vote.sender, BurstKind::Proposal).is_none()
    };
    let votes = Vec::from_iter(baseline.bursts.iter().filter(is_held).take(3));
    assert_eq!(votes.len(), 3, "too few validators voted while they held their proposal");
    for vote in votes {
        assert!(run_with_winner(&scenario, vote.round, vote.sender) == baseline, "{vote:?}");
    }
}

/// Tentative execution depends on the winning block, and decides which shares are late.
#[test]
fn slow_executors_reveal_no_tag_before_its_round_is_notarized() {
    let attacked = create_scenario(6).with_faults(Family::Moving);
    for mut scenario in
        [create_scenario(6), Scenario { strategy: Some(Strategy::Silent), ..attacked }]
    {
        let slow = MemberSet::from_iter(ValidatorIndex::iter_first(3));
        scenario.faults.push((0, Fault::SlowExecutor(slow, 60_000)));
        scenario.faults.push((scenario.duration_us, Fault::SlowExecutor(slow, 0)));
        let is_late =
            |burst: &Burst| burst.kind == BurstKind::LateShare && ROUNDS.contains(&burst.round);
        assert!(run_scenario(scenario.clone()).bursts.iter().any(is_late), "no share was late");
        assert_eq!(find_leaks(&scenario), [false; 4]);
    }
}

/// Under load the winners choose the batches of later rounds, so only an idle run can be identical.
#[test]
fn election_seed_changes_no_burst_of_an_idle_run() {
    let list_bursts = |seed| {
        let (election, scenario) = (
            Election { seed, exception: None, winner: None },
            Scenario::new(0, 13, 10 * SECOND_US).unwrap(),
        );
        run_scenario(Scenario { election, bundle_interval_us: scenario.duration_us, ..scenario })
            .bursts
    };
    assert_eq!(list_bursts(1), list_bursts(2));
}

#[test]
fn both_controls_leak_in_every_round() {
    for control in [Control::SizeLeak, Control::TimingLeak] {
        let scenario = Scenario { control: Some(control), ..create_scenario(0) };
        assert_eq!(find_leaks(&scenario), [true; 4], "{control:?}");
    }
}

/// For each seed and round under a rotation of 15 ms in which other tags change a proposal or a first
/// vote, yields the number of first votes that precede the change.
fn iter_changes_under_rotation(bounds: FaultBounds) -> impl Iterator<Item = usize> {
    let testbed = Testbed {
        bounds,
        duration_us: 3 * SECOND_US / 2,
        has_sites: true,
        packet_bytes: 60_000,
        traffic: None,
        cpu_percent: None,
    };
    let attack = serde_json::from_str(include_str!("../../attacks/rotation.json")).unwrap();
    (0..6).flat_map(move |seed| {
        let scenario = testbed.build_attack_scenario(&attack, seed);
        let scenario = Scenario { strategy: Some(Strategy::Silent), ..scenario };
        let baseline = run_scenario(scenario.clone());
        (9..=12).filter_map(move |round| {
            let election = Election { exception: Some((round, 1000)), ..scenario.election };
            let changed = run_scenario(Scenario { election, ..scenario.clone() });
            let [before, after] = [&baseline, &changed].map(|report| {
                Vec::from_iter(report.bursts.iter().filter(|burst| {
                    burst.round == round
                        && matches!(burst.kind, BurstKind::Proposal | BurstKind::FirstVote)
                }))
            });
            assert!(!before.is_empty(), "round {round} was not reached");
            let common = before.iter().zip(&after).take_while(|(left, right)| left == right);
            let vote_count = common.filter(|pair| pair.0.kind == BurstKind::FirstVote).count();
            (before != after).then_some(vote_count)
        })
    })
}

#[test]
fn tags_change_nothing_under_a_fast_rotation_before_an_adoption_is_possible() {
    let bounds = FaultBounds::from_validator_count(24).unwrap();
    for vote_count in iter_changes_under_rotation(bounds) {
        assert!(vote_count >= bounds.get_unimpaired_quorum(), "changed after {vote_count} votes");
    }
}

#[test]
#[should_panic(expected = "tags changed a first vote")]
fn known_issue_tags_change_late_first_votes_under_a_fast_rotation() {
    let mut changes = iter_changes_under_rotation(FaultBounds::from_validator_count(24).unwrap());
    assert_eq!(changes.next(), None, "tags changed a first vote");
}
