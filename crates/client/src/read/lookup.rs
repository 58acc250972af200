//! Look-ups of transfer ids.
//!
//! An absence needs answers from f + 2k + 1 validators, and most ids that a bank checks are absent.
//! So one request asks about many ids, and another reads the entries of those that have one. A search for an
//! id among all members uses the same batches.

use std::{
    collections::{HashMap, HashSet},
    future::ready,
    sync::Arc,
    time::Duration,
};

use futures_util::future::join_all;
use parking_lot::Mutex;
use pelham_flow::Verdict;
use pelham_types::{
    AccountId, EntryRange, FaultBounds, Height, Receipt, TransferId, ValidatorIndex,
    client_protocol::{
        ClientRequest, MAX_PRESENCE_IDS, MAX_PRESENCE_PAIRS, MAX_SELECTED_ENTRIES,
        MAX_SELECTED_HEIGHTS, ServerMessage,
    },
};
use tokio::{
    sync::{Semaphore, oneshot},
    time::{sleep, timeout_at},
};

use super::{
    ClaimRule, Lookup, ReadOptions, Reader, count_required_claims, fetch::InvalidResponse,
};
use crate::{CertifiedEntry, ReadError, proof::ProvedRange};

/// The time for which a batch collects ids.
const COLLECTION_TIME: Duration = Duration::from_millis(10);
/// Up to this many concurrent look-ups first ask for a receipt.
const MAX_DIRECT_LOOKUPS: usize = 32;
/// The most concurrent requests for the entries that batches have found. It is below the reads that a gateway
/// takes from one member.
const MAX_RECEIPT_LOOKUPS: usize = 64;
/// The most concurrent look-ups that retry after a refusal because of an archive. In an outage they last until their
/// timeouts, so they have their own limit, and delay no look-up of a recent entry.
const MAX_ARCHIVE_RETRIES: usize = 32;

/// The validators whose claims of an absence count were the current ones at most this long ago.
const MAX_COMMITTEE_AGE: Duration = Duration::from_secs(10);
/// Requires a new poll. An age of zero would make it a strict one, which is slower.
const MIN_POLL_AGE: Duration = Duration::from_nanos(1);

/// Receives for each debtor of its scope the height up to which an id is absent, or `None` if it has an entry.
type Waiter = oneshot::Sender<Result<Vec<Option<Height>>, ReadError>>;
/// Receives an entry that a batch has found. Without one, its look-up continues alone.
type EntryWaiter = oneshot::Sender<CertifiedEntry>;
/// The key is a debtor and an id.
type EntryMap = HashMap<(AccountId, TransferId), CertifiedEntry>;

/// The debtors among whose entries a batch searches its ids.
#[derive(Clone, Copy)]
enum LookupScope {
    OneDebtor,
    /// The debtors of the queries are ignored.
    AllMembers,
}

pub(super) struct LookupBatcher {
    /// One for each [`LookupScope`]. A task is about to take the ids exactly if there are any.
    queues: [Mutex<Vec<(LookupQuery, Waiter)>>; 2],
    /// The same for the ids that have an entry.
    entry_queue: Mutex<Vec<(LookupQuery, EntryWaiter)>>,
    direct_permits: Semaphore,
    receipt_permits: Semaphore,
    archive_retry_permits: Semaphore,
}

#[derive(Clone, Copy)]
struct LookupQuery {
    debtor: AccountId,
    id: TransferId,
    min_height: Height,
    ends_at_archive_refusal: bool,
}

impl LookupQuery {
    fn new(debtor: AccountId, id: TransferId, min_height: Height) -> Self {
        Self { debtor, id, min_height, ends_at_archive_refusal: false }
    }
}

struct PresenceClaims {
    claim_count: usize,
    /// For each id, the claims that it has an entry.
    present_counts: Vec<usize>,
    lowest_height: Height,
}

impl Default for LookupBatcher {
    fn default() -> Self {
        let [direct_permits, receipt_permits, archive_retry_permits] =
            [MAX_DIRECT_LOOKUPS, MAX_RECEIPT_LOOKUPS, MAX_ARCHIVE_RETRIES].map(Semaphore::new);
        Self {
            queues: Default::default(),
            entry_queue: Mutex::default(),
            direct_permits,
            receipt_permits,
            archive_retry_permits,
        }
    }
}

impl Reader {
    pub async fn lookup_transfer(
        &self,
        debtor: AccountId,
        id: TransferId,
        options: ReadOptions,
    ) -> Result<Lookup, ReadError> {
        let query = LookupQuery::new(debtor, id, self.get_min_height(options));
        let Some(validator) = options.validator else { return self.confirm_lookup(query).await };
        let height =
            match self.run_lookup(query, Some(validator), ClaimRule::from_one_claim()).await? {
                Lookup::Absent { height } => height,
                found => return Ok(found),
            };
        match self.confirm_lookup(LookupQuery { min_height: height, ..query }).await? {
            Lookup::Found(entry) if entry.get_header().height <= height => {
                let height = entry.get_header().height;
                let reason = format!("it denied a transfer that is certified at height {height}");
                Err(ReadError::InvalidResponse { validator, reason })
            }
            _ => Ok(Lookup::Absent { height }),
        }
    }

    async fn confirm_lookup(&self, query: LookupQuery) -> Result<Lookup, ReadError> {
        let lookup = tokio::select! {
            biased;
            result = self.poll_ahead(MAX_COMMITTEE_AGE) => {
                result?;
                self.run_lookup(query, None, self.get_claim_rule()).await?
            }
            // A proved entry needs no poll.
            Ok(found @ Lookup::Found(_)) = self.run_lookup(query, None, self.get_claim_rule()) => found,
        };
        if let Lookup::Absent { height } = lookup {
            self.record_height(height);
        }
        Ok(lookup)
    }

    /// Returns the first proved entry, or the lowest height of `claim_count` claims of an absence.
    async fn run_lookup(
        &self,
        LookupQuery { debtor, id, min_height, ends_at_archive_refusal }: LookupQuery,
        validator: Option<ValidatorIndex>,
        ClaimRule { count: claim_count, added, .. }: ClaimRule,
    ) -> Result<Lookup, ReadError> {
        let verify = |response| async move {
            match response {
                ServerMessage::Lookup { receipt: Some(receipt), .. } => {
                    let Receipt { entry, position, merkle_path: merkle_proof, proof, .. } =
                        *receipt;
                    self.verify_header(&proof).await?;
                    let range =
                        EntryRange { first_position: position, entries: vec![entry], merkle_proof };
                    let entry = ProvedRange::new(&proof, range)?
                        .select_entries(|x| x.get_key() == (debtor, id))
                        .next();
                    entry.map(Lookup::Found).ok_or(InvalidResponse::Mismatch)
                }
                ServerMessage::Lookup { certified_height: height, .. } if height >= min_height => {
                    Ok(Lookup::Absent { height })
                }
                _ => Err(InvalidResponse::Mismatch),
            }
        };
        let request = ClientRequest::Lookup { debtor, id, min_height };
        let (mut fetch, mut lowest_height) =
            (self.start_fetch_with_added(request, validator, &added), Height::MAX);
        fetch.ends_at_archive_refusal = ends_at_archive_refusal;
        for _ in 0..claim_count {
            match fetch.next_answer(claim_count, verify).await? {
                Lookup::Absent { height } => lowest_height = lowest_height.min(height),
                found => return Ok(found),
            }
        }
        Ok(Lookup::Absent { height: lowest_height })
    }

    /// Like [`Self::lookup_transfer`], but concurrent calls share their requests. `min_height` must be certified,
    /// because the other ids of the batch wait for it too.
    pub async fn lookup_in_batch(
        self: &Arc<Self>,
        debtor: AccountId,
        id: TransferId,
        min_height: Height,
    ) -> Result<Lookup, ReadError> {
        let lookup = async {
            let batcher = &self.lookup_batcher;
            let min_height = self.get_min_height(ReadOptions { min_height, validator: None });
            let query = LookupQuery::new(debtor, id, min_height);
            if let Ok(_permit) = batcher.direct_permits.try_acquire() {
                // Only the member's own ids are mostly absent.
                if debtor != self.endpoint.member {
                    return Box::pin(self.confirm_lookup(query)).await;
                }
                if let found @ Lookup::Found(_) =
                    Box::pin(self.run_lookup(query, None, ClaimRule::from_one_claim())).await?
                {
                    return Ok(found);
                }
            }
            if let Some(height) = self.wait_for_batch(LookupScope::OneDebtor, query).await?[0] {
                return Ok(Lookup::Absent { height });
            }
            if let Ok(entry) = self.queue_entry_read(query).await {
                return Ok(Lookup::Found(entry));
            }
            let permit = batcher.receipt_permits.acquire().await;
            let first_attempt = LookupQuery { ends_at_archive_refusal: true, ..query };
            if let Ok(lookup) = Box::pin(self.confirm_lookup(first_attempt)).await {
                return Ok(lookup);
            }
            drop(permit);
            let _permit = batcher.archive_retry_permits.acquire().await;
            Box::pin(self.confirm_lookup(query)).await
        };
        let cause = "too few validators answered, or too many look-ups are pending";
        let result = timeout_at(self.get_deadline() + COLLECTION_TIME * 2, lookup).await;
        result.map_err(|_| self.build_timeout_error(cause))?
    }

    fn queue_entry_read(self: &Arc<Self>, query: LookupQuery) -> oneshot::Receiver<CertifiedEntry> {
        let (waiter, entry) = oneshot::channel();
        let mut queue = self.lookup_batcher.entry_queue.lock();
        if queue.is_empty() {
            let reader = Arc::clone(self);
            tokio::spawn(async move {
                sleep(COLLECTION_TIME).await;
                let queue = std::mem::take(&mut *reader.lookup_batcher.entry_queue.lock());
                reader.read_entries(queue).await;
            });
        }
        queue.push((query, waiter));
        entry
    }

    /// Sends each waiter its entry, or drops it. A response may omit entries, and the rest is then read in two
    /// halves. So an outage of the archive doubles the requests of separate look-ups, and no more.
    async fn read_entries(&self, mut batch: Vec<(LookupQuery, EntryWaiter)>) {
        if (2..=MAX_SELECTED_ENTRIES).contains(&batch.len()) {
            let _permit = self.lookup_batcher.receipt_permits.acquire().await;
            batch.retain(|(_, waiter)| !waiter.is_closed());
            let keys = Vec::from_iter(batch.iter().map(|(query, _)| (query.debtor, query.id)));
            let Some(min_height) = batch.iter().map(|(query, _)| query.min_height).max() else {
                return;
            };
            let verify = |response| self.verify_entries(keys.len(), response);
            let request = ClientRequest::EntriesByKey { keys: keys.clone(), min_height };
            let mut fetch = self.start_fetch(request, None);
            let answer = fetch.fetch_answer_with_verdict(1, verify, |x| judge_entries(&keys, x));
            let Ok(entries) = answer.await else {
                return;
            };
            let get_key = |query: &LookupQuery| (query.debtor, query.id);
            for (query, waiter) in batch.extract_if(.., |x| entries.contains_key(&get_key(&x.0))) {
                drop(waiter.send(entries[&get_key(&query)].clone()));
            }
        }
        if batch.len() > 1 {
            let halves = [batch.split_off(batch.len() / 2), batch];
            join_all(halves.map(|half| Box::pin(self.read_entries(half)))).await;
        }
    }

    /// Returns the proved entries of `response` by their keys.
    async fn verify_entries(
        &self,
        max_count: usize,
        response: ServerMessage,
    ) -> Result<EntryMap, InvalidResponse> {
        let entries = self.verify_selected_entries(max_count, response).await?;
        Ok(entries.into_iter().map(|entry| (entry.get_entry().get_key(), entry)).collect())
    }

    /// Returns whether the member's `id` has an entry, without reading that entry.
    pub async fn has_entry(
        self: &Arc<Self>,
        id: TransferId,
        min_height: Height,
    ) -> Result<bool, ReadError> {
        Ok(self.find_absences(LookupScope::OneDebtor, id, min_height).await?[0].is_none())
    }

    /// Returns the members that have an entry with `id`, without reading those entries.
    pub async fn list_debtors(
        self: &Arc<Self>,
        id: TransferId,
        min_height: Height,
    ) -> Result<Vec<AccountId>, ReadError> {
        let absences = self.find_absences(LookupScope::AllMembers, id, min_height).await?;
        Ok((0..).zip(absences).filter(|(_, x)| x.is_none()).map(|(x, _)| AccountId(x)).collect())
    }

    async fn find_absences(
        self: &Arc<Self>,
        scope: LookupScope,
        id: TransferId,
        min_height: Height,
    ) -> Result<Vec<Option<Height>>, ReadError> {
        let deadline = self.get_deadline() + COLLECTION_TIME * 2;
        let query = LookupQuery::new(self.endpoint.member, id, min_height);
        let result = timeout_at(deadline, self.wait_for_batch(scope, query)).await;
        result.map_err(|_| self.build_timeout_error("too few validators answered"))?
    }

    async fn wait_for_batch(
        self: &Arc<Self>,
        scope: LookupScope,
        query: LookupQuery,
    ) -> Result<Vec<Option<Height>>, ReadError> {
        let (waiter, verdict) = oneshot::channel();
        {
            let mut queue = self.lookup_batcher.queues[scope as usize].lock();
            if queue.is_empty() {
                tokio::spawn(Arc::clone(self).run_batches(scope));
            }
            queue.push((query, waiter));
        }
        verdict.await.unwrap_or_else(|_| Err(self.build_timeout_error("the runtime is stopping")))
    }

    async fn run_batches(self: Arc<Self>, scope: LookupScope) {
        sleep(COLLECTION_TIME).await;
        let mut queue = std::mem::take(&mut *self.lookup_batcher.queues[scope as usize].lock());
        let width = match scope {
            LookupScope::OneDebtor => 1,
            LookupScope::AllMembers => self.endpoint.get_configuration().members.len(),
        };
        let max_id_count = (MAX_PRESENCE_PAIRS / width).clamp(1, MAX_PRESENCE_IDS);
        while !queue.is_empty() {
            let batch = queue.split_off(queue.len().saturating_sub(max_id_count));
            let min_height = batch.iter().map(|(query, _)| query.min_height).max().unwrap_or(0);
            let min_height = self.get_min_height(ReadOptions { min_height, validator: None });
            let keys = batch.iter().map(|(query, _)| (query.debtor, query.id));
            let request = match scope {
                LookupScope::OneDebtor => {
                    ClientRequest::Presence { keys: keys.collect(), min_height }
                }
                LookupScope::AllMembers => {
                    let ids = keys.map(|(_, id)| id).collect();
                    ClientRequest::MemberPresence { ids, member_count: width as u16, min_height }
                }
            };
            let result = self.find_ids(&request, batch.len() * width, min_height).await;
            for (index, (_, waiter)) in batch.into_iter().enumerate() {
                let row = result.as_ref().map(|x| x[index * width..][..width].to_vec());
                waiter.send(row.map_err(ReadError::clone)).ok();
            }
            queue.retain(|item| !item.1.is_closed());
        }
    }

    /// Returns for each of the `id_count` pairs of debtor and id in `request` the height up to which it is absent, or
    /// `None` if it has an entry.
    async fn find_ids(
        &self,
        request: &ClientRequest,
        id_count: usize,
        min_height: Height,
    ) -> Result<Vec<Option<Height>>, ReadError> {
        self.poll_ahead(MAX_COMMITTEE_AGE).await?;
        let is_absent = |count: usize| count < self.endpoint.network.bounds.get_weak_quorum();
        loop {
            let (keys, rule) = (self.list_validator_keys(), self.get_claim_rule());
            let PresenceClaims { claim_count, present_counts, lowest_height } =
                self.collect_presence(request.clone(), id_count, min_height, &rule).await?;
            // Fewer claims of an absence suffice only if none is from a replaced validator.
            if present_counts.iter().any(|&x| is_absent(x) && claim_count - x < rule.count) {
                Box::pin(self.poll_validators(MIN_POLL_AGE, self.get_deadline())).await?;
                if self.list_validator_keys() != keys {
                    continue;
                }
            }
            // At least f + 1 validators have answered, so one is honest.
            self.record_height(lowest_height);
            let heights = present_counts.iter().map(|&x| is_absent(x).then_some(lowest_height));
            return Ok(heights.collect());
        }
    }

    /// Collects at least `required_count` claims, and more until they decide each id of `request`.
    async fn collect_presence(
        &self,
        request: ClientRequest,
        id_count: usize,
        min_height: Height,
        &ClaimRule { count: required_count, ref added, .. }: &ClaimRule,
    ) -> Result<PresenceClaims, ReadError> {
        let bounds = self.endpoint.network.bounds;
        let absence_count = self.limit_to_quorum(count_required_claims(bounds));
        let verify = |response| match response {
            ServerMessage::Presence { has_entry, certified_height }
                if has_entry.len() == id_count && certified_height >= min_height =>
            {
                ready(Ok((has_entry, certified_height)))
            }
            _ => ready(Err(InvalidResponse::Mismatch)),
        };
        let mut fetch = self.start_fetch_with_added(request, None, added);
        let (mut present_counts, mut lowest_height) = (vec![0; id_count], Height::MAX);
        while fetch.answered.len() < required_count
            || !is_decided(&present_counts, fetch.answered.len(), bounds, absence_count)
        {
            let (has_entry, height) = fetch.next_answer(required_count, verify).await?;
            present_counts.iter_mut().zip(has_entry).for_each(|(sum, x)| *sum += usize::from(x));
            lowest_height = lowest_height.min(height);
        }
        Ok(PresenceClaims { claim_count: fetch.answered.len(), present_counts, lowest_height })
    }
}

/// Each of `keys` has an entry, so a complete answer has all of them, or some from as many blocks as it may cover.
fn judge_entries(keys: &[(AccountId, TransferId)], entries: &EntryMap) -> Verdict {
    let requested = keys.iter().filter_map(|key| entries.get(key));
    let heights: HashSet<Height> = requested.clone().map(|x| x.get_header().height).collect();
    match requested.count() == keys.len() || heights.len() == MAX_SELECTED_HEIGHTS {
        true => Verdict::Complete,
        false => Verdict::Partial,
    }
}

/// An id is present once f + 1 validators say so, so that Byzantine ones cannot force a look-up of
/// each. It is absent once `absence_count` say so. q answers of the genesis always decide.
fn is_decided(
    present_counts: &[usize],
    claim_count: usize,
    bounds: FaultBounds,
    absence_count: usize,
) -> bool {
    present_counts.iter().all(|&present_count| {
        present_count >= bounds.get_weak_quorum() || claim_count - present_count >= absence_count
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_decided(present_counts: &[usize], claim_count: usize, bounds: FaultBounds) -> bool {
        super::is_decided(present_counts, claim_count, bounds, count_required_claims(bounds))
    }

    #[test]
    fn a_quorum_decides_each_id_and_byzantine_answers_alone_do_not() {
        let bounds = FaultBounds::from_validator_count(120).unwrap();
        let is_decided =
            |present_count, claim_count| is_decided(&[0, present_count], claim_count, bounds);
        assert!((0..=77).all(|present_count| is_decided(present_count, 77)));
        assert!(is_decided(0, 44) && is_decided(34, 44));
        assert!(!is_decided(0, 43) && !is_decided(1, 44) && !is_decided(33, 76));
    }

    #[test]
    fn validators_outside_a_quorum_never_decide_an_absence() {
        for bounds in (4..=256).flat_map(FaultBounds::from_validator_count) {
            assert!(
                !is_decided(&[0], bounds.validator_count - bounds.quorum, bounds),
                "{bounds:?}"
            );
            assert!((0..=bounds.quorum).all(|count| is_decided(&[count], bounds.quorum, bounds)));
        }
    }
}
