//! The benchmark's clock, and punctual threads.

use std::{
    sync::atomic::{AtomicI64, Ordering},
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use nix::time::{ClockId, clock_gettime};

/// The reference machine's clock minus this machine's. It stays 0 in validator processes.
static CLOCK_OFFSET_US: AtomicI64 = AtomicI64::new(0);

/// Returns this machine's Unix time, which is also the clock of captured packets.
pub fn get_local_unix_us() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |elapsed| elapsed.as_micros() as u64)
}

/// Returns the Unix time on the reference machine's clock.
pub fn get_unix_us() -> u64 {
    get_local_unix_us().saturating_add_signed(CLOCK_OFFSET_US.load(Ordering::Relaxed))
}

/// Returns the CPU time of the calling thread.
pub fn get_thread_cpu_us() -> u64 {
    clock_gettime(ClockId::CLOCK_THREAD_CPUTIME_ID)
        .map_or(0, |time| Duration::from(time).as_micros() as u64)
}

pub fn set_clock_offset(offset_us: i64) {
    CLOCK_OFFSET_US.store(offset_us, Ordering::Relaxed);
}

/// Returns the time that remains until `unix_us`.
pub fn get_time_until(unix_us: u64) -> Duration {
    Duration::from_micros(unix_us.saturating_sub(get_unix_us()))
}

/// Lets the calling thread preempt the validators, as far as its privileges allow. The report shows
/// how punctual it was.
#[allow(unsafe_code, reason = "std and nix have no interface to the scheduling policy")]
pub fn raise_thread_priority() {
    let parameters = libc::sched_param { sched_priority: 2 };
    let policy = libc::SCHED_FIFO | libc::SCHED_RESET_ON_FORK;
    // SAFETY: the call changes only this thread's scheduling, and `parameters` outlives it.
    if unsafe { libc::sched_setscheduler(0, policy, &parameters) } != 0 {
        set_thread_niceness(-20);
    }
}

/// Sets the calling thread's niceness, if its privileges allow that.
#[allow(unsafe_code, reason = "std and nix have no interface to the niceness")]
pub fn set_thread_niceness(niceness: i32) {
    // SAFETY: the call takes only integers.
    unsafe { libc::setpriority(libc::PRIO_PROCESS, 0, niceness) };
}
