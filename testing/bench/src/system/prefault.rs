//! Makes the host of a virtual machine back its memory before a run.
//!
//! The first access to a page since the boot takes about 30 us there, and later faults 2 us. See
//! `journal/fresh-memory.md`.

use std::{fs, hint::black_box, num::NonZeroUsize, thread};

use anyhow::{Context, Result};

const PAGE_BYTES: usize = 4096;
const RESET_PEAK_COMMAND: &str = "5";

/// Writes to `requested_bytes` of new memory, or to three quarters of the available memory if that is
/// less, and frees it.
pub fn prefault_memory(requested_bytes: usize) -> Result<()> {
    let available_bytes = parse_available_bytes(&fs::read_to_string("/proc/meminfo")?)
        .context("/proc/meminfo has no MemAvailable")?;
    touch_pages(requested_bytes.min(available_bytes / 4 * 3));
    // The report has this process's peak memory.
    fs::write("/proc/self/clear_refs", RESET_PEAK_COMMAND).context("cannot reset the peak memory")
}

fn touch_pages(size_bytes: usize) {
    let mut memory = Vec::<u8>::with_capacity(size_bytes);
    let thread_count = thread::available_parallelism().map_or(1, NonZeroUsize::get);
    thread::scope(|scope| {
        for part in memory.spare_capacity_mut().chunks_mut(size_bytes / thread_count + 1) {
            scope.spawn(|| {
                part.iter_mut().step_by(PAGE_BYTES).for_each(|byte| _ = black_box(byte.write(1)))
            });
        }
    });
}

fn parse_available_bytes(meminfo: &str) -> Option<usize> {
    let line = meminfo.lines().find_map(|line| line.strip_prefix("MemAvailable:"))?;
    Some(line.strip_suffix("kB")?.trim().parse::<usize>().ok()? << 10)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::system::Usage;

    #[test]
    fn requested_memory_becomes_resident() {
        touch_pages(256 << 20);
        assert!(Usage::read(std::process::id()).peak_rss_bytes >= 256 << 20);
    }
}
