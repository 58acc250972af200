//! Detects that this process runs only for moments between pauses.
//!
//! Such a validator cannot read its backlog and answer within one run, so each answer would be
//! outdated when it leaves. It discards the old packets instead, as if it had been cut off.

/// A slow fsync looks like a pause, so one of the pauses in this time must be certain.
const CONFIRMATION_US: u64 = 1_000_000;
/// A run is *short* if it lasts less than half of the pause before it, and less than this.
const MAX_SHORT_RUN_US: u64 = 1_000_000;
/// The kept packets are younger than the least pause over this number. Peers that wait for this
/// validator send a summary every few milliseconds, and it needs only one.
const KEPT_AGE_DIVISOR: u64 = 16;

/// Follows the times at which the sockets are drained.
pub(crate) struct PauseDetector {
    /// The least length of a pause.
    pub min_pause_us: u64,
    drained_at_us: u64,
    /// When the current run ceases to be short.
    short_run_end_us: u64,
    confirmed_until_us: u64,
    is_repeated: bool,
}

impl PauseDetector {
    pub fn new(min_pause_us: u64) -> Self {
        let (drained_at_us, short_run_end_us, confirmed_until_us) = (0, 0, 0);
        Self {
            min_pause_us,
            drained_at_us,
            short_run_end_us,
            confirmed_until_us,
            is_repeated: false,
        }
    }

    /// Returns whether a short run preceded the latest pause, and the current run was still short
    /// at its latest drain. The time since then may be a further pause, which only a drain detects.
    pub fn is_paused_repeatedly(&self) -> bool {
        self.is_repeated && self.drained_at_us < self.short_run_end_us
    }

    pub fn is_drain_overdue(&self, now_us: u64) -> bool {
        now_us >= self.drained_at_us + self.min_pause_us
    }

    /// Returns the age above which waiting packets are discarded, if any are. The thread has done
    /// no fsync since `sent_at_us`.
    pub fn start_drain(
        &mut self,
        now_us: u64,
        sent_at_us: u64,
        backlog_age_us: u64,
    ) -> Option<u64> {
        let is_pause = self.is_drain_overdue(now_us) && backlog_age_us > self.min_pause_us / 2;
        let paused_at_us = std::mem::replace(&mut self.drained_at_us, now_us);
        if !is_pause {
            return None;
        }
        if now_us >= sent_at_us + self.min_pause_us {
            self.confirmed_until_us = now_us + CONFIRMATION_US;
        }
        self.is_repeated = paused_at_us < self.short_run_end_us && now_us < self.confirmed_until_us;
        self.short_run_end_us = now_us + ((now_us - paused_at_us) / 2).min(MAX_SHORT_RUN_US);
        self.is_repeated.then_some(self.min_pause_us / KEPT_AGE_DIVISOR)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns whether packets are discarded after each of three gaps of 150 ms between drains.
    fn list_discards(run_us: u64, sync_us: u64, backlog_age_us: u64) -> [bool; 3] {
        let (mut detector, mut now_us) = (PauseDetector::new(80_000), 0);
        [(); 3].map(|()| {
            assert_eq!(detector.start_drain(now_us + run_us, now_us + run_us, 0), None);
            let sent_at_us = now_us + run_us + sync_us;
            now_us += run_us + 150_000;
            detector.start_drain(now_us, sent_at_us, backlog_age_us).is_some()
        })
    }

    #[test]
    fn only_a_pause_after_a_short_run_discards_packets() {
        assert_eq!(list_discards(15_000, 0, 140_000), [false, true, true]);
        assert_eq!(list_discards(70_000, 0, 140_000), [false, true, true]);
        assert_eq!(list_discards(80_000, 0, 140_000), [false; 3], "long runs");
        assert_eq!(list_discards(0, 149_000, 140_000), [false; 3], "slow fsyncs");
        assert_eq!(list_discards(15_000, 0, 100), [false; 3], "an idle network");
    }
}
