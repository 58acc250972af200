//! Reads of member 0, whose own validator answers with genuine but old or incomplete data.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use pelham_client::{Client, ClientOptions, Lookup, ReadOptions, StreamOptions};
use pelham_execution::ExecutionTask;
use pelham_types::{
    AccountId, Activation, Epoch, Height, Network, Operation, TransferId, ValidatorIndex,
    ValidatorSetChange,
    client_protocol::{ClientRequest, Refusal, ServerMessage},
};
use tokio::time::timeout;

use crate::{
    encryption::apply_operation,
    fixture::{Fixture, TIMEOUT, wait_until},
};

const ANY: ReadOptions = ReadOptions { validator: None, min_height: 0 };

/// Certifies `block_count` blocks that are dated 4 s ahead, each with a transfer of member 0.
fn certify_recent_blocks(fixture: &Fixture, block_count: usize) {
    let now = std::time::UNIX_EPOCH.elapsed().unwrap();
    fixture.chain.lock().time_offset_ms = now.as_millis() as u64 + 4000;
    (0..block_count)
        .for_each(|_| fixture.certify_block(vec![fixture.generate_bundle(AccountId(0), 1)]));
}

/// Makes the dishonest validator answer for `height`, except with entries.
fn serve_old_state(fixture: &Arc<Fixture>, height: Height) {
    let store = fixture.validator.lock().store.clone();
    let old = store.get_balances(Some(height)).unwrap().unwrap();
    fixture.set_mutation(move |message| match message {
        ServerMessage::Balances(balances) => **balances = old.clone(),
        ServerMessage::Header(proof) => **proof = old.proof.clone(),
        ServerMessage::Lookup { certified_height, .. } => *certified_height = height,
        _ => {}
    });
}

async fn stream_until(client: &Client, last_height: Height) {
    let options = StreamOptions { include_outgoing: true, ..StreamOptions::default() };
    let mut stream = client.stream_transfers(options);
    while stream.get_cursor().height <= last_height {
        stream.next_page().await.unwrap();
    }
}

#[tokio::test]
async fn a_postdated_header_does_not_pass_for_the_newest() {
    let fixture = Fixture::start().await;
    certify_recent_blocks(&fixture, 3);
    serve_old_state(&fixture, 1);
    let balances = fixture.create_client(AccountId(0)).get_balances(None, ANY).await.unwrap();
    assert_eq!(balances.proof.header.height, 3);
    assert_eq!(
        fixture.create_client(AccountId(0)).get_header(None, ANY).await.unwrap().header.height,
        3
    );
}

#[tokio::test]
async fn no_read_goes_below_a_height_that_any_read_has_shown() {
    for first_read in ["stream", "block", "lookup", "header", "balances"] {
        let fixture = Fixture::start().await;
        certify_recent_blocks(&fixture, 1);
        let clients = [0; 3].map(|member| fixture.create_client(AccountId(member)));
        for client in &clients {
            client.get_header(None, ANY).await.unwrap();
        }
        certify_recent_blocks(&fixture, 2);
        let id = fixture.chain.lock().get_block(3).entries[0].instruction.id;
        for client in &clients {
            let pinned = ReadOptions { validator: Some(ValidatorIndex(2)), min_height: 0 };
            match first_read {
                "stream" => stream_until(client, 3).await,
                "block" => drop(client.get_block(3, ANY).await.unwrap()),
                "lookup" => drop(client.lookup_transfer(AccountId(0), id, ANY).await.unwrap()),
                "header" => drop(client.get_header(Some(3), ANY).await.unwrap()),
                _ => drop(client.get_balances(None, pinned).await.unwrap()),
            }
        }
        serve_old_state(&fixture, 1);
        let Ok(Lookup::Absent { height }) =
            clients[0].lookup_transfer(AccountId(0), TransferId::nil(), ANY).await
        else {
            panic!("the id is not absent");
        };
        let heights = [
            height,
            clients[1].get_balances(None, ANY).await.unwrap().proof.header.height,
            clients[2].get_header(None, ANY).await.unwrap().header.height,
        ];
        assert_eq!(heights, [3; 3], "after a read of kind {first_read}");
    }
}

/// Another validator may have combined the certificate, and sent a receipt.
#[tokio::test]
async fn a_new_client_waits_for_the_certificate_of_a_signed_header() {
    let fixture = Fixture::start().await;
    certify_recent_blocks(&fixture, 1);
    let key = fixture.chain.lock().keys.client_keys[2].clone();
    let mut witness = fixture.connect_raw(AccountId(2)).await;
    fixture.store_batch(vec![fixture.generate_bundle(AccountId(0), 1)]);
    // The first wait ends without a certificate, as in an outage.
    let response = witness.exchange_request(ClientRequest::SignedHeader).await;
    assert!(matches!(response, ServerMessage::Header(proof) if proof.header.height == 1));

    fixture.store_batch(vec![fixture.generate_bundle(AccountId(0), 1)]);
    let read_count = fixture.gateway.get_metrics().read_count;
    let connect = Client::connect(fixture.network.clone(), key.into(), Default::default());
    let certify = async {
        // The configuration, and the first header.
        wait_until(|| fixture.gateway.get_metrics().read_count >= read_count + 2).await;
        tokio::time::sleep(Duration::from_millis(100)).await;
        fixture.certify_block(Vec::new());
    };
    let read = async { connect.await.unwrap().get_header(None, ANY).await.unwrap().header.height };
    assert_eq!(tokio::join!(read, certify).0, 4);
}

/// They may be a replaced validator, a cut-off one and a Byzantine one.
#[tokio::test]
async fn a_new_client_asks_more_than_three_validators_of_six() {
    let fixture = Fixture::start().await;
    certify_recent_blocks(&fixture, 1);
    let old = fixture.validator.lock().store.get_certified_configuration().unwrap().unwrap();
    certify_recent_blocks(&fixture, 1);
    *fixture.mutates_majority.lock() = true;
    // The one validator whose answers cannot be altered is silent.
    let silent_host = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let mut genesis = fixture.network.genesis.clone();
    genesis.members[1].service_address = silent_host.local_addr().unwrap().to_string();
    let network = Arc::new(Network::new(genesis).unwrap());
    let alter_three_headers = || {
        let (old, header_count) = (old.clone(), AtomicUsize::new(0));
        fixture.set_mutation(move |message| match message {
            ServerMessage::Header(proof) if header_count.fetch_add(1, Ordering::Relaxed) < 3 => {
                **proof = old.proof.clone();
            }
            ServerMessage::Configuration(x) if header_count.load(Ordering::Relaxed) == 0 => {
                **x = old.build_delta(&[]);
            }
            _ => {}
        });
    };
    for _ in 0..3 {
        alter_three_headers();
        let key = fixture.chain.lock().keys.client_keys[0].clone();
        let options = ClientOptions { read_timeout: TIMEOUT, ..Default::default() };
        let client = Client::connect(network.clone(), key.into(), options).await.unwrap();
        alter_three_headers();
        assert_eq!(client.get_header(None, ANY).await.unwrap().header.height, 2);
    }
}

/// One block for each 100 ms would take 100 s.
#[tokio::test(flavor = "multi_thread")]
async fn a_stream_leaves_a_validator_that_sends_short_pages() {
    let fixture = Fixture::start().await;
    certify_recent_blocks(&fixture, 1);
    (0..999).for_each(|_| fixture.certify_block(Vec::new()));
    *fixture.sends_whole_blocks.lock() = true;
    fixture.set_mutation(|message| {
        if let ServerMessage::Entries(blocks) = message {
            tokio::task::block_in_place(|| std::thread::sleep(Duration::from_millis(100)));
            blocks.truncate(1);
        }
    });
    timeout(TIMEOUT, stream_until(&fixture.create_client(AccountId(0)), 1000)).await.unwrap();
}

#[tokio::test]
async fn a_stream_returns_payloads_in_order_across_replicas_refusals_and_cancellations() {
    let fixture = Fixture::start().await;
    for _ in 0..20 {
        let bundle = fixture.chain.lock().generate_bundle(AccountId(0), 16, 30_000);
        fixture.certify_block(vec![bundle]);
    }
    fixture.set_mutation(|message| {
        if let ServerMessage::Payloads(_) = message {
            *message = ServerMessage::Refused(Refusal::PayloadUnavailable);
        }
    });
    let options =
        StreamOptions { include_outgoing: true, include_payloads: true, ..Default::default() };
    let (mut stream, mut entries) =
        (fixture.create_client(AccountId(0)).stream_transfers(options), Vec::new());
    let started_at = std::time::Instant::now();
    while stream.get_cursor().height <= 20 {
        assert!(started_at.elapsed() < TIMEOUT, "cancellations have stopped the stream");
        let cursor = stream.get_cursor();
        let Ok(page) = timeout(Duration::from_millis(3), stream.next_page()).await else {
            continue;
        };
        for transfer in page.unwrap() {
            let Some(pelham_client::PayloadResult::Available(payload)) = transfer.payload else {
                panic!("no payload at {:?}", transfer.entry);
            };
            assert!(transfer.entry.get_entry().instruction.matches_payload(&payload));
            assert!((cursor..stream.get_cursor()).contains(&transfer.entry.get_cursor()));
            entries.push(*transfer.entry.get_entry());
        }
    }
    let get_entries = |height| fixture.chain.lock().get_block(height).entries.clone();
    assert_eq!(entries, Vec::from_iter((1..=20).flat_map(get_entries)));
}

/// Plans new shares for the same validators, and returns an activation that keeps the old ones.
fn plan_activation(fixture: &Fixture) -> Operation {
    let change = ValidatorSetChange {
        epoch_number: 1,
        validators: Vec::new(),
        byzantine_count: 1,
        silenced_count: 1,
    };
    apply_operation(fixture, Operation::PlanCommittee(change));
    let committee = fixture.validator.lock().store.get_configuration().committee.clone();
    let (plan, share_keys) = (committee.plan.unwrap(), committee.epoch.share_keys.clone());
    let (network, chain) = (&fixture.network, fixture.chain.lock());
    let signers = || chain.keys.validator_keys.iter();
    let message = Epoch::get_seed_message(&network.id, 1, &plan.validator_set);
    let shares = Vec::from_iter(signers().map(|keys| (keys.index, keys.share.sign(&message))));
    let election_seed = network.committee.combine_shares(&message, &shares).unwrap();
    let message = plan.get_confirmation_message(&network.id, &share_keys);
    let confirmations = signers().map(|keys| (keys.index, keys.identity.sign(&message))).collect();
    Operation::ActivateCommittee(Activation {
        epoch_number: 1,
        share_keys,
        election_seed,
        confirmations,
    })
}

/// The new committee may be settling while this validator is cut off.
#[tokio::test]
async fn a_validator_that_has_signed_a_handover_claims_no_older_header() {
    for is_executed in [false, true] {
        let fixture = Fixture::start().await;
        let activation = plan_activation(&fixture);
        let bundle = fixture.chain.lock().sign_operation(activation);
        if is_executed {
            fixture.store_batch(vec![bundle]);
        } else {
            let (mut chain, mut validator) = (fixture.chain.lock(), fixture.validator.lock());
            chain.add_block(vec![vec![bundle]]);
            let task = validator.log_block(chain.get_block(2), true).unwrap();
            let ExecutionTask::Block { block, batches, .. } = task else { panic!("no block task") };
            validator.run_task(ExecutionTask::Prepare { block, batches }).unwrap();
        }
        let mut client = fixture.connect_raw(AccountId(2)).await;
        let response = client.exchange_request(ClientRequest::SignedHeader).await;
        let expected = Refusal::HeightNotReached { certified_height: 1 };
        assert!(matches!(&response, ServerMessage::Refused(it) if *it == expected), "{response:?}");

        fixture.validator.lock().catch_up(&fixture.chain.lock(), true).unwrap();
        let response = client.exchange_request(ClientRequest::SignedHeader).await;
        assert!(matches!(response, ServerMessage::Header(proof) if proof.header.height == 2));
    }
}
