//! A batch is proposable only if the replies of timely validators alone make it available to every voter.
#![allow(clippy::unwrap_used)]

use std::{ops::Range, sync::Arc};

use pelham_availability::Availability;
use pelham_crypto::ShortHashKey;
use pelham_types::{
    BatchId, BatchName, Digest, FaultBounds, MemberSet, Network, ValidatorIndex,
    development::DevelopmentNetwork, frame::AvailabilityMessage,
};

const BATCH: BatchId =
    BatchId { name: BatchName { round: 1, author: ValidatorIndex(5) }, digest: Digest([1; 32]) };

/// f = 6, k = 2, q = 16, and 14 ACKs make a batch available. It stores no batch.
fn create_availability() -> Availability {
    let bounds = FaultBounds::from_validator_count(24).unwrap();
    let genesis = DevelopmentNetwork::generate(bounds, &mut rand::rng()).genesis;
    Availability::new(Arc::new(Network::new(genesis).unwrap()), ValidatorIndex(0))
}

fn receive_acks(availability: &mut Availability, senders: Range<u16>) {
    for sender in senders {
        let key = ShortHashKey::generate(&mut rand::rng());
        let hashes = vec![(BATCH.name.author, key.hash_digest(&BATCH.digest))];
        let acks = AvailabilityMessage::ShortAcks { round: 1, key, hashes };
        availability.handle_message(ValidatorIndex(sender), acks);
    }
}

fn receive_readies(availability: &mut Availability, senders: Range<u16>, digest: Digest) {
    for sender in senders {
        let (acked_authors, digests) = (MemberSet::default(), vec![(BATCH.name.author, digest)]);
        let readies = AvailabilityMessage::Readies { round: 1, acked_authors, digests };
        availability.handle_message(ValidatorIndex(sender), readies);
    }
}

#[test]
fn proposal_needs_replies_that_suffice_without_any_f_plus_k_senders() {
    for (ackers, ready_senders, untimely, is_expected) in [
        (1..23, 1..2, 0..0, true),
        (1..22, 1..2, 0..0, false),
        (1..15, 1..2, 15..23, true),
        (1..15, 1..2, 14..22, false),
        // Untimely validators cannot replace the ACKs that availability needs.
        (1..14, 1..2, 14..24, false),
        (1..15, 1..17, 0..0, true),
        (1..15, 1..16, 0..0, false),
    ] {
        let case = format!("ACKs {ackers:?}, READYs {ready_senders:?}, untimely {untimely:?}");
        let mut availability = create_availability();
        receive_readies(&mut availability, ready_senders, BATCH.digest);
        receive_acks(&mut availability, ackers);
        let proposable = availability.list_proposable(2, untimely.map(ValidatorIndex).collect());
        assert_eq!(proposable == [BATCH], is_expected, "{case}");
    }
}

#[test]
fn voter_without_the_batch_counts_acks_before_and_after_one_ready() {
    for early_count in [0, 7, 14] {
        let mut availability = create_availability();
        receive_readies(&mut availability, 23..24, Digest([2; 32]));
        receive_acks(&mut availability, 1..1 + early_count);
        assert_eq!(availability.iter_available_digests(BATCH.name).next(), None);
        receive_readies(&mut availability, 1..2, BATCH.digest);
        receive_acks(&mut availability, 1 + early_count..15);
        let digests = Vec::from_iter(availability.iter_available_digests(BATCH.name));
        assert_eq!(digests, [BATCH.digest], "{early_count} ACKs before the READY");
    }
}

/// The Byzantine validators 1 to 6 ACK only toward the proposer, and 13 timely ones toward all. Two
/// validators are silenced, and in the second case a third is slow. See `journal/timely-acks.md`.
#[test]
fn known_issue_with_k_plus_one_untimely_peers_a_proposable_batch_is_unavailable_to_voters() {
    let [proposer, voter] = [1..20, 7..20].map(|ackers| {
        let mut availability = create_availability();
        receive_readies(&mut availability, 7..8, BATCH.digest);
        receive_acks(&mut availability, ackers);
        availability
    });
    assert_eq!(voter.iter_available_digests(BATCH.name).next(), None);
    let proposals = [22..24, 21..24]
        .map(|untimely| proposer.list_proposable(2, untimely.map(ValidatorIndex).collect()));
    assert_eq!(proposals, [vec![], vec![BATCH]]);
}
