//! The attacker that learns, from the Byzantine validators, which link each proposal came in on.

use std::collections::{BTreeSet, VecDeque};

use pelham_types::{Round, ValidatorIndex};

/// Several seconds of strikes at n = 120.
const MAX_PENDING_STRIKES: usize = 4096;

/// A proposal that a Byzantine validator has received from an honest one.
#[derive(Clone, Copy, Debug)]
pub struct Sighting {
    pub unix_us: u64,
    pub round: Round,
    pub tag_rank: u64,
    pub sender: ValidatorIndex,
}

pub struct Insider {
    delay_us: u64,
    victim_count: usize,
    round: Round,
    /// The senders in `round`, by tag.
    senders: BTreeSet<(u64, ValidatorIndex)>,
    suspects: Vec<ValidatorIndex>,
    /// The Unix time and the victims of each strike that is not due yet.
    strikes: VecDeque<(u64, Vec<ValidatorIndex>)>,
}

impl Insider {
    pub fn new(delay_ms: u64, victim_count: usize) -> Self {
        let (senders, suspects, strikes) = Default::default();
        Self { delay_us: delay_ms * 1000, victim_count, round: 0, senders, suspects, strikes }
    }

    /// Returns the suspects for the sighting's round if the sighting is news: the senders of the
    /// lowest tags, followed by earlier suspects so that the attacker's capacity stays in use.
    pub fn add_sighting(&mut self, sighting: Sighting) -> Option<Vec<ValidatorIndex>> {
        if sighting.round > self.round {
            self.round = sighting.round;
            self.senders.clear();
        }
        if sighting.round < self.round || !self.senders.insert((sighting.tag_rank, sighting.sender))
        {
            return None;
        }
        let senders: Vec<_> = self.senders.iter().map(|(_, sender)| *sender).collect();
        let earlier = self.suspects.iter().filter(|suspect| !senders.contains(suspect));
        self.suspects = senders.iter().chain(earlier).copied().take(self.victim_count).collect();
        if self.strikes.len() < MAX_PENDING_STRIKES {
            self.strikes.push_back((sighting.unix_us + self.delay_us, self.suspects.clone()));
        }
        Some(self.suspects.clone())
    }

    /// Returns the victims of the latest strike that has become due by `unix_us`.
    pub fn poll_victims(&mut self, unix_us: u64) -> Option<Vec<ValidatorIndex>> {
        let due_strikes =
            std::iter::from_fn(|| self.strikes.pop_front_if(|(due_us, _)| *due_us <= unix_us));
        due_strikes.last().map(|(_, victims)| victims)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lowest_tags_are_struck_after_the_delay() {
        let mut insider = Insider::new(50, 2);
        for (unix_us, round, tag_rank, sender) in
            [(0, 7, 30, 1), (0, 7, 10, 2), (0, 7, 20, 3), (9, 8, 99, 4), (9, 7, 1, 5)]
        {
            insider.add_sighting(Sighting {
                unix_us,
                round,
                tag_rank,
                sender: ValidatorIndex(sender),
            });
        }
        assert_eq!(insider.poll_victims(49_999), None);
        assert_eq!(insider.poll_victims(50_000), Some(vec![ValidatorIndex(2), ValidatorIndex(3)]));
        assert_eq!(insider.poll_victims(50_009), Some(vec![ValidatorIndex(4), ValidatorIndex(2)]));
        assert_eq!(insider.poll_victims(60_000), None);
    }
}
