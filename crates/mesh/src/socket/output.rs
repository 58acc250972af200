//! Seals packets, and sends each peer's in as few system calls as possible.

use std::io::IoSlice;

use smallvec::SmallVec;

use super::{
    cipher::{ENVELOPE_BYTES, OVERHEAD_BYTES},
    peer::Peer,
    udp::{MAX_BATCH_BYTES, UdpPort},
};
use crate::{PacketId, PacketSink, prefetch::prefetch_value};

/// Rewrites the plaintext of each outgoing packet, given the time in microseconds.
pub type PacketFilter = Box<dyn FnMut(u64, &mut [u8]) + Send>;

/// The kernel segments at most 64 datagrams in one call.
const MAX_BATCH_DATAGRAMS: usize = 64;

/// The sockets and keys, and the batch of datagrams that is being built.
pub(super) struct Sockets {
    pub port: UdpPort,
    /// This validator's own entry is `None`.
    pub peers: Vec<Option<Peer>>,
    pub now_us: u64,
    packet_filter: Option<PacketFilter>,
    /// Each datagram's envelope and body. A body is sealed in the buffer in which the link built it.
    batch: Vec<([u8; ENVELOPE_BYTES], Vec<u8>)>,
    spare_buffers: Vec<Vec<u8>>,
    batch_peer_index: usize,
    /// The size of each datagram of the batch. Only the last may be shorter.
    datagram_bytes: usize,
}

impl Sockets {
    pub fn new(
        port: UdpPort,
        peers: Vec<Option<Peer>>,
        packet_filter: Option<PacketFilter>,
    ) -> Self {
        Self {
            port,
            peers,
            now_us: 0,
            packet_filter,
            batch: Vec::new(),
            spare_buffers: Vec::new(),
            batch_peer_index: 0,
            datagram_bytes: 1,
        }
    }

    pub fn replace_peers(&mut self, peers: Vec<Option<Peer>>) {
        (self.peers, self.batch_peer_index) = (peers, 0);
    }

    pub fn send_batch(&mut self) {
        let route = self.peers[self.batch_peer_index].as_mut().and_then(|peer| peer.route.as_mut());
        if let Some(route) = route.filter(|_| !self.batch.is_empty()) {
            let parts = self.batch.iter().flat_map(|(envelope, body)| [&envelope[..], body]);
            let slices: SmallVec<[_; 2 * MAX_BATCH_DATAGRAMS]> = parts.map(IoSlice::new).collect();
            route.send_batch(&self.port, self.now_us, &slices, self.datagram_bytes);
        }
        self.spare_buffers.extend(self.batch.drain(..).map(|(_, body)| body));
    }

    fn can_extend_batch(&self, peer_index: usize, packet_bytes: usize) -> bool {
        let is_full_size =
            |(_, body): &(_, Vec<u8>)| ENVELOPE_BYTES + body.len() == self.datagram_bytes;
        peer_index == self.batch_peer_index
            && self.batch.last().is_some_and(is_full_size)
            && packet_bytes <= self.datagram_bytes
            && self.batch.len() < MAX_BATCH_DATAGRAMS
            && self.batch.len() * self.datagram_bytes + packet_bytes <= MAX_BATCH_BYTES
    }
}

impl PacketSink for Sockets {
    fn get_max_packet_bytes(&self, peer_index: usize) -> usize {
        let route = self.peers[peer_index].as_ref().and_then(|peer| peer.route.as_ref());
        route.map_or(MAX_BATCH_BYTES, |route| route.get_max_datagram_bytes()) - OVERHEAD_BYTES
    }

    fn prefetch_peer(&self, peer_index: usize) {
        if let Some(peer) = &self.peers[peer_index] {
            peer.cipher.prefetch_sealing_key();
            prefetch_value(&peer.route);
        }
    }

    fn send_packet(&mut self, peer_index: usize, id: PacketId, plaintext: &mut Vec<u8>) {
        let packet_bytes = plaintext.len() + OVERHEAD_BYTES;
        if !self.can_extend_batch(peer_index, packet_bytes) {
            self.send_batch();
            (self.batch_peer_index, self.datagram_bytes) = (peer_index, packet_bytes);
        }
        if let Some(filter) = &mut self.packet_filter {
            filter(self.now_us, plaintext);
        }
        if let Some(peer) = &mut self.peers[peer_index] {
            let mut body =
                std::mem::replace(plaintext, self.spare_buffers.pop().unwrap_or_default());
            self.batch.push((peer.cipher.seal_packet(id, &mut body), body));
        }
    }
}
