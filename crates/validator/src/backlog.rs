//! Delays a rejoining validator's proposal until the frames that it missed have arrived.
//!
//! The nearest peer brings it into the newest round a round trip before the farthest peers' batches
//! arrive. A proposal sent at once would lack their ACKs. With no spare validator nobody could then
//! send READY with this round's vote, and all of those batches would wait one more round.

use pelham_types::{FaultBounds, MemberIndex, Round, frame::ConsensusMessage};

/// Tracks how far each peer's frames have been read. Nothing in it depends on a tag.
pub(crate) struct BacklogWait {
    /// All peers of a quorum, except k that may have been silenced in this validator's place.
    required_count: usize,
    timeout_us: u64,
    /// For each peer, the highest round whose frames have all been read.
    read_rounds: Vec<Round>,
    round: Round,
    end_us: u64,
}

impl BacklogWait {
    pub fn new(bounds: FaultBounds, timeout_us: u64) -> Self {
        Self {
            required_count: bounds.quorum - bounds.silenced_count - 1,
            timeout_us,
            read_rounds: vec![0; bounds.validator_count],
            round: 1,
            end_us: 0,
        }
    }

    pub fn record_message(&mut self, peer: MemberIndex, message: &ConsensusMessage) {
        let round = match message {
            ConsensusMessage::Vote(proposal, _) => proposal.block.round,
            ConsensusMessage::Proposal(proposal) => proposal.block.round.saturating_sub(1),
            ConsensusMessage::Finalize(_) | ConsensusMessage::Notarization(_) => return,
        };
        let read_round = &mut self.read_rounds[usize::from(peer)];
        *read_round = round.max(*read_round);
    }

    /// Starts the wait if `round` is new, and ends it once enough peers' frames have been read.
    pub fn update_wait(&mut self, now_us: u64, round: Round) {
        if round > self.round {
            (self.round, self.end_us) = (round, now_us + self.timeout_us);
        }
        let current = self.read_rounds.iter().filter(|read_round| **read_round >= round - 1);
        if current.count() >= self.required_count {
            self.end_us = 0;
        }
    }

    /// Returns the time before which the validator takes no step.
    pub fn get_end_us(&self) -> u64 {
        self.end_us
    }
}
