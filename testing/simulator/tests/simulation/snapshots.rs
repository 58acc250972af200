//! Validators with empty disks load snapshots and backfill, while they lose power.

use pelham_adversary::Strategy;
use pelham_simulator::{Family, Fault, Scenario};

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
