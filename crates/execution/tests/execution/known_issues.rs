//! A checkpoint without its own certificate leaves a snapshot to offer.

use pelham_types::peer_protocol::{PeerRequest, PeerResponse};

use crate::{build_chain, execute_chain, open_validator};

#[test]
fn store_offers_a_snapshot_although_its_checkpoint_has_no_certificate() {
    let chain = build_chain(21);
    let (disk, mut validator) = execute_chain(&chain.copy_prefix(20, 1), true);
    let task = validator.log_block(chain.get_block(21), true).unwrap();
    validator.run_task(task).unwrap();
    validator.write_checkpoint().unwrap();
    let store = open_validator(&disk, &chain).unwrap().store;
    let response = store.handle_peer_request(&PeerRequest::SnapshotHead);
    assert_ne!(response, PeerResponse::SnapshotHead(None), "no snapshot is offered");
}
