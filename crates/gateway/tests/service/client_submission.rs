//! The client library's submissions through an honest gateway.

use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use pelham_client::{
    CertifiedEntry, Client, ClientOptions, KeyError, ResultHandler, SubmitError, Transfer,
    TransferResult,
};
use pelham_execution::testing::EUR;
use pelham_types::{
    AccountId, CurrencyCode, MAX_PAYLOAD_BYTES, Outcome, TransferId,
    client_protocol::{ClientRequest, Refusal, ServerMessage},
};
use tokio::sync::mpsc;

use crate::fixture::{Fixture, TIMEOUT, wait_until};

const YEAR_MS: u64 = 365 * 24 * 3_600_000;

fn build_large_transfer() -> Transfer {
    Transfer::new(AccountId(3), EUR, 1).with_payload(vec![0; MAX_PAYLOAD_BYTES])
}

async fn assert_entry_is_for(client: &Client, entry: &CertifiedEntry, transfer: &Transfer) {
    let item = entry.get_entry().instruction;
    assert_eq!(
        (item.id, item.creditor, item.currency, item.amount),
        (transfer.id, transfer.creditor, transfer.currency, transfer.amount)
    );
    let receipt = client.get_receipt(entry, Default::default()).await.unwrap();
    assert!(receipt.proves_payload(&transfer.payload));
}

#[tokio::test]
async fn concurrent_submissions_of_one_id_agree_on_the_first_entry() {
    let fixture = Fixture::start_with_blocks().await;
    let client = fixture.create_client(AccountId(2));
    let original = Transfer::new(AccountId(3), EUR, 100).with_payload("original");
    let changed = original.clone().with_payload("changed");
    // Nothing yields between these calls, and their keys differ, so all four transfers share a bundle.
    let pending = [&original, &changed, &original, &changed]
        .map(|transfer| transfer.clone().with_keys([pelham_types::TransferId::now_v7()]))
        .map(|transfer| client.try_submit(transfer).unwrap());
    for (index, pending) in pending.into_iter().enumerate() {
        let entry = match (index % 2, pending.await) {
            (0, TransferResult::Certified(entry)) | (1, TransferResult::Conflict(entry)) => entry,
            (_, result) => panic!("submission {index} got {result:?}"),
        };
        assert_entry_is_for(&client, &entry, &original).await;
        entry.to_receipt().verify(&fixture.network).unwrap();
    }
    assert_eq!(client.get_statistics().bundle_count, 1);
}

#[tokio::test]
async fn partly_executed_bundle_is_signed_again_without_its_repeats() {
    let fixture = Fixture::start_with_blocks().await;
    let client = fixture.create_client(AccountId(2));
    let transfers =
        ["a", "bb", "ccc", "dddd"].map(|x| Transfer::new(AccountId(3), EUR, 1).with_payload(x));
    let mut instructions = HashMap::new();
    for submitted in [&transfers[1..3], &transfers[..]] {
        let pending = submitted.iter().map(|transfer| client.try_submit(transfer.clone()).unwrap());
        for (pending, transfer) in Vec::from_iter(pending).into_iter().zip(submitted) {
            let TransferResult::Certified(entry) = pending.await else { panic!("{transfer:?}") };
            assert_entry_is_for(&client, &entry, transfer).await;
            instructions.insert(transfer.id, entry.get_entry().instruction);
        }
    }
    let chain = fixture.chain.lock();
    let batches = (1..=chain.get_height()).flat_map(|height| &chain.get_block(height).batches);
    let bundles = batches.flat_map(|(_, bundles)| bundles);
    let mut executed = Vec::from_iter(bundles.map(|bundle| &bundle.bundle.instructions[..]));
    executed.dedup();
    let [first, second, third, fourth] = transfers.map(|transfer| instructions[&transfer.id]);
    assert_eq!(executed, [[second, third], [first, fourth]]);
}

#[tokio::test]
async fn handler_gets_each_result_once_under_backpressure_and_after_the_client_is_dropped() {
    const TRANSFER_COUNT: u64 = 1500;
    let fixture = Fixture::start_with_blocks().await;
    let options = ClientOptions { max_pending_bytes: 200_000, ..Default::default() };
    let client = fixture.create_client_with(AccountId(2), options);
    let (sender, mut results) = mpsc::unbounded_channel();
    let handler: Arc<dyn ResultHandler> =
        Arc::new(move |tag, result| _ = sender.send((tag, result)));
    for tag in 1..=TRANSFER_COUNT {
        let transfer =
            Transfer::new(AccountId(3), EUR, tag as i64).with_payload(vec![tag as u8; 100]);
        client.submit_with(transfer, tag, &handler).await.unwrap();
    }
    drop((client, handler));
    let mut tags = Vec::new();
    while let Some((tag, result)) = results.recv().await {
        let TransferResult::Certified(entry) = result else { panic!("{result:?}") };
        assert_eq!(entry.get_entry().instruction.amount, tag as i64);
        tags.push(tag);
    }
    tags.sort_unstable();
    assert!(tags.into_iter().eq(1..=TRANSFER_COUNT));
    wait_until(|| fixture.gateway.get_metrics().connection_count == 0).await;
}

#[tokio::test]
async fn timeout_is_unknown_and_frees_the_reserved_memory() {
    let fixture = Fixture::start().await;
    let receipt_timeout = Duration::from_millis(200);
    let options = ClientOptions { max_pending_bytes: 0, receipt_timeout, ..Default::default() };
    let client = fixture.create_client_with(AccountId(2), options);
    let large = build_large_transfer();
    let pending = client.try_submit(large.clone()).unwrap();
    assert_eq!(client.try_submit(large.clone()).unwrap_err(), SubmitError::Overloaded);
    assert!(matches!(pending.await, TransferResult::Unknown));
    assert!(matches!(client.transfer(large).await, Ok(TransferResult::Unknown)));
}

#[tokio::test]
async fn receipt_timeout_includes_the_wait_for_memory() {
    const TRANSFER_COUNT: u32 = 200;
    let fixture = Fixture::start().await;
    let receipt_timeout = Duration::from_millis(300);
    let options = ClientOptions { max_pending_bytes: 0, receipt_timeout, ..Default::default() };
    let client = fixture.create_client_with(AccountId(2), options);
    let mut calls = tokio::task::JoinSet::new();
    for _ in 0..TRANSFER_COUNT {
        let large = build_large_transfer();
        let client = client.clone();
        calls.spawn(async move { client.transfer(large).await });
    }
    // One transfer fits at a time, so consecutive timeouts would take 60 s.
    let results = tokio::time::timeout(TIMEOUT, calls.join_all()).await.unwrap();
    for result in &results {
        assert!(matches!(result, Ok(TransferResult::Unknown) | Err(SubmitError::Overloaded)));
    }
    assert!(results.iter().any(Result::is_err));
}

#[tokio::test]
async fn expiring_an_id_returns_its_original_entry_or_prevents_settlement() {
    let fixture = Fixture::start_with_blocks().await;
    let client = fixture.create_client(AccountId(2));
    let get_entry = |result| match result {
        Ok(TransferResult::Certified(entry)) => *entry.get_entry(),
        result => panic!("{result:?}"),
    };
    let [executed, unsent] =
        [(); 2].map(|()| Transfer::new(AccountId(3), EUR, 5).with_payload("invoice"));
    let original = get_entry(client.transfer(executed.clone()).await);
    assert_ne!(original.outcome, Outcome::Expired);
    assert_eq!(*client.expire_id(executed.id).await.unwrap().unwrap().get_entry(), original);
    assert_eq!(get_entry(client.expire_transfer(executed).await), original);

    assert_eq!(get_entry(client.expire_transfer(unsent.clone()).await).outcome, Outcome::Expired);
    assert_eq!(get_entry(client.transfer(unsent.clone()).await).outcome, Outcome::Expired);

    let id = TransferId::now_v7();
    assert_eq!(client.expire_id(id).await.unwrap().unwrap().get_outcome(), Outcome::Closed);
    assert_eq!(get_entry(client.transfer(unsent.with_id(id)).await).outcome, Outcome::Closed);
}

/// Moves the ledger's time `lead_ms` ahead of the local clock, and certifies a block.
pub fn advance_ledger_time(fixture: &Fixture, lead_ms: u64) {
    let now_ms = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis() as u64;
    fixture.chain.lock().time_offset_ms = now_ms + lead_ms;
    fixture.certify_block(Vec::new());
}

async fn is_transfer_expired(client: &Client) -> bool {
    let result = client.transfer(Transfer::new(AccountId(3), EUR, 1)).await;
    let Ok(TransferResult::Certified(entry)) = result else { panic!("{result:?}") };
    entry.get_outcome() == Outcome::Expired
}

#[tokio::test]
async fn first_transfer_does_not_expire_when_the_local_clock_is_behind_the_ledger() {
    for lead_ms in [11 * 60_000, YEAR_MS] {
        let fixture = Fixture::start().await;
        fixture.certify_block(Vec::new());
        let old_header = fixture.validator.lock().store.get_header_proof(1).unwrap().unwrap();
        advance_ledger_time(&fixture, lead_ms);
        let mut subscriber = fixture.connect_raw(AccountId(2)).await;
        subscriber
            .send_request(ClientRequest::SubscribeWithHeaders {
                configuration_height: 0,
                known_parts: Vec::new(),
            })
            .await;
        while !matches!(subscriber.read_message().await, ServerMessage::Header(x) if x.header.height == 2)
        {
        }
        // Member 0's own gateway hides the ledger's time.
        fixture.set_mutation(move |message| {
            if let ServerMessage::Header(proof) = message {
                **proof = old_header.clone();
            }
        });
        fixture.start_certifying();
        assert!(!is_transfer_expired(&fixture.create_client(AccountId(0))).await, "{lead_ms} ms");
    }
}

#[tokio::test]
async fn idle_client_follows_a_step_of_the_ledger_time() {
    let fixture = Fixture::start().await;
    advance_ledger_time(&fixture, 0);
    fixture.start_certifying();
    let client = fixture.create_client(AccountId(2));
    assert!(!is_transfer_expired(&client).await);
    let time_ms = client.get_time_ms();
    advance_ledger_time(&fixture, YEAR_MS);
    wait_until(|| client.get_time_ms() > time_ms + YEAR_MS / 2).await;
    assert!(!is_transfer_expired(&client).await);
}

#[tokio::test]
async fn refused_bundle_is_resubmitted() {
    let fixture = Fixture::start_with_blocks().await;
    *fixture.sink.refusal.lock() = Some(Refusal::Overloaded { retry_after_ms: 30 });
    let client = fixture.create_client(AccountId(2));
    let pending = client.try_submit(Transfer::new(AccountId(3), EUR, 1)).unwrap();
    wait_until(|| client.get_statistics().refusal_count > 12).await;
    *fixture.sink.refusal.lock() = None;
    assert!(matches!(pending.await, TransferResult::Certified(_)));
}

#[tokio::test]
async fn try_submit_fails_while_all_gateways_are_overloaded_and_then_recovers() {
    let fixture = Fixture::start_with_blocks().await;
    *fixture.sink.refusal.lock() = Some(Refusal::Overloaded { retry_after_ms: 30 });
    let client = fixture.create_client(AccountId(2));
    let mut pending_results = Vec::new();
    let error = loop {
        match client.try_submit(build_large_transfer()) {
            Ok(pending) => pending_results.push(pending),
            Err(error) => break error,
        }
        assert!(pending_results.len() < 1000, "the client reported no overload");
        tokio::time::sleep(Duration::from_millis(10)).await;
    };
    assert_eq!(error, SubmitError::Overloaded);
    *fixture.sink.refusal.lock() = None;
    for pending in pending_results {
        assert!(matches!(pending.await, TransferResult::Certified(_)));
    }
    wait_until(|| client.try_submit(build_large_transfer()).is_ok()).await;
}

#[tokio::test]
async fn invalid_input_is_refused_locally() {
    let fixture = Fixture::start().await;
    let client = fixture.create_client(AccountId(2));
    let oversized =
        Transfer::new(AccountId(3), EUR, 1).with_payload(vec![0; MAX_PAYLOAD_BYTES + 1]);
    assert_eq!(client.try_submit(oversized).unwrap_err(), SubmitError::PayloadTooLarge(65_537));
    let malformed = Transfer::new(AccountId(3), CurrencyCode(*b"eu1"), 1);
    assert_eq!(client.try_submit(malformed).unwrap_err(), SubmitError::MalformedCurrency);
    for reference in ["", "NOTPROVIDED", "INV-1 ", "INV-1\r"] {
        let transfer = Transfer::new(AccountId(3), EUR, 1).with_reference(reference);
        let expected = SubmitError::InvalidReference(transfer.id);
        assert_eq!(client.try_submit(transfer).unwrap_err(), expected, "{reference:?}");
    }
    let key = fixture.chain.lock().keys.client_keys[3].clone();
    let result = Client::new(fixture.network.clone(), AccountId(2), key, ClientOptions::default());
    assert_eq!(result.err(), Some(KeyError(AccountId(2))));
}
