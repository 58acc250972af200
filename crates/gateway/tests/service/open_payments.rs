//! A stream gives a completion the content of its first entry, however many payments are open.

use std::{num::NonZeroU32, sync::Arc, time::Duration};

use pelham_client::{
    Mode, PayloadResult, PaymentStream, ReadOptions, StreamOptions, StreamedTransfer, Transfer,
};
use pelham_execution::testing::EUR;
use pelham_types::{AccountId, Outcome, client_protocol::ServerMessage};
use tokio::time::timeout;

use crate::{fixture::TIMEOUT, groups::start_funded};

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

    let is_lookup = |message: &ServerMessage| matches!(message, ServerMessage::Lookup { .. });
    fixture
        .gateway
        .set_message_filter(Arc::new(move |x| (!is_lookup(x)).then_some(Duration::ZERO)));
    for (completion, payload) in read_transfers(&mut stream).await.into_iter().zip(payloads) {
        assert_eq!(completion.entry.get_outcome(), Outcome::Settled);
        assert_eq!(completion.entry.get_first_entry().get_outcome(), Outcome::Reserved);
        assert_eq!(completion.payload, Some(PayloadResult::Available(payload.into())));
    }
}
