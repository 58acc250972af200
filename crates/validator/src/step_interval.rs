//! Lets steps follow each other faster than the tick while the validators have the CPU time for that.
//!
//! Each validator measures what a step demands of its frame thread, and advertises the interval that
//! would leave time for other work. The *step interval* is the median of the advertisements, and at most
//! the tick. No timeout depends on it (I5). See `journal/adaptive-tick.md`.

use pelham_types::ValidatorIndex;

/// The interval per unit of running time, so that a frame thread is idle for a third of each step.
const RUNNING_TIME_PERCENT: u64 = 150;
/// The interval per unit of time in the run queue. Shared cores are then about 85% busy.
const QUEUED_TIME_PERCENT: u64 = 250;
/// The moving average of the demand covers about this many steps.
const AVERAGED_STEP_COUNT: u64 = 8;
/// A validator advertises at once if its demand has changed by more than the interval over this number.
const HYSTERESIS_DIVISOR: u16 = 8;
/// Otherwise it advertises once in this many steps, for the peers that have missed its value.
const ADVERTISEMENT_INTERVAL_STEPS: u32 = 16;

/// The scheduler's totals for the frame thread.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ThreadUsage {
    /// The time on a CPU.
    pub running_us: u64,
    /// The time in a run queue. Pauses of the process and waits for a disk are not included.
    pub queued_us: u64,
}

/// This validator's demand, and the advertisements of all.
pub(crate) struct StepInterval {
    min_interval_ms: u16,
    tick_ms: u16,
    own_index: ValidatorIndex,
    usage: ThreadUsage,
    /// The usage at the latest step, and the time at which that step's measurement ends.
    measurement: Option<(ThreadUsage, u64)>,
    demand_us: u64,
    steps_until_advertisement: u32,
    advertisements_ms: Vec<u16>,
}

impl StepInterval {
    /// The interval stays between `min_interval_us` and `tick_us`.
    pub fn new(
        min_interval_us: u64,
        tick_us: u64,
        own_index: ValidatorIndex,
        validator_count: usize,
    ) -> Self {
        let tick_ms = u16::try_from(tick_us / 1000).unwrap_or(u16::MAX);
        let min_interval_ms = (min_interval_us / 1000).min(tick_ms.into()) as u16;
        Self {
            min_interval_ms,
            tick_ms,
            own_index,
            usage: ThreadUsage::default(),
            measurement: None,
            demand_us: min_interval_us,
            steps_until_advertisement: 0,
            advertisements_ms: vec![min_interval_ms; validator_count],
        }
    }

    /// Keeps the advertisements until the new committee's validators replace them.
    pub fn enter_epoch(&mut self, validator_count: usize) {
        self.advertisements_ms.resize(validator_count, self.min_interval_ms);
        self.steps_until_advertisement = 0;
    }

    pub fn record_usage(&mut self, now_us: u64, usage: ThreadUsage) {
        self.usage = usage;
        if self.measurement.is_some_and(|(_, end_us)| now_us >= end_us) {
            self.finish_measurement();
        }
    }

    /// Starts to measure a step. That lasts until the next step, but not beyond `end_us`, so that
    /// the routine work of an idle or stalled network does not count. Returns the interval to advertise.
    pub fn record_step(&mut self, end_us: u64) -> Option<u16> {
        if self.min_interval_ms == self.tick_ms {
            return None;
        }
        self.finish_measurement();
        self.measurement = Some((self.usage, end_us));
        let interval_ms =
            (self.demand_us / 1000).clamp(self.min_interval_ms.into(), self.tick_ms.into()) as u16;
        let previous_ms = self.advertisements_ms[usize::from(self.own_index)];
        if self.steps_until_advertisement > 0
            && interval_ms.abs_diff(previous_ms) <= previous_ms / HYSTERESIS_DIVISOR
        {
            self.steps_until_advertisement -= 1;
            return None;
        }
        self.steps_until_advertisement = ADVERTISEMENT_INTERVAL_STEPS - 1;
        self.handle_advertisement(self.own_index, interval_ms);
        Some(interval_ms)
    }

    fn finish_measurement(&mut self) {
        let Some((start, _)) = self.measurement.take() else { return };
        let running_us = self.usage.running_us.saturating_sub(start.running_us);
        // All validators on one core would queue this long. The rest is the load of other programs,
        // which a longer interval does not reduce.
        let max_queued_us = running_us * self.advertisements_ms.len() as u64;
        let queued_us = self.usage.queued_us.saturating_sub(start.queued_us).min(max_queued_us);
        let demand_us = (RUNNING_TIME_PERCENT * running_us + QUEUED_TIME_PERCENT * queued_us) / 100;
        self.demand_us =
            ((AVERAGED_STEP_COUNT - 1) * self.demand_us + demand_us) / AVERAGED_STEP_COUNT;
    }

    pub fn handle_advertisement(&mut self, validator: ValidatorIndex, interval_ms: u16) {
        if let Some(advertised_ms) = self.advertisements_ms.get_mut(usize::from(validator)) {
            *advertised_ms = interval_ms.clamp(self.min_interval_ms, self.tick_ms);
        }
    }

    /// Returns the least mean time between two steps.
    pub fn compute_interval_us(&self) -> u64 {
        let mut intervals_ms = self.advertisements_ms.clone();
        let median_index = (intervals_ms.len() - 1) / 2;
        1000 * u64::from(*intervals_ms.select_nth_unstable(median_index).1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Takes 100 steps, `interval_ms` apart. Each runs and queues for the given times at once, and
    /// the thread runs for a further tenth of the interval later. Returns the advertisements.
    fn list_advertisements(
        validator_count: usize,
        usage_ms: [u64; 2],
        interval_ms: u64,
    ) -> Vec<u16> {
        let mut interval = StepInterval::new(10_000, 1_000_000, ValidatorIndex(0), validator_count);
        let mut usage = ThreadUsage::default();
        let take_step = |step_index| {
            let now_us = step_index * interval_ms * 1000;
            interval.record_usage(now_us, usage);
            let advertisement = interval.record_step(now_us + 50_000);
            usage.running_us += 1000 * usage_ms[0];
            usage.queued_us += 1000 * usage_ms[1];
            interval.record_usage(now_us + 50_000, usage);
            usage.running_us += 100 * interval_ms;
            advertisement
        };
        (0..100).filter_map(take_step).collect()
    }

    #[test]
    fn advertisement_follows_the_demand_of_a_step() {
        for (validator_count, usage_ms, interval_ms, expected_ms) in [
            (120, [2, 1], 60, 10),
            (120, [20, 0], 60, 29),
            (120, [8, 30], 60, 86),
            // The work between the steps of an idle network does not count.
            (120, [8, 30], 1000, 86),
            // Four validators cannot cause this queue.
            (4, [2, 40], 60, 22),
            (120, [100, 900], 60, 1000),
        ] {
            let advertisements = list_advertisements(validator_count, usage_ms, interval_ms);
            assert_eq!(advertisements.last(), Some(&expected_ms), "{usage_ms:?}");
        }
    }

    #[test]
    fn unchanged_demand_is_advertised_only_periodically() {
        assert_eq!(list_advertisements(120, [2, 1], 60), [10; 7]);
    }

    #[test]
    fn faulty_validators_cannot_move_the_interval_beyond_the_honest_values_or_the_tick() {
        for (false_ms, tick_ms, expected_ms) in
            [(0, 200, 56), (u16::MAX, 200, 99), (u16::MAX, 80, 80)]
        {
            let mut interval = StepInterval::new(10_000, 1000 * tick_ms, ValidatorIndex(0), 120);
            for index in 0..120 {
                let interval_ms = if index < 77 { 40 + index } else { false_ms };
                interval.handle_advertisement(ValidatorIndex(index), interval_ms);
            }
            assert_eq!(interval.compute_interval_us(), 1000 * expected_ms);
        }
    }
}
