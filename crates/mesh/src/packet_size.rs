//! Detects a path that drops large packets without an ICMP error, and its recovery.
//!
//! A cut-off can look the same, so the limit is cheap to undo: a padded heartbeat *probes* the
//! route's full size, soon at first and then ever more rarely.

use crate::sender::AckOutcome;

/// The plaintext that fits the least MTU of IPv6.
const MIN_PACKET_BYTES: usize = 1180;
/// The size is limited after this many acknowledgements that skip a packet larger than all they cover.
const BLACK_HOLE_ACK_COUNT: u32 = 6;
/// The time to the next probe is the limit's age divided by this, within the following bounds.
const PROBE_AGE_DIVISOR: u64 = 4;
const MIN_PROBE_INTERVAL_US: u64 = 250_000;
const MAX_PROBE_INTERVAL_US: u64 = 60_000_000;

/// The largest packet that one link sends.
pub(crate) struct PacketSize {
    limit_bytes: usize,
    limited_at_us: u64,
    next_probe_us: u64,
    suspicion: Option<Suspicion>,
}

/// The losses since a packet of their size was last acknowledged.
struct Suspicion {
    ack_count: u32,
    smallest_lost_bytes: usize,
    largest_acked_bytes: usize,
}

impl PacketSize {
    pub fn new() -> Self {
        Self { limit_bytes: usize::MAX, limited_at_us: 0, next_probe_us: 0, suspicion: None }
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
        if (acked_bytes.max(MIN_PACKET_BYTES) + 1..=self.limit_bytes).contains(&lost_bytes) {
            let suspicion = self.suspicion.get_or_insert(Suspicion {
                ack_count: 0,
                smallest_lost_bytes: lost_bytes,
                largest_acked_bytes: 0,
            });
            suspicion.ack_count += 1;
            suspicion.smallest_lost_bytes = suspicion.smallest_lost_bytes.min(lost_bytes);
        }
        if let Some(suspicion) = &mut self.suspicion {
            suspicion.largest_acked_bytes = suspicion.largest_acked_bytes.max(acked_bytes);
        }
        if let Some(suspicion) = self.suspicion.take_if(|x| x.ack_count == BLACK_HOLE_ACK_COUNT) {
            self.limit_bytes = suspicion.largest_acked_bytes.max(MIN_PACKET_BYTES);
            (self.limited_at_us, self.next_probe_us) = (now_us, now_us);
        }
    }

    /// Returns whether a probe of `route_bytes` must be sent now.
    pub fn poll_probe(&mut self, now_us: u64, route_bytes: usize) -> bool {
        let is_due = self.limit_bytes < route_bytes && now_us >= self.next_probe_us;
        if is_due {
            let interval_us = now_us.saturating_sub(self.limited_at_us) / PROBE_AGE_DIVISOR;
            self.next_probe_us =
                now_us + interval_us.clamp(MIN_PROBE_INTERVAL_US, MAX_PROBE_INTERVAL_US);
        }
        is_due
    }
}
