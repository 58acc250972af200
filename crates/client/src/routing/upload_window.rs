//! Limits the bytes that a client's uploads have in flight. See `journal/upload-window.md`.
//!
//! Each connection has its own congestion control, so dozens of them overfill a saturated uplink.
//! Every upload is then late and looks lost. With the window, the excess waits in the client, oldest
//! first, where no standby asks for it.
//!
//! The connections also share such a link unevenly, so a prompt upload does not show that an earlier
//! one is lost. Copies of unacknowledged uploads then get only a small share of the link.

use super::upload_probe::PROBE_WEIGHT;

/// The weight that is always allowed: six full bundles of 2 KB transfers.
const MIN_WINDOW_WEIGHT: f64 = 3072.0;
/// A link counts as saturated for this multiple of the time for which it has shown signs of it, up to this
/// many horizons. The end of a backlog shows none, and copies would then prolong it.
const SATURATION_FACTOR: u64 = 4;
const MAX_SATURATION_HORIZONS: u64 = 24;
/// A saturated link carries this multiple of a copy's weight before the next copy. With 15% of spare
/// capacity, a backlog then drains a quarter more slowly than without copies.
const WEIGHT_PER_COPY_WEIGHT: u64 = 32;
/// The longest wait for that, because a primary that does not read may hold the upload.
const MAX_COPY_PAUSE_MS: u64 = 2000;

/// Allows the weight that was acknowledged in the last horizon, so a saturated link delays an upload
/// by about that time. On any other, the window doubles in each round trip.
#[derive(Default)]
pub(super) struct UploadWindow {
    /// Decays with the horizon as its time constant.
    acknowledged_weight: f64,
    pending_weight: u64,
    /// The time for which the link still counts as saturated.
    saturation_ms: u64,
    /// The time since the last acknowledgement of a bundle.
    idle_ms: u64,
    /// The next copy waits until this much more weight is acknowledged, or this much time has passed.
    copy_pause_weight: u64,
    copy_pause_ms: u64,
}

impl UploadWindow {
    /// A full window is a sign of saturation, and so is `are_acks_slow`.
    /// A link that is idle for a horizon is not saturated.
    pub fn advance_time(&mut self, elapsed_ms: u64, horizon_ms: u64, are_acks_slow: bool) {
        self.idle_ms += elapsed_ms;
        self.saturation_ms = if self.idle_ms > horizon_ms {
            0
        } else if are_acks_slow || !self.has_room() {
            (self.saturation_ms + SATURATION_FACTOR * elapsed_ms)
                .min(MAX_SATURATION_HORIZONS * horizon_ms)
        } else {
            self.saturation_ms.saturating_sub(elapsed_ms)
        };
        self.copy_pause_ms = match self.saturation_ms {
            0 => 0,
            _ => self.copy_pause_ms.saturating_sub(elapsed_ms),
        };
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
        if weight > PROBE_WEIGHT {
            self.idle_ms = 0;
        }
        self.copy_pause_weight = self.copy_pause_weight.saturating_sub(weight.into());
    }

    /// Records a copy of an unacknowledged upload of `weight`.
    pub fn record_copy(&mut self, weight: u32) {
        if self.saturation_ms > 0 {
            self.copy_pause_weight = WEIGHT_PER_COPY_WEIGHT * u64::from(weight);
            self.copy_pause_ms = MAX_COPY_PAUSE_MS;
        }
    }

    /// Returns whether an unacknowledged upload may be copied now.
    pub fn has_room_for_copy(&self) -> bool {
        self.copy_pause_weight == 0 || self.copy_pause_ms == 0
    }

    pub fn has_room(&self) -> bool {
        (self.pending_weight as f64) < MIN_WINDOW_WEIGHT + self.acknowledged_weight
    }
}
