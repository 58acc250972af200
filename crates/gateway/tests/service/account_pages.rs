//! A stream reads only its member's entries.

use std::sync::Arc;

use parking_lot::Mutex;
use pelham_client::{Cursor, ReadError, ReadOptions, StreamOptions};
use pelham_types::{
    AccountId, Entry,
    client_protocol::{AccountPage, MAX_PAGE_BLOCKS, Refusal, ServerMessage},
    wire,
};

use crate::fixture::{DISHONEST_VALIDATOR, Fixture};

const MEMBER: AccountId = AccountId(0);
const FROM: Cursor = Cursor { height: MAX_PAGE_BLOCKS as u64 + 1, position: 0 };
const PINNED: ReadOptions = ReadOptions { validator: Some(DISHONEST_VALIDATOR), min_height: 0 };

/// Returns a ledger with one page of empty blocks and then 2,560 entries, and the member's 6 of those.
async fn start_with_history() -> (Arc<Fixture>, Vec<Entry>) {
    let (fixture, mut entries) = (Fixture::start().await, Vec::new());
    (0..MAX_PAGE_BLOCKS).for_each(|_| fixture.certify_block(Vec::new()));
    for index in 0..10 {
        let mut instructions =
            fixture.chain.lock().generate_bundle(AccountId(1), 256, 0).bundle.instructions;
        for (position, instruction) in instructions.iter_mut().enumerate() {
            instruction.creditor =
                if index % 4 == 0 && position % 128 == 7 { MEMBER } else { AccountId(2) };
        }
        let bundle = fixture.chain.lock().sign_bundle(AccountId(1), instructions, Vec::new());
        fixture.certify_block(vec![bundle]);
        let chain = fixture.chain.lock();
        entries.extend(
            chain.get_block(chain.get_height()).entries.iter().filter(|x| x.has_party(MEMBER)),
        );
    }
    (fixture, entries)
}

async fn read_stream(fixture: &Fixture, read: ReadOptions) -> Result<Vec<Entry>, ReadError> {
    let (client, last_height) =
        (fixture.create_client(MEMBER), fixture.validator.lock().store.get_certified_height());
    let (mut stream, mut entries) = (
        client.stream_transfers(StreamOptions { from: FROM, read, ..Default::default() }),
        Vec::new(),
    );
    while stream.get_cursor().height <= last_height {
        for transfer in stream.next_page().await? {
            transfer.entry.to_receipt().verify(&fixture.network).unwrap();
            entries.push(*transfer.entry.get_entry());
        }
    }
    Ok(entries)
}

#[tokio::test]
async fn stream_downloads_only_its_own_entries() {
    let (fixture, expected) = start_with_history().await;
    let page_lengths = Arc::new(Mutex::new(Vec::new()));
    let recorded_lengths = page_lengths.clone();
    fixture.set_mutation(move |message| {
        if matches!(message, ServerMessage::Entries(_) | ServerMessage::AccountEntries(_)) {
            recorded_lengths.lock().push(wire::to_bytes(message).len());
        }
    });
    assert_eq!(read_stream(&fixture, PINNED).await.unwrap(), expected);
    assert!(matches!(page_lengths.lock()[..], [..5000]), "{page_lengths:?}");
}

#[tokio::test]
async fn stream_cannot_be_made_to_skip_repeat_or_alter_a_transfer() {
    let (fixture, expected) = start_with_history().await;
    let store = fixture.validator.lock().store.clone();
    let read_short_page = |offset| {
        store.read_account_page(MEMBER, MAX_PAGE_BLOCKS as u64 + offset, || true).unwrap().unwrap()
    };
    let (first_page, second_page) = (read_short_page(1), read_short_page(2));
    type Alteration = Box<dyn Fn(&mut AccountPage) + Send + Sync>;
    let alterations: [Alteration; 11] = [
        Box::new(|page| drop(page.blocks.remove(1))),
        Box::new(|page| page.blocks[2].sets.clear()),
        Box::new(|page| page.blocks[1] = page.blocks[0].clone()),
        Box::new(|page| {
            page.blocks[1].sets = Vec::new();
            page.blocks[0].sets.extend_from_within(..);
        }),
        Box::new(|page| page.blocks[0].sets[0].entries[0].instruction.amount += 1),
        Box::new(|page| page.blocks[0].proof.certificate = page.blocks[1].proof.certificate),
        Box::new(|page| page.end.proof.header.height += 1),
        Box::new(|page| {
            page.blocks.pop();
            page.end.activity.as_mut().unwrap().activity.entry_count -= 2;
        }),
        Box::new(|page| (page.blocks, page.end) = (Vec::new(), page.start.clone().unwrap())),
        // A later block has as many entries as the one that it replaces.
        Box::new(move |page| {
            (page.blocks, page.end) = (vec![page.blocks[1].clone()], first_page.end.clone())
        }),
        Box::new(move |page| *page = second_page.clone()),
    ];
    for (index, alter) in alterations.into_iter().enumerate() {
        fixture.set_mutation(move |message| {
            if let ServerMessage::AccountEntries(page) = message {
                alter(page);
            }
        });
        let result = read_stream(&fixture, PINNED).await;
        assert!(matches!(result, Err(ReadError::InvalidResponse { .. })), "{index}: {result:?}");
        assert_eq!(read_stream(&fixture, ReadOptions::default()).await.unwrap(), expected);
    }
}

/// After a large page, the other validators are asked for a header before they are asked for a page.
#[tokio::test]
async fn stream_of_large_pages_continues_when_its_own_validator_fails() {
    let fixture = Fixture::start().await;
    let options = StreamOptions { include_outgoing: true, ..Default::default() };
    let mut stream = fixture.create_client(MEMBER).stream_transfers(options);
    for _ in 0..4 {
        fixture.certify_block(vec![fixture.generate_bundle(MEMBER, 256)]);
        assert_eq!(stream.next_page().await.unwrap().len(), 256);
        fixture.set_mutation(|message| *message = ServerMessage::Refused(Refusal::NotReady));
    }
}
