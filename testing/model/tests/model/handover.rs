//! The handover's rules allow no fork, and each weakened rule does.

use pelham_model::handover::{CommitteeChange, HandoverRules, search_handover_states};

const PROTOCOL: HandoverRules = HandoverRules::PROTOCOL;

#[test]
fn handover_has_no_fork() {
    let result = search_handover_states(PROTOCOL, CommitteeChange::Replace, 1);
    assert!(result.is_ok_and(|state_count| state_count > 100_000), "{result:?}");
}

#[test]
fn each_weakened_rule_forks() {
    for (rules, round_count) in [
        (HandoverRules { is_certificate_required: false, ..PROTOCOL }, 1),
        (HandoverRules { does_execution_stop_at_boundary: false, ..PROTOCOL }, 1),
        (HandoverRules { are_votes_bound_to_epoch: false, ..PROTOCOL }, 1),
        (HandoverRules { is_recovery_repeated: false, ..PROTOCOL }, 3),
    ] {
        let result = search_handover_states(rules, CommitteeChange::Replace, round_count);
        assert!(result.is_err(), "no fork with {rules:?}");
    }
}
