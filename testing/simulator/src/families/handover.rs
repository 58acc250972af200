//! Committee changes, with crashes, lost disks and cut-offs around each boundary.

use clap::ValueEnum;
use pelham_types::{MemberSet, Timing, ValidatorIndex};
use rand::{Rng, seq::IteratorRandom};

use super::draw_validator;
use crate::{
    ChangeKind::{Join, Refresh, Remove, RotateKeys},
    CommitteeChange, Fault, Scenario, Silencing, StepFault,
};

/// Replaces a validator, adds one and removes that again, at random times.
pub(super) fn add_changes(scenario: &mut Scenario, rng: &mut impl Rng) {
    scenario.timing = Timing::from_round_trip(rng.random_range(1..60));
    let added = ValidatorIndex::from_position(scenario.bounds.validator_count);
    let replaced = draw_validator(rng, scenario.bounds.validator_count);
    let mut staying = scenario.get_members().subtract(&scenario.get_corruptible());
    staying.remove(replaced);
    let lost_count = if rng.random() { scenario.bounds.silenced_count } else { 0 };
    let unreliable = staying.iter().choose_multiple(rng, lost_count);
    for index in &unreliable {
        scenario.faults.push((rng.random_range(0..scenario.duration_us), Fault::Snapshot(*index)));
    }
    let mut validators = vec![(added, Join), (added, Remove)];
    validators.insert(rng.random_range(0..3), (replaced, Join));
    for (index, kind) in validators {
        let mut faults = Vec::new();
        for _ in 0..rng.random_range(1..5) {
            // An activation is certified about 7 steps after its submission.
            let delay_us = rng.random_range(3..14) * scenario.get_step_us()
                + rng.random_range(0..scenario.get_step_us());
            let max_duration_us = if rng.random() { 100_000 } else { 3_000_000 };
            let [fault, undo] = draw_fault(rng, staying, &unreliable);
            faults.extend([
                (delay_us, fault),
                (delay_us + rng.random_range(1000..max_duration_us), undo),
            ]);
        }
        let at_us = rng.random_range(scenario.duration_us / 8..scenario.duration_us / 2);
        scenario
            .committee_changes
            .push(CommitteeChange { faults, ..CommitteeChange::new(at_us, index, kind) });
    }
}

/// Returns a fault and its end. A run has lost disks or reboots, because both together need an operator.
fn draw_fault(rng: &mut impl Rng, staying: MemberSet, unreliable: &[ValidatorIndex]) -> [Fault; 2] {
    let count = if rng.random() { 1 } else { rng.random_range(1..=staying.len()) };
    let targets = MemberSet::from_iter(staying.iter().choose_multiple(rng, count));
    let start_one = |index| Fault::Start(MemberSet::from_iter([index]));
    match (rng.random_range(0..6), unreliable.iter().copied().choose(rng)) {
        (0, _) => [Fault::Pause(targets), Fault::Resume(targets)],
        (1, _) => [targets, MemberSet::default()].map(|it| Fault::Silence(it, Silencing::CutOff)),
        (2, _) => [Fault::Kill(targets), Fault::Start(targets)],
        (_, None) => [Fault::LosePower(targets), Fault::Start(targets)],
        (3, Some(index)) => [Fault::Restore(index, true), start_one(index)],
        (_, Some(index)) => [Fault::Wipe(index), start_one(index)],
    }
}

/// One change of any kind while only q validators run, with up to three interruptions at its steps.
pub(super) fn add_interrupted_change(scenario: &mut Scenario, rng: &mut impl Rng) {
    scenario.timing = Timing::from_round_trip(rng.random_range(1..60));
    let quorum = scenario.bounds.quorum;
    let (added, current) = (
        ValidatorIndex::from_position(scenario.bounds.validator_count),
        draw_validator(rng, quorum),
    );
    scenario.absent = ValidatorIndex::iter_range(quorum..added.into()).collect();
    let changes = [
        (current, Join),
        (current, RotateKeys),
        (current, Refresh),
        (added, Join),
        (added, Remove),
    ];
    let (index, kind) = changes[rng.random_range(0..changes.len())];
    let mut change = CommitteeChange::new(scenario.duration_us / 8, index, kind);
    if kind == Remove {
        scenario.committee_changes.push(CommitteeChange::new(0, index, Join));
    }
    for _ in 0..rng.random_range(1..=3) {
        let subject = (kind != Join).then_some(index);
        let targets = [subject, subject, Some(current), Some(draw_validator(rng, quorum))];
        let max_duration_us = if rng.random() { 100_000 } else { 2_000_000 };
        change.step_faults.push(StepFault {
            target: targets[rng.random_range(0..targets.len())],
            step: draw_variant(rng),
            delay_us: u64::from(rng.random::<bool>())
                * rng.random_range(0..10 * scenario.get_step_us()),
            interruption: draw_variant(rng),
            duration_us: rng.random_range(1000..max_duration_us),
        });
    }
    scenario.committee_changes.push(change);
}

fn draw_variant<T: ValueEnum + Copy>(rng: &mut impl Rng) -> T {
    T::value_variants()[rng.random_range(0..T::value_variants().len())]
}
