//! The protocol's rules allow no fork, and each weakened rule does.

use pelham_model::{Faults, Rules, Scope, search_states};

const SCOPE: Scope = Scope { round_count: 3, faults: Faults::DiskLoss };

#[test]
fn protocol_has_no_fork() {
    for scope in [Scope { round_count: 2, ..SCOPE }, Scope { faults: Faults::None, ..SCOPE }] {
        let result = search_states(Rules::PROTOCOL, scope);
        assert!(result.is_ok_and(|state_count| state_count > 100_000), "{result:?}");
    }
}

#[test]
fn quorum_of_q_minus_1_forks() {
    let scope = Scope { faults: Faults::None, ..SCOPE };
    assert!(search_states(Rules { quorum: 3, ..Rules::PROTOCOL }, scope).is_err());
}

#[test]
fn finalize_vote_after_another_vote_forks() {
    let scope = Scope { faults: Faults::None, ..SCOPE };
    assert!(search_states(Rules { has_finalize_rule: false, ..Rules::PROTOCOL }, scope).is_err());
}

#[test]
fn cosigning_on_fewer_than_q_early_shares_forks() {
    let scope = Scope { faults: Faults::None, ..SCOPE };
    for cosigning_threshold in [2, 3] {
        assert!(search_states(Rules { cosigning_threshold, ..Rules::PROTOCOL }, scope).is_err());
    }
}

#[test]
fn recovery_bound_of_r_plus_1_forks() {
    assert!(search_states(Rules { bound_margin: 1, ..Rules::PROTOCOL }, SCOPE).is_err());
}

#[test]
fn recovery_with_q_minus_1_answers_forks() {
    assert!(search_states(Rules { answer_count: 3, ..Rules::PROTOCOL }, SCOPE).is_err());
}

#[test]
fn restart_rules_have_no_fork() {
    for (round_count, faults) in [
        (1, Faults::Restarts(3)),
        (2, Faults::DiskLossAndRestoredPeer),
        (2, Faults::NetworkRestart),
    ] {
        let result = search_states(Rules::PROTOCOL, Scope { round_count, faults });
        assert!(result.is_ok_and(|state_count| state_count > 10_000), "{faults:?}: {result:?}");
    }
}

#[track_caller]
fn assert_fork(rules: Rules, round_count: u8, faults: Faults) {
    assert!(search_states(rules, Scope { round_count, faults }).is_err(), "no fork with {rules:?}");
}

#[test]
fn bound_from_an_unconfirmed_log_forks() {
    assert_fork(
        Rules { are_confirmed_answers_required: false, ..Rules::PROTOCOL },
        3,
        Faults::DiskLossAndRestoredPeer,
    );
}

#[test]
fn mirror_before_the_restart_check_forks() {
    assert_fork(
        Rules { is_mirror_created_after_check: false, ..Rules::PROTOCOL },
        3,
        Faults::DiskLossAndRestoredPeer,
    );
}

#[test]
fn mirror_after_sending_forks() {
    assert_fork(
        Rules { is_mirror_written_before_sending: false, ..Rules::PROTOCOL },
        1,
        Faults::Restarts(3),
    );
}

#[test]
fn ignoring_a_newer_mirror_forks() {
    assert_fork(
        Rules { does_mirror_expose_restores: false, ..Rules::PROTOCOL },
        1,
        Faults::Restarts(3),
    );
}

#[test]
fn mirror_that_overrules_recover_forks() {
    assert_fork(
        Rules { does_mirror_overrule_recover: true, ..Rules::PROTOCOL },
        1,
        Faults::Restarts(3),
    );
}

#[test]
fn attestation_of_an_incomplete_log_forks() {
    assert_fork(
        Rules { does_attestation_overrule_proof: true, ..Rules::PROTOCOL },
        1,
        Faults::Restarts(3),
    );
}

#[test]
fn attestation_for_later_starts_forks() {
    assert_fork(
        Rules { does_attestation_persist: true, ..Rules::PROTOCOL },
        1,
        Faults::Restarts(3),
    );
}

#[test]
fn signing_after_a_report_forks() {
    assert_fork(
        Rules { does_report_stop_signing: false, ..Rules::PROTOCOL },
        2,
        Faults::NetworkRestart,
    );
}

#[test]
fn network_restart_at_h_plus_1_forks() {
    assert_fork(Rules { restart_margin: 1, ..Rules::PROTOCOL }, 2, Faults::NetworkRestart);
}

#[test]
fn network_restart_without_a_survivor_forks() {
    assert_fork(Rules { absent_survivor_count: 1, ..Rules::PROTOCOL }, 2, Faults::NetworkRestart);
}

#[test]
fn network_restart_below_a_receipt_forks() {
    assert_fork(
        Rules { are_receipts_checked: false, ..Rules::PROTOCOL },
        3,
        Faults::NetworkRestart,
    );
}
