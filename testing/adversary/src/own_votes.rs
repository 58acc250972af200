//! Keeps a Byzantine validator from acting as a spare voter.
//!
//! The inner validator counts its own vote, READY and header share. It would complete a quorum
//! with q - 1 honest ones and relay the result, so that the slowest honest validator would not be
//! needed. The filter hides one honest sender of each quorum from it, whose message the own one
//! replaces. Every notarization, proposable batch and certificate then takes q honest senders.

use std::collections::BTreeMap;

use pelham_types::{
    BlockId, Header, MemberSet, Round, ValidatorIndex,
    frame::{AvailabilityMessage, ConsensusMessage, Message},
};

/// The most quorums of each kind that are remembered. The oldest is evicted.
const MAX_QUORUM_COUNT: usize = 256;

/// The hidden sender of each quorum, which is the first one.
#[derive(Default)]
pub(crate) struct OwnVoteFilter {
    voters: BTreeMap<BlockId, ValidatorIndex>,
    signers: BTreeMap<Header, ValidatorIndex>,
    /// For each round, the sender of the hidden READY by batch author.
    ready_senders: BTreeMap<Round, BTreeMap<ValidatorIndex, ValidatorIndex>>,
}

impl OwnVoteFilter {
    /// Removes the hidden parts of `message` from the honest validator `peer`, and returns whether
    /// any remains. READYs for the batches of the coalition's `members` stay, because it supports
    /// those on purpose.
    pub fn filter_message(
        &mut self,
        members: MemberSet,
        peer: ValidatorIndex,
        message: &mut Message,
    ) -> bool {
        match message {
            Message::Consensus(ConsensusMessage::Vote(proposal, _)) => {
                *get_or_insert(&mut self.voters, proposal.block.compute_id(), peer) != peer
            }
            Message::Consensus(ConsensusMessage::ShortVote(block, ..)) => {
                *get_or_insert(&mut self.voters, *block, peer) != peer
            }
            Message::HeaderShare(header, ..) => {
                *get_or_insert(&mut self.signers, **header, peer) != peer
            }
            Message::Availability(AvailabilityMessage::Readies {
                round,
                acked_authors,
                digests,
            }) => {
                let senders = get_or_insert(&mut self.ready_senders, *round, BTreeMap::new());
                let mut is_visible = |author: ValidatorIndex| {
                    members.contains(author) || *senders.entry(author).or_insert(peer) != peer
                };
                *acked_authors =
                    acked_authors.iter().filter(|author| is_visible(*author)).collect();
                digests.retain(|(author, _)| is_visible(*author));
                true
            }
            _ => !message.get_topic().is_summary(),
        }
    }
}

fn get_or_insert<K: Ord, V>(quorums: &mut BTreeMap<K, V>, key: K, value: V) -> &mut V {
    if quorums.len() > MAX_QUORUM_COUNT {
        quorums.pop_first();
    }
    quorums.entry(key).or_insert(value)
}
