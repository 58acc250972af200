//! The attacker that learns, from the Byzantine validators, which link each proposal came in on.

use std::collections::{BTreeSet, VecDeque};

use pelham_types::{MemberIndex, Round};

/// More than one second of sightings at n = 120.
const MAX_PENDING_SIGHTINGS: usize = 64 * 1024;

/// A proposal that a Byzantine validator has received from an honest one.
#[derive(Clone, Copy, Debug)]
pub struct Sighting {
    pub unix_us: u64,
    pub round: Round,
    pub tag_rank: u64,
    pub sender: MemberIndex,
}

pub struct Insider {
    delay_us: u64,
    victim_count: usize,
    /// The sightings that the attacker cannot act on yet.
    pending: VecDeque<Sighting>,
    round: Round,
    /// The senders in `round`, by tag.
    senders: BTreeSet<(u64, MemberIndex)>,
    victims: Vec<MemberIndex>,
}

impl Insider {
    pub fn new(delay_ms: u64, victim_count: usize) -> Self {
        let (pending, senders, victims) = Default::default();
        Self { delay_us: delay_ms * 1000, victim_count, pending, round: 0, senders, victims }
    }

    pub fn add_sighting(&mut self, sighting: Sighting) {
        if self.pending.len() < MAX_PENDING_SIGHTINGS {
            self.pending.push_back(sighting);
        }
    }

    /// Returns the newest round and the victims if they have changed: the senders of the round's
    /// lowest tags, followed by earlier victims so that the attacker's capacity stays in use.
    pub fn poll_victims(&mut self, unix_us: u64) -> Option<(Round, Vec<MemberIndex>)> {
        let (old_round, delay_us) = (self.round, self.delay_us);
        while let Some(sighting) =
            self.pending.pop_front_if(|next| next.unix_us + delay_us <= unix_us)
        {
            if sighting.round > self.round {
                self.round = sighting.round;
                self.senders.clear();
            }
            if sighting.round == self.round {
                self.senders.insert((sighting.tag_rank, sighting.sender));
            }
        }
        let mut victims: Vec<_> = self.senders.iter().map(|(_, sender)| *sender).collect();
        let earlier_victims: Vec<_> =
            self.victims.iter().filter(|old| !victims.contains(old)).collect();
        victims.extend(earlier_victims);
        victims.truncate(self.victim_count);
        let has_changed = victims != self.victims || self.round != old_round;
        self.victims = victims;
        has_changed.then(|| (self.round, self.victims.clone()))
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
            insider.add_sighting(Sighting { unix_us, round, tag_rank, sender });
        }
        assert_eq!(insider.poll_victims(49_999), None);
        assert_eq!(insider.poll_victims(50_000), Some((7, vec![2, 3])));
        assert_eq!(insider.poll_victims(50_009), Some((8, vec![4, 2])));
        assert_eq!(insider.poll_victims(60_000), None);
    }
}
