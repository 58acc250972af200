//! A validator speculates on available batches only while its peers turn out to find them available.
#![allow(clippy::unwrap_used)]

use std::{ops::Range, sync::Arc};

use pelham_availability::Availability;
use pelham_types::{
    BatchId, BatchName, Digest, FaultBounds, MemberSet, Network, Round, ValidatorIndex,
    development::DevelopmentNetwork, frame::AvailabilityMessage,
};

/// f = 6, k = 2, q = 16, and 14 ACKs make a batch available.
fn create_availability() -> Availability {
    let bounds = FaultBounds::from_validator_count(24).unwrap();
    let genesis = DevelopmentNetwork::generate(bounds, &mut rand::rng()).genesis;
    Availability::new(Arc::new(Network::new(genesis).unwrap()), ValidatorIndex(0))
}

/// The replies to one batch that arrive before the first vote, and the validators without a proposal.
struct Replies {
    ackers: Range<u16>,
    ready_senders: Range<u16>,
    absent: Range<u16>,
}

const COMPLETE: Replies = Replies { ackers: 15..23, ready_senders: 0..0, absent: 0..0 };
const MISSING: Replies = Replies { ackers: 0..0, ready_senders: 0..0, absent: 0..0 };

/// Runs `round` with a batch of `author` that has 14 ACKs at the proposal. Returns whether a
/// speculative proposal includes it.
fn run_round(availability: &mut Availability, round: Round, author: u16, replies: Replies) -> bool {
    let name = BatchName { round: round - 1, author: ValidatorIndex(author) };
    let id = BatchId { name, digest: Digest([1; 32]) };
    let (digests, nobody) = (vec![(name.author, id.digest)], MemberSet::default());
    let ack = AvailabilityMessage::Acks { round: name.round, digests: digests.clone() };
    let ready = AvailabilityMessage::Readies { round: name.round, acked_authors: nobody, digests };
    availability.advance_round(round);
    (1..15).for_each(|peer| availability.handle_message(ValidatorIndex(peer), ack.clone()));
    assert_eq!(availability.list_proposable(round, nobody), []);
    let is_included = availability.list_speculative(round, nobody) == [id];
    availability.record_proposal(round, nobody);
    for (peers, message) in [(replies.ackers, ack), (replies.ready_senders, ready)] {
        peers.for_each(|peer| availability.handle_message(ValidatorIndex(peer), message.clone()));
    }
    availability.record_vote(round, replies.absent.map(ValidatorIndex).collect());
    availability.settle_batches(&[id]);
    is_included
}

#[test]
fn author_is_trusted_after_timely_acks_and_excluded_without_timely_readies() {
    for (replies, expected_inclusions) in [
        (COMPLETE, [true, true]),
        (Replies { absent: 16..24, ..MISSING }, [true, true]),
        (Replies { ackers: 15..22, ready_senders: 1..17, ..MISSING }, [false, true]),
        (Replies { ready_senders: 1..10, absent: 17..24, ..MISSING }, [false, true]),
        (Replies { ackers: 15..22, ready_senders: 1..16, ..MISSING }, [false, false]),
    ] {
        let mut availability = create_availability();
        assert!(!run_round(&mut availability, 2, 5, COMPLETE), "the first batch");
        assert!(run_round(&mut availability, 3, 5, replies));
        let inclusions = [4, 5].map(|round| run_round(&mut availability, round, 5, COMPLETE));
        assert_eq!(inclusions, expected_inclusions);
        assert!(run_round(&mut availability, 67, 5, COMPLETE), "an exclusion has ended");
    }
}

#[test]
fn excluded_author_cannot_stop_the_speculation_on_others() {
    let mut availability = create_availability();
    for round in (2..200).step_by(3) {
        run_round(&mut availability, round, 5, COMPLETE);
        assert_eq!(run_round(&mut availability, round + 1, 5, MISSING), round == 2);
        assert_eq!(run_round(&mut availability, round + 2, 6, COMPLETE), round > 2);
    }
}

#[test]
fn authors_that_take_turns_cause_at_most_one_failure_in_32_rounds() {
    for interval in [3, 8, 16, 31, 33] {
        let mut availability = create_availability();
        let turns = (2..2 + 640).step_by(interval).zip((0..24).cycle());
        let failures = turns.filter(|&(round, author)| {
            run_round(&mut availability, round, author, COMPLETE);
            run_round(&mut availability, round + 1, author, MISSING)
        });
        assert!((4..=24).contains(&failures.count()), "every {interval} rounds");
    }
}
