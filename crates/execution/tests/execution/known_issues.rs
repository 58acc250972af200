//! The README's known issues. Each test panics until its issue is fixed.

use pelham_execution::{LOG_NAME, StoreConfig, testing::TestValidator};
use pelham_faultfs::MemoryFileSystem;
use pelham_storage::{Access, FileSystem};
use pelham_types::peer_protocol::{PeerRequest, PeerResponse};

use crate::{OWN_INDEX, build_chain, execute_chain, open_validator};

/// See `journal/survivor-offers-no-snapshot.md`.
#[test]
#[should_panic(expected = "no snapshot is offered")]
fn known_issue_checkpoint_without_its_own_certificate_is_no_snapshot() {
    let chain = build_chain(21);
    let (disk, mut validator) = execute_chain(&chain.copy_prefix(20, 1), true);
    let task = validator.log_block(chain.get_block(21), true).unwrap();
    validator.run_task(task).unwrap();
    validator.write_checkpoint().unwrap();
    let store = open_validator(&disk, &chain).unwrap().store;
    let response = store.handle_peer_request(&PeerRequest::SnapshotHead);
    assert_ne!(response, PeerResponse::SnapshotHead(None), "no snapshot is offered");
}

/// See `journal/unreadable-sectors.md`.
#[test]
#[should_panic(expected = "the validator stops: I/O on store.history.ids failed")]
fn known_issue_unreadable_sector_at_the_end_of_a_growing_file_stops_the_validator() {
    const NAME: &str = "store.history.ids";
    let chain = build_chain(40);
    let (disk, _) = execute_chain(&chain.copy_prefix(20, 1), true);
    let length = disk.open_file(NAME, Access::Buffered).unwrap().get_length().unwrap();
    assert!(disk.fail_reads_and_partial_writes_at(NAME, length - 1));
    let run_validator = || {
        let mut validator = open_validator(&disk, &chain)?;
        validator.catch_up(&chain, true)?;
        validator.write_checkpoint()
    };
    if let Err(error) = run_validator().or_else(|_| run_validator()) {
        panic!("the validator stops: {error}");
    }
}

/// See `journal/restart-refusal-overstated-the-loss.md`.
#[test]
#[should_panic(expected = "counts as lost, and is readable")]
fn known_issue_network_restart_counts_readable_heights_after_a_lost_segment_as_lost() {
    let (chain, disk) = (build_chain(100), MemoryFileSystem::new(1));
    let config = StoreConfig { segment_bytes: Some(64 << 10), ..StoreConfig::with_small_limits() };
    let mut validator =
        TestValidator::open(disk.clone(), chain.network.clone(), OWN_INDEX, config).unwrap();
    validator.catch_up(&chain, true).unwrap();
    validator.write_checkpoint().unwrap();
    let store = &validator.store;
    disk.open_file("log.00000001.segment", Access::Buffered).unwrap().set_length(0).unwrap();
    store.archive.set_segment_lost(LOG_NAME, 1, true).unwrap();
    let heights = Vec::from_iter(store.find_lost_heights(|| false).ranges.into_iter().flatten());
    assert!(heights.iter().any(|height| store.get_block(*height).is_err()));
    for height in heights {
        assert!(
            store.get_block(height).is_err(),
            "height {height} counts as lost, and is readable"
        );
    }
}
