//! The core's source of time.

use std::time::{Instant, SystemTime};

use pelham_validator::Now;

pub(crate) struct Clock {
    started_at: Instant,
    unix_offset_ms: i64,
}

impl Clock {
    pub fn new(unix_offset_ms: i64) -> Self {
        Self { started_at: Instant::now(), unix_offset_ms }
    }

    pub fn read_time(&self) -> Now {
        let unix_ms = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |time| time.as_millis() as u64);
        Now {
            monotonic_us: self.started_at.elapsed().as_micros() as u64,
            unix_ms: unix_ms.saturating_add_signed(self.unix_offset_ms),
        }
    }
}
