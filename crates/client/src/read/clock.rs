//! The validators' clocks, which tell the time also while the ledger is halted.

use std::future::ready;

use pelham_types::client_protocol::{ClientRequest, ServerMessage};

use super::{Reader, fetch::InvalidResponse};
use crate::ReadError;

impl Reader {
    /// Returns the first validator's Unix time if `is_plausible` accepts it, and otherwise the
    /// (f + 1)th lowest of 2f + k + 1 validators. Neither f slow clocks nor f + k fast ones move that.
    pub async fn read_validator_time(
        &self,
        is_plausible: impl Fn(u64) -> bool,
    ) -> Result<u64, ReadError> {
        let verify = |response| match response {
            ServerMessage::Clock { time_ms } => ready(Ok(time_ms)),
            _ => ready(Err(InvalidResponse::Mismatch)),
        };
        let bounds = self.endpoint.network.bounds;
        let claim_count = bounds.get_unimpaired_quorum() + bounds.byzantine_count;
        let mut fetch = self.start_fetch(ClientRequest::Clock, None);
        let mut times_ms = vec![fetch.next_answer(claim_count, verify).await?];
        if is_plausible(times_ms[0]) {
            return Ok(times_ms[0]);
        }
        while times_ms.len() < claim_count {
            times_ms.push(fetch.next_answer(claim_count, verify).await?);
        }
        times_ms.sort_unstable();
        Ok(times_ms[bounds.byzantine_count])
    }
}
