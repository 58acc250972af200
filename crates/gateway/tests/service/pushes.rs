//! Payloads that reach their creditors before the certificate.

use std::time::Duration;

use pelham_client::{PayloadResult, StreamOptions, Transfer};
use pelham_execution::testing::EUR;
use pelham_types::{
    AccountId, Partition, TransferId,
    client_protocol::{ClientRequest, ServerMessage},
};
use tokio::time::{sleep, timeout};

use crate::fixture::{Fixture, TIMEOUT, wait_until};

#[tokio::test]
async fn subscriber_gets_only_its_own_payloads_before_any_is_certified() {
    let fixture = Fixture::start().await;
    fixture.certify_block(Vec::new());
    let mut subscribers = Vec::new();
    for creditor in [3, 4].map(AccountId) {
        let mut subscriber = fixture.connect_raw(creditor).await;
        subscriber
            .send_request(ClientRequest::SubscribePayloads { partition: Partition::ALL })
            .await;
        // The response shows that the gateway has handled the subscription.
        subscriber.exchange_request(ClientRequest::Header { height: None, min_height: 0 }).await;
        subscribers.push((creditor, subscriber));
    }
    let debtor = fixture.create_client(AccountId(2));
    for creditor in [5, 4, 3].map(AccountId) {
        drop(debtor.try_submit(Transfer::new(creditor, EUR, 1).with_payload("invoice")).unwrap());
    }
    wait_until(|| fixture.gateway.get_metrics().accepted_transfer_count == 3).await;
    fixture.seal_queued_bundles();
    for (creditor, mut subscriber) in subscribers {
        let ServerMessage::PushedPayloads(payloads) = subscriber.read_message().await else {
            panic!("account {creditor} got another message");
        };
        let [(instruction, payload)] = &payloads[..] else { panic!("{payloads:?}") };
        assert!(instruction.creditor == creditor && instruction.matches_payload(payload));
    }
}

#[tokio::test]
async fn each_of_eight_partitions_gets_only_its_own_payloads() {
    let fixture = Fixture::start().await;
    fixture.certify_block(Vec::new());
    let mut subscribers = Vec::new();
    for index in 0..8 {
        let partition = Partition::new(index, 8).unwrap();
        let mut subscriber = fixture.connect_raw(AccountId(3)).await;
        subscriber.send_request(ClientRequest::SubscribePayloads { partition }).await;
        subscriber.exchange_request(ClientRequest::Header { height: None, min_height: 0 }).await;
        subscribers.push(subscriber);
    }
    let (debtor, ids) =
        (fixture.create_client(AccountId(2)), (256..264).map(TransferId::from_u128));
    for id in ids.clone() {
        let transfer = Transfer::new(AccountId(3), EUR, 1).with_id(id).with_payload("invoice");
        drop(debtor.try_submit(transfer).unwrap());
    }
    wait_until(|| fixture.gateway.get_metrics().accepted_transfer_count == 8).await;
    fixture.seal_queued_bundles();
    for (id, mut subscriber) in ids.zip(subscribers) {
        let ServerMessage::PushedPayloads(payloads) = subscriber.read_message().await else {
            panic!("the reader of {id} got another message");
        };
        assert_eq!(Vec::from_iter(payloads.iter().map(|(instruction, _)| instruction.id)), [id]);
    }
}

/// Makes a batch with two transfers to `creditor` available. No gateway has their payloads.
fn make_batch_available(fixture: &Fixture, creditor: AccountId) -> Vec<u8> {
    let mut bundle = fixture.generate_bundle(AccountId(2), 3);
    for (instruction, creditor) in
        bundle.bundle.instructions.iter_mut().zip([creditor, creditor, AccountId(5)])
    {
        instruction.creditor = creditor;
    }
    let bundle =
        fixture.chain.lock().sign_bundle(AccountId(2), bundle.bundle.instructions, bundle.payloads);
    let payloads = bundle.payloads[..80].to_vec();
    let id = fixture.store_batch(vec![bundle])[0];
    fixture.gateway.record_available_batches(&[(id, Default::default())]);
    payloads
}

#[tokio::test]
async fn replica_announces_only_own_transfers_and_serves_each_announced_payload_once() {
    let fixture = Fixture::start().await;
    fixture.certify_block(Vec::new());
    let (mut creditor, mut other) =
        (fixture.connect_raw(AccountId(3)).await, fixture.connect_raw(AccountId(4)).await);
    for client in [&mut other, &mut creditor] {
        client.send_request(ClientRequest::SubscribePayloads { partition: Partition::ALL }).await;
        client.exchange_request(ClientRequest::SubscribeAnnouncements).await;
    }
    let payloads = make_batch_available(&fixture, AccountId(3));
    let ServerMessage::Announcement { sequence, instructions } = creditor.read_message().await
    else {
        panic!("the creditor got another message");
    };
    assert_eq!(Vec::from_iter(instructions.iter().map(|x| x.creditor.0)), [3, 3]);
    let request = ClientRequest::AnnouncedPayloads { sequence, indexes: vec![1] };
    let expected =
        ServerMessage::Payloads(vec![PayloadResult::Available(payloads[40..].to_vec().into())]);
    assert!(matches!(other.exchange_request(request.clone()).await, ServerMessage::Refused(_)));
    assert_eq!(creditor.exchange_request(request.clone()).await, expected);
    assert!(matches!(creditor.exchange_request(request).await, ServerMessage::Refused(_)));

    let payloads = make_batch_available(&fixture, AccountId(3));
    assert!(matches!(creditor.read_message().await, ServerMessage::Announcement { .. }));
    for (index, payload) in (0..).zip(payloads.chunks(40)) {
        let request =
            ClientRequest::AnnouncedPayloads { sequence: sequence + 1, indexes: vec![index] };
        let expected = vec![PayloadResult::Available(payload.to_vec().into())];
        assert_eq!(creditor.exchange_request(request).await, ServerMessage::Payloads(expected));
    }
}

/// Streams the transfers that `send_payloads` makes, until one arrives before its certificate.
async fn stream_until_prefetched(fixture: &Fixture, send_payloads: impl AsyncFn() -> Vec<u8>) {
    fixture.certify_block(Vec::new());
    let creditor = fixture.create_client(AccountId(3));
    let mut stream =
        creditor.stream_transfers(StreamOptions { include_payloads: true, ..Default::default() });
    let deliver_payloads = async {
        let mut block_count = 0;
        while creditor.get_statistics().pushed_payload_count == 0 {
            block_count += 1;
            let expected = send_payloads().await;
            sleep(Duration::from_millis(200)).await;
            let mut page = Vec::new();
            while page.is_empty() {
                fixture.certify_queued_bundles();
                page = stream.next_page().await.unwrap();
            }
            let payloads = page.into_iter().flat_map(|x| x.payload.unwrap().into_result().unwrap());
            assert_eq!(Vec::from_iter(payloads), expected);
        }
        block_count
    };
    assert!(timeout(TIMEOUT, deliver_payloads).await.unwrap() > 1);
}

#[tokio::test]
async fn stream_fetches_its_first_payload_and_then_uses_pushes() {
    let fixture = Fixture::start().await;
    let debtor = fixture.create_client(AccountId(2));
    let send_payload = async || {
        let payload = format!("invoice {}", fixture.gateway.get_metrics().accepted_bundle_count);
        let transfer = Transfer::new(AccountId(3), EUR, 1).with_payload(payload.clone());
        drop(debtor.try_submit(transfer).unwrap());
        wait_until(|| !fixture.sink.bundles.lock().is_empty()).await;
        fixture.seal_queued_bundles();
        payload.into_bytes()
    };
    stream_until_prefetched(&fixture, send_payload).await;
}

#[tokio::test]
async fn stream_reads_a_payload_that_was_not_pushed_before_its_certificate() {
    let fixture = Fixture::start().await;
    stream_until_prefetched(&fixture, async || make_batch_available(&fixture, AccountId(3))).await;
}
