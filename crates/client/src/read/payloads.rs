//! The stored payloads of certified entries: prefetched ones, and reads through replicas.

use std::{future::ready, sync::atomic::Ordering};

use bytes::Bytes;
use pelham_flow::{HedgedFetch, Redundancy, config::MAX_COPY_BYTES};
use pelham_types::{
    Instruction, ValidatorIndex,
    client_protocol::{ClientRequest, MAX_PAGE_PAYLOAD_BYTES, PayloadResult, ServerMessage},
};

use super::{
    Reader,
    congestion::StreamLoad,
    download::{Part, get_charged_bytes, is_stream_current},
    fetch::{Fetch, InvalidResponse},
};
use crate::{CertifiedEntry, ReadError};

/// After this many claims of a bad encoding, the claim is probably true.
const CREDIBLE_CLAIM_COUNT: usize = 3;
/// Bounds the download that false claims of that many replicas can cause at once.
const MAX_CONFIRMATION_BYTES: usize = 4 << 20;

impl Reader {
    /// Returns the stored payloads, which are not yet decrypted.
    pub(super) async fn get_payloads(
        &self,
        entries: &[CertifiedEntry],
        validator: Option<ValidatorIndex>,
    ) -> Result<Vec<PayloadResult>, ReadError> {
        let is_empty = |x: &CertifiedEntry| !x.get_entry().instruction.has_stored_payload();
        let mut payloads = Vec::from_iter(entries.iter().map(|x| is_empty(x).then(Bytes::new)));
        let missing = self.claim_payloads(entries, &mut payloads);
        self.record_load(entries, &missing);
        let (requested, others, due_at_us) = self.plan_reads(entries, missing);
        let push_due_at_us = self.get_push_due_time_us(entries, &others);
        let select_entries =
            |indexes: &[usize]| indexes.iter().map(|&x| entries[x].clone()).collect();
        let (first, second) = tokio::try_join!(
            self.obtain_payloads(select_entries(&requested), due_at_us, validator),
            self.obtain_payloads(select_entries(&others), push_due_at_us, validator),
        )?;
        let obtained = requested.into_iter().zip(first).chain(others.into_iter().zip(second));
        Ok(merge_payloads(payloads, obtained))
    }

    /// Returns until when the payloads at `indexes` of `entries` are left to their pushes.
    fn get_push_due_time_us(&self, entries: &[CertifiedEntry], indexes: &[usize]) -> u64 {
        let is_incoming = |&index: &usize| {
            entries[index].get_entry().instruction.creditor == self.endpoint.member
        };
        if !is_stream_current() || !indexes.iter().any(is_incoming) {
            return 0;
        }
        self.replicas.get_time_us() + self.prefetcher.cache.lock().push_timeout_us
    }

    /// Records the incoming payloads of `entries`, of which those at `missing` have not arrived.
    fn record_load(&self, entries: &[CertifiedEntry], missing: &[usize]) {
        let get_incoming_bytes = |entry: &CertifiedEntry| {
            let instruction = &entry.get_entry().instruction;
            usize::from(instruction.creditor == self.endpoint.member)
                * instruction.payload_length as usize
        };
        self.downloads.record_load(StreamLoad {
            certified_bytes: entries.iter().map(get_incoming_bytes).sum(),
            missing_bytes: missing.iter().map(|&index| get_incoming_bytes(&entries[index])).sum(),
        });
    }

    /// Waits for the prefetch of `entries`, and fetches what is missing at `read_at_us`.
    async fn obtain_payloads(
        &self,
        entries: Vec<CertifiedEntry>,
        read_at_us: u64,
        validator: Option<ValidatorIndex>,
    ) -> Result<Vec<PayloadResult>, ReadError> {
        let (entries, mut payloads) = (&entries[..], vec![None; entries.len()]);
        tokio::select! {
            biased;
            () = self.wait_for_prefetch(entries, &mut payloads) => {}
            () = self.replicas.wait_until(Some(read_at_us)) => {}
        }
        let indexes = self.claim_payloads(entries, &mut payloads);
        let missing = Vec::from_iter(indexes.iter().map(|&index| entries[index].clone()));
        let started_at = tokio::time::Instant::now();
        let fetched = tokio::select! {
            biased;
            () = self.wait_for_prefetch(entries, &mut payloads) => Vec::new(),
            result = self.fetch_payloads(&missing, validator) => result?,
        };
        if !missing.is_empty() {
            let (missing_count, elapsed_ms) = (missing.len(), started_at.elapsed().as_millis());
            tracing::debug!(
                missing_count,
                fetched_count = fetched.len(),
                elapsed_ms,
                "read payloads"
            );
        }
        // The payloads that have arrived meanwhile repay their senders' credit too.
        for index in self.claim_payloads(entries, &mut payloads) {
            self.prefetcher.cache.lock().cancel_request(&entries[index].get_entry().instruction);
        }
        Ok(merge_payloads(payloads, indexes.into_iter().zip(fetched)))
    }

    /// Splits `indexes` into the payloads that are large and already requested, and those to read at
    /// once. Also returns when to read the former. Records the recent payloads that no one announced.
    fn plan_reads(
        &self,
        entries: &[CertifiedEntry],
        indexes: Vec<usize>,
    ) -> (Vec<usize>, Vec<usize>, u64) {
        const LIVE_HEIGHT_COUNT: u64 = 8;
        let cache = &mut *self.prefetcher.cache.lock();
        let known_height = self.known_height.load(Ordering::Relaxed);
        let (mut due_at_us, mut requested_bytes) = (0, 0);
        let (requested, others) = indexes.iter().partition(|&&index| {
            let (entry, instruction) = (&entries[index], &entries[index].get_entry().instruction);
            let time_us = cache.get_due_time_us(instruction);
            if let Some(time_us) = time_us {
                due_at_us = due_at_us.max(time_us);
                requested_bytes += instruction.payload_length as usize;
            } else if instruction.creditor == self.endpoint.member
                && entry.get_header().height + LIVE_HEIGHT_COUNT >= known_height
            {
                cache.period.record_miss(cache.announcers);
            }
            time_us.is_some()
        });
        match requested_bytes <= MAX_COPY_BYTES {
            true => (Vec::new(), indexes, 0),
            // Another announcer is asked first.
            false => (requested, others, due_at_us + self.get_announced_timeout_us()),
        }
    }

    /// Fills in the `payloads` that have arrived, and returns the indexes of the others.
    fn claim_payloads(
        &self,
        entries: &[CertifiedEntry],
        payloads: &mut [Option<Bytes>],
    ) -> Vec<usize> {
        let mut cache = self.prefetcher.cache.lock();
        for (entry, payload) in entries.iter().zip(&mut *payloads).filter(|x| x.1.is_none()) {
            *payload = cache.claim_payload(&entry.get_entry().instruction);
        }
        (0..payloads.len()).filter(|&index| payloads[index].is_none()).collect()
    }

    /// Fills in `payloads` in order, so each push costs one look-up however many are missing.
    /// Cancel-safe.
    async fn wait_for_prefetch(&self, entries: &[CertifiedEntry], payloads: &mut [Option<Bytes>]) {
        for (entry, payload) in entries.iter().zip(payloads) {
            while payload.is_none() {
                let arrival = self.prefetcher.arrival_signal.notified();
                *payload =
                    self.prefetcher.cache.lock().claim_payload(&entry.get_entry().instruction);
                if payload.is_none() {
                    arrival.await;
                }
            }
        }
    }

    /// Reads few `entries` at once if few others are in flight, and the rest within the client's window.
    async fn fetch_payloads(
        &self,
        entries: &[CertifiedEntry],
        validator: Option<ValidatorIndex>,
    ) -> Result<Vec<PayloadResult>, ReadError> {
        let charged_bytes: usize = entries.iter().map(get_charged_bytes).sum();
        if charged_bytes == 0 {
            return Ok(Vec::new());
        }
        let permit = self.downloads.try_bypass_window(charged_bytes);
        let is_urgent = charged_bytes <= MAX_PAGE_PAYLOAD_BYTES
            && !self.prefetcher.cache.lock().announcers.is_empty()
            && (permit.is_some() || self.downloads.is_idle());
        if permit.is_none() {
            return self.download_payloads(entries, validator, is_urgent).await;
        }
        match self.fetch_part(entries, validator, is_urgent, None).await {
            // Its own copies may fill a slow link.
            Err(ReadError::Timeout { .. }) if self.connections.is_any_receiving() => {
                self.download_payloads(entries, validator, false).await
            }
            result => result,
        }
    }

    /// A claim that a payload is badly encoded needs f + 1 replicas. One of them is honest, and its
    /// verdict holds however far behind it is.
    pub(super) async fn fetch_part(
        &self,
        entries: &[CertifiedEntry],
        validator: Option<ValidatorIndex>,
        is_urgent: bool,
        part: Option<&Part<'_>>,
    ) -> Result<Vec<PayloadResult>, ReadError> {
        let first = match validator {
            Some(_) => self.start_fetch(build_request(entries), validator),
            None => self.start_replica_fetch(entries, is_urgent),
        };
        let (mut first, deadline) = (first.with_part(part), self.get_deadline());
        let mut payloads = first.next_answer(1, |x| ready(verify_payloads(entries, x))).await?;
        let (entries, mut disputed): (Vec<_>, Vec<_>) = (entries.iter().zip(&mut payloads))
            .filter(|(_, payload)| **payload == PayloadResult::BadEncoding)
            .map(|(entry, payload)| (entry.clone(), payload))
            .unzip();
        if disputed.is_empty() {
            return Ok(payloads);
        }
        let mut fetch =
            self.start_replica_fetch(&entries, true).with_deadline(deadline).with_part(part);
        fetch.answered = first.answered;
        drop(first);
        let (size_bytes, bounds) = (count_payload_bytes(&entries), self.endpoint.network.bounds);
        while fetch.answered.len() < bounds.get_weak_quorum()
            && disputed.iter().any(|payload| **payload == PayloadResult::BadEncoding)
        {
            let count = plan_claims(fetch.answered.len(), size_bytes).min(bounds.get_weak_quorum());
            let answer = fetch.next_answer(count, |x| ready(verify_payloads(&entries, x))).await?;
            for (payload, result) in disputed.iter_mut().zip(answer) {
                if result != PayloadResult::BadEncoding {
                    **payload = result;
                }
            }
        }
        Ok(payloads)
    }

    fn start_replica_fetch(&self, entries: &[CertifiedEntry], is_urgent: bool) -> Fetch<'_> {
        // Concurrent parts thus spread over as many replicas as their rate needs.
        let mut peers = self.replicas.ranking.lock().rank_by_load(self.replicas.get_time_us());
        // They have failed to deliver a live payload, perhaps because they are cut off.
        let announcers = self.prefetcher.cache.lock().announcers;
        // The own validator's slices and spare requests would cross the bank's link too.
        let own = self.endpoint.validator_order[0];
        peers.sort_by_key(|&peer| (peer == own, is_urgent && announcers.contains(peer)));
        let redundancy = if is_urgent { Redundancy::Spare } else { Redundancy::Exact };
        Fetch::new(
            self,
            build_request(entries),
            &self.replicas,
            HedgedFetch::new(peers, redundancy),
        )
    }
}

/// Completes `claimed` with `obtained`, which has a result for the index of each `None`.
fn merge_payloads(
    claimed: Vec<Option<Bytes>>,
    obtained: impl Iterator<Item = (usize, PayloadResult)>,
) -> Vec<PayloadResult> {
    let convert = |x: Option<_>| x.map_or(PayloadResult::BadEncoding, PayloadResult::Available);
    let mut results = Vec::from_iter(claimed.into_iter().map(convert));
    obtained.for_each(|(index, result)| results[index] = result);
    results
}

/// Returns the number of answers to aim for, after `claim_count` replicas have claimed that payloads
/// of `size_bytes` are badly encoded. A first claim is probably false, so the number only doubles.
fn plan_claims(claim_count: usize, size_bytes: usize) -> usize {
    let is_credible = claim_count >= CREDIBLE_CLAIM_COUNT;
    let request_count = if is_credible { MAX_CONFIRMATION_BYTES / size_bytes.max(1) } else { 0 };
    claim_count + request_count.max(claim_count + 1)
}

fn count_payload_bytes(entries: &[CertifiedEntry]) -> usize {
    entries.iter().map(|entry| entry.get_entry().instruction.payload_length as usize).sum()
}

fn build_request(entries: &[CertifiedEntry]) -> ClientRequest {
    ClientRequest::Payloads { cursors: entries.iter().map(CertifiedEntry::get_cursor).collect() }
}

/// Checks that each result in `response` matches its entry's hash, or claims a bad encoding.
fn verify_payloads(
    entries: &[CertifiedEntry],
    response: ServerMessage,
) -> Result<Vec<PayloadResult>, InvalidResponse> {
    let ServerMessage::Payloads(payloads) = response else { return Err(InvalidResponse::Mismatch) };
    let mut pairs = Vec::with_capacity(entries.len());
    for (entry, payload) in entries.iter().zip(&payloads) {
        match payload {
            PayloadResult::Available(x) => pairs.push((&entry.get_entry().instruction, &x[..])),
            PayloadResult::BadEncoding => {}
            PayloadResult::MissingKey | PayloadResult::Lost => {
                return Err(InvalidResponse::Mismatch);
            }
        }
    }
    let is_valid =
        payloads.len() == entries.len() && !Instruction::check_payloads(&pairs).contains(&false);
    is_valid.then_some(payloads).ok_or(InvalidResponse::Mismatch)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bad_encoding_takes_three_rounds_of_requests_unless_it_is_large() {
        let count_rounds = |size_bytes| {
            let counts = std::iter::successors(Some(1), |&x| Some(plan_claims(x, size_bytes)));
            1 + counts.take_while(|&claim_count| claim_count < 34).count()
        };
        assert_eq!([2048, 65_536, 1 << 20].map(count_rounds), [3, 3, 6]);
        assert_eq!(plan_claims(1, 2048), 3);
    }
}
