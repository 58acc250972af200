//! Fuzzes two endpoints with lost, reordered, duplicated and edited packets.

use pelham_types::ValidatorIndex;

use crate::{
    Content, Endpoint, EndpointConfig, LinkTiming, PacketId, PacketSink, Priority, Publication,
};

const PACKET_BYTES: usize = 1200;

/// The packets in flight, each with its recipient.
#[derive(Default)]
struct Wire(Vec<(usize, PacketId, Vec<u8>)>);

impl PacketSink for Wire {
    fn get_max_packet_bytes(&self, _: usize) -> usize {
        PACKET_BYTES
    }

    fn send_packet(&mut self, peer_index: usize, id: PacketId, plaintext: &mut Vec<u8>) {
        assert!(plaintext.len() <= PACKET_BYTES, "a packet has {} bytes", plaintext.len());
        self.0.push((peer_index, id, plaintext.to_vec()));
    }
}

fn create_endpoint(own_index: usize, seed_byte: u8) -> Endpoint<u8> {
    let timing = LinkTiming {
        round_trip_us: 30_000,
        repeat_interval_us: 10_000,
        ack_delay_us: 40_000,
        ack_timeout_us: 80_000,
    };
    let config = EndpointConfig {
        own_index,
        validator_count: 2,
        timing,
        max_repeating_link_count: 1,
        min_pause_us: 80_000,
        min_responsive_count: 0,
    };
    Endpoint::new(config, [seed_byte; 32])
}

fn create_message(topic: u8) -> Vec<u8> {
    (0..=usize::from(topic) * 40).map(|index| topic.wrapping_add(index as u8)).collect()
}

/// Hands `bytes` to a new endpoint as consecutive packets of its peer, and returns the number of
/// delivered messages.
pub fn receive_packets(bytes: &[u8]) -> usize {
    let (mut endpoint, mut message_count) = (create_endpoint(0, 0), 0);
    for (number, packet) in (0..).zip(bytes.chunks(PACKET_BYTES)) {
        let id = PacketId { incarnation: 1, number };
        endpoint.handle_packet(0, 1, id, packet, |_| message_count += 1);
    }
    message_count
}

/// Reads `bytes` as operations. Nothing may panic, and unless a packet was edited, every delivered
/// message is one that was published.
pub fn fuzz_link(bytes: &[u8]) {
    let mut endpoints = [0, 1].map(|index| create_endpoint(index, index as u8));
    let (mut wire, mut now_us, mut is_edited, mut seed_byte) = (Wire::default(), 0, false, 1u8);
    for operation in bytes.chunks_exact(3).take(1000) {
        let (side, value) = (usize::from(operation[1] & 1), operation[2]);
        let packet_index = usize::from(operation[1]) % wire.0.len().max(1);
        match operation[0] % 8 {
            0 => {
                let (message, peer) =
                    (create_message(value), ValidatorIndex::from_position(1 - side));
                let (prefix, suffix) = message.split_at(message.len() / 2);
                let mut content = Content::new(prefix.to_vec());
                content.start_suffix(peer).extend(suffix);
                let publication = Publication {
                    topic: value,
                    repeats_urgent: false,
                    is_superseding: value % 3 == 0,
                    recipients: [peer].into_iter().collect(),
                    content,
                };
                endpoints[side].publish_message(publication, Priority::Normal);
            }
            1 => now_us += u64::from(value) * 1000,
            2 => endpoints[side]
                .update_priorities(|topic| (topic > value).then_some(Priority::Urgent)),
            3 if value < 8 && seed_byte < u8::MAX => {
                seed_byte += 1;
                endpoints[side] = create_endpoint(side, seed_byte);
            }
            _ if wire.0.is_empty() => {}
            3 => _ = wire.0.remove(packet_index),
            4 if operation[0] > 200 => {
                let packet = &mut wire.0[packet_index].2;
                let byte_index = usize::from(operation[0] - 200) % packet.len();
                (packet[byte_index], is_edited) = (value, true);
            }
            kind => {
                let (recipient, id, packet) = wire.0[packet_index].clone();
                if kind != 5 {
                    wire.0.remove(packet_index);
                }
                endpoints[recipient].handle_packet(now_us, 1 - recipient, id, &packet, |message| {
                    assert!(is_edited || message == create_message(message[0]), "corrupt message");
                });
            }
        }
        endpoints.iter_mut().for_each(|endpoint| endpoint.send_packets(now_us, &mut wire));
    }
}

#[cfg(test)]
mod tests {
    use rand::Rng;

    #[test]
    fn random_operations_corrupt_no_message() {
        for _ in 0..300 {
            let mut bytes = [0; 1500];
            rand::rng().fill(&mut bytes[..]);
            if bytes[0] % 2 == 0 {
                bytes.iter_mut().step_by(3).for_each(|byte| *byte %= 200);
            }
            super::fuzz_link(&bytes);
        }
    }
}
