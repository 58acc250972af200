//! Measures the mesh with one process per validator: CPU, frame delay and the time to rejoin.
//!
//! The benchmark moves itself into a new network namespace, so it needs root or `unshare -r`, and
//! the programs `ip` and `nft`. `docs/network.md` has example commands.

mod delay;
mod faults;
mod report;
mod validator;

use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::{Parser, ValueEnum};
use nix::time::{ClockId, clock_gettime};

#[derive(Parser, Clone)]
struct Arguments {
    /// The number of validator processes.
    #[arg(long, default_value_t = 120)]
    validators: u8,
    /// Use the TCP transport.
    #[arg(long)]
    tcp: bool,
    #[arg(long, default_value_t = 6000)]
    frame_bytes: usize,
    #[arg(long, default_value_t = 50)]
    tick_ms: u64,
    #[arg(long, default_value_t = 4)]
    drain_interval_ms: u64,
    /// The time before each flush for which a validator doesn't poll, as in an fsync.
    #[arg(long, default_value_t = 0)]
    busy_ms: u64,
    #[arg(long, default_value_t = 65_536)]
    mtu: u32,
    /// The round trip to add between any two validators, which needs `/dev/net/tun`.
    #[arg(long, default_value_t = 0)]
    round_trip_ms: u64,
    /// The share of packets to drop at random.
    #[arg(long, default_value_t = 0)]
    loss_percent: u8,
    /// How to silence validators.
    #[arg(long)]
    fault: Option<Fault>,
    /// How long each outage lasts.
    #[arg(long, default_value_t = 150)]
    outage_ms: u64,
    /// The time from the end of one group's outage to the start of the other group's.
    #[arg(long, default_value_t = 0)]
    gap_ms: u64,
    /// The size of each of the two groups that are silenced in turn.
    #[arg(long, default_value_t = 10)]
    silenced: u8,
    #[arg(long, default_value_t = 5)]
    duration_s: u64,
    /// Runs one validator. The benchmark passes this to its child processes.
    #[arg(long, hide = true)]
    index: Option<u8>,
}

#[derive(ValueEnum, Clone, Copy)]
enum Fault {
    /// Drop all packets from and to the group.
    Cut,
    /// Drop the packets between the group and the last third of the validators.
    Partition,
    /// Send SIGSTOP to the group.
    Pause,
}

/// Returns the monotonic clock, which all processes share.
fn read_clock_us() -> u64 {
    let time = clock_gettime(ClockId::CLOCK_MONOTONIC).expect("the monotonic clock exists");
    Duration::from(time).as_micros() as u64
}

fn get_ip_address(index: u8) -> String {
    format!("10.0.1.{index}")
}

impl Arguments {
    /// Returns the lowest index among the validators that a silenced one can't reach.
    fn get_first_unreachable_index(&self) -> u8 {
        if matches!(self.fault, Some(Fault::Partition)) { self.validators / 3 * 2 } else { 0 }
    }

    /// Returns the address under which the other validators know validator `index`.
    fn get_public_ip_address(&self, index: u8) -> String {
        if self.round_trip_ms == 0 { get_ip_address(index) } else { format!("10.0.2.{index}") }
    }
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    if let Some(index) = arguments.index {
        return validator::run_validator(&arguments, index);
    }
    faults::enter_namespace(&arguments)?;
    let mut children =
        (0..arguments.validators).map(spawn_validator).collect::<Result<Vec<_>>>()?;
    for child in &mut children {
        let stdout = child.stdout.as_mut().context("stdout is piped")?;
        ensure!(
            BufReader::new(stdout).read_line(&mut String::new())? > 0,
            "a validator failed to start"
        );
    }
    thread::sleep(Duration::from_secs(1));
    let started_at_us = read_clock_us();
    let outages = faults::run_faults(&arguments, &children)?;
    let window_us = started_at_us..read_clock_us();
    thread::sleep(Duration::from_millis(1500));
    children.iter_mut().for_each(|child| drop(child.stdin.take()));
    let logs = (children.into_iter())
        .map(|child| Ok(borsh::from_slice(&child.wait_with_output()?.stdout)?))
        .collect::<Result<Vec<validator::Log>>>()?;
    report::print_report(&logs, &window_us, &outages, &arguments);
    Ok(())
}

/// The child prints a line when all its links are up, and its log when its stdin closes.
fn spawn_validator(index: u8) -> Result<Child> {
    let mut command = Command::new(std::env::current_exe()?);
    command.args(std::env::args().skip(1)).arg(format!("--index={index}"));
    Ok(command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?)
}
