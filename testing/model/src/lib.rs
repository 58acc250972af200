//! Searches every state of the voting and recovery rules at n = 6, f = 1 for a fork.
//!
//! The model allows more than the protocol does, so that its safety implies the protocol's within
//! the explored rounds:
//!
//! - Each round has two blocks, and either may extend either block of the previous round.
//! - The Byzantine validator has voted for, and sent a finalize vote for, every block.
//! - An honest validator may vote at any time for any block of its round whose parent is
//!   notarized. That covers every order of tags, every timeout and every message delay.
//! - It may leave its round on any notarization of that round or a later one. It then sends a
//!   finalize vote, unless it remembers a vote for the other block.
//! - It signs a block's header together with its finalize vote, and once it knows that the block
//!   is finalized. q finalize votes are therefore also a settlement certificate. Peers' early shares
//!   are their finalize votes, so it takes q of them to make a validator sign without its own.
//! - Disks, memory and flags fail as the [`Faults`] of a search allow. A recovering validator takes
//!   R from the q lowest answers, the Byzantine one being 0, and signs nothing up to round R + 2.
//!   Any other validator resumes without an answer, which covers counting itself among the q.
//!
//! Honest validators are interchangeable, so each state keeps them sorted, and keeps only the
//! number of votes of the rounds that they have left.

#![forbid(unsafe_code)]

pub mod availability;
pub mod handover;
mod machine;
mod network_restart;
mod state;

use rustc_hash::FxHashSet;
pub use state::{MAX_ROUND_COUNT, State};

/// The protocol's parameters. The tests weaken one at a time, and expect a fork.
#[derive(Clone, Copy, Debug)]
pub struct Rules {
    /// The votes of a notarization, and the finalize votes of a finalization.
    pub quorum: u8,
    /// Whether a vote for one block forbids a finalize vote for the other.
    pub has_finalize_rule: bool,
    /// The number of peers' early shares on which a validator signs without its own finalize vote.
    pub cosigning_threshold: u8,
    /// The number of answers that a recovering validator waits for.
    pub answer_count: u8,
    /// A recovering validator signs nothing up to R plus this.
    pub bound_margin: u8,
    /// Whether a recovering validator counts only peers with evidence that their logs are current.
    pub are_confirmed_answers_required: bool,
    /// Whether a validator writes no mirror until its restart check has passed.
    pub is_mirror_created_after_check: bool,
    /// Whether the mirror has a sync's sequence number before that sync's messages leave.
    pub is_mirror_written_before_sending: bool,
    /// Whether a log that is older than its mirror causes a recovery.
    pub does_mirror_expose_restores: bool,
    /// Whether a log that is as new as its mirror ignores `--recover`.
    pub does_mirror_overrule_recover: bool,
    /// Whether `--attest-current` also withdraws the recovery of a log that is known to be incomplete.
    pub does_attestation_overrule_proof: bool,
    /// Whether `--attest-current` applies to later starts too.
    pub does_attestation_persist: bool,
    /// Whether a validator signs nothing between its report and the network restart.
    pub does_report_stop_signing: bool,
    /// Whether a network restart is refused if it would drop a block that has a receipt.
    pub are_receipts_checked: bool,
    /// A network restart closes the rounds up to H plus this.
    pub restart_margin: u8,
    /// The number of surviving honest validators that a network restart may omit.
    pub absent_survivor_count: u8,
}

impl Rules {
    /// The rules that validators follow.
    pub const PROTOCOL: Self = Self {
        quorum: 4,
        has_finalize_rule: true,
        cosigning_threshold: 4,
        answer_count: 4,
        bound_margin: 2,
        are_confirmed_answers_required: true,
        is_mirror_created_after_check: true,
        is_mirror_written_before_sending: true,
        does_mirror_expose_restores: true,
        does_mirror_overrule_recover: false,
        does_attestation_overrule_proof: false,
        does_attestation_persist: false,
        does_report_stop_signing: true,
        are_receipts_checked: true,
        restart_margin: 2,
        absent_survivor_count: 0,
    };
}

/// The extent of a search.
#[derive(Clone, Copy, Debug)]
pub struct Scope {
    /// The number of rounds, at most [`MAX_ROUND_COUNT`].
    pub round_count: u8,
    /// What may happen to the honest validators.
    pub faults: Faults,
}

/// The faults of a search. Each kind has its own search, to keep the states few.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Faults {
    /// Every log stays intact.
    None,
    /// One validator loses its disk, any number of times.
    DiskLoss,
    /// One validator loses its disk while another one answers from a restored log.
    DiskLossAndRestoredPeer,
    /// One validator is killed, rebooted, wiped, restored or rolled back up to this many times, and
    /// started with each flag that the runbook allows.
    Restarts(u8),
    /// Two validators lose their disks, and the operators restart the network.
    NetworkRestart,
}

/// Returns the number of reachable states, or one in which a finalized or certified block conflicts
/// with a notarized block of the same or a later round.
pub fn search_states(rules: Rules, scope: Scope) -> Result<usize, State> {
    assert!((1..=MAX_ROUND_COUNT).contains(&scope.round_count), "round_count is out of range");
    let mut state_count = 0;
    for initial in State::list_initial(scope) {
        let (mut visited, mut stack) = (FxHashSet::from_iter([initial]), vec![initial]);
        while let Some(state) = stack.pop() {
            if state.has_fork(rules, scope) {
                return Err(state);
            }
            let first_index = stack.len();
            stack.extend(state.iter_successors(rules, scope).filter(|next| visited.insert(*next)));
            // The order affects only how soon a fork is found. A network restart's forks need an
            // early restart, and the others need the lowest validators to advance first.
            if scope.faults != Faults::NetworkRestart {
                stack[first_index..].reverse();
            }
        }
        state_count += visited.len();
    }
    Ok(state_count)
}
