//! Reads of member 0, whose own validator answers with genuine but old or incomplete data.

use std::{sync::Arc, time::Duration};

use pelham_client::{Client, Lookup, ReadOptions, StreamOptions};
use pelham_types::{
    AccountId, Height, TransferId, ValidatorIndex,
    client_protocol::{Refusal, ServerMessage},
};
use tokio::time::timeout;

use crate::fixture::{Fixture, TIMEOUT};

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
