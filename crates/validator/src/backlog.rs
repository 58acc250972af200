//! Delays a rejoining validator's proposal until the frames that it missed have arrived.
//!
//! The nearest peer brings it into the newest round a round trip before the farthest peers' batches
//! arrive. A proposal sent at once would lack their ACKs. With no spare validator nobody could then
//! send READY with this round's vote, and all of those batches would wait one more round.

use pelham_types::{FaultBounds, MemberIndex, Round, frame::ConsensusMessage};

/// How far a peer's frames have been read. Within a round, its proposal precedes its votes.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct PeerProgress {
    round: Round,
    has_voted: bool,
}

/// Tracks how far each peer's frames have been read. Nothing in it depends on a tag.
pub(crate) struct BacklogWait {
    /// All peers of a quorum, except k that may have been silenced in this validator's place.
    required_count: usize,
    timeout_us: u64,
    peers: Vec<PeerProgress>,
    round: Round,
    end_us: u64,
}

impl BacklogWait {
    pub fn new(bounds: FaultBounds, timeout_us: u64) -> Self {
        Self {
            required_count: bounds.quorum - bounds.silenced_count - 1,
            timeout_us,
            peers: vec![PeerProgress::default(); bounds.validator_count],
            round: 1,
            end_us: 0,
        }
    }

    pub fn record_message(&mut self, peer: MemberIndex, message: &ConsensusMessage) {
        let (round, has_voted) = match message {
            ConsensusMessage::Proposal(proposal) => (proposal.block.round, false),
            ConsensusMessage::Vote(proposal, _) => (proposal.block.round, true),
            ConsensusMessage::Finalize(_) | ConsensusMessage::Notarization(_) => return,
        };
        let progress = &mut self.peers[usize::from(peer)];
        *progress = PeerProgress { round, has_voted }.max(*progress);
    }

    /// Returns the highest round in which each peer has sent a proposal or a vote.
    pub fn list_peer_rounds(&self) -> Vec<Round> {
        self.peers.iter().map(|progress| progress.round).collect()
    }

    /// Starts the wait if `round` is new, and ends it once enough peers' frames have been read.
    pub fn update_wait(&mut self, now_us: u64, round: Round) {
        if round > self.round {
            (self.round, self.end_us) = (round, now_us + self.timeout_us);
        }
        if now_us < self.end_us && self.count_current_peers() >= self.required_count {
            self.end_us = 0;
        }
    }

    /// Counts the peers whose frames of the previous round have all been read.
    fn count_current_peers(&self) -> usize {
        let required = PeerProgress { round: self.round - 1, has_voted: true };
        self.peers.iter().filter(|progress| **progress >= required).count()
    }

    /// Returns the time before which the validator takes no step.
    pub fn get_end_us(&self) -> u64 {
        self.end_us
    }
}
