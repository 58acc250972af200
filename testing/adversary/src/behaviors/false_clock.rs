//! Replaces the clock reading in each own batch. All members report the same error in a round.

use std::sync::Arc;

use pelham_types::frame::{AvailabilityMessage, Message};
use rand::seq::IndexedRandom;

use super::{AddressedMessage, Behavior, Context};

/// A member with a reading in the future counts toward a later time, and any other does not.
const OFFSETS_MS: [i64; 5] = [i64::MIN, -3_600_000, 4500, 3_600_000, i64::MAX];
/// The coalition keeps an offset for this many rounds, so that all members' latest readings have it.
const ROUNDS_PER_OFFSET: u64 = 24;

pub(crate) struct FalseClock;

impl Behavior for FalseClock {
    fn rewrite_message(
        &mut self,
        context: &mut Context,
        mut addressed: AddressedMessage,
    ) -> Vec<AddressedMessage> {
        if let Message::Availability(AvailabilityMessage::Batch(batch, _)) = &mut addressed.message
        {
            let period = batch.name.round / ROUNDS_PER_OFFSET;
            let rng = &mut context.coalition.create_shared_rng("false-clock", period);
            let offset_ms = *OFFSETS_MS.choose(rng).expect("the list is not empty");
            if let Some(clock) = &mut Arc::make_mut(batch).clock {
                clock.unix_ms = clock.unix_ms.saturating_add_signed(offset_ms);
            }
        }
        vec![addressed]
    }
}
