//! Sets up the network namespace and silences validators in it.

use std::net::UdpSocket;
use std::ops::Range;
use std::process::{Child, Command};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, sleep};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use nix::sched::{CloneFlags, unshare};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use crate::{Arguments, Fault, get_ip_address, read_clock_us};

/// The end of one group's outage.
pub struct Outage {
    pub group: Range<u8>,
    /// The latest time at which the outage is known to have been in effect.
    pub ended_at_us: u64,
}

pub fn run_command(line: &str) -> Result<()> {
    let mut words = line.split_whitespace();
    let program = words.next().context("the command is empty")?;
    let status = Command::new(program)
        .args(words)
        .status()
        .with_context(|| format!("cannot run {program}"))?;
    ensure!(status.success(), "`{line}` failed");
    Ok(())
}

pub fn enter_namespace(arguments: &Arguments) -> Result<()> {
    unshare(CloneFlags::CLONE_NEWNET)
        .context("cannot create a network namespace; run under `unshare -r`")?;
    run_command(&format!("ip link set lo up mtu {}", arguments.mtu))?;
    run_command(&format!("ip route add local {}/24 dev lo", get_ip_address(0)))?;
    if arguments.round_trip_ms > 0 {
        crate::delay::start_relays(arguments)?;
    }
    run_command(
        "nft add table ip mesh ; add chain ip mesh input { type filter hook input priority 0 ; }",
    )?;
    if arguments.loss_percent > 0 {
        // Without offload, single packets are lost rather than whole batches.
        run_command("ip link set lo gso_max_segs 1")?;
        run_command(&format!(
            "nft add rule ip mesh input numgen random mod 100 < {} drop",
            arguments.loss_percent
        ))?;
    }
    if matches!(arguments.fault, Some(Fault::Pause) | None) {
        return Ok(());
    }
    let first_index = arguments.get_first_unreachable_index();
    // The set holds the last bytes of addresses. The third rule serves `monitor_address`.
    let [source, destination] = ["saddr", "daddr"].map(|field| format!("ip {field} & 0.0.0.255"));
    run_command(&format!(
        "nft add set ip mesh cut {{ type ipv4_addr ; }} ; \
         add rule ip mesh input {source} @cut {destination} >= 0.0.0.{first_index} drop ; \
         add rule ip mesh input {destination} @cut {source} >= 0.0.0.{first_index} drop ; \
         add rule ip mesh input {source} @cut {destination} @cut drop"
    ))
}

/// Silences two groups in turn for the benchmark's duration.
pub fn run_faults(arguments: &Arguments, children: &[Child]) -> Result<Vec<Outage>> {
    let Some(fault) = arguments.fault else {
        sleep(Duration::from_secs(arguments.duration_s));
        return Ok(Vec::new());
    };
    ensure!(
        arguments.silenced <= arguments.validators / 2,
        "--silenced exceeds half of --validators"
    );
    let groups = [0..arguments.silenced, arguments.silenced..2 * arguments.silenced];
    let outage_count =
        (1000 * arguments.duration_s / (arguments.outage_ms + arguments.gap_ms)).max(1);
    let is_finished = Arc::new(AtomicBool::new(false));
    let monitors = groups.clone().map(|group| {
        let is_finished = is_finished.clone();
        (group.clone(), thread::spawn(move || monitor_address(group.start, &is_finished)))
    });
    let (mut outages, mut silenced) = (Vec::new(), 0..0);
    let mut switch_group = |group: Range<u8>, duration_ms| -> Result<()> {
        let ended_at_us = read_clock_us();
        silence_group(fault, children, &silenced, &group)?;
        outages.push(Outage { group: std::mem::replace(&mut silenced, group), ended_at_us });
        sleep(Duration::from_millis(duration_ms));
        Ok(())
    };
    for group in groups.into_iter().cycle().take(outage_count as usize) {
        switch_group(group, arguments.outage_ms)?;
        if arguments.gap_ms > 0 {
            switch_group(0..0, arguments.gap_ms)?;
        }
    }
    switch_group(0..0, 100)?;
    is_finished.store(true, Ordering::Relaxed);
    for (group, monitor) in monitors {
        let checks = monitor.join().ok().context("the monitor thread panicked")??;
        for outage in outages
            .iter_mut()
            .filter(|outage| outage.group == group && !matches!(fault, Fault::Pause))
        {
            let later_checks = checks.iter().filter(|(time_us, _)| *time_us > outage.ended_at_us);
            let last_failure = later_checks.take_while(|(_, is_reachable)| !is_reachable).last();
            outage.ended_at_us = last_failure.map_or(outage.ended_at_us, |(time_us, _)| *time_us);
        }
    }
    Ok(outages)
}

/// Records each millisecond whether packets reach validator `index`'s IP address, because `nft`
/// applies a change at an unknown time between its start and its exit.
fn monitor_address(index: u8, is_finished: &AtomicBool) -> Result<Vec<(u64, bool)>> {
    let socket = UdpSocket::bind((get_ip_address(index), 0))?;
    socket.connect(socket.local_addr()?)?;
    socket.set_nonblocking(true)?;
    let mut checks = Vec::new();
    while !is_finished.load(Ordering::Relaxed) {
        let time_us = read_clock_us();
        socket.send(&[0])?;
        let received_count = std::iter::from_fn(|| socket.recv(&mut [0]).ok()).count();
        checks.push((time_us, received_count > 0));
        sleep(Duration::from_millis(1));
    }
    Ok(checks)
}

/// Silences `next` in place of `previous`.
fn silence_group(
    fault: Fault,
    children: &[Child],
    previous: &Range<u8>,
    next: &Range<u8>,
) -> Result<()> {
    match fault {
        Fault::Cut | Fault::Partition => {
            let additions =
                next.clone().map(|index| format!("add element ip mesh cut {{ 0.0.0.{index} }} ;"));
            run_command(&format!("nft flush set ip mesh cut ; {}", additions.collect::<String>()))?;
        }
        Fault::Pause => {
            for (group, signal) in [(previous, Signal::SIGCONT), (next, Signal::SIGSTOP)] {
                for index in group.clone() {
                    kill(Pid::from_raw(children[usize::from(index)].id() as i32), signal)?;
                }
            }
        }
    }
    Ok(())
}
