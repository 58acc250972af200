//! Authors a small batch in every round, on whose availability honest validators disagree.
//!
//! The author tells the coalition its digests in a READY. Every member then ACKs and READYs them.

use std::sync::Arc;

use pelham_types::{
    AccountId, Batch, BatchName, Bundle, Digest, EncodedBundle, HashedBatch, MemberSet, Round,
    TransferId, ValidatorIndex,
    frame::{AvailabilityMessage, Message},
};
use rand::Rng;

use super::{AddressedMessage, Behavior, Context};
use crate::{Coalition, junk::sign_junk_bundle};

/// Each member of [`Division::RotatingAcks`] attacks once in this many rounds, which outlast its exclusion.
const ROTATION_ROUNDS: u64 = 66;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Division {
    /// Each half of the honest validators gets another batch, and both become available. Only one
    /// has the clients' bundles, so a block that includes the other leaves those out.
    Equivocation,
    /// At most f honest validators, and the partially cut ones, get the coalition's ACKs and READYs.
    /// If those proposed the batch too early, the others could not vote for their blocks.
    SelectiveAcks,
    /// The same by one author at a time, with a batch that has too few honest holders.
    RotatingAcks,
}

pub(crate) struct DividedBatches {
    division: Division,
    authored_round: Round,
    /// The clients' bundles for the next batch.
    bundles: Vec<Arc<EncodedBundle>>,
    /// The coalition's batches that this member has not yet replied to, with their digests.
    unanswered: Vec<(BatchName, Vec<Digest>)>,
}

fn send_message(context: &mut Context, recipients: MemberSet, message: AvailabilityMessage) {
    let recipients = recipients.subtract(&MemberSet::from_iter([context.coalition.own_index]));
    context.send_after(0, AddressedMessage { recipients, message: Message::Availability(message) });
}

/// Sends `holders` the batch `variant` of `name`, which ends with `bundles`. Returns its digest.
fn send_batch(
    context: &mut Context,
    (name, variant): (BatchName, u64),
    bundles: Vec<Arc<EncodedBundle>>,
    holders: MemberSet,
) -> Digest {
    let Coalition { network, client_key, .. } = context.coalition;
    let ids = [TransferId::from_u64_pair(u64::MAX - variant, name.round)].into_iter();
    let junk = sign_junk_bundle(
        network,
        (AccountId::from_genesis_validator(name.author), client_key),
        ids,
        u64::MAX,
    );
    let encoded = Vec::from_iter([Arc::new(junk)].into_iter().chain(bundles));
    let bundles = encoded.iter().map(|encoded| encoded.bundle.clone()).collect();
    let batch = Arc::new(Batch { name, clock: None, bundles });
    for peer in holders.iter() {
        let chunks =
            encoded.iter().map(|encoded| encoded.chunks.get_validator_chunk(peer)).collect();
        let message = AvailabilityMessage::Batch(batch.clone(), chunks);
        send_message(context, MemberSet::from_iter([peer]), message);
    }
    HashedBatch::new(&network.id, batch).id.digest
}

impl DividedBatches {
    pub fn new(division: Division) -> Self {
        Self { division, authored_round: 0, bundles: Vec::new(), unanswered: Vec::new() }
    }

    /// Returns the recipients of each variant of `name`, and those of the coalition's ACKs for it.
    fn choose_recipients(&self, coalition: &Coalition, name: BatchName) -> Vec<[MemberSet; 2]> {
        let collect_set =
            |indexes: &[ValidatorIndex]| MemberSet::from_iter(indexes.iter().copied());
        if self.division == Division::Equivocation {
            let number = name.round * MemberSet::CAPACITY as u64 + u64::from(name.author);
            let honest =
                coalition.shuffle_honest(&mut coalition.create_shared_rng("halves", number));
            return honest.chunks(honest.len().div_ceil(2)).map(|x| [collect_set(x); 2]).collect();
        }
        let bounds = coalition.network.bounds;
        let rng = &mut coalition.create_shared_rng("selective-acks", name.round);
        let honest = coalition.shuffle_honest(rng);
        let position = coalition.members.iter().take_while(|it| *it != name.author).count();
        let attacked_round = ROTATION_ROUNDS * position as u64 / coalition.members.len() as u64;
        if self.division == Division::RotatingAcks && name.round % ROTATION_ROUNDS != attacked_round
        {
            return vec![[collect_set(&honest); 2]];
        }
        let min_holder_count = (bounds.quorum - bounds.get_fault_count()).min(honest.len());
        let holder_count = match self.division {
            Division::RotatingAcks => min_holder_count,
            _ => rng.random_range(min_holder_count..=honest.len()),
        };
        let holders = collect_set(&honest[..holder_count]);
        let omitted_count = rng.random_range(0..coalition.partially_cut.len().max(1));
        let informed = collect_set(&honest[..bounds.byzantine_count.saturating_sub(omitted_count)]);
        vec![[holders, informed.unite(&coalition.partially_cut)]]
    }

    /// Sends each peer one message of ACKs and one of READYs for each round of `unanswered`.
    fn send_replies(&mut self, context: &mut Context) {
        let mut unanswered = std::mem::take(&mut self.unanswered);
        unanswered.sort_unstable();
        for batches in unanswered.chunk_by(|left, right| left.0.round == right.0.round) {
            let mut lists = vec![Vec::new(); context.coalition.network.bounds.validator_count];
            for (name, digests) in batches {
                let recipients = self.choose_recipients(context.coalition, *name);
                for (digest, [_, informed]) in digests.iter().zip(recipients) {
                    informed
                        .iter()
                        .for_each(|x| lists[usize::from(x)].push((name.author, *digest)));
                }
            }
            let (round, acked_authors) = (batches[0].0.round, MemberSet::default());
            for (peer, digests) in
                ValidatorIndex::enumerate(lists).filter(|(_, digests)| !digests.is_empty())
            {
                let acks = AvailabilityMessage::Acks { round, digests: digests.clone() };
                for message in
                    [acks, AvailabilityMessage::Readies { round, acked_authors, digests }]
                {
                    send_message(context, MemberSet::from_iter([peer]), message);
                }
            }
        }
    }
}

impl Behavior for DividedBatches {
    fn observe_message(&mut self, coalition: &Coalition, peer: ValidatorIndex, message: &Message) {
        if let Message::Availability(AvailabilityMessage::Readies { round, digests, .. }) = message
            && coalition.members.contains(peer)
        {
            let digests = digests.iter().map(|(_, digest)| *digest).collect();
            self.unanswered.push((BatchName { round: *round, author: peer }, digests));
        }
    }

    fn prepare_poll(&mut self, context: &mut Context) {
        let weight: u32 = self.bundles.iter().map(|encoded| encoded.bundle.get_weight()).sum();
        let has_capacity =
            weight + 2 * Bundle::MAX_WEIGHT <= context.coalition.network.genesis.max_batch_weight;
        if self.division == Division::Equivocation && has_capacity {
            self.bundles.extend(context.validator.get_bundle_queue_mut().take_batch(1));
        }
    }

    fn rewrite_message(
        &mut self,
        context: &mut Context,
        addressed: AddressedMessage,
    ) -> Vec<AddressedMessage> {
        let round = match &addressed.message {
            Message::Availability(_) => return Vec::new(),
            Message::Consensus(message) => message.get_proposal_round().unwrap_or(0),
            _ => return vec![addressed],
        };
        if round > self.authored_round {
            self.authored_round = round;
            let name = BatchName { round, author: context.coalition.own_index };
            let variants = (0..).zip(self.choose_recipients(context.coalition, name));
            let send_variant = |(variant, [holders, _]): (_, [_; 2])| {
                send_batch(context, (name, variant), std::mem::take(&mut self.bundles), holders)
            };
            let own_digests = Vec::from_iter(variants.map(send_variant));
            let digests = own_digests.iter().map(|digest| (name.author, *digest)).collect();
            let (members, acked_authors) = (context.coalition.members, MemberSet::default());
            send_message(
                context,
                members,
                AvailabilityMessage::Readies { round, acked_authors, digests },
            );
            self.unanswered.push((name, own_digests));
        }
        self.send_replies(context);
        vec![addressed]
    }
}
