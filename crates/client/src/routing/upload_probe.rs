//! Tells a primary that does not read from an uplink that is slow. See `journal/slow-uplink.md`.
//!
//! Both leave a large bundle unacknowledged, and a copy would only share a slow uplink with its
//! original. So such a bundle is copied once a later upload has shown that the link could have
//! carried it. A client that has no other upload sends a small *probe*.

use pelham_types::ValidatorIndex;

/// The padding of a probe.
pub const PROBE_BYTES: usize = 8 << 10;
/// The weight of as many bytes of transfers. A smaller upload says nothing about the bandwidth.
pub(super) const PROBE_WEIGHT: u32 = 8;
/// The weight of a bundle's signature, which stands for no bytes.
const SIGNATURE_WEIGHT: u32 = 16;

/// An acknowledged upload.
#[derive(Clone, Copy)]
pub(super) struct UploadSample {
    pub sent_at_ms: u64,
    /// The time beyond that of a prompt acknowledgement, for each unit of weight.
    pub excess_ms_per_weight: f64,
}

/// A bundle's latest upload, while no gateway has acknowledged it.
#[derive(Clone, Copy)]
pub(super) struct PendingUpload {
    pub gateway: ValidatorIndex,
    started_at_ms: u64,
    weight: u32,
    /// When the link should have carried it twice, by the fastest later upload.
    due_at_ms: u64,
}

/// Spaces a client's probes, so that they take little of a slow link.
#[derive(Default)]
pub(super) struct ProbeTimer {
    next_at_ms: u64,
    probe_count: u32,
}

/// Returns the weight that stands for the bytes of a bundle of `weight`.
pub(super) fn get_upload_weight(weight: u32) -> u32 {
    weight.saturating_sub(SIGNATURE_WEIGHT)
}

/// Returns whether a copy of a bundle of `weight` costs much more than a probe.
pub(super) fn is_large(weight: u32) -> bool {
    get_upload_weight(weight) > 2 * PROBE_WEIGHT
}

impl PendingUpload {
    /// Returns `None` unless the bundle is large.
    pub fn new(now_ms: u64, gateway: ValidatorIndex, bundle_weight: u32) -> Option<Self> {
        let weight = get_upload_weight(bundle_weight);
        is_large(bundle_weight).then_some(Self {
            gateway,
            started_at_ms: now_ms,
            weight,
            due_at_ms: u64::MAX,
        })
    }

    pub fn record_sample(&mut self, sample: UploadSample) {
        if sample.sent_at_ms >= self.started_at_ms {
            let duration_ms = 2.0 * f64::from(self.weight) * sample.excess_ms_per_weight;
            self.due_at_ms = self.due_at_ms.min(self.started_at_ms + duration_ms as u64);
        }
    }

    pub fn is_overdue(&self, now_ms: u64) -> bool {
        now_ms >= self.due_at_ms
    }
}

impl ProbeTimer {
    /// Returns whether a probe may be sent now. Each doubles the interval, from `min_interval_ms`.
    pub fn try_start_probe(&mut self, now_ms: u64, min_interval_ms: u64) -> bool {
        let is_due = now_ms >= self.next_at_ms;
        if is_due {
            self.next_at_ms = now_ms + (min_interval_ms << self.probe_count.min(8));
            self.probe_count += 1;
        }
        is_due
    }
}
