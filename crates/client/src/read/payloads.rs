//! The stored payloads of certified entries: prefetched ones, and reads through replicas.

use std::sync::atomic::Ordering;

use bytes::Bytes;
use futures_util::future::try_join_all;
use pelham_flow::{HedgedFetch, Redundancy, Verdict};
use pelham_types::{
    ValidatorIndex,
    client_protocol::{PayloadResult, split_payload_requests},
};

use super::{Reader, failover::Answer, queries::PayloadsQuery};
use crate::{CertifiedEntry, ReadError};

/// The most replicas that serve one call at a time. Enough for one delivery of a stream.
const MAX_CONCURRENT_PARTS: usize = 8;

impl Reader {
    /// Returns the stored payloads, which are not yet decrypted.
    pub(super) async fn get_payloads(
        &self,
        entries: &[CertifiedEntry],
        validator: Option<ValidatorIndex>,
    ) -> Result<Vec<PayloadResult>, ReadError> {
        self.check_access(entries)?;
        let mut payloads = vec![None; entries.len()];
        let (mut due_at_us, mut is_unannounced) = (0, false);
        {
            let mut cache = self.prefetcher.cache.lock();
            for (entry, payload) in entries.iter().zip(&mut payloads) {
                let instruction = &entry.get_entry().instruction;
                *payload = match instruction.has_stored_payload() {
                    true => cache.claim_payload(instruction),
                    false => Some(Bytes::new()),
                };
                match payload.is_none().then(|| cache.get_due_time_us(instruction)) {
                    Some(Some(time_us)) => due_at_us = due_at_us.max(time_us),
                    Some(None) => is_unannounced |= self.is_live_credit(entry),
                    None => {}
                }
            }
        }
        let mut replicas = self.replicas.rank_peers();
        if is_unannounced {
            self.record_missed_announcement(&mut replicas);
        } else {
            tokio::select! {
                biased;
                () = self.wait_for_prefetch(entries, &mut payloads) => {}
                () = self.replicas.wait_until(Some(due_at_us)) => {}
            }
        }
        let is_missing = Vec::from_iter(payloads.iter().map(Option::is_none));
        let missing = entries.iter().zip(&is_missing).filter(|(_, is_missing)| **is_missing);
        let missing = Vec::from_iter(missing.map(|(entry, _)| entry.clone()));
        if !missing.is_empty() {
            tracing::debug!(
                payload_count = missing.len(),
                is_unannounced,
                "reading certified payloads"
            );
        }
        let mut fetched = tokio::select! {
            biased;
            () = self.wait_for_prefetch(entries, &mut payloads) => Vec::new().into_iter(),
            result = self.fetch_payloads(&missing, validator, replicas) => result?.into_iter(),
        };
        let select_result = |(payload, is_missing): (Option<Bytes>, bool)| {
            is_missing.then(|| fetched.next()).flatten().or(payload.map(PayloadResult::Available))
        };
        Ok(payloads.into_iter().zip(is_missing).filter_map(select_result).collect())
    }

    /// Returns whether `entry` is a transfer to the member that has just been certified.
    fn is_live_credit(&self, entry: &CertifiedEntry) -> bool {
        const LIVE_HEIGHT_COUNT: u64 = 8;
        entry.get_entry().instruction.creditor == self.endpoint.member
            && entry.get_header().height + LIVE_HEIGHT_COUNT
                >= self.known_height.load(Ordering::Relaxed)
    }

    /// Counts a failure of the announcers, which may be cut off, and moves them to the end of `replicas`.
    fn record_missed_announcement(&self, replicas: &mut [ValidatorIndex]) {
        *self.prefetcher.missed_at_us.lock() = self.replicas.get_time_us();
        let announcers = self.prefetcher.announcers.lock();
        announcers
            .iter()
            .for_each(|&x| self.replicas.track_request(x).record_verdict(Verdict::Failed));
        replicas.sort_by_key(|replica| announcers.contains(replica));
    }

    /// Fills in `payloads` as they arrive, until none is missing. Cancel-safe.
    async fn wait_for_prefetch(&self, entries: &[CertifiedEntry], payloads: &mut [Option<Bytes>]) {
        let mut missing = Vec::from_iter(entries.iter().zip(payloads).filter(|x| x.1.is_none()));
        loop {
            let arrival = self.prefetcher.arrival_signal.notified();
            {
                let mut cache = self.prefetcher.cache.lock();
                missing.retain_mut(|(entry, payload)| {
                    **payload = cache.claim_payload(&entry.get_entry().instruction);
                    payload.is_none()
                });
            }
            if missing.is_empty() {
                return;
            }
            arrival.await;
        }
    }

    /// Reads each request's worth of `entries` through another of the first `replicas`.
    async fn fetch_payloads(
        &self,
        entries: &[CertifiedEntry],
        validator: Option<ValidatorIndex>,
        replicas: Vec<ValidatorIndex>,
    ) -> Result<Vec<PayloadResult>, ReadError> {
        let parts = split_payload_requests(entries, |entry| &entry.get_entry().instruction);
        let is_urgent = parts.len() == 1 && !self.prefetcher.announcers.lock().is_empty();
        let redundancy = if is_urgent { Redundancy::Spare } else { Redundancy::Exact };
        let mut fetched = Vec::with_capacity(entries.len());
        for parts in parts.chunks(MAX_CONCURRENT_PARTS) {
            let mut fetches = Vec::new();
            for (index, &entries) in parts.iter().enumerate() {
                let mut peers = replicas.clone();
                peers[..=index % replicas.len()].rotate_right(1);
                fetches.push(self.fetch_part(
                    entries,
                    validator,
                    HedgedFetch::new(peers, redundancy),
                ));
            }
            fetched.extend(try_join_all(fetches).await?.into_iter().flatten());
        }
        Ok(fetched)
    }

    async fn fetch_part(
        &self,
        entries: &[CertifiedEntry],
        validator: Option<ValidatorIndex>,
        fetch: HedgedFetch,
    ) -> Result<Vec<PayloadResult>, ReadError> {
        let query = PayloadsQuery(entries);
        if validator.is_some()
            && let Answer::Proof(payloads) = self.run_query(&query, validator).await?
        {
            return Ok(payloads);
        }
        self.run_fetch(&query, &self.replicas, fetch, self.get_deadline()).await
    }
}
