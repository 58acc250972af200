//! Honest validators that start with wrong clocks. They vote like any other.

use pelham_types::MemberSet;

use super::attacker::START_US;
use crate::{Fault, Scenario, Silencing};

/// The first k validators are cut off. The next k, which every quorum then needs, have clocks that
/// are wrong by `offset_ms`.
pub(super) fn add_offset(scenario: &mut Scenario, offset_ms: i64) {
    (scenario.is_within_threat_model, scenario.is_ledger_time_checked) = (true, true);
    let (mut members, count) = (scenario.bounds.iter_members(), scenario.bounds.silenced_count);
    let targets = members.by_ref().take(count).collect();
    scenario.faults.extend(members.take(count).map(|x| (0, Fault::SkewClock(x, offset_ms))));
    scenario.faults.push((START_US, Fault::Silence(targets, Silencing::CutOff)));
    let release = Fault::Silence(MemberSet::default(), Silencing::CutOff);
    scenario.faults.push((scenario.duration_us, release));
}
