//! Floods honest validators with the most expensive traffic that does not get the sender ignored.

use std::sync::Arc;

use pelham_crypto::erasure::EncodedData;
use pelham_types::{
    Batch, BatchName, BlockId, Bundle, Digest, Header, Instruction, Round, TransferId,
    frame::{AvailabilityMessage, ConsensusMessage, Message},
    peer_protocol::PeerRequest,
};
use rand::Rng;

use super::{Behavior, Context, Parcel};
use crate::Coalition;

const FUTURE_MESSAGE_COUNT: u64 = 8;
const REQUESTS_PER_ROUND: usize = 8;

#[derive(Default)]
pub(crate) struct Flood {
    flooded_round: Round,
}

/// Builds a batch of the largest weight. Its transfers have amount 0, so they move no money.
fn build_junk_batch(
    coalition: &Coalition,
    round: Round,
    rng: &mut impl Rng,
) -> (Batch, EncodedData) {
    let Coalition { network, own_index, client_key, .. } = coalition;
    let instruction_count = if rng.random() { 1 } else { Bundle::MAX_INSTRUCTIONS };
    let template =
        Instruction::new(TransferId::nil(), 0, network.genesis.currencies[0].code, 0, &[]);
    let mut build_bundle = || {
        let build_instruction =
            |_| Instruction { id: TransferId::from_u128(rng.random()), ..template };
        Bundle::sign(
            network,
            *own_index,
            client_key,
            u64::MAX,
            (0..instruction_count).map(build_instruction).collect(),
            &[],
        )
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
        let (batch, chunks) = build_junk_batch(context.coalition, round, context.rng);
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
