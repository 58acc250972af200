//! Certificates for the heights that a validator has executed without any.

use std::sync::Arc;

use pelham_execution::testing::TestChain;
use pelham_types::peer_protocol::{PeerRequest, PeerResponse};

use crate::{Behavior, Cluster, wait_until};

#[tokio::test]
async fn a_gap_gets_a_certificate_from_the_only_peer_that_has_one() {
    let mut chain = TestChain::new(6, 1);
    (0..4200).for_each(|_| chain.add_block(Vec::new()));
    let cluster = Cluster::start(&chain, &[]).await;
    let certified = chain.certify_header(chain.get_block(7).header);
    assert!(cluster.nodes[4].store.add_fetched_certificate(1..4096, &certified).unwrap());
    cluster.set_behavior([1], Behavior::Deleted);
    let (sync, store) = (Arc::clone(&cluster.nodes[0].sync), &cluster.nodes[0].store);
    let expected = PeerResponse::Certificate(Box::new(certified));
    tokio::select! {
        error = sync.run_repair() => panic!("{error}"),
        () = wait_until(|| store.handle_peer_request(&PeerRequest::Certificate(1)) == expected) => {}
    }
}
