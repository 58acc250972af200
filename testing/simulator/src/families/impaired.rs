//! Honest validators that run and vote, but with a wrong clock.

use pelham_types::{MemberSet, ValidatorIndex};

use super::attacker::START_US;
use crate::{Fault, Scenario, Silencing};

/// One of the k validators starts with a clock that is 10 s behind.
pub(super) fn add_slow_clock(scenario: &mut Scenario) {
    add_impaired(scenario, 1);
    scenario.faults.extend([
        (0, Fault::SkewClock(ValidatorIndex(0), -10_000)),
        (scenario.duration_us, Fault::SkewClock(ValidatorIndex(0), 0)),
    ]);
}

/// k validators are cut off, and the clock of a needed one is 0.5 s behind.
pub(super) fn add_clock_lag(scenario: &mut Scenario) {
    add_impaired(scenario, 0);
    let index = ValidatorIndex::from_position(scenario.bounds.silenced_count);
    scenario.faults.push((0, Fault::SkewClock(index, -500)));
}

/// Marks the first `impaired_count` validators as impaired, and cuts off the rest of the first k.
fn add_impaired(scenario: &mut Scenario, impaired_count: usize) {
    scenario.is_within_threat_model = true;
    let victims = scenario.bounds.iter_members().take(scenario.bounds.silenced_count);
    scenario.impaired = victims.clone().take(impaired_count).collect();
    let targets = victims.skip(impaired_count).collect();
    scenario.faults.push((START_US, Fault::Silence(targets, Silencing::CutOff)));
    let release = Fault::Silence(MemberSet::default(), Silencing::CutOff);
    scenario.faults.push((scenario.duration_us, release));
}
