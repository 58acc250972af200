//! Faults of disks and executors, and outages that need catch-up.

use pelham_execution::LOG_NAME;
use pelham_types::{MemberSet, Timing};
use pelham_validator::VOTE_LOG_NAME;
use rand::Rng;

use super::chaos::{draw_targets, draw_validator};
use crate::{Fault, Scenario};

const STORE_PREFIX: &str = "store.";

/// Returns the first k validators: the only ones whose disks lose data.
fn get_disk_targets(scenario: &Scenario) -> MemberSet {
    scenario.bounds.iter_members().take(scenario.bounds.silenced_count).collect()
}

pub(super) fn add_disk_faults(scenario: &mut Scenario, rng: &mut impl Rng) {
    scenario.timing = Timing::from_round_trip(rng.random_range(1..40));
    let (bounds, end_us) = (scenario.bounds, scenario.duration_us);
    let start_all = Fault::Start(scenario.get_members());
    let mut at_us = rng.random_range(0..500_000);
    while at_us < end_us {
        let (targets, target) =
            (draw_targets(rng, bounds), draw_validator(rng, bounds.validator_count));
        let disk_target = draw_validator(rng, bounds.silenced_count);
        // The next start-up then loses power while it truncates, replaces or rebuilds files.
        let fail_repair = Fault::FailDisk(disk_target, rng.random_range(0..30));
        let log_name = if rng.random() { LOG_NAME } else { VOTE_LOG_NAME };
        let (faults, undo) = match rng.random_range(0..10) {
            0 => (vec![Fault::Kill(targets)], None),
            1 => (vec![Fault::FailSync(target)], None),
            2 => (vec![Fault::FillDisk(target, rng.random_range(0..50_000))], None),
            3 => (vec![Fault::Corrupt(disk_target, log_name)], None),
            4 => (vec![Fault::Corrupt(disk_target, STORE_PREFIX)], None),
            5 => (vec![Fault::Corrupt(disk_target, log_name), fail_repair], None),
            6 => (vec![Fault::Corrupt(disk_target, STORE_PREFIX), fail_repair], None),
            7 => (vec![Fault::LosePower(scenario.get_members()), fail_repair], None),
            8 => (
                vec![Fault::SlowExecutor(targets, rng.random_range(20_000..400_000))],
                Some(Fault::SlowExecutor(targets, 0)),
            ),
            _ => {
                (vec![Fault::SuspendJobs(targets, true)], Some(Fault::SuspendJobs(targets, false)))
            }
        };
        let max_duration_us = if undo.is_some() { 8_000_000 } else { 500_000 };
        let undo_at_us = end_us.min(at_us + rng.random_range(1000..max_duration_us));
        scenario.faults.extend(faults.into_iter().map(|fault| (at_us, fault)));
        scenario.faults.push((undo_at_us, undo.unwrap_or_else(|| start_all.clone())));
        at_us += rng.random_range(100_000..2_000_000);
    }
}

/// Nothing else fails, so each statement reaches every honest peer and every restore is detectable.
pub(super) fn add_restores(scenario: &mut Scenario, rng: &mut impl Rng) {
    scenario.timing = Timing::from_round_trip(rng.random_range(1..40));
    for target in get_disk_targets(scenario).iter() {
        let snapshot_at_us = rng.random_range(0..scenario.duration_us / 2);
        let loss_at_us = snapshot_at_us.max(500_000) + rng.random_range(300_000..1_500_000);
        let loss = if rng.random_ratio(1, 4) {
            Fault::Wipe(target)
        } else {
            Fault::Restore(target, false)
        };
        let start_at_us = loss_at_us + if rng.random() { 0 } else { rng.random_range(0..500_000) };
        scenario.faults.extend([
            (snapshot_at_us, Fault::Snapshot(target)),
            (loss_at_us, loss),
            (start_at_us, Fault::Start(MemberSet::from_iter([target]))),
        ]);
        scenario.duration_us = scenario.duration_us.max(start_at_us);
    }
}

/// A round takes about 60 ms. The first outage lasts 150 to 400 rounds, which takes several
/// certificates to bridge, or in one run of eight more than the 2,048 rounds that a validator keeps.
pub(super) fn add_outages(scenario: &mut Scenario, rng: &mut impl Rng) {
    scenario.timing = Timing::from_round_trip(rng.random_range(1..10));
    scenario.bundle_interval_us = 150_000;
    let (targets, everyone) = (get_disk_targets(scenario), scenario.get_members());
    let first_us =
        if rng.random_ratio(1, 8) { 170_000_000 } else { rng.random_range(9_000_000..24_000_000) };
    let mut at_us = 500_000;
    for outage_us in [first_us, rng.random_range(1_000_000..10_000_000)] {
        let (fault, undo) = match rng.random_range(0..4) {
            0 => (Fault::Pause(targets), Fault::Resume(targets)),
            1 => (Fault::LosePower(targets), Fault::Start(targets)),
            2 => (Fault::SlowExecutor(targets, outage_us), Fault::SlowExecutor(targets, 0)),
            _ => (
                Fault::Partition(targets, everyone.subtract(&targets), false),
                Fault::Partition(MemberSet::default(), MemberSet::default(), false),
            ),
        };
        scenario.faults.extend([(at_us, fault), (at_us + outage_us, undo)]);
        at_us += outage_us + rng.random_range(50_000..2_000_000);
    }
    scenario.duration_us = at_us;
}
