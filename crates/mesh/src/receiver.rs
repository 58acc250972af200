//! What has arrived from one incarnation of a peer.

use std::collections::BTreeMap;

use crate::{
    MAX_MESSAGE_BYTES,
    id_window::IdWindow,
    packet::{Ack, Fragment, Header, MAX_ACK_RANGES, NumberSet},
    partial_message::PartialMessage,
};

/// Bounds the memory for one peer's incomplete messages. An honest peer has less in flight.
const MAX_PARTIAL_BYTES: usize = 2 * MAX_MESSAGE_BYTES;
const MAX_PARTIAL_MESSAGES: usize = 256;
/// Acknowledgements omit the ranges that end this far below the highest packet number.
const ACK_WINDOW_PACKETS: u64 = 256;

/// How a packet relates to the earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Arrival {
    /// It follows the highest packet so far.
    InOrder,
    /// It is the highest, and its predecessor has not arrived.
    AfterGap,
    /// It was overtaken, or is a replay of a packet that has been forgotten.
    Late,
}

/// The packet numbers and messages of one incarnation.
pub(crate) struct Receiver {
    pub incarnation: u128,
    numbers: NumberSet,
    /// Older messages are delivered again if they are repeated.
    delivered_ids: IdWindow,
    partials: BTreeMap<u64, PartialMessage>,
    partial_bytes: usize,
}

impl Receiver {
    pub fn new(incarnation: u128) -> Self {
        let (numbers, delivered_ids, partials) = Default::default();
        Self { incarnation, numbers, delivered_ids, partials, partial_bytes: 0 }
    }

    pub fn build_ack(&self) -> Ack {
        Ack { incarnation: self.incarnation as u64, numbers: self.numbers.clone() }
    }

    /// Records packet `number`. Returns `None` if it is known to be a duplicate.
    pub fn add_packet(&mut self, number: u64, header: &Header) -> Option<Arrival> {
        let (range, previous_end) = (number..number.checked_add(1)?, self.numbers.get_end());
        if self.numbers.covers(range.clone()) {
            return None;
        }
        self.numbers.insert(range);
        let window_start = self.numbers.get_end().saturating_sub(ACK_WINDOW_PACKETS);
        self.numbers.trim_ranges(window_start, MAX_ACK_RANGES);
        if number < previous_end {
            return Some(Arrival::Late);
        }
        while self.partials.first_key_value().is_some_and(|(id, _)| *id < header.first_message_id) {
            self.remove_oldest_partial();
        }
        Some(if number == previous_end { Arrival::InOrder } else { Arrival::AfterGap })
    }

    /// Records `data` at `fragment`, and passes on its message if that is now complete and new.
    pub fn add_fragment(&mut self, fragment: &Fragment, data: &[u8], deliver: impl FnOnce(&[u8])) {
        let id = fragment.message_id;
        if self.delivered_ids.contains(id) {
            return;
        }
        if data.len() as u64 == fragment.message_bytes {
            deliver(data);
        } else if let Some(message) = self.add_to_partial(fragment, data) {
            deliver(&message);
        } else {
            return;
        }
        self.remove_partial(id);
        self.delivered_ids.insert(id);
    }

    fn add_to_partial(&mut self, fragment: &Fragment, data: &[u8]) -> Option<Vec<u8>> {
        let create_partial = || PartialMessage::new(fragment.message_bytes as usize);
        let partial = self.partials.entry(fragment.message_id).or_insert_with(create_partial);
        self.partial_bytes -= partial.get_memory_bytes();
        partial.add_fragment(fragment.range.start as usize, data);
        self.partial_bytes += partial.get_memory_bytes();
        let message = partial.assemble_message();
        while message.is_none()
            && (self.partials.len() > MAX_PARTIAL_MESSAGES
                || self.partial_bytes > MAX_PARTIAL_BYTES)
        {
            self.remove_oldest_partial();
        }
        message
    }

    fn remove_oldest_partial(&mut self) {
        if let Some(&id) = self.partials.keys().next() {
            self.remove_partial(id);
        }
    }

    fn remove_partial(&mut self, id: u64) {
        self.partial_bytes -=
            self.partials.remove(&id).map_or(0, |partial| partial.get_memory_bytes());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn add_byte(receiver: &mut Receiver, message_id: u64, offset: u64) {
        let message_bytes = MAX_MESSAGE_BYTES as u64;
        let fragment = Fragment { message_id, message_bytes, range: offset..offset + 1 };
        receiver.add_fragment(&fragment, &[0], |_| panic!("message {message_id} is incomplete"));
    }

    #[test]
    fn announced_length_allocates_nothing() {
        let mut receiver = Receiver::new(0);
        (0..10).for_each(|message_id| add_byte(&mut receiver, message_id, 0));
        assert!(receiver.partial_bytes < 1000, "10 bytes take {}", receiver.partial_bytes);
    }

    #[test]
    fn one_byte_fragments_stay_within_the_memory_limits() {
        let mut receiver = Receiver::new(0);
        (0..1000).for_each(|message_id| add_byte(&mut receiver, message_id, 0));
        assert_eq!(receiver.partials.len(), MAX_PARTIAL_MESSAGES);
        for index in 0..300_000 {
            add_byte(&mut receiver, 1000, 2 * index);
            assert!(receiver.partial_bytes <= MAX_PARTIAL_BYTES);
        }
    }
}
