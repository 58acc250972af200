//! Decides when a validator that has just started may sign.
//!
//! A validator cannot know that its disk is current, so it asks its peers for their highest
//! notarization R and for its own latest statement, and waits for q answers from other validators
//! that are not recovering. If no statement is newer than its log, it resumes.
//!
//! Otherwise it is *recovering*, and never again signs in a round up to R + 2. If it signed in
//! round r, then q validators had voted in r - 1, each after fsyncing a notarization for r - 2.
//! At least f + 1 of them are among the q that answered, so R >= r - 2.

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_types::{Height, MemberIndex, MemberSet, Round};

/// How often a query is repeated, because a recovering peer does not answer.
const QUERY_INTERVAL_US: u64 = 250_000;

/// What the log records about earlier restarts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct RestartState {
    /// Whether the log may lack something that this validator has signed.
    pub is_recovering: bool,
    /// The first round in which this validator may sign.
    pub first_signing_round: Round,
}

impl RestartState {
    /// The state of a log that key set-up created.
    pub const FIRST: Self = Self { is_recovering: false, first_signing_round: 1 };
    /// The state of any other new log.
    pub const LOST: Self = Self { is_recovering: true, first_signing_round: 1 };
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    Asking,
    Recovering,
    Signing,
}

/// What the restart protocol reads.
pub(crate) struct Progress {
    pub notarized_round: Round,
    /// The executed height, if execution is close to the highest known finalization.
    pub current_height: Option<Height>,
}

/// The restart protocol of one validator.
pub(crate) struct Restart {
    quorum: usize,
    nonce: u128,
    stage: Stage,
    state: RestartState,
    logged_state: RestartState,
    answered: MemberSet,
    next_query_us: u64,
    /// R: every certificate that was issued before this start is at or below it.
    answered_round: Round,
}

impl Restart {
    pub fn new(
        quorum: usize,
        nonce: u128,
        logged_state: RestartState,
        is_recovery_requested: bool,
    ) -> Self {
        let is_recovering = logged_state.is_recovering || is_recovery_requested;
        Self {
            quorum,
            nonce,
            stage: Stage::Asking,
            state: RestartState { is_recovering, ..logged_state },
            logged_state,
            answered: MemberSet::default(),
            next_query_us: 0,
            answered_round: 0,
        }
    }

    pub fn get_state(&self) -> RestartState {
        self.state
    }

    pub fn is_signing(&self) -> bool {
        self.stage == Stage::Signing
    }

    /// Returns R, once q validators have answered.
    pub fn get_answered_round(&self) -> Option<Round> {
        (self.stage != Stage::Asking).then_some(self.answered_round)
    }

    /// Returns the nonce while answers are needed.
    pub fn get_query_nonce(&self) -> Option<u128> {
        (self.stage == Stage::Asking).then_some(self.nonce)
    }

    /// Returns the nonce and the peers to ask again, if a repetition is due.
    pub fn poll_query(&mut self, now_us: u64, links: MemberSet) -> Option<(u128, MemberSet)> {
        let nonce = self.get_query_nonce().filter(|_| now_us >= self.next_query_us)?;
        self.next_query_us = now_us + QUERY_INTERVAL_US;
        Some((nonce, links.subtract(&self.answered)))
    }

    /// Returns whether an answer from `peer` with `nonce` would count.
    pub fn is_answer_expected(&self, peer: MemberIndex, nonce: u128) -> bool {
        self.get_query_nonce() == Some(nonce) && !self.answered.contains(peer)
    }

    /// Counts an expected answer whose notarization consensus has accepted.
    pub fn add_answer(&mut self, peer: MemberIndex, has_newer_statement: bool) {
        self.answered.insert(peer);
        self.state.is_recovering |= has_newer_statement;
    }

    /// Advances the stage. Returns the first signing round at the moment when signing begins.
    pub fn advance_stage(&mut self, progress: &Progress) -> Option<Round> {
        if self.stage == Stage::Asking && self.answered.len() >= self.quorum {
            self.answered_round = progress.notarized_round;
            self.stage = Stage::Recovering;
            if self.state.is_recovering {
                let first_round = self.state.first_signing_round.max(self.answered_round + 3);
                self.state.first_signing_round = first_round;
                tracing::warn!(first_round, "the log is not current; catching up before signing");
            }
        }
        let has_caught_up = progress.notarized_round + 1 >= self.state.first_signing_round
            && progress.current_height.is_some_and(|height| height >= self.answered_round);
        if self.stage != Stage::Recovering || (self.state.is_recovering && !has_caught_up) {
            return None;
        }
        (self.stage, self.state.is_recovering) = (Stage::Signing, false);
        Some(self.state.first_signing_round)
    }

    /// Returns whether the state changed since the last call, and must be logged.
    pub fn take_state_change(&mut self) -> bool {
        std::mem::replace(&mut self.logged_state, self.state) != self.state
    }
}
