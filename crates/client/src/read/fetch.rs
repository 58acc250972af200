//! Sends one request to as many validators as it takes.
//!
//! A proof ends a read. A *claim* that no certificate can prove, such as the absence of an id, ends
//! it only once f + k + 1 validators have made it, because one of them is then honest and current.
//! So a [`Fetch`] returns one verified answer at a time, and its caller decides when to stop.

use std::time::Duration;

use futures_util::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use pelham_flow::{HedgedFetch, Redundancy, Verdict};
use pelham_types::{
    MemberSet, ProofError, ValidatorIndex,
    client_protocol::{ClientRequest, Refusal, ServerMessage},
};
use tokio::time::{Instant, timeout_at};

use super::{
    Reader,
    connection::Response,
    ranked_peers::{RankedPeers, RequestTracker},
};
use crate::ReadError;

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
    deadline: Instant,
    responses: FuturesUnordered<BoxFuture<'a, (ValidatorIndex, Response, RequestTracker<'a>)>>,
    /// The validators that have sent a valid answer. They are not asked again.
    pub answered: MemberSet,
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
        let (peers, order) = match pinned {
            Some(validator) => (&self.pinned_validators, vec![validator]),
            None => (&self.validators, self.validators.rank_peers()),
        };
        let hedging = HedgedFetch::new(order, Redundancy::Spare);
        Fetch { pinned, ..Fetch::new(self, request, peers, hedging) }
    }

    /// Returns the deadline of a read that starts now.
    pub(super) fn get_deadline(&self) -> Instant {
        let (now, read_timeout) = (Instant::now(), self.endpoint.options.read_timeout);
        now + read_timeout.min(Duration::from_secs(u32::MAX.into()))
    }

    pub(super) fn build_timeout_error(&self, cause: &str) -> ReadError {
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
        let (pinned, responses, answered) = Default::default();
        Self { reader, request, peers, hedging, pinned, deadline, responses, answered, cause }
    }

    /// Makes this fetch part of a read that started earlier.
    pub fn with_deadline(self, deadline: Instant) -> Self {
        Self { deadline, ..self }
    }

    /// Returns the next response that `verify` accepts. After the first, which may be a proof, it
    /// asks enough validators for `target_count` answers in total.
    pub async fn next_answer<T, F: Future<Output = Result<T, InvalidResponse>>>(
        &mut self,
        target_count: usize,
        verify: impl Fn(ServerMessage) -> F,
    ) -> Result<T, ReadError> {
        let validator_count = self.reader.endpoint.validator_order.len();
        if let Some(validator) = self.pinned.filter(|&x| usize::from(x) >= validator_count) {
            return Err(ReadError::UnknownValidator(validator));
        }
        let (mut missing_count, answer_count) = (1, self.answered.len());
        if answer_count > 0 {
            missing_count = target_count.saturating_sub(answer_count).max(1);
            self.cause = format!("only {answer_count} of {target_count} validators agreed");
        }
        let (deadline, peers) = (self.deadline, self.peers);
        let read = async {
            loop {
                let (validator, response, tracker) = self.next_response(missing_count).await;
                let result = judge_response(validator, response, &verify).await;
                let verdict = result.as_ref().map_or_else(|error| error.0, |_| Verdict::Complete);
                tracker.record_verdict(verdict);
                let now_us = peers.get_time_us();
                self.hedging.handle_response(now_us, &peers.ranking.lock(), validator, verdict);
                match result {
                    Ok(answer) => {
                        self.answered.insert(validator);
                        return Ok(answer);
                    }
                    Err((Verdict::Invalid, reason)) if self.pinned.is_some() => {
                        return Err(ReadError::InvalidResponse { validator, reason });
                    }
                    Err((_, reason)) => self.cause = format!("validator {validator}: {reason}"),
                }
            }
        };
        let result = timeout_at(deadline, read).await;
        result.map_err(|_| self.reader.build_timeout_error(&self.cause))?
    }

    /// Sends requests and hedges for `missing_count` answers, until any response arrives.
    async fn next_response(
        &mut self,
        missing_count: usize,
    ) -> (ValidatorIndex, Response, RequestTracker<'a>) {
        let Self { reader, request, peers, hedging, responses, answered, .. } = self;
        loop {
            let (now_us, is_useful) = (peers.get_time_us(), |peer| !answered.contains(peer));
            let validators =
                hedging.poll_requests(now_us, &peers.ranking.lock(), missing_count, is_useful);
            for validator in validators {
                let response = reader.connections.send_request(validator, request.clone());
                let tracker = peers.track_request(validator);
                responses.push(response.map(move |x| (validator, x, tracker)).boxed());
            }
            tokio::select! {
                biased;
                Some(result) = responses.next() => return result,
                () = peers.wait_until(hedging.get_deadline_us(now_us)) => {}
            }
        }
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
