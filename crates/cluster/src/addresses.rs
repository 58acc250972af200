//! Assignment of addresses to validators.

use std::{
    net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket},
    ops::Range,
};

use rand::seq::SliceRandom;

use crate::ClusterError;

/// Below the ephemeral range, so that no outgoing connection takes a stopped validator's port.
const PORT_RANGE: Range<u16> = 10_000..32_000;
/// One port that reserves the block, and three ports for each of 21 validators.
const BLOCK_PORT_COUNT: u16 = 64;

/// Where the validators listen.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Addresses {
    /// Free ports on 127.0.0.1.
    Loopback,
    /// Free ports, with validator `i` on `127.77.(i / 250).(i % 250 + 1)`.
    DistinctLoopback,
    /// One host for each validator. A host's first validator uses `base_port` for frames, the next
    /// port for clients, and the one after it on loopback for status; its second the next three.
    Hosts {
        /// Host names or IPv4 addresses, by validator index.
        hosts: Vec<String>,
        /// The lowest port.
        base_port: u16,
    },
}

/// One validator's addresses.
pub(crate) struct Endpoints {
    pub mesh_address: String,
    pub service_address: String,
    pub status_address: SocketAddr,
}

impl Endpoints {
    fn new(host: &str, first_port: u16) -> Self {
        Self {
            mesh_address: format!("{host}:{first_port}"),
            service_address: format!("{host}:{}", first_port + 1),
            status_address: (Ipv4Addr::LOCALHOST, first_port + 2).into(),
        }
    }
}

impl Addresses {
    /// Returns each validator's endpoints, and the listeners that reserve their port blocks against
    /// other clusters.
    pub(crate) fn assign_endpoints(
        &self,
        validator_count: usize,
    ) -> Result<(Vec<Endpoints>, Vec<TcpListener>), ClusterError> {
        let Self::Hosts { hosts, base_port } = self else {
            let (ports, reservations) = reserve_ports(validator_count)?;
            let endpoints = ports.into_iter().enumerate().map(|(index, port)| match self {
                Self::Loopback => Endpoints::new("127.0.0.1", port),
                _ => Endpoints::new(&format!("127.77.{}.{}", index / 250, index % 250 + 1), port),
            });
            return Ok((endpoints.collect(), reservations));
        };
        if hosts.len() != validator_count {
            return Err(ClusterError::HostCount { host_count: hosts.len(), validator_count });
        }
        let endpoints = hosts.iter().enumerate().map(|(index, host)| {
            let earlier_count = hosts[..index].iter().filter(|other| *other == host).count();
            Endpoints::new(host, base_port + 3 * earlier_count as u16)
        });
        Ok((endpoints.collect(), Vec::new()))
    }
}

/// Returns the first of three consecutive free ports for each validator.
fn reserve_ports(validator_count: usize) -> Result<(Vec<u16>, Vec<TcpListener>), ClusterError> {
    let mut blocks: Vec<u16> = PORT_RANGE.step_by(BLOCK_PORT_COUNT.into()).collect();
    blocks.shuffle(&mut rand::rng());
    let (mut first_ports, mut reservations) = (Vec::new(), Vec::new());
    for block in blocks {
        let ports = block + 1..block + BLOCK_PORT_COUNT;
        let Ok(reservation) = TcpListener::bind((Ipv4Addr::LOCALHOST, block)) else { continue };
        if !ports.clone().all(is_port_free) {
            continue;
        }
        reservations.push(reservation);
        first_ports.extend(ports.step_by(3));
        if first_ports.len() >= validator_count {
            first_ports.truncate(validator_count);
            return Ok((first_ports, reservations));
        }
    }
    Err(ClusterError::NoFreePorts)
}

fn is_port_free(port: u16) -> bool {
    // The wildcard address conflicts with a socket on any loopback address.
    let address = (Ipv4Addr::UNSPECIFIED, port);
    UdpSocket::bind(address).is_ok() && TcpListener::bind(address).is_ok()
}
