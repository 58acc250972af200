//! A gateway follows each bundle's progress cheaply, and leaves none waiting unnoticed.

use std::sync::Arc;

use parking_lot::Mutex;
use pelham_execution::testing::TestBundle;
use pelham_gateway::{Admission, GatewayState, Recipient};
use pelham_types::{
    AccountId, Batch, BatchName, Bundle, EncodedBundle, HashedBatch, ValidatorIndex,
    client_protocol::ServerMessage,
};

use crate::fixture::Fixture;

const MEMBER: AccountId = AccountId(2);

#[derive(Clone, Default)]
struct Inbox(Arc<Mutex<Vec<ServerMessage>>>);

impl Recipient for Inbox {
    fn get_member(&self) -> AccountId {
        MEMBER
    }
    fn send_message(&self, message: &ServerMessage) {
        self.0.lock().push(message.clone());
    }
    fn has_same_connection(&self, _: &Self) -> bool {
        true
    }
    fn is_connected(&self) -> bool {
        true
    }
}

fn create_state(fixture: &Fixture) -> GatewayState<Inbox> {
    let store = fixture.validator.lock().store.clone();
    GatewayState::new(&fixture.network, ValidatorIndex(1), store, fixture.sink.clone())
}

/// Stores a batch of `round` with `bundle`, and makes it available. Returns whether a check is due.
fn add_batch(fixture: &Fixture, state: &GatewayState<Inbox>, round: u16, bundle: Bundle) -> bool {
    let name = BatchName { round: round.into(), author: ValidatorIndex(round) };
    let batch = Batch { name, clock: None, bundles: vec![bundle] };
    let batch = HashedBatch::new(&fixture.network.id, batch.into());
    state.record_stored_batch(0, &batch);
    state.record_proposable_batches(&[batch.id])
}

fn await_bundle(fixture: &Fixture, state: &GatewayState<Inbox>, inbox: &Inbox) {
    let bundle = fixture.generate_bundle(MEMBER, 4).bundle;
    let ids = bundle.instructions.iter().map(|instruction| instruction.id).collect();
    state.await_bundle(0, inbox, bundle.compute_digest(&fixture.network.id), ids, false).unwrap();
}

#[tokio::test]
async fn ids_of_an_overdue_bundle_are_looked_up_only_for_its_first_request() {
    let (fixture, inbox) = (Fixture::start().await, Inbox::default());
    let state = create_state(&fixture);
    await_bundle(&fixture, &state, &inbox);
    let needs_lookups = [2000, 4000, 8000].map(|now_ms| {
        let (digest, waiter) = state.poll_overdue(now_ms).pop().unwrap();
        state.resolve_overdue(now_ms, digest, &waiter).unwrap();
        !waiter.is_looked_up
    });
    assert_eq!(needs_lookups, [true, false, false]);
    assert_eq!(*inbox.0.lock(), vec![ServerMessage::BundleRequest; 3]);
}

#[tokio::test]
async fn standby_asks_a_member_without_credit_only_for_a_bundle_with_priority() {
    for has_priority in [false, true] {
        let (fixture, inbox) = (Fixture::start().await, Inbox::default());
        let (state, bundle) = (create_state(&fixture), fixture.generate_bundle(MEMBER, 256).bundle);
        while state.check_submission(2000, MEMBER, &bundle).is_ok() {}
        let (digest, ids) =
            (bundle.compute_digest(&fixture.network.id), vec![bundle.instructions[0].id]);
        state.await_bundle(0, &inbox, digest, ids, has_priority).unwrap();
        let (digest, waiter) = state.poll_overdue(2000).pop().unwrap();
        state.resolve_overdue(2000, digest, &waiter).unwrap();
        assert_eq!(inbox.0.lock().len(), usize::from(has_priority));
    }
}

#[tokio::test]
async fn check_is_due_once_for_each_available_round_while_a_standby_waits() {
    let fixture = Fixture::start().await;
    let state = create_state(&fixture);
    let add_batch =
        |round| add_batch(&fixture, &state, round, fixture.generate_bundle(MEMBER, 1).bundle);
    assert_eq!((add_batch(1), state.get_check_interval_ms()), (false, None));
    await_bundle(&fixture, &state, &Inbox::default());
    assert_eq!([2, 2, 3].map(add_batch), [true, false, true]);
}

#[tokio::test]
async fn copy_of_an_available_bundle_is_not_encoded() {
    let fixture = Fixture::start().await;
    let (state, bundle) = (create_state(&fixture), fixture.generate_bundle(MEMBER, 4).bundle);
    add_batch(&fixture, &state, 1, bundle.clone());
    let digest = bundle.compute_digest(&fixture.network.id);
    let encode = |_| panic!("the needless copy was encoded");
    let admission = state.admit_bundle(0, &Inbox::default(), (bundle, digest), encode);
    assert!(matches!(admission, Ok(Admission::Waiting)));
}

#[tokio::test]
async fn queued_bundle_is_refused_unless_it_is_sealed_within_a_few_rounds() {
    let fixture = Fixture::start().await;
    for is_sealed in [true, false] {
        let (state, inbox) = (create_state(&fixture), Inbox::default());
        let TestBundle { bundle, payloads, .. } = fixture.generate_bundle(MEMBER, 4);
        let digest = bundle.compute_digest(&fixture.network.id);
        let encode = |x| Ok(EncodedBundle::new(&fixture.network, x, &payloads).unwrap().into());
        state.admit_bundle(0, &inbox, (bundle.clone(), digest), encode).unwrap();
        if is_sealed {
            fixture.take_queued_bundles();
            add_batch(&fixture, &state, 1, bundle);
        }
        state.record_round(100, 2);
        assert_eq!(*inbox.0.lock(), []);
        state.record_round(1000, 20);
        let is_refused = matches!(inbox.0.lock()[..], [ServerMessage::Refused(_)]);
        assert_eq!((is_refused, fixture.take_queued_bundles().len()), (!is_sealed, 0));
    }
}
