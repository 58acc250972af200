//! The mesh's configuration.

use crate::{Identity, NetworkError, PublicKey};

/// One validator of the mesh.
#[derive(Clone, Debug)]
pub struct MeshPeer {
    /// The `host:port` at which the validator receives both TCP and UDP.
    pub address: String,
    /// The key with which the validator authenticates.
    pub public_key: PublicKey,
}

/// What carries the mesh's frames. All validators of a network must use the same.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Transport {
    /// Encrypted UDP datagrams.
    #[default]
    Udp,
    /// TCP with a standby connection; only probes and bare acknowledgements use UDP. It suits
    /// networks that rate-limit UDP or require TCP's congestion control. It is off because every
    /// outage uses up a connection, so that repeated outages delay rejoining by a handshake. See
    /// `journal/transport.md`.
    Tcp,
}

/// The parameters of [`Mesh::start`](super::Mesh::start).
#[derive(Clone, Debug)]
pub struct MeshConfig {
    /// This validator's index in `peers`.
    pub own_index: usize,
    /// This validator's key and network id.
    pub identity: Identity,
    /// The local `host:port` to bind, for both TCP and UDP.
    pub listen_address: String,
    /// All validators, this one included.
    pub peers: Vec<MeshPeer>,
    /// Default [`Transport::Udp`].
    pub transport: Transport,
    /// The longest round trip between two validators. Default 80.
    pub round_trip_ms: u64,
    /// The shortest interval between two wake-ups for input. Longer intervals save CPU and delay a
    /// frame by half the interval on average. Default 4, at most 20.
    pub drain_interval_ms: u64,
    /// The input rate, divided equally among the validators, above which a peer's socket is left
    /// unread. Each frame and short packet counts as a further 8 KiB. Default 1 GB/s.
    pub max_input_bytes_per_second: u64,
}

impl MeshConfig {
    /// Returns a configuration with default timing and limits.
    pub fn new(
        own_index: usize,
        identity: Identity,
        listen_address: String,
        peers: Vec<MeshPeer>,
    ) -> Self {
        Self {
            own_index,
            identity,
            listen_address,
            peers,
            transport: Transport::default(),
            round_trip_ms: 80,
            drain_interval_ms: 4,
            max_input_bytes_per_second: 1_000_000_000,
        }
    }

    pub(super) fn check_values(&self) -> Result<(), NetworkError> {
        let own_key = self.peers.get(self.own_index).map(|peer| peer.public_key);
        if own_key != Some(self.identity.get_public_key()) {
            return Err(NetworkError::InvalidConfig(format!(
                "peers[{}] must hold the public key of identity",
                self.own_index
            )));
        }
        let ranges = [
            ("the number of peers", self.peers.len() as u64, 1..=u64::from(u16::MAX)),
            ("round_trip_ms", self.round_trip_ms, 0..=60_000),
            ("drain_interval_ms", self.drain_interval_ms, 0..=20),
            ("max_input_bytes_per_second", self.max_input_bytes_per_second, 1 << 20..=1 << 40),
        ];
        match ranges.into_iter().find(|(_, value, range)| !range.contains(value)) {
            Some((name, value, range)) => Err(NetworkError::InvalidConfig(format!(
                "{name} is {value}, but must be in {range:?}"
            ))),
            None => Ok(()),
        }
    }
}
