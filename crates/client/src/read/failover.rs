//! Sends one read to as many validators as it takes.
//!
//! A proof ends the read. A claim that no certificate can prove, such as the absence of an id, ends
//! it only once f + k + 1 validators have made it, because one of them is then honest and current.

use std::time::Duration;

use futures_util::{StreamExt, stream::FuturesUnordered};
use pelham_flow::{HedgedFetch, Redundancy, Verdict};
use pelham_types::{
    FaultBounds, Height, MemberSet, ProofError, ValidatorIndex,
    client_protocol::{ClientRequest, Refusal, ServerMessage},
};
use tokio::time::{Instant, sleep, timeout_at};

use super::{Reader, connection::Response, ranked_peers::RankedPeers};
use crate::ReadError;

/// One kind of read: its request, and the verification of a response.
pub(super) trait Query {
    type Output;
    /// Whether honest validators commonly answer with a claim. Otherwise a first claim is probably
    /// false, and the number of validators asked only doubles.
    const IS_CLAIM_COMMON: bool = true;

    fn get_request(&self) -> ClientRequest;

    /// Returns the number of validators that must make a claim.
    fn count_required_claims(bounds: FaultBounds) -> usize {
        bounds.get_weak_quorum() + bounds.silenced_count
    }

    /// Returns whether the `claim_count` claims that were merged into one end the read.
    fn is_decided(_merged: &Self::Output, claim_count: usize, bounds: FaultBounds) -> bool {
        claim_count >= Self::count_required_claims(bounds)
    }

    /// Returns the height that a confirmed claim shows to be certified.
    fn get_height(_claim: &Self::Output) -> Height {
        0
    }

    async fn verify_response(
        &self,
        reader: &Reader,
        response: ServerMessage,
    ) -> Result<Answer<Self::Output>, InvalidResponse>;

    /// Merges two claims into one that holds if either validator is honest.
    fn merge_claims(first: Self::Output, _second: Self::Output) -> Self::Output {
        first
    }
}

pub(super) enum Answer<T> {
    Proof(T),
    Claim(T),
}

/// A response that no honest validator sends.
#[derive(Debug, thiserror::Error)]
pub(super) enum InvalidResponse {
    #[error(transparent)]
    Proof(#[from] ProofError),
    #[error("the response does not answer the request")]
    Mismatch,
}

impl<T> Answer<T> {
    pub fn into_inner(self) -> T {
        let (Self::Proof(output) | Self::Claim(output)) = self;
        output
    }
}

impl Reader {
    /// Runs `query` against `validator` alone, or else against any validators. Only in the first
    /// case can the result be an unconfirmed claim.
    pub(super) async fn run_query<Q: Query>(
        &self,
        query: &Q,
        validator: Option<ValidatorIndex>,
    ) -> Result<Answer<Q::Output>, ReadError> {
        self.run_query_until(query, validator, self.get_deadline()).await
    }

    /// Like [`Self::run_query`], but fails at `deadline`.
    pub(super) async fn run_query_until<Q: Query>(
        &self,
        query: &Q,
        validator: Option<ValidatorIndex>,
        deadline: Instant,
    ) -> Result<Answer<Q::Output>, ReadError> {
        let Some(validator) = validator else {
            let fetch = HedgedFetch::new(self.validators.rank_peers(), Redundancy::Spare);
            return self
                .run_fetch(query, &self.validators, fetch, deadline)
                .await
                .map(Answer::Proof);
        };
        if usize::from(validator) >= self.endpoint.validator_order.len() {
            return Err(ReadError::UnknownValidator(validator));
        }
        let mut cause = "no validator answered".to_string();
        let read = async {
            loop {
                let response = self.connections.send_request(validator, query.get_request()).await;
                match self.judge_response(query, validator, response, &mut cause).await {
                    Ok(answer) => return Ok(answer),
                    Err(Verdict::Failed) => sleep(self.get_retry_delay()).await,
                    Err(_) => {
                        let reason = cause.split_once(": ").unwrap_or_default().1.into();
                        return Err(ReadError::InvalidResponse { validator, reason });
                    }
                }
            }
        };
        let (result, timeout) =
            (timeout_at(deadline, read).await, self.endpoint.options.read_timeout);
        result.map_err(|_| ReadError::Timeout { timeout, cause })?
    }

    /// Asks the validators that `fetch` chooses, until a proof or enough claims decide `query`.
    pub(super) async fn run_fetch<Q: Query>(
        &self,
        query: &Q,
        peers: &RankedPeers,
        fetch: HedgedFetch,
        deadline: Instant,
    ) -> Result<Q::Output, ReadError> {
        let mut cause = "no validator answered".to_string();
        let result = timeout_at(deadline, self.ask_many(query, peers, fetch, &mut cause)).await;
        result
            .map_err(|_| ReadError::Timeout { timeout: self.endpoint.options.read_timeout, cause })
    }

    /// Returns the deadline of a read that starts now.
    pub(super) fn get_deadline(&self) -> Instant {
        let (now, read_timeout) = (Instant::now(), self.endpoint.options.read_timeout);
        now + read_timeout.min(Duration::from_secs(u32::MAX.into()))
    }

    /// Returns the pause before a validator that has failed is asked again.
    pub(super) fn get_retry_delay(&self) -> Duration {
        Duration::from_micros(self.timing.query_hedge_us)
    }

    async fn ask_many<Q: Query>(
        &self,
        query: &Q,
        peers: &RankedPeers,
        mut fetch: HedgedFetch,
        cause: &mut String,
    ) -> Q::Output {
        let bounds = self.endpoint.network.bounds;
        let required_count = Q::count_required_claims(bounds);
        let (mut requests, mut claim) = (FuturesUnordered::new(), None);
        let mut claimants = MemberSet::default();
        loop {
            let missing_count = match Q::IS_CLAIM_COMMON && claim.is_some() {
                true => required_count.saturating_sub(claimants.len()),
                false => required_count.saturating_sub(claimants.len()).min(claimants.len() + 1),
            };
            let (now_us, is_useful) = (peers.get_time_us(), |peer| !claimants.contains(peer));
            let validators =
                fetch.poll_requests(now_us, &peers.ranking.lock(), missing_count.max(1), is_useful);
            for validator in validators {
                let response = self.connections.send_request(validator, query.get_request());
                let tracker = peers.track_request(validator);
                requests.push(async move { (validator, response.await, tracker) });
            }
            let (validator, response, tracker) = tokio::select! {
                biased;
                Some(result) = requests.next() => result,
                () = peers.wait_until(fetch.get_deadline_us(now_us)) => continue,
            };
            let result = self.judge_response(query, validator, response, cause).await;
            let verdict = result.as_ref().err().copied().unwrap_or(Verdict::Complete);
            tracker.record_verdict(verdict);
            fetch.handle_response(peers.get_time_us(), &peers.ranking.lock(), validator, verdict);
            match result {
                Ok(Answer::Proof(output)) => return output,
                Ok(Answer::Claim(output)) => {
                    let merged = claim.take().into_iter().fold(output, Q::merge_claims);
                    claimants.insert(validator);
                    if Q::is_decided(&merged, claimants.len(), bounds) {
                        self.record_height(Q::get_height(&merged));
                        return merged;
                    }
                    claim = Some(merged);
                    *cause =
                        format!("only {} of {required_count} validators agreed", claimants.len());
                }
                Err(_) => {}
            }
        }
    }

    /// Verifies the `response` of `validator`. If it is no answer, `cause` gets the reason.
    pub(super) async fn judge_response<Q: Query>(
        &self,
        query: &Q,
        validator: ValidatorIndex,
        response: Response,
        cause: &mut String,
    ) -> Result<Answer<Q::Output>, Verdict> {
        let result = match response {
            Err(reason) => Err((Verdict::Failed, reason)),
            // The client checks its requests, and it displays no text from a validator.
            Ok(ServerMessage::Refused(Refusal::Invalid(_))) => {
                Err((Verdict::Invalid, InvalidResponse::Mismatch.to_string()))
            }
            Ok(ServerMessage::Refused(refusal)) => Err((Verdict::Failed, refusal.to_string())),
            Ok(response) => (query.verify_response(self, response).await)
                .map_err(|error| (Verdict::Invalid, error.to_string())),
        };
        result.map_err(|(verdict, reason)| {
            if verdict == Verdict::Invalid {
                tracing::warn!(validator, %reason, "invalid read response");
            }
            *cause = format!("validator {validator}: {reason}");
            verdict
        })
    }
}
