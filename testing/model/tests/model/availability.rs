//! The product's thresholds keep every payload and every timely proposal valid, and no weaker ones do.
#![allow(clippy::unwrap_used)]

use pelham_availability::Thresholds;
use pelham_model::availability::{AvailabilityRules, AvailabilityViolation::*};
use pelham_types::FaultBounds;

fn build_rules(bounds: FaultBounds) -> AvailabilityRules {
    let thresholds = Thresholds::from_bounds(bounds, bounds, 0);
    let is_enough = |count: &u16| {
        thresholds.has_enough_acks((0..*count).map(pelham_types::ValidatorIndex).collect())
    };
    AvailabilityRules {
        validator_count: bounds.validator_count,
        byzantine_count: bounds.byzantine_count,
        impaired_count: bounds.silenced_count,
        data_chunk_count: bounds.get_data_chunk_count(),
        ack_count: (1..=bounds.validator_count as u16).find(is_enough).unwrap().into(),
        ready_count: bounds.get_weak_quorum(),
        proposal_ack_count: None,
        are_readies_expanded: true,
        proposal_ready_count: bounds.quorum,
        max_digest_count: thresholds.get_max_digest_count(),
    }
}

#[test]
fn every_small_genesis_keeps_the_invariants() {
    for (n, f, k) in (3..=24).flat_map(|n| (0..n * n).map(move |pair| (n, pair / n, pair % n))) {
        if let Ok(rules) = FaultBounds::new(n, f, k).map(build_rules) {
            assert!(rules.search_states(0).is_ok(), "{rules:?}");
        }
    }
}

#[test]
fn large_networks_have_k_spare_validators() {
    for bounds in [48, 120, 240].map(|n| FaultBounds::from_validator_count(n).unwrap()) {
        assert!(build_rules(bounds).search_states(bounds.silenced_count).unwrap() > 10_000);
    }
}

#[test]
fn each_changed_threshold_breaks_an_invariant() {
    let rules = build_rules(FaultBounds::from_validator_count(120).unwrap());
    for (changed, expected) in [
        (AvailabilityRules { ack_count: 66, ..rules }, LostPayload),
        (AvailabilityRules { data_chunk_count: 25, ..rules }, LostPayload),
        (AvailabilityRules { ready_count: 33, ..rules }, LostPayload),
        (AvailabilityRules { max_digest_count: 1, ..rules }, TooManyDigests),
        (AvailabilityRules { proposal_ack_count: Some(110), ..rules }, InvalidProposal),
        (AvailabilityRules { are_readies_expanded: false, ..rules }, InvalidProposal),
        (AvailabilityRules { proposal_ready_count: 76, ..rules }, InvalidProposal),
        (AvailabilityRules { ack_count: 68, ..rules }, NoProgress),
    ] {
        assert_eq!(changed.search_states(10), Err(expected), "{changed:?}");
    }
}
