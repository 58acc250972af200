//! Overlapping faults without regard to k. Safety must hold, and progress must resume afterwards.

use pelham_types::{FaultBounds, MemberSet, Timing, ValidatorIndex};
use rand::{Rng, seq::SliceRandom};

use crate::{Fault, Scenario};

/// Draws the network, the load and the faults.
pub(super) fn add_faults(scenario: &mut Scenario, rng: &mut impl Rng) {
    scenario.timing = Timing::from_round_trip(rng.random_range(1..80));
    scenario.loss_probability = if rng.random() { 0.0 } else { rng.random_range(0.0..0.05) };
    scenario.bundle_interval_us = if rng.random_ratio(1, 8) { 900_000 } else { 40_000 };
    scenario.faults = draw_schedule(rng, scenario.bounds, scenario.duration_us);
}

/// Returns faults up to `end_us`, after which every validator runs and can reach every other.
///
/// Pauses, partitions and power losses hit any number of validators. Disks are lost only among
/// the first k, so that every payload stays readable.
fn draw_schedule(rng: &mut impl Rng, bounds: FaultBounds, end_us: u64) -> Vec<(u64, Fault)> {
    let everyone: MemberSet = bounds.iter_members().collect();
    let no_partition = Fault::Partition(MemberSet::default(), MemberSet::default(), false);
    let mut schedule = Vec::new();
    let mut at_us = rng.random_range(0..500_000);
    while at_us < end_us {
        let targets = draw_targets(rng, bounds);
        let target = draw_validator(rng, bounds.validator_count);
        let disk_target = draw_validator(rng, bounds.silenced_count);
        let max_duration_us = if rng.random() { 300_000 } else { 3_000_000 };
        let undo_at_us = end_us.min(at_us + rng.random_range(1000..max_duration_us));
        let start_all = Fault::Start(everyone);
        let (fault, undo) = match rng.random_range(0..12) {
            0 | 1 => (Fault::Pause(targets), Fault::Resume(targets)),
            2..=4 => (
                Fault::Partition(targets, everyone.subtract(&targets), rng.random_ratio(1, 3)),
                no_partition.clone(),
            ),
            5 => (Fault::LosePower(targets), start_all),
            6 => (Fault::LosePower(everyone), start_all),
            7 => (Fault::FailDisk(target, rng.random_range(0..20)), start_all),
            8 => (Fault::Wipe(disk_target), start_all),
            9 => {
                schedule.push((rng.random_range(0..=at_us), Fault::Snapshot(disk_target)));
                (Fault::Restore(disk_target, true), start_all)
            }
            10 => (
                Fault::SkewClock(target, rng.random_range(-8000..8000)),
                Fault::SkewClock(target, 0),
            ),
            _ => (Fault::DropPackets(target), Fault::DropPackets(target)),
        };
        schedule.extend([(at_us, fault), (undo_at_us, undo)]);
        at_us += rng.random_range(10_000..1_200_000);
    }
    schedule.extend(
        [Fault::Resume(everyone), no_partition, Fault::Start(everyone)]
            .map(|fault| (end_us, fault)),
    );
    schedule
}

/// Returns one of the first `validator_count` validators.
pub(crate) fn draw_validator(rng: &mut impl Rng, validator_count: usize) -> ValidatorIndex {
    ValidatorIndex(rng.random_range(0..validator_count as u16))
}

pub(super) fn draw_targets(rng: &mut impl Rng, bounds: FaultBounds) -> MemberSet {
    let mut members: Vec<_> = bounds.iter_members().collect();
    members.shuffle(rng);
    let max_count = if rng.random() { bounds.silenced_count } else { bounds.validator_count / 2 };
    members.into_iter().take(rng.random_range(1..=max_count)).collect()
}
