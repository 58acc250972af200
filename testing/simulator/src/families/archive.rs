//! Disk faults and faults of the archive, while segments move to it.

use pelham_archive::testing::ArchiveFault;
use rand::{Rng, seq::IndexedRandom};

use super::{draw_validator, storage::add_disk_faults};
use crate::{Fault, Scenario};

/// History segments are sealed only after 1,024 heights, which one run of eight reaches.
pub(super) fn add_faults(scenario: &mut Scenario, rng: &mut impl Rng) {
    let min_duration_us = if rng.random_ratio(1, 8) { 120_000_000 } else { 20_000_000 };
    scenario.duration_us = scenario.duration_us.max(min_duration_us);
    scenario.bundle_interval_us = 150_000;
    add_disk_faults(scenario, rng);
    let (end_us, migration_us) = (scenario.duration_us, rng.random_range(0..8_000_000));
    scenario.archive_from_us = Some(migration_us);
    let start_all = Fault::Start(scenario.get_members());
    for index in scenario.bounds.iter_members() {
        // The first start with an archive loses power while it migrates the logs and formats.
        let fail_disk = Fault::FailDisk(index, rng.random_range(0..80));
        let faults = [Fault::MergeLogs(index), fail_disk, start_all.clone()];
        scenario.faults.extend(faults.map(|fault| (migration_us, fault)));
    }
    let mut at_us = migration_us;
    while at_us < end_us {
        let target = draw_validator(rng, scenario.bounds.validator_count);
        let disk_target = draw_validator(rng, scenario.bounds.silenced_count);
        let archive_faults =
            [ArchiveFault::Outage, ArchiveFault::PartialWrite, ArchiveFault::LostResponse];
        let fault = match rng.random_range(0..20) {
            0 => Fault::Wipe(disk_target),
            1..5 => Fault::SetArchiveFault(archive_faults.choose(rng).copied()),
            5..10 => Fault::SetArchiveFault(None),
            _ => Fault::FailNextMove(target, rng.random_range(0..14)),
        };
        scenario.faults.extend([(at_us, fault), (at_us + 1000, start_all.clone())]);
        at_us += rng.random_range(100_000..1_000_000);
    }
    scenario.faults.push((end_us, Fault::SetArchiveFault(None)));
}
