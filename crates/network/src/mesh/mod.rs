//! The all-to-all frame transport between validators. Linux only.
//!
//! One thread drives a [`Mesh`]: it calls [`Mesh::poll`] for input and timers, and
//! [`Mesh::queue_frame`] and [`Mesh::flush`] for output. Only handshakes run on another thread.
//!
//! # Guarantees
//!
//! - The frames queued for a peer between a [`MeshEvent::LinkUp`] and the next
//!   [`MeshEvent::LinkDown`] form a *stream*. The peer receives a prefix of each stream, in order
//!   and once, and all of it if the link stays up. No frame leaves before `flush`.
//! - An outage or pause of up to 600 ms loses nothing. After a longer one, a restart of the peer or
//!   a backlog above 16 MiB, the link goes down and drops its backlog. The application answers each
//!   `LinkUp` by sending its whole current state. `LinkUp` and `LinkDown` alternate, and describe
//!   only the outgoing direction: frames can arrive from a peer whose link is down.
//! - After an outage of 150 ms or any longer time, frames flow in both directions within 50 ms and
//!   one round trip, if the drain interval is at most 10 ms. That needs no handshake.
//!   [`Transport::Tcp`] meets this only while it has a standby connection.
//! - A peer that floods, lies in its acknowledgements or restarts in a loop uses bounded memory,
//!   input rate and retransmissions, and causes at most one `LinkUp` every 600 ms.
//! - Packet sizes and times depend only on frame sizes, flush times and the network.

mod cipher;
mod config;
mod cut_off;
mod drain_clock;
mod frame;
#[cfg(any(test, feature = "fuzzing"))]
pub mod fuzzing;
mod handshake;
mod input;
mod limiter;
mod link;
mod peer;
mod poller;
mod session;
#[cfg(test)]
mod step_model;
mod tcp;
mod udp;

use std::net::TcpListener;
use std::time::{Duration, Instant};
use std::{io, mem};

use rand::seq::SliceRandom;

pub use self::config::{MeshConfig, MeshPeer, Transport};
use self::cut_off::{CutOffAction, CutOffDetector};
use self::drain_clock::DrainClock;
use self::frame::FrameEncoder;
use self::handshake::{Handshake, HandshakeThread};
use self::input::{PeerLimits, create_stray_limiter};
use self::limiter::RateLimiter;
use self::link::{Link, LinkClock, LinkTiming, SILENCE_US};
use self::peer::Peer;
pub use self::poller::Waker;
use self::poller::{Poller, SocketId};
use self::tcp::{ConnectionSet, MAX_CONNECTION_COUNT};
use self::udp::{MAX_BATCH_BYTES, UdpPort};
use crate::NetworkError;

/// The largest frame.
pub const MAX_FRAME_BYTES: usize = 8 << 20;

/// What [`Mesh::poll`] reports. Each variant starts with the peer's validator index.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MeshEvent<'a> {
    /// The peer's next frame.
    Frame(usize, &'a [u8]),
    /// A new stream to the peer begins. The peer may have missed any earlier frame.
    LinkUp(usize),
    /// The stream to the peer has ended. Frames queued before the next `LinkUp` are dropped.
    LinkDown(usize),
}

/// The state of the link to one peer, and its counters since the mesh started.
#[derive(Clone, Copy, Debug, Default)]
pub struct LinkStatus {
    /// Whether the latest event for the peer was `LinkUp`.
    pub is_up: bool,
    /// Whether the peer has a UDP socket of its own, because of its volume or a flood.
    pub is_isolated: bool,
    /// The frame bytes that the peer has yet to acknowledge.
    pub retained_bytes: u64,
    /// The bytes of all packets sent, without IP and UDP headers.
    pub sent_bytes: u64,
    /// The part of `sent_bytes` in retransmissions.
    pub retransmitted_bytes: u64,
    /// The part of `sent_bytes` in parity packets, which only links with random loss send.
    pub parity_bytes: u64,
    /// The number of packets sent.
    pub sent_packet_count: u64,
    /// The bytes of all authentic packets received.
    pub received_bytes: u64,
    /// The number of completed handshakes.
    pub handshake_count: u64,
}

/// This validator's links to all others.
pub struct Mesh {
    /// This validator's own entry never has keys.
    peers: Vec<Peer>,
    port: UdpPort,
    /// The size of each socket's receive buffer.
    buffer_bytes: usize,
    stray_limiter: RateLimiter,
    detector: CutOffDetector,
    /// When each peer next needs service. Kept apart from `peers`, because every drain scans it.
    deadlines_us: Vec<u64>,
    /// The sockets that exceeded their input rate, each with the time at which to read it again.
    throttled: Vec<(SocketId, u64)>,
    flush_order: Vec<usize>,
    poller: Poller,
    handshake_thread: HandshakeThread,
    started_at: Instant,
    drain_clock: DrainClock,
    drain_interval_us: u64,
    timing: LinkTiming,
    has_discarded_backlog: bool,
    encoder: FrameEncoder,
    receive_buffer: Vec<u8>,
    send_buffer: Vec<u8>,
}

impl Mesh {
    /// Binds `config.listen_address` and starts to connect to all peers. All links start down.
    pub fn start(config: MeshConfig) -> Result<Self, NetworkError> {
        config.check_values()?;
        let build_bind_error =
            |source| NetworkError::Bind { address: config.listen_address.clone(), source };
        let listener = TcpListener::bind(&config.listen_address).map_err(build_bind_error)?;
        let peer_count = config.peers.len();
        let poller = Poller::new(peer_count * (1 + MAX_CONNECTION_COUNT))?;
        let port = UdpPort::bind(listener.local_addr()?, poller.registry.clone())
            .map_err(build_bind_error)?;
        let buffer_bytes = port.get_buffer_bytes()?;
        let timing = LinkTiming::new(config.round_trip_ms, config.drain_interval_ms);
        let peers = (0..peer_count)
            .map(|index| Peer::new(&config, index, timing, PeerLimits::new(&config, buffer_bytes)))
            .collect();
        Ok(Self {
            peers,
            port,
            buffer_bytes,
            stray_limiter: create_stray_limiter(buffer_bytes),
            detector: CutOffDetector::new(peer_count, config.own_index, timing, rand::random()),
            deadlines_us: vec![u64::MAX; peer_count],
            throttled: Vec::new(),
            flush_order: (0..peer_count).collect(),
            handshake_thread: HandshakeThread::start(&config, listener, poller.get_waker())?,
            poller,
            started_at: Instant::now(),
            drain_clock: DrainClock::default(),
            drain_interval_us: 1000 * config.drain_interval_ms,
            timing,
            has_discarded_backlog: false,
            encoder: FrameEncoder::default(),
            receive_buffer: vec![0; 2 << 16],
            send_buffer: Vec::with_capacity(MAX_BATCH_BYTES),
        })
    }

    /// Returns a handle with which other threads interrupt [`Self::poll`].
    pub fn get_waker(&self) -> Waker {
        self.poller.get_waker()
    }

    /// Returns the state and counters of the link to `peer_index`, which must be a validator index.
    pub fn get_link_status(&self, peer_index: usize) -> LinkStatus {
        self.peers[peer_index].get_status()
    }

    /// Queues the concatenation of `parts` as one frame for `peer_index`, which must be a validator
    /// index. Drops the frame if that link is down. Fails only above [`MAX_FRAME_BYTES`].
    ///
    /// A large part that equals the previous call's part at the same index is stored only once.
    pub fn queue_frame(&mut self, peer_index: usize, parts: &[&[u8]]) -> Result<(), NetworkError> {
        let size_bytes = parts.iter().map(|part| part.len()).sum();
        if size_bytes > MAX_FRAME_BYTES {
            return Err(NetworkError::MessageTooLarge { size_bytes, limit_bytes: MAX_FRAME_BYTES });
        }
        let now_us = self.read_clock().now_us;
        self.peers[peer_index].link.queue_frame(now_us, parts, &mut self.encoder);
        Ok(())
    }

    /// Sends all queued frames in one burst, to the peers in a fresh random order. Never blocks.
    pub fn flush(&mut self) {
        let mut order = mem::take(&mut self.flush_order);
        order.shuffle(&mut rand::rng());
        for &peer_index in &order {
            let now_us = self.read_clock().now_us;
            self.peers[peer_index].link.release_frames(now_us);
            self.send_packets(peer_index);
        }
        self.flush_order = order;
    }

    /// Waits for input, a timer, a [`Waker`] or `timeout`, then drains all input and runs the
    /// links' timers. Input alone ends the wait no sooner than `drain_interval_ms` after the
    /// previous drain. May return early and without events, so call it in a loop.
    pub fn poll(
        &mut self,
        timeout: Duration,
        handle_event: &mut impl FnMut(MeshEvent<'_>),
    ) -> Result<(), NetworkError> {
        self.wait_for_work(timeout)?;
        for (peer_index, handshake) in self.handshake_thread.take_handshakes() {
            self.handle_handshake(peer_index, handshake, handle_event)?;
        }
        let pause_us = self.read_clock().now_us - self.drain_clock.started_at_us;
        // After a pause this long, all peers have abandoned the streams that the sockets hold. A
        // process that is always this slow must still receive something, hence not twice in a row.
        self.has_discarded_backlog = pause_us > self.timing.stall_us && !self.has_discarded_backlog;
        if self.has_discarded_backlog {
            self.discard_datagrams();
        }
        let may_have_overflowed = self.drain_sockets(handle_event)?;
        if self.has_discarded_backlog || (may_have_overflowed && pause_us > SILENCE_US) {
            self.update_links(Link::request_resend);
        }
        self.run_detector();
        for peer_index in 0..self.peers.len() {
            if self.deadlines_us[peer_index] <= self.drain_clock.started_at_us {
                let clock = self.read_clock();
                self.peers[peer_index].handle_timeout(clock, handle_event);
                self.send_packets(peer_index);
            }
        }
        Ok(())
    }

    fn run_detector(&mut self) {
        match self.detector.poll_action(self.read_clock()) {
            Some(CutOffAction::Probe(peer_index)) => {
                self.peers[peer_index].link.request_ack();
                self.deadlines_us[peer_index] = 0;
            }
            Some(CutOffAction::Announce { since_us }) => {
                self.update_links(|link| link.report_cut_off(since_us));
            }
            None => {}
        }
    }

    fn update_links(&mut self, update_link: impl Fn(&mut Link)) {
        self.peers.iter_mut().for_each(|peer| update_link(&mut peer.link));
        self.deadlines_us.fill(0);
    }

    fn read_clock(&self) -> LinkClock {
        let now_us = self.started_at.elapsed().as_micros() as u64;
        LinkClock { now_us, drained_at_us: self.drain_clock.drained_at_us }
    }

    fn wait_for_work(&self, timeout: Duration) -> Result<(), NetworkError> {
        let timeout_us = u64::try_from(timeout.as_micros()).unwrap_or(u64::MAX);
        let return_at_us = self.read_clock().now_us.saturating_add(timeout_us);
        let resume_times_us = self.throttled.iter().map(|&(_, resume_at_us)| resume_at_us);
        let timer_at_us = (self.deadlines_us.iter().copied().chain(resume_times_us))
            .fold(self.detector.get_deadline_us(), u64::min);
        let phases =
            [(self.drain_clock.started_at_us + self.drain_interval_us, false), (timer_at_us, true)];
        for (end_us, is_input_awaited) in phases {
            let wait_us = end_us.min(return_at_us).saturating_sub(self.read_clock().now_us);
            if self.poller.wait_for_event(Duration::from_micros(wait_us), is_input_awaited)? {
                break;
            }
        }
        Ok(())
    }

    fn handle_handshake(
        &mut self,
        peer_index: usize,
        handshake: Handshake,
        handle_event: &mut impl FnMut(MeshEvent<'_>),
    ) -> io::Result<()> {
        let now_us = self.read_clock().now_us;
        let peer = &mut self.peers[peer_index];
        peer.count_handshake();
        self.deadlines_us[peer_index] = 0;
        match (handshake, &mut peer.connections) {
            (Handshake::Keys(keys), _) => peer.install_keys(&self.port, keys, handle_event),
            (Handshake::Connection(stream), Some(connections)) => {
                let connection_id = connections.add_connection(now_us, stream);
                self.watch_socket(SocketId::Connection(peer_index, connection_id))?;
            }
            (Handshake::Connection(_), None) => {}
        }
        Ok(())
    }

    fn send_packets(&mut self, peer_index: usize) {
        let clock = self.read_clock();
        let peer = &mut self.peers[peer_index];
        peer.send_packets(&self.port, clock, &mut self.send_buffer);
        self.deadlines_us[peer_index] = peer.get_deadline_us();
        if peer.connections.as_mut().is_some_and(ConnectionSet::take_dial_request) {
            self.handshake_thread.request_connection(peer_index);
        }
    }
}
