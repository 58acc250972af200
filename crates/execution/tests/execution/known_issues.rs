//! The README's known issues. Each test panics until its issue is fixed.

use std::sync::Arc;

use pelham_execution::{
    StoreConfig,
    testing::{TestChain, TestValidator, audit_directory},
};
use pelham_faultfs::MemoryFileSystem;
use pelham_storage::{Access, FileSystem};

use crate::{OWN_INDEX, build_chain};

/// Executes `chain` without a checkpoint, and certifies only its last height.
fn execute_without_checkpoint(disk: &Arc<MemoryFileSystem>, chain: &TestChain) -> TestValidator {
    let config = StoreConfig { checkpoint_block_count: 1 << 20, ..StoreConfig::default() };
    let mut validator =
        TestValidator::open(disk.clone(), chain.network.clone(), OWN_INDEX, config).unwrap();
    validator.catch_up(chain, true).unwrap();
    validator
}

#[test]
#[should_panic(expected = "the audit passes")]
fn known_issue_audit_passes_an_erased_certificate_after_the_last_record() {
    let (chain, disk) = (build_chain(5), MemoryFileSystem::new(1));
    execute_without_checkpoint(&disk, &chain);
    let file = disk.open_file("store.history.certificates", Access::Buffered).unwrap();
    file.write_all_at(&[0; 56], 56 * 5).unwrap();
    assert!(audit_directory(disk, chain.network.clone(), OWN_INDEX).is_err(), "the audit passes");
}

#[test]
#[should_panic(expected = "no certificate is requested")]
fn known_issue_certificates_of_a_long_gap_are_never_fetched() {
    let (mut chain, disk) = (TestChain::new(6, 1), MemoryFileSystem::new(1));
    (0..16_400).for_each(|_| chain.add_block(Vec::new()));
    let store = execute_without_checkpoint(&disk, &chain).store;
    let is_served_or_requested = store.get_header_proof(1).is_ok() || store.has_unrestored_data();
    assert!(is_served_or_requested, "no certificate is requested");
}
