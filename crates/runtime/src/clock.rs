//! The core's source of time, and the record that carries its guard across a restart.
//!
//! The record pairs an accepted reading of the wall clock with the time since the machine's boot.
//! It lies beside the sequence mirror, so it never outlives that boot.

use std::{
    fs::File,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    time::{Duration, Instant, SystemTime},
};

use pelham_types::{Digest, ValidatorIndex, wire};
use pelham_validator::{Now, STEP_HOLD_TIMEOUT_US};
use rustix::time::{ClockId, clock_gettime};

use crate::mirror::{get_mirror_path, open_memory_file};

const RECORD_VERSION: u8 = 1;
/// The version, the time since the boot and the Unix time.
const RECORD_BYTES: usize = 1 + 8 + 8;

/// Returns the path of the clock record of validator `index`, for the current user.
pub fn get_clock_record_path(network_id: Digest, index: ValidatorIndex) -> PathBuf {
    get_mirror_path(network_id, index).with_extension("clock")
}

pub(crate) struct Clock {
    started_at: Instant,
    unix_offset_ms: i64,
    /// `None` if the tmpfs is unavailable, which the sequence mirror reports.
    record_file: Option<File>,
    recorded_time: Option<Now>,
}

fn read_uptime_ms() -> u64 {
    let time = clock_gettime(ClockId::Boottime);
    (1000 * time.tv_sec + time.tv_nsec / 1_000_000) as u64
}

impl Clock {
    pub fn new(unix_offset_ms: i64, record_path: &Path) -> Self {
        let record_file = open_memory_file(record_path).ok();
        Self { started_at: Instant::now(), unix_offset_ms, record_file, recorded_time: None }
    }

    pub fn read_time(&self) -> Now {
        let unix_ms = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |time| time.as_millis() as u64);
        Now {
            monotonic_us: self.started_at.elapsed().as_micros() as u64,
            unix_ms: unix_ms.saturating_add_signed(self.unix_offset_ms),
        }
    }

    /// Returns the instant of `now`, a result of [`Self::read_time`].
    pub fn to_instant(&self, now: Now) -> Instant {
        self.started_at + Duration::from_micros(now.monotonic_us)
    }

    /// Returns the current Unix time according to the record, if the wall clock may have stepped
    /// within [`STEP_HOLD_TIMEOUT_US`].
    pub fn read_inherited_time(&self) -> Option<u64> {
        let mut bytes = [0; RECORD_BYTES];
        self.record_file.as_ref()?.read_exact_at(&mut bytes, 0).ok()?;
        let (uptime_ms, unix_ms): (u64, u64) =
            wire::decode_versioned(RECORD_VERSION, &bytes).ok()?;
        let age_ms = read_uptime_ms().checked_sub(uptime_ms)?;
        (age_ms < STEP_HOLD_TIMEOUT_US / 1000).then_some(unix_ms.saturating_add(age_ms))
    }

    /// Writes `accepted`, a result of [`Self::read_time`], to the record.
    pub fn record_time(&mut self, accepted: Now) {
        let is_new = self.recorded_time.replace(accepted) != Some(accepted);
        let Some(file) = self.record_file.as_ref().filter(|_| is_new) else { return };
        let age_ms = (self.read_time().monotonic_us - accepted.monotonic_us) / 1000;
        let record = (RECORD_VERSION, read_uptime_ms().saturating_sub(age_ms), accepted.unix_ms);
        // Without a current record, the next start trusts the wall clock, as after a reboot.
        file.write_all_at(&wire::to_bytes(&record), 0).ok();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY_MS: i64 = 86_400_000;

    #[test]
    fn start_inherits_a_recent_time_whatever_the_wall_clock_shows() {
        let path = get_clock_record_path(Digest(rand::random()), ValidatorIndex(0));
        let inherit_with = |offset_ms| Clock::new(offset_ms, &path).read_inherited_time();
        let mut first = Clock::new(0, &path);
        let without_record = inherit_with(DAY_MS);
        let accepted = first.read_time();
        first.record_time(accepted);
        let (ahead, behind) = (inherit_with(DAY_MS), inherit_with(-DAY_MS));
        let old_uptime_ms = read_uptime_ms().wrapping_sub(STEP_HOLD_TIMEOUT_US / 1000);
        let old_record = wire::to_bytes(&(RECORD_VERSION, old_uptime_ms, accepted.unix_ms));
        std::fs::write(&path, old_record).unwrap();
        let with_old_record = inherit_with(DAY_MS);
        std::fs::remove_file(&path).unwrap();

        assert!([ahead, behind].iter().all(|x| x.unwrap().abs_diff(accepted.unix_ms) < 60_000));
        assert_eq!([without_record, with_old_record], [None; 2]);
    }
}
