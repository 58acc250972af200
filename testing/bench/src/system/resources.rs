//! Resource counters from `/proc`. A counter that cannot be read is 0.

use std::{fs, net::Ipv4Addr, path::Path};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::statistics::{Counters, add_counts};

/// `USER_HZ` is 100 on Linux.
const CLOCK_TICK_US: u64 = 10_000;

/// The clock ticks of all cores in user code, in the kernel, in interrupts, idle with pending I/O,
/// otherwise idle, and withheld by the hypervisor.
pub type CpuTicks = [u64; 6];

/// What processes have used. `peak_rss_bytes` is a maximum, and the other fields are sums.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Usage {
    pub cpu_us: u64,
    pub system_cpu_us: u64,
    /// The CPU time of the threads that are running, by name without a trailing number.
    pub thread_cpu_us: Counters,
    /// The time that those threads waited in a run queue.
    pub thread_queued_us: Counters,
    pub peak_rss_bytes: u64,
    pub disk_written_bytes: u64,
}

impl Usage {
    /// Returns what process `pid` has used since it started.
    pub fn read(pid: u32) -> Self {
        let directory = Path::new("/proc").join(pid.to_string());
        let (_, user_cpu_us, system_cpu_us) = read_stat(&directory).unwrap_or_default();
        let (mut thread_cpu_us, mut thread_queued_us) = (Counters::new(), Counters::new());
        for task in fs::read_dir(directory.join("task")).into_iter().flatten().flatten() {
            if let Some((name, user_us, system_us)) = read_stat(&task.path()) {
                let name = name.trim_end_matches(|c: char| c.is_ascii_digit() || c == '-');
                let name = if task.file_name() == *pid.to_string() { "main" } else { name };
                *thread_cpu_us.entry(name.into()).or_default() += user_us + system_us;
                let statistics = fs::read_to_string(task.path().join("schedstat"));
                let queued_ns = statistics.ok().and_then(|row| parse_column(&row, 1)).unwrap_or(0);
                *thread_queued_us.entry(name.into()).or_default() += queued_ns / 1000;
            }
        }
        Self {
            cpu_us: user_cpu_us + system_cpu_us,
            system_cpu_us,
            thread_cpu_us,
            thread_queued_us,
            peak_rss_bytes: 1024 * read_field(&directory.join("status"), "VmHWM:").unwrap_or(0),
            disk_written_bytes: read_field(&directory.join("io"), "write_bytes:").unwrap_or(0),
        }
    }

    pub fn merge_from(&mut self, other: &Self) {
        self.cpu_us += other.cpu_us;
        self.system_cpu_us += other.system_cpu_us;
        self.peak_rss_bytes = self.peak_rss_bytes.max(other.peak_rss_bytes);
        self.disk_written_bytes += other.disk_written_bytes;
        add_counts(&mut self.thread_cpu_us, &other.thread_cpu_us);
        add_counts(&mut self.thread_queued_us, &other.thread_queued_us);
    }

    /// Leaves what was used after `earlier` was read.
    pub fn subtract_earlier(&mut self, earlier: &Self) {
        self.cpu_us = self.cpu_us.saturating_sub(earlier.cpu_us);
        self.system_cpu_us = self.system_cpu_us.saturating_sub(earlier.system_cpu_us);
        self.disk_written_bytes =
            self.disk_written_bytes.saturating_sub(earlier.disk_written_bytes);
        for (totals, earlier) in [
            (&mut self.thread_cpu_us, &earlier.thread_cpu_us),
            (&mut self.thread_queued_us, &earlier.thread_queued_us),
        ] {
            for (name, total_us) in totals {
                *total_us = total_us.saturating_sub(earlier.get(name).copied().unwrap_or(0));
            }
        }
    }
}

/// Returns the resident memory of process `pid`.
pub fn read_rss_bytes(pid: u32) -> u64 {
    1024 * read_field(format!("/proc/{pid}/status").as_ref(), "VmRSS:").unwrap_or(0)
}

/// Returns the name of the interface that has `address`, or loopback if none has.
pub fn find_interface(address: Ipv4Addr) -> String {
    let mut interfaces = nix::ifaddrs::getifaddrs().into_iter().flatten();
    let interface = interfaces.find(|interface| {
        interface.address.and_then(|own| Some(own.as_sockaddr_in()?.ip())) == Some(address)
    });
    interface.map_or("lo".into(), |interface| interface.interface_name)
}

/// Returns the bytes that `interface` has received and sent.
pub fn read_interface_bytes(interface: &str) -> [u64; 2] {
    let table = fs::read_to_string("/proc/thread-self/net/dev").unwrap_or_default();
    let row = table.lines().find_map(|row| row.trim().strip_prefix(interface)?.strip_prefix(':'));
    [0, 8].map(|column| row.and_then(|row| parse_column(row, column)).unwrap_or(0))
}

/// Returns the ticks since the machine started.
pub fn read_cpu_ticks() -> CpuTicks {
    let stat = fs::read_to_string("/proc/stat").unwrap_or_default();
    let [user, nice, system, idle, io_wait, interrupt, soft_interrupt, steal] =
        std::array::from_fn(|index| parse_column(&stat, index + 1).unwrap_or(0));
    [user + nice, system, interrupt + soft_interrupt, io_wait, idle, steal]
}

/// Returns the bytes that all processes have written to disks since the machine started.
pub fn read_disk_written_bytes() -> u64 {
    1024 * read_field("/proc/vmstat".as_ref(), "pgpgout").unwrap_or(0)
}

/// Returns the name, user time and system time of a process or thread.
fn read_stat(directory: &Path) -> Option<(String, u64, u64)> {
    let stat = fs::read_to_string(directory.join("stat")).ok()?;
    let (name, columns) = stat.split_once('(')?.1.rsplit_once(')')?;
    let (user_ticks, system_ticks) = (parse_column(columns, 11)?, parse_column(columns, 12)?);
    Some((name.into(), user_ticks * CLOCK_TICK_US, system_ticks * CLOCK_TICK_US))
}

fn read_field(path: &Path, label: &str) -> Option<u64> {
    parse_column(fs::read_to_string(path).ok()?.lines().find_map(|row| row.strip_prefix(label))?, 0)
}

fn parse_column(row: &str, column: usize) -> Option<u64> {
    row.split_whitespace().nth(column)?.parse().ok()
}
