//! Lengthens `Retry-After` while most submissions are refused.
//!
//! Refused callers return, so with a fixed delay their rate grows for as long as an overload lasts,
//! until refusals take the CPU time of payments. The delay never exceeds the overload's age, because a cold
//! start or a stall also refuses most submissions, but for under a second.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::time::Instant;

/// The time constant of both counts.
const MEMORY_S: f64 = 2.0;
/// The delay grows by this for each refusal per admission.
const SECONDS_PER_RATIO: f64 = 4.0;
/// Added to the admissions, so that a few refusals cost their callers no time.
const BASE_ADMITTED_COUNT: f64 = 4000.0;
const MAX_DELAY_S: u32 = 10;
/// A longer time without a refusal ends an overload.
const MAX_REFUSAL_GAP: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct RetryDelay {
    /// Since the last refusal.
    new_admitted_count: AtomicU64,
    counts: Mutex<DecayedCounts>,
}

#[derive(Default)]
struct DecayedCounts {
    admitted_count: f64,
    refused_count: f64,
    refused_at: Option<Instant>,
    /// The time from the overload's first refusal until `refused_at`.
    overload_age: Duration,
}

impl RetryDelay {
    pub fn record_admission(&self) {
        self.new_admitted_count.fetch_add(1, Relaxed);
    }

    /// Records a refusal at `now`, and returns the seconds for which its caller should wait.
    pub fn record_refusal(&self, now: Instant) -> u32 {
        let counts = &mut *self.counts.lock();
        let elapsed = counts.refused_at.replace(now).map(|time| now.duration_since(time));
        let decay = elapsed.map_or(0.0, |elapsed| (-elapsed.as_secs_f64() / MEMORY_S).exp());
        let gap = elapsed.filter(|elapsed| *elapsed <= MAX_REFUSAL_GAP);
        counts.overload_age = gap.map_or(Duration::ZERO, |gap| counts.overload_age + gap);
        let new_count = self.new_admitted_count.swap(0, Relaxed) as f64;
        counts.admitted_count = (counts.admitted_count + new_count) * decay;
        counts.refused_count = counts.refused_count * decay + 1.0;
        let ratio = counts.refused_count / (counts.admitted_count + BASE_ADMITTED_COUNT);
        let max_delay_s = counts.overload_age.as_secs().clamp(1, MAX_DELAY_S.into()) as u32;
        max_delay_s.min(1 + (SECONDS_PER_RATIO * ratio) as u32)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_delay_follows_the_recent_share_of_refusals() {
        let (delay, mut now) = (RetryDelay::default(), Instant::now());
        let mut run_period = |admitted_per_ms: usize, refused_per_ms: usize| {
            let mut delay_s = 0;
            for _ in 0..20_000 {
                now += Duration::from_millis(1);
                (0..admitted_per_ms).for_each(|_| delay.record_admission());
                (0..refused_per_ms).for_each(|_| delay_s = delay.record_refusal(now));
            }
            delay_s
        };
        let delays_s = [(8, 1), (8, 8), (8, 80), (8, 1)].map(|(x, y)| run_period(x, y));
        assert_eq!(delays_s, [1, 4, 10, 1]);
    }

    #[test]
    fn the_delay_is_at_most_the_age_of_the_overload() {
        let (delay, started_at) = (RetryDelay::default(), Instant::now());
        let refuse_during = |period_ms: std::ops::Range<u64>| {
            let times = period_ms.map(|time_ms| started_at + Duration::from_millis(time_ms));
            times.flat_map(|time| [time; 40]).map(|time| delay.record_refusal(time)).max()
        };
        assert_eq!([0..2000, 2000..3500, 4100..5000].map(refuse_during), [1, 3, 1].map(Some));
    }
}
