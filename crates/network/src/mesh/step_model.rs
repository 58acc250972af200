//! A sans-IO model of consensus steps over all links of a network in three sites.
//!
//! A validator broadcasts the frame of step s + 1 once it has a quorum of frames of step s and a
//! tick has passed. The Byzantine validators run their links but send no frames. Two groups are
//! cut off in turn, so every step needs all honest validators that are reachable. Each machine
//! handles its incoming and outgoing packets in one queue, at a fixed cost per packet.

use std::collections::{BTreeMap, VecDeque};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::MeshEvent;
use super::cut_off::{CutOffAction, CutOffDetector};
use super::drain_clock::DrainClock;
use super::frame::FrameEncoder;
use super::link::{Content, Link, LinkClock, LinkTiming};

const SITE_COUNT: usize = 3;
const TICK_MS: u64 = 25;
/// The time from the completion of a step to its flush.
const FSYNC_MS: u64 = 4;
/// The time in which links measure their loss. Cut-offs begin 500 ms before its end.
const WARM_UP_MS: u64 = 3000;

#[derive(Clone, Copy, Debug)]
struct Scenario {
    validator_count: usize,
    round_trip_ms: u64,
    drain_interval_ms: u64,
    frame_bytes: usize,
    packet_bytes: usize,
    /// Applies between sites.
    loss_rate: f64,
    packet_cost_us: u64,
    /// The shortest cut-off. Each lasts up to a tick longer.
    cut_off_ms: Option<u64>,
    /// Whether a victim's outgoing packets are dropped at their receivers, not at its own machine.
    is_dropped_on_arrival: bool,
    /// Whether a cut-off spares the links to Byzantine validators.
    are_byzantine_links_spared: bool,
    has_detector: bool,
    /// How long the last honest validator's machine is suspended in each second.
    suspension_ms: u64,
    duration_ms: u64,
}

const DEFAULT: Scenario = Scenario {
    validator_count: 24,
    round_trip_ms: 30,
    drain_interval_ms: 1,
    frame_bytes: 15_000,
    packet_bytes: 59_900,
    loss_rate: 0.0,
    packet_cost_us: 80,
    cut_off_ms: Some(150),
    is_dropped_on_arrival: false,
    are_byzantine_links_spared: false,
    has_detector: true,
    suspension_ms: 0,
    duration_ms: 3000,
};

/// An MTU of 1,500 bytes.
const SMALL_PACKETS: Scenario = Scenario { packet_bytes: 1422, packet_cost_us: 5, ..DEFAULT };

#[derive(Debug, Default)]
struct Totals {
    step_count: u64,
    packet_count: u64,
    empty_packet_count: u64,
    sent_bytes: u64,
    retransmitted_bytes: u64,
    parity_bytes: u64,
    announcement_count: u64,
    cut_off_count: u64,
    /// The sum of the times from the end of a cut-off until its whole group has rejoined.
    rejoin_ms: u64,
}

struct Packet {
    sender_index: usize,
    number: u64,
    plaintext: Vec<u8>,
}

struct Node {
    links: Vec<Link>,
    detector: CutOffDetector,
    /// Packets with the time at which they leave the machine's queue.
    inbox: VecDeque<(u64, Packet)>,
    queue_end_us: u64,
    /// The highest step of each validator's frames.
    steps: Vec<u64>,
    drain_clock: DrainClock,
    next_step_ms: u64,
    flush_at_ms: Option<u64>,
}

struct Model {
    scenario: Scenario,
    random: ChaCha8Rng,
    now_ms: u64,
    nodes: Vec<Node>,
    /// Receivers and packets by arrival time.
    in_flight: BTreeMap<u64, Vec<(usize, Packet)>>,
    /// The number of cut-offs that have begun.
    period_index: u64,
    period_end_ms: u64,
    /// When the latest cut-off ended and each validator's step then, until the group has rejoined.
    release: Option<(u64, Vec<u64>)>,
    totals: Totals,
}

impl Model {
    fn run_scenario(seed: u64, scenario: Scenario) -> Totals {
        let Scenario { validator_count, round_trip_ms, drain_interval_ms, .. } = scenario;
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let timing = LinkTiming::new(round_trip_ms, drain_interval_ms);
        let create_node = |own_index| Node {
            links: (0..validator_count).map(|index| Link::new(index, timing)).collect(),
            detector: CutOffDetector::new(validator_count, own_index, timing, random.random()),
            inbox: VecDeque::new(),
            queue_end_us: 0,
            steps: vec![0; validator_count],
            drain_clock: DrainClock::default(),
            next_step_ms: 200 + random.random_range(0..TICK_MS),
            flush_at_ms: None,
        };
        let nodes = (0..validator_count).map(create_node).collect();
        let (in_flight, totals) = Default::default();
        let mut model = Self {
            scenario,
            random,
            now_ms: 0,
            nodes,
            in_flight,
            period_index: 0,
            period_end_ms: WARM_UP_MS - 500,
            release: None,
            totals,
        };
        model.run_for(WARM_UP_MS);
        let first_step = model.get_quorum_step(model.get_honest_count() - 1);
        model.totals = Totals::default();
        model.run_for(scenario.duration_ms);
        let step_count = model.get_quorum_step(model.get_honest_count() - 1) - first_step;
        Totals { step_count, ..model.totals }
    }

    fn get_group_size(&self) -> usize {
        self.scenario.validator_count / 12
    }

    fn get_honest_count(&self) -> usize {
        self.scenario.validator_count - self.scenario.validator_count * 33 / 120
    }

    /// Returns the highest step of which validator `index` has a quorum of frames.
    fn get_quorum_step(&self, index: usize) -> u64 {
        let mut steps = self.nodes[index].steps[..self.get_honest_count()].to_vec();
        *steps.select_nth_unstable(self.get_group_size()).1
    }

    /// Returns whether the machine of `index` drops its packets to and from `peer_index`.
    fn is_cut_off(&self, index: usize, peer_index: usize) -> bool {
        let group_index = (index / self.get_group_size()) as u64;
        let is_spared =
            self.scenario.are_byzantine_links_spared && peer_index >= self.get_honest_count();
        self.period_index > 0 && self.period_index % 2 == group_index && !is_spared
    }

    /// Returns when a packet that enters the queue of machine `index` now leaves it.
    fn pass_queue(&mut self, index: usize) -> u64 {
        let end_us = &mut self.nodes[index].queue_end_us;
        *end_us = (*end_us).max(1000 * self.now_ms) + self.scenario.packet_cost_us;
        *end_us
    }

    fn move_attacker(&mut self) {
        if let Some(cut_off_ms) = self.scenario.cut_off_ms
            && self.now_ms >= self.period_end_ms
        {
            self.period_index += 1;
            self.period_end_ms += cut_off_ms + self.random.random_range(0..TICK_MS);
            let steps = self.nodes.iter().enumerate().map(|(index, node)| node.steps[index]);
            self.release = Some((self.now_ms, steps.collect()));
        }
    }

    /// Records the time to rejoin once the released group and the other reachable validators have
    /// each other's frames from before the release.
    fn record_rejoin(&mut self) {
        let Some((released_at_ms, sent_steps)) = &self.release else { return };
        let first_index = (self.period_index as usize + 1) % 2 * self.get_group_size();
        let has_frames = |index: usize, sender_index: usize| {
            self.nodes[index].steps[sender_index] >= sent_steps[sender_index]
        };
        let has_rejoined = (first_index..first_index + self.get_group_size()).all(|index| {
            (2 * self.get_group_size()..self.get_honest_count())
                .all(|peer_index| has_frames(index, peer_index) && has_frames(peer_index, index))
        });
        if has_rejoined || self.now_ms + 1 == self.period_end_ms {
            self.totals.cut_off_count += 1;
            self.totals.rejoin_ms += self.now_ms - released_at_ms;
            self.release = None;
        }
    }

    fn run_for(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms {
            self.now_ms += 1;
            self.move_attacker();
            self.record_rejoin();
            for (index, packet) in self.in_flight.remove(&self.now_ms).unwrap_or_default() {
                let ready_at_us = self.pass_queue(index);
                let is_dropped = self.is_cut_off(index, packet.sender_index)
                    || (self.scenario.is_dropped_on_arrival
                        && self.is_cut_off(packet.sender_index, index));
                if !is_dropped {
                    self.nodes[index].inbox.push_back((ready_at_us, packet));
                }
            }
            (0..self.nodes.len()).for_each(|index| self.run_node(index));
        }
    }

    fn read_clock(&self, index: usize) -> LinkClock {
        let drained_at_us = self.nodes[index].drain_clock.drained_at_us;
        LinkClock { now_us: 1000 * self.now_ms, drained_at_us }
    }

    fn run_node(&mut self, index: usize) {
        let now_ms = self.now_ms;
        if index == self.get_honest_count() - 1 && now_ms % 1000 < self.scenario.suspension_ms {
            let node = &mut self.nodes[index];
            node.queue_end_us = node
                .queue_end_us
                .max(1000 * (now_ms - now_ms % 1000 + self.scenario.suspension_ms));
            return;
        }
        if let Some(flush_at_ms) = self.nodes[index].flush_at_ms {
            if now_ms >= flush_at_ms {
                self.broadcast_frame(index);
            }
            return;
        }
        let node = &self.nodes[index];
        if now_ms >= node.drain_clock.started_at_us / 1000 + self.scenario.drain_interval_ms {
            self.drain_inbox(index);
        }
        if index < self.get_honest_count() && now_ms >= self.nodes[index].next_step_ms {
            let step = self.get_quorum_step(index) + 1;
            let node = &mut self.nodes[index];
            if step > node.steps[index] {
                node.steps[index] = step;
                (node.next_step_ms, node.flush_at_ms) = (now_ms + TICK_MS, Some(now_ms + FSYNC_MS));
            }
        }
    }

    fn broadcast_frame(&mut self, index: usize) {
        let (now_us, node) = (1000 * self.now_ms, &mut self.nodes[index]);
        let (step, padding) = (node.steps[index].to_le_bytes(), vec![0; self.scenario.frame_bytes]);
        let mut encoder = FrameEncoder::default();
        node.flush_at_ms = None;
        for link in &mut node.links {
            link.queue_frame(now_us, &[&step, &padding], &mut encoder);
            link.release_frames(now_us);
        }
        (0..self.nodes.len()).for_each(|peer_index| self.send_packets(index, peer_index));
    }

    /// Mirrors `Mesh::poll`.
    fn drain_inbox(&mut self, index: usize) {
        let mut clock = self.read_clock(index);
        let Node { links, detector, inbox, steps, drain_clock, .. } = &mut self.nodes[index];
        let mut handle_event = |event: MeshEvent<'_>| {
            if let MeshEvent::Frame(peer_index, frame) = event {
                steps[peer_index] = u64::from_le_bytes(*frame.first_chunk().unwrap());
            }
        };
        while let Some((_, Packet { sender_index, number, plaintext })) =
            inbox.pop_front_if(|(ready_at_us, _)| *ready_at_us <= clock.now_us)
        {
            links[sender_index].handle_packet(clock, number, &plaintext, &mut handle_event);
            detector.handle_packet(clock.now_us, sender_index);
        }
        drain_clock.record_drain(clock.now_us);
        clock.drained_at_us = drain_clock.drained_at_us;
        match self.scenario.has_detector.then(|| detector.poll_action(clock)).flatten() {
            Some(CutOffAction::Probe(peer_index)) => links[peer_index].request_ack(),
            Some(CutOffAction::Announce { since_us }) => {
                self.totals.announcement_count += 1;
                links.iter_mut().for_each(|link| link.report_cut_off(since_us));
            }
            None => {}
        }
        links.iter_mut().for_each(|link| link.handle_timeout(clock, &mut handle_event));
        (0..self.nodes.len()).for_each(|peer_index| self.send_packets(index, peer_index));
    }

    fn send_packets(&mut self, index: usize, peer_index: usize) {
        let Scenario { packet_bytes, round_trip_ms, loss_rate, .. } = self.scenario;
        let (clock, mut plaintext) = (self.read_clock(index), Vec::new());
        let is_remote = index % SITE_COUNT != peer_index % SITE_COUNT;
        let delay_ms = if is_remote { round_trip_ms / 2 } else { 1 };
        while index != peer_index
            && let Some(transmit) = self.nodes[index].links[peer_index].poll_transmit(
                clock,
                packet_bytes,
                &mut plaintext,
            )
        {
            let size_bytes = plaintext.len() as u64;
            self.totals.packet_count += 1;
            self.totals.empty_packet_count += u64::from(transmit.content == Content::Empty);
            self.totals.sent_bytes += size_bytes;
            self.totals.retransmitted_bytes +=
                size_bytes * u64::from(transmit.content == Content::Retransmission);
            self.totals.parity_bytes += size_bytes * u64::from(transmit.content == Content::Parity);
            let plaintext = std::mem::take(&mut plaintext);
            let packet = Packet { sender_index: index, number: transmit.number, plaintext };
            let is_lost = is_remote && self.random.random_bool(loss_rate);
            if self.scenario.is_dropped_on_arrival || !self.is_cut_off(index, peer_index) {
                let arrival_ms = self.pass_queue(index) / 1000 + delay_ms;
                let packets = self.in_flight.entry(arrival_ms).or_default();
                packets.extend((!is_lost).then_some((peer_index, packet)));
            }
        }
    }
}

#[test]
fn each_cut_off_ends_with_one_announcement_that_shortens_rejoining() {
    let baseline = Model::run_scenario(0, Scenario { has_detector: false, ..DEFAULT });
    let totals = Model::run_scenario(0, DEFAULT);
    assert!(totals.rejoin_ms < baseline.rejoin_ms, "{totals:?} against {baseline:?}");
    assert!(totals.announcement_count.abs_diff(2 * totals.cut_off_count) <= 2, "{totals:?}");
}

#[test]
fn each_byzantine_peer_causes_at_most_one_early_announcement() {
    let scenario = Scenario { are_byzantine_links_spared: true, duration_ms: 10_000, ..DEFAULT };
    let totals = Model::run_scenario(0, scenario);
    // Groups of 2, and 6 Byzantine peers for each of 4 victims.
    assert!(totals.announcement_count <= 2 * (totals.cut_off_count + 1) + 6 * 4, "{totals:?}");
    assert!(totals.rejoin_ms / totals.cut_off_count < 50 + scenario.round_trip_ms, "{totals:?}");
}

#[test]
fn fault_free_network_sends_no_announcement_retransmission_or_parity() {
    let totals = Model::run_scenario(0, Scenario { cut_off_ms: None, ..SMALL_PACKETS });
    assert_eq!(
        (totals.announcement_count, totals.retransmitted_bytes, totals.parity_bytes),
        (0, 0, 0)
    );
}

#[test]
fn suspended_machine_causes_no_retransmission() {
    let totals =
        Model::run_scenario(0, Scenario { cut_off_ms: None, suspension_ms: 150, ..DEFAULT });
    assert_eq!((totals.announcement_count, totals.retransmitted_bytes), (0, 0));
}

#[test]
fn one_percent_loss_barely_slows_steps_and_only_loss_causes_parity() {
    let baseline = Model::run_scenario(0, SMALL_PACKETS);
    let totals = Model::run_scenario(0, Scenario { loss_rate: 0.01, ..SMALL_PACKETS });
    assert_eq!(baseline.parity_bytes, 0);
    assert!(totals.step_count >= baseline.step_count * 85 / 100, "{totals:?} against {baseline:?}");
}

/// `SCENARIO` selects scenarios by the ends of their names, separated by semicolons.
#[test]
#[ignore = "prints the figures in docs/network.md"]
fn print_figures() {
    let base = Scenario { validator_count: 120, duration_ms: 9000, ..DEFAULT };
    let lossy = Scenario { packet_bytes: 1422, packet_cost_us: 5, loss_rate: 0.01, ..base };
    let scenarios = [
        ("no cut-off", Scenario { cut_off_ms: None, ..base }),
        ("150 ms cut-offs", base),
        ("no detector", Scenario { has_detector: false, ..base }),
        ("3 ms drains", Scenario { drain_interval_ms: 3, ..base }),
        ("Byzantine links spared", Scenario { are_byzantine_links_spared: true, ..base }),
        ("110 ms cut-offs", Scenario { cut_off_ms: Some(110), ..base }),
        ("110 ms, no detector", Scenario { cut_off_ms: Some(110), has_detector: false, ..base }),
        ("500 ms cut-offs", Scenario { cut_off_ms: Some(500), ..base }),
        ("dropped on arrival", Scenario { is_dropped_on_arrival: true, ..base }),
        (
            "dropped on arrival, no detector",
            Scenario { is_dropped_on_arrival: true, has_detector: false, ..base },
        ),
        ("80 ms round trip", Scenario { round_trip_ms: 80, ..base }),
        ("MTU 1500", Scenario { loss_rate: 0.0, ..lossy }),
        ("MTU 1500, 1% loss", lossy),
        ("MTU 1500, 1% loss, 500 ms", Scenario { cut_off_ms: Some(500), ..lossy }),
        ("MTU 1500, 1% loss, no cut-off", Scenario { cut_off_ms: None, ..lossy }),
        ("MTU 60000, 1% loss", Scenario { loss_rate: 0.01, ..base }),
    ];
    let filter = std::env::var("SCENARIO").unwrap_or_default();
    std::thread::scope(|scope| {
        let threads: Vec<_> = (scenarios.into_iter())
            .filter(|(name, _)| filter.split(';').any(|part| name.ends_with(part)))
            .map(|(name, scenario)| (name, scope.spawn(move || Model::run_scenario(0, scenario))))
            .collect();
        for (name, thread) in threads {
            let totals = thread.join().unwrap();
            let step_count = totals.step_count.max(1);
            let get_mean = |total: u64| total / step_count / base.validator_count as u64;
            println!(
                "{name}: {} ms per step, {} ms to rejoin; per validator and step {} packets ({} empty), \
                 {} KB ({} retransmitted, {} parity); {} announcements",
                base.duration_ms / step_count,
                totals.rejoin_ms / totals.cut_off_count.max(1),
                get_mean(totals.packet_count),
                get_mean(totals.empty_packet_count),
                get_mean(totals.sent_bytes) / 1000,
                get_mean(totals.retransmitted_bytes) / 1000,
                get_mean(totals.parity_bytes) / 1000,
                totals.announcement_count,
            );
        }
    });
}
