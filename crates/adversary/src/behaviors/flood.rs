//! Floods honest validators with the most expensive traffic that does not get the sender ignored.
//!
//! Some members reuse their own transfer IDs, to make the executor read the ID index from disk.

use std::sync::Arc;

use pelham_crypto::erasure::EncodedData;
use pelham_types::{
    Batch, BatchName, BlockId, Bundle, Digest, Header, Instruction, MemberIndex, Round, TransferId,
    frame::{AvailabilityMessage, ConsensusMessage, Message},
    peer_protocol::PeerRequest,
};
use rand::Rng;

use super::{Behavior, Context, Parcel};
use crate::Coalition;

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
}

/// Returns the age in rounds, and the count, of the IDs that `author` reuses in odd rounds.
fn get_reuse_tactic(author: MemberIndex) -> (Round, usize) {
    match author % 5 {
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
    let template =
        Instruction::new(TransferId::nil(), 0, network.genesis.currencies[0].code, 0, &[]);
    let mut build_bundle = || {
        let ids = ids.by_ref().take(instruction_count);
        let instructions = ids.map(|id| Instruction { id, ..template }).collect();
        Bundle::sign(network, *own_index, client_key, u64::MAX - round, instructions, &[])
    };
    let mut bundles = vec![build_bundle()];
    bundles.extend(
        (1..network.genesis.max_batch_weight / bundles[0].get_weight()).map(|_| build_bundle()),
    );
    (
        Batch { name: BatchName { round, author: *own_index }, bundles },
        network.erasure_code.encode(&[]),
    )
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
                digests: vec![(0, digest); 8],
            }),
            Message::HeaderShare(Box::new(header), share),
        ]
    };
    (0..FUTURE_MESSAGE_COUNT)
        .flat_map(build_messages)
        .chain([Message::RestartQuery(round.into())])
        .collect()
}

impl Behavior for Flood {
    fn rewrite_parcel(&mut self, context: &mut Context, parcel: Parcel) -> Vec<Parcel> {
        let round = context.status.round;
        if matches!(parcel.message, Message::Availability(AvailabilityMessage::Batch(..))) {
            return Vec::new();
        }
        if !matches!(parcel.message, Message::Statement(_)) || round <= self.flooded_round {
            return vec![parcel];
        }
        self.flooded_round = round;
        let recipients = parcel.recipients.subtract(&context.coalition.members);
        let mut parcels = vec![parcel];
        parcels.extend(
            build_future_messages(context, round)
                .into_iter()
                .map(|message| Parcel { recipients, message }),
        );
        let (batch, chunks) = build_junk_batch(context.coalition, round);
        let batch = Arc::new(batch);
        parcels.extend(recipients.iter().map(|peer| {
            let message = AvailabilityMessage::Batch(
                batch.clone(),
                vec![chunks.get_chunk(peer); batch.bundles.len()],
            );
            Parcel::for_peer(peer, Message::Availability(message))
        }));
        for peer in
            context.coalition.shuffle_honest(context.rng).into_iter().take(REQUESTS_PER_ROUND)
        {
            let request = PeerRequest::Certificate(context.rng.random_range(0..=round));
            context.injection.requests.push((peer, request));
        }
        parcels
    }
}
