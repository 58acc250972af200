//! The attackers whose victims depend only on the seed and the time, so that separate machines
//! agree on them without communicating.

use pelham_types::MemberIndex;
use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;

const MIN_HOLD_US: u64 = 150_000;
const MAX_HOLD_US: u64 = 5_000_000;

#[derive(Clone, Copy, Debug)]
pub enum Pattern {
    /// The lowest indexes, which are the busiest banks.
    Static,
    /// The busiest banks and the next busiest, in turn.
    Alternate,
    /// A new random group each time.
    Random,
}

pub struct Schedule {
    pattern: Pattern,
    group_size: usize,
    hold_us: Option<u64>,
    /// All honest validators. The current victims come first.
    order: Vec<MemberIndex>,
    next_move_us: u64,
    rng: ChaCha8Rng,
}

impl Schedule {
    pub fn new(
        pattern: Pattern,
        honest_count: usize,
        group_size: usize,
        hold_ms: Option<u64>,
        seed: u64,
    ) -> Self {
        Self {
            pattern,
            group_size,
            hold_us: hold_ms.map(|hold_ms| hold_ms * 1000),
            order: (0..honest_count as MemberIndex).collect(),
            next_move_us: 0,
            rng: ChaCha8Rng::seed_from_u64(seed),
        }
    }

    /// Returns the new victims if they have changed by `elapsed_us` from the start of the load.
    pub fn poll_victims(&mut self, elapsed_us: u64) -> Option<Vec<MemberIndex>> {
        let is_due = elapsed_us >= self.next_move_us;
        while elapsed_us >= self.next_move_us {
            self.next_move_us = self.next_move_us.saturating_add(self.move_group());
        }
        is_due.then(|| self.order.iter().copied().take(self.group_size).collect())
    }

    /// Returns how long the new group is held.
    fn move_group(&mut self) -> u64 {
        match self.pattern {
            Pattern::Static => u64::MAX,
            Pattern::Alternate => {
                let end = self.order.len().min(2 * self.group_size);
                self.order[..end].rotate_left(self.group_size.min(end));
                // Log-uniform, because short holds are the hard case for rejoining.
                let factor = (MAX_HOLD_US as f64 / MIN_HOLD_US as f64).powf(self.rng.random());
                self.hold_us.unwrap_or((MIN_HOLD_US as f64 * factor) as u64)
            }
            Pattern::Random => {
                self.order.shuffle(&mut self.rng);
                self.hold_us.unwrap_or(MIN_HOLD_US)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_moves(pattern: Pattern) -> Vec<(u64, Vec<MemberIndex>)> {
        let mut schedule = Schedule::new(pattern, 9, 2, None, 1);
        (0..60_000).filter_map(|ms| Some((ms, schedule.poll_victims(ms * 1000)?))).collect()
    }

    #[test]
    fn static_never_moves() {
        assert_eq!(list_moves(Pattern::Static), [(0, vec![0, 1])]);
    }

    #[test]
    fn alternate_switches_between_two_groups() {
        let moves = list_moves(Pattern::Alternate);
        assert!(moves.len() > 12);
        for pair in moves.windows(2) {
            assert!((150..=5000).contains(&(pair[1].0 - pair[0].0)));
            let mut victims = [&pair[0].1[..], &pair[1].1].concat();
            victims.sort_unstable();
            assert_eq!(victims, [0, 1, 2, 3]);
        }
    }

    #[test]
    fn a_machine_that_polls_late_gets_the_same_victims() {
        let (time_ms, expected) = list_moves(Pattern::Random).pop().unwrap();
        let mut schedule = Schedule::new(Pattern::Random, 9, 2, None, 1);
        assert_eq!(schedule.poll_victims(time_ms * 1000), Some(expected));
    }
}
