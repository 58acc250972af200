//! Validators with empty disks load snapshots and backfill, while they lose power.

use pelham_adversary::Strategy;
use pelham_simulator::{Family, Fault, Scenario};
use pelham_types::ValidatorIndex;

use crate::run_scenario;

#[test]
fn both_downloads_survive_power_loss_and_false_responses() {
    let build_scenario = |seed| Scenario::new(seed, 7, 0).unwrap().with_faults(Family::Snapshots);
    // A snapshot takes so few disk operations that the random power losses mostly hit the backfill.
    let mut early_loss = build_scenario(0);
    for (_, fault) in &mut early_loss.faults {
        if let Fault::FailNextDownload(_, operation_count) = fault {
            *operation_count = 2;
        }
    }
    let run_seed = |scenario| {
        let report = run_scenario(Scenario { strategy: Some(Strategy::Lie), ..scenario });
        (report.snapshots, report.backfills)
    };
    let (snapshots, backfills): (Vec<_>, Vec<_>) =
        (0..10).map(build_scenario).chain([early_loss]).map(run_seed).unzip();
    for runs in [snapshots, backfills] {
        assert!(runs.iter().any(|run| run.interrupted_count > 0 && run.finished_count > 0));
        assert!(runs.iter().any(|run| run.has_detected_false_data), "{runs:?}");
    }
}

/// Each download loses power one disk operation later than the previous one.
#[test]
fn snapshot_download_survives_a_power_loss_after_each_number_of_disk_operations() {
    let (mut scenario, target) = (Scenario::new(0, 7, 0).unwrap(), ValidatorIndex(0));
    scenario = scenario.with_faults(Family::Snapshots);
    // Under a higher load, the snapshot would grow faster than the number of operations.
    (scenario.duration_us, scenario.bundle_interval_us) = (40_000_000, 100_000);
    let power_losses = (0..400).rev().map(|count| Fault::FailNextDownload(target, count));
    let faults = [Fault::Wipe(target), Fault::Start(scenario.get_members())];
    scenario.faults = faults.into_iter().chain(power_losses).map(|x| (4_000_000, x)).collect();
    let report = run_scenario(scenario);
    // A backfill starts only after the snapshot's installation.
    for downloads in [report.snapshots, report.backfills] {
        assert!(downloads.interrupted_count > 2, "{downloads:?}");
    }
}
