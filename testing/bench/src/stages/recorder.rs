//! A read-only wrapper that records when a validator's rounds, sampled batches and sampled transfers
//! pass each step.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::File,
    io::{self, Write},
    path::Path,
    sync::mpsc,
    thread,
    time::Duration,
};

use pelham_availability::QueueChange;
use pelham_execution::{ExecutionResult, ExecutionTask};
use pelham_types::{
    AccountId, Batch, BatchName, Bundle, FaultBounds, MemberSet, OPERATOR, Round, ValidatorIndex,
    frame::{AvailabilityMessage, ConsensusMessage, Message, Topic},
    wire,
};
use pelham_validator::{Input, Node, Now, Output, Priority, Status, ValidatorError};

use super::{
    BatchStep, BlockStep, Event, FrameTimes, MEASURED_DURATION_US, Sampling,
    frame_clock::FrameClock,
};
use crate::system::get_local_unix_us;

const WRITE_INTERVAL: Duration = Duration::from_millis(200);
/// The time after which an event is in the file, unless the machine is overloaded.
pub const WRITE_DELAY_US: u64 = 500_000;

/// An event with its time on this machine's clock.
type TimedEvent = (u64, Event);

/// The peers' messages of one round.
#[derive(Default)]
struct Arrivals {
    proposers: MemberSet,
    last_proposal_us: Option<u64>,
    voters: MemberSet,
}

pub struct StageRecorder {
    node: Box<dyn Node>,
    events: mpsc::Sender<TimedEvent>,
    index: ValidatorIndex,
    quorum: usize,
    sampling: Sampling,
    /// When the recording ends. It is set by the first batch with a member's bundle.
    end_us: Option<u64>,
    /// The recorded batches that are not yet proposable.
    pending_batches: BTreeSet<BatchName>,
    round: Round,
    /// Those of `round` and the next one.
    arrivals: BTreeMap<Round, Arrivals>,
    clock: FrameClock,
}

/// Starts a thread that appends events to `path`, so that the frame thread does no file I/O.
pub fn start_event_writer(path: &Path) -> io::Result<mpsc::Sender<TimedEvent>> {
    let mut file = File::options().create(true).append(true).open(path)?;
    let (sender, events) = mpsc::channel::<TimedEvent>();
    thread::Builder::new().name("stages".into()).spawn(move || -> io::Result<()> {
        loop {
            thread::sleep(WRITE_INTERVAL);
            let bytes: Vec<u8> =
                events.try_iter().flat_map(|event| wire::to_bytes(&event)).collect();
            file.write_all(&bytes)?;
        }
    })?;
    Ok(sender)
}

impl StageRecorder {
    pub fn new(
        node: Box<dyn Node>,
        events: mpsc::Sender<TimedEvent>,
        index: ValidatorIndex,
        bounds: FaultBounds,
        transfer_interval: u32,
    ) -> Self {
        Self {
            node,
            events,
            index,
            quorum: bounds.quorum,
            sampling: Sampling { transfer_interval, validator_count: bounds.validator_count },
            end_us: None,
            pending_batches: BTreeSet::new(),
            round: 0,
            arrivals: BTreeMap::new(),
            clock: FrameClock::default(),
        }
    }

    fn record_event(&self, event: Event) {
        self.record_event_at(get_local_unix_us(), event);
    }

    fn record_event_at(&self, unix_us: u64, event: Event) {
        if self.end_us.is_some_and(|end_us| unix_us < end_us) {
            // After a write error, the later stages are missing from the report.
            self.events.send((unix_us, event)).ok();
        }
    }

    /// Records a step that ends one of a round's intervals.
    fn record_timed_step(
        &self,
        step: BlockStep,
        round: Round,
        (unix_us, totals): (u64, FrameTimes),
    ) {
        self.record_event_at(unix_us, Event::Block(step, round));
        self.record_event_at(unix_us, Event::FrameTimes(step, round, totals));
    }

    fn record_batch_step(&self, step: BatchStep, names: impl IntoIterator<Item = BatchName>) {
        let traced = names.into_iter().filter(|name| self.sampling.is_traced(*name));
        traced.for_each(|name| self.record_event(Event::Batch(step, name)));
    }

    fn iter_trace_keys(&self, bundle: &Bundle) -> impl Iterator<Item = u32> {
        bundle.instructions.iter().filter_map(|it| self.sampling.get_trace_key(it.id))
    }

    fn record_batch(&mut self, batch: &Batch) {
        if self.end_us.is_none() && batch.bundles.iter().any(|bundle| bundle.debtor != OPERATOR) {
            self.end_us = Some(get_local_unix_us() + 2 * MEASURED_DURATION_US);
        }
        self.record_batch_step(BatchStep::Arrival, batch.bundles.first().map(|_| batch.name));
        let debtor = AccountId::from_genesis_validator(self.index);
        let bundles = batch.bundles.iter().filter(|bundle| bundle.debtor == debtor);
        let ids =
            bundles.flat_map(|bundle| bundle.instructions.iter().map(|instruction| instruction.id));
        let sampled_ids: Vec<_> =
            ids.filter(|id| self.sampling.is_sampled(*id)).map(|id| id.as_u128()).collect();
        if !sampled_ids.is_empty() {
            self.pending_batches.insert(batch.name);
            self.record_event(Event::Sealed(batch.name, sampled_ids));
        }
    }

    fn record_arrival(&mut self, peer: ValidatorIndex, message: &ConsensusMessage) {
        let open_rounds = self.round..=self.round + 1;
        let Some(round) = message.get_proposal_round().filter(|it| open_rounds.contains(it)) else {
            return;
        };
        let arrivals = self.arrivals.entry(round).or_default();
        if !matches!(message, ConsensusMessage::Proposal(_)) {
            let is_new = !arrivals.voters.contains(peer);
            arrivals.voters.insert(peer);
            if is_new && arrivals.voters.len() + 1 == self.quorum {
                self.record_event(Event::Block(BlockStep::VoteQuorum, round));
            }
        } else if !arrivals.proposers.contains(peer) {
            arrivals.proposers.insert(peer);
            arrivals.last_proposal_us = Some(get_local_unix_us());
        }
    }

    fn record_input(&mut self, input: &Input) {
        match input {
            Input::Message(_, Message::Availability(AvailabilityMessage::Batch(batch, _))) => {
                self.record_batch(batch)
            }
            Input::Message(peer, Message::Consensus(message)) => {
                self.record_arrival(*peer, message)
            }
            Input::Bundle(QueueChange::Insert { encoded, .. }) => {
                let keys = self.iter_trace_keys(&encoded.bundle);
                keys.for_each(|key| self.record_event(Event::Queued(encoded.bundle.debtor, key)));
            }
            Input::Executed(
                ExecutionResult::Prepared(header) | ExecutionResult::Committed(header),
            ) => self.record_event(Event::Block(BlockStep::Execution, header.height)),
            Input::Usage(usage) => self.clock.queued_us = usage.queued_us,
            _ => {}
        }
    }

    /// `poll_end` has the time and the frame thread's totals at which the burst starts.
    fn record_sent_message(&self, message: &Message, poll_end: (u64, FrameTimes)) {
        let build_name = |round| move |author| BatchName { round, author };
        match message {
            Message::Consensus(ConsensusMessage::Proposal(proposal)) => {
                self.record_timed_step(BlockStep::Proposal, proposal.block.round, poll_end);
                self.record_batch_step(BatchStep::Proposal, proposal.block.iter_batch_names());
            }
            Message::Consensus(ConsensusMessage::Vote(proposal, _)) => {
                let round = proposal.block.round;
                self.record_timed_step(BlockStep::Vote, round, poll_end);
                if let Some(unix_us) = self.arrivals.get(&round).and_then(|it| it.last_proposal_us)
                {
                    self.record_event_at(unix_us, Event::Block(BlockStep::LastProposal, round));
                }
            }
            Message::Consensus(ConsensusMessage::Finalize(block)) => {
                self.record_event(Event::Block(BlockStep::FinalizeVote, block.round))
            }
            Message::HeaderShare(header, ..) => {
                self.record_event(Event::Block(BlockStep::HeaderShare, header.height))
            }
            Message::Availability(AvailabilityMessage::Acks { round, digests }) => {
                let authors = digests.iter().map(|(author, _)| *author);
                self.record_batch_step(BatchStep::Ack, authors.map(build_name(*round)));
            }
            Message::Availability(AvailabilityMessage::Readies {
                round,
                acked_authors,
                digests,
            }) => {
                let authors = digests.iter().map(|(author, _)| *author).chain(acked_authors.iter());
                self.record_batch_step(BatchStep::Ready, authors.map(build_name(*round)));
            }
            _ => {}
        }
    }

    fn record_output(&mut self, output: &Output, poll_start: (u64, FrameTimes)) {
        if output.round > self.round {
            self.round = output.round;
            self.arrivals.retain(|round, _| *round >= output.round);
            self.record_timed_step(BlockStep::Entry, output.round, poll_start);
        }
        let poll_end = (get_local_unix_us(), self.clock.start_sending());
        for transmission in &output.transmissions {
            let batch = transmission.direct.iter().find_map(|(_, message)| match message {
                Message::Availability(AvailabilityMessage::Batch(batch, _)) => Some(batch),
                _ => None,
            });
            if let Some(batch) = batch {
                self.record_batch(batch);
                let keys = batch.bundles.iter().flat_map(|bundle| self.iter_trace_keys(bundle));
                keys.for_each(|key| self.record_event(Event::Dequeued(key)));
            }
            transmission.shared.iter().for_each(|it| self.record_sent_message(it, poll_end));
        }
        for id in &output.proposable_batches {
            if self.pending_batches.remove(&id.name) {
                self.record_event(Event::Proposable(id.name));
            }
        }
        output.tasks.iter().for_each(|task| self.record_task(task));
    }

    fn record_task(&self, task: &ExecutionTask) {
        match task {
            ExecutionTask::Certificate(certified) => {
                self.record_event(Event::Block(BlockStep::Certificate, certified.header.height))
            }
            ExecutionTask::Block { block, .. } => {
                self.record_event(Event::BlockSize(block.block.round, block.batches.len() as u16));
                self.record_batch_step(
                    BatchStep::Finalization,
                    block.batches.iter().map(|id| id.name),
                );
            }
            _ => {}
        }
    }
}

impl Node for StageRecorder {
    fn handle_input(&mut self, now: Now, input: Input) {
        self.record_input(&input);
        self.node.handle_input(now, input);
    }

    fn poll_output(&mut self, now: Now) -> Result<Output, ValidatorError> {
        let poll_start = (get_local_unix_us(), self.clock.read_times());
        self.node.poll_output(now).inspect(|output| self.record_output(output, poll_start))
    }

    /// The frame thread calls this once it has sent a poll's packets.
    fn get_deadline_us(&self) -> u64 {
        self.clock.finish_sending();
        self.node.get_deadline_us()
    }

    fn get_priority(&self, topic: Topic) -> Option<Priority> {
        self.node.get_priority(topic)
    }

    fn get_status(&self) -> Status {
        self.node.get_status()
    }
}
