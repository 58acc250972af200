//! The Linux facilities that the benchmark uses. None needs an external program or a C library.

mod capture;
mod clock;
mod delay_line;
mod firewall;
mod namespace;
mod netlink;
mod nftables;
mod prefault;
mod resources;

pub use capture::{Capture, Packet};
pub use clock::{
    get_local_unix_us, get_thread_cpu_us, get_time_until, get_unix_us, raise_thread_priority,
    set_clock_offset, set_thread_niceness,
};
pub use firewall::{Filter, Firewall, Link, Scope, Topology};
pub use namespace::enter_network_namespace;
pub use prefault::prefault_memory;
pub use resources::{
    CpuTicks, Usage, find_interface, read_cpu_ticks, read_disk_written_bytes, read_interface_bytes,
    read_rss_bytes,
};
