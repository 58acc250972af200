//! Atomic groups, through each implementation of the ID set: execution, backfill and the audit.

use pelham_execution::{
    StoreConfig,
    testing::{EUR, TestChain, TestValidator, audit_directory, copy_store_by_snapshot},
};
use pelham_faultfs::MemoryFileSystem;
use pelham_types::{
    AccountId, BlockVersion, CloseReason, Instruction, OPERATOR, Outcome, TransferId,
    ValidatorIndex,
};
use rand::{Rng, SeedableRng, seq::index::sample};
use rand_chacha::ChaCha8Rng;

/// Returns a payment whose ids often collide with earlier ones, and sometimes its close.
fn generate_groups(rng: &mut impl Rng) -> Vec<Instruction> {
    let id_count = rng.random_range(1..=3);
    let mut ids =
        sample(rng, 1500, id_count).into_iter().map(|id| TransferId::from_u128(id as u128));
    let (id, amount) = (ids.next().unwrap(), [1, 1, i64::MAX][rng.random_range(0..3)]);
    let mut instructions = vec![Instruction::new(id, AccountId(1), EUR, amount, &[])];
    instructions.extend(ids.map(|key_id| Instruction::new_key(key_id, id)));
    let close =
        Instruction::new_close(id, CloseReason::Duplicate { related_id: TransferId::max() });
    instructions.extend(rng.random_bool(0.5).then_some(close));
    instructions
}

#[test]
fn every_replay_agrees_on_the_groups_that_a_used_key_skips() {
    let (mut chain, rng) = (TestChain::new(6, 1), &mut ChaCha8Rng::seed_from_u64(1));
    chain.block_version = BlockVersion::V3;
    let funding = Instruction::new(TransferId::nil(), AccountId(0), EUR, 1 << 40, &[]);
    chain.add_block(vec![vec![chain.sign_bundle(OPERATOR, vec![funding], Vec::new())]]);
    chain.block_version = BlockVersion::V4;
    for group_count in [1, 60, 2].repeat(10) {
        let instructions = (0..group_count).flat_map(|_| generate_groups(rng)).collect();
        chain.add_block(vec![vec![chain.sign_bundle(AccountId(0), instructions, Vec::new())]]);
    }
    let entries =
        Vec::from_iter((1..=chain.get_height()).flat_map(|x| &chain.get_block(x).entries));
    for outcome in [Outcome::Recorded, Outcome::Duplicate, Outcome::InsufficientFunds] {
        assert!(entries.iter().any(|entry| entry.outcome == outcome), "no entry is {outcome:?}");
    }

    let (network, config) = (&chain.network, StoreConfig::default());
    let disks = [0, 1].map(MemoryFileSystem::new);
    let open_validator = |index: u16| {
        let disk = disks[usize::from(index)].clone();
        TestValidator::open(disk, network.clone(), ValidatorIndex(index), config).unwrap()
    };
    let mut source = open_validator(0);
    source.execute_heights(&chain, 1..=15, true).unwrap();
    source.write_checkpoint().unwrap();
    source.catch_up(&chain, true).unwrap();
    let report = audit_directory(disks[0].clone(), network.clone(), ValidatorIndex(0)).unwrap();
    assert_eq!(report.entry_count, entries.len() as u64);

    copy_store_by_snapshot(&chain, &source.store, disks[1].clone(), ValidatorIndex(1), config)
        .unwrap();
    let copy = open_validator(1);
    for entry in entries {
        let receipt = copy.store.get_receipt(entry.debtor, entry.instruction.id).unwrap().unwrap();
        assert_eq!(receipt.entry, *entry);
    }
    for height in 1..=chain.get_height() {
        let balances = copy.store.get_balances(Some(height)).unwrap().unwrap().balances;
        assert_eq!(balances, chain.get_block(height).balances);
    }
}

#[test]
fn backfill_gives_the_entry_to_the_copy_of_a_payment_without_a_used_key() {
    let mut chain = TestChain::new(6, 1);
    let funding = Instruction::new(TransferId::nil(), AccountId(0), EUR, 100, &[]);
    chain.add_block(vec![vec![chain.sign_bundle(OPERATOR, vec![funding], Vec::new())]]);
    let [first, second] =
        [1, 2].map(|id| Instruction::new(TransferId::from_u128(id), AccountId(1), EUR, 1, &[]));
    // Both copies of `second` would have the same entry, so the header does not tell them apart.
    let instructions = vec![first, second, Instruction::new_key(first.id, second.id), second];
    chain.add_block(vec![vec![chain.sign_bundle(AccountId(0), instructions, Vec::new())]]);

    let (network, config) = (&chain.network, StoreConfig::default());
    let [source_disk, copy_disk] = [0, 1].map(MemoryFileSystem::new);
    let mut source =
        TestValidator::open(source_disk, network.clone(), ValidatorIndex(0), config).unwrap();
    source.catch_up(&chain, true).unwrap();
    source.write_checkpoint().unwrap();
    copy_store_by_snapshot(&chain, &source.store, copy_disk.clone(), ValidatorIndex(1), config)
        .unwrap();
    let report = audit_directory(copy_disk, network.clone(), ValidatorIndex(1)).unwrap();
    assert_eq!(report.entry_count, 3);
}
