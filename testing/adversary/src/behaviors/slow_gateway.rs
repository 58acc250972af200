//! Carries bundles promptly until clients trust it, and then sends each batch late.

use pelham_types::frame::{AvailabilityMessage, Message};

use super::{AddressedMessage, Behavior, Context};

/// The time from a gateway's first service to its first delay.
pub(crate) const TRUST_PERIOD_US: u64 = 2_000_000;

#[derive(Default)]
pub(crate) struct SlowGateway {
    first_batch_at_us: Option<u64>,
}

impl Behavior for SlowGateway {
    fn rewrite_message(
        &mut self,
        context: &mut Context,
        addressed: AddressedMessage,
    ) -> Vec<AddressedMessage> {
        let now_us = context.now.monotonic_us;
        if !matches!(addressed.message, Message::Availability(AvailabilityMessage::Batch(..)))
            || now_us < *self.first_batch_at_us.get_or_insert(now_us) + TRUST_PERIOD_US
        {
            return vec![addressed];
        }
        // 90% of the time in which a bundle normally becomes available.
        let timing = context.coalition.network.genesis.timing;
        context.send_after(900 * (3 * timing.get_round_ms() + 2 * timing.round_trip_ms), addressed);
        Vec::new()
    }
}
