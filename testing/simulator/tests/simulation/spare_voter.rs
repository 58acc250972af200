//! A strategy that casts no vote on purpose never stands in for the q-th honest validator.

use pelham_adversary::Strategy;
use pelham_simulator::{Fault, Scenario, Silencing};
use pelham_types::ValidatorIndex;

use crate::{SECOND_US, run_scenario};

#[test]
fn nothing_is_notarized_or_certified_with_one_honest_validator_short_of_a_quorum() {
    use Strategy::{BadShares, Censor, FalseClocks, Flood, GatewayFlood, Lie, Split, Withhold};
    for strategy in [BadShares, Censor, Flood, GatewayFlood, Lie, FalseClocks, Split, Withhold] {
        // The outage starts before `bad-shares` sends its first invalid share, in round 20 or later.
        let (start_us, end_us) = (SECOND_US / 5, 3 * SECOND_US);
        let scenario = Scenario::new(0, 6, end_us).unwrap();
        let victims = ValidatorIndex::iter_first(scenario.bounds.silenced_count + 1).collect();
        let silence = |(at_us, targets)| (at_us, Fault::Silence(targets, Silencing::CutOff));
        let faults = [(start_us, victims), (end_us, Default::default())].map(silence).into();
        let report = run_scenario(Scenario { strategy: Some(strategy), faults, ..scenario });
        let submitted = report.bundles.iter().filter(|bundle| bundle.submitted_at_us >= start_us);
        let first_us = submitted.map(|bundle| bundle.certified_at_us).min().unwrap();
        assert!(first_us >= end_us, "{strategy:?} certified at {first_us} during the outage");
        // Votes in flight may still end one round. No relayed notarization may end another.
        let find_round = |time_us| {
            let earlier = report.bursts.iter().filter(|burst| burst.sent_at_us < time_us);
            earlier.map(|burst| burst.round).max().unwrap()
        };
        assert!(find_round(end_us) <= find_round(start_us) + 1, "{strategy:?} advanced the rounds");
    }
}
