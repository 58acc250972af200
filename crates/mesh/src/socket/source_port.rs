//! Selects the port from which a link sends.
//!
//! A NAT forwards each flow to the inner address that it chose for the flow's first packet, and
//! heartbeats keep that choice alive. A peer whose inner address has changed, as a restarted
//! container's does, receives only a new flow. Its own packets still arrive, but not from its
//! configured address, which the old flow occupies. A dormant link that sees this adds an ephemeral
//! source port, and keeps only that one once it works.
//!
//! Anyone can cause that with a copied packet. So a dormant link always uses the listening port too,
//! and one that becomes dormant on an ephemeral port returns to the listening port (I3).

use std::{mem, net::UdpSocket};

/// The least time between two new ephemeral ports of one link.
const RENEWAL_INTERVAL_US: u64 = 4_000_000;

#[derive(Default)]
pub(super) struct SourcePort {
    pub ephemeral_socket: Option<UdpSocket>,
    /// Whether an authentic packet has come from another address than the link's destination since
    /// the last update.
    pub has_translated_packet: bool,
    is_dormant: bool,
    /// Whether the link had an ephemeral port when it last became dormant.
    has_ephemeral_port_failed: bool,
    next_renewal_us: u64,
}

impl SourcePort {
    pub fn is_listening_port_used(&self) -> bool {
        self.is_dormant || self.ephemeral_socket.is_none()
    }

    pub fn update_ports(
        &mut self,
        now_us: u64,
        is_dormant: bool,
        open_socket: impl FnOnce() -> Option<UdpSocket>,
    ) {
        match (mem::replace(&mut self.is_dormant, is_dormant), is_dormant) {
            (false, true) => self.has_ephemeral_port_failed = self.ephemeral_socket.is_some(),
            (true, false) if self.has_ephemeral_port_failed => self.ephemeral_socket = None,
            _ => {}
        }
        if mem::take(&mut self.has_translated_packet)
            && is_dormant
            && now_us >= self.next_renewal_us
        {
            (self.ephemeral_socket, self.next_renewal_us) =
                (open_socket(), now_us + RENEWAL_INTERVAL_US);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ephemeral_port_needs_a_translated_peer_and_never_keeps_a_link_dormant() {
        let mut ports = SourcePort::default();
        // Each row is the dormancy, a translated packet, and the use of the listening and an ephemeral port.
        let steps = [
            (false, true, (true, false)),
            (true, false, (true, false)),
            (true, true, (true, true)),
            (false, true, (false, true)),
            (true, true, (true, true)),
            (false, true, (true, false)),
        ];
        for (step, (is_dormant, has_translated_packet, expected)) in (0..).zip(steps) {
            ports.has_translated_packet = has_translated_packet;
            let open_socket = || UdpSocket::bind("127.0.0.1:0").ok();
            ports.update_ports(step * RENEWAL_INTERVAL_US, is_dormant, open_socket);
            let actual = (ports.is_listening_port_used(), ports.ephemeral_socket.is_some());
            assert_eq!(actual, expected, "step {step}");
        }
    }
}
