//! What an honest author can rely on, whatever the other authors do.

use pelham_flow::AuthorLimit;
use pelham_types::{BatchName, Timing, ValidatorIndex};

const MAX_BATCH_WEIGHT: u32 = 4096;
/// The most by which the last bundle of a batch exceeds the allowance in these tests.
const BUNDLE_WEIGHT: u32 = 272;

fn create_limit() -> AuthorLimit {
    AuthorLimit::new(120, Timing::from_round_trip(30), MAX_BATCH_WEIGHT)
}

/// 33 validators advertise the highest limit to the author, and the lowest to its peer. The peer
/// is a round ahead at times.
#[test]
fn author_within_its_allowance_never_waits_at_a_peer() {
    let (mut author, mut peer) = (create_limit(), create_limit());
    for validator in 0..120 {
        author.handle_advertisement(
            ValidatorIndex(validator),
            if validator < 87 { 0 } else { u32::MAX },
        );
        peer.handle_advertisement(ValidatorIndex(validator), 0);
    }
    let mut total_weight = 0;
    for round in 1..=200 {
        author.advance_round(round);
        peer.advance_round(round + round / 7 % 2);
        let allowance = author.get_allowance(ValidatorIndex(0), false);
        if allowance > 0 && round % 50 < 40 {
            let (name, weight) =
                (BatchName { round, author: ValidatorIndex(0) }, allowance + BUNDLE_WEIGHT - 1);
            assert!(peer.has_tokens(ValidatorIndex(0)), "round {round}");
            author.charge_batch(0, name, weight);
            peer.charge_batch(0, name, weight);
            total_weight += weight;
        }
    }
    assert!(total_weight >= 160 * 150, "{total_weight}");
}

#[test]
fn backlog_leaves_a_debt_of_one_batch() {
    let mut limit = create_limit();
    limit.advance_round(32);
    for round in 1..=32 {
        limit.charge_batch(0, BatchName { round, author: ValidatorIndex(0) }, BUNDLE_WEIGHT);
    }
    assert!(!limit.has_tokens(ValidatorIndex(0)) && limit.has_tokens(ValidatorIndex(1)));
    limit.advance_round(34);
    assert!(limit.has_tokens(ValidatorIndex(0)));
}
