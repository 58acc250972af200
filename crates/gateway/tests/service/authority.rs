//! What admission charges for a bundle, and that it charges only the key that has signed it.

use std::sync::Arc;

use pelham_crypto::signature::SigningKey;
use pelham_execution::{
    StoreConfig,
    testing::{EUR, TestChain, TestValidator},
};
use pelham_faultfs::MemoryFileSystem;
use pelham_gateway::{GatewayState, Recipient};
use pelham_types::{
    AccountId, Batch, BatchName, Bundle, CloseReason, EncodedBundle, HashedBatch, Instruction,
    OPERATOR, Operation, TransferId, ValidatorIndex,
    client_protocol::{Refusal, ServerMessage},
};

use crate::fixture::RecordingSink;

const MEMBER: AccountId = AccountId(2);

/// A recipient that ignores its answers.
#[derive(Clone)]
struct Stub;

impl Recipient for Stub {
    fn get_member(&self) -> AccountId {
        MEMBER
    }
    fn send_message(&self, _: &ServerMessage) {}
    fn has_same_connection(&self, _: &Self) -> bool {
        true
    }
    fn is_connected(&self) -> bool {
        true
    }
}

fn create_gateway_after(operation: Operation) -> (TestChain, TestValidator, GatewayState<Stub>) {
    let mut chain = TestChain::new(6, 1);
    chain.add_block(vec![vec![chain.sign_operation(operation)]]);
    let (disk, config) = (MemoryFileSystem::new(1), StoreConfig::with_small_limits());
    let mut validator =
        TestValidator::open(disk, chain.network.clone(), ValidatorIndex(0), config).unwrap();
    validator.catch_up(&chain, true).unwrap();
    let state = GatewayState::new(
        &chain.network,
        ValidatorIndex(1),
        validator.store.clone(),
        Arc::new(RecordingSink::default()),
    );
    (chain, validator, state)
}

#[test]
fn an_operator_key_that_exhausts_its_rate_does_not_delay_another() {
    let key = SigningKey::from_bytes(&[7; 32]);
    let (mut chain, _, state) = create_gateway_after(Operation::ChangeOperators {
        added: vec![key.get_public_key()],
        revoked: vec![],
        threshold: None,
    });
    let first = chain.generate_bundle(OPERATOR, 256, 0).bundle;
    let refusal = (0..1000).find_map(|_| state.check_submission(0, OPERATOR, &first).err());
    assert!(matches!(refusal, Some(Refusal::Overloaded { .. })));
    chain.keys.operator_key = key;
    let second = chain.generate_bundle(OPERATOR, 1, 0).bundle;
    assert_eq!(state.check_submission(0, OPERATOR, &second), Ok(()));
}

#[test]
fn only_bundles_under_its_own_key_count_toward_a_members_rate_limit() {
    let member = MEMBER;
    let (mut chain, _, state) = create_gateway_after(Operation::SetRateLimit {
        member,
        max_transfers_per_second: Some(100),
    });
    let own = chain.generate_bundle(member, 250, 0).bundle;
    chain.keys.client_keys[2] = SigningKey::from_bytes(&[7; 32]);
    let foreign = chain.generate_bundle(member, 250, 0).bundle;
    assert_eq!(state.check_submission(0, member, &foreign), Err(Refusal::NotReady));
    for (bundle, is_admitted) in [(foreign, true), (own.clone(), false)] {
        let batch = Batch {
            clock: None,
            name: BatchName { round: 1, author: ValidatorIndex(3) },
            bundles: vec![bundle],
        };
        state.record_stored_batch(0, &HashedBatch::new(&chain.network.id, batch.into()));
        assert_eq!(state.check_submission(0, member, &own).is_ok(), is_admitted);
    }
    assert_eq!(
        [1400, 1600].map(|now_ms| state.check_submission(now_ms, member, &own).is_ok()),
        [false, true]
    );
}

/// The second bundle has the same payments, as from another connector. See `journal/bug-pending-retries-use-the-rate.md`.
#[test]
#[should_panic(expected = "the copies have used the rate")]
fn known_issue_copies_of_pending_payments_count_twice_toward_a_rate_limit() {
    let limit = Operation::SetRateLimit { member: MEMBER, max_transfers_per_second: Some(100) };
    let (mut chain, _, state) = create_gateway_after(limit);
    let [original, next] = [80, 1].map(|count| chain.generate_bundle(MEMBER, count, 0).bundle);
    let reversed = original.instructions.iter().rev().copied().collect();
    let copy = chain.sign_bundle(MEMBER, reversed, Vec::new()).bundle;
    let admissions = [(3, original), (4, copy)].map(|(author, bundle)| {
        let name = BatchName { round: 1, author: ValidatorIndex(author) };
        let batch = Batch { clock: None, name, bundles: vec![bundle] };
        state.record_stored_batch(0, &HashedBatch::new(&chain.network.id, batch.into()));
        state.check_submission(0, MEMBER, &next).is_ok()
    });
    assert!(admissions[0]);
    assert!(admissions[1], "the copies have used the rate");
}

#[test]
fn credit_returns_if_another_authors_copy_executes_first_but_was_stored_later() {
    for (first_stored_author, is_returned) in [(1, true), (0, false)] {
        let operation = Operation::SetRateLimit { member: MEMBER, max_transfers_per_second: None };
        let (mut chain, mut validator, state) = create_gateway_after(operation);
        let [funding, sent] = [OPERATOR, MEMBER].map(|x| chain.generate_bundle(x, 256, 0));
        let (bundle, digest) = (sent.bundle.clone(), sent.bundle.compute_digest(&chain.network.id));
        while state.check_submission(0, MEMBER, &bundle).is_ok() {}
        let encode = |x| Ok(EncodedBundle::new(&chain.network, x, &[]).unwrap().into());
        state.admit_bundle(0, &Stub, (bundle.clone(), digest), encode).unwrap();
        chain.add_block(vec![vec![funding, sent.clone()], vec![sent]]);
        state.record_stored_batch(0, &chain.get_block(2).batches[first_stored_author].0);
        validator.catch_up(&chain, true).unwrap();
        state.answer_block(0, 2).unwrap();
        assert_eq!(state.check_submission(0, MEMBER, &bundle).is_ok(), is_returned);
    }
}

#[test]
fn batches_that_are_stored_to_catch_up_do_not_count_toward_a_rate_limit() {
    let limit = Operation::SetRateLimit { member: MEMBER, max_transfers_per_second: Some(100) };
    let (mut chain, _, state) = create_gateway_after(limit);
    state.record_round(0, 20);
    for (round, is_admitted) in [(2, true), (19, false)] {
        let bundle = chain.generate_bundle(MEMBER, 250, 0).bundle;
        let name = BatchName { round, author: ValidatorIndex(3) };
        let batch = Batch { name, clock: None, bundles: vec![bundle.clone()] };
        state.record_stored_batch(0, &HashedBatch::new(&chain.network.id, batch.into()));
        assert_eq!(state.check_submission(0, MEMBER, &bundle).is_ok(), is_admitted, "{round}");
    }
}

#[test]
fn backlog_of_a_stall_does_not_count_as_a_burst() {
    let limit = Operation::SetRateLimit { member: MEMBER, max_transfers_per_second: Some(20) };
    let (mut chain, _, state) = create_gateway_after(limit);
    state.record_round(0, 2);
    // The member has sent 19 transfers a second during a round of 10 s.
    let bundle = chain.generate_bundle(MEMBER, 190, 0).bundle;
    let name = BatchName { round: 3, author: ValidatorIndex(3) };
    let batch = Batch { name, clock: None, bundles: vec![bundle] };
    state.record_round(10_000, 3);
    state.record_stored_batch(10_000, &HashedBatch::new(&chain.network.id, batch.into()));
    let next = chain.generate_bundle(MEMBER, 19, 0).bundle;
    assert!(
        state.check_submission(11_000, MEMBER, &next).is_ok(),
        "refused below its average rate"
    );
}

#[test]
fn batch_of_an_old_round_counts_as_usage_while_a_block_may_include_it() {
    for (round, is_counted) in [(80, true), (60, false)] {
        let limit = Operation::SetRateLimit { member: MEMBER, max_transfers_per_second: None };
        let (mut chain, _, state) = create_gateway_after(limit);
        state.record_round(0, 100);
        let name = BatchName { round, author: ValidatorIndex(3) };
        let batch = Batch {
            name,
            clock: None,
            bundles: vec![chain.generate_bundle(MEMBER, 250, 0).bundle],
        };
        state.record_stored_batch(0, &HashedBatch::new(&chain.network.id, batch.into()));
        assert_eq!(state.get_relative_usage(MEMBER) > 0, is_counted, "{round}");
    }
}

/// Returns a bundle of `payment_count` payments, each with `key_count` keys.
fn generate_keyed_bundle(chain: &mut TestChain, payment_count: usize, key_count: usize) -> Bundle {
    let add_keys = |payment: Instruction| {
        let keys =
            (0..key_count).map(move |_| Instruction::new_key(TransferId::now_v7(), payment.id));
        [payment].into_iter().chain(keys)
    };
    let payments = chain.generate_bundle(MEMBER, payment_count, 0).bundle.instructions;
    chain.sign_bundle(MEMBER, payments.into_iter().flat_map(add_keys).collect(), Vec::new()).bundle
}

#[test]
fn rate_limits_count_payments_and_not_their_keys() {
    let limit = Operation::SetRateLimit { member: MEMBER, max_transfers_per_second: Some(100) };
    let (mut chain, _, state) = create_gateway_after(limit);
    for (round, is_admitted) in [(1, true), (2, false)] {
        let bundle = generate_keyed_bundle(&mut chain, 80, 2);
        let name = BatchName { round, author: ValidatorIndex(3) };
        let batch = Batch { clock: None, name, bundles: vec![bundle.clone()] };
        state.record_stored_batch(0, &HashedBatch::new(&chain.network.id, batch.into()));
        assert_eq!(state.check_submission(0, MEMBER, &bundle).is_ok(), is_admitted);
    }
    for (payment_count, expected_cost) in [(80, 240), (1, 17)] {
        let bundles =
            [0, 2].map(|key_count| generate_keyed_bundle(&mut chain, payment_count, key_count));
        assert_eq!(bundles.map(|x| pelham_flow::BundleLoad::new(&x).cost), [expected_cost; 2]);
    }
}

/// Returns how many bundles of `build_instruction` the gateway admits and executes at one instant.
fn count_admitted_bundles(build_instruction: fn(TransferId) -> Instruction) -> usize {
    const MAX_BUNDLE_COUNT: usize = 200;
    let operation = Operation::SetRateLimit { member: MEMBER, max_transfers_per_second: Some(1) };
    let (mut chain, mut validator, state) = create_gateway_after(operation);
    let funding = Instruction::new(TransferId::now_v7(), MEMBER, EUR, 1 << 40, &[]);
    chain.add_block(vec![vec![chain.sign_bundle(OPERATOR, vec![funding], Vec::new())]]);
    let execute_bundle = |_: &usize| {
        let instructions =
            Vec::from_iter((0..256).map(|_| build_instruction(TransferId::now_v7())));
        let sent = chain.sign_bundle(MEMBER, instructions, Vec::new());
        if state.check_submission(0, MEMBER, &sent.bundle).is_err() {
            return false;
        }
        let (bundle, digest) = (sent.bundle.clone(), sent.bundle.compute_digest(&chain.network.id));
        let encode = |x| Ok(EncodedBundle::new(&chain.network, x, &[]).unwrap().into());
        state.admit_bundle(0, &Stub, (bundle, digest), encode).unwrap();
        let filler = chain.generate_bundle(AccountId(3), 1, 0);
        chain.add_block(vec![vec![filler], vec![sent]]);
        validator.catch_up(&chain, true).unwrap();
        state.answer_block(0, chain.get_height()).unwrap();
        true
    };
    (0..MAX_BUNDLE_COUNT).take_while(execute_bundle).count()
}

/// The initial credit pays for 81 full bundles, and its reserve for one more of closes.
#[test]
fn closes_neither_earn_credit_nor_count_as_rejections() {
    assert_eq!(count_admitted_bundles(|id| Instruction::new(id, AccountId(3), EUR, 1, &[])), 200);
    assert_eq!(count_admitted_bundles(|id| Instruction::new_close(id, CloseReason::Resolved)), 82);
    assert_eq!(count_admitted_bundles(|id| Instruction::new(id, AccountId(3), EUR, 0, &[])), 17);
}
