//! A partition of a busy member's stream downloads only its own entries, and misses none.

use std::sync::Arc;

use parking_lot::Mutex;
use pelham_client::{Cursor, ReadError, ReadOptions, StreamOptions};
use pelham_types::{
    AccountId, Entry, EntryRange, EntrySelection, Partition, Receipt,
    client_protocol::{AccountBlock, AccountPage, ServerMessage},
};

use crate::fixture::{DISHONEST_VALIDATOR, Fixture};

const MEMBER: AccountId = AccountId(0);
const FROM: Cursor = Cursor { height: 2, position: 0 };
const PINNED: ReadOptions = ReadOptions { validator: Some(DISHONEST_VALIDATOR), min_height: 0 };
const BUSY_BLOCK_COUNT: usize = 6;
/// The member is not busy in the last block, in which it receives this many transfers.
const LAST_TRANSFER_COUNT: usize = 20;

/// Returns a ledger and its entries from [`FROM`] on. In each busy block the member sends 256 transfers
/// and receives 256, among those of others.
async fn start_with_history() -> (Arc<Fixture>, Vec<Entry>) {
    let (fixture, mut entries) = (Fixture::start().await, Vec::new());
    fixture.certify_block(Vec::new());
    let build_bundle = |debtor, count, creditors: [u16; 2]| {
        let mut chain = fixture.chain.lock();
        let mut instructions =
            chain.generate_bundle(AccountId(debtor), count, 0).bundle.instructions;
        for (index, instruction) in instructions.iter_mut().enumerate() {
            instruction.creditor = AccountId(creditors[index / 4 % 2]);
        }
        chain.sign_bundle(AccountId(debtor), instructions, Vec::new())
    };
    for index in 0..=BUSY_BLOCK_COUNT {
        let bundles = [(1, [0, 2]), (0, [1, 2]), (3, [1, 2]), (2, [1, 0])];
        fixture.certify_block(match index {
            BUSY_BLOCK_COUNT => vec![build_bundle(1, LAST_TRANSFER_COUNT, [0, 0])],
            _ => bundles.map(|(debtor, creditors)| build_bundle(debtor, 256, creditors)).into(),
        });
        let chain = fixture.chain.lock();
        entries.extend(&chain.get_block(chain.get_height()).entries);
    }
    (fixture, entries)
}

fn select_quarter(index: u32, include_outgoing: bool) -> EntrySelection {
    let partition = Partition::new(index, 4).unwrap();
    EntrySelection { account: MEMBER, partition, include_outgoing }
}

fn filter_entries(entries: &[Entry], selection: EntrySelection) -> Vec<Entry> {
    entries.iter().copied().filter(|entry| selection.contains_entry(entry)).collect()
}

async fn read_stream(
    fixture: &Fixture,
    EntrySelection { partition, include_outgoing, .. }: EntrySelection,
    read: ReadOptions,
) -> Result<Vec<Entry>, ReadError> {
    let last_height = fixture.validator.lock().store.get_certified_height();
    let options = StreamOptions { from: FROM, read, include_outgoing, include_payloads: false };
    let client = fixture.create_client(MEMBER);
    let mut stream = client.stream_transfers(options).with_partition(partition);
    let mut entries = Vec::new();
    while stream.get_cursor().height <= last_height {
        for transfer in stream.next_page().await? {
            let Receipt { entry, position, merkle_path, proof, .. } = transfer.entry.to_receipt();
            let (first_position, merkle_proof) = (position, merkle_path);
            let range = EntryRange { first_position, entries: vec![entry], merkle_proof };
            range.verify(&proof.header).unwrap();
            entries.push(entry);
        }
    }
    Ok(entries)
}

#[tokio::test]
async fn partition_downloads_only_its_entries_of_the_blocks_in_which_the_member_is_busy() {
    let (fixture, entries) = start_with_history().await;
    let downloaded = Arc::new(Mutex::new(Vec::new()));
    let recorded = downloaded.clone();
    fixture.set_mutation(move |message| {
        if let ServerMessage::AccountEntries(page) = message {
            let sets = page.blocks.iter().flat_map(|block| &block.sets);
            recorded.lock().extend(sets.flat_map(|set| set.entries.clone()));
        }
    });
    let (busy_entries, last_entries) = entries.split_at(entries.len() - LAST_TRANSFER_COUNT);
    let incoming = EntrySelection { include_outgoing: false, ..MEMBER.into() };
    for selection in [select_quarter(0, false), select_quarter(3, true), incoming, MEMBER.into()] {
        let streamed = read_stream(&fixture, selection, PINNED).await.unwrap();
        assert!(streamed.len() > 256 && streamed == filter_entries(&entries, selection));
        let expected = [&filter_entries(busy_entries, selection), last_entries].concat();
        assert!(std::mem::take(&mut *downloaded.lock()) == expected, "{selection:?}");
    }
}

#[tokio::test]
async fn partition_cannot_be_made_to_skip_or_repeat_a_transfer() {
    let (fixture, entries) = start_with_history().await;
    let (selection, store) = (select_quarter(1, true), fixture.validator.lock().store.clone());
    let read_block = |selection: EntrySelection| {
        store.read_account_page(selection, FROM.height, || true).unwrap().unwrap().blocks.remove(0)
    };
    let other_partition = read_block(select_quarter(2, true));
    let other_direction = read_block(select_quarter(1, false));
    let other_account = read_block(EntrySelection { account: AccountId(3), ..selection });
    fn drop_last_set(block: &mut AccountBlock) {
        for entry in block.sets.pop().unwrap().entries {
            let counts = &mut block.buckets.as_mut().unwrap().counts;
            let bucket = Partition::get_bucket(entry.instruction.id) as usize;
            let row =
                if entry.debtor == MEMBER { &mut counts.outgoing } else { &mut counts.incoming };
            (row[bucket], row[0]) = (row[bucket] - 1, row[0] + 1);
        }
    }
    type Alteration = Box<dyn Fn(&mut AccountPage) + Send + Sync>;
    let alterations: [Alteration; 10] = [
        Box::new(|page| drop(page.blocks[0].sets.pop())),
        Box::new(|page| drop(page.blocks.remove(1))),
        Box::new(|page| page.blocks[0].buckets = None),
        Box::new(|page| page.blocks[1] = page.blocks[0].clone()),
        Box::new(|page| page.blocks[0].sets[1] = page.blocks[0].sets[0].clone()),
        // The counts agree with the remaining entries, and have the same sum.
        Box::new(|page| drop_last_set(&mut page.blocks[0])),
        Box::new(|page| page.blocks[0].buckets = page.blocks[1].buckets.clone()),
        Box::new(move |page| page.blocks[0] = other_partition.clone()),
        Box::new(move |page| page.blocks[0] = other_direction.clone()),
        Box::new(move |page| page.blocks[0] = other_account.clone()),
    ];
    for (index, alter) in alterations.into_iter().enumerate() {
        fixture.set_mutation(move |message| {
            if let ServerMessage::AccountEntries(page) = message {
                alter(page);
            }
        });
        let result = read_stream(&fixture, selection, PINNED).await.map(|entries| entries.len());
        assert!(matches!(result, Err(ReadError::InvalidResponse { .. })), "{index}: {result:?}");
        let streamed = read_stream(&fixture, selection, ReadOptions::default()).await.unwrap();
        assert!(streamed == filter_entries(&entries, selection), "{index}");
    }
}
