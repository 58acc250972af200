//! The number of rounds that a transfer takes, and the length of rounds under pauses.

use pelham_adversary::Strategy;
use pelham_simulator::{
    BurstKind, Report, Scenario,
    search::{Attack, Testbed},
};
use pelham_types::FaultBounds;

use crate::{SECOND_US, run_scenario};

fn create_testbed(bounds: FaultBounds, duration_us: u64, cpu_percent: Option<u64>) -> Testbed {
    Testbed {
        bounds,
        duration_us,
        has_sites: true,
        packet_bytes: 60_000,
        traffic: None,
        cpu_percent,
    }
}

/// Returns the mean length of the rounds from 1 s until `end_us`.
fn compute_round_us(report: &Report, end_us: u64) -> u64 {
    let find_round = |time_us| {
        let mut proposals = report.bursts.iter().filter(|it| it.kind == BurstKind::Proposal);
        proposals.find(|burst| burst.sent_at_us >= time_us).unwrap().round
    };
    (end_us - SECOND_US) / (find_round(end_us) - find_round(SECOND_US))
}

/// A bundle waits half a round for its batch. ACKs take one round, and agreement one and a half.
#[test]
fn batch_enters_the_block_of_the_next_round() {
    let scenario = Scenario::new(0, 24, 3 * SECOND_US).unwrap();
    let report = run_scenario(Scenario { site_count: Some(3), ..scenario });
    let mut latencies_us = Vec::from_iter(report.bundles.iter().map(|it| it.get_latency_us()));
    latencies_us.sort_unstable();
    let (median_us, round_us) =
        (latencies_us[latencies_us.len() / 2], compute_round_us(&report, 3 * SECOND_US));
    assert!(2 * median_us < 7 * round_us, "{median_us} us in rounds of {round_us} us");
}

/// A quarter of the lowest tags are Byzantine. With proposals on q - k ACKs, half of the rounds fail.
#[test]
fn selective_acks_waste_few_rounds_of_honest_proposers() {
    let count_finalized = |strategy| {
        let scenario = Scenario::new(0, 24, 12 * SECOND_US).unwrap();
        let report = run_scenario(Scenario { strategy: Some(strategy), ..scenario });
        100 * report.finalized_round_count / report.certified_height
    };
    let split_percent = count_finalized(Strategy::Split);
    for strategy in [Strategy::SelectiveAcks, Strategy::RotatingAcks] {
        let percent = count_finalized(strategy);
        assert!(percent + 5 >= split_percent, "{strategy:?}: {percent}% and not {split_percent}%");
    }
}

/// Each step needs one of 11 victims, which are free in turn. One that spends its turn on outdated
/// packets answers only in its next, so that rounds take longer than a whole cycle.
#[test]
fn paused_victims_answer_within_their_turns() {
    let end_us = 5 * SECOND_US;
    let testbed = create_testbed(FaultBounds::new(36, 5, 10).unwrap(), end_us, Some(100));
    for (turn_us, max_round_us) in [(15_000, 190_000), (50_000, 170_000)] {
        let mut attack: Attack =
            serde_json::from_str(include_str!("../../attacks/pause-rotation.json")).unwrap();
        attack.phases[0].hold_us = turn_us;
        let report = run_scenario(testbed.build_attack_scenario(&attack, 0));
        let round_us = compute_round_us(&report, end_us);
        assert!(round_us < max_round_us, "turns of {turn_us} us: rounds of {round_us} us");
    }
}
