//! The stored payloads of certified entries: prefetched ones, and reads through replicas.

use std::sync::atomic::Ordering;

use bytes::Bytes;
use futures_util::future::try_join_all;
use pelham_flow::{HedgedFetch, Redundancy, Verdict, config::MAX_COPY_BYTES};
use pelham_types::{
    ValidatorIndex,
    client_protocol::{PayloadResult, split_payload_requests},
};

use super::{Reader, failover::Answer, prefetch::Prefetcher, queries::PayloadsQuery};
use crate::{CertifiedEntry, ReadError};

/// The most requests of one call at a time. Enough for one delivery of a stream.
const MAX_CONCURRENT_PARTS: usize = 8;

impl Reader {
    /// Returns the stored payloads, which are not yet decrypted.
    pub(super) async fn get_payloads(
        &self,
        entries: &[CertifiedEntry],
        validator: Option<ValidatorIndex>,
    ) -> Result<Vec<PayloadResult>, ReadError> {
        self.check_access(entries)?;
        let is_empty = |x: &CertifiedEntry| !x.get_entry().instruction.has_stored_payload();
        let mut payloads = Vec::from_iter(entries.iter().map(|x| is_empty(x).then(Bytes::new)));
        self.claim_payloads(entries, &mut payloads);
        let missing = entries.iter().zip(&payloads).filter(|(_, payload)| payload.is_none());
        let read_at_us = self.plan_read(missing.map(|(entry, _)| entry));
        tokio::select! {
            biased;
            () = self.wait_for_prefetch(entries, &mut payloads) => {}
            () = self.replicas.wait_until(Some(read_at_us)) => self.claim_payloads(entries, &mut payloads),
        }
        let is_missing = Vec::from_iter(payloads.iter().map(Option::is_none));
        let missing = entries.iter().zip(&is_missing).filter(|(_, is_missing)| **is_missing);
        let missing = Vec::from_iter(missing.map(|(entry, _)| entry.clone()));
        let mut fetched = tokio::select! {
            biased;
            () = self.wait_for_prefetch(entries, &mut payloads) => Vec::new().into_iter(),
            result = self.fetch_payloads(&missing, validator) => result?.into_iter(),
        };
        let select_result = |(payload, is_missing): (Option<Bytes>, bool)| {
            is_missing.then(|| fetched.next()).flatten().or(payload.map(PayloadResult::Available))
        };
        Ok(payloads.into_iter().zip(is_missing).filter_map(select_result).collect())
    }

    /// Returns when to read the payloads of `missing`: at once, unless they are large and already
    /// requested. Counts a failure of the announcers if they have omitted a recent one.
    fn plan_read<'a>(&self, missing: impl Iterator<Item = &'a CertifiedEntry>) -> u64 {
        const LIVE_HEIGHT_COUNT: u64 = 8;
        let Prefetcher { cache, announcers, missed_at_us, .. } = &self.prefetcher;
        let known_height = self.known_height.load(Ordering::Relaxed);
        let (mut due_at_us, mut requested_bytes, mut is_omitted) = (0, 0, false);
        for entry in missing {
            let instruction = &entry.get_entry().instruction;
            if let Some(time_us) = cache.lock().get_due_time_us(instruction) {
                due_at_us = due_at_us.max(time_us);
                requested_bytes += instruction.payload_length as usize;
            } else if instruction.creditor == self.endpoint.member {
                is_omitted |= entry.get_header().height + LIVE_HEIGHT_COUNT >= known_height;
            }
        }
        if is_omitted {
            *missed_at_us.lock() = self.replicas.get_time_us();
            for &announcer in announcers.lock().iter() {
                self.replicas.track_request(announcer).record_verdict(Verdict::Failed);
            }
        }
        if is_omitted || requested_bytes <= MAX_COPY_BYTES { 0 } else { due_at_us }
    }

    /// Fills in the `payloads` that have arrived.
    fn claim_payloads(&self, entries: &[CertifiedEntry], payloads: &mut [Option<Bytes>]) {
        let mut cache = self.prefetcher.cache.lock();
        for (entry, payload) in entries.iter().zip(payloads).filter(|x| x.1.is_none()) {
            *payload = cache.claim_payload(&entry.get_entry().instruction);
        }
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

    /// Reads `entries` in parts that each fit in one request.
    async fn fetch_payloads(
        &self,
        entries: &[CertifiedEntry],
        validator: Option<ValidatorIndex>,
    ) -> Result<Vec<PayloadResult>, ReadError> {
        let parts = split_payload_requests(entries, |entry| &entry.get_entry().instruction);
        let is_urgent = parts.len() == 1 && !self.prefetcher.announcers.lock().is_empty();
        let redundancy = if is_urgent { Redundancy::Spare } else { Redundancy::Exact };
        let fetch_part = async |entries| {
            let query = PayloadsQuery(entries);
            if validator.is_some()
                && let Answer::Proof(payloads) = self.run_query(&query, validator).await?
            {
                return Ok(payloads);
            }
            // Concurrent parts thus spread over as many replicas as their rate needs.
            let mut peers = self.replicas.ranking.lock().rank_by_load(self.replicas.get_time_us());
            // They have failed to deliver a live payload, perhaps because they are cut off.
            let announcers = self.prefetcher.announcers.lock().clone();
            peers.sort_by_key(|peer| is_urgent && announcers.contains(peer));
            let fetch = HedgedFetch::new(peers, redundancy);
            self.run_fetch(&query, &self.replicas, fetch, self.get_deadline()).await
        };
        let mut fetched = Vec::with_capacity(entries.len());
        for parts in parts.chunks(MAX_CONCURRENT_PARTS) {
            let fetches = Vec::from_iter(parts.iter().map(|part| fetch_part(part)));
            fetched.extend(try_join_all(fetches).await?.into_iter().flatten());
        }
        Ok(fetched)
    }
}
