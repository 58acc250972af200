//! Finds the holders whose service address does not answer, although their mesh link may.
//!
//! Their chunks cannot be fetched, so they must not count toward `disk_loss_margin`. Peers' connections
//! are idle or closed until a chunk is needed, so only a probe shows that beforehand.

use std::{net::IpAddr, sync::Arc, time::Duration};

use pelham_tls::{Identity, stream::connect_from};
use pelham_types::ValidatorIndex;
use tokio::time::sleep;

use super::SharedStatus;

/// The mean time between two probes of working peers. Each is a TLS handshake, of under 1 ms of CPU time.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// The time between two probes of a peer that has failed the last one.
const RETRY_INTERVAL: Duration = Duration::from_secs(2);

/// Starts one task for each other index of the genesis. They take turns, from the next index on.
pub(crate) fn start_service_probes(
    status: &Arc<SharedStatus>,
    identity: &Identity,
    source_ip: Option<IpAddr>,
) {
    let mut peers = Vec::from_iter(status.get_network().genesis_bounds.iter_members());
    peers.retain(|peer| *peer != status.own_index);
    peers.sort_by_key(|peer| *peer < status.own_index);
    let period = PROBE_INTERVAL * peers.len() as u32;
    for (position, peer) in (1..).zip(peers) {
        let (status, identity) = (status.clone(), identity.clone());
        tokio::spawn(async move {
            sleep(PROBE_INTERVAL * position).await;
            loop {
                let is_working = probe_peer(&status, &identity, source_ip, peer).await;
                sleep(if is_working { period } else { RETRY_INTERVAL }).await;
            }
        });
    }
}

/// Records the result, and returns whether the handshake has succeeded.
async fn probe_peer(
    status: &SharedStatus,
    identity: &Identity,
    source_ip: Option<IpAddr>,
    peer: ValidatorIndex,
) -> bool {
    let network = status.get_network();
    let Some(validator) = network.epoch.validator_set.get_validator(peer) else { return false };
    let address = network.get_addresses(peer, validator).service_address;
    let result = connect_from(source_ip, &address, identity, &validator.validator_key.0).await;
    let mut failing = status.failing_services.lock();
    match &result {
        Ok(_) => failing.remove(peer),
        Err(error) if failing.insert(peer) => {
            tracing::info!(peer = peer.0, address, %error, "a peer's service address does not answer");
        }
        Err(_) => {}
    }
    result.is_ok()
}
