//! Decides when a validator that has just started may sign.
//!
//! It asks its peers for their highest notarization R and for its own latest statement, and waits
//! for q answers from validators that are not recovering. It counts itself if it has evidence of
//! its own that its log is current: the [mirror](crate::mirror), or the operator's attestation. If
//! no statement is newer than its log, it resumes.
//!
//! Otherwise it is *recovering*, and never again signs in a round up to R + 2. If it signed in
//! round r, then q validators had voted in r - 1, each after fsyncing a notarization for r - 2.
//! At least f + 1 of them are among the q that answered, so R >= r - 2. That argument needs the
//! answering logs to be current, so a recovering validator counts only confirmed ones.
//!
//! Without a current mirror, the answers can miss a restore: the lost statements may have reached
//! no honest peer. So such a validator also *abstains* up to R + 2. The network may need its
//! votes to get there, as after a common power loss. It therefore asks again when a round times out,
//! and signs on the evidence above if q - 1 peers still have no later notarization. Those include
//! an honest member of any quorum of other validators, so a cut-off does not end the abstention.
//!
//! Queries and answers are idempotent, and may be lost, repeated or reordered.

use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_types::{Height, MemberSet, Round, TimingPolicy, ValidatorIndex};

use crate::mirror::MirrorCheck;

/// How often a query is repeated, because a recovering peer does not answer.
const QUERY_INTERVAL_US: u64 = 250_000;
/// A validator that has lost its log may have signed this many rounds above R.
pub(crate) const BOUND_MARGIN_ROUNDS: Round = 2;
/// The stall timeouts that a round may take, beyond an idle one, before an abstainer asks again.
const ABSTENTION_STALL_COUNT: u64 = 3;

/// The operator's statement about the data directory, for one start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum StartMode {
    /// No statement.
    #[default]
    Normal,
    /// The data directory or the whole machine was restored from a backup.
    Recover,
    /// The data directory was never restored. If that is false, the validator counts toward f.
    AttestCurrent,
}

/// Why a log may lack something that its validator has signed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RecoveryCause {
    /// [`StartMode::Recover`], and nothing else. [`StartMode::AttestCurrent`] withdraws it.
    Requested,
    /// The log was missing or damaged, or is older than a statement or the mirror.
    IncompleteLog,
    /// The validator has reported its log for a network restart.
    NetworkRestart {
        /// Whether it had no other cause at that time.
        is_log_intact: bool,
    },
}

/// What the log records about earlier restarts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct RestartState {
    pub recovery_cause: Option<RecoveryCause>,
    /// The first round in which this validator may sign.
    pub first_signing_round: Round,
    /// Whether a network restart has shown that the validator had signed nothing in a later epoch.
    pub is_epoch_confirmed: bool,
    /// The bound of the last completed abstention, or 0. It is logged with a notarization that has
    /// reached it, so it only keeps a later start from sending finalize votes and ACKs up to it.
    pub abstained_round: Round,
}

/// The flags in the first byte of a [`RestartState`]. Releases up to 0.3.0 wrote only the first.
const HAS_CAUSE_FLAG: u8 = 1;
const EPOCH_CONFIRMED_FLAG: u8 = 2;
const HAS_ABSTAINED_FLAG: u8 = 4;

impl BorshSerialize for RestartState {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let has_abstained = self.abstained_round > 0;
        let flags = (u8::from(self.recovery_cause.is_some()) * HAS_CAUSE_FLAG)
            | (u8::from(self.is_epoch_confirmed) * EPOCH_CONFIRMED_FLAG)
            | (u8::from(has_abstained) * HAS_ABSTAINED_FLAG);
        flags.serialize(writer)?;
        self.recovery_cause.iter().try_for_each(|cause| cause.serialize(writer))?;
        self.first_signing_round.serialize(writer)?;
        if has_abstained { self.abstained_round.serialize(writer) } else { Ok(()) }
    }
}

impl BorshDeserialize for RestartState {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let flags = u8::deserialize_reader(reader)?;
        if flags & !(HAS_CAUSE_FLAG | EPOCH_CONFIRMED_FLAG | HAS_ABSTAINED_FLAG) != 0 {
            return Err(io::ErrorKind::InvalidData.into());
        }
        let cause =
            (flags & HAS_CAUSE_FLAG != 0).then(|| RecoveryCause::deserialize_reader(reader));
        Ok(Self {
            recovery_cause: cause.transpose()?,
            first_signing_round: Round::deserialize_reader(reader)?,
            is_epoch_confirmed: flags & EPOCH_CONFIRMED_FLAG != 0,
            abstained_round: match flags & HAS_ABSTAINED_FLAG {
                0 => 0,
                _ => Round::deserialize_reader(reader)?,
            },
        })
    }
}

impl RestartState {
    /// The state of a log that key set-up created.
    pub const FIRST: Self = Self {
        recovery_cause: None,
        first_signing_round: 1,
        is_epoch_confirmed: false,
        abstained_round: 0,
    };
    /// The state of any other new log.
    pub const LOST: Self =
        Self { recovery_cause: Some(RecoveryCause::IncompleteLog), ..Self::FIRST };

    /// Leaves the epoch that ended at `boundary_round`. A recovery whose bound is past that round may
    /// have begun after the handover, so it does not cover what the lost log signed in a later epoch.
    pub fn leave_epoch(&mut self, boundary_round: Round) {
        self.abstained_round = self.abstained_round.min(boundary_round);
        let is_epoch_confirmed = std::mem::take(&mut self.is_epoch_confirmed);
        if self.first_signing_round > boundary_round + 1 {
            self.first_signing_round = boundary_round + 1;
            if !is_epoch_confirmed && self.recovery_cause != Some(RecoveryCause::Requested) {
                self.mark_incomplete();
            }
        }
    }

    /// Returns the first round in which no earlier log of this validator can have signed.
    pub fn get_first_open_round(&self) -> Round {
        self.first_signing_round.max(self.abstained_round + 1)
    }

    /// Records proof that the log is not current.
    fn mark_incomplete(&mut self) {
        self.recovery_cause = Some(match self.recovery_cause {
            Some(RecoveryCause::NetworkRestart { .. }) => {
                RecoveryCause::NetworkRestart { is_log_intact: false }
            }
            _ => RecoveryCause::IncompleteLog,
        });
    }
}

/// The progress of the restart check, for operators. Its `Display` form says what the validator
/// waits for and how to end the wait, and is empty for a validator that signs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RestartStatus {
    /// Why the validator is recovering, if it is.
    pub recovery_cause: Option<RecoveryCause>,
    /// Whether this start relies on [`StartMode::AttestCurrent`].
    pub is_attested: bool,
    /// Whether the validator counts itself among the answers.
    pub has_own_evidence: bool,
    /// The number of answers that it still needs.
    pub missing_answer_count: usize,
    /// The round up to which it abstains, while it does.
    pub abstention_bound: Option<Round>,
}

impl fmt::Display for RestartStatus {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let count = self.missing_answer_count;
        let answers = (count > 0).then(|| {
            format!("{count} more validators that are not recovering must answer the restart query")
        });
        let abstention = self.abstention_bound.map(|bound| {
            format!(
                "without a current mirror it abstains until round {bound} is notarized, or its \
                 peers confirm that the rounds have stopped"
            )
        });
        let remedy = match self.recovery_cause {
            Some(RecoveryCause::Requested) => Some(
                "--recover was passed; if the data directory was never restored, restart with \
                 --attest-current to withdraw it",
            ),
            Some(RecoveryCause::IncompleteLog) => Some(
                "the log is incomplete, so no attestation applies; if no quorum of disks \
                 survives, use `pelham validator restart-network`",
            ),
            Some(RecoveryCause::NetworkRestart { .. }) => {
                Some("`pelham validator restart-network` has not finished on this data directory")
            }
            None if count == 0 || abstention.is_some() => None,
            None if self.is_attested => Some("the validator was started with --attest-current"),
            None if self.has_own_evidence => None,
            None => Some(
                "if the data directory was never restored, restart with --attest-current to count \
                 this validator's own answer",
            ),
        };
        let clauses: Vec<_> =
            [abstention.as_deref(), answers.as_deref(), remedy].into_iter().flatten().collect();
        formatter.write_str(&clauses.join("; "))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    Asking,
    Recovering,
    /// The rounds advance without this validator, or have not yet timed out.
    Abstaining {
        notarized_round: Round,
        timeout_at_us: u64,
    },
    /// The round after `notarized_round` has timed out, and the peers are asked whether it has ended.
    ConfirmingStall {
        notarized_round: Round,
    },
    Signing,
}

/// What is known about the log before any peer has answered.
pub(crate) struct StartConditions {
    pub logged_state: RestartState,
    /// The round that the log's highest notarization opens.
    pub logged_round: Round,
    /// Whether the log has a frame of this validator.
    pub has_signed: bool,
    pub mode: StartMode,
    pub mirror_check: MirrorCheck,
}

/// What the restart protocol reads.
pub(crate) struct Progress {
    pub now_us: u64,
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
    /// Whether the operator has attested the log, and nothing has refuted that.
    is_attested: bool,
    is_mirror_current: bool,
    has_signed: bool,
    /// Whether this start has had q answers without a newer statement.
    has_passed_check: bool,
    abstention_timeout_us: u64,
    answered: MemberSet,
    /// The members of `answered` whose own logs are confirmed to be current.
    confirmed: MemberSet,
    next_query_us: u64,
    /// R: every certificate that was issued before this start is at or below it.
    answered_round: Round,
}

impl StartConditions {
    fn compute_state(&self) -> RestartState {
        let mut state = self.logged_state;
        if self.mirror_check == MirrorCheck::LogIsOlder {
            tracing::warn!("the log is older than its sequence mirror, so it was restored");
            state.mark_incomplete();
        }
        match (self.mode, state.recovery_cause) {
            (StartMode::Recover, None) => state.recovery_cause = Some(RecoveryCause::Requested),
            (StartMode::AttestCurrent, Some(RecoveryCause::Requested)) => {
                state.recovery_cause = None;
                // Withdraws this recovery's bound. The log has passed that of any earlier one.
                state.first_signing_round = state.first_signing_round.min(self.logged_round);
            }
            (StartMode::AttestCurrent, Some(cause)) => {
                tracing::warn!(?cause, "--attest-current cannot withdraw this recovery");
            }
            _ => {}
        }
        state
    }
}

fn compute_abstention_timeout_us(timing: &TimingPolicy) -> u64 {
    timing.idle_round_us + ABSTENTION_STALL_COUNT * timing.stall_us
}

impl Restart {
    pub fn new(
        quorum: usize,
        nonce: u128,
        timing: &TimingPolicy,
        conditions: &StartConditions,
    ) -> Self {
        let state = conditions.compute_state();
        Self {
            quorum,
            nonce,
            stage: Stage::Asking,
            state,
            logged_state: conditions.logged_state,
            is_attested: conditions.mode == StartMode::AttestCurrent
                && state.recovery_cause.is_none(),
            is_mirror_current: conditions.mirror_check == MirrorCheck::LogIsCurrent,
            has_signed: conditions.has_signed,
            has_passed_check: false,
            abstention_timeout_us: compute_abstention_timeout_us(timing),
            answered: MemberSet::default(),
            confirmed: MemberSet::default(),
            next_query_us: 0,
            answered_round: 0,
        }
    }

    /// Asks the new committee, unless the validator signs and its log is known to be complete. Like
    /// a recovery, an abstention that ended past `boundary_round` does not cover the new epoch.
    pub fn enter_epoch(&mut self, quorum: usize, nonce: u128, boundary_round: Round) {
        let is_abstention_void =
            self.has_passed_check && self.state.abstained_round > boundary_round;
        self.state.leave_epoch(boundary_round);
        self.logged_state.leave_epoch(boundary_round);
        self.is_attested &= !self.is_recovering();
        self.answered_round = self.answered_round.min(boundary_round);
        if !self.is_signing() || self.is_recovering() || is_abstention_void {
            self.quorum = quorum;
            self.start_query(Stage::Asking, nonce);
        }
    }

    fn start_query(&mut self, stage: Stage, nonce: u128) {
        (self.stage, self.nonce) = (stage, nonce);
        (self.answered, self.confirmed, self.next_query_us) = Default::default();
    }

    fn is_querying(&self) -> bool {
        matches!(self.stage, Stage::Asking | Stage::ConfirmingStall { .. })
    }

    /// Records that the validator has missed a whole epoch, in which another key may have held its
    /// index. It then repairs the chunks before `first_round` like those of a lost disk.
    pub fn record_skipped_epoch(&mut self, first_round: Round) {
        self.state.first_signing_round = first_round;
        self.logged_state.first_signing_round = first_round;
    }

    /// Returns the state to log. An attestation applies to one start, so the log keeps a withdrawn
    /// recovery until the check has passed.
    pub fn get_state(&self) -> RestartState {
        if self.is_signing() || self.is_recovering() { self.state } else { self.logged_state }
    }

    pub fn is_recovering(&self) -> bool {
        self.state.recovery_cause.is_some()
    }

    pub fn is_signing(&self) -> bool {
        self.stage == Stage::Signing
    }

    fn has_own_evidence(&self) -> bool {
        self.is_attested || (self.is_mirror_current && !self.is_recovering())
    }

    /// Returns whether a recovering peer may derive its bound from this validator's answer.
    pub fn is_log_confirmed(&self) -> bool {
        self.is_signing() || self.has_own_evidence()
    }

    fn get_counted_peers(&self) -> MemberSet {
        if self.is_recovering() { self.confirmed } else { self.answered }
    }

    fn count_missing_answers(&self) -> usize {
        let is_counted =
            self.has_own_evidence() || (self.has_passed_check && !self.is_recovering());
        self.quorum.saturating_sub(self.get_counted_peers().len() + usize::from(is_counted))
    }

    pub fn get_status(&self) -> RestartStatus {
        let is_abstaining =
            matches!(self.stage, Stage::Abstaining { .. } | Stage::ConfirmingStall { .. });
        RestartStatus {
            recovery_cause: self.state.recovery_cause,
            is_attested: self.is_attested,
            has_own_evidence: self.has_own_evidence(),
            missing_answer_count: if self.is_querying() { self.count_missing_answers() } else { 0 },
            abstention_bound: is_abstaining.then(|| self.get_bound()),
        }
    }

    /// Returns the last round in which a lost log can have signed.
    fn get_bound(&self) -> Round {
        self.answered_round + BOUND_MARGIN_ROUNDS
    }

    /// Returns R, once q validators have answered.
    pub fn get_answered_round(&self) -> Option<Round> {
        (self.stage != Stage::Asking).then_some(self.answered_round)
    }

    /// Returns the nonce while answers are needed.
    pub fn get_query_nonce(&self) -> Option<u128> {
        self.is_querying().then_some(self.nonce)
    }

    /// Returns the nonce and those of `peers` to ask again, if a repetition is due.
    pub fn poll_query(&mut self, now_us: u64, peers: MemberSet) -> Option<(u128, MemberSet)> {
        let nonce = self.get_query_nonce().filter(|_| now_us >= self.next_query_us)?;
        self.next_query_us = now_us + QUERY_INTERVAL_US;
        Some((nonce, peers.subtract(&self.get_counted_peers())))
    }

    /// Returns whether an answer from `peer` with `nonce` would count.
    pub fn is_answer_expected(&self, peer: ValidatorIndex, nonce: u128) -> bool {
        self.get_query_nonce() == Some(nonce) && !self.get_counted_peers().contains(peer)
    }

    /// Counts an expected answer whose notarization consensus has accepted.
    pub fn add_answer(
        &mut self,
        peer: ValidatorIndex,
        is_confirmed: bool,
        has_newer_statement: bool,
    ) {
        self.answered.insert(peer);
        if is_confirmed {
            self.confirmed.insert(peer);
        }
        if has_newer_statement {
            self.state.mark_incomplete();
            (self.stage, self.is_attested) = (Stage::Asking, false);
        }
    }

    /// Advances the stage. Returns the first signing round at the moment when signing begins.
    pub fn advance_stage(&mut self, progress: &Progress) -> Option<Round> {
        let was_signing = self.is_signing();
        if self.stage == Stage::Asking && self.count_missing_answers() == 0 {
            self.finish_check(progress);
        }
        match self.stage {
            Stage::Recovering => self.advance_recovery(progress),
            Stage::Abstaining { .. } | Stage::ConfirmingStall { .. } => {
                self.advance_abstention(progress)
            }
            Stage::Asking | Stage::Signing => {}
        }
        (self.is_signing() && !was_signing).then(|| self.state.get_first_open_round())
    }

    fn finish_check(&mut self, progress: &Progress) {
        self.answered_round = progress.notarized_round;
        // No validator of a new network has a mirror, so all of them would wait for the timeout.
        let is_network_new = self.answered_round == 0 && !self.has_signed;
        if self.is_recovering() {
            let first_round = self.state.first_signing_round.max(self.get_bound() + 1);
            (self.state.first_signing_round, self.state.is_epoch_confirmed) = (first_round, false);
            tracing::warn!(first_round, "the log is not current; catching up before signing");
            self.stage = Stage::Recovering;
        } else if self.is_mirror_current || is_network_new {
            self.stage = Stage::Signing;
        } else {
            self.has_passed_check = true;
            self.start_abstention_timeout(progress);
        }
    }

    fn advance_recovery(&mut self, progress: &Progress) {
        if progress.notarized_round + 1 >= self.state.first_signing_round
            && progress.current_height.is_some_and(|height| height >= self.answered_round)
        {
            (self.stage, self.state.recovery_cause) = (Stage::Signing, None);
        }
    }

    fn start_abstention_timeout(&mut self, &Progress { now_us, notarized_round, .. }: &Progress) {
        let timeout_at_us = now_us + self.abstention_timeout_us;
        self.stage = Stage::Abstaining { notarized_round, timeout_at_us };
    }

    fn advance_abstention(&mut self, progress: &Progress) {
        match self.stage {
            _ if progress.notarized_round >= self.get_bound() => {
                (self.stage, self.state.abstained_round) = (Stage::Signing, self.get_bound());
            }
            Stage::Abstaining { notarized_round, .. }
            | Stage::ConfirmingStall { notarized_round }
                if progress.notarized_round > notarized_round =>
            {
                self.start_abstention_timeout(progress);
            }
            Stage::Abstaining { notarized_round, timeout_at_us }
                if progress.now_us >= timeout_at_us =>
            {
                self.start_query(
                    Stage::ConfirmingStall { notarized_round },
                    self.nonce.wrapping_add(1),
                );
            }
            Stage::ConfirmingStall { notarized_round } if self.count_missing_answers() == 0 => {
                tracing::info!(
                    notarized_round,
                    "the rounds have stopped; signing without a mirror"
                );
                self.stage = Stage::Signing;
            }
            _ => {}
        }
    }

    /// Returns whether the state changed since the last call, and must be logged.
    pub fn take_state_change(&mut self) -> bool {
        let state = self.get_state();
        std::mem::replace(&mut self.logged_state, state) != state
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use MirrorCheck::{LogIsCurrent, LogIsOlder, NoEvidence};
    use RecoveryCause::{IncompleteLog, Requested};
    use StartMode::{AttestCurrent, Normal, Recover};

    const QUORUM: usize = 4;
    const PROGRESS: Progress = Progress { now_us: 0, notarized_round: 9, current_height: Some(9) };
    const HOUR_US: u64 = 3_600_000_000;

    fn start_check(
        logged_state: RestartState,
        mode: StartMode,
        mirror_check: MirrorCheck,
    ) -> Restart {
        Restart::new(
            QUORUM,
            7,
            &TimingPolicy::new(pelham_types::Timing::from_round_trip(30)),
            &StartConditions {
                logged_state,
                logged_round: 10,
                has_signed: true,
                mode,
                mirror_check,
            },
        )
    }

    fn add_answers(restart: &mut Restart, peers: std::ops::RangeInclusive<u16>) {
        peers.for_each(|peer| restart.add_answer(ValidatorIndex(peer), true, false));
    }

    /// Returns a validator without a mirror whose check has passed with R = 9.
    fn start_abstention() -> Restart {
        let mut restart = start_check(RestartState::FIRST, Normal, NoEvidence);
        add_answers(&mut restart, 1..=4);
        assert_eq!(restart.advance_stage(&PROGRESS), None);
        restart
    }

    fn advance_to(restart: &mut Restart, now_us: u64, notarized_round: Round) -> Option<Round> {
        restart.advance_stage(&Progress { now_us, notarized_round, ..PROGRESS })
    }

    #[test]
    fn abstention_is_logged_only_once_its_bound_is_notarized_and_then_binds_later_starts() {
        let mut restart = start_abstention();
        assert_eq!(advance_to(&mut restart, 1, 10), None);
        assert_eq!(restart.get_status().abstention_bound, Some(11));
        assert!(!restart.is_recovering() && !restart.is_log_confirmed());
        assert!(!restart.take_state_change());
        assert_eq!(advance_to(&mut restart, 2, 11), Some(12));
        assert!(restart.take_state_change());
        assert_eq!(
            restart.get_state(),
            RestartState { abstained_round: 11, ..RestartState::FIRST }
        );

        let mut restart = start_check(restart.get_state(), Normal, LogIsCurrent);
        add_answers(&mut restart, 1..=3);
        assert_eq!(advance_to(&mut restart, 0, 11), Some(12));
    }

    #[test]
    fn abstention_ends_early_only_if_peers_confirm_the_stall_after_the_timeout() {
        let mut restart = start_abstention();
        for (now_us, notarized_round, expected) in [(HOUR_US, 9, None), (3 * HOUR_US, 10, Some(1))]
        {
            let old_nonce = restart.nonce;
            assert_eq!(advance_to(&mut restart, now_us, notarized_round), None);
            assert!(!restart.is_answer_expected(ValidatorIndex(1), old_nonce));
            add_answers(&mut restart, 1..=2);
            assert_eq!(advance_to(&mut restart, now_us + HOUR_US, notarized_round), None);
            add_answers(&mut restart, 3..=3);
            assert_eq!(advance_to(&mut restart, now_us + HOUR_US, 10), expected);
        }
        assert!(!restart.take_state_change());
    }

    #[test]
    fn newer_statement_during_an_abstention_starts_a_recovery() {
        let mut restart = start_abstention();
        assert_eq!(advance_to(&mut restart, HOUR_US, 9), None);
        (1..=3).for_each(|peer| restart.add_answer(ValidatorIndex(peer), true, peer == 3));
        assert_eq!(advance_to(&mut restart, HOUR_US, 11), None);
        let status = restart.get_status();
        assert_eq!((status.recovery_cause, status.missing_answer_count), (Some(IncompleteLog), 1));
    }

    #[test]
    fn abstention_past_the_boundary_is_repeated_in_the_next_epoch() {
        for (boundary_round, is_signing_expected) in [(11, true), (10, false)] {
            let mut restart = start_abstention();
            assert_eq!(advance_to(&mut restart, 0, 11), Some(12));
            assert!(restart.take_state_change());
            restart.enter_epoch(QUORUM, 8, boundary_round);
            assert_eq!(restart.is_signing(), is_signing_expected);
            assert_eq!(restart.get_state().abstained_round, boundary_round);
            assert!(!restart.is_recovering());
        }
    }

    /// The validator's own log may be a backup, so q - 1 answers may lack the highest notarization.
    /// See `journal/abstention-after-reboot.md`.
    #[test]
    #[should_panic(expected = "the bound rests on q - 1 answers")]
    fn known_issue_abstainer_counts_its_own_log_after_a_handover() {
        let mut restart = start_abstention();
        restart.enter_epoch(QUORUM, 8, 10);
        add_answers(&mut restart, 1..=3);
        assert_eq!(advance_to(&mut restart, 0, 10), None);
        assert_eq!(restart.get_status().abstention_bound, None, "the bound rests on q - 1 answers");
    }

    fn build_state(
        recovery_cause: Option<RecoveryCause>,
        first_signing_round: Round,
    ) -> RestartState {
        RestartState { recovery_cause, first_signing_round, ..RestartState::FIRST }
    }

    #[test]
    fn state_keeps_the_encoding_of_earlier_releases() {
        for cause in [None, Some(RecoveryCause::NetworkRestart { is_log_intact: true })] {
            let state = build_state(cause, 7);
            assert_eq!(borsh::to_vec(&state).unwrap(), borsh::to_vec(&(cause, 7u64)).unwrap());
            for state in [
                state,
                RestartState { is_epoch_confirmed: true, ..state },
                RestartState { abstained_round: 9, ..state },
            ] {
                let bytes = borsh::to_vec(&state).unwrap();
                assert_eq!(borsh::from_slice::<RestartState>(&bytes).unwrap(), state);
            }
        }
    }

    #[test]
    fn bound_past_the_boundary_needs_a_recovery_unless_a_network_restart_has_set_it_last() {
        let approved = RestartState { is_epoch_confirmed: true, ..build_state(None, 8) };
        for (mode, expected_cause) in [(Normal, None), (Recover, Some(IncompleteLog))] {
            let mut restart = start_check(approved, mode, LogIsCurrent);
            (1..=4).for_each(|peer| restart.add_answer(ValidatorIndex(peer), true, false));
            restart.advance_stage(&PROGRESS);
            let progress = Progress { notarized_round: 11, ..PROGRESS };
            restart.advance_stage(&progress);
            assert!(restart.is_signing());
            restart.enter_epoch(QUORUM, 8, 5);
            assert_eq!(restart.get_state(), build_state(expected_cause, 6));
        }
    }

    #[test]
    fn log_flag_and_mirror_determine_the_recovery_and_the_answer_count() {
        let reported = Some(RecoveryCause::NetworkRestart { is_log_intact: true });
        let cases = [
            (None, Normal, NoEvidence, None, 4),
            (None, Normal, LogIsCurrent, None, 3),
            (None, Normal, LogIsOlder, Some(IncompleteLog), 4),
            (None, Recover, LogIsCurrent, Some(Requested), 4),
            (None, AttestCurrent, NoEvidence, None, 3),
            (None, AttestCurrent, LogIsOlder, Some(IncompleteLog), 4),
            (Some(Requested), Normal, LogIsCurrent, Some(Requested), 4),
            (Some(Requested), AttestCurrent, NoEvidence, None, 3),
            (Some(IncompleteLog), Recover, NoEvidence, Some(IncompleteLog), 4),
            (Some(IncompleteLog), AttestCurrent, LogIsCurrent, Some(IncompleteLog), 4),
            (reported, AttestCurrent, LogIsCurrent, reported, 4),
        ];
        for (logged_cause, mode, mirror_check, expected_cause, expected_count) in cases {
            let status = start_check(build_state(logged_cause, 1), mode, mirror_check).get_status();
            assert_eq!(
                (status.recovery_cause, status.missing_answer_count),
                (expected_cause, expected_count),
                "{logged_cause:?}, {mode:?}, {mirror_check:?}"
            );
        }
    }

    #[test]
    fn attestation_withdraws_a_logged_bound_only_once_the_check_has_passed() {
        let logged_state = build_state(Some(Requested), 12);
        let mut restart = start_check(logged_state, AttestCurrent, NoEvidence);
        [1, 2, 2, 1]
            .map(ValidatorIndex)
            .into_iter()
            .for_each(|peer| restart.add_answer(peer, false, false));
        assert_eq!(restart.advance_stage(&PROGRESS), None);
        assert!(!restart.take_state_change());
        restart.add_answer(ValidatorIndex(3), false, false);
        assert_eq!(restart.advance_stage(&PROGRESS), None);
        assert_eq!(advance_to(&mut restart, HOUR_US, 9), None);
        assert!(!restart.take_state_change());
        add_answers(&mut restart, 1..=3);
        assert_eq!(advance_to(&mut restart, HOUR_US, 9), Some(10));
        assert!(restart.take_state_change());
        assert_eq!(restart.get_state(), build_state(None, 10));
    }

    #[test]
    fn newer_statement_cancels_own_evidence_and_unconfirmed_answers() {
        for (mode, mirror_check) in [(AttestCurrent, NoEvidence), (Normal, LogIsCurrent)] {
            let mut restart = start_check(RestartState::FIRST, mode, mirror_check);
            assert!(restart.is_log_confirmed());
            (1..=4).for_each(|peer| restart.add_answer(ValidatorIndex(peer), peer != 1, peer == 3));
            assert_eq!(restart.advance_stage(&PROGRESS), None);
            assert!(
                !restart.is_log_confirmed() && restart.is_answer_expected(ValidatorIndex(1), 7)
            );
            assert_eq!(restart.get_answered_round(), None);
            restart.add_answer(ValidatorIndex(1), true, false);
            assert_eq!(restart.advance_stage(&PROGRESS), None);
            assert_eq!(restart.get_state(), build_state(Some(IncompleteLog), 12));
        }
    }
}
