//! The addresses from which a peer's packets arrive, each with its own limits and socket.
//!
//! Anyone can send a copy of a packet, and even deliver it before the original. So input is charged
//! to its source address and never to its author, and no other host can displace the source at the
//! peer's configured IP address.

use std::net::{SocketAddr, UdpSocket};

use super::{
    limiter::RateLimiter,
    poller::SocketId,
    udp::{InboundPath, UdpPort},
};

/// The input rate, divided equally among the validators, above which a source's socket is left unread.
const MAX_INPUT_BYTES_PER_SECOND: u64 = 1_000_000_000;
pub(super) const THROTTLE_BURST_US: u64 = 500_000;
/// A source may use its share of the shared buffer once in this time.
const SHARE_PERIOD_US: u64 = 100_000;
/// How long a source stays isolated after the latest reason for it.
const ISOLATION_US: u64 = 10_000_000;
/// Other addresses must deliver up to this many more fresh packets to replace a translated source.
const MAX_TRANSLATED_SCORE: u32 = 64;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum SourceKind {
    /// Any port of the IP address to which the peer's packets are sent.
    Configured,
    /// Another IP address: that of a NAT, of another interface, or of a host that copies packets.
    Translated,
}

/// The parameters of each source's limits.
#[derive(Clone, Copy)]
pub(super) struct SourceLimits {
    pub peer_count: usize,
    pub shared_buffer_bytes: usize,
}

pub(super) struct Source {
    id: SocketId,
    path: Option<InboundPath>,
    pub dedicated_socket: Option<UdpSocket>,
    isolated_until_us: u64,
    /// Above this rate the source is isolated.
    pub buffer_limiter: RateLimiter,
    /// Above this rate its socket is left unread.
    pub work_limiter: RateLimiter,
}

/// One peer's sources.
pub(super) struct Sources {
    pub configured: Source,
    translated: Source,
    /// A majority vote: the fresh packets from `translated`, minus its other datagrams and the fresh
    /// packets from unknown addresses.
    translated_score: u32,
}

impl Source {
    /// A third of the peers, each at its share, fill two thirds of the shared buffer.
    fn new(id: SocketId, path: Option<InboundPath>, limits: SourceLimits) -> Self {
        let share_bytes = (2 * limits.shared_buffer_bytes / limits.peer_count) as u64;
        let bytes_per_second = MAX_INPUT_BYTES_PER_SECOND / limits.peer_count as u64;
        Self {
            id,
            path,
            dedicated_socket: None,
            isolated_until_us: 0,
            buffer_limiter: RateLimiter::new(
                share_bytes * 1_000_000 / SHARE_PERIOD_US,
                SHARE_PERIOD_US,
            ),
            work_limiter: RateLimiter::new(bytes_per_second, THROTTLE_BURST_US),
        }
    }

    /// Starts or prolongs the isolation.
    pub fn isolate_source(&mut self, port: &UdpPort, now_us: u64) {
        self.isolated_until_us = now_us + ISOLATION_US;
        if let Some(path) = self.path.filter(|_| self.dedicated_socket.is_none()) {
            self.dedicated_socket = (port.open_dedicated_socket(self.id, path))
                .inspect_err(|error| tracing::debug!(%error, "cannot open a dedicated UDP socket"))
                .ok();
        }
    }
}

impl Sources {
    pub fn new(peer_index: usize, destination: SocketAddr, limits: SourceLimits) -> Self {
        let create_source =
            |kind, path| Source::new(SocketId::Dedicated(peer_index, kind), path, limits);
        let path = InboundPath { source: destination, local_ip: None };
        Self {
            configured: create_source(SourceKind::Configured, Some(path)),
            translated: create_source(SourceKind::Translated, None),
            translated_score: 0,
        }
    }

    pub fn get_source(&self, kind: SourceKind) -> &Source {
        if kind == SourceKind::Configured { &self.configured } else { &self.translated }
    }

    pub fn get_source_mut(&mut self, kind: SourceKind) -> &mut Source {
        if kind == SourceKind::Configured { &mut self.configured } else { &mut self.translated }
    }

    /// Records that a fresh packet has arrived by `path`. Returns its source, if `path` was known.
    pub fn record_path(
        &mut self,
        port: &UdpPort,
        now_us: u64,
        path: InboundPath,
    ) -> Option<SourceKind> {
        let is_configured =
            self.configured.path.is_some_and(|known| known.source.ip() == path.source.ip());
        let kind = if is_configured { SourceKind::Configured } else { SourceKind::Translated };
        let is_known = self.get_source(kind).path == Some(path);
        if !is_configured && !is_known && self.translated_score > 0 {
            self.translated_score -= 1;
            return None;
        }
        self.translated_score =
            MAX_TRANSLATED_SCORE.min(self.translated_score + u32::from(!is_configured));
        if !is_known {
            let source = self.get_source_mut(kind);
            (source.path, source.dedicated_socket) = (Some(path), None);
            if now_us < source.isolated_until_us {
                source.isolate_source(port, now_us);
            }
        }
        is_known.then_some(kind)
    }

    /// Records a read without a fresh packet on the translated source's socket. A host that mostly
    /// sends copies loses that socket, and the input rate that comes with it.
    pub fn record_stale_read(&mut self) {
        self.translated_score = self.translated_score.saturating_sub(1);
        if self.translated_score == 0 {
            (self.translated.path, self.translated.dedicated_socket) = (None, None);
        }
    }

    pub fn isolate_sources(&mut self, port: &UdpPort, now_us: u64) {
        self.configured.isolate_source(port, now_us);
        self.translated.isolate_source(port, now_us);
    }

    /// Closes the dedicated sockets that are no longer needed. Their unread datagrams are lost.
    pub fn expire_isolation(&mut self, now_us: u64) {
        for source in [&mut self.configured, &mut self.translated] {
            source.dedicated_socket.take_if(|_| now_us > source.isolated_until_us);
        }
    }
}
