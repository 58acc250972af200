//! Congestion control: the limit on a client's unanswered weight. Time is an argument.
//!
//! Validators seal whatever their gateways have queued, so excess load makes batches larger and
//! rounds longer before anything is refused. The signal is therefore delay, as in FAST TCP: each
//! receipt moves the window toward the weight that the network answers in the *target latency*.
//! The target is over three times a healthy latency, so that an attack alone does not reach it.
//!
//! Below capacity the window is several times the unanswered weight, and has no effect. Above it,
//! the windows of all clients add up to the network's capacity times the target. The additive
//! increase makes them converge to equal shares, and the minimum exempts small members.

use pelham_types::Timing;

/// The window of a client that has seen no late receipt lately: about 32,000 transfers of 2 KB.
const INITIAL_WEIGHT: f64 = 65_536.0;
/// About 500 transfers of 2 KB.
const MIN_WEIGHT: f64 = 1024.0;
/// The ratio for transfers of 2 KB.
const INITIAL_BYTES_PER_WEIGHT: f64 = 1152.0;
/// The weight of the bundles over which that ratio is averaged.
const AVERAGING_WEIGHT: f64 = 4096.0;
/// The additive increase for each window of receipts.
const INCREASE_WEIGHT: f64 = 256.0;
/// The part of the distance to its target that the window moves for each window of receipts.
const GAIN: f64 = 0.7;
/// The largest ratio of the target to a latency that counts.
const MAX_LATENCY_RATIO: f64 = 8.0;
/// The window grows up to this multiple of the unanswered weight.
const HEADROOM_FACTOR: f64 = 4.0;
/// The target latency in protocol steps. A healthy transfer takes about 8.
const TARGET_STEP_COUNT: u64 = 28;
const MIN_TARGET_MS: u64 = 1000;
/// The time without congestion after which the window is at least the initial one.
const RECOVERY_MS: u64 = 10_000;

pub(super) struct CongestionWindow {
    target_ms: u64,
    limit_weight: f64,
    pending_weight: u64,
    /// A moving average of reserved bytes for each unit of weight.
    bytes_per_weight: f64,
    /// The last time at which a receipt came within the target.
    timely_at_ms: u64,
    /// The last time at which an unanswered bundle was older than the target.
    overdue_at_ms: Option<u64>,
}

impl CongestionWindow {
    pub fn new(Timing { round_trip_ms, tick_ms }: Timing) -> Self {
        Self {
            target_ms: MIN_TARGET_MS.max(TARGET_STEP_COUNT * (tick_ms + round_trip_ms / 2)),
            limit_weight: INITIAL_WEIGHT,
            pending_weight: 0,
            bytes_per_weight: INITIAL_BYTES_PER_WEIGHT,
            timely_at_ms: 0,
            overdue_at_ms: None,
        }
    }

    /// Returns the window in reserved bytes, at the ratio of recent bundles.
    pub fn get_limit_bytes(&self) -> usize {
        (self.limit_weight * self.bytes_per_weight) as usize
    }

    /// Returns whether the client's load is being limited.
    pub fn is_limiting(&self) -> bool {
        self.overdue_at_ms.is_some() && self.pending_weight as f64 >= 0.9 * self.limit_weight
    }

    pub fn add_bundle(&mut self, weight: u32, reserved_bytes: usize) {
        self.bytes_per_weight = (self.bytes_per_weight * AVERAGING_WEIGHT + reserved_bytes as f64)
            / (AVERAGING_WEIGHT + f64::from(weight));
        self.pending_weight += u64::from(weight);
    }

    pub fn remove_bundle(&mut self, weight: u32) {
        self.pending_weight -= u64::from(weight);
    }

    /// Records the receipt of a bundle that has not been removed yet.
    pub fn record_receipt(&mut self, now_ms: u64, weight: u32, latency_ms: u64) {
        if latency_ms <= self.target_ms {
            self.timely_at_ms = now_ms;
        }
        let ratio = (self.target_ms as f64 / latency_ms as f64).min(MAX_LATENCY_RATIO);
        let change_per_weight = GAIN * (ratio - 1.0) + INCREASE_WEIGHT / self.limit_weight;
        let max_weight = self.limit_weight.max(HEADROOM_FACTOR * self.pending_weight as f64);
        self.limit_weight = (self.limit_weight + change_per_weight * f64::from(weight))
            .clamp(MIN_WEIGHT, max_weight);
    }

    /// Closes the unused part of the window if bundles are overdue and no receipt is timely. Faulty
    /// gateways cannot cause that while others carry some of the load.
    pub fn advance_time(&mut self, now_ms: u64, oldest_age_ms: u64) {
        if oldest_age_ms > self.target_ms {
            self.overdue_at_ms = Some(now_ms);
            if now_ms > self.timely_at_ms + self.target_ms / 2 {
                self.limit_weight =
                    (self.pending_weight as f64).clamp(MIN_WEIGHT, self.limit_weight);
            }
        } else if self.overdue_at_ms.take_if(|time_ms| now_ms > *time_ms + RECOVERY_MS).is_some() {
            self.limit_weight = self.limit_weight.max(INITIAL_WEIGHT);
        }
    }
}
