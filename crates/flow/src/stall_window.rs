//! The period in which a rate limit keeps the tokens that its debtor has not used.
//!
//! Transfers that a stall has held up arrive together. They were sent within the limit, so the
//! tokens of the stall must still be there. In any other period a bucket holds one second.

/// A longer round is a stall of the network, or a pause of this validator. Idle rounds last 1 s.
const MAX_ROUND_US: u64 = 2_000_000;
/// The window ends this long after a stall, plus the stall's length, so that clients can resubmit.
const RESUBMISSION_US: u64 = 15_000_000;
/// The default lifetime of a transfer, which no backlog exceeds.
const MAX_WINDOW_US: u64 = 600_000_000;

/// Follows the starts of a validator's rounds.
#[derive(Default)]
pub(crate) struct StallWindow {
    /// `None` before the first round.
    round_started_at_us: Option<u64>,
    started_at_us: u64,
    ends_at_us: u64,
}

impl StallWindow {
    /// Records that the validator has entered another round.
    pub fn start_round(&mut self, now_us: u64) {
        if let Some(stall_start_us) = self.find_stall_start_us(now_us) {
            self.started_at_us = now_us - self.get_length_us(now_us);
            let drain_us = RESUBMISSION_US + (now_us - stall_start_us).min(MAX_WINDOW_US);
            self.ends_at_us = self.ends_at_us.max(now_us + drain_us);
        }
        self.round_started_at_us = Some(now_us);
    }

    /// Returns the time since the window began, or 0 outside one.
    pub fn get_length_us(&self, now_us: u64) -> u64 {
        let stall_start_us = self.find_stall_start_us(now_us).unwrap_or(now_us);
        let is_open = stall_start_us < self.ends_at_us;
        let start_us = if is_open { self.started_at_us } else { stall_start_us };
        now_us.saturating_sub(start_us).min(MAX_WINDOW_US)
    }

    fn find_stall_start_us(&self, now_us: u64) -> Option<u64> {
        self.round_started_at_us.filter(|start_us| now_us > start_us + MAX_ROUND_US)
    }
}
