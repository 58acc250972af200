//! When the next bundle is formed.
//!
//! A gateway seals one batch a round. A bundle that is formed at an arbitrary time waits half a
//! round for that, after its transfers have waited half a round for the bundle. Gateways therefore
//! report how long each bundle was queued, and the pacer forms the next one just before the next
//! seal. Missing a seal costs a round, so it expects the shortest of the recent rounds.

use std::{collections::VecDeque, time::Duration};

use pelham_types::{Round, Timing};
use tokio::time::Instant;

/// The number of round lengths that are remembered.
const SAMPLE_COUNT: usize = 8;
/// The time by which a bundle precedes the expected seal, unless rounds are very short.
const MAX_MARGIN: Duration = Duration::from_millis(12);

/// A gateway's report that it has put a bundle in its batch of `round`.
#[derive(Clone, Copy)]
pub(super) struct Seal {
    pub round: Round,
    /// The time at which the bundle was formed, plus the time for which the gateway queued it.
    pub time: Instant,
}

pub(super) struct Pacer {
    /// The shortest round that the genesis timing allows.
    min_round: Duration,
    /// The longest time between two bundles. Longer rounds are too irregular to predict.
    max_gap: Duration,
    last_seal: Option<Seal>,
    round_lengths: VecDeque<Duration>,
    formed_at: Option<Instant>,
}

impl Pacer {
    pub fn new(timing: Timing) -> Self {
        let min_round = Duration::from_millis(timing.get_round_ms());
        let max_gap = min_round + Duration::from_millis(timing.round_trip_ms) + 2 * MAX_MARGIN;
        Self {
            min_round,
            max_gap,
            last_seal: None,
            round_lengths: VecDeque::new(),
            formed_at: None,
        }
    }

    pub fn record_bundle(&mut self, formed_at: Instant) {
        self.formed_at = Some(formed_at);
    }

    pub fn record_seal(&mut self, seal: Seal) {
        if let Some(previous) = self.last_seal.replace(seal)
            && let Ok(round_count @ 1..) = u32::try_from(seal.round.wrapping_sub(previous.round))
        {
            self.round_lengths.truncate(SAMPLE_COUNT - 1);
            self.round_lengths.push_front((seal.time - previous.time) / round_count);
        }
    }

    /// Returns the time of the next bundle when the load is spread over `gateway_count` gateways,
    /// or `None` before the first. Whatever gateways report, that is between half of
    /// `min_round` and `max_gap` after the last one.
    pub fn get_next_time(&self, gateway_count: usize) -> Option<Instant> {
        let formed_at = self.formed_at?;
        if gateway_count > 1 {
            // The bundles are frequent enough that timing them would gain less than the margin.
            return Some(formed_at + self.min_round / gateway_count as u32);
        }
        let round = self.round_lengths.iter().copied().min().unwrap_or_default();
        let interval =
            round.clamp(self.min_round, self.max_gap) - MAX_MARGIN.min(self.min_round / 4);
        // Unless the last bundle was timed by a later seal than the reported one.
        let timed_at = (self.last_seal.map(|seal| seal.time + interval))
            .filter(|timed_at| *timed_at > formed_at + self.min_round / 2);
        Some(timed_at.unwrap_or(formed_at + interval).min(formed_at + self.max_gap))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMING: Timing = Timing { round_trip_ms: 30, tick_ms: 25 };
    const MIN_ROUND: Duration = Duration::from_millis(50);

    #[test]
    fn bundles_lock_on_to_the_seals_from_any_phase() {
        let round = Duration::from_millis(80);
        for phase_ms in [1, 20, 45, 79] {
            let (origin, mut pacer) = (Instant::now(), Pacer::new(TIMING));
            let (mut formed_at, mut waits) = (origin + Duration::from_millis(phase_ms), Vec::new());
            for _ in 0..20 {
                let round_count = (formed_at - origin).div_duration_f64(round).ceil() as u32;
                let sealed_at = origin + round_count * round;
                waits.push((sealed_at - formed_at).as_millis());
                pacer.record_bundle(formed_at);
                pacer.record_seal(Seal { round: round_count.into(), time: sealed_at });
                formed_at = pacer.get_next_time(1).unwrap();
            }
            assert_eq!(waits[5..], [12; 15], "phase {phase_ms} ms");
        }
    }

    #[test]
    fn false_reports_neither_stall_nor_multiply_bundles() {
        let (formed_at, mut pacer) = (Instant::now(), Pacer::new(TIMING));
        pacer.record_bundle(formed_at + 10 * MIN_ROUND);
        for wait_ms in (0..1000).chain([60_000, 0]) {
            pacer.record_seal(Seal {
                round: wait_ms / 200,
                time: formed_at + Duration::from_millis(wait_ms),
            });
            let gap = pacer.get_next_time(1).unwrap() - (formed_at + 10 * MIN_ROUND);
            assert!((MIN_ROUND / 2..=pacer.max_gap).contains(&gap), "{gap:?} after {wait_ms} ms");
        }
    }
}
