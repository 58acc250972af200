//! Joins one peer's link, keys and socket.

use std::time::Instant;

use super::cipher::{ENVELOPE_BYTES, Envelope, OVERHEAD_BYTES, PacketCipher};
use super::handshake::Handshake;
use super::link::{Link, LinkClock};
use super::udp::{MAX_BATCH_BYTES, PeerSocket};
use super::{LinkStatus, MeshEvent};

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
    pub(super) socket: PeerSocket,
    session: Session,
    counters: LinkStatus,
}

impl Peer {
    pub(super) fn new(link: Link, socket: PeerSocket) -> Self {
        Self { link, socket, session: Session::default(), counters: LinkStatus::default() }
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

    /// Installs the keys of `handshake`, unless a more recent handshake has superseded them.
    pub(super) fn handle_handshake(
        &mut self,
        own_index: u16,
        handshake: Handshake,
        handle_event: &mut impl FnMut(MeshEvent<'_>),
    ) {
        let slot_index = usize::from(handshake.is_dialer);
        let has_restarted = handshake.peer_incarnation != self.session.incarnation;
        let ciphers = &self.session.ciphers;
        let replaced = if has_restarted { &ciphers[..] } else { &ciphers[slot_index..=slot_index] };
        if replaced.iter().flatten().any(|(_, opened_at)| *opened_at > handshake.opened_at) {
            return;
        }
        if has_restarted {
            self.session =
                Session { incarnation: handshake.peer_incarnation, ..Session::default() };
            self.link.reset_state(handle_event);
        }
        let cipher = PacketCipher::new(&handshake.secret, own_index, handshake.is_dialer);
        self.session.ciphers[slot_index] = Some((cipher, handshake.opened_at));
        self.counters.handshake_count += 1;
        if let Err(error) = self.socket.connect_to_peer(handshake.peer_address) {
            tracing::warn!(address = %handshake.peer_address, %error, "no UDP route to a peer");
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
        let route_bytes = self.socket.get_max_datagram_bytes() - OVERHEAD_BYTES;
        let datagram_bytes = self.link.limit_packet_bytes(route_bytes) + OVERHEAD_BYTES;
        batch.clear();
        while self.append_packet(clock, datagram_bytes, batch) {
            // Only the last datagram of a batch may be short.
            let is_short = !batch.len().is_multiple_of(datagram_bytes);
            if is_short || batch.len() + datagram_bytes > MAX_BATCH_BYTES {
                self.socket.send_batch(batch, datagram_bytes);
                batch.clear();
            }
        }
        self.socket.send_batch(batch, datagram_bytes);
    }

    /// Appends the link's next packet, at most `packet_bytes`, and returns whether there was one.
    fn append_packet(
        &mut self,
        clock: LinkClock,
        packet_bytes: usize,
        output: &mut Vec<u8>,
    ) -> bool {
        let Some((cipher, _)) = self.session.ciphers.iter_mut().flatten().last() else {
            return false;
        };
        let start_index = output.len();
        output.resize(start_index + ENVELOPE_BYTES, 0);
        let Some(transmit) = self.link.poll_transmit(clock, packet_bytes - OVERHEAD_BYTES, output)
        else {
            output.truncate(start_index);
            return false;
        };
        cipher.seal_packet(transmit.number, output, start_index);
        let size_bytes = (output.len() - start_index) as u64;
        self.counters.sent_packet_count += 1;
        self.counters.sent_bytes += size_bytes;
        if transmit.is_retransmission {
            self.counters.retransmitted_bytes += size_bytes;
        }
        true
    }
}
