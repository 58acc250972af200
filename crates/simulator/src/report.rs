//! What a run observed.

use pelham_types::{Digest, Height, MemberIndex, Round};

/// The result of a run that broke no promise.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    /// The highest certified height.
    pub certified_height: Height,
    /// The number of rounds in which q honest validators sent a finalize vote.
    pub finalized_round_count: u64,
    /// The number of headers that an honest validator signed early, and that were abandoned.
    pub abandoned_header_count: u64,
    /// Each bundle's times, in the order of certification.
    pub bundles: Vec<BundleTiming>,
    /// Whether the run ended in the restart stalemate, and finished only after it was resolved.
    pub has_stalemate: bool,
    /// What a traffic observer sees of the honest validators' proposals and first votes.
    pub bursts: Vec<Burst>,
    /// A hash of the time, sender, recipients and shared content of every transmission.
    pub trace_digest: Digest,
}

/// The times of one bundle.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BundleTiming {
    /// When a gateway first accepted it.
    pub submitted_at_us: u64,
    /// When a validator first held its receipts.
    pub certified_at_us: u64,
}

/// The frames that carry one validator's proposal or first vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Burst {
    /// The round.
    pub round: Round,
    /// Whether it is the first vote rather than the proposal.
    pub is_vote: bool,
    /// The validator.
    pub sender: MemberIndex,
    /// When the frames left.
    pub sent_at_us: u64,
    /// A hash of each frame's destination and size.
    pub shape_digest: Digest,
}

impl BundleTiming {
    /// Returns the time from submission to receipt.
    pub fn get_latency_us(&self) -> u64 {
        self.certified_at_us - self.submitted_at_us
    }
}
