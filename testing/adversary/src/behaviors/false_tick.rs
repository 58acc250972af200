//! Advertises the longest tick.

use pelham_types::frame::Message;

use super::{AddressedMessage, Behavior, Context};

pub(crate) struct FalseTick;

impl Behavior for FalseTick {
    fn rewrite_message(
        &mut self,
        _context: &mut Context,
        mut addressed: AddressedMessage,
    ) -> Vec<AddressedMessage> {
        if let Message::Tick(tick_ms) = &mut addressed.message {
            *tick_ms = u16::MAX;
        }
        vec![addressed]
    }
}
