//! The events that a validator process writes to a file, and their first times.

use std::{
    collections::{BTreeMap, HashMap},
    fs,
    path::{Path, PathBuf},
};

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_types::{AccountId, BatchName, Height, Round, TransferId, ValidatorIndex};

use super::FrameTimes;

/// One in this many sampled transfers is also traced at its gateways.
const GATEWAY_SAMPLE_INTERVAL: u32 = 32;
/// About this many batch names of each round are traced.
const TRACED_NAMES_PER_ROUND: usize = 4;

/// What a validator does or receives for the block of one round, in the usual order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum BlockStep {
    Entry,
    Proposal,
    /// The arrival of the last proposal that preceded the first vote.
    LastProposal,
    Vote,
    /// The arrival of votes from q - 1 peers, for any blocks.
    VoteQuorum,
    /// The entry into a later round.
    Notarization,
    FinalizeVote,
    /// The executor has computed the header.
    Execution,
    HeaderShare,
    Certificate,
}

/// What a validator does or receives for one batch, in the usual order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum BatchStep {
    /// The batch has arrived, or its author has sent it. Batches without bundles lack this step.
    Arrival,
    Ack,
    Ready,
    Proposal,
    /// A finalized block with the batch has gone to the executor.
    Finalization,
}

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub enum Event {
    /// The validator has sent or received a batch with these sampled transfer IDs of its bank.
    Sealed(BatchName, Vec<u128>),
    Proposable(BatchName),
    /// The validator has taken this step for the block of this round.
    Block(BlockStep, Round),
    /// The frame thread's totals at that step.
    FrameTimes(BlockStep, Round, FrameTimes),
    /// The number of batches in the finalized block of this height.
    BlockSize(Height, u16),
    Batch(BatchStep, BatchName),
    /// The gateway has queued a bundle of this debtor, with the transfer of this trace key.
    Queued(AccountId, u32),
    /// The validator has sent its own batch with the transfer of this trace key.
    Dequeued(u32),
}

/// Selects transfers and batches by hash, so that all machines select the same ones.
#[derive(Clone, Copy, Debug)]
pub struct Sampling {
    /// The number of transfers for each sampled one.
    pub transfer_interval: u32,
    pub validator_count: usize,
}

/// The first time of each event of one validator, from the start of the load.
#[derive(Default)]
pub struct EventTimes {
    /// Each transfer's batches with the times of their `Sealed` events, the earliest first.
    pub batches: HashMap<u128, Vec<(BatchName, u64)>>,
    pub proposable_times_us: BTreeMap<BatchName, u64>,
    pub step_times_us: BTreeMap<(BlockStep, Round), u64>,
    pub frame_times: BTreeMap<(BlockStep, Round), (u64, FrameTimes)>,
    pub block_sizes: BTreeMap<Height, u16>,
    pub batch_times_us: BTreeMap<(BatchName, BatchStep), u64>,
    pub queued_times_us: BTreeMap<u32, (AccountId, u64)>,
    pub dequeued_times_us: BTreeMap<u32, u64>,
}

/// Returns the path of validator `index`'s events.
pub fn get_event_file(directory: &Path, index: ValidatorIndex) -> PathBuf {
    directory.join(format!("stages-{index}"))
}

impl Sampling {
    pub fn is_sampled(self, id: TransferId) -> bool {
        hash_id(id).is_multiple_of(self.transfer_interval)
    }

    /// Returns the key of a transfer that is traced at its gateways. Such a transfer is also sampled.
    pub fn get_trace_key(self, id: TransferId) -> Option<u32> {
        Some(hash_id(id))
            .filter(|hash| hash.is_multiple_of(self.transfer_interval * GATEWAY_SAMPLE_INTERVAL))
    }

    pub fn is_traced(self, BatchName { round, author }: BatchName) -> bool {
        let interval = self.validator_count.div_ceil(TRACED_NAMES_PER_ROUND) as u32;
        hash_word(round << 8 ^ u64::from(author.0)).is_multiple_of(interval)
    }
}

/// Depends on all bits of `id`, whichever of them vary.
fn hash_id(id: TransferId) -> u32 {
    let (high, low) = id.as_u64_pair();
    hash_word(high ^ low)
}

fn hash_word(word: u64) -> u32 {
    (word.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as u32
}

impl EventTimes {
    /// Reads validator `index`'s file. `start_us` is the start of the load on this machine's clock.
    pub fn read(directory: &Path, index: ValidatorIndex, start_us: u64) -> Option<Self> {
        Some(Self::decode(&fs::read(get_event_file(directory, index)).ok()?, start_us))
    }

    pub fn decode(mut bytes: &[u8], start_us: u64) -> Self {
        let mut times = Self::default();
        while let Ok((unix_us, event)) = <(u64, Event)>::deserialize(&mut bytes) {
            times.record_event(unix_us.saturating_sub(start_us), event);
        }
        times
    }

    pub fn record_event(&mut self, time_us: u64, event: Event) {
        match event {
            Event::Sealed(name, ids) => ids
                .into_iter()
                .for_each(|id| self.batches.entry(id).or_default().push((name, time_us))),
            Event::Proposable(name) => _ = self.proposable_times_us.entry(name).or_insert(time_us),
            Event::Block(step, round) => {
                _ = self.step_times_us.entry((step, round)).or_insert(time_us)
            }
            Event::FrameTimes(step, round, totals) => {
                _ = self.frame_times.entry((step, round)).or_insert((time_us, totals))
            }
            Event::BlockSize(height, batch_count) => {
                _ = self.block_sizes.insert(height, batch_count)
            }
            Event::Batch(step, name) => {
                _ = self.batch_times_us.entry((name, step)).or_insert(time_us)
            }
            Event::Queued(debtor, key) => {
                _ = self.queued_times_us.entry(key).or_insert((debtor, time_us))
            }
            Event::Dequeued(key) => _ = self.dequeued_times_us.entry(key).or_insert(time_us),
        }
    }

    /// Returns when the stages from `batching` to `certification` ended for transfer `id`, which
    /// settled at `height`. Returns `None` if no batch with `id` was recorded.
    pub fn list_end_times_us(&self, id: TransferId, height: Height) -> Option<[Option<u64>; 6]> {
        let batches = self.batches.get(&id.as_u128())?;
        let get_step_time = |step| self.step_times_us.get(&(step, height)).copied();
        // A height without a certificate of its own is certified by the next one that has one.
        let mut certificates = (self.step_times_us)
            .range((BlockStep::Certificate, height)..=(BlockStep::Certificate, Round::MAX));
        Some([
            batches.first().map(|(_, time_us)| *time_us),
            batches
                .iter()
                .filter_map(|(name, _)| self.proposable_times_us.get(name))
                .copied()
                .chain(get_step_time(BlockStep::Proposal))
                .min(),
            get_step_time(BlockStep::Proposal),
            get_step_time(BlockStep::Vote),
            get_step_time(BlockStep::FinalizeVote),
            certificates.next().map(|(_, time_us)| *time_us),
        ])
    }
}
