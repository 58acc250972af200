//! A read-only wrapper that records when a validator's own bank's transfers pass each stage.

use std::{
    collections::BTreeSet,
    fs::File,
    io::{self, Write},
    path::Path,
    sync::mpsc,
    thread,
    time::Duration,
};

use pelham_execution::ExecutionTask;
use pelham_types::{
    AccountId, BatchName,
    frame::{AvailabilityMessage, Message, Topic},
    wire,
};
use pelham_validator::{Input, Node, Now, Output, Priority, Status, ValidatorError};

use super::{BlockStep, Event, MEASURED_DURATION_US, is_sampled};
use crate::system::get_local_unix_us;

const WRITE_INTERVAL: Duration = Duration::from_millis(200);
/// The time after which an event is in the file, unless the machine is overloaded.
pub const WRITE_DELAY_US: u64 = 500_000;

/// An event with its time on this machine's clock.
type TimedEvent = (u64, Event);

pub struct StageRecorder {
    node: Box<dyn Node>,
    events: mpsc::Sender<TimedEvent>,
    debtor: AccountId,
    sample_interval: u32,
    /// When the recording ends. It is set by the first batch with a transfer of `debtor`.
    end_us: Option<u64>,
    /// The recorded batches that are not yet proposable.
    pending_batches: BTreeSet<BatchName>,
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
        debtor: AccountId,
        sample_interval: u32,
    ) -> Self {
        Self {
            node,
            events,
            debtor,
            sample_interval,
            end_us: None,
            pending_batches: BTreeSet::new(),
        }
    }

    fn record_event(&self, event: Event) {
        let now_us = get_local_unix_us();
        if self.end_us.is_some_and(|end_us| now_us < end_us) {
            // After a write error, the later stages are missing from the report.
            self.events.send((now_us, event)).ok();
        }
    }

    fn record_batch(&mut self, message: &Message) {
        let Message::Availability(AvailabilityMessage::Batch(batch, ..)) = message else { return };
        let bundles = batch.bundles.iter().filter(|bundle| bundle.debtor == self.debtor);
        let ids =
            bundles.flat_map(|bundle| bundle.instructions.iter().map(|instruction| instruction.id));
        let sampled_ids: Vec<_> =
            ids.filter(|id| is_sampled(*id, self.sample_interval)).map(|id| id.as_u128()).collect();
        if !sampled_ids.is_empty() {
            self.end_us.get_or_insert_with(|| get_local_unix_us() + 2 * MEASURED_DURATION_US);
            self.pending_batches.insert(batch.name);
            self.record_event(Event::Sealed(batch.name, sampled_ids));
        }
    }

    fn record_output(&mut self, output: &Output) {
        for transmission in &output.transmissions {
            transmission.direct.iter().take(1).for_each(|(_, message)| self.record_batch(message));
            let first_direct = transmission.direct.first().map(|(_, message)| message);
            for message in transmission.shared.iter().chain(first_direct) {
                match message.get_topic() {
                    Topic::Proposal(round) => {
                        self.record_event(Event::Block(BlockStep::Proposal, round))
                    }
                    Topic::Vote(round) => self.record_event(Event::Block(BlockStep::Vote, round)),
                    Topic::Finalize(round) => {
                        self.record_event(Event::Block(BlockStep::FinalizeVote, round))
                    }
                    _ => {}
                }
            }
        }
        for id in &output.proposable_batches {
            if self.pending_batches.remove(&id.name) {
                self.record_event(Event::Proposable(id.name));
            }
        }
        for task in &output.tasks {
            if let ExecutionTask::Certificate(certified) = task {
                self.record_event(Event::Block(BlockStep::Certificate, certified.header.height));
            }
        }
    }
}

impl Node for StageRecorder {
    fn handle_input(&mut self, now: Now, input: Input) {
        if let Input::Message(_, message) = &input {
            self.record_batch(message);
        }
        self.node.handle_input(now, input);
    }

    fn poll_output(&mut self, now: Now) -> Result<Output, ValidatorError> {
        self.node.poll_output(now).inspect(|output| self.record_output(output))
    }

    fn get_deadline_us(&self) -> u64 {
        self.node.get_deadline_us()
    }

    fn get_priority(&self, topic: Topic) -> Option<Priority> {
        self.node.get_priority(topic)
    }

    fn get_status(&self) -> Status {
        self.node.get_status()
    }
}
