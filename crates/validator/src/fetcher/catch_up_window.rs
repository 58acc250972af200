//! Limits the requests of a catch-up to what the validator's own link delivers.
//!
//! A request that times out keeps downloading, so on a slow link each retry delays all responses.
//! The link counts as *congested* once a missing batch arrives late while the latest requests to
//! over f + k peers were late too. Neither silence alone nor f + k faulty peers can cause that.

use pelham_types::{FaultBounds, MemberSet, ValidatorIndex};

use super::MAX_REQUESTS_IN_FLIGHT;

/// On a congested link, the timeout is this multiple of the recent latency, and at most this
/// multiple of `base_timeout_us`.
const CONGESTED_TIMEOUT_FACTOR: u64 = 4;

pub(super) struct CatchUpWindow {
    base_timeout_us: u64,
    max_faulty_count: usize,
    /// The peers whose latest request took at least `base_timeout_us`.
    late_peers: MemberSet,
    /// Below [`MAX_REQUESTS_IN_FLIGHT`] only while the link is congested.
    request_limit: usize,
    /// A maximum of the latencies of useful responses, which decays with each of them.
    recent_latency_us: u64,
}

impl CatchUpWindow {
    pub fn new(base_timeout_us: u64, bounds: FaultBounds) -> Self {
        Self {
            base_timeout_us,
            max_faulty_count: bounds.byzantine_count + bounds.silenced_count,
            late_peers: MemberSet::default(),
            request_limit: MAX_REQUESTS_IN_FLIGHT,
            recent_latency_us: 0,
        }
    }

    pub fn clear_congestion(&mut self) {
        (self.late_peers, self.request_limit) = (MemberSet::default(), MAX_REQUESTS_IN_FLIGHT);
    }

    /// Returns the maximum number of batch requests in flight.
    pub fn get_request_limit(&self) -> usize {
        self.request_limit
    }

    pub fn get_timeout_us(&self) -> u64 {
        let latency_us = if self.is_congested() { self.recent_latency_us } else { 0 };
        self.base_timeout_us.max(CONGESTED_TIMEOUT_FACTOR * latency_us.min(self.base_timeout_us))
    }

    fn is_congested(&self) -> bool {
        self.request_limit < MAX_REQUESTS_IN_FLIGHT
    }

    /// Records a batch request that ended after `latency_us` without any missing batch.
    pub fn record_failure(&mut self, peer: ValidatorIndex, latency_us: u64) {
        if latency_us >= self.base_timeout_us {
            self.late_peers.insert(peer);
        }
    }

    /// Records a response with a missing batch, even if its request has timed out.
    pub fn record_delivery(&mut self, peer: ValidatorIndex, latency_us: u64) {
        let sample_us = latency_us.min(2 * self.base_timeout_us);
        self.recent_latency_us = sample_us.max(self.recent_latency_us * 3 / 4);
        if latency_us < self.base_timeout_us {
            self.late_peers.remove(peer);
            self.request_limit = MAX_REQUESTS_IN_FLIGHT.min(self.request_limit + 1);
            return;
        }
        self.late_peers.insert(peer);
        if self.late_peers.len() > self.max_faulty_count {
            (self.late_peers, self.request_limit) = (MemberSet::default(), 1);
        } else if self.is_congested() {
            self.request_limit = (self.request_limit - 1).max(1);
        }
    }
}
