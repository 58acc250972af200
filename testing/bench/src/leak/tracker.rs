//! Splits each validator's captured packets into bursts, and assigns the bursts to rounds.

use std::{
    collections::{BTreeMap, VecDeque, vec_deque},
    net::Ipv4Addr,
};

use pelham_types::{Round, ValidatorIndex};

use super::{Observation, find_median};
use crate::system::Packet;

/// A proposal is longer than this, and so is a full packet at the Ethernet MTU.
const LARGE_PACKET_BYTES: u32 = 1400;
/// The packets of one burst reach a recipient within this time. A repeat comes later.
const BURST_WIDTH_US: u64 = 1000;
/// Several seconds of one validator's packets at n = 120.
const MAX_PACKETS: usize = 128 * 1024;
const MAX_FLUSHES: usize = 256;

/// The moment at which a validator starts to send a burst.
#[derive(Clone, Copy)]
pub struct Flush {
    pub unix_us: u64,
    /// The validator's round if the burst is a consensus step. Other bursts only end a step's.
    pub step_round: Option<Round>,
    pub is_silenced: bool,
}

/// The recent output of one validator, oldest first.
#[derive(Default)]
struct Sender {
    flushes: VecDeque<Flush>,
    packets: VecDeque<Packet>,
    stream_packets: VecDeque<Packet>,
}

pub struct RoundTracker {
    senders: BTreeMap<ValidatorIndex, Sender>,
    has_capture: bool,
}

impl RoundTracker {
    /// Without a capture, a flush counts as one empty packet.
    pub fn new(validators: impl Iterator<Item = ValidatorIndex>, has_capture: bool) -> Self {
        Self { senders: validators.map(|index| (index, Sender::default())).collect(), has_capture }
    }

    pub fn add_flush(&mut self, validator: ValidatorIndex, flush: Flush) {
        let Some(sender) = self.senders.get_mut(&validator) else { return };
        push_bounded(&mut sender.flushes, flush, MAX_FLUSHES);
        if !self.has_capture {
            let (unix_us, address) = (flush.unix_us, Ipv4Addr::UNSPECIFIED);
            self.add_packet(
                validator,
                Packet {
                    unix_us,
                    source: address,
                    destination: address,
                    length: 0,
                    is_stream: false,
                },
            );
        }
    }

    pub fn add_packet(&mut self, validator: ValidatorIndex, packet: Packet) {
        if let Some(sender) = self.senders.get_mut(&validator) {
            let packets =
                if packet.is_stream { &mut sender.stream_packets } else { &mut sender.packets };
            push_bounded(packets, packet, MAX_PACKETS);
        }
    }

    /// Returns what has been seen so far of the validators that entered `round` unsilenced.
    pub fn observe_round(&self, round: Round) -> Vec<Observation> {
        (self.senders.iter())
            .filter_map(|(index, sender)| sender.observe_round(*index, round))
            .collect()
    }
}

impl Sender {
    fn observe_round(&self, validator: ValidatorIndex, round: Round) -> Option<Observation> {
        let index = self.flushes.iter().position(|flush| flush.step_round == Some(round))?;
        let mut first_times_us = BTreeMap::new();
        let (burst, repeats): (Vec<&Packet>, _) = self.iter_burst(index).partition(|packet| {
            let first_us = *first_times_us.entry(packet.destination).or_insert(packet.unix_us);
            packet.unix_us < first_us + BURST_WIDTH_US
        });
        let start_us = burst.first().filter(|_| !self.flushes[index].is_silenced)?.unix_us;
        let get_distance_us = |packet: &Packet| packet.unix_us.abs_diff(start_us) as u32;
        let mut bytes_by_recipient = BTreeMap::new();
        for packet in &burst {
            *bytes_by_recipient.entry(packet.destination).or_default() += packet.length;
        }
        let first_large = burst.iter().find(|packet| packet.length >= LARGE_PACKET_BYTES);
        let find_step_start = |index: usize| {
            self.flushes[index].step_round.and_then(|_| self.iter_burst(index).next())
        };
        let previous = (0..index).rev().find_map(find_step_start);
        let next = (index + 1..self.flushes.len()).find_map(find_step_start);
        Some(Observation {
            validator,
            start_us,
            first_large_us: first_large.copied().map(get_distance_us),
            duration_us: get_distance_us(burst.last()?),
            frame_bytes: find_median(bytes_by_recipient.into_values().collect(), Ord::cmp)?,
            gap_before_us: previous.map_or(u32::MAX, get_distance_us),
            gap_after_us: next.map(get_distance_us),
            repeat_bytes: sum_bytes(repeats),
            stream_bytes: sum_bytes(self.iter_interval(&self.stream_packets, index)),
        })
    }

    /// Iterates over the burst of flush `index`, and the repeats and acknowledgements after it.
    fn iter_burst(&self, index: usize) -> impl Iterator<Item = &Packet> {
        self.iter_interval(&self.packets, index)
    }

    /// Iterates over those of `packets` between flush `index` and the next one.
    fn iter_interval<'a>(
        &self,
        packets: &'a VecDeque<Packet>,
        index: usize,
    ) -> vec_deque::Iter<'a, Packet> {
        let [start, end] = [index, index + 1].map(|index| {
            let unix_us = self.flushes.get(index).map_or(u64::MAX, |flush| flush.unix_us);
            packets.partition_point(|packet| packet.unix_us < unix_us)
        });
        packets.range(start..end.max(start))
    }
}

fn sum_bytes<'a>(packets: impl IntoIterator<Item = &'a Packet>) -> u32 {
    packets.into_iter().fold(0, |sum, packet| sum.saturating_add(packet.length))
}

fn push_bounded<T>(queue: &mut VecDeque<T>, item: T, capacity: usize) {
    if queue.len() == capacity {
        queue.pop_front();
    }
    queue.push_back(item);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn first_burst_of_a_round_is_measured_apart_from_repeats_and_streams() {
        let mut tracker = RoundTracker::new(ValidatorIndex::iter_first(2), true);
        for validator in [0, 1] {
            for (step_round, unix_us) in
                [(Some(4), 100), (Some(5), 200), (None, 5250), (Some(5), 5300)]
            {
                tracker.add_flush(
                    ValidatorIndex(validator),
                    Flush { unix_us, step_round, is_silenced: validator == 1 },
                );
            }
            for (unix_us, host, length) in [
                (101, 1, 900),
                (202, 1, 500),
                (205, 1, 1500),
                (209, 2, 2000),
                (4000, 2, 700),
                (4001, 9, 3000),
                (5251, 2, 500),
                (5303, 1, 900),
            ] {
                let (source, destination) = (Ipv4Addr::LOCALHOST, Ipv4Addr::new(127, 0, 1, host));
                tracker.add_packet(
                    ValidatorIndex(validator),
                    Packet { unix_us, source, destination, length, is_stream: host == 9 },
                );
            }
        }
        let expected = Observation {
            validator: ValidatorIndex(0),
            start_us: 202,
            first_large_us: Some(3),
            duration_us: 7,
            frame_bytes: 2000,
            gap_before_us: 101,
            gap_after_us: Some(5101),
            repeat_bytes: 700,
            stream_bytes: 3000,
        };
        assert_eq!((tracker.observe_round(5), tracker.observe_round(6)), (vec![expected], vec![]));
    }
}
