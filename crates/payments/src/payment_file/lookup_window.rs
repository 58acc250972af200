//! Adapts the number of look-ups in a batch to the link. Each batch has its own timeout, so a check
//! continues for as long as a batch of [`MIN_SIZE`] is answered within one.

use std::time::Duration;

const MIN_SIZE: usize = 512;
const MAX_GROWTH_FACTOR: f64 = 4.0;
const MIN_TARGET_DURATION: Duration = Duration::from_secs(1);
/// A batch may take this many times as long as a minimal one, so that latency does not limit its size.
const TARGET_DURATION_FACTOR: u32 = 3;

pub(super) struct LookupWindow {
    size: usize,
    /// The shortest duration of a batch since the size was last minimal.
    base_duration: Duration,
}

impl Default for LookupWindow {
    fn default() -> Self {
        Self { size: MIN_SIZE, base_duration: Duration::ZERO }
    }
}

impl LookupWindow {
    pub(super) fn get_size(&self) -> usize {
        self.size
    }

    pub(super) fn is_minimal(&self) -> bool {
        self.size == MIN_SIZE
    }

    /// Sets the next size after a batch of `lookup_count` look-ups took `duration`.
    pub(super) fn record_success(&mut self, lookup_count: usize, duration: Duration) {
        if self.is_minimal() || duration < self.base_duration {
            self.base_duration = duration;
        }
        let target = MIN_TARGET_DURATION.max(self.base_duration * TARGET_DURATION_FACTOR);
        let factor = target.div_duration_f64(duration).min(MAX_GROWTH_FACTOR);
        self.size = MIN_SIZE.max((lookup_count as f64 * factor) as usize);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bandwidth_limits_the_size_and_latency_does_not() {
        for (latency_s, lookups_per_s, expected) in
            [(0.1, 200.0, 512..2048), (4.0, 1e5, 200_000..2_000_000)]
        {
            let mut window = LookupWindow::default();
            for _ in 0..10 {
                let size = window.get_size();
                let duration = Duration::from_secs_f64(latency_s + size as f64 / lookups_per_s);
                window.record_success(size, duration);
            }
            assert!(expected.contains(&window.get_size()), "{}", window.get_size());
        }
    }
}
