//! Agreement on one block a round, with a hidden proposer and no view change.
//!
//! Every validator proposes anonymously in every round, and the lowest valid election tag wins.
//! A validator in round r:
//!
//! 1. entered r on a notarization for r - 1, and proposes as soon as the ACKs that came with
//!    its votes are in;
//! 2. collects proposals until every reachable validator has sent one, or until a grace period
//!    after q - 2k have, and briefly waits for the fsync of the batches that came with them;
//! 3. casts its first vote: for a proposal that has f + k + 1 votes, or f + 1 and the lowest known
//!    tag, even during collection, and otherwise for the lowest valid tag;
//! 4. also votes for every other proposal that has f + k + 1 votes, or f + 1 and a tag no higher
//!    than that of its first vote, at most three a step;
//! 5. while the round is *split*, votes at each step under the three lowest tags that it has not
//!    voted under. The round is split when f + k + 1 validators have voted but not for this
//!    validator's first choice, or after the stall timeout if q validators have voted;
//! 6. on a notarization (q votes) of B, enters r + 1, and sends a finalize vote for B if it voted
//!    for nothing else in r.
//!
//! q finalize votes finalize B and its ancestors. They include q - f honest validators that never
//! vote for another block of r, so no other block of r can be notarized.
//!
//! No code path tests whether a tag is the validator's own: its proposal is received, ranked,
//! verified and relayed like any other. Nothing here reads a wall clock.

#![forbid(unsafe_code)]

mod chain;
mod election;
mod engine;
mod extension;
mod shares;
mod voter;

pub use chain::Chain;
pub use election::count_min_participants;
pub use engine::{Consensus, FINALIZE_WINDOW_ROUNDS, Record, Step, StepContext};
pub use shares::ShareSet;

use pelham_types::{BatchId, Block, Round};

/// What consensus needs to know about the dissemination of batches.
pub trait BatchView {
    /// Returns, in ascending order, the unsettled batches that are proposable and that a block of
    /// `round` may include.
    fn list_proposable(&self, round: Round) -> Vec<BatchId>;

    /// Returns whether some digest of each of `block`'s batch names is known to be available.
    fn has_available_names(&self, block: &Block) -> bool {
        self.resolve_batches(block).is_some()
    }

    /// Returns `block`'s batches, if each is known to be available.
    fn resolve_batches(&self, block: &Block) -> Option<Vec<BatchId>>;
}
