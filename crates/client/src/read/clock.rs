//! The validators' clocks, which tell the time also while the ledger is halted.

use std::{
    future::{Ready, pending, ready},
    time::Duration,
};

use pelham_types::{
    FaultBounds,
    client_protocol::{ClientRequest, ServerMessage},
};

use super::{
    Reader,
    fetch::{Fetch, InvalidResponse},
};
use crate::ReadError;

/// The maximum age of the poll that shows which indexes are vacant.
const MAX_VACANCY_AGE: Duration = Duration::from_secs(1);

impl Reader {
    /// Returns the first validator's Unix time if `is_plausible` accepts it, and otherwise the
    /// (f + 1)th lowest of [`count_clock_claims`] validators.
    pub async fn read_validator_time(
        &self,
        is_plausible: impl Fn(u64) -> bool,
    ) -> Result<u64, ReadError> {
        let bounds = self.endpoint.network.bounds;
        let mut fetch = self.start_fetch(ClientRequest::Clock, None);
        let first_ms = fetch.next_answer(1, parse_clock_response).await?;
        if is_plausible(first_ms) {
            return Ok(first_ms);
        }
        let read_reduced_committee = async {
            // An index that is vacant in an old configuration may have been filled since.
            let poll = Box::pin(self.poll_validators(MAX_VACANCY_AGE, self.get_deadline())).await;
            let vacant_count = self.count_vacancies();
            if poll.is_err() || vacant_count == 0 {
                return pending().await;
            }
            // The earlier answers may include a removed validator's.
            let fetch = self.start_fetch(ClientRequest::Clock, None);
            select_time_ms(fetch, Vec::new(), bounds, vacant_count).await
        };
        tokio::select! {
            result = select_time_ms(fetch, vec![first_ms], bounds, 0) => result,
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

/// Extends `times_ms` to [`count_clock_claims`] answers of `fetch`, and returns the (f + 1)th lowest.
async fn select_time_ms(
    mut fetch: Fetch<'_>,
    mut times_ms: Vec<u64>,
    bounds: FaultBounds,
    vacant_count: usize,
) -> Result<u64, ReadError> {
    let claim_count = count_clock_claims(bounds, vacant_count);
    while times_ms.len() < claim_count {
        times_ms.push(fetch.next_answer(claim_count, parse_clock_response).await?);
    }
    times_ms.sort_unstable();
    Ok(times_ms[bounds.byzantine_count])
}

fn parse_clock_response(response: ServerMessage) -> Ready<Result<u64, InvalidResponse>> {
    ready(match response {
        ServerMessage::Clock { time_ms } => Ok(time_ms),
        _ => Err(InvalidResponse::Mismatch),
    })
}
