//! The store against a chain that was executed in memory.

#![allow(clippy::unwrap_used, reason = "test helpers")]

mod audit;
mod certificate_gaps;
mod configuration;
mod damage;
mod groups;
mod idle_heights;
mod largest_items;
mod old_entries;
mod old_ids;
mod peer_requests;
mod reads;
mod recovery;
mod repair;
mod repair_cost;
mod scheme;
mod tentative;
mod upgrade;

use std::sync::Arc;

use pelham_execution::{
    Store, StoreConfig, StoreError,
    testing::{TestChain, TestValidator},
};
use pelham_faultfs::MemoryFileSystem;
use pelham_types::{Height, ValidatorIndex, client_protocol::Cursor};

const OWN_INDEX: ValidatorIndex = ValidatorIndex(2);

fn build_chain(block_count: usize) -> TestChain {
    let mut chain = TestChain::new(6, 1);
    chain.add_random_blocks(block_count);
    chain
}

fn open_validator(
    disk: &Arc<MemoryFileSystem>,
    chain: &TestChain,
) -> Result<TestValidator, StoreError> {
    let config = StoreConfig::with_small_limits();
    TestValidator::open(disk.clone(), chain.network.clone(), OWN_INDEX, config)
}

/// Returns a disk and a validator that has executed, certified and checkpointed `chain`.
fn execute_chain(chain: &TestChain, has_chunks: bool) -> (Arc<MemoryFileSystem>, TestValidator) {
    let disk = MemoryFileSystem::new(1);
    let mut validator = open_validator(&disk, chain).unwrap();
    validator.catch_up(chain, has_chunks).unwrap();
    validator.write_checkpoint().unwrap();
    (disk, validator)
}

/// Asserts that each read of `height` equals the chain's value, unless it returns an error.
fn check_height(store: &Store, chain: &TestChain, height: Height) -> Result<(), StoreError> {
    let expected = chain.get_block(height);
    // Runs of adjacent entries, interrupted by ids that only other debtors have used.
    if let Some(debtor) = expected.entries.first().map(|entry| entry.debtor) {
        let ids: Vec<_> = expected.entries.iter().map(|entry| entry.instruction.id).collect();
        let sequences = Vec::from_iter(store.find_sequences(debtor, &ids)?.into_iter().flatten());
        let ranges = store.prove_leading_entries(&sequences)?.0.ranges;
        ranges.iter().for_each(|range| range.verify(&expected.header).unwrap());
        let own_entries = expected.entries.iter().filter(|entry| entry.debtor == debtor);
        assert!(ranges.iter().flat_map(|range| &range.entries).eq(own_entries));
    }
    let block = store.get_block(height)?.unwrap();
    assert_eq!((&block.header, &block.entries), (&expected.header, &expected.entries));
    let balances = store.get_balances(Some(height))?.unwrap();
    assert_eq!((&balances.balances, balances.proof.header), (&expected.balances, expected.header));
    balances.proof.follow_chain(&chain.network.id).unwrap();
    for (position, entry) in (0..).zip(&expected.entries) {
        let cursor = store.find_transfer(entry.debtor, entry.instruction.id)?;
        assert_eq!(cursor, Some(Cursor { height, position }));
    }
    Ok(())
}

fn check_certified_heights(store: &Store, chain: &TestChain) {
    (1..=store.get_certified_height()).for_each(|x| check_height(store, chain, x).unwrap());
}
