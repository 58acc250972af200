//! A primary gateway tells its client when later batches have overtaken its own.

use std::sync::Arc;

use parking_lot::Mutex;
use pelham_gateway::{GatewayState, Recipient};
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

/// Returns validator 1's gateway, which has queued the returned bundle at time 0.
fn queue_bundle(fixture: &Fixture) -> (GatewayState<Inbox>, Inbox, Bundle) {
    let (network, store) = (&fixture.network, fixture.validator.lock().store.clone());
    let state = GatewayState::new(network, ValidatorIndex(1), store, fixture.sink.clone());
    let (inbox, bundle) = (Inbox::default(), fixture.generate_bundle(MEMBER, 4));
    let submission = (bundle.bundle.clone(), bundle.bundle.compute_digest(&network.id));
    let encode = |x| Ok(EncodedBundle::new(network, x, &bundle.payloads).unwrap().into());
    state.admit_bundle(0, &inbox, submission, encode).unwrap();
    (state, inbox, bundle.bundle)
}

/// Builds a batch of `round`, whose author has the same number.
fn build_batch(fixture: &Fixture, round: u16, bundles: Vec<Bundle>) -> HashedBatch {
    let name = BatchName { round: round.into(), author: ValidatorIndex(round) };
    HashedBatch::new(&fixture.network.id, Batch { name, clock: None, bundles }.into())
}

fn build_other_bundle(fixture: &Fixture) -> Bundle {
    fixture.chain.lock().generate_bundle(pelham_types::OPERATOR, 1, 0).bundle
}

#[tokio::test]
async fn primary_reports_its_batch_once_if_later_ones_become_available_before_it() {
    let fixture = Fixture::start().await;
    for (first_available_round, expected) in [(1, vec![]), (2, vec![ServerMessage::Overtaken])] {
        let (state, inbox, bundle) = queue_bundle(&fixture);
        for round in 1..=3 {
            let bundle = if round == 1 { bundle.clone() } else { build_other_bundle(&fixture) };
            let batch = build_batch(&fixture, round, vec![bundle]);
            state.record_stored_batch(0, &batch);
            if round >= first_available_round {
                state.record_proposable_batches(&[batch.id]);
            }
        }
        assert_eq!(*inbox.0.lock(), expected);
    }
}

#[tokio::test]
async fn primary_reports_an_overdue_bundle_once_unless_another_author_waits_too() {
    let fixture = Fixture::start().await;
    for (author, bundle_count, expected) in [
        (1, 1, vec![ServerMessage::Overtaken]),
        (2, 1, vec![]),
        (2, 0, vec![ServerMessage::Overtaken]),
    ] {
        let (state, inbox, _) = queue_bundle(&fixture);
        let bundles = vec![build_other_bundle(&fixture); bundle_count];
        state.record_stored_batch(0, &build_batch(&fixture, author, bundles));
        state.poll_overdue(100);
        assert_eq!(*inbox.0.lock(), []);
        [2000, 4000].into_iter().for_each(|now_ms| _ = state.poll_overdue(now_ms));
        assert_eq!(*inbox.0.lock(), expected);
    }
}
