//! One process of the benchmark: sends a timestamped frame to every peer on each tick and `LinkUp`.

use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use nix::time::{ClockId, clock_gettime};
use pelham_network::Identity;
use pelham_network::mesh::{Mesh, MeshConfig, MeshEvent, MeshPeer, Transport};

use crate::{Arguments, get_ip_address, read_clock_us};

const PORT: u16 = 7000;
const STARTUP_TIMEOUT_US: u64 = 12_000_000;
const SAMPLE_INTERVAL_US: u64 = 250_000;

#[derive(BorshSerialize, BorshDeserialize, Clone, Copy)]
pub struct Arrival {
    pub sent_at_us: u64,
    pub received_at_us: u64,
}

/// Totals since the process started.
#[derive(BorshSerialize, BorshDeserialize, Clone, Copy, Default)]
pub struct Sample {
    pub time_us: u64,
    pub cpu_us: u64,
    pub sent_bytes: u64,
    pub retransmitted_bytes: u64,
    pub parity_bytes: u64,
    pub sent_packet_count: u64,
    pub handshake_count: u64,
    /// The current number, not a total.
    pub isolated_count: u64,
}

#[derive(BorshSerialize, BorshDeserialize, Default)]
pub struct Log {
    /// By sender.
    pub arrivals: Vec<Vec<Arrival>>,
    pub samples: Vec<Sample>,
}

fn create_identity(index: u8) -> Identity {
    Identity::new(&[index; 32], [0; 32])
}

fn start_mesh(arguments: &Arguments, own_index: u8) -> Result<Mesh> {
    let peers = (0..arguments.validators)
        .map(|index| MeshPeer {
            address: format!("{}:{PORT}", arguments.get_public_ip_address(index)),
            public_key: create_identity(index).get_public_key(),
        })
        .collect();
    Ok(Mesh::start(MeshConfig {
        transport: if arguments.tcp { Transport::Tcp } else { Transport::Udp },
        round_trip_ms: arguments.round_trip_ms,
        drain_interval_ms: arguments.drain_interval_ms,
        ..MeshConfig::new(
            own_index.into(),
            create_identity(own_index),
            format!("{}:{PORT}", get_ip_address(own_index)),
            peers,
        )
    })?)
}

pub fn run_validator(arguments: &Arguments, own_index: u8) -> Result<()> {
    // A paused validator can't notice that its stdin has closed.
    nix::sys::prctl::set_pdeathsig(nix::sys::signal::Signal::SIGKILL)?;
    let is_finished = Arc::new(AtomicBool::new(false));
    let flag = is_finished.clone();
    thread::spawn(move || {
        let _ = io::stdin().read_line(&mut String::new());
        flag.store(true, Ordering::Relaxed);
    });
    let peer_count = usize::from(arguments.validators);
    let mut node = Node {
        mesh: start_mesh(arguments, own_index)?,
        padding: vec![0; arguments.frame_bytes.saturating_sub(size_of::<u64>())],
        log: Log { arrivals: vec![Vec::new(); peer_count], samples: Vec::new() },
    };
    let (mut is_connected, started_at_us) = (false, read_clock_us());
    let mut flush_at_us = read_clock_us() + rand::random_range(0..1000 * arguments.tick_ms);
    while !is_finished.load(Ordering::Relaxed) {
        node.poll_until(flush_at_us - 1000 * arguments.busy_ms)?;
        thread::sleep(Duration::from_millis(arguments.busy_ms));
        node.send_frames(0..peer_count)?;
        node.record_sample()?;
        while flush_at_us <= read_clock_us() {
            flush_at_us += 1000 * arguments.tick_ms;
        }
        if !is_connected {
            let missing_index = (0..peer_count).find(|&index| {
                index != usize::from(own_index) && node.log.arrivals[index].is_empty()
            });
            match missing_index {
                Some(index) => ensure!(
                    read_clock_us() < started_at_us + STARTUP_TIMEOUT_US,
                    "validator {own_index} has no frame from {index}: {:?}",
                    node.mesh.get_link_status(index)
                ),
                None => {
                    is_connected = true;
                    println!();
                }
            }
        }
    }
    Ok(io::stdout().write_all(&borsh::to_vec(&node.log)?)?)
}

struct Node {
    mesh: Mesh,
    padding: Vec<u8>,
    log: Log,
}

impl Node {
    fn poll_until(&mut self, deadline_us: u64) -> Result<()> {
        loop {
            let timeout = Duration::from_micros(deadline_us.saturating_sub(read_clock_us()));
            let mut new_links = Vec::new();
            self.mesh.poll(timeout, &mut |event| match event {
                MeshEvent::Frame(peer_index, frame) => {
                    let sent_at_us =
                        frame.first_chunk().map_or(0, |time| u64::from_le_bytes(*time));
                    self.log.arrivals[peer_index]
                        .push(Arrival { sent_at_us, received_at_us: read_clock_us() });
                }
                MeshEvent::LinkUp(peer_index) => new_links.push(peer_index),
                MeshEvent::LinkDown(_) => {}
            })?;
            if !new_links.is_empty() {
                self.send_frames(new_links)?;
            }
            if read_clock_us() >= deadline_us {
                return Ok(());
            }
        }
    }

    fn send_frames(&mut self, peer_indexes: impl IntoIterator<Item = usize>) -> Result<()> {
        let time = read_clock_us().to_le_bytes();
        for peer_index in peer_indexes {
            self.mesh.queue_frame(peer_index, &[&time, &self.padding])?;
        }
        self.mesh.flush();
        Ok(())
    }

    fn record_sample(&mut self) -> Result<()> {
        let time_us = read_clock_us();
        if self.log.samples.last().is_some_and(|last| time_us < last.time_us + SAMPLE_INTERVAL_US) {
            return Ok(());
        }
        let cpu_us =
            Duration::from(clock_gettime(ClockId::CLOCK_PROCESS_CPUTIME_ID)?).as_micros() as u64;
        let mut sample = Sample { time_us, cpu_us, ..Sample::default() };
        for status in (0..self.log.arrivals.len()).map(|index| self.mesh.get_link_status(index)) {
            sample.sent_bytes += status.sent_bytes;
            sample.retransmitted_bytes += status.retransmitted_bytes;
            sample.parity_bytes += status.parity_bytes;
            sample.sent_packet_count += status.sent_packet_count;
            sample.handshake_count += status.handshake_count;
            sample.isolated_count += u64::from(status.is_isolated);
        }
        self.log.samples.push(sample);
        Ok(())
    }
}
