//! The mesh's parameters in one epoch.

use pelham_config::ValidatorConfig;
use pelham_crypto::signature::SigningKey;
use pelham_mesh::{MeshConfig, MeshPeer};
use pelham_types::{Network, TimingPolicy, ValidatorIndex, ValidatorInfo, frame::MESH_VERSION};
use pelham_validator::transport;

use crate::listen_address::choose_listen_address;

/// Returns the parameters of validator `own_index`, which is in `network`'s validator set.
pub(crate) fn build_mesh_config(
    config: &ValidatorConfig,
    timing: &TimingPolicy,
    network: &Network,
    own_index: ValidatorIndex,
    identity_key: &SigningKey,
) -> MeshConfig {
    let build_peer = |(index, validator_info): (_, &Option<ValidatorInfo>)| {
        let validator_info = validator_info.as_ref()?;
        let address = network.get_addresses(index, validator_info).mesh_address;
        Some(MeshPeer { address, public_key: validator_info.validator_key.0 })
    };
    let peers: Vec<_> = ValidatorIndex::enumerate(&network.epoch.validator_set.validators)
        .map(build_peer)
        .collect();
    let own_address = peers[usize::from(own_index)].as_ref().map_or("", |peer| &peer.address);
    MeshConfig {
        endpoint: transport::build_endpoint_config(network.bounds, timing, own_index),
        wire_version: MESH_VERSION,
        network_id: network.id.0,
        key_seed: identity_key.to_bytes().into(),
        listen_address: choose_listen_address(config.mesh_listen_address.as_deref(), own_address),
        peers,
        drain_interval_us: timing.drain_interval_us,
        resolver: None,
        packet_filter: None,
    }
}
