//! Detects pauses of the process, during which a request can wait unread in its socket.

use std::{sync::Arc, time::Duration};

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
