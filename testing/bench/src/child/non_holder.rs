//! An honest validator that is too late for every peer's batch: it votes, but ACKs none.

use pelham_types::frame::{AvailabilityMessage, Message, Topic};
use pelham_validator::{Input, Node, Now, Output, Priority, Status, ValidatorError};

/// Drops peers' batches. The validator fetches their instructions once they are available.
pub struct NonHolder(pub Box<dyn Node>);

impl Node for NonHolder {
    fn handle_input(&mut self, now: Now, input: Input) {
        if !matches!(
            input,
            Input::Message(_, Message::Availability(AvailabilityMessage::Batch(..)))
        ) {
            self.0.handle_input(now, input);
        }
    }

    fn poll_output(&mut self, now: Now) -> Result<Output, ValidatorError> {
        self.0.poll_output(now)
    }

    fn get_deadline_us(&self) -> u64 {
        self.0.get_deadline_us()
    }

    fn get_priority(&self, topic: Topic) -> Option<Priority> {
        self.0.get_priority(topic)
    }

    fn get_status(&self) -> Status {
        self.0.get_status()
    }
}
