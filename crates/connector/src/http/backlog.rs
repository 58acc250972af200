//! The threads that serve requests, and the backlog that shows when those lack CPU time.
//!
//! The client's tasks stay on other threads. Behind a backlog its receipts would be late, and its window
//! would shrink although the network has room. Only HTTP/2 requests are counted, because an HTTP/1.1
//! connection has one at a time.
//!
//! A refusal takes a quarter of the CPU time of a payment, so refusing a whole excess would lower the
//! settled rate. Most of it waits in its sockets instead. See `journal/connector-overload.md`.

use std::{
    sync::{
        LazyLock,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{
    runtime::{Builder, Handle, Runtime},
    time::Instant,
};

/// A request that waits longer for its first poll shows an *excess*, during which no socket is read.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(60);
/// A shorter queue takes a few milliseconds, so its wait has another cause.
const MIN_QUEUE_LENGTH: usize = 64;
/// One in this many requests of a lasting excess is refused, which takes a tenth of the CPU time.
const REFUSAL_INTERVAL: usize = 3;
/// A shorter excess is a burst or follows a pause, and is served.
const MIN_EXCESS_TIME: Duration = Duration::from_secs(2);
/// An excess has ended if it was not seen for this long.
const MAX_EXCESS_GAP: Duration = Duration::from_millis(200);

/// All servers of a process share its threads.
static QUEUED_COUNT: AtomicUsize = AtomicUsize::new(0);
/// The wait of the request that has started last.
static QUEUE_DELAY_US: AtomicU64 = AtomicU64::new(0);
static EXCESS: Mutex<Excess> = Mutex::new(Excess(None));

/// Counts a request as queued, until it is dropped.
pub(super) struct QueuedRequest(Instant);

/// When the current or last excess was first and last seen.
struct Excess(Option<(Instant, Instant)>);

impl QueuedRequest {
    pub fn new() -> Self {
        QUEUED_COUNT.fetch_add(1, Relaxed);
        Self(Instant::now())
    }
}

impl Drop for QueuedRequest {
    fn drop(&mut self) {
        QUEUED_COUNT.fetch_sub(1, Relaxed);
        QUEUE_DELAY_US.store(self.0.elapsed().as_micros() as u64, Relaxed);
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
    must_pause_reads()
        && EXCESS.lock().record_time(Instant::now())
        && EXCESS_COUNT.fetch_add(1, Relaxed).is_multiple_of(REFUSAL_INTERVAL)
}

/// Returns whether further requests must wait in their sockets.
pub(super) fn must_pause_reads() -> bool {
    QUEUED_COUNT.load(Relaxed) > MIN_QUEUE_LENGTH
        && Duration::from_micros(QUEUE_DELAY_US.load(Relaxed)) > MAX_QUEUE_DELAY
}

/// Returns the runtime for connections. It has as many threads as that of the first caller, whose
/// priority they inherit.
pub(super) fn get_request_runtime() -> &'static Runtime {
    static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(Handle::current().metrics().num_workers());
        builder.thread_name("connector").enable_all().build().expect("threads can be created")
    });
    &RUNTIME
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_lasting_excess_is_refused() {
        let (mut excess, origin) = (Excess(None), Instant::now());
        let times_ms = (0..=2100).step_by(100).chain((2400..=4400).step_by(200));
        let is_refused = |ms: &u64| excess.record_time(origin + Duration::from_millis(*ms));
        assert_eq!(Vec::from_iter(times_ms.filter(is_refused)), [2000, 2100, 4400]);
    }
}
