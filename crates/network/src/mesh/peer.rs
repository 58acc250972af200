//! Joins one peer's link, keys and sockets.

use std::net::{SocketAddr, UdpSocket};

use super::cipher::{ENVELOPE_BYTES, Envelope, OVERHEAD_BYTES};
use super::handshake::SessionKeys;
use super::input::PeerLimits;
use super::link::{Content, Link, LinkClock, LinkTiming, Transmit};
use super::session::Session;
use super::tcp::ConnectionSet;
use super::udp::{MAX_BATCH_BYTES, UdpPort, UdpRoute};
use super::{LinkStatus, MeshConfig, MeshEvent, Transport};

pub(super) struct Peer {
    peer_index: usize,
    own_index: u16,
    pub(super) link: Link,
    /// `None` until the first handshake.
    session: Option<Session>,
    /// `Some` under [`Transport::Tcp`].
    pub(super) connections: Option<ConnectionSet>,
    pub(super) limits: PeerLimits,
    counters: LinkStatus,
}

impl Peer {
    pub(super) fn new(
        config: &MeshConfig,
        peer_index: usize,
        timing: LinkTiming,
        limits: PeerLimits,
    ) -> Self {
        Self {
            peer_index,
            own_index: config.own_index as u16,
            link: Link::new(peer_index, timing),
            session: None,
            connections: (config.transport == Transport::Tcp).then(ConnectionSet::default),
            limits,
            counters: LinkStatus::default(),
        }
    }

    pub(super) fn get_status(&self) -> LinkStatus {
        LinkStatus {
            is_up: self.link.is_up(),
            is_isolated: self.get_dedicated_socket().is_some(),
            retained_bytes: self.link.get_retained_bytes(),
            ..self.counters
        }
    }

    pub(super) fn get_deadline_us(&self) -> u64 {
        if self.session.is_some() { self.link.get_deadline_us() } else { u64::MAX }
    }

    pub(super) fn get_dedicated_socket(&self) -> Option<&UdpSocket> {
        self.session.as_ref()?.route.get_dedicated_socket()
    }

    pub(super) fn count_handshake(&mut self) {
        self.counters.handshake_count += 1;
    }

    /// Installs `keys`, unless a more recent handshake has superseded them.
    pub(super) fn install_keys(
        &mut self,
        port: &UdpPort,
        keys: SessionKeys,
        handle_event: &mut impl FnMut(MeshEvent<'_>),
    ) {
        match &mut self.session {
            Some(session) if session.supersedes_keys(&keys) => {}
            Some(session) if session.incarnation == keys.peer_incarnation => {
                session.add_keys(self.own_index, &keys)
            }
            _ => {
                self.link.reset_state(handle_event);
                let route = UdpRoute::new(port, self.peer_index, keys.peer_address);
                self.session
                    .insert(Session::new(keys.peer_incarnation, route))
                    .add_keys(self.own_index, &keys);
            }
        }
    }

    pub(super) fn isolate_peer(&mut self, port: &UdpPort, now_us: u64) {
        if let Some(session) = &mut self.session {
            session.route.isolate_peer(port, now_us);
        }
    }

    /// Records the source of a fresh packet on the shared socket. Returns `false` if the peer is
    /// isolated and has avoided its dedicated socket by changing its address.
    pub(super) fn record_shared_source(&mut self, source: Option<SocketAddr>) -> bool {
        let (Some(Session { route, .. }), Some(source)) = (&mut self.session, source) else {
            return false;
        };
        if route.get_dedicated_socket().is_none() {
            route.source = source;
        }
        route.source == source
    }

    /// Handles a packet that names this peer as its sender. Returns whether it is authentic.
    pub(super) fn handle_packet(
        &mut self,
        clock: LinkClock,
        envelope: Envelope,
        packet: &mut [u8],
        handle_event: &mut impl FnMut(MeshEvent<'_>),
    ) -> bool {
        let packet_bytes = packet.len() as u64;
        let plaintext =
            self.session.as_mut().and_then(|session| session.open_packet(envelope, packet));
        let Some(plaintext) = plaintext else { return false };
        self.counters.received_bytes += packet_bytes;
        self.link.handle_packet(clock, envelope.number, plaintext, handle_event);
        true
    }

    /// Runs the timers. Call it just after a drain.
    pub(super) fn handle_timeout(
        &mut self,
        clock: LinkClock,
        handle_event: &mut impl FnMut(MeshEvent<'_>),
    ) {
        self.link.handle_timeout(clock, handle_event);
        if let Some(session) = &mut self.session {
            session.route.expire_isolation(clock.now_us);
        }
    }

    /// Sends all packets that the link has ready, using `buffer` as scratch space.
    pub(super) fn send_packets(&mut self, port: &UdpPort, clock: LinkClock, buffer: &mut Vec<u8>) {
        let Some(session) = &mut self.session else { return };
        buffer.clear();
        let mut burst = Burst {
            link: &mut self.link,
            session,
            counters: &mut self.counters,
            port,
            clock,
            buffer,
        };
        match &mut self.connections {
            None => burst.send_over_udp(),
            Some(connections) => burst.send_over_tcp(connections),
        }
    }
}

/// The state of one call of [`Peer::send_packets`].
struct Burst<'a> {
    link: &'a mut Link,
    session: &'a mut Session,
    counters: &'a mut LinkStatus,
    port: &'a UdpPort,
    clock: LinkClock,
    buffer: &'a mut Vec<u8>,
}

impl Burst<'_> {
    fn send_over_udp(&mut self) {
        let route_bytes = self.session.route.get_max_datagram_bytes() - OVERHEAD_BYTES;
        let datagram_bytes = self.link.limit_packet_bytes(route_bytes) + OVERHEAD_BYTES;
        while self.append_packet(datagram_bytes).is_some() {
            // Only the last datagram of a batch may be short.
            let is_short = !self.buffer.len().is_multiple_of(datagram_bytes);
            if is_short || self.buffer.len() + datagram_bytes > MAX_BATCH_BYTES {
                self.send_datagrams(datagram_bytes);
            }
        }
        self.send_datagrams(datagram_bytes);
    }

    fn send_over_tcp(&mut self, connections: &mut ConnectionSet) {
        if self.link.take_outage_report() {
            connections.switch_to_standby(self.clock.now_us);
        }
        connections.send_packets(&[]);
        while let Some(transmit) = self.append_packet(MAX_BATCH_BYTES) {
            if transmit.content != Content::Empty {
                connections.send_packets(self.buffer);
                self.buffer.clear();
            }
            self.send_datagrams(MAX_BATCH_BYTES);
        }
    }

    fn send_datagrams(&mut self, datagram_bytes: usize) {
        if !self.buffer.is_empty() {
            self.session.route.send_batch(
                self.port,
                self.clock.now_us,
                self.buffer,
                datagram_bytes,
            );
            self.buffer.clear();
        }
    }

    /// Appends the link's next packet, at most `packet_bytes`, if it has one.
    fn append_packet(&mut self, packet_bytes: usize) -> Option<Transmit> {
        let cipher = self.session.get_sending_cipher()?;
        let start_index = self.buffer.len();
        self.buffer.resize(start_index + ENVELOPE_BYTES, 0);
        let Some(transmit) =
            self.link.poll_transmit(self.clock, packet_bytes - OVERHEAD_BYTES, self.buffer)
        else {
            self.buffer.truncate(start_index);
            return None;
        };
        cipher.seal_packet(transmit.number, self.buffer, start_index);
        let size_bytes = (self.buffer.len() - start_index) as u64;
        self.counters.sent_packet_count += 1;
        self.counters.sent_bytes += size_bytes;
        match transmit.content {
            Content::Retransmission => self.counters.retransmitted_bytes += size_bytes,
            Content::Parity => self.counters.parity_bytes += size_bytes,
            Content::Empty | Content::NewData => {}
        }
        Some(transmit)
    }
}
