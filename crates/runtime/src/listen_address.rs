//! Chooses the local address for one of this validator's addresses in the genesis.

use std::io::ErrorKind;
use std::net::{IpAddr, Ipv6Addr, SocketAddr, UdpSocket};

/// Returns `configured`, or else the address on which to receive what is sent to `advertised`.
///
/// A machine's own name may resolve to a loopback address, to its previous address or to that of a
/// NAT. So a name stands for its port on every interface.
pub(crate) fn choose_listen_address(configured: Option<&str>, advertised: &str) -> String {
    let name_and_port = advertised.rsplit_once(':').filter(|(host, _)| {
        advertised.parse::<SocketAddr>().is_err() && !host.eq_ignore_ascii_case("localhost")
    });
    match (configured, name_and_port) {
        (Some(address), _) => address.into(),
        (None, None) => advertised.into(),
        (None, Some((_, port))) if UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0)).is_ok() => {
            format!("[::]:{port}")
        }
        (None, Some((_, port))) => format!("0.0.0.0:{port}"),
    }
}

/// Returns the IP address of `listen_address`, if this machine has it. One that has moved may know
/// only its earlier address, and must still reach its peers.
pub(crate) fn choose_source_ip(listen_address: &str) -> Option<IpAddr> {
    let ip = listen_address.parse::<SocketAddr>().ok()?.ip();
    (!is_foreign_address(listen_address)).then_some(ip)
}

/// Returns whether `listen_address` has an IP address that this machine lacks.
pub(crate) fn is_foreign_address(listen_address: &str) -> bool {
    listen_address.parse().is_ok_and(|address: SocketAddr| {
        UdpSocket::bind((address.ip(), 0)).is_err_and(|it| it.kind() == ErrorKind::AddrNotAvailable)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_host_name_becomes_a_wildcard_address() {
        let address: SocketAddr = choose_listen_address(None, "bank.example:7000").parse().unwrap();
        assert!(address.ip().is_unspecified() && address.port() == 7000, "{address}");
        for advertised in ["10.1.2.3:7000", "[fd00::1]:7000", "localhost:7000"] {
            assert_eq!(choose_listen_address(None, advertised), advertised);
        }
        assert_eq!(choose_listen_address(Some("10.0.0.1:1"), "bank.example:7000"), "10.0.0.1:1");
    }
}
