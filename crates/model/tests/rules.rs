//! The protocol's rules allow no fork, and each weakened rule does.

use pelham_model::{Rules, Scope, search_states};

const SCOPE: Scope = Scope { round_count: 2, has_disk_loss: true };

#[test]
fn protocol_has_no_fork() {
    let result = search_states(Rules::PROTOCOL, SCOPE);
    assert!(result.is_ok_and(|state_count| state_count > 100_000), "{result:?}");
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
fn recovery_bound_of_r_plus_1_forks() {
    assert!(search_states(Rules { bound_margin: 1, ..Rules::PROTOCOL }, SCOPE).is_err());
}

/// The bound is at least 2, so only a third round can show that it is too low.
#[test]
fn recovery_with_q_minus_1_answers_forks() {
    let scope = Scope { round_count: 3, ..SCOPE };
    assert!(search_states(Rules { answer_count: 3, ..Rules::PROTOCOL }, scope).is_err());
}
