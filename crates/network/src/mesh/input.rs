//! Drains the sockets, so that no source can crowd out another.
//!
//! Every read is charged to a peer or, if it came through the shared socket and is not a fresh
//! packet of a peer that belongs there, counted as *stray*.
//!
//! | condition | response |
//! | --- | --- |
//! | a peer exceeds its share of the shared socket's buffer | it is isolated |
//! | a peer exceeds its share of `max_input_bytes_per_second` | its socket is left unread |
//! | stray input exceeds its rate | all peers are isolated, and the shared socket is left unread |
//!
//! A flood that fills the shared buffer before the first drain that sees it costs other peers one
//! retransmission.

use std::net::SocketAddr;
use std::os::fd::{AsFd, BorrowedFd};
use std::{io, mem};

use super::cipher::Envelope;
use super::limiter::RateLimiter;
use super::link::LinkClock;
use super::peer::Peer;
use super::poller::SocketId;
use super::udp::receive_batch;
use super::{Mesh, MeshConfig, MeshEvent};

/// About the least that a datagram occupies in a socket buffer.
const MIN_BUFFER_COST_BYTES: usize = 2048;
/// A datagram occupies at most this multiple of its estimated cost in a socket buffer.
const MAX_BUFFER_OVERHEAD_FACTOR: usize = 3;
/// The CPU time of a frame or short packet, as the bytes that take as long to read and decrypt.
const ITEM_COST_BYTES: usize = 8192;
/// Packets below this length are short. A link sends full packets of at least 1,230 bytes.
const SHORT_PACKET_BYTES: usize = 1200;
/// The most reads from one socket in one drain.
const MAX_READS_PER_DRAIN: usize = 4096;
/// More than the smallest datagrams that fit in a socket buffer.
const MAX_DISCARDS_PER_SOCKET: usize = 16_384;
const THROTTLE_BURST_US: u64 = 500_000;
/// A peer may use its share of the shared buffer once in this time.
const SHARE_PERIOD_US: u64 = 100_000;
const MIN_STRAY_BYTES_PER_SECOND: u64 = 1 << 20;

/// What one read cost.
#[derive(Clone, Copy)]
struct ReadCost {
    size_bytes: usize,
    /// The number of frames and short packets.
    item_count: usize,
}

impl ReadCost {
    fn get_buffer_bytes(self) -> usize {
        self.size_bytes.max(MIN_BUFFER_COST_BYTES)
    }

    fn get_work_bytes(self) -> usize {
        self.get_buffer_bytes() + ITEM_COST_BYTES * self.item_count
    }
}

/// The limits on one peer's input.
pub(super) struct PeerLimits {
    isolation: RateLimiter,
    throttle: RateLimiter,
}

impl PeerLimits {
    /// A third of the peers, each at its share, fill two thirds of `shared_buffer_bytes`.
    pub(super) fn new(config: &MeshConfig, shared_buffer_bytes: usize) -> Self {
        let peer_count = config.peers.len() as u64;
        let share_bytes = 2 * shared_buffer_bytes as u64 / peer_count;
        Self {
            isolation: RateLimiter::new(share_bytes * 1_000_000 / SHARE_PERIOD_US, SHARE_PERIOD_US),
            throttle: RateLimiter::new(
                config.max_input_bytes_per_second / peer_count,
                THROTTLE_BURST_US,
            ),
        }
    }
}

/// Returns a limiter whose burst is a quarter of `shared_buffer_bytes`.
pub(super) fn create_stray_limiter(shared_buffer_bytes: usize) -> RateLimiter {
    RateLimiter::new(
        MIN_STRAY_BYTES_PER_SECOND.max(shared_buffer_bytes as u64 / 2),
        THROTTLE_BURST_US,
    )
}

impl Mesh {
    /// Empties the UDP sockets without copying or decrypting their datagrams.
    pub(super) fn discard_datagrams(&self) {
        let dedicated_sockets = self.peers.iter().filter_map(Peer::get_dedicated_socket);
        for socket in dedicated_sockets.chain([&self.port.socket]) {
            (0..MAX_DISCARDS_PER_SOCKET).find(|_| receive_batch(socket, &mut []).is_none());
        }
    }

    /// Returns whether a socket held enough that it may have overflowed.
    pub(super) fn drain_sockets(
        &mut self,
        handle_event: &mut impl FnMut(MeshEvent<'_>),
    ) -> io::Result<bool> {
        let started_at_us = self.read_clock().now_us;
        while let Some(index) =
            self.throttled.iter().position(|&(_, time_us)| time_us <= started_at_us)
        {
            let (id, _) = self.throttled.swap_remove(index);
            self.watch_socket(id)?;
        }
        let ids = self.poller.list_readable_sockets()?;
        let mut buffer = mem::take(&mut self.receive_buffer);
        let result = ids.into_iter().try_fold(0, |max_bytes: usize, id| {
            io::Result::Ok(max_bytes.max(self.drain_socket(id, &mut buffer, handle_event)?))
        });
        self.receive_buffer = buffer;
        self.drain_clock.record_drain(started_at_us);
        Ok(result? * MAX_BUFFER_OVERHEAD_FACTOR >= self.buffer_bytes)
    }

    /// Returns the estimated buffer space that the input occupied.
    fn drain_socket(
        &mut self,
        id: SocketId,
        buffer: &mut [u8],
        handle_event: &mut impl FnMut(MeshEvent<'_>),
    ) -> io::Result<usize> {
        let mut total_bytes = 0;
        for _ in 0..MAX_READS_PER_DRAIN {
            let Some((size_bytes, source)) = self.read_socket(id, buffer) else { break };
            let clock = self.read_clock();
            let mut cost = ReadCost { size_bytes, item_count: 0 };
            total_bytes += cost.get_buffer_bytes();
            let sender_index =
                self.handle_packets(clock, &mut buffer[..size_bytes], &mut cost, handle_event);
            let payer_index = match id {
                SocketId::Shared => {
                    sender_index.filter(|&index| self.peers[index].record_shared_source(source))
                }
                SocketId::Dedicated(index) | SocketId::Connection(index, _) => Some(index),
            };
            let resume_at_us = match payer_index {
                Some(index) => self.charge_peer(clock, index, id, cost),
                None => self.charge_stray(clock, cost.get_buffer_bytes()),
            };
            if let Some(resume_at_us) = resume_at_us {
                self.throttled.push((id, resume_at_us));
                if let Some(socket) = self.find_socket(id) {
                    self.poller.registry.deregister_socket(socket)?;
                }
                break;
            }
        }
        Ok(total_bytes)
    }

    /// Reads whole packets. Returns their length and, for UDP, their source.
    fn read_socket(
        &mut self,
        id: SocketId,
        buffer: &mut [u8],
    ) -> Option<(usize, Option<SocketAddr>)> {
        let socket = match id {
            SocketId::Shared => &self.port.socket,
            SocketId::Dedicated(index) => self.peers[index].get_dedicated_socket()?,
            SocketId::Connection(index, connection_id) => {
                // If the connection has closed, it is replaced when the peer is next serviced.
                self.deadlines_us[index] = 0;
                let connections = self.peers[index].connections.as_mut()?;
                return Some((
                    connections.receive_packets(
                        self.drain_clock.started_at_us,
                        connection_id,
                        buffer,
                    )?,
                    None,
                ));
            }
        };
        receive_batch(socket, buffer).map(|(size_bytes, source)| (size_bytes, Some(source)))
    }

    /// Handles one peer's consecutive packets, up to the first that is not authentic. Returns the
    /// peer's index if all were authentic and one was fresh.
    fn handle_packets(
        &mut self,
        clock: LinkClock,
        mut bytes: &mut [u8],
        cost: &mut ReadCost,
        handle_event: &mut impl FnMut(MeshEvent<'_>),
    ) -> Option<usize> {
        let peer_index = usize::from(Envelope::decode_prefix(bytes)?.sender_index);
        let peer = self.peers.get_mut(peer_index)?;
        if peer.limits.throttle.find_resume_time_us(clock.now_us).is_some() {
            // The packets reached the shared socket before the peer was isolated, or from elsewhere.
            return None;
        }
        let (was_up, previous_number) = (peer.link.is_up(), peer.link.get_largest_number());
        while let Some(envelope) = Envelope::decode_prefix(bytes)
            && let Some((packet, rest)) = bytes.split_at_mut_checked(envelope.get_packet_bytes())
        {
            cost.item_count += usize::from(packet.len() < SHORT_PACKET_BYTES);
            let mut count_event = |event: MeshEvent<'_>| {
                cost.item_count += 1;
                handle_event(event);
            };
            if !peer.handle_packet(clock, envelope, packet, &mut count_event) {
                return None;
            }
            if !was_up {
                self.handshake_thread.confirm_keys(peer_index);
            }
            self.deadlines_us[peer_index] = 0;
            bytes = rest;
        }
        let is_fresh = peer.link.get_largest_number() > previous_number;
        if is_fresh {
            self.detector.handle_packet(clock.now_us, peer_index);
        }
        is_fresh.then_some(peer_index)
    }

    /// Returns the time until which socket `id` is to be left unread, if any.
    fn charge_peer(
        &mut self,
        clock: LinkClock,
        peer_index: usize,
        id: SocketId,
        cost: ReadCost,
    ) -> Option<u64> {
        let LinkClock { now_us, drained_at_us } = clock;
        let peer = &mut self.peers[peer_index];
        let resume_at_us =
            peer.limits.throttle.charge_input(drained_at_us, now_us, cost.get_work_bytes());
        if !matches!(id, SocketId::Connection(..))
            && peer
                .limits
                .isolation
                .charge_input(drained_at_us, now_us, cost.get_buffer_bytes())
                .or(resume_at_us)
                .is_some()
        {
            peer.isolate_peer(&self.port, now_us);
        }
        resume_at_us.filter(|_| id != SocketId::Shared)
    }

    /// Returns the time until which the shared socket is to be left unread, if any.
    fn charge_stray(&mut self, clock: LinkClock, cost_bytes: usize) -> Option<u64> {
        let resume_at_us =
            self.stray_limiter.charge_input(clock.drained_at_us, clock.now_us, cost_bytes)?;
        self.peers.iter_mut().for_each(|peer| peer.isolate_peer(&self.port, clock.now_us));
        Some(resume_at_us)
    }

    /// Adds socket `id` to the poller, unless it has been closed.
    pub(super) fn watch_socket(&self, id: SocketId) -> io::Result<()> {
        self.find_socket(id)
            .map_or(Ok(()), |socket| self.poller.registry.register_socket(socket, id))
    }

    fn find_socket(&self, id: SocketId) -> Option<BorrowedFd<'_>> {
        match id {
            SocketId::Shared => Some(self.port.socket.as_fd()),
            SocketId::Dedicated(index) => self.peers[index].get_dedicated_socket().map(AsFd::as_fd),
            SocketId::Connection(index, connection_id) => {
                self.peers[index].connections.as_ref()?.find_stream(connection_id).map(AsFd::as_fd)
            }
        }
    }
}
