//! Combines concurrent look-ups of the member's own ids.
//!
//! An absence needs answers from f + k + 1 validators, and most ids that a bank checks are absent.
//! So one request asks about many ids, and only those that have an entry cost a look-up of their own.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use pelham_types::{
    FaultBounds, Height, TransferId,
    client_protocol::{ClientRequest, MAX_PRESENCE_IDS, ServerMessage},
};
use tokio::{
    sync::{Semaphore, oneshot},
    time::{sleep, timeout_at},
};

use super::{
    Lookup, ReadOptions, Reader,
    failover::{Answer, InvalidResponse, Query},
    queries::LookupQuery,
};
use crate::{CertifiedEntry, ReadError};

/// The time for which a batch collects ids.
const COLLECTION_TIME: Duration = Duration::from_millis(10);
/// Up to this many concurrent look-ups first ask one validator for a receipt.
const MAX_DIRECT_LOOKUPS: usize = 32;
/// The most concurrent look-ups of ids that a batch has found.
const MAX_RECEIPT_LOOKUPS: usize = 64;

/// Receives the height up to which an id is absent, or `None` if it has an entry.
type Waiter = oneshot::Sender<Result<Option<Height>, ReadError>>;

pub(super) struct LookupBatcher {
    /// A task is about to take the ids exactly if there are any.
    queue: Mutex<Vec<(TransferId, Height, Waiter)>>,
    direct_permits: Semaphore,
    receipt_permits: Semaphore,
}

/// A look-up that ends without a receipt at the first claim that the id is absent.
struct ReceiptQuery(LookupQuery);

struct PresenceQuery {
    ids: Vec<TransferId>,
    min_height: Height,
}

/// The answers of some validators.
struct Tally {
    /// The lowest of their heights.
    height: Height,
    /// For each id, how many of them have an entry.
    present_counts: Vec<usize>,
}

impl Default for LookupBatcher {
    fn default() -> Self {
        let [direct_permits, receipt_permits] =
            [MAX_DIRECT_LOOKUPS, MAX_RECEIPT_LOOKUPS].map(Semaphore::new);
        Self { queue: Mutex::default(), direct_permits, receipt_permits }
    }
}

impl Reader {
    /// Like [`Self::lookup_transfer`] for one of the member's ids. `min_height` must be certified,
    /// because the other ids of the batch wait for it too.
    pub async fn lookup_own_transfer(
        self: &Arc<Self>,
        id: TransferId,
        min_height: Height,
    ) -> Result<Lookup, ReadError> {
        let lookup = async {
            let batcher = &self.lookup_batcher;
            let options = ReadOptions { min_height, ..ReadOptions::default() };
            if let Ok(_permit) = batcher.direct_permits.try_acquire() {
                let min_height = self.get_min_height(options);
                let query =
                    ReceiptQuery(LookupQuery { debtor: self.endpoint.member, id, min_height });
                if let Some(entry) = Box::pin(self.run_query(&query, None)).await?.into_inner() {
                    return Ok(Lookup::Found(entry));
                }
            }
            if let Some(height) = self.wait_for_batch(id, min_height).await? {
                return Ok(Lookup::Absent { height });
            }
            let _permit = batcher.receipt_permits.acquire().await;
            Box::pin(self.lookup_transfer(self.endpoint.member, id, options)).await
        };
        timeout_at(self.get_deadline() + COLLECTION_TIME * 2, lookup).await.unwrap_or_else(|_| {
            let cause = "too few validators answered, or too many look-ups are pending".into();
            Err(ReadError::Timeout { timeout: self.endpoint.options.read_timeout, cause })
        })
    }

    async fn wait_for_batch(
        self: &Arc<Self>,
        id: TransferId,
        min_height: Height,
    ) -> Result<Option<Height>, ReadError> {
        let (waiter, verdict) = oneshot::channel();
        {
            let mut queue = self.lookup_batcher.queue.lock();
            if queue.is_empty() {
                tokio::spawn(Arc::clone(self).run_batches());
            }
            queue.push((id, min_height, waiter));
        }
        verdict.await.unwrap_or(Ok(None))
    }

    async fn run_batches(self: Arc<Self>) {
        sleep(COLLECTION_TIME).await;
        let mut queue = std::mem::take(&mut *self.lookup_batcher.queue.lock());
        while !queue.is_empty() {
            let batch = queue.split_off(queue.len().saturating_sub(MAX_PRESENCE_IDS));
            let min_height = batch.iter().map(|item| item.1).max().unwrap_or(0);
            let query = PresenceQuery {
                ids: batch.iter().map(|item| item.0).collect(),
                min_height: self
                    .get_min_height(ReadOptions { min_height, ..ReadOptions::default() }),
            };
            let tally = self.run_query(&query, None).await.map(Answer::into_inner);
            let weak_quorum = self.endpoint.network.bounds.get_weak_quorum();
            for (index, (_, _, waiter)) in batch.into_iter().enumerate() {
                let get_verdict = |tally: &Tally| {
                    (tally.present_counts[index] < weak_quorum).then_some(tally.height)
                };
                waiter.send(tally.as_ref().map(get_verdict).map_err(ReadError::clone)).ok();
            }
            queue.retain(|item| !item.2.is_closed());
        }
    }
}

impl Query for ReceiptQuery {
    type Output = Option<CertifiedEntry>;

    fn get_request(&self) -> ClientRequest {
        self.0.get_request()
    }

    fn count_required_claims(_: FaultBounds) -> usize {
        1
    }

    async fn verify_response(
        &self,
        reader: &Reader,
        response: ServerMessage,
    ) -> Result<Answer<Self::Output>, InvalidResponse> {
        Ok(match self.0.verify_response(reader, response).await?.into_inner() {
            Lookup::Found(entry) => Answer::Proof(Some(entry)),
            Lookup::Absent { .. } => Answer::Claim(None),
        })
    }
}

impl Query for PresenceQuery {
    type Output = Tally;

    fn get_request(&self) -> ClientRequest {
        ClientRequest::Presence { ids: self.ids.clone(), min_height: self.min_height }
    }

    async fn verify_response(
        &self,
        _reader: &Reader,
        response: ServerMessage,
    ) -> Result<Answer<Tally>, InvalidResponse> {
        match response {
            ServerMessage::Presence { has_entry, certified_height: height }
                if has_entry.len() == self.ids.len() && height >= self.min_height =>
            {
                Ok(Answer::Claim(Tally {
                    height,
                    present_counts: has_entry.into_iter().map(usize::from).collect(),
                }))
            }
            _ => Err(InvalidResponse::Mismatch),
        }
    }

    fn get_height(tally: &Tally) -> Height {
        tally.height
    }

    fn merge_claims(mut first: Tally, second: Tally) -> Tally {
        first
            .present_counts
            .iter_mut()
            .zip(second.present_counts)
            .for_each(|(sum, count)| *sum += count);
        Tally { height: first.height.min(second.height), ..first }
    }

    /// An id is present once f + 1 validators say so, so that Byzantine ones cannot force a look-up
    /// of each. 2f + k + 1 <= q answers always decide.
    fn is_decided(tally: &Tally, claim_count: usize, bounds: FaultBounds) -> bool {
        tally.present_counts.iter().all(|&present_count| {
            present_count >= bounds.get_weak_quorum()
                || claim_count - present_count >= Self::count_required_claims(bounds)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_quorum_decides_each_id_and_byzantine_answers_alone_do_not() {
        let bounds = FaultBounds::from_validator_count(120).unwrap();
        let is_decided = |present_count, claim_count| {
            let tally = Tally { height: 1, present_counts: vec![0, present_count] };
            PresenceQuery::is_decided(&tally, claim_count, bounds)
        };
        assert!((0..=77).all(|present_count| is_decided(present_count, 77)));
        assert!(is_decided(0, 44) && is_decided(34, 44));
        assert!(!is_decided(0, 43) && !is_decided(1, 44) && !is_decided(33, 76));
    }
}
