//! A payment executes together with its keys, and its result follows from the entry under its own id.

use std::sync::Arc;

use pelham_client::{
    CertifiedEntry, Client, Lookup, PendingTransfer, StreamOptions, SubmitError, Transfer,
    TransferResult,
};
use pelham_execution::testing::EUR;
use pelham_types::{
    AccountId, Bundle, CloseReason, Instruction, Kind, OPERATOR, Outcome, TransferId,
    client_protocol::ServerMessage,
};

use crate::fixture::{Fixture, wait_until};

/// Its own gateway is the dishonest one.
const DEBTOR: AccountId = AccountId(0);
const BALANCE: i64 = 1000;

pub async fn start_funded(debtor: AccountId) -> Arc<Fixture> {
    let fixture = Fixture::start().await;
    let funding = Instruction::new(TransferId::now_v7(), debtor, EUR, BALANCE, &[]);
    let bundle = fixture.chain.lock().sign_bundle(OPERATOR, vec![funding], Vec::new());
    fixture.certify_block(vec![bundle]);
    fixture
}

async fn start_client() -> (Arc<Fixture>, Client) {
    let fixture = start_funded(DEBTOR).await;
    fixture.start_certifying();
    let client = fixture.create_client(DEBTOR);
    (fixture, client)
}

fn build_payment(amount: i64, keys: &[u128]) -> Transfer {
    let payment = Transfer::new(AccountId(3), EUR, amount).with_payload("invoice");
    payment.with_keys(keys.iter().copied().map(TransferId::from_u128))
}

fn build_return(slot: u128) -> Transfer {
    let kind = Kind::Return { original_id: TransferId::nil() };
    build_payment(5, &[]).with_kind(kind).with_slot(TransferId::from_u128(slot), 5)
}

/// Returns whether `result` is `Certified`, and its entry.
pub fn split_result(result: TransferResult) -> (bool, CertifiedEntry) {
    match result {
        TransferResult::Certified(entry) => (true, entry),
        TransferResult::Conflict(entry) => (false, entry),
        result => panic!("{result:?}"),
    }
}

/// Returns whether `transfer` is certified, and the outcome under its id.
async fn submit_transfer(client: &Client, transfer: &Transfer) -> (bool, Outcome) {
    wait_for_result(client.submit(transfer.clone()).await.unwrap(), transfer).await
}

async fn wait_for_result(pending: PendingTransfer, transfer: &Transfer) -> (bool, Outcome) {
    let (is_certified, entry) = split_result(pending.await);
    assert_eq!(entry.get_entry().instruction.id, transfer.id);
    (is_certified, entry.get_outcome())
}

async fn find_kind(client: &Client, id: TransferId) -> Option<Kind> {
    match client.lookup_transfer(DEBTOR, id, Default::default()).await.unwrap() {
        Lookup::Found(entry) => Some(entry.get_entry().instruction.kind),
        Lookup::Absent { .. } => None,
    }
}

#[tokio::test]
async fn a_used_key_closes_the_id_as_a_duplicate_and_takes_no_other_key() {
    let (_fixture, client) = start_client().await;
    let [first, second] = [&[1][..], &[2, 1]].map(|keys| build_payment(5, keys));
    assert_eq!(submit_transfer(&client, &first).await, (true, Outcome::Settled));
    for transfer in [second.clone(), Transfer { keys: Vec::new(), ..second.clone() }] {
        assert_eq!(submit_transfer(&client, &transfer).await, (false, Outcome::Duplicate));
    }
    let reason = CloseReason::Duplicate { related_id: second.keys[1] };
    assert_eq!(find_kind(&client, second.id).await, Some(Kind::Close { reason }));
    assert_eq!(find_kind(&client, second.keys[0]).await, None);
    let under_key = build_payment(5, &[]).with_id(first.keys[0]);
    assert_eq!(submit_transfer(&client, &under_key).await, (false, Outcome::Recorded));
}

#[tokio::test]
async fn a_rejected_payment_leaves_its_keys_unused_and_needs_one_bundle() {
    let (_fixture, client) = start_client().await;
    let rejected = build_payment(BALANCE + 1, &[1, 2]);
    for _ in 0..2 {
        assert_eq!(submit_transfer(&client, &rejected).await, (true, Outcome::InsufficientFunds));
    }
    assert_eq!(client.get_statistics().bundle_count, 2);
    let retry = build_payment(5, &[1, 2]);
    assert_eq!(submit_transfer(&client, &retry).await, (true, Outcome::Settled));
}

/// The gateway withholds the payment's own entry from a retry.
#[tokio::test]
async fn a_gateway_that_shows_only_the_key_or_slot_of_a_retry_cannot_make_it_a_duplicate() {
    for payment in [build_payment(5, &[1]), build_return(1)] {
        let (fixture, client) = start_client().await;
        assert_eq!(submit_transfer(&client, &payment).await, (true, Outcome::Settled));
        let store = fixture.validator.lock().store.clone();
        fixture.set_mutation(move |message| {
            if let ServerMessage::Outcomes(entries) = message
                && entries.ranges[0].entries.len() == 2
            {
                let block = store.get_block(entries.proof.header.height).unwrap().unwrap();
                entries.ranges = vec![block.prove_range(1..2)];
            }
        });
        // The new payment makes the gateway send `PartlyExecuted`.
        let [retry, _new] =
            [payment.clone(), build_payment(5, &[])].map(|x| client.try_submit(x).unwrap());
        assert_eq!(wait_for_result(retry, &payment).await, (true, Outcome::Settled));
    }
}

#[tokio::test]
async fn the_remainder_of_a_bundle_keeps_its_groups_and_its_deadline() {
    let (fixture, client) = start_client().await;
    let expires_at_ms = Some(u64::MAX / 2);
    let payments = [&[1][..], &[2, 3], &[4, 1], &[3], &[5]]
        .map(|keys| Transfer { expires_at_ms, ..build_payment(5, keys) });
    submit_transfer(&client, &payments[0]).await;
    let (mut results, pending) =
        (Vec::new(), payments.clone().map(|x| client.try_submit(x).unwrap()));
    for (pending, payment) in pending.into_iter().zip(&payments) {
        results.push(wait_for_result(pending, payment).await.1);
    }
    use Outcome::{Duplicate, Settled};
    assert_eq!(results, [Settled, Settled, Duplicate, Duplicate, Settled]);
    for (key, index) in [(2, Some(1)), (3, Some(1)), (4, None), (5, Some(4))] {
        let expected = index.map(|index: usize| Kind::Key { payment_id: payments[index].id });
        assert_eq!(find_kind(&client, TransferId::from_u128(key)).await, expected, "key {key}");
    }
    let chain = fixture.chain.lock();
    let batches = (2..=chain.get_height()).flat_map(|height| &chain.get_block(height).batches);
    assert!(batches.flat_map(|(_, x)| x).all(|x| Some(x.bundle.expires_at_ms) == expires_at_ms));
}

#[tokio::test]
async fn a_duplicate_is_closed_after_the_client_is_dropped() {
    let (_fixture, client) = start_client().await;
    let payments = [(); 2].map(|()| build_payment(5, &[1]));
    let [_first, second] = payments.clone().map(|payment| client.try_submit(payment).unwrap());
    drop(client);
    assert_eq!(wait_for_result(second, &payments[1]).await, (false, Outcome::Duplicate));
}

#[tokio::test]
async fn a_return_that_loses_its_slot_keeps_its_id() {
    let (_fixture, client) = start_client().await;
    let [first, second, excess] = [1; 3].map(build_return);
    assert_eq!(submit_transfer(&client, &first).await, (true, Outcome::Settled));
    let (is_certified, slot) = split_result(client.transfer(second.clone()).await.unwrap());
    let expected = Instruction::new_slot(TransferId::from_u128(1), first.id, EUR, 5);
    assert_eq!((is_certified, slot.get_entry().instruction), (false, expected));
    assert_eq!(find_kind(&client, second.id).await, None);

    let second = second.with_slot(TransferId::from_u128(2), BALANCE);
    assert_eq!(submit_transfer(&client, &second).await, (true, Outcome::Settled));
    let close = excess.clone().into_close(CloseReason::ExcessReturn);
    for transfer in [close, excess.with_slot(TransferId::from_u128(3), 5)] {
        assert_eq!(submit_transfer(&client, &transfer).await, (true, Outcome::ExcessReturn));
    }
    let balances = client.get_balances(None, Default::default()).await.unwrap().balances;
    assert_eq!(balances[usize::from(DEBTOR)][0], BALANCE - 10);
}

#[tokio::test]
async fn a_resolution_gets_the_result_of_its_payment_and_never_pays() {
    let (_fixture, client) = start_client().await;
    let [settled, unsent, copy] = [&[1][..], &[2], &[1]].map(|keys| build_payment(5, keys));
    submit_transfer(&client, &settled).await;
    for (transfer, expected) in [
        (settled.clone(), (true, Outcome::Settled)),
        (settled.with_payload("another"), (false, Outcome::Settled)),
        (unsent.clone(), (true, Outcome::Closed)),
        (copy, (false, Outcome::Duplicate)),
    ] {
        let resolution = transfer.clone().into_close(CloseReason::Resolved);
        assert_eq!(submit_transfer(&client, &resolution).await, expected);
        assert_eq!(submit_transfer(&client, &transfer).await, expected);
    }
    assert_eq!(find_kind(&client, unsent.keys[0]).await, None);
}

#[tokio::test]
async fn notices_and_markers_are_compared_like_payments() {
    let (_fixture, client) = start_client().await;
    let [notice_id, marker_id] = [1, 2].map(TransferId::from_u128);
    for (value, is_certified) in [(1, true), (1, true), (2, false)] {
        let notice = Transfer::new_notice(notice_id, AccountId(3), vec![value; 9]);
        assert_eq!(submit_transfer(&client, &notice).await, (is_certified, Outcome::Delivered));
        let marker = Transfer::new_marker(marker_id, [value; 16]);
        assert_eq!(submit_transfer(&client, &marker).await, (is_certified, Outcome::Recorded));
    }
}

#[tokio::test]
async fn a_full_bundle_of_the_largest_groups_is_accepted() {
    let fixture = start_funded(DEBTOR).await;
    let client = fixture.create_client(DEBTOR);
    let build_group = |index| {
        let payment = build_return(2 * index).with_keys([TransferId::from_u128(2 * index + 1)]);
        client.try_submit(payment.with_nonce().with_payload(vec![0; 6000])).unwrap()
    };
    let pending = Vec::from_iter((0..Bundle::MAX_INSTRUCTIONS as u128 / 3).map(build_group));
    wait_until(|| fixture.gateway.get_metrics().accepted_bundle_count > 0).await;
    assert_eq!(fixture.sink.bundles.lock()[0].bundle.instructions.len(), 255);
    fixture.start_certifying();
    for pending in pending {
        assert_eq!(split_result(pending.await).1.get_outcome(), Outcome::Settled);
    }
}

#[tokio::test]
async fn a_malformed_group_is_refused_before_it_can_invalidate_a_bundle() {
    let fixture = Fixture::start().await;
    let (client, payment) = (fixture.create_client(DEBTOR), build_payment(5, &[1]));
    let key = payment.keys[0];
    for transfer in [
        build_payment(5, &[1, 2, 3]),
        Transfer { keys: vec![key, key], ..payment.clone() },
        payment.clone().with_id(key),
        payment.clone().with_slot(key, 5),
        Transfer::new_marker(payment.id, [0; 16]).with_keys([key]),
        build_payment(5, &[]).with_kind(Kind::Notice),
        build_payment(5, &[]).with_kind(Kind::Legacy),
        build_payment(5, &[]).with_kind(Kind::Extension { code: 0, fields: [0; 42] }),
    ] {
        let error = client.try_submit(transfer.clone()).unwrap_err();
        assert_eq!(error, SubmitError::InvalidGroup, "{transfer:?}");
    }
    assert_eq!(payment.clone().with_keys([payment.id, key]), payment);
}

#[tokio::test]
async fn the_outgoing_stream_has_payments_and_closes_but_no_keys_or_markers() {
    let (_fixture, client) = start_client().await;
    let marker = Transfer::new_marker(TransferId::nil(), [0; 16]);
    let transfers = [build_payment(5, &[1]), marker, build_payment(5, &[1]), build_return(2)];
    for transfer in &transfers {
        submit_transfer(&client, transfer).await;
    }
    let options = StreamOptions { include_outgoing: true, ..Default::default() };
    let (mut stream, mut ids) = (client.stream_transfers(options), Vec::new());
    while !ids.contains(&transfers[3].id) {
        let page = stream.next_page().await.unwrap();
        let entries = page.iter().map(|item| item.entry.get_entry());
        ids.extend(entries.filter(|x| x.debtor == DEBTOR).map(|x| x.instruction.id));
    }
    assert_eq!(ids, [0, 2, 3].map(|index| transfers[index].id));
}
