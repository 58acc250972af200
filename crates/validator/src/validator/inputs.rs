//! Routes the messages of peers' frames.

use pelham_types::{
    MemberIndex,
    frame::{Message, RestartAnswer},
};

use super::Validator;

/// How long rounds stay fast after a peer's restart query, so that the peer is ready sooner.
const BUSY_AFTER_QUERY_US: u64 = 1_000_000;

impl Validator {
    pub(super) fn handle_frame(&mut self, now_us: u64, peer: MemberIndex, messages: Vec<Message>) {
        let mut votes = Vec::new();
        for message in messages {
            match message {
                Message::Consensus(message) => {
                    self.backlog_wait.record_message(peer, &message);
                    votes.extend(self.consensus.handle_message(now_us, peer, message));
                    self.follow_round();
                }
                Message::Availability(message) => self.availability.handle_message(peer, message),
                Message::HeaderShare(header, share, kind) => {
                    if self.certifier.add_share(peer, *header, share, kind) {
                        self.consensus.get_chain_mut().add_finalized(header.get_block_id());
                    }
                }
                Message::Certified(certified) => self.certifier.add_claim(peer, *certified),
                Message::Statement(statement) => {
                    self.statements.add_statement(peer, statement, std::mem::take(&mut votes));
                }
                Message::RestartQuery(nonce) => {
                    self.queries.retain(|(asker, _)| *asker != peer);
                    self.queries.push((peer, nonce));
                    self.busy_until_us = now_us + BUSY_AFTER_QUERY_US;
                }
                Message::RestartAnswer(answer) => self.handle_restart_answer(now_us, peer, &answer),
            }
        }
    }

    fn handle_restart_answer(&mut self, now_us: u64, peer: MemberIndex, answer: &RestartAnswer) {
        if self.restart.is_answer_expected(peer, answer.nonce)
            && self.consensus.handle_notarization(now_us, peer, answer.notarization)
        {
            let is_newer = |statement| self.statements.is_newer_than_log(self.own_index, statement);
            self.restart.add_answer(peer, answer.statement.as_ref().is_some_and(is_newer));
            self.follow_round();
        }
    }
}
