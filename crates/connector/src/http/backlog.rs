//! Detects that requests arrive faster than the process has CPU time for.
//!
//! They then wait for their first poll, ahead of the client's own tasks. The client's window cannot
//! see them. Only HTTP/2 needs this, because an HTTP/1.1 connection has one request at a time.
//!
//! A refusal takes a quarter of the CPU time of a payment, so a flood could turn all of it into refusals.
//! Some requests are therefore always admitted, and the sockets are not read while the backlog is long.

use std::{
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{runtime::Handle, time::Instant};

/// The requests that one thread checks in about 20 ms.
const MAX_REQUESTS_PER_THREAD: usize = 256;
/// From this many, no socket is read.
const PAUSE_REQUESTS_PER_THREAD: usize = 2 * MAX_REQUESTS_PER_THREAD;
/// One in this many requests of an excess is admitted, so payments keep over half of the CPU time.
const ADMISSION_INTERVAL: usize = 4;
/// A shorter excess is a burst or follows a pause, and is served.
const MIN_EXCESS_TIME: Duration = Duration::from_millis(250);
/// An excess has ended if it was not seen for this long.
const MAX_EXCESS_GAP: Duration = Duration::from_millis(100);

/// All servers of a process share its threads.
static QUEUED_COUNT: AtomicUsize = AtomicUsize::new(0);
static EXCESS: Mutex<Excess> = Mutex::new(Excess(None));

/// Counts a request as queued, until it is dropped.
pub(super) struct QueuedRequest(());

/// When the current or last excess was first and last seen.
struct Excess(Option<(Instant, Instant)>);

impl QueuedRequest {
    pub fn new() -> Self {
        QUEUED_COUNT.fetch_add(1, Relaxed);
        Self(())
    }
}

impl Drop for QueuedRequest {
    fn drop(&mut self) {
        QUEUED_COUNT.fetch_sub(1, Relaxed);
    }
}

impl Excess {
    /// Records an excess at `now`, and returns whether it has lasted for [`MIN_EXCESS_TIME`].
    fn record_time(&mut self, now: Instant) -> bool {
        let current = self.0.filter(|(_, seen_at)| now - *seen_at <= MAX_EXCESS_GAP);
        let started_at = current.map_or(now, |(started_at, _)| started_at);
        self.0 = Some((started_at, now));
        now - started_at >= MIN_EXCESS_TIME
    }
}

/// Returns whether a new submission must be refused.
pub(super) fn must_refuse_submission() -> bool {
    static EXCESS_COUNT: AtomicUsize = AtomicUsize::new(0);
    exceeds_backlog(MAX_REQUESTS_PER_THREAD)
        && EXCESS.lock().record_time(Instant::now())
        && !EXCESS_COUNT.fetch_add(1, Relaxed).is_multiple_of(ADMISSION_INTERVAL)
}

/// Returns whether further requests must wait in their sockets.
pub(super) fn must_pause_reads() -> bool {
    exceeds_backlog(PAUSE_REQUESTS_PER_THREAD)
}

fn exceeds_backlog(requests_per_thread: usize) -> bool {
    let count = QUEUED_COUNT.load(Relaxed);
    count > requests_per_thread
        && count > requests_per_thread * Handle::current().metrics().num_workers()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_lasting_excess_is_refused() {
        let (mut excess, origin) = (Excess(None), Instant::now());
        let times_ms = [0, 100, 200, 300, 400, 600, 700, 800, 900];
        let results = times_ms.map(|ms| excess.record_time(origin + Duration::from_millis(ms)));
        assert_eq!(results, [false, false, false, true, true, false, false, false, true]);
    }
}
