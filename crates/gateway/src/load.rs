//! Whether this gateway carries more than its share of the network's load.
//!
//! Clients choose gateways independently, and all clients of one member prefer the same one. The
//! busiest gateway's batches pace every round, so it asks clients to prefer others well before it
//! has to refuse them.

use std::time::Duration;

use tokio::time::Instant;

/// The load below which a gateway is never busy: about 1,500 transfers of 2 KB a second.
const MIN_BUSY_WEIGHT_PER_SECOND: f64 = 3300.0;
/// The multiple of the mean load of all gateways from which one is busy.
const BUSY_FACTOR: f64 = 1.3;
/// The time constant of the load estimates.
const WINDOW: Duration = Duration::from_millis(500);

pub(crate) struct LoadMeter {
    validator_count: usize,
    /// The weight of the bundles queued here, and of the other validators' batches, decayed alike.
    own_weight: f64,
    peer_weight: f64,
    updated_at: Instant,
}

impl LoadMeter {
    pub fn new(validator_count: usize) -> Self {
        Self { validator_count, own_weight: 0.0, peer_weight: 0.0, updated_at: Instant::now() }
    }

    pub fn record_peer_batch(&mut self, weight: u32) {
        self.decay_weights();
        self.peer_weight += f64::from(weight);
    }

    /// Records a queued bundle, and returns whether the gateway is busy.
    pub fn record_own_bundle(&mut self, weight: u32) -> bool {
        self.decay_weights();
        self.own_weight += f64::from(weight);
        let mean_weight = (self.own_weight + self.peer_weight) / self.validator_count as f64;
        let min_weight = MIN_BUSY_WEIGHT_PER_SECOND * WINDOW.as_secs_f64();
        self.own_weight > min_weight.max(BUSY_FACTOR * mean_weight)
    }

    fn decay_weights(&mut self) {
        let now = Instant::now();
        let decay = (-(now - self.updated_at).div_duration_f64(WINDOW)).exp();
        self.own_weight *= decay;
        self.peer_weight *= decay;
        self.updated_at = now;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns whether one of 10 gateways is busy after 2 s at the given weights per second.
    async fn run_load(own_rate: u32, rate_per_peer: u32) -> bool {
        let (mut meter, mut is_busy) = (LoadMeter::new(10), false);
        for _ in 0..20 {
            tokio::time::advance(Duration::from_millis(100)).await;
            meter.record_peer_batch(9 * rate_per_peer / 10);
            is_busy = meter.record_own_bundle(own_rate / 10);
        }
        is_busy
    }

    #[tokio::test(start_paused = true)]
    async fn gateway_is_busy_only_above_both_the_minimum_and_its_share() {
        assert!(!run_load(2500, 0).await);
        assert!(run_load(4000, 500).await);
        assert!(!run_load(10_000, 9000).await);
        assert!(run_load(15_000, 9000).await);
    }
}
