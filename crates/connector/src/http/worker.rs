//! The threads that serve connections, and the backlog that shows when one of them lacks CPU time.
//!
//! A connection stays on one thread with its requests while that keeps up, so its locks are uncontended and a request
//! wakes no other thread. The client's tasks stay on other threads. Behind a backlog its receipts would be
//! late, and its window would shrink although the network has room.
//!
//! Only HTTP/2 requests are counted, because an HTTP/1.1 connection has one at a time. See
//! `journal/connector-threads.md`.

use std::{
    future::poll_fn,
    sync::{
        Arc, LazyLock,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Poll},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use tokio::runtime::{Builder, Handle, Runtime};

/// Beyond this expected wait, requests go to other workers, because connections differ in their load.
const HANDOVER_QUEUE_TIME: Duration = Duration::from_millis(5);
/// A longer expected wait for a request's first poll is an *excess*.
const MAX_QUEUE_TIME: Duration = Duration::from_millis(12);
/// Beyond this expected wait, no socket is read.
const PAUSE_QUEUE_TIME: Duration = Duration::from_millis(60);
/// A shorter queue takes a few milliseconds, so its wait has another cause.
const MIN_QUEUE_LENGTH: u32 = 64;
/// The excess of a thread that was idle this recently is a burst, and is served.
const MAX_BURST_TIME: Duration = Duration::from_millis(250);
/// The most refusals for each queued request. Each takes a fifth of the time of a payment.
const REFUSALS_PER_REQUEST: u32 = 2;
/// The most refusals that can be saved up.
const MAX_REFUSAL_CREDIT: u32 = 4096;
/// The number of starts over which their interval is averaged.
const INTERVAL_SAMPLE_COUNT: u32 = 512;
/// A longer interval between two starts counts as this.
const MAX_INTERVAL: Duration = Duration::from_millis(10);

/// Each runtime takes four file descriptors, so there is at most one worker for this many.
const DESCRIPTORS_PER_WORKER: u64 = 128;
const MAX_WORKER_COUNT: u64 = 32;

static WORKERS: LazyLock<Vec<Worker>> = LazyLock::new(|| {
    let descriptor_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let max_count = (descriptor_limit / DESCRIPTORS_PER_WORKER).clamp(1, MAX_WORKER_COUNT);
    let count = get_stream_runtime().metrics().num_workers().min(max_count as usize);
    (0..count).map(|_| Worker::start()).collect()
});

/// One thread. All servers of a process share it.
pub(super) struct Worker {
    /// Unlike a current-thread runtime, it can hand its tasks over while a large message is parsed.
    runtime: Runtime,
    connection_count: AtomicUsize,
    backlog: Arc<Mutex<Backlog>>,
}

/// Counts a request as queued, until it is dropped.
pub(super) struct QueuedRequest(pub &'static Worker);

struct Backlog {
    queued_count: u32,
    /// The mean time between the starts of two requests, while others are queued.
    start_interval: Duration,
    /// The last start, if it left a request queued.
    started_at: Option<Instant>,
    /// The last time at which the thread was idle.
    idle_at: Instant,
    refused_at: Option<Instant>,
    refusal_credit: u32,
}

/// Where one connection and its requests run.
pub(super) struct Placement {
    pub worker: &'static Worker,
    has_stream: AtomicBool,
}

/// Returns the runtime for event streams. It has as many threads as that of the first caller, whose
/// priority they inherit.
///
/// A stream sends one chunk in each turn, so behind a worker's requests it would fall behind.
pub(super) fn get_stream_runtime() -> &'static Runtime {
    static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(Handle::current().metrics().num_workers());
        builder.thread_name("streams").enable_all().build().expect("threads can be created")
    });
    &RUNTIME
}

/// Serves a connection on the worker that has the fewest, until it has an event stream.
pub(super) fn spawn_connection<F: Future<Output = ()> + Send + 'static>(
    serve: impl FnOnce(Arc<Placement>) -> F,
) {
    let worker = WORKERS.iter().min_by_key(|worker| worker.connection_count.load(Relaxed));
    let worker = worker.expect("a runtime has a thread");
    worker.connection_count.fetch_add(1, Relaxed);
    let placement = Arc::new(Placement { worker, has_stream: false.into() });
    let mut connection = Box::pin(serve(Arc::clone(&placement)));
    worker.runtime.spawn(async move {
        let poll_connection = |context: &mut Context<'_>| match connection.as_mut().poll(context) {
            Poll::Pending if placement.has_stream.load(Relaxed) => Poll::Ready(false),
            result => result.map(|()| true),
        };
        let is_finished = poll_fn(poll_connection).await;
        worker.connection_count.fetch_sub(1, Relaxed);
        if !is_finished {
            get_stream_runtime().spawn(connection);
        }
    });
}

impl Placement {
    /// Moves the connection, and each of its later requests, to the runtime for event streams.
    pub fn record_stream(&self) {
        self.has_stream.store(true, Relaxed);
    }

    /// Runs `request` on `worker`, or else on the connection's.
    pub fn spawn_request(
        &self,
        worker: Option<&Worker>,
        request: impl Future<Output = ()> + Send + 'static,
    ) {
        match self.has_stream.load(Relaxed) {
            true => get_stream_runtime().spawn(request),
            false => worker.unwrap_or(self.worker).runtime.spawn(request),
        };
    }
}

impl Worker {
    fn start() -> Self {
        let backlog = Arc::new(Mutex::new(Backlog::new(Instant::now())));
        let shared = Arc::clone(&backlog);
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(1).thread_name("connector").enable_all();
        // Results come from other threads, and go before new requests.
        builder.global_queue_interval(1);
        builder.on_thread_unpark(move || shared.lock().idle_at = Instant::now());
        let runtime = builder.build().expect("threads can be created");
        Self { runtime, connection_count: AtomicUsize::new(0), backlog }
    }

    /// Queues a request here, or at an idle worker if this one has a backlog. Returns `None` if the request
    /// must be refused.
    pub fn queue_request(&'static self) -> Option<QueuedRequest> {
        let has_backlog = self.backlog.lock().exceeds_time(HANDOVER_QUEUE_TIME);
        // A search of all workers would be slowest when all are overloaded.
        let other = has_backlog.then(|| &WORKERS[rand::random_range(0..WORKERS.len())]);
        let other = other.filter(|other| other.backlog.lock().queued_count < MIN_QUEUE_LENGTH);
        let worker = other.unwrap_or(self);
        worker.backlog.lock().add_request(Instant::now).then(|| QueuedRequest(worker))
    }

    /// Returns whether further requests must wait in their sockets.
    pub fn must_pause_reads(&self) -> bool {
        self.backlog.lock().exceeds_time(PAUSE_QUEUE_TIME)
    }
}

impl Drop for QueuedRequest {
    fn drop(&mut self) {
        self.0.backlog.lock().start_request(Instant::now());
    }
}

impl Backlog {
    fn new(now: Instant) -> Self {
        Self {
            queued_count: 0,
            start_interval: Duration::ZERO,
            started_at: None,
            idle_at: now,
            refused_at: None,
            refusal_credit: 0,
        }
    }

    fn exceeds_time(&self, limit: Duration) -> bool {
        self.queued_count > MIN_QUEUE_LENGTH && self.start_interval * self.queued_count > limit
    }

    /// Returns whether a new request is queued, and not refused.
    fn add_request(&mut self, get_time: impl FnOnce() -> Instant) -> bool {
        if self.refusal_credit > 0 && self.exceeds_time(MAX_QUEUE_TIME) {
            let now = get_time();
            // Refusals can make the thread idle, although the overload lasts.
            let is_refusing = self.refused_at.is_some_and(|time| now - time < MAX_BURST_TIME);
            if is_refusing || now - self.idle_at >= MAX_BURST_TIME {
                (self.refused_at, self.refusal_credit) = (Some(now), self.refusal_credit - 1);
                return false;
            }
        }
        self.queued_count += 1;
        self.refusal_credit = MAX_REFUSAL_CREDIT.min(self.refusal_credit + REFUSALS_PER_REQUEST);
        true
    }

    fn start_request(&mut self, now: Instant) {
        self.queued_count -= 1;
        if let Some(previous) = self.started_at {
            let sum = self.start_interval * (INTERVAL_SAMPLE_COUNT - 1);
            self.start_interval =
                (sum + (now - previous).min(MAX_INTERVAL)) / INTERVAL_SAMPLE_COUNT;
        }
        self.started_at = (self.queued_count > 0).then_some(now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A thread that starts 10 requests in a millisecond.
    struct Thread {
        backlog: Backlog,
        now: Instant,
    }

    impl Thread {
        /// Offers `request_count` requests in each of `duration_ms` milliseconds. Returns the number of
        /// refusals.
        fn offer_load(&mut self, request_count: u32, duration_ms: u32) -> u32 {
            let mut refused_count = 0;
            for _ in 0..duration_ms {
                for _ in 0..request_count {
                    refused_count += u32::from(!self.backlog.add_request(|| self.now));
                }
                for _ in 0..10 {
                    self.now += Duration::from_micros(100);
                    match self.backlog.queued_count {
                        0 => self.backlog.idle_at = self.now,
                        _ => self.backlog.start_request(self.now),
                    }
                }
            }
            refused_count
        }
    }

    fn start_thread() -> Thread {
        let now = Instant::now();
        let mut thread = Thread { backlog: Backlog::new(now), now };
        assert_eq!(thread.offer_load(9, 1000), 0);
        thread
    }

    #[test]
    fn a_burst_is_served() {
        let mut thread = start_thread();
        assert_eq!(thread.offer_load(2048, 1) + thread.offer_load(1, 1000), 0);
    }

    #[test]
    fn a_lasting_excess_is_refused_until_it_ends() {
        let mut thread = start_thread();
        thread.offer_load(20, 2000);
        assert!(thread.offer_load(20, 1000).abs_diff(10_000) < 100);
        assert!((100..150).contains(&thread.backlog.queued_count));
        thread.offer_load(9, 10);
        assert_eq!(thread.offer_load(9, 1000), 0);
    }

    #[test]
    fn an_excess_whose_refusals_would_displace_payments_pauses_reads() {
        let mut thread = start_thread();
        thread.offer_load(100, 1000);
        assert!(thread.offer_load(100, 1000).abs_diff(66_667) < 100);
        assert!(thread.backlog.exceeds_time(PAUSE_QUEUE_TIME));
    }
}
