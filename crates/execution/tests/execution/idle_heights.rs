//! A height stores no item for an account that it does not touch.

use pelham_execution::{
    StoreConfig,
    testing::{TestChain, TestValidator, audit_directory},
};
use pelham_faultfs::MemoryFileSystem;
use pelham_storage::FileSystem;
use pelham_types::{BlockVersion, NewMember, OPERATOR, Operation};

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

/// Returns the bytes that 20 heights write after `member_count` members were added. Each has
/// `transfer_count` transfers.
fn measure_height_bytes(member_count: u16, transfer_count: usize) -> u64 {
    let mut chain = TestChain::new(6, 1);
    chain.time_offset_ms = 1_000_000;
    let members = Vec::from_iter((0..member_count).map(build_new_member));
    let bundles =
        members.chunks(1000).map(|x| chain.sign_operation(Operation::AddMembers(x.into())));
    chain.add_block(vec![bundles.collect()]);
    assert_eq!(chain.get_block(1).balances.len(), 6 + usize::from(member_count));
    let (disk, config) = (MemoryFileSystem::new(1), StoreConfig::default());
    let mut validator =
        TestValidator::open(disk.clone(), chain.network.clone(), OWN_INDEX, config).unwrap();
    validator.catch_up(&chain, true).unwrap();
    let written_bytes = disk.get_written_bytes();
    for _ in 0..20 {
        let bundles =
            Vec::from_iter((0..transfer_count).map(|_| chain.generate_bundle(OPERATOR, 1, 0)));
        chain.add_block(vec![bundles]);
    }
    validator.catch_up(&chain, true).unwrap();
    disk.get_written_bytes() - written_bytes
}

#[test]
fn height_takes_the_same_space_for_any_number_of_untouched_accounts() {
    for transfer_count in [0, 1] {
        let [few_bytes, many_bytes] =
            [0, 10_000].map(|count| measure_height_bytes(count, transfer_count));
        // Only the state's Merkle path grows, by at most one digest for each level.
        assert!(many_bytes <= few_bytes + 20 * 14 * 32, "{few_bytes} and {many_bytes} bytes");
    }
}

fn build_new_member(index: u16) -> NewMember {
    let identity = pelham_types::MemberIdentity {
        name: format!("Bank {index}"),
        bic: None,
        clearing_id: None,
    };
    let key = pelham_crypto::signature::SigningKey::generate(&mut rand::rng()).get_public_key();
    NewMember { identity, key, id_element: None }
}
