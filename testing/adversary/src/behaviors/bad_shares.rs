//! Sends invalid shares, partial certificates, certificates and tickets.
//!
//! Each invalid message gets its sender ignored, so the members start at different rounds: every
//! one of them then costs the honest validators a search for the invalid share. It sends
//! no valid vote, share, ACK or READY that would bring a quorum closer.

use std::sync::Arc;

use pelham_crypto::ring::Tag;
use pelham_types::{
    BlockId, Digest, Header, Round,
    frame::{ConsensusMessage, Message, PartialCertificate},
};
use rand::Rng;

use super::{AddressedMessage, Behavior, Context, Unhelpful};
use crate::Coalition;

/// The members start to misbehave within this many rounds.
const STAGGER_ROUNDS: u64 = 200;

/// The first invalid message of a member.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Forgery {
    Share,
    PartialCertificate,
    Ticket,
}

#[derive(Default)]
pub(crate) struct BadShares {
    /// The first round of misbehavior, and its kind.
    plan: Option<(Round, Forgery)>,
}

impl Behavior for BadShares {
    fn rewrite_message(
        &mut self,
        context: &mut Context,
        mut addressed: AddressedMessage,
    ) -> Vec<AddressedMessage> {
        let Context { coalition, rng, status, .. } = context;
        let stagger_rounds =
            STAGGER_ROUNDS.min(2 * coalition.network.bounds.validator_count as u64);
        let (first_round, forgery) = *self.plan.get_or_insert_with(|| {
            let forgeries =
                [Forgery::Share, Forgery::Share, Forgery::PartialCertificate, Forgery::Ticket];
            (
                status.round + 20 + rng.random_range(0..stagger_rounds),
                forgeries[rng.random_range(0..forgeries.len())],
            )
        });
        if status.round < first_round {
            return Unhelpful.rewrite_message(context, addressed);
        }
        match &mut addressed.message {
            Message::Consensus(ConsensusMessage::Vote(proposal, _))
                if forgery == Forgery::PartialCertificate =>
            {
                let messages = forge_partial_certificates(coalition, proposal.block.compute_id());
                return messages.map(|message| AddressedMessage { message, ..addressed }).into();
            }
            Message::Consensus(ConsensusMessage::Vote(_, share))
            | Message::HeaderShare(_, share, _) => {
                *share = coalition.cryptography.sign_share(&Digest(rng.random()));
            }
            Message::Consensus(ConsensusMessage::Proposal(proposal))
                if forgery == Forgery::Ticket =>
            {
                let mut block = proposal.block.clone();
                block.tag = (0..1000)
                    .map(|_| Tag(rng.random()))
                    .min_by_key(Tag::get_rank)
                    .unwrap_or(block.tag);
                *proposal = Arc::clone(&coalition.sign_variants(proposal, [block])[0]);
            }
            Message::Certified(certified) if status.round > first_round + 4 => {
                certified.header.height += 1000
            }
            _ => return Unhelpful.rewrite_message(context, addressed),
        }
        vec![addressed]
    }
}

/// Claims that honest validators have voted for `block`, and have signed a wrong header for it. A
/// validator that accepted that header would halt as diverged when it executes `block`.
fn forge_partial_certificates(coalition: &Coalition, block: BlockId) -> [Message; 2] {
    let network = &coalition.network;
    let forge_partial_certificate = |signer_count, message: Digest| PartialCertificate {
        signers: network.bounds.iter_members().take(signer_count).collect(),
        share_sum: coalition.cryptography.sign_share(&message),
    };
    let header = Header {
        height: block.round,
        previous_header: Digest::ZERO,
        block_digest: block.digest,
        time_ms: 0,
        entry_count: 0,
        outcomes_root: Digest::ZERO,
        balances_root: Digest::ZERO,
    };
    let vote_partial_certificate = forge_partial_certificate(
        network.bounds.get_unimpaired_quorum(),
        block.get_vote_message(&network.epoch_id),
    );
    let header_partial_certificate = forge_partial_certificate(
        network.bounds.get_weak_quorum(),
        header.compute_digest(&network.id),
    );
    [
        Message::Consensus(ConsensusMessage::VotePartialCertificate(
            block,
            vote_partial_certificate,
        )),
        Message::HeaderPartialCertificate(Box::new((header, header_partial_certificate))),
    ]
}
