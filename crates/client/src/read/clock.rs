//! The validators' clocks, which tell the time also while the ledger is halted.

use std::{
    future::{Ready, pending, ready},
    ops::RangeInclusive,
    time::Duration,
};

use pelham_types::{
    FaultBounds,
    client_protocol::{ClientRequest, ServerMessage},
};
use tokio::time::{Instant, sleep};

use super::{
    Reader,
    fetch::{Fetch, InvalidResponse},
};
use crate::ReadError;

/// The maximum age of the poll that shows which indexes are vacant.
const MAX_VACANCY_AGE: Duration = Duration::from_secs(1);
/// A read that lasts this long checks whether the committee has become too small for it.
const VACANCY_CHECK_DELAY: Duration = Duration::from_millis(250);
/// Clocks agree if they are this close. It also limits the allowance for an answer's transit time.
const AGREEMENT_TOLERANCE_MS: u64 = 250;
/// The wait for agreeing clocks beyond [`count_clock_claims`] answers, which may be all that run.
const FURTHER_CLAIMS_TIMEOUT: Duration = Duration::from_secs(1);

/// The answers of one read, each as a Unix time at `started_at`.
struct ClockClaims {
    started_at: Instant,
    /// In ascending order. An answer's transit time makes its value too low.
    times_ms: Vec<u64>,
}

impl ClockClaims {
    fn new() -> Self {
        Self { started_at: Instant::now(), times_ms: Vec::new() }
    }

    fn get_elapsed_ms(&self) -> u64 {
        self.started_at.elapsed().as_millis() as u64
    }

    fn add_claim(&mut self, time_ms: u64) {
        self.times_ms.push(time_ms.saturating_sub(self.get_elapsed_ms()));
        self.times_ms.sort_unstable();
    }

    /// Returns a lower and an upper bound of a correct clock's time if they agree, and at most
    /// `fault_count` claims are wrong.
    fn find_agreement_ms(&self, fault_count: usize) -> Option<(u64, u64)> {
        let lower_ms = *self.times_ms.iter().nth_back(fault_count)?;
        let upper_ms = self.times_ms[fault_count].max(lower_ms);
        (upper_ms - lower_ms <= AGREEMENT_TOLERANCE_MS).then_some((lower_ms, upper_ms))
    }

    /// Returns the range of the current time, if at most `fault_count` claims are wrong. Without an
    /// agreement it has only its lower bound.
    fn get_range_ms(&self, fault_count: usize) -> RangeInclusive<u64> {
        let elapsed_ms = self.get_elapsed_ms();
        let lower_ms = self.times_ms[self.times_ms.len() - 1 - fault_count];
        let upper_ms = (self.find_agreement_ms(fault_count)).map_or(lower_ms, |(_, upper_ms)| {
            upper_ms.saturating_add(elapsed_ms.min(AGREEMENT_TOLERANCE_MS))
        });
        lower_ms.saturating_add(elapsed_ms)..=upper_ms.saturating_add(elapsed_ms)
    }
}

impl Reader {
    /// Returns the first validator's Unix time if `is_plausible` accepts it, and otherwise the start
    /// of [`Self::read_quorum_time`].
    pub async fn read_validator_time(
        &self,
        is_plausible: impl Fn(u64) -> bool,
    ) -> Result<u64, ReadError> {
        let (mut fetch, mut claims) =
            (self.start_fetch(ClientRequest::Clock, None), ClockClaims::new());
        let first_ms = fetch.next_answer(1, parse_clock_response).await?;
        if is_plausible(first_ms) {
            return Ok(first_ms);
        }
        claims.add_claim(first_ms);
        Ok(*self.complete_clock_read(fetch, claims).await?.start())
    }

    /// Returns a range of Unix times whose start a correct validator's clock has passed. The true time is
    /// within it if f + k + 1 clocks agree, and the answers' transit times are under 250 ms.
    pub async fn read_quorum_time(&self) -> Result<RangeInclusive<u64>, ReadError> {
        let fetch = self.start_fetch(ClientRequest::Clock, None).without_proofs();
        self.complete_clock_read(fetch, ClockClaims::new()).await
    }

    async fn complete_clock_read(
        &self,
        fetch: Fetch<'_>,
        claims: ClockClaims,
    ) -> Result<RangeInclusive<u64>, ReadError> {
        let bounds = self.endpoint.network.bounds;
        let read_reduced_committee = async {
            // Most reads end before this, and need no poll.
            sleep(VACANCY_CHECK_DELAY).await;
            // An index that is vacant in an old configuration may have been filled since.
            let poll = Box::pin(self.poll_validators(MAX_VACANCY_AGE, self.get_deadline())).await;
            let vacant_count = self.count_vacancies();
            if poll.is_err() || vacant_count == 0 {
                return pending().await;
            }
            // The earlier answers may include a removed validator's.
            let fetch = self.start_fetch(ClientRequest::Clock, None).without_proofs();
            collect_clock_claims(fetch, ClockClaims::new(), bounds, vacant_count).await
        };
        tokio::select! {
            result = collect_clock_claims(fetch, claims, bounds, 0) => result,
            result = read_reduced_committee => result,
        }
    }
}

/// Returns 2f + k + 1 - `vacant_count` for the genesis's `bounds`. Each vacant index lowers the
/// permitted f + k, so neither f slow clocks nor the committee's f + k fast ones move the (f + 1)th
/// lowest. The q validators of a running ledger include that many indexes of the genesis.
fn count_clock_claims(bounds: FaultBounds, vacant_count: usize) -> usize {
    bounds.get_weak_quorum() + bounds.get_fault_count().saturating_sub(vacant_count)
}

/// Adds answers of `fetch` to `claims` until f + k + 1 clocks agree. Wrong clocks and silent validators
/// together can prevent that, so [`count_clock_claims`] answers suffice after a further wait.
async fn collect_clock_claims(
    mut fetch: Fetch<'_>,
    mut claims: ClockClaims,
    bounds: FaultBounds,
    vacant_count: usize,
) -> Result<RangeInclusive<u64>, ReadError> {
    let fault_count = bounds.get_fault_count().saturating_sub(vacant_count);
    let claim_count = count_clock_claims(bounds, vacant_count);
    while claims.find_agreement_ms(fault_count).is_none() {
        let answer_count = claims.times_ms.len();
        if answer_count == claim_count {
            fetch = fetch.with_deadline(Instant::now() + FURTHER_CLAIMS_TIMEOUT);
        }
        let target_count =
            if answer_count > fault_count { 2 * fault_count + 1 } else { fault_count + 1 };
        match fetch.next_answer(target_count, parse_clock_response).await {
            Ok(time_ms) => claims.add_claim(time_ms),
            Err(_) if answer_count >= claim_count => break,
            Err(error) => return Err(error),
        }
    }
    Ok(claims.get_range_ms(fault_count))
}

fn parse_clock_response(response: ServerMessage) -> Ready<Result<u64, InvalidResponse>> {
    ready(match response {
        ServerMessage::Clock { time_ms } => Ok(time_ms),
        _ => Err(InvalidResponse::Mismatch),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn agreement_needs_more_close_claims_than_can_be_wrong() {
        for (times_ms, expected) in [
            (&[5000, 5001][..], None),
            (&[5000, 5001, 5100], Some((5000, 5100))),
            (&[1, 1, 5000, 5001], None),
            (&[5000, 5001, 9000, 9000], None),
            (&[1, 1, 5000, 5001, 5002], Some((5000, 5000))),
            (&[1, 5000, 5001, 5002, u64::MAX], Some((5001, 5001))),
        ] {
            let claims = ClockClaims { times_ms: times_ms.into(), ..ClockClaims::new() };
            assert_eq!(claims.find_agreement_ms(2), expected, "{times_ms:?}");
        }
    }
}
