//! Measures the random loss and the reordering of incoming packets from their numbers.

/// The counts halve when this many packets have been received.
const WINDOW_PACKET_COUNT: u64 = 8192;
/// Fewer lost packets in the window count as none.
const MIN_LOST_COUNT: u64 = 2;
/// A longer gap is an outage, an overflow or one lost batch, and counts as one lost packet.
const MAX_GAP_COUNT: u64 = 3;

#[derive(Default)]
pub(super) struct LossMeter {
    next_number: u64,
    received_count: u64,
    lost_count: u64,
    reordered_count: u64,
}

impl LossMeter {
    /// Records packet `number`. A gap before it is not counted if it `follows_outage`.
    pub(super) fn record_packet(&mut self, number: u64, follows_outage: bool) {
        match number.checked_sub(self.next_number) {
            None => {
                self.lost_count = self.lost_count.saturating_sub(1);
                self.reordered_count += 1;
            }
            Some(_) if follows_outage => {}
            Some(gap_count @ ..=MAX_GAP_COUNT) => self.lost_count += gap_count,
            Some(_) => self.lost_count += 1,
        }
        self.next_number = self.next_number.max(number.saturating_add(1));
        self.received_count += 1;
        if self.received_count == WINDOW_PACKET_COUNT {
            self.received_count /= 2;
            self.lost_count /= 2;
            self.reordered_count /= 2;
        }
    }

    /// Returns whether over 1% of the packets were overtaken by later ones.
    pub(super) fn has_reordering(&self) -> bool {
        self.reordered_count > self.received_count / 100
    }

    /// Returns the estimate plus one standard deviation, because a step waits for the worst link.
    pub(super) fn get_loss_permille(&self) -> u8 {
        if self.lost_count < MIN_LOST_COUNT {
            return 0;
        }
        let lost_count = self.lost_count + self.lost_count.isqrt();
        let permille = (1000 * lost_count).div_ceil(self.received_count + lost_count);
        permille.try_into().unwrap_or(u8::MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn measures_random_loss_and_forgets_it() {
        let mut meter = LossMeter::default();
        (0..10_000)
            .filter(|number| number % 100 != 7)
            .for_each(|number| meter.record_packet(number, false));
        assert!((10..=12).contains(&meter.get_loss_permille()));
        (10_000..40_000).for_each(|number| meter.record_packet(number, false));
        assert_eq!(meter.get_loss_permille(), 0);
    }

    #[test]
    fn ignores_reordering_and_outages() {
        let mut meter = LossMeter::default();
        (0..100).for_each(|number| meter.record_packet(number ^ 1, false));
        assert!(meter.has_reordering());
        (50..100).for_each(|number| meter.record_packet(2 * number + 1, true));
        assert_eq!(meter.get_loss_permille(), 0);
    }
}
