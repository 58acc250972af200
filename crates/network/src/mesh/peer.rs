//! Joins one peer's link, keys and sockets.

use std::num::NonZeroU32;
use std::os::fd::{AsFd, BorrowedFd};
use std::time::Instant;

use super::cipher::{ENVELOPE_BYTES, Envelope, OVERHEAD_BYTES, PacketCipher};
use super::handshake::SessionKeys;
use super::link::{Link, LinkClock, Transmit};
use super::tcp::ConnectionSet;
use super::udp::{MAX_BATCH_BYTES, PeerSocket};
use super::{LinkStatus, MeshEvent, Transport};

/// The keys shared with one incarnation of the peer. When both sides dial at once there are two
/// sets; each side sends with the one that it dialed, and accepts both.
#[derive(Default)]
struct Session {
    incarnation: u128,
    /// Indexed by whether this side dialed. Each with its handshake's `opened_at`.
    ciphers: [Option<(PacketCipher, Instant)>; 2],
}

pub(super) struct Peer {
    pub(super) link: Link,
    socket: PeerSocket,
    /// `Some` under [`Transport::Tcp`].
    pub(super) connections: Option<ConnectionSet>,
    session: Session,
    counters: LinkStatus,
}

impl Peer {
    pub(super) fn new(link: Link, socket: PeerSocket, transport: Transport) -> Self {
        let connections = (transport == Transport::Tcp).then(ConnectionSet::default);
        Self {
            link,
            socket,
            connections,
            session: Session::default(),
            counters: LinkStatus::default(),
        }
    }

    pub(super) fn get_status(&self) -> LinkStatus {
        LinkStatus {
            is_up: self.link.is_up(),
            retained_bytes: self.link.get_retained_bytes(),
            ..self.counters
        }
    }

    pub(super) fn get_deadline_us(&self) -> u64 {
        let has_keys = self.session.ciphers.iter().any(Option::is_some);
        if has_keys { self.link.get_deadline_us() } else { u64::MAX }
    }

    /// Installs `keys`, unless a more recent handshake has superseded them.
    pub(super) fn install_keys(
        &mut self,
        own_index: u16,
        keys: SessionKeys,
        handle_event: &mut impl FnMut(MeshEvent<'_>),
    ) {
        let slot_index = usize::from(keys.is_dialer);
        let has_restarted = keys.peer_incarnation != self.session.incarnation;
        let ciphers = &self.session.ciphers;
        let replaced = if has_restarted { &ciphers[..] } else { &ciphers[slot_index..=slot_index] };
        if replaced.iter().flatten().any(|(_, opened_at)| *opened_at > keys.opened_at) {
            return;
        }
        if has_restarted {
            self.session = Session { incarnation: keys.peer_incarnation, ..Session::default() };
            self.link.reset_state(handle_event);
        }
        let cipher = PacketCipher::new(&keys.secret, own_index, keys.is_dialer);
        self.session.ciphers[slot_index] = Some((cipher, keys.opened_at));

        if let Err(error) = self.socket.connect_to_peer(keys.peer_address) {
            tracing::warn!(address = %keys.peer_address, %error, "no UDP route to a peer");
        }
    }

    pub(super) fn count_handshake(&mut self) {
        self.counters.handshake_count += 1;
    }

    /// Returns a TCP connection if it is still open, or for `None` the UDP socket.
    pub(super) fn find_socket(&self, connection_id: Option<NonZeroU32>) -> Option<BorrowedFd<'_>> {
        match connection_id {
            None => Some(self.socket.as_fd()),
            Some(id) => self.connections.as_ref()?.find_stream(id).map(AsFd::as_fd),
        }
    }

    /// Reads whole packets from a socket and returns their length, or `None` if it has no input.
    pub(super) fn receive_packets(
        &mut self,
        now_us: u64,
        connection_id: Option<NonZeroU32>,
        buffer: &mut [u8],
    ) -> Option<usize> {
        match connection_id {
            None => self.socket.receive_batch(buffer),
            Some(id) => self.connections.as_mut()?.receive_packets(now_us, id, buffer),
        }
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
        let slot = self.session.ciphers[usize::from(!envelope.is_sender_dialer)].as_mut();
        let plaintext = slot.and_then(|(cipher, _)| cipher.open_packet(envelope.number, packet));
        let Some(plaintext) = plaintext else { return false };
        self.counters.received_bytes += packet_bytes;
        self.link.handle_packet(clock, envelope.number, plaintext, handle_event);
        true
    }

    /// Sends all packets that the link has ready, using `batch` as scratch space.
    pub(super) fn send_packets(&mut self, clock: LinkClock, batch: &mut Vec<u8>) {
        batch.clear();
        match self.connections.take() {
            None => self.send_over_udp(clock, batch),
            Some(mut connections) => {
                self.send_over_tcp(clock, &mut connections, batch);
                self.connections = Some(connections);
            }
        }
    }

    fn send_over_tcp(
        &mut self,
        clock: LinkClock,
        connections: &mut ConnectionSet,
        packet: &mut Vec<u8>,
    ) {
        if self.link.take_outage_report() {
            connections.switch_to_standby(clock.now_us);
        }
        connections.send_packets(&[]);
        while let Some(transmit) = self.append_packet(clock, MAX_BATCH_BYTES, packet) {
            if transmit.has_data {
                connections.send_packets(packet);
            } else {
                self.socket.send_batch(packet, packet.len());
            }
            packet.clear();
        }
    }

    fn send_over_udp(&mut self, clock: LinkClock, batch: &mut Vec<u8>) {
        let route_bytes = self.socket.get_max_datagram_bytes() - OVERHEAD_BYTES;
        let datagram_bytes = self.link.limit_packet_bytes(route_bytes) + OVERHEAD_BYTES;
        while self.append_packet(clock, datagram_bytes, batch).is_some() {
            // Only the last datagram of a batch may be short.
            let is_short = !batch.len().is_multiple_of(datagram_bytes);
            if is_short || batch.len() + datagram_bytes > MAX_BATCH_BYTES {
                self.socket.send_batch(batch, datagram_bytes);
                batch.clear();
            }
        }
        self.socket.send_batch(batch, datagram_bytes);
    }

    /// Appends the link's next packet, at most `packet_bytes`, if it has one.
    fn append_packet(
        &mut self,
        clock: LinkClock,
        packet_bytes: usize,
        output: &mut Vec<u8>,
    ) -> Option<Transmit> {
        let (cipher, _) = self.session.ciphers.iter_mut().flatten().last()?;
        let start_index = output.len();
        output.resize(start_index + ENVELOPE_BYTES, 0);
        let Some(transmit) = self.link.poll_transmit(clock, packet_bytes - OVERHEAD_BYTES, output)
        else {
            output.truncate(start_index);
            return None;
        };
        cipher.seal_packet(transmit.number, output, start_index);
        let size_bytes = (output.len() - start_index) as u64;
        self.counters.sent_packet_count += 1;
        self.counters.sent_bytes += size_bytes;
        if transmit.is_retransmission {
            self.counters.retransmitted_bytes += size_bytes;
        }
        Some(transmit)
    }
}
