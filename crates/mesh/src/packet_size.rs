//! Detects a path that drops large packets without an ICMP error, and its recovery.
//!
//! A cut-off loses small packets too, so it is weak evidence. The limit is also cheap to undo: a
//! padded heartbeat *probes* the route's full size, soon at first and then ever more rarely.

use crate::sender::AckOutcome;

/// The plaintext that fits the least MTU of IPv6.
const MIN_PACKET_BYTES: usize = 1180;
/// An acknowledgement that skips a packet larger than all that it covers scores 1, or this if every
/// packet that it skips is larger than all that have arrived during the suspicion, or those all had
/// the least size.
const SELECTIVE_LOSS_SCORE: u32 = 8;
/// The size is limited at this score.
const BLACK_HOLE_SCORE: u32 = 6 * SELECTIVE_LOSS_SCORE;
/// The time to the next probe is the limit's age divided by this, within the following bounds.
const PROBE_AGE_DIVISOR: u64 = 4;
const MIN_PROBE_INTERVAL_US: u64 = 250_000;
const MAX_PROBE_INTERVAL_US: u64 = 60_000_000;
/// Bounds the probes that a peer draws, however often it makes the link set and lift its limit.
const PROBE_BYTES_PER_MS: u64 = 30;

/// The largest packet that one link sends.
pub(crate) struct PacketSize {
    limit_bytes: usize,
    limited_at_us: u64,
    next_probe_us: u64,
    /// The time until which the last probe uses up [`PROBE_BYTES_PER_MS`].
    earliest_probe_us: u64,
    suspicion: Option<Suspicion>,
}

/// The losses since a packet of their size was last acknowledged.
struct Suspicion {
    score: u32,
    smallest_lost_bytes: usize,
    largest_acked_bytes: usize,
}

impl PacketSize {
    pub fn new() -> Self {
        Self {
            limit_bytes: usize::MAX,
            limited_at_us: 0,
            next_probe_us: 0,
            earliest_probe_us: 0,
            suspicion: None,
        }
    }

    /// Returns the size of a full packet on a route that allows `route_bytes`.
    pub fn get_packet_bytes(&self, route_bytes: usize) -> usize {
        self.limit_bytes.min(route_bytes)
    }

    pub fn handle_ack(&mut self, now_us: u64, outcome: &AckOutcome) {
        let (lost_bytes, acked_bytes) = (outcome.largest_lost_bytes, outcome.largest_acked_bytes);
        self.limit_bytes = self.limit_bytes.max(acked_bytes);
        self.suspicion.take_if(|suspicion| acked_bytes >= suspicion.smallest_lost_bytes);
        // A packet above the limit was sent before that.
        let is_suspicious =
            (acked_bytes.max(MIN_PACKET_BYTES) + 1..=self.limit_bytes).contains(&lost_bytes);
        if is_suspicious {
            self.suspicion.get_or_insert(Suspicion {
                score: 0,
                smallest_lost_bytes: lost_bytes,
                largest_acked_bytes: MIN_PACKET_BYTES,
            });
        }
        let Some(suspicion) = &mut self.suspicion else { return };
        suspicion.largest_acked_bytes = suspicion.largest_acked_bytes.max(acked_bytes);
        if is_suspicious {
            let is_selective = outcome.smallest_lost_bytes > Some(suspicion.largest_acked_bytes)
                || suspicion.largest_acked_bytes == MIN_PACKET_BYTES;
            suspicion.score += if is_selective { SELECTIVE_LOSS_SCORE } else { 1 };
            suspicion.smallest_lost_bytes = suspicion.smallest_lost_bytes.min(lost_bytes);
        }
        if let Some(suspicion) = self.suspicion.take_if(|x| x.score >= BLACK_HOLE_SCORE) {
            self.limit_bytes = suspicion.largest_acked_bytes;
            (self.limited_at_us, self.next_probe_us) = (now_us, now_us);
        }
    }

    /// Returns whether a probe of `route_bytes` must be sent now.
    pub fn poll_probe(&mut self, now_us: u64, route_bytes: usize) -> bool {
        let is_due = self.limit_bytes < route_bytes
            && now_us >= self.next_probe_us.max(self.earliest_probe_us);
        if is_due {
            let interval_us = now_us.saturating_sub(self.limited_at_us) / PROBE_AGE_DIVISOR;
            self.next_probe_us =
                now_us + interval_us.clamp(MIN_PROBE_INTERVAL_US, MAX_PROBE_INTERVAL_US);
            self.earliest_probe_us = now_us + 1000 * route_bytes as u64 / PROBE_BYTES_PER_MS;
        }
        is_due
    }
}
