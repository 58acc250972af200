//! Floods honest validators with the most expensive traffic that does not get the sender ignored.
//!
//! Some members reuse their own transfer IDs, to make the executor read the ID index from disk.
//! Most are *paced*: they obey the window of unACKed weight, so no validator drops their junk, and
//! the coalition ACKs it. They send it to few honest validators, so that the rest must fetch it.
//! Every member advertises the highest limit for authors.

use std::sync::Arc;

use pelham_crypto::erasure::EncodedData;
use pelham_types::{
    AccountId, Batch, BatchName, BlockId, Bundle, Digest, EncodedBundle, Header, Height, MemberSet,
    Round, TransferId, ValidatorIndex,
    frame::{AvailabilityMessage, ConsensusMessage, Message, ShareKind},
    peer_protocol::PeerRequest,
};
use rand::Rng;

use super::{AddressedMessage, Behavior, Context, Withhold};
use crate::{Coalition, junk::sign_junk_bundle};

const FUTURE_MESSAGE_COUNT: u64 = 8;
const REQUESTS_PER_ROUND: usize = 8;
/// Odd, so that it refers to a round of fresh IDs. Validators must accept IDs of this age.
const RECENT_AGE_ROUNDS: Round = 31;
/// Odd too. IDs of this age are on disk.
const OLD_AGE_ROUNDS: Round = 81;
/// A number of old IDs that a sample of a batch usually misses.
const SPARSE_ID_COUNT: usize = 4;

#[derive(Default)]
pub(crate) struct Flood {
    flooded_round: Round,
    queued_round: Round,
    withhold: Withhold,
}

/// Paced junk costs more to store and execute, and unpaced junk more to receive.
fn is_paced(author: ValidatorIndex) -> bool {
    author.0 % 4 != 1
}

/// Returns the age in rounds, and the count, of the IDs that `author` reuses in odd rounds.
fn get_reuse_tactic(author: ValidatorIndex) -> (Round, usize) {
    match author.0 % 5 {
        0 => (RECENT_AGE_ROUNDS, usize::MAX),
        1 => (OLD_AGE_ROUNDS, usize::MAX),
        2 => (OLD_AGE_ROUNDS, SPARSE_ID_COUNT),
        _ => (0, 0),
    }
}

/// Returns the size of the bundles of `round`, and an endless sequence of IDs for them.
fn generate_ids(coalition: &Coalition, round: Round) -> (usize, impl Iterator<Item = TransferId>) {
    let mut rng = coalition.create_shared_rng(&format!("flood {}", coalition.own_index), round);
    let instruction_count = if rng.random() { 1 } else { Bundle::MAX_INSTRUCTIONS };
    (instruction_count, std::iter::repeat_with(move || TransferId::from_u128(rng.random())))
}

/// Builds a batch of the largest weight. Its transfers have amount 0, so they move no money. Its
/// bundles are new even if their IDs are not, because the expiry time depends on `round`.
fn build_junk_batch(coalition: &Coalition, round: Round) -> (Batch, EncodedData) {
    let Coalition { network, own_index, client_key, .. } = coalition;
    let (age, reused_count) = get_reuse_tactic(*own_index);
    let source_round = round.checked_sub(age).filter(|_| round % 2 == 1).unwrap_or(round);
    let (instruction_count, reused_ids) = generate_ids(coalition, source_round);
    let fresh_ids = generate_ids(coalition, round).1.skip(SPARSE_ID_COUNT);
    let mut ids = reused_ids.take(reused_count).chain(fresh_ids);
    let mut build_bundle = || {
        let ids = ids.by_ref().take(instruction_count);
        sign_junk_bundle(
            network,
            (AccountId::from_genesis_validator(*own_index), client_key),
            ids,
            u64::MAX - round,
        )
        .bundle
    };
    let mut bundles = vec![build_bundle()];
    bundles.extend(
        (1..network.genesis.max_batch_weight / bundles[0].get_weight()).map(|_| build_bundle()),
    );
    (
        Batch { name: BatchName { round, author: *own_index }, clock: None, bundles },
        network.erasure_code.encode(&[]),
    )
}

fn build_junk_messages(
    coalition: &Coalition,
    round: Round,
    recipients: MemberSet,
) -> Vec<AddressedMessage> {
    let (batch, chunks) = build_junk_batch(coalition, round);
    let batch = Arc::new(batch);
    let build_message = |peer| {
        let chunks = vec![chunks.get_validator_chunk(peer); batch.bundles.len()];
        let message = AvailabilityMessage::Batch(batch.clone(), chunks);
        AddressedMessage::for_peer(peer, Message::Availability(message))
    };
    recipients.iter().map(build_message).collect()
}

fn build_future_messages(context: &mut Context, round: Round) -> Vec<Message> {
    let share = context.coalition.cryptography.sign_share(&Digest::ZERO);
    let build_messages = |_| {
        let (round, digest) =
            (round + context.rng.random_range(1..1_000_000), Digest(context.rng.random()));
        let header = Header {
            height: round,
            previous_header: digest,
            block_digest: digest,
            time_ms: 0,
            entry_count: 0,
            outcomes_root: digest,
            balances_root: digest,
        };
        [
            Message::Consensus(ConsensusMessage::Finalize(BlockId { round, digest })),
            Message::Availability(AvailabilityMessage::Acks {
                round,
                digests: vec![(ValidatorIndex(0), digest); 8],
            }),
            Message::HeaderShare(Box::new(header), share, ShareKind::Final),
        ]
    };
    (0..FUTURE_MESSAGE_COUNT)
        .flat_map(build_messages)
        .chain([Message::RestartQuery(round.into())])
        .collect()
}

impl Behavior for Flood {
    /// A paced member leaves its junk to the inner validator, which obeys the window.
    fn prepare_poll(&mut self, context: &mut Context) {
        let (coalition, round) = (context.coalition, context.status.round);
        if !is_paced(coalition.own_index) || round <= self.queued_round {
            return;
        }
        let queue = context.validator.get_bundle_queue_mut();
        if queue.has_capacity(AccountId::from_genesis_validator(coalition.own_index), 0) {
            self.queued_round = round;
            let (batch, chunks) = build_junk_batch(coalition, round);
            for bundle in batch.bundles {
                let digest = bundle.compute_digest(&coalition.network.id);
                let encoded = EncodedBundle { bundle, digest, chunks: chunks.clone() };
                queue.push(Arc::new(encoded), Height::MAX);
            }
        }
    }

    fn rewrite_message(
        &mut self,
        context: &mut Context,
        addressed: AddressedMessage,
    ) -> Vec<AddressedMessage> {
        let round = context.status.round;
        if matches!(addressed.message, Message::Availability(AvailabilityMessage::Batch(..))) {
            if is_paced(context.coalition.own_index) {
                return self.withhold.rewrite_message(context, addressed);
            }
            return Vec::new();
        }
        if matches!(addressed.message, Message::Availability(AvailabilityMessage::AuthorLimit(_))) {
            let message = Message::Availability(AvailabilityMessage::AuthorLimit(u32::MAX));
            return vec![AddressedMessage { message, ..addressed }];
        }
        if !matches!(addressed.message, Message::Statement(_)) || round <= self.flooded_round {
            return vec![addressed];
        }
        self.flooded_round = round;
        let recipients = addressed.recipients.subtract(&context.coalition.members);
        let mut addressed_messages = vec![addressed];
        addressed_messages.extend(
            build_future_messages(context, round)
                .into_iter()
                .map(|message| AddressedMessage { recipients, message }),
        );
        if !is_paced(context.coalition.own_index) {
            addressed_messages.extend(build_junk_messages(context.coalition, round, recipients));
        }
        for peer in
            context.coalition.shuffle_honest(context.rng).into_iter().take(REQUESTS_PER_ROUND)
        {
            let request = PeerRequest::Certificate(context.rng.random_range(0..=round));
            context.injection.requests.push((peer, request));
        }
        addressed_messages
    }
}
