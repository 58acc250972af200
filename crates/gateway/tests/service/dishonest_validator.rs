//! The client library of member 0, whose own validator alters its responses.
//!
//! Each read is tried twice: with failover it must give the true answer, and pinned to the
//! dishonest validator it must fail, which shows that the alteration took effect.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering},
};

use pelham_client::{
    Client, Cursor, Lookup, PayloadResult, ReadError, ReadOptions, StreamOptions, Transfer,
    TransferResult,
};
use pelham_execution::testing::EUR;
use pelham_types::{
    AccountId, Entry, Instruction, Outcome, TransferId, ValidatorIndex,
    client_protocol::{BlockEntries, MAX_PAGE_ENTRIES, ServerMessage},
};
use tokio::task::JoinSet;

use crate::fixture::{DISHONEST_VALIDATOR, Fixture, wait_until};

const ANY: ReadOptions = ReadOptions { validator: None, min_height: 0 };
const PINNED: ReadOptions = ReadOptions { validator: Some(DISHONEST_VALIDATOR), min_height: 0 };
const LAST_HEIGHT: u64 = 4;

/// Returns a ledger in which member 0 has sent transfers at heights 1, 3 and 4, and those entries.
async fn start_with_history() -> (Arc<Fixture>, Vec<Entry>) {
    let fixture = Fixture::start().await;
    for transfer_count in [8, 0, 8, 8] {
        let bundle =
            (transfer_count > 0).then(|| fixture.generate_bundle(AccountId(0), transfer_count));
        fixture.certify_block(bundle.into_iter().collect());
    }
    let get_entries = |height| fixture.chain.lock().get_block(height).entries.clone();
    let entries = (1..=LAST_HEIGHT).flat_map(get_entries).collect();
    (fixture, entries)
}

async fn read_stream(
    client: &Client,
    from: Cursor,
    read: ReadOptions,
) -> Result<Vec<Entry>, ReadError> {
    let options = StreamOptions { from, include_outgoing: true, include_payloads: true, read };
    let (mut stream, mut entries) = (client.stream_transfers(options), Vec::new());
    while stream.get_cursor().height <= LAST_HEIGHT {
        for transfer in stream.next_page().await? {
            transfer.entry.to_receipt().verify(client.get_network()).unwrap();
            let Some(PayloadResult::Available(payload)) = transfer.payload else { panic!() };
            assert!(transfer.entry.get_entry().instruction.matches_payload(&payload));
            entries.push(*transfer.entry.get_entry());
        }
    }
    Ok(entries)
}

#[track_caller]
fn assert_invalid<T: std::fmt::Debug>(result: Result<T, ReadError>) {
    assert!(
        matches!(result, Err(ReadError::InvalidResponse { validator: ValidatorIndex(0), .. })),
        "{result:?}"
    );
}

#[tokio::test]
async fn stream_cannot_be_made_to_skip_or_alter_a_transfer() {
    let (fixture, expected) = start_with_history().await;
    let store = fixture.validator.lock().store.clone();
    *fixture.sends_whole_blocks.lock() = true;
    let block = store.get_block(3).unwrap().unwrap();
    let (head, tail) = (block.prove_range(0..3), block.prove_range(4..8));
    type Alteration = Box<dyn Fn(&mut Vec<BlockEntries>) + Send + Sync>;
    let replace_ranges = |ranges: Vec<_>| -> Alteration {
        Box::new(move |blocks| blocks[2].ranges = ranges.clone())
    };
    let alterations: [Alteration; 10] = [
        Box::new(|blocks| drop(blocks.remove(0))),
        Box::new(|blocks| drop(blocks.remove(2))),
        Box::new(Vec::clear),
        Box::new(|blocks| blocks[2].ranges[0].entries[1].outcome = Outcome::Settled),
        Box::new(|blocks| blocks[0].proof.certificate = blocks[1].proof.certificate),
        Box::new(|blocks| {
            blocks[2].ranges.clear();
            blocks[2].proof.header.entry_count = 0;
        }),
        replace_ranges(Vec::new()),
        replace_ranges(vec![head.clone()]),
        replace_ranges(vec![tail.clone()]),
        replace_ranges(vec![head, tail]),
    ];
    for alter in alterations {
        fixture.set_mutation(move |message| {
            if let ServerMessage::Entries(blocks) = message {
                alter(blocks);
            }
        });
        let client = fixture.create_client(AccountId(0));
        assert_invalid(read_stream(&client, Cursor::default(), PINNED).await);
        assert_eq!(read_stream(&client, Cursor::default(), ANY).await.unwrap(), expected);
    }
}

#[tokio::test]
async fn stream_resumes_at_any_cursor() {
    let (fixture, expected) = start_with_history().await;
    let client = fixture.create_client(AccountId(0));
    for (height, position, skipped_count) in
        [(1, 3, 3), (1, 8, 8), (1, 99, 8), (2, 0, 8), (4, 7, 23)]
    {
        let entries = read_stream(&client, Cursor { height, position }, PINNED).await.unwrap();
        assert_eq!(entries, expected[skipped_count..]);
    }
}

#[tokio::test]
async fn block_larger_than_a_page_is_read_completely() {
    let fixture = Fixture::start().await;
    let generate_bundle = |_| fixture.chain.lock().generate_bundle(AccountId(2), 256, 0);
    fixture.certify_block((0..=MAX_PAGE_ENTRIES / 256).map(generate_bundle).collect());
    let block = fixture.create_client(AccountId(0)).get_block(1, ANY).await.unwrap();
    let expected = fixture.chain.lock().get_block(1).entries.clone();
    assert!(block.entries.iter().map(|entry| entry.get_entry()).eq(&expected));
    block.entries.last().unwrap().to_receipt().verify(&fixture.network).unwrap();
}

#[tokio::test]
async fn lookup_cannot_be_made_absent_or_substituted() {
    let (fixture, entries) = start_with_history().await;
    let store = fixture.validator.lock().store.clone();
    let other_receipt =
        store.get_receipt(AccountId(0), entries[1].instruction.id).unwrap().map(Box::new);
    for substitute in [None, other_receipt] {
        fixture.set_mutation(move |message| {
            if let ServerMessage::Lookup { receipt, .. } = message {
                receipt.clone_from(&substitute);
            }
        });
        let (client, id) = (fixture.create_client(AccountId(0)), entries[0].instruction.id);
        assert_invalid(client.lookup_transfer(AccountId(0), id, PINNED).await);
        let lookup = fixture
            .create_client(AccountId(0))
            .lookup_transfer(AccountId(0), id, ANY)
            .await
            .unwrap();
        assert!(matches!(lookup, Lookup::Found(entry) if *entry.get_entry() == entries[0]));
    }
}

#[tokio::test]
async fn member_presence_names_each_debtor_of_an_id() {
    let (fixture, _) = start_with_history().await;
    fixture.certify_block(vec![fixture.generate_bundle(AccountId(2), 8)]);
    let get_entries = |height| fixture.chain.lock().get_block(height).entries.clone();
    let entries = Vec::from_iter((1..=LAST_HEIGHT + 1).flat_map(get_entries));
    fixture.set_mutation(|message| {
        if let ServerMessage::Presence { has_entry, .. } = message {
            has_entry.iter_mut().for_each(|value| *value = !*value);
        }
    });
    let client = fixture.create_client(AccountId(0));
    let mut searches = JoinSet::new();
    for id in entries.iter().map(|entry| entry.instruction.id).chain([TransferId::max()]) {
        let holders = entries.iter().filter(|entry| entry.instruction.id == id);
        let (client, expected) =
            (client.clone(), Vec::from_iter(holders.map(|entry| entry.debtor)));
        searches.spawn(async move { assert_eq!(client.list_debtors(id).await.unwrap(), expected) });
    }
    searches.join_all().await;
}

/// A batch would wait 10 ms and ask a quorum, which limits 16 connections to 1,300 look-ups a second.
#[tokio::test]
async fn sixteen_concurrent_lookups_of_present_ids_wait_for_no_batch() {
    let (fixture, entries) = start_with_history().await;
    let has_batch = Arc::new(AtomicBool::new(false));
    let flag = has_batch.clone();
    fixture.set_mutation(move |message| {
        flag.fetch_or(matches!(message, ServerMessage::Presence { .. }), Ordering::SeqCst);
    });
    let (client, mut lookups) = (fixture.create_client(AccountId(0)), JoinSet::new());
    for entry in &entries[..16] {
        let (client, id) = (client.clone(), entry.instruction.id);
        lookups.spawn(async move { client.lookup_transfer(AccountId(0), id, ANY).await });
    }
    assert!(lookups.join_all().await.iter().all(|x| matches!(x, Ok(Lookup::Found(_)))));
    assert!(!has_batch.load(Ordering::SeqCst));
}

#[tokio::test]
async fn absence_is_reported_at_a_height_that_an_honest_validator_has() {
    let (fixture, _) = start_with_history().await;
    fixture.set_mutation(|message| {
        if let ServerMessage::Lookup { certified_height, .. } = message {
            *certified_height = 1000;
        }
    });
    let lookup = fixture
        .create_client(AccountId(0))
        .lookup_transfer(AccountId(0), TransferId::nil(), ANY)
        .await;
    assert!(matches!(lookup, Ok(Lookup::Absent { height: LAST_HEIGHT })), "{lookup:?}");
}

#[tokio::test]
async fn payload_cannot_be_altered_or_declared_badly_encoded() {
    let (fixture, expected) = start_with_history().await;
    for substitute in [PayloadResult::BadEncoding, PayloadResult::Available(vec![0; 40].into())] {
        let is_provably_false = substitute != PayloadResult::BadEncoding;
        fixture.set_mutation(move |message| {
            if let ServerMessage::Payloads(payloads) = message {
                payloads[0] = substitute.clone();
            }
        });
        let client = fixture.create_client(AccountId(0));
        match read_stream(&client, Cursor::default(), PINNED).await {
            result if is_provably_false => assert_invalid(result),
            result => assert_eq!(result.unwrap(), expected),
        }
        let client = fixture.create_client(AccountId(0));
        assert_eq!(read_stream(&client, Cursor::default(), ANY).await.unwrap(), expected);
    }
}

#[tokio::test]
async fn badly_encoded_payload_is_confirmed_and_its_neighbors_are_delivered() {
    let fixture = Fixture::start().await;
    let mut valid = fixture.chain.lock().generate_bundle(AccountId(0), 3, 10);
    let mut expected = Vec::from_iter(
        valid.payloads.chunks(10).map(|x| PayloadResult::Available(x.to_vec().into())),
    );
    (valid.payloads[15], expected[1]) = (!valid.payloads[15], PayloadResult::BadEncoding);
    let altered =
        fixture.chain.lock().sign_bundle(AccountId(0), valid.bundle.instructions, valid.payloads);
    fixture.certify_block(vec![altered]);
    let client = fixture.create_client(AccountId(0));
    let entries = client.get_block(1, ANY).await.unwrap().entries;
    for options in [ANY, PINNED] {
        assert_eq!(client.get_payloads(&entries, options).await.unwrap(), expected);
    }
}

#[tokio::test]
async fn balances_cannot_be_altered_or_replaced_by_old_ones() {
    let (fixture, _) = start_with_history().await;
    let store = fixture.validator.lock().store.clone();
    let [old, expected] =
        [1, LAST_HEIGHT].map(|height| store.get_balances(Some(height)).unwrap().unwrap());
    let mut altered = expected.clone();
    altered.balances[0][0] += 1;
    for substitute in [old, altered] {
        let response = ServerMessage::Balances(Box::new(substitute));
        fixture.set_mutation(move |message| *message = response.clone());
        let client = fixture.create_client(AccountId(0));
        assert_invalid(client.get_balances(None, ReadOptions { min_height: 2, ..PINNED }).await);
        assert_invalid(client.get_balances(Some(LAST_HEIGHT), PINNED).await);
        assert_eq!(client.get_balances(None, ANY).await.unwrap(), expected);
    }
}

#[tokio::test]
async fn forged_outcome_is_never_delivered() {
    let fixture = Fixture::start().await;
    let client = fixture.create_client(AccountId(0));
    // Another debtor's entry with the same id is genuine, but says nothing about this transfer.
    let transfer = Transfer::new(AccountId(3), EUR, 100);
    let foreign = fixture.chain.lock().sign_bundle(
        AccountId(2),
        vec![Instruction::new(transfer.id, transfer.creditor, EUR, transfer.amount, &[])],
        Vec::new(),
    );
    fixture.certify_block(vec![foreign]);
    let store = fixture.validator.lock().store.clone();
    let genuine = BlockEntries {
        proof: store.get_header_proof(1).unwrap().unwrap(),
        ranges: vec![store.get_block(1).unwrap().unwrap().prove_range(0..1)],
    };
    let mut forged = genuine.clone();
    forged.ranges[0].entries[0].debtor = AccountId(0);
    *fixture.injected_outcomes.lock() = vec![genuine, forged];
    let pending = client.try_submit(transfer).unwrap();
    wait_until(|| fixture.injected_outcomes.lock().is_empty()).await;
    fixture.start_certifying();
    let TransferResult::Certified(entry) = pending.await else { panic!() };
    assert_eq!(entry.get_entry().debtor, AccountId(0));
    entry.to_receipt().verify(&fixture.network).unwrap();
}
