//! The standing connection to one holder, which carries pipelined requests.
//!
//! However many reads wait for a silent peer, it costs at most one handshake for each request
//! timeout. The timeout also discards TCP's retransmission backoff.

use std::{
    collections::VecDeque,
    sync::{Arc, Weak},
};

use parking_lot::Mutex;
use pelham_flow::{ConnectionId, PeerRanking, TokenBucket, Verdict};
use pelham_tls::stream::MessageWriter;
use pelham_types::{
    ValidatorIndex,
    peer_protocol::{PeerRequest, PeerResponse},
    wire,
};
use tokio::sync::{mpsc, oneshot};

use super::{Holders, MAX_REQUESTS_PER_PEER};
use crate::{
    clock::{get_time_us, wait_until},
    dialer::{Dialer, LONG_REQUEST_TIMEOUT, get_connect_time, get_request_timeout},
    downlink::{MeteredReader, RequestMeter},
};

const MAX_LINK_MARGIN_US: u64 = 10_000_000;
/// The time after which a connection that is kept open, and has failed, is opened without a request.
const REOPEN_DELAY_US: u64 = 3_000_000;
/// The time in which all reads of one request batch queue their requests.
const WRITE_DELAY_US: u64 = 2000;

pub struct QueuedRequest {
    pub request: PeerRequest,
    pub responder: oneshot::Sender<PeerResponse>,
    pub meter: Weak<RequestMeter>,
    pub queued_at_us: u64,
}

impl QueuedRequest {
    fn awaits_large_response(&self) -> bool {
        use PeerRequest::{Batches, Blocks, Chunks};
        matches!(self.request, Batches { .. } | Blocks { .. } | Chunks(_))
            && !self.responder.is_closed()
    }
}

pub struct Connection {
    dialer: Arc<Dialer>,
    peer: ValidatorIndex,
    ranking: Arc<Mutex<PeerRanking>>,
    write_bucket: Arc<Mutex<TokenBucket>>,
    /// The unanswered requests, oldest first. Their ids are consecutive.
    requests: VecDeque<QueuedRequest>,
    first_id: u64,
    /// The id of the first request that has not been written.
    unwritten_id: u64,
    connected_at_us: u64,
    /// Extends the request timeout on a link that is far slower than the genesis says.
    link_margin_us: u64,
}

impl Connection {
    pub fn new(holders: &Holders, peer: ValidatorIndex) -> Self {
        Self {
            dialer: holders.dialer.clone(),
            peer,
            ranking: holders.ranking.clone(),
            write_bucket: holders.write_bucket.clone(),
            requests: VecDeque::new(),
            first_id: 0,
            unwritten_id: 0,
            connected_at_us: 0,
            link_margin_us: 0,
        }
    }

    /// Runs until all senders of `queue` are dropped. From `open_at_us` on, it keeps the connection
    /// open even without a request.
    pub async fn run(
        mut self,
        mut queue: mpsc::Receiver<QueuedRequest>,
        mut open_at_us: Option<u64>,
    ) {
        let connect_time_us = get_connect_time(&self.dialer.network).as_micros() as u64;
        let mut next_attempt_at_us = 0;
        loop {
            tokio::select! {
                biased;
                request = queue.recv() => match request {
                    Some(request) => self.add_request(request),
                    None => return,
                },
                () = wait_until(open_at_us) => {
                    self.exchange_requests(&mut queue).await;
                }
            }
            // A request that has timed out on a connection that was kept open has had its attempt.
            let has_timed_out = self.get_deadline_us().is_some_and(|at_us| at_us <= get_time_us());
            let mut attempted_id =
                (has_timed_out && self.unwritten_id > self.first_id).then_some(self.first_id);
            // A peer that has restarted has closed a connection that worked, so its requests are repeated.
            while self.get_deadline_us().is_some_and(|deadline_us| {
                attempted_id.is_none_or(|id| id < self.first_id && get_time_us() < deadline_us)
            }) {
                attempted_id = Some(self.first_id);
                wait_until(Some(next_attempt_at_us)).await;
                next_attempt_at_us = get_time_us() + connect_time_us;
                self.exchange_requests(&mut queue).await;
                let free_count = MAX_REQUESTS_PER_PEER - self.requests.len();
                let queued = std::iter::from_fn(|| queue.try_recv().ok());
                queued.take(free_count).for_each(|request| self.add_request(request));
            }
            while !self.requests.is_empty() {
                self.finish_request(PeerResponse::Unavailable);
            }
            open_at_us = open_at_us.map(|_| get_time_us() + REOPEN_DELAY_US);
        }
    }

    /// Connects, and runs until the connection fails or its oldest request times out.
    async fn exchange_requests(&mut self, queue: &mut mpsc::Receiver<QueuedRequest>) -> Option<()> {
        let started_at_us = get_time_us();
        let (mut reader, mut writer) = self.dialer.connect_peer(self.peer).await?;
        self.connected_at_us = get_time_us();
        self.link_margin_us = (2 * (self.connected_at_us - started_at_us)).min(MAX_LINK_MARGIN_US);
        self.unwritten_id = self.first_id;
        let mut write_at_us = Some(self.plan_write(None));
        let (mut answered_at_us, mut extended_deadline_us) = (self.connected_at_us, 0);
        loop {
            let deadline_us = self.get_deadline_us().map(|x| x.max(extended_deadline_us));
            tokio::select! {
                biased;
                message = reader.read_message() => {
                    let (id, response) = wire::decode_peer_message(&message?).ok()?;
                    self.handle_response(id, response)?;
                    answered_at_us = get_time_us();
                }
                request = queue.recv(), if self.requests.len() < MAX_REQUESTS_PER_PEER => {
                    self.add_request(request?);
                    write_at_us = Some(self.plan_write(write_at_us));
                }
                () = wait_until(write_at_us) => {
                    write_at_us = None;
                    tokio::select! {
                        biased;
                        result = self.write_requests(&mut reader, &mut writer) => result?,
                        () = wait_until(deadline_us) => return None,
                    }
                }
                () = wait_until(deadline_us) => {
                    extended_deadline_us = self.extend_deadline(reader.id, answered_at_us)?;
                }
            }
        }
    }

    /// Returns a later deadline if responses arrive over a saturated link, or if they progress
    /// while a caller awaits a large one. `answered_at_us` is the time of the last complete one.
    fn extend_deadline(&self, id: ConnectionId, answered_at_us: u64) -> Option<u64> {
        let progress = self.dialer.downlink.get_connection_progress(id);
        let timeout_us = get_request_timeout(&self.dialer.network).as_micros() as u64;
        let mut deadline_us = progress.extended_until_us + timeout_us;
        if self.requests.iter().any(QueuedRequest::awaits_large_response) {
            let started_at_us = answered_at_us.max(self.requests.front()?.queued_at_us);
            let limit_us = started_at_us + LONG_REQUEST_TIMEOUT.as_micros() as u64;
            let progressed_at_us = progress.partial_at_us.unwrap_or(answered_at_us);
            deadline_us = deadline_us.max(limit_us.min(progressed_at_us + timeout_us));
        }
        (deadline_us > get_time_us()).then_some(deadline_us)
    }

    /// Returns the time of the next write, which was `planned_us` before the newest request.
    fn plan_write(&self, planned_us: Option<u64>) -> u64 {
        let now_us = get_time_us();
        match self.requests.back().map(|newest| &newest.request) {
            Some(PeerRequest::Slices(_) | PeerRequest::Chunks(_)) => {
                planned_us.unwrap_or_else(|| {
                    let mut bucket = self.write_bucket.lock();
                    bucket.charge_tokens(now_us, 1);
                    now_us + bucket.get_delay_us(now_us, 0).max(WRITE_DELAY_US)
                })
            }
            // Execution may be waiting for the response.
            _ => now_us,
        }
    }

    /// Returns the time at which the oldest request times out.
    fn get_deadline_us(&self) -> Option<u64> {
        let start_us = self.requests.front()?.queued_at_us.max(self.connected_at_us);
        let timeout_us = get_request_timeout(&self.dialer.network).as_micros() as u64;
        Some(start_us + timeout_us + self.link_margin_us)
    }

    fn add_request(&mut self, request: QueuedRequest) {
        self.ranking.lock().record_request(request.queued_at_us, self.peer);
        self.requests.push_back(request);
    }

    /// Sends all unwritten requests in one write.
    async fn write_requests(
        &mut self,
        reader: &mut MeteredReader,
        writer: &mut MessageWriter,
    ) -> Option<()> {
        while let Some(queued) = self.requests.get((self.unwritten_id - self.first_id) as usize) {
            let message = wire::encode_peer_message(self.unwritten_id, &queued.request);
            if let Some(meter) = queued.meter.upgrade() {
                reader.track_request(&meter);
            }
            self.unwritten_id += 1;
            writer.queue_message(&message).await.ok()?;
        }
        writer.flush().await.ok()
    }

    /// An honest peer answers every request, in order. Returns `None` for an unknown `id`.
    fn handle_response(&mut self, id: u64, response: PeerResponse) -> Option<()> {
        let index = id.checked_sub(self.first_id).filter(|_| id < self.unwritten_id)?;
        if index > 0 {
            self.ranking.lock().ban_peer(get_time_us(), self.peer);
        }
        (0..index).for_each(|_| self.finish_request(PeerResponse::Unavailable));
        self.finish_request(response);
        Some(())
    }

    fn finish_request(&mut self, response: PeerResponse) {
        let Some(queued) = self.requests.pop_front() else { return };
        self.first_id += 1;
        let verdict = judge_response(&queued.request, &response);
        self.ranking.lock().record_response(get_time_us(), self.peer, queued.queued_at_us, verdict);
        // The read may have completed without this response.
        _ = queued.responder.send(response);
    }
}

fn judge_response(request: &PeerRequest, response: &PeerResponse) -> Verdict {
    let is_complete = match (request, response) {
        (PeerRequest::Slices(queries), PeerResponse::Slices(slices)) => {
            slices.iter().flatten().count() == queries.len()
        }
        (PeerRequest::Chunks(addresses), PeerResponse::Chunks(chunks)) => {
            chunks.iter().flatten().count() == addresses.len()
        }
        (PeerRequest::Slices(_) | PeerRequest::Chunks(_), _) | (_, PeerResponse::Unavailable) => {
            return Verdict::Failed;
        }
        _ => true,
    };
    if is_complete { Verdict::Complete } else { Verdict::Partial }
}
