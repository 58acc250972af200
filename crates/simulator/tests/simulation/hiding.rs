//! The time, size and destination of a round's proposals and first votes do not depend on its tags.

use pelham_adversary::{Control, Strategy};
use pelham_simulator::{Burst, Election, Family, Scenario};
use pelham_types::Round;

use crate::{SECOND_US, run_scenario};

const ROUNDS: [Round; 4] = [3, 6, 9, 12];

/// Returns, for each of [`ROUNDS`], whether other tags in that round change its bursts.
fn find_leaks(scenario: &Scenario) -> [bool; 4] {
    let baseline = run_scenario(scenario.clone());
    ROUNDS.map(|round| {
        let election = Election { exception: Some((round, 1000)), ..scenario.election };
        let changed = run_scenario(Scenario { election, ..scenario.clone() });
        assert_ne!(baseline.trace_digest, changed.trace_digest);
        let [before, after] = [&baseline, &changed].map(|report| {
            report.bursts.iter().filter(|burst| burst.round == round).collect::<Vec<&Burst>>()
        });
        assert!(before.iter().any(|burst| burst.is_vote), "round {round} was not reached");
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

/// Under load the winners choose the batches of later rounds, so only an idle run can be identical.
#[test]
fn election_seed_changes_no_burst_of_an_idle_run() {
    let list_bursts = |seed| {
        let (election, scenario) =
            (Election { seed, exception: None }, Scenario::new(0, 13, 10 * SECOND_US).unwrap());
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
