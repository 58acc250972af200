//! Drains the sockets, so that no source can crowd out another.
//!
//! Every read is charged to one of a peer's [sources](super::sources) or, if it came through the
//! shared socket and is not a fresh packet from a source that belongs there, counted as *stray*.
//!
//! | condition | response |
//! | --- | --- |
//! | a source exceeds its share of the shared socket's buffer | it is isolated |
//! | a source exceeds its share of the input rate | its socket is left unread |
//! | stray input exceeds its rate | all peers are isolated, and the shared socket is left unread |
//!
//! A flood that fills the shared buffer before the first drain that sees it costs other peers one
//! repeat.

use std::{io, mem, net::UdpSocket, time::SystemTime};

use super::{
    Mesh,
    cipher::Envelope,
    limiter::RateLimiter,
    peer::{Peer, Rejection},
    poller::SocketId,
    sources::{SourceKind, THROTTLE_BURST_US},
    udp::InboundPath,
};
use crate::prefetch::prefetch_value;

/// About the least that a datagram occupies in a socket buffer.
const MIN_BUFFER_COST_BYTES: usize = 2048;
/// The CPU time of a message or short packet, as the bytes that take as long to read and decrypt.
const ITEM_COST_BYTES: usize = 4096;
/// The same for a fragment that completes no message. It can be as short as 5 bytes.
const FRAGMENT_COST_BYTES: usize = 512;
/// Packets below this length are short. A link's full packets are longer.
const SHORT_PACKET_BYTES: usize = 1200;
/// The most reads from one socket in one drain.
const MAX_READS_PER_DRAIN: usize = 4096;
const MIN_STRAY_BYTES_PER_SECOND: u64 = 1 << 20;

/// What one read cost.
#[derive(Clone, Copy)]
struct ReadCost {
    size_bytes: usize,
    /// The number of messages and short packets.
    item_count: usize,
    fragment_count: usize,
}

impl ReadCost {
    fn get_buffer_bytes(self) -> usize {
        self.size_bytes.max(MIN_BUFFER_COST_BYTES)
    }

    fn get_work_bytes(self) -> usize {
        self.get_buffer_bytes()
            + ITEM_COST_BYTES * self.item_count
            + FRAGMENT_COST_BYTES * self.fragment_count.saturating_sub(self.item_count)
    }
}

/// Returns a limiter whose burst is a quarter of `shared_buffer_bytes`.
pub(super) fn create_stray_limiter(shared_buffer_bytes: usize) -> RateLimiter {
    RateLimiter::new(
        MIN_STRAY_BYTES_PER_SECOND.max(shared_buffer_bytes as u64 / 2),
        THROTTLE_BURST_US,
    )
}

impl<T: Copy + PartialEq> Mesh<T> {
    pub(super) fn drain_sockets(
        &mut self,
        deliver: &mut impl FnMut(usize, &[u8]),
    ) -> io::Result<()> {
        self.drain_readable_sockets(deliver)?;
        if self.endpoint.is_drain_overdue(self.read_clock_us()) {
            // A pause has interrupted the drain.
            self.drain_readable_sockets(deliver)?;
        }
        Ok(())
    }

    fn drain_readable_sockets(&mut self, deliver: &mut impl FnMut(usize, &[u8])) -> io::Result<()> {
        let started_at_us = self.read_clock_us();
        let mut ids =
            Vec::from_iter(self.get_unthrottled_shared_socket().map(|_| SocketId::Shared));
        self.poller.append_readable_sockets(&mut ids)?;
        let min_arrival_time = self.start_drain(started_at_us, &ids);
        let mut reads = Vec::from_iter(ids.into_iter().map(|id| (id, min_arrival_time)));
        while let Some(index) =
            self.throttled.iter().position(|&(_, time_us)| time_us <= started_at_us)
        {
            let (id, _) = self.throttled.swap_remove(index);
            if let Some(socket) = self.find_socket(id) {
                self.poller.registry.register_socket(socket, id)?;
                // Its datagrams are old by their sender's choice.
                reads.push((id, None));
            }
        }
        let mut buffer = mem::take(&mut self.receive_buffer);
        let result = reads.into_iter().try_for_each(|(id, min_arrival_time)| {
            self.drain_socket(id, min_arrival_time, &mut buffer, deliver)
        });
        (self.receive_buffer, self.drained_at_us) = (buffer, started_at_us);
        result
    }

    fn drain_socket(
        &mut self,
        id: SocketId,
        min_arrival_time: Option<SystemTime>,
        buffer: &mut [u8],
        deliver: &mut impl FnMut(usize, &[u8]),
    ) -> io::Result<()> {
        let mut now_us = self.read_clock_us();
        for _ in 0..MAX_READS_PER_DRAIN {
            if self.endpoint.is_drain_overdue(now_us) {
                break;
            }
            let batch = self.find_socket(id).and_then(|socket| {
                self.sockets.port.receive_batch(socket, min_arrival_time, buffer)
            });
            let Some((size_bytes, path)) = batch else { break };
            now_us = self.read_clock_us();
            let mut cost = ReadCost { size_bytes, item_count: 0, fragment_count: 0 };
            let sender_index =
                self.handle_packets(now_us, path, &mut buffer[..size_bytes], &mut cost, deliver);
            let source_id = sender_index.and_then(|index| self.record_path(now_us, index, path));
            if let (None, SocketId::Dedicated(index, SourceKind::Translated)) = (sender_index, id)
                && let Some(Peer { route: Some(route), .. }) = &mut self.sockets.peers[index]
            {
                route.sources.record_stale_read();
            }
            let resume_at_us = match source_id.filter(|_| id == SocketId::Shared).unwrap_or(id) {
                SocketId::Dedicated(index, kind) => {
                    self.charge_source(now_us, index, kind, cost).filter(|_| id != SocketId::Shared)
                }
                SocketId::Shared => self.charge_stray(now_us, cost.get_work_bytes()),
            };
            if let Some((resume_at_us, socket)) = resume_at_us.zip(self.find_socket(id)) {
                self.poller.registry.deregister_socket(socket, id)?;
                self.throttled.push((id, resume_at_us));
                break;
            }
        }
        Ok(())
    }

    /// Handles one peer's consecutive packets, up to the first that is not authentic. Returns the
    /// peer's index if all were authentic and one was fresh.
    fn handle_packets(
        &mut self,
        now_us: u64,
        path: InboundPath,
        mut bytes: &mut [u8],
        cost: &mut ReadCost,
        deliver: &mut impl FnMut(usize, &[u8]),
    ) -> Option<usize> {
        let peer_index = usize::from(Envelope::decode_prefix(bytes)?.sender_index);
        let peer = self.sockets.peers.get_mut(peer_index)?.as_mut()?;
        peer.cipher.prefetch_opening_key();
        prefetch_value(&peer.route);
        self.endpoint.prefetch_link(peer_index);
        let mut is_fresh = false;
        while let Some(envelope) = Envelope::decode_prefix(bytes) {
            if envelope.version != self.wire_version {
                peer.rejection = Some(Rejection::OtherVersion(envelope.version));
                return None;
            }
            let (packet, rest) = bytes.split_at_mut_checked(envelope.get_packet_bytes())?;
            cost.item_count += usize::from(packet.len() < SHORT_PACKET_BYTES);
            let id = envelope.get_packet_id();
            let Some(plaintext) = peer.cipher.open_packet(id, packet) else {
                peer.rejection = Some(Rejection::NotAuthentic);
                return None;
            };
            if let Some(route) = &mut peer.route {
                route.detour.record_packet(now_us, [path.source, route.destination], plaintext);
            }
            let reception =
                self.endpoint.handle_packet(now_us, peer_index, id, plaintext, |message| {
                    cost.item_count += 1;
                    deliver(peer_index, message);
                });
            is_fresh |= reception.is_fresh;
            cost.fragment_count += reception.fragment_count;
            bytes = rest;
        }
        is_fresh.then_some(peer_index)
    }

    /// Records the path of a fresh packet. Returns its source, if that is known and not isolated.
    fn record_path(
        &mut self,
        now_us: u64,
        peer_index: usize,
        path: InboundPath,
    ) -> Option<SocketId> {
        let sources = &mut self.sockets.peers[peer_index].as_mut()?.route.as_mut()?.sources;
        let kind = sources.record_path(&self.sockets.port, now_us, path)?;
        let is_isolated = sources.get_source(kind).dedicated_socket.is_some();
        (!is_isolated).then_some(SocketId::Dedicated(peer_index, kind))
    }

    /// Returns the time until which the source's socket is to be left unread, if any.
    fn charge_source(
        &mut self,
        now_us: u64,
        peer_index: usize,
        kind: SourceKind,
        cost: ReadCost,
    ) -> Option<u64> {
        let route = self.sockets.peers[peer_index].as_mut()?.route.as_mut()?;
        let (source, since_us) = (route.sources.get_source_mut(kind), self.drained_at_us);
        let resume_at_us =
            source.work_limiter.charge_input(since_us, now_us, cost.get_work_bytes());
        let excess = source.buffer_limiter.charge_input(since_us, now_us, cost.get_buffer_bytes());
        if excess.or(resume_at_us).is_some() {
            source.isolate_source(&self.sockets.port, now_us);
        }
        resume_at_us
    }

    /// Returns the time until which the shared socket is to be left unread, if any.
    fn charge_stray(&mut self, now_us: u64, cost_bytes: usize) -> Option<u64> {
        let resume_at_us =
            self.stray_limiter.charge_input(self.drained_at_us, now_us, cost_bytes)?;
        for route in self.sockets.peers.iter_mut().flatten().filter_map(|peer| peer.route.as_mut())
        {
            route.sources.isolate_sources(&self.sockets.port, now_us);
        }
        Some(resume_at_us)
    }

    pub(super) fn get_unthrottled_shared_socket(&self) -> Option<&UdpSocket> {
        let is_throttled = self.throttled.iter().any(|(id, _)| *id == SocketId::Shared);
        (!is_throttled).then_some(&self.sockets.port.socket)
    }

    pub(super) fn find_socket(&self, id: SocketId) -> Option<&UdpSocket> {
        match id {
            SocketId::Shared => Some(&self.sockets.port.socket),
            SocketId::Dedicated(index, kind) => {
                let route = self.sockets.peers[index].as_ref()?.route.as_ref()?;
                route.sources.get_source(kind).dedicated_socket.as_ref()
            }
        }
    }
}
