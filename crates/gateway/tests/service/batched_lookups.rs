//! Concurrent look-ups of any debtor's ids share their requests, and no validator can alter their results.

use std::{
    collections::HashSet,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
};

use parking_lot::Mutex;
use pelham_client::{ClientOptions, Lookup, ReadOptions};
use pelham_types::{
    AccountId, Entry, TransferId,
    client_protocol::{Refusal, ServerMessage},
};
use tokio::{task::JoinSet, time::timeout};

use crate::fixture::{Fixture, TIMEOUT, wait_until};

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

#[tokio::test]
async fn lookups_in_an_archive_outage_delay_none_of_a_recent_entry() {
    /// The direct look-ups and the receipt look-ups of one client.
    const MAX_CONCURRENT_LOOKUPS: usize = 32 + 64;
    let (fixture, entries) = start_with_entries().await;
    let refused_keys = Arc::new(Mutex::new(HashSet::new()));
    let recorded_keys = Arc::clone(&refused_keys);
    *fixture.mutates_all.lock() = true;
    fixture.set_mutation(move |message| match message {
        ServerMessage::Lookup { receipt: Some(receipt), .. }
            if receipt.proof.header.height < BLOCK_COUNT =>
        {
            recorded_keys.lock().insert(receipt.entry.get_key());
            *message = ServerMessage::Refused(Refusal::ArchiveUnavailable);
        }
        ServerMessage::EntriesAt(blocks) if blocks[0].proof.header.height < BLOCK_COUNT => {
            blocks.clear()
        }
        _ => {}
    });
    let options = ClientOptions { read_timeout: 10 * TIMEOUT, ..ClientOptions::default() };
    let client = fixture.create_client_with(AccountId(0), options);
    let start_lookup = |entry: &Entry| {
        let (client, (debtor, id)) = (client.clone(), entry.get_key());
        async move { client.lookup_transfer(debtor, id, ReadOptions::default()).await }
    };
    let archived_lookups = JoinSet::from_iter(entries[..150].iter().map(start_lookup));
    wait_until(|| refused_keys.lock().len() >= MAX_CONCURRENT_LOOKUPS).await;

    let recent_entry = entries.last().unwrap();
    let lookup = timeout(TIMEOUT, start_lookup(recent_entry)).await.expect("the look-up waits");
    assert!(matches!(lookup, Ok(Lookup::Found(entry)) if entry.get_entry() == recent_entry));

    fixture.set_mutation(|_| {});
    let lookups = archived_lookups.join_all().await;
    assert!(lookups.iter().all(|lookup| matches!(lookup, Ok(Lookup::Found(_)))));
}
