//! Detects that a validator's own downlink is *saturated*, so that a repeated request would only
//! compete with the response that is arriving.
//!
//! One slow response proves nothing, because its sender may trickle. Slow responses from f + k + 1
//! peers at once include one from an unimpaired peer, and their total rate is the link's *capacity*.
//! The link then counts as saturated for a limited time, and only while the total rate is near that
//! capacity. Each byte that arrives on a saturated link extends the timeouts of its connection.
//! The time before a response's first byte is not measured, so latency alone has no effect.

use std::collections::BTreeMap;

use pelham_types::{MemberSet, ValidatorIndex};

use crate::config::TIMEOUT_EXTENSION_US;

const SAMPLE_INTERVAL_US: u64 = 25_000;
/// The time constant of the total rate.
const RATE_WINDOW_US: f64 = 250_000.0;
/// A response is slow once its bytes have been arriving for this long.
const SLOW_RESPONSE_US: u64 = 100_000;
/// A connection without a byte for this long does not count as sharing the link.
const MAX_ACTIVE_GAP_US: u64 = 1_000_000;
/// A capacity stays valid for this multiple of the time for which it was measured.
const CAPACITY_LIFETIME_FACTOR: u64 = 8;
const MAX_CAPACITY_LIFETIME_US: u64 = 600_000_000;
/// Below this part of the capacity, the link has room for a repeated request.
const MIN_UTILIZATION: f64 = 0.5;
/// A total rate above this multiple of the capacity refutes it.
const MAX_UTILIZATION: f64 = 4.0;
/// A connection with this part of an equal share of the total rate extends its timeout in real time.
const MIN_RELATIVE_RATE: f64 = 0.125;
/// The most time by which an extension lies in the future.
const MAX_EXTENSION_US: u64 = 2_000_000;

/// Distinguishes the connections of one [`SaturationDetector`].
pub type ConnectionId = u64;

/// The progress of the responses on one connection.
#[derive(Clone, Copy, Debug, Default)]
pub struct Progress {
    /// The arrival of the last bytes, if they left a response incomplete.
    pub partial_at_us: Option<u64>,
    /// Until then, the saturated link explains a missing response.
    pub extended_until_us: u64,
}

impl Progress {
    /// Returns whether the extension covers a whole [`TIMEOUT_EXTENSION_US`]. Each byte of a trickle
    /// causes a shorter one, which must not be rounded up.
    pub fn is_extended(&self, now_us: u64) -> bool {
        now_us + TIMEOUT_EXTENSION_US <= self.extended_until_us
    }
}

struct ConnectionState {
    peer: ValidatorIndex,
    progress: Progress,
    /// Since then, a response has always been incomplete.
    busy_since_us: u64,
    unsampled_bytes: usize,
}

impl ConnectionState {
    fn get_recent_partial_us(&self, now_us: u64) -> Option<u64> {
        self.progress.partial_at_us.filter(|at_us| now_us <= at_us + MAX_ACTIVE_GAP_US)
    }
}

/// Measures the connections that share one link. Its `now_us` arguments must not decrease.
pub struct SaturationDetector {
    /// f + k + 1.
    pub min_slow_peer_count: usize,
    /// Only those that have recently received bytes.
    connections: BTreeMap<ConnectionId, ConnectionState>,
    /// The time for which a connection with an incomplete response is retained without new bytes.
    idle_timeout_us: u64,
    sampled_at_us: u64,
    bytes_per_us: f64,
    capacity_bytes_per_us: f64,
    capacity_expires_at_us: u64,
}

impl SaturationDetector {
    /// Creates a detector without a capacity.
    pub fn new(min_slow_peer_count: usize, idle_timeout_us: u64) -> Self {
        Self {
            min_slow_peer_count,
            connections: BTreeMap::new(),
            idle_timeout_us,
            sampled_at_us: 0,
            bytes_per_us: 0.0,
            capacity_bytes_per_us: 0.0,
            capacity_expires_at_us: 0,
        }
    }

    /// Records that `byte_count` bytes have arrived. `is_partial` if a response is now incomplete.
    pub fn record_bytes(
        &mut self,
        now_us: u64,
        (id, peer): (ConnectionId, ValidatorIndex),
        byte_count: usize,
        is_partial: bool,
    ) {
        let connection = self.connections.entry(id).or_insert(ConnectionState {
            peer,
            progress: Progress::default(),
            busy_since_us: now_us,
            unsampled_bytes: 0,
        });
        if connection.progress.partial_at_us.is_none() {
            connection.busy_since_us = now_us;
        }
        connection.progress.partial_at_us = is_partial.then_some(now_us);
        connection.unsampled_bytes += byte_count;
        if now_us >= self.sampled_at_us + SAMPLE_INTERVAL_US {
            self.sample_connections(now_us);
        }
    }

    /// Keeps the connection's extension for its requests, which a new connection may repeat.
    pub fn close_connection(&mut self, id: ConnectionId) {
        self.connections.entry(id).and_modify(|x| x.progress.partial_at_us = None);
    }

    /// Returns the default for a connection without recent bytes.
    pub fn get_connection_progress(&self, id: ConnectionId) -> Progress {
        self.connections.get(&id).map(|connection| connection.progress).unwrap_or_default()
    }

    fn sample_connections(&mut self, now_us: u64) {
        let elapsed_us = now_us - std::mem::replace(&mut self.sampled_at_us, now_us);
        let (mut byte_count, mut active_count, mut slow_peers) = (0, 0, MemberSet::default());
        for connection in self.connections.values() {
            let partial_at_us = connection.get_recent_partial_us(now_us);
            byte_count += connection.unsampled_bytes;
            active_count += u32::from(connection.unsampled_bytes > 0 || partial_at_us.is_some());
            if partial_at_us >= Some(connection.busy_since_us + SLOW_RESPONSE_US) {
                slow_peers.insert(connection.peer);
            }
        }
        let weight = 1.0 - (-(elapsed_us as f64) / RATE_WINDOW_US).exp();
        self.bytes_per_us += weight * (byte_count as f64 / elapsed_us as f64 - self.bytes_per_us);
        if slow_peers.len() >= self.min_slow_peer_count {
            let lifetime_us = CAPACITY_LIFETIME_FACTOR * elapsed_us.min(2 * SAMPLE_INTERVAL_US);
            self.capacity_bytes_per_us = self.bytes_per_us;
            self.capacity_expires_at_us = (self.capacity_expires_at_us.max(now_us) + lifetime_us)
                .min(now_us + MAX_CAPACITY_LIFETIME_US);
        } else if self.bytes_per_us > MAX_UTILIZATION * self.capacity_bytes_per_us {
            self.capacity_expires_at_us = 0;
        }
        let is_saturated = now_us < self.capacity_expires_at_us
            && self.bytes_per_us >= MIN_UTILIZATION * self.capacity_bytes_per_us;
        let min_bytes_per_us = MIN_RELATIVE_RATE * self.bytes_per_us / f64::from(active_count);
        self.connections.retain(|_, ConnectionState { progress, unsampled_bytes, .. }| {
            let byte_count = std::mem::take(unsampled_bytes);
            if is_saturated && byte_count > 0 {
                let remaining_us = progress.extended_until_us.saturating_sub(now_us);
                let extension_us = remaining_us as f64 + byte_count as f64 / min_bytes_per_us;
                progress.extended_until_us = now_us + MAX_EXTENSION_US.min(extension_us as u64);
            }
            let used_at_us = progress.extended_until_us.max(progress.partial_at_us.unwrap_or(0));
            used_at_us > 0 && now_us < used_at_us + self.idle_timeout_us
        });
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    const STEP_US: u64 = 10_000;

    /// Each peer sends its element of `step_bytes` of an incomplete response in each step of
    /// `times_s`. Returns whether each peer's timeouts are then extended for more than a sample.
    fn simulate_responses<const PEER_COUNT: usize>(
        detector: &mut SaturationDetector,
        times_s: Range<u64>,
        step_bytes: [usize; PEER_COUNT],
    ) -> [bool; PEER_COUNT] {
        let end_us = 1_000_000 * times_s.end;
        for now_us in (1_000_000 * times_s.start..end_us).step_by(STEP_US as usize) {
            for (peer, byte_count) in ValidatorIndex::enumerate(step_bytes).filter(|x| x.1 > 0) {
                detector.record_bytes(now_us, (peer.0.into(), peer), byte_count, true);
            }
        }
        std::array::from_fn(|index| {
            let progress = detector.get_connection_progress(index as ConnectionId);
            progress.extended_until_us > end_us + SAMPLE_INTERVAL_US
        })
    }

    /// Returns a detector that has measured 12,000 bytes per step until second 10.
    fn create_saturated_detector() -> SaturationDetector {
        let mut detector = SaturationDetector::new(3, 2_400_000);
        assert_eq!(simulate_responses(&mut detector, 0..10, [4000; 3]), [true; 3]);
        detector
    }

    #[test]
    fn f_plus_k_slow_peers_extend_no_timeout() {
        for byte_count in [1, 4000, 1_000_000] {
            let mut detector = SaturationDetector::new(3, 2_400_000);
            assert_eq!(simulate_responses(&mut detector, 0..60, [byte_count; 2]), [false; 2]);
        }
    }

    /// Peer 3 has shown that the link carries 100 times the total rate of the f + k + 1 slow peers.
    #[test]
    #[should_panic(expected = "timeouts are extended on an unsaturated link")]
    fn known_issue_f_plus_k_plus_one_slow_peers_count_as_a_saturated_link() {
        let mut detector = SaturationDetector::new(3, 2_400_000);
        simulate_responses(&mut detector, 0..1, [0, 0, 0, 1_200_000]);
        let are_extended = simulate_responses(&mut detector, 1..5, [4000; 3]);
        assert_eq!(are_extended, [false; 3], "timeouts are extended on an unsaturated link");
    }

    #[test]
    fn a_saturated_link_extends_no_timeout_of_a_silent_or_trickling_peer() {
        let step_bytes = [0, 100, 4000, 4000, 4000];
        let are_extended = simulate_responses(&mut create_saturated_detector(), 10..14, step_bytes);
        assert_eq!(are_extended, [false, false, true, true, true]);
    }

    #[test]
    fn the_short_extension_of_a_trickle_is_not_rounded_up() {
        let (mut detector, now_us) = (create_saturated_detector(), 10_000_000 + SAMPLE_INTERVAL_US);
        detector.record_bytes(now_us, (3, ValidatorIndex(3)), 100, true);
        let progress = detector.get_connection_progress(3);
        assert!(progress.extended_until_us > now_us && !progress.is_extended(now_us));
        assert!(detector.get_connection_progress(0).is_extended(now_us));
    }

    #[test]
    fn a_single_peer_extends_its_timeout_only_near_an_unexpired_capacity() {
        for (end_s, byte_count, is_extended) in
            [(14, 12_000, true), (14, 4000, false), (14, 100_000, false), (120, 12_000, false)]
        {
            let mut detector = create_saturated_detector();
            [1, 2].into_iter().for_each(|id| detector.close_connection(id));
            assert_eq!(simulate_responses(&mut detector, 10..end_s, [byte_count]), [is_extended]);
        }
    }
}
