//! What the machine itself did during the load, so that a slow run can be explained.

mod fsync_table;

use std::{
    hint::black_box,
    thread,
    time::{Duration, Instant},
};

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_crypto::{Digest, signature::SigningKey};

pub use self::fsync_table::FsyncTable;
use crate::{
    load::Latencies,
    system::{
        CpuTicks, get_time_until, get_unix_us, raise_thread_priority, read_cpu_ticks,
        read_disk_written_bytes,
    },
};

const PROBE_SLEEP: Duration = Duration::from_millis(10);
/// The signatures with which the processor's speed is measured each second.
const PROBE_SIGNATURE_COUNT: u32 = 16;

/// One second on one machine.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct HealthSample {
    /// The longest time by which a high-priority thread overslept.
    pub max_gap_us: u32,
    pub max_fsync_us: u32,
    /// A pause lengthens only the fsyncs that it interrupts, and a slow disk most of them.
    pub median_fsync_us: u32,
    /// What all processes of the machine wrote to disks.
    pub disk_written_bytes: u64,
    /// The share of CPU time that the hypervisor withheld.
    pub steal_percent: u8,
    /// The mean time of one Ed25519 signature, which compares the speeds of machines.
    pub signature_ns: u32,
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct MachineHealth {
    /// One for each second of the load.
    pub samples: Vec<HealthSample>,
    /// Those of the load.
    pub cpu_ticks: CpuTicks,
    pub fsync_times: Latencies<2>,
    /// How late the scheduled attacker's moves took effect.
    pub move_delays: Latencies<1>,
    /// The residual difference from the next machine's aligned clock, if it was measured.
    pub clock_error_us: Option<u64>,
    pub delay_overflow_count: u64,
}

/// Samples the machine from the Unix time `start_us` for `duration_us`.
pub fn monitor_machine(fsyncs: &FsyncTable, start_us: u64, duration_us: u64) -> MachineHealth {
    raise_thread_priority();
    thread::sleep(get_time_until(start_us));
    fsyncs.take_times();
    fsyncs.take_max_time_us();
    let (start_ticks, key) = (read_cpu_ticks(), SigningKey::from_bytes(&[1; 32]));
    let (mut earlier_ticks, mut woken_at) = (start_ticks, Instant::now());
    let mut earlier_written_bytes = read_disk_written_bytes();
    let mut fsync_times = Latencies::default();
    let take_sample = |second: u64| {
        let mut max_gap = Duration::ZERO;
        while get_unix_us() < start_us + duration_us.min(second * 1_000_000) {
            thread::sleep(PROBE_SLEEP);
            let slept_at = std::mem::replace(&mut woken_at, Instant::now());
            max_gap = max_gap.max((woken_at - slept_at).saturating_sub(PROBE_SLEEP));
        }
        let ticks = read_cpu_ticks();
        let elapsed_ticks @ [.., stolen] = subtract_ticks(ticks, earlier_ticks);
        earlier_ticks = ticks;
        let written_bytes = read_disk_written_bytes();
        let disk_written_bytes = written_bytes.saturating_sub(earlier_written_bytes);
        earlier_written_bytes = written_bytes;
        let new_fsync_times = fsyncs.take_times();
        fsync_times.merge_from(&new_fsync_times);
        HealthSample {
            max_gap_us: max_gap.as_micros().try_into().unwrap_or(u32::MAX),
            max_fsync_us: fsyncs.take_max_time_us(),
            median_fsync_us: (1000.0 * new_fsync_times.get_quantile_ms(0.5)) as u32,
            disk_written_bytes,
            steal_percent: (100 * stolen / elapsed_ticks.iter().sum::<u64>().max(1)) as u8,
            signature_ns: measure_signature_ns(&key),
        }
    };
    let samples = (1..=duration_us.div_ceil(1_000_000)).map(take_sample).collect();
    let cpu_ticks = subtract_ticks(earlier_ticks, start_ticks);
    MachineHealth { samples, cpu_ticks, fsync_times, ..MachineHealth::default() }
}

fn subtract_ticks(later: CpuTicks, earlier: CpuTicks) -> CpuTicks {
    std::array::from_fn(|index| later[index].saturating_sub(earlier[index]))
}

fn measure_signature_ns(key: &SigningKey) -> u32 {
    let started_at = Instant::now();
    (0..PROBE_SIGNATURE_COUNT).for_each(|_| _ = black_box(key.sign(black_box(&Digest::ZERO))));
    (started_at.elapsed() / PROBE_SIGNATURE_COUNT).as_nanos().try_into().unwrap_or(u32::MAX)
}
