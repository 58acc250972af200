//! Limits the bytes that a client's uploads have in flight. See `journal/upload-window.md`.
//!
//! Each connection has its own congestion control, so dozens of them overfill a saturated uplink.
//! Every upload is then late and looks lost. With the window, the excess waits in the client, oldest
//! first, where no standby asks for it.

/// The weight that is always allowed: six full bundles of 2 KB transfers.
const MIN_WINDOW_WEIGHT: f64 = 3072.0;

/// Allows the weight that was acknowledged in the last horizon, so a saturated link delays an upload
/// by about that time. On any other, the window doubles in each round trip.
#[derive(Default)]
pub(super) struct UploadWindow {
    /// Decays with the horizon as its time constant.
    acknowledged_weight: f64,
    pending_weight: u64,
}

impl UploadWindow {
    pub fn advance_time(&mut self, elapsed_ms: u64, horizon_ms: u64) {
        self.acknowledged_weight *= (-(elapsed_ms as f64) / horizon_ms as f64).exp();
    }

    /// Sets the weight of the uploads that may still be crossing the link.
    pub fn set_pending_weight(&mut self, weight: u64) {
        self.pending_weight = weight;
    }

    pub fn record_upload(&mut self, weight: u32) {
        self.pending_weight += u64::from(weight);
    }

    pub fn record_ack(&mut self, weight: u32) {
        self.acknowledged_weight += f64::from(weight);
    }

    pub fn has_room(&self) -> bool {
        (self.pending_weight as f64) < MIN_WINDOW_WEIGHT + self.acknowledged_weight
    }
}
