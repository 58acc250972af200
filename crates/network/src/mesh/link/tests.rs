//! Two links on a seeded network with loss, duplication, reordering, outages and pauses.

use std::collections::BTreeMap;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::packet::{Ack, Header};
use super::parity::Prefix;
use super::*;

const DRAIN_INTERVAL_MS: u64 = 4;
const STAMP_BYTES: usize = 24;

/// Identifies a frame, and is repeated to fill it.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, borsh::BorshSerialize, borsh::BorshDeserialize,
)]
struct Stamp {
    stream_index: u64,
    frame_index: u64,
    queued_at_ms: u64,
}

/// Checks that frames are a gapless prefix of each stream, with streams in order.
fn is_valid_successor(previous: Option<Stamp>, next: Stamp) -> bool {
    match previous {
        Some(previous) if next.stream_index <= previous.stream_index => {
            next.stream_index == previous.stream_index
                && next.frame_index == previous.frame_index + 1
        }
        _ => next.frame_index == 0,
    }
}

fn build_frame(stamp: Stamp, frame_bytes: usize) -> Vec<u8> {
    let mut frame = borsh::to_vec(&stamp).unwrap().repeat(frame_bytes / STAMP_BYTES + 1);
    frame.truncate(frame_bytes.max(STAMP_BYTES));
    frame
}

/// The application of one side: a frame per tick, and one on each `LinkUp`.
#[derive(Default)]
struct Application {
    next: Stamp,
    received: Option<Stamp>,
    is_state_due: bool,
    down_count: u64,
    max_delay_ms: u64,
}

impl Application {
    fn handle_event(&mut self, now_ms: u64, event: MeshEvent<'_>) {
        match event {
            MeshEvent::Frame(_, frame) => {
                let stamp = borsh::from_slice(&frame[..STAMP_BYTES]).unwrap();
                assert!(
                    is_valid_successor(self.received, stamp),
                    "{stamp:?} after {:?}",
                    self.received
                );
                assert!(frame == build_frame(stamp, frame.len()), "{stamp:?} is corrupt");
                self.received = Some(stamp);
                self.max_delay_ms = self.max_delay_ms.max(now_ms - stamp.queued_at_ms);
            }
            MeshEvent::LinkUp(_) => {
                self.next = Stamp { stream_index: self.next.stream_index + 1, ..Stamp::default() };
                self.is_state_due = true;
            }
            MeshEvent::LinkDown(_) => self.down_count += 1,
        }
    }
}

struct Node {
    link: Link,
    application: Application,
    /// Packet numbers and plaintexts, by arrival time and order of transmission.
    inbox: BTreeMap<(u64, u64), (u64, Vec<u8>)>,
    clock_offset_us: u64,
    drained_at_us: u64,
    next_drain_ms: u64,
    next_tick_ms: u64,
    is_paused: bool,
    is_output_dropped: bool,
    packet_count: u64,
    sent_bytes: u64,
    retransmission_count: u64,
    parity_count: u64,
}

#[derive(Clone, Copy)]
struct Scenario {
    round_trip_ms: u64,
    tick_ms: u64,
    max_frame_bytes: usize,
    route_packet_bytes: usize,
    /// Larger packets are dropped.
    path_packet_bytes: usize,
    loss_rate: f64,
    duplication_rate: f64,
    jitter_ms: u64,
    /// The longest time between a tick's last drain and its flush.
    busy_ms: u64,
    /// The packets that a paused node holds before it drops further ones.
    paused_inbox_limit: usize,
}

const DEFAULT: Scenario = Scenario {
    round_trip_ms: 80,
    tick_ms: 50,
    max_frame_bytes: 10_000,
    route_packet_bytes: 1420,
    path_packet_bytes: usize::MAX,
    loss_rate: 0.0,
    duplication_rate: 0.0,
    jitter_ms: 0,
    busy_ms: 0,
    paused_inbox_limit: usize::MAX,
};

struct Simulation {
    scenario: Scenario,
    random: ChaCha8Rng,
    now_ms: u64,
    nodes: [Node; 2],
}

impl Simulation {
    /// Returns a simulation that has run for about a second.
    fn start(seed: u64, scenario: Scenario) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let timing = LinkTiming::new(scenario.round_trip_ms, DRAIN_INTERVAL_MS);
        let nodes = [1, 0].map(|peer_index| Node {
            link: Link::new(peer_index, timing),
            application: Application::default(),
            inbox: BTreeMap::new(),
            clock_offset_us: random.random_range(0..1 << 40),
            drained_at_us: 0,
            next_drain_ms: random.random_range(0..DRAIN_INTERVAL_MS),
            next_tick_ms: random.random_range(0..scenario.tick_ms),
            is_paused: false,
            is_output_dropped: false,
            packet_count: 0,
            sent_bytes: 0,
            retransmission_count: 0,
            parity_count: 0,
        });
        let duration_ms = random.random_range(1000..1100);
        let mut simulation = Self { scenario, random, now_ms: 0, nodes };
        simulation.run_for(duration_ms);
        simulation
    }

    fn run_for(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms {
            self.now_ms += 1;
            (0..2).for_each(|index| self.step_node(index));
        }
    }

    fn read_clock(&self, index: usize) -> LinkClock {
        let node = &self.nodes[index];
        LinkClock {
            now_us: 1000 * self.now_ms + node.clock_offset_us,
            drained_at_us: node.drained_at_us,
        }
    }

    fn step_node(&mut self, index: usize) {
        let now_ms = self.now_ms;
        if self.nodes[index].is_paused {
            return;
        }
        if now_ms >= self.nodes[index].next_drain_ms {
            self.drain_inbox(index);
        }
        let node = &mut self.nodes[index];
        let is_tick = now_ms >= node.next_tick_ms;
        if is_tick {
            node.next_tick_ms = now_ms + self.scenario.tick_ms;
        } else if now_ms + self.scenario.busy_ms == node.next_tick_ms && self.random.random() {
            node.next_drain_ms = node.next_tick_ms + 1;
        }
        if std::mem::take(&mut node.application.is_state_due) || is_tick {
            let frame_bytes = self.random.random_range(0..=self.scenario.max_frame_bytes);
            self.send_frame(index, frame_bytes);
        }
    }

    fn drain_inbox(&mut self, index: usize) {
        let (now_ms, mut clock) = (self.now_ms, self.read_clock(index));
        let node = &mut self.nodes[index];
        let mut handle_event = |event: MeshEvent<'_>| node.application.handle_event(now_ms, event);
        while let Some(entry) = node.inbox.first_entry().filter(|entry| entry.key().0 <= now_ms) {
            let (number, plaintext) = entry.remove();
            node.link.handle_packet(clock, number, &plaintext, &mut handle_event);
        }
        if clock.now_us > clock.drained_at_us + SILENCE_US {
            node.link.request_resend();
        }
        (clock.drained_at_us, node.drained_at_us) = (clock.now_us, clock.now_us);
        node.link.handle_timeout(clock, &mut handle_event);
        node.next_drain_ms = now_ms + DRAIN_INTERVAL_MS;
        self.send_packets(index);
    }

    fn send_frame(&mut self, index: usize, frame_bytes: usize) {
        let now_us = self.read_clock(index).now_us;
        let node = &mut self.nodes[index];
        let frame =
            build_frame(Stamp { queued_at_ms: self.now_ms, ..node.application.next }, frame_bytes);
        node.application.next.frame_index += 1;
        node.link.queue_frame(now_us, &[&frame[..5], &frame[5..]], &mut FrameEncoder::default());
        node.link.release_frames(now_us);
        self.send_packets(index);
    }

    fn send_packets(&mut self, index: usize) {
        let (clock, scenario) = (self.read_clock(index), self.scenario);
        let [node, peer] = self.nodes.get_disjoint_mut([index, 1 - index]).unwrap();
        let packet_bytes = node.link.limit_packet_bytes(scenario.route_packet_bytes);
        let mut packet = Vec::new();
        while let Some(transmit) = node.link.poll_transmit(clock, packet_bytes, &mut packet) {
            assert!(packet.len() <= packet_bytes);
            node.packet_count += 1;
            node.sent_bytes += packet.len() as u64;
            node.retransmission_count += u64::from(transmit.content == Content::Retransmission);
            node.parity_count += u64::from(transmit.content == Content::Parity);
            let is_lost = node.is_output_dropped
                || packet.len() > scenario.path_packet_bytes
                || self.random.random_bool(scenario.loss_rate);
            let copy_count = 1 + u64::from(self.random.random_bool(scenario.duplication_rate));
            for copy_index in (0..copy_count).filter(|_| !is_lost) {
                let delay_ms =
                    scenario.round_trip_ms / 2 + self.random.random_range(0..=scenario.jitter_ms);
                let key = (self.now_ms + delay_ms + 300 * copy_index, transmit.number);
                if !peer.is_paused || peer.inbox.len() < scenario.paused_inbox_limit {
                    peer.inbox.insert(key, (transmit.number, packet.clone()));
                }
            }
            packet.clear();
        }
    }

    fn cut_off_for(&mut self, duration_ms: u64) {
        self.nodes.iter_mut().for_each(|node| node.is_output_dropped = true);
        self.run_for(duration_ms);
        self.nodes.iter_mut().for_each(|node| node.is_output_dropped = false);
    }

    fn pause_for(&mut self, duration_ms: u64) {
        self.nodes[0].is_paused = true;
        self.run_for(duration_ms);
        self.nodes[0].is_paused = false;
    }

    /// Runs for `limit_ms`, and asserts that each side then has all frames that the other had
    /// queued before, or a later frame.
    fn assert_caught_up_within(&mut self, limit_ms: u64, label: &str) {
        let queued = [0, 1].map(|index| self.nodes[index].application.next);
        let were_up = [0, 1].map(|index| self.nodes[index].link.is_up());
        self.run_for(limit_ms);
        for index in 0..2 {
            let received = self.nodes[1 - index].application.received.unwrap();
            let is_current = received.stream_index > queued[index].stream_index
                || (were_up[index]
                    && received.stream_index == queued[index].stream_index
                    && received.frame_index + 1 >= queued[index].frame_index);
            assert!(
                is_current,
                "{label}: node {index} queued {:?}, peer has {received:?}",
                queued[index]
            );
        }
    }

    fn count_link_downs(&self) -> u64 {
        self.nodes.iter().map(|node| node.application.down_count).sum()
    }
}

fn list_timing_scenarios() -> impl Iterator<Item = (u64, Scenario)> {
    (0..90).map(|seed| {
        let (round_trip_ms, tick_ms) = ([0, 20, 80][seed % 3], [20, 50, 70][seed / 3 % 3]);
        (seed as u64, Scenario { round_trip_ms, tick_ms, ..DEFAULT })
    })
}

#[test]
fn order_checker_rejects_gaps_repeats_and_old_streams() {
    let build_stamp =
        |(stream_index, frame_index)| Stamp { stream_index, frame_index, queued_at_ms: 0 };
    let cases = [
        ((2, 6), true),
        ((3, 0), true),
        ((2, 7), false),
        ((2, 5), false),
        ((3, 1), false),
        ((1, 0), false),
    ];
    for (next, expected) in cases {
        assert_eq!(is_valid_successor(Some(build_stamp((2, 5))), build_stamp(next)), expected);
    }
}

#[test]
fn rejoins_within_50_ms_and_one_round_trip() {
    for (seed, scenario) in list_timing_scenarios() {
        for duration_ms in [150, 400, 600, 650, 700, 750, 800, 2000, 30_000] {
            for apply_fault in [Simulation::cut_off_for, Simulation::pause_for] {
                let mut simulation = Simulation::start(seed, scenario);
                apply_fault(&mut simulation, duration_ms);
                let label = format!("seed {seed}, {duration_ms} ms");
                simulation.assert_caught_up_within(50 + scenario.round_trip_ms, &label);
                simulation.run_for(1000);
                assert!(duration_ms > 600 || simulation.count_link_downs() == 0, "{label}");
            }
        }
    }
}

#[test]
fn rejoins_after_pause_that_overflows_the_socket() {
    for (seed, scenario) in list_timing_scenarios() {
        for duration_ms in [150, 400, 2000] {
            let mut simulation =
                Simulation::start(seed, Scenario { paused_inbox_limit: 8, ..scenario });
            simulation.pause_for(duration_ms);
            simulation.assert_caught_up_within(
                50 + scenario.round_trip_ms,
                &format!("seed {seed}, {duration_ms} ms"),
            );
        }
    }
}

#[test]
fn rejoins_in_every_period_of_an_alternating_cut_off() {
    for (seed, scenario) in list_timing_scenarios() {
        let mut simulation = Simulation::start(seed, scenario);
        let limit_ms = 50 + scenario.round_trip_ms;
        for period_index in 0..30 {
            simulation.cut_off_for(150);
            simulation
                .assert_caught_up_within(limit_ms, &format!("seed {seed}, period {period_index}"));
            simulation.run_for(150 - limit_ms);
        }
        assert_eq!(simulation.count_link_downs(), 0, "seed {seed}");
    }
}

#[test]
fn busy_peer_causes_no_retransmission_or_extra_packets() {
    for (seed, scenario) in list_timing_scenarios() {
        let scenario = Scenario {
            busy_ms: 30.min(scenario.tick_ms - 5),
            route_packet_bytes: 60_000,
            ..scenario
        };
        let mut simulation = Simulation::start(seed, scenario);
        let packet_count = simulation.nodes[0].packet_count;
        simulation.run_for(100 * scenario.tick_ms);
        assert_eq!(simulation.nodes[0].packet_count - packet_count, 100, "seed {seed}");
        assert_eq!(simulation.nodes[0].retransmission_count, 0, "seed {seed}");
    }
}

#[test]
fn carries_large_frames_under_one_percent_loss() {
    for seed in 0..5 {
        let scenario = Scenario { loss_rate: 0.01, max_frame_bytes: 300_000, ..DEFAULT };
        let mut simulation = Simulation::start(seed, scenario);
        simulation.run_for(10_000);
        let node = &simulation.nodes[0];
        assert_eq!(simulation.count_link_downs(), 0);
        assert!(node.retransmission_count < node.packet_count / 50, "seed {seed}");
        assert!(node.application.max_delay_ms < 500, "{}", node.application.max_delay_ms);
    }
}

#[test]
fn delivers_stream_prefixes_under_random_faults() {
    for seed in 0..100 {
        let scenario = Scenario {
            loss_rate: 0.1,
            duplication_rate: 0.1,
            jitter_ms: seed % 40,
            max_frame_bytes: [100, 40_000][seed as usize % 2],
            ..DEFAULT
        };
        let mut simulation = Simulation::start(seed, scenario);
        for _ in 0..12 {
            for node in &mut simulation.nodes {
                node.is_paused = simulation.random.random_bool(0.2);
                node.is_output_dropped = simulation.random.random_bool(0.3);
            }
            let duration_ms = simulation.random.random_range(1..1200);
            simulation.run_for(duration_ms);
        }
        simulation.scenario = DEFAULT;
        simulation
            .nodes
            .iter_mut()
            .for_each(|node| (node.is_paused, node.is_output_dropped) = (false, false));
        simulation.assert_caught_up_within(1500, &format!("seed {seed}"));
    }
}

#[test]
fn parity_keeps_frames_intact_under_loss_duplication_and_reordering() {
    for seed in 0..60 {
        let scenario = Scenario {
            loss_rate: 0.03,
            duplication_rate: [0.0, 0.01][seed as usize % 2],
            jitter_ms: seed % 20,
            tick_ms: 10,
            max_frame_bytes: [100, 5000, 80_000][seed as usize % 3],
            ..DEFAULT
        };
        let mut simulation = Simulation::start(seed, scenario);
        simulation.run_for(2000);
        simulation.assert_caught_up_within(1500, &format!("seed {seed}"));
        assert!(simulation.nodes[0].parity_count > 0, "seed {seed}");
    }
}

#[test]
fn trailer_reveals_lost_frame_within_one_round_trip() {
    for (seed, scenario) in list_timing_scenarios() {
        let scenario = Scenario { route_packet_bytes: 60_000, max_frame_bytes: 100, ..scenario };
        let mut simulation =
            Simulation::start(seed, Scenario { loss_rate: 0.05, tick_ms: 50, ..scenario });
        simulation.run_for(10_000);
        simulation.scenario = Scenario { tick_ms: 10_000, path_packet_bytes: 1000, ..scenario };
        simulation.run_for(500);
        simulation.send_frame(0, 5000);
        simulation.scenario.path_packet_bytes = usize::MAX;
        let limit_ms = 3 * (scenario.round_trip_ms / 2 + DRAIN_INTERVAL_MS);
        simulation.assert_caught_up_within(limit_ms, &format!("seed {seed}"));
    }
}

#[test]
fn delivers_largest_frame() {
    let mut simulation = Simulation::start(0, Scenario { loss_rate: 0.01, ..DEFAULT });
    simulation.send_frame(0, MAX_FRAME_BYTES);
    simulation.assert_caught_up_within(2000, "largest frame");
    assert_eq!(simulation.count_link_downs(), 0);
}

#[test]
fn shrinks_packets_on_path_with_smaller_mtu() {
    for (route_packet_bytes, path_packet_bytes) in [(60_000, 1420), (60_000, 1200), (1422, 1300)] {
        let mut simulation =
            Simulation::start(0, Scenario { route_packet_bytes, path_packet_bytes, ..DEFAULT });
        simulation.run_for(3000);
        simulation.assert_caught_up_within(50, &format!("path of {path_packet_bytes} bytes"));
    }
}

#[test]
fn backlog_overflow_restarts_stream() {
    let mut simulation = Simulation::start(0, DEFAULT);
    (0..3).for_each(|_| simulation.send_frame(0, MAX_FRAME_BYTES));
    assert_eq!(simulation.nodes[0].link.get_retained_bytes(), 0);
    simulation.assert_caught_up_within(500, "overflow");
    assert_eq!(simulation.count_link_downs(), 1);
}

#[test]
fn replayed_packets_do_not_keep_link_up() {
    let mut simulation = Simulation::start(0, DEFAULT);
    simulation.send_frame(1, 100);
    let (_, packet) = simulation.nodes[0].inbox.last_key_value().unwrap();
    let replays: Vec<_> =
        (0..200).map(|index| ((simulation.now_ms + 50 + 10 * index, 0), packet.clone())).collect();
    simulation.nodes[0].inbox.extend(replays);
    simulation.cut_off_for(2000);
    assert!(!simulation.nodes[0].link.is_up());
}

#[test]
fn lying_peer_causes_bounded_traffic_memory_and_restarts() {
    for seed in 0..20 {
        let mut simulation = Simulation::start(seed, DEFAULT);
        simulation.nodes[1].is_paused = true;
        let sent_bytes = simulation.nodes[0].sent_bytes;
        let mut next_offset = 0;
        for number in 1000..6000 {
            let random = &mut simulation.random;
            next_offset += seed % 2 * random.random_range(0..200);
            let ack = Ack {
                largest_number: u64::MAX,
                horizon_us: random.random(),
                next_offset,
                ranges: vec![],
                loss_permille: random.random(),
                has_reordering: random.random(),
            };
            let header = Header {
                stream_start: random.random_range(0..number),
                data_offset: random.random_range(0..2 * number),
                is_ack_urgent: true,
                is_receiver_silent: random.random(),
                ack: Some(ack),
                ..Header::default()
            };
            let mut packet = borsh::to_vec(&(Prefix::Unprotected, header)).unwrap();
            let index = random.random_range(0..packet.len());
            packet[index] ^= u8::from(seed >= 10) * random.random::<u8>();
            simulation.nodes[0].inbox.insert((simulation.now_ms, number), (number, packet));
            simulation.run_for(DRAIN_INTERVAL_MS);
            assert!(simulation.nodes[0].link.get_retained_bytes() < 1 << 20, "seed {seed}");
        }
        // In 20 s the application queues about 2.2 MB.
        let node = &simulation.nodes[0];
        assert!(node.sent_bytes - sent_bytes < 20 << 20, "seed {seed}: {}", node.sent_bytes);
        assert!(node.application.down_count <= 20_000_000 / RETENTION_US, "seed {seed}");
    }
}
