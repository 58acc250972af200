//! The age of evidence that expires, such as a poll of the validators or a reading of their clocks.

use std::time::{Duration, SystemTime};

use tokio::time::Instant;

/// A start time by both the monotonic clock and the wall clock.
///
/// The monotonic clock stops while the machine is suspended, and the wall clock can step back. Evidence
/// therefore has the greater of its two ages. A step forward only makes it expire early.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Stopwatch {
    instant: Instant,
    wall_time: SystemTime,
}

impl Stopwatch {
    pub fn start_now() -> Self {
        Self { instant: Instant::now(), wall_time: SystemTime::now() }
    }

    /// Returns the start by the monotonic clock.
    pub fn get_instant(self) -> Instant {
        self.instant
    }

    /// Returns a stopwatch that started at `instant`. Each suspension since this start adds to its age.
    pub fn move_start_to(self, instant: Instant) -> Self {
        let now = Self::start_now();
        let from_start = self.wall_time + instant.duration_since(self.instant);
        let from_now = now.wall_time.checked_sub(now.instant.duration_since(instant));
        Self { instant, wall_time: from_start.min(from_now.unwrap_or(SystemTime::UNIX_EPOCH)) }
    }

    /// Returns the time from this start to that of `later`, or zero if `later` is earlier.
    pub fn get_age_at(self, later: Self) -> Duration {
        let wall_age = later.wall_time.duration_since(self.wall_time).unwrap_or_default();
        later.instant.duration_since(self.instant).max(wall_age)
    }

    pub fn get_age(self) -> Duration {
        self.get_age_at(Self::start_now())
    }

    /// Returns this stopwatch as it would be after a suspension of `duration`.
    #[cfg(test)]
    pub fn add_suspension(self, duration: Duration) -> Self {
        Self { wall_time: self.wall_time - duration, ..self }
    }
}
