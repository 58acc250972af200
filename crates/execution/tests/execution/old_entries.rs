//! Receipts and account pages of heights that are not in memory.

use pelham_execution::{LOG_NAME, Store, testing::TestChain};
use pelham_faultfs::MemoryFileSystem;
use pelham_storage::{Access, FileSystem};
use pelham_types::{AccountId, BlockVersion, Entry, EntrySelection, Height, Partition, wire};

use crate::execute_chain;

const RARE_ACCOUNT: AccountId = AccountId(5);

/// Adds one block of member 1's transfers. Those at `rare_positions` pay [`RARE_ACCOUNT`].
fn add_block(chain: &mut TestChain, entry_count: usize, rare_positions: &[usize]) {
    let mut bundles = Vec::new();
    for start in (0..entry_count).step_by(256) {
        let generated = chain.generate_bundle(AccountId(1), (entry_count - start).min(256), 0);
        let mut instructions = generated.bundle.instructions;
        for (position, instruction) in (start..).zip(&mut instructions) {
            instruction.creditor =
                if rare_positions.contains(&position) { RARE_ACCOUNT } else { AccountId(2) };
        }
        bundles.push(chain.sign_bundle(AccountId(1), instructions, Vec::new()));
    }
    chain.add_block(Vec::from_iter((entry_count > 0).then_some(bundles)));
}

fn check_receipts(store: &Store, chain: &TestChain) {
    for block in (1..=chain.get_height()).rev().map(|height| chain.get_block(height)) {
        for (position, entry) in (0..).zip(&block.entries) {
            let receipt = store.get_receipt(entry.debtor, entry.instruction.id).unwrap().unwrap();
            assert_eq!(
                (receipt.entry, receipt.position, receipt.proof.header),
                (*entry, position, block.header)
            );
            let root = receipt.merkle_path.compute_root(
                block.entries.len(),
                position as usize,
                &[entry.hash_leaf()],
            );
            assert_eq!(root, Some(block.header.outcomes_root));
        }
    }
}

/// Makes every rebuild of a block fail.
fn truncate_log(disk: &MemoryFileSystem) {
    for name in disk.list_files().unwrap().iter().filter(|name| name.starts_with(LOG_NAME)) {
        disk.open_file(name, Access::Buffered).unwrap().set_length(0).unwrap();
    }
}

#[test]
fn receipts_need_no_rebuilt_block_at_any_block_size() {
    let mut chain = TestChain::new(6, 1);
    for entry_count in [1, 0, 0, 31, 32, 33, 0, 64, 65, 1000, 2, 0, 257, 200] {
        add_block(&mut chain, entry_count, &[]);
    }
    let (disk, validator) = execute_chain(&chain, true);
    truncate_log(&disk);
    assert!(validator.store.get_block(10).is_err());
    // Later searches interpolate from this one's result.
    let first = chain.get_block(1).entries[0];
    validator
        .store
        .get_receipt(first.debtor, first.instruction.id)
        .unwrap()
        .unwrap()
        .verify(&chain.network)
        .unwrap();
    check_receipts(&validator.store, &chain);
}

#[test]
fn damaged_entry_table_is_an_error_and_never_a_wrong_receipt() {
    let mut chain = TestChain::new(6, 1);
    (0..3).for_each(|_| add_block(&mut chain, 200, &[40]));
    let (disk, validator) = execute_chain(&chain, true);
    let file = disk.open_file("store.history.records", Access::Buffered).unwrap();
    let mut bytes = vec![0; file.get_length().unwrap() as usize];
    file.read_exact_at(&mut bytes, 0).unwrap();
    let leaf = pelham_types::wire::to_bytes(&chain.get_block(1).entries[40]);
    let offset = bytes.windows(leaf.len()).position(|window| window == leaf).unwrap();
    assert!(disk.corrupt_byte("store.history.records", offset as u64 + 25));
    assert!(validator.store.read_account_page(RARE_ACCOUNT, 1, || false).is_err());
    for (position, entry) in chain.get_block(1).entries.iter().enumerate() {
        let result = validator.store.get_receipt(entry.debtor, entry.instruction.id);
        assert_eq!(result.is_err(), (32..64).contains(&position));
    }
}

#[test]
fn account_page_holds_exactly_its_entries_in_few_bytes() {
    let mut chain = TestChain::new(6, 1);
    for height in 1..=90 {
        match height {
            3 | 40 | 41 | 77 => add_block(&mut chain, 600, &[height]),
            20 => add_block(&mut chain, 600, &[0, 3, 31, 32, 400, 599]),
            _ => add_block(&mut chain, height % 3 * 100, &[]),
        }
    }
    let (disk, mut validator) = execute_chain(&chain, true);
    (1..90).for_each(|height| _ = validator.run_task(chain.certify_height(height)).unwrap());
    truncate_log(&disk);
    for (first_height, is_time_up) in (1..=90).flat_map(|height| [(height, false), (height, true)])
    {
        let page = validator
            .store
            .read_account_page(RARE_ACCOUNT, first_height, || is_time_up)
            .unwrap()
            .unwrap();
        let next_height = [3, 20, 40, 41, 77].into_iter().find(|height| *height >= first_height);
        let last_height: Height = next_height.filter(|_| is_time_up).unwrap_or(90);
        assert_eq!(page.end.proof.header.height, last_height);
        let is_own = |entry: &&Entry| entry.has_party(RARE_ACCOUNT);
        let expected =
            (first_height..=last_height).flat_map(|x| &chain.get_block(x).entries).filter(is_own);
        let sets = page.blocks.iter().flat_map(|block| &block.sets);
        assert!(sets.flat_map(|set| &set.entries).eq(expected.clone()));
        assert!(wire::to_bytes(&page).len() < 1200 + 700 * expected.count());
    }
    assert_eq!(validator.store.read_account_page(RARE_ACCOUNT, 91, || false).unwrap(), None);
}

#[test]
fn page_of_a_partition_is_the_same_from_memory_and_from_disk() {
    let mut chain = TestChain::new(6, 1);
    add_block(&mut chain, 1000, &Vec::from_iter((0..200).chain(700..900)));
    let partition = Partition::new(1, 3).unwrap();
    let selection = EntrySelection { partition, ..RARE_ACCOUNT.into() };
    let read_first_block = |chain: &TestChain| {
        let (_, mut validator) = execute_chain(chain, true);
        _ = validator.run_task(chain.certify_height(1)).unwrap();
        validator.store.read_account_page(selection, 1, || true).unwrap().unwrap().blocks.remove(0)
    };
    let cached = read_first_block(&chain);
    (0..2).for_each(|_| add_block(&mut chain, 1000, &[]));
    assert_eq!(read_first_block(&chain), cached);
    let expected = chain.get_block(1).entries.iter().filter(|x| selection.contains_entry(x));
    assert!(cached.sets.iter().flat_map(|set| &set.entries).eq(expected));
}

#[test]
fn account_page_starts_only_after_a_version_2_header() {
    let mut chain = TestChain::new(6, 1);
    for version in [BlockVersion::V1, BlockVersion::V1, BlockVersion::V2, BlockVersion::V2] {
        chain.block_version = version;
        add_block(&mut chain, 10, &[1]);
    }
    let store = execute_chain(&chain, true).1.store;
    let has_page =
        |height| store.read_account_page(RARE_ACCOUNT, height, || false).unwrap().is_some();
    assert_eq!([1, 2, 3, 4].map(has_page), [false, false, false, true]);
}

#[test]
fn runs_of_ids_have_the_sequences_that_the_index_has() {
    let mut chain = TestChain::new(6, 1);
    [300, 3, 700, 21].into_iter().for_each(|entry_count| add_block(&mut chain, entry_count, &[]));
    let store = &execute_chain(&chain, true).1.store;
    let entries = (1..=4).flat_map(|height| &chain.get_block(height).entries);
    let ids = Vec::from_iter(entries.map(|entry| entry.instruction.id));
    let get_id = |sequence: u64| ids.get(sequence as usize).copied().unwrap_or_default();
    let runs: [&[_]; _] = [
        &[0..128, 128..256],
        &[250..520, 2000..2001],
        &[700..702, 10..40, 5..30, 1020..1030],
        &[5000..5001, 0..20],
    ];
    for run in runs {
        let sequences = Vec::from_iter(run.iter().cloned().flatten());
        let run_ids = Vec::from_iter(sequences.iter().copied().map(get_id));
        let expected = Vec::from_iter(sequences.into_iter().map(|x| (x < 1024).then_some(x)));
        assert_eq!(store.find_sequences(AccountId(1), &run_ids).unwrap(), expected);
        assert!(store.find_sequences(AccountId(2), &run_ids).unwrap().iter().all(Option::is_none));
    }
}
