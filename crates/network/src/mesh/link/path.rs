//! What a link learns about its network path from losses: a congestion window and a packet size.

use super::sender::AckOutcome;

const MIN_WINDOW_BYTES: u64 = 64 << 10;
const INITIAL_WINDOW_BYTES: u64 = 1 << 20;
const MAX_WINDOW_BYTES: u64 = 2 << 20;
/// The window grows at loss rates below this. Random loss of a few percent is not congestion.
const GROWTH_LOSS_PERCENT: u64 = 5;
/// The window halves at loss rates above this.
const BACKOFF_LOSS_PERCENT: u64 = 15;

/// Plaintext sizes that fit MTUs of 1500 and 1280 bytes over IPv6.
const FALLBACK_PACKET_BYTES: [usize; 2] = [1420, 1200];
/// The consecutive reports that only large packets were lost after which the packet size drops.
const BLACK_HOLE_REPORT_COUNT: u32 = 4;
/// The time after which the route's packet size is tried again.
const FALLBACK_DURATION_US: u64 = 300_000_000;

/// Limits the bytes in flight by the loss rate of each half window.
pub(super) struct CongestionWindow {
    window_bytes: u64,
    resolved_bytes: u64,
    lost_bytes: u64,
}

impl CongestionWindow {
    pub(super) fn new() -> Self {
        Self { window_bytes: INITIAL_WINDOW_BYTES, resolved_bytes: 0, lost_bytes: 0 }
    }

    pub(super) fn get_window_bytes(&self) -> u64 {
        self.window_bytes
    }

    pub(super) fn handle_outcome(&mut self, outcome: &AckOutcome) {
        self.resolved_bytes += outcome.acked_bytes + outcome.lost_bytes;
        self.lost_bytes += outcome.lost_bytes;
        if self.resolved_bytes < self.window_bytes / 2 {
            return;
        }
        let window_bytes = match 100 * self.lost_bytes / self.resolved_bytes {
            ..GROWTH_LOSS_PERCENT => self.window_bytes + self.window_bytes / 4,
            GROWTH_LOSS_PERCENT..BACKOFF_LOSS_PERCENT => self.window_bytes,
            BACKOFF_LOSS_PERCENT.. => self.window_bytes / 2,
        };
        *self = Self {
            window_bytes: window_bytes.clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES),
            ..Self::new()
        };
    }
}

/// Uses the route's packet size, unless the path drops such packets without an ICMP error.
#[derive(Default)]
pub(super) struct PacketSize {
    /// The reduced size, and when it expires.
    fallback: Option<(usize, u64)>,
    /// The fallback size below the latest lost packet.
    candidate_bytes: usize,
    /// The reports of such a loss since a packet above `candidate_bytes` was acknowledged.
    report_count: u32,
    largest_number: u64,
}

impl PacketSize {
    pub(super) fn limit_packet_bytes(&self, route_packet_bytes: usize) -> usize {
        self.fallback.map_or(route_packet_bytes, |(bytes, _)| bytes.min(route_packet_bytes))
    }

    /// Counts a report only if its `largest_number` is new: otherwise no packet of any size arrives.
    pub(super) fn handle_outcome(
        &mut self,
        now_us: u64,
        largest_number: u64,
        outcome: &AckOutcome,
    ) {
        if std::mem::replace(&mut self.largest_number, largest_number) == largest_number {
            return;
        }
        self.fallback.take_if(|(_, expires_at_us)| now_us >= *expires_at_us);
        let lost_bytes = outcome.largest_lost_packet_bytes;
        if let Some(size) = FALLBACK_PACKET_BYTES.into_iter().find(|&size| size < lost_bytes) {
            self.candidate_bytes = size;
            self.report_count += 1;
        }
        if outcome.largest_acked_packet_bytes > self.candidate_bytes {
            self.report_count = 0;
        }
        if self.report_count == BLACK_HOLE_REPORT_COUNT {
            self.fallback = Some((self.candidate_bytes, now_us + FALLBACK_DURATION_US));
            self.report_count = 0;
        }
    }
}
