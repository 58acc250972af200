//! Endpoints on a simulated network, with a fresh seed in every run.
#![allow(clippy::unwrap_used)]

use std::collections::VecDeque;

use pelham_mesh::{
    Connectivity, Content, Endpoint, EndpointConfig, LinkTiming, PacketId, PacketSink, Priority,
    Publication, Reception, feign_loss,
};
use pelham_seed::create_rng;
use pelham_types::ValidatorIndex;
use rand::Rng;

const DELAY_MS: u64 = 15;

#[derive(Clone)]
struct Packet {
    sender: usize,
    recipient: usize,
    id: PacketId,
    bytes: Vec<u8>,
}

struct Outgoing {
    sender: usize,
    packet_bytes: usize,
    packets: Vec<Packet>,
}

impl PacketSink for Outgoing {
    fn get_max_packet_bytes(&self, _: usize) -> usize {
        self.packet_bytes
    }

    fn send_packet(&mut self, recipient: usize, id: PacketId, plaintext: &mut Vec<u8>) {
        self.packets.push(Packet { sender: self.sender, recipient, id, bytes: plaintext.to_vec() });
    }
}

struct Cluster {
    endpoints: Vec<Endpoint<u32>>,
    now_ms: u64,
    packet_bytes: usize,
    delay_ms: u64,
    in_flight: VecDeque<(u64, Packet)>,
    /// Each delivery's recipient, time and message.
    delivered: Vec<(usize, u64, Vec<u8>)>,
}

fn create_endpoint(own_index: usize, validator_count: usize) -> Endpoint<u32> {
    let timing = LinkTiming {
        round_trip_us: 30_000,
        repeat_interval_us: 10_000,
        ack_delay_us: 40_000,
        ack_timeout_us: 80_000,
    };
    let config = EndpointConfig {
        own_index,
        validator_count,
        timing,
        max_repeating_link_count: 4,
        min_pause_us: 80_000,
        min_responsive_count: 1,
    };
    Endpoint::new(config, create_rng().random())
}

impl Cluster {
    fn start(validator_count: usize, packet_bytes: usize) -> Self {
        let endpoints = (0..validator_count).map(|index| create_endpoint(index, validator_count));
        let (in_flight, delivered) = Default::default();
        Self {
            endpoints: endpoints.collect(),
            now_ms: 0,
            packet_bytes,
            delay_ms: DELAY_MS,
            in_flight,
            delivered,
        }
    }

    fn start_connected(validator_count: usize, packet_bytes: usize) -> Self {
        let mut cluster = Self::start(validator_count, packet_bytes);
        cluster.run(200, |_, _| true);
        cluster
    }

    fn publish(&mut self, sender: usize, topic: u32, message: &[u8], priority: Priority) {
        let publication = Publication {
            topic,
            repeats_urgent: false,
            is_superseding: topic == 0,
            recipients: ValidatorIndex::iter_first(self.endpoints.len()).collect(),
            content: Content::new(message.to_vec()),
        };
        self.endpoints[sender].publish_message(publication, priority);
    }

    /// Runs for `duration_ms`. `filter` sees each packet as it leaves, and drops it by returning false.
    fn run(&mut self, duration_ms: u64, mut filter: impl FnMut(u64, &mut Packet) -> bool) {
        for _ in 0..duration_ms {
            let now_ms = self.now_ms;
            while let Some((_, packet)) = self.in_flight.pop_front_if(|(at_ms, _)| *at_ms <= now_ms)
            {
                self.deliver_packet(&packet);
            }
            for (sender, endpoint) in self.endpoints.iter_mut().enumerate() {
                let mut sink =
                    Outgoing { sender, packet_bytes: self.packet_bytes, packets: vec![] };
                endpoint.send_packets(now_ms * 1000, &mut sink);
                sink.packets.retain_mut(|packet| filter(now_ms, packet));
                self.in_flight
                    .extend(sink.packets.into_iter().map(|sent| (now_ms + self.delay_ms, sent)));
            }
            self.now_ms += 1;
        }
    }

    fn deliver_packet(&mut self, Packet { sender, recipient, id, bytes }: &Packet) -> Reception {
        self.endpoints[*recipient].handle_packet(
            self.now_ms * 1000,
            *sender,
            *id,
            bytes,
            |message| {
                self.delivered.push((*recipient, self.now_ms, message.to_vec()));
            },
        )
    }

    fn list_messages(&self, recipient: usize) -> Vec<&[u8]> {
        let deliveries = self.delivered.iter().filter(|(index, ..)| *index == recipient);
        deliveries.map(|(.., message)| &message[..]).collect()
    }

    fn get_connectivity(&self, index: usize, peer_index: usize) -> Connectivity {
        self.endpoints[index].iter_connectivity(self.now_ms * 1000).nth(peer_index).unwrap()
    }
}

#[test]
fn first_packet_of_a_process_counts() {
    let mut cluster = Cluster::start(2, 1400);
    cluster.publish(0, 1, b"vote", Priority::Urgent);
    cluster.run(100, |_, packet| packet.sender == 0 && packet.id.number == 0);
    assert_eq!(cluster.delivered, [(1, DELAY_MS, b"vote".to_vec())]);
}

#[test]
fn healthy_links_send_one_packet_for_each_step() {
    let mut cluster = Cluster::start_connected(4, 60_000);
    let mut packet_count = 0;
    for step in 1..=100 {
        (0..4).for_each(|sender| cluster.publish(sender, step, &[7; 3000], Priority::Urgent));
        cluster.run(33, |_, _| {
            packet_count += usize::from(step > 3);
            true
        });
    }
    assert_eq!((packet_count, cluster.delivered.len()), (97 * 12, 100 * 12));
    assert_eq!(cluster.get_connectivity(0, 1), Connectivity::Responsive);
}

#[test]
fn slow_link_without_loss_stops_repeating() {
    let mut cluster = Cluster::start_connected(2, 60_000);
    cluster.delay_ms = 400;
    let mut run_steps = |steps: std::ops::Range<u32>| {
        for step in steps {
            (0..2).for_each(|sender| cluster.publish(sender, step, &[7; 3000], Priority::Urgent));
            cluster.run(100, |_, _| true);
        }
        cluster.endpoints[0].get_link_status(0, 1).retransmitted_bytes
    };
    let repeated_bytes = run_steps(1..30);
    assert!(repeated_bytes > 0);
    assert!(run_steps(30..130) - repeated_bytes < repeated_bytes / 4);
}

#[test]
fn every_message_arrives_once_under_heavy_loss() {
    let (mut cluster, mut rng) = (Cluster::start_connected(2, 1400), create_rng());
    let create_message = |index: u32| vec![index as u8; 1 + (index as usize * 7919) % 20_000];
    let priorities = [Priority::Urgent, Priority::Normal, Priority::Background, Priority::Optional];
    for index in 1..=60 {
        cluster.publish(0, index, &create_message(index), priorities[index as usize % 4]);
        cluster.run(30, |_, _| rng.random_bool(0.7));
    }
    cluster.run(10_000, |_, _| rng.random_bool(0.7));
    let mut messages = cluster.list_messages(1);
    messages.sort();
    assert!(messages.into_iter().eq((1..=60).map(create_message)));
}

fn spare_all_but_2(_: u64, packet: &mut Packet) -> bool {
    packet.sender != 2 && packet.recipient != 2
}

/// Publishes a new state on validators 0 and 2 every 50 ms, while 2 is cut off.
fn run_cut_off(cluster: &mut Cluster, duration_ms: u64) -> [u8; 1500] {
    let mut state = [0; 1500];
    for _ in 0..duration_ms / 50 {
        state = [(cluster.now_ms / 50) as u8; 1500];
        [0, 2].into_iter().for_each(|sender| cluster.publish(sender, 0, &state, Priority::Urgent));
        cluster.publish(0, 1, &[0; 5000], Priority::Normal);
        cluster.run(50, spare_all_but_2);
    }
    state
}

#[test]
fn newest_state_arrives_a_round_trip_and_a_repeat_after_a_cut_off() {
    for cut_off_ms in [100, 150, 1500, 5000] {
        let mut cluster = Cluster::start_connected(3, 1400);
        let state = run_cut_off(&mut cluster, cut_off_ms);
        assert_ne!(cluster.get_connectivity(0, 2), Connectivity::Responsive);
        cluster.run(2 * DELAY_MS + 35, |_, _| true);
        let states = cluster.list_messages(2).into_iter().filter(|message| message.len() == 1500);
        assert!(states.eq([&state]), "cut-off of {cut_off_ms} ms");
    }
}

/// The sender never hears the peer again, so no link state can prepare it for the window.
#[test]
fn one_frame_carries_the_newest_state_after_a_cut_off_of_any_length() {
    for cut_off_ms in [150, 1500, 5000] {
        let mut cluster = Cluster::start_connected(3, 1400);
        let state = run_cut_off(&mut cluster, cut_off_ms);
        cluster.publish(0, 1, b"next frame", Priority::Normal);
        cluster.run(1, |_, packet| packet.sender != 2);
        cluster.run(DELAY_MS, spare_all_but_2);
        assert!(cluster.list_messages(2).contains(&&state[..]), "cut-off of {cut_off_ms} ms");
    }
}

/// The periods include the link's timers. The link is open for a fifth of each, in one direction.
#[test]
fn no_periodic_cut_off_keeps_an_urgent_message_from_arriving() {
    for (cut_off_ms, period_ms) in [(0, 10), (0, 30), (0, 80), (3000, 80), (3000, 165), (3000, 250)]
    {
        let (mut cluster, phase_ms) =
            (Cluster::start_connected(3, 1400), create_rng().random_range(0..250));
        cluster.publish(0, 1, b"vote", Priority::Urgent);
        cluster.run(1 + cut_off_ms, spare_all_but_2);
        cluster.run(30_000, |now_ms, packet| {
            let is_open = (now_ms + phase_ms) % period_ms < period_ms / 5;
            packet.sender != 2 && (packet.recipient != 2 || is_open)
        });
        assert_eq!(cluster.list_messages(2), [b"vote"], "{cut_off_ms}, {period_ms}, {phase_ms} ms");
    }
}

#[test]
fn every_packet_of_a_cut_off_counts_alone_and_also_for_a_new_process() {
    let (mut cluster, mut lost_packets) = (Cluster::start_connected(3, 1400), Vec::new());
    for step in 0..100 {
        cluster.publish(0, 0, &[step], Priority::Urgent);
        cluster.run(1, |now_ms, packet| {
            let is_lost = packet.sender == 0 && packet.recipient == 2;
            lost_packets.extend(is_lost.then(|| (step, packet.clone())));
            spare_all_but_2(now_ms, packet)
        });
        cluster.run(49, spare_all_but_2);
    }
    for step in 0..100 {
        cluster.endpoints[2] = create_endpoint(2, 3);
        cluster.delivered.clear();
        cluster.deliver_packet(&lost_packets.iter().find(|lost| lost.0 == step).unwrap().1);
        assert_eq!(cluster.list_messages(2), [[step]]);
    }
}

/// No window is long enough for a packet and its acknowledgement, and each message needs 4 packets.
/// No step depends on an optional message, which such a link does not repeat.
#[test]
fn windows_shorter_than_a_round_trip_deliver_every_needed_message() {
    for (cut_off_ms, period_ms) in [(0, 30), (0, 80), (3000, 30), (3000, 80), (3000, 125)] {
        let (mut cluster, phase_ms) =
            (Cluster::start_connected(3, 1400), create_rng().random_range(0..250));
        let priorities = [Priority::Urgent, Priority::Normal, Priority::Background];
        for (topic, priority) in (1..).zip(priorities) {
            cluster.publish(0, topic, &[topic as u8; 5000], priority);
        }
        cluster.run(1 + cut_off_ms, spare_all_but_2);
        cluster.run(60_000, |now_ms, packet| {
            (now_ms + phase_ms) % period_ms < period_ms / 5 || spare_all_but_2(now_ms, packet)
        });
        assert_eq!(cluster.list_messages(2).len(), 3, "{cut_off_ms}, {period_ms}, {phase_ms} ms");
    }
}

/// The victim is heard all the time, so an acknowledgement reports each loss a round trip after a window.
/// Some periods are multiples of the link's timers or of the steps, and their phases cover one step.
#[test]
fn short_inbound_windows_deliver_every_needed_message() {
    let first_phase_ms = create_rng().random_range(0..250);
    for (period_ms, offset_ms) in [80, 125, 165, 250]
        .into_iter()
        .flat_map(|period_ms| (0..20).step_by(4).map(move |offset_ms| (period_ms, offset_ms)))
    {
        let (mut cluster, phase_ms) =
            (Cluster::start_connected(3, 1400), first_phase_ms + offset_ms);
        let is_delivered = |now_ms, packet: &mut Packet| {
            packet.recipient != 2 || (now_ms + phase_ms) % period_ms < 15
        };
        let run_steps = |cluster: &mut Cluster, step_count| {
            for _ in 0..step_count {
                [0, 2].into_iter().for_each(|x| cluster.publish(x, 0, b"vote", Priority::Urgent));
                cluster.run(20, is_delivered);
            }
        };
        run_steps(&mut cluster, 150);
        for (topic, priority) in (1..).zip([Priority::Normal, Priority::Background]) {
            cluster.publish(0, topic, &[topic as u8; 5000], priority);
        }
        run_steps(&mut cluster, 3000);
        let count = cluster.list_messages(2).iter().filter(|message| message.len() == 5000).count();
        assert_eq!(count, 2, "a message missed every window: {period_ms}, {phase_ms} ms");
    }
}

/// Each trial loses a message and its repairs, and then pauses the peer for about 7 overdue intervals.
#[test]
fn silent_peer_gets_few_overdue_repeats() {
    const TRIAL_COUNT: usize = 100;
    let has_message = |packet: &Packet| packet.recipient == 2 && packet.bytes.len() > 1000;
    let mut repeat_count = 0;
    for _ in 0..TRIAL_COUNT {
        let mut cluster = Cluster::start_connected(3, 1400);
        cluster.publish(0, 1, &[1; 1000], Priority::Background);
        for _ in 0..5 {
            cluster.publish(0, 0, b"vote", Priority::Urgent);
            cluster.run(20, |_, packet| !has_message(packet));
        }
        cluster.run(100, spare_all_but_2);
        cluster.run(1600, |now_ms, packet| {
            repeat_count += usize::from(has_message(packet));
            spare_all_but_2(now_ms, packet)
        });
    }
    assert!((1..2 * TRIAL_COUNT).contains(&repeat_count), "{repeat_count} overdue repeats");
}

#[test]
fn link_is_intermittent_while_cut_offs_follow_each_other() {
    let mut cluster = Cluster::start_connected(3, 1400);
    for _ in 0..2 {
        run_cut_off(&mut cluster, 150);
        cluster.publish(2, 0, b"vote", Priority::Urgent);
        cluster.run(1, |_, _| true);
        cluster.run(DELAY_MS, spare_all_but_2);
    }
    assert_eq!(cluster.get_connectivity(0, 2), Connectivity::Intermittent);
    cluster.run(600, |_, _| true);
    assert_eq!(cluster.get_connectivity(0, 2), Connectivity::Responsive);
}

/// Validator 0 shares a link between both directions, of which it needs about two thirds, and loses nine
/// tenths of it for 2 s. Returns the time from then until the link last drops a packet, within 10 s.
fn measure_congestion_ms() -> u64 {
    const VALIDATOR_COUNT: usize = 16;
    const LINK_BYTES_PER_MS: usize = 4000;
    const QUEUE_BYTES: usize = 60 * LINK_BYTES_PER_MS;
    let mut cluster = Cluster::start_connected(VALIDATOR_COUNT, 1400);
    let (mut queued_bytes, mut dropped_at_ms) = (0, 0u64);
    for time_ms in 0..13_000 {
        let step = time_ms / 48;
        let (sender, topic) = (time_ms as usize % 48, 1 + step as u32);
        if let Some(endpoint) = cluster.endpoints.get_mut(sender) {
            let get_priority = |old| match old {
                0 => Some(Priority::Urgent),
                _ => (old + 8 > topic).then_some(Priority::Normal),
            };
            endpoint.update_priorities(get_priority);
            cluster.publish(sender, 0, &[0; 1000], Priority::Urgent);
            cluster.publish(sender, topic, &[0; 3000], Priority::Normal);
        }
        let divisor = if (1000..3000).contains(&time_ms) { 10 } else { 1 };
        queued_bytes = usize::saturating_sub(queued_bytes, LINK_BYTES_PER_MS / divisor);
        cluster.run(1, |_, packet| {
            if packet.sender != 0 && packet.recipient != 0 {
                return true;
            }
            let has_room = queued_bytes + packet.bytes.len() <= QUEUE_BYTES;
            match has_room {
                true => queued_bytes += packet.bytes.len(),
                false => dropped_at_ms = time_ms,
            }
            has_room
        });
        cluster.delivered.clear();
    }
    dropped_at_ms.saturating_sub(3000)
}

#[test]
fn repeats_do_not_keep_a_link_congested() {
    let times_ms = [(); 2].map(|()| measure_congestion_ms());
    assert!(times_ms.iter().all(|time_ms| *time_ms < 3000), "congested for {times_ms:?} ms");
}

/// Sends 20 messages in 1 s to a peer that answers nothing, and asserts that none is repeated.
/// Returns the number of heartbeats.
fn count_heartbeats_to_late_peer() -> usize {
    let mut cluster = Cluster::start_connected(3, 60_000);
    let (mut message_lengths, mut heartbeat_times_ms) = (Vec::new(), Vec::new());
    for step in 1..=20 {
        cluster.publish(0, step, &[0; 5000], Priority::Normal);
        cluster.run(50, |now_ms, packet| {
            match (packet.sender, packet.recipient, packet.bytes.len()) {
                (0, 2, 0..100) => heartbeat_times_ms.push(now_ms),
                (0, 2, length) => message_lengths.push(length / 1000 * 1000),
                _ => {}
            }
            packet.sender != 2
        });
    }
    assert_eq!(message_lengths, [5000; 20]);
    // The jitter shortens the heartbeat's interval of 250 ms by at most half.
    let is_spaced = heartbeat_times_ms.is_sorted_by(|first_ms, next_ms| first_ms + 125 <= *next_ms);
    assert!(is_spaced, "heartbeats at {heartbeat_times_ms:?} ms");
    heartbeat_times_ms.len()
}

#[test]
fn peer_that_is_only_late_gets_few_repeats() {
    let heartbeat_count: usize = (0..50).map(|_| count_heartbeats_to_late_peer()).sum();
    assert!(heartbeat_count <= 50 * 5, "{heartbeat_count} heartbeats in 50 s");
}

#[test]
fn retired_message_is_not_repeated() {
    let mut cluster = Cluster::start_connected(2, 1400);
    cluster.publish(0, 1, b"old", Priority::Urgent);
    cluster.publish(0, 2, b"new", Priority::Urgent);
    cluster.run(50, |_, _| false);
    cluster.endpoints[0].update_priorities(|topic| (topic == 2).then_some(Priority::Urgent));
    cluster.run(1000, |_, _| true);
    assert_eq!(cluster.list_messages(1), [b"new"]);
}

#[test]
fn restarted_peer_gets_the_live_messages_again_and_replays_change_nothing() {
    let mut cluster = Cluster::start_connected(2, 1400);
    cluster.publish(0, 1, b"live", Priority::Background);
    let mut captured = Vec::new();
    cluster.run(600, |_, packet| {
        captured.extend((packet.sender == 1).then(|| packet.clone()));
        true
    });
    cluster.endpoints[1] = create_endpoint(1, 2);
    cluster.run(200, |_, _| true);
    assert_eq!(cluster.list_messages(1), [b"live", b"live"]);
    assert!(
        !captured.is_empty()
            && !captured.iter().any(|packet| cluster.deliver_packet(packet).is_fresh)
    );
    cluster.run(600, |_, _| true);
    assert_eq!(cluster.endpoints[0].get_link_status(0, 1).retransmitted_bytes, 4);
    assert_eq!(cluster.get_connectivity(0, 1), Connectivity::Responsive);
}

/// Returns the packets and bytes a second that validator 0 sends to the others while it publishes
/// 100 KB/s. All peers but the first acknowledge only the newest packet, and only during `honest_ms` of each second.
fn measure_feigned_loss(validator_count: usize, honest_ms: u64) -> (usize, usize) {
    let mut cluster = Cluster::start_connected(validator_count, 60_000);
    let (mut packet_count, mut byte_count) = (0, 0);
    for step in 1..=200 {
        cluster.publish(0, step, &[0; 5000], Priority::Normal);
        cluster.run(50, |now_ms, packet| {
            if packet.sender > 1 {
                feign_loss(&mut packet.bytes, now_ms % 1000 < honest_ms);
            }
            if packet.sender == 0 && packet.recipient > 1 && step > 100 {
                (packet_count, byte_count) = (packet_count + 1, byte_count + packet.bytes.len());
            }
            true
        });
    }
    (packet_count / 5, byte_count / 5)
}

#[test]
fn peers_that_feign_loss_draw_bounded_traffic() {
    let (packet_count, byte_count) = measure_feigned_loss(3, 100);
    assert!((30..70).contains(&packet_count), "{packet_count} packets/s");
    assert!((400_000..600_000).contains(&byte_count), "{byte_count} bytes/s");
    // 12 such peers share the repeats of 4 links.
    let (packet_count, _) = measure_feigned_loss(14, 100);
    assert!(packet_count < 4 * 70 + 12 * 25, "{packet_count} packets/s");
    let (packet_count, _) = measure_feigned_loss(3, 0);
    assert!(packet_count < 60, "{packet_count} packets/s to a dormant peer");
}

#[test]
fn link_shrinks_its_packets_when_the_path_drops_large_ones() {
    let mut cluster = Cluster::start_connected(2, 9000);
    cluster.publish(0, 1, &[1; 5000], Priority::Normal);
    cluster.run(4000, |_, packet| packet.bytes.len() <= 1400);
    assert_eq!(cluster.list_messages(1), [&[1; 5000]]);
}

#[test]
fn link_shrinks_its_packets_when_the_path_drops_full_packets_of_small_messages() {
    let mut cluster = Cluster::start_connected(2, 1450);
    (1..=6).for_each(|topic| cluster.publish(0, topic, &[topic as u8; 600], Priority::Urgent));
    cluster.run(4000, |_, packet| packet.bytes.len() <= 1370);
    assert_eq!(cluster.list_messages(1).len(), 6);
}

/// Publishes 2,000 bytes every 20 ms and 6,000 every 100 ms, over a path of `path_bytes`. Returns the
/// lengths of the packets that were sent.
fn run_mixed_sizes(cluster: &mut Cluster, duration_ms: u64, path_bytes: usize) -> Vec<usize> {
    let mut lengths = Vec::new();
    for _ in 0..duration_ms / 20 {
        let length = if cluster.now_ms.is_multiple_of(100) { 6000 } else { 2000 };
        cluster.publish(0, cluster.now_ms as u32, &vec![1; length], Priority::Normal);
        cluster.run(20, |_, packet| {
            lengths.push(packet.bytes.len());
            packet.bytes.len() <= path_bytes
        });
    }
    lengths
}

#[test]
fn link_follows_a_path_that_carries_medium_packets_and_later_large_ones() {
    let mut cluster = Cluster::start_connected(2, 9000);
    run_mixed_sizes(&mut cluster, 4000, 4000);
    let lengths = run_mixed_sizes(&mut cluster, 4000, 4000);
    let dropped_count = lengths.iter().filter(|&&length| length > 4000).count();
    assert!(dropped_count <= 5, "{dropped_count} packets were too large");
    run_mixed_sizes(&mut cluster, 4000, 9000);
    let lengths = run_mixed_sizes(&mut cluster, 1000, 9000);
    assert!(lengths.iter().filter(|&&length| length > 6000).count() >= 10, "{lengths:?}");
    cluster.run(100, |_, _| true);
    assert_eq!(cluster.list_messages(1).len(), 13_000 / 20);
}

/// The peer acknowledges every probe, so the link lifts its limit and soon sets it again.
#[test]
fn peer_that_acknowledges_only_probes_and_small_packets_draws_few_probes() {
    let (mut cluster, mut probe_count) = (Cluster::start_connected(2, 60_000), 0);
    for step in 0..1000 {
        let length = if step % 2 == 0 { 2000 } else { 100 };
        cluster.publish(0, 0, &vec![0; length], Priority::Normal);
        cluster.run(10, |_, packet| {
            let is_probe = packet.bytes.len() == 60_000;
            probe_count += usize::from(is_probe);
            is_probe || packet.bytes.len() <= 1400
        });
    }
    assert!((1..=5).contains(&probe_count), "{probe_count} probes in 10 s");
}

/// Each cut-off loses the largest packet so far, but also one of a size that arrives.
#[test]
fn cut_offs_do_not_limit_the_packet_size() {
    let mut cluster = Cluster::start_connected(2, 60_000);
    for _ in 0..10 {
        for (length, is_delivered) in [(20_000, false), (2000, false), (2000, true)] {
            cluster.publish(0, 0, &vec![0; length], Priority::Normal);
            cluster.run(5, |_, packet| {
                assert!(packet.bytes.len() < 60_000, "the link probes its packet size");
                is_delivered
            });
        }
        cluster.run(200, |_, _| true);
    }
}

#[test]
fn link_shrinks_its_packets_when_a_lossy_path_drops_large_ones() {
    let (mut cluster, mut rng) = (Cluster::start_connected(2, 9000), create_rng());
    cluster.publish(0, 1, &[1; 5000], Priority::Normal);
    for _ in 0..2000 {
        cluster.publish(0, 0, b"vote", Priority::Urgent);
        cluster.run(10, |_, packet| packet.bytes.len() <= 1400 && rng.random_bool(0.3));
    }
    assert!(cluster.list_messages(1).contains(&&[1; 5000][..]));
}

/// After each packet to the restarted validator 1, the attacker replays those of 8 dead processes.
#[test]
fn replays_of_old_incarnations_do_not_keep_a_restarted_peer_unheard() {
    let (mut cluster, mut captured) = (Cluster::start(2, 1400), Vec::new());
    for _ in 0..8 {
        cluster.run(1, |_, packet| {
            captured.extend((packet.sender == 0).then(|| packet.clone()));
            true
        });
        cluster.endpoints[0] = create_endpoint(0, 2);
    }
    cluster.run(1000, |_, _| true);
    cluster.endpoints[1] = create_endpoint(1, 2);
    for step in 0..300 {
        cluster.publish(0, 0, &[step as u8], Priority::Urgent);
        for _ in 0..33 {
            let due_ms = cluster.now_ms;
            if let Some((_, packet)) = cluster.in_flight.pop_front_if(|x| x.0 <= due_ms) {
                cluster.deliver_packet(&packet);
                captured.iter().for_each(|replay| _ = cluster.deliver_packet(replay));
            }
            cluster.in_flight.iter_mut().for_each(|(at_ms, _)| *at_ms = (*at_ms).max(due_ms + 1));
            cluster.run(1, |_, _| true);
        }
    }
    let states = [cluster.get_connectivity(0, 1), cluster.get_connectivity(1, 0)];
    assert_eq!(states, [Connectivity::Responsive; 2]);
}

/// Delays without loss lengthen the timeout to 2 s, so only a heartbeat or a new message reveals the gap.
#[test]
fn cut_off_after_long_delays_is_repaired_by_the_next_heartbeat_or_message() {
    for (has_next_message, max_delay_ms) in [(false, 350), (true, 0)] {
        let mut cluster = Cluster::start_connected(2, 1400);
        cluster.delay_ms = 800;
        cluster.run(8000, |_, _| true);
        cluster.in_flight.clear();
        cluster.delay_ms = DELAY_MS;
        cluster.publish(0, 1, b"vote", Priority::Urgent);
        cluster.run(150, |_, _| false);
        if has_next_message {
            cluster.publish(0, 2, b"next", Priority::Normal);
        }
        cluster.run(max_delay_ms + 3 * DELAY_MS + 100, |_, _| true);
        assert!(cluster.list_messages(1).contains(&&b"vote"[..]), "{has_next_message}");
    }
}

#[test]
fn status_follows_the_newest_packet_and_ignores_replays() {
    let (mut cluster, mut captured) = (Cluster::start_connected(2, 1400), Vec::new());
    let get_status = |cluster: &Cluster| cluster.endpoints[1].get_link_status(0, 0).peer_status;
    cluster.endpoints[0].set_own_status(7);
    cluster.run(1000, |_, packet| {
        captured.push(packet.clone());
        true
    });
    assert_eq!(get_status(&cluster), Some(7));

    cluster.endpoints[0] = create_endpoint(0, 2);
    cluster.endpoints[0].set_own_status(u32::MAX);
    cluster.run(1000, |_, _| true);
    for packet in &captured {
        cluster.deliver_packet(packet);
        assert_eq!(get_status(&cluster), Some(u32::MAX));
    }
}

#[test]
fn urgent_message_reaches_every_link_before_any_gets_a_large_one() {
    let mut cluster = Cluster::start_connected(5, 1400);
    cluster.publish(0, 1, &[1; 20_000], Priority::Optional);
    cluster.publish(0, 2, &[2; 100], Priority::Urgent);
    let mut has_urgent = Vec::new();
    cluster.run(1, |_, packet| {
        let contains = |byte| packet.bytes.windows(100).any(|window| window == [byte; 100]);
        if packet.sender == 0 && (contains(1) || contains(2)) {
            has_urgent.push(contains(2));
        }
        true
    });
    assert_eq!(has_urgent[..5], [true, true, true, true, false]);
    cluster.run(2 * DELAY_MS, |_, _| true);
    assert_eq!(cluster.delivered.len(), 8);
}
