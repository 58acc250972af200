//! Applies behaviors to the output of an honest validator.

use std::collections::BTreeMap;

use pelham_execution::ExecutionTask;
use pelham_types::frame::Topic;
use pelham_validator::{
    EpochSetup, Input, Node, Now, Output, Priority, Status, Transmission, Validator, ValidatorError,
};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::{
    Coalition, Strategy,
    behaviors::{AddressedMessage, Behavior, Context, Injection},
    own_votes::OwnVoteFilter,
};

/// Returns `validator` with the behaviors of `strategy`.
pub fn create_byzantine_node(
    validator: Validator,
    strategy: Strategy,
    coalition: Coalition,
) -> Box<dyn Node> {
    if strategy == Strategy::Silent {
        return Box::new(SilentNode { status: validator.get_status(), deadline_us: 0 });
    }
    Box::new(ByzantineNode {
        behaviors: strategy.create_behaviors(coalition.own_index),
        rng: ChaCha8Rng::seed_from_u64(coalition.seed ^ u64::from(coalition.own_index)),
        delayed: BTreeMap::new(),
        own_vote_filter: OwnVoteFilter::default(),
        validator,
        coalition,
        strategy,
    })
}

struct SilentNode {
    status: Status,
    deadline_us: u64,
}

impl Node for SilentNode {
    fn handle_input(&mut self, _: Now, _: Input) {}

    fn poll_output(&mut self, now: Now) -> Result<Output, ValidatorError> {
        self.deadline_us = now.monotonic_us + 1_000_000;
        Ok(Output::default())
    }

    fn get_deadline_us(&self) -> u64 {
        self.deadline_us
    }

    fn get_priority(&self, _: Topic) -> Option<Priority> {
        None
    }

    fn get_status(&self) -> Status {
        self.status.clone()
    }
}

struct ByzantineNode {
    validator: Validator,
    coalition: Coalition,
    strategy: Strategy,
    behaviors: Vec<Box<dyn Behavior>>,
    rng: ChaCha8Rng,
    delayed: BTreeMap<u64, Vec<AddressedMessage>>,
    own_vote_filter: OwnVoteFilter,
}

impl Node for ByzantineNode {
    fn handle_input(&mut self, now: Now, mut input: Input) {
        if let Input::Message(peer, message) = &mut input {
            for behavior in &mut self.behaviors {
                behavior.observe_message(&self.coalition, *peer, message);
            }
            let members = self.coalition.members;
            if !members.contains(*peer)
                && !self.own_vote_filter.filter_message(members, *peer, message)
            {
                return;
            }
        }
        if let Input::EnterEpoch(EpochSetup { network, cryptography, .. }) = &input {
            self.coalition.network = network.clone();
            self.coalition.cryptography = cryptography.clone();
            self.behaviors = self.strategy.create_behaviors(self.coalition.own_index);
            (self.delayed, self.own_vote_filter) = Default::default();
        }
        self.validator.handle_input(now, input);
    }

    fn poll_output(&mut self, now: Now) -> Result<Output, ValidatorError> {
        let status = self.validator.get_status();
        let mut context = Context {
            coalition: &self.coalition,
            rng: &mut self.rng,
            validator: &mut self.validator,
            status: &status,
            now,
            injection: Injection::default(),
        };
        self.behaviors.iter_mut().for_each(|behavior| behavior.prepare_poll(&mut context));
        let mut output = context.validator.poll_output(now)?;
        for task in &output.tasks {
            if let ExecutionTask::Block { block, .. } = task {
                self.behaviors.iter_mut().for_each(|behavior| behavior.observe_block(block));
            }
        }
        for transmission in std::mem::take(&mut output.transmissions) {
            let mut addressed_messages = split_transmission(transmission);
            // These would repeat the votes, shares and READYs that behaviors withhold.
            addressed_messages.retain(|addressed| !addressed.message.get_topic().is_summary());
            for behavior in &mut self.behaviors {
                let rewritten = addressed_messages
                    .into_iter()
                    .map(|addressed| behavior.rewrite_message(&mut context, addressed));
                addressed_messages = rewritten.flatten().collect();
            }
            output.transmissions.extend(join_messages(addressed_messages));
        }
        let Injection { addressed_messages, requests } = context.injection;
        output.requests.extend(requests.into_iter().map(|(peer, request)| (0, peer, request)));
        addressed_messages
            .into_iter()
            .for_each(|(at_us, addressed)| self.delayed.entry(at_us).or_default().push(addressed));
        let later = self.delayed.split_off(&(now.monotonic_us + 1));
        let due = std::mem::replace(&mut self.delayed, later).into_values().flatten().collect();
        output.transmissions.extend(join_messages(due));
        Ok(output)
    }

    fn get_deadline_us(&self) -> u64 {
        self.delayed.keys().copied().take(1).fold(self.validator.get_deadline_us(), u64::min)
    }

    fn get_priority(&self, topic: Topic) -> Option<Priority> {
        self.validator.get_priority(topic)
    }

    fn get_status(&self) -> Status {
        self.validator.get_status()
    }
}

fn split_transmission(
    Transmission { recipients, shared, direct }: Transmission,
) -> Vec<AddressedMessage> {
    let direct =
        direct.into_iter().map(|(peer, message)| AddressedMessage::for_peer(peer, message));
    shared
        .into_iter()
        .map(|message| AddressedMessage { recipients, message })
        .chain(direct)
        .collect()
}

/// Builds a frame for each message with several recipients, and one for all other messages.
fn join_messages(addressed_messages: Vec<AddressedMessage>) -> Vec<Transmission> {
    let (mut transmissions, mut direct) = (Vec::new(), Vec::new());
    for AddressedMessage { recipients, message } in addressed_messages {
        if recipients.len() > 1 {
            transmissions.push(Transmission {
                recipients,
                shared: vec![message],
                direct: Vec::new(),
            });
        } else {
            direct.extend(recipients.iter().next().map(|peer| (peer, message)));
        }
    }
    direct.sort_by_key(|(peer, _)| *peer);
    if !direct.is_empty() {
        let recipients = direct.iter().map(|(peer, _)| *peer).collect();
        transmissions.push(Transmission { recipients, shared: Vec::new(), direct });
    }
    transmissions
}
