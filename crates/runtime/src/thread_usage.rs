//! Reads the scheduler's statistics of the frame thread, from which the step interval follows.

use std::{fs::File, os::unix::fs::FileExt};

use pelham_validator::ThreadUsage;

const STATISTICS_PATH: &str = "/proc/thread-self/schedstat";
/// The least time between two reads.
const READ_INTERVAL_US: u64 = 2000;

/// The statistics of the thread that opened it.
pub(crate) struct ThreadUsageReader {
    file: Option<File>,
    next_read_us: u64,
}

impl ThreadUsageReader {
    pub fn open() -> Self {
        let file = File::open(STATISTICS_PATH).inspect_err(|error| {
            tracing::warn!(%error, "cannot read {STATISTICS_PATH}; the step interval follows the peers' CPUs");
        });
        Self { file: file.ok(), next_read_us: 0 }
    }

    /// Returns the totals, unless they were read recently or the kernel does not keep them.
    pub fn poll_usage(&mut self, now_us: u64) -> Option<ThreadUsage> {
        let file = self.file.as_ref().filter(|_| now_us >= self.next_read_us)?;
        self.next_read_us = now_us + READ_INTERVAL_US;
        let mut buffer = [0; 64];
        let length = file.read_at(&mut buffer, 0).ok()?;
        let mut fields = str::from_utf8(&buffer[..length]).ok()?.split(' ');
        let mut parse_next_us = || Some(fields.next()?.parse::<u64>().ok()? / 1000);
        Some(ThreadUsage { running_us: parse_next_us()?, queued_us: parse_next_us()? })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn running_time_of_a_busy_thread_grows() {
        let mut reader = ThreadUsageReader::open();
        let start = reader.poll_usage(0).unwrap();
        assert_eq!(reader.poll_usage(READ_INTERVAL_US - 1), None);
        let mut times_us = (1..1_000_000).map(|index| index * READ_INTERVAL_US);
        assert!(
            times_us.any(|now_us| reader.poll_usage(now_us).unwrap().running_us > start.running_us)
        );
    }
}
