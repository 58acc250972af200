//! A block with only clock readings stores no item for each account.

use pelham_execution::{
    StoreConfig,
    testing::{TestChain, TestValidator, audit_directory},
};
use pelham_faultfs::MemoryFileSystem;
use pelham_storage::FileSystem;
use pelham_types::{BlockVersion, wire};

use crate::{OWN_INDEX, check_certified_heights, execute_chain, open_validator};

#[test]
fn state_of_each_idle_height_verifies_after_an_upgrade_and_a_restart() {
    let mut chain = TestChain::new(6, 1);
    chain.block_version = BlockVersion::V1;
    chain.add_random_blocks(10);
    (chain.block_version, chain.time_offset_ms) = (BlockVersion::V4, 1_000_000);
    (0..10).for_each(|_| chain.add_block(Vec::new()));
    chain.add_random_blocks(10);
    (0..240).for_each(|_| chain.add_block(Vec::new()));
    let (disk, _) = execute_chain(&chain, true);
    (0..10).for_each(|_| chain.add_block(Vec::new()));
    let mut validator = open_validator(&disk, &chain).unwrap();
    validator.catch_up(&chain, false).unwrap();
    validator.write_checkpoint().unwrap();

    for height in 11..=chain.get_height() {
        let proof = validator.store.get_state_proof(height).unwrap().unwrap();
        proof.verify(&chain.get_block(height).header).unwrap();
    }
    check_certified_heights(&validator.store, &chain);
    let report = audit_directory(disk, chain.network.clone(), OWN_INDEX).unwrap();
    assert_eq!(report.unrepaired_batch_count, 0);
}

#[test]
fn idle_height_takes_the_same_space_for_any_number_of_accounts() {
    let [(few_bytes, few_state_bytes), (many_bytes, many_state_bytes)] = [0, 100].map(|count| {
        let mut chain = TestChain::new(6, 1);
        chain.time_offset_ms = 1_000_000;
        let bundles = (0..count).map(|index| chain.sign_operation(build_new_member(index)));
        chain.add_block(vec![bundles.collect()]);
        let (disk, config) = (MemoryFileSystem::new(1), StoreConfig::default());
        let mut validator =
            TestValidator::open(disk.clone(), chain.network.clone(), OWN_INDEX, config).unwrap();
        validator.catch_up(&chain, true).unwrap();
        let written_bytes = disk.get_written_bytes();
        (0..20).for_each(|_| chain.add_block(Vec::new()));
        validator.catch_up(&chain, true).unwrap();
        let state = validator.store.get_state_proof(chain.get_height()).unwrap().unwrap();
        (disk.get_written_bytes() - written_bytes, wire::to_bytes(&state).len() as u64)
    });
    let growth_bytes = many_state_bytes - few_state_bytes;
    assert!(growth_bytes > 1000, "the members were not added");
    assert!(many_bytes < few_bytes + growth_bytes, "{few_bytes} and {many_bytes} bytes");
}

fn build_new_member(index: u8) -> pelham_types::Operation {
    let identity = pelham_types::MemberIdentity {
        name: format!("Bank {index}"),
        bic: None,
        clearing_id: None,
    };
    let key = pelham_crypto::signature::SigningKey::generate(&mut rand::rng()).get_public_key();
    pelham_types::Operation::AddMember { identity, key }
}
