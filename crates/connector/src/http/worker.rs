//! The threads that serve connections.
//!
//! A connection stays on one thread with its requests while that keeps up, so its locks are uncontended and a request
//! wakes no other thread. The client's tasks stay on other threads. Behind a backlog its receipts would be
//! late, and its window would shrink although the network has room.
//!
//! See `journal/connector-threads.md`.

use std::{
    cell::Cell,
    future::poll_fn,
    sync::{
        Arc, LazyLock,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Poll},
    time::Duration,
};

use rustix::process::{Resource, getrlimit};
use tokio::runtime::{Builder, Handle, Runtime};

use super::backlog::Backlog;

/// Beyond this expected wait, requests go to other workers, because connections differ in their load.
const HANDOVER_QUEUE_TIME: Duration = Duration::from_millis(5);

/// Each runtime takes four file descriptors, so there is at most one worker for this many.
const DESCRIPTORS_PER_WORKER: u64 = 128;
const MAX_WORKER_COUNT: u64 = 32;

static WORKERS: LazyLock<Vec<Worker>> = LazyLock::new(|| {
    let descriptor_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let max_count = (descriptor_limit / DESCRIPTORS_PER_WORKER).clamp(1, MAX_WORKER_COUNT);
    let count = get_stream_runtime().metrics().num_workers().min(max_count as usize);
    (0..count).map(|_| Worker::start()).collect()
});

thread_local! {
    /// The backlog of the worker to which this thread belongs.
    static BACKLOG: Cell<Option<&'static Backlog>> = const { Cell::new(None) };
}

/// One thread. All servers of a process share it.
pub(super) struct Worker {
    /// Unlike a current-thread runtime, it can hand its tasks over while a large message is parsed.
    runtime: Runtime,
    connection_count: AtomicUsize,
    pub backlog: &'static Backlog,
}

/// Where one connection and its requests run.
pub(super) struct Placement {
    pub worker: &'static Worker,
    /// Whether the connection uses HTTP/2.
    pub is_multiplexed: AtomicBool,
    has_stream: AtomicBool,
    /// Whether the next request to be spawned is an event stream.
    is_stream_next: AtomicBool,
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

/// Returns the backlog of the worker that runs the current task, if any.
pub(super) fn find_backlog() -> Option<&'static Backlog> {
    BACKLOG.get()
}

/// Makes `backlog` that of the current thread.
pub(super) fn set_backlog(backlog: &'static Backlog) {
    BACKLOG.set(Some(backlog));
}

/// Serves a connection on the worker that has the fewest, until it has an event stream.
pub(super) fn spawn_connection<F: Future<Output = ()> + Send + 'static>(
    serve: impl FnOnce(Arc<Placement>) -> F,
) {
    let worker = WORKERS.iter().min_by_key(|worker| worker.connection_count.load(Relaxed));
    let worker = worker.expect("a runtime has a thread");
    worker.connection_count.fetch_add(1, Relaxed);
    let placement = Arc::new(Placement::new(worker));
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
    fn new(worker: &'static Worker) -> Self {
        let [is_multiplexed, has_stream, is_stream_next] = Default::default();
        Self { worker, is_multiplexed, has_stream, is_stream_next }
    }

    /// Moves the connection and its next request to the runtime for event streams. Later requests stay
    /// with the workers, because only those have a backlog.
    pub fn record_stream(&self) {
        self.has_stream.store(true, Relaxed);
        self.is_stream_next.store(true, Relaxed);
    }

    /// Runs `request` on the connection's worker, or on an idle one if that has a backlog.
    pub fn spawn_request(&self, request: impl Future<Output = ()> + Send + 'static) {
        if self.is_stream_next.swap(false, Relaxed) {
            return drop(get_stream_runtime().spawn(request));
        }
        let has_backlog = |worker: &Worker| worker.backlog.exceeds_time(HANDOVER_QUEUE_TIME);
        // A search of all workers would be slowest when all are overloaded.
        let other =
            has_backlog(self.worker).then(|| &WORKERS[rand::random_range(0..WORKERS.len())]);
        other.filter(|other| !has_backlog(other)).unwrap_or(self.worker).runtime.spawn(request);
    }
}

impl Worker {
    fn start() -> Self {
        let backlog: &Backlog = Box::leak(Box::default());
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(1).thread_name("connector").enable_all();
        // Results come from other threads, and go before new requests.
        builder.global_queue_interval(1);
        builder.on_thread_start(move || set_backlog(backlog));
        let runtime = builder.build().expect("threads can be created");
        Self { runtime, connection_count: AtomicUsize::new(0), backlog }
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot;

    use super::*;

    impl Placement {
        /// Returns a placement on a new worker with `backlog`.
        pub fn from_backlog(backlog: &'static Backlog) -> Self {
            Self::new(Box::leak(Box::new(Worker { backlog, ..Worker::start() })))
        }
    }

    #[tokio::test]
    async fn a_request_beside_an_event_stream_has_a_backlog() {
        let placement = Placement::new(&WORKERS[0]);
        placement.record_stream();
        for expected in [false, true] {
            let (sender, has_backlog) = oneshot::channel();
            placement.spawn_request(async { sender.send(find_backlog().is_some()).unwrap() });
            assert_eq!(has_backlog.await, Ok(expected));
        }
    }
}
