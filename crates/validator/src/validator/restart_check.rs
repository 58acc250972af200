//! Connects the restart check to the log, consensus and the peers.

use pelham_types::{
    MemberSet, Round, ValidatorIndex,
    frame::{Message, RestartAnswer},
};
use rand::Rng;

use super::{MAX_READY_LAG_BLOCKS, Validator};
use crate::{
    ValidatorError,
    outbox::Outbox,
    restart::{BOUND_MARGIN_ROUNDS, Progress},
};

impl Validator {
    /// Makes a changed restart state durable at once. A process may stop before its first poll, as
    /// during a snapshot download, and its successor gets no `--recover`.
    pub(crate) fn save_restart_state(&mut self) -> Result<(), ValidatorError> {
        if self.restart.take_state_change() {
            self.append_summary();
            self.log.sync()?;
        }
        Ok(())
    }

    pub(super) fn advance_restart(&mut self, now_us: u64) {
        let is_current = self.get_execution_lag() <= MAX_READY_LAG_BLOCKS;
        let progress = Progress {
            now_us,
            notarized_round: self.consensus.get_round() - 1,
            current_height: is_current.then_some(self.execution.executed_height),
        };
        if let Some(first_round) = self.restart.advance_stage(&progress) {
            let bound = self.restart.get_answered_round().map(|round| round + BOUND_MARGIN_ROUNDS);
            if bound.is_some_and(|bound| progress.notarized_round >= bound) {
                self.clock
                    .require_confirmation(now_us, self.network.bounds.get_unimpaired_quorum());
            }
            self.start_signing(first_round);
            self.log.start_mirroring();
            self.is_sync_required = true;
        }
        if self.restart.take_state_change() {
            self.append_summary();
        }
        let certified_height = self.certifier.get_certified_height();
        if self.ready_height.is_none()
            && self.restart.get_answered_round().is_some_and(|round| certified_height >= round)
        {
            self.ready_height = Some(certified_height.max(self.execution.dispatched_height) + 1);
        }
    }

    pub(super) fn start_signing(&mut self, first_round: Round) {
        let first_round = first_round.max(self.network.get_first_notarization().block.round + 1);
        self.consensus.start_signing(first_round);
        self.availability.start_signing(first_round);
    }

    pub(super) fn handle_restart_query(&mut self, now_us: u64, peer: ValidatorIndex, nonce: u128) {
        self.queries.add_query(peer, nonce);
        self.pace.record_restart_query(now_us);
    }

    pub(super) fn handle_restart_answer(
        &mut self,
        now_us: u64,
        peer: ValidatorIndex,
        answer: &RestartAnswer,
    ) {
        if answer.nonces.iter().any(|nonce| self.restart.is_answer_expected(peer, *nonce))
            && self.consensus.handle_notarization(now_us, peer, answer.notarization)
        {
            let has_newer_statement = answer
                .statement
                .is_some_and(|it| self.statements.check_own_statement(self.own_index, &it));
            self.restart.add_answer(peer, answer.is_log_confirmed, has_newer_statement);
            self.follow_round();
        }
    }

    /// Repeats this validator's restart query to `peers`, and answers the pending queries.
    pub(super) fn send_restart_messages(
        &mut self,
        now_us: u64,
        peers: MemberSet,
        outbox: &mut Outbox,
    ) {
        if let Some((nonce, recipients)) = self.restart.poll_query(now_us, peers) {
            outbox.push_shared(recipients, vec![Message::RestartQuery(nonce)]);
        }
        // An answer needs an fsync, so a flood of queries must share those of the flushes.
        let is_sync_due = self.is_sync_required || !outbox.is_empty();
        if self.queries.is_empty() || !is_sync_due {
            return;
        }
        let queries = self.queries.take_queries(self.sampling_rng.random());
        if self.restart.is_recovering() {
            return;
        }
        let notarization = self.consensus.get_notarization();
        let is_log_confirmed = self.restart.is_log_confirmed();
        for (peer, nonces) in queries {
            let statement = self.statements.get_latest(peer);
            let answer = RestartAnswer { nonces, notarization, statement, is_log_confirmed };
            outbox.push_direct(peer, Message::RestartAnswer(Box::new(answer)));
        }
    }
}
