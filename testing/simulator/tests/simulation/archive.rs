//! Segments move to an archive while validators lose power.

use pelham_archive::testing::ArchiveFault;
use pelham_simulator::{Family, Fault, Scenario};
use pelham_types::Timing;

use crate::{SECOND_US, run_scenario};

/// In about one run of eight, the faults stall the network until too few heights remain.
#[test]
fn archive_family_moves_segments() {
    let run_seed =
        |seed| run_scenario(Scenario::new(seed, 6, 0).unwrap().with_faults(Family::Archive));
    assert!((0..8).map(run_seed).any(|report| !report.archive_keys.is_empty()));
}

/// The outage lasts until every transfer is certified, and includes a power loss of all validators.
#[test]
fn network_restarts_and_settles_while_its_archive_is_unreachable() {
    let scenario = Scenario::new(0, 4, 110 * SECOND_US).unwrap();
    let members = scenario.get_members();
    let report = run_scenario(Scenario {
        timing: Timing::from_round_trip(1),
        bundle_interval_us: 200_000,
        archive_from_us: Some(0),
        faults: vec![
            (100 * SECOND_US, Fault::SetArchiveFault(Some(ArchiveFault::Outage))),
            (102 * SECOND_US, Fault::LosePower(members)),
            (103 * SECOND_US, Fault::Start(members)),
        ],
        ..scenario
    });
    assert!(!report.archive_keys.iter().any(|key| key.contains("votes")));
    for name in
        ["log", "store.history.records", "store.history.summaries", "store.history.certificates"]
    {
        assert!(
            report.archive_keys.iter().any(|key| key.contains(&format!("/0/{name}/"))),
            "{name}"
        );
    }
}
