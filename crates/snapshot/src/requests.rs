//! Decides how many requests are in flight, and to which peers.
//!
//! A request goes to the peer with the earliest expected answer. It is *overdue* after twice that
//! time: its subject may then be requested again, but a late response still counts. The number in
//! flight grows while responses are faster than a target, so a download fills the link without
//! building a long queue on it.
//!
//! The *byte window* limits their expected size likewise. It follows only the time from a response's
//! first byte to its last, so a slow link shrinks it, and a distant peer or a slow disk does not.

use std::collections::BTreeMap;

use pelham_flow::config::TIMEOUT_EXTENSION_US;
use pelham_types::{MAX_STEP_US, MemberSet, ValidatorIndex, peer_protocol::PeerRequest};
use rand::{SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;

use crate::{DownloadSetup, OutgoingRequest, ResponseProgress};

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
const MIN_WINDOW_BYTES: usize = 16 << 10;
const INITIAL_WINDOW_BYTES: usize = 64 << 10;
const MAX_WINDOW_BYTES: usize = 64 << 20;
/// A request is not overdue for this long after its response's first byte. The upper limit is for a
/// response that cannot be split, and exceeds the byte window.
const MIN_ARRIVAL_TIMEOUT_US: u64 = 1_000_000;
const MAX_ARRIVAL_TIMEOUT_US: u64 = 8_000_000;
/// No saturation extends a timeout beyond this multiple of the expected size, plus the initial window.
/// Each earlier request for the same subject doubles that, because the expectation may be wrong.
const MAX_SIZE_FACTOR: usize = 3;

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
    first_byte_at_us: Option<u64>,
    pub expected_bytes: usize,
    max_extended_bytes: usize,
    /// Whether it filled at least half of the byte window, with the others in flight.
    is_window_used: bool,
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
    window_bytes: usize,
    target_latency_us: u64,
    /// The lowest time until the first byte of a useful response, which bounds the round trip.
    min_latency_us: u64,
    /// The smoothed time until the first byte of any peer's useful response, which includes the link's queue.
    first_byte_latency_us: u64,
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
            window_bytes: INITIAL_WINDOW_BYTES,
            target_latency_us,
            min_latency_us: MAX_LATENCY_US,
            first_byte_latency_us: 0,
        }
    }

    /// Returns the size that a response should not exceed, if its request can be split.
    pub fn get_max_response_bytes(&self) -> usize {
        self.window_bytes / 2
    }

    fn iter_in_flight(&self) -> impl Iterator<Item = &Request<Subject>> {
        self.requests.values().filter(|request| request.due_at_us.is_some())
    }

    fn count_in_flight_bytes(&self) -> usize {
        self.iter_in_flight().map(|request| request.expected_bytes).sum()
    }

    /// Requests `subject` from a peer that is not `excluded`, unless it is in flight or nothing can
    /// be sent now. The response should have about `expected_bytes`.
    pub fn start_request(
        &mut self,
        now_us: u64,
        subject: Subject,
        excluded: MemberSet,
        request: PeerRequest,
        expected_bytes: usize,
    ) {
        if self.iter_in_flight().count() < self.window_requests
            && self.count_in_flight_bytes() < self.window_bytes
        {
            self.start_request_without_window(now_us, subject, excluded, request, expected_bytes);
        }
    }

    /// Like [`Self::start_request`], but only the number of subjects limits the requests in flight.
    /// `expected_bytes` is 0 if it is unknown.
    pub fn start_request_without_window(
        &mut self,
        now_us: u64,
        subject: Subject,
        excluded: MemberSet,
        request: PeerRequest,
        expected_bytes: usize,
    ) {
        if self.iter_in_flight().any(|request| request.subject == subject) {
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
        let latency_us = peer.latency_us.max(self.first_byte_latency_us);
        let (id, peer) = (self.request_count, peer.index);
        let earlier_count = self.requests.values().filter(|x| x.subject == subject).count();
        let sent = Request {
            subject,
            peer,
            sent_at_us: now_us,
            expires_at_us: now_us + RESPONSE_TIMEOUT_US,
            first_byte_at_us: None,
            expected_bytes,
            max_extended_bytes: match expected_bytes {
                0 => usize::MAX,
                _ => {
                    (MAX_SIZE_FACTOR * expected_bytes + INITIAL_WINDOW_BYTES)
                        << earlier_count.min(8)
                }
            },
            is_window_used: 2 * (self.count_in_flight_bytes() + expected_bytes)
                >= self.window_bytes,
            due_at_us: Some(now_us + (2 * latency_us).max(self.target_latency_us)),
        };
        self.requests.insert(id, sent);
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

    /// See [`Download::record_progress`](crate::Download::record_progress). It postpones the time at
    /// which the request is overdue, and one that is overdue may be in flight again.
    pub fn record_progress(&mut self, now_us: u64, id: u64, progress: ResponseProgress) {
        let Some(request) = self.requests.get_mut(&id) else { return };
        let arrival_us =
            self.target_latency_us * (2 * request.expected_bytes / self.window_bytes) as u64;
        let mut due_at_us = *request.first_byte_at_us.get_or_insert(now_us)
            + arrival_us.clamp(MIN_ARRIVAL_TIMEOUT_US, MAX_ARRIVAL_TIMEOUT_US);
        if progress.is_extended {
            request.expires_at_us = now_us + RESPONSE_TIMEOUT_US;
        }
        if progress.is_extended && progress.received_bytes <= request.max_extended_bytes {
            due_at_us = due_at_us.max(now_us + TIMEOUT_EXTENSION_US);
        }
        if due_at_us > now_us {
            let (peer, was_overdue) = (request.peer, request.due_at_us.is_none());
            request.due_at_us = request.due_at_us.max(Some(due_at_us));
            self.get_peer(peer).in_flight_count += u64::from(was_overdue);
        }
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
                self.record_arrival(request, latency_us);
                let peer = self.get_peer(request.peer);
                peer.latency_us = peer.latency_us.midpoint(factor * latency_us).min(MAX_LATENCY_US);
            }
            Verdict::Empty => self.record_failure(now_us, request.peer),
            Verdict::False => self.record_false_data(now_us, request.peer),
        }
    }

    /// Resizes the byte window after the useful response to `request`.
    fn record_arrival(&mut self, request: &Request<Subject>, latency_us: u64) {
        let wait_us = request.first_byte_at_us.map(|x| x.saturating_sub(request.sent_at_us));
        let wait_us = wait_us.unwrap_or(latency_us).min(latency_us);
        self.first_byte_latency_us =
            self.first_byte_latency_us.midpoint(wait_us).min(MAX_LATENCY_US);
        self.min_latency_us = self.min_latency_us.min(wait_us);
        let step_bytes = request.expected_bytes / 2;
        // TCP takes several round trips for a large response on any link.
        if latency_us - wait_us > self.target_latency_us.max(4 * self.min_latency_us) {
            self.window_bytes -= step_bytes.min(self.window_bytes / 2);
        } else if request.is_window_used {
            self.window_bytes += step_bytes;
        }
        self.window_bytes = self.window_bytes.clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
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
