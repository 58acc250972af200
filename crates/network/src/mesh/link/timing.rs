//! A link's timeouts, and the clock that they are compared with.

/// The longest outage that loses no frames, and the shortest interval between two `LinkUp` events.
pub(super) const RETENTION_US: u64 = 600_000;
/// The time without incoming packets after which the peer is silent. It is as long as still starts
/// probes within a 150 ms outage.
pub(in crate::mesh) const SILENCE_US: u64 = 140_000;
/// A shorter time without incoming packets is never taken for an outage.
pub(super) const MIN_OUTAGE_US: u64 = 100_000;
/// The longest interval between two outgoing packets.
pub(super) const HEARTBEAT_US: u64 = 125_000;

/// The timeouts that depend on the configuration.
#[derive(Clone, Copy)]
pub(in crate::mesh) struct LinkTiming {
    /// The interval between two packets to a silent peer. With three drain intervals, it stays
    /// below the 50 ms that rejoining may take beyond a round trip.
    pub(super) probe_interval_us: u64,
    /// The time within which a reachable peer answers a request for an acknowledgement.
    pub(in crate::mesh) answer_timeout_us: u64,
    /// The time without incoming packets, or without progress, after which the link goes down.
    pub(in crate::mesh) stall_us: u64,
    /// The variation in one-way delay that is not taken for loss.
    pub(super) jitter_us: u64,
}

impl LinkTiming {
    pub(in crate::mesh) fn new(round_trip_ms: u64, drain_interval_ms: u64) -> Self {
        Self {
            probe_interval_us: 1000 * 44_u64.saturating_sub(3 * drain_interval_ms).clamp(20, 35),
            answer_timeout_us: 1000 * (round_trip_ms + drain_interval_ms + 15),
            stall_us: RETENTION_US + HEARTBEAT_US + 1000 * round_trip_ms,
            jitter_us: 15_000 + 1000 * round_trip_ms / 8,
        }
    }
}

/// The two times that a link needs. Timeouts use `drained_at_us`, so that a pause of this process
/// is never blamed on the peer.
#[derive(Clone, Copy)]
pub(in crate::mesh) struct LinkClock {
    pub(in crate::mesh) now_us: u64,
    /// All packets that arrived before this time have been handled.
    pub(in crate::mesh) drained_at_us: u64,
}
