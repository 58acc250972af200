//! Lengthens the timeouts of some rounds after a long run without a certificate.

use std::collections::VecDeque;

use pelham_types::{Round, TimingPolicy};

/// The start times of this many rounds are kept. They cover the longest step at the shortest tick.
const RETAINED_ROUND_COUNT: usize = 1024;
/// An extended collection lasts this many times the longest delay of a proposal.
const DELAY_FACTOR: u64 = 2;

/// What is added to the timeouts of one round.
#[derive(Clone, Copy, Default)]
pub(crate) struct Extension {
    pub collection_us: u64,
    pub stall_us: u64,
}

/// What a validator has seen since the latest certificate.
#[derive(Default)]
pub(crate) struct StallHistory {
    /// The number of rounds that it has opened. Skipped rounds do not count, so a validator that
    /// returns has the same timeouts as its peers.
    pub round_count: u64,
    /// The latest opened rounds, with the times of their opening.
    openings: VecDeque<(Round, u64)>,
    /// The longest time from the opening of a round until a proposal of it arrived.
    max_proposal_delay_us: u64,
}

impl StallHistory {
    pub fn record_certificate(&mut self) {
        (self.round_count, self.max_proposal_delay_us) = (0, 0);
    }

    /// Records that a proposal of `round`, which may have ended, has arrived.
    pub fn record_proposal(&mut self, now_us: u64, round: Round) {
        let index = self.openings.partition_point(|(opened_round, _)| *opened_round < round);
        if let Some((_, opened_at_us)) = self.openings.get(index) {
            self.max_proposal_delay_us =
                self.max_proposal_delay_us.max(now_us.saturating_sub(*opened_at_us));
        }
    }

    /// Returns the extension of `round`. A longer collection helps only against proposals that
    /// arrive late, so it does not wait long for those of absent validators.
    pub fn open_round(&mut self, now_us: u64, round: Round, timing: &TimingPolicy) -> Extension {
        let stall_us = timing.get_extension_us(round, self.round_count);
        self.round_count += 1;
        if self.openings.len() == RETAINED_ROUND_COUNT {
            self.openings.pop_front();
        }
        self.openings.push_back((round, now_us));
        Extension {
            collection_us: stall_us.min(DELAY_FACTOR * self.max_proposal_delay_us),
            stall_us,
        }
    }
}
