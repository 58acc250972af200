//! The limits on the memory and the time of decoding.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

/// The peak includes both buffers of a list that is doubling, so three times its size.
const MAX_MEMORY_PER_BYTE: usize = 20;
/// An XML node takes 72 bytes, and two fit in five bytes of input.
const MAX_TEXT_MEMORY_PER_BYTE: usize = 64;
/// Covers the lists whose length has a fixed limit.
const FIXED_MEMORY_BYTES: usize = 256 << 10;
/// Borsh allocates up to this much for a byte string before it finds that the input has ended.
const TRUNCATION_MEMORY_BYTES: usize = 1 << 20;
/// These leave room for unoptimized builds on slow machines.
const MAX_TIME_PER_BYTE: Duration = Duration::from_nanos(500);
/// A CSV row of two bytes is read with each of four delimiters, and then gets an error message.
const MAX_TEXT_TIME_PER_BYTE: Duration = Duration::from_micros(4);
const FIXED_TIME: Duration = Duration::from_millis(5);
/// Interrupts and page faults are charged to the thread, so only the fastest run counts.
const MAX_RUN_COUNT: usize = 5;

/// An input whose decoding exceeds a limit.
#[derive(Debug)]
#[allow(missing_docs, reason = "the names document the fields")]
pub struct ExcessiveCost {
    pub input_bytes: usize,
    pub peak_memory_bytes: usize,
    pub cpu_time: Duration,
    /// The offset and value of the input's first bytes that are not zero.
    pub nonzero_bytes: Vec<(usize, u8)>,
}

/// Checks the peak memory and the CPU time of `decode`, which returns whether `input` is valid.
pub fn check_cost(input: &[u8], decode: impl Fn(&[u8]) -> bool) -> Result<(), ExcessiveCost> {
    check_limits(input, decode, MAX_MEMORY_PER_BYTE, MAX_TIME_PER_BYTE)
}

/// Like [`check_cost`] for a text format.
pub(crate) fn check_text_cost(
    input: &[u8],
    parse: impl Fn(&[u8]) -> bool,
) -> Result<(), ExcessiveCost> {
    check_limits(input, parse, MAX_TEXT_MEMORY_PER_BYTE, MAX_TEXT_TIME_PER_BYTE)
}

fn check_limits(
    input: &[u8],
    decode: impl Fn(&[u8]) -> bool,
    memory_per_byte: usize,
    time_per_byte: Duration,
) -> Result<(), ExcessiveCost> {
    let (mut peak_memory_bytes, mut cpu_time, mut is_valid) = (0, Duration::ZERO, false);
    for _ in 0..MAX_RUN_COUNT {
        let started_at = read_thread_time();
        let allocations = allocation_counter::measure(|| is_valid = decode(input));
        peak_memory_bytes = allocations.bytes_max as usize;
        cpu_time = read_thread_time() - started_at;
        let fixed_bytes = FIXED_MEMORY_BYTES + usize::from(!is_valid) * TRUNCATION_MEMORY_BYTES;
        if peak_memory_bytes <= fixed_bytes + memory_per_byte * input.len()
            && cpu_time <= FIXED_TIME + time_per_byte * input.len() as u32
        {
            return Ok(());
        }
    }
    let nonzero_bytes =
        input.iter().copied().enumerate().filter(|(_, byte)| *byte != 0).take(12).collect();
    Err(ExcessiveCost { input_bytes: input.len(), peak_memory_bytes, cpu_time, nonzero_bytes })
}

fn read_thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is not negative")
}
