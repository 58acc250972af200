//! Concurrent look-ups of any debtor's ids share their requests, and no validator can alter their results.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering},
};

use pelham_client::{Lookup, ReadOptions};
use pelham_types::{AccountId, Entry, TransferId, client_protocol::ServerMessage};
use tokio::task::JoinSet;

use crate::fixture::Fixture;

/// More than one response covers.
const BLOCK_COUNT: u64 = 20;

async fn start_with_entries() -> (Arc<Fixture>, Vec<Entry>) {
    let fixture = Fixture::start().await;
    for _ in 0..BLOCK_COUNT {
        fixture.certify_block([2, 3].map(|x| fixture.generate_bundle(AccountId(x), 25)).into());
    }
    let get_entries = |height| fixture.chain.lock().get_block(height).entries.clone();
    let entries = (1..=BLOCK_COUNT).flat_map(get_entries).collect();
    (fixture, entries)
}

/// Looks up `entries` and as many absent ids at once, with a height as for a completion. Returns the number of reads.
async fn check_lookups(fixture: &Fixture, entries: &[Entry]) -> u64 {
    let (client, mut lookups) = (fixture.create_client(AccountId(0)), JoinSet::new());
    client.get_header(Some(BLOCK_COUNT), ReadOptions::default()).await.unwrap();
    client.has_entry(TransferId::max()).await.unwrap();
    let first_count = fixture.gateway.get_metrics().read_count;
    let absent =
        (1..=entries.len() as u128).map(|x| ((AccountId(2), TransferId::from_u128(!x)), None));
    for ((debtor, id), expected) in entries.iter().map(|x| (x.get_key(), Some(*x))).chain(absent) {
        let (client, options) = (client.clone(), ReadOptions { min_height: 1, validator: None });
        lookups.spawn(async move {
            match client.lookup_transfer(debtor, id, options).await.unwrap() {
                Lookup::Found(entry) => {
                    entry.to_receipt().verify(client.get_network()).unwrap();
                    assert_eq!(Some(*entry.get_entry()), expected);
                }
                Lookup::Absent { height } => assert_eq!((expected, height), (None, BLOCK_COUNT)),
            }
        });
    }
    lookups.join_all().await;
    fixture.gateway.get_metrics().read_count - first_count
}

/// Separate look-ups take a read for each entry, and three for each absence. At most 32 are separate, and
/// each of those asks each of the six validators at most once.
#[tokio::test]
async fn concurrent_lookups_of_other_debtors_share_requests() {
    let (fixture, entries) = start_with_entries().await;
    let read_count = check_lookups(&fixture, &entries).await;
    assert!(read_count < entries.len() as u64, "{read_count} reads for {} entries", entries.len());
}

#[tokio::test]
async fn entry_of_a_batch_cannot_be_omitted_altered_or_substituted() {
    let (fixture, entries) = start_with_entries().await;
    let store = fixture.validator.lock().store.clone();
    let first_entry = store.prove_entries(1, &[0]).unwrap().unwrap();
    for mutation in 0..3 {
        let first_entry = first_entry.clone();
        fixture.set_mutation(move |message| match (message, mutation) {
            (ServerMessage::EntriesAt(blocks), 0) => blocks.clear(),
            (ServerMessage::EntriesAt(blocks), 1) => *blocks = vec![first_entry.clone()],
            (ServerMessage::EntriesAt(blocks), _) => {
                blocks[0].ranges[0].entries[0].instruction.amount += 1;
            }
            _ => {}
        });
        check_lookups(&fixture, &entries[entries.len() - 200..]).await;
    }
}

/// A validator that stayed first in the ranking would get a request for at least every fourth entry.
#[tokio::test]
async fn validator_that_omits_entries_loses_its_rank() {
    let (fixture, entries) = start_with_entries().await;
    let store = fixture.validator.lock().store.clone();
    let first_entry = store.prove_entries(1, &[0]).unwrap().unwrap();
    for substitute_count in [0, 1] {
        let substitutes = vec![first_entry.clone(); substitute_count];
        let request_count = Arc::new(AtomicUsize::new(0));
        let counter = Arc::clone(&request_count);
        fixture.set_mutation(move |message| {
            if let ServerMessage::EntriesAt(blocks) = message {
                counter.fetch_add(1, Ordering::Relaxed);
                blocks.clone_from(&substitutes);
            }
        });
        check_lookups(&fixture, &entries).await;
        let request_count = request_count.load(Ordering::Relaxed);
        println!("{request_count} requests");
        assert!(request_count < entries.len() / 4, "{request_count} for {} entries", entries.len());
    }
}
