//! Bounds the threads that wait for the archive, so that an outage cannot starve other reads.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use pelham_storage::{ArchiveFailure, add_archive_wait};

use crate::backend::ArchiveResult;

/// The most threads that wait for archived data. Further reads are unavailable.
pub const MAX_CONCURRENT_READS: usize = 16;
/// After a failure, reads fail at once for this long. Then one at a time is tried.
pub const RETRY_DELAY: Duration = Duration::from_millis(500);

/// The part of a read's duration that counts against a member's quota, for each MiB.
const CHARGED_TIME: Duration = Duration::from_millis(1);

#[derive(Debug, Default)]
pub struct ReadLimiter(Mutex<State>);

#[derive(Debug, Default)]
struct State {
    running_count: usize,
    failure: Option<(Instant, ArchiveFailure)>,
}

impl ReadLimiter {
    pub fn run_read<T>(
        &self,
        length_bytes: u64,
        read: impl FnOnce() -> ArchiveResult<T>,
    ) -> ArchiveResult<T> {
        self.0.lock().start_read()?;
        let (started_at, result) = (Instant::now(), read());
        add_archive_wait(
            started_at
                .elapsed()
                .saturating_sub(CHARGED_TIME * length_bytes.div_ceil(1 << 20) as u32),
        );
        let mut state = self.0.lock();
        state.running_count -= 1;
        state.failure = match &result {
            Err(failure @ (ArchiveFailure::Unavailable(_) | ArchiveFailure::TimedOut(_))) => {
                Some((Instant::now(), failure.clone()))
            }
            _ => None,
        };
        result
    }
}

impl State {
    fn start_read(&mut self) -> ArchiveResult<()> {
        if let Some((failed_at, failure)) = &self.failure
            && (self.running_count > 0 || failed_at.elapsed() < RETRY_DELAY)
        {
            return Err(failure.clone());
        }
        if self.running_count == MAX_CONCURRENT_READS {
            let reason = format!("{MAX_CONCURRENT_READS} reads are already waiting for it");
            return Err(ArchiveFailure::Unavailable(reason));
        }
        self.running_count += 1;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Starts each read inside the previous one, and returns how many were admitted.
    fn count_concurrent_reads(limiter: &ReadLimiter) -> usize {
        limiter.run_read(1, || Ok(count_concurrent_reads(limiter) + 1)).unwrap_or(0)
    }

    #[test]
    fn outage_admits_one_read_until_one_succeeds() {
        let (limiter, failure) =
            (ReadLimiter::default(), ArchiveFailure::Unavailable("test".into()));
        assert_eq!(count_concurrent_reads(&limiter), MAX_CONCURRENT_READS);
        assert_eq!(limiter.run_read::<()>(1, || Err(failure.clone())), Err(failure));
        std::thread::sleep(RETRY_DELAY);
        assert_eq!(count_concurrent_reads(&limiter), 1);
        assert_eq!(count_concurrent_reads(&limiter), MAX_CONCURRENT_READS);
    }
}
