//! Sends one read to as many validators as it takes.
//!
//! A read starts at the validator that answered last. A failure adds another validator at once,
//! and each period without an answer doubles their number. A proof ends the read. A claim that no
//! certificate can prove, such as the absence of an id, ends it only once f + 1 validators have
//! made it, because one of them is then honest.

use std::{collections::VecDeque, sync::atomic::Ordering, time::Duration};

use futures_util::{StreamExt, stream::FuturesUnordered};
use pelham_types::{
    MemberIndex, ProofError,
    client_protocol::{ClientRequest, Refusal, ServerMessage},
};
use tokio::time::{Instant, sleep, timeout};

use super::Reader;
use crate::ReadError;

/// The pause before a validator that failed is asked again.
const RETRY_DELAY: Duration = Duration::from_millis(200);

/// One kind of read: its request, and the verification of a response.
pub(super) trait Query {
    type Output;

    fn get_request(&self) -> ClientRequest;

    /// Returns the time that a healthy validator may need, beyond the round trips.
    fn get_hedge_delay(&self) -> Duration {
        Duration::from_millis(200)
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

enum Failure {
    /// The validator may answer later.
    Unavailable(String),
    Invalid(InvalidResponse),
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
        validator: Option<MemberIndex>,
    ) -> Result<Answer<Q::Output>, ReadError> {
        let mut cause = "no validator answered".to_string();
        let read_timeout = self.endpoint.options.read_timeout;
        let read = async {
            match validator {
                Some(validator) => self.ask_one(query, validator, &mut cause).await,
                None => Ok(Answer::Proof(self.ask_many(query, &mut cause).await)),
            }
        };
        let result = timeout(read_timeout, read).await;
        result.map_err(|_| ReadError::Timeout { timeout: read_timeout, cause })?
    }

    /// Makes the next read start at another validator.
    pub(super) fn rotate_validator(&self) {
        self.first_index.fetch_add(1, Ordering::Relaxed);
    }

    async fn ask_one<Q: Query>(
        &self,
        query: &Q,
        validator: MemberIndex,
        cause: &mut String,
    ) -> Result<Answer<Q::Output>, ReadError> {
        if usize::from(validator) >= self.endpoint.validator_order.len() {
            return Err(ReadError::UnknownValidator(validator));
        }
        loop {
            match self.ask_validator(query, validator).await {
                Ok(answer) => return Ok(answer),
                Err(Failure::Unavailable(reason)) => {
                    *cause = format!("validator {validator}: {reason}")
                }
                Err(Failure::Invalid(reason)) => {
                    return Err(ReadError::InvalidResponse {
                        validator,
                        reason: reason.to_string(),
                    });
                }
            }
            sleep(RETRY_DELAY).await;
        }
    }

    async fn ask_many<Q: Query>(&self, query: &Q, cause: &mut String) -> Q::Output {
        let (order, network) = (&self.endpoint.validator_order, &self.endpoint.network);
        let round_trip = Duration::from_millis(network.genesis.timing.round_trip_ms);
        let hedge_delay = query.get_hedge_delay() + 4 * round_trip;
        let first_index = self.first_index.load(Ordering::Relaxed);
        // Indexes into `order`, each with the delay before it is asked.
        let mut candidates: VecDeque<_> = (0..order.len())
            .map(|offset| ((first_index + offset) % order.len(), Duration::ZERO))
            .collect();
        let mut requests = FuturesUnordered::new();
        let mut hedge_timer = std::pin::pin!(sleep(hedge_delay));
        let (mut width, mut claim, mut claim_count) = (1, None, 0);
        loop {
            while requests.len() + claim_count < width
                && let Some((index, delay)) = candidates.pop_front()
            {
                requests.push(async move {
                    if !delay.is_zero() {
                        sleep(delay).await;
                    }
                    (index, self.ask_validator(query, order[index]).await)
                });
            }
            let (index, result) = tokio::select! {
                Some(response) = requests.next() => response,
                () = &mut hedge_timer => {
                    hedge_timer.as_mut().reset(Instant::now() + hedge_delay);
                    width = order.len().min(2 * width);
                    continue;
                }
            };
            match result {
                Ok(Answer::Proof(output)) => {
                    self.first_index.store(index, Ordering::Relaxed);
                    return output;
                }
                Ok(Answer::Claim(output)) => {
                    let required_count = network.bounds.get_weak_quorum();
                    let merged = claim.take().into_iter().fold(output, Q::merge_claims);
                    claim_count += 1;
                    if claim_count == required_count {
                        return merged;
                    }
                    claim = Some(merged);
                    // Ask enough that silent validators rarely cost a hedge delay.
                    width = width.max(required_count + required_count / 2);
                    *cause = format!("only {claim_count} of {required_count} validators agreed");
                }
                Err(Failure::Unavailable(reason)) => {
                    *cause = format!("validator {}: {reason}", order[index]);
                    candidates.push_back((index, RETRY_DELAY));
                }
                Err(Failure::Invalid(reason)) => {
                    tracing::warn!(validator = order[index], %reason, "invalid read response");
                    *cause = format!("validator {}: {reason}", order[index]);
                }
            }
        }
    }

    async fn ask_validator<Q: Query>(
        &self,
        query: &Q,
        validator: MemberIndex,
    ) -> Result<Answer<Q::Output>, Failure> {
        match self.connections.send_request(validator, query.get_request()).await {
            Err(reason) => Err(Failure::Unavailable(reason)),
            Ok(ServerMessage::Refused(Refusal::Invalid(_))) => {
                // The client checks its requests, and it displays no text from a validator.
                Err(Failure::Invalid(InvalidResponse::Mismatch))
            }
            Ok(ServerMessage::Refused(refusal)) => Err(Failure::Unavailable(refusal.to_string())),
            Ok(response) => query.verify_response(self, response).await.map_err(Failure::Invalid),
        }
    }
}
