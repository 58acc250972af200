//! The protocol's rules allow no fork, and each weakened rule does.

use pelham_model::{Rules, Scope, search_states};

const SCOPE: Scope = Scope { round_count: 3, has_disk_loss: true };

#[test]
fn protocol_has_no_fork() {
    for scope in [Scope { round_count: 2, ..SCOPE }, Scope { has_disk_loss: false, ..SCOPE }] {
        let result = search_states(Rules::PROTOCOL, scope);
        assert!(result.is_ok_and(|state_count| state_count > 100_000), "{result:?}");
    }
}

#[test]
fn quorum_of_q_minus_1_forks() {
    let scope = Scope { has_disk_loss: false, ..SCOPE };
    assert!(search_states(Rules { quorum: 3, ..Rules::PROTOCOL }, scope).is_err());
}

#[test]
fn finalize_vote_after_another_vote_forks() {
    let scope = Scope { has_disk_loss: false, ..SCOPE };
    assert!(search_states(Rules { has_finalize_rule: false, ..Rules::PROTOCOL }, scope).is_err());
}

#[test]
fn cosigning_on_fewer_than_q_early_shares_forks() {
    let scope = Scope { has_disk_loss: false, ..SCOPE };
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
