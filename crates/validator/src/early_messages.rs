//! Holds the messages that overtook the notarization that opens their round.
//!
//! The mesh has acknowledged them, so their senders will not repeat them.

use std::collections::VecDeque;

use pelham_types::{
    Network, Round, ValidatorIndex,
    frame::{ConsensusMessage, Message, Topic},
};

use crate::batch_size::get_max_batch_bytes;

const MAX_MESSAGES_PER_PEER: usize = 32;
/// The bytes that a peer may have beside the chunks of one full batch.
const BASE_BYTES_PER_PEER: usize = 4 << 20;

/// Each peer's newest early messages, with their encoded lengths.
pub(crate) struct EarlyMessages {
    queues: Vec<VecDeque<(Message, usize)>>,
    max_bytes_per_peer: usize,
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
    pub fn new(network: &Network) -> Self {
        Self {
            queues: vec![VecDeque::new(); network.bounds.validator_count],
            max_bytes_per_peer: BASE_BYTES_PER_PEER + get_max_batch_bytes(network),
            round: 0,
        }
    }

    pub fn push_message(&mut self, peer: ValidatorIndex, message: Message) {
        let queue = &mut self.queues[usize::from(peer)];
        let byte_count = borsh::object_length(&message).unwrap_or(self.max_bytes_per_peer);
        queue.push_back((message, byte_count));
        while queue.len() > MAX_MESSAGES_PER_PEER
            || queue.iter().map(|(_, byte_count)| byte_count).sum::<usize>()
                > self.max_bytes_per_peer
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
    use crate::batch_size::tests::{build_largest_batch, create_network};

    fn build_acks(round: Round) -> Message {
        Message::Availability(AvailabilityMessage::Acks { round, digests: Vec::new() })
    }

    #[test]
    fn keeps_the_largest_batch_and_the_messages_after_it() {
        for (validator_count, max_batch_weight) in [(3, 4096), (6, 8192)] {
            let (network, key) = create_network(validator_count, max_batch_weight);
            let mut early = EarlyMessages::new(&network);
            early.push_message(ValidatorIndex(0), build_largest_batch(&network, &key));
            early.push_message(ValidatorIndex(0), build_acks(1));
            assert_eq!(early.take_due(1).len(), 2, "{validator_count} validators");
        }
    }

    #[test]
    fn releases_the_newest_messages_of_each_peer_once_their_round_has_begun() {
        let mut early = EarlyMessages::new(&create_network(4, 4096).0);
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
