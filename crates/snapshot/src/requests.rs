//! Decides how many requests are in flight, and to which peers.
//!
//! A request goes to the peer with the earliest expected answer. It is *overdue* after twice that
//! time: its subject may then be requested again, but a late response still counts. The number in
//! flight grows while responses are faster than a target, so a download fills the link without
//! building a long queue on it.

use std::collections::BTreeMap;

use pelham_flow::config::TIMEOUT_EXTENSION_US;
use pelham_types::{MAX_STEP_US, MemberSet, ValidatorIndex, peer_protocol::PeerRequest};
use rand::{SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;

use crate::{DownloadSetup, OutgoingRequest};

const MIN_WINDOW_REQUESTS: usize = 2;
const MAX_WINDOW_REQUESTS: usize = 32;
/// The target for a response's latency, in addition to two round trips.
const TARGET_TRANSFER_US: u64 = 200_000;
const MAX_LATENCY_US: u64 = 2_000_000;
/// The longest time for which a peer that lacks the data, or does not answer, gets no request.
const MAX_RETRY_DELAY_US: u64 = 1_000_000;
/// The same for a peer that has sent false data, which may also be due to a damaged file.
const FAULTY_RETRY_DELAY_US: u64 = 10_000_000;
/// A response is ignored this long after its request, or after the last extension of its timeout.
const RESPONSE_TIMEOUT_US: u64 = 3 * MAX_STEP_US;

/// What a response contained.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Valid data. A response of this many times its size would have been complete or large.
    Useful(u64),
    Empty,
    False,
}

struct Peer {
    index: ValidatorIndex,
    latency_us: u64,
    retry_at_us: u64,
    in_flight_count: u64,
}

/// A request that has been sent.
pub struct Request<Subject> {
    pub subject: Subject,
    pub peer: ValidatorIndex,
    sent_at_us: u64,
    expires_at_us: u64,
    /// `None` while the request is overdue.
    due_at_us: Option<u64>,
}

/// The requests of one download.
pub struct Requests<Subject> {
    pub faulty_peers: MemberSet,
    /// The requests that the caller has not taken yet.
    pub outgoing: Vec<OutgoingRequest>,
    peers: Vec<Peer>,
    requests: BTreeMap<u64, Request<Subject>>,
    request_count: u64,
    window_requests: usize,
    target_latency_us: u64,
}

impl<Subject: PartialEq> Requests<Subject> {
    pub fn new(setup: &DownloadSetup) -> Self {
        let round_trip_us = 1000 * setup.network.genesis.timing.round_trip_ms;
        let target_latency_us = TARGET_TRANSFER_US + 2 * round_trip_us;
        let latency_us = target_latency_us / 2;
        let create_peer = |index| Peer { index, latency_us, retry_at_us: 0, in_flight_count: 0 };
        let mut peers: Vec<_> = setup.iter_peers().map(create_peer).collect();
        peers.shuffle(&mut ChaCha8Rng::seed_from_u64(setup.seed));
        Self {
            faulty_peers: MemberSet::default(),
            outgoing: Vec::new(),
            peers,
            requests: BTreeMap::new(),
            request_count: 0,
            window_requests: MAX_WINDOW_REQUESTS / 4,
            target_latency_us,
        }
    }

    /// Requests `subject` from a peer that is not `excluded`, unless it is in flight or nothing can
    /// be sent now.
    pub fn start_request(
        &mut self,
        now_us: u64,
        subject: Subject,
        excluded: MemberSet,
        request: PeerRequest,
    ) {
        let in_flight = self.requests.values().filter(|request| request.due_at_us.is_some());
        if in_flight.count() < self.window_requests {
            self.start_request_without_window(now_us, subject, excluded, request);
        }
    }

    /// Like [`Self::start_request`], but only the number of subjects limits the requests in flight.
    pub fn start_request_without_window(
        &mut self,
        now_us: u64,
        subject: Subject,
        excluded: MemberSet,
        request: PeerRequest,
    ) {
        let mut in_flight = self.requests.values().filter(|request| request.due_at_us.is_some());
        if in_flight.any(|request| request.subject == subject) {
            return;
        }
        let candidates = (self.peers.iter_mut())
            .filter(|peer| peer.retry_at_us <= now_us && !excluded.contains(peer.index));
        let Some(peer) = candidates.min_by_key(|peer| peer.latency_us * (peer.in_flight_count + 1))
        else {
            return;
        };
        peer.in_flight_count += 1;
        self.request_count += 1;
        let due_at_us = Some(now_us + (2 * peer.latency_us).max(self.target_latency_us));
        let (id, peer) = (self.request_count, peer.index);
        let expires_at_us = now_us + RESPONSE_TIMEOUT_US;
        self.requests
            .insert(id, Request { subject, peer, sent_at_us: now_us, expires_at_us, due_at_us });
        self.outgoing.push(OutgoingRequest { id, peer, request });
    }

    /// Returns whether a request for `subject` is in flight or overdue.
    pub fn is_unanswered(&self, subject: &Subject) -> bool {
        self.requests.values().any(|request| request.subject == *subject)
    }

    /// Iterates over the peers that have a request in flight.
    pub fn iter_busy_peers(&self) -> impl Iterator<Item = ValidatorIndex> {
        self.peers.iter().filter(|peer| peer.in_flight_count > 0).map(|peer| peer.index)
    }

    /// Marks the requests that have become overdue.
    pub fn expire_requests(&mut self, now_us: u64) {
        let overdue_peers: Vec<_> = (self.requests.values_mut())
            .filter_map(|x| x.due_at_us.take_if(|at_us| *at_us <= now_us).map(|_| x.peer))
            .collect();
        for peer in overdue_peers {
            self.get_peer(peer).in_flight_count -= 1;
            self.record_failure(now_us, peer);
            self.resize_window(false);
        }
        self.requests
            .retain(|_, request| request.due_at_us.is_some() || now_us < request.expires_at_us);
    }

    /// Postpones the time at which a request is overdue. One that is overdue is in flight again.
    pub fn extend_timeout(&mut self, now_us: u64, id: u64) {
        let Some(request) = self.requests.get_mut(&id) else { return };
        let (peer, was_overdue) = (request.peer, request.due_at_us.is_none());
        request.due_at_us = request.due_at_us.max(Some(now_us + TIMEOUT_EXTENSION_US));
        request.expires_at_us = now_us + RESPONSE_TIMEOUT_US;
        self.get_peer(peer).in_flight_count += u64::from(was_overdue);
    }

    /// Removes the request that a response answers.
    pub fn take_request(&mut self, id: u64) -> Option<Request<Subject>> {
        let request = self.requests.remove(&id)?;
        self.get_peer(request.peer).in_flight_count -= u64::from(request.due_at_us.is_some());
        Some(request)
    }

    pub fn record_verdict(&mut self, now_us: u64, request: &Request<Subject>, verdict: Verdict) {
        match verdict {
            Verdict::Useful(factor) => {
                let latency_us = now_us.saturating_sub(request.sent_at_us).max(1);
                self.resize_window(latency_us <= self.target_latency_us);
                let peer = self.get_peer(request.peer);
                peer.latency_us = peer.latency_us.midpoint(factor * latency_us).min(MAX_LATENCY_US);
            }
            Verdict::Empty => self.record_failure(now_us, request.peer),
            Verdict::False => self.record_false_data(now_us, request.peer),
        }
    }

    pub fn record_false_data(&mut self, now_us: u64, peer: ValidatorIndex) {
        if self.faulty_peers.insert(peer) {
            tracing::warn!(peer = peer.0, "a peer sent a false snapshot or false history");
        }
        let peer = self.move_peer_to_end(peer);
        (peer.latency_us, peer.retry_at_us) = (MAX_LATENCY_US, now_us + FAULTY_RETRY_DELAY_US);
    }

    fn record_failure(&mut self, now_us: u64, peer: ValidatorIndex) {
        let min_latency_us = self.target_latency_us;
        let peer = self.move_peer_to_end(peer);
        peer.latency_us = (2 * peer.latency_us).max(min_latency_us).min(MAX_LATENCY_US);
        peer.retry_at_us = peer.retry_at_us.max(now_us + peer.latency_us.min(MAX_RETRY_DELAY_US));
    }

    /// The order breaks ties, so the peers at [`MAX_LATENCY_US`] are asked in turn.
    fn move_peer_to_end(&mut self, index: ValidatorIndex) -> &mut Peer {
        self.peers.sort_by_key(|peer| peer.index == index);
        self.get_peer(index)
    }

    fn resize_window(&mut self, is_timely: bool) {
        let resized = if is_timely { self.window_requests + 1 } else { self.window_requests - 1 };
        self.window_requests = resized.clamp(MIN_WINDOW_REQUESTS, MAX_WINDOW_REQUESTS);
    }

    fn get_peer(&mut self, index: ValidatorIndex) -> &mut Peer {
        let peer = self.peers.iter_mut().find(|peer| peer.index == index);
        peer.expect("requests go only to listed peers")
    }
}
