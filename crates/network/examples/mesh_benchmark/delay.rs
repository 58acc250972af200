//! Delays packets in user space, for kernels without `netem`.
//!
//! Validator i has the address 10.0.1.i, and its peers know it as 10.0.2.i, which is routed to a TUN
//! device. A relay writes each packet back after the delay, with the two subnets exchanged. That
//! leaves all checksums valid.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::AsRawFd;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use nix::errno::Errno;
use nix::libc;

use crate::Arguments;
use crate::faults::run_command;

const DEVICE_COUNT: u8 = 12;
const MAX_QUEUED_PACKETS: usize = 100_000;
/// The third bytes of the IPv4 header's source and destination addresses.
const SUBNET_INDEXES: (usize, usize) = (14, 18);

pub fn start_relays(arguments: &Arguments) -> Result<()> {
    let delay = Duration::from_millis(arguments.round_trip_ms) / 2;
    for device_index in 0..DEVICE_COUNT {
        let name = format!("delay{device_index}");
        let reader = create_device(&name).context("cannot create a TUN device")?;
        let writer = reader.try_clone()?;
        let mtu = arguments.mtu.min(u16::MAX.into());
        run_command(&format!("ip link set {name} up mtu {mtu} txqueuelen 10000"))?;
        for index in (device_index..arguments.validators).step_by(DEVICE_COUNT.into()) {
            run_command(&format!(
                "ip route add {} dev {name}",
                arguments.get_public_ip_address(index)
            ))?;
        }
        let (sender, receiver) = mpsc::sync_channel(MAX_QUEUED_PACKETS);
        thread::spawn(move || read_packets(reader, delay, &sender));
        thread::spawn(move || write_packets(writer, receiver));
    }
    Ok(())
}

#[allow(unsafe_code, reason = "no safe interface to TUNSETIFF exists")]
fn create_device(name: &str) -> Result<File> {
    let file = File::options().read(true).write(true).open("/dev/net/tun")?;
    let mut request = [0; size_of::<libc::ifreq>()];
    request[..name.len()].copy_from_slice(name.as_bytes());
    let flags = (libc::IFF_TUN | libc::IFF_NO_PI) as u16;
    request[libc::IFNAMSIZ..][..2].copy_from_slice(&flags.to_ne_bytes());
    // SAFETY: `request` is writable and as large as the `ifreq` that the kernel copies.
    Errno::result(unsafe { libc::ioctl(file.as_raw_fd(), libc::TUNSETIFF, request.as_mut_ptr()) })?;
    Ok(file)
}

fn read_packets(
    mut device: File,
    delay: Duration,
    sender: &mpsc::SyncSender<(Instant, Vec<u8>)>,
) -> io::Result<()> {
    let mut buffer = vec![0; 1 << 16];
    loop {
        let size_bytes = device.read(&mut buffer)?;
        buffer.swap(SUBNET_INDEXES.0, SUBNET_INDEXES.1);
        if sender.send((Instant::now() + delay, buffer[..size_bytes].to_vec())).is_err() {
            return Ok(());
        }
    }
}

fn write_packets(mut device: File, receiver: mpsc::Receiver<(Instant, Vec<u8>)>) {
    for (due_at, packet) in receiver {
        thread::sleep(due_at.saturating_duration_since(Instant::now()));
        // A failed write is a lost packet.
        let _ = device.write(&packet);
    }
}
