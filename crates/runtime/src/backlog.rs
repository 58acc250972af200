//! Decides when the restoration of a disk waits for the archiver.

use std::time::{Duration, Instant};

/// The time after which a wait is judged, and for which a useless one is suspended.
const TRIAL_DURATION: Duration = Duration::from_secs(10);

/// A wait keeps a restoration from outrunning the archive. If the load alone saturates the archive
/// it would never end, so the restoration then runs half of the time.
#[derive(Debug, Default)]
pub(crate) enum BacklogWait {
    #[default]
    Idle,
    /// Since that time, at which the directory had that many bytes.
    Waiting(Instant, u64),
    /// Since that time.
    Suspended(Instant),
}

/// The state of a directory that is near its limit, and has sealed segments.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Backlog {
    pub hot_bytes: u64,
    /// Whether the archive works, and the disk has ample space.
    pub may_grow: bool,
}

impl BacklogWait {
    /// Returns whether the restoration must wait.
    pub fn update_state(&mut self, now: Instant, backlog: Option<Backlog>) -> bool {
        let Some(Backlog { hot_bytes, may_grow }) = backlog else {
            *self = Self::Idle;
            return false;
        };
        *self = match *self {
            Self::Waiting(start, start_bytes) if now - start < TRIAL_DURATION => {
                Self::Waiting(start, start_bytes)
            }
            Self::Waiting(_, start_bytes) if may_grow && hot_bytes >= start_bytes => {
                Self::Suspended(now)
            }
            Self::Suspended(start) if may_grow && now - start < TRIAL_DURATION => {
                Self::Suspended(start)
            }
            _ => Self::Waiting(now, hot_bytes),
        };
        matches!(self, Self::Waiting(..))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns for how many of 100 s a restoration runs beside a backlog that changes at this rate.
    fn count_running_seconds(bytes_per_second: i64, may_grow: bool) -> usize {
        let (start, mut wait) = (Instant::now(), BacklogWait::default());
        let is_running = |time_s: &u32| {
            let hot_bytes = (1000 + i64::from(*time_s) * bytes_per_second) as u64;
            let now = start + Duration::from_secs((*time_s).into());
            !wait.update_state(now, Some(Backlog { hot_bytes, may_grow }))
        };
        (0..100).filter(is_running).count()
    }

    #[test]
    fn restoration_runs_beside_a_saturated_archive_only_while_the_disk_has_space() {
        assert_eq!(count_running_seconds(1, true), 50);
        assert_eq!(count_running_seconds(1, false), 0);
        assert_eq!(count_running_seconds(-1, true), 0);
    }
}
