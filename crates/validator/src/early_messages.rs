//! Holds the messages that overtook the notarization that opens their round.
//!
//! The mesh has acknowledged them, so their senders will not repeat them.

use std::collections::VecDeque;

use pelham_types::{
    Round, ValidatorIndex,
    frame::{ConsensusMessage, Message, Topic},
};

const MAX_MESSAGES_PER_PEER: usize = 32;
const MAX_BYTES_PER_PEER: usize = 4 << 20;

/// Each peer's newest early messages, with their encoded lengths.
pub(crate) struct EarlyMessages {
    queues: Vec<VecDeque<(Message, usize)>>,
    /// The round of the last [`EarlyMessages::take_due`].
    round: Round,
}

/// Returns the first round in which `message` can be handled.
pub(crate) fn get_first_round(message: &Message) -> Round {
    if let Message::Consensus(ConsensusMessage::ShortVote(block, ..)) = message {
        return block.round;
    }
    match message.get_topic() {
        Topic::Batch(round) | Topic::BatchReplies(round) => round,
        Topic::Finalize(round) => round.saturating_add(1),
        _ => 0,
    }
}

impl EarlyMessages {
    pub fn new(validator_count: usize) -> Self {
        Self { queues: vec![VecDeque::new(); validator_count], round: 0 }
    }

    pub fn push_message(&mut self, peer: ValidatorIndex, message: Message) {
        let queue = &mut self.queues[usize::from(peer)];
        let byte_count = borsh::object_length(&message).unwrap_or(MAX_BYTES_PER_PEER);
        queue.push_back((message, byte_count));
        while queue.len() > MAX_MESSAGES_PER_PEER
            || queue.iter().map(|(_, byte_count)| byte_count).sum::<usize>() > MAX_BYTES_PER_PEER
        {
            queue.pop_front();
        }
    }

    /// Removes all messages of `peer`.
    pub fn take_messages(&mut self, peer: ValidatorIndex) -> Vec<Message> {
        self.queues[usize::from(peer)].drain(..).map(|(message, _)| message).collect()
    }

    /// Removes the messages that can be handled in `round`.
    pub fn take_due(&mut self, round: Round) -> Vec<(ValidatorIndex, Message)> {
        let mut due = Vec::new();
        if std::mem::replace(&mut self.round, round) == round {
            return due;
        }
        for (peer, queue) in ValidatorIndex::enumerate(&mut self.queues) {
            for (message, byte_count) in std::mem::take(queue) {
                if get_first_round(&message) <= round {
                    due.push((peer, message));
                } else {
                    queue.push_back((message, byte_count));
                }
            }
        }
        due
    }
}

#[cfg(test)]
mod tests {
    use pelham_types::frame::AvailabilityMessage;

    use super::*;

    fn build_acks(round: Round) -> Message {
        Message::Availability(AvailabilityMessage::Acks { round, digests: Vec::new() })
    }

    #[test]
    fn releases_the_newest_messages_of_each_peer_once_their_round_has_begun() {
        let mut early = EarlyMessages::new(2);
        early.push_message(ValidatorIndex(1), build_acks(5));
        (5..40).for_each(|round| early.push_message(ValidatorIndex(0), build_acks(round)));
        assert_eq!(early.take_due(4), []);
        assert_eq!(
            early.take_due(8),
            [(ValidatorIndex(0), build_acks(8)), (ValidatorIndex(1), build_acks(5))]
        );
        assert_eq!(early.take_due(100).len(), 31);
    }
}
