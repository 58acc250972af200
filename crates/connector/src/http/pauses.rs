//! Detects pauses of the process and of single sockets, during which a request can wait unread.

use std::{ops::Range, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(200);
/// A longer gap between two heartbeats is a pause. In a shorter one, all requests count as concurrent.
const MIN_PAUSE: Duration = pelham_payments::MAX_CONCURRENT_CONTROL_AGE;
/// The time after a pause in which the process accepts the connections and reads the requests that have waited.
const RESUMPTION_PERIOD: Duration = Duration::from_secs(1);

/// The latest heartbeat and the latest pause.
pub(super) struct PauseDetector(Mutex<Heartbeats>);

struct Heartbeats {
    last_at: Instant,
    /// The start and the end of a pause, or of a series of them.
    pause: Option<(Instant, Instant)>,
}

/// The earliest time at which a request may have arrived.
#[derive(Clone, Copy)]
pub(super) struct EarliestArrival(pub Instant);

/// The pauses of one socket by its worker's [backlog](super::backlog).
pub(super) struct SocketPauses {
    pub process: Arc<PauseDetector>,
    series: Mutex<Option<PauseSeries>>,
}

/// Pauses with at most [`RESUMPTION_PERIOD`] between them. A busy socket's series lasts as long as the overload.
struct PauseSeries {
    /// Of the bytes that are read after `resumed_at`.
    earliest_arrival: Instant,
    /// An offset in the socket's input, and the earliest arrival of the bytes from there on.
    next_bound: (u64, Instant),
    resumed_at: Instant,
}

impl SocketPauses {
    pub fn new(process: Arc<PauseDetector>) -> Self {
        Self { process, series: Mutex::default() }
    }

    /// Records the end of a pause that began at `paused_at`. The socket now holds `unread_offsets` of its input.
    pub fn record_resumption(&self, paused_at: Instant, unread_offsets: Range<u64>) {
        let (now, mut series) = (Instant::now(), self.series.lock());
        series.take_if(|series| paused_at - series.resumed_at > RESUMPTION_PERIOD);
        let series = series.get_or_insert(PauseSeries {
            earliest_arrival: paused_at,
            next_bound: (0, paused_at),
            resumed_at: now,
        });
        series.resumed_at = now;
        if unread_offsets.start >= series.next_bound.0 {
            series.earliest_arrival = series.next_bound.1;
            series.next_bound = (unread_offsets.end, now);
        }
    }

    /// Returns the bound for a request that has just been read.
    pub fn get_earliest_arrival(&self) -> EarliestArrival {
        let (time, series) = (self.process.get_earliest_arrival(), self.series.lock());
        let series = series.as_ref().filter(|series| time - series.resumed_at <= RESUMPTION_PERIOD);
        EarliestArrival(series.map_or(time, |series| series.earliest_arrival.min(time)))
    }
}

impl PauseDetector {
    /// Starts a task that records heartbeats until the detector is dropped.
    pub fn start() -> Arc<Self> {
        let detector = Arc::new(Self(Heartbeats { last_at: Instant::now(), pause: None }.into()));
        let weak_detector = Arc::downgrade(&detector);
        tokio::spawn(async move {
            while weak_detector.upgrade().map(|x| x.get_earliest_arrival()).is_some() {
                sleep(HEARTBEAT_INTERVAL).await;
            }
        });
        detector
    }

    /// Returns the earliest time at which a request that is read now may have arrived. It counts as a heartbeat.
    pub fn get_earliest_arrival(&self) -> Instant {
        self.0.lock().record_heartbeat(Instant::now())
    }
}

impl Heartbeats {
    /// Returns the start of the pause that has just ended, or else `now`.
    fn record_heartbeat(&mut self, now: Instant) -> Instant {
        let previous_at = std::mem::replace(&mut self.last_at, now);
        if now - previous_at > MIN_PAUSE {
            self.pause = Some((self.pause.map_or(previous_at, |(started_at, _)| started_at), now));
        }
        self.pause.take_if(|(_, ended_at)| now - *ended_at > RESUMPTION_PERIOD);
        self.pause.map_or(now, |(started_at, _)| started_at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn request_after_a_pause_may_have_arrived_at_its_start() {
        let started_at = Instant::now();
        let mut heartbeats = Heartbeats { last_at: started_at, pause: None };
        let arrivals_ms = [200, 5000, 5200, 9000, 9900, 10_100, 13_000].map(|time_ms| {
            let now = started_at + Duration::from_millis(time_ms);
            (heartbeats.record_heartbeat(now) - started_at).as_millis()
        });
        assert_eq!(arrivals_ms, [200, 200, 200, 200, 200, 10_100, 10_100]);
    }

    /// Otherwise a busy connection could not change a control twice in one overload.
    #[tokio::test(start_paused = true)]
    async fn arrival_in_a_paused_socket_follows_its_reads_until_the_pauses_end() {
        let (pauses, started_at) = (SocketPauses::new(PauseDetector::start()), Instant::now());
        let get_arrival_s = || (pauses.get_earliest_arrival().0 - started_at).as_secs();
        // 300 bytes wait at first, and 100 arrive and are read in each second.
        let mut arrivals_s = Vec::new();
        for offset in (0..800).step_by(100) {
            let paused_at = Instant::now();
            sleep(Duration::from_secs(1)).await;
            pauses.record_resumption(paused_at, offset..offset + 300);
            arrivals_s.push(get_arrival_s());
        }
        assert_eq!(arrivals_s, [0, 0, 0, 1, 1, 1, 4, 4]);
        sleep(Duration::from_secs(2)).await;
        assert_eq!(get_arrival_s(), 10);
        pauses.record_resumption(Instant::now(), 1100..1200);
        assert_eq!(get_arrival_s(), 10);
    }

    /// The socket is empty at its resumption. See `journal/bug-control-in-a-paused-socket.md`.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "a request after the pause counts as delayed")]
    async fn known_issue_request_soon_after_the_last_resumption_counts_as_delayed() {
        let (pauses, paused_at) = (SocketPauses::new(PauseDetector::start()), Instant::now());
        sleep(Duration::from_secs(2)).await;
        pauses.record_resumption(paused_at, 100..100);
        sleep(RESUMPTION_PERIOD / 2).await;
        let age = pauses.get_earliest_arrival().0.elapsed();
        assert!(age <= MIN_PAUSE, "a request after the pause counts as delayed by {age:?}");
    }

    /// Controls whose arrivals differ by over a second must keep their order.
    #[test]
    fn gap_of_over_a_second_is_a_pause() {
        let started_at = Instant::now();
        let mut heartbeats = Heartbeats { last_at: started_at, pause: None };
        assert_eq!(
            heartbeats.record_heartbeat(started_at + Duration::from_millis(1001)),
            started_at
        );
    }
}
