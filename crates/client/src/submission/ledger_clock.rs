//! The ledger's time, from which transfers' lifetimes count if it is later than the local clock.
//!
//! An expired transfer uses up its ID, so the client signs nothing until it knows that time. A
//! gateway cannot forge a certified header, but it can send an old one. The time is therefore
//! *established* once it agrees with the local clock, or f + 1 gateways have reported.
//!
//! A halted ledger's time jumps to the validators' clocks when it resumes, so those count too.

use pelham_types::{Height, MemberSet, ValidatorIndex};
use tokio::time::Instant;

use crate::endpoint::get_unix_time_ms;

/// The most by which a header's time differs from a local clock that agrees with it.
const MAX_SKEW_MS: u64 = 30_000;

#[derive(Clone, Copy)]
pub(super) struct LedgerClock {
    /// The latest time in a verified header, and when it arrived.
    header_time: (u64, Instant),
    /// The time that the validators have reported, and when it arrived.
    validator_time: (u64, Instant),
    /// The highest height of a verified header.
    header_height: Height,
    reporters: MemberSet,
    weak_quorum: usize,
    is_established: bool,
}

impl LedgerClock {
    pub fn new(weak_quorum: usize) -> Self {
        let (header_time, reporters) = ((0, Instant::now()), MemberSet::default());
        Self {
            header_time,
            validator_time: header_time,
            header_height: 0,
            reporters,
            weak_quorum,
            is_established: false,
        }
    }

    /// Records the `time_ms` of `gateway`'s newest header, which is 0 if it has none.
    pub fn record_time(&mut self, gateway: ValidatorIndex, time_ms: u64) {
        if time_ms > self.header_time.0 {
            self.header_time = (time_ms, Instant::now());
        }
        // Only a gateway's first header counts, or it could search for the local clock's time.
        self.is_established |= self.reporters.insert(gateway)
            && (self.reporters.len() >= self.weak_quorum || self.has_current_header());
    }

    pub fn record_validator_time(&mut self, time_ms: u64) {
        self.validator_time = (time_ms, Instant::now());
    }

    pub fn has_current_header(&self) -> bool {
        agrees_with_local_clock(self.header_time.0)
    }

    pub fn record_height(&mut self, height: Height) {
        self.header_height = self.header_height.max(height);
    }

    pub fn get_header_height(&self) -> Height {
        self.header_height
    }

    pub fn is_established(&self) -> bool {
        self.is_established
    }

    /// Returns the number of gateways to connect to, which rises if the first report is not enough.
    pub fn get_required_gateway_count(&self) -> usize {
        if self.is_established || self.reporters.is_empty() { 0 } else { 2 * self.weak_quorum }
    }

    /// Returns the latest of the local clock, the validators' clocks and the ledger's time, which is
    /// presumed to advance also while no block is certified.
    pub fn get_time_ms(&self) -> u64 {
        let extrapolate_time = |(time_ms, received_at): (u64, Instant)| {
            time_ms.saturating_add(received_at.elapsed().as_millis() as u64)
        };
        let remote_ms =
            extrapolate_time(self.header_time).max(extrapolate_time(self.validator_time));
        get_unix_time_ms().max(remote_ms)
    }
}

pub fn agrees_with_local_clock(time_ms: u64) -> bool {
    time_ms.abs_diff(get_unix_time_ms()) <= MAX_SKEW_MS
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR_MS: u64 = 3_600_000;

    #[test]
    fn time_is_established_by_the_local_clock_or_by_a_weak_quorum() {
        let (now_ms, mut clock) = (get_unix_time_ms(), LedgerClock::new(3));
        clock.record_time(ValidatorIndex(0), now_ms - HOUR_MS);
        clock.record_time(ValidatorIndex(0), now_ms);
        assert!(!clock.is_established(), "a gateway's second header counted");
        clock.record_time(ValidatorIndex(1), now_ms + HOUR_MS);
        assert_eq!((clock.is_established(), clock.get_required_gateway_count()), (false, 6));
        clock.record_time(ValidatorIndex(2), 0);
        assert!(clock.is_established() && clock.get_time_ms() >= now_ms + HOUR_MS);

        let mut clock = LedgerClock::new(3);
        clock.record_time(ValidatorIndex(0), get_unix_time_ms());
        assert_eq!((clock.is_established(), clock.get_required_gateway_count()), (true, 0));
    }
}
