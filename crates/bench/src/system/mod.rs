//! The Linux facilities that the benchmark uses. None needs an external program or a C library.

mod capture;
mod firewall;
mod namespace;
mod netlink;
mod resources;

use std::time::{Duration, SystemTime, UNIX_EPOCH};

pub use capture::{Capture, Packet};
pub use firewall::{Filter, Firewall, Scope};
pub use namespace::enter_network_namespace;
pub use resources::{Usage, find_interface, read_interface_bytes};

/// Returns the Unix time, which is also the clock of captured packets.
pub fn get_unix_us() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |elapsed| elapsed.as_micros() as u64)
}

/// Returns the time that remains until `unix_us`.
pub fn get_time_until(unix_us: u64) -> Duration {
    Duration::from_micros(unix_us.saturating_sub(get_unix_us()))
}
