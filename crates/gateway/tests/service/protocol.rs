//! The gateway's answers to individual requests.

use std::time::{Duration, Instant};

use pelham_execution::testing::{TestBundle, TestChain};
use pelham_types::{
    AccountId, Instruction, TransferId,
    client_protocol::{
        ClientRequest, Cursor, HEARTBEAT_INTERVAL, MAX_PAGE_ENTRIES, Refusal, ServerMessage,
    },
};
use tokio::time::timeout;

use crate::fixture::{Fixture, RawClient, convert_to_legacy, wait_until};

fn build_submit(bundle: &TestBundle) -> ClientRequest {
    ClientRequest::Submit {
        bundle: bundle.bundle.clone(),
        payloads: bundle.payloads.clone().into(),
    }
}

/// Reads and verifies one `Outcomes` message, and returns its height and instructions.
async fn read_outcomes(fixture: &Fixture, client: &mut RawClient) -> (u64, Vec<Instruction>) {
    let message = client.read_message().await;
    let ServerMessage::Outcomes(entries) = message else { panic!("{message:?}") };
    entries.proof.verify(&fixture.network).unwrap();
    entries.ranges.iter().for_each(|range| range.verify(&entries.proof.header).unwrap());
    let all_entries = entries.ranges.iter().flat_map(|range| &range.entries);
    (entries.proof.header.height, all_entries.map(|entry| entry.instruction).collect())
}

#[tokio::test]
async fn repeated_submit_is_queued_once_and_answered_with_the_original_entries() {
    let fixture = Fixture::start().await;
    let bundle = fixture.generate_bundle(AccountId(2), 10);
    let mut client = fixture.connect_raw(AccountId(2)).await;
    client.send_request(build_submit(&bundle)).await;
    client.send_request(build_submit(&bundle)).await;
    wait_until(|| fixture.gateway.get_metrics().repeated_bundle_count == 1).await;
    assert_eq!(fixture.sink.bundles.lock().len(), 1);
    fixture.certify_queued_bundles();
    let expected = (1, bundle.bundle.instructions.clone());
    assert_eq!(read_outcomes(&fixture, &mut client).await, expected);

    fixture.certify_block(Vec::new());
    for request in
        [build_submit(&bundle), ClientRequest::build_await(&fixture.network.id, &bundle.bundle)]
    {
        client.send_request(request).await;
        assert_eq!(read_outcomes(&fixture, &mut client).await, expected);
    }
    assert!(fixture.sink.bundles.lock().is_empty());
    let metrics = fixture.gateway.get_metrics();
    assert_eq!((metrics.accepted_transfer_count, metrics.latency.sample_count), (10, 1));
    assert_eq!(metrics.awaited_bundle_count, 0);
}

#[tokio::test]
async fn bundle_whose_ids_repeat_after_queuing_gets_the_entries_of_both_blocks() {
    let fixture = Fixture::start().await;
    let [first, new] = [0, 1].map(|_| fixture.chain.lock().generate_bundle(AccountId(2), 3, 0));
    let (old, new) = (first.bundle.instructions.clone(), new.bundle.instructions);
    let mixed = vec![old[0], new[0], old[2], new[1], new[1]];
    let mixed = fixture.chain.lock().sign_bundle(AccountId(2), mixed, Vec::new());
    let mut client = fixture.connect_raw(AccountId(2)).await;
    client.send_request(build_submit(&mixed)).await;
    wait_until(|| fixture.sink.bundles.lock().len() == 1).await;
    fixture.certify_block(vec![first]);
    fixture.certify_queued_bundles();
    for expected in [(2, vec![new[0], new[1]]), (1, vec![old[0], old[2]])] {
        assert_eq!(read_outcomes(&fixture, &mut client).await, expected);
    }
}

#[tokio::test]
async fn bundle_with_one_certified_id_is_answered_and_not_queued() {
    let fixture = Fixture::start().await;
    let [old, new] = [0, 1].map(|_| fixture.chain.lock().generate_bundle(AccountId(2), 3, 0));
    fixture.certify_block(vec![old.clone()]);
    let (old, new) = (old.bundle.instructions, new.bundle.instructions);
    let mixed =
        fixture.chain.lock().sign_bundle(AccountId(2), vec![new[0], old[1], new[1]], Vec::new());
    let mut client = fixture.connect_raw(AccountId(2)).await;
    client.send_request(build_submit(&mixed)).await;
    assert_eq!(read_outcomes(&fixture, &mut client).await.1, [old[1]]);
    assert_eq!(client.read_message().await, ServerMessage::PartlyExecuted);
    assert!(fixture.sink.bundles.lock().is_empty());
}

#[tokio::test]
async fn only_a_skipped_group_is_answered_from_the_index() {
    let fixture = Fixture::start().await;
    let payments = fixture.chain.lock().generate_bundle(AccountId(2), 4, 0).bundle.instructions;
    let add_key =
        |index: usize, id| vec![payments[index], Instruction::new_key(id, payments[index].id)];
    let mut client = fixture.connect_raw(AccountId(2)).await;
    // The debtor has no funds, so the key gets no entry.
    let rejected = add_key(0, TransferId::nil());
    let with_skipped = [vec![payments[1]], add_key(2, payments[1].id)].concat();
    for (instructions, expected) in [(rejected, payments[0]), (with_skipped, payments[1])] {
        let bundle = fixture.chain.lock().sign_bundle(AccountId(2), instructions, Vec::new());
        client.send_request(build_submit(&bundle)).await;
        wait_until(|| fixture.sink.bundles.lock().len() == 1).await;
        fixture.certify_queued_bundles();
        assert_eq!(read_outcomes(&fixture, &mut client).await.1, [expected]);
    }
    assert_eq!(client.read_message().await, ServerMessage::PartlyExecuted);
    assert_eq!(fixture.gateway.get_metrics().accepted_transfer_count, 3);
}

#[tokio::test]
async fn standby_asks_for_a_missing_bundle_and_sends_outcomes_only_with_a_certificate() {
    let fixture = Fixture::start().await;
    let (filler, bundle) =
        (fixture.generate_bundle(AccountId(3), 1), fixture.generate_bundle(AccountId(2), 4));
    let mut client = fixture.connect_raw(AccountId(2)).await;
    client.send_request(ClientRequest::build_await(&fixture.network.id, &bundle.bundle)).await;
    assert_eq!(client.read_message().await, ServerMessage::BundleRequest);
    fixture.chain.lock().add_block(vec![vec![filler], vec![bundle.clone()], vec![bundle.clone()]]);
    fixture.validator.lock().execute_heights(&fixture.chain.lock(), 1..=1, true).unwrap();
    let batch_ids = fixture.chain.lock().get_block(1).block.batches.clone();
    fixture.gateway.record_proposable_batches(&batch_ids);

    let id = bundle.bundle.instructions[0].id;
    let lookup = ClientRequest::Lookup { debtor: AccountId(2), id, min_height: 0 };
    let mut response = client.exchange_request(lookup).await;
    while response == ServerMessage::BundleRequest {
        response = client.read_message().await;
    }
    assert_eq!(response, ServerMessage::Lookup { receipt: None, certified_height: 0 });

    // Height 1 gets no certificate of its own.
    fixture.certify_block(Vec::new());
    let expected = (1, bundle.bundle.instructions);
    assert_eq!(read_outcomes(&fixture, &mut client).await, expected);
}

#[tokio::test]
async fn bundle_that_is_available_elsewhere_is_withdrawn_or_not_queued() {
    let fixture = Fixture::start().await;
    let [filler, early, late] =
        [3, 2, 2].map(|debtor| fixture.generate_bundle(AccountId(debtor), 4));
    let mut client = fixture.connect_raw(AccountId(2)).await;
    client.send_request(build_submit(&early)).await;
    wait_until(|| fixture.gateway.get_metrics().accepted_bundle_count == 1).await;
    fixture.chain.lock().add_block(vec![vec![filler], vec![early, late.clone()]]);
    fixture.validator.lock().execute_heights(&fixture.chain.lock(), 1..=1, true).unwrap();
    assert_eq!(fixture.sink.bundles.lock().len(), 1, "the other author may withhold its batch");

    let batch_ids = fixture.chain.lock().get_block(1).block.batches.clone();
    fixture.gateway.record_proposable_batches(&batch_ids);
    client.send_request(build_submit(&late)).await;
    wait_until(|| fixture.gateway.get_metrics().repeated_bundle_count == 1).await;
    assert!(fixture.sink.bundles.lock().is_empty());

    fixture.certify_block(Vec::new());
    for _ in 0..2 {
        assert_eq!(read_outcomes(&fixture, &mut client).await.0, 1);
    }
}

#[tokio::test]
async fn queued_bundle_is_withdrawn_when_another_copy_is_certified() {
    let fixture = Fixture::start().await;
    let [filler, bundle] = [3, 2].map(|debtor| fixture.generate_bundle(AccountId(debtor), 4));
    let mut client = fixture.connect_raw(AccountId(2)).await;
    client.send_request(build_submit(&bundle)).await;
    wait_until(|| fixture.gateway.get_metrics().accepted_bundle_count == 1).await;
    fixture.chain.lock().add_block(vec![vec![filler], vec![bundle]]);
    fixture.certify_block(Vec::new());
    wait_until(|| fixture.sink.bundles.lock().is_empty()).await;
}

#[tokio::test]
async fn invalid_bundles_never_reach_the_sink() {
    let fixture = Fixture::start().await;
    let valid = fixture.generate_bundle(AccountId(2), 3);
    let alter_bundle = |alter: fn(&mut TestBundle)| {
        let mut bundle = valid.clone();
        alter(&mut bundle);
        bundle
    };
    let cases = [
        (fixture.generate_bundle(AccountId(3), 3), "debtor is 3"),
        (TestChain::new(6, 2).generate_bundle(AccountId(2), 3, 40), "signature"),
        (alter_bundle(|x| x.bundle.instructions[0].amount += 1), "signature"),
        (alter_bundle(|x| x.bundle.expires_at_ms -= 1), "signature"),
        (alter_bundle(|x| x.bundle.instructions.clear()), "0 instructions"),
        (alter_bundle(|x| x.bundle.submitted_at_ms = Some(1)), "signature"),
        (
            TestBundle {
                bundle: convert_to_legacy(&fixture, valid.bundle.clone()),
                ..valid.clone()
            },
            "upgrade the client",
        ),
        (alter_bundle(|x| x.payloads[0] ^= 1), "payloads do not match"),
        (alter_bundle(|x| x.payloads.push(0)), "payloads do not match"),
    ];
    let mut client = fixture.connect_raw(AccountId(2)).await;
    for (bundle, expected) in &cases {
        let message = client.exchange_request(build_submit(bundle)).await;
        let ServerMessage::Refused(Refusal::Invalid(reason)) = message else {
            panic!("{message:?}")
        };
        assert!(reason.contains(expected), "{reason}");
    }
    assert!(fixture.sink.bundles.lock().is_empty());
}

#[tokio::test]
async fn overload_is_refused_before_the_signature_is_checked() {
    let fixture = Fixture::start().await;
    let overload = Refusal::Overloaded { retry_after_ms: 5 };
    *fixture.sink.refusal.lock() = Some(overload.clone());
    let mut forged = fixture.generate_bundle(AccountId(2), 3);
    forged.bundle.signature.0[0] ^= 1;
    let response =
        fixture.connect_raw(AccountId(2)).await.exchange_request(build_submit(&forged)).await;
    assert_eq!(response, ServerMessage::Refused(overload));
}

#[tokio::test]
async fn validator_that_is_not_ready_answers_only_heartbeats() {
    let fixture = Fixture::start().await;
    let bundle = fixture.generate_bundle(AccountId(2), 3);
    fixture.certify_block(vec![bundle.clone()]);
    *fixture.sink.refusal.lock() = Some(Refusal::NotReady);
    let (id, from) = (bundle.bundle.instructions[0].id, Cursor { height: 1, position: 0 });
    let mut client = fixture.connect_raw(AccountId(2)).await;
    for request in [
        build_submit(&bundle),
        ClientRequest::build_await(&fixture.network.id, &bundle.bundle),
        ClientRequest::Lookup { debtor: AccountId(2), id, min_height: 0 },
        ClientRequest::Balances { height: None, min_height: 0 },
        ClientRequest::Header { height: None, min_height: 0 },
        ClientRequest::Entries { from, block_count: 1, min_height: 0 },
        ClientRequest::Payloads { cursors: vec![from] },
    ] {
        assert_eq!(
            client.exchange_request(request).await,
            ServerMessage::Refused(Refusal::NotReady)
        );
    }
    let expected = ServerMessage::Heartbeat { certified_height: 1, is_ready: false };
    let request =
        ClientRequest::SubscribeWithHeaders { configuration_height: 0, known_parts: Vec::new() };
    assert_eq!(client.exchange_request(request).await, expected);
    assert_eq!(client.read_message().await, expected);
}

#[tokio::test]
async fn payload_is_served_only_to_its_debtor_and_creditor() {
    let fixture = Fixture::start().await;
    let bundle = fixture.generate_bundle(AccountId(2), 1);
    fixture.certify_block(vec![bundle.clone()]);
    for member in 0..6 {
        let request = ClientRequest::Payloads { cursors: vec![Cursor { height: 1, position: 0 }] };
        let response = fixture.connect_raw(AccountId(member)).await.exchange_request(request).await;
        let is_party = [2, bundle.bundle.instructions[0].creditor.0].contains(&member);
        assert_eq!(matches!(response, ServerMessage::Payloads(_)), is_party, "{response:?}");
    }
}

#[tokio::test]
async fn extreme_read_parameters_are_refused() {
    let fixture = Fixture::start().await;
    fixture.certify_block(vec![fixture.generate_bundle(AccountId(2), 1)]);
    let [zero, last] = [0, u64::MAX].map(|height| Cursor { height, position: u32::MAX });
    let requests = [
        ClientRequest::Entries { from: zero, block_count: 0, min_height: 0 },
        ClientRequest::Entries { from: last, block_count: u16::MAX, min_height: 0 },
        ClientRequest::Header { height: Some(0), min_height: 0 },
        ClientRequest::Balances { height: Some(0), min_height: 0 },
        ClientRequest::Balances { height: None, min_height: u64::MAX },
        ClientRequest::Payloads { cursors: vec![Cursor { height: 1, ..last }] },
        ClientRequest::Payloads { cursors: vec![Cursor { height: 1, position: 0 }; 513] },
        ClientRequest::Await {
            bundle_digest: fixture.network.id,
            ids: Vec::new(),
            has_priority: false,
        },
    ];
    let mut client = fixture.connect_raw(AccountId(2)).await;
    for request in &requests {
        client.send_request(request.clone()).await;
    }
    for _ in requests {
        assert!(matches!(client.read_message().await, ServerMessage::Refused(_)));
    }
}

#[tokio::test]
async fn member_that_does_not_read_is_paused_while_another_is_served() {
    const REQUEST_COUNT: u64 = 1000;
    let fixture = Fixture::start().await;
    let generate_bundle = |_| fixture.chain.lock().generate_bundle(AccountId(2), 256, 0);
    fixture.certify_block((0..MAX_PAGE_ENTRIES / 256).map(generate_bundle).collect());
    let mut blocked_client = fixture.connect_raw(AccountId(2)).await;
    let from = Cursor { height: 1, position: 0 };
    for _ in 0..REQUEST_COUNT {
        let request = ClientRequest::Entries { from, block_count: 1, min_height: 0 };
        blocked_client.send_request(request).await;
    }
    wait_until(|| fixture.gateway.get_metrics().read_count >= 256).await;

    let mut client = fixture.connect_raw(AccountId(3)).await;
    client.send_request(build_submit(&fixture.generate_bundle(AccountId(3), 5))).await;
    wait_until(|| fixture.sink.bundles.lock().len() == 1).await;
    fixture.certify_queued_bundles();
    assert_eq!(read_outcomes(&fixture, &mut client).await.0, 2);
    let header = client.exchange_request(ClientRequest::Header { height: None, min_height: 2 });
    assert!(matches!(header.await, ServerMessage::Header(_)));
    // Each response has 1.1 MB, and the kernel buffers a few of them.
    assert!(fixture.gateway.get_metrics().read_count < 256 + 64);
}

#[tokio::test]
async fn idle_subscriber_gets_few_heartbeats_and_each_response_carries_one() {
    let fixture = Fixture::start().await;
    *fixture.sink.refusal.lock() = Some(Refusal::NotReady);
    let heartbeat = ServerMessage::Heartbeat { certified_height: 0, is_ready: false };
    let (mut client, started_at) = (fixture.connect_raw(AccountId(2)).await, Instant::now());
    client
        .send_request(ClientRequest::SubscribeWithHeaders {
            configuration_height: 0,
            known_parts: Vec::new(),
        })
        .await;
    for _ in 0..3 {
        assert_eq!(client.read_message().await, heartbeat);
    }
    assert!(started_at.elapsed() > HEARTBEAT_INTERVAL * 3 / 2);

    client.send_request(ClientRequest::Header { height: None, min_height: 0 }).await;
    while client.read_message().await == heartbeat {}
    // The heartbeat is in the same TLS record, so reading it does not wait.
    assert_eq!(timeout(Duration::ZERO, client.read_message()).await, Ok(heartbeat));
}
