//! Under a cost model, queues work on each machine's frame thread and network stack.

use std::sync::atomic::Ordering;

use pelham_types::ValidatorIndex;

use super::{Event, Simulation};
use crate::{costs::Operation, links::Packet, machine::Process};

/// The duration of an fsync without a cost model.
const SYNC_US: u64 = 1000;
/// The packets of a burst that leave in one event. A pause takes effect between two such groups.
const PACKETS_PER_WRITE: usize = 8;

impl Simulation {
    pub(super) fn draw_sync_us(&mut self) -> u64 {
        self.scenario.costs.map_or(SYNC_US, |costs| costs.draw_sync_us(&mut self.rng))
    }

    /// Returns the time of machine `index` for the cryptographic operations since the last call.
    pub(super) fn take_cryptography_us(&self, index: ValidatorIndex) -> u64 {
        let cost_us = self.cryptography_us.swap(0, Ordering::Relaxed);
        self.scenario.costs.map_or(0, |costs| costs.scale_cost_us(index, cost_us))
    }

    /// Reads or discards the packets that have arrived at `index`. Returns the time that this takes.
    pub(super) fn drain_socket(&mut self, index: ValidatorIndex) -> u64 {
        let (now_us, costs) = (self.now_us, self.scenario.costs);
        let Some(Process { socket, .. }) = &mut self.get_machine(index).process else { return 0 };
        let backlog_age_us = socket.unread.first().map_or(0, |(at_us, _)| now_us - at_us);
        let max_age_us = socket.endpoint.start_drain(now_us, backlog_age_us).unwrap_or(u64::MAX);
        let compute_us = |operation, byte_count| {
            costs.map_or(0, |costs| costs.compute_packet_us(index, operation, byte_count))
        };
        let mut duration_us = 0;
        for (arrived_at_us, packet) in socket.unread.drain(..) {
            if now_us - arrived_at_us > max_age_us {
                duration_us += compute_us(Operation::DiscardPacket, 0);
            } else {
                duration_us += compute_us(Operation::ReadPacket, packet.bytes.len());
                socket.drained.push(packet);
            }
        }
        duration_us
    }

    /// Postpones the due poll of `index` until its socket is drained. Returns whether it did.
    pub(super) fn start_drain(&mut self, index: ValidatorIndex) -> bool {
        let (now_us, process) = (self.now_us, self.get_machine(index).process.as_mut());
        if process.is_none_or(|process| std::mem::take(&mut process.is_draining)) {
            return false;
        }
        let duration_us = self.drain_socket(index);
        let process = self.get_machine(index).process.as_mut();
        let Some(process) = process.filter(|_| duration_us > 0) else { return false };
        process.busy_until_us = now_us + duration_us;
        (process.is_draining, process.poll_at_us) = (true, u64::MAX);
        self.schedule_poll(index, now_us);
        true
    }

    /// Sends the burst `packets` of `from`, starting at `at_us`.
    pub(super) fn queue_burst(&mut self, from: ValidatorIndex, at_us: u64, packets: Vec<Packet>) {
        let Some(costs) = self.scenario.costs else {
            return self.schedule_event(at_us, Event::Depart(packets));
        };
        let Some(process) = &mut self.get_machine(from).process else { return };
        for packet in packets {
            let write_us =
                costs.compute_packet_us(from, Operation::WritePacket, packet.bytes.len());
            process.busy_until_us += write_us;
            process.socket.unsent.push_back((process.busy_until_us, packet));
        }
        self.write_packets(from);
    }

    /// Launches the packets that the frame thread of `index` has written by now.
    pub(super) fn write_packets(&mut self, index: ValidatorIndex) {
        let now_us = self.now_us;
        let Some(process) = self.get_machine(index).get_active_process() else { return };
        let unsent = &mut process.socket.unsent;
        let due_count = unsent.partition_point(|(at_us, _)| *at_us <= now_us);
        let packets = unsent.drain(..due_count).map(|(_, packet)| packet).collect();
        if let Some(&(at_us, _)) = unsent.iter().take(PACKETS_PER_WRITE).next_back() {
            self.schedule_event(at_us, Event::WritePackets(index));
        }
        self.launch_packets(packets);
    }

    /// Queues `packet` in the network stack of `index`. Returns the time at which it leaves that.
    pub(super) fn forward_packet(&mut self, index: ValidatorIndex, packet: &Packet) -> u64 {
        let Some(costs) = self.scenario.costs else { return self.now_us };
        let idle_at_us = &mut self.machines[usize::from(index)].network_idle_at_us;
        *idle_at_us = self.now_us.max(*idle_at_us)
            + costs.compute_packet_us(index, Operation::ForwardPacket, packet.bytes.len());
        *idle_at_us
    }
}
