//! Pauses pushes and announcements while they would keep the link congested. It does no I/O.
//!
//! No window limits them. On a saturated link a push arrives after its payload has been requested, so
//! the link carries it twice, and the newest payloads starve the oldest. So a stream that is behind
//! gets its payloads only through the download window: once each, in order, and at the link's rate.
//! That also measures the link. If it has no room for copies, announcements stay off, and a read waits
//! for a late push.
//!
//! The evidence is the client's own backlog. A gateway that pushes late or never causes none while
//! the link has room. See `journal/bug-downlink-stays-saturated.md`.

/// A pause ends after this long without a backlog, in which a full window drains from a busy link.
const DRAIN_TIME_US: u64 = 4_000_000;
/// It also ends if the lag exceeds that at its start by this much, because replicas may be slower
/// than the load. This outlasts an outage of 2 s, and the requests that were sent before the pause.
const MAX_LAG_GROWTH_US: i64 = 5_000_000;
/// That limit falls by the length of the pause divided by this.
const LAG_DECAY_DIVISOR: u64 = 16;
/// Pushes then continue for this long, in which the stream passes the payloads of the pause.
const MIN_PUSH_TIME_US: u64 = 8_000_000;
/// The time for which the link's measured rate limits announcements.
const RATE_MEMORY_US: u64 = 300_000_000;
/// Announcements and their copies need a link that is this many times faster than the load.
const MIN_RATE_FACTOR: f64 = 2.0;
/// The weight of one period in the averages.
const PERIOD_WEIGHT: f64 = 0.5;

/// The payload bytes of the certified entries that current streams have read in a period.
#[derive(Clone, Copy, Default)]
pub(super) struct StreamLoad {
    pub certified_bytes: usize,
    /// Those that had not arrived before their entries.
    pub missing_bytes: usize,
}

/// The oldest read of a current stream that has payloads for which the window has no room.
#[derive(Clone, Copy)]
pub(super) struct Backlog {
    pub waiting_since_us: u64,
    /// That of its first entry.
    pub ledger_time_us: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum PushState {
    Active { min_pause_at_us: u64 },
    Paused { max_lag_us: i64, backlogged_at_us: u64 },
}

pub(super) struct CongestionControl {
    /// The time that a full window takes.
    horizon_us: u64,
    state: PushState,
    period_started_at_us: u64,
    certified_bytes_per_us: f64,
    missing_bytes_per_us: f64,
    /// The rate of the last pause, and when it expires.
    link_rate: Option<(f64, u64)>,
}

impl Backlog {
    /// Has an arbitrary offset, because the two clocks differ.
    fn get_lag_us(self, now_us: u64) -> i64 {
        now_us.wrapping_sub(self.ledger_time_us) as i64
    }
}

impl CongestionControl {
    pub fn new(now_us: u64, horizon_us: u64) -> Self {
        Self {
            horizon_us,
            state: PushState::Active { min_pause_at_us: 0 },
            period_started_at_us: now_us,
            certified_bytes_per_us: 0.0,
            missing_bytes_per_us: 0.0,
            link_rate: None,
        }
    }

    /// `window_bytes_per_us` is the rate of the download window.
    pub fn end_period(
        &mut self,
        now_us: u64,
        load: StreamLoad,
        backlog: Option<Backlog>,
        window_bytes_per_us: f64,
    ) {
        let elapsed_us =
            (now_us - std::mem::replace(&mut self.period_started_at_us, now_us)).max(1);
        for (rate, size_bytes) in [
            (&mut self.certified_bytes_per_us, load.certified_bytes),
            (&mut self.missing_bytes_per_us, load.missing_bytes),
        ] {
            *rate += PERIOD_WEIGHT * (size_bytes as f64 / elapsed_us as f64 - *rate);
        }
        self.link_rate.take_if(|(_, expires_at_us)| now_us >= *expires_at_us);
        let find_lag_us = |min_wait_us| {
            let backlog = backlog.filter(|x| now_us >= x.waiting_since_us + min_wait_us)?;
            Some(backlog.get_lag_us(now_us))
        };
        match self.state {
            PushState::Active { min_pause_at_us } => {
                // While pushes deliver most payloads in time, the link is not what holds up the others.
                if now_us >= min_pause_at_us
                    && 2.0 * self.missing_bytes_per_us > self.certified_bytes_per_us
                    && let Some(lag_us) = find_lag_us(self.horizon_us)
                {
                    let max_lag_us = lag_us.saturating_add(MAX_LAG_GROWTH_US);
                    self.state = PushState::Paused { max_lag_us, backlogged_at_us: now_us };
                }
            }
            PushState::Paused { max_lag_us, backlogged_at_us } => {
                let max_lag_us = max_lag_us.saturating_sub_unsigned(elapsed_us / LAG_DECAY_DIVISOR);
                self.link_rate = Some((window_bytes_per_us, now_us + RATE_MEMORY_US));
                self.state = match find_lag_us(self.horizon_us / 2) {
                    Some(lag_us) if lag_us > max_lag_us => {
                        self.link_rate = None;
                        PushState::Active { min_pause_at_us: now_us + MIN_PUSH_TIME_US }
                    }
                    Some(_) => PushState::Paused { max_lag_us, backlogged_at_us: now_us },
                    None if self.has_spare_rate() || now_us >= backlogged_at_us + DRAIN_TIME_US => {
                        PushState::Active { min_pause_at_us: now_us }
                    }
                    None => PushState::Paused { max_lag_us, backlogged_at_us },
                };
            }
        }
    }

    pub fn allows_pushes(&self) -> bool {
        matches!(self.state, PushState::Active { .. })
    }

    pub fn allows_announcements(&self) -> bool {
        self.allows_pushes() && self.has_spare_rate()
    }

    /// Returns how long the read of a certified payload waits for its push. On a link without room, a
    /// copy would delay the next pushes, and so cause further copies.
    pub fn get_push_timeout_us(&self) -> u64 {
        if self.allows_pushes() && !self.has_spare_rate() { self.horizon_us } else { 0 }
    }

    fn has_spare_rate(&self) -> bool {
        self.link_rate.is_none_or(|(rate, _)| rate >= MIN_RATE_FACTOR * self.certified_bytes_per_us)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PERIOD_US: u64 = 500_000;
    const LOAD_BYTES: usize = 3_000_000;

    struct Scenario {
        control: CongestionControl,
        now_us: u64,
    }

    impl Scenario {
        fn new() -> Self {
            Self { control: CongestionControl::new(0, PERIOD_US), now_us: 0 }
        }

        /// Runs a period for each of `lags_ms`, in which `missing_percent` of the load has not arrived
        /// in time. A lag of 0 is no backlog. Returns whether pushes are allowed after each period.
        fn run_periods(
            &mut self,
            missing_percent: usize,
            link_factor: f64,
            lags_ms: impl IntoIterator<Item = u64>,
        ) -> Vec<bool> {
            let missing_bytes = LOAD_BYTES * missing_percent / 100;
            let load = StreamLoad { certified_bytes: LOAD_BYTES, missing_bytes };
            let rate = link_factor * LOAD_BYTES as f64 / PERIOD_US as f64;
            let run_period = |lag_ms: u64| {
                self.now_us += PERIOD_US;
                let time_us = self.now_us.saturating_sub(1000 * lag_ms);
                let backlog = Backlog { waiting_since_us: time_us, ledger_time_us: time_us };
                self.control.end_period(self.now_us, load, (lag_ms > 0).then_some(backlog), rate);
                self.control.allows_pushes()
            };
            lags_ms.into_iter().map(run_period).collect()
        }
    }

    fn count_runs(states: &[bool]) -> Vec<(bool, usize)> {
        states.chunk_by(|first, second| first == second).map(|run| (run[0], run.len())).collect()
    }

    #[test]
    fn pause_lasts_until_the_backlog_has_drained() {
        for (link_factor, paused_count) in [(1.2, 12), (2.5, 5)] {
            let lags_ms = [0, 400, 900, 1400, 1900, 1000, 400, 100].into_iter().chain([0; 12]);
            let states = Scenario::new().run_periods(100, link_factor, lags_ms);
            let expected = [(true, 2), (false, paused_count), (true, 18 - paused_count)];
            assert_eq!(count_runs(&states), expected);
        }
    }

    #[test]
    fn neither_missing_pushes_nor_slow_reads_alone_cause_a_pause() {
        for (missing_percent, lag_ms) in [(100, 400), (45, 5000)] {
            let mut scenario = Scenario::new();
            assert_eq!(scenario.run_periods(missing_percent, 1.2, [lag_ms; 40]), [true; 40]);
            assert!(scenario.control.allows_announcements());
        }
    }

    #[test]
    fn pushes_resume_for_a_while_if_replicas_are_slower_than_the_load() {
        for (growth_ms, paused_count) in [(250, 18), (0, 161)] {
            let lags_ms = (0..paused_count as u64 + 18).map(|index| 500 + growth_ms * index);
            let states = Scenario::new().run_periods(100, 0.5, [0].into_iter().chain(lags_ms));
            assert_eq!(count_runs(&states[1..]), [(false, paused_count), (true, 16), (false, 2)]);
        }
    }

    #[test]
    fn copies_resume_after_a_pause_only_if_the_link_has_room() {
        for (link_factor, expected) in [(1.2, false), (2.5, true)] {
            let mut scenario = Scenario::new();
            scenario.run_periods(100, link_factor, [0, 0, 1000]);
            assert!(!scenario.control.allows_announcements());
            scenario.run_periods(0, link_factor, [0; 100]);
            assert_eq!(scenario.control.allows_announcements(), expected);
            assert_eq!(scenario.control.get_push_timeout_us() == 0, expected);
            scenario.run_periods(0, link_factor, [0; (RATE_MEMORY_US / PERIOD_US) as usize]);
            assert!(scenario.control.allows_announcements());
        }
    }
}
