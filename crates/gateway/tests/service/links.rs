//! The client keeps the legs of a link together through retries, key changes and false claims.

use std::{sync::Arc, time::Duration};

use pelham_client::{
    Client, ClientOptions, LinkedTransfers, PendingTransfer, SubmitError, Transfer, TransferResult,
};
use pelham_crypto::signature::SigningKey;
use pelham_execution::testing::EUR;
use pelham_types::{AccountId, Operation, TransferId, client_protocol::ServerMessage};

use crate::{
    client_submission::advance_ledger_time,
    encryption::apply_operation,
    fixture::{Fixture, wait_until},
    groups::start_funded,
};

/// Its own gateway is the dishonest one.
const DEBTOR: AccountId = AccountId(0);
/// The creditor of the second of three legs.
const CREDITOR: AccountId = AccountId(3);

fn build_payment(creditor: AccountId) -> Transfer {
    Transfer::new(creditor, EUR, 5).with_payload("invoice")
}

fn build_link() -> LinkedTransfers {
    let legs = [AccountId(2), CREDITOR, AccountId(4)].map(build_payment);
    LinkedTransfers::new(DEBTOR, legs.into()).unwrap()
}

async fn start_client() -> (Arc<Fixture>, Client) {
    let fixture = start_funded(DEBTOR).await;
    advance_ledger_time(&fixture, 0);
    let client = fixture.create_client(DEBTOR);
    (fixture, client)
}

async fn list_outcomes(pending: Vec<PendingTransfer>) -> Vec<&'static str> {
    let get_name = |result| match result {
        TransferResult::Certified(entry) => entry.get_outcome().get_name(),
        TransferResult::Conflict(_) => "conflict",
        TransferResult::NoCreditorKey => "no_creditor_key",
        result => panic!("{result:?}"),
    };
    let mut outcomes = Vec::new();
    for result in pending {
        outcomes.push(get_name(result.await));
    }
    outcomes
}

async fn settle_link(client: &Client, link: &LinkedTransfers) -> Vec<&'static str> {
    list_outcomes(client.submit_link(link.clone()).await.unwrap()).await
}

/// Replaces the creditor's key with `key` after `link` and a payment are signed, and before they execute.
async fn overtake_link(
    (fixture, client): &(Arc<Fixture>, Client),
    link: &LinkedTransfers,
    key: Option<&SigningKey>,
) -> Vec<&'static str> {
    let mut pending = client.submit_link(link.clone()).await.unwrap();
    pending.push(client.try_submit(build_payment(AccountId(2))).unwrap());
    wait_until(|| !fixture.sink.bundles.lock().is_empty()).await;
    let key = key.map(SigningKey::get_public_key);
    apply_operation(fixture, Operation::ReplaceKey { member: CREDITOR, key });
    fixture.start_certifying();
    list_outcomes(pending).await
}

#[tokio::test]
async fn overlapping_copies_of_a_link_all_settle() {
    let ((fixture, client), link) = (start_client().await, build_link());
    let mut pending = Vec::new();
    for _ in 0..3 {
        pending.extend(client.submit_link(link.clone().with_nonces()).await.unwrap());
    }
    fixture.start_certifying();
    assert_eq!(list_outcomes(pending).await, ["settled"; 9]);
}

#[tokio::test]
async fn link_settles_although_one_creditors_key_is_replaced() {
    let key = SigningKey::from_bytes(&[7; 32]);
    let outcomes = overtake_link(&start_client().await, &build_link(), Some(&key)).await;
    assert_eq!(outcomes, ["settled"; 4]);
}

#[tokio::test]
async fn link_to_a_creditor_without_a_key_leaves_all_ids_unused() {
    let (setup, link) = (start_client().await, build_link());
    let outcomes = overtake_link(&setup, &link, None).await;
    assert_eq!(outcomes, ["no_creditor_key", "no_creditor_key", "no_creditor_key", "settled"]);
    assert_eq!(settle_link(&setup.1, &link).await, ["no_creditor_key"; 3]);
    let key = Some(SigningKey::from_bytes(&[7; 32]).get_public_key());
    apply_operation(&setup.0, Operation::ReplaceKey { member: CREDITOR, key });
    assert_eq!(settle_link(&setup.1, &link).await, ["settled"; 3]);
}

#[tokio::test]
async fn false_claim_of_an_archived_leg_does_not_split_its_link() {
    // The client ignores the claim for a bundle that is younger than 2 s.
    const CLAIM_DELAY: Duration = Duration::from_millis(2100);
    let ((fixture, client), link) = (start_client().await, build_link());
    let (leg_id, payment) = (link.get_legs()[0].id, build_payment(CREDITOR));
    fixture.gateway.set_message_filter(Arc::new(|message| match message {
        ServerMessage::Received => Some(CLAIM_DELAY),
        _ => Some(Duration::ZERO),
    }));
    *fixture.mutates_majority.lock() = true;
    fixture.set_mutation(move |message| {
        if matches!(message, ServerMessage::Received) {
            *message = ServerMessage::ArchivedIds(vec![leg_id]);
        }
    });
    let mut pending = client.submit_link(link).await.unwrap();
    pending.push(client.try_submit(payment.clone()).unwrap());
    let count_isolated_legs = || {
        let bundles = fixture.sink.bundles.lock();
        let mut lists = bundles.iter().map(|encoded| &encoded.bundle.instructions);
        lists.find(|x| x[0].id == leg_id && x.iter().all(|x| x.id != payment.id)).map(Vec::len)
    };
    wait_until(|| count_isolated_legs().is_some()).await;
    assert_eq!(count_isolated_legs(), Some(3));
    fixture.start_certifying();
    assert_eq!(list_outcomes(pending).await, ["settled"; 4]);
}

#[tokio::test]
async fn link_with_a_used_id_or_key_gets_a_final_result_for_each_leg() {
    let (fixture, client) = start_client().await;
    fixture.start_certifying();
    let earlier = build_payment(CREDITOR).with_keys([TransferId::from_u128(1)]);
    assert_eq!(list_outcomes(vec![client.try_submit(earlier.clone()).unwrap()]).await, ["settled"]);
    for leg in [build_payment(CREDITOR).with_id(earlier.id), earlier.with_id(TransferId::now_v7())]
    {
        let legs = vec![build_payment(CREDITOR), leg, build_payment(CREDITOR)];
        let outcomes = settle_link(&client, &LinkedTransfers::new(DEBTOR, legs).unwrap()).await;
        assert_eq!(outcomes, ["linked_failed", "conflict", "linked_failed"]);
    }
}

#[tokio::test]
async fn separate_leg_is_refused_but_can_be_expired() {
    let ((fixture, client), link) = (start_client().await, build_link());
    fixture.start_certifying();
    let leg = link.get_legs()[1].clone();
    assert_eq!(client.try_submit(leg.clone()).unwrap_err(), SubmitError::SeparateLeg);
    let result = client.expire_transfer(leg).await.unwrap();
    assert_eq!(result.get_entry().unwrap().get_outcome().get_name(), "expired");
    assert_eq!(settle_link(&client, &link).await, ["linked_failed", "expired", "linked_failed"]);
}

#[tokio::test]
async fn invalid_or_oversized_link_is_refused() {
    let (fixture, payment) = (Fixture::start().await, build_payment(CREDITOR));
    let notice = Transfer::new_notice(TransferId::now_v7(), CREDITOR, "notice");
    for legs in [vec![payment.clone()], vec![payment.clone(); 2], vec![payment, notice]] {
        assert_eq!(LinkedTransfers::new(DEBTOR, legs), Err(SubmitError::InvalidLink));
    }
    let error = fixture.create_client(CREDITOR).submit_link(build_link()).await.unwrap_err();
    assert_eq!(error, SubmitError::InvalidLink);
    let options = ClientOptions { max_pending_bytes: 0, ..ClientOptions::default() };
    let legs = [(); 2].map(|()| build_payment(CREDITOR).with_payload(vec![0; 40_000]));
    let link = LinkedTransfers::new(DEBTOR, legs.into()).unwrap();
    let error = fixture.create_client_with(DEBTOR, options).submit_link(link).await.unwrap_err();
    assert_eq!(error, SubmitError::LinkTooLarge(80_512));
}
