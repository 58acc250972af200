//! The payments that wait for one thread's CPU time.
//!
//! They wait here and not in the scheduler, so the thread goes on reading sockets. It thus sees its whole
//! backlog, and neither a refusal nor a request with priority waits behind that. See
//! `journal/bug-connector-backlog.md`.

use std::{
    collections::VecDeque,
    pin::Pin,
    task::{Context, Poll, ready},
    time::Duration,
};

use axum::http::Version;
use parking_lot::Mutex;
use tokio::{
    sync::{Semaphore, SemaphorePermit, oneshot},
    task::yield_now,
    time::Instant,
};

use super::body::MAX_INLINE_BYTES;

/// A request's *cost* is 1, and 1 for each this many bytes of its body, up to [`MAX_INLINE_BYTES`].
const BYTES_PER_COST: usize = 4096;
/// The most cost in the scheduler's queue, unless one request has more. Other tasks wait for only that.
const MAX_SCHEDULED_COST: u32 = 32;
/// A request with a longer expected wait is an *excess*. An attack leaves about this much of the deadline.
const MAX_QUEUE_TIME: Duration = Duration::from_millis(300);
/// A smaller queue takes a few milliseconds, so its wait has another cause.
const MIN_QUEUE_COST: u32 = 64;
/// The most refused cost for each unit of queued cost. A refusal takes about a fifth of the time of a
/// payment, so a further excess waits in its sockets.
const REFUSAL_RATIO: f64 = 3.0;
/// The same while it does. Refusals are then late anyway, and get under a tenth of the time.
const PAUSED_REFUSAL_RATIO: f64 = 0.2;
/// The time after the pause of a socket for which that applies.
const PAUSE_MEMORY: Duration = Duration::from_millis(250);
/// What a refusal over HTTP/1.1 is charged beyond its cost. Its system calls make it take a third of the
/// time of a payment, so that refusing a twofold load would leave payments only 60% of the time.
const HTTP1_REFUSAL_COST: u32 = 7;
/// The most refused cost that can be saved up. The first refusals slow the queue down, which causes more.
const MAX_REFUSAL_CREDIT: f64 = 16_384.0;
/// The paused sockets that each started unit of cost resumes. Some have no payment, or only a part of one.
const READS_PER_COST: usize = 4;
/// The cost over which its time is averaged.
const SAMPLE_COST: u32 = 1024;
/// A longer interval between two starts counts as this.
const MAX_INTERVAL: Duration = Duration::from_millis(25);

pub(super) struct Backlog {
    scheduled_cost: Semaphore,
    state: Mutex<BacklogState>,
}

#[derive(Default)]
struct BacklogState {
    queued_cost: u32,
    /// The mean time for a unit of cost, while more is queued.
    unit_time: Duration,
    /// The time and the cost of the last start, if it left a request queued.
    last_start: Option<(Instant, u32)>,
    refusal_credit: f64,
    paused_at: Option<Instant>,
    /// The sockets with unread data, oldest first. There are none while `queued_cost` is 0.
    paused_reads: VecDeque<oneshot::Sender<()>>,
}

/// Counts a request's cost as queued, until it is dropped.
struct QueuedRequest<'a>(&'a Backlog, u32);

/// One socket's position among the paused ones.
pub(super) enum ReadPause {
    Inactive,
    Waiting(oneshot::Receiver<()>),
    /// An HTTP/1.1 socket is reading its one request, which may take thousands of reads.
    Resumed,
}

impl ReadPause {
    /// Is ready once a readable socket may be read. `is_multiplexed` limits each resumption to one read.
    pub fn poll_resumption(
        &mut self,
        context: &mut Context<'_>,
        backlog: &Backlog,
        is_multiplexed: bool,
    ) -> Poll<()> {
        if is_multiplexed {
            self.record_response();
        }
        if let Self::Inactive = self {
            *self = backlog.pause_read().map_or(Self::Inactive, Self::Waiting);
        }
        if let Self::Waiting(signal) = self {
            ready!(Pin::new(signal).poll(context)).ok();
            *self = Self::Resumed;
        }
        Poll::Ready(())
    }

    /// Ends a resumption, so that the next request can be paused.
    pub fn record_response(&mut self) {
        if let Self::Resumed = self {
            *self = Self::Inactive;
        }
    }
}

impl Default for Backlog {
    fn default() -> Self {
        Self {
            scheduled_cost: Semaphore::new(MAX_SCHEDULED_COST as usize),
            state: Mutex::default(),
        }
    }
}

impl Backlog {
    /// Returns whether a request that declares `body_bytes` must be refused before its body is read.
    pub fn refuse_request(&self, body_bytes: usize, version: Version) -> bool {
        self.state.lock().refuse_request(compute_cost(body_bytes), version)
    }

    /// Waits until the earlier requests have started. Returns `None` at once if this one must be refused.
    /// Later requests wait for the permit, so that a parser on another thread is part of the backlog too.
    pub async fn wait_for_start(
        &self,
        body_bytes: usize,
        version: Version,
    ) -> Option<SemaphorePermit<'_>> {
        let cost = compute_cost(body_bytes);
        if !self.state.lock().add_request(cost, version) {
            return None;
        }
        let _queued = QueuedRequest(self, cost);
        let permit = self.scheduled_cost.acquire_many(cost.min(MAX_SCHEDULED_COST)).await;
        // Runnable tasks and readable sockets go first. Otherwise the backlog would stay among those.
        yield_now().await;
        Some(permit.expect("the semaphore is never closed"))
    }

    /// Returns whether the expected wait of a new request is above `limit`.
    pub fn exceeds_time(&self, limit: Duration) -> bool {
        self.state.lock().exceeds_time(limit)
    }

    /// Returns the signal that a socket must await before its next read, if any.
    fn pause_read(&self) -> Option<oneshot::Receiver<()>> {
        let mut state = self.state.lock();
        (!state.paused_reads.is_empty() || state.must_pause_reads()).then(|| {
            let (sender, receiver) = oneshot::channel();
            state.paused_at = Some(Instant::now());
            state.paused_reads.push_back(sender);
            receiver
        })
    }
}

impl Drop for QueuedRequest<'_> {
    fn drop(&mut self) {
        self.0.state.lock().start_request(Instant::now(), self.1);
    }
}

impl BacklogState {
    fn exceeds_time(&self, limit: Duration) -> bool {
        self.queued_cost > MIN_QUEUE_COST && self.unit_time * self.queued_cost > limit
    }

    fn must_pause_reads(&self) -> bool {
        self.refusal_credit <= 0.0 && self.exceeds_time(MAX_QUEUE_TIME)
    }

    /// Returns whether a new request of `cost` is refused, and charges that refusal.
    fn refuse_request(&mut self, cost: u32, version: Version) -> bool {
        let is_refused = self.refusal_credit > 0.0 && self.exceeds_time(MAX_QUEUE_TIME);
        if is_refused {
            let surcharge = if version < Version::HTTP_2 { HTTP1_REFUSAL_COST } else { 0 };
            self.refusal_credit -= f64::from(cost + surcharge);
        }
        is_refused
    }

    /// Returns whether a new request of `cost` is queued, and not refused.
    fn add_request(&mut self, cost: u32, version: Version) -> bool {
        if self.refuse_request(cost, version) {
            return false;
        }
        let ratio = if self.paused_at.is_some() { PAUSED_REFUSAL_RATIO } else { REFUSAL_RATIO };
        self.refusal_credit = MAX_REFUSAL_CREDIT.min(self.refusal_credit + ratio * f64::from(cost));
        self.queued_cost += cost;
        true
    }

    fn start_request(&mut self, now: Instant, cost: u32) {
        self.queued_cost -= cost;
        if let Some((started_at, cost)) = self.last_start {
            let sum = self.unit_time * (SAMPLE_COST - cost) + (now - started_at).min(MAX_INTERVAL);
            self.unit_time = sum / SAMPLE_COST;
        }
        self.last_start = (self.queued_cost > 0).then_some((now, cost));
        self.paused_at.take_if(|time| now - *time > PAUSE_MEMORY);
        let read_count = match self.queued_cost {
            0 => self.paused_reads.len(),
            _ if self.must_pause_reads() => 0,
            _ => self.paused_reads.len().min(READS_PER_COST * cost as usize),
        };
        self.paused_reads.drain(..read_count).for_each(|signal| _ = signal.send(()));
    }
}

fn compute_cost(body_bytes: usize) -> u32 {
    1 + (body_bytes.min(MAX_INLINE_BYTES) / BYTES_PER_COST) as u32
}

#[cfg(test)]
mod tests {
    use std::sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    };

    use super::*;

    impl Backlog {
        /// Returns a backlog whose expected wait is an excess.
        pub fn from_overload(refusal_credit: f64) -> Self {
            let (queued_cost, unit_time) = (1000, MAX_QUEUE_TIME / 300);
            let state =
                BacklogState { queued_cost, unit_time, refusal_credit, ..Default::default() };
            Self { state: state.into(), ..Self::default() }
        }

        /// Empties the queue, and resumes all sockets.
        pub fn clear_queue(&self) {
            *self.state.lock() = BacklogState::default();
        }
    }

    const PAYMENT_US: u64 = 100;
    const REFUSAL_US: u64 = 20;

    /// A thread that starts 10,000 payments a second, and reads its socket before each.
    struct Thread {
        backlog: Backlog,
        version: Version,
        unread_count: f64,
        resume_signal: Option<oneshot::Receiver<()>>,
    }

    impl Thread {
        /// Offers `load_factor` times the capacity for `duration_ms`. Returns the starts and the refusals.
        async fn offer_load(&mut self, load_factor: f64, duration_ms: u64) -> (u32, u32) {
            let (mut started_count, mut refused_count, mut elapsed_us) = (0, 0, 0);
            while elapsed_us < 1000 * duration_ms {
                let mut step_us = PAYMENT_US;
                while self.unread_count >= 1.0 && self.poll_read() {
                    self.unread_count -= 1.0;
                    if !self.backlog.state.lock().add_request(1, self.version) {
                        (refused_count, step_us) = (refused_count + 1, step_us + REFUSAL_US);
                    }
                }
                if self.backlog.state.lock().queued_cost > 0 {
                    drop(QueuedRequest(&self.backlog, 1));
                    started_count += 1;
                }
                tokio::time::advance(Duration::from_micros(step_us)).await;
                self.unread_count += load_factor * step_us as f64 / PAYMENT_US as f64;
                elapsed_us += step_us;
            }
            (started_count, refused_count)
        }

        fn poll_read(&mut self) -> bool {
            self.resume_signal = self.resume_signal.take().or_else(|| self.backlog.pause_read());
            self.resume_signal.take_if(|signal| signal.try_recv().is_ok());
            self.resume_signal.is_none()
        }
    }

    async fn start_thread(version: Version) -> Thread {
        let mut thread =
            Thread { backlog: Backlog::default(), version, unread_count: 0.0, resume_signal: None };
        assert_eq!(thread.offer_load(0.9, 2000).await.1, 0);
        thread
    }

    #[tokio::test(start_paused = true)]
    async fn the_backlog_of_a_short_stall_is_served() {
        let mut thread = start_thread(Version::HTTP_2).await;
        thread.unread_count = 2500.0;
        assert_eq!(thread.offer_load(0.8, 2000).await.1, 0);
        assert!(!thread.backlog.exceeds_time(Duration::ZERO));
    }

    #[tokio::test(start_paused = true)]
    async fn a_twofold_load_is_read_at_once_and_its_excess_is_refused_until_it_ends() {
        let mut thread = start_thread(Version::HTTP_2).await;
        let (started_count, refused_count) = thread.offer_load(2.0, 5000).await;
        assert!(
            started_count > 37_000 && refused_count > 55_000,
            "{started_count}, {refused_count}"
        );
        assert!(thread.unread_count < 100.0 && !thread.backlog.exceeds_time(2 * MAX_QUEUE_TIME));
        thread.offer_load(0.9, 100).await;
        assert_eq!(thread.offer_load(0.9, 1000).await.1, 0);
    }

    #[tokio::test(start_paused = true)]
    async fn an_excess_that_cannot_be_refused_leaves_payments_nine_tenths_of_the_time() {
        for (version, load_factor) in [(Version::HTTP_2, 10.0), (Version::HTTP_11, 2.0)] {
            let mut thread = start_thread(version).await;
            let (started_count, _) = thread.offer_load(load_factor, 5000).await;
            assert!(started_count >= 45_000, "{version:?}: {started_count}");
            assert!(!thread.backlog.exceeds_time(2 * MAX_QUEUE_TIME));
        }
    }

    #[test]
    fn paused_sockets_resume_in_their_order_and_all_once_the_queue_is_empty() {
        let backlog = Backlog::default();
        *backlog.state.lock() = BacklogState {
            queued_cost: 301,
            unit_time: MAX_QUEUE_TIME / 300,
            ..Default::default()
        };
        let mut signals = Vec::from_iter((0..2000).map(|_| backlog.pause_read().unwrap()));
        drop(QueuedRequest(&backlog, 1));
        signals.push(backlog.pause_read().expect("a later socket must not overtake"));
        let resumed_count = signals.iter().take_while(|signal| !signal.is_empty()).count();
        assert_eq!(resumed_count, READS_PER_COST);
        drop(QueuedRequest(&backlog, 300));
        assert!(signals.iter().all(|signal| !signal.is_empty()) && backlog.pause_read().is_none());
    }

    #[test]
    fn a_resumed_socket_reads_its_whole_request_unless_it_is_multiplexed() {
        for is_multiplexed in [false, true] {
            let (backlog, mut pause) = (Backlog::from_overload(0.0), ReadPause::Inactive);
            let may_read = |pause: &mut ReadPause| {
                let mut context = Context::from_waker(std::task::Waker::noop());
                pause.poll_resumption(&mut context, &backlog, is_multiplexed).is_ready()
            };
            assert!(!may_read(&mut pause));
            backlog.state.lock().paused_reads.pop_front().unwrap().send(()).unwrap();
            assert!(may_read(&mut pause));
            assert_eq!(may_read(&mut pause), !is_multiplexed);
            pause.record_response();
            assert!(!may_read(&mut pause));
            assert_eq!(backlog.state.lock().paused_reads.len(), 1);
        }
    }

    /// A long pacs.002 over HTTP/2 thus waits behind all paused sockets for each 4 KiB with TLS.
    #[test]
    fn known_issue_a_multiplexed_socket_is_paused_again_after_one_read() {
        let (backlog, mut pause) = (Backlog::from_overload(0.0), ReadPause::Resumed);
        let mut context = Context::from_waker(std::task::Waker::noop());
        assert!(pause.poll_resumption(&mut context, &backlog, true).is_pending());
    }

    #[tokio::test(start_paused = true)]
    async fn another_task_waits_only_for_the_scheduled_requests() {
        let (backlog, started_count) = (Arc::new(Backlog::default()), Arc::new(AtomicU32::new(0)));
        let requests = Vec::from_iter((0..200).map(|_| {
            let (backlog, started_count) = (Arc::clone(&backlog), Arc::clone(&started_count));
            tokio::spawn(async move {
                assert!(backlog.wait_for_start(2048, Version::HTTP_2).await.is_some());
                started_count.fetch_add(1, Relaxed);
            })
        }));
        let earlier_count = tokio::spawn(async move { started_count.load(Relaxed) }).await.unwrap();
        assert!(earlier_count <= MAX_SCHEDULED_COST, "{earlier_count}");
        futures_util::future::try_join_all(requests).await.unwrap();
        assert_eq!(backlog.state.lock().queued_cost, 0);
    }
}
