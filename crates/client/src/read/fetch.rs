//! Sends one request to as many validators as it takes.
//!
//! A proof ends a read. A *claim* that no certificate can prove, such as the absence of an id, ends
//! it only once f + k + 1 validators have made it, because one of them is then honest and current.
//! So a [`Fetch`] returns one verified answer at a time, and its caller decides when to stop.

use std::{cell::RefCell, pin::pin, time::Duration};

use futures_util::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use pelham_flow::{HedgedFetch, Redundancy, Verdict};
use pelham_types::{
    MemberSet, ProofError, ValidatorIndex,
    client_protocol::{ClientRequest, OBSERVER, Refusal, ServerMessage},
};
use tokio::time::{Instant, sleep, sleep_until};

use super::{
    Reader,
    connection::Response,
    download::Part,
    link_probe::PageSources,
    ranked_peers::{RankedPeers, RequestTracker},
};
use crate::ReadError;

/// The time between two checks whether a postponed hedge is due.
const PACING_INTERVAL_US: u64 = 25_000;

/// A response that no honest validator sends.
#[derive(Debug, thiserror::Error)]
pub(super) enum InvalidResponse {
    #[error(transparent)]
    Proof(#[from] ProofError),
    #[error("the response does not answer the request")]
    Mismatch,
}

/// The requests in flight of one read. Dropping it abandons them.
pub(super) struct Fetch<'a> {
    reader: &'a Reader,
    request: ClientRequest,
    peers: &'a RankedPeers,
    hedging: HedgedFetch,
    /// The only validator to ask.
    pinned: Option<ValidatorIndex>,
    /// Paces the hedges of a large read.
    part: Option<&'a Part<'a>>,
    requested_at_us: u64,
    deadline: Instant,
    responses: FuturesUnordered<BoxFuture<'a, (ValidatorIndex, Response, RequestTracker<'a>)>>,
    /// The validators with a request in `responses`.
    in_flight: PageSources,
    /// The validators that have sent a valid answer. They are not asked again.
    pub answered: MemberSet,
    /// Whether the first answer may be a proof, so that only one validator is asked for it.
    may_get_proof: bool,
    /// Whether the first refusal because of an archive ends the fetch, like a timeout.
    pub ends_at_archive_refusal: bool,
    /// The explanation for a timeout.
    cause: String,
}

impl Reader {
    /// Prepares to send `request` to `pinned` alone, or else to any validators.
    pub(super) fn start_fetch(
        &self,
        request: ClientRequest,
        pinned: Option<ValidatorIndex>,
    ) -> Fetch<'_> {
        self.start_fetch_with_added(request, pinned, &[])
    }

    /// Like [`Self::start_fetch`], and asks the `added` validators after those of the genesis.
    pub(super) fn start_fetch_with_added(
        &self,
        request: ClientRequest,
        pinned: Option<ValidatorIndex>,
        added: &[ValidatorIndex],
    ) -> Fetch<'_> {
        let (peers, order) = match pinned {
            Some(OBSERVER) => (&self.pinned_validators, Vec::new()),
            Some(validator) => (&self.pinned_validators, vec![validator]),
            None => (&self.validators, [&self.validators.rank_peers(), added].concat()),
        };
        let hedging = HedgedFetch::new(order, Redundancy::Spare);
        Fetch { pinned, ..Fetch::new(self, request, peers, hedging) }
    }

    /// Returns the deadline of a read that starts now.
    pub fn get_deadline(&self) -> Instant {
        let (now, read_timeout) = (Instant::now(), self.endpoint.options.read_timeout);
        now + read_timeout.min(Duration::from_secs(u32::MAX.into()))
    }

    pub fn build_timeout_error(&self, cause: &str) -> ReadError {
        ReadError::Timeout { timeout: self.endpoint.options.read_timeout, cause: cause.into() }
    }
}

impl<'a> Fetch<'a> {
    pub fn new(
        reader: &'a Reader,
        request: ClientRequest,
        peers: &'a RankedPeers,
        hedging: HedgedFetch,
    ) -> Self {
        let (deadline, cause) = (reader.get_deadline(), "no validator answered".into());
        let (pinned, part, requested_at_us, responses, answered) = Default::default();
        Self {
            reader,
            request,
            peers,
            hedging,
            pinned,
            part,
            requested_at_us,
            deadline,
            responses,
            in_flight: PageSources::default(),
            answered,
            may_get_proof: true,
            ends_at_archive_refusal: false,
            cause,
        }
    }

    pub fn with_part(self, part: Option<&'a Part<'a>>) -> Self {
        Self { part, ..self }
    }

    /// Asks for all answers from the start, which saves a round trip and a hedge delay.
    pub fn without_proofs(self) -> Self {
        Self { may_get_proof: false, ..self }
    }

    /// Makes this fetch part of a read that started earlier.
    pub fn with_deadline(self, deadline: Instant) -> Self {
        Self { deadline, ..self }
    }

    /// Returns the next response that `verify` accepts. After the first, which may be a proof, it
    /// asks enough validators for `target_count` answers in total.
    pub fn next_answer<T, F: Future<Output = Result<T, InvalidResponse>>>(
        &mut self,
        target_count: usize,
        verify: impl Fn(ServerMessage) -> F,
    ) -> impl Future<Output = Result<T, ReadError>> {
        self.fetch_answer_with_verdict(target_count, verify, |_| Verdict::Complete)
    }

    /// Like [`Self::next_answer`] for an answer that may be partial. `get_verdict` ranks its validator.
    pub async fn fetch_answer_with_verdict<T, F: Future<Output = Result<T, InvalidResponse>>>(
        &mut self,
        target_count: usize,
        verify: impl Fn(ServerMessage) -> F,
        get_verdict: impl Fn(&T) -> Verdict,
    ) -> Result<T, ReadError> {
        let (deadline, peers, reader) = (self.deadline, self.peers, self.reader);
        let (is_part, is_page, pinned) = (self.part.is_some(), self.is_page_request(), self.pinned);
        let is_entry_read = matches!(
            self.request,
            ClientRequest::Lookup { .. }
                | ClientRequest::EntriesAt { .. }
                | ClientRequest::Payloads { .. }
        );
        let mut timeout = pin!(async {
            if is_page {
                let is_source = |validator| pinned.is_none_or(|only| only == validator);
                reader.wait_for_page_timeout(deadline, is_source).await;
            } else {
                sleep_until(deadline).await;
            }
            let get_wait = || reader.endpoint.options.read_timeout + deadline.elapsed();
            while is_part && reader.may_exceed_timeout(get_wait()) {
                sleep(Duration::from_micros(PACING_INTERVAL_US)).await;
            }
        });
        if pinned == Some(OBSERVER) {
            return Box::pin(reader.read_from_observer(&self.request, timeout, verify)).await;
        }
        if pinned.is_none()
            && reader.endpoint.options.observer_address.is_some()
            && let Some(answer) =
                Box::pin(reader.try_observer(&self.request, deadline, &verify)).await
        {
            return Ok(answer);
        }
        let validator_count = self.reader.endpoint.validator_order.len();
        if let Some(validator) = self.pinned.filter(|&x| usize::from(x) >= validator_count) {
            return Err(ReadError::UnknownValidator(validator));
        }
        let (mut missing_count, answer_count) = (1, self.answered.len());
        if answer_count > 0 || !self.may_get_proof {
            missing_count = target_count.saturating_sub(answer_count).max(1);
        }
        if answer_count > 0 {
            self.cause = format!("only {answer_count} of {target_count} validators agreed");
        }
        // The timeout ends the wait for responses, but not the verification of those that have arrived.
        let mut is_expired = false;
        loop {
            let (validator, response, tracker) = if is_expired {
                let arrived = self.responses.next().now_or_never().flatten();
                arrived.ok_or_else(|| reader.build_timeout_error(&self.cause))?
            } else {
                tokio::select! {
                    biased;
                    () = &mut timeout => {
                        is_expired = true;
                        continue;
                    }
                    arrived = self.next_response(missing_count) => arrived,
                }
            };
            self.in_flight.remove_source(validator);
            if is_entry_read
                && matches!(response, Ok(ServerMessage::Refused(Refusal::ArchiveUnavailable)))
            {
                reader.endpoint.record_archive_refusal();
                is_expired |= self.ends_at_archive_refusal;
            }
            let result = judge_response(validator, response, &verify).await;
            let verdict = result.as_ref().map_or_else(|error| error.0, &get_verdict);
            tracker.record_verdict(verdict);
            let now_us = peers.get_time_us();
            self.hedging.handle_response(now_us, &peers.ranking.lock(), validator, verdict);
            match result {
                Ok(answer) => {
                    self.answered.insert(validator);
                    self.part.inspect(|part| part.record_answer(validator));
                    return Ok(answer);
                }
                Err((Verdict::Invalid, reason)) if self.pinned.is_some() => {
                    return Err(ReadError::InvalidResponse { validator, reason });
                }
                Err((_, reason)) => self.cause = format!("validator {validator}: {reason}"),
            }
        }
    }

    fn is_page_request(&self) -> bool {
        matches!(self.request, ClientRequest::Entries { .. } | ClientRequest::AccountEntries { .. })
    }

    /// Sends requests and hedges for `missing_count` answers, until any response arrives.
    async fn next_response(
        &mut self,
        missing_count: usize,
    ) -> (ValidatorIndex, Response, RequestTracker<'a>) {
        let mut poll_at_us = self.send_requests(missing_count);
        loop {
            let (reader, peers) = (self.reader, self.peers);
            let sources =
                (self.is_page_request() && self.pinned.is_none()).then(|| self.in_flight.clone());
            let wait_for_hedge = async move {
                peers.wait_until(poll_at_us).await;
                if let Some(sources) = sources {
                    if let Some(pause_end) = reader.get_hedge_pause_end(&sources) {
                        sleep_until(pause_end).await;
                    }
                    Box::pin(reader.wait_for_spare_link(sources)).await;
                }
            };
            tokio::select! {
                biased;
                Some(result) = self.responses.next() => return result,
                () = wait_for_hedge => {}
            }
            let now_us = self.peers.get_time_us();
            let is_postponed =
                |x: &Part| !x.is_retired() && !x.may_hedge(now_us, self.requested_at_us);
            poll_at_us = match self.part.is_some_and(is_postponed) && !self.responses.is_empty() {
                // The delay shrinks as other parts arrive.
                true => Some(now_us + PACING_INTERVAL_US),
                false => self.send_requests(missing_count),
            };
        }
    }

    /// Returns the time at which further requests may be due.
    fn send_requests(&mut self, missing_count: usize) -> Option<u64> {
        let is_page = self.is_page_request();
        let Self { reader, request, peers, hedging, responses, answered, part, .. } = self;
        if part.is_some_and(Part::is_retired) {
            return None;
        }
        let is_paused = |sources: &_| is_page && reader.get_hedge_pause_end(sources).is_some();
        let (now_us, sources) = (peers.get_time_us(), RefCell::new(&mut self.in_flight));
        // The hedging asks each peer that this accepts, so one poll cannot exceed the limit of sources.
        let accept_peer = |peer| {
            let is_useful = !answered.contains(peer) && !is_paused(&sources.borrow());
            if is_useful {
                sources.borrow_mut().add_source(&reader.connections, peer);
            }
            is_useful
        };
        let validators =
            hedging.poll_requests(now_us, &peers.ranking.lock(), missing_count, accept_peer);
        for validator in validators {
            let response = reader.connections.send_request(validator, request.clone());
            let tracker = peers.track_request(validator);
            responses.push(response.map(move |x| (validator, x, tracker)).boxed());
            part.inspect(|part| part.record_request(validator));
            self.requested_at_us = now_us;
        }
        if is_paused(&self.in_flight) { Some(now_us) } else { hedging.get_deadline_us(now_us) }
    }
}

/// Returns the answer in the `response` of `validator`, or else the verdict and its reason.
pub(super) async fn judge_response<T, F: Future<Output = Result<T, InvalidResponse>>>(
    validator: ValidatorIndex,
    response: Response,
    verify: impl FnOnce(ServerMessage) -> F,
) -> Result<T, (Verdict, String)> {
    let result = match response.map_err(|reason| (Verdict::Failed, reason))? {
        // The client checks its requests, and it displays no text from a validator.
        ServerMessage::Refused(Refusal::Invalid(_)) => Err(InvalidResponse::Mismatch),
        ServerMessage::Refused(refusal) => return Err((Verdict::Failed, refusal.to_string())),
        response => verify(response).await,
    };
    result.map_err(|reason| {
        tracing::warn!(%validator, %reason, "invalid read response");
        (Verdict::Invalid, reason.to_string())
    })
}
