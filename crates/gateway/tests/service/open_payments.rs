//! A stream gives a completion the content of its first entry, however many payments are open.

use std::{
    num::NonZeroU32,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use pelham_client::{
    CertifiedEntry, Client, ClientOptions, Cursor, Mode, PayloadResult, PaymentStream, ReadError,
    ReadOptions, StreamOptions, StreamedTransfer, Transfer, TransferResult,
};
use pelham_execution::testing::EUR;
use pelham_types::{
    AccountId, Outcome,
    client_protocol::{BlockEntries, ClientRequest, Refusal, ServerMessage},
};
use tokio::time::timeout;

use crate::{
    fixture::{DISHONEST_VALIDATOR, Fixture, HONEST_VALIDATOR, TIMEOUT},
    groups::start_funded,
};

const PAYMENT_COUNT: usize = 20;

async fn read_transfers(stream: &mut PaymentStream) -> Vec<StreamedTransfer> {
    let mut transfers = Vec::new();
    while transfers.len() < PAYMENT_COUNT {
        transfers.extend(timeout(TIMEOUT, stream.next_page()).await.unwrap().unwrap());
    }
    transfers
}

#[tokio::test]
async fn an_evicted_payload_is_read_again_without_a_lookup() {
    let fixture = start_funded(AccountId(2)).await;
    fixture.start_certifying();
    let [debtor, creditor] = [2, 3].map(|member| fixture.create_client(AccountId(member)));
    let payloads = Vec::from_iter((0..PAYMENT_COUNT).map(|index| format!("invoice {index}")));
    for payload in &payloads {
        let transfer = Transfer::new(AccountId(3), EUR, 1).with_payload(payload.clone());
        let timeout_ms = NonZeroU32::new(600_000).unwrap();
        debtor.transfer(transfer.with_mode(Mode::TwoPhase, timeout_ms)).await.unwrap();
    }
    let options = StreamOptions { include_payloads: true, ..StreamOptions::default() };
    let mut stream = creditor.stream_transfers(options);
    stream.set_filter(|entry| matches!(entry.outcome, Outcome::Reserved | Outcome::Settled));
    let stream = PaymentStream::new(creditor.clone(), stream, Some(ReadOptions::default()));
    let mut stream = stream.with_content_capacity(1);
    for first in read_transfers(&mut stream).await {
        creditor.transfer(Transfer::new_answer(&first.entry, None)).await.unwrap();
    }

    let is_lookup = |message: &ServerMessage| {
        matches!(message, ServerMessage::Lookup { .. } | ServerMessage::EntriesAt(_))
    };
    fixture
        .gateway
        .set_message_filter(Arc::new(move |x| (!is_lookup(x)).then_some(Duration::ZERO)));
    for (completion, payload) in read_transfers(&mut stream).await.into_iter().zip(payloads) {
        assert_eq!(completion.entry.get_outcome(), Outcome::Settled);
        assert_eq!(completion.entry.get_first_entry().get_outcome(), Outcome::Reserved);
        assert_eq!(completion.payload, Some(PayloadResult::Available(payload.into())));
    }
}

/// Returns a stream that has kept only the last of its reservations' payloads, and those reservations, which are accepted.
async fn start_with_evicted_payloads() -> (Arc<Fixture>, PaymentStream, Vec<StreamedTransfer>) {
    let fixture = start_funded(AccountId(2)).await;
    fixture.start_certifying();
    let [debtor, creditor] = [2, 3].map(|member| fixture.create_client(AccountId(member)));
    for _ in 0..PAYMENT_COUNT {
        let transfer = Transfer::new(AccountId(3), EUR, 1).with_payload("invoice");
        let timeout_ms = NonZeroU32::new(600_000).unwrap();
        debtor.transfer(transfer.with_mode(Mode::TwoPhase, timeout_ms)).await.unwrap();
    }
    let options = StreamOptions { include_payloads: true, ..StreamOptions::default() };
    let mut stream = creditor.stream_transfers(options);
    stream.set_filter(|entry| matches!(entry.outcome, Outcome::Reserved | Outcome::Settled));
    let stream = PaymentStream::new(creditor.clone(), stream, Some(ReadOptions::default()));
    let mut stream = stream.with_content_capacity(1);
    let firsts = read_transfers(&mut stream).await;
    for first in &firsts {
        creditor.transfer(Transfer::new_answer(&first.entry, None)).await.unwrap();
    }
    (fixture, stream, firsts)
}

/// See `journal/bug-stream-downloads-payloads-twice.md`.
#[tokio::test]
#[should_panic(expected = "payloads are downloaded again")]
async fn known_issue_a_completion_downloads_an_evicted_payload_again() {
    let (_fixture, mut stream, _) = start_with_evicted_payloads().await;
    let (mut completion_count, mut download_count) = (0, 0);
    while completion_count < PAYMENT_COUNT {
        // The stream asks before each download.
        let page = stream.next_page_with(|_| {
            download_count += 1;
            false
        });
        completion_count += timeout(TIMEOUT, page).await.unwrap().unwrap().len();
    }
    assert_eq!(download_count, 0, "payloads are downloaded again");
}

#[tokio::test]
async fn an_evicted_payload_is_not_read_again_if_the_caller_has_its_content() {
    let (_fixture, mut stream, firsts) = start_with_evicted_payloads().await;
    let (missing_key, mut completions) = (firsts[3].entry.get_payment_key(), Vec::new());
    while completions.len() < PAYMENT_COUNT {
        let page = stream.next_page_with(|key| *key != missing_key);
        completions.extend(timeout(TIMEOUT, page).await.unwrap().unwrap());
    }
    // The stream itself has kept the last one.
    for (index, completion) in completions.iter().enumerate() {
        assert_eq!(
            completion.entry.get_first_entry().get_cursor(),
            firsts[index].entry.get_cursor()
        );
        assert_eq!(
            completion.payload.is_some(),
            [3, PAYMENT_COUNT - 1].contains(&index),
            "{index}"
        );
    }
}

/// Returns a fixture in which member 0 has accepted `PAYMENT_COUNT` payments, and their completions.
async fn start_with_completions() -> (Arc<Fixture>, Client, Vec<CertifiedEntry>) {
    let fixture = start_funded(AccountId(2)).await;
    fixture.start_certifying();
    let [debtor, creditor] = [2, 0].map(|member| fixture.create_client(AccountId(member)));
    for index in 0..PAYMENT_COUNT {
        let transfer = Transfer::new(AccountId(0), EUR, 1).with_payload(format!("invoice {index}"));
        let timeout_ms = NonZeroU32::new(600_000).unwrap();
        let result = debtor.transfer(transfer.with_mode(Mode::TwoPhase, timeout_ms)).await.unwrap();
        let TransferResult::Open(first) = result else { panic!("{result:?}") };
        creditor.transfer(Transfer::new_answer(&first, None)).await.unwrap();
    }
    let mut stream = creditor.stream_transfers(StreamOptions::default());
    stream.set_filter(|entry| entry.outcome == Outcome::Settled);
    let transfers = read_transfers(&mut PaymentStream::new(creditor.clone(), stream, None)).await;
    (fixture, creditor, transfers.into_iter().map(|transfer| transfer.entry).collect())
}

#[tokio::test]
async fn missing_first_entries_share_a_request() {
    let (fixture, creditor, mut completions) = start_with_completions().await;
    let response_count = Arc::new(AtomicUsize::new(0));
    let counter = Arc::clone(&response_count);
    fixture.gateway.set_message_filter(Arc::new(move |message| {
        let has_entry =
            matches!(message, ServerMessage::Lookup { .. } | ServerMessage::EntriesAt(_));
        counter.fetch_add(has_entry.into(), Ordering::SeqCst);
        Some(Duration::ZERO)
    }));
    // The filter applies only to new connections.
    let client = fixture.create_client(creditor.get_member());
    let read = ReadOptions { validator: Some(HONEST_VALIDATOR), min_height: 0 };
    client.attach_first_entries(&mut completions, read).await.unwrap();
    for completion in &completions {
        let first = completion.get_first_entry();
        assert_eq!(first.get_outcome(), Outcome::Reserved);
        first.to_receipt().verify(&fixture.network).unwrap();
    }
    // The first entries are in 20 blocks, and a request covers 16.
    assert_eq!(response_count.load(Ordering::SeqCst), 2);
}

#[tokio::test]
async fn first_entry_cannot_be_omitted_altered_or_substituted() {
    let (fixture, creditor, completions) = start_with_completions().await;
    let completion = &completions[0];
    let Cursor { height, position } = completion.get_cursor();
    let store = fixture.validator.lock().store.clone();
    let other = store.prove_entries(height, &[position]).unwrap().unwrap();
    let certificate = other.proof.certificate;
    type Alteration = Box<dyn Fn(&mut Vec<BlockEntries>) + Send + Sync>;
    let alterations: [Alteration; 4] = [
        Box::new(Vec::clear),
        Box::new(|blocks| blocks[0].ranges[0].entries[0].instruction.amount += 1),
        Box::new(move |blocks| blocks[0].proof.certificate = certificate),
        Box::new(move |blocks| blocks[0] = other.clone()),
    ];
    for alter in alterations {
        fixture.set_mutation(move |message| {
            if let ServerMessage::EntriesAt(blocks) = message {
                alter(blocks);
            }
        });
        let (client, mut entry) =
            (fixture.create_client(creditor.get_member()), completion.clone());
        let pinned = ReadOptions { validator: Some(DISHONEST_VALIDATOR), min_height: 0 };
        let result = client.attach_first_entries([&mut entry], pinned).await;
        assert!(matches!(result, Err(ReadError::InvalidResponse { .. })), "{result:?}");
        client.attach_first_entries([&mut entry], ReadOptions::default()).await.unwrap();
        assert_eq!(entry.get_first_entry().get_outcome(), Outcome::Reserved);
    }
}

#[tokio::test]
async fn cursors_that_descend_repeat_or_name_no_entry_are_refused() {
    let fixture = Fixture::start().await;
    for _ in 0..17 {
        fixture.certify_block(vec![fixture.generate_bundle(AccountId(2), 2)]);
    }
    let mut client = fixture.connect_raw(AccountId(2)).await;
    let many_heights = Vec::from_iter((1..=17).map(|height| (height, 0)));
    for pairs in [&[(1, 1), (1, 0)][..], &[(1, 0), (1, 0)], &[(1, 2)], &[(0, 0)], &many_heights] {
        let cursors = pairs.iter().map(|&(height, position)| Cursor { height, position }).collect();
        let response = client.exchange_request(ClientRequest::EntriesAt { cursors }).await;
        assert!(matches!(response, ServerMessage::Refused(Refusal::Invalid(_))), "{pairs:?}");
    }
}

/// No validator provides the first two payments' entries, and one or all but one report those as lost.
#[tokio::test]
async fn completion_is_delivered_without_its_payload_only_if_too_few_validators_hold_that() {
    let (fixture, creditor, completions) = start_with_completions().await;
    let mut joined = completions.clone();
    creditor.attach_first_entries(&mut joined, ReadOptions::default()).await.unwrap();
    let heights = [0, 2].map(|index| joined[index].get_first_entry().get_header().height);
    let store = fixture.validator.lock().store.clone();
    assert!(store.list_unrestored_heights(&Default::default()).is_empty());
    // Only new connections are filtered.
    fixture.gateway.set_message_filter(Arc::new(move |message| match message {
        ServerMessage::EntriesAt(blocks) if blocks[0].proof.header.height < heights[1] => None,
        _ => Some(Duration::ZERO),
    }));
    for is_majority in [false, true] {
        *fixture.mutates_majority.lock() = is_majority;
        fixture.set_mutation(move |message| {
            if let ServerMessage::LostHeights(ranges) = message {
                ranges.push(heights[0]..heights[1]);
            }
        });
        let read_timeout = if is_majority { TIMEOUT } else { Duration::from_secs(1) };
        let options = ClientOptions { read_timeout, ..ClientOptions::default() };
        let client = fixture.create_client_with(creditor.get_member(), options);
        let mut stream = client.stream_transfers(StreamOptions::default());
        stream.set_filter(|entry| entry.outcome == Outcome::Settled);
        let mut stream = PaymentStream::new(client, stream, Some(ReadOptions::default()));
        if !is_majority {
            assert!(matches!(stream.next_page().await, Err(ReadError::Timeout { .. })));
            continue;
        }
        for (index, transfer) in read_transfers(&mut stream).await.into_iter().enumerate() {
            let expected = match index {
                0 | 1 => PayloadResult::Lost,
                _ => PayloadResult::Available(format!("invoice {index}").into()),
            };
            assert_eq!(transfer.entry.get_cursor(), completions[index].get_cursor());
            assert_eq!(transfer.payload, Some(expected));
        }
    }
}
