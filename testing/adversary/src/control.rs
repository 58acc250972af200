//! Deliberately leaky validators. An attacker that cannot find their proposers proves nothing.

use std::{collections::VecDeque, sync::Arc};

use pelham_types::{
    Proposal, Round, ValidatorIndex,
    frame::{ConsensusMessage, Message, Topic},
};
use pelham_validator::{
    Input, Node, Now, Output, Priority, Status, Transmission, Validator, ValidatorError,
};

/// The lead of the lowest tags under [`Control::TimingLeak`].
const TIMING_LEAK_US: u64 = 3000;
/// Under [`Control::TimingLeak`] every frame with a proposal leaves on a multiple of this time.
const SLOT_US: u64 = 50_000;

/// Returns whether this validator has one of the lowest few tags of a round.
pub type TagOracle = Arc<dyn Fn(Round) -> bool + Send + Sync>;

/// A way to leak the proposer.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, serde::Serialize, serde::Deserialize,
)]
pub enum Control {
    /// Only the lowest tags send a proposal.
    SizeLeak,
    /// The lowest tags send their proposal 3 ms before everyone else.
    TimingLeak,
}

/// An honest validator whose traffic depends on its tag.
pub struct LeakyNode {
    validator: Validator,
    control: Control,
    has_low_tag: TagOracle,
    read_clock_us: fn(Now) -> u64,
    /// Frames in order, each with its earliest time.
    held: VecDeque<(u64, Transmission)>,
    /// That of the validator's last output. A gateway takes a lower one for a handover, and refuses its queue.
    round: Round,
    own_proposal: Option<Arc<Proposal>>,
    /// The peers that announced a round in place of proposing in it.
    abstainers: Vec<(ValidatorIndex, Round)>,
}

impl LeakyNode {
    /// Wraps `validator`. `read_clock_us` returns a time that all validators share.
    pub fn new(
        validator: Validator,
        control: Control,
        has_low_tag: TagOracle,
        read_clock_us: fn(Now) -> u64,
    ) -> Self {
        let (held, round, own_proposal, abstainers) = Default::default();
        Self {
            validator,
            control,
            has_low_tag,
            read_clock_us,
            held,
            round,
            own_proposal,
            abstainers,
        }
    }

    /// Applies the leak, and returns the time at which the frame leaves.
    fn apply_leak(&mut self, now: Now, transmission: &mut Transmission) -> u64 {
        let mut send_at_us = now.monotonic_us;
        for message in &mut transmission.shared {
            let Message::Consensus(ConsensusMessage::Proposal(proposal)) = message else {
                continue;
            };
            let has_low_tag = (self.has_low_tag)(proposal.block.round);
            self.own_proposal = Some(proposal.clone());
            match self.control {
                Control::SizeLeak if has_low_tag => {}
                Control::SizeLeak => {
                    *message = Message::Consensus(ConsensusMessage::Notarization(
                        proposal.get_parent_notarization(),
                    ));
                }
                Control::TimingLeak => {
                    let wait_us = SLOT_US - ((self.read_clock_us)(now) + TIMING_LEAK_US) % SLOT_US;
                    send_at_us =
                        now.monotonic_us + wait_us + if has_low_tag { 0 } else { TIMING_LEAK_US };
                }
            }
        }
        send_at_us
    }

    /// Ends collection without the abstainers, by presenting the own proposal as each of theirs.
    fn count_abstainers(&mut self, now: Now) {
        let Some(own) = &self.own_proposal else { return };
        for (peer, round) in self.abstainers.extract_if(.., |(_, round)| *round <= own.block.round)
        {
            if round == own.block.round {
                let message = Message::Consensus(ConsensusMessage::Proposal(own.clone()));
                self.validator.handle_input(now, Input::Message(peer, message));
            }
        }
    }
}

impl Node for LeakyNode {
    fn handle_input(&mut self, now: Now, input: Input) {
        if self.control == Control::SizeLeak
            && let Input::Message(peer, Message::Consensus(message)) = &input
            && let ConsensusMessage::Notarization(notarization) = message
        {
            self.abstainers.push((*peer, notarization.block.round + 1));
        }
        self.validator.handle_input(now, input);
    }

    fn poll_output(&mut self, now: Now) -> Result<Output, ValidatorError> {
        let mut output = Output { round: self.round, ..Output::default() };
        if self.held.is_empty() {
            self.count_abstainers(now);
            output = self.validator.poll_output(now)?;
            self.round = output.round;
        }
        for mut transmission in std::mem::take(&mut output.transmissions) {
            let send_at_us = self.apply_leak(now, &mut transmission);
            self.held.push_back((send_at_us, transmission));
        }
        while let Some((_, transmission)) =
            self.held.pop_front_if(|(at_us, _)| *at_us <= now.monotonic_us)
        {
            output.transmissions.push(transmission);
        }
        Ok(output)
    }

    fn get_deadline_us(&self) -> u64 {
        self.held.front().map_or(self.validator.get_deadline_us(), |(at_us, _)| *at_us)
    }

    fn get_priority(&self, topic: Topic) -> Option<Priority> {
        self.validator.get_priority(topic)
    }

    fn get_status(&self) -> Status {
        self.validator.get_status()
    }
}
