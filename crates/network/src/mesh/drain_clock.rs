//! Tracks the time up to which all arriving packets have been handled.
//!
//! That is normally the start of the latest drain. When a hypervisor suspends the whole machine,
//! though, packets wait outside the sockets, and the first drains after it find few of them. Links
//! would report them as lost and their peers as silent, and double the input of a validator that
//! is already behind. So after a long interval between drains, the time advances with a delay.

/// The cut-off detector causes a drain at least every 50 ms.
const MAX_NORMAL_INTERVAL_US: u64 = 60_000;
/// The time in which a machine that resumes delivers its waiting packets.
const SETTLE_US: u64 = 20_000;

#[derive(Default)]
pub(super) struct DrainClock {
    /// The start of the latest drain.
    pub(super) started_at_us: u64,
    /// The value for [`LinkClock::drained_at_us`](super::link::LinkClock::drained_at_us).
    pub(super) drained_at_us: u64,
    settled_at_us: u64,
}

impl DrainClock {
    pub(super) fn record_drain(&mut self, started_at_us: u64) {
        // A process that is always this slow must still detect loss, hence not twice in a row.
        let is_current = self.drained_at_us == self.started_at_us;
        if is_current && started_at_us > self.started_at_us + MAX_NORMAL_INTERVAL_US {
            self.settled_at_us = started_at_us + SETTLE_US;
        }
        self.started_at_us = started_at_us;
        if started_at_us >= self.settled_at_us {
            self.drained_at_us = started_at_us;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lags_once_after_a_long_interval() {
        let mut clock = DrainClock::default();
        let drained_times_ms = [50, 200, 219, 220, 300, 400, 500].map(|started_at_ms| {
            clock.record_drain(1000 * started_at_ms);
            clock.drained_at_us / 1000
        });
        assert_eq!(drained_times_ms, [50, 50, 50, 220, 220, 400, 400]);
    }
}
