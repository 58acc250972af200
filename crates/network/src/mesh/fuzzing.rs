//! Fuzzes the decoders of packets, parity groups and streams.
//!
//! The input is a list of operations on the two ends of a link: wait, queue a frame, or send a
//! burst. A burst may lose packets, or have one edited as a peer with valid keys could.

use super::MeshEvent;
use super::cipher::Envelope;
use super::frame::FrameEncoder;
use super::link::{Link, LinkClock, LinkTiming};

const MAX_OPERATION_COUNT: usize = 256;
const ROUTE_PACKET_BYTES: usize = 1420;
/// More than all queued frames take, with their retransmissions and parity.
const MAX_BURST_PACKET_COUNT: u32 = 100_000;

struct Connection {
    links: [Link; 2],
    now_us: u64,
    has_edited_packet: bool,
}

/// Checks that a link never panics, and sends finite bursts of packets that fit the route. Until
/// a packet is edited, every delivered frame must be intact.
pub fn fuzz_link(bytes: &[u8]) {
    Envelope::decode_prefix(bytes);
    let mut connection = Connection {
        links: [1, 0].map(|peer_index| Link::new(peer_index, LinkTiming::new(30, 4))),
        now_us: 0,
        has_edited_packet: false,
    };
    for sender_index in [0, 1] {
        connection.send_burst(sender_index, |_, _| true);
    }
    for &operation in bytes.as_chunks().0.iter().take(MAX_OPERATION_COUNT) {
        connection.apply_operation(operation);
    }
}

impl Connection {
    fn apply_operation(&mut self, [kind, first, second, third]: [u8; 4]) {
        let sender_index = usize::from(kind & 1);
        match kind >> 1 & 7 {
            0 => self.now_us += 1000 * u64::from(first),
            1 | 2 => self.queue_frame(sender_index, usize::from(first) * usize::from(second)),
            3 => self.send_burst(sender_index, |_, _| true),
            4..=6 => {
                let lost_mask = u16::from_le_bytes([first & third, second & third]);
                self.send_burst(sender_index, |index, _| {
                    index >= 16 || lost_mask >> index & 1 == 0
                });
            }
            _ => {
                self.has_edited_packet = true;
                self.send_burst(sender_index, |index, packet| {
                    if index == u32::from(first & 15) {
                        edit_packet(packet, kind >> 4, second.into(), third);
                    }
                    index + 1 != u32::from(first >> 4)
                });
            }
        }
    }

    fn queue_frame(&mut self, sender_index: usize, frame_bytes: usize) {
        let (link, frame) = (&mut self.links[sender_index], build_frame(frame_bytes));
        link.queue_frame(self.now_us, &[&frame], &mut FrameEncoder::default());
        link.release_frames(self.now_us);
    }

    /// Delivers the packets for which `filter_packet`, given their index in the burst, is true.
    fn send_burst(
        &mut self,
        sender_index: usize,
        filter_packet: impl Fn(u32, &mut Vec<u8>) -> bool,
    ) {
        let clock = LinkClock { now_us: self.now_us, drained_at_us: self.now_us };
        let [sender, receiver] = (self.links.get_disjoint_mut([sender_index, 1 - sender_index]))
            .expect("the indexes are 0 and 1");
        let mut check_event = |event: MeshEvent<'_>| {
            if let MeshEvent::Frame(_, frame) = event {
                let is_intact = frame == build_frame(frame.len());
                assert!(is_intact || self.has_edited_packet, "a delivered frame is corrupt");
            }
        };
        sender.handle_timeout(clock, &mut check_event);
        let packet_bytes = sender.limit_packet_bytes(ROUTE_PACKET_BYTES);
        for index in 0..MAX_BURST_PACKET_COUNT {
            let mut packet = Vec::new();
            let Some(transmit) = sender.poll_transmit(clock, packet_bytes, &mut packet) else {
                return;
            };
            assert!(packet.len() <= packet_bytes, "a packet has {} bytes", packet.len());
            if filter_packet(index, &mut packet) {
                receiver.handle_packet(clock, transmit.number, &packet, &mut check_event);
            }
        }
        panic!("a burst exceeds {MAX_BURST_PACKET_COUNT} packets");
    }
}

/// Returns a frame whose content follows from its length, and has no short period.
fn build_frame(frame_bytes: usize) -> Vec<u8> {
    let mut frame = vec![0; frame_bytes];
    blake3::Hasher::new().update(&frame_bytes.to_le_bytes()).finalize_xof().fill(&mut frame);
    frame
}

/// Changes a byte or an integer, or truncates.
fn edit_packet(packet: &mut Vec<u8>, kind: u8, offset: usize, value: u8) {
    let offset = offset % packet.len();
    let source = match kind % 5 {
        0 => &[value][..],
        1 => &u64::from(value).to_le_bytes(),
        2 => &(u64::MAX - u64::from(value)).to_le_bytes(),
        3 => &(u64::MAX >> (value % 64)).to_le_bytes(),
        _ => return packet.truncate(offset),
    };
    packet[offset..].iter_mut().zip(source).for_each(|(byte, new)| *byte = *new);
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn link_survives_random_operations() {
        for seed in 0..300 {
            let mut bytes = [0; 4 * MAX_OPERATION_COUNT];
            ChaCha8Rng::seed_from_u64(seed).fill(&mut bytes);
            fuzz_link(&bytes);
        }
    }
}
