//! ACK and READY at validator 0 of six (f = 1, q = 4), and the fairness of the bundle queue.
#![allow(clippy::unwrap_used)]

use std::sync::Arc;

use pelham_availability::{AcceptedBatch, Availability, BundleQueue, QueueChange};
use pelham_crypto::{erasure::Coding, signature::SigningKey};
use pelham_types::{
    AccountId, BatchId, BatchName, Bundle, ClockReading, EncodedBundle, FaultBounds, Instruction,
    MemberSet, Network, TransferId, ValidatorIndex, development::DevelopmentNetwork,
    frame::AvailabilityMessage,
};
use rand::SeedableRng;
use rand_chacha::ChaCha12Rng;

const CLOCK: ClockReading = ClockReading { unix_ms: 1, reset_height: 0 };
const AUTHOR: ValidatorIndex = ValidatorIndex(5);

struct Scenario {
    network: Arc<Network>,
    client_keys: Vec<SigningKey>,
    availability: Availability,
}

impl Scenario {
    fn new() -> Self {
        Self::with_validator_count(6)
    }

    fn with_validator_count(validator_count: usize) -> Self {
        let bounds = FaultBounds::from_validator_count(validator_count).unwrap();
        let mut dealt = DevelopmentNetwork::generate(bounds, &mut ChaCha12Rng::seed_from_u64(3));
        dealt.genesis.max_batch_weight = Bundle::MAX_WEIGHT;
        let network = Arc::new(Network::new(dealt.genesis).unwrap());
        let mut availability = Availability::new(network.clone(), ValidatorIndex(0));
        availability.start_signing(1);
        Self { network, client_keys: dealt.client_keys, availability }
    }

    fn build_bundle(&self, debtor: AccountId, transfer_count: usize) -> EncodedBundle {
        let instruction = Instruction::new(
            TransferId::nil(),
            AccountId(4),
            "EUR".parse().unwrap(),
            1,
            b"payload",
        );
        let (key, payloads) =
            (&self.client_keys[usize::from(debtor)], b"payload".repeat(transfer_count));
        let bundle = Bundle::sign(
            &self.network,
            debtor,
            key,
            0,
            vec![instruction; transfer_count],
            &payloads,
        );
        EncodedBundle::new(&self.network, bundle, &payloads).unwrap()
    }

    /// Returns the id of a batch by `AUTHOR`, and its message for `recipient`.
    fn build_batch(
        &self,
        round: u64,
        bundle: EncodedBundle,
        recipient: ValidatorIndex,
    ) -> (BatchId, AvailabilityMessage) {
        let mut author = Availability::new(self.network.clone(), AUTHOR);
        author.start_signing(1);
        author.advance_round(round);
        let id = author.seal_batch(round, CLOCK, vec![Arc::new(bundle)]).batch.id;
        (id, author.build_batch_message(round, recipient).unwrap())
    }

    fn list_proposable(&self, round: u64) -> Vec<BatchId> {
        self.availability.list_proposable(round, MemberSet::default())
    }

    fn accept_batches(&mut self, now_us: u64, has_violation: bool) -> Vec<AcceptedBatch> {
        let admitted = self.availability.admit_batches(now_us, |_| has_violation);
        admitted.map_or_else(Vec::new, |admitted| {
            self.availability.add_verified_batches(
                admitted.verify_batches(pelham_crypto::signature::verify_batch),
            )
        })
    }

    fn receive_message(
        &mut self,
        peers: std::ops::Range<u16>,
        message: &AvailabilityMessage,
    ) -> Vec<AvailabilityMessage> {
        peers
            .map(ValidatorIndex)
            .for_each(|peer| self.availability.handle_message(peer, message.clone()));
        for accepted in self.accept_batches(0, false) {
            self.availability.release_ack(accepted.ack);
        }
        self.availability.take_messages()
    }
}

fn build_ack(id: BatchId) -> AvailabilityMessage {
    AvailabilityMessage::Acks { round: id.name.round, digests: vec![(id.name.author, id.digest)] }
}

fn build_explicit_ready(id: BatchId) -> AvailabilityMessage {
    let BatchName { round, author } = id.name;
    AvailabilityMessage::Readies {
        round,
        acked_authors: MemberSet::default(),
        digests: vec![(author, id.digest)],
    }
}

#[test]
fn batch_becomes_available_on_q_acks_and_proposable_on_q_readies() {
    let mut scenario = Scenario::new();
    let (id, batch) =
        scenario.build_batch(1, scenario.build_bundle(AccountId(1), 1), ValidatorIndex(0));
    let ready = AvailabilityMessage::Readies {
        round: 1,
        acked_authors: [AUTHOR].into_iter().collect(),
        digests: vec![],
    };
    assert_eq!(scenario.receive_message(5..6, &batch), [build_ack(id)]);
    assert_eq!(scenario.receive_message(1..3, &build_ack(id)), []);
    assert_eq!(scenario.receive_message(2..4, &build_ack(id)), std::slice::from_ref(&ready));
    scenario.receive_message(1..3, &ready);
    assert_eq!(scenario.list_proposable(2), []);
    scenario.receive_message(3..4, &ready);
    assert_eq!(scenario.list_proposable(33), [id]);
    assert_eq!(scenario.list_proposable(34), [], "the inclusion window has passed");
    assert!(scenario.availability.has_unsettled_round(1));

    scenario.availability.settle_batches(&[id]);
    assert_eq!(scenario.list_proposable(2), []);
    assert!(!scenario.availability.has_unsettled_round(1));
}

#[test]
fn compact_ready_counts_once_its_ack_has_arrived() {
    let mut scenario = Scenario::new();
    let (id, _) =
        scenario.build_batch(1, scenario.build_bundle(AccountId(1), 1), ValidatorIndex(0));
    let acked_authors = [AUTHOR].into_iter().collect();
    let ready = AvailabilityMessage::Readies { round: 1, acked_authors, digests: vec![] };
    assert_eq!(scenario.receive_message(1..4, &ready), []);
    assert_eq!(scenario.receive_message(1..3, &build_ack(id)), [build_explicit_ready(id)]);
    scenario.receive_message(3..4, &build_ack(id));
    assert_eq!(scenario.list_proposable(2), [id]);
}

#[test]
fn unresponsive_validators_replace_readies_down_to_two_f_plus_one() {
    let mut scenario = Scenario::new();
    let (id, _) =
        scenario.build_batch(1, scenario.build_bundle(AccountId(1), 1), ValidatorIndex(0));
    (1..3).for_each(|peer| {
        scenario.availability.handle_message(ValidatorIndex(peer), build_explicit_ready(id))
    });
    assert_eq!(
        scenario.availability.list_proposable(2, ValidatorIndex::iter_range(3..6).collect()),
        []
    );
    scenario.availability.take_messages();
    assert_eq!(scenario.list_proposable(2), []);
    assert_eq!(
        scenario.availability.list_proposable(2, ValidatorIndex::iter_range(1..3).collect()),
        [],
        "counted twice"
    );
    assert_eq!(
        scenario.availability.list_proposable(2, ValidatorIndex::iter_range(3..4).collect()),
        [id]
    );
}

#[test]
fn weak_quorum_of_readies_is_amplified_and_starts_a_fetch() {
    let mut scenario = Scenario::new();
    let (id, _) =
        scenario.build_batch(1, scenario.build_bundle(AccountId(1), 1), ValidatorIndex(0));
    assert_eq!(scenario.receive_message(1..2, &build_explicit_ready(id)), []);
    assert_eq!(
        scenario.receive_message(1..3, &build_explicit_ready(id)),
        [build_explicit_ready(id)]
    );
    assert_eq!(scenario.availability.take_missing_batches()[0].id, id);
}

#[test]
fn second_batch_under_one_name_gets_no_ack_even_after_a_restart() {
    let mut scenario = Scenario::new();
    let (first_id, first) =
        scenario.build_batch(1, scenario.build_bundle(AccountId(1), 1), ValidatorIndex(0));
    let (_, second) =
        scenario.build_batch(1, scenario.build_bundle(AccountId(1), 2), ValidatorIndex(0));
    scenario.receive_message(5..6, &first);
    assert_eq!(scenario.receive_message(5..6, &second), []);

    let mut restarted = Scenario::new();
    restarted.availability.restore_batch(first_id, true);
    assert_eq!(restarted.receive_message(5..6, &second), [build_ack(first_id)]);

    let mut upgraded = Scenario::new();
    upgraded.availability.restore_batch(first_id, false);
    assert_eq!(upgraded.receive_message(5..6, &second), []);
}

/// Returns an id for messages about a batch that this validator never receives.
fn build_id(round: u64, author: ValidatorIndex, digest_byte: u8) -> BatchId {
    BatchId { name: BatchName { round, author }, digest: pelham_types::Digest([digest_byte; 32]) }
}

#[test]
fn batch_of_120_validators_is_available_on_67_acks_and_proposable_on_110() {
    let (mut scenario, id) = (Scenario::with_validator_count(120), build_id(1, AUTHOR, 1));
    assert_eq!(scenario.receive_message(1..67, &build_ack(id)), []);
    assert_eq!(scenario.receive_message(67..68, &build_ack(id)), [build_explicit_ready(id)]);
    scenario.receive_message(68..110, &build_ack(id));
    assert_eq!(scenario.list_proposable(2), []);
    scenario.receive_message(110..111, &build_ack(id));
    assert_eq!(scenario.list_proposable(2), [id]);
}

fn build_short_ack(id: BatchId) -> AvailabilityMessage {
    let key = pelham_crypto::ShortHashKey::generate(&mut rand::rng());
    let hashes = vec![(id.name.author, key.hash_digest(&id.digest))];
    AvailabilityMessage::ShortAcks { round: id.name.round, key, hashes }
}

#[test]
fn short_acks_count_only_for_the_stored_digest_even_if_they_precede_the_batch() {
    let mut scenario = Scenario::new();
    let (id, batch) =
        scenario.build_batch(1, scenario.build_bundle(AccountId(1), 1), ValidatorIndex(0));
    let other_ack = build_short_ack(build_id(1, AUTHOR, 1));
    scenario.receive_message(1..3, &build_short_ack(id));
    scenario.receive_message(3..4, &other_ack);
    assert_eq!(scenario.receive_message(5..6, &batch), [build_ack(id)]);
    assert_eq!(scenario.receive_message(4..5, &other_ack), []);
    let [ready] = &scenario.receive_message(5..6, &build_short_ack(id))[..] else {
        panic!("the fourth ACK caused no READY");
    };
    let expected = [3, 4].map(|peer| (ValidatorIndex(peer), build_explicit_ready(id)));
    assert_eq!(
        scenario.availability.expand_readies(ready, ValidatorIndex::iter_range(1..6).collect()),
        expected
    );
}

#[test]
fn two_digests_of_one_name_get_readies_and_fetches_but_a_third_is_ignored() {
    let mut scenario = Scenario::with_validator_count(120);
    let ids = [1, 2, 3].map(|digest_byte| build_id(1, AUTHOR, digest_byte));
    let replies = ids.map(|id| scenario.receive_message(1..35, &build_explicit_ready(id)));
    assert_eq!(replies.concat(), [ids[0], ids[1]].map(build_explicit_ready));
    let missing = scenario.availability.take_missing_batches();
    assert_eq!(Vec::from_iter(missing.iter().map(|batch| batch.id)), ids[..2]);
    assert_eq!(scenario.availability.iter_available_digests(ids[0].name).count(), 2);
}

#[test]
fn proposal_has_only_as_many_batches_of_an_author_as_the_selector_resolves() {
    let mut scenario = Scenario::with_validator_count(120);
    scenario.availability.advance_round(21);
    let ids = Vec::from_iter((1..=20).map(|round| build_id(round, AUTHOR, 1)));
    ids.iter().for_each(|id| _ = scenario.receive_message(1..120, &build_explicit_ready(*id)));
    assert_eq!(scenario.list_proposable(21), ids[..14]);
}

#[test]
fn overdue_readies_are_not_awaited_once_they_concern_more_than_f_plus_k_authors() {
    for (author_count, expected_counts) in [(43, [0, 0]), (44, [0, 44])] {
        let mut scenario = Scenario::with_validator_count(120);
        for author in 0..author_count {
            scenario.receive_message(
                1..67,
                &build_explicit_ready(build_id(1, ValidatorIndex(author), 1)),
            );
        }
        let counts = [2, 3].map(|round| {
            scenario.availability.advance_round(round);
            scenario.list_proposable(round).len()
        });
        assert_eq!(counts, expected_counts);
    }
}

#[test]
fn validators_added_after_the_genesis_do_not_count_as_holders() {
    let [genesis, grown] = [13, 15].map(|count| FaultBounds::new(count, 3, 1).unwrap());
    let thresholds = pelham_availability::Thresholds::from_bounds(grown, genesis, 0);
    let list_ackers = |count: u16| (13 - count..15).map(ValidatorIndex).collect();
    assert_eq!([7, 8].map(|count| thresholds.has_enough_acks(list_ackers(count))), [false, true]);
}

#[test]
fn invalid_batches_get_no_ack() {
    let scenario = Scenario::new();
    let mut forged = scenario.build_bundle(AccountId(1), 1);
    forged.bundle.instructions[0].amount = 2;
    let mut old = scenario.build_bundle(AccountId(1), 1);
    old.chunks = scenario.network.erasure_code.encode_as(Coding::Contiguous, b"payload");
    old.bundle.chunk_root = old.chunks.get_root();
    old.digest = old.bundle.compute_digest(&scenario.network.id);
    old.bundle.signature = scenario.client_keys[1].sign(&old.digest);
    let cases = [
        ("erasure coding 1", AUTHOR, scenario.build_batch(1, old, ValidatorIndex(0))),
        ("forged bundle", AUTHOR, scenario.build_batch(1, forged, ValidatorIndex(0))),
        (
            "another validator's chunk",
            AUTHOR,
            scenario.build_batch(1, scenario.build_bundle(AccountId(1), 1), ValidatorIndex(1)),
        ),
        (
            "future round",
            AUTHOR,
            scenario.build_batch(2, scenario.build_bundle(AccountId(1), 1), ValidatorIndex(0)),
        ),
        (
            "another author's name",
            ValidatorIndex(4),
            scenario.build_batch(1, scenario.build_bundle(AccountId(1), 1), ValidatorIndex(0)),
        ),
    ];
    for (case, sender, (_, batch)) in cases {
        assert_eq!(Scenario::new().receive_message(sender.0..sender.0 + 1, &batch), [], "{case}");
    }
}

#[test]
fn recovering_validator_neither_acks_nor_seals_up_to_its_bound() {
    let mut scenario = Scenario::new();
    scenario.availability.start_signing(3);
    scenario.availability.advance_round(3);
    let (_, old) =
        scenario.build_batch(2, scenario.build_bundle(AccountId(1), 1), ValidatorIndex(0));
    let (id, new) =
        scenario.build_batch(3, scenario.build_bundle(AccountId(1), 1), ValidatorIndex(0));
    assert_eq!(scenario.receive_message(5..6, &old), []);
    assert_eq!(scenario.receive_message(5..6, &new), [build_ack(id)]);
    assert_eq!([2, 3].map(|round| scenario.availability.can_seal(round)), [false, true]);
}

#[test]
fn full_queue_refuses_the_heavy_debtor_but_serves_a_small_one() {
    let scenario = Scenario::new();
    let mut queue = BundleQueue::new(600);
    let heavy = Arc::new(scenario.build_bundle(AccountId(1), 184));
    for _ in 0..3 {
        assert!(queue.has_capacity(AccountId(1), 9000));
        let encoded = heavy.clone();
        queue.apply_change(QueueChange::Insert {
            encoded,
            checked_height: 0,
            relative_usage: 9000,
        });
    }
    assert!(!queue.has_capacity(AccountId(1), 9000));
    assert!(queue.push(Arc::new(scenario.build_bundle(AccountId(2), 1)), 0));
    let mut take_debtors =
        || Vec::from_iter(queue.take_batch(u32::MAX).iter().map(|encoded| encoded.bundle.debtor.0));
    assert_eq!([take_debtors(), take_debtors(), take_debtors()], [vec![2, 1, 1], vec![1], vec![]]);
}

#[test]
fn withdrawn_bundle_frees_its_weight_and_is_not_sealed() {
    let scenario = Scenario::new();
    let mut queue = BundleQueue::new(600);
    let [withdrawn, kept] =
        [256, 184].map(|count| Arc::new(scenario.build_bundle(AccountId(1), count)));
    queue.allowance = 400;
    assert!(queue.push(withdrawn.clone(), 0) && queue.push(kept.clone(), 0));
    assert!(!queue.has_capacity(AccountId(1), 0));
    queue.apply_change(QueueChange::Withdraw(withdrawn.digest));
    assert!(queue.has_capacity(AccountId(1), 0));
    assert_eq!(Vec::from_iter(queue.take_batch(u32::MAX).iter().map(|x| x.digest)), [kept.digest]);
}

#[test]
fn old_id_suspends_the_author_for_ten_seconds() {
    let mut scenario = Scenario::new();
    scenario.availability.advance_round(3);
    let arrivals = [(1, 0, true), (2, 9_999_999, false), (3, 10_000_000, false)];
    let accepted_counts = arrivals.map(|(round, now_us, has_old_id)| {
        let (_, message) =
            scenario.build_batch(round, scenario.build_bundle(AccountId(1), 1), ValidatorIndex(0));
        scenario.availability.handle_message(AUTHOR, message);
        scenario.accept_batches(now_us, has_old_id).len()
    });
    assert_eq!(accepted_counts, [0, 0, 1]);
    assert!(scenario.availability.get_faulty().is_empty());
}

#[test]
fn available_digest_exempts_no_other_batch_of_its_name_from_the_checks() {
    for (is_same_digest, expected_count) in [(true, 1), (false, 0)] {
        let mut scenario = Scenario::new();
        let [(id, first), (_, second)] = [1, 256].map(|count| {
            scenario.build_batch(1, scenario.build_bundle(AccountId(1), count), ValidatorIndex(0))
        });
        scenario.receive_message(1..3, &build_explicit_ready(id));
        scenario.availability.handle_message(AUTHOR, if is_same_digest { first } else { second });
        assert_eq!(scenario.accept_batches(0, true).len(), expected_count);
        assert!(!scenario.availability.has_unverified_batches());
    }
}

#[test]
fn batch_is_reported_to_clients_only_in_the_first_half_of_its_inclusion_window() {
    for (current_round, is_reported) in [(1, true), (17, true), (18, false), (33, false)] {
        let mut scenario = Scenario::new();
        scenario.availability.advance_round(current_round);
        let (id, batch) =
            scenario.build_batch(1, scenario.build_bundle(AccountId(1), 1), ValidatorIndex(0));
        scenario.receive_message(5..6, &batch);
        scenario.receive_message(1..4, &build_explicit_ready(id));
        assert_eq!(scenario.list_proposable(current_round.max(2)), [id]);
        let expected = Vec::from_iter(is_reported.then_some(id));
        assert_eq!(scenario.availability.take_proposable_batches(), expected, "{current_round}");
    }
}

#[test]
fn batch_beyond_the_limit_waits_until_it_is_available_or_tokens_are_refilled() {
    let mut scenario = Scenario::new();
    scenario.availability.advance_round(30);
    let mut waiting_ids = Vec::new();
    for round in 18..=30 {
        let (id, batch) = scenario.build_batch(
            round,
            scenario.build_bundle(AccountId(1), 256),
            ValidatorIndex(0),
        );
        if scenario.receive_message(5..6, &batch).is_empty() {
            waiting_ids.push(id);
        }
    }
    assert_eq!(waiting_ids.len(), 5, "2,112 tokens admit 8 batches of weight 272");
    assert!(scenario.availability.get_faulty().is_empty());

    let id = waiting_ids[3];
    assert!(scenario.receive_message(1..3, &build_explicit_ready(id)).contains(&build_ack(id)));
    assert_eq!(scenario.accept_batches(1_000_000, false).len(), 0);
    scenario.availability.advance_round(33);
    assert_eq!(scenario.accept_batches(1_000_000, false).len(), 4);
}

#[test]
fn queue_drops_bundles_that_were_checked_before_the_repeat_window() {
    let scenario = Scenario::new();
    let mut queue = BundleQueue::new(600);
    for (debtor, checked_height) in [(1, 7), (2, 7), (2, 8)] {
        assert!(
            queue.push(Arc::new(scenario.build_bundle(AccountId(debtor), 184)), checked_height)
        );
    }
    queue.drop_stale_bundles(8 + pelham_types::REPEAT_WINDOW_ROUNDS);
    assert!(queue.has_capacity(AccountId(2), 0));
    assert_eq!(Vec::from_iter(queue.take_batch(u32::MAX).iter().map(|x| x.bundle.debtor.0)), [2]);
    assert!(queue.is_empty());
}

#[test]
fn batch_with_only_a_reading_is_acked_and_leaves_the_validator_idle() {
    let (mut scenario, own_index) = (Scenario::new(), ValidatorIndex(0));
    let mut author = Availability::new(scenario.network.clone(), AUTHOR);
    author.start_signing(1);
    let id = author.seal_batch(1, CLOCK, Vec::new()).batch.id;
    let message = author.build_batch_message(1, own_index).unwrap();
    let replies = scenario.receive_message(AUTHOR.0..AUTHOR.0 + 1, &message);
    assert!(matches!(replies[..], [AvailabilityMessage::Acks { .. }]), "{replies:?}");
    scenario.receive_message(1..6, &replies[0]);
    assert!(scenario.availability.iter_available_digests(id.name).eq([id.digest]));
    assert!(!scenario.availability.has_unsettled_bundles());

    scenario.availability.advance_round(2);
    let (_, message) = scenario.build_batch(2, scenario.build_bundle(AccountId(1), 1), own_index);
    scenario.availability.handle_message(AUTHOR, message);
    assert!(scenario.availability.has_unsettled_bundles(), "the batch awaits its verification");
    scenario.accept_batches(0, false);
    assert!(scenario.availability.has_unsettled_bundles());
}

#[test]
fn each_short_ack_of_a_message_counts_as_soon_as_its_own_batch_is_stored() {
    let mut scenario = Scenario::new();
    let batches = [3, 4, 5].map(ValidatorIndex).map(|index| {
        let mut author = Availability::new(scenario.network.clone(), index);
        author.start_signing(1);
        let id = author.seal_batch(1, CLOCK, Vec::new()).batch.id;
        (id, author.build_batch_message(1, ValidatorIndex(0)).unwrap())
    });
    let key = pelham_crypto::ShortHashKey::generate(&mut rand::rng());
    let hashes = batches.iter().map(|(id, _)| (id.name.author, key.hash_digest(&id.digest)));
    let hashes = hashes.chain([(ValidatorIndex(6), 0), (ValidatorIndex(256), 0)]).collect();
    let acks = AvailabilityMessage::ShortAcks { round: 1, key, hashes };
    for (stored_count, (id, batch)) in (1..).zip(&batches) {
        scenario.receive_message(id.name.author.0..id.name.author.0 + 1, batch);
        if stored_count == 1 {
            scenario.receive_message(1..4, &acks);
        }
        let digests =
            batches.iter().flat_map(|it| scenario.availability.iter_available_digests(it.0.name));
        assert_eq!(digests.count(), stored_count);
    }
}

#[test]
fn available_batch_needs_a_valid_chunk_but_no_signature_check() {
    for (is_available, chunk_index, expected) in [(false, 0, 0), (true, 0, 1), (true, 1, 0)] {
        let mut scenario = Scenario::new();
        let bundle = scenario.build_bundle(AccountId(1), 1);
        let (id, batch) = scenario.build_batch(1, bundle, ValidatorIndex(chunk_index));
        if is_available {
            scenario.receive_message(1..3, &build_explicit_ready(id));
        }
        scenario.availability.handle_message(AUTHOR, batch);
        let admitted = scenario.availability.admit_batches(0, |_| false).unwrap();
        let verified = admitted.verify_batches(|signatures| signatures.is_empty());
        let accepted = scenario.availability.add_verified_batches(verified);
        assert_eq!(accepted.len(), expected, "{is_available}, chunk {chunk_index}");
    }
}

#[test]
fn forged_bundle_costs_only_its_author_an_ack() {
    let mut scenario = Scenario::new();
    let mut forged = scenario.build_bundle(AccountId(1), 1);
    forged.bundle.instructions[0].amount = 2;
    let (_, forged) = scenario.build_batch(1, forged, ValidatorIndex(0));
    scenario.availability.handle_message(AUTHOR, forged);
    let mut honest = Availability::new(scenario.network.clone(), ValidatorIndex(4));
    honest.start_signing(1);
    let bundles = [1, 2].map(|debtor| Arc::new(scenario.build_bundle(AccountId(debtor), 3)));
    let id = honest.seal_batch(1, CLOCK, bundles.into()).batch.id;
    let batch = honest.build_batch_message(1, ValidatorIndex(0)).unwrap();
    assert_eq!(scenario.receive_message(4..5, &batch), [build_ack(id)]);
    assert!(scenario.availability.get_faulty().iter().eq([AUTHOR]));
}
