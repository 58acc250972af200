//! Each planted bug is caught by the expected check, within the first few seeds.

use pelham_simulator::{Family, PlantedBug, Scenario, Simulation, Violation};

use crate::SECOND_US;

const SEED_COUNT: u64 = 20;

fn assert_caught(bug: PlantedBug, family: Family, is_expected: fn(&Violation) -> bool) {
    let is_caught = |seed| {
        let scenario = Scenario::new(seed, 6, 4 * SECOND_US).unwrap().with_faults(family);
        let result = Simulation::new(Scenario { planted_bug: Some(bug), ..scenario }).run();
        result.is_err_and(|violation| is_expected(&violation))
    };
    assert!((0..SEED_COUNT).any(is_caught), "none of {SEED_COUNT} seeds caught {bug:?}");
}

#[test]
fn quorum_of_q_minus_1_is_caught() {
    assert_caught(PlantedBug::SmallQuorum, Family::Chaos, |violation| {
        matches!(violation, Violation::NotarizedWithoutQuorum(_))
    });
}

#[test]
fn vote_before_its_fsync_is_caught() {
    assert_caught(PlantedBug::SkippedFsync, Family::Chaos, |violation| {
        matches!(violation, Violation::LostSyncedState(_))
    });
}

#[test]
fn finalize_vote_after_another_vote_is_caught() {
    assert_caught(PlantedBug::UnconditionalFinalize, Family::BurstCut, |violation| {
        matches!(violation, Violation::ConflictingVotes(..))
    });
}

#[test]
fn early_share_without_a_finalize_vote_is_caught() {
    assert_caught(PlantedBug::UnconditionalEarlyShare, Family::BurstCut, |violation| {
        matches!(violation, Violation::UnboundEarlyShare(..))
    });
}

#[test]
fn cosigning_on_early_shares_alone_is_caught() {
    assert_caught(PlantedBug::TrustedEarlyShares, Family::BurstCut, |violation| {
        matches!(violation, Violation::FinalizedWithoutQuorum(_))
    });
}

#[test]
fn voting_after_a_restore_or_wipe_is_caught() {
    for bug in [PlantedBug::IgnoredStatements, PlantedBug::FirstLogAtStartup] {
        assert_caught(bug, Family::Restore, |violation| {
            matches!(violation, Violation::UndetectedDiskLoss(_))
        });
    }
}

#[test]
fn validator_that_never_catches_up_again_is_caught() {
    assert_caught(PlantedBug::SingleCatchUp, Family::Outage, |violation| {
        matches!(violation, Violation::NoProgress(_))
    });
}

/// The operators' interventions must not hide a validator that is stuck asking for another reason.
#[test]
fn validator_that_can_never_vote_again_is_caught() {
    assert_caught(PlantedBug::IgnoredRestartAnswers, Family::Chaos, |violation| {
        matches!(violation, Violation::NoProgress(_))
    });
}

#[test]
fn network_restart_that_counts_a_lost_log_in_place_of_an_intact_one_is_caught() {
    assert_caught(PlantedBug::SwappedIntactLog, Family::Restarts, |violation| {
        matches!(violation, Violation::LostLogCounted(_))
    });
}
