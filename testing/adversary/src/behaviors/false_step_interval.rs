//! Advertises the longest step interval.

use pelham_types::frame::Message;

use super::{AddressedMessage, Behavior, Context};

pub(crate) struct FalseStepInterval;

impl Behavior for FalseStepInterval {
    fn rewrite_message(
        &mut self,
        _context: &mut Context,
        mut addressed: AddressedMessage,
    ) -> Vec<AddressedMessage> {
        if let Message::StepInterval(interval_ms) = &mut addressed.message {
            *interval_ms = u16::MAX;
        }
        vec![addressed]
    }
}
