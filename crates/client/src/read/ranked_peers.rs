//! A [`PeerRanking`] with a clock, for concurrent reads.

use std::time::Duration;

use parking_lot::Mutex;
use pelham_flow::{PeerRanking, Verdict};
use pelham_types::ValidatorIndex;
use tokio::time::{Instant, sleep_until};

pub(super) struct RankedPeers {
    pub ranking: Mutex<PeerRanking>,
    origin: Instant,
}

/// A request in flight. One that is abandoned counts as failed only if it is overdue.
pub(super) struct RequestTracker<'a> {
    peers: &'a RankedPeers,
    peer: ValidatorIndex,
    sent_at_us: u64,
    verdict: Option<Verdict>,
}

impl RankedPeers {
    pub fn new(ranking: PeerRanking) -> Self {
        Self { ranking: Mutex::new(ranking), origin: Instant::now() }
    }

    pub fn get_time_us(&self) -> u64 {
        self.origin.elapsed().as_micros() as u64
    }

    /// Never completes without `time_us`. A time in the past costs no timer tick.
    pub async fn wait_until(&self, time_us: Option<u64>) {
        match time_us {
            Some(time_us) if time_us <= self.get_time_us() => {}
            Some(time_us) => sleep_until(self.origin + Duration::from_micros(time_us)).await,
            None => std::future::pending().await,
        }
    }

    pub fn rank_peers(&self) -> Vec<ValidatorIndex> {
        self.ranking.lock().rank_peers(self.get_time_us())
    }

    pub fn track_request(&self, peer: ValidatorIndex) -> RequestTracker<'_> {
        let sent_at_us = self.get_time_us();
        self.ranking.lock().record_request(sent_at_us, peer);
        RequestTracker { peers: self, peer, sent_at_us, verdict: None }
    }
}

impl RequestTracker<'_> {
    pub fn record_verdict(mut self, verdict: Verdict) {
        self.verdict = Some(verdict);
    }
}

impl Drop for RequestTracker<'_> {
    fn drop(&mut self) {
        let (mut ranking, now_us) = (self.peers.ranking.lock(), self.peers.get_time_us());
        let is_overdue = self.sent_at_us + ranking.get_hedge_delay_us() <= now_us;
        match self.verdict.or(is_overdue.then_some(Verdict::Failed)) {
            Some(verdict) => ranking.record_response(now_us, self.peer, self.sent_at_us, verdict),
            None => ranking.cancel_request(self.peer),
        }
    }
}
