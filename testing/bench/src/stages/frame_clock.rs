//! Divides the frame thread's time into computing, sending, disk I/O and run-queue wait.

use std::{cell::Cell, time::Instant};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::system::get_thread_cpu_us;

thread_local! {
    /// The wall time and the CPU time that this thread has spent in writes and fsyncs.
    static DISK_TIMES_US: Cell<[u64; 2]> = const { Cell::new([0; 2]) };
}

/// Totals of the frame thread. For the rest of the wall time it was blocked on the mesh.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FrameTimes {
    /// The CPU time for receiving, decoding and the protocol.
    pub computing_us: u64,
    /// The CPU time from the end of a poll until the thread receives again.
    pub sending_us: u64,
    /// The wall time of writes and fsyncs.
    pub disk_us: u64,
    /// The time in a run queue.
    pub queued_us: u64,
}

/// Must be used only on the frame thread.
#[derive(Default)]
pub struct FrameClock {
    sending_us: Cell<u64>,
    /// The thread's CPU time at the end of the last poll, until that poll's packets are sent.
    send_start_us: Cell<Option<u64>>,
    pub queued_us: u64,
}

/// Runs `access`, and adds its duration to the calling thread's disk time.
pub fn time_disk_access<T>(access: impl FnOnce() -> T) -> T {
    let (started_at, start_cpu_us) = (Instant::now(), get_thread_cpu_us());
    let result = access();
    let [wall_us, cpu_us] = DISK_TIMES_US.get();
    DISK_TIMES_US.set([
        wall_us + started_at.elapsed().as_micros() as u64,
        cpu_us + get_thread_cpu_us().saturating_sub(start_cpu_us),
    ]);
    result
}

impl FrameClock {
    pub fn read_times(&self) -> FrameTimes {
        self.compute_times(get_thread_cpu_us())
    }

    /// Returns the totals, and counts the CPU time until [`Self::finish_sending`] as sending.
    pub fn start_sending(&self) -> FrameTimes {
        let cpu_us = get_thread_cpu_us();
        self.send_start_us.set(Some(cpu_us));
        self.compute_times(cpu_us)
    }

    pub fn finish_sending(&self) {
        if let Some(start_us) = self.send_start_us.take() {
            self.sending_us.update(|total| total + get_thread_cpu_us().saturating_sub(start_us));
        }
    }

    fn compute_times(&self, cpu_us: u64) -> FrameTimes {
        let ([disk_us, disk_cpu_us], sending_us) = (DISK_TIMES_US.get(), self.sending_us.get());
        let computing_us = cpu_us.saturating_sub(sending_us + disk_cpu_us);
        FrameTimes { computing_us, sending_us, disk_us, queued_us: self.queued_us }
    }
}

#[cfg(test)]
mod tests {
    use std::{thread, time::Duration};

    use super::*;

    fn use_cpu(duration_us: u64) {
        let end_us = get_thread_cpu_us() + duration_us;
        while get_thread_cpu_us() < end_us {}
    }

    #[test]
    fn each_activity_counts_toward_only_its_own_total() {
        let clock = FrameClock::default();
        use_cpu(1000);
        time_disk_access(|| {
            use_cpu(4000);
            thread::sleep(Duration::from_millis(3));
        });
        clock.start_sending();
        use_cpu(2000);
        clock.finish_sending();
        let times = clock.read_times();
        assert!(times.disk_us >= 6900 && times.sending_us >= 2000, "{times:?}");
        assert!(times.computing_us >= 1000, "{times:?}");
        assert!(times.computing_us + times.sending_us + 4000 <= get_thread_cpu_us(), "{times:?}");
    }
}
