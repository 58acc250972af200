//! The README's known issues. Each test panics until its issue is fixed.

use pelham_types::peer_protocol::{PeerRequest, PeerResponse};

use crate::{build_chain, execute_chain, open_validator};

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
